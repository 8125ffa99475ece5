package incident

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// A rescuer's handheld cannot detect that its disk was restored or replaced, so it sends the command posts a recovery
// request at each start. An answer has only what that handheld was entitled to receive, and changes nothing on an intact disk.
const (
	contentTypeRecovery    = client.ContentTypeInternalPrefix + "recovery"         // a JSON array of the message IDs that are open there
	contentTypeAssignments = client.ContentTypeInternalPrefix + "assignments+gzip" // a JSON array of client.Response

	// maxRecoveryIDCount keeps a request within message.MaxBodyBytes.
	maxRecoveryIDCount = 1000
	// A pass starts no further answer beyond either limit, since the log applies no new message meanwhile.
	maxRecoveriesPerPass, maxRecoveryPassDuration = 16, 250 * time.Millisecond
)

// dueRecovery is a recovery request that this command post has not answered.
type dueRecovery struct {
	RequestID  string      `json:"request_id"`
	Handheld   mesh.NodeID `json:"handheld"`
	MessageIDs []string    `json:"message_ids,omitempty"`
}

// RequestRecovery asks the command posts for the open maydays to all hands, for this handheld's assignments, and
// for the status of the maydays and assignments that it has as open. It retries until ctx ends, and never fails.
func (l *Log) RequestRecovery(ctx context.Context) error {
	for key := service.AutomaticKeyPrefix + "recovery/" + rand.Text(); ctx.Err() == nil && l.sendRecoveryRequest(ctx, key) != nil; {
		realtime.Sleep(ctx, retryDelay)
	}
	return nil
}

func (l *Log) sendRecoveryRequest(ctx context.Context, idempotencyKey string) error {
	if err := l.applyPending(ctx); err != nil {
		return err
	}
	roster, self := l.handheld.GetRoster(), l.handheld.GetContact()
	posts := slices.DeleteFunc(roster.GetAudience(self.ID), func(id mesh.NodeID) bool { return !roster.GetContact(id).IsCommandPost })
	if len(posts) == 0 || self.IsCommandPost || self.IsRevoked || self.ID.IsCamera() {
		return nil
	}
	isAssignee := func(address string) bool { return isAddressOf(roster, address, self.ID) }
	var ids, laterIDs []string
	for _, found := range l.filterEntries(func(e *entry) bool {
		return e.isOpen() && (e.kind == KindMayday || !e.hasEndState && slices.ContainsFunc(e.assignees, isAssignee))
	}) {
		ids, laterIDs = append(ids, strings.TrimPrefix(found.id, referencePrefix)), append(laterIDs, found.keys...)
	}
	ids = append(ids, laterIDs...)
	body, _ := json.Marshal(ids[:min(len(ids), maxRecoveryIDCount)]) // strings always encode
	_, err := l.handheld.SendMessage(ctx, message.Request{Content: message.Content{ContentType: contentTypeRecovery, Body: body}, Recipients: posts, IdempotencyKey: idempotencyKey})
	if errors.Is(err, message.ErrKeyConflict) { // an attempt that timed out has the key
		return nil
	}
	return err
}

// isAddressOf reports whether address names a person of handheld, or its team.
func isAddressOf(roster *roster.Roster, address string, handheld mesh.NodeID) bool {
	_, id := splitAddress(address)
	return id == handheld || newAddressMatcher(roster.GetContact(handheld))(address)
}

// applyRecoveryRequest replaces an unanswered request of the same handheld.
func (t *transaction) applyRecoveryRequest(cause input, messageIDs []string) {
	if !t.self.IsCommandPost {
		return
	}
	added := dueRecovery{cause.ID.String(), cause.ID.Sender.ID, messageIDs}
	t.log.updateSummary(func(s *summary) {
		s.DueRecoveries = append(slices.DeleteFunc(slices.Clone(s.DueRecoveries), func(due dueRecovery) bool { return due.Handheld == added.Handheld }), added)
	})
}

// answerRecoveries answers the first of summary.DueRecoveries. A failed one moves to the end.
func (l *Log) answerRecoveries(ctx context.Context) (err error) {
	deadline := time.Now().Add(maxRecoveryPassDuration)
	for _, due := range l.summary.DueRecoveries[:min(len(l.summary.DueRecoveries), maxRecoveriesPerPass)] {
		remaining := l.summary.DueRecoveries[1:]
		if answerErr := l.beginTransaction(ctx).answerRecovery(due); answerErr != nil && !errors.Is(answerErr, message.ErrRecipientRevoked) && !errors.Is(answerErr, message.ErrRevoked) {
			remaining, err = append(slices.Clip(remaining), due), fmt.Errorf("answer the recovery request of %s: %w", due.Handheld, answerErr)
		}
		l.updateSummary(func(s *summary) { s.DueRecoveries = remaining })
		l.requestSummaryWrite()
		if err != nil || time.Now().After(deadline) {
			return err
		}
	}
	return nil
}

func (t *transaction) answerRecovery(due dueRecovery) error {
	entries := t.log.filterEntries(func(e *entry) bool {
		return e.isOpen() && (e.kind == KindMayday || e.assigneeAddress != "" && isAddressOf(t.roster, e.assigneeAddress, due.Handheld))
	})
	isNamed := map[string]bool{}
	for _, id := range due.MessageIDs {
		if found := t.findEntry(id); found != nil {
			entries, isNamed[found.id] = getUnion(entries, []*entry{found}), true
		}
	}
	slices.SortFunc(entries, func(a, b *entry) int { return compareByChange(b, a) })
	// The ends go first, so that a person's next mayday does not join an ended one.
	var cancellations, ended, open []*Incident
	var responses []client.Response
	for _, record := range t.getPrefetchedIncidents(entries) {
		if record.Kind == KindReference || record.Kind == KindMarker {
			continue
		}
		part := t.getRepeatedPart(record)
		isPublic := part != nil && part.IsAllHands && record.IsOpen()
		if isPublic {
			open = append(open, part)
		}
		if isPublic && !isNamed[record.ID] {
			t.addRecoveredHandheld(record.ID, part, due.Handheld)
		}
		if reference := t.getIncident(referencePrefix + getMaydayKey(record.Address)); reference != nil && record.Kind == KindMayday && (isPublic || isNamed[record.ID]) {
			cancellations = append(cancellations, reference)
		}
		if isNamed[record.ID] && record.IsOpen() {
			open = append(open, record.selectCopyStatus())
		} else if isNamed[record.ID] {
			ended = append(ended, record.selectCopyStatus())
		}
		if record.hasUnclosedAssignment() && isAddressOf(t.roster, record.AssigneeAddress, due.Handheld) {
			responses = append(responses, t.buildRecoveryResponses(record)...)
		}
	}
	t.addOmittedHandheld(due.Handheld)
	snapshots, snapshotErr := encodeSnapshots(slices.Concat(cancellations, ended, open))
	assignments, assignmentErr := encodeCompressed(responses, func(all []client.Response) (first, second []client.Response) {
		if len(all) == 1 { // see maxAssigneeTextBytes
			return nil, nil
		}
		return all[:len(all)/2], all[len(all)/2:]
	})
	err := errors.Join(snapshotErr, assignmentErr, t.err)
	for index, body := range slices.Concat(snapshots, assignments) {
		request := message.Request{Content: message.Content{ContentType: contentTypeSnapshot, Body: body}, Recipients: []mesh.NodeID{due.Handheld}}
		if index >= len(snapshots) {
			request.ContentType = contentTypeAssignments
		}
		if err == nil {
			err = t.sendAutomatic(request, fmt.Sprintf("recovery/%s/%.8x", due.RequestID, sha256.Sum256(body)))
		}
	}
	return err
}

// buildRecoveryResponses returns a copy of the deciding action of record. The responsible post adds an update, since
// only its messages may replace a position or carry a private text.
func (t *transaction) buildRecoveryResponses(record *Incident) []client.Response {
	record = record.clone()
	record.State = cmp.Or(record.getAnnouncedEndState(), record.State)
	copied, named := record.buildActionCopy(record.AssigneeAddress)
	copied.Subject = named.getSharedSubject()
	responses := []client.Response{completeResponse(t.roster, []*Incident{named}, copied)}
	if t.isResponsible(record) && !t.needsLaterRoster(record) {
		update := record.buildUpdate()
		update.Subject = record.getSharedSubject()
		if record.State == StateActive {
			update.Subject = record.getAssigneeSubject()
		}
		responses = append(responses, completeResponse(t.roster, []*Incident{record}, update))
	}
	return responses
}

// restrictRecoveryUpdate returns update without what is older than the briefing of its assignment, since a restored
// post may have sent it. It returns false if update lacks the latest message of that briefing.
func (i *Incident) restrictRecoveryUpdate(update client.Response, told *Briefing) (_ client.Response, isCurrent bool) {
	index := slices.IndexFunc(i.Actions, func(taken Action) bool { return taken.MessageID == update.ActionID && taken.Briefing != nil })
	if index < 0 || told == nil {
		return update, true
	}
	known := i.Actions[index].Briefing
	if len(known.MessageIDs) > 0 && !slices.Contains(told.MessageIDs, getLast(known.MessageIDs)) {
		return update, false
	}
	order, isComparable := compareTrackedReports(told.TrackedReportIDs, known.TrackedReportIDs)
	if !isComparable {
		order = told.TrackedAt.Compare(known.TrackedAt)
	}
	update.IsSubjectOnly = order < 0 && getLast(told.MessageIDs) == getLast(known.MessageIDs)
	return update, true
}

func (t *transaction) applyAssignments(cause input) error {
	responses, err := decodeCompressed[client.Response](cause.Body)
	if err != nil {
		return err
	}
	for _, response := range responses {
		t.applyResponse(cause, response)
	}
	return nil
}
