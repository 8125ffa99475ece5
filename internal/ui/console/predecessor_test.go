package console

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// replaceHandheld revokes p, and returns its replacement.
func (m *mission) replaceHandheld(p *commandPost) *commandPost {
	contact := p.GetContact()
	m.revoke(contact.ID.Index())
	contact.ID = mesh.HandheldID(10 + len(m.contacts))
	return m.enroll(contact)
}

func TestReplacementCancelsTheMaydaysOfItsPerson(t *testing.T) {
	for _, phone := range []string{"", "Ana"} {
		for _, address := range []string{allHands, client.AddressCommandPost} {
			for _, isBeforeRepair := range []bool{false, true} {
				t.Run(fmt.Sprint(phone, address, isBeforeRepair), func(t *testing.T) {
					runMission(t, func(m *mission) {
						lost := m.nodes[1]
						lost.applyChange(func() { lost.phonePersonID = 7 })
						m.send(lost, phone, client.Mayday{Text: "trapped"}, address)
						m.restart(lost)
						id := m.send(lost, phone, client.Mayday{Text: "water is rising"}, address)
						m.send(lost, "Ben", client.Mayday{Text: "of another person"}, address)
						m.deliverAll()
						m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
						m.deliverAll()
						replacement := m.replaceHandheld(m.replaceHandheld(lost))
						replacement.applyChange(func() { replacement.phonePersonID = event.UnidentifiedPerson })
						if !isBeforeRepair {
							m.deliverAll()
							person := replacement.GetRoster().GetPhone(replacement.self, phone)
							alerts, err := replacement.log.GetAlerts(m.t.Context(), person, 0)
							require.NoError(m.t, err)
							for _, record := range alerts.Maydays {
								require.Equal(m.t, record.Callsign != "Ben", record.Address == person.Address(), "the page offers to cancel only its own")
							}
							require.NotEmpty(m.t, alerts.Maydays)
						}
						m.send(replacement, phone, client.Mayday{Cancel: true}, allHands)
						if waitUntilIdle(); isBeforeRepair {
							m.restart(replacement)
						}
						m.deliverAll()
						for _, post := range []*commandPost{m.nodes[0], m.nodes[firstPost]} {
							open := post.listIncidents("status=open")
							require.Len(m.t, open, 1)
							require.Equal(m.t, "of another person", open[0].Text)
						}
						require.Empty(m.t, listTasks(m.nodes[3], new("")))
					})
				})
			}
		}
	}
}

func TestNobodyElseCancelsTheMaydayOfALostHandheld(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Text: "of the owner"}, allHands)
		m.send(m.nodes[1], "Ana", client.Mayday{Text: "of the phone"}, allHands)
		m.deliverAll()
		replacement := m.replaceHandheld(m.nodes[1])
		replacement.applyChange(func() { replacement.phonePersonID = 9 })
		m.deliverAll()
		m.send(replacement, "Ana", client.Mayday{Cancel: true}, allHands) // a new person
		content := message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Urgent: true, Body: []byte(`{"cancel":true}`)}
		_, err := replacement.SendEvent(m.t.Context(), message.Request{Content: content}, replica.Options{KnownMaydayIDs: []string{}})
		require.NoError(m.t, err)
		content.ContentType = event.ContentTypeCancellation
		_, err = m.nodes[2].SendEvent(m.t.Context(), message.Request{Content: content}, replica.Options{Inherited: &event.Event{ID: m.nodes[1].listSent()[0].ID}})
		require.NoError(m.t, err)
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 2)
	})
}

func TestReplacementsContinueTheTaskOfASector(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		id := postJSON[sectorChange](m.nodes[0], "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
		task := postJSON[fold.Task](m.nodes[0], "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
		m.deliverAll()
		assignee := m.replaceHandheld(m.nodes[1])
		m.deliverAll()
		post := m.replaceHandheld(m.nodes[0])
		m.deliverAll()
		sectors := post.listIncidents("kind=sector")
		require.Len(m.t, sectors, 1)
		require.Equal(m.t, task.Marker.Outline, sectors[0].Marker.Outline)
		repeated := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: assignee.GetContact().Callsign}, http.StatusOK)
		require.Equal(m.t, task.ID, repeated.ID)
		require.Equal(m.t, assignee.self.String(), repeated.AssigneeAddress)
		postJSON[fold.Task](post, "tasks/"+task.ID, incident.TaskAnswer{State: fold.TaskReleased}, http.StatusOK)
		m.deliverAll()
		require.True(m.t, listTasks(assignee, new(""))[0].IsReleased)
	})
}

func TestKnownIssueCancellationFromABlankDiskIsLostInARestart(t *testing.T) {
	knownissue.Expect(t, "the mayday that returns may be later than the cancellation, if an image of the disk was put back")
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.eraseDisk(sender)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		waitUntilIdle()
		m.restart(sender)
		m.deliverAll()
		m.requireNothingOpen(m.nodes[0])
	})
}

func TestBlankDiskGetsATeamMarkerOfAnEarlierFormat(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Marker{UID: "mill", Position: &client.Position{}})
		m.deliverAll()
		m.restartFromThirdFormat(m.listNodes()...)
		m.deliverAll()
		require.Len(m.t, m.nodes[2].listIncidents("kind=marker"), 1)
		m.eraseDisk(m.nodes[2])
		m.deliverAll()
		require.Len(m.t, m.nodes[2].listIncidents("kind=marker"), 1, "after the lost disk")
	})
}
