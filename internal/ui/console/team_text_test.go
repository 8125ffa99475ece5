package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

const privateText = "confidential diagnosis"

func (m *mission) assignPrivateText(team string) {
	id := m.send(m.nodes[1], "", privateText, client.AddressCommandPost)
	m.deliverAll()
	m.respond(m.nodes[0], id, client.ResponseAssigned, team)
	m.deliverAll()
}

func TestOutdatedPostSendsNoPrivateTextToAFormerMember(t *testing.T) {
	for _, isResponsible := range []bool{false, true} {
		t.Run(fmt.Sprint("responsible=", isResponsible), func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.moveRescuer(2, "south")
				outdated := m.buildRoster()
				m.moveRescuer(2, "east")
				m.nodes[firstPost].laterRoster.Store(outdated)
				m.assignPrivateText("south")
				if isResponsible { // as after a restore whose catch-up overtakes the bulletin
					m.nodes[0].laterRoster.Store(outdated)
					m.restart(m.nodes[0])
					m.deliverAll()
				}
				m.publishRoster()
				m.deliverAll()
				for _, delivery := range m.nodes[2].inbox {
					require.NotContains(m.t, string(delivery.Body), privateText)
				}
				require.Contains(m.t, listAssignments(m.nodes[3])[0].Briefing.Subject, privateText)
			})
		})
	}
}

// checkNewMembersText moves h2 to an assigned team while the assigning post is down.
func checkNewMembersText(m *mission, doesPostReturn bool) {
	post := m.nodes[0]
	m.assignPrivateText("south")
	post.stop()
	m.moveRescuer(2, "south")
	m.deliverAll(post)
	if doesPostReturn {
		m.restart(post)
		m.deliverAll()
	}
	cards := listAssignments(m.nodes[2])
	require.Len(m.t, cards, 1)
	require.Contains(m.t, cards[0].Briefing.Subject, privateText)
}

func TestNewTeamMemberGetsThePrivateTextWhenTheAssigningPostReturns(t *testing.T) {
	runMission(t, func(m *mission) { checkNewMembersText(m, true) })
}

func TestNewTeamMemberGetsAPrivateTextFromAnotherPost(t *testing.T) {
	runMission(t, func(m *mission) { checkNewMembersText(m, false) })
}
