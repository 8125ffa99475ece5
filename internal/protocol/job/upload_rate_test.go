package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyContendedUploadsShowASlowRadio(t *testing.T) {
	const estimate = 3e6
	var meter uploadRateMeter
	now, totalBytes := time.Duration(0), 0.0
	measureSlowdown := func(duration time.Duration, bytesPerSecond float64, senderCount int) float64 {
		for end := now + duration; now < end; now += loadInterval {
			totalBytes += bytesPerSecond * loadInterval.Seconds()
			meter.addReading(now, int64(totalBytes), senderCount)
		}
		return meter.getSlowdown(estimate)
	}
	assert.InDelta(t, 1, measureSlowdown(5*time.Second, 1e5, 1), 0.01, "one slow link")
	assert.InDelta(t, 3, measureSlowdown(time.Second, 1e6, 2), 0.01)
	assert.InDelta(t, 3, measureSlowdown(20*time.Second, 0, 0), 0.01, "a short idle time")
	assert.InDelta(t, 1.5, measureSlowdown(time.Second, 2e6, 1), 0.01, "a faster upload")
	assert.InDelta(t, 1, measureSlowdown(uploadSampleLifetime, 0, 0), 0.01, "a long idle time")
}
