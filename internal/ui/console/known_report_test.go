package console

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// getShiftReport returns the HTML of the report's tables of present state, and that of its log.
func (p *commandPost) getShiftReport() (state, log string) {
	state, log, isFound := strings.Cut(p.callEndpoint(http.MethodGet, "report.html?hours=65535", "").Body.String(), "Log since")
	require.True(p.t, isFound)
	return state, log
}

func TestKnownIssueShiftLogDropsADismissedFinding(t *testing.T) {
	knownissue.Expect(t, "the log lists only the findings that are likely, confirmed or assigned now")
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

func TestKnownIssueShiftLogBackdatesAFurtherMayday(t *testing.T) {
	knownissue.Expect(t, "the log has one entry for each incident, with its present text")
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

func TestKnownIssueShiftLogDatesACancellationByItsArrival(t *testing.T) {
	knownissue.Expect(t, "the log uses the time at which the post received the cancellation")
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

func TestKnownIssueShiftLogOmitsSectors(t *testing.T) {
	knownissue.Expect(t, "the log has no entries for changes of sectors")
	runMission(t, func(m *mission) {
		postJSON[any](m.nodes[0], "sectors", map[string]any{"name": "Old mill", "outline": newSquare(0)}, http.StatusOK)
		state, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, state, "Old mill")
		require.Contains(m.t, log, "Old mill", "the log lacks the new sector")
	})
}

func TestKnownIssueShiftReportOmitsAnInstruction(t *testing.T) {
	knownissue.Expect(t, "the task of a mayday, a finding or an urgent message has no text")
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[3], "", client.Mayday{}, allHands)
		m.deliverAll()
		require.Equal(m.t, http.StatusOK, m.nodes[0].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h1"), Text: "Bring the jack"}))
		state, log := m.nodes[0].getShiftReport()
		require.Contains(m.t, log, "Bring the jack")
		require.True(m.t, strings.Contains(state, "Bring the jack"), "the table of tasks lacks the instruction")
	})
}

func TestKnownIssueExportShowsAnAssignedMarkerAsUnassigned(t *testing.T) {
	knownissue.Expect(t, "the exports read only an incident's actions, and a marker has tasks instead")
	runMission(t, func(m *mission) {
		m.assignCasualty()
		require.Equal(m.t, "h1", m.nodes[0].getExportedCell("assignee"), "the CSV export lacks the assignee")
	})
}

func TestKnownIssueShiftLogOmitsAnEventOfASlowClock(t *testing.T) {
	knownissue.Expect(t, "the log selects its hours by each author's clock")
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
