package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestSurgeIsARiseAboveTheDronesOwnUsualShare(t *testing.T) {
	for _, usualShare := range []float64{0.4, 0.62} { // at the edge and in the middle
		f, _ := newContendedFixture(t, 0.1)
		drone := f.getNode(d(0))
		measureMaxSurge := func(busyShare float64, duration time.Duration) (maxShare float64) {
			f.otherBusyShare = busyShare
			for range duration / surveyInterval {
				drone.sendTo(d(1), mesh.ClassMessage, []byte("datagram"))
				f.run(surveyInterval)
				maxShare = max(maxShare, drone.GetSurgeShare())
			}
			return maxShare
		}
		assert.Less(t, measureMaxSurge(usualShare, 30*time.Second), 0.01, "the start of a load at %v", usualShare)
		assert.InDelta(t, 0.16, measureMaxSurge(usualShare+0.2, 2*time.Second), 0.03, "a rise from %v", usualShare)
		measureMaxSurge(usualShare+0.2, 20*time.Second)
		assert.Less(t, drone.GetSurgeShare(), 0.03, "a lasting rise from %v", usualShare)
	}
}
