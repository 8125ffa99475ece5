package job

import (
	"fmt"
	"time"
)

// A split job has two parts. The standby executes helperPart at the holder's request and sends it the
// output. The holder executes any part that does not come in time, so a split changes neither who may
// present a result nor what a crash costs.
const (
	partCount  = 2
	helperPart = 1
	// maxSplitUtilization is the utilization from which the halos delay later jobs more than a split gains.
	maxSplitUtilization = 0.85
	// minSplitGain is the least gain for which a part is taken from the standby.
	minSplitGain = 10 * time.Millisecond
	// partSent is the time until an output that the standby has already sent. Every prediction is longer.
	partSent = time.Microsecond
)

// split is the state of a job that its two drones share.
type split struct {
	outputs [partCount][]byte

	// Holder:
	isSplit    bool
	ownPart    int
	isStealing bool          // it executes the other part too
	partDueAt  time.Duration // when the standby expects its output, or zero if it offers none

	// Standby:
	isHelping   bool
	hasDeclined bool
	isHedging   bool // the holder seems dead, so it executes both parts ahead of the takeover
}

// String returns "" for a whole job, and otherwise a text such as "1/2".
func (p Part) String() string {
	if p.IsWhole() {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Index+1, p.Count)
}

// needsPart reports whether the holder awaits the standby's output.
func (t *task) needsPart() bool {
	return t.role == roleHolder && t.isSplit && t.ownPart != helperPart && t.outputs[helperPart] == nil && !t.isStealing
}

// canHelp reports whether a standby may execute a part.
func (t *task) canHelp() bool { return t.half.Total > 0 && !t.hasDeclined && t.crashCount == 0 }

// selectPart returns what this drone should execute next for t, if anything.
func (s *scheduler) selectPart(t *task, now time.Duration) (part Part, isAssigned bool) {
	switch {
	case t.role != roleHolder && t.outputs[helperPart] == nil:
		return Part{helperPart, partCount}, t.isHelping || t.isHedging && t.canHelp()
	case t.role != roleHolder:
		return Part{1 - helperPart, partCount}, t.isHedging && t.canHelp() && t.outputs[1-helperPart] == nil
	case !t.isSplit && s.shouldSplit(t, now):
		return Part{0, partCount}, true
	case !t.isSplit:
		return Part{}, true
	case t.outputs[t.ownPart] == nil:
		return Part{t.ownPart, partCount}, true
	}
	isWorthWaiting := t.needsPart() && t.partDueAt != 0 && t.partDueAt < now+s.predictFinish(t, t.half, now)+minSplitGain &&
		!s.isDue(t.partDueAt+min(t.half.Total/2, s.getTimeout(t.copy.GetPartner())), now)
	return Part{1 - t.ownPart, partCount}, !isWorthWaiting
}

// estimateHalf returns the cost of one part, or zero if the job cannot be split.
func (d *taskTable) estimateHalf(s *specification) Estimate {
	if s.work.MaxPartCount < partCount || d.config.Merge == nil || d.config.Tuning.Split == SplitNever {
		return Estimate{}
	}
	return d.estimateWork(s, Part{helperPart, partCount})
}

// hasSpareTime reports whether two drones with these utilizations can afford the extra work of a split.
func hasSpareTime(first, second float64) bool {
	return (first+second)/2 < maxSplitUtilization
}

// shouldSplit weighs the time that a split saves against the queueing that its extra work causes.
func (s *scheduler) shouldSplit(t *task, now time.Duration) bool {
	if t.half.Total == 0 || t.partDueAt == 0 {
		return false
	}
	link, _ := s.network.GetLink(t.copy.GetPartner())
	standby, isKnown := decodeLoad(link.Status)
	// A tie favors the split, because only a scan that outpaces the upload regains the wait for a lost chunk.
	gain := s.predictFinish(t, t.whole, now) - max(s.predictFinish(t, t.half, now), t.partDueAt-now+link.RoundTrip/2)
	if !t.copy.IsComplete() {
		gain += scaleDuration(link.RoundTrip, repairRoundTrips)
	}
	return s.config.Tuning.Split == SplitAlways || isKnown && gain > 0 && hasSpareTime(s.utilization, standby.utilization)
}

// beginPart records that this drone starts to execute part.
func (s *scheduler) beginPart(t *task, part Part, now time.Duration) {
	switch {
	case t.role != roleHolder || t.isSplit && part.Index == t.ownPart:
	case t.isSplit:
		s.countEvent("job_parts_stolen")
		t.isStealing, t.renewAt = true, now
	default:
		s.countEvent("job_splits")
		t.isSplit, t.renewAt = true, now
	}
}

// addPartOutput takes the output of one part. The holder merges them once it has both.
func (s *scheduler) addPartOutput(t *task, index int, output []byte, now time.Duration) {
	t.outputs[index] = append([]byte{}, output...)
	if t.role != roleHolder && index == helperPart {
		s.sendMessage(t.token.drone, append(s.beginMessage(typePart, t.id), output...))
	}
	s.mergeParts(t, now)
}

// mergeParts finishes a holder's job if it has the outputs of both parts.
func (s *scheduler) mergeParts(t *task, now time.Duration) {
	if t.role != roleHolder || t.outputs[0] == nil || t.outputs[1] == nil || !t.copy.IsComplete() {
		return
	}
	merged, err := s.config.Merge(t.kind, t.outputs[:])
	if err != nil || len(merged) > MaxOutputBytes { // as when the drones have different versions of the kind
		s.countEvent("job_merge_failures")
		s.stopExecution(t)
		t.split, t.half = split{}, Estimate{}
		return
	}
	s.finishExecution(t, t.token, outcome{state: Succeeded, output: merged}, now)
}

// setHedging lets a standby execute both parts, or stops the work that its holder has not asked for.
func (s *scheduler) setHedging(t *task, isHedging bool) {
	if t.isHedging && !isHedging && t.execution != nil && (!t.isHelping || t.execution.part.Index != helperPart) {
		s.stopExecution(t)
	}
	if isHedging && !t.isHedging {
		s.countEvent("job_hedges")
	}
	t.isHedging = isHedging
}

// handlePart takes the standby's output. It depends only on the input, so it is valid under any token.
func (s *scheduler) handlePart(t *task, output []byte, now time.Duration) {
	if t.role == roleHolder && t.isSplit && t.ownPart != helperPart && t.outputs[helperPart] == nil {
		s.addPartOutput(t, helperPart, output, now)
	}
}

// answerPartRequest starts or stops the standby's part, and returns the time until its output, or zero
// if it offers none.
func (s *scheduler) answerPartRequest(t *task, isRequested bool, now time.Duration) time.Duration {
	canHelp := t.canHelp()
	if canHelp && !t.isHelping {
		canHelp = t.half.Total <= s.getSlack(now, func(other *task) bool { return other.rank > t.rank })
	}
	t.isHelping = canHelp && isRequested
	if !t.isHelping && t.execution != nil && !t.execution.part.IsWhole() {
		s.stopExecution(t)
	}
	switch {
	case !canHelp:
		return 0
	case t.outputs[helperPart] == nil && t.isHelping:
		return s.predictFinish(t, t.getAssignedWork(), now)
	case t.outputs[helperPart] == nil:
		return s.predictFinish(t, t.half, now)
	}
	return partSent
}

// expectPart takes the standby's answer to answerPartRequest.
func (t *task) expectPart(partFinish, now time.Duration) {
	switch partFinish {
	case 0:
		t.partDueAt = 0
	case partSent:
		t.partDueAt = min(t.partDueAt, now) // if the output is lost, the holder executes the part
	default:
		t.partDueAt = now + partFinish
	}
}

// keepsPart reports whether a standby that becomes the holder should go on with its part.
func (t *task) keepsPart() bool {
	return t.outputs[helperPart] != nil ||
		(t.isHelping || t.isHedging) && t.execution != nil && t.execution.GetRemaining()+t.half.Total < t.whole.Total
}

// getTakeoverWork returns the work that a standby would have as the holder.
func (t *task) getTakeoverWork() Estimate {
	if !t.keepsPart() {
		return t.whole
	}
	return Estimate{t.half.Total + t.getAssignedWork().Total, t.whole.Tail}
}
