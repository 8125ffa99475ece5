package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestOnlyContendedUploadsShowASlowRadio(t *testing.T) {
	const estimate = 3e6
	var meter uploadRateMeter
	now, totalBytes := time.Duration(0), 0.0
	measureSlowdown := func(duration time.Duration, bytesPerSecond float64, senderCount int) float64 {
		for end := now + duration; now < end; now += loadInterval {
			totalBytes += bytesPerSecond * loadInterval.Seconds()
			meter.addReading(now, int64(totalBytes), make([]mesh.NodeID, senderCount))
		}
		return meter.getSlowdown(estimate)
	}
	assert.InDelta(t, 1, measureSlowdown(5*time.Second, 1e5, 1), 0.01, "one slow link")
	assert.InDelta(t, 3, measureSlowdown(time.Second, 1e6, 2), 0.01)
	assert.InDelta(t, 3, measureSlowdown(20*time.Second, 0, 0), 0.01, "a short idle time")
	assert.InDelta(t, 1.5, measureSlowdown(time.Second, 2e6, 1), 0.01, "a faster upload")
	assert.InDelta(t, 1, measureSlowdown(uploadSampleLifetime, 0, 0), 0.01, "a long idle time")
}

func TestOnlyAProbeThatRaisesTheRateIsRepeated(t *testing.T) {
	var meter uploadRateMeter
	now, totalBytes, first, second := time.Duration(0), 0.0, mesh.HandheldID(2), mesh.HandheldID(3)
	addUploads := func(duration time.Duration, bytesPerSecond float64, furtherSenders ...mesh.NodeID) {
		for end := now + duration; now < end; now += loadInterval {
			meter.addReading(now, int64(totalBytes), append([]mesh.NodeID{mesh.HandheldID(0), mesh.HandheldID(1)}, furtherSenders...))
			totalBytes += bytesPerSecond * loadInterval.Seconds()
		}
	}
	addUploads(time.Second, 5e5)
	assert.False(t, meter.mayProbe(now, first), "a new sender is measuring the rate")
	addUploads(probeBackoff, 5e5)
	assert.True(t, meter.mayProbe(now, first))
	assert.False(t, meter.mayProbe(now, mesh.HandheldID(0)), "it is uploading")

	addUploads(time.Second, 5e5, first)
	addUploads(time.Second, 5e5)
	assert.False(t, meter.mayProbe(now, second), "a probe has just failed")
	addUploads(probeBackoff, 5e5)
	assert.False(t, meter.mayProbe(now, first), "its probe has failed")
	assert.True(t, meter.mayProbe(now, second))

	addUploads(time.Second, 2e6, second)
	addUploads(time.Second, 5e5)
	assert.True(t, meter.mayProbe(now, second), "its probe has raised the rate")
}
