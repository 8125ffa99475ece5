package console

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// restoreAfterRevokedSendersEnds restores the only post from a backup that precedes every kind of end of the incidents
// of h1, and returns that post. Only the text "reopened" is open.
func (m *mission) restoreAfterRevokedSendersEnds() *commandPost {
	post, sender := m.nodes[0], m.nodes[1]
	m.revoke(firstPost)
	closedIDs := []string{
		m.send(sender, "", "reopened", client.AddressCommandPost), m.send(sender, "", "for the post", client.AddressCommandPost),
		m.send(sender, "", "for both", client.AddressOwnTeam, client.AddressCommandPost), m.send(sender, "", "for all", allHands),
		m.send(sender, "Ana", client.Mayday{}, allHands), m.send(sender, "", newFinding("closed", "", 0, 0.9)),
	}
	m.send(sender, "", client.Mayday{}, allHands)
	m.send(sender, "", newFinding("withdrawn", "", 500, 0.9))
	m.deliverAll()
	restoreBackup := m.createBackup(post)
	for _, id := range closedIDs {
		m.respond(post, id, client.ResponseClosed, "")
	}
	m.respond(post, closedIDs[0], client.ResponseAssigned, "h3")
	m.send(sender, "", client.Mayday{Cancel: true}, allHands)
	m.send(sender, "", client.SurvivorReport{JobID: "withdrawn", IsWithdrawn: true})
	m.deliverAll()
	sender.stop()
	restoreBackup()
	return post
}

func TestOnlyPostKeepsEndedIncidentsOfASenderThatIsRevokedLater(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.restoreAfterRevokedSendersEnds()
		m.revoke(1)
		m.deliverAll()
		require.Equal(m.t, []string{"message h1 active assigned h3 reopened"}, summarizeIncidents(post.listIncidents("status=open")))
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
	})
}

func TestNewPostKeepsARevokedSendersEndsThatOvertakeTheIncidents(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, mate := m.nodes[1], m.nodes[2]
		ids := []string{m.send(sender, "", newFinding("a", "", 0, 0.9)), m.send(sender, "", client.Mayday{}, allHands)}
		m.send(sender, "", newFinding("b", "", 500, 0.9))
		m.deliverAll()
		m.send(sender, "", client.SurvivorReport{JobID: "b", IsWithdrawn: true})
		m.deliverAll(mate)
		m.revoke(1)
		for _, id := range ids {
			m.respond(m.nodes[0], id, client.ResponseClosed, "")
		}
		m.deliverAll(mate)
		post := m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[0], m.nodes[firstPost], m.nodes[3])
		m.restart(post)
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

// The new post gets each closure and the withdrawal before any root, and restarts in between.
func TestNewPostKeepsEndsThatArriveBeforeTheirIncidents(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, mate := m.nodes[1], m.nodes[2]
		ids := []string{m.send(sender, "", newFinding("a", "", 0, 0.9)), m.send(sender, "", client.Mayday{}, allHands)}
		m.send(sender, "", newFinding("b", "", 500, 0.9))
		m.deliverAll()
		m.send(sender, "", client.SurvivorReport{JobID: "b", IsWithdrawn: true})
		for _, id := range ids {
			m.respond(m.nodes[0], id, client.ResponseClosed, "")
		}
		m.deliverAll(mate)
		post := m.enrollEmptyPost("new post")
		for _, sent := range append(m.nodes[0].listSent(), sender.listSent()[3]) {
			m.deliver(sent, post)
		}
		m.revoke(1)
		waitUntilIdle()
		require.Empty(m.t, post.listIncidents(""))
		post.deleteInbox()
		m.restart(post)
		m.deliverAll(m.nodes[0], m.nodes[firstPost], m.nodes[3]) // only the outdated team mate has the roots
		require.ElementsMatch(m.t, summarizeIncidents(m.nodes[0].listIncidents("")), summarizeIncidents(post.listIncidents("")))
		m.requireNothingOpen(post)
	})
}

func TestSurvivingPostForwardsADelayedClosureOfARevokedSendersFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		closing, id := m.nodes[0], m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.revoke(1)
		m.respond(closing, id, client.ResponseClosed, "")
		closing.stop()
		post := m.enrollEmptyPost("new post")
		m.deliverAll(closing)
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

func TestOperatorsCatchUpOmitsADeletionThatWentToNoPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Marker{UID: "casevac"}, allHands)
		m.send(m.nodes[1], "", client.Marker{UID: "casevac", Deleted: true}, client.AddressOwnTeam)
		m.deliverAll()
		require.NoError(m.t, m.nodes[0].log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		m.revoke(1)
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 1)
	})
}

func TestResentTextFollowsTheStatusOfItsOriginal(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, id := m.nodes[0], m.nodes[1], m.send(m.nodes[1], "", "gas leak", client.AddressOwnTeam, client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		replacement := m.replaceRescuer(2, 7)
		m.resendFirstMessage(sender, replacement)
		m.requireNothingOpen(replacement)
		m.respond(post, id, client.ResponseAssigned, "h7")
		m.deliverAll(sender)
		require.Equal(m.t, []string{"message h1 active assigned h2 gas leak"}, summarizeIncidents(listAssignments(replacement)))
		m.restart(sender)
		m.deliverAll()
		require.Len(m.t, listAssignments(replacement), 1)
		m.closeWithInitialRoster(post, id)
		m.deliverAll()
		m.requireNothingOpen(replacement)
	})
}

func TestNewTeamMemberLearnsWhatAnOutdatedPostMissed(t *testing.T) {
	for name, test := range map[string]struct {
		outdatedIndex int
		change        func(m *mission, id string)
		expected      *client.Position // nil once the assignment has ended
	}{
		"closure":            {firstPost, func(m *mission, id string) { m.respond(m.nodes[0], id, client.ResponseClosed, "") }, nil},
		"other post":         {0, func(m *mission, id string) { m.respond(m.nodes[firstPost], id, client.ResponseClosed, "") }, nil},
		"another assignment": {firstPost, func(m *mission, id string) { m.respond(m.nodes[0], id, client.ResponseAssigned, "north") }, nil},
		"cancellation":       {firstPost, func(m *mission, _ string) { m.send(m.nodes[1], "", client.Mayday{Cancel: true}) }, nil},
		"movement":           {firstPost, func(m *mission, _ string) { m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}) }, getPositionEast(900, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				current := m.nodes[firstPost-test.outdatedIndex]
				id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped", Position: getPositionEast(100, 0)})
				m.deliverAll()
				m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
				m.deliverAll()
				test.change(m, id)
				m.deliverAll(m.nodes[test.outdatedIndex])
				member := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "south"})
				current.laterRoster.Store(nil)
				m.deliverAll(current, m.nodes[1], m.nodes[2], m.nodes[3])
				require.Len(m.t, listAssignments(member), 1)
				m.restart(m.nodes[test.outdatedIndex])
				m.deliverAll()
				m.publishRoster()
				m.deliverAll()
				for _, p := range []*commandPost{member, m.nodes[3]} {
					if cards := listAssignments(p); test.expected == nil {
						require.Empty(m.t, summarizeIncidents(cards))
					} else {
						require.Len(m.t, cards, 1)
						require.Equal(m.t, test.expected, cards[0].Briefing.Position)
					}
				}
			})
		})
	}
}

func TestOtherPostCopiesNoAssignmentOfAnUnchangedTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
		m.deliverAll()
		m.restart(m.nodes[firstPost])
		m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "north"})
		m.deliverAll()
		require.False(m.t, slices.ContainsFunc(m.nodes[firstPost].listSent(), func(sent message.Status) bool { return sent.ContentType == client.ContentTypeResponse }))
	})
}

func TestAssignedTeamWithoutMembersIsAFault(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
		m.revoke(3)
		m.deliverAll()
		require.Contains(m.t, strings.Join(m.nodes[0].getAlerts("").Faults, "\n"), "The assignee south")
		m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "south"})
		m.deliverAll()
		require.Empty(m.t, m.nodes[0].getAlerts("").Faults)
	})
}

func TestNewPostOfALargeMissionGetsADeletionThatWentToItsPredecessors(t *testing.T) {
	const handheldCount = 100
	runMission(t, func(m *mission) {
		for index := 7; index < handheldCount; index++ {
			m.enroll(roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("h", index)})
		}
		for _, address := range []string{allHands, "south", "h10", "h99"} {
			m.send(m.nodes[0], "", client.Marker{UID: address}, allHands)
			m.send(m.nodes[0], "", client.Marker{UID: address, Deleted: true}, address)
		}
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		post := m.enrollEmptyPost("Command")
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=ended"), 4)
	})
}
