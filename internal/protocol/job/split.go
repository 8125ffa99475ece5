package job

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A job has two parts: the holder's strips of the image, and the standby's, which may be none. Each renewal
// lists when the holder would finish each possible part. The standby chooses, because only it knows what it
// has promised to other holders. The holder executes a part that does not come in time, so a split changes
// neither who may present a result nor what a crash costs. See journal/one-work-division.md.
const (
	holderPart, standbyPart, partCount = 0, 1, 2
	// maxSplitUtilization is the utilization from which the halos delay later jobs more than a split gains.
	maxSplitUtilization = 0.85
	// minSplitGain is the least gain for which a part is taken from the standby.
	minSplitGain = 10 * time.Millisecond
	// A division or a holder is replaced only for a gain of minChangeGain plus changeGainShare of the finish.
	minChangeGain, changeGainShare = 25 * time.Millisecond, 0.2
	// lossDelayShare charges for the work on an arriving input, because only a scan that outpaces the upload
	// regains the wait for a lost chunk.
	lossDelayShare = 0.1
	// haloDelayShare turns the shorter of the two drones' queues into the delay that a halo causes to later jobs.
	haloDelayShare = 0.2
	// maxIdleWork is the queued work up to which a standby takes work of a background job.
	maxIdleWork = 200 * time.Millisecond
	// maxHandOverTerm stops a job from being passed back and forth.
	maxHandOverTerm = 3
	// maxRestartCount is how many executions of a job a drone discards for a better division.
	maxRestartCount = 2
)

// division says which drone executes what.
type division struct {
	standbyStrips int // of StripCount
	// takesBoth means that this drone executes the other's part too: a holder that no longer waits for its
	// standby, or a standby that claims the job or expects to take it over.
	takesBoth bool
}

// split is the state of a job that its two drones share.
type split struct {
	division
	outputs   [partCount][]byte
	partDueAt time.Duration // when the holder expects the standby's output, or zero if none is promised
}

// String returns "" for a whole job, and otherwise a text such as "1/2".
func (p Part) String() string {
	if p.IsWhole() {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Index+1, p.Count)
}

// hasSpareTime reports whether two drones with these utilizations can afford the extra work of a split.
func hasSpareTime(first, second float64) bool {
	return (first+second)/2 < maxSplitUtilization
}

// estimateHalf returns the cost of half of the image, or zero if the job cannot be split.
func (d *taskTable) estimateHalf(s *specification) Estimate {
	if s.work.MaxPartCount < partCount || d.config.Merge == nil || d.config.Tuning.Split == SplitNever {
		return Estimate{}
	}
	return d.estimateWork(s, Part{Count: partCount})
}

// updateEstimates applies the drone's present speed to t. An execution starts with that speed, so by an older
// and faster one, every division would seem better than the one that is running.
func (d *taskTable) updateEstimates(t *task) {
	if t.half.Total > 0 {
		d.setEstimates(t)
	}
}

func (d *taskTable) setEstimates(t *task) {
	t.undivided, t.half, t.maxCoreCount = d.estimateWork(&t.specification, Part{}), d.estimateHalf(&t.specification), d.countCoresPerJob()
	t.whole = t.estimateStrips(StripCount)
}

// estimateStrips returns the cost of stripCount adjacent strips. Any part has the halo of a half.
func (t *task) estimateStrips(stripCount int) demand {
	work := t.undivided
	if stripCount < StripCount {
		work = work.Scale(float64(t.half.Total)/float64(work.Total) + float64(stripCount)/StripCount - 1.0/partCount)
	}
	return divideAmongCores(work, t.undivided, t.half, t.maxCoreCount)
}

// getOwedParts reports for each part whether this drone has to execute it under d.
func (t *task) getOwedParts(d division) (isOwed [partCount]bool) {
	isOwed = [partCount]bool{t.role == roleHolder || d.takesBoth, d.standbyStrips > 0 && (t.role != roleHolder || d.takesBoth)}
	for index, output := range t.outputs {
		isOwed[index] = isOwed[index] && (output == nil || d.standbyStrips != t.standbyStrips)
	}
	return isOwed
}

// estimateRemaining returns the work that this drone would still have under d. Other strips start from the beginning.
func (t *task) estimateRemaining(d division) (work demand) {
	isOwed := t.getOwedParts(d)
	for index, stripCount := range [partCount]int{StripCount - d.standbyStrips, d.standbyStrips} {
		if !isOwed[index] {
			continue
		}
		part := t.estimateStrips(stripCount)
		if t.execution != nil && t.execution.part.Index == index && d.standbyStrips == t.standbyStrips {
			part.Total, part.coreCount = t.execution.GetRemaining(), t.execution.coreCount
		}
		work = demand{Estimate{work.Total + part.Total, work.Tail + min(part.Tail, part.Total)}, max(work.coreCount, part.coreCount)}
	}
	return work
}

// getAssignedWork returns the work that this drone is still expected to do for t.
func (t *task) getAssignedWork() demand { return t.estimateRemaining(t.division) }

// getSoleDivision returns the cheapest division in which this drone executes everything. It keeps a part that is under way.
func (t *task) getSoleDivision() division {
	kept := division{t.standbyStrips, true}
	if t.standbyStrips == 0 || t.estimateRemaining(kept).Total >= t.whole.Total {
		return division{}
	}
	return kept
}

// isDivisionOpen reports whether the holder still follows its standby's choice.
func (t *task) isDivisionOpen() bool {
	return t.role == roleHolder && !t.takesBoth && t.outputs[holderPart] == nil && t.restartCount < maxRestartCount
}

// setDivision discards the work that d makes useless.
func (s *scheduler) setDivision(t *task, d division) {
	if t.execution != nil && (d.standbyStrips != t.standbyStrips || !t.getOwedParts(d)[t.execution.part.Index]) {
		s.stopExecution(t)
		t.restartCount++
	}
	if d.standbyStrips != t.standbyStrips {
		t.split = split{}
	}
	t.division = d
}

// selectPart returns what this drone should execute next for t, if anything. Only a holder executes a whole job.
func (s *scheduler) selectPart(t *task, now time.Duration) (part Part, isAssigned bool) {
	if t.standbyStrips == 0 {
		return Part{}, t.role == roleHolder
	}
	if t.role == roleHolder && t.outputs[holderPart] != nil && !t.takesBoth && !s.isPartExpected(t, now) {
		s.countEvent("job_parts_stolen")
		t.takesBoth, t.renewAt = true, now
	}
	isOwed := t.getOwedParts(t.division)
	part = Part{Index: holderPart, Count: partCount, Shift: StripCount/partCount - t.standbyStrips}
	if isOwed[standbyPart] {
		part.Index = standbyPart
	}
	return part, isOwed[part.Index]
}

// isPartExpected reports whether the standby's output should arrive before the holder could compute it.
func (s *scheduler) isPartExpected(t *task, now time.Duration) bool {
	work := t.estimateStrips(t.standbyStrips)
	return t.partDueAt != 0 && t.partDueAt < now+s.predictFinish(t, work, now)+minSplitGain &&
		!s.isDue(t.partDueAt+min(work.Total/2, s.getTimeout(t.copy.GetPartner())), now)
}

// predictStandbyPart returns the time until the holder has the standby's part, from whichever drone is faster,
// or zero if it awaits none.
func (t *task) predictStandbyPart(ahead coreSchedules, now time.Duration) time.Duration {
	if t.standbyStrips == 0 || t.takesBoth || t.outputs[standbyPart] != nil {
		return 0
	}
	return min(ahead.predictFinish(t, t.estimateRemaining(division{t.standbyStrips, true}), now), cmp.Or(t.partDueAt, mesh.Never)-now)
}

// addPartOutput takes the output of one part. It depends only on the input, so it is valid under any token.
func (s *scheduler) addPartOutput(t *task, index int, output []byte, now time.Duration) {
	t.outputs[index] = append([]byte{}, output...)
	if t.role != roleHolder && index == standbyPart {
		s.sendMessage(t.token.drone, append(s.beginMessage(typePart, t.id).Size(t.standbyStrips), output...))
	}
	s.mergeParts(t, now)
}

// mergeParts finishes a holder's job if it has the outputs of both parts.
func (s *scheduler) mergeParts(t *task, now time.Duration) {
	if t.role != roleHolder || t.outputs[holderPart] == nil || t.outputs[standbyPart] == nil || !t.copy.IsComplete() {
		return
	}
	merged, err := s.config.Merge(t.kind, t.outputs[:])
	if err != nil || len(merged) > MaxOutputBytes { // as when the drones have different versions of the kind
		s.countEvent("job_merge_failures")
		s.forbidSplit(t)
		return
	}
	s.finishExecution(t, outcome{state: Succeeded, output: merged}, now)
}

func (s *scheduler) forbidSplit(t *task) {
	s.setDivision(t, division{})
	t.half, t.whole = Estimate{}, demand{t.undivided, 1}
}

// predictDivision returns when this drone would finish under d, behind the jobs ahead, or zero without work.
func (s *scheduler) predictDivision(t *task, ahead coreSchedules, d division, now time.Duration) time.Duration {
	work := t.estimateRemaining(d)
	work.Estimate = work.Scale(getSlowdown(s.stretch.getStretch()))
	if work.Total == 0 {
		return 0
	}
	if !t.copy.IsComplete() {
		return ahead.predictFinish(t, work, now) + scaleDuration(work.Total, lossDelayShare)
	}
	return ahead.predictFinish(t, work, now)
}

// listFinishes returns the holder's finish for each number of strips that the standby may take.
func (s *scheduler) listFinishes(t *task, now time.Duration) (finishes []time.Duration) {
	link, _ := s.network.GetLink(t.copy.GetPartner())
	standby, isKnown := decodeLoad(link.Status)
	maySplit := t.half.Total > 0 && t.crashCount == 0 &&
		(t.standbyStrips > 0 || s.config.Tuning.Split == SplitAlways || isKnown && hasSpareTime(s.utilization, standby.utilization))
	ahead := s.getScheduleBefore(t, now)
	finishes = append(finishes, s.predictDivision(t, ahead, t.getSoleDivision(), now))
	for stripCount := 1; maySplit && stripCount < StripCount; stripCount++ {
		finishes = append(finishes, s.predictDivision(t, ahead, division{standbyStrips: stripCount}, now))
	}
	return finishes
}

// chooseDivision returns the standby's division with the earliest result. ahead is the work that runs before t's.
func (s *scheduler) chooseDivision(t *task, renewal *leaseEntry, ahead coreSchedules, now time.Duration) (best division) {
	finishes := renewal.finishes
	switch {
	case len(finishes) == 0:
		return renewal.division
	case len(finishes) > 1 && s.config.Tuning.Split == SplitAlways:
		return division{standbyStrips: StripCount / partCount}
	}
	link, _ := s.network.GetLink(t.token.drone)
	sharingCost := s.getProfile(t.token.drone).sharingCost
	bestCost, changeCost := mesh.Never, minChangeGain+scaleDuration(finishes[min(t.standbyStrips, len(finishes)-1)], changeGainShare)
	for stripCount, holderFinish := range finishes {
		option := division{standbyStrips: stripCount}
		cost := max(holderFinish, s.predictDivision(t, ahead, option, now)+link.RoundTrip/2)
		if stripCount > 0 {
			cost += sharingCost + scaleDuration(min(max(0, finishes[0]-t.whole.Total), ahead.getAwaited(t.whole.coreCount).work), haloDelayShare)
		}
		if t.isAnswered && stripCount != t.standbyStrips {
			cost += changeCost
		}
		if cost < bestCost {
			best, bestCost = option, cost
		}
	}
	claim := division{t.standbyStrips, true}
	if renewal.mayHandOver && (renewal.crashCount > 0 || s.predictDivision(t, ahead, claim, now)+changeCost+link.RoundTrip+sharingCost < bestCost) {
		return claim
	}
	return best
}

// divideWork adopts the standby's choice, and returns the time until its own output, or zero if it has no work.
func (s *scheduler) divideWork(t *task, renewal *leaseEntry, now time.Duration) time.Duration {
	if !s.canHelp(t, renewal, now) {
		s.setDivision(t, division{})
		return 0
	}
	s.updateEstimates(t)
	if t.division == (division{}) {
		s.assignRank(t, now) // behind the jobs that cannot afford to wait for it
	}
	ahead := s.getScheduleBefore(t, now)
	s.setDivision(t, s.chooseDivision(t, renewal, ahead, now))
	return s.predictDivision(t, ahead, t.division, now)
}

// canHelp reports whether a standby may take work. Moving a background job between two long queues would finish nothing sooner.
func (s *scheduler) canHelp(t *task, renewal *leaseEntry, now time.Duration) bool {
	if renewal.takesBoth || len(renewal.finishes) != 1 && t.half.Total == 0 || t.crashCount > 0 {
		return false
	}
	isMovable := !t.isBackground(now+renewal.finish) || t.standbyStrips > 0 || renewal.crashCount > 0
	var ownWork time.Duration
	for index := 0; !isMovable && ownWork < maxIdleWork && index < len(s.queue); index++ {
		work := s.queue[index].getAssignedWork()
		ownWork += work.Total * time.Duration(work.coreCount) / time.Duration(s.coreCount)
	}
	return ownWork < maxIdleWork && s.canExecute(t) && (!s.isKindFailing(t.kind) || renewal.crashCount > 0) && s.config.Custody.GetFreeBytes() > 0
}
