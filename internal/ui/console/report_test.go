package console

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// getShiftReport returns the HTML of the report's tables of present state, and that of its log.
func (p *commandPost) getShiftReport() (state, log string) {
	state, log, isFound := strings.Cut(p.callEndpoint(http.MethodGet, "report.html?hours=65535", "").Body.String(), "Log since")
	require.True(p.t, isFound)
	return state, log
}

func TestShiftLogKeepsADismissedFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.sendImageReport(1)
		m.respond(post, id, client.ResponseAssigned, "h3")
		_, log := post.getShiftReport()
		require.Contains(m.t, log, "assigned · h3")
		require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed, Verdict: new(client.Verdict("not_person"))}))
		_, log = post.getShiftReport()
		require.Contains(m.t, log, "assigned · h3", "the verdict has removed the assignment from the log")
	})
}

func TestShiftLogListsAFurtherMaydayByItself(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: "Twisted ankle"}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAcknowledged, "")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Text: "Water is rising"}, allHands)
		m.deliverAll()
		_, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, log, "Water is rising")
		for row := range strings.SplitSeq(log, "<tr") {
			require.False(m.t, strings.Contains(row, "Water is rising") && strings.Contains(row, "acknowledged"), "the further mayday reads as acknowledged: %s", row)
		}
	})
}

func TestShiftLogDatesACancellationByItsAuthor(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
		sentAt := getLastItem(m.nodes[1].listSent()).SentAt
		time.Sleep(10 * time.Minute)
		m.deliverAll()
		_, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, log, "cancelled")
		require.Contains(m.t, log, sentAt.UTC().Format(reportTimeLayout), "no entry has the time of the cancellation")
	})
}

func TestShiftLogListsSectors(t *testing.T) {
	runMission(t, func(m *mission) {
		postJSON[any](m.nodes[0], "sectors", map[string]any{"name": "Old mill", "outline": newSquare(0)}, http.StatusOK)
		state, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, state, "Old mill")
		require.Contains(m.t, log, "Old mill", "the log lacks the new sector")
	})
}

func TestShiftReportShowsTheInstructionOfAnIncident(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[3], "", client.Mayday{}, allHands)
		m.deliverAll()
		require.Equal(m.t, http.StatusOK, m.nodes[0].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h1"), Text: "Bring the jack"}))
		state, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, log, "Bring the jack")
		require.True(m.t, strings.Contains(state, "Bring the jack"), "the table of tasks lacks the instruction")
	})
}

func TestExportShowsTheAssigneeOfAMarker(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignCasualty()
		require.Equal(m.t, "h1", m.nodes[0].getExportedCell("assignee"), "the CSV export lacks the assignee")
	})
}

func TestShiftLogListsAnEventOfASlowClock(t *testing.T) {
	runMission(t, func(m *mission) {
		m.clockSteps[m.nodes[1].self] = -24 * time.Hour
		m.send(m.nodes[1], "", client.Mayday{Text: "Slow clock"}, allHands)
		m.send(m.nodes[2], "", client.Mayday{Text: "Right clock"}, allHands)
		m.deliverAll()
		_, log, _ := strings.Cut(m.nodes[0].callEndpoint(http.MethodGet, "report.html", "").Body.String(), "Log since")
		require.Contains(m.t, log, "Right clock")
		require.Contains(m.t, log, "Slow clock", "the log lacks a mayday that has just arrived")
	})
}

func TestCellsOfAFinishedSectorShowItsTasks(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		id := postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
		for _, state := range []fold.TaskState{fold.TaskDone, fold.TaskReleased} {
			postJSON[any](post, "tasks/"+task.ID, incident.TaskAnswer{State: state}, http.StatusOK)
		}
		state, _ := post.getShiftReport()
		require.Contains(m.t, state, "h1: done")
		postJSON[any](post, "sector-grids", map[string]any{"sector": id, "cell_m": 100}, http.StatusOK)
		state, _ = post.getShiftReport()
		require.Zero(m.t, strings.Count(state, "never assigned"), "number of cells that read as never assigned")
	})
}

func TestExportSelectsAMarkerByItsTasks(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignCasualty()
		post := m.nodes[0]
		require.Equal(m.t, []string{"assigned", "h1: not accepted"}, []string{post.getExportedCell("status"), post.getExportedCell("tasks")})
		require.Contains(m.t, post.callEndpoint(http.MethodGet, "incidents.geojson?status=assigned", "").Body.String(), "marker-casualty")
		require.NotContains(m.t, post.callEndpoint(http.MethodGet, "incidents.csv?status=new", "").Body.String(), "marker-casualty")
	})
}

func TestExportOfAReplacedPostHasTheAuthorsTimes(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(0, 0)}, allHands)
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		post, sent := m.enrollEmptyPost("Replacement"), m.nodes[1].listSent()
		m.deliverAll()
		require.Equal(m.t, sent[0].SentAt.Format(time.RFC3339), post.getExportedCell("position_at"))
		require.Equal(m.t, sent[1].SentAt.Format(time.RFC3339), post.getExportedCell("ended_at"))
		require.Equal(m.t, m.nodes[0].listLogRows(), post.listLogRows())
	})
}

func TestShiftLogListsEachChangeOfAMarkerAndNoRepetition(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{1, "first", ""}, {1, "first", ""}, {2, "second", ""}, {1, "first", ""}, {2, "", ""}} {
			m.sendMarkerEdit(edit)
			m.deliverAll()
		}
		m.restart(m.nodes[0])
		var rows []string
		for _, row := range m.nodes[0].listLogRows() {
			rows = append(rows, strings.Join(row[1:], " "))
		}
		require.Equal(m.t, []string{"h1 first reported", "h2 second edited", "h1 first edited", "h2 first deleted"}, rows)
	})
}
