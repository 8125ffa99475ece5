// Command revocation-study runs a scenario in virtual time, and revokes a handheld during its load. It prints how fast
// the revocation and the new group key spread, and then the report of swarmnet simulate. See journal/key-broadcast.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/percentile"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const pollInterval = 50 * time.Millisecond

// stage is a state that each node reaches after the revocation.
type stage struct {
	name      string
	isReached func(keyring *identity.Keyring) bool
	isDrone   bool
	delaysS   map[mesh.NodeID]float64
}

func main() {
	revocationTime := flag.Duration("at", time.Second, "time of the revocation, from the start of the load")
	workerCount := flag.Int("workers", 2, "number of cores to use")
	var overrides []string
	flag.Func("set", "override a key of the scenario, as KEY=VALUE; may be repeated", func(override string) error {
		overrides = append(overrides, override)
		return nil
	})
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() != 1 {
		log.Fatal("usage: revocation-study [flags] SCENARIO.yaml")
	}
	s, err := scenario.LoadWithOverrides(flag.Arg(0), overrides)
	if err != nil {
		log.Fatal(err)
	}
	var stages []*stage
	config := simulator.Config{Scenario: s, WorkerCount: *workerCount, ObserveLoadStart: func(swarm *simulator.Swarm) {
		swarm.After(*revocationTime, func() { stages = startRevocation(swarm) })
	}}
	result, err := simulator.RunScenario(context.Background(), config, "", func(time.Duration) {})
	if err == nil {
		err = result.WriteSummary(os.Stdout)
	}
	if err != nil {
		log.Fatal(err)
	}
	for _, current := range stages {
		delaysS := slices.Collect(maps.Values(current.delaysS))
		if len(delaysS) == 0 {
			fmt.Printf("spread    %s: no node\n", current.name)
			continue
		}
		fmt.Printf("spread    %s: %d nodes; p50/p90/p99/last %.2f/%.2f/%.2f/%.2f s\n", current.name, len(delaysS),
			percentile.Get(delaysS, 0.5), percentile.Get(delaysS, 0.9), percentile.Get(delaysS, 0.99), percentile.Get(delaysS, 1))
	}
}

// startRevocation revokes a searcher of the reference scenarios. The last handheld, which is at their command post, publishes
// the bulletins. The checker knows no revocation, so it reports the messages that the searcher misses.
func startRevocation(swarm *simulator.Swarm) []*stage {
	ids, startTime := swarm.ListNodes(), swarm.Now()
	publisher := ids[len(ids)-1]
	revoked := ids[len(ids)*3/4]
	swarm.PublishRevocation(publisher, revoked)
	_, tables := swarm.GetStack(publisher).Keyring.GetKeyBulletins()
	isRevoked := func(keyring *identity.Keyring) bool { return keyring.IsRevoked(revoked) }
	hasTables := func(keyring *identity.Keyring) bool {
		_, held := keyring.GetKeyBulletins()
		return len(held) == len(tables)
	}
	hasGroupKey := func(keyring *identity.Keyring) bool {
		epoch, _ := keyring.GetKeyBulletins()
		return epoch > 0 && !keyring.IsGroupKeyOutdated()
	}
	stages := []*stage{
		{"revocation at drones", isRevoked, true, map[mesh.NodeID]float64{}},
		{"revocation at handhelds", isRevoked, false, map[mesh.NodeID]float64{}},
		{"key table at drones", hasTables, true, map[mesh.NodeID]float64{}},
		{"group key at handhelds", hasGroupKey, false, map[mesh.NodeID]float64{}},
		{"key table at handhelds", hasTables, false, map[mesh.NodeID]float64{}},
	}
	var pollStages func()
	pollStages = func() {
		for _, current := range stages {
			for _, id := range ids {
				if _, isRecorded := current.delaysS[id]; !isRecorded && id.IsDrone() == current.isDrone && swarm.IsRunning(id) && current.isReached(swarm.GetStack(id).Keyring) {
					current.delaysS[id] = (swarm.Now() - startTime).Seconds()
				}
			}
		}
		swarm.After(pollInterval, pollStages)
	}
	pollStages()
	return stages
}
