package video

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// Invariant: a frame whose picture may not show the ground at its time is impaired.
// It is still scanned for people, but its JPEG has thermal.VideoGapProperty, so that no scan of it clears ground.

const (
	// maxReportLead is how long before the damaged frame ffmpeg may report an error.
	maxReportLead = time.Second
	// maxKeyFrameWait bounds the start of a stream that is discarded, and the period of an intra refresh, which replaces key frames.
	maxKeyFrameWait = 10 * time.Second
	// minFrozenShift is how far the telemetry must move the view of an unchanged picture, as a share of its size.
	minFrozenShift = maxShift / 2
	// maxPoseLead is how long the telemetry of a stream may lead its picture, besides the stream's measured delay.
	maxPoseLead = time.Second
)

// streamIntegrity tracks whether the decoder of an RTSP stream has the reference pictures of its frames.
type streamIntegrity struct {
	hasStarted, isDamaged bool
	// hasIntraRefresh is set if the picture became whole without a key frame, and none has followed.
	hasIntraRefresh bool
	// minRecoveryTime is the least playTime of a key frame that ends the damage.
	minRecoveryTime time.Duration
	timestamp       time.Duration
	intervals       []time.Duration // the latest steps of timestamp
}

// addSample reports whether next is to be examined. An H.265 decoder outputs gray frames until its first key frame.
func (s *streamIntegrity) addSample(next sample, playTime time.Duration) (isUsable bool) {
	followsLoss := s.addTimestamp(next.timestamp)
	if !s.hasStarted {
		isWhole := next.isIntra || !next.mayLackReference
		s.hasStarted, s.hasIntraRefresh = isWhole || playTime >= maxKeyFrameWait, isWhole && !next.isIntra
		s.isDamaged, next.followsError, followsLoss = !isWhole || playTime < s.minRecoveryTime, false, false
	}
	s.hasIntraRefresh = s.hasIntraRefresh && !next.isKey
	switch {
	case next.followsError || next.followsLoss: // before the first frame, ffmpeg reports the losses of all frames that it has probed
		s.isDamaged, s.minRecoveryTime = true, playTime+maxReportLead
	case next.isKey && playTime >= s.minRecoveryTime:
		s.isDamaged = false
	case followsLoss:
		s.isDamaged, s.minRecoveryTime = true, max(s.minRecoveryTime, playTime)
	case s.hasIntraRefresh && playTime >= s.minRecoveryTime+maxKeyFrameWait:
		s.isDamaged = false
	}
	return s.hasStarted
}

// addTimestamp reports whether frames are missing before timestamp. The decoder conceals those without a message.
// The expected interval is the upper quartile, because a camera's timestamps may alternate between two steps.
func (s *streamIntegrity) addTimestamp(timestamp time.Duration) (followsLoss bool) {
	const minIntervalCount, maxIntervalCount = 4, 32
	interval := timestamp - s.timestamp
	s.timestamp = timestamp
	if interval <= 0 {
		return false
	}
	sorted := slices.Sorted(slices.Values(s.intervals))
	s.intervals = append(s.intervals[max(0, len(s.intervals)+1-maxIntervalCount):], interval)
	return len(sorted) >= minIntervalCount && 2*interval > 3*sorted[(len(sorted)-1)*3/4]
}

// isDamagedAt reports whether the inspection of the clip's packets has found damage that reaches the frame at offset.
func (info *clipInfo) isDamagedAt(offset time.Duration) bool {
	const maxReorderDelay = 300 * time.Millisecond // a B-frame refers to a later frame
	// damagedFrames is sorted, and findDamageEnd is monotonic.
	index, _ := slices.BinarySearch(info.damagedFrames, offset+maxReorderDelay)
	return index > 0 && offset < info.findDamageEnd(info.damagedFrames[index-1])
}

// freezeDetector finds a picture that stays the same while the telemetry moves the view.
type freezeDetector struct {
	// reference is the first view with the current picture and a camera, and means is its thumbnail.
	reference view
	means     *thumbnail
	isFrozen  bool
	// frozenAt is the offset at which isFrozen was set.
	frozenAt time.Duration
}

func (d *freezeDetector) addView(next view, means *thumbnail) {
	switch {
	case d.means == nil || d.reference.camera.Locate(0, 0) == nil || !d.hasSamePicture(next, means):
		*d = freezeDetector{reference: next, means: means}
	// The position of a hovering camera drifts within its uncertainty, and may jump and return.
	case next.camera.Locate(0, 0) != nil && !hasCameraMoved(d.reference.camera, next.camera, minFrozenShift, measureDrift(d.reference.camera)):
		d.isFrozen = false
	case !d.isFrozen && next.camera.Locate(0, 0) != nil:
		d.isFrozen, d.frozenAt = true, next.offset
	}
}

// measureDrift returns how far the view of camera may seem to move while it stands still. A delay shifts a path in time, and moves nothing.
func measureDrift(camera *thermal.Camera) (driftM float64) {
	return camera.Locate(0, 0).UncertaintyM - camera.TimingErrorM
}

// hasSamePicture allows for a new encoding of the picture, and for an overlay that changes. It is false without texture.
func (d *freezeDetector) hasSamePicture(next view, means *thumbnail) bool {
	const minSameCorrelation, maxLumaDifference, maxChangedCount = 0.9, 1, thumbnailSide * thumbnailSide / 10
	changedCount := 0
	for row := range thumbnailSide {
		for column, mean := range means[row] {
			if math.Abs(mean-d.means[row][column]) > maxLumaDifference {
				changedCount++
			}
		}
	}
	return changedCount <= maxChangedCount && d.reference.texture.computeCorrelation(next.texture, 0, 0) >= minSameCorrelation
}

// isImpaired reports whether the picture of next, at offset, may not show the ground for another reason than a freeze.
func (r *Reader) isImpaired(next sample, offset time.Duration) bool {
	return next.isRescaled || next.isClipped || r.isDamaged(next, offset)
}

// isDamaged reports whether the decoder may have concealed a loss in the picture of next, at offset.
func (r *Reader) isDamaged(next sample, offset time.Duration) bool {
	return next.followsError || r.integrity.isDamaged || offset < r.damageEnd || r.clip.isDamagedAt(offset)
}

// checkFreeze examines r.latest, whose thumbnail is means.
func (r *Reader) checkFreeze(means *thumbnail) {
	r.freeze.addView(r.latest, means)
	if r.freeze.isFrozen && (!r.isStream || r.latest.offset-r.freeze.frozenAt > maxPoseLead+r.clock.getMaxDelay()) {
		r.OnGap(newGap(r.freeze.reference.offset, r.latest.offset, reasonFrozen))
	}
}
