package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/bpf"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestHandheldFilterDropsExactlyTheBeaconsThatItsLayerIgnores(t *testing.T) {
	machine, err := bpf.NewVM(NewHandheldFilter(0))
	require.NoError(t, err)
	f := newFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1})
	f.runUntil(time.Second, f.isConnected)
	for _, sender := range []mesh.NodeID{d(0), d(255), d(256), mesh.MaxDroneID, h(1), h(255), h(70_000), d(1).GetCamera()} {
		for packetType := range 256 {
			keptBytes, err := machine.Run(appendSenderHeader(nil, byte(packetType), sender))
			require.NoError(t, err)
			r := f.getNode(h(0)).getInterface(sender)
			isIgnored := (packetType == packetMeshBeacon || packetType == packetAccessBeacon) && (r == nil || packetType != packetMeshBeacon+int(r.kind))
			require.Equal(t, isIgnored, keptBytes == 0, "type %#x from %s", packetType, sender)
		}
	}
}
