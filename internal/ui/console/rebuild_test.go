package console

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

var damageSeedCount = flag.Uint64("damage-seeds", 25, "the number of missions with random damage, of which each has 8 rounds")

// damageTrial is a mission whose post h0 is damaged again and again.
type damageTrial struct {
	*mission
	random   *rand.Rand
	jobCount int
}

func (d *damageTrial) runOperations(count int) {
	for range count {
		sender, post := d.nodes[1+d.random.IntN(3)], d.nodes[pickItem(d.random, []int{0, firstPost})]
		switch kind := d.random.IntN(20); {
		case kind < 10:
			d.jobCount++
			d.send(sender, "", newFinding(fmt.Sprint(d.jobCount), "", float64(100*d.random.IntN(15)+d.random.IntN(4)), d.random.Float64()))
		case kind < 12:
			d.send(sender, "", client.SurvivorReport{JobID: fmt.Sprint(d.random.IntN(d.jobCount + 1)), IsWithdrawn: true})
		case kind < 14:
			d.send(sender, "", client.Mayday{Text: "help", Position: getPositionEast(0, 0), Cancel: d.random.IntN(3) == 0}, allHands)
		case kind < 16:
			d.sendGround(sender)
		default:
			if records := post.listIncidents("status=open"); len(records) > 0 {
				slices.SortFunc(records, func(a, b *fold.Incident) int { return strings.Compare(a.ID, b.ID) })
				d.respond(post, pickItem(d.random, records).ID, pickItem(d.random, []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseClosed}), "")
			}
		}
	}
	d.connect(d.listNodes())
	d.settle(time.Second)
}

// sendGround sends one scan, and sometimes withdraws an earlier one.
func (d *damageTrial) sendGround(sender *commandPost) {
	d.jobCount++
	scan := client.CoveredScan{JobID: fmt.Sprint(d.jobCount)}
	for _, eastM := range []float64{0, 20, 40} {
		corner := *getPositionEast(float64(50*d.jobCount)+eastM, 0)
		corner.Latitude += eastM * eastM / 1e7
		scan.Footprint = append(scan.Footprint, corner)
	}
	sender.sendMessage(0, client.ContentTypeCoverage, client.Coverage{Scans: []client.CoveredScan{scan}, WithdrawnJobIDs: []string{fmt.Sprint(d.random.IntN(d.jobCount))}})
}

// damageRecords damages adjacent records, as a page of the archive has, or undoes the writes since earlier, as a gap in the store's log does.
func (d *damageTrial) damageRecords(p *commandPost, earlier *btree.Map[string, service.Record], prefix string) {
	keys, isGap := p.listKeys(prefix), d.random.IntN(2) == 0
	defer p.lockState()()
	if p.hasLostWrites = isGap || d.random.IntN(2) == 0; isGap {
		for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, earlier.Keys())))) {
			if !strings.HasPrefix(key, prefix) || d.random.IntN(2) == 0 {
				continue
			}
			if record, isFound := earlier.Get(key); isFound {
				p.records.Set(key, record)
			} else {
				p.records.Delete(key)
			}
		}
		return
	}
	start := d.random.IntN(len(keys))
	for _, key := range keys[start:min(len(keys), start+1+d.random.IntN(30))] {
		p.records.Set(key, service.Record{Key: key, Err: store.ErrCorrupt})
		// Without a report of the store, only a read finds the damage, and no start or listing reads the other records.
		p.hasLostWrites = p.hasLostWrites || !slices.ContainsFunc([]string{"view/page/", "view/finding/", "view/outline/", "view/ground/"}, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	}
}

// describeViews returns what a post shows, without what is local to it.
func describeViews(p *commandPost) (lines []string) {
	for _, record := range listAllIncidents(p, "") {
		lines = append(lines, describeIncident(record))
		for _, id := range record.MessageIDs {
			require.Equal(p.t, []string{describeIncident(record)}, describeIncidents(p.listIncidents("message_id="+id)))
		}
	}
	view := p.getMap()
	lines = append(lines, fmt.Sprint("totals ", view.OpenSurvivorCount, view.UnreviewedCount, view.LikelyCount, view.FootprintCount, len(view.Pinned)))
	require.NoError(p.t, p.log.VisitFootprints(p.t.Context(), func(_ fold.Sender, scan client.CoveredScan) { lines = append(lines, "scan "+scan.JobID) }))
	lines = append(lines, fmt.Sprintf("searched %.0f", p.log.DrawCoverage(incident.Bounds{Right: 1, Top: 1}, 1).SearchedM2))
	return slices.Sorted(slices.Values(lines))
}

func describeIncident(record *fold.Incident) string {
	return fmt.Sprint(record.ID, slices.Sorted(slices.Values(record.MessageIDs)), record.State, record.Status, record.Probability, len(record.Actions))
}

func describeIncidents(records []*fold.Incident) (lines []string) {
	for _, record := range records {
		lines = append(lines, describeIncident(record))
	}
	return slices.Sorted(slices.Values(lines))
}

// requireFoldOfEvents requires that p shows exactly the fold of its events.
func (d *damageTrial) requireFoldOfEvents(p *commandPost) {
	var ids []message.ID
	for _, sent := range d.listAllSent() {
		ids = append(ids, sent.ID)
	}
	records, err := p.ReadEvents(d.t.Context(), ids)
	require.NoError(d.t, err)
	view := fold.Viewpoint{Roster: p.GetRoster(), Self: p.self, Membership: event.NewMembership(p.GetRoster(), nil, p.self)}
	require.Equal(d.t, describeIncidents(fold.Fold(view, records)), describeIncidents(listAllIncidents(p, "")))
}

// TestViewsAreRebuiltAfterRandomDamage damages only derived records in every second round. The post must then need no peer.
func TestViewsAreRebuiltAfterRandomDamage(t *testing.T) {
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runMission(t, func(m *mission) {
				d, post := &damageTrial{mission: m, random: rand.New(rand.NewPCG(seed, 4))}, m.nodes[0]
				for round := range 8 {
					var earlier *btree.Map[string, service.Record]
					post.applyChange(func() { earlier = post.records.Copy() })
					d.runOperations(8)
					m.connect()
					post.stop()
					prefix := []string{"view/", pickItem(d.random, []string{"", "mission/"})}[round%2]
					d.damageRecords(post, earlier, prefix)
					m.restart(post)
					post.applyChange(func() { post.hasLostWrites = false })
					if d.random.IntN(3) == 0 { // the store reports a loss only once
						time.Sleep(time.Duration(d.random.IntN(600)) * time.Millisecond)
						m.restart(post)
					}
					if prefix == "view/" {
						listAllIncidents(post, "") // finds damage that the store has not reported
						waitUntilIdle()
						d.requireFoldOfEvents(post)
					}
					d.runOperations(4)
					m.settle(12 * time.Second)
					listAllIncidents(post, "")
					waitUntilIdle()
					d.requireFoldOfEvents(post)
					require.Equal(m.t, describeViews(m.nodes[firstPost]), describeViews(post), "round %d", round)
				}
			})
		})
	}
}
