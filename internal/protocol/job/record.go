package job

import (
	"bytes"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// record is one job in the ledger.
type record struct {
	Status
	position       uint64 // orders the ledger across restarts
	digest         []byte // of the request, if it has an idempotency key
	work           Work
	token          token         // the highest recorded
	involvedDrones []mesh.NodeID // those that may have a copy
	// offeredDrones got the first offer. A pending job stores them as involvedDrones, because no sync precedes the upload.
	offeredDrones []mesh.NodeID
	// needsTombstone reports that this open job may have had an outcome: it is from a backup, or a drone has announced
	// one. It is stored as ReasonOutcomeUnknown.
	needsTombstone bool
}

func (t *Timing) getFields() []*time.Duration {
	return []*time.Duration{&t.Placed, &t.Uploaded, &t.Accepted, &t.ResultReceived, &t.Committed, &t.Queued, &t.Executed}
}

// The forms of a stored record. The key's prefix tells the first, which has no version byte.
const (
	recordVersion1 = 1
	recordVersion2 = 2
	recordVersion3 = 3 // version 2 with readings of drones' clocks, which are no longer written or used
	recordVersion4 = 4 // version 2 of a job with Status.HasThirdCopy
)

func (job *record) encode() []byte {
	reason := job.Reason
	if job.needsTombstone && !job.State.IsFinal() {
		reason = ReasonOutcomeUnknown
	}
	version := byte(recordVersion2)
	if job.HasThirdCopy {
		version = recordVersion4
	}
	buffer := make(wire.Buffer, 0, 192+len(job.Annotation)+len(job.Output)).Byte(version)
	buffer = job.work.AppendTo(job.ID.appendTo(buffer).Uint(job.position)).Bytes(job.Annotation).Text(job.IdempotencyKey).Bytes(job.digest).
		Text(job.Kind).Size(job.SizeBytes).Duration(job.Deadline).Bool(job.AllowLate).Bool(job.Urgent).Int(job.SubmittedAt.UnixMicro()).
		Text(string(job.State)).Size(job.Attempts).Size(job.FencedResults).Bool(job.Late).
		Bytes(job.Output).Text(string(reason)).Text(job.Detail).Duration(job.RetryAfter)
	placement := &job.Placement
	buffer = appendPair(buffer, job.Drones).Node(placement.Ingress).Node(placement.Holder).Node(placement.Standby).Duration(placement.PredictedFinish)
	buffer = job.token.appendTo(appendProbability(buffer, placement.PathSurvival))
	for _, field := range job.Timing.getFields() {
		buffer = buffer.Duration(*field)
	}
	for _, drone := range job.involvedDrones {
		buffer = buffer.Node(drone)
	}
	if job.State == Pending && len(job.involvedDrones) == 0 {
		for _, drone := range job.offeredDrones {
			buffer = buffer.Node(drone)
		}
	}
	return buffer
}

func decodeRecord(value []byte) (*record, error) {
	reader := wire.NewReader(value)
	version := int(reader.Byte())
	if version < recordVersion2 || version > recordVersion4 {
		reader.Fail()
	}
	return readRecord(reader, version)
}

func readRecord(reader *wire.Reader, version int) (*record, error) {
	job := &record{}
	job.ID, job.position = readID(reader), reader.Uint()
	if version == recordVersion1 {
		reader.Uint() // the order of outcomes
	} else {
		job.work, job.Annotation = ReadWork(reader), readOptionalBytes(reader)
	}
	job.IdempotencyKey, job.digest = reader.Text(), readOptionalBytes(reader)
	job.Kind, job.SizeBytes, job.Deadline, job.AllowLate, job.Urgent = reader.Text(), reader.Size(), reader.Duration(), reader.Bool(), reader.Bool()
	job.SubmittedAt, job.State = time.UnixMicro(reader.Int()), State(reader.Text())
	job.Attempts, job.FencedResults, job.Late = reader.Size(), reader.Size(), reader.Bool()
	job.Output, job.Reason, job.Detail, job.RetryAfter = readOptionalBytes(reader), Reason(reader.Text()), reader.Text(), reader.Duration()
	if job.Reason == ReasonOutcomeUnknown && !job.State.IsFinal() {
		job.Reason, job.needsTombstone = "", true
	}
	job.Drones, job.HasThirdCopy = readPair(reader), version == recordVersion4
	job.Placement = Placement{reader.Node(), reader.Node(), reader.Node(), reader.Duration(), readProbability(reader)}
	job.token = readToken(reader)
	for _, field := range job.Timing.getFields() {
		*field = reader.Duration()
	}
	if version == recordVersion3 {
		for count := reader.Size(); count > 0 && reader.Err() == nil; count-- {
			_, _, _ = reader.Peer(), reader.Duration(), reader.Duration()
		}
	}
	for reader.More() {
		job.involvedDrones = append(job.involvedDrones, reader.Node())
	}
	if version == recordVersion1 {
		// Its digest covers the compressed input, which a repeated request no longer reproduces.
		job.work, job.digest = Work{Bytes: job.SizeBytes}, nil
	}
	if reader.Err() != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrCorrupt, reader.Err())
	}
	return job, nil
}

// readOptionalBytes returns a copy of a byte string, or nil if it is empty.
func readOptionalBytes(reader *wire.Reader) []byte {
	value := reader.Bytes()
	if len(value) > 0 {
		return bytes.Clone(value)
	}
	return nil
}

func (job *record) getOutcome() outcome {
	return outcome{job.State, job.Reason, job.Detail, job.Output, job.Drones}
}
