package attachment

import (
	"bytes"
	"fmt"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const droneCount, handheldCount = 4, 3

var sender, recipient, bystander = mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2)

// fixture is a fully connected swarm.
type fixture struct {
	*harness.World
	t             testing.TB
	mission       *identity.Mission
	tuning        Tuning
	custodyTuning custody.Tuning
	nodes         map[mesh.NodeID]*harness.Node
	managers      map[mesh.NodeID]*custody.Manager
	custodians    map[mesh.NodeID]*Custodian
	endpoints     map[mesh.NodeID]*Endpoint
	received      map[mesh.NodeID][]ID
	revoked       mesh.NodeID
}

func newFixture(t *testing.T, seed uint64, configure func(*fixture)) *fixture {
	cryptotest.SetGlobalRandom(t, seed)
	mission, err := identity.NewMission(identity.ListDevices(droneCount, handheldCount))
	require.NoError(t, err)
	f := &fixture{
		World: harness.NewWorld(seed), t: t, mission: mission, nodes: map[mesh.NodeID]*harness.Node{},
		managers: map[mesh.NodeID]*custody.Manager{}, custodians: map[mesh.NodeID]*Custodian{}, endpoints: map[mesh.NodeID]*Endpoint{}, received: map[mesh.NodeID][]ID{},
	}
	if configure != nil {
		configure(f)
	}
	for _, device := range identity.ListDevices(droneCount, handheldCount) {
		f.startNode(f.AddNode(device.ID))
	}
	f.ConnectAll()
	return f
}

func (f *fixture) startNode(node *harness.Node) {
	id, transfers := node.Environment.Self.ID, transfer.NewManager(node.Environment, node.Network)
	f.nodes[id] = node
	if id.IsDrone() {
		manager := custody.NewManager(custody.Config{Environment: node.Environment, Network: node.Network, Transfers: transfers, Store: node.Store, Tuning: f.custodyTuning})
		custodian := NewCustodian(CustodianConfig{
			Environment: node.Environment, Network: node.Network, Transfers: transfers, Custody: manager, Tuning: f.tuning,
			IsRevoked: func(id mesh.NodeID) bool { return id == f.revoked },
		})
		f.custodians[id] = custodian
		f.managers[id], node.OnTick = manager, func() { manager.Tick(); custodian.Tick(); transfers.Tick() }
		return
	}
	keyring, err := f.mission.NewKeyring(id)
	require.NoError(f.t, err)
	endpoint := NewEndpoint(EndpointConfig{Environment: node.Environment, Network: node.Network, Transfers: transfers, Keyring: keyring, Store: node.Store, Tuning: f.tuning})
	endpoint.Observe(func(attached ID, event Event) {
		if event == Received {
			f.received[id] = append(f.received[id], attached)
		}
	})
	f.endpoints[id], node.OnTick = endpoint, func() { endpoint.Tick(); transfers.Tick() }
}

func (f *fixture) restartNode(id mesh.NodeID) { f.startNode(f.nodes[id].Restart()) }

func newPicture(index, sizeBytes int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "picture%09d", index), sizeBytes/16)
}

func (f *fixture) sendPicture(index, sizeBytes int, priority Priority, recipients ...mesh.NodeID) Reference {
	sealed, err := f.endpoints[sender].SealParts("scope", Addressing{Priority: priority, Recipients: recipients}, newPicture(index, sizeBytes))
	require.NoError(f.t, err)
	require.NoError(f.t, f.endpoints[sender].Send(sealed))
	return sealed.Reference
}

func (f *fixture) waitUntilStored() {
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return f.endpoints[sender].GetQueuedCount() == 0 }))
}

func (f *fixture) hasAttachment(handheld mesh.NodeID, reference Reference) bool {
	_, err := f.endpoints[handheld].GetCiphertext(reference.ID)
	return err == nil
}

func (f *fixture) waitForAttachment(handheld mesh.NodeID, reference Reference, timeout time.Duration) {
	f.t.Helper()
	require.True(f.t, f.RunUntil(timeout, func() bool { return f.hasAttachment(handheld, reference) }))
}

func (f *fixture) countCopies() (count int) {
	for id, manager := range f.managers {
		if f.nodes[id].Process.IsRunning() {
			count += manager.GetCopyCount()
		}
	}
	return count
}

func (f *fixture) waitUntilReleased() {
	require.True(f.t, f.RunUntil(2*time.Minute, func() bool { return f.countCopies() == 0 }))
}
