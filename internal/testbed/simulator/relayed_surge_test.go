package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestMaydaysOfARelayedTeamPassItsBacklog(t *testing.T) {
	t.Parallel()
	const teamSize, firstMember, otherCount = 12, 2, 10
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: 1
duration_s: 60
area: {width_m: 2700, height_m: 1800}
command_post: {at: [2300, 1400]}
radio: {wifi: {profile: europe}}
drones: [{name: fleet, count: 6, speed_mps: [0, 0]}]
handhelds:
  - {name: post, count: 1, walk_mps: 0, placement: {kind: point, at: [2300, 1400], radius_m: 1}}
  - {name: door, count: 1, walk_mps: 0, drone_loss_db: 13, placement: {kind: point, at: [750, 700], radius_m: 10}}
  - {name: basement, count: %d, walk_mps: 0, drone_loss_db: 60, placement: {kind: point, at: [700, 700], radius_m: 60}}
  - {name: others, count: %d}`, teamSize, otherCount))
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	for index := range teamSize {
		f.waitForUplink(30*time.Second, mesh.HandheldID(firstMember+index))
	}
	for index := range 100 * teamSize {
		other := mesh.HandheldID(firstMember + teamSize + index/teamSize%otherCount)
		f.SendMessage(mesh.HandheldID(firstMember+index%teamSize), message.Request{Recipients: []mesh.NodeID{other}, Content: message.Content{Body: fmt.Appendf(nil, "%04000d", index)}})
	}
	for range 3 {
		f.Run(3 * time.Second)
		var maydays []*history.Message
		for index := range teamSize {
			maydays = append(maydays, f.sendMayday(mesh.HandheldID(firstMember+index)))
		}
		start := f.Now()
		for _, mayday := range maydays {
			f.waitForDelivery(start+directLimit-f.Now(), mayday, pathPost)
		}
		t.Log("the post has all maydays after", f.Now()-start)
	}
	assert.Empty(t, f.CheckSafety())
}

func TestRelayedHandheldWithoutAnswersGivesOnlyMaydaysToOneCarrier(t *testing.T) {
	t.Parallel()
	f := newGraphFixture(t, 5, "h1-h2-h3-h4 h0-h2-d0-d1")
	f.waitForUplink(directLimit, pathSender)
	f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
		return !receiver.IsDrone() || datagram.Origin.ID == pathPost
	}
	f.waitUntil(5*time.Second, "end of the relayed link", func() bool { return len(f.GetStack(pathSender).Router.GetDroneLinks()) == 0 })
	ordinary, mayday := f.sendBetween(pathSender, pathPost, false), f.sendMayday(pathSender)
	f.Run(3 * time.Second)
	assert.Len(t, f.listCarriers(mayday), 1)
	assert.Empty(t, f.listCarriers(ordinary))
}
