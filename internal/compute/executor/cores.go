package executor

import (
	"runtime"

	"github.com/prometheus/procfs"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// usableCoreCount follows the process's affinity and its cgroup's quota. It is read before a node changes GOMAXPROCS.
var usableCoreCount = runtime.GOMAXPROCS(0)

// CountSpareCores returns the default of RunnerConfig.CoreCount: the cores of this computer, less one for the protocol. Each
// may scan the most demanding file at the same time, so the memory limits them too.
func CountSpareCores() int {
	count := min(usableCoreCount-1, job.MaxCoreCount)
	if system, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := system.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			count = min(count, int(*memory.MemTotalBytes/uint64(scanLimits.MemoryBytes))-1)
		}
	}
	return max(count, 1)
}
