package console

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/mission/sector"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// TestRandomHistoriesWithTasksConverge adds sectors, tasks and answers to the operations of TestRandomHistoriesConverge.
func TestRandomHistoriesWithTasksConverge(t *testing.T) {
	for offset := range max(1, *historyCount/2) {
		seed := *firstHistorySeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(t, seed)
				h.random = rand.New(rand.NewPCG(seed, 3))
				defer h.logFailure()
				for index := range operationCount {
					if h.random.IntN(2) == 0 {
						h.runOperation(index)
					} else {
						h.runTaskOperation(index)
					}
					h.recordSentMessages(index)
					h.deliverRandomly()
				}
				h.heal()
				h.check()
				h.newOracle().checkTasks()
			})
		})
	}
}

// newSquare returns the outline of a square of about 220 m.
func newSquare(index int) client.Outline {
	west, south := testOrigin.Longitude+0.002*float64(index), testOrigin.Latitude
	return client.Outline{{west, south}, {west + 0.002, south}, {west + 0.002, south + 0.002}, {west, south + 0.002}}
}

// listTasks returns those of a phone or the owner of p, or with a nil phone all that a command post has.
func listTasks(p *commandPost, phone *string) []*fold.Task {
	require.NoError(p.t, p.log.Refresh(p.t.Context()))
	tasks, err := p.log.ListTasks(p.t.Context(), getPerson(p, phone))
	require.NoError(p.t, err)
	return tasks
}

func getPerson(p *commandPost, phone *string) *roster.Contact {
	if phone == nil {
		return nil
	}
	return new(p.GetRoster().GetPhone(p.self, *phone))
}

// isSuccess accepts the refusals that an author's view or disk can cause.
func (h *history) isSuccess(err error) bool {
	refusals := []error{incident.ErrChanged, service.ErrNotFound, store.ErrFull, roster.ErrUnknownRecipient, message.ErrRecipientRevoked}
	require.True(h.t, err == nil || slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }), "%v", err)
	return err == nil
}

func (h *history) runTaskOperation(index int) {
	synctest.Wait()
	ctx, post, rescuer, kind := h.t.Context(), h.pickNode(true), h.pickNode(false), h.random.IntN(100)
	h.trace = append(h.trace, fmt.Sprintf("%03d task kind=%d rescuer=%s post=%s", index, kind, rescuer.self, post.self))
	subjects := slices.DeleteFunc(listAllIncidents(post, ""), func(record *fold.Incident) bool {
		return !record.IsMarker() || !record.IsOpen() || strings.Contains(record.Text, "secret-") || len(record.GetMarker().UID) == 1
	})
	switch {
	case kind < 8:
		drawn, _, err := sector.New("", newSquare(h.random.IntN(4)))
		require.NoError(h.t, err)
		_, _, err = post.log.AddSectors(ctx, []client.Marker{drawn}, "Kim")
		h.isSuccess(err)
	case kind < 22: // as from TAK
		casualty := client.Marker{UID: fmt.Sprint("casualty", h.random.IntN(2)), Position: getPositionEast(float64(index), 0), Deleted: h.random.IntN(6) == 0}
		h.sendRoot(rescuer, "", casualty, "", client.AddressCommandPost)
	case kind < 26 && len(subjects) > 0:
		if subject := pickItem(h.random, subjects); subject.Kind == fold.KindSector && strings.Contains(subject.Name, "-") {
			h.isSuccess(post.log.DeleteSector(ctx, subject.ID, ""))
		} else if subject.Kind == fold.KindSector {
			_, _, err := post.log.SplitSector(ctx, subject.ID, 120, "")
			h.isSuccess(err)
		}
	case kind < 50 && len(subjects) > 0:
		assignee, secret := pickItem(h.random, []string{h.pickPerson(), client.AddressTeamPrefix + pickItem(h.random, teams)}), fmt.Sprintf("secret-%d-", index)
		task, err := post.log.AssignTask(ctx, incident.TaskRequest{Incident: pickItem(h.random, subjects).ID, Assignee: assignee, Text: secret, Operator: "Kim"})
		if h.isSuccess(err) {
			h.roots = append(h.roots, &root{id: event.ParseIDs(task.ID)[0], addresses: []string{client.AddressCommandPost, task.AssigneeAddress}, secret: secret})
		}
	case kind < 60:
		h.answerRandomly(post, nil, append(slices.Clone(fold.ProgressStates), fold.TaskReleased, fold.TaskReleased, fold.TaskReleased))
	case kind < 95:
		h.answerRandomly(rescuer, new(pickItem(h.random, []string{"", "", "Ana"})), fold.ProgressStates)
	default:
		p := pickItem(h.random, h.listNodes())
		p.setRecordError("view/task/", store.ErrCorrupt)
		h.restart(p)
	}
	waitUntilIdle()
}

func (h *history) answerRandomly(p *commandPost, phone *string, states []fold.TaskState) {
	tasks := listTasks(p, phone)
	if len(tasks) == 0 {
		return
	}
	task, state := pickItem(h.random, tasks), pickItem(h.random, states)
	if state == fold.TaskReleased && task.Marker == nil {
		return
	}
	if answered, err := p.log.AnswerTask(h.t.Context(), getPerson(p, phone), task.ID, incident.TaskAnswer{State: state}); h.isSuccess(err) {
		require.True(h.t, answered.State == state || answered.IsReleased && state == fold.TaskReleased, "%s has answered %s to %+v", p.self, state, answered)
	}
}

// describeMarkerTasks returns the tasks whose assignee matches, by ID.
func describeMarkerTasks(tasks []*fold.Task, matches func(address string) bool) map[string]string {
	described := map[string]string{}
	for _, task := range tasks {
		if task.Marker != nil && matches(task.AssigneeAddress) {
			described[task.ID] = fmt.Sprint(task.Text, task.AssigneeAddress, task.State, task.IsReleased, task.Marker.Version, task.Marker.Deleted, task.Marker.Position, len(task.Steps))
		}
	}
	return described
}

// checkTasks requires that every post has each task whose assignment survives, in the state of its surviving steps and with
// the marker's latest version, and that each person has exactly its own tasks in that same state.
func (o *oracle) checkTasks() {
	post, answers := o.pickNode(true), map[string][]fold.TaskChange{}
	var assignedIDs []string
	for id, record := range o.surviving {
		var change fold.TaskChange
		if record.Kind == event.KindTask && json.Unmarshal(record.Body, &change) == nil {
			if answers[change.TaskID] = append(answers[change.TaskID], change); change.State == fold.TaskAssigned {
				assignedIDs = append(assignedIDs, id.String())
			}
		}
	}
	tasks, matchesAll := listTasks(post, nil), func(string) bool { return true }
	require.ElementsMatch(o.t, assignedIDs, slices.Collect(maps.Keys(describeMarkerTasks(tasks, matchesAll))))
	for _, task := range tasks {
		latest, isReleased := fold.TaskChange{State: fold.TaskAssigned}, false
		for _, id := range task.ActionIDs {
			for _, change := range answers[id] {
				rank := slices.Index(fold.ProgressStates, change.State)
				if isReleased = isReleased || change.State == fold.TaskReleased; rank >= 0 && cmp.Or(cmp.Compare(change.Sequence, latest.Sequence), rank-slices.Index(fold.ProgressStates, latest.State)) > 0 {
					latest = change
				}
			}
		}
		require.Equal(o.t, []any{latest.State, isReleased}, []any{task.State, task.IsReleased}, task.ID)
		if record, err := post.log.GetIncident(o.t.Context(), "", task.IncidentID); task.Marker != nil && !task.IsReleased && err == nil {
			present := record.GetMarker()
			require.True(o.t, task.Marker.Version >= present.Version || fmt.Sprint(task.Marker.Position, task.Marker.Deleted) == fmt.Sprint(present.Position, present.Deleted),
				"the assignee of %s has an outdated marker", task.ID)
		}
	}
	for _, p := range o.listNodes() {
		if p.GetContact().IsCommandPost {
			require.Equal(o.t, describeMarkerTasks(tasks, matchesAll), describeMarkerTasks(listTasks(p, nil), matchesAll), p.self.String())
		}
		for _, phone := range []string{"", "Ana"} {
			own := listTasks(p, &phone)
			require.Equal(o.t, describeMarkerTasks(tasks, func(address string) bool {
				return o.isMember(p.self, address, false) && (strings.HasPrefix(address, client.AddressTeamPrefix) || strings.HasPrefix(address, "Ana@") == (phone == "Ana"))
			}), describeMarkerTasks(own, matchesAll), "%q of %s", phone, p.self)
			for _, task := range own {
				if index := slices.IndexFunc(tasks, func(other *fold.Task) bool { return slices.Equal(other.ActionIDs, task.ActionIDs) }); index >= 0 {
					require.Equal(o.t, tasks[index].State, task.State, "%q of %s has another state for %s", phone, p.self, task.ID)
				}
			}
		}
	}
}
