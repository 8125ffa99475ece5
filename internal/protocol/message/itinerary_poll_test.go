package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachPollHasAResultWhateverTheDelayOfTheMesh(t *testing.T) {
	for _, hold := range []time.Duration{0, testHold, 400 * time.Millisecond, 2 * time.Second} {
		s := newSwarmWithAbsentRecipients(t, 1)
		s.Hold = hold
		poll, resultCount := s.drones[0].loader.poll, uint64(0)
		poll.resultTimer.Fire = func() { resultCount++; poll.publishResult() }
		s.waitForState(s.sendMayday(0, 1), Stored)
		s.Run(time.Minute)
		pollCount := poll.Counters["message_itinerary_polls"]
		require.Greater(t, pollCount, uint64(5), "hold %v", hold)
		require.GreaterOrEqual(t, resultCount, pollCount-1, "hold %v", hold)
	}
}
