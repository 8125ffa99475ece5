package link

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
)

var d, h = mesh.DroneID, mesh.HandheldID

var seed = flag.Uint64("seed", 1, "seed of the radio model and of the nodes")

const millisecond = time.Millisecond

// fixtureOptions describe nodes that are all in range of each other under the reference radio model.
type fixtureOptions struct {
	droneCount, handheldCount int
	loss                      float64
	radioKeys                 string       // further keys of both radios, in YAML flow style
	limits                    radio.Limits // the scenario's if zero, unless hasNoHints
	isContended               bool         // all nodes share one 802.11 channel instead
	hasNoHints                bool
	deviceMbit                float64 // the rate of a handheld's radio; the scenario's default if zero
	hasSurvey                 bool    // the radios report a shared channel
	tuning                    Tuning
	seed                      uint64 // replaces -seed unless it is 0
}

type fixture struct {
	testing.TB
	options  fixtureOptions
	now      time.Duration
	medium   *channel.Medium
	air      *sharedChannel
	mission  *identity.Mission
	random   *rand.Rand
	counters mesh.Counters
	nodes    []*testNode
	// otherBusyTime is the time for which the surveys report other senders.
	otherBusyTime                  time.Duration
	thirdBusyTime                  time.Duration
	otherBusyShare, thirdBusyShare float64 // of each tick
	observeSend                    func(source mesh.NodeID, destination radio.Address, data []byte, marking radio.Marking)
	// filter sees each packet on arrival and returns false to drop it.
	filter func(destination mesh.NodeID, packet radio.Packet) bool
}

func (f *fixture) Now() time.Duration  { return f.now }
func (f *fixture) WallTime() time.Time { panic("the link layer must not read the wall clock") }

func newFixture(t testing.TB, options fixtureOptions) *fixture {
	options.seed = cmp.Or(options.seed, *seed)
	f := &fixture{TB: t, options: options, random: rand.New(rand.NewPCG(options.seed, 2)), counters: mesh.Counters{}}
	keys := fmt.Sprintf("{loss: %v, shadowing_sigma_db: 0, correlation_time_s: 1, %s}", options.loss, options.radioKeys)
	handheldKeys := keys
	if options.deviceMbit > 0 {
		handheldKeys = fmt.Sprintf("{device_mbit: %v, %s", options.deviceMbit, keys[1:])
	}
	var err error
	f.medium, err = channel.NewMediumFromText(fmt.Sprintf(`
seed: %d
duration_s: 10
area: {width_m: 300, height_m: 300}
drones: [{name: fleet, count: %d, speed_mps: [0, 0]}]
handhelds: [{name: team, count: %d}]
radio: {drone: %s, handheld: %s}`, options.seed, options.droneCount, options.handheldCount+1, keys, handheldKeys), f.Now)
	require.NoError(t, err)
	if options.limits == (radio.Limits{}) && !options.hasNoHints {
		f.options.limits = f.medium.Model.Scenario.GetLimits()
	}
	if options.isContended {
		f.air = &sharedChannel{fixture: f}
	}
	devices := identity.ListDevices(options.droneCount, options.handheldCount)
	f.mission, err = identity.GenerateMission(1, devices)
	require.NoError(t, err)
	for _, device := range devices {
		f.restartNode(device.ID)
	}
	return f
}

// newConnectedFixture returns a fixture whose links are all up.
func newConnectedFixture(t testing.TB, options fixtureOptions) *fixture {
	f := newFixture(t, options)
	f.runUntil(10*time.Second, f.isConnected)
	f.run(100 * millisecond)
	return f
}

func (f *fixture) isConnected() bool {
	return !slices.ContainsFunc(f.nodes, func(n *testNode) bool {
		if n.self.IsDrone() {
			return len(n.GetNeighbors()) < f.options.droneCount+f.options.handheldCount-1
		}
		return len(n.GetNeighbors()) < f.options.droneCount
	})
}

func (f *fixture) restartNode(id mesh.NodeID) *testNode {
	keyring, err := f.mission.NewKeyring(id)
	require.NoError(f, err)
	return f.startNode(keyring)
}

func (f *fixture) startNode(keyring *identity.Keyring) *testNode {
	id := keyring.GetSelf().ID
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.random.Uint64())
	n := &testNode{fixture: f, port: f.medium.Attach(id), beacons: map[mesh.NodeID]string{}}
	if f.air != nil {
		n.port = f.air.attach(id)
	}
	environment := &mesh.Environment{
		Self: mesh.Peer{ID: id, Incarnation: mesh.Incarnation(f.random.Uint64())}, Clock: f,
		Random: rand.New(rand.NewPCG(f.random.Uint64(), 0)), Entropy: rand.NewChaCha8(seed), Counters: f.counters,
	}
	var err error
	n.Layer, err = New(Config{Environment: environment, Keyring: keyring, Radio: testRadio{n}, Limits: f.options.limits, Tuning: f.options.tuning})
	require.NoError(f, err)
	n.SetHandler(n)
	f.nodes = append(slices.DeleteFunc(f.nodes, func(other *testNode) bool { return other.self == id }), n)
	return n
}

func (f *fixture) getNode(id mesh.NodeID) *testNode {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n.self == id })]
}

func (f *fixture) runTick() {
	f.now += mesh.TickInterval
	f.thirdBusyTime += time.Duration(f.thirdBusyShare * float64(mesh.TickInterval))
	f.otherBusyTime += time.Duration(f.otherBusyShare * float64(mesh.TickInterval))
	if f.air != nil {
		f.air.transmitFrames()
	}
	for _, n := range f.nodes {
		if !n.isPaused {
			n.collectPackets()
			n.environment.TickIfDue(n, len(n.arrived) > 0 || n.hasInput)
		}
	}
}

// Tick implements mesh.Node.
func (n *testNode) Tick() {
	n.Receive()
	n.uploads = slices.DeleteFunc(n.uploads, n.advanceUpload)
	n.Transmit()
	n.hasInput = false
	n.tickCount++
}

func (f *fixture) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.runTick()
	}
}

// runUntil returns the time until condition held, and fails the test at timeout.
func (f *fixture) runUntil(timeout time.Duration, condition func() bool) time.Duration {
	f.Helper()
	start := f.now
	for !condition() {
		require.Less(f, f.now-start, timeout, "condition not met; counters: %v", f.counters)
		f.runTick()
	}
	return f.now - start
}

func (f *fixture) dropAllPackets() { f.filter = func(mesh.NodeID, radio.Packet) bool { return false } }

type testRadio struct{ node *testNode }

func (r testRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if len(data) > radio.MTU {
		r.node.fixture.Fatalf("packet of %d bytes exceeds the MTU", len(data))
	}
	if observe := r.node.fixture.observeSend; observe != nil {
		observe(r.node.self, destination, data, marking)
	}
	r.node.port.Send(destination, data, marking)
}

func (r testRadio) SurveyChannel(destination radio.Address) mesh.Channel {
	if destination == radio.BroadcastThird {
		return mesh.Channel{ID: 2, SampledAt: r.node.fixture.now, BusyTime: r.node.fixture.thirdBusyTime}
	}
	if r.node.fixture.options.hasSurvey {
		return mesh.Channel{ID: 1, SampledAt: r.node.fixture.now, BusyTime: r.node.fixture.otherBusyTime}
	}
	return mesh.Channel{}
}

func (r testRadio) Poll(receive func(radio.Packet)) {
	for _, packet := range r.node.arrived {
		receive(packet)
	}
	r.node.arrived = r.node.arrived[:0]
}

// collectPackets moves the injected packets and those of the radio model to arrived.
func (n *testNode) collectPackets() {
	n.arrived, n.injected, n.arrivedData = append(n.arrived, n.injected...), nil, n.arrivedData[:0]
	n.port.Poll(func(packet radio.Packet) {
		if n.fixture.filter == nil || n.fixture.filter(n.self, packet) {
			n.arrivedData = append(n.arrivedData, packet.Data...)
			packet.Data = slices.Clip(n.arrivedData[len(n.arrivedData)-len(packet.Data):])
			n.arrived = append(n.arrived, packet)
		}
	})
}

type receivedDatagram struct {
	peer  mesh.Peer
	class mesh.Class
	data  []byte
	time  time.Duration
}

type linkEvent struct {
	peer mesh.Peer
	isUp bool
}

// testNode records what its Layer reports.
type testNode struct {
	*Layer
	fixture           *fixture
	port              radio.Radio
	isPaused          bool
	hasInput          bool
	tickCount         int
	injected, arrived []radio.Packet
	arrivedData       []byte

	canReroute            func(data []byte) bool // the answer of HandleStalled
	beaconPayload         string
	beacons               map[mesh.NodeID]string
	received, undelivered []receivedDatagram
	events                []linkEvent
	uploads               []*upload
	bulkBytes             map[mesh.NodeID]int // received from uploads
}

func (n *testNode) AppendBeacon(buffer []byte, _ Interface) []byte {
	return append(buffer, n.beaconPayload...)
}

func (n *testNode) HandleBeacon(from *Neighbor, payload []byte) {
	n.beacons[from.Peer.ID] = string(payload)
}

func (n *testNode) HandleDatagram(from *Neighbor, class mesh.Class, data []byte) {
	if class == mesh.ClassBulk && bytes.HasPrefix(data, uploadChunk[:8]) {
		if n.bulkBytes == nil {
			n.bulkBytes = map[mesh.NodeID]int{}
		}
		n.bulkBytes[from.Peer.ID] += len(data)
		return
	}
	n.received = append(n.received, receivedDatagram{from.Peer, class, bytes.Clone(data), n.now})
}

func (n *testNode) HandleLinkUp(neighbor *Neighbor) {
	n.events = append(n.events, linkEvent{neighbor.Peer, true})
}

func (n *testNode) HandleLinkDown(neighbor *Neighbor) {
	n.events = append(n.events, linkEvent{neighbor.Peer, false})
}

func (n *testNode) HandleUndelivered(neighbor *Neighbor, class mesh.Class, data []byte, _ time.Duration) {
	n.undelivered = append(n.undelivered, receivedDatagram{neighbor.Peer, class, bytes.Clone(data), n.now})
}

func (n *testNode) HandleStalled(neighbor *Neighbor, class mesh.Class, data []byte) bool {
	if n.canReroute != nil && n.canReroute(data) {
		n.HandleUndelivered(neighbor, class, data, 0)
		return true
	}
	return false
}

func (n *testNode) sendTo(id mesh.NodeID, class mesh.Class, data []byte) bool {
	neighbor := n.GetNeighbor(id)
	n.hasInput = true
	return neighbor != nil && n.Send(neighbor, class, nil, data)
}

const imageBytes = 400_000

var uploadChunk = bytes.Repeat([]byte("upload.."), PacketDatagramBytes)[:PacketDatagramBytes]

// upload keeps a small bulk backlog until all its bytes are queued.
type upload struct {
	destination    mesh.NodeID
	remainingBytes int
}

func (n *testNode) startUpload(destination mesh.NodeID, byteCount int) {
	n.uploads, n.hasInput = append(n.uploads, &upload{destination, byteCount}), true
}

func (n *testNode) advanceUpload(u *upload) (isQueued bool) {
	for neighbor := n.GetNeighbor(u.destination); neighbor != nil && u.remainingBytes > 0 && neighbor.GetBacklog(mesh.ClassBulk) < 64<<10; {
		length := min(u.remainingBytes, len(uploadChunk))
		n.Send(neighbor, mesh.ClassBulk, nil, uploadChunk[:length])
		u.remainingBytes -= length
	}
	return u.remainingBytes == 0
}

// measureUpload returns the time from the first queued byte to the last received one.
func (f *fixture) measureUpload(source, destination mesh.NodeID, byteCount int) time.Duration {
	f.Helper()
	receiver := f.getNode(destination)
	expectedBytes := receiver.bulkBytes[source] + byteCount
	f.getNode(source).startUpload(destination, byteCount)
	return f.runUntil(20*time.Second, func() bool { return receiver.bulkBytes[source] >= expectedBytes }) - mesh.TickInterval
}

// makeNumberedDatagram returns length bytes, at least 4, that depend on number and start with it.
func makeNumberedDatagram(number, length int) []byte {
	data := binary.LittleEndian.AppendUint32(make([]byte, 0, length), uint32(number))
	for len(data) < length {
		data = append(data, byte(number+len(data)*7+len(data)>>8))
	}
	return data
}

func readNumber(data []byte) int { return int(binary.LittleEndian.Uint32(data)) }

func getPercentile(samples []time.Duration, fraction float64) time.Duration {
	return slices.Sorted(slices.Values(samples))[int(fraction*float64(len(samples)-1))]
}
