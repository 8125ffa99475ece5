package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHostIsBusyOnlyByOtherPrograms(t *testing.T) {
	for name, test := range map[string]struct {
		processorCount      int
		idleCores, ownCores float64
		isBusy              bool
	}{
		"idle":                           {1, 1, 0, false},
		"own scans fill the only core":   {1, 0, 0.93, false},
		"a busy loop on the only core":   {1, 0, 0, true},
		"a busy loop beside own scans":   {1, 0, 0.66, true},
		"others use one of four cores":   {4, 2, 1, false},
		"others use two of four cores":   {4, 1, 1, true},
		"all four cores are in use":      {4, 0.1, 0.5, true},
		"a restarted child lost its sum": {4, 3, -100, false},
		"no processor is known":          {0, 0, 0, false},
	} {
		var load HostLoad
		sample := hostSample{takenAt: time.Unix(1, 0), processorCount: test.processorCount, idleTime: time.Hour, ownTime: time.Hour}
		load.addSample(sample)
		assert.False(t, load.isBusy, name)
		sample.takenAt = sample.takenAt.Add(time.Second)
		sample.idleTime += time.Duration(test.idleCores * float64(time.Second))
		sample.ownTime += time.Duration(test.ownCores * float64(time.Second))
		load.addSample(sample)
		assert.Equal(t, test.isBusy, load.isBusy, name)
	}
}

func TestIdleTimeCoversOnlyTheAllowedProcessors(t *testing.T) {
	const stat = "cpu  9 9 9 999 9 9 9\ncpu0 1 2 3 100 5 6 7\ncpu1 1 2 3 200 7 6 7\ncpu2 0 0 0 0 0 0 0\ncpu3 1\ncpu10 1 2 3 300 1 6 7\nintr 1 2 3 4 5 6\n"
	sample := parseProcessorTimes([]byte(stat), func(processor int) bool { return processor != 0 })
	assert.Equal(t, hostSample{processorCount: 2, idleTime: 5080 * time.Millisecond}, sample)
	assert.Zero(t, parseProcessorTimes(nil, func(int) bool { return true }))
}
