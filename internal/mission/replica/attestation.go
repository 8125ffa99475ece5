package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: what a rescuer has imported from formats 1 to 4 outlasts the loss of its disk and of the command post.

// kindBackup holds an event that its author has imported from an earlier format. Only repairs carry it, so it is no part
// of the frozen formats, and the fold ignores it.
const kindBackup event.Kind = "backup"

// The results of getTrust. Other handhelds accept an event from trustedForOwnRoots on.
const (
	untrusted = iota
	trustedForOwnRoots
	trusted
)

// getTrust ranks the signer of e. A command post can attest the message of any handheld. A rescuer can attest only that a
// revoked post has acknowledged or closed that rescuer's own roots, which it could end or send again itself.
func (r *Replica) getTrust(e *event.Event) int {
	contacts := r.config.GetRoster()
	switch {
	case e.GetSigner() == e.GetAuthor() || contacts.GetContact(e.Witness).IsCommandPost:
		return trusted
	case isStatusOfWitnessRoots(e) && contacts.GetContact(e.GetAuthor()).IsRevoked:
		return trustedForOwnRoots
	}
	return untrusted
}

// isTrusted reports whether other handhelds accept the signer.
func (r *Replica) isTrusted(e *event.Event) bool { return r.getTrust(e) > untrusted }

// isStatusOfWitnessRoots reports whether e is an extension without a body and an assignee that names only roots of e.Witness.
func isStatusOfWitnessRoots(e *event.Event) bool {
	return e.IsExtension() && e.ActionID.Sender.ID == e.GetAuthor() && len(e.BodyHash) == 0 && e.Decision == restrictDecision(e.Decision) &&
		!slices.ContainsFunc(e.ListSubjects(), func(id message.ID) bool { return id.Sender.ID != e.Witness })
}

// restrictDecision returns the part of decision that a rescuer may attest. An assignment becomes an acknowledgement, because
// omitting it would let an earlier closure decide. That has no verdict, which would apply to other senders' merged sightings.
func restrictDecision(decision event.Decision) event.Decision {
	if decision.Status == client.ResponseClosed {
		return event.Decision{Status: client.ResponseClosed, Verdict: decision.Verdict, ActionID: decision.ActionID}
	}
	return event.Decision{Status: client.ResponseAcknowledged, ActionID: decision.ActionID}
}

// listOwnNames returns the roots of the imported action that this handheld has sent.
func (r *Replica) listOwnNames(action *event.Event) []message.ID {
	return slices.DeleteFunc(slices.Clone(action.Names), func(id message.ID) bool { return id.Sender.ID != r.self })
}

// deriveEventID returns the same ID of an event of author for the same purpose and source.
func deriveEventID(author mesh.NodeID, purpose string, source message.ID) message.ID {
	digest := sha256.Sum256(event.AppendID(wire.Buffer(purpose), source))
	return message.ID{Sender: mesh.Peer{ID: author, Incarnation: mesh.Incarnation(binary.BigEndian.Uint64(digest[:]))}, Sequence: 1}
}

// offerAttestedAction attests the status of action as an extension to this handheld's own roots.
func (t *transaction) offerAttestedAction(action *storedEvent) {
	r := t.replica
	part := action.Event
	part.ID, part.ActionID, part.PositionID = deriveEventID(part.GetAuthor(), "attested by "+r.self.String(), part.ID), part.ID, message.ID{}
	part.Names, part.Decision = r.listOwnNames(&part), restrictDecision(part.Decision)
	record := event.Sign(part, nil, r.config.Signer)
	record.ReceivedAt = action.ReceivedAt
	t.addEvent(&input{record: record, isImported: true})
}

// getAttestedLink names the list of the actions of post that this handheld attests after its revocation.
func getAttestedLink(post mesh.NodeID) string { return "attested/" + post.String() }

// listAttestedAction takes each indexed event, and lists it if its revoked author may need this handheld as a witness.
func (t *transaction) listAttestedAction(action *storedEvent) {
	r := t.replica
	if action.Witness == r.self && action.Kind == event.KindAction && !r.isTrusted(&action.Event) && len(r.listOwnNames(&action.Event)) > 0 {
		t.hasAttestation = t.addLink(getAttestedLink(action.GetAuthor()), &action.Event) || t.hasAttestation
	}
}

// offerAttestedActions runs once in each idleInterval, and acts once for each revoked post.
func (r *Replica) offerAttestedActions() {
	r.getMembership(r.self) // refreshes r.members
	for _, id := range r.members.revokedIDs {
		if r.members.roster.GetContact(id).IsCommandPost && !slices.Contains(r.offeredPosts, id) {
			r.offeredPosts = append(r.offeredPosts, id)
			r.enqueue(input{apply: func(t *transaction) {
				for _, action := range t.listLinked(getAttestedLink(id)) {
					t.offerAttestedAction(action)
				}
			}, isIndependent: true})
		}
	}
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
