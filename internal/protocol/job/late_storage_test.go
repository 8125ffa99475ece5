package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestSlowUploadGetsTheTimeThatItsRefusalDoesNotNeed(t *testing.T) {
	for _, c := range []struct {
		uploadTime, syncLatency time.Duration
		expected                State
	}{
		{RefusalTimeout + 20*time.Millisecond, time.Millisecond, Succeeded},
		{RefusalTimeout + 20*time.Millisecond, SyncAllowance * 3 / 4, Refused},
		{RefusalTimeout + SyncAllowance, time.Millisecond, Refused},
	} {
		s := newSharedSwarm(t, 2)
		s.handheld.Process.GetSyncLatency = func() time.Duration { return c.syncLatency }
		for range 5 { // they measure the disk
			s.requireSuccess(s.submitJob(newRequest()))
		}
		var delayed []harness.Datagram
		s.Filter = func(d harness.Datagram) bool {
			if d.Class == mesh.ClassBulk {
				delayed = append(delayed, d)
			}
			return d.Class != mesh.ClassBulk
		}
		request := newRequest()
		request.Input = make([]byte, 5000)
		id := s.submitJob(request)
		s.Run(c.uploadTime)
		s.Filter = nil
		for _, d := range delayed {
			s.Deliver(d, 0)
		}
		s.Run(RefusalTimeout + SyncAllowance - c.uploadTime)
		require.NotEqual(t, Pending, s.getStatus(id).State, "%+v: the decision must be on disk after SyncAllowance", c)
		require.Equal(t, c.expected, s.waitForState(id, time.Second, State.IsFinal).State, "%+v", c)
	}
}

func TestStorageReportIsUrgentIfItsHoldCouldCauseARefusal(t *testing.T) {
	for _, c := range []struct {
		hold, grantDelay time.Duration
		expected         mesh.Class
	}{
		{100 * time.Millisecond, 0, mesh.ClassControl},
		{1500 * time.Millisecond, 0, mesh.ClassUrgent},
		{100 * time.Millisecond, 900 * time.Millisecond, mesh.ClassUrgent},
	} {
		s := newSharedSwarm(t, 2)
		s.Hold = c.hold
		spacing := &s.drones[anchor].worker.bidder.throttle
		spacing.grantedAt, spacing.partner, spacing.copyAirtime = s.Now(), nearestDrone, c.grantDelay
		s.requireSuccess(s.submitJob(newRequest()))
		var classes []mesh.Class
		for _, d := range s.sent {
			if isJobMessage(d, typeReport) {
				classes = append(classes, d.Class)
			}
		}
		require.Equal(t, []mesh.Class{c.expected, mesh.ClassUrgent}, classes, "%+v", c)
	}
}
