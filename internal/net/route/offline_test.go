package route

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

var getTestMission = sync.OnceValues(func() (*identity.Mission, error) {
	return identity.GenerateMission(1, identity.ListDevices(3, 1))
})

type stationaryNavigator struct{}

func (stationaryNavigator) GetFix() geo.Fix { return geo.Fix{Valid: true} }

func (stationaryNavigator) AppendPlan(plan []geo.Waypoint, _ time.Duration) []geo.Waypoint {
	return plan
}

// offlineRouter is a router whose link layer runs only while a test adds a link.
type offlineRouter struct {
	*Router
	scheduler *virtual.Scheduler
	radio     *pairedRadio
}

// pairedRadio passes every packet to one peer.
type pairedRadio struct {
	address radio.Address
	peer    *pairedRadio
	packets []radio.Packet
}

func (r *pairedRadio) Send(_ radio.Address, data []byte, _ radio.Marking) {
	r.peer.packets = append(r.peer.packets, radio.Packet{Source: r.address, Data: slices.Clone(data)})
}

func (r *pairedRadio) Poll(receive func(radio.Packet)) {
	packets := r.packets
	r.packets = nil
	for _, packet := range packets {
		receive(packet)
	}
}

func newOfflineRouter(t testing.TB, id mesh.NodeID) offlineRouter {
	t.Helper()
	mission, err := getTestMission()
	require.NoError(t, err)
	keyring, err := mission.NewKeyring(id)
	require.NoError(t, err)
	r := offlineRouter{scheduler: &virtual.Scheduler{}, radio: &pairedRadio{address: radio.Address(id)}}
	environment := virtual.NewProcess(r.scheduler, nil, uint64(id)).NewEnvironment(id, mesh.Counters{})
	layer, err := link.New(link.Config{Environment: environment, Keyring: keyring, Radio: r.radio})
	require.NoError(t, err)
	r.Router, err = New(Config{Environment: environment, Keyring: keyring, Link: layer, Navigator: stationaryNavigator{}, Formats: formats.Release})
	require.NoError(t, err)
	return r
}

// addLink brings up a link to a new node id, which then falls silent.
func (r offlineRouter) addLink(t testing.TB, id mesh.NodeID) *link.Neighbor {
	t.Helper()
	peer := newOfflineRouter(t, id)
	r.radio.peer, peer.radio.peer = peer.radio, r.radio
	for r.layer.GetNeighbor(id) == nil {
		require.Less(t, r.scheduler.Now(), 10*time.Second, "no link to %s", id)
		for _, node := range []offlineRouter{r, peer} {
			node.scheduler.Advance(mesh.TickInterval)
			node.layer.Receive()
			node.layer.Transmit()
		}
	}
	return r.layer.GetNeighbor(id)
}
