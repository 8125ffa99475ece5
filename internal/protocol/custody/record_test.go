package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// streamFixture is a drone to which a partner streams a job.
type streamFixture struct {
	*harness.World
	t                *testing.T
	sender, receiver *testDrone
	body             []byte
}

func startJobDrone(node *harness.Node, disk store.Store) *testDrone {
	transfers := transfer.NewManager(node.Environment, node.Network)
	drone := &testDrone{Node: node, Manager: NewManager(Config{Environment: node.Environment, Network: node.Network, Transfers: transfers, Store: disk})}
	drone.Register(mesh.ProtocolJob, drone)
	node.OnTick = func() { drone.Tick(); transfers.Tick() }
	return drone
}

func newStreamFixture(t *testing.T, seed uint64, wrapStore func(store.Store) store.Store) *streamFixture {
	f := &streamFixture{World: harness.NewWorld(seed), t: t, body: make([]byte, 12*pieceBytes+seed%2*100)}
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(f.body)
	sender, receiver := f.AddNode(mesh.DroneID(0)), f.AddNode(mesh.DroneID(1))
	f.sender, f.receiver = startJobDrone(sender, sender.Store), startJobDrone(receiver, wrapStore(receiver.Store))
	f.ConnectAll()
	f.Delay = 12 * time.Millisecond // the body takes several round trips
	_, err := f.sender.Add(Item{ID: itemID, Protocol: mesh.ProtocolJob, Origin: mesh.HandheldID(0), Class: mesh.ClassControl, Body: f.body})
	require.NoError(t, err)
	return f
}

func (f *streamFixture) countRecords() (count int) {
	for _, err := range f.receiver.Store.Read(store.KeyRange{}) {
		require.NoError(f.t, err)
		count++
	}
	return count
}

// recoverBody cuts the receiver's power, and returns the body that it then has.
func (f *streamFixture) recoverBody() []byte {
	f.sender.Crash()
	node := f.receiver.Restart()
	f.receiver = startJobDrone(node, node.Store)
	f.Run(10 * time.Millisecond)
	c := f.receiver.Get(itemID)
	if c == nil || !c.IsComplete() { // an offer may have been in flight
		require.Zero(f.t, f.countRecords())
		return nil
	}
	require.Equal(f.t, 1+len(c.Body)/pieceBytes, f.countRecords())
	return c.Body
}

func TestPowerCutLeavesAWholeRevisionOrNothing(t *testing.T) {
	streamedCount, revisedCount, result := 0, 0, []byte("result")
	for seed := range uint64(150) {
		f := newStreamFixture(t, seed, func(disk store.Store) store.Store { return disk })
		allowed := [][]byte{nil, f.body}
		for range seed {
			f.receiver.Store.Write(func(error) {}, store.Operation{Key: "other", Delete: true}) // syncs the pieces so far
			f.Run(2 * time.Millisecond)
			switch c := f.receiver.Get(itemID); {
			case c == nil:
			case !c.IsComplete():
				streamedCount = max(streamedCount, f.countRecords())
			case c.isSynced() && c.Revision > 0:
				allowed, revisedCount = [][]byte{result}, revisedCount+1
			case c.isSynced() && allowed[0] == nil:
				allowed = [][]byte{f.body, result}
				f.sender.Revise(itemID, nil, result)
			}
		}
		require.Contains(t, allowed, f.recoverBody(), "seed %d", seed)
	}
	require.Greater(t, streamedCount, 6, "most of the body is written before its end arrives")
	require.Positive(t, revisedCount)
}

// pieceRefusingStore refuses the third streamed piece once, and reports that just before the next awaited write.
type pieceRefusingStore struct {
	store.Store
	refusals   []func(error)
	hasRefused bool
}

func (s *pieceRefusingStore) Write(done func(error), operations ...store.Operation) {
	switch first := operations[0]; {
	case first.IsLazy && first.Key == formatPieceKey(itemID, 2) && !s.hasRefused:
		s.hasRefused = true
		s.refusals = append(s.refusals, done)
	case first.IsLazy || done == nil:
		s.Store.Write(done, operations...)
	default:
		s.Store.Write(func(err error) {
			for ; len(s.refusals) > 0; s.refusals = s.refusals[1:] {
				s.refusals[0](store.ErrFull)
			}
			done(err)
		}, operations...)
	}
}

func TestCopyWithARefusedPieceIsNotReportedAndIsSentAgain(t *testing.T) {
	for _, isRefusalEarly := range []bool{true, false} {
		f := newStreamFixture(t, 1, func(disk store.Store) store.Store { return &pieceRefusingStore{Store: disk} })
		if isRefusalEarly {
			f.SyncLatency = 0 // the refusal then precedes the end of the body
			require.True(t, f.RunUntil(time.Second, func() bool { return f.countRecords() > 2 }))
			f.receiver.config.Store.Write(func(error) {}, store.Operation{Key: "other", Delete: true})
		}
		require.True(t, f.RunUntil(time.Minute, func() bool { return f.receiver.Get(itemID) != nil && f.receiver.Get(itemID).isSynced() }))
		require.EqualValues(t, 1, f.receiver.Environment.Counters["custody_write_failures"])
		require.Equal(t, f.body, f.recoverBody())
	}
}

// The formats 1 to 4 stored a pairing, which is a generation and the primary, and then the other drone.
func TestRecordsOfEarlierFormatsOpenAndAreConfirmedWithoutAnOffer(t *testing.T) {
	for _, bodyBytes := range []int{100, 2*pieceBytes + 100} {
		s := newTestSwarm(t, 3, Tuning{})
		s.body = make([]byte, bodyBytes)
		item, pair := s.newItem(itemID, 0), [2]mesh.NodeID{mesh.DroneID(2), mesh.DroneID(0)}
		for index, id := range pair {
			var operations []store.Operation
			var record wire.Buffer
			if pieceCount := bodyBytes / pieceBytes; pieceCount > 0 {
				operations = append(operations, newPieceWrite(itemID, s.body, 0), newPieceWrite(itemID, s.body, 1))
				record = record.Uint(0).Size(pieceCount).Text("")
			}
			record = item.appendEnvelope(record.Uint(3<<14 | uint64(pair[0])).Node(pair[1-index]))
			operations = append(operations, store.Operation{Key: keyPrefix + itemID, Value: append(record, s.body[bodyBytes-100:]...)})
			s.drones[id.Index()].Store.Write(func(err error) { require.NoError(t, err) }, operations...)
			s.drones[id.Index()].OnTick = nil
		}
		s.Run(time.Second)
		s.Filter = func(datagram harness.Datagram) bool {
			require.NotEqual(t, typeOffer, datagram.Payload[0])
			return true
		}
		for _, id := range pair {
			s.startDrone(s.drones[id.Index()].Restart())
		}
		for _, holder := range s.waitForPair(time.Second) {
			require.Equal(t, assignment{generation: 3, primary: pair[0], partner: pair[1]}, holder.Get(itemID).assignment)
		}
	}
}
