package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/realtime"
)

// A command post that lacks the mission's past asks all hands. Each handheld answers with its own part of the
// open incidents, and with that of the authors who cannot answer, so no other post need survive. Another
// command post answers with all that it has.
const (
	contentTypeCatchUp = client.ContentTypeInternalPrefix + "catch-up"
	// revokedRequestPrefix and a handheld's ID form the body of a request for only that handheld's incidents.
	revokedRequestPrefix = "revoked "

	// snapshotInterval paces a large answer, so that it does not queue ahead of the handheld's other messages.
	snapshotInterval = 100 * time.Millisecond
	// sharedAnswerCount is about the number of handhelds that answer for another author's markers and texts to all hands.
	sharedAnswerCount = 32
)

// RequestCatchUp asks every handheld for the open incidents. A repeated idempotencyKey asks nobody again.
func (l *Log) RequestCatchUp(ctx context.Context, idempotencyKey string) error {
	request := newCatchUpRequest(idempotencyKey)
	_, err := l.handheld.SendMessage(ctx, request)
	if errors.Is(err, message.ErrInvalidRequest) { // there is no other handheld, but askCameras needs the request
		request.Channel, request.Recipients = "", []mesh.NodeID{l.handheld.GetContact().ID}
		_, err = l.handheld.SendMessage(ctx, request)
	}
	return err
}

func newCatchUpRequest(idempotencyKey string) message.Request {
	return message.Request{Content: message.Content{Channel: message.AllHands, ContentType: contentTypeCatchUp, Body: []byte("open")}, IdempotencyKey: idempotencyKey}
}

// RequestFirstCatchUp is RequestCatchUp once for each disk. It retries until ctx ends, and never fails.
func (l *Log) RequestFirstCatchUp(ctx context.Context) error {
	for ctx.Err() == nil && l.RequestCatchUp(ctx, "incident/first-catch-up") != nil {
		realtime.Sleep(ctx, retryDelay)
	}
	return nil
}

func (t *transaction) applyCatchUpRequest(cause input) error {
	if !t.isFromCommandPost(cause) {
		return errors.New("a catch-up request needs a command post as its sender")
	}
	revoked, isPartial := strings.CutPrefix(string(cause.Body), revokedRequestPrefix)
	t.log.updateSummary(func(s *summary) {
		switch {
		case cause.ID.Sender.ID != t.self.ID && isPartial:
			s.CatchUpIDs = getUnion(s.CatchUpIDs, []string{fmt.Sprintf("%s %.20s", cause.ID, revoked)})
		case cause.ID.Sender.ID != t.self.ID:
			s.CatchUpIDs = getUnion(s.CatchUpIDs, []string{cause.ID.String()})
		case string(cause.Body) != cameraRequestBody && !isPartial:
			s.CatchUpSequence, s.HasLostMessages, s.lostRecordCount = cause.ID.Sequence, false, 0 // the answers replace what is lost
			s.AskedIDs, t.log.askedRoster = nil, nil
			for id := range t.log.isCameraAsked {
				t.log.isCameraAsked[id] = false
			}
		}
	})
	signalChannel(t.log.catchUpWakeups)
	t.log.requestSummaryWrite()
	return nil
}

func (l *Log) finishCatchUp(requestID string) {
	l.updateSummary(func(s *summary) {
		s.CatchUpIDs = slices.DeleteFunc(slices.Clone(s.CatchUpIDs), func(id string) bool { return id == requestID })
	})
	signalChannel(l.catchUpWakeups)
	l.requestSummaryWrite()
}

func (l *Log) requestSummaryWrite() { l.unwrittenCount += inboxPageLength }

// answerCatchUps answers one request at a time. After a restart it begins an unfinished answer again.
func (l *Log) answerCatchUps(ctx context.Context) {
	for answeredID := ""; ctx.Err() == nil; {
		l.mutex.RLock()
		requestIDs := l.summary.CatchUpIDs
		l.mutex.RUnlock()
		if len(requestIDs) == 0 || requestIDs[0] == answeredID {
			select {
			case <-l.catchUpWakeups:
			case <-ctx.Done():
			}
			continue
		}
		err := l.answerCatchUp(ctx, requestIDs[0])
		if err != nil && !errors.Is(err, message.ErrRecipientRevoked) && !errors.Is(err, message.ErrRevoked) {
			realtime.Sleep(ctx, retryDelay)
			continue
		}
		answeredID = requestIDs[0]
		select {
		case l.answeredCatchUps <- answeredID:
		case <-ctx.Done():
		}
	}
}

// answerCatchUp takes one of summary.CatchUpIDs. The cancellations go first, so that a restored post does
// not take a person's next mayday for a part of a cancelled one.
func (l *Log) answerCatchUp(ctx context.Context, request string) error {
	idText, revokedText, isPartial := strings.Cut(request, " ")
	requestID, _ := message.ParseID(idText)     // applyCatchUpRequest formatted it
	revoked, _ := mesh.ParseNodeID(revokedText) // an invalid ID names no author
	roster, self, post := l.handheld.GetRoster(), l.handheld.GetContact(), requestID.Sender.ID
	entries := l.filterEntries(func(e *entry) bool {
		isAuthorAbsent := e.author == post || roster.GetContact(e.author).IsRevoked || isPartial
		switch {
		case isPartial && !e.hasAuthor(revoked):
			return false
		case e.kind == KindReference:
			return e.hasCancellations() && (e.isOwn || self.IsCommandPost)
		}
		return e.isOpen() && (e.isOwn || self.IsCommandPost || isAuthorAbsent)
	})
	getOrder := func(e *entry) int {
		return slices.Index([]bool{e.kind == KindReference, e.kind == KindMayday, true}, true)
	}
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Or(getOrder(a)-getOrder(b), compareByChange(b, a)) })
	digest := fnv.New32a()
	digest.Write(fmt.Append(nil, idText, self.ID))
	isSelected := int(digest.Sum32()>>1)%max(1, len(roster.Contacts)) < sharedAnswerCount
	for chunk := range slices.Chunk(entries, readChunkLength) {
		records, err := l.readEntries(ctx, chunk)
		if err == nil {
			err = l.sendSnapshot(ctx, post, slices.DeleteFunc(records, func(record *Incident) bool {
				isAllHands, isForeign := record.IsAllHands || record.Channel == message.AllHands, record.SenderID != self.ID && !self.IsCommandPost
				isLeftToOthers := isForeign && isAllHands && (record.Kind == KindMarker || record.Kind == KindMessage) && !isSelected
				// A recipient cannot tell whether another text also went to the command posts.
				return isLeftToOthers || isForeign && record.Kind == KindMessage && !isAllHands || record.Kind != KindReference && !record.admitsPost(roster, post)
			}))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendSnapshot sends records in as many messages as they need, and waits while the outbox is full.
func (l *Log) sendSnapshot(ctx context.Context, post mesh.NodeID, records []*Incident) error {
	bodies, err := encodeSnapshots(records)
	for delay := snapshotInterval; err == nil && len(bodies) > 0 && realtime.Sleep(ctx, delay); {
		_, err = l.handheld.SendMessage(ctx, message.Request{Content: message.Content{ContentType: contentTypeSnapshot, Body: bodies[0]}, Recipients: []mesh.NodeID{post}})
		if errors.Is(err, message.ErrOutboxFull) {
			delay, err = retryDelay, nil
		} else {
			delay, bodies = snapshotInterval, bodies[1:]
		}
	}
	return cmp.Or(err, ctx.Err())
}

// askNewMembers repeats the latest catch-up request to the handhelds that this command post did not know at the
// time. If a handheld is revoked before it has answered, the others are asked for its incidents.
func (l *Log) askNewMembers(ctx context.Context) error {
	t := l.beginTransaction(ctx)
	if l.summary.CatchUpSequence == 0 || l.askedRoster == t.roster {
		return nil
	}
	page, _, err := l.handheld.ListAllMessages(ctx, message.ID{Sender: mesh.Peer{ID: t.self.ID}, Sequence: l.summary.CatchUpSequence + 1}.String(), 1)
	request := getLast(page)
	if err != nil {
		return fmt.Errorf("read the catch-up request: %w", err)
	}
	if request.ID.Sequence != l.summary.CatchUpSequence { // the outbox has deleted it
		l.askedRoster = t.roster
		return nil
	}
	name := fmt.Sprint("catch-up/", request.ID.Sequence)
	for recipients := range slices.Chunk(listOtherMembers(t.roster, slices.Concat(request.Audience, l.summary.AskedIDs, []mesh.NodeID{t.self.ID})), maxRecipientCount) {
		repeated := message.Request{Content: message.Content{ContentType: contentTypeCatchUp, Body: []byte(cameraRequestBody)}, Recipients: recipients}
		if err := t.sendAutomatic(repeated, name); err != nil && !errors.Is(err, message.ErrRevoked) {
			return fmt.Errorf("ask %v for their open incidents: %w", recipients, err)
		}
		l.updateSummary(func(s *summary) { s.AskedIDs = slices.Concat(s.AskedIDs, recipients) })
		l.requestSummaryWrite()
	}
	for _, id := range slices.Concat(request.Undelivered, request.Revoked) {
		if !t.roster.GetContact(id).IsRevoked || len(t.roster.Contacts) < 2 {
			continue
		}
		partial := message.Request{Content: message.Content{Channel: message.AllHands, ContentType: contentTypeCatchUp, Body: fmt.Append(nil, revokedRequestPrefix, id)}}
		if err := t.sendAutomatic(partial, fmt.Sprint(name, "/", id)); err != nil && !errors.Is(err, message.ErrRevoked) {
			return fmt.Errorf("ask for the open incidents of %s: %w", id, err)
		}
	}
	l.askedRoster = t.roster
	return nil
}
