package console

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

func (m *mission) requireSubject(assignee *commandPost, text string) {
	m.t.Helper()
	require.Len(m.t, listAssignments(assignee), 1)
	require.Contains(m.t, listAssignments(assignee)[0].Briefing.Subject, text)
}

// assignNewIncident sends payload from h1 to address, assigns it at h0, and returns its message ID.
func (m *mission) assignNewIncident(payload any, address, assignee string) string {
	id := m.send(m.nodes[1], "", payload, address)
	m.deliverAll()
	m.respond(m.nodes[0], id, client.ResponseAssigned, assignee)
	m.deliverAll()
	return id
}

func TestAssigneeGetsAPrivateMaydayThatFollowsOneToAllHands(t *testing.T) {
	for name, sharedText := range map[string]string{"short": "trapped", "longer than a subject": strings.Repeat("x", 300)} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.assignNewIncident(client.Mayday{Text: sharedText}, allHands, "h3")
				m.send(m.nodes[1], "", client.Mayday{Text: "gas leak"}, client.AddressCommandPost)
				m.deliverAll()
				m.requireSubject(m.nodes[3], "gas leak")
				m.respond(m.nodes[0], id, client.ResponseAssigned, "team:south")
				m.deliverAll()
				m.requireSubject(m.nodes[3], "gas leak")
				m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
				m.deliverAll()
				m.requireNothingOpen(m.listNodes()...)
				m.requireTextNotSent(m.nodes[2], "gas leak")
			})
		})
	}
}

func (m *mission) requireTextNotSent(recipient *commandPost, text string) {
	m.t.Helper()
	for _, sent := range m.listAllSent() {
		if slices.Contains(sent.Audience, recipient.self) {
			require.NotContains(m.t, string(sent.Body), text)
		}
	}
}

func TestOtherPersonsOfTheAssigneesHandheldReadNoPrivateSubject(t *testing.T) {
	runMission(t, func(m *mission) {
		p, id := m.nodes[3], m.assignNewIncident(client.Mayday{Text: "trapped"}, allHands, "h3")
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak"}, client.AddressCommandPost)
		m.deliverAll()
		for _, phone := range []string{"", "Clerk"} {
			list, err := p.log.ListIncidents(m.t.Context(), incident.Query{Reader: phone})
			require.NoError(m.t, err)
			record, err := p.log.GetIncident(m.t.Context(), phone, id)
			require.NoError(m.t, err)
			for _, view := range []any{list, record, p.getAlerts(phone)} {
				encoded, err := json.Marshal(view)
				require.NoError(m.t, err)
				require.Equal(m.t, phone == "", strings.Contains(string(encoded), "gas leak"), "phone %q reads %s", phone, encoded)
			}
		}
	})
}

func TestReplacementOfTheOnlyAddressedPostUpdatesTheAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, "Command", "team:south")
		m.revoke(0)
		m.enrollEmptyPost("Command")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, "Command")
		m.deliverAll()
		m.requireDestination(900)
		m.moveRescuer(2, "south")
		m.deliverAll()
		m.requireSubject(m.nodes[2], "trapped")
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, "Command")
		m.deliverAll()
		require.Empty(m.t, listAssignments(m.nodes[3]))
	})
}

func TestNewTeamMemberGetsThePrivateTextOnceTheAssigningPostIsRevoked(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		m.assignNewIncident("gas leak", client.AddressCommandPost, "team:south")
		m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[1])
		m.deliverAll()
		m.moveRescuer(2, "south")
		m.deliverAll(m.nodes[0])
		m.revoke(0)
		m.deliverAll()
		m.requireSubject(m.nodes[2], "gas leak")
	})
}

func TestOnlyThePresentMembersOfATeamGetALaterPrivateMaydayText(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveRescuer(2, "south")
		m.assignNewIncident(client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, client.AddressCommandPost, "team:south")
		m.moveRescuer(2, "east")
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak", Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		m.requireDestination(900)
		m.requireSubject(m.nodes[3], "gas leak")
		m.requireTextNotSent(m.nodes[2], "gas leak")
	})
}

func TestFormerMemberReadsNoLaterPrivateTextOfAnOutdatedPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveRescuer(2, "south")
		post := m.nodes[0]
		m.assignNewIncident(client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, client.AddressCommandPost, "team:south")
		outdatedRoster := post.GetRoster()
		m.moveRescuer(2, "east")
		post.laterRoster.Store(outdatedRoster)
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak", Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		m.requireDestination(900)
		m.publishRoster()
		m.deliverAll()
		m.requireSubject(m.nodes[3], "gas leak")
		former := m.nodes[2]
		m.requireTextNotStored(former, "gas leak")
		former.hideFormerTeamsMessages()
		require.False(m.t, canReadText(former, "", "gas leak"))
	})
}

func TestPostRepeatsNoPrivateSubjectThatItGotFromTheAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Text: "trapped"}, allHands, "h3")
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak"}, client.AddressCommandPost)
		m.deliverAll()
		for _, index := range []int{0, 1, firstPost} {
			m.revoke(index)
		}
		m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[2])
		bystander := m.replaceRescuer(2, 20)
		m.deliverAll()
		require.Len(m.t, bystander.listIncidents("status=open"), 1)
		defer bystander.lockState()()
		for _, record := range bystander.records.Values() {
			require.NotContains(m.t, string(record.Value), "gas leak")
		}
	})
}

func TestFormerMemberDiscardsThePrivateTextOfAnOutdatedPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveRescuer(2, "south")
		outdatedRoster := m.nodes[0].GetRoster()
		m.moveRescuer(2, "east")
		m.nodes[0].laterRoster.Store(outdatedRoster)
		m.assignNewIncident(client.Mayday{Text: "gas leak"}, client.AddressCommandPost, "team:south")
		m.requireSubject(m.nodes[3], "gas leak")
		m.requireTextNotStored(m.nodes[2], "gas leak")
	})
}

func TestLaterAssigneesGetThePositionOfAPrivateMaydayThatFollowsOneToAllHands(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.assignNewIncident(client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, allHands, "team:south")
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak", Position: getPositionEast(100, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAcknowledged, "")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.requireSubject(m.nodes[3], "gas leak")
		m.requireTextNotSent(m.nodes[2], "gas leak")
		m.moveRescuer(2, "south")
		replacement := m.replaceRescuer(3, 20)
		m.deliverAll(m.nodes[0])
		for _, assignee := range []*commandPost{m.nodes[2], replacement} {
			require.Len(m.t, listAssignments(assignee), 1)
			require.Equal(m.t, getPositionEast(900, 0), listAssignments(assignee)[0].Briefing.Position)
		}
	})
}

func TestFormerAssigneeReadsNoLaterPrivateText(t *testing.T) {
	for _, addresses := range [][]string{{client.AddressCommandPost}, {client.AddressCommandPost, "Medic@h3"}} {
		t.Run(strings.Join(addresses, ","), func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, addresses...)
				m.deliverAll()
				for _, assignee := range []string{"Porter@h3", "Medic@h3"} {
					m.respond(m.nodes[0], id, client.ResponseAssigned, assignee)
					m.deliverAll()
				}
				m.send(m.nodes[1], "", client.Mayday{Text: "hepatitis"}, addresses...)
				m.deliverAll()
				m.respond(m.nodes[0], id, client.ResponseAcknowledged, "")
				m.deliverAll()
				for _, phone := range []string{"Porter", "Medic"} {
					encoded, err := json.Marshal(m.nodes[3].getAlerts(phone))
					require.NoError(m.t, err)
					require.Contains(m.t, string(encoded), "Mayday from h1")
					require.Equal(m.t, phone == "Medic", strings.Contains(string(encoded), "hepatitis"), "phone %q reads %s", phone, encoded)
				}
			})
		})
	}
}

// moveMaydayOfTwoResponsiblePosts assigns h3 a mayday that h0 got through its team and two posts got by name.
// It revokes the assigning post, and sends a further mayday to all hands from 900 m east.
func (m *mission) moveMaydayOfTwoResponsiblePosts() {
	assigning := m.enrollEmptyPost("third")
	m.moveRescuer(0, m.nodes[1].GetContact().Team)
	m.deliverAll()
	id := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, "team", "post5", "third")
	m.deliverAll()
	m.respond(assigning, id, client.ResponseAssigned, "h3")
	m.deliverAll()
	m.revoke(secondPost)
	m.deliverAll()
	m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
	m.deliverAll()
}

func TestPostDoesNotOverwriteTheUpdateOfAnEarlierPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMaydayOfTwoResponsiblePosts()
		m.requireDestination(900)
	})
}

func TestAssigneeGetsAMoveThatOnlyAnotherPostReceived(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMaydayOfTwoResponsiblePosts()
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(1700, 0)}, "post5")
		m.deliverAll()
		m.requireDestination(1700)
	})
}

func TestAssigneeOfAMaydayByNameGetsThePositionOfOneToAllHands(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, "Command", "h3")
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll()
		m.requireDestination(900)
	})
}

func TestMaydayByNameTakesOnlyALaterPositionFromAnotherIncident(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.send(sender, "", client.Mayday{Position: getPositionEast(50, 0)}, allHands)
		id := m.assignNewIncident(client.Mayday{Text: privateText, Position: getPositionEast(100, 0)}, "Command", "h3")
		m.requireDestination(100)
		m.send(sender, "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.send(sender, "", client.Mayday{}, "Command")
		m.requireDestination(900)
		m.send(sender, "", client.Mayday{Position: getPositionEast(1700, 0)}, "Command")
		m.requireDestination(1700)
		require.Len(m.t, post.listIncidents("status=open"), 2)
		require.Len(m.t, post.listIncidents("message_id=" + id)[0].MessageIDs, 3)
		require.False(m.t, canReadText(post, "Clerk", privateText))
	})
}

func TestActionOfAPostWithoutTheLatestMaydayKeepsTheAssigneesDestination(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.assignAndMoveMayday(allHands)
		m.requireDestination(700)
		m.nodes[0].applyChange(func() { // stands in for the mayday's sender_start
			m.nodes[0].positions = []service.PositionReport{{Contact: m.nodes[1].GetContact(), Position: getPositionEast(700, 0), Age: time.Hour}}
		})
		m.send(m.nodes[1], "", client.Mayday{Text: privateText, Position: getPositionEast(900, 0)}, "Command")
		m.requireDestination(900)
		m.moveSender(700)
		m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
		m.requireDestination(900)
		m.requireTextNotReceived(m.nodes[firstPost], privateText)
	})
}

func TestPostWithAFullDiskSendsANewPositionWithoutALongText(t *testing.T) {
	runMission(t, func(m *mission) {
		post, text := m.nodes[0], strings.Repeat("x", 5800)
		m.assignNewIncident(client.Mayday{Text: text, Position: getPositionEast(100, 0)}, client.AddressCommandPost, "h3")
		post.applyChange(func() { post.maxBodyBytes = 4000 })
		m.send(m.nodes[1], "", client.Mayday{Text: "moved", Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		m.requireDestination(900)
		m.requireSubject(m.nodes[3], text)
		post.applyChange(func() { post.maxBodyBytes = 0 })
		m.deliverAll()
		m.requireSubject(m.nodes[3], text+"\nmoved")
	})
}

func TestAssigneeGetsTheWholeOfALongText(t *testing.T) {
	runMission(t, func(m *mission) {
		text := strings.Repeat("<", 5000) + " only after the gas is shut off"
		m.assignNewIncident(text, client.AddressCommandPost, "h3")
		m.requireSubject(m.nodes[3], text)
	})
}

func TestAssigneeGetsTheWholeOfAnOversizedText(t *testing.T) {
	runMission(t, func(m *mission) {
		text := strings.Repeat("<", 20_000) + "gas leak" + strings.Repeat("<", 20_000)
		m.assignNewIncident(text, client.AddressCommandPost, "h3")
		m.requireSubject(m.nodes[3], text)
		require.False(m.t, canReadText(m.nodes[3], "Clerk", "gas leak"))
		m.requireTextNotSent(m.nodes[2], "gas leak")
		for _, sent := range m.nodes[0].listSent() {
			require.Less(m.t, len(sent.Body), message.MaxBodyBytes)
		}
	})
}

func TestAssignedPersonGetsEachFurtherPrivateText(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Text: "no gas leak"}, client.AddressCommandPost, "h3")
		m.send(m.nodes[1], "", client.Mayday{Text: "gas leak"}, client.AddressCommandPost)
		m.deliverAll()
		m.requireSubject(m.nodes[3], "no gas leak\ngas leak")
	})
}

func TestAssigneesTextEndsWithTheLatestOneAfterARepetition(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Text: "gas is leaking"}, client.AddressCommandPost, "h3")
		for _, text := range []string{"gas is shut off", "gas is leaking", "gas is shut off", "gas is leaking"} {
			m.send(m.nodes[1], "", client.Mayday{Text: text}, client.AddressCommandPost)
			m.send(m.nodes[1], "", client.Mayday{}, client.AddressCommandPost)
			m.deliverAll()
			require.Regexp(m.t, text+"$", listAssignments(m.nodes[3])[0].Briefing.Subject)
		}
	})
}

func TestAllHandsMaydayEndsWithItsLatestTextAfterARepetition(t *testing.T) {
	runMission(t, func(m *mission) {
		var id string
		for _, text := range []string{"gas is leaking", "gas is shut off", "gas is leaking", "gas is leaking"} {
			id = m.send(m.nodes[1], "", client.Mayday{Text: text}, allHands)
		}
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		const expected = "gas is leaking\ngas is shut off\ngas is leaking"
		require.Equal(m.t, expected, m.nodes[2].listIncidents("")[0].Text)
		require.Regexp(m.t, ": "+expected+"$", listAssignments(m.nodes[3])[0].Briefing.Subject)
	})
}
