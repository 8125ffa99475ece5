package job

import (
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// CorrectionState says how much is known against a committed result. A later state in this list replaces an earlier one.
type CorrectionState uint8

// The states of a Correction.
const (
	Doubted   CorrectionState = iota + 1 // one of the drones that computed the result has since proved faulty
	Recovered                            // the job ended as Unknown, and a drone still had the unverified result Output
	Disputed                             // another drone computed Output instead, and no third scan decided
	Corrected                            // two drones agree on Output
)

// Correction is a drone's notice that the result of a job is or may be wrong, or that a job without one had Output. The ledger
// keeps its outcome (promise P2).
type Correction struct {
	Job    ID
	State  CorrectionState
	Output []byte      // nil if the result is only Doubted
	Drone  mesh.NodeID // that made the notice
}

// getItemID returns the ID of c in custody. Two drones may have different outputs for one job and state.
func (c *Correction) getItemID() string { return fmt.Sprintf("%s/%d/%s", c.Job, c.State, c.Drone) }

// appendIdentity appends the fields of getItemID.
func (c *Correction) appendIdentity(buffer wire.Buffer) wire.Buffer {
	return c.Job.appendTo(buffer).Byte(byte(c.State)).Node(c.Drone)
}

func readCorrectionIdentity(id ID, reader *wire.Reader) Correction {
	return Correction{Job: id, State: CorrectionState(reader.Byte()), Drone: reader.Node()}
}

func (c *Correction) appendTo(buffer wire.Buffer) wire.Buffer {
	return c.appendIdentity(buffer).Bytes(c.Output)
}

func readCorrection(id ID, reader *wire.Reader) Correction {
	c := readCorrectionIdentity(id, reader)
	c.Output = readOptionalBytes(reader)
	if c.State < Doubted || c.State > Corrected || (c.Output == nil) != (c.State == Doubted) || len(c.Output) > MaxOutputBytes {
		reader.Fail()
	}
	return c
}

// HandleCorrections sets the function that gets each correction of a finished job, possibly more than once. It
// calls confirm once the correction is durable. Until then the drones repeat it.
func (r *Requester) HandleCorrections(handler func(final Status, correction Correction, confirm func())) {
	r.correctionHandler = handler
}

func (r *Requester) handleCorrection(origin mesh.NodeID, id ID, reader *wire.Reader) {
	switch c, job := readCorrection(id, reader), r.open.Get(id); {
	case reader.Err() != nil:
	case job != nil: // it is open again after a rollback, and the next repetition may be maxCorrectionDelay away
		job.deferredCorrections.Set(c.getItemID(), func() { r.applyCorrection(origin, c) })
	default:
		r.applyCorrection(origin, c)
	}
}

// applyCorrection takes c, whose job is not open.
func (r *Requester) applyCorrection(origin mesh.NodeID, c Correction) {
	confirm := func() { r.sendMessage(origin, c.appendIdentity(r.scratch[:0].Byte(typeCorrectionReceipt))) }
	switch job, err := r.findByID(c.Job); {
	case errors.Is(err, store.ErrUnreadable):
	case err != nil || c.State == Recovered && job.State != Unknown:
		confirm()
	case r.correctionHandler != nil:
		r.correctionHandler(job.Status, c, confirm)
	}
}
