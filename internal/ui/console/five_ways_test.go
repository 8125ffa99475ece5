package console

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// randomOperationCount operations precede the backup, and as many precede and follow the fault.
const randomOperationCount = 4

type scriptedOperation int

const (
	operationMayday scriptedOperation = iota
	operationCancellation
	operationMarker
	operationAssignment
	operationAnswer
	operationKindCount
)

// scriptedHistory is a seeded sequence of operations that does not depend on the faults. Its nodes are a post and three rescuers.
type scriptedHistory struct {
	*mission
	random  *rand.Rand
	actors  []*commandPost
	taskIDs map[int][]string // by the index of the assignee in actors

	operationCount int
}

// runOperation lets actors[rescuerIndex] or the post act. A rescuer who lacks its task first gets coverage.
func (h *scriptedHistory) runOperation(kind scriptedOperation, rescuerIndex int, phone string) {
	h.operationCount++
	rescuer, post, index := h.actors[rescuerIndex], h.actors[0], h.operationCount
	text, address := fmt.Sprint("text ", index), pickItem(h.random, []string{allHands, client.AddressCommandPost})
	taskIDs, state := h.taskIDs[rescuerIndex], pickItem(h.random, fold.ProgressStates)
	switch {
	case kind == operationMayday:
		h.send(rescuer, phone, client.Mayday{Text: text}, address)
	case kind == operationCancellation:
		h.send(rescuer, phone, client.Mayday{Cancel: true}, allHands)
	case kind == operationMarker:
		h.send(rescuer, phone, client.Marker{UID: fmt.Sprint(index % 2), Name: text, Position: &client.Position{}}, allHands)
	case kind == operationAssignment || taskIDs == nil:
		id := postJSON[sectorChange](post, "sectors", map[string]any{"name": text, "outline": newSquare(index)}, http.StatusOK).IDs[0]
		task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: rescuer.GetContact().Callsign}, http.StatusOK)
		h.taskIDs[rescuerIndex] = append(taskIDs, task.ID)
	default:
		id := taskIDs[0]
		if !slices.ContainsFunc(listTasks(rescuer, new("")), func(task *fold.Task) bool { return task.ID == id }) {
			h.deliverAll()
		}
		_, err := rescuer.log.AnswerTask(h.t.Context(), getPerson(rescuer, new("")), id, incident.TaskAnswer{State: state})
		require.NoError(h.t, err)
	}
}

// describeViews lists the open maydays, the markers and the tasks that each person sees.
func (h *scriptedHistory) describeViews() (lines []string) {
	for index, p := range h.actors {
		for _, phone := range []string{"", "Ana"} {
			for _, record := range listAllIncidents(p, phone) {
				if record.IsMarker() {
					lines = append(lines, fmt.Sprint(index, phone, " has the ", record.Kind, " ", record.Name))
				}
				for _, mayday := range record.Maydays {
					if mayday.Text != "" { // one for other readers is listed only while it shares an incident, which a new pairing ends
						lines = append(lines, fmt.Sprint(index, phone, " has the mayday ", mayday.Text, " of ", record.Callsign, " as ", record.State))
					}
				}
			}
		}
		for _, task := range listTasks(p, nil) {
			lines = append(lines, fmt.Sprint(index, " has the task ", task.Title, " of ", task.Assignee, " as ", task.State))
		}
	}
	return slices.Sorted(slices.Values(lines))
}

// runScriptedHistory applies fault to the post or to the first rescuer, who then cancels and answers before any contact.
func runScriptedHistory(t *testing.T, seed uint64, fault string) (views []string) {
	synctest.Test(t, func(t *testing.T) {
		h := &scriptedHistory{mission: newMission(t), random: rand.New(rand.NewPCG(seed, 0)), taskIDs: map[int][]string{}}
		h.revoke(firstPost)
		h.actors = []*commandPost{h.nodes[0], h.nodes[1], h.nodes[2], h.nodes[3]}
		runRandomOperations := func() {
			for range randomOperationCount {
				h.runOperation(scriptedOperation(h.random.IntN(int(operationKindCount))), pickItem(h.random, []int{1, 1, 2, 3}), pickItem(h.random, []string{"", "Ana"}))
				h.deliverAll()
			}
		}
		runOperations := func(kinds ...scriptedOperation) {
			for _, kind := range kinds {
				h.runOperation(kind, 1, []string{"", "Ana"}[seed%2])
			}
			h.deliverAll()
		}
		victim := min(1, int(seed%3))
		p := h.actors[victim]
		runOperations(operationAssignment, operationMayday)
		runRandomOperations()
		restoreBackup := h.createMarkedBackup(p)
		runRandomOperations()
		runOperations(operationAnswer, operationAnswer, operationAnswer, operationMayday)
		switch fault {
		case "restart":
			h.restart(p)
		case "restore":
			restoreBackup()
		case "blank disk":
			h.eraseDisk(p)
		case "replacement":
			p = h.replaceHandheld(p)
		}
		if h.actors[victim] = p; fault != "none" && fault != "restart" {
			p.applyChange(func() { p.phonePersonID = event.UnidentifiedPerson })
		}
		runOperations(operationCancellation, operationAnswer)
		views = h.describeViews()
		runRandomOperations()
		views = append(views, h.describeViews()...)
	})
	return views
}

func TestOneHistoryEndsTheSameAfterARestartARestoreABlankDiskOrAReplacement(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			expected := runScriptedHistory(t, seed, "none")
			require.NotEmpty(t, expected)
			for _, fault := range []string{"restart", "restore", "blank disk", "replacement"} {
				require.Equal(t, expected, runScriptedHistory(t, seed, fault), fault)
			}
		})
	}
}
