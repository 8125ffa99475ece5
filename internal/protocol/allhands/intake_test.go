package allhands

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// setLag gives the event loop of the handheld a constant sustained lag.
func (n *testHandheld) setLag(lag time.Duration) {
	n.Environment.Processor = &mesh.ProcessorLoad{}
	for range 1000 {
		n.Environment.Processor.RecordTick(lag, time.Second)
	}
}

// publishBurst publishes entryCount entries of handheld 0 to handheld 1.
func (s *swarm) publishBurst(entryCount int, priority Priority, sizeBytes int) (last *sentEntry) {
	for range entryCount {
		last = s.publishEntry(0, priority, sizeBytes, false)
	}
	return last
}

func TestLaggingHandheldPacesABurstAndNeedsEachEntryOnce(t *testing.T) {
	const entryCount, lag = 200, 25 * time.Millisecond
	s := newLine(t, 2, 2, 0)
	recipient := s.handhelds[1]
	recipient.setLag(lag)
	last := s.publishBurst(entryCount, PriorityMayday, 200)
	s.Run(2 * time.Second)
	require.InDelta(t, maxIntakeCount*int(2*time.Second/(intakeLagFactor*lag)), len(recipient.received), maxIntakeCount)
	require.Positive(t, s.sumCounter("all_hands_offers"))

	recipient.setLag(0)
	s.waitUntil(time.Second, "the recipient has every entry", func() bool { return len(recipient.received) == entryCount })
	s.waitUntil(2*time.Second, "the sender has the last receipt", func() bool { return len(last.pending) == 0 })
	s.Run(10 * time.Second)
	require.EqualValues(t, entryCount, s.sumCounter("all_hands_deliveries"), "an offer has overtaken its deferred delivery")
}

func TestMaydayOvertakesDeferredOrdinaryEntries(t *testing.T) {
	s := newLine(t, 2, 2, 0)
	recipient := s.handhelds[1]
	recipient.setLag(time.Minute)
	s.publishBurst(100, PriorityOrdinary, 200)
	s.Run(2500 * time.Millisecond)
	require.Len(t, recipient.received, 3*maxIntakeCount, "maxIntakeInterval bounds the interval")
	mayday := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(100*time.Millisecond, "the mayday arrives", func() bool { return recipient.hasReceived(mayday.ID) })
}

func TestDeliveriesBeyondMaxDeferredBytesAreOfferedAgain(t *testing.T) {
	const entryCount, sizeBytes = 400, 7000
	s := newLine(t, 2, 2, 0)
	recipient := s.handhelds[1]
	recipient.setLag(time.Minute)
	s.publishBurst(entryCount, PriorityOrdinary, sizeBytes)
	s.waitUntil(3*time.Minute, "the recipient has every entry", func() bool {
		require.Less(t, recipient.ordinaryIntake.deferredBytes, maxDeferredBytes+2*sizeBytes)
		return len(recipient.received) == entryCount
	})
	require.Positive(t, recipient.Environment.Counters["all_hands_dropped_deliveries"])
}
