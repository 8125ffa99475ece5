package incident

import (
	"context"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
)

// findOverruledAnswer returns the latest new answer of a person of this handheld, if the deciding answer of task is one that this
// handheld gave before it lost its disk. The new answer could not know that one, and so may have the lower sequence number.
func findOverruledAnswer(task *fold.Task, view fold.Viewpoint, catchUp replica.CatchUp) (overruled fold.TaskStep, isFound bool) {
	answers := slices.DeleteFunc(slices.Clone(task.Steps), func(step fold.TaskStep) bool { return !slices.Contains(fold.ProgressStates, step.State) })
	isNew := func(step fold.TaskStep) bool { return catchUp.IsNew(event.ParseIDs(step.MessageID)[0]) }
	if !task.IsOpen() || len(answers) == 0 || isNew(getLast(answers)) || !view.IsOwn(getLast(answers).SenderID) {
		return overruled, false
	}
	overruled = getLast(slices.DeleteFunc(answers, func(step fold.TaskStep) bool { return !isNew(step) }))
	return overruled, overruled.MessageID != ""
}

// isCurrent reports whether no answer that the disk has lost can follow step.
func (l *Log) isCurrent(step fold.TaskStep) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.status.CatchUp.MayActOn(event.ParseIDs(step.MessageID)[0])
}

// repeatOverruledAnswers makes an answer that follows a lost disk outlast the catch-up. Each repeat makes its own condition false.
func (l *Log) repeatOverruledAnswers(ctx context.Context) error {
	if !l.tasks.isRepeatDue || l.handheld.GetContact().IsRevoked {
		return nil
	}
	if !l.tasks.sendMutex.TryLock() { // its holder waits for this goroutine
		return nil
	}
	defer l.tasks.sendMutex.Unlock()
	status, err := l.handheld.AwaitEvents(ctx) // l.status may precede a folded answer
	if err != nil {
		return err
	}
	tasks, err := l.listTasks(ctx, func(string) bool { return true }, "", func(*entry) bool { return true })
	for _, task := range tasks {
		if overruled, isFound := findOverruledAnswer(task, l.viewpoint, status.CatchUp); isFound {
			change := overruled.TaskChange
			change.TaskID, change.Sequence = getLast(task.ActionIDs), task.GetNextSequence()
			_, sendErr := l.sendTaskChange(ctx, overruled.GetContact(l.viewpoint.Roster).Phone, task.AssigneeAddress, change)
			err = errors.Join(err, sendErr)
		}
	}
	l.tasks.isRepeatDue = err != nil
	return err
}
