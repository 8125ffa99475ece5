package message

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// setLag gives environment a sustained lag of about lag.
func setLag(environment *mesh.Environment, lag time.Duration) {
	environment.Processor = &mesh.ProcessorLoad{}
	for range 50 {
		environment.Processor.RecordTick(lag, 25*time.Millisecond)
	}
}

// newSwarmWithDelay returns two drones and handheldCount handhelds, between which a message is stored in about 40 ms.
func newSwarmWithDelay(t *testing.T, handheldCount int) *swarm {
	s := newSwarm(t, 1, 2, handheldCount)
	s.Filter = func(d harness.Datagram) bool {
		s.Deliver(d, 18*time.Millisecond)
		return false
	}
	return s
}

// sendFor has each sender send perSecond[index] texts a second to a recipient of its own, and returns how many of each are undelivered at the end.
func (s *swarm) sendFor(duration time.Duration, perSecond []int, beforeStep func(elapsed time.Duration)) (undeliveredCounts []int) {
	const step = 10 * time.Millisecond
	undeliveredCounts = make([]int, len(perSecond))
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		beforeStep(elapsed)
		for sender, rate := range perSecond {
			for ; undeliveredCounts[sender] < int(elapsed.Seconds()*float64(rate)); undeliveredCounts[sender]++ {
				s.sendText(sender, fmt.Sprint(undeliveredCounts[sender]), len(perSecond)+sender)
			}
		}
		s.Run(step)
	}
	s.Run(300 * time.Millisecond)
	for sender := range perSecond {
		undeliveredCounts[sender] -= len(s.readBodies(len(perSecond) + sender))
	}
	return undeliveredCounts
}

func TestLaggingSenderLimitsOnlyItself(t *testing.T) {
	for _, laggingRate := range []int{2, 300} {
		s := newSwarmWithDelay(t, 4)
		undeliveredCounts := s.sendFor(5*time.Second, []int{laggingRate, 300}, func(time.Duration) { setLag(s.handhelds[0].Environment, 2*maxLag) })
		require.Zero(t, undeliveredCounts[1], "laggingRate %d", laggingRate)
		require.Equal(t, laggingRate > 2*guaranteedPerSecond, undeliveredCounts[0] > 500, "%d of the lagging sender's messages wait", undeliveredCounts[0])

		setLag(s.handhelds[0].Environment, 0)
		s.waitUntilIdle()
		s.Run(2 * laggingSenderMemory)
		for _, drone := range s.drones {
			require.Zero(t, drone.lagging.window.usedCount+len(drone.lagging.laggedAt))
		}
	}
}

func TestShortLagsLeaveNoBacklog(t *testing.T) {
	for _, isDroneLagging := range []bool{false, true} {
		s := newSwarmWithDelay(t, 2)
		environments := []*mesh.Environment{s.handhelds[0].Environment}
		if isDroneLagging {
			environments = []*mesh.Environment{s.drones[0].Environment, s.drones[1].Environment}
		}
		undeliveredCounts := s.sendFor(9*time.Second, []int{300}, func(elapsed time.Duration) {
			var lag time.Duration
			if elapsed%(3*time.Second) < 700*time.Millisecond {
				lag = 2 * maxLag
			}
			for _, environment := range environments {
				setLag(environment, lag)
			}
		})
		require.Zero(t, undeliveredCounts[0], "isDroneLagging %v", isDroneLagging)
	}
}
