package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: what a rescuer has imported from formats 1 to 4 outlasts the loss of its disk.

// kindBackup holds an event that its author has imported from an earlier format. Only repairs carry it, so it is no part
// of the frozen formats, and the fold ignores it.
const kindBackup event.Kind = "backup"

// isTrusted reports whether other handhelds accept the signer of e. Only a command post can attest another handheld's message.
func (r *Replica) isTrusted(e *event.Event) bool {
	return e.GetSigner() == e.GetAuthor() || r.isPost(e.Witness)
}

// deriveEventID returns the same ID of an event of author for the same purpose and source.
func deriveEventID(author mesh.NodeID, purpose string, source message.ID) message.ID {
	digest := sha256.Sum256(event.AppendID(wire.Buffer(purpose), source))
	return message.ID{Sender: mesh.Peer{ID: author, Incarnation: mesh.Incarnation(binary.BigEndian.Uint64(digest[:]))}, Sequence: 1}
}

// backUpImport takes each new event. Formats 1 to 4 did not store the addressed team, so only this handheld knows that it may
// read an imported marker or urgent text. It therefore leaves its version with the author, in a kindBackup.
func (r *Replica) backUpImport(step *input, t *transaction) {
	stored := t.events[step.record.ID]
	if stored == nil || stored.isTombstone() || stored.Kind != event.KindMarker && stored.Kind != event.KindMessage || stored.GetAuthor() == r.self {
		return
	}
	own := stored.Event
	if own.Witness != r.self {
		if stored.ImportedScopes == nil || event.Intersects(r.getMembership(r.self).Present, stored.Scopes...) {
			return
		}
		own.Scopes = stored.ImportedScopes
	}
	isShared := slices.Contains(own.Scopes, event.All) || r.isPost(r.self) && event.IncludesPosts(own.Scopes)
	if isShared || !slices.Contains(own.Scopes, event.NewPersonScope(own.GetAuthor(), own.Phone)) { // the content of a deleted marker stays here
		return
	}
	header := event.Event{
		ID:   deriveEventID(r.self, string(kindBackup), own.ID),
		Kind: kindBackup, Traits: event.Bulk, SentAt: own.SentAt, Scopes: event.NormalizeScopes([]event.Scope{event.NewHandheldScope(r.self), event.NewHandheldScope(own.GetAuthor())}),
	}
	body := event.AppendRecord(nil, event.Sign(own, stored.GetShownBody(), r.config.Signer), true)
	r.enqueue(input{record: event.Sign(header, body, r.config.Signer), isImported: true})
}

// restoreImport takes each new event, and acts on the result of backUpImport of this handheld or of one that it has replaced.
func (r *Replica) restoreImport(step *input) {
	if step.record.Kind != kindBackup || step.peer == 0 || !r.GetViewpoint().IsOwn(step.record.GetAuthor()) {
		return
	}
	reader := wire.NewReader(step.record.Body)
	if imported := event.ReadRecord(reader); reader.Err() == nil && (imported.Kind == event.KindMarker || imported.Kind == event.KindMessage) {
		imported.ReceivedAt = r.getWallTime()
		r.Import([]*event.Record{imported}, nil)
	}
}
