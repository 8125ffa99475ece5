package console

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// replaceAssigneeAtOutdatedPost assigns the incident of payload to h3, and returns the replacement of h3. The post
// firstPost reassigns the incident before it receives change. The assigning post restarts, and gets the roster last.
func (m *mission) replaceAssigneeAtOutdatedPost(payload, change any, address string) *commandPost {
	post, id := m.nodes[0], m.send(m.nodes[1], "", payload, address)
	m.deliverAll()
	m.respond(post, id, client.ResponseAssigned, "h3")
	m.deliverAll()
	m.send(m.nodes[1], "", change, address)
	m.deliverAll(m.nodes[firstPost])
	replacement := m.replaceRescuer(3, 7)
	post.laterRoster.Store(nil)
	m.deliverAll(post, m.nodes[1])
	m.deliverAll()
	m.restart(post)
	m.publishRoster()
	m.deliverAll()
	return replacement
}

func TestReplacementLearnsOfACancellationThatAnOutdatedPostMissed(t *testing.T) {
	runMission(t, func(m *mission) {
		m.requireNothingOpen(m.replaceAssigneeAtOutdatedPost(client.Mayday{Text: "trapped"}, client.Mayday{Cancel: true}, allHands))
	})
}

func TestReplacementLearnsOfAWithdrawalThatAnOutdatedPostMissed(t *testing.T) {
	runMission(t, func(m *mission) {
		m.requireNothingOpen(m.replaceAssigneeAtOutdatedPost(newFinding("a", "", 0, 0.9), client.SurvivorReport{JobID: "a", IsWithdrawn: true}, client.AddressCommandPost))
	})
}

func TestReplacementLearnsOfAMovementThatAnOutdatedPostMissed(t *testing.T) {
	runMission(t, func(m *mission) {
		expected := getPositionEast(900, 0)
		replacement := m.replaceAssigneeAtOutdatedPost(client.Mayday{Position: getPositionEast(100, 0)}, client.Mayday{Position: expected}, client.AddressCommandPost)
		require.Len(m.t, listAssignments(replacement), 1)
		require.Equal(m.t, expected, listAssignments(replacement)[0].Briefing.Position)
	})
}

// checkReopenedIncidentStaysSeparate sends payload twice, and closes the second incident at a post that was
// enrolled while the first was closed.
func checkReopenedIncidentStaysSeparate(m *mission, payload any, isReopenedFirst bool) {
	firstID := m.send(m.nodes[1], "", payload, client.AddressCommandPost)
	m.deliverAll()
	m.respond(m.nodes[0], firstID, client.ResponseClosed, "")
	m.deliverAll()
	post := m.enrollEmptyPost("new post")
	m.deliverAll()
	var secondID string
	if !isReopenedFirst {
		secondID = m.send(m.nodes[1], "", payload, client.AddressCommandPost)
		m.deliverAll()
	}
	m.respond(m.nodes[0], firstID, client.ResponseAssigned, "h3")
	m.deliverAll()
	if isReopenedFirst {
		secondID = m.send(m.nodes[1], "", payload, client.AddressCommandPost)
		m.deliverAll()
	}
	m.respond(post, secondID, client.ResponseClosed, "")
	m.deliverAll()
	require.Len(m.t, listAssignments(m.nodes[3]), 1)
}

func TestNewPostKeepsAReopenedTextSeparateFromAnEqualOne(t *testing.T) {
	for _, isReopenedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(isReopenedFirst), func(t *testing.T) {
			runMission(t, func(m *mission) { checkReopenedIncidentStaysSeparate(m, "need medic", isReopenedFirst) })
		})
	}
}

func TestNewPostKeepsAReopenedMaydaySeparateFromALaterOne(t *testing.T) {
	runMission(t, func(m *mission) { checkReopenedIncidentStaysSeparate(m, client.Mayday{}, false) })
}

func TestDelayedReassignmentOfAnOutdatedPostRestoresNoOldPosition(t *testing.T) {
	runMission(t, func(m *mission) {
		outdated := m.nodes[firstPost]
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		m.deliverAll(outdated)
		replacement := m.replaceRescuer(3, 7)
		m.deliverAll(replacement)
		m.deliverAll(outdated)
		m.deliverAll()
		require.Equal(m.t, getPositionEast(900, 0), listAssignments(replacement)[0].Briefing.Position)
	})
}

func TestClosureEndsAFindingThatAnotherPostGroupedWithAWithdrawnSighting(t *testing.T) {
	for _, assignee := range []string{"", "h3"} {
		t.Run("assignee "+assignee, func(t *testing.T) {
			runMission(t, func(m *mission) {
				other := m.nodes[firstPost]
				m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9), client.AddressCommandPost)
				m.deliverAll()
				m.send(m.nodes[1], "", client.SurvivorReport{JobID: "a", IsWithdrawn: true}, client.AddressCommandPost)
				m.deliverAll(other)
				id := m.send(m.nodes[2], "", newFinding("b", "", 0, 0.9), client.AddressCommandPost)
				m.deliverAll(m.nodes[1])
				m.deliverAll()
				m.respond(other, id, client.ResponseAcknowledged, assignee)
				m.deliverAll()
				m.respond(m.nodes[0], id, client.ResponseClosed, "")
				m.deliverAll()
				m.requireNothingOpen(m.listNodes()...)
			})
		})
	}
}

func TestAssigneeKeepsAMaydayWhoseFirstMessageAnotherPostClosed(t *testing.T) {
	runMission(t, func(m *mission) {
		post, outdated := m.nodes[0], m.nodes[firstPost]
		sendMayday := func(eastM float64) string {
			return m.send(m.nodes[1], "", client.Mayday{Text: "trapped", Position: getPositionEast(eastM, 0)}, client.AddressCommandPost)
		}
		requireAssignment := func(assignee *commandPost, eastM float64) {
			m.t.Helper()
			m.deliverAll()
			require.Len(m.t, listAssignments(assignee), 1)
			require.Equal(m.t, getPositionEast(eastM, 0), listAssignments(assignee)[0].Briefing.Position)
			require.Contains(m.t, listAssignments(assignee)[0].Briefing.Subject, "trapped")
		}
		id := sendMayday(100)
		m.deliverAll()
		sendMayday(500)
		m.deliverAll(outdated)
		m.respond(outdated, id, client.ResponseAssigned, "h3")
		m.respond(outdated, id, client.ResponseClosed, "")
		m.respond(post, id, client.ResponseAssigned, "h3")
		requireAssignment(m.nodes[3], 500)
		replacement := m.replaceRescuer(3, 7)
		requireAssignment(replacement, 500)
		m.respond(outdated, id, client.ResponseAcknowledged, "")
		id = sendMayday(900)
		requireAssignment(replacement, 900)
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

// hideFormerTeamsMessages filters the inbox as service.User.ReadInbox does.
func (p *commandPost) hideFormerTeamsMessages() {
	defer p.lockState()()
	p.inbox = slices.DeleteFunc(p.inbox, func(delivery message.Delivery) bool {
		return event.IsForFormerTeam(p.GetRoster(), p.self, delivery.Content)
	})
}

func TestFormerMemberReadsNothingThatAnOutdatedPostAssignsToItsTeam(t *testing.T) {
	for name, content := range map[string]message.Content{
		"mayday": {ContentType: client.ContentTypeMayday, Body: []byte(`{"text":"gas leak"}`), Urgent: true},
		"text":   {Body: []byte("gas leak"), Urgent: true},
		"photo":  {ContentType: "image/jpeg", Body: []byte("gas leak"), Urgent: true},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, former, member := m.nodes[0], m.nodes[2], m.nodes[3]
				m.moveRescuer(2, "south")
				outdatedRoster := post.GetRoster()
				m.moveRescuer(2, "east")
				post.laterRoster.Store(outdatedRoster)
				request, err := m.buildRoster().AddressMessage(m.nodes[1].GetContact(), []string{client.AddressCommandPost})
				require.NoError(m.t, err)
				request.Content = content
				sent, err := m.nodes[1].SendMessage(m.t.Context(), request)
				require.NoError(m.t, err)
				m.deliverAll()
				m.respond(post, sent.ID.String(), client.ResponseAssigned, "team:south")
				m.deliverAll()
				require.True(m.t, canReadText(former, "", "gas leak"), "the outdated post has addressed the former member")
				former.hideFormerTeamsMessages()
				member.hideFormerTeamsMessages()
				require.False(m.t, canReadText(former, "", "gas leak"))
				require.Empty(m.t, former.listKeys(getEventKey(sent.ID)))
				require.True(m.t, canReadText(member, "", "gas leak"))
			})
		})
	}
}
