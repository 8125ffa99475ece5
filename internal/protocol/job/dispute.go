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
	// No repeat starts while a drone has maxDisputes, and it does at most maxThirdScans for others. Each holds an input.
	maxDisputes, maxThirdScans = 4, 4
	// A dispute ends without a majority after maxDisputeRounds, each of which asks one neighbor or waits for one.
	maxDisputeRounds = 6
	// thirdScanMargin is the time that a round allows beyond the transfer and the scan, for the third drone's own jobs.
	thirdScanMargin = 2 * time.Second
)

// dispute is a committed result that differs from this drone's own output. Further drones scan the whole input, one after
// the other, until two outputs from different drones agree.
type dispute struct {
	*recentScan
	asked      []mesh.NodeID // the last one's answer is awaited if stream is set
	digests    []uint64      // of their outputs
	stream     *transfer.Outgoing
	roundCount int
	roundEndAt time.Duration
}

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

func (v *verifier) startDispute(scan *recentScan) {
	v.countEvent("job_disputes")
	v.disputes.Set(scan.id, &dispute{recentScan: scan})
	v.knownScanAt = 0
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

// startRound sends the input to the least loaded neighbor that has had no part in the job.
func (v *verifier) startRound(d *dispute, now time.Duration) {
	d.stream.Close()
	d.stream, d.roundCount, d.roundEndAt = nil, d.roundCount+1, now+thirdScanMargin
	if d.roundCount > maxDisputeRounds {
		v.corrections.addCorrection(Correction{Job: d.id, State: Disputed, Output: d.own.whole})
		v.endDispute(d)
		return
	}
	best, leastWork := mesh.NodeID(0), mesh.Never
	for _, link := range v.network.GetDroneLinks() {
		drone := link.Peer.ID
		status, _ := v.getKindStatus(drone, d.kind)
		isIndependent := !slices.Contains(d.partners, drone) && !slices.Contains(d.asked, drone)
		if work := v.getLoad(drone).allWork; isIndependent && status.isOffered && status.buildID == v.buildID && !link.IsSuspect && work < leastWork {
			best, leastWork = drone, work
		}
	}
	if best == 0 {
		return
	}
	d.asked, d.roundEndAt = append(d.asked, best), now+v.getRoundDuration(d.recentScan, len(d.input))
	d.stream = v.config.Transfers.Send(best, transfer.WrapBlob(d.input), d.roundEndAt)
	v.sendMessage(best, d.work.AppendTo(v.beginMessage(typeScanRequest, d.id).Fixed64(v.buildID).Text(d.kind)).Size(len(d.input)).Uint(uint64(d.stream.ID)))
}

func (v *verifier) endDispute(d *dispute) {
	d.stream.Close()
	d.input = nil
	v.disputes.Delete(d.id)
}

func (v *verifier) abandonDisputes() {
	for _, d := range v.disputes.All() {
		v.endDispute(d)
	}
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
	sizeBytes, stream := reader.Count(MaxInputBytes), transfer.StreamID(reader.Uint())
	sendAnswer := func(output []byte) { v.sendMessage(origin, append(v.beginMessage(typeScanAnswer, id), output...)) }
	if reader.Err() != nil || sizeBytes == 0 {
		return
	}
	if hasHadJob || buildID != v.buildID || !v.offersKind(scan.kind) || !v.runner.IsRepeatable(scan.kind, scan.work) || len(v.thirdScans) >= maxThirdScans {
		sendAnswer(nil)
		return
	}
	third := &thirdScan{expiresAt: v.getNow() + v.getRoundDuration(scan, sizeBytes)}
	blob := transfer.NewBlob(sizeBytes, func() {
		third.execution = v.startCheck(scan, Part{}, IdleRank-1, func(output []byte) {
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
	digest := v.runner.Summarize(d.kind, output).Digest
	isOwnRight := digest == v.runner.Summarize(d.kind, d.own.whole).Digest
	if !isOwnRight && digest != d.committed.Digest && !slices.Contains(d.digests, digest) {
		d.digests = append(d.digests, digest)
		return
	}
	v.endDispute(d)
	if digest != d.committed.Digest {
		v.corrections.addCorrection(Correction{Job: id, State: Corrected, Output: bytes.Clone(output)})
		v.sendVerdict(d.recentScan, digest, isOwnRight)
	}
	if !isOwnRight {
		v.excludeSelf("two other drones agree on another result for one of its scans")
	}
}

// sendVerdict tells the job's other drones the digest of the right output, with this drone's parts if they add up to it.
func (v *verifier) sendVerdict(scan *recentScan, digest uint64, isOwnRight bool) {
	for _, drone := range scan.partners {
		message := v.beginMessage(typeVerdict, scan.id).Fixed64(v.buildID).Fixed64(digest)
		if parts := scan.own.parts; isOwnRight && len(parts[holderPart])+len(parts[standbyPart]) <= MaxOutputBytes {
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
