package autopilot

import (
	"math"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
)

// receiver is the latest status of one GPS receiver. GPS_RAW_INT describes the first and GPS2_RAW the second,
// whichever of them the autopilot navigates by.
type receiver struct {
	isHeard, hasFix bool
	time            time.Duration
	accuracyM       float64 // zero if it is unknown
}

func newReceiver(now time.Duration, fixType common.GPS_FIX_TYPE, accuracyMM uint32) receiver {
	status := receiver{isHeard: true, hasFix: fixType >= common.GPS_FIX_TYPE_2D_FIX, time: now}
	if accuracyMM != math.MaxUint32 {
		status.accuracyM = float64(accuracyMM) / 1000
	}
	return status
}

func (v *Vehicle) hasSecondFix() bool {
	return v.receivers[1].hasFix && v.clock.Now()-v.receivers[1].time < staleTimeout
}

func (v *Vehicle) lacksFirstFix() bool { return v.receivers[0].isHeard && !v.receivers[0].hasFix }

// getGPSAccuracy returns the worst accuracy of the receivers that have a fix, because no message says which one is in use.
func (v *Vehicle) getGPSAccuracy() (accuracyM float64) {
	if v.receivers[0].hasFix {
		accuracyM = v.receivers[0].accuracyM
	}
	if v.hasSecondFix() {
		accuracyM = max(accuracyM, v.receivers[1].accuracyM)
	}
	return accuracyM
}
