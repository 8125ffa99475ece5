// Command routing-study measures routing alone on each scenario file that it is given, in virtual time,
// and prints one JSON object per scenario. docs/routing.md explains the figures.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/routing"
)

func main() {
	duration := flag.Duration("duration", 30*time.Second, "virtual time under load")
	seed := flag.Uint64("seed", 1, "seed of the traces and the load")
	coverage := flag.Float64("coverage", 0, "directory coverage, 0 to 1, that the load waits for besides readiness")
	hasNoGPS := flag.Bool("no-gps", false, "give no node a GPS fix")
	meshRate := flag.Float64("mesh", -1, "send this many datagrams a second from drone to drone, instead of the scenario's messages")
	copyRate := flag.Float64("copies", 0, "with -mesh, also send this many copies of 43 KB a second, each to a drone's nearest neighbor")
	var overrides []string
	flag.Func("set", "override a key of the scenario, as KEY=VALUE; may be repeated", func(override string) error {
		overrides = append(overrides, override)
		return nil
	})
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("usage: routing-study [flags] SCENARIO.yaml...")
	}
	overrides = append(overrides, fmt.Sprintf("seed=%d", *seed), fmt.Sprintf("duration_s=%f", duration.Seconds()))
	for _, path := range flag.Args() {
		if err := measureScenario(path, overrides, *coverage, routing.MeshLoad{DatagramsPerS: *meshRate, CopiesPerS: *copyRate}, *hasNoGPS); err != nil {
			log.Fatalf("%s: %v", path, err)
		}
	}
}

// measureScenario prints the result of routing.MeasureMesh, or that of routing.Measure if load.DatagramsPerS is negative.
func measureScenario(path string, overrides []string, coverage float64, load routing.MeshLoad, hasNoGPS bool) error {
	s, err := scenario.LoadWithOverrides(path, overrides)
	if err != nil {
		return err
	}
	config := simulator.Config{Scenario: s}
	if hasNoGPS {
		config.WrapNavigator = simulator.RemoveFix
	}
	type run struct {
		Scenario string `json:"scenario"`
		Seed     uint64 `json:"seed"`
	}
	if load.DatagramsPerS >= 0 {
		result, err := routing.MeasureMesh(config, load)
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(struct {
			run
			routing.MeshResult
		}{run{path, s.Seed}, result})
	}
	result, err := routing.Measure(config, coverage)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(struct {
		run
		routing.Result
	}{run{path, s.Seed}, result})
}
