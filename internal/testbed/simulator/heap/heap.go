// Package heap adapts the Go heap of a process to the simulation of a large swarm. Nothing here affects an outcome.
// journal/simulator-speed.md has the gains.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// maxGarbageBytes keeps the peak of a large heap near its live size. The runtime's default doubles that.
	maxGarbageBytes = 2 << 30
	// The collector's percentage stays in this range, so that it never takes most of the processor time.
	minGCPercent, maxGCPercent = 15, 100
)

// UseHugePages asks the kernel to back the next sizeBytes of the heap with huge pages. A tick touches a little of every
// node, and so misses the TLB all the time. Pages that are never written take no memory.
func UseHugePages(sizeBytes int) {
	adviseHugePages(make([]byte, sizeBytes))
	runtime.GC() // later allocations reuse the range
}

// LimitGarbage sets the collector's percentage for the present live heap, unless the environment sets GOGC.
func LimitGarbage() {
	if os.Getenv("GOGC") != "" {
		return
	}
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	debug.SetGCPercent(getGCPercent(sample[0].Value.Uint64()))
}

func getGCPercent(liveBytes uint64) int {
	return int(min(max(100*maxGarbageBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
