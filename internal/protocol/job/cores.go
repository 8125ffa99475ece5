package job

import (
	"cmp"
	"slices"
	"time"
)

// A drone with several cores divides a scan between them, which shortens it but adds a halo for each further core.
// A drone with a queue cannot afford the halos, and runs one job on each core. See journal/every-core.md.
const (
	// MaxCoreCount bounds Runner.GetCoreCount, and thereby the time of a prediction.
	MaxCoreCount = 128
	// maxSubpartCount bounds the processes that hold a copy of one input.
	maxSubpartCount = 8
	// subpartsPerCore is the length of a core's queue up to which scans are divided.
	subpartsPerCore = 2
)

// demand is the cost of an execution on each of its cores.
type demand struct {
	Estimate
	coreCount int
}

// divideAmongCores spreads work over up to maxCoreCount cores, as long as each further one gains minSplitGain. Each
// costs what a split into halves does. half is zero for a job that cannot be divided.
func divideAmongCores(work, whole, half Estimate, maxCoreCount int) demand {
	if half.Total == 0 {
		return demand{work, 1}
	}
	halo, coreCount := max(0, partCount*half.Total-whole.Total), 1
	getDuration := func(count int) time.Duration { return halo + (work.Total-halo)/time.Duration(count) }
	for coreCount < min(maxCoreCount, maxSubpartCount) && getDuration(coreCount)-getDuration(coreCount+1) >= minSplitGain {
		coreCount++
	}
	if coreCount == 1 {
		return demand{work, 1}
	}
	return demand{work.Scale(float64(getDuration(coreCount)) / float64(work.Total)), coreCount}
}

// countCoresPerJob returns the number of cores among which a scan that starts now may be divided. A job that
// cannot be divided keeps one to itself, since a subpart that waited for it would delay its whole scan.
func (d *taskTable) countCoresPerJob() int {
	count, busyCount := d.coreCount, 0
	for _, t := range d.queue {
		if count == 1 {
			return 1
		}
		if t.role == roleHolder || t.execution != nil {
			busyCount++
			if t.half.Total == 0 {
				count--
			}
		}
	}
	return max(1, min(count, subpartsPerCore*d.coreCount/max(busyCount, 1)))
}

// schedule accumulates the jobs of one core in the order of their execution. Its times are relative to now.
type schedule struct {
	freeIn time.Duration // until the jobs are done, including waits for inputs
	work   time.Duration
}

// predictStart returns the finish of a further job less its work. It uses the gaps in which earlier ones wait for input.
func (s schedule) predictStart(release releaseTimes) time.Duration {
	return max(release.continuous, min(s.freeIn, release.first+s.work))
}

// coreSchedules has one schedule for each core, in no particular order.
type coreSchedules []schedule

func (d *taskTable) newSchedules() coreSchedules { return make(coreSchedules, d.coreCount) }

// selectCores returns the count cores of s that could start a further job first, in that order.
func (s coreSchedules) selectCores(release releaseTimes, count int) coreSchedules {
	slices.SortFunc(s, func(a, b schedule) int {
		return cmp.Or(cmp.Compare(a.predictStart(release), b.predictStart(release)), cmp.Compare(a.work, b.work))
	})
	return s[:min(max(count, 1), len(s))]
}

func (s coreSchedules) getLast() schedule { return s[len(s)-1] }

// getAwaited returns the schedule of the core for which a further job on count cores would wait longest.
func (s coreSchedules) getAwaited(count int) schedule {
	return s.selectCores(releaseTimes{}, count).getLast()
}

// addJob appends work whose input arrives as release describes, and returns its finish.
func (s coreSchedules) addJob(release releaseTimes, work demand) (finish time.Duration) {
	for index, core := range s.selectCores(release, work.coreCount) {
		finish = core.predictStart(release) + work.Total
		s[index] = schedule{max(core.freeIn, finish), core.work + work.Total}
	}
	return finish
}
