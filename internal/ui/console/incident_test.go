package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

func getPositionEast(eastM, uncertaintyM float64) *client.Position {
	position := fold.UnprojectPoint(testOrigin, geo.Point{X: eastM})
	position.UncertaintyM = uncertaintyM
	return position
}

// newReport returns a report with one person at each of positions.
func newReport(jobID string, positions ...*client.Position) client.SurvivorReport {
	report := client.SurvivorReport{JobID: jobID, DetectionCount: len(positions), Position: positions[0], PositionSource: client.PositionSourceGround}
	for index, position := range positions {
		report.People = append(report.People, client.Person{Position: position, Crop: fmt.Append(nil, jobID, index)})
	}
	return report
}

func TestIncidentsFollowTheInboxAndOutliveRestartsAndRetention(t *testing.T) {
	p := newCommandPost(t, false)
	position := &client.Position{Latitude: -1.99, Longitude: 29.01}
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "first"})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "second"})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Cancel: true})
	p.receiveMessage(1, client.ContentTypeMayday+"; charset=utf-8", client.Mayday{Text: "third", Position: &client.Position{Latitude: 91}})
	p.receiveMessage(2, client.ContentTypeMayday, client.Mayday{Cancel: true})
	reportID := p.receiveMessage(2, client.ContentTypeSurvivor, client.SurvivorReport{Position: position, Thumbnail: []byte("JPEG")})
	p.receiveMessage(2, client.ContentTypeMarker, client.Marker{UID: "a", Position: position, Remarks: "landing zone"})
	p.receiveMessage(3, client.ContentTypeMarker, client.Marker{UID: "a", Deleted: true})
	p.receiveMessage(3, client.ContentTypeMayday, "not an object")
	p.receiveMessage(3, client.ContentTypeChat, "chat")
	p.receiveContent(4, message.Content{Body: []byte("gas leak"), Urgent: true})
	expected := []string{
		"message h4 active new gas leak", "marker h2 cancelled new landing zone", "survivor h2 active new", "mayday h1 active new third", "mayday h1 cancelled new first second",
	}
	for _, stage := range []string{"unsynced log", "synced log", "evicted inbox"} {
		if stage == "evicted inbox" {
			p.deleteInbox()
		}
		p.restartConsole()
		require.Equal(t, expected, summarizeIncidents(p.listIncidents("")), stage)
		require.Equal(t, []string{expected[3], expected[0]}, summarizeIncidents(p.getMap().Pinned), stage)
	}
	require.Equal(t, "JPEG", p.callEndpoint(http.MethodGet, "thumbnail?incident="+reportID, "").Body.String())
	require.Equal(t, http.StatusNotFound, p.callEndpoint(http.MethodGet, "thumbnail?incident=marker-a", "").Code)
}

func TestRepeatedMaydayKeepsItsTextAndPositionAndNeedsANewAcknowledgement(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)})
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("H3")}))
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "trapped"})
	records := p.listIncidents("")
	require.Equal(t, []string{"mayday h1 active new h3 trapped"}, summarizeIncidents(records))
	require.Equal(t, &point{X: 100}, records[0].At)
	require.Equal(t, http.StatusConflict, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed, LatestMessageID: id}))
}

func TestPhonesOfOneHandheldHaveSeparateMaydays(t *testing.T) {
	p := newCommandPost(t, false)
	for _, sent := range [][2]string{{"Ana", `{"text":"a"}`}, {"Ben", `{"text":"b"}`}, {"Ana", `{"cancel":true}`}} {
		p.receiveContent(1, message.Content{ContentType: client.ContentTypeMayday, SenderPhone: sent[0], Body: []byte(sent[1])})
	}
	require.Equal(t, []string{"mayday Ben active new b"}, summarizeIncidents(p.getMap().Pinned))
}

func TestMaydayWithoutAPositionGetsTheLastKnownOneWithItsTime(t *testing.T) {
	p := newCommandPost(t, false)
	p.applyChange(func() {
		p.positions = []service.PositionReport{{Contact: p.GetRoster().Contacts[1], Position: getPositionEast(70, 0), Age: time.Hour}}
	})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	for _, record := range []*fold.Incident{p.getMap().Pinned[0], p.listIncidents("")[0]} {
		require.Equal(t, &point{X: 70}, record.At)
		require.Equal(t, fold.PositionSourceLastKnown, record.PositionSource)
		require.WithinDuration(t, time.Now().Add(-time.Hour), record.PositionAt, time.Minute)
	}
}

func TestMaydayGetsNoReportedPositionOfACallsignThatAnotherPersonHolds(t *testing.T) {
	for personID, expected := range map[uint64]*point{0: {X: 70}, event.UnidentifiedPerson: {X: 70}, 7: nil} {
		p := newCommandPost(t, false)
		pairing := event.NewPairing(p.GetRoster().Contacts[1], "Ana", testTime)
		pairing.PersonID = personID
		require.NoError(t, p.ImportEvents(t.Context(), []*event.Record{{Event: pairing}}))
		p.applyChange(func() {
			p.positions = []service.PositionReport{{Contact: p.GetRoster().GetPhone(mesh.HandheldID(1), "Ana"), Position: getPositionEast(70, 0)}}
		})
		p.receiveContent(1, message.Content{ContentType: client.ContentTypeMayday, Body: []byte("{}"), SenderPhone: "Ana"})
		require.Equal(t, expected, p.listIncidents("")[0].At, "personID %d", personID)
	}
}

func TestMaydayOfAPhoneWithoutAFixPrefersItsLastPositionToTheHandhelds(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.send(sender, "Ana", client.Mayday{Position: getPositionEast(10, 0), PositionSource: client.PositionSourcePairedHandheld}, allHands)
		for _, step := range []struct {
			age      time.Duration
			expected []any
		}{{3 * time.Minute, []any{&point{X: 10}, client.PositionSourcePairedHandheld}}, {time.Minute, []any{&point{X: 90}, fold.PositionSourceLastKnown}}} {
			sender.applyChange(func() {
				sender.ownPhones = []service.PositionReport{{Contact: sender.GetRoster().GetPhone(sender.self, "Ana"), Position: getPositionEast(90, 0), Age: step.age}}
			})
			m.deliverAll()
			record := post.getMap().Pinned[0]
			require.Equal(m.t, step.expected, []any{record.At, record.PositionSource})
		}
	})
}

// A spreadsheet whose list separator is the semicolon starts a cell there.
func TestCSVExportEscapesAFormulaAfterASemicolon(t *testing.T) {
	p := newCommandPost(t, false)
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "floor 2;=1+1"})
	require.Contains(t, p.callEndpoint(http.MethodGet, "incidents.csv", "").Body.String(), "floor 2;'=1+1")
}

func TestResponseReachesTheSendersTeamAndTheAssigneeAndIsDurable(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeSurvivor, newReport("j", getPositionEast(0, 5)))
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("Ana@h4"), Text: "Bring a stretcher"}))
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2), mesh.HandheldID(4)}, p.listSent()[0].Recipients)
	var response client.Response
	require.NoError(t, json.Unmarshal(p.listSent()[0].Body, &response))
	require.Equal(t, client.Response{
		MessageIDs: []string{id}, Sequence: 65536, Status: client.ResponseAssigned, Assignee: "Ana (h4)", AssigneeAddress: "Ana@h4", Text: "Bring a stretcher",
		Subject: "1 possible survivor from h1", Position: getPositionEast(0, 5), PositionSource: client.PositionSourceGround,
	}, response)
	require.Equal(t, 1, p.getMap().OpenSurvivorCount)

	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	require.Contains(t, p.listSent()[1].Recipients, mesh.HandheldID(4), "the former assignee")
	p.restartConsole()
	require.Equal(t, []string{"survivor h1 active closed Ana (h4)"}, summarizeIncidents(p.listIncidents("")))
	require.Len(t, p.listIncidents("")[0].Actions, 2)
	require.Zero(t, p.getMap().OpenSurvivorCount)
}

func TestInvalidResponsesChangeNothing(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveContent(1, message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte("{}")})
	p.receiveMessage(1, client.ContentTypeMarker, client.Marker{UID: "a"})
	p.receiveMessage(2, client.ContentTypeResponse, client.Response{MessageIDs: []string{id}, Status: client.ResponseClosed})
	for request, expectedCode := range map[incident.ResponseRequest]int{
		{Incident: id, Status: "open"}:                                           http.StatusBadRequest,
		{Incident: id, Status: client.ResponseAssigned}:                          http.StatusBadRequest,
		{Incident: id, Status: client.ResponseAssigned, Assignee: new("nobody")}: http.StatusUnprocessableEntity,
		{Incident: "marker-a", Status: client.ResponseClosed}:                    http.StatusBadRequest,
		{Incident: "absent", Status: client.ResponseClosed}:                      http.StatusNotFound,
	} {
		require.Equal(t, expectedCode, p.sendResponse(request), request)
	}
	require.Empty(t, p.listSent())
	require.Equal(t, []string{"mayday h1 active new"}, summarizeIncidents(p.getMap().Pinned))

	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	require.Equal(t, message.AllHands, p.listSent()[0].Channel)
	require.Empty(t, p.getMap().Pinned)
}

func TestClosureThatMissedTheLatestMaydayLeavesItOpen(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "still here"})
	p.receiveMessage(0, client.ContentTypeResponse, client.Response{MessageIDs: []string{id}, Status: client.ResponseClosed})
	require.Equal(t, []string{"mayday h1 active new still here"}, summarizeIncidents(p.getMap().Pinned))
}

func TestSightingsOfOnePersonAreOneIncident(t *testing.T) {
	p := newCommandPost(t, false)
	listCounts := func() (counts [][2]int) {
		for _, record := range p.listIncidents("status=open") {
			counts = append(counts, [2]int{len(record.Sightings), record.DetectionCount})
		}
		return counts
	}
	id := p.receiveMessage(1, client.ContentTypeSurvivor, newReport("a", getPositionEast(22, 8)))
	p.receiveMessage(3, client.ContentTypeSurvivor, newReport("b", getPositionEast(28, 3)))
	require.Equal(t, [][2]int{{2, 1}}, listCounts())
	require.Equal(t, &point{X: 28}, p.listIncidents("")[0].At, "the more precise position")

	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged}))
	secondID := p.receiveMessage(3, client.ContentTypeSurvivor, newReport("c", getPositionEast(24, 8), getPositionEast(25, 8)))
	require.Equal(t, [][2]int{{3, 2}}, listCounts(), "two people of one image are distinct")
	require.Equal(t, client.ResponseNew, p.listIncidents("")[0].Status)
	require.Equal(t, "c1", p.callEndpoint(http.MethodGet, "picture?id="+secondID+"-1", "").Body.String())

	p.receiveMessage(1, client.ContentTypeSurvivor, newReport("far", getPositionEast(60, 100)))
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "camera", DetectionCount: 1, Position: getPositionEast(22, 0), PositionSource: client.PositionSourceImage})
	require.Equal(t, [][2]int{{1, 1}, {1, 1}, {3, 2}}, listCounts(), "a vague position and a camera's position prove nothing")

	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	p.receiveMessage(1, client.ContentTypeSurvivor, newReport("later", getPositionEast(22, 3)))
	require.Equal(t, [][2]int{{1, 1}, {1, 1}, {1, 1}}, listCounts(), "a closed incident takes no sighting")
}

func TestIncidentIsWithdrawnWithItsLastReport(t *testing.T) {
	p := newCommandPost(t, false)
	p.receiveMessage(1, client.ContentTypeSurvivor, newReport("a", getPositionEast(0, 5), getPositionEast(40, 5)))
	p.receiveMessage(3, client.ContentTypeSurvivor, newReport("b", getPositionEast(2, 5)))
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "a", IsWithdrawn: true})
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "b", IsWithdrawn: true}) // of another handheld
	require.Equal(t, 1, p.listIncidents("status=open")[0].DetectionCount)
	p.receiveMessage(3, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "b", IsWithdrawn: true})
	require.Equal(t, []string{"survivor h1 withdrawn new"}, summarizeIncidents(p.listIncidents("status=ended")))
	require.Zero(t, p.getMap().OpenSurvivorCount)
}

func TestEveryIncidentIsReachableByPagesAndFilters(t *testing.T) {
	const markerCount = 450
	p := newCommandPost(t, false)
	p.receiveMessage(3, client.ContentTypeMayday, client.Mayday{Text: "Café collapsed"})
	for index := range markerCount {
		p.receiveMessage(1, client.ContentTypeMarker, client.Marker{UID: fmt.Sprint(index)})
	}
	isListed := map[string]bool{}
	for query := "limit=100"; query != ""; {
		var page incident.List
		p.getJSON("incidents?"+query, &page)
		require.LessOrEqual(t, len(page.Incidents), 100)
		for _, record := range page.Incidents {
			require.False(t, isListed[record.ID])
			isListed[record.ID] = true
		}
		query = ""
		if page.NextBefore != 0 {
			query = fmt.Sprint("limit=100&before=", page.NextBefore)
		}
	}
	require.Len(t, isListed, markerCount+1)
	for _, query := range []string{"kind=mayday&limit=1", "q=CAFE%CC%81", "q=south&status=new"} {
		require.Equal(t, []string{"mayday h3 active new Café collapsed"}, summarizeIncidents(p.listIncidents(query)), query)
	}
	for _, query := range []string{"kind=fire", "limit=0", "before=x", "page=2"} {
		require.Equal(t, http.StatusBadRequest, p.callEndpoint(http.MethodGet, "incidents?"+query, "").Code, query)
	}
}

func TestFailedWriteIsShownAndRepeatedAndHidesNoMayday(t *testing.T) {
	p := newCommandPost(t, false)
	p.applyChange(func() { p.writeErr = store.ErrFull })
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "first"})
	p.waitUntil("the write fails", func() bool { return len(p.getMap().Findings) > 0 })
	view := p.getMap()
	require.Len(t, view.Pinned, 1)
	require.Equal(t, []string{"The incident log is not current: store is full"}, listTexts(view.Findings))
	p.applyChange(func() {
		require.Zero(t, p.acknowledged, "the inbox must keep the mayday")
		p.writeErr = nil
	})
	p.receiveMessage(2, client.ContentTypeMayday, client.Mayday{Text: "second"})
	p.deleteInbox()
	p.waitUntil("the log repeats its own write, and the fault ends", func() bool { return len(p.getMap().Findings) == 0 })
	p.restartConsole()
	require.Equal(t, []string{"mayday h2 active new second", "mayday h1 active new first"}, summarizeIncidents(p.listIncidents("")))
	require.Empty(t, p.getMap().Findings)
}

func TestRecordsOfTheFirstFormatAreMigrated(t *testing.T) {
	const times = `"sent_at":"2020-01-02T03:04:05Z","received_at":"2020-01-02T03:04:05Z"`
	const reportID = "m-h2-0000000000000000-2"
	p := newCommandPost(t, false)
	p.stop()
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "trapped"})
	p.receiveMessage(2, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "j"})
	p.PostRecords([]store.Operation{
		{Key: "console/incident/m-h1-0000000000000000-1", Value: []byte(`{"id":"m-h1-0000000000000000-1","kind":"mayday","state":"active","sender":"h1","callsign":"h1","text":"trapped",` + times + `,"cursor":1}`)},
		{Key: "console/incident/" + reportID, Value: []byte(`{"id":"` + reportID + `","kind":"survivor","state":"active","sender":"h2","callsign":"h2","job_id":"j","detection_count":2,"has_thumbnail":true,` + times + `,"cursor":2}`)},
		{Key: "console/thumbnail/" + reportID, Value: []byte("JPEG")},
	})
	p.deletedCursor = 2
	for range 2 {
		p.restartConsole()
		require.Equal(t, []string{"survivor h2 active new", "mayday h1 active new trapped"}, summarizeIncidents(p.listIncidents("")))
		require.Equal(t, "JPEG", p.callEndpoint(http.MethodGet, "thumbnail?incident="+reportID, "").Body.String())
	}
	p.waitUntil("the old records are deleted", func() bool { return p.listKeys("console/") == nil })
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Cancel: true})
	p.receiveMessage(2, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "j", IsWithdrawn: true})
	require.Len(t, p.listIncidents("status=ended"), 2)
}
