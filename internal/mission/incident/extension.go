package incident

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/service"
)

// dueExtension is an incident that has fold.Detail.UnnamedIDs.
type dueExtension struct {
	record *fold.Incident
	dueAt  time.Time
}

// extensionTable holds the due extensions of a command post by incident ID.
type extensionTable map[string]dueExtension

// watch lets the post that has sent the deciding action extend it at once, and any other after standbyDelay.
func (t extensionTable) watch(record *fold.Incident, view fold.Viewpoint, isChanged bool) {
	previous, isWatched := t[record.ID]
	switch {
	case record.UnnamedIDs == nil:
		delete(t, record.ID)
	case isChanged && getLast(event.ParseIDs(record.GetDecidingAction().MessageID)).Sender.ID == view.Self:
		t[record.ID] = dueExtension{record, time.Now()}
	case isWatched:
		t[record.ID] = dueExtension{record, previous.dueAt}
	default:
		t[record.ID] = dueExtension{record, time.Now().Add(standbyDelay)}
	}
}

// extendActions sends the due extensions for at most writeDelay. Each makes its own condition false.
func (l *Log) extendActions(ctx context.Context) (err error) {
	if l.handheld.GetContact().IsRevoked {
		clear(l.extensions)
	}
	startedAt := time.Now()
	for _, id := range slices.Sorted(maps.Keys(l.extensions)) {
		due := l.extensions[id]
		mayAct := l.status.CatchUp.MayActOn(getLast(event.ParseIDs(due.record.GetDecidingAction().MessageID)))
		if !mayAct || due.dueAt.After(startedAt) || time.Since(startedAt) > writeDelay {
			continue
		}
		sendErr := l.sendExtension(ctx, due.record)
		if err = errors.Join(err, sendErr); sendErr == nil {
			delete(l.extensions, id)
		}
	}
	return err
}

// sendExtension gives the readers of the unnamed roots of record the header of its deciding action, without its answer.
func (l *Log) sendExtension(ctx context.Context, record *fold.Incident) error {
	deciding := record.GetDecidingAction()
	// One root of the action links the two events for a handheld that gets the action later.
	names := appendDistinct(slices.Clone(record.UnnamedIDs), event.ParseIDs(deciding.MessageIDs[:min(1, len(deciding.MessageIDs))]...)...)
	extension := client.Response{
		ActionID: deciding.MessageID, Sequence: deciding.Sequence, Status: deciding.Status, Verdict: deciding.Verdict, Subject: record.FormatSubject(record.GetSharedText()),
		Assignee: deciding.Assignee, AssigneeAddress: deciding.AssigneeAddress, MessageIDs: event.FormatIDs(names), TeamChangeCount: record.TeamChangeCount,
	}
	request := addressResponse(l.handheld.GetRoster(), l.viewpoint.Self, []*fold.Incident{record}, deciding.AssigneeAddress)
	request.ContentType, request.Urgent = event.ContentTypeUpdate, record.Kind != fold.KindSurvivor
	request.IdempotencyKey = fmt.Sprintf("%sextension/%.16x", service.AutomaticKeyPrefix, sha256.Sum256(fmt.Append(nil, deciding.MessageID, names)))
	request.Body, _ = json.Marshal(extension) // it has only texts and integers
	if err := l.sendAutomatic(ctx, request, replica.Options{ActionID: getLast(event.ParseIDs(deciding.MessageID)), ActionSentAt: deciding.SentAt}); err != nil {
		return fmt.Errorf("send the status of incident %s: %w", record.ID, err)
	}
	return nil
}
