package job

import (
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// recentDuration is how long after its receipt a result can be repeated, and is doubted at once if its drone proves faulty.
	// It is twice the time in which a fault in one scan of ten must be found.
	recentDuration = time.Minute
	maxRecentScans = 2048
	// maxRepeatBytes bounds the inputs that wait for a repeat, and also those that wait for a receipt. One input may exceed it.
	maxRepeatBytes = 4 << 20
	// maxDroppedRepeats of results that found nobody make the next repeat run like a job. So a drone without idle time
	// still checks about one such result in twenty, for 5% of its capacity.
	maxDroppedRepeats = 19
)

// ownOutputs holds what this drone itself has computed for one job.
type ownOutputs struct {
	whole []byte
	shift int // the Part.Shift of parts
	parts [partCount][]byte
}

func (o *ownOutputs) addOutput(part Part, output []byte) {
	if part.IsWhole() {
		o.whole = output
		return
	}
	if part.Shift != o.shift {
		o.shift, o.parts = part.Shift, [partCount][]byte{}
	}
	o.parts[part.Index] = output
}

func (o *ownOutputs) isEmpty() bool {
	return o.whole == nil && o.parts[holderPart] == nil && o.parts[standbyPart] == nil
}

// getMissingPart returns the least that this drone must still compute to have an output of its own.
func (o *ownOutputs) getMissingPart() Part {
	if o.isEmpty() {
		return Part{}
	}
	return Part{Index: slices.IndexFunc(o.parts[:], func(output []byte) bool { return output == nil }), Count: partCount, Shift: o.shift}
}

// provenance is what a task collects for the verification of its result.
type provenance struct {
	own      ownOutputs
	partners []mesh.NodeID // the other drones that may have contributed
	input    []byte        // from its completion until the task has a result
	// hasMismatched reports that an execution ended with ErrInputMismatch.
	hasMismatched bool
}

// mayHaveContributed reports whether some of the job's result may be this drone's work. A restart forgets the outputs.
func (t *task) mayHaveContributed() bool { return !t.own.isEmpty() || t.isRecovered }

func (d *taskTable) addPartners(t *task, drones ...mesh.NodeID) {
	for _, drone := range drones {
		if drone != 0 && drone != d.self && !slices.Contains(t.partners, drone) {
			t.partners = append(t.partners, drone)
		}
	}
}

// recentScan is a job whose result was committed lately. Each of its two drones computes what the other did, so that each
// has an output of its own to compare with the committed one.
type recentScan struct {
	id         ID
	kind       string
	work       Work
	receivedAt time.Duration
	committed  Summary
	partners   []mesh.NodeID
	own        ownOutputs
	// hasContributed reports task.mayHaveContributed at the receipt.
	hasContributed bool
	input          []byte // nil unless a repeat or a dispute needs it
}

// repeatTable holds a drone's recent scans and its repeats.
type repeatTable struct {
	// finishedInputs holds the inputs of the tasks that have a result, because that soon replaces them in custody.
	finishedInputs ordered.Map[ID, []byte]
	recentScans    ordered.Map[ID, *recentScan]
	waiting        []*recentScan // for a repeat, the oldest first
	repeated       *recentScan   // nil unless a repeat is open
	repeat         Execution
	isRepeatIdle   bool // repeat has IdleRank
	// droppedCount counts the dropped repeats of empty results that no repeat has made up for.
	droppedCount int
	// hasSuspectResult reports that a waiting scan is that of an excluded drone. It is computed again at suspectCheckAt.
	hasSuspectResult bool
	suspectCheckAt   time.Duration
	repeatBudget
}

// handleCheckError acts on the error of an execution that is not a job's own. It may be nil.
func (v *verifier) handleCheckError(err error) {
	if errors.Is(err, ErrCorruptWeights) {
		v.excludeSelf("its copy of the detector's weights has changed")
	}
}

// handleExecution takes the result of an execution of t.
func (v *verifier) handleExecution(t *task, part Part, output []byte, err error) {
	v.handleCheckError(err)
	if errors.Is(err, ErrInputMismatch) {
		v.countEvent("job_input_mismatches")
		t.hasMismatched, v.knownScanAt = true, 0
	}
	if err == nil {
		t.own.addOutput(part, output)
		v.countScan()
	}
}

// keepInput takes the input of t, which has a result, and drops the oldest that exceed maxRepeatBytes.
func (v *verifier) keepInput(t *task) {
	if t.input == nil || v.config.Tuning.DisableRepeats {
		return
	}
	totalBytes := len(t.input)
	for _, input := range v.finishedInputs.All() {
		totalBytes += len(input)
	}
	for id, input := range v.finishedInputs.All() {
		if totalBytes > maxRepeatBytes {
			totalBytes -= len(input)
			v.finishedInputs.Delete(id)
		}
	}
	v.finishedInputs.Set(t.id, t.input)
}

// handleRemoval keeps what is needed to verify the committed result of t. The receipt may be empty.
func (v *verifier) handleRemoval(t *task, receipt []byte) {
	if v.finishedInputs.Has(t.id) {
		t.input = v.finishedInputs.Get(t.id)
		v.finishedInputs.Delete(t.id)
	}
	committed := readOutcome(wire.NewReader(receipt))
	if committed.state != Succeeded || v.recentScans.Has(t.id) {
		return
	}
	if t.hasMismatched {
		v.excludeSelf("its detector saw other pixels than the image has")
	}
	v.addPartners(t, t.token.drone, committed.drones[0], committed.drones[1])
	scan := &recentScan{
		id: t.id, kind: t.kind, work: t.work, receivedAt: v.getNow(), committed: v.runner.Summarize(t.kind, committed.output),
		partners: t.partners, hasContributed: t.mayHaveContributed(),
	}
	v.recentScans.Set(scan.id, scan)
	v.recentScans.Trim(maxRecentScans, nil)
	if v.isExcluded {
		v.doubtOwnResult(scan)
		t.own = ownOutputs{}
	}
	if !v.runner.IsRepeatable(t.kind, t.work) {
		return
	}
	scan.own = t.own
	hasOtherBuild := slices.ContainsFunc(scan.partners, func(drone mesh.NodeID) bool {
		status, isKnown := v.getKindStatus(drone, t.kind)
		return isKnown && status.buildID != v.buildID
	})
	if t.input != nil && !hasOtherBuild && !v.config.Tuning.DisableRepeats {
		scan.input = t.input
		v.compareOutputs(scan)
	}
}

// compareOutputs queues a repeat if this drone lacks an output of its own, and starts a dispute if that is not the committed one.
func (v *verifier) compareOutputs(scan *recentScan) {
	if own := &scan.own; own.whole == nil && own.getMissingPart().Index < 0 {
		merged, err := v.config.Merge(scan.kind, own.parts[:])
		if err != nil || len(merged) > MaxOutputBytes {
			scan.input = nil
			return
		}
		own.whole = merged
	}
	switch {
	case scan.own.whole == nil:
		if v.isSampleDue && !scan.committed.IsEmpty {
			v.sample = scan
		}
		v.waiting = append(v.waiting, scan)
		v.trimWaiting()
	case v.runner.Summarize(scan.kind, scan.own.whole) == scan.committed:
		scan.input = nil
	default:
		v.countEvent("job_disputes")
		v.disputes.Set(scan.id, &dispute{recentScan: scan})
		v.knownScanAt = 0
	}
}

func (v *verifier) hasExcludedPartner(scan *recentScan) bool {
	return slices.ContainsFunc(scan.partners, func(drone mesh.NodeID) bool {
		status, _ := v.getKindStatus(drone, scan.kind)
		return status.isExcluded
	})
}

// getPriority ranks the results of an excluded drone first, and then those that found nobody, because a miss costs the most.
func (v *verifier) getPriority(scan *recentScan) (priority int) {
	if v.hasExcludedPartner(scan) {
		priority += 2
	}
	if scan.committed.IsEmpty || scan == v.sample {
		priority++
	}
	return priority
}

// takeWaiting removes the newest waiting scan of the highest priority, or else the oldest of the lowest.
func (v *verifier) takeWaiting(isFirst bool) *recentScan {
	bestIndex, bestPriority := 0, v.getPriority(v.waiting[0])
	for index := 1; index < len(v.waiting); index++ {
		if priority := v.getPriority(v.waiting[index]); (priority >= bestPriority) == isFirst {
			bestIndex, bestPriority = index, priority
		}
	}
	scan := v.waiting[bestIndex]
	v.waiting = slices.Delete(v.waiting, bestIndex, bestIndex+1)
	return scan
}

func (v *verifier) trimWaiting() {
	const minChargedBytes = maxRepeatBytes / 256 // bounds the length of the queue
	totalBytes := 0
	for _, scan := range v.waiting {
		totalBytes += max(len(scan.input), minChargedBytes)
	}
	for totalBytes > maxRepeatBytes && len(v.waiting) > 1 {
		dropped := v.takeWaiting(false)
		totalBytes, dropped.input = totalBytes-max(len(dropped.input), minChargedBytes), nil
		v.countEvent("job_repeats_dropped")
		if dropped.committed.IsEmpty {
			v.droppedCount = min(v.droppedCount+1, 2*maxDroppedRepeats)
		}
	}
}

// advanceRepeats gives the processor to one repeat while no job has an open execution and repeatBudget permits it, or too many were dropped,
// or an excluded drone's result waits. Repeats are in no estimate and no load.
// An excluded drone still stores inputs as a standby, so it has its neighbors do its repeats.
func (v *verifier) advanceRepeats(now time.Duration) {
	if now >= v.suspectCheckAt {
		for id, scan := range v.recentScans.All() {
			if now-scan.receivedAt < recentDuration {
				break
			}
			v.recentScans.Delete(id)
		}
		v.hasSuspectResult, v.suspectCheckAt = !v.isExcluded && slices.ContainsFunc(v.waiting, v.hasExcludedPartner), now+time.Second
	}
	isRequired := v.droppedCount >= maxDroppedRepeats || v.hasSuspectResult
	if isRequired && v.isRepeatIdle || v.mustRepeatYield() {
		v.requeueRepeat()
	}
	switch {
	case len(v.open) > 0 && !isRequired:
	case v.repeated != nil || len(v.waiting) == 0 || v.disputes.Len() >= maxDisputes && (!isRequired || v.disputes.Len() >= 2*maxDisputes):
	case v.isExcluded:
		scan := v.takeWaiting(true)
		scan.own = ownOutputs{}
		if isRequired {
			v.droppedCount = max(0, v.droppedCount-maxDroppedRepeats)
		}
		v.disputes.Set(scan.id, &dispute{recentScan: scan, isRequired: isRequired})
	case isRequired:
		v.countEvent("job_repeats_required")
		v.sample = nil
		v.droppedCount = max(0, v.droppedCount-maxDroppedRepeats)
		if v.hasSuspectResult {
			v.suspectCheckAt = now
		}
		v.startRepeat(v.takeWaiting(true), v.getCheckRank())
	case v.admitIdleRepeat(now):
		v.startRepeat(v.takeWaiting(true), IdleRank)
	}
	if len(v.open) == 0 && (v.repeated != nil || len(v.thirdScans) > 0) {
		v.runner.ResumeIdleWork()
	}
}

// getCheckRank returns the rank of a check that must not starve: that of a standard job which arrives now. It delays
// no standard job that is already here.
func (v *verifier) getCheckRank() int64 { return getRank(tierNormal, v.getNow()+standardDeadline) }

// requeueRepeat stops the open repeat, if there is one, and lets its scan wait again.
func (v *verifier) requeueRepeat() {
	if v.repeated != nil {
		v.repeat.Stop()
		v.waiting, v.repeated, v.repeat = append(v.waiting, v.repeated), nil, nil
	}
}

func (v *verifier) startRepeat(scan *recentScan, rank int64) {
	part := scan.own.getMissingPart()
	v.repeated, v.isRepeatIdle = scan, rank == IdleRank
	isExempt := v.isRepeatIdle && v.isRepeatExempt
	v.isSampleDue, v.sample = isExempt && scan.committed.IsEmpty, nil
	v.repeat = v.startCheck(scan, part, rank, func(output []byte) {
		v.repeated, v.repeat = nil, nil
		if rank == IdleRank && (!isExempt || scan.committed.IsEmpty) {
			v.droppedCount = max(0, v.droppedCount-maxDroppedRepeats)
		}
		v.countEvent("job_repeats")
		if output == nil {
			scan.input = nil
			return
		}
		scan.own.addOutput(part, output)
		v.compareOutputs(scan)
	})
}

// startCheck executes part of a job that has succeeded. done gets nil if that fails.
func (v *verifier) startCheck(scan *recentScan, part Part, rank int64, done func(output []byte)) (started Execution) {
	task := Task{JobID: scan.id.String(), Kind: scan.kind, Work: scan.work, Part: part, Input: scan.input, AvailableBytes: len(scan.input), Rank: rank}
	s := specification{kind: scan.kind, work: scan.work}
	task.CoreCount = divideAmongCores(v.estimateWork(&s, part), v.estimateWork(&s, Part{}), v.estimateHalf(&s), v.countCoresPerJob()).coreCount
	started = v.runner.Start(task, func(output []byte, err error) {
		if v.environment.Audit != nil {
			v.environment.Record(audit.Event{Kind: audit.Repeated, Item: task.JobID, Work: started.GetRecord(), Part: part.String()})
		}
		if err != nil || len(output) > MaxOutputBytes {
			output = nil
		}
		done(output)
		v.handleCheckError(err)
		if errors.Is(err, ErrInputMismatch) && scan.committed != (Summary{}) { // a third scan's input may have been damaged by its sender
			v.excludeSelf("its detector saw other pixels than the image has")
		}
		v.environment.WakeBy(v.getNow())
	})
	return started
}

func (v *verifier) doubtOwnResult(scan *recentScan) {
	if scan.hasContributed {
		v.corrections.addCorrection(Correction{Job: scan.id, State: Doubted})
	}
}
