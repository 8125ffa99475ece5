package fold

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// TaskState is what a TaskStep says.
type TaskState string

// Only a command post's owner sends TaskAssigned, TaskUpdated and TaskReleased.
const (
	TaskAssigned TaskState = "assigned"
	TaskAccepted TaskState = "accepted"
	TaskOnScene  TaskState = "on_scene"
	TaskDone     TaskState = "done"
	TaskUpdated  TaskState = "updated" // brings a later version of the marker
	TaskReleased TaskState = "released"
)

// ProgressStates lists an assignee's answers in their usual order.
var ProgressStates = []TaskState{TaskAccepted, TaskOnScene, TaskDone}

// TaskBasis identifies the work of a task at one time.
type TaskBasis struct {
	// MarkerDigest covers a sector's outline, or another marker's position and remarks.
	MarkerDigest string `json:"marker_digest,omitempty"`
	// These are those of any other incident.
	MessageIDs     []string `json:"message_ids,omitempty"`
	DetectionCount int      `json:"detection_count,omitempty"`
}

// NewMarkerBasis returns the basis of a marker or a sector.
func NewMarkerBasis(marker *client.Marker) TaskBasis {
	work := fmt.Append(nil, marker.Outline)
	if marker.Outline == nil {
		work = fmt.Append(nil, *cmp.Or(marker.Position, &client.Position{}), marker.Remarks)
	}
	return TaskBasis{MarkerDigest: fmt.Sprintf("%.8x", sha256.Sum256(work))}
}

// exceeds reports whether b has work that earlier lacks. A further sighting of the same people is none.
func (b TaskBasis) exceeds(earlier TaskBasis) bool {
	hasFurtherMessage := slices.ContainsFunc(b.MessageIDs, func(id string) bool { return !slices.Contains(earlier.MessageIDs, id) })
	return b.MarkerDigest != earlier.MarkerDigest || hasFurtherMessage && (b.DetectionCount == 0 || b.DetectionCount > earlier.DetectionCount)
}

// TaskChange is the body of an event.KindTask.
type TaskChange struct {
	// TaskID is the message ID of the step TaskAssigned, which itself has none, or of an Action that has an assignee.
	TaskID string    `json:"task_id,omitempty"`
	State  TaskState `json:"state"`
	// Sequence exceeds that of every answer to the task that the author had.
	Sequence        uint32 `json:"sequence,omitempty"`
	Operator        string `json:"operator,omitempty"`
	Assignee        string `json:"assignee,omitempty"`
	AssigneeAddress string `json:"assignee_address,omitempty"`
	Text            string `json:"text,omitempty"`
	// RequestDigest identifies the request that has caused the step, if that had an idempotency key.
	RequestDigest string `json:"request_digest,omitempty"`
	// Basis is what the author of an answer knew of the task's subject.
	Basis TaskBasis `json:"basis,omitzero"`
	// Marker is a copy of the assigned marker or sector, which the assignee may not have.
	Marker *client.Marker `json:"marker,omitempty"`
}

// TaskStep is one event of a task.
type TaskStep struct {
	MessageID string `json:"message_id"`
	Sender
	SentAt time.Time `json:"sent_at"`
	TaskChange
}

// Task is the assignment of one incident to one rescuer or team, with the answers to it.
type Task struct {
	ID              string `json:"id"`
	IncidentID      string `json:"incident_id"`
	Kind            string `json:"kind"` // of the incident
	Title           string `json:"title"`
	Text            string `json:"text,omitempty"` // the command post's instruction
	Assignee        string `json:"assignee"`
	AssigneeAddress string `json:"assignee_address"`
	// Marker is the latest copy of a marker or a sector. It is nil for other kinds, whose assignee gets the incident itself.
	Marker *client.Marker `json:"marker,omitempty"`
	// State is TaskAssigned or one of ProgressStates. A release keeps it.
	State TaskState `json:"state"`
	// IsOutdated is set if the task was reported done before an edit of its marker, a further mayday or a further person.
	IsOutdated bool `json:"outdated,omitempty"`
	// IsReleased is final. A task also ends while its marker is deleted.
	IsReleased bool `json:"released,omitempty"`
	// Steps holds the assignment, the answers with the deciding one last, and then any release.
	Steps []TaskStep `json:"steps"`
	// ActionIDs holds the IDs that an answer may name, of which it should name the last.
	ActionIDs []string  `json:"-"`
	Basis     TaskBasis `json:"-"`
}

// IsOpen reports whether the assignee still has the task, which may be done.
func (t *Task) IsOpen() bool { return !t.IsReleased && (t.Marker == nil || !t.Marker.Deleted) }

// HasRequest reports whether digest is the RequestDigest of a step.
func (t *Task) HasRequest(digest string) bool {
	return digest != "" && slices.ContainsFunc(t.Steps, func(step TaskStep) bool { return step.RequestDigest == digest })
}

// SetBasis sets Basis and IsOutdated.
func (t *Task) SetBasis(basis TaskBasis) {
	t.Basis = basis
	for _, step := range t.Steps {
		if step.State != TaskReleased {
			t.IsOutdated = step.State == TaskDone && basis.exceeds(step.Basis)
		}
	}
}

// GetNextSequence returns the TaskChange.Sequence of a further answer.
func (t *Task) GetNextSequence() uint32 {
	return slices.MaxFunc(t.Steps, func(a, b TaskStep) int { return cmp.Compare(a.Sequence, b.Sequence) }).Sequence + 1
}

// ListTaskSteps returns the valid steps among records.
func ListTaskSteps(contacts *roster.Roster, records []*event.Record) (steps []TaskStep) {
	for _, record := range records {
		if record.Kind != event.KindTask {
			continue
		}
		step := TaskStep{record.ID.String(), NewSender(contacts, &record.Event), GetValidTime(record.SentAt), decodeBody[TaskChange](record)}
		if step.State == TaskAssigned {
			step.TaskID = step.MessageID
		}
		if step.Marker != nil {
			step.Marker.Position, step.Marker.Outline, step.Marker.StaleAt = getValidPosition(step.Marker.Position), getValidOutline(step.Marker.Outline), time.Time{}
		}
		isByPost := contacts.GetContact(record.GetAuthor()).IsCommandPost && record.Phone == ""
		isOrder := step.State == TaskReleased || (step.State == TaskAssigned || step.State == TaskUpdated) && step.Marker != nil
		if slices.Contains(ProgressStates, step.State) || isOrder && isByPost {
			steps = append(steps, step)
		}
	}
	return steps
}

// addAnswers orders the answers among steps. Of two that did not know each other, the further one decides.
func (t *Task) addAnswers(steps []TaskStep) {
	answers := slices.DeleteFunc(slices.Clone(steps), func(step TaskStep) bool { return !slices.Contains(ProgressStates, step.State) })
	slices.SortFunc(answers, func(a, b TaskStep) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), slices.Index(ProgressStates, a.State)-slices.Index(ProgressStates, b.State), cmp.Compare(a.MessageID, b.MessageID))
	})
	t.Steps = append(t.Steps, answers...)
	t.State = getLast(t.Steps).State
}

// FoldMarkerTask returns the task of the steps with one TaskID, in any order, or nil while they lack the assignment.
func FoldMarkerTask(steps []TaskStep) *Task {
	steps = slices.SortedFunc(slices.Values(steps), func(a, b TaskStep) int { return cmp.Compare(a.MessageID, b.MessageID) })
	index := slices.IndexFunc(steps, func(step TaskStep) bool { return step.State == TaskAssigned })
	if index < 0 {
		return nil
	}
	first := steps[index]
	task := &Task{
		ID: first.MessageID, IncidentID: MarkerPrefix + first.Marker.UID, Kind: KindMarker, Text: first.Text, Assignee: first.Assignee, AssigneeAddress: first.AssigneeAddress,
		Marker: first.Marker, Steps: []TaskStep{first}, ActionIDs: []string{first.MessageID},
	}
	task.Steps[0].Marker = nil
	task.addAnswers(steps)
	for _, step := range steps {
		switch {
		case step.State == TaskUpdated && step.Marker.Version > task.Marker.Version:
			task.Marker = step.Marker
		case step.State == TaskReleased && !task.IsReleased:
			task.IsReleased, task.Steps = true, append(task.Steps, step)
		}
	}
	if !task.Marker.Deleted {
		task.SetBasis(NewMarkerBasis(task.Marker))
	}
	if task.Title = cmp.Or(task.Marker.Name, "Marker"); task.Marker.Outline != nil {
		task.Kind, task.Title = KindSector, "Sector "+task.Marker.Name
	}
	return task
}

// FoldIncidentTask returns the present assignment of record, which must have one. That spans the latest actions with
// its assignee, so an answer outlasts a further word of the command post, and not a closure or another assignee.
func FoldIncidentTask(record *Incident, listSteps func(taskID string) []TaskStep) *Task {
	start := len(record.Actions) - 1
	for start > 0 && record.Actions[start-1].AssigneeAddress == record.AssigneeAddress && record.Actions[start-1].Status != client.ResponseClosed {
		start--
	}
	first := record.Actions[start]
	task := &Task{
		ID: first.MessageID, IncidentID: record.ID, Kind: record.Kind, Title: record.FormatSubject(record.GetSharedText()), Assignee: record.Assignee, AssigneeAddress: record.AssigneeAddress,
		Steps: []TaskStep{{first.MessageID, Sender{Callsign: first.Callsign}, first.SentAt, TaskChange{State: TaskAssigned, Operator: first.Operator}}},
	}
	var steps []TaskStep
	for _, action := range record.Actions[start:] {
		for _, id := range append(slices.Clip(record.ExtensionIDs[action.MessageID]), action.MessageID) {
			task.ActionIDs, steps = append(task.ActionIDs, id), append(steps, listSteps(id)...)
		}
		if action.Text != "" {
			task.Text = strings.TrimPrefix(task.Text+"\n"+action.Text, "\n")
		}
	}
	task.addAnswers(steps)
	task.SetBasis(TaskBasis{MessageIDs: record.MessageIDs, DetectionCount: record.DetectionCount})
	return task
}
