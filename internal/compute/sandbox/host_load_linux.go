package sandbox

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readHostSample takes the processors from the first child, because a thread of this process may be pinned to one.
func readHostSample(childIDs []int) hostSample {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || len(childIDs) == 0 || unix.SchedGetaffinity(childIDs[0], &allowed) != nil {
		return hostSample{}
	}
	sample := parseProcessorTimes(stat, allowed.IsSet)
	for _, processID := range append(childIDs, os.Getpid()) {
		sample.ownTime += readProcessorTime(processID)
	}
	return sample
}

// readProcessorTime reads the clock that clock_getcpuclockid(3) returns. It is 0 for a process that has ended.
func readProcessorTime(processID int) time.Duration {
	const schedulerClock = 2
	var reading unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &reading)
	return time.Duration(reading.Nano())
}
