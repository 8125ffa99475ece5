package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// A command post that lacks the mission's past asks all hands. Each handheld answers with its own part of the
// open incidents, and with that of the authors who cannot answer, so no other post need survive. Another
// command post answers with all that it has.
const (
	contentTypeCatchUp = client.ContentTypeInternalPrefix + "catch-up"
	// The body of a request consists of words. A repeated one begins with repeatedRequestWord, and causes no other.
	openRequestWord, repeatedRequestWord = "open", "camera"
	// endedRequestWord also asks for the ended incidents, which a restored post may have as open.
	endedRequestWord = "ended"
	// revokedRequestWord precedes the IDs of handhelds, and asks only for their incidents.
	revokedRequestWord = "revoked"

	// snapshotInterval paces a large answer, so that it does not queue ahead of the handheld's other messages.
	snapshotInterval = 100 * time.Millisecond
	// sharedAnswerCount is about the number of handhelds that answer for another author's markers and texts to all hands.
	sharedAnswerCount = 32
	// Only the handhelds with the lowest IDs have what was sent before an enrollment. The one with the nth lowest
	// therefore also answers with a probability of earlyAnswerCount/n.
	earlyAnswerCount = 4
)

// RequestCatchUp asks every handheld for the open incidents, and for the end of those that this command post
// has. A repeated idempotencyKey asks nobody again.
func (l *Log) RequestCatchUp(ctx context.Context, idempotencyKey string) error {
	return l.sendCatchUpRequest(ctx, idempotencyKey, openRequestWord+" "+endedRequestWord)
}

func (l *Log) sendCatchUpRequest(ctx context.Context, idempotencyKey, body string) error {
	request := newCatchUpRequest(body, nil)
	request.IdempotencyKey = idempotencyKey
	_, err := l.handheld.SendMessage(ctx, request)
	if errors.Is(err, message.ErrInvalidRequest) { // there is no other handheld, but askCameras needs the request
		request.Channel, request.Recipients = "", []mesh.NodeID{l.handheld.GetContact().ID}
		_, err = l.handheld.SendMessage(ctx, request)
	}
	return err
}

// newCatchUpRequest addresses all hands if recipients is nil.
func newCatchUpRequest(body string, recipients []mesh.NodeID) message.Request {
	request := message.Request{Content: message.Content{ContentType: contentTypeCatchUp, Body: []byte(body)}, Recipients: recipients}
	if recipients == nil {
		request.Channel = message.AllHands
	}
	return request
}

func (s *summary) getRepeatedRequestBody() string {
	if s.IsEndedAsked {
		return repeatedRequestWord + " " + endedRequestWord
	}
	return repeatedRequestWord
}

// RequestFirstCatchUp asks for the open incidents once for each disk. It retries until ctx ends, and never fails.
func (l *Log) RequestFirstCatchUp(ctx context.Context) error {
	for ctx.Err() == nil && l.sendCatchUpRequest(ctx, "incident/first-catch-up", openRequestWord) != nil {
		realtime.Sleep(ctx, retryDelay)
	}
	return nil
}

func (t *transaction) applyCatchUpRequest(cause input) error {
	if !t.isFromCommandPost(cause) {
		return errors.New("a catch-up request needs a command post as its sender")
	}
	words := strings.Split(string(cause.Body), " ")
	t.log.updateSummary(func(s *summary) {
		switch {
		case cause.ID.Sender.ID != t.self.ID:
			s.CatchUpIDs = getUnion(s.CatchUpIDs, []string{fmt.Sprintf("%s %.*s", cause.ID, message.MaxAllHandsBodyBytes, cause.Body)})
		case words[0] == openRequestWord:
			s.CatchUpSequence, s.HasLostMessages, s.lostRecordCount = cause.ID.Sequence, false, 0 // the answers replace what is lost
			s.IsEndedAsked, s.AskedIDs, s.AskedRevokedIDs, t.log.askedRoster = slices.Contains(words, endedRequestWord), nil, nil, nil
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

// answerProgress is the state of the answer to one of summary.CatchUpIDs.
type answerProgress struct {
	hasSentIncidents   bool
	sentIncidentIDs    map[string]bool
	sentCoverageIDs    map[string]bool // by coverageMessage.MessageID
	isComplete         bool
	coverageRetryDelay time.Duration
	retryAt            time.Time // zero before the first attempt
}

// scheduleRetry doubles the delay for the footprints, since each attempt reads them from the start.
func (p *answerProgress) scheduleRetry() {
	if p.hasSentIncidents {
		p.coverageRetryDelay = min(max(retryDelay, 2*p.coverageRetryDelay), maxCoverageRetryDelay)
	}
	p.retryAt = time.Now().Add(max(retryDelay, p.coverageRetryDelay))
}

// selectNextRequest makes summary.CatchUpIDs the keys of progressByID, and returns the incomplete one with the earliest retryAt, or "".
func (l *Log) selectNextRequest(progressByID map[string]*answerProgress) (nextID string) {
	l.mutex.RLock()
	requestIDs := l.summary.CatchUpIDs
	l.mutex.RUnlock()
	maps.DeleteFunc(progressByID, func(id string, _ *answerProgress) bool { return !slices.Contains(requestIDs, id) })
	for _, id := range requestIDs {
		if progressByID[id] == nil {
			progressByID[id] = &answerProgress{sentIncidentIDs: map[string]bool{}, sentCoverageIDs: map[string]bool{}}
		}
		if progress := progressByID[id]; !progress.isComplete && (nextID == "" || progress.retryAt.Before(progressByID[nextID].retryAt)) {
			nextID = id
		}
	}
	return nextID
}

// answerCatchUps answers one request at a time. It retries a failed answer without limit, and answers the other
// requests meanwhile. After a restart it begins an unfinished answer again.
func (l *Log) answerCatchUps(ctx context.Context) {
	for progressByID := map[string]*answerProgress{}; ctx.Err() == nil; {
		var due <-chan time.Time
		requestID := l.selectNextRequest(progressByID)
		progress := progressByID[requestID]
		if progress != nil {
			due = time.After(time.Until(progress.retryAt))
		}
		select {
		case <-due:
		case <-l.catchUpWakeups:
			continue
		case <-ctx.Done():
			return
		}
		err := l.answerCatchUp(ctx, requestID, progress)
		if ctx.Err() != nil || err != nil && !errors.Is(err, message.ErrRecipientRevoked) && !errors.Is(err, message.ErrRevoked) {
			progress.scheduleRetry()
			continue
		}
		progress.isComplete = true
		select {
		case l.answeredCatchUps <- requestID:
		case <-ctx.Done():
		}
	}
}

// sendSnapshot sends records in as many messages as they need.
func (l *Log) sendSnapshot(ctx context.Context, post mesh.NodeID, contentType string, records []*Incident) error {
	bodies, err := encodeSnapshots(records)
	if err != nil {
		return err
	}
	return l.sendBodies(ctx, post, contentType, bodies)
}

// sendBodies paces the messages of an answer, and waits while the outbox is full.
func (l *Log) sendBodies(ctx context.Context, post mesh.NodeID, contentType string, bodies [][]byte) (err error) {
	for delay := snapshotInterval; err == nil && len(bodies) > 0 && realtime.Sleep(ctx, delay); {
		_, err = l.handheld.SendMessage(ctx, message.Request{Content: message.Content{ContentType: contentType, Body: bodies[0]}, Recipients: []mesh.NodeID{post}})
		if errors.Is(err, message.ErrOutboxFull) {
			delay, err = retryDelay, nil
		} else {
			delay, bodies = snapshotInterval, bodies[1:]
		}
	}
	return cmp.Or(err, ctx.Err())
}

// completeCatchUp extends the latest catch-up request of this command post after a change of the roster.
func (l *Log) completeCatchUp(ctx context.Context) error {
	t := l.beginTransaction(ctx)
	if l.summary.CatchUpSequence == 0 || l.askedRoster == t.roster {
		return nil
	}
	err := t.askNewMembers()
	revokedIDs := slices.DeleteFunc(t.roster.ListRevoked(), func(id mesh.NodeID) bool { return slices.Contains(l.summary.AskedRevokedIDs, id) })
	if err == nil && len(revokedIDs) > 0 && len(t.roster.Contacts) > 1 {
		if err = t.askForRevoked(revokedIDs, nil); err == nil {
			l.updateSummary(func(s *summary) { s.AskedRevokedIDs = slices.Concat(s.AskedRevokedIDs, revokedIDs) })
			l.requestSummaryWrite()
		}
	}
	if err != nil && !errors.Is(err, message.ErrRevoked) {
		return err
	}
	l.askedRoster = t.roster
	return nil
}

// askNewMembers repeats the latest catch-up request to the handhelds that this command post did not know at the time.
func (t *transaction) askNewMembers() error {
	l := t.log
	page, _, err := l.handheld.ListAllMessages(t.ctx, message.ID{Sender: mesh.Peer{ID: t.self.ID}, Sequence: l.summary.CatchUpSequence + 1}.String(), 1)
	request := getLast(page)
	if err != nil {
		return fmt.Errorf("read the catch-up request: %w", err)
	}
	if request.ID.Sequence != l.summary.CatchUpSequence { // the outbox has deleted it
		return nil
	}
	for recipients := range slices.Chunk(listOtherMembers(t.roster, slices.Concat(request.Audience, l.summary.AskedIDs, []mesh.NodeID{t.self.ID})), maxRecipientCount) {
		err = t.sendAutomatic(newCatchUpRequest(l.summary.getRepeatedRequestBody(), recipients), fmt.Sprint("catch-up/", request.ID.Sequence))
		if err = errors.Join(err, t.askForRevoked(l.summary.AskedRevokedIDs, recipients)); err != nil {
			return fmt.Errorf("ask %v for their open incidents: %w", recipients, err)
		}
		l.updateSummary(func(s *summary) { s.AskedIDs = slices.Concat(s.AskedIDs, recipients) })
		l.requestSummaryWrite()
	}
	return nil
}

// askForRevoked asks recipients, or else all hands, for the open incidents of revoked handhelds. No state of the
// first request shows that such a handheld has answered it, and the others may not yet know of the revocation.
func (t *transaction) askForRevoked(revokedIDs, recipients []mesh.NodeID) error {
	for chunk := range slices.Chunk(revokedIDs, maxRecipientCount) {
		words := []string{revokedRequestWord}
		if t.log.summary.IsEndedAsked {
			words = append(words, endedRequestWord)
		}
		for _, id := range chunk {
			words = append(words, id.String())
		}
		request := newCatchUpRequest(strings.Join(words, " "), recipients)
		if err := t.sendAutomatic(request, fmt.Sprintf("catch-up/%d/%.8x", t.log.summary.CatchUpSequence, sha256.Sum256(request.Body))); err != nil {
			return fmt.Errorf("ask for the open incidents of %v: %w", chunk, err)
		}
	}
	return nil
}
