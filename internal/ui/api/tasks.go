package api

import (
	"net/http"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// maxEndedTaskCount bounds the ended tasks of a listing, from which a page tells its rescuer to stop.
const maxEndedTaskCount = 50

// ownTask is a task as its assignee sees it.
type ownTask struct {
	*fold.Task
	// IsAnswerPending is set if this handheld has sent the deciding answer, and no command post has confirmed that.
	IsAnswerPending bool `json:"answer_pending,omitempty"`
}

func describeTask(e *exchange, task *fold.Task) (described ownTask, err error) {
	described.Task = task
	if last := task.Steps[len(task.Steps)-1]; task.IsOpen() && task.State != fold.TaskAssigned && last.SenderID == e.user.GetContact().ID {
		described.IsAnswerPending, err = e.user.Outbox.IsAwaitingPosts(e.request.Context(), last.MessageID)
	}
	return described, err
}

func listTasks(e *exchange, log *incident.Log) error {
	tasks, err := log.ListTasks(e.request.Context(), new(e.user.GetContact()))
	if err != nil {
		return err
	}
	listed, endedCount := []ownTask{}, 0
	for _, task := range tasks {
		if !task.IsOpen() {
			if endedCount++; endedCount > maxEndedTaskCount {
				continue
			}
		}
		described, err := describeTask(e, task)
		if err != nil {
			return err
		}
		listed = append(listed, described)
	}
	return e.writeJSON(http.StatusOK, map[string]any{"tasks": listed})
}

func answerTask(e *exchange, log *incident.Log) error {
	var answer struct{ State fold.TaskState }
	if _, err := e.readJSON(maxSmallRequestBytes, &answer); err != nil {
		return err
	}
	task, err := log.AnswerTask(e.request.Context(), new(e.user.GetContact()), e.request.PathValue("id"), incident.TaskAnswer{State: answer.State, IdempotencyKey: e.request.Header.Get("Idempotency-Key")})
	if err != nil {
		return err
	}
	described, err := describeTask(e, task)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, described)
}
