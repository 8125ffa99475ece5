package job

import (
	"math"
	"time"
)

// A busy share does not show senders that disturb each other without sensing each other, so a channel can collapse at any
// share. The time until an input is on two drones does show it. One drone has too few such measurements, so neighbors
// average their throttles. See journal/upload-grants.md.
const (
	// An input is late after lateStorageTime plus its transfer at lateStorageRate, in bytes per second. It is late again after
	// each further lateStorageTime, up to maxLateCount times.
	lateStorageTime, lateStorageRate, maxLateCount = 450 * time.Millisecond, 700e3, 3
	// A late input raises the throttle by lateStep, and one that is stored before that lowers it by promptStep.
	lateStep, promptStep, maxThrottle = 1.2, 0.15, 4.5
	// The throttle falls by busyRecovery a second, or by idleRecovery while both radios are used less than maxIdleUtilization.
	// It also does so once no job has come for maxStartGap, or a past fault would refuse jobs for a minute on a busy channel.
	maxStartGap                                    = 3 * time.Second
	busyRecovery, idleRecovery, maxIdleUtilization = 0.05, 0.7, 0.35
	// The time constants with which the throttle approaches the mean of the neighbors'. Their statuses are old, and would hold
	// back a common rise.
	upwardMixingTime, downwardMixingTime = time.Second, 3 * time.Second
	// throttleUnit, times the exponential of the throttle less one, lengthens the backoff before each upload.
	throttleUnit = 15 * time.Millisecond
)

// throttle slows the grants of a drone whose inputs are stored late. Its level is a logarithm, and zero without congestion.
type throttle struct {
	level    float64
	startGap time.Duration // since the latest start
}

func (t *throttle) addStep(step float64) { t.level = min(max(t.level+step, 0), maxThrottle) }

// advance lets elapsed pass. utilization is that of the busier radio.
func (t *throttle) advance(elapsed time.Duration, neighborMean, utilization float64) {
	recovery := busyRecovery
	if t.startGap += elapsed; utilization < maxIdleUtilization || t.startGap > maxStartGap {
		recovery = idleRecovery
	}
	mixingTime := upwardMixingTime
	if neighborMean < t.level {
		mixingTime = downwardMixingTime
	}
	t.addStep((neighborMean-t.level)*min(1, float64(elapsed)/float64(mixingTime)) - recovery*elapsed.Seconds())
}

func (t *throttle) getBackoff() time.Duration {
	return scaleDuration(throttleUnit, math.Expm1(t.level))
}

// storageWatch is the throttle's state of an input that this drone has granted.
type storageWatch struct {
	lateAt    time.Duration // zero if the input is not watched
	lateCount int
}

func (t *task) watchStorage(now time.Duration) {
	t.storageWatch = storageWatch{lateAt: now + lateStorageTime + getTransferTime(t.sizeBytes, lateStorageRate)}
}

// judgeStorage applies the step that is due for watched. An unfinished upload counts once, since its own link may be the cause.
func (t *throttle) judgeStorage(watched *task, now time.Duration) {
	switch w := &watched.storageWatch; {
	case w.lateAt == 0:
	case watched.isStored():
		if w.lateAt = 0; w.lateCount == 0 {
			t.addStep(-promptStep)
		}
	case now >= w.lateAt && w.lateCount < maxLateCount && (w.lateCount == 0 || watched.copy.IsComplete()):
		t.addStep(lateStep)
		w.lateAt, w.lateCount = now+lateStorageTime, w.lateCount+1
	}
}
