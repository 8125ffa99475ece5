package emulator

import (
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const clusterScenario = `
area: {width_m: 400, height_m: 400}
drones: [{name: fleet, count: 2}]
handhelds: [{name: team, count: 100}]
radio: {drone: {loss: 0.05, shadowing_sigma_db: 0, correlation_time_s: 1}, handheld: {loss: 0, shadowing_sigma_db: 0}}`

// swarm runs one emulator per drone and per 50 handhelds on loopback sockets, each from its own part
// of the trace files. Its clock is virtual, so the results do not depend on the speed of the host.
type swarm struct {
	t         *testing.T
	now       time.Duration
	trace     *trace.Trace
	emulators []*Emulator
	byNode    map[mesh.NodeID]*Emulator
}

func newSwarm(t *testing.T, text string) *swarm {
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	w, directory := &swarm{t: t, byNode: map[mesh.NodeID]*Emulator{}}, t.TempDir()
	w.trace, err = trace.Generate(s)
	require.NoError(t, err)
	require.NoError(t, w.trace.Save(directory))
	groups := slices.Collect(slices.Chunk(s.GetDroneMembers("fleet"), 1))
	for _, nodes := range slices.AppendSeq(groups, slices.Chunk(s.GetHandheldMembers("team"), 50)) {
		part, err := trace.Open(directory, nodes)
		require.NoError(t, err)
		e, err := New(Config{Model: channel.NewModel(s, part), Nodes: nodes, Locate: w.locateNode, Now: func() time.Duration { return w.now }})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, e.Close()) })
		w.emulators = append(w.emulators, e)
		for _, id := range nodes {
			w.byNode[id] = e
		}
	}
	return w
}

func (w *swarm) locateNode(id mesh.NodeID) netip.AddrPort {
	if e := w.byNode[id]; e != nil {
		return e.GetAddress()
	}
	return netip.MustParseAddrPort("127.0.0.1:0")
}

func (w *swarm) runTicks(duration time.Duration, tickNode func(mesh.NodeID, radio.Radio)) {
	for end := w.now + duration; w.now < end; w.now += mesh.TickInterval {
		for _, e := range w.emulators {
			require.NoError(w.t, e.Receive())
			for _, id := range e.config.Nodes {
				tickNode(id, e.GetRadio(id))
			}
			require.NoError(w.t, e.Transmit())
		}
	}
}

func (w *swarm) getStatistics() (statistics Statistics) {
	for _, e := range w.emulators {
		statistics.Merge(e.GetStatistics())
	}
	return statistics
}

func TestRateLossAndDelayOverSockets(t *testing.T) {
	w := newSwarm(t, clusterScenario)
	var delays []time.Duration
	w.runTicks(5*time.Second, func(id mesh.NodeID, r radio.Radio) {
		for i := 0; i < 5 && id == mesh.DroneID(1); i++ {
			r.Send(radio.Address(mesh.DroneID(0)), binary.LittleEndian.AppendUint64(make([]byte, radio.MTU-8), uint64(w.now)), radio.Marking{})
		}
		r.Poll(func(packet radio.Packet) {
			delays = append(delays, w.now-time.Duration(binary.LittleEndian.Uint64(packet.Data[radio.MTU-8:])))
		})
	})
	statistics := w.getStatistics()
	require.InEpsilon(t, 20*0.95, float64(statistics.DeliveredBytes)*8/5e6, 0.015)
	require.Equal(t, 4*time.Millisecond, slices.Min(delays))
	require.InDelta(t, channel.QueueDepth+4*time.Millisecond, slices.Max(delays), float64(2*time.Millisecond))
	require.Zero(t, statistics.ReceiveQueueDrops+statistics.SocketDrops+statistics.MalformedDatagrams)
	require.InDelta(t, mesh.TickInterval, statistics.Lag.GetPercentile(0.99), float64(200*time.Microsecond))
}

func TestBroadcastReachesEachHandheldWithItsOwnCopy(t *testing.T) {
	w, count := newSwarm(t, clusterScenario), 0
	w.emulators[0].GetRadio(mesh.DroneID(0)).Send(radio.BroadcastAccess, []byte("beacon"), radio.Marking{ControlBytes: 6})
	w.runTicks(20*time.Millisecond, func(_ mesh.NodeID, r radio.Radio) {
		r.Poll(func(packet radio.Packet) {
			require.Equal(t, "beacon", string(packet.Data))
			clear(packet.Data)
			count++
		})
	})
	require.Equal(t, 100, count)
}

func TestBothEndsAgreeWithTheTrace(t *testing.T) {
	w := newSwarm(t, `
area: {width_m: 3400, height_m: 1700}
drones: [{name: fleet, count: 2, speed_mps: [0, 0]}]
radio: {drone: {correlation_time_s: 1}}`)
	var upCount, downCount uint64
	w.runTicks(30*time.Second, func(id mesh.NodeID, r radio.Radio) {
		if peer := mesh.DroneID(1 - id.Index()); w.now%trace.StepDuration == 100*time.Millisecond {
			r.Send(radio.Address(peer), []byte{1}, radio.Marking{})
			if w.trace.IsLinkUp(id, peer, w.now) {
				upCount++
			} else {
				downCount++
			}
		}
		r.Poll(func(radio.Packet) {})
	})
	statistics := w.getStatistics()
	require.Greater(t, min(upCount, downCount), uint64(40))
	require.Equal(t, upCount, statistics.DeliveredPackets+statistics.LostPackets)
	require.Equal(t, downCount, statistics.LinkDownDrops)
}

func TestAStallIsLagUnlessSIGCONTFollows(t *testing.T) {
	for _, isPause := range []bool{false, true} {
		m := newLagMeter(0)
		m.advanceTime(time.Second)
		m.recordPacket(100 * time.Millisecond)
		if isPause {
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGCONT))
			require.Eventually(t, func() bool { return len(m.resumeSignals) > 0 }, 10*time.Second, time.Millisecond)
		}
		for now := time.Second; now < 2*time.Second; now += mesh.TickInterval {
			m.advanceTime(now)
			m.recordPacket(now - time.Millisecond)
		}
		m.close()
		histogram, expected := m.getHistogram(), map[bool]time.Duration{false: 900 * time.Millisecond, true: time.Millisecond}[isPause]
		require.InEpsilon(t, expected, histogram.GetPercentile(1), 0.04)
	}
}

func TestTruncatedDatagramsAreCounted(t *testing.T) {
	e := newSwarm(t, clusterScenario).emulators[0]
	var b batch
	b.appendFrame(&channel.Transmission{Source: mesh.DroneID(1), Data: []byte("data")}, []mesh.NodeID{mesh.DroneID(0)})
	for length := 1; length <= len(b.data); length++ {
		e.acceptDatagram(netip.AddrPort{}, b.data[:length])
	}
	require.EqualValues(t, len(b.data)-1, e.GetStatistics().MalformedDatagrams)
}
