package console

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

func (p *commandPost) setPosition(rescuerIndex int, eastM float64) {
	p.applyChange(func() {
		p.positions = []service.PositionReport{{Contact: p.roster.Contacts[rescuerIndex], Position: getPositionEast(eastM, 0)}}
	})
}

func (p *commandPost) getAlerts(phone string) incident.Alerts {
	p.waitUntil("the log is loaded", func() bool { return p.log.Refresh(p.t.Context()) == nil })
	alerts, err := p.log.GetAlerts(p.t.Context(), p.GetRoster().GetPhone(p.self, phone), 0)
	require.NoError(p.t, err)
	return alerts
}

func TestAssigneeIsToldOfAMovementAndOfTheEnd(t *testing.T) {
	p, assignee := newCommandPost(t, false), newHandheld(t, 3, newRoster())
	awaitBriefing := func(sentCount int) *fold.Briefing {
		p.waitUntil("the command post sends the update", func() bool { return len(p.listSent()) == sentCount })
		deliverSent(p, assignee)
		return assignee.getAlerts("").Answered[0].Briefing
	}
	p.setPosition(1, 80)
	maydayID := p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Position: getPositionEast(0, 0)})
	require.Nil(t, p.listIncidents("")[0].SenderPosition, "a handheld at rest says nothing about its owner")
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: maydayID, Status: client.ResponseAssigned, Assignee: new("south")}))
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Position: getPositionEast(200, 0)})
	require.Equal(t, getPositionEast(200, 0), awaitBriefing(2).Position)
	require.Equal(t, client.ResponseNew, p.listIncidents("")[0].Status, "an update acknowledges nothing")
	sender := newHandheld(t, 1, newRoster())
	sender.applyChange(func() { sender.clockOffset = time.Hour })
	sender.sendMessage(0, event.ContentTypePosition, event.Position{Position: getPositionEast(500, 0)})
	deliverSent(sender, p)
	require.Equal(t, getPositionEast(500, 0), awaitBriefing(3).SenderPosition)
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Cancel: true})
	require.Equal(t, fold.StateCancelled, awaitBriefing(4).EndState)

	reportID := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("j", "", 0, 0.9))
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: reportID, Status: client.ResponseAssigned, Assignee: new("h3")}))
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "j", IsWithdrawn: true})
	p.restartConsole()
	require.Equal(t, fold.StateWithdrawn, awaitBriefing(6).EndState)
	require.Len(t, assignee.getAlerts("").Answered, 2)
	p.deleteInbox()
	require.Len(t, p.listSent(), 6)
}

func TestClosedIncidentKeepsItsPositionAndItsLastClosure(t *testing.T) {
	for _, content := range []message.Content{{Body: []byte("gas"), Urgent: true}, {ContentType: client.ContentTypeMayday, Body: []byte("{}")}} {
		p := newCommandPost(t, false)
		p.setPosition(1, 70)
		id := p.receiveContent(1, content)
		for _, status := range []client.ResponseStatus{client.ResponseClosed, client.ResponseAcknowledged, client.ResponseClosed} {
			require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: status}))
		}
		p.deleteInbox()
		p.setPosition(1, 900)
		p.restartConsole()
		var collection struct {
			Features []struct{ Properties map[string]any }
		}
		p.getJSON("incidents.geojson", &collection)
		properties := collection.Features[0].Properties
		require.Equal(t, []any{getPositionEast(70, 0).Longitude, "2020-01-02T03:06:05Z"}, []any{properties["longitude"], properties["closed_at"]})
	}
}

func TestSecondOperatorUndoesNoAssignment(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h3"), LatestActionID: new("")}))
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged}))
	require.Equal(t, http.StatusConflict, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed, LatestActionID: new("")}))
	require.Equal(t, []string{"mayday h1 active assigned h3"}, summarizeIncidents(p.listIncidents("q=Team+North")))
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged, Assignee: new("")}))
	require.Equal(t, []string{"mayday h1 active acknowledged"}, summarizeIncidents(p.listIncidents("")))
}

func TestPrivateMessageIsVisibleOnlyToItsAddressee(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveContent(1, message.Content{ContentType: client.ContentTypeMayday, Body: []byte("{}"), RecipientPhones: []message.Phone{{Handheld: p.self, Callsign: "Ana"}}})
	require.Empty(t, p.listIncidents(""))
	require.Equal(t, http.StatusNotFound, p.callEndpoint(http.MethodGet, "incident?id="+id, "").Code)
	require.Empty(t, p.getAlerts("Ben").Maydays)
	require.Len(t, p.getAlerts("Ana").Maydays, 1)
}

func TestClosureReachesTheTeamThatTheSenderHasLeft(t *testing.T) {
	p := newCommandPost(t, false)
	id := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("j", "", 0, 0.9))
	p.deleteInbox()
	p.stop()
	p.roster.Contacts[1].Team = "south"
	p.roster = roster.New(testOrigin, p.roster.Contacts)
	p.startConsole(false)
	require.Equal(t, http.StatusOK, p.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	require.Len(t, p.listSent()[0].Recipients, rescuerCount)
}
