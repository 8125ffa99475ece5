package job

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// recordCopyPriorities returns the successive values of the anchor's CopyPriority during duration.
func (s *sharedSwarm) recordCopyPriorities(duration time.Duration) (priorities []int) {
	for end := s.Now() + duration; s.Now() < end; s.Run(10 * time.Millisecond) {
		priorities = append(priorities, s.drones[anchor].worker.environment.CopyPriority)
	}
	return slices.Compact(priorities)
}

func TestCopyPriorityRisesOnlyWhileACopyIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		isLost   func(harness.Datagram) bool
		expected []int
	}{
		"prompt copy": {func(harness.Datagram) bool { return false }, []int{0}},
		"late upload": {func(d harness.Datagram) bool { return d.Class == mesh.ClassBulk }, []int{0}},
		"late copy":   {func(d harness.Datagram) bool { return d.Class == mesh.ClassBulk && d.Origin.ID.IsDrone() }, []int{0, 1, 2, 3, 0}},
	} {
		s := newSharedSwarm(t, 2)
		s.Filter = func(d harness.Datagram) bool { return !c.isLost(d) }
		request := newRequest()
		request.Input = make([]byte, 20_000)
		s.submitJob(request)
		require.Equal(t, c.expected, s.recordCopyPriorities(3*time.Second), name)
	}
}
