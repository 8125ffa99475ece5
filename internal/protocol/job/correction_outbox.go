package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// correctionPrefix precedes the identity of a correction that this drone has made, and that is not yet on two drones.
	correctionPrefix = "job-correction/"
	// A correction is repeated at growing intervals between these bounds, because its requester may be away for hours.
	minCorrectionDelay, maxCorrectionDelay = 500 * time.Millisecond, 30 * time.Second
)

// correctionReceipt tells the other holders that the requester has stored a correction, or is revoked.
var correctionReceipt = []byte{1}

var correctionCounters = [...]string{
	Doubted: "job_results_doubted", Recovered: "job_results_recovered", Disputed: "job_results_disputed", Corrected: "job_results_corrected",
}

// correctionOutbox keeps corrections in custody until their requesters have stored them or are revoked. The primary
// and the partner both send them.
type correctionOutbox struct {
	*taskTable
	unconfirmed ordered.Map[string, *heldCorrection] // by item ID
	dueAt       time.Duration
}

type heldCorrection struct {
	Correction
	// isStaged reports that the correction has a record under correctionPrefix. Custody may refuse or drop an item
	// that is on one drone only, and nobody would make the correction again.
	isStaged  bool
	sendAt    time.Duration
	sendCount int
}

func (c *Correction) getStagingKey() string {
	return string(c.appendIdentity(wire.Buffer(correctionPrefix)))
}

func (o *correctionOutbox) recoverCorrections() {
	for stored, err := range o.config.Store.Read(store.KeyRange{Prefix: correctionPrefix, IsResidentOnly: true}) {
		reader := wire.NewReader(stored.Value)
		c := readCorrection(readID(reader), reader)
		if err != nil || reader.Err() != nil { // the key still says that the result was in doubt
			o.config.Store.Write(nil, store.Operation{Key: stored.Key, Delete: true})
			o.addCorrection(Correction{Job: readID(wire.NewReader([]byte(stored.Key[len(correctionPrefix):]))), State: Doubted})
		} else {
			o.unconfirmed.Set(c.getItemID(), &heldCorrection{Correction: c, isStaged: true})
		}
	}
}

// addCorrection stores and sends c in this drone's name.
func (o *correctionOutbox) addCorrection(c Correction) {
	c.Drone = o.self
	if o.unconfirmed.Has(c.getItemID()) {
		return
	}
	o.countEvent(correctionCounters[c.State])
	o.holdCorrection(&heldCorrection{Correction: c, isStaged: true})
	o.config.Store.Write(nil, store.Operation{Key: c.getStagingKey(), Value: c.appendTo(nil), UseReserve: true, StartsSync: true})
}

// recoverResult keeps the result of t, which is removed without a committed outcome. The ledger must not take it, because
// the job may have had another outcome, but it may show people.
func (o *correctionOutbox) recoverResult(t *task) {
	if t.result != nil && t.result.state == Succeeded && len(t.result.output) > 0 {
		o.addCorrection(Correction{Job: t.id, State: Recovered, Output: t.result.output})
	}
}

func (o *correctionOutbox) holdCorrection(c *heldCorrection) {
	o.unconfirmed.Set(c.getItemID(), c)
	o.dueAt = 0
	o.environment.WakeBy(o.getNow())
}

func (o *correctionOutbox) unstageCorrection(c *heldCorrection) {
	if c.isStaged {
		c.isStaged = false
		o.config.Store.Write(nil, store.Operation{Key: c.getStagingKey(), Delete: true})
	}
}

// releaseCorrection removes the correction itemID from all its holders.
func (o *correctionOutbox) releaseCorrection(itemID string) {
	if c := o.unconfirmed.Get(itemID); c != nil {
		o.unstageCorrection(c)
		o.unconfirmed.Delete(itemID)
		o.config.Custody.Release(itemID, correctionReceipt)
	}
}

// advanceCorrections offers the staged corrections to custody, and sends those that are due.
func (o *correctionOutbox) advanceCorrections(now time.Duration) {
	if now < o.dueAt {
		return
	}
	o.dueAt = mesh.Never
	for itemID, c := range o.unconfirmed.All() {
		if o.config.IsRevoked(c.Job.Requester.ID) {
			o.releaseCorrection(itemID)
			continue
		}
		if c.isStaged {
			o.addToCustody(itemID, c)
			o.dueAt = min(o.dueAt, now+minCorrectionDelay)
		}
		if now >= c.sendAt {
			o.sendMessage(c.Job.Requester.ID, c.appendTo(o.scratch[:0].Byte(typeCorrection)))
			c.sendAt, c.sendCount = now+o.environment.ComputeBackoff(minCorrectionDelay, c.sendCount, maxCorrectionDelay), c.sendCount+1
		}
		o.dueAt = min(o.dueAt, c.sendAt)
	}
}

// addToCustody leaves c staged if custody refuses it. An exclusion doubts hundreds of results at once, so those share their syncs.
func (o *correctionOutbox) addToCustody(itemID string, c *heldCorrection) {
	if o.config.Custody.Get(itemID) != nil {
		return
	}
	item := custody.Item{ID: itemID, Protocol: mesh.ProtocolCorrection, Origin: o.self, Destination: c.Job.Requester.ID, Class: mesh.ClassMessage, Body: c.appendTo(nil)}
	if c.Output != nil {
		item.Class, item.IsUrgent = mesh.ClassUrgent, true
	}
	if _, err := o.config.Custody.Add(item); err != nil {
		o.countEvent("job_corrections_without_custody")
	}
}

// HandleCopy implements custody.Owner.
func (o *correctionOutbox) HandleCopy(added *custody.Copy) {
	reader := wire.NewReader(added.Body)
	switch c := readCorrection(readID(reader), reader); {
	case reader.Err() != nil || c.getItemID() != added.ID:
		o.environment.CountUnreadable("job_malformed")
	case !o.unconfirmed.Has(added.ID):
		o.holdCorrection(&heldCorrection{Correction: c})
	}
}

// HandleConfirmed implements custody.Owner.
func (o *correctionOutbox) HandleConfirmed(confirmed *custody.Copy) {
	if c := o.unconfirmed.Get(confirmed.ID); c != nil {
		o.unstageCorrection(c)
	}
}

// HandleRemoved implements custody.Owner.
func (o *correctionOutbox) HandleRemoved(removed *custody.Copy, receipt []byte) {
	if c := o.unconfirmed.Get(removed.ID); c != nil && (!c.isStaged || receipt != nil || removed.IsSuperseded()) {
		o.unstageCorrection(c)
		o.unconfirmed.Delete(removed.ID)
	}
}
