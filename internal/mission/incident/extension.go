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
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// dueExtension is an incident that has fold.Detail.UnnamedIDs.
type dueExtension struct {
	record *fold.Incident
	dueAt  time.Time
}

// maxStandbyDelay bounds the wait for a post that keeps extending other actions.
const maxStandbyDelay = 5 * time.Minute

// extensionTable holds the due extensions of a command post.
type extensionTable struct {
	byID map[string]dueExtension // by incident ID
	// extendedAt holds, for each other post, when one of its actions last ceased to need this post's extension.
	extendedAt map[mesh.NodeID]time.Time
}

func newExtensionTable() extensionTable {
	return extensionTable{map[string]dueExtension{}, map[mesh.NodeID]time.Time{}}
}

func getDecidingID(record *fold.Incident) message.ID {
	return getLast(event.ParseIDs(record.GetDecidingAction().MessageID))
}

// watch lets the post that has sent the deciding action extend it at once, and any other after standbyDelay.
func (t extensionTable) watch(record *fold.Incident, view fold.Viewpoint, isChanged bool) {
	previous, isWatched := t.byID[record.ID]
	switch {
	case record.UnnamedIDs == nil:
		if delete(t.byID, record.ID); isWatched && getDecidingID(record).Sender.ID != view.Self {
			t.extendedAt[getDecidingID(record).Sender.ID] = time.Now()
		}
	case isChanged && getDecidingID(record).Sender.ID == view.Self:
		t.byID[record.ID] = dueExtension{record, time.Now()}
	case isWatched:
		t.byID[record.ID] = dueExtension{record, previous.dueAt}
	default:
		t.byID[record.ID] = dueExtension{record, time.Now().Add(standbyDelay)}
	}
}

// isDue leaves an extension to the acting post while that works through its backlog.
func (t extensionTable) isDue(due dueExtension, now time.Time) bool {
	isActing := now.Sub(t.extendedAt[getDecidingID(due.record).Sender.ID]) < standbyDelay
	return !due.dueAt.After(now) && (!isActing || now.Sub(due.dueAt) > maxStandbyDelay)
}

// extendActions sends the due extensions for at most writeDelay. Each makes its own condition false.
func (l *Log) extendActions(ctx context.Context) (err error) {
	if l.handheld.GetContact().IsRevoked {
		clear(l.extensions.byID)
	}
	startedAt := time.Now()
	for _, id := range slices.Sorted(maps.Keys(l.extensions.byID)) {
		due := l.extensions.byID[id]
		mayAct := l.status.CatchUp.MayActOn(getDecidingID(due.record))
		if !mayAct || !l.extensions.isDue(due, startedAt) || time.Since(startedAt) > writeDelay {
			continue
		}
		sendErr := l.sendExtension(ctx, due.record)
		if err = errors.Join(err, sendErr); sendErr == nil {
			delete(l.extensions.byID, id)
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
	if err := l.sendAutomatic(ctx, request, replica.Options{ActionID: getDecidingID(record), ActionSentAt: deciding.SentAt}); err != nil {
		return fmt.Errorf("send the status of incident %s: %w", record.ID, err)
	}
	return nil
}
