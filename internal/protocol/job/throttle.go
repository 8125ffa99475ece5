package job

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Second copies can overload the channels between drones, so a drone leaves an interval after each grant: the airtime of
// that job's copy, times a factor that grows with the busy share of its channel. That share reacts within a second, but
// does not show whether the channel still works. The time that copies take does, and corrects the factor. One drone has too
// few such measurements, so neighbors average their corrections. See journal/upload-grants.md.
const (
	// busyExponent is the power by which the factor grows as the idle share falls.
	busyExponent = 3
	// maxGrantInterval guarantees the job that measures the channel again.
	maxGrantInterval = 8 * time.Second

	// A copy is late once throttleProfile.firstLateTime and lateAirtimeFactor times its airtime have passed since the end of the
	// upload. It is late again after each further lateCopyTime, up to maxLateCount times.
	lateCopyTime, lateAirtimeFactor, maxLateCount = 400 * time.Millisecond, 3, 3
	// An upload is late after lateUploadTime plus its transfer at lateUploadRate, in bytes per second. It counts once, because
	// its own link may be the cause.
	lateUploadTime, lateUploadRate = 500 * time.Millisecond, 400e3
	// A late copy or upload raises the level by lateStep, and one that is stored before that lowers it by promptStep.
	lateStep, promptStep, maxThrottle = 1.0, 0.2, 5.0
	// The level falls by busyRecovery a second, or by idleRecovery while both radios are used less than maxIdleUtilization.
	// It also does so once no job has come for maxStartGap, or a past fault would refuse jobs for a minute on a busy channel.
	maxStartGap                                    = 3 * time.Second
	busyRecovery, idleRecovery, maxIdleUtilization = 0.05, 0.7, 0.35
	// The time constants with which the level approaches the mean of the neighbors'. Their statuses are old, and would hold
	// back a common rise.
	upwardMixingTime, downwardMixingTime = time.Second, 3 * time.Second
)

// throttleProfile holds the limits that depend on a drone's radios.
type throttleProfile struct {
	// The factor is 1 up to maxFreeBusyShare, and never exceeds maxFactor.
	maxFreeBusyShare, maxFactor float64
	// maxLevelLead bounds by how much the applied level exceeds the neighbors' mean. One blocked link raises the level as much as
	// an overload does, and refusing the drone's next jobs would relieve nothing.
	maxLevelLead  float64
	firstLateTime time.Duration
}

// getThrottleProfile returns the profile for a copy over link. Beside a third radio, a few drones have late copies at any load, however
// few they send. Without one, the same limits would let an overload delay maydays. See journal/copy-priority.md.
func getThrottleProfile(link *mesh.Link) throttleProfile {
	if link.HasThirdRadio {
		return throttleProfile{maxFreeBusyShare: 0.6, maxFactor: 8, firstLateTime: 600 * time.Millisecond}
	}
	return throttleProfile{maxFreeBusyShare: 0.4, maxFactor: math.Inf(1), maxLevelLead: 1, firstLateTime: lateCopyTime}
}

// throttle spaces the grants of a drone by the cost of their copies.
type throttle struct {
	level        float64       // the logarithm of the correction; zero without congestion
	neighborMean float64       // of the levels of this drone and its neighbors
	startGap     time.Duration // since the latest start

	// The latest grant, and the drone and the airtime of its copy.
	grantedAt, copyAirtime time.Duration
	partner                mesh.NodeID
}

func (t *throttle) addStep(step float64) { t.level = min(max(t.level+step, 0), maxThrottle) }

// advance lets elapsed pass. utilization is that of the busier radio.
func (t *throttle) advance(elapsed time.Duration, neighborMean, utilization float64) {
	recovery := busyRecovery
	if t.startGap += elapsed; utilization < maxIdleUtilization || t.startGap > maxStartGap {
		recovery = idleRecovery
	}
	t.neighborMean = neighborMean
	mixingTime := upwardMixingTime
	if neighborMean < t.level {
		mixingTime = downwardMixingTime
	}
	t.addStep((neighborMean-t.level)*min(1, float64(elapsed)/float64(mixingTime)) - recovery*elapsed.Seconds())
}

// getGrantTime returns the earliest time of the next grant.
func (t *throttle) getGrantTime(network mesh.Network) time.Duration {
	link, isLinked := network.GetLink(t.partner)
	if !isLinked {
		return t.grantedAt
	}
	return t.grantedAt + t.getInterval(&link)
}

// getInterval returns the present time between two grants, for the link that has carried the latest copy.
func (t *throttle) getInterval(link *mesh.Link) time.Duration {
	idleShare := max(link.GrantedBytesPerSecond, 1) / max(link.BytesPerSecond, 1)
	profile := getThrottleProfile(link)
	factor := math.Pow(max(1, (1-profile.maxFreeBusyShare)/idleShare), busyExponent) * math.Exp(min(t.level, t.neighborMean+profile.maxLevelLead))
	return time.Duration(min(float64(t.copyAirtime)*min(factor, profile.maxFactor), float64(maxGrantInterval)))
}

// storageWatch is the throttle's state of an input that this drone has granted.
type storageWatch struct {
	isWatched    bool
	lateStep     float64
	lateDelay    time.Duration // from the end of the upload
	uploadLateAt time.Duration
	lateAt       time.Duration // zero until the upload is complete
	lateCount    int
}

// recordGrant takes a job whose upload begins, and whose partner is expected to overhear overheardShare of it.
// cellWeight divides the interval and the steps up. The level would undo a change of the interval alone.
func (t *throttle) recordGrant(granted *task, network mesh.Network, overheardShare, cellWeight float64, now time.Duration) {
	const minCopiedShare = 0.25 // for the job's other frames, and for the error of the prediction
	link, isLinked := network.GetLink(granted.copy.GetPartner())
	if !isLinked {
		return
	}
	granted.storageWatch = storageWatch{
		isWatched: true, lateStep: lateStep / cellWeight, lateDelay: getThrottleProfile(&link).firstLateTime + lateAirtimeFactor*link.GetAirtime(granted.sizeBytes),
		uploadLateAt: now + lateUploadTime + getTransferTime(granted.sizeBytes, lateUploadRate),
	}
	// The copy of a larger input flows while its upload takes further turns.
	airtime := scaleDuration(link.GetAirtime(min(granted.sizeBytes, standardInputBytes)), max(1-overheardShare, minCopiedShare)/cellWeight)
	t.grantedAt, t.partner, t.copyAirtime = now, link.Peer.ID, airtime
}

// judgeStorage applies the step that is due for watched.
func (t *throttle) judgeStorage(watched *task, now time.Duration) {
	switch w := &watched.storageWatch; {
	case !w.isWatched:
	case watched.isStored():
		if w.isWatched = false; w.lateCount == 0 {
			t.addStep(-promptStep)
		}
	case !watched.copy.IsComplete():
		if now >= w.uploadLateAt {
			t.addStep(w.lateStep)
			w.uploadLateAt, w.lateCount = mesh.Never, 1
		}
	case w.lateAt == 0:
		w.lateAt = now + w.lateDelay
	case now >= w.lateAt && w.lateCount < maxLateCount:
		t.addStep(w.lateStep)
		w.lateAt, w.lateCount = now+lateCopyTime, w.lateCount+1
	}
}
