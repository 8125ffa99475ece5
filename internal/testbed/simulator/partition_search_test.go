package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The handhelds of newSearchFixture, beside pathPost. searchRelayed is two links behind searchGateway.
var searchGateway, searchRelayed, searchOther = mesh.HandheldID(1), mesh.HandheldID(3), mesh.HandheldID(4)

// maxSearchDelay bounds the interruption that another handheld's search causes. It exceeds the scan of one channel.
const maxSearchDelay = 2 * time.Second

// newSearchFixture has four connected drones, and one drone without the mesh at sparePosition.
func newSearchFixture(t *testing.T, seed int, sparePosition string) *fixture {
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: %d
duration_s: 200
area: {width_m: 9000, height_m: 1500}
command_post: {at: [1200, 1200]}
radio: %s
drones:
  - {name: fleet, count: 4, speed_mps: [0, 0], region: [0, 0, 1500, 1500]}
  - {name: spare, count: 1, speed_mps: [0, 0], region: [%s, %[3]s]}
handhelds:
  - {name: post, count: 1, walk_mps: 0, placement: {kind: point, at: [1200, 1200], radius_m: 1}}
  - {name: gateway, count: 1, walk_mps: 0, placement: {kind: point, at: [400, 400], radius_m: 1}}
  - {name: relay, count: 1, walk_mps: 0, drone_loss_db: 100, placement: {kind: point, at: [530, 400], radius_m: 1}}
  - {name: relayed, count: 1, walk_mps: 0, drone_loss_db: 100, placement: {kind: point, at: [660, 400], radius_m: 1}}
  - {name: other, count: 1, walk_mps: 0, placement: {kind: point, at: [400, 1200], radius_m: 1}}
events: [{at_s: 0, kind: isolate, drone: {group: spare, fraction: 1}, links: mesh, for_s: 200}]`, seed, wifiRadio, sparePosition))
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.ScheduleEvents()
	f.Run(25 * time.Second)
	f.waitForUplink(directLimit, searchRelayed)
	return f
}

func TestUrgentTextToAnAbsentHandheldTakesNoPostOrGatewayToALoneDrone(t *testing.T) {
	t.Parallel()
	for author, sparePosition := range map[mesh.NodeID]string{pathPost: "1350, 1350", searchGateway: "150, 550"} {
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprint(author, "-", seed), func(t *testing.T) {
				t.Parallel()
				f := newSearchFixture(t, seed, sparePosition)
				f.Kill(searchOther)
				f.sendBetween(author, searchOther, true)
				for range time.Minute / maxSearchDelay {
					mayday := f.sendMayday(searchRelayed)
					f.Run(maxSearchDelay)
					require.NotEqual(t, history.Never, mayday.GetDeliveryTime(pathPost), "the post lacks %s after %v", mayday.ID, maxSearchDelay)
				}
				assert.Empty(t, f.CheckSafety())
			})
		}
	}
}

func TestSearchOfAGatewayKeepsItsRelayedHandhelds(t *testing.T) {
	t.Parallel()
	const seedCount, samplesPerSeed = 6, 900
	unlinkedCount := 0
	for seed := 1; seed <= seedCount; seed++ {
		f := newSearchFixture(t, seed, "8900, 100")
		f.Kill(pathPost)
		f.sendMayday(searchGateway)
		for range samplesPerSeed {
			if f.Run(100 * time.Millisecond); len(f.GetStack(searchRelayed).Router.GetDroneLinks()) == 0 {
				unlinkedCount++
			}
		}
		assert.Greater(t, int(f.GetCounters()["access_partition_scans"]), 8, "seed %d", seed)
	}
	assert.Less(t, unlinkedCount, seedCount*samplesPerSeed/10, "samples in which %s has no relayed link", searchRelayed)
}
