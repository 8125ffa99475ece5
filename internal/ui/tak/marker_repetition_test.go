package tak

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// closeAndWait returns once the gateway has closed its side of the connection.
func (d *testDevice) closeAndWait() {
	require.NoError(d.t, d.connection.(*net.TCPConn).CloseWrite())
	_, err := io.Copy(io.Discard, d.connection)
	require.NoError(d.t, err)
}

func TestRepeatedMarkerKeepsALaterEdit(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address, second := startGateway(t, swarm, inprocess.Alpha1), connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	first := connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	second.expectEvent(typeSpotMarker)
	first.closeAndWait()
	swarm.SetCoverage(inprocess.Alpha1, false)
	second.sendEvent("zone", typeSpotMarker, "<remarks>corrected</remarks>")
	second.sendChat("barrier", "swarmnet-h2", "barrier")
	second.expectEvent(typeChatDelivered)
	first = connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	first.sendChat("barrier", "swarmnet-h1", "barrier")
	first.awaitPong()
	swarm.SetCoverage(inprocess.Alpha1, true)
	second.expectEvent(typeChat)
	log := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Alpha2))
	require.NoError(t, log.Refresh(t.Context()))
	list, err := log.ListIncidents(t.Context(), incident.Query{Kind: fold.KindMarker})
	require.NoError(t, err)
	require.Len(t, list.Incidents, 1)
	require.Equal(t, "corrected", list.Incidents[0].Text, "the repetition has replaced the correction")
}

func TestMarkerThatAReconnectedDeviceRepeatsKeepsTheEditThatItHasMissed(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1, func(g *Gateway) {
		require.Equal(t, 5*time.Second, g.markerCrossingTime)
		g.markerCrossingTime = inprocess.Timeout // a busy host can delay the repetition by more than the default
	})
	second := connectDevice(t, startGateway(t, swarm, inprocess.Alpha2), "second")
	first := connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	second.expectEvent(typeSpotMarker)
	first.closeAndWait()
	second.sendEvent("zone", typeSpotMarker, "<remarks>corrected</remarks>")
	second.sendChat("barrier", "swarmnet-"+swarm.GetHandheld(inprocess.Alpha1).GetContact().ID.String(), "barrier")
	second.expectEvent(typeChatDelivered)
	log := swarm.Server.GetIncidentLog(swarm.GetHandheld(inprocess.Alpha1))
	require.NoError(t, log.Refresh(t.Context()))
	first = connectDevice(t, address, "first")
	first.sendEvent("zone", typeSpotMarker, "<remarks>original</remarks>")
	first.sendChat("reply", "swarmnet-"+swarm.GetHandheld(inprocess.Alpha2).GetContact().ID.String(), "reply")
	second.expectEvent(typeChat)
	require.NoError(t, log.Refresh(t.Context()))
	list, err := log.ListIncidents(t.Context(), incident.Query{Kind: fold.KindMarker})
	require.NoError(t, err)
	require.Equal(t, "corrected", list.Incidents[0].Text)
}
