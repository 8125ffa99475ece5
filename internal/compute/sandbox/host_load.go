package sandbox

import (
	"bytes"
	"strconv"
	"time"
)

const (
	hostSampleInterval = 500 * time.Millisecond
	// A host is busy if other programs take more than maxOtherShare of the processor time that this program leaves them. Beyond half,
	// further work already slows them, because it shares their caches, or the other hardware thread of their cores.
	maxOtherShare = 0.5
	// minOtherCores exceeds the error of a sample, which is all that this program leaves while it fills the processors itself.
	minOtherCores = 0.2
	// statTick is the unit of /proc/stat, USER_HZ.
	statTick = 10 * time.Millisecond
)

// hostSample holds cumulative times of the processors on which a child may run. The zero value is an unknown sample.
type hostSample struct {
	takenAt        time.Time
	processorCount int
	idleTime       time.Duration
	ownTime        time.Duration // of this process and its children
}

// HostLoad measures whether other programs need the processors on which the children run. It is not safe for concurrent use.
type HostLoad struct {
	previous hostSample
	isBusy   bool
}

// IsBusy covers the latest hostSampleInterval, or the time since the previous call. It is false in that first interval, and without /proc.
func (h *HostLoad) IsBusy(listChildIDs func() []int) bool {
	if now := time.Now(); now.Sub(h.previous.takenAt) >= hostSampleInterval {
		sample := readHostSample(listChildIDs())
		sample.takenAt = now
		h.addSample(sample)
	}
	return h.isBusy
}

func (h *HostLoad) addSample(sample hostSample) {
	previous := h.previous
	h.previous = sample
	if sample.processorCount == 0 || sample.processorCount != previous.processorCount {
		h.isBusy = false
		return
	}
	elapsed := sample.takenAt.Sub(previous.takenAt).Seconds()
	// A new child counts from zero.
	leftCores := float64(sample.processorCount) - max(sample.ownTime-previous.ownTime, 0).Seconds()/elapsed
	otherCores := leftCores - (sample.idleTime-previous.idleTime).Seconds()/elapsed
	h.isBusy = otherCores > max(maxOtherShare*leftCores, minOtherCores)
}

// parseProcessorTimes sums the idle and iowait times of the allowed processors in the text of /proc/stat. It omits a processor
// without any idle time, which is what a sandboxed kernel reports.
func parseProcessorTimes(stat []byte, isAllowed func(processor int) bool) (sample hostSample) {
	const idleField, ioWaitField = 4, 5
	for line := range bytes.Lines(stat) {
		if !bytes.HasPrefix(line, []byte("cpu")) {
			break
		}
		fields := bytes.Fields(line)
		processor, err := strconv.Atoi(string(fields[0][len("cpu"):]))
		if err != nil || len(fields) <= ioWaitField || !isAllowed(processor) {
			continue
		}
		idleTicks, _ := strconv.ParseInt(string(fields[idleField]), 10, 64) // 0 if malformed
		ioWaitTicks, _ := strconv.ParseInt(string(fields[ioWaitField]), 10, 64)
		if idleTicks > 0 {
			sample.processorCount++
			sample.idleTime += time.Duration(idleTicks+ioWaitTicks) * statTick
		}
	}
	return sample
}
