package console

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// cursorChecker is a client that polls the incidents of one run of a log.
type cursorChecker struct {
	highestCursor uint64
	summaries     map[string]string // by incident ID
}

// checkCursors requires that each incident that is new or has changed since the last call exceeds every cursor of that call.
func (c *cursorChecker) checkCursors(t testing.TB, records []*fold.Incident) {
	seenCursor, previous := c.highestCursor, c.summaries
	c.summaries = map[string]string{}
	for _, record := range records {
		c.summaries[record.ID] = fmt.Sprint(record.MessageIDs, record.State, record.Status, record.AssigneeAddress, record.Probability, record.Name, len(record.Actions))
		if c.summaries[record.ID] != previous[record.ID] {
			require.Greater(t, record.Cursor, seenCursor, "%s changed from %q to %q", record.ID, previous[record.ID], c.summaries[record.ID])
		}
		c.highestCursor = max(c.highestCursor, record.Cursor)
	}
}

func (m *mission) sendSighting(jobID string, eastM, probability float64) string {
	report := newReport(jobID, getPositionEast(eastM, 5))
	report.People[0].Probability = probability
	return m.send(m.nodes[1], "", report)
}

// enrollRepairedPost returns a post that has got 30 likely findings, 200 m apart, by repair.
func enrollRepairedPost(m *mission) *commandPost {
	for index := range 30 {
		m.sendSighting(fmt.Sprint("early", index), float64(200*index), 0.95)
	}
	m.deliverAll()
	late := m.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "late", IsCommandPost: true})
	m.deliverAll()
	require.Len(m.t, late.listIncidents(""), 30)
	return late
}

func TestDeliveredFindingRaisesLikelyCursorAfterRepair(t *testing.T) {
	runMission(t, func(m *mission) {
		late := enrollRepairedPost(m)
		seenCursor := late.getAlerts("").LikelyCursor
		m.sendSighting("new", -500, 0.95)
		m.deliverAll()
		require.Greater(m.t, late.getAlerts("").LikelyCursor, seenCursor)
	})
}

func TestClosureIsRefusedForSightingDeliveredAfterRepair(t *testing.T) {
	runMission(t, func(m *mission) {
		late := enrollRepairedPost(m)
		shown := late.listIncidents("")[0]
		report := newReport("further", shown.Position)
		unseenID := m.send(m.nodes[2], "", report)
		m.deliverAll()
		require.Equal(m.t, []string{shown.ID, unseenID}, late.listIncidents("message_id=" + shown.ID)[0].MessageIDs)
		_, err := late.log.Respond(m.t.Context(), incident.ResponseRequest{Incident: shown.ID, Status: client.ResponseClosed, LatestMessageID: shown.GetLatestMessageID()}, "")
		require.ErrorIs(m.t, err, incident.ErrChanged)
	})
}

func TestReleaseIsAnAnswerAfterRepair(t *testing.T) {
	runMission(t, func(m *mission) {
		for index := range 30 {
			m.sendSighting(fmt.Sprint("early", index), float64(200*index), 0.5)
		}
		findingID, maydayID := m.sendSighting("assigned", -500, 0.9), m.send(m.nodes[1], "", client.Mayday{Text: "help"}, allHands)
		m.deliverAll()
		m.moveRescuer(3, "north")
		m.deliverAll()
		post, assignee := m.nodes[0], m.nodes[3]
		m.respond(post, findingID, client.ResponseAssigned, "h3")
		m.respond(post, maydayID, client.ResponseAssigned, "h3")
		m.deliverAll()
		seenCursor := assignee.listIncidents("message_id=" + findingID)[0].Cursor
		m.respond(post, maydayID, client.ResponseAssigned, "h2")
		m.deliverAll()
		alerts, err := assignee.log.GetAlerts(m.t.Context(), assignee.GetContact(), seenCursor)
		require.NoError(m.t, err)
		require.Contains(m.t, summarizeIncidents(alerts.Answered), "mayday h1 active assigned h2 help")
	})
}

func TestCursorExceedsThoseShownBeforeACrash(t *testing.T) {
	runMission(t, func(m *mission) {
		post := enrollRepairedPost(m)
		m.sendSighting("lost", -500, 0.95)
		waitUntilIdle()
		restore := m.createBackup(post)
		m.sendSighting("shown", -900, 0.95)
		m.deliverAll()
		seenCursor := post.getAlerts("").LikelyCursor
		restore()
		synctest.Wait()
		m.deliverAll()
		require.Greater(m.t, post.getAlerts("").LikelyCursor, seenCursor, "the repeated findings may be others than the client has seen")
	})
}

func TestChangedReadersOfOneEditRaiseTheCursor(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveRescuer(2, "south")
		m.moveRescuer(3, "east")
		m.send(m.nodes[1], "", client.Marker{UID: "store", Name: "public", Position: getPositionEast(10, 0)}, allHands)
		m.send(m.nodes[1], "", client.Marker{UID: "store", Name: "private", Position: getPositionEast(10, 0)}, "team:south", "Ben@h3")
		m.deliverAll()
		checker := &cursorChecker{}
		for _, step := range []struct{ team, expectedName string }{{"east", "public"}, {"south", "private"}, {"east", "public"}} {
			m.moveRescuer(3, step.team)
			m.deliverAll()
			records := listAllIncidents(m.nodes[3], "")
			require.Len(t, records, 1)
			require.Equal(t, step.expectedName, records[0].Name)
			checker.checkCursors(t, records)
		}
	})
}
