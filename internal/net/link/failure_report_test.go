package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// newBatchInFlightFixture returns a fixture in which d(0) has just sent a batch to d(1) on a full channel.
// isBlocked drops the packets between the two.
func newBatchInFlightFixture(t *testing.T, isBlocked bool) *fixture {
	f, _ := newContendedFixture(t, 0.9)
	f.measureDatagram(d(0), d(1), mesh.ClassUrgent)
	f.run(100 * millisecond)
	f.getNode(d(0)).canReroute = func([]byte) bool { return true }
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		return !isBlocked || destination.IsHandheld() || mesh.NodeID(packet.Source).IsHandheld()
	}
	hasSentBatch := false
	f.observeSend = func(_ mesh.NodeID, _ radio.Address, _ []byte, marking radio.Marking) {
		hasSentBatch = hasSentBatch || marking.Kind == radio.KindMessage
	}
	require.True(t, f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, []byte("datagram")))
	f.runUntil(time.Second, func() bool { return hasSentBatch })
	clear(f.getNode(d(0)).environment.Counters)
	return f
}

func (f *fixture) reportFailure(source, destination mesh.NodeID) {
	f.getNode(source).injectPackets(radio.Packet{Source: radio.Address(destination), Role: radio.RoleMesh, IsFailureReport: true})
}

func TestFailureReportRevealsABlockageBeforeTheAcknowledgementIsDue(t *testing.T) {
	f := newBatchInFlightFixture(t, true)
	sender := f.getNode(d(0))
	f.run(100 * millisecond)
	require.Zero(t, sender.environment.Counters["link_probes"])
	f.reportFailure(d(0), d(1))
	f.runUntil(150*millisecond, func() bool { return len(sender.undelivered) > 0 })
	assert.True(t, sender.GetNeighbor(d(1)).IsStalled())

	clear(sender.environment.Counters)
	f.run(time.Second)
	assert.EqualValues(t, 2, sender.environment.Counters["link_probes"], "one in 350 ms")
	f.filter = nil
	f.runUntil(400*millisecond, func() bool { return !sender.GetNeighbor(d(1)).IsStalled() })
}

func TestFailureReportsOfAWorkingLinkCauseNoStallAndFewProbes(t *testing.T) {
	f := newBatchInFlightFixture(t, false)
	sender := f.getNode(d(0))
	for range 40 {
		sender.sendTo(d(1), mesh.ClassUrgent, []byte("datagram"))
		f.runTick()
		f.reportFailure(d(0), d(1))
		f.reportFailure(d(0), d(7))
		f.run(radio.FailurePollInterval)
	}
	assert.Empty(t, sender.undelivered)
	assert.InDelta(t, 3, sender.environment.Counters["link_probes"], 1)
}
