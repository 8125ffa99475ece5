package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestCommandPostShowsContactExactlyIfARescuerHasATwoWayLink(t *testing.T) {
	post, rescuer, nearest := handheld(0), handheld(1), drone(0)
	for name, test := range map[string]struct {
		isDropped         func(source, receiver mesh.NodeID) bool
		isContactExpected bool
	}{
		"the nearest drone is behind a wall": {func(source, receiver mesh.NodeID) bool {
			return source == rescuer && receiver == nearest || source == nearest && receiver == rescuer
		}, true},
		"the rescuer receives nothing": {func(_, receiver mesh.NodeID) bool { return receiver == rescuer }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTestSwarm(t, []geo.Point{{}, {X: 0.3}, {X: 0.5}}, []geo.Point{{X: 0.6}, {X: 0.1}})
			collector := w.GetHandheld(post).Telemetry
			collector.Watch()
			w.Run(5 * time.Second)
			w.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
				return !test.isDropped(mesh.NodeID(packet.Source), receiver)
			}
			w.Run(30 * time.Second)
			picture, hasContact := collector.GetPicture(), map[mesh.NodeID]bool{}
			for _, reported := range picture.Handhelds {
				hasContact[reported.ID] = reported.Age < picture.SilenceLimit
			}
			require.Equal(t, map[mesh.NodeID]bool{post: true, rescuer: test.isContactExpected}, hasContact)
		})
	}
}

// On Wi-Fi every handheld has one link, so the link count would make each report its condition, and warn of each at the command post.
func TestHandheldOnWiFiHasASingleDroneOnlyIfNoOtherIsInRange(t *testing.T) {
	for spacing, isSingleExpected := range map[float64]bool{0.5: false, 4: true} {
		w := newWiFiSwarm(t, []geo.Point{{}, {X: spacing}})
		w.Run(5 * time.Second)
		require.Len(t, w.getRouter(handheld(0)).GetDroneLinks(), 1)
		require.Equal(t, isSingleExpected, w.getRouter(handheld(0)).HasSingleDrone(), "spacing %g km", spacing)
	}
}
