package console

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// replaceRescuer revokes the handheld at index, and enrolls newIndex under its callsign.
func (m *mission) replaceRescuer(index, newIndex int) *commandPost {
	contact := m.nodes[index].GetContact()
	m.revoke(index)
	return m.enroll(roster.Contact{ID: mesh.HandheldID(newIndex), Callsign: contact.Callsign, Team: contact.Team})
}

// enrollEmptyPost enrolls a post whose operator requests no catch-up.
func (m *mission) enrollEmptyPost(callsign string) *commandPost {
	post := m.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: callsign, IsCommandPost: true})

	return post
}

func (m *mission) createBackup(p *commandPost) (restoreBackup func()) {
	unlock := p.lockState()
	records, inbox, outbox, acknowledged, deletedCursor := p.records.Copy(), slices.Clone(p.inbox), slices.Clone(p.outbox), p.acknowledged, p.deletedCursor
	unlock()
	return func() {
		p.stop()
		p.applyChange(func() {
			p.records, p.inbox, p.outbox, p.acknowledged, p.deletedCursor = records.Copy(), slices.Clone(inbox), slices.Clone(outbox), acknowledged, deletedCursor
		})
		m.restart(p)
	}
}

func (m *mission) resendFirstMessage(sender, recipient *commandPost) {
	_, err := sender.SendMessage(m.t.Context(), service.NewCopyRequest(sender.GetRoster(), sender.listSent()[0], []mesh.NodeID{recipient.self}))
	require.NoError(m.t, err)
	m.deliverAll()
}

// closeWithInitialRoster closes an incident at a post that has learned of no enrollment or revocation.
func (m *mission) closeWithInitialRoster(post *commandPost, messageID string) {
	post.laterRoster.Store(nil)
	m.respond(post, messageID, client.ResponseClosed, "")
	m.publishRoster()
}

func (m *mission) requireNothingOpen(nodes ...*commandPost) {
	m.t.Helper()
	for _, p := range nodes {
		require.Empty(m.t, summarizeIncidents(append(p.listIncidents("status=open"), listAssignments(p)...)), p.self.String())
	}
}

// reassignByRestoredPost closes a mayday and reassigns a finding of h3, replaces h3, and restores the post from before those
// actions. It checks that they stand, and returns the replacement.
func (m *mission) reassignByRestoredPost(hasCaughtUp bool) *commandPost {
	post := m.nodes[0]
	m.revoke(firstPost)
	ids := []string{m.send(m.nodes[1], "", client.Mayday{}, allHands), m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))}
	m.deliverAll()
	for _, id := range ids {
		m.respond(post, id, client.ResponseAssigned, "h3")
	}
	m.deliverAll()
	restoreBackup := m.createBackup(post)
	m.respond(post, ids[0], client.ResponseClosed, "")
	m.respond(post, ids[1], client.ResponseAssigned, "h2")
	m.deliverAll()
	replacement := m.replaceRescuer(3, 7)
	if restoreBackup(); hasCaughtUp {
		m.deliverAll(replacement)
	}
	m.deliverAll()
	require.Len(m.t, listAssignments(m.nodes[2]), 1)
	require.Empty(m.t, m.nodes[1].listIncidents("status=open&kind=mayday"))
	require.Empty(m.t, listAssignments(replacement))
	require.Equal(m.t, []string{"mayday h1 active closed h3"}, summarizeIncidents(replacement.listIncidents("kind=mayday")))
	// The restored post may send the finding before it has its own later event back.
	require.Subset(m.t, []string{"survivor h1 active assigned h2"}, summarizeIncidents(replacement.listIncidents("status=open")))
	return replacement
}

func (m *mission) requireOnlyClosedMayday(replacement *commandPost) {
	require.Equal(m.t, []string{"mayday h1 active closed h3"}, summarizeIncidents(replacement.listIncidents("")))
	m.requireNothingOpen(replacement)
}

func TestReassignmentByARestoredPostOverrulesNoLaterAction(t *testing.T) {
	for name, hasCaughtUp := range map[string]bool{"the post meets the replacement at once": false, "the post catches up first": true} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				if replacement := m.reassignByRestoredPost(hasCaughtUp); hasCaughtUp {
					m.requireOnlyClosedMayday(replacement)
				}
			})
		})
	}
}

// The order of the post's goroutines decides, and about half of the runs fail.
func TestKnownIssueReplacementListsAFindingThatWasReassigned(t *testing.T) {
	knownissue.Expect(t, "a restored post sends an assignment to a replacement before it has its own reassignment back")
	for attempt := 0; attempt < 40 && !t.Failed(); attempt++ {
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			m.requireOnlyClosedMayday(m.reassignByRestoredPost(false))
		})
	}
}

func TestReassignmentYieldsToAnotherPostsClosure(t *testing.T) {
	runMission(t, func(m *mission) {
		other, id := m.nodes[firstPost], m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.respond(other, id, client.ResponseClosed, "")
		replacement := m.replaceRescuer(3, 7)
		m.deliverAll(other)
		require.Len(m.t, listAssignments(replacement), 1)
		m.restart(m.nodes[0])
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestReplacementGetsItsAssignmentWhileTheAssigningPostIsDown(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.send(m.nodes[1], "", "gas leak", client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h3")
		m.deliverAll()
		for _, indexes := range [][2]int{{3, 7}, {7, 8}} {
			replacement := m.replaceRescuer(indexes[0], indexes[1])
			m.deliverAll(post)
			require.Len(m.t, listAssignments(replacement), 1)
			require.Contains(m.t, listAssignments(replacement)[0].Briefing.Subject, "gas leak")
		}
		m.deliverAll()
		require.Len(m.t, listAssignments(m.nodes[8])[0].Actions, 1)
		require.False(m.t, canReadText(m.nodes[2], "", "gas leak"))
	})
}

func TestNewTeamMemberGetsTheAssignmentOfATextThatItHas(t *testing.T) {
	runMission(t, func(m *mission) {
		member := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "east"})
		id := m.send(m.nodes[1], "", "need carriers", allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
		m.deliverAll()
		m.contacts[slices.IndexFunc(m.contacts, func(contact roster.Contact) bool { return contact.ID == member.self })].Team = "south"
		m.publishRoster()
		m.deliverAll()
		member.applyChange(func() { member.roster = member.GetRoster() }) // getAlerts takes the team from it
		require.Len(m.t, listAssignments(member), 1)
	})
}

func TestClosureEndsMaydaysThatAnotherPostAssignedTogether(t *testing.T) {
	runMission(t, func(m *mission) {
		post, firstID := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll()
		m.respond(post, firstID, client.ResponseClosed, "")
		secondID := m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.deliverAll(post)
		m.deliverAll()
		m.respond(m.nodes[firstPost], secondID, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.restart(post)
		require.Equal(m.t, []string{"mayday h1 active assigned h3"}, summarizeIncidents(post.listIncidents("status=open")))
		m.respond(post, secondID, client.ResponseClosed, "")
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestNewPostKeepsSeparatelyHandledFindingsApart(t *testing.T) {
	for _, firstAssignee := range []string{"", "h3"} {
		t.Run("assignee "+firstAssignee, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, sender := m.nodes[0], m.nodes[1]
				m.revoke(firstPost)
				ids := []string{m.send(sender, "", newReport("a", getPositionEast(0, 5))), m.send(sender, "", newReport("b", getPositionEast(100, 5)))}
				m.send(sender, "", newReport("both", getPositionEast(0, 5), getPositionEast(100, 5)))
				m.deliverAll()
				m.respond(post, ids[0], client.ResponseAcknowledged, firstAssignee)
				m.respond(post, ids[1], client.ResponseAssigned, "h3")
				m.deliverAll()
				m.eraseDisk(post)
				m.deliverAll()
				m.respond(post, ids[1], client.ResponseClosed, "")
				require.Len(m.t, post.listIncidents("status=open&message_id="+ids[0]), 1)
			})
		})
	}
}

func TestNewPostDoesNotSplitAFindingThatWasAssignedAsAWhole(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.revoke(firstPost)
		for index, assignee := range []string{"", "h2"} {
			id := m.send(m.nodes[3-2*index], "", newReport("job "+assignee, getPositionEast(0, 5)))
			m.deliverAll()
			m.respond(post, id, client.ResponseAcknowledged, assignee)
		}
		m.deliverAll()
		m.eraseDisk(post)
		m.deliverAll(m.nodes[3])
		m.deliverAll()
		require.Len(m.t, post.listIncidents(""), 1)
	})
}

func TestResendToATeamMateChangesNoStatus(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, id := m.nodes[0], m.nodes[1], m.send(m.nodes[1], "", "gas leak", client.AddressOwnTeam, client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, id, client.ResponseAcknowledged, "")
		m.resendFirstMessage(sender, m.replaceRescuer(2, 7))
		require.Equal(m.t, []string{"message h1 active acknowledged gas leak"}, summarizeIncidents(sender.listIncidents("")))
		m.respond(post, id, client.ResponseClosed, "")
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		m.requireNothingOpen(post, sender)
	})
}

func TestResentResponseIsNoFurtherAction(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h3")
		m.resendFirstMessage(post, m.replaceRescuer(2, 7))
		require.Len(m.t, post.listIncidents("")[0].Actions, 1)
	})
}

func TestCatchUpRevivesNoClosedTextOrDeletedMarker(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", "gas leak", allHands)
		m.send(m.nodes[0], "", client.Marker{UID: "post"}, allHands)
		m.send(m.nodes[3], "", client.Marker{UID: "other team"}, allHands)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		for _, uid := range []string{"post", "other team"} {
			m.send(m.nodes[2], "", client.Marker{UID: uid, Deleted: true})
		}
		m.deliverAll()
		for _, index := range []int{0, firstPost, 1} {
			m.revoke(index)
		}
		post := m.enrollEmptyPost("Command")
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

func TestCatchUpOmitsADeletionThatWentToNoPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[3], "", client.Marker{UID: "casevac"}, allHands)
		m.deliverAll()
		m.send(m.nodes[1], "", client.Marker{UID: "casevac", Deleted: true}, client.AddressOwnTeam)
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=open"), 1)
	})
}

func TestNewPostGetsAReopenedFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll(m.nodes[1])
		require.Equal(m.t, []string{"survivor h1 active assigned h3"}, summarizeIncidents(post.listIncidents("")))
	})
}

func checkDelayedClosure(m *mission, isSenderRevoked bool) {
	id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
	m.deliverAll()
	if isSenderRevoked {
		m.revoke(1)
	}
	post := m.enrollEmptyPost("new post")
	m.deliverAll(m.nodes[0])
	m.closeWithInitialRoster(m.nodes[0], id)
	m.deliverAll()
	m.requireNothingOpen(post)
}

func TestNewPostGetsTheClosureOfAPostThatDidNotKnowIt(t *testing.T) {
	runMission(t, func(m *mission) { checkDelayedClosure(m, false) })
}

func TestSurvivingPostAnnouncesAWithdrawalFromBeforeTheRevocation(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.send(m.nodes[1], "", client.SurvivorReport{JobID: "a", IsWithdrawn: true}, client.AddressCommandPost)
		m.nodes[0].stop()
		m.deliverAll(m.nodes[firstPost], m.nodes[1], m.nodes[2])
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
		m.revoke(0)
		m.deliverAll()
		m.requireNothingOpen(m.nodes[3])
	})
}

func TestNewPostGetsADelayedClosureOfARevokedSendersFinding(t *testing.T) {
	runMission(t, func(m *mission) { checkDelayedClosure(m, true) })
}

func TestOnlyPostLearnsOfItsDeletedMarkerAfterARestore(t *testing.T) {
	runMission(t, func(m *mission) {
		require.Empty(m.t, m.restoreOnlyPost().listIncidents("status=open&kind=marker"))
	})
}

func TestOnlyPostKeepsEndedIncidentsAfterARestore(t *testing.T) {
	runMission(t, func(m *mission) { m.requireNothingOpen(m.restoreOnlyPost()) })
}

// restoreOnlyPost returns the only post after a catch-up. Its backup precedes its deletion of a marker, and its
// closure of a revoked handheld's finding.
func (m *mission) restoreOnlyPost() *commandPost {
	post, id := m.nodes[0], m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
	m.revoke(firstPost)
	m.send(post, "", client.Marker{UID: "zone"}, allHands)
	m.deliverAll()
	restoreBackup := m.createBackup(post)
	m.send(post, "", client.Marker{UID: "zone", Deleted: true}, allHands)
	m.respond(post, id, client.ResponseClosed, "")
	m.deliverAll()
	m.revoke(1)
	restoreBackup()
	require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
	m.deliverAll()
	return post
}

func TestCatchUpRevivesNoMarkerWhoseDeletingHandheldIsLost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[0], "", client.Marker{UID: "zone"}, allHands)
		m.send(m.nodes[0], "", client.Marker{UID: "zone", Deleted: true}, "north")
		m.deliverAll()
		m.revoke(0)
		m.revoke(firstPost)
		post := m.enrollEmptyPost("Command")
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

func TestResentTextIsClosedOnARescuersReplacement(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", "gas leak", client.AddressOwnTeam, client.AddressCommandPost)
		replacement := m.replaceRescuer(2, 7)
		m.resendFirstMessage(m.nodes[1], replacement)
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		m.requireNothingOpen(replacement)
	})
}

func TestResentTextKeepsItsStatusIfItsSenderIsLost(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, id := m.nodes[1], m.send(m.nodes[1], "", "gas leak", client.AddressOwnTeam, client.AddressCommandPost)
		m.deliverAll()
		replacement := m.replaceRescuer(2, 7)
		resent, err := sender.SendMessage(m.t.Context(), service.NewCopyRequest(sender.GetRoster(), sender.listSent()[0], []mesh.NodeID{replacement.self}))
		require.NoError(m.t, err)
		m.deliver(resent, replacement)
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll(sender)
		m.requireNothingOpen(replacement)
	})
}

func TestNewTeamMemberGetsItsAssignmentWhileTheAssigningPostIsDown(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "south")
		m.deliverAll()
		member := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "south"})
		m.deliverAll(m.nodes[0])
		require.Len(m.t, listAssignments(member), 1)
	})
}

func TestWipedPostKeepsAClosedSightingOutOfAnOpenFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		post, other := m.nodes[0], m.nodes[firstPost]
		rock := newReport("rock", getPositionEast(0, 20))
		rock.People[0].Probability = 0.99
		closedID := m.send(m.nodes[1], "", rock)
		m.deliverAll()
		m.respond(other, closedID, client.ResponseClosed, "")
		openID := m.send(m.nodes[1], "", newReport("person", getPositionEast(15, 20))) // h1 lacks the closure, and groups both
		m.deliverAll()
		m.eraseDisk(post)
		m.deliverAll()
		m.respond(post, openID, client.ResponseAssigned, "h3")
		m.deliverAll()
		require.Equal(m.t, getPositionEast(15, 20), listAssignments(m.nodes[3])[0].Briefing.Position)
		for _, p := range []*commandPost{post, other, m.nodes[1], m.nodes[2]} {
			require.Equal(m.t, map[string]bool{openID: true}, listOpenMessages(p), p.self.String())
		}
		m.respond(post, openID, client.ResponseClosed, "")
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestReplacementGetsEveryAssignmentOfItsPredecessor(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		for _, payload := range []any{newFinding("a", "", 0, 0.9), newFinding("b", "", 500, 0.9), "gas leak", client.Mayday{}} {
			id := m.send(m.nodes[1], "", payload)
			m.deliverAll()
			m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		}
		replacement := m.replaceRescuer(3, 7)
		m.deliverAll()
		require.Len(m.t, listAssignments(replacement), 4)
	})
}

func TestSenderForwardsTheClosedPartOfAFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.revoke(firstPost)
		openID := m.send(sender, "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(m.nodes[0], openID, client.ResponseClosed, "")
		closedID := m.send(sender, "", newFinding("b", "", 0, 0.9))
		m.deliver(sender.listSent()[1], m.nodes[0])
		m.isDelivered[deliveryKey{m.nodes[0].listSent()[0].ID, sender.self}] = true // h1 keeps both in one finding
		post := m.enrollEmptyPost("new post")
		m.deliverAll(m.nodes[0])
		m.closeWithInitialRoster(m.nodes[0], closedID)
		m.deliverAll()
		require.False(m.t, listOpenMessages(post)[closedID])
	})
}
