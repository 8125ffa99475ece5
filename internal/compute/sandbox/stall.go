package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// stallPollCount is how many successive polls without progress make a process stalled. Counting polls
// instead of time keeps a pause of the parent from counting against its child.
const stallPollCount = 3

// Activity is what the kernel shows of a process.
type Activity struct {
	IsStopped bool // by a signal or a debugger
	// IsIdle reports that no thread has run since the previous poll, and that none waits for a processor.
	IsIdle bool
}

// WatchProcess polls processID until stop is called. It calls onStall once, on another goroutine, when
// isStalled has held for stallPollCount polls. Without /proc, no process is ever stalled.
func WatchProcess(processID int, isStalled func(Activity) bool, onStall func()) (stop func()) {
	var ending sync.Once // onStall never runs after stop has returned
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(pollInterval/2, func() {
		_, previousUsage := readThreads(processID)
		for stalledCount := 0; stalledCount < stallPollCount; {
			time.Sleep(pollInterval)
			states, usage := readThreads(processID)
			if ctx.Err() != nil || len(states) == 0 {
				return
			}
			stalledCount++
			if !isStalled(Activity{bytes.ContainsAny(states, "Tt"), !bytes.ContainsRune(states, 'R') && bytes.Equal(usage, previousUsage)}) {
				stalledCount = 0
			}
			previousUsage = usage
		}
		ending.Do(onStall)
	})
	return func() {
		timer.Stop()
		cancel()
		ending.Do(func() {})
	}
}

// readThreads returns each thread's state letter, and a text that changes when one runs or reads a page from disk.
func readThreads(processID int) (states, usage []byte) {
	const firstUsageField, usageFieldCount = 7, 6 // minflt to stime of proc_pid_stat(5), counted from the state
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", processID))
	for _, path := range paths {
		stat, _ := os.ReadFile(path + "/stat") // empty if the thread has ended
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) >= firstUsageField+usageFieldCount {
			states = append(states, fields[0]...)
			usage = fmt.Appendf(usage, "%s", fields[firstUsageField:][:usageFieldCount])
		}
	}
	return states, usage
}
