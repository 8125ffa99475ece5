package console

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// requireTextNotReceived searches the inbox and the store of p.
func (m *mission) requireTextNotReceived(p *commandPost, text string) {
	m.t.Helper()
	m.requireTextNotStored(p, text)
	defer p.lockState()()
	for _, delivery := range p.inbox {
		require.NotContains(m.t, string(delivery.Body)+string(delivery.Event), text)
	}
}

func TestRestoredRescuerLearnsTheMaydaysSinceItsBackup(t *testing.T) {
	runMission(t, func(m *mission) {
		rescuer := m.nodes[1]
		m.send(rescuer, "", client.Mayday{Text: "Cancelled"}, allHands)
		closedID := m.send(m.nodes[3], "", client.Mayday{Text: "Closed"}, allHands)
		m.deliverAll()
		restoreBackup := m.createBackup(rescuer)
		m.send(rescuer, "", client.Mayday{Cancel: true}, allHands)
		m.send(m.nodes[2], "", client.Mayday{Text: "Trapped"}, allHands)
		m.respond(m.nodes[0], closedID, client.ResponseClosed, "")
		m.deliverAll()
		m.send(m.nodes[3], "", client.Mayday{Text: "After the closure"}, allHands)
		m.deliverAll()
		expected := summarizeIncidents(rescuer.listIncidents("status=open"))
		require.Len(m.t, expected, 2)
		restoreBackup()
		m.deliverAll()
		require.ElementsMatch(m.t, expected, summarizeIncidents(rescuer.listIncidents("status=open")))
	})
}

func TestRestoredRescuerGetsALaterMaydayToItsTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		rescuer := m.nodes[1]
		restoreBackup := m.createBackup(rescuer)
		m.send(m.nodes[2], "", client.Mayday{Text: "Trapped"}, client.AddressOwnTeam, client.AddressCommandPost)
		m.deliverAll()
		restoreBackup()
		m.deliverAll()
		require.Len(m.t, rescuer.listIncidents("status=open"), 1)
	})
}

func TestRescuerWithAnEmptyDiskRecoversItsOwnMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		rescuer, post := m.nodes[1], m.nodes[0]
		for range 5 { // the repeat then has a lower sequence number than its original
			m.send(rescuer, "", client.Marker{UID: "a", Deleted: true}, allHands)
		}
		restoreBackup := m.createBackup(post)
		m.assignNewIncident(client.Mayday{Text: "Trapped"}, allHands, "h3")
		m.eraseDisk(rescuer)
		m.deliverAll()
		for _, p := range m.listNodes() {
			require.Equal(m.t, []string{"mayday h1 active assigned h3 Trapped"}, summarizeIncidents(p.listIncidents("status=open")))
		}
		m.send(rescuer, "", client.Mayday{Cancel: true}, allHands)
		m.deliverAll()
		restoreBackup()
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestRestoredRescuerLearnsItsAssignments(t *testing.T) {
	for _, assignee := range []string{"h3", "team:south"} {
		t.Run(assignee, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, rescuer := m.nodes[0], m.nodes[3]
				closedID := m.assignNewIncident("closed", client.AddressCommandPost, assignee)
				reassignedID := m.assignNewIncident("reassigned", client.AddressCommandPost, assignee)
				m.assignNewIncident(newFinding("withdrawn", "", 0, 0.9), client.AddressCommandPost, assignee)
				m.assignNewIncident(client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)}, client.AddressCommandPost, assignee)
				restoreBackup := m.createBackup(rescuer)
				m.respond(post, closedID, client.ResponseClosed, "")
				m.respond(post, reassignedID, client.ResponseAssigned, "h2")
				m.send(m.nodes[1], "", client.SurvivorReport{JobID: "withdrawn", IsWithdrawn: true})
				m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, client.AddressCommandPost)
				m.assignNewIncident("gas leak", client.AddressCommandPost, assignee)
				restoreBackup()
				require.Len(m.t, listAssignments(rescuer), 4)
				m.deliverAll()
				positions := map[string]*client.Position{}
				for _, card := range listAssignments(rescuer) {
					positions[card.Briefing.Subject] = card.Briefing.Position
				}
				require.Equal(m.t, map[string]*client.Position{"Mayday from h1: trapped": getPositionEast(900, 0), "Urgent message from h1: gas leak": getPositionEast(900, 0)}, positions)
				require.Len(m.t, listAssignments(rescuer), 2)
			})
		})
	}
}

func TestHandheldGetsTheEndOfAMaydayFromARecovery(t *testing.T) {
	for name, end := range map[string]func(m *mission, id string){
		"cancellation": func(m *mission, _ string) { m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands) },
		"closure":      func(m *mission, id string) { m.respond(m.nodes[firstPost], id, client.ResponseClosed, "") },
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", client.Mayday{}, allHands)
				m.deliverAll()
				end(m, id)
				enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
				m.deliverAll(m.nodes[1], m.nodes[firstPost])
				require.Len(m.t, enrolled.listIncidents("status=open"), 1)
				m.restart(m.nodes[0])
				if name == "closure" {
					m.nodes[1].stop()
				}
				m.deliverAll()
				m.requireNothingOpen(enrolled)
			})
		})
	}
}

func TestHandheldThatRecoveredDuringAClosureGetsTheReopenedMayday(t *testing.T) {
	for _, postIndex := range []int{0, firstPost} {
		t.Run(fmt.Sprint("reopened by h", postIndex), func(t *testing.T) {
			runMission(t, func(m *mission) {
				rescuer := m.nodes[2]
				id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
				cancelledID := m.send(m.nodes[3], "", client.Mayday{Text: "cancelled"}, allHands)
				privateID := m.send(m.nodes[0], "Clerk", client.Mayday{Text: privateText}, client.AddressCommandPost)
				m.deliverAll()
				for _, closedID := range []string{id, cancelledID, privateID} {
					m.respond(m.nodes[0], closedID, client.ResponseClosed, "")
				}
				m.deliverAll()
				m.eraseDisk(rescuer)
				m.deliverAll()
				m.restart(m.nodes[0])
				m.send(m.nodes[3], "", client.Mayday{Cancel: true}, allHands)
				m.deliverAll()
				require.Empty(m.t, rescuer.listIncidents("status=open"))
				m.respond(m.nodes[0], privateID, client.ResponseAcknowledged, "")
				m.respond(m.nodes[postIndex], id, client.ResponseAcknowledged, "")
				m.deliverAll()
				require.Equal(m.t, []string{"mayday h1 active acknowledged trapped"}, summarizeIncidents(rescuer.listIncidents("status=open")))
				m.requireTextNotReceived(rescuer, privateText)
				m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
				m.deliverAll()
				m.requireNothingOpen(rescuer)
			})
		})
	}
}

func TestRestoredPostsAnswerReplacesNoLaterBriefing(t *testing.T) {
	for name, move := range map[string]func(m *mission){
		"report": func(m *mission) { m.moveSender(900) },
		"mayday": func(m *mission) {
			m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, client.AddressCommandPost)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.revoke(firstPost)
				m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, client.AddressCommandPost, "h3")
				m.moveSender(100)
				restoreBackup := m.createBackup(m.nodes[0])
				move(m)
				m.requireDestination(900)
				restoreBackup()
				m.deliverAll()
				m.requireDestination(900)
			})
		})
	}
}

func TestRecoveryDisclosesNoPrivateText(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Text: "trapped"}, allHands, "h3")
		m.send(m.nodes[1], "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.send(m.nodes[3], "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.assignPrivateText("h3")
		m.deliverAll()
		m.eraseDisk(m.nodes[2])
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active assigned h3 trapped"}, summarizeIncidents(m.nodes[2].listIncidents("status=open")))
		m.requireTextNotReceived(m.nodes[2], privateText)
	})
}

func TestErasedAssigneeGetsThePrivateTextFromAnyPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(privateText, client.AddressCommandPost, "team:south")
		m.eraseDisk(m.nodes[3])
		m.deliverAll(m.nodes[0], m.nodes[1])
		m.requireSubject(m.nodes[3], privateText)
	})
}

func TestRecoveryChangesNoAlertOfAnIntactDisk(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignAndMoveMayday(allHands, m.nodes[firstPost])
		m.deliverAll(m.nodes[firstPost])
		m.respond(m.nodes[0], m.send(m.nodes[0], "Clerk", privateText, client.AddressCommandPost), client.ResponseAssigned, "h3")
		m.deliverAll(m.nodes[firstPost])
		describeCards := func() (cards []string) {
			for _, card := range listAssignments(m.nodes[3]) {
				encoded, err := json.Marshal([]any{card.ID, card.Status, card.Briefing, len(card.Actions)})
				require.NoError(m.t, err)
				cards = append(cards, string(encoded))
			}
			return cards
		}
		expected := describeCards()
		m.restart(m.nodes[3])
		m.deliverAll(m.nodes[firstPost])
		m.deliverAll(m.nodes[0])
		require.ElementsMatch(m.t, expected, describeCards())
	})
}
