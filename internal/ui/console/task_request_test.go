package console

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

func TestTaskRequestThatIsRepeatedOnASlowDiskMakesOneTask(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		request := incident.TaskRequest{Assignee: "h1"}
		request.Incident = postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		body, err := json.Marshal(request)
		require.NoError(m.t, err)
		post.applyChange(func() { post.isSyncStalled = true })
		for range 2 {
			post.callEndpoint(http.MethodPost, "tasks", string(body))
		}
		post.applyChange(func() { post.isSyncStalled = false })
		m.deliverAll()
		require.Equal(m.t, 1, len(listTasks(m.nodes[1], new(""))), "number of tasks")
	})
}

func TestTaskOfARevokedAssigneeRaisesAFault(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignCasualty()
		m.revoke(1)
		m.deliverAll()
		require.NotEmpty(m.t, m.nodes[0].log.GetProgress().Faults, "no fault names the revoked assignee")
	})
}

func TestTaskRequestWithAKeyChangesNothingAfterALaterStep(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		request := incident.TaskRequest{Assignee: "h1", IdempotencyKey: "assign"}
		request.Incident = postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		task, err := post.log.AssignTask(m.t.Context(), request)
		require.NoError(m.t, err)
		for _, state := range []fold.TaskState{fold.TaskAccepted, fold.TaskDone, fold.TaskAccepted} {
			_, err = post.log.AnswerTask(m.t.Context(), nil, task.ID, incident.TaskAnswer{State: state, IdempotencyKey: string(state)})
			require.NoError(m.t, err)
		}
		repeated, err := post.log.AssignTask(m.t.Context(), request)
		require.NoError(m.t, err)
		require.Equal(m.t, []any{task.ID, fold.TaskDone}, []any{repeated.ID, repeated.State})
	})
}

func TestTaskOfAnUnpairedPhoneIsReportedWithoutItsText(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		id := postJSON[sectorChange](post, "sectors", map[string]any{"name": "Private", "outline": newSquare(0)}, http.StatusOK).IDs[0]
		postJSON[any](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "Ana@h1"}, http.StatusOK)
		m.deliverAll()
		notices := post.listIncidents("kind=message")
		require.Len(m.t, notices, 1)
		require.Contains(m.t, notices[0].Text, "Ana is not paired")
		require.NotContains(m.t, notices[0].Text, "Private")
	})
}
