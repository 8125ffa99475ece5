package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestFurtherMaydayThatCrossesAClosureGoesToTheNewAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		post, firstID := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseAssigned, "h2")
		m.deliverAll()
		m.respond(post, firstID, client.ResponseClosed, "")
		secondID := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll(post)
		m.deliverAll()
		m.respond(post, secondID, client.ResponseAssigned, "h3")
		m.deliverAll()
		require.Empty(m.t, listAssignments(m.nodes[2]))
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
	})
}

func TestCancellationEndsAReopenedMaydayAndALaterOne(t *testing.T) {
	runMission(t, func(m *mission) {
		post, firstID := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseClosed, "")
		m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseAcknowledged, "")
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(post.listIncidents("status=open")))
	})
}

func TestFindingIsClosedBySeparateClosuresOfItsSightings(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		for index, sender := range []int{3, 1, 1} {
			m.send(m.nodes[sender], "", newReport(fmt.Sprint(index), getPositionEast(float64(18*index), 20)))
			m.deliverAll()
		}
		require.Len(m.t, post.listIncidents(""), 2)
		require.Len(m.t, m.nodes[2].listIncidents(""), 1)
		for _, record := range post.listIncidents("") {
			m.respond(post, record.ID, client.ResponseClosed, "")
		}
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(m.nodes[2].listIncidents("status=open")))
	})
}

func TestLateResponseOfAnotherPostRevivesNoEndedAssignment(t *testing.T) {
	runMission(t, func(m *mission) {
		other, assignee, id := m.nodes[firstPost], m.nodes[3], m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll(assignee)
		m.respond(other, id, client.ResponseAcknowledged, "")
		m.deliverAll(assignee)
		m.send(m.nodes[1], "", client.SurvivorReport{JobID: "a", IsWithdrawn: true})
		m.deliverAll(assignee)
		m.deliverAll(m.nodes[0])
		m.deliverAll()
		require.Empty(m.t, listAssignments(assignee))
	})
}

func TestClosureByAPhoneOfThePostStopsNoRepeat(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		body, err := json.Marshal(client.Response{MessageIDs: []string{id}, Sequence: 1, Status: client.ResponseClosed})
		require.NoError(m.t, err)
		m.nodes[1].receiveContent(0, message.Content{ContentType: client.ContentTypeResponse, Body: body, SenderPhone: "Ana"})
		enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(enrolled.listIncidents("")))
	})
}

func TestResentReportCountsOnceAndStaysWithdrawn(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		for _, report := range []client.SurvivorReport{newFinding("kept", "", 0, 0.9), newFinding("withdrawn", "", 500, 0.9), {JobID: "withdrawn", IsWithdrawn: true}} {
			m.send(sender, "", report)
		}
		sent := sender.listSent()
		for _, p := range []*commandPost{m.nodes[0], m.nodes[2]} {
			for _, delivery := range []message.Delivery{convertToDelivery(sent[0]), convertToDelivery(sent[2]), newRepeat(sent[0]), newRepeat(sent[1])} {
				p.addDelivery(delivery)
			}
			open := p.listIncidents("status=open")
			require.Len(m.t, open, 1)
			require.Equal(m.t, []string{sent[0].ID.String()}, open[0].MessageIDs)
		}
	})
}

func TestMaydaysBeyondTheLimitKeepEveryTextOnce(t *testing.T) {
	runMission(t, func(m *mission) {
		var texts []string
		for index := range 70 {
			texts = append(texts, fmt.Sprint("text ", index))
			m.send(m.nodes[1], "", client.Mayday{Text: texts[index]}, []string{allHands, client.AddressCommandPost}[min(index%5, 1)])
		}
		m.deliverAll()
		for _, sent := range m.nodes[1].listSent() {
			m.nodes[0].addDelivery(newRepeat(sent))
		}
		record := m.nodes[0].listIncidents("")[0]
		require.ElementsMatch(m.t, texts, strings.Split(record.Text, "\n"))
		require.Equal(m.t, texts[len(texts)-1], record.LatestText)
	})
}

func TestNewMemberOfAnAssignedTeamCausesNoNoticeOfAMovement(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
		member := m.enroll(roster.Contact{ID: mesh.HandheldID(8), Callsign: "medic", Team: "south"})
		m.deliverAll()
		for _, p := range []*commandPost{m.nodes[3], member} {
			card := listAssignments(p)[0]
			require.Equal(m.t, card.Actions[0].MessageID, card.Briefing.MessageID)
		}
	})
}

func TestAlertsListAPersonsLaterMaydayBeforeAReopenedOne(t *testing.T) {
	runMission(t, func(m *mission) {
		post, firstID := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{Text: "old"}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseClosed, "")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Text: "new"}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseAcknowledged, "")
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new new", "mayday h1 active acknowledged old"}, summarizeIncidents(m.nodes[2].getAlerts("").Maydays))
	})
}

func TestResponseFollowsAnEarlierOneThatTimedOut(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		post.applyChange(func() { post.isSyncStalled = true })
		code := post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h2")})
		post.applyChange(func() { post.isSyncStalled = false })
		time.AfterFunc(time.Second, func() {
			post.applyChange(func() { post.outbox[0].State = message.Queued; post.process.replica.HandleSent(post.outbox[0]) })
		})
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, summarizeIncidents(post.listIncidents("status=open")))
		require.Equal(m.t, http.StatusInsufficientStorage, code)
	})
}

func TestReassignmentThatTimedOutIsNotSentAgain(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h2")
		m.revoke(2)
		m.deliverAll()
		earlierCount := len(post.listSent())
		post.applyChange(func() { post.isSyncStalled = true })
		m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "h2", Team: "north"})
		time.Sleep(10 * time.Second)
		responses := slices.DeleteFunc(post.listSent()[earlierCount:], func(sent message.Status) bool { return sent.ContentType != client.ContentTypeResponse })
		require.Equal(m.t, 1, len(responses))
	})
}

func TestCancellationLeavesAnExceptedMaydayOpenAndAssigned(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, other := m.nodes[1], m.nodes[firstPost]
		id := m.send(sender, "", client.Mayday{Text: "chest pain"}, client.AddressCommandPost)
		m.send(sender, "", client.Mayday{Text: "911"}, allHands)
		m.deliverAll(other)
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll(other)
		m.send(sender, "", client.Mayday{Cancel: true, Except: []string{id}}, allHands)
		for _, sent := range sender.listSent()[1:3] { // they overtake the excepted mayday
			other.addDelivery(newRepeat(sent))
		}
		m.deliverAll()
		enrolled := m.enrollPost("new post")
		m.deliverAll()
		for _, post := range []*commandPost{m.nodes[0], other, enrolled} {
			require.Equal(m.t, []string{"mayday h1 active assigned h3 chest pain"}, summarizeIncidents(post.listIncidents("status=open")), post.self.String())
		}
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
		m.requireNothingOpen(m.nodes[2])
	})
}
