package job

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

const (
	// No idle repeat starts while a drone has maxDisputes, and no required one at twice as many. It does at most
	// maxThirdScans for others, and likewise twice as many that are no idle work. Each holds an input.
	maxDisputes, maxThirdScans = 4, 4
	// A dispute ends without a majority after maxDisputeRounds, each of which asks one neighbor or waits for one.
	// It ends after maxRoutineRounds if it has no output at all against the committed one.
	maxDisputeRounds, maxRoutineRounds = 6, 2
	// thirdScanMargin is the time that a round allows beyond the transfer and the scan, for the third drone's own jobs.
	thirdScanMargin = 2 * time.Second
)

// dispute is a committed result that differs from this drone's own output, or that an excluded drone cannot repeat.
// Further drones scan the whole input, one after the other, until two outputs from different drones agree.
type dispute struct {
	*recentScan
	asked      []mesh.NodeID // the last one's answer is awaited if stream is set
	outputs    [][]byte      // theirs
	stream     *transfer.Outgoing
	roundCount int
	roundEndAt time.Duration
	isRequired bool // see maxDroppedRepeats
}

// isRoutine reports that nothing speaks against the result so far. Unless it is required, the scan is then idle work, like any repeat.
func (d *dispute) isRoutine() bool { return d.own.whole == nil && len(d.outputs) == 0 }

// thirdScan is a scan that this drone does for a neighbor's dispute.
type thirdScan struct {
	stream    *transfer.Incoming
	execution Execution // nil until the input is complete
	expiresAt time.Duration
}

type disputeTable struct {
	disputes   ordered.Map[ID, *dispute]
	thirdScans []*thirdScan
}

// getRoundDuration returns how long a third scan of an input of sizeBytes may take.
func (v *verifier) getRoundDuration(scan *recentScan, sizeBytes int) time.Duration {
	const slowBytesPerSecond = 250_000
	return thirdScanMargin + getTransferTime(sizeBytes, slowBytesPerSecond) + 4*v.runner.Estimate(scan.kind, scan.work, Part{}).Total
}

func (v *verifier) advanceDisputes(now time.Duration) {
	for _, d := range v.disputes.All() {
		if now >= d.roundEndAt {
			v.startRound(d, now)
		}
	}
	v.thirdScans = slices.DeleteFunc(v.thirdScans, func(third *thirdScan) bool {
		if now >= third.expiresAt {
			third.stop()
		}
		return now >= third.expiresAt
	})
}

// startRound sends the input to a neighbor that has had no part in the job. It is a random one, because no load shows these scans.
func (v *verifier) startRound(d *dispute, now time.Duration) {
	d.stream.Close()
	d.stream, d.roundCount, d.roundEndAt = nil, d.roundCount+1, now+thirdScanMargin
	if d.roundCount > maxDisputeRounds || d.roundCount > maxRoutineRounds && d.isRoutine() {
		if d.own.whole != nil {
			d.outputs = append(d.outputs, d.own.whole)
		}
		if len(d.outputs) > 0 {
			v.corrections.addCorrection(Correction{Job: d.id, State: Disputed, Output: d.outputs[0]})
		}
		v.endDispute(d)
		return
	}
	var candidates []mesh.NodeID
	for _, link := range v.network.GetDroneLinks() {
		drone := link.Peer.ID
		status, _ := v.getKindStatus(drone, d.kind)
		if status.isOffered && status.buildID == v.buildID && !link.IsSuspect && !slices.Contains(d.partners, drone) && !slices.Contains(d.asked, drone) {
			candidates = append(candidates, drone)
		}
	}
	if len(candidates) == 0 {
		return
	}
	third := candidates[v.environment.Random.IntN(len(candidates))]
	d.asked, d.roundEndAt = append(d.asked, third), now+v.getRoundDuration(d.recentScan, len(d.input))
	d.stream = v.config.Transfers.Send(third, transfer.WrapBlob(d.input), d.roundEndAt)
	request := d.work.AppendTo(v.beginMessage(typeScanRequest, d.id).Fixed64(v.buildID).Text(d.kind))
	v.sendMessage(third, request.Size(len(d.input)).Uint(uint64(d.stream.ID)).Bool(d.isRoutine() && !d.isRequired))
}

func (v *verifier) endDispute(d *dispute) {
	d.stream.Close()
	d.input = nil
	v.disputes.Delete(d.id)
}

func (v *verifier) abandonThirdScans() {
	for _, third := range v.thirdScans {
		third.stop()
	}
	v.thirdScans = nil
}

func (s *thirdScan) stop() {
	s.stream.Close()
	if s.execution != nil {
		s.execution.Stop()
	}
}

// handleScanRequest starts a third scan, or answers without an output. hasHadJob reports that this drone was one of the job's own.
func (v *verifier) handleScanRequest(origin mesh.NodeID, id ID, hasHadJob bool, reader *wire.Reader) {
	buildID, scan := reader.Fixed64(), &recentScan{id: id, kind: reader.Text(), work: ReadWork(reader)}
	sizeBytes, stream, rank := reader.Count(MaxInputBytes), transfer.StreamID(reader.Uint()), int64(IdleRank)
	maxScanCount := maxThirdScans
	if isIdleWork := reader.Bool(); !isIdleWork {
		rank, maxScanCount = v.getCheckRank(), 2*maxThirdScans
	}
	sendAnswer := func(output []byte) { v.sendMessage(origin, append(v.beginMessage(typeScanAnswer, id), output...)) }
	if reader.Err() != nil || sizeBytes == 0 {
		return
	}
	if hasHadJob || buildID != v.buildID || !v.offersKind(scan.kind) || !v.runner.IsRepeatable(scan.kind, scan.work) || len(v.thirdScans) >= maxScanCount {
		sendAnswer(nil)
		return
	}
	third := &thirdScan{expiresAt: v.getNow() + v.getRoundDuration(scan, sizeBytes)}
	blob := transfer.NewBlob(sizeBytes, func() {
		third.execution = v.startCheck(scan, Part{}, rank, func(output []byte) {
			v.countEvent("job_third_scans")
			third.expiresAt = 0
			sendAnswer(output)
		})
	})
	scan.input, third.stream = blob.GetData(), v.config.Transfers.Accept(origin, stream, blob)
	v.thirdScans = append(v.thirdScans, third)
}

// handleScanAnswer counts the output of a third scan, which is empty after a refusal or a failure.
func (v *verifier) handleScanAnswer(origin mesh.NodeID, id ID, output []byte) {
	d := v.disputes.Get(id)
	if d == nil || d.stream == nil || origin != d.asked[len(d.asked)-1] || len(output) > MaxOutputBytes {
		return
	}
	d.stream.Close()
	d.stream, d.roundEndAt = nil, 0
	if len(output) == 0 {
		return
	}
	output = bytes.Clone(output)
	digest := v.runner.Summarize(d.kind, output).Digest
	isEqual := func(other []byte) bool { return other != nil && v.runner.Summarize(d.kind, other).Digest == digest }
	isOwnRight := isEqual(d.own.whole)
	if !isOwnRight && digest != d.committed.Digest && !slices.ContainsFunc(d.outputs, isEqual) {
		d.outputs = append(d.outputs, output)
		return
	}
	v.endDispute(d)
	if digest != d.committed.Digest {
		v.corrections.addCorrection(Correction{Job: id, State: Corrected, Output: output})
	}
	switch {
	case d.own.whole == nil: // the word of an excluded drone excludes no other
	case isOwnRight:
		v.sendVerdict(d.recentScan, digest)
	default:
		v.excludeSelf("two other drones agree on another result for one of its scans")
	}
}

// sendVerdict tells the job's other drones the digest of this drone's confirmed output, and its parts if it has any.
func (v *verifier) sendVerdict(scan *recentScan, digest uint64) {
	for _, drone := range scan.partners {
		message := v.beginMessage(typeVerdict, scan.id).Fixed64(v.buildID).Fixed64(digest)
		if parts := scan.own.parts; len(parts[holderPart])+len(parts[standbyPart]) <= MaxOutputBytes {
			message = message.Int(int64(scan.own.shift)).Bytes(parts[holderPart]).Bytes(parts[standbyPart])
		}
		v.sendMessage(drone, message)
	}
}

// handleVerdict excludes this drone if its own work leads to another output than the one on which two others agree.
func (v *verifier) handleVerdict(id ID, reader *wire.Reader) {
	scan, buildID, digest := v.recentScans.Get(id), reader.Fixed64(), reader.Fixed64()
	if scan == nil || buildID != v.buildID || reader.Err() != nil {
		return
	}
	output := scan.own.whole
	if output == nil && !scan.own.isEmpty() && reader.More() && int(reader.Int()) == scan.own.shift {
		parts, missingIndex := scan.own.parts, scan.own.getMissingPart().Index
		if received := [partCount][]byte{reader.Bytes(), reader.Bytes()}; missingIndex >= 0 {
			parts[missingIndex] = received[missingIndex]
			output, _ = v.config.Merge(scan.kind, parts[:]) // a failure proves nothing
		}
	}
	if output != nil && v.runner.Summarize(scan.kind, output).Digest != digest {
		v.excludeSelf("two other drones agree on another result for one of its scans")
	}
}
