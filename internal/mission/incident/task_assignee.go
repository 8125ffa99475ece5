package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// checkTaskAssignees does for the unfinished tasks of markers and sectors what followAssignments does for incidents: a
// command post lists the assignees that have no member, and a handheld reports its assigned phones that are not paired.
func (l *Log) checkTaskAssignees(ctx context.Context, contacts *roster.Roster) (err error) {
	t, self := &l.tasks, l.handheld.GetContact()
	if t.checkedRoster == contacts || self.IsRevoked {
		return nil
	}
	t.revokedAssignees, t.hasUnfinishedTasks = nil, false
	isPostponed := false
	for _, task := range l.listMarkerTasks() {
		if !task.IsOpen() || task.State == fold.TaskDone && !task.IsOutdated {
			continue
		}
		scope := event.ParseScope(task.AssigneeAddress)
		t.hasUnfinishedTasks = t.hasUnfinishedTasks || self.IsCommandPost || scope.Kind == event.ScopePerson && scope.Name != ""
		if self.IsCommandPost && !slices.ContainsFunc(event.ListMembers(contacts, scope), contacts.IsEnrolled) {
			t.revokedAssignees = appendDistinct(t.revokedAssignees, task.Assignee)
		}
		if !l.status.CatchUp.MayActOn(event.ParseIDs(task.ID)[0]) {
			isPostponed = true
			continue
		}
		subject := fmt.Sprintf("the %s of task %s", task.Kind, task.ID) // its name may be private
		err = errors.Join(err, l.reportUnpairedPhone(ctx, contacts, task.AssigneeAddress, task.ID, subject, subject))
	}
	if err == nil && !isPostponed {
		t.checkedRoster = contacts
	}
	return err
}
