package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// maxRecipientCount leaves the whole of message.MaxBodyBytes for the body.
const maxRecipientCount = 256

// repeatState says who has been sent an open mayday. The log of its sender repeats it to the handhelds that
// are enrolled later. Once that sender is revoked, each command post does.
type repeatState struct {
	IncidentID string `json:"incident_id"`
	// Audience holds the recipients of the message MessageID, and AddedIDs the other handhelds that were sent the mayday.
	MessageID string        `json:"message_id"`
	Audience  []mesh.NodeID `json:"audience"`
	AddedIDs  []mesh.NodeID `json:"added_ids"`
	// Digest identifies the actions that AddedIDs were sent, since a command post may not have known these handhelds.
	Digest string `json:"digest"`
	// RecoveredIDs holds the handhelds that got the mayday in this command post's recovery answer. Its end may not be addressed to them.
	RecoveredIDs []mesh.NodeID `json:"recovered_ids,omitempty"`
	// OmittedIDs holds the handhelds whose recovery answer lacked the mayday because it was closed. A reopening adds them to RecoveredIDs.
	OmittedIDs []mesh.NodeID `json:"omitted_ids,omitempty"`
}

// repeatMaydays does nothing unless a mayday or the roster has changed since its last success.
func (l *Log) repeatMaydays(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	if l.repeatRoster == t.roster {
		return nil
	}
	ids := slices.Collect(maps.Keys(l.repeats))
	for _, found := range l.filterEntries(func(e *entry) bool { return e.kind == KindMayday && e.isOpen() && l.repeats[e.id] == nil }) {
		if found.author == t.self.ID || t.self.IsCommandPost && t.roster.GetContact(found.author).IsRevoked {
			ids = append(ids, found.id)
		}
	}
	t.prefetchIncidents(ids)
	for _, id := range slices.Sorted(slices.Values(ids)) {
		if repeatErr := t.repeatMayday(id); repeatErr != nil && !errors.Is(repeatErr, message.ErrRevoked) {
			err = fmt.Errorf("repeat the mayday %s: %w", id, repeatErr)
		}
	}
	if err == nil {
		l.repeatRoster = t.roster
	}
	return err
}

// getRepeatedPart returns the maydays of record that went to all hands. Of a directed one it returns the latest,
// since the others may have had other recipients, or nil unless this handheld sent it.
func (t *transaction) getRepeatedPart(record *Incident) *Incident {
	maydays := record.listAllHandsMaydays()
	if len(maydays) == 0 && record.SenderID == t.self.ID && len(record.Maydays) > 0 {
		maydays = []MaydayMessage{getLast(record.Maydays)}
	}
	if len(maydays) == 0 {
		return nil
	}
	record = record.clone()
	record.LaterMayday = nil // it had other recipients
	part := record.selectMaydays(maydays)
	if HasMoved(cmp.Or(part.SenderPosition, part.Position), cmp.Or(record.SenderPosition, record.Position)) { // the reports concern an omitted mayday's position
		part.TrackedAt, part.TrackedReportIDs = time.Time{}, nil
	}
	if part.IsAllHands { // an imported subject may quote a mayday that this handheld lacks
		part = part.restrictSubjects(func(string) bool { return false })
	}
	if len(maydays) < len(record.Maydays) { // a subject may quote the others
		part.Briefing = nil
		for index := range part.Actions {
			part.Actions[index].Briefing = nil
		}
	}
	return part
}

func (t *transaction) repeatMayday(id string) error {
	l, state := t.log, repeatState{IncidentID: id}
	if known := l.repeats[id]; known != nil {
		state = *known
	}
	var part *Incident
	if record := t.getIncident(id); record != nil {
		part = t.getRepeatedPart(record)
	}
	if part == nil {
		t.deleteRepeatState(id)
		return t.err
	}
	isChanged := state.MessageID != part.MessageIDs[0]
	if isChanged {
		sent, _ := t.findOwnMayday(part, part.MessageIDs[0]) // without it, all hands get a repeat
		state.MessageID, state.Audience = part.MessageIDs[0], sent.Audience
	}
	if t.err != nil {
		return t.err
	}
	if part.IsOpen() && state.OmittedIDs != nil {
		state.RecoveredIDs, state.OmittedIDs, state.Digest = getUnion(state.RecoveredIDs, state.OmittedIDs), nil, ""
	}
	if digest := digestHandling(part); digest != state.Digest {
		if err := t.sendMaydayRecord(part, getUnion(state.AddedIDs, state.RecoveredIDs), digest); err != nil {
			return err
		}
		state.Digest, isChanged = digest, true
	}
	var err error
	for recipients := range slices.Chunk(t.listUnserved(part, state), maxRecipientCount) {
		if err = t.sendMaydayRepeat(part, recipients, state.Digest); err != nil {
			break
		}
		state.AddedIDs, isChanged = slices.Concat(state.AddedIDs, recipients), true
	}
	if part.State != StateActive {
		t.deleteRepeatState(id)
	} else if isChanged {
		t.saveRepeatState(state)
	}
	return err
}

func (t *transaction) saveRepeatState(state repeatState) {
	t.log.repeats[state.IncidentID], t.log.unwrittenRepeats[state.IncidentID] = &state, &state
}

// addRecoveredHandheld makes repeatMayday send handheld the later changes of the incident id, whose repeated part it gets now.
func (t *transaction) addRecoveredHandheld(id string, part *Incident, handheld mesh.NodeID) {
	state := *cmp.Or(t.log.repeats[id], &repeatState{IncidentID: id, Digest: digestHandling(part)})
	state.RecoveredIDs = getUnion(state.RecoveredIDs, []mesh.NodeID{handheld})
	t.saveRepeatState(state)
}

// addOmittedHandheld makes repeatMayday send handheld each closed mayday to all hands once that is reopened.
func (t *transaction) addOmittedHandheld(handheld mesh.NodeID) {
	for _, record := range t.getPrefetchedIncidents(t.log.filterEntries(func(e *entry) bool {
		return e.kind == KindMayday && e.state == StateActive && !e.isOpen() && (t.log.repeats[e.id] == nil || !slices.Contains(t.log.repeats[e.id].OmittedIDs, handheld))
	})) {
		if part := t.getRepeatedPart(record); part != nil && part.IsAllHands {
			state := *cmp.Or(t.log.repeats[record.ID], &repeatState{IncidentID: record.ID, Digest: digestHandling(part)})
			state.OmittedIDs = getUnion(state.OmittedIDs, []mesh.NodeID{handheld})
			t.saveRepeatState(state)
		}
	}
}

func (t *transaction) deleteRepeatState(id string) {
	if l := t.log; l.repeats[id] != nil && t.err == nil {
		delete(l.repeats, id)
		l.unwrittenRepeats[id] = nil
	}
}

func (t *transaction) findOwnMayday(record *Incident, messageID string) (message.Status, bool) {
	if record.SenderID != t.self.ID {
		return message.Status{}, false
	}
	return t.findSentMessage(messageID)
}

// digestHandling returns a text that changes with the state and the actions of record.
func digestHandling(record *Incident) string {
	digest := sha256.New()
	for _, taken := range record.Actions {
		digest.Write([]byte(taken.MessageID + taken.AssigneeAddress))
	}
	return fmt.Sprintf("%s/%.8x", record.State, digest.Sum(nil))
}

// listUnserved returns the handhelds that lack the open mayday record, and would get it if it were sent now.
func (t *transaction) listUnserved(record *Incident, state repeatState) []mesh.NodeID {
	if !record.IsOpen() || record.SenderID != t.self.ID && !t.roster.GetContact(record.SenderID).IsRevoked {
		return nil
	}
	served := slices.Concat(state.Audience, state.AddedIDs, []mesh.NodeID{t.self.ID})
	if record.IsAllHands {
		return listOtherMembers(t.roster, served)
	}
	return slices.DeleteFunc(t.roster.ListReplacements(state.Audience), func(id mesh.NodeID) bool { return slices.Contains(served, id) })
}

// listOtherMembers returns the handhelds of roster that are neither revoked nor among excluded, ascending.
func listOtherMembers(roster *roster.Roster, excluded []mesh.NodeID) (members []mesh.NodeID) {
	excluded = slices.Sorted(slices.Values(excluded))
	for _, contact := range roster.Contacts {
		if _, isExcluded := slices.BinarySearch(excluded, contact.ID); !isExcluded {
			members = append(members, contact.ID)
		}
	}
	slices.Sort(members)
	return members
}

// sendMaydayRepeat gives recipients the latest of this handheld's own maydays, which their inboxes list, and the record.
func (t *transaction) sendMaydayRepeat(record *Incident, recipients []mesh.NodeID, digest string) error {
	latest := getLast(record.Maydays)
	sent, isFound := t.findOwnMayday(record, latest.ID)
	if t.err != nil {
		return t.err
	}
	if !isFound && record.SenderID == t.self.ID && record.IsAllHands {
		sent.ID, _ = message.ParseID(latest.ID) // applyMayday formatted it
		sent.Content = message.Content{ContentType: client.ContentTypeMayday, Urgent: true, SenderPhone: record.GetContact(t.roster).Phone}
		sent.Body, _ = json.Marshal(client.Mayday{Text: latest.Text, Position: latest.Position, PositionSource: latest.PositionSource, After: latest.After, SenderStart: latest.SenderStart, LastReportID: latest.LastReportID})
	}
	lacking := slices.DeleteFunc(slices.Clone(recipients), func(id mesh.NodeID) bool { return slices.Contains(sent.Audience, id) })
	if sent.Body == nil {
		lacking = nil
	}
	for _, request := range service.NewAutomaticCopyRequests(t.roster, sent, lacking) {
		if err := t.sendAutomatic(request, latest.ID); err != nil {
			return err
		}
	}
	return t.sendMaydayRecord(record, recipients, digest)
}

// sendMaydayRecord sends record as a snapshot. It leaves out the maydays of a directed one, whose copy names its readers.
func (t *transaction) sendMaydayRecord(record *Incident, recipients []mesh.NodeID, digest string) error {
	recipients = slices.DeleteFunc(slices.Clone(recipients), func(id mesh.NodeID) bool { return t.roster.GetContact(id).IsRevoked })
	if len(recipients) == 0 {
		return nil
	}
	records := []*Incident{record}
	if !record.IsAllHands {
		records[0] = &Incident{Kind: KindReference, State: StateActive, Sender: record.Sender, MessageIDs: record.MessageIDs, Actions: record.Actions}
	}
	if reference := t.getIncident(referencePrefix + getMaydayKey(record.Address)); reference != nil {
		records = append([]*Incident{reference}, records...)
	}
	bodies, err := encodeSnapshots(records)
	for index, body := range bodies {
		for chunk := range slices.Chunk(recipients, maxRecipientCount) {
			request := message.Request{Content: message.Content{ContentType: contentTypeSnapshot, Body: body, Urgent: true}, Recipients: chunk}
			if err == nil {
				err = t.sendAutomatic(request, fmt.Sprint(record.getLatestMessageID(), "/", digest, "/", index))
			}
		}
	}
	return errors.Join(err, t.err)
}

// sendAutomatic sends request once for its key, or else for each name and list of recipients, and returns once it is on disk.
func (t *transaction) sendAutomatic(request message.Request, name string) error {
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, fmt.Sprintf("%s%s/%.16x", service.AutomaticKeyPrefix, name, sha256.Sum256(fmt.Append(nil, request.Recipients))))
	_, err := t.log.handheld.SendMessage(t.ctx, request)
	if errors.Is(err, message.ErrKeyConflict) { // it was sent before a restart, with a position that has since changed
		return nil
	}
	return err
}
