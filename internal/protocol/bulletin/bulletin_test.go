package bulletin_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

var d, h = mesh.DroneID, mesh.HandheldID

// fixture is a ladder of 20 drones, nine links long, with h0 at one end and h1 and h2 at the other.
type fixture struct {
	*simulator.Swarm
	authority *identity.Authority
	ids       []mesh.NodeID
}

func newFixture(t *testing.T) *fixture {
	layout := simulator.Ladder{ColumnCount: 10, SpacingM: 1100, HandheldCells: []int{0, 8, 8}, ComputeFactor: 1}
	s, err := scenario.Parse(layout.FormatScenario())
	require.NoError(t, err)
	swarm, err := simulator.NewSwarm(simulator.Config{Scenario: s, WorkerCount: 1})
	require.NoError(t, err)
	mission, err := identity.GenerateMission(s.Seed, nil) // the authority depends on the seed alone
	require.NoError(t, err)
	f := &fixture{Swarm: swarm, authority: mission.Authority}
	for _, device := range identity.ListDevices(20, 3) {
		f.ids = append(f.ids, device.ID)
	}
	f.Run(3 * time.Second)
	f.StartLoad()
	return f
}

func (f *fixture) getStack(id mesh.NodeID) *assembly.Stack {
	if id.IsDrone() {
		return f.GetDrone(id).Stack
	}
	return f.GetHandheld(id).Stack
}

func (f *fixture) publishBulletin(t *testing.T, id mesh.NodeID, signed []byte) {
	_, err := f.getStack(id).Keyring.ApplyBulletin(signed)
	require.NoError(t, err)
}

// isLockedOut reports whether all other running nodes know of the revocation of id and have no link to it.
func (f *fixture) isLockedOut(id mesh.NodeID) bool {
	return !slices.ContainsFunc(f.ids, func(other mesh.NodeID) bool {
		return other != id && f.IsRunning(other) && (!f.getStack(other).Keyring.IsRevoked(id) || f.getStack(other).Link.GetNeighbor(id) != nil)
	})
}

func TestRevocationLocksADistantDeviceOutWithinTenSeconds(t *testing.T) {
	f := newFixture(t)
	for _, id := range []mesh.NodeID{h(1), d(18), d(9)} {
		start := f.Now()
		f.publishBulletin(t, h(0), f.authority.Revoke(id))
		require.True(t, f.RunUntil(10*time.Second, func() bool { return f.isLockedOut(id) }))
		t.Log(id, "locked out after", f.Now()-start)
		f.ids = slices.DeleteFunc(f.ids, func(other mesh.NodeID) bool { return other == id })
		f.Run(3 * time.Second)
		require.Empty(t, f.getStack(id).Link.GetNeighbors())
	}
	job := f.SubmitJob(h(2), 20_000, 3*time.Second, false)
	f.Run(3 * time.Second)
	require.NotNil(t, job.GetOutcome())
	require.EqualValues(t, "succeeded", job.GetOutcome().Status)
}

func TestRevocationSurvivesARestartAndReachesAbsentNodes(t *testing.T) {
	f := newFixture(t)
	f.Kill(d(17))
	f.publishBulletin(t, h(0), f.authority.Revoke(h(1)))
	f.Run(2 * time.Second)
	f.Kill(d(16))
	f.Kill(d(19))
	f.Restart(scenario.DiskSame, d(16))
	require.True(t, f.getStack(d(16)).Keyring.IsRevoked(h(1)), "before its first packet")
	f.Restart(scenario.DiskSame, d(17))
	f.Restart(scenario.DiskEmpty, d(19))
	require.False(t, f.isLockedOut(h(1)))
	require.True(t, f.RunUntil(2*time.Second, func() bool { return f.isLockedOut(h(1)) }))
}

func TestAcknowledgedMessagesOfARevokedSenderAreDeliveredAndUnreadableOnDrones(t *testing.T) {
	f := newFixture(t)
	sendText := func(text string) error {
		content := message.Content{Body: []byte("confidential " + text)}
		_, err := f.GetHandheld(h(0)).Messages.Send(message.Request{Content: content, Recipients: []mesh.NodeID{h(1)}})
		f.Run(2 * time.Second)
		return err
	}
	f.Kill(h(1))
	require.NoError(t, sendText("before the revocation"))
	storedBytes := int64(0)
	for index := range 20 {
		storedBytes += f.GetDrone(d(index)).GetSnapshot().StoredBytes
		require.False(t, strings.Contains(readDisk(t, f.GetDisk(d(index))), "confidential"))
	}
	require.Positive(t, storedBytes)

	f.publishBulletin(t, h(2), f.authority.Revoke(h(0)))
	f.Run(time.Second)
	require.ErrorIs(t, sendText("after the revocation"), message.ErrRevoked)
	f.Restart(scenario.DiskSame, h(1))
	f.publishBulletin(t, h(1), f.authority.Revoke(h(0)))
	f.Run(20 * time.Second)
	inbox := f.GetHandheld(h(1)).Messages.ReadInbox(0, 10)
	require.Len(t, inbox, 1)
	require.Equal(t, "confidential before the revocation", string(inbox[0].Body))
	require.True(t, strings.Contains(readDisk(t, f.GetDisk(h(1))), "confidential"), "readDisk finds plaintext where there is some")
}

func readDisk(t *testing.T, disk *virtual.Disk) string {
	var content strings.Builder
	names, err := disk.List()
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.Open(name)
		require.NoError(t, err)
		size, err := file.GetSize()
		require.NoError(t, err)
		_, err = io.Copy(&content, io.NewSectionReader(file, 0, size))
		require.NoError(t, err)
	}
	return content.String()
}

func TestBulletinsFromSeveralSourcesConvergeAndTrafficEnds(t *testing.T) {
	f := newFixture(t)
	const enrollmentCount = 80 // more than one batch from each source
	entropy := rand.NewChaCha8([32]byte{})
	for index := range enrollmentCount * 2 {
		_, signed, err := f.authority.Enroll(identity.Device{ID: h(100 + index)}, entropy)
		require.NoError(t, err)
		f.publishBulletin(t, h(index%2), signed)
	}
	require.True(t, f.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(f.ids, func(id mesh.NodeID) bool { return len(f.getStack(id).Keyring.GetBulletins()) < enrollmentCount*2 })
	}))
	f.Run(2 * time.Second)
	f.getStack(d(8)).Router.Handle(mesh.ProtocolBulletin, func(mesh.Peer, []byte) { t.Error("datagram after convergence") })
	f.Run(3 * time.Second)
}

func TestMemberCannotPublishWithoutTheAuthority(t *testing.T) {
	f := newFixture(t)
	other, err := identity.GenerateMission(99, nil)
	require.NoError(t, err)
	const kindBulletins = 2
	for _, payload := range [][]byte{nil, {1, 2}, {3, 0, 0, 0, 0, 0, 0, 0, 0, 7}, wire.Buffer{kindBulletins}.Bytes(other.Authority.Revoke(d(1)))} {
		require.True(t, f.getStack(d(2)).Router.Send(d(0), mesh.ProtocolBulletin, mesh.ClassUrgent, payload))
	}
	f.Run(time.Second)
	require.Equal(t, uint64(3), f.GetCounters()["bulletin_invalid"])
	require.Empty(t, f.getStack(d(0)).Keyring.GetBulletins())
}

func TestGroupKeyRotatesAndTheRevokedHandheldLearnsOfItsRevocation(t *testing.T) {
	f := newFixture(t)
	operator := f.getStack(d(19)).Keyring
	sendToAllHands := func(text string) {
		_, err := f.GetHandheld(h(0)).Messages.Send(message.Request{Content: message.Content{Channel: message.AllHands, Body: []byte(text)}})
		require.NoError(t, err)
		f.Run(time.Second)
	}
	f.Kill(h(1), h(2))
	sendToAllHands("before")
	f.publishBulletin(t, d(19), f.authority.Revoke(h(1)))
	for epoch := 1; epoch <= 2; epoch++ {
		for member := range operator.All() { // one bulletin each; a handheld also stores that of the other
			bulletins, err := f.authority.RotateGroupKey(epoch, []identity.Certificate{member})
			require.NoError(t, err)
			for _, signed := range bulletins {
				f.publishBulletin(t, d(19), signed)
			}
		}
		f.Run(2 * time.Second)
	}
	f.Restart(scenario.DiskSame, h(0))
	epoch, bulletins := f.getStack(h(0)).Keyring.GetKeyBulletins()
	require.Equal(t, []int{2, 2}, []int{epoch, len(bulletins)})
	f.Run(time.Second)
	sendToAllHands("after")

	f.Restart(scenario.DiskSame, h(1), h(2))
	f.Run(20 * time.Second)
	require.Len(t, f.GetHandheld(h(2)).Messages.ReadInbox(0, 10), 2)
	require.Empty(t, f.GetHandheld(h(1)).Messages.ReadInbox(0, 10))
	require.Contains(t, f.GetEnvironment(h(1)).Faults, "revoked")
}
