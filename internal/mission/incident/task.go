package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	maxOperatorRunes = 40
	// These keep a marker's copy, with an outline and escapes, within one message.
	maxCopiedNameRunes, maxCopiedRemarksRunes = 200, 4000
)

// taskTable holds the steps of all tasks. People cause them, so they fit in memory.
type taskTable struct {
	steps map[string][]fold.TaskStep // by TaskID
	// isFollowUpDue is set if an assignee's copy of a marker may be outdated. It belongs to the goroutine of Run.
	isFollowUpDue bool
	// isRepeatDue is set, by that goroutine, if an own answer may be overruled; see repeatOverruledAnswers.
	isRepeatDue bool
	// The next fields belong to that goroutine too; see checkTaskAssignees.
	checkedRoster      *roster.Roster
	hasUnfinishedTasks bool
	revokedAssignees   []string
	// sendMutex makes each change of a task or a sector see the previous one.
	sendMutex sync.Mutex
}

// addStep reports whether step was absent.
func (t *taskTable) addStep(step fold.TaskStep) bool {
	if slices.ContainsFunc(t.steps[step.TaskID], func(other fold.TaskStep) bool { return other.MessageID == step.MessageID }) {
		return false
	}
	t.steps[step.TaskID], t.isFollowUpDue, t.checkedRoster = append(t.steps[step.TaskID], step), true, nil
	return true
}

// storeTaskSteps needs the mutex. changed holds the incidents that the refold has changed.
func (r *refold) storeTaskSteps(changed []*fold.Incident) {
	for _, step := range fold.ListTaskSteps(r.viewpoint.Roster, slices.Collect(maps.Values(r.events))) {
		if r.tasks.addStep(step) {
			encoded, _ := json.Marshal(step) // the fold admits only valid positions and times
			r.put(taskPrefix+step.MessageID, encoded)
			r.index.changeCount++
			r.tasks.isRepeatDue = r.tasks.isRepeatDue || r.viewpoint.IsOwn(step.SenderID)
		}
	}
	r.tasks.isFollowUpDue = r.tasks.isFollowUpDue || len(r.tasks.steps) > 0 && slices.ContainsFunc(changed, (*fold.Incident).IsMarker)
}

// loadTaskSteps derives a damaged record from its event again.
func (l *Log) loadTaskSteps(ctx context.Context) error {
	r := l.beginRefold(ctx)
	err := l.handheld.VisitRecords(ctx, taskPrefix, func(stored service.Record) error {
		var step fold.TaskStep
		if json.Unmarshal(stored.Value, &step) != nil {
			r.request(event.ParseIDs(strings.TrimPrefix(stored.Key, taskPrefix))...)
			return checkReadable(stored)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.tasks.addStep(step)
		return nil
	})
	if err == nil && r.pendingIDs != nil {
		err = r.run()
	}
	l.tasks.isRepeatDue = len(l.tasks.steps) > 0
	return err
}

func (l *Log) listMarkerTasks() (tasks []*fold.Task) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(l.tasks.steps)) {
		if task := fold.FoldMarkerTask(l.tasks.steps[id]); task != nil {
			task.AssigneeAddress = l.handheld.GetRoster().ResolveAddress(task.AssigneeAddress)
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// ListTaskSteps returns the steps of one task, also of one that ListTasks no longer has.
func (l *Log) ListTaskSteps(taskID string) []fold.TaskStep {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Clone(l.tasks.steps[taskID])
}

// ListTasks returns, newest first, every task of a marker or a sector and the assignments of the other open incidents.
// If person is not nil, it returns only those that are assigned to that person of this handheld.
func (l *Log) ListTasks(ctx context.Context, person *roster.Contact) ([]*fold.Task, error) {
	reader, isSelected := "", func(string) bool { return true }
	if person != nil {
		reader, isSelected = person.Phone, newAddressMatcher(l.handheld.GetRoster(), *person)
	}
	return l.listTasks(ctx, isSelected, reader, func(e *entry) bool { return e.isVisibleTo(reader) })
}

// listTasks returns the tasks whose assignees' addresses isSelected accepts, with the texts that reader may see.
func (l *Log) listTasks(ctx context.Context, isSelected func(string) bool, reader string, isVisible func(*entry) bool) ([]*fold.Task, error) {
	var assigned []*entry
	l.visitResidentEntries(func(e *entry) {
		if e.isAssigned && e.isOpen() && isVisible(e) && isSelected(e.assigneeAddress) {
			assigned = append(assigned, e)
		}
	})
	records, err := l.readEntries(ctx, assigned)
	tasks := append([]*fold.Task{}, slices.DeleteFunc(l.listMarkerTasks(), func(task *fold.Task) bool { return !isSelected(task.AssigneeAddress) })...)
	for _, record := range records {
		if record.Assignee != "" && record.Actions != nil {
			task := fold.FoldIncidentTask(restrictToReader(record, reader), l.ListTaskSteps)
			task.AssigneeAddress = l.handheld.GetRoster().ResolveAddress(task.AssigneeAddress)
			tasks = append(tasks, task)
		}
	}
	slices.SortFunc(tasks, func(a, b *fold.Task) int {
		return cmp.Or(b.Steps[0].SentAt.Compare(a.Steps[0].SentAt), cmp.Compare(b.ID, a.ID), cmp.Compare(a.IncidentID, b.IncidentID))
	})
	return tasks, err
}

func validateOperator(operator string) error {
	if count := utf8.RuneCountInString(operator); count > maxOperatorRunes {
		return fmt.Errorf("%w: operator has %d characters, and the limit is %d", message.ErrInvalidRequest, count, maxOperatorRunes)
	}
	return nil
}

// addressGroups returns a request for this handheld, the command posts and addresses.
func (l *Log) addressGroups(addresses ...string) message.Request {
	return addressScopes(l.handheld.GetRoster(), l.handheld.GetContact().ID, append([]string{client.AddressCommandPost}, addresses...))
}

// sendTaskChange gives every step of a task the same audience, so that whoever has the assignment also gets its end.
func (l *Log) sendTaskChange(ctx context.Context, phone, assigneeAddress string, change fold.TaskChange) (message.ID, error) {
	request := l.addressGroups(assigneeAddress)
	request.ContentType, request.Urgent, request.SenderPhone = event.ContentTypeTask, true, phone
	request.Body, _ = json.Marshal(change) // every number was decoded from JSON
	sent, err := l.handheld.SendEvent(ctx, request, replica.Options{})
	return sent.ID, err
}

func shortenText(text string, maxRunes int) string {
	if runes := []rune(text); len(runes) > maxRunes {
		return string(runes[:maxRunes]) + " [shortened; the command post has the whole text]"
	}
	return text
}

// copyMarker leaves out the fields of a CASEVAC request, which its remarks repeat.
func copyMarker(record *fold.Incident) *client.Marker {
	marker := record.GetMarker()
	return &client.Marker{
		UID: strings.TrimPrefix(record.ID, fold.MarkerPrefix), Deleted: marker.Deleted, Version: marker.Version, Position: marker.Position, Outline: marker.Outline,
		Name: shortenText(marker.Name, maxCopiedNameRunes), Remarks: shortenText(marker.Remarks, maxCopiedRemarksRunes),
	}
}

// TaskRequest is the body of POST /v1/console/tasks.
type TaskRequest struct {
	Incident string `json:"incident"` // a marker or a sector
	Assignee string `json:"assignee"`
	Text     string `json:"text"`
	Operator string `json:"operator"`
	// IdempotencyKey, if set, makes a repeated request return its task, also once that has ended.
	IdempotencyKey string `json:"-"`
}

// AssignTask gives a marker or a sector a further assignee. A repeated request returns the task that is not yet done.
func (l *Log) AssignTask(ctx context.Context, request TaskRequest) (*fold.Task, error) {
	assigned, err := resolveAssignee(l.handheld.GetRoster(), request.Assignee)
	if err = cmp.Or(err, validateOperator(request.Operator)); err != nil {
		return nil, err
	}
	if request.Assignee == "" || len(request.Text) > maxAnswerBytes {
		return nil, fmt.Errorf("%w: a task needs an assignee, and a text of at most %d bytes", message.ErrInvalidRequest, maxAnswerBytes)
	}
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	if err := l.awaitSentTasks(ctx); err != nil {
		return nil, err
	}
	tasks, digest := l.listMarkerTasks(), digestRequest(request.IdempotencyKey, request)
	if index := slices.IndexFunc(tasks, func(task *fold.Task) bool { return task.HasRequest(digest) }); index >= 0 {
		return tasks[index], nil
	}
	record, err := l.getFoldedIncident(ctx, request.Incident)
	switch {
	case err != nil:
		return nil, err
	case !record.IsMarker():
		return nil, fmt.Errorf("%w: a %s is assigned with a response", message.ErrInvalidRequest, record.Kind)
	case record.State != fold.StateActive:
		return nil, fmt.Errorf("%w: it is deleted", ErrChanged)
	}
	for _, task := range tasks {
		if task.IncidentID == record.ID && task.AssigneeAddress == assigned.address && task.IsOpen() && task.State != fold.TaskDone {
			if task.Text != request.Text {
				return nil, assignedError(assigned.name + " already has it; release that task first, or send the text as a message")
			}
			return task, nil
		}
	}
	id, err := l.sendTaskChange(ctx, "", assigned.address, fold.TaskChange{
		State: fold.TaskAssigned, Operator: request.Operator, Assignee: assigned.name, AssigneeAddress: assigned.address, Text: request.Text, Marker: copyMarker(record),
		RequestDigest: digest,
	})
	if err != nil {
		return nil, err
	}
	return l.getCurrentTask(ctx, nil, id.String())
}

func (l *Log) getCurrentTask(ctx context.Context, person *roster.Contact, id string) (*fold.Task, error) {
	if err := l.applyPending(ctx); err != nil {
		return nil, err
	}
	tasks, err := l.ListTasks(ctx, person)
	if index := slices.IndexFunc(tasks, func(task *fold.Task) bool { return slices.Contains(task.ActionIDs, id) }); index >= 0 && err == nil {
		return tasks[index], nil
	}
	return nil, cmp.Or(err, fmt.Errorf("task %q %w: it may have ended, or gone to somebody else", id, service.ErrNotFound))
}

// TaskAnswer is the body of a request that changes a task.
type TaskAnswer struct {
	State    fold.TaskState `json:"state"`
	Operator string         `json:"operator"`
	// IdempotencyKey, if set, keeps a repeated request from replacing a later answer.
	IdempotencyKey string `json:"-"`
}

// AnswerTask sends the answer of person to its own task id. With a nil person, it acts as the command post, which may
// record an answer that it has heard otherwise, and release a marker's task. An answer that would change nothing is not sent.
func (l *Log) AnswerTask(ctx context.Context, person *roster.Contact, id string, answer TaskAnswer) (*fold.Task, error) {
	isRelease := answer.State == fold.TaskReleased && person == nil
	if !isRelease && !slices.Contains(fold.ProgressStates, answer.State) {
		return nil, fmt.Errorf("%w: state is %q, expected one of %v", message.ErrInvalidRequest, answer.State, fold.ProgressStates)
	}
	if err := validateOperator(answer.Operator); err != nil {
		return nil, err
	}
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	if err := l.awaitSentTasks(ctx); err != nil {
		return nil, err
	}
	task, err := l.getCurrentTask(ctx, person, id)
	digest := digestRequest(answer.IdempotencyKey, answer)
	switch {
	case err != nil:
		return nil, err
	case task.HasRequest(digest):
		return task, nil
	case isRelease && task.Marker == nil:
		return nil, fmt.Errorf("%w: the assignee of a %s is released with a response", message.ErrInvalidRequest, task.Kind)
	case isRelease && task.IsReleased, task.State == answer.State && !task.IsOutdated && l.isCurrent(getLast(task.Steps)):
		return task, nil
	case !isRelease && !task.IsOpen():
		return nil, fmt.Errorf("%w: the task has ended", ErrChanged)
	}
	change := fold.TaskChange{TaskID: getLast(task.ActionIDs), State: answer.State, Sequence: task.GetNextSequence(), Operator: answer.Operator, Basis: task.Basis, RequestDigest: digest}
	if _, err := l.sendTaskChange(ctx, cmp.Or(person, &roster.Contact{}).Phone, task.AssigneeAddress, change); err != nil {
		return nil, err
	}
	return l.getCurrentTask(ctx, person, change.TaskID)
}

// isLaterEdit ignores a version that changes nothing, as TAK sends one every minute.
func isLaterEdit(marker *client.Marker, copied client.Marker) bool {
	isLater := marker.Version > copied.Version
	copied.Version = marker.Version
	return isLater && !reflect.DeepEqual(*marker, copied)
}

// followTasks sends the assignees of a marker its later versions. Every command post does, so none has to outlast a task.
func (l *Log) followTasks(ctx context.Context) (err error) {
	self := l.handheld.GetContact()
	var isPostponed bool
	var restoredIDs []string
	if l.tasks.isFollowUpDue && self.IsCommandPost && !self.IsRevoked {
		for _, task := range slices.DeleteFunc(l.listMarkerTasks(), func(task *fold.Task) bool { return task.IsReleased }) {
			if !l.status.CatchUp.MayActOn(event.ParseIDs(task.ID)[0]) {
				isPostponed = true
				continue
			}
			record, taskErr := l.GetIncident(ctx, "", task.IncidentID)
			if taskErr == nil && isLaterEdit(copyMarker(record), *task.Marker) {
				_, taskErr = l.sendTaskChange(ctx, "", task.AssigneeAddress, fold.TaskChange{TaskID: task.ID, State: fold.TaskUpdated, Marker: copyMarker(record)})
			}
			if errors.Is(taskErr, service.ErrNotFound) && !slices.Contains(restoredIDs, task.IncidentID) {
				taskErr, restoredIDs = l.restoreLostMarker(ctx, task), append(restoredIDs, task.IncidentID)
			}
			if !errors.Is(taskErr, service.ErrNotFound) {
				err = cmp.Or(err, taskErr)
			}
		}
	}
	l.tasks.isFollowUpDue = err != nil || isPostponed
	return err
}
