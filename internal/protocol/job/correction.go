package job

import (
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// correctionPrefix precedes the ID of a job whose requester has not confirmed its correction.
	correctionPrefix = "job-correction/"
	// A correction is repeated at growing intervals between these bounds, because its requester may be away for hours.
	minCorrectionDelay, maxCorrectionDelay = 500 * time.Millisecond, 30 * time.Second
)

// CorrectionState says how much is known against a committed result. A later state in this list replaces an earlier one.
type CorrectionState uint8

// The states of a Correction.
const (
	Doubted   CorrectionState = iota + 1 // one of the drones that computed the result has since proved faulty
	Disputed                             // another drone computed Output instead, and no third scan decided
	Corrected                            // two drones agree on Output
)

// Correction is a drone's notice that the result of a job is, or may be, wrong. The ledger keeps that result (promise P2).
type Correction struct {
	Job    ID
	State  CorrectionState
	Output []byte      // nil if the result is only Doubted
	Drone  mesh.NodeID // that sent the notice
}

func (c *Correction) appendTo(buffer wire.Buffer) wire.Buffer {
	return c.Job.appendTo(buffer).Byte(byte(c.State)).Bytes(c.Output)
}

func readCorrection(id ID, reader *wire.Reader) Correction {
	c := Correction{Job: id, State: CorrectionState(reader.Byte()), Output: readOptionalBytes(reader)}
	if c.State < Doubted || c.State > Corrected || (c.Output == nil) != (c.State == Doubted) || len(c.Output) > MaxOutputBytes {
		reader.Fail()
	}
	return c
}

// correctionOutbox keeps a drone's corrections on its disk until their requesters have stored them or are revoked.
type correctionOutbox struct {
	*taskTable
	unconfirmed ordered.Map[ID, *sentCorrection]
	sendAt      time.Duration // the earliest of theirs
}

type sentCorrection struct {
	Correction
	sendAt    time.Duration
	sendCount int
}

func (o *correctionOutbox) recoverCorrections() {
	for stored, err := range o.config.Store.Read(store.KeyRange{Prefix: correctionPrefix, IsResidentOnly: true}) {
		reader := wire.NewReader(stored.Value)
		c := readCorrection(readID(reader), reader)
		if err != nil || reader.Err() != nil { // the key still says that the result was in doubt
			c = Correction{Job: readID(wire.NewReader([]byte(stored.Key[len(correctionPrefix):]))), State: Doubted}
		}
		o.unconfirmed.Set(c.Job, &sentCorrection{Correction: c})
	}
}

func (o *correctionOutbox) addCorrection(c Correction) {
	if earlier := o.unconfirmed.Get(c.Job); earlier != nil && earlier.State >= c.State {
		return
	}
	o.countEvent([...]string{Doubted: "job_results_doubted", Disputed: "job_results_disputed", Corrected: "job_results_corrected"}[c.State])
	o.unconfirmed.Set(c.Job, &sentCorrection{Correction: c})
	o.sendAt = 0
	// A drone whose disk refuses the write still sends the correction for as long as it runs. The callback starts a sync.
	o.config.Store.Write(func(error) {}, store.Operation{Key: c.Job.getKey(correctionPrefix), Value: c.appendTo(nil), UseReserve: true})
}

func (o *correctionOutbox) removeCorrection(id ID) {
	o.unconfirmed.Delete(id)
	o.config.Store.Write(nil, store.Operation{Key: id.getKey(correctionPrefix), Delete: true})
}

func (o *correctionOutbox) sendCorrections(now time.Duration) {
	if now < o.sendAt {
		return
	}
	o.sendAt = mesh.Never
	for id, c := range o.unconfirmed.All() {
		if o.config.IsRevoked(id.Requester.ID) {
			o.removeCorrection(id)
			continue
		}
		if now >= c.sendAt {
			o.sendMessage(id.Requester.ID, c.appendTo(o.scratch[:0].Byte(typeCorrection)))
			c.sendAt, c.sendCount = now+o.environment.ComputeBackoff(minCorrectionDelay, c.sendCount, maxCorrectionDelay), c.sendCount+1
		}
		o.sendAt = min(o.sendAt, c.sendAt)
	}
}

func (o *correctionOutbox) handleReceipt(id ID, stored CorrectionState) {
	if c := o.unconfirmed.Get(id); c != nil && c.State <= stored {
		o.removeCorrection(id)
	}
}

// HandleCorrections sets the function that gets each correction of a job that has succeeded, possibly more than once. It
// calls confirm once the correction is durable. Until then the drone repeats it.
func (r *Requester) HandleCorrections(handler func(final Status, correction Correction, confirm func())) {
	r.correctionHandler = handler
}

func (r *Requester) handleCorrection(origin mesh.NodeID, id ID, reader *wire.Reader) {
	c := readCorrection(id, reader)
	if reader.Err() != nil || r.open.Has(id) || r.correctionHandler == nil { // a job is open again after a rollback
		return
	}
	c.Drone = origin
	confirm := func() { r.sendMessage(origin, r.beginMessage(typeCorrectionReceipt, id).Byte(byte(c.State))) }
	switch job, err := r.findByID(id); {
	case errors.Is(err, store.ErrUnreadable):
	case err != nil || job.State != Succeeded:
		confirm()
	default:
		r.correctionHandler(job.Status, c, confirm)
	}
}
