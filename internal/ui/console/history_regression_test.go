package console

import (
	"cmp"
	"encoding/json"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

func TestFormerTeamMemberGivesItsLastCopyToThePosts(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, holder, posts := m.nodes[1], m.nodes[2], []*commandPost{m.nodes[0], m.nodes[firstPost]}
		var packetCount atomic.Int64 // from holder to the first post
		m.checkDatagram = func(origin, destination mesh.NodeID, _ []byte) bool {
			if origin == holder.self && destination == posts[0].self {
				packetCount.Add(1)
			}
			return false
		}
		team := client.AddressTeamPrefix + holder.GetContact().Team
		m.send(sender, "", client.Mayday{Text: "trapped"}, client.AddressCommandPost, team)
		m.deliverAll()
		m.moveRescuer(2, "east")
		m.send(m.nodes[3], "", client.Mayday{Text: "after the move"}, client.AddressCommandPost, team)
		m.deliverAll()
		m.revoke(1)
		for _, post := range posts {
			m.eraseDisk(post)
		}
		m.deliverAll()
		for _, post := range posts {
			require.True(m.t, canReadText(post, "", "trapped"))
		}
		require.False(m.t, canReadText(holder, "", "after the move"))

		m.connect(m.listNodes())
		m.settle(100 * time.Second)
		packetCount.Store(0)
		for range 10 {
			require.NoError(m.t, holder.log.RequestCatchUp(m.t.Context()))
			time.Sleep(time.Second)
		}
		waitUntilIdle()
		require.Less(m.t, packetCount.Load(), int64(15), "a set that the post has whole is not compared again")
	})
}

// h3 lacks the private mayday, whose closure separates the two incidents at the posts.
func TestAssigneeKeepsItsCardBesideAnotherIncidentOfTheSameSender(t *testing.T) {
	for _, closures := range [][][]int{{{0, 2}, {0, 1}}, {{1}}} { // the indexes of the maydays that each closure names
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			sender, post, assignee := m.nodes[1], m.nodes[0], m.nodes[3]
			var ids []string
			for _, address := range []string{allHands, client.AddressCommandPost, allHands} {
				ids = append(ids, m.send(sender, "", client.Mayday{Text: "trapped"}, address))
			}
			m.deliverAll()
			// Each action names the maydays that its post had at the time.
			responses := make([]client.Response, len(closures))
			for index, named := range closures {
				responses[index].Status = client.ResponseClosed
				for _, maydayIndex := range named {
					responses[index].MessageIDs = append(responses[index].MessageIDs, ids[maydayIndex])
				}
			}
			for index, response := range append(responses,
				client.Response{Status: client.ResponseAssigned, MessageIDs: ids[2:], Assignee: "h3", AssigneeAddress: "h3"},
				client.Response{Status: client.ResponseAssigned, MessageIDs: ids[:2], Assignee: "h2", AssigneeAddress: "h2"},
			) {
				response.Sequence = uint32(index + 1)
				body, err := json.Marshal(response)
				require.NoError(t, err)
				_, err = post.SendMessage(t.Context(), message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeResponse, Body: body}})
				require.NoError(t, err)
			}
			m.deliverAll()
			require.ElementsMatch(t, []string{"mayday h1 active assigned h2 trapped", "mayday h1 active assigned h3 trapped"}, summarizeIncidents(post.listIncidents("")))
			require.Equal(t, []string{"mayday h1 active assigned h3 trapped"}, summarizeIncidents(listAssignments(assignee)), "closures=%v", closures)
		})
	}
}

// After a disk loss, two open maydays of one person can have the same clock.
func TestSenderSettlesOnOnePositionForMaydaysWithEqualClocks(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		sender.applyChange(func() { sender.ownPosition = getPositionEast(0, 0) })
		m.send(sender, "", client.Mayday{Position: getPositionEast(100, 0)}, "h2")
		m.deliverAll()
		m.eraseDisk(sender)
		m.clockSteps[sender.self] = -time.Minute
		m.send(sender, "", client.Mayday{Position: getPositionEast(200, 0)}, allHands)
		m.deliverAll()
		records := listAllIncidents(sender, "")
		require.Len(m.t, records, 2)
		require.Equal(m.t, records[0].LocatedClock, records[1].LocatedClock)
		sentCount := len(sender.listSent())
		time.Sleep(10 * time.Minute)
		require.Len(m.t, sender.listSent(), sentCount)
	})
}

// The incident of a damaged mayday takes no position until a peer has supplied that mayday again.
func TestSenderWithADamagedMaydaySendsEachPositionOnce(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		sender.applyChange(func() { sender.ownPosition = getPositionEast(0, 0) })
		id := m.send(sender, "", client.Mayday{Position: getPositionEast(0, 0)}, allHands)
		m.deliverAll()
		sender.setRecordError(getEventKey(event.ParseIDs(id)[0]), store.ErrCorrupt)
		for index := 1; index <= 2; index++ {
			sender.applyChange(func() { sender.ownPosition = getPositionEast(float64(100*index), 0) })
			time.Sleep(time.Minute)
			require.Len(m.t, sender.listSent(), 1+index)
		}
		m.deliverAll()
		require.Equal(m.t, getPositionEast(200, 0), m.nodes[0].listIncidents("")[0].GetDestination())
	})
}

// The move changes which sightings may merge on their sender, but not the stored finding, which its team already reads as the assignee.
func TestTeamMoveRegroupsAFindingThatIsOtherwiseUnchanged(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, otherTeam := m.nodes[1], m.nodes[3].GetContact().Team
		id := m.send(sender, "", newFinding("first", "", 0, 0.9), client.AddressCommandPost, client.AddressTeamPrefix+otherTeam)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, client.AddressTeamPrefix+sender.GetContact().Team)
		m.deliverAll()
		m.connect([]*commandPost{sender, m.nodes[2]}) // no update of a post names both sightings
		m.send(m.nodes[2], "", newFinding("second", "", 0, 0.9), allHands)
		m.settle(time.Minute)
		require.Len(m.t, listAllIncidents(sender, ""), 2)
		m.moveRescuer(1, otherTeam)
		require.Len(m.t, listAllIncidents(sender, ""), 1)
	})
}

func TestSecondCancellationEndsAMaydayWhoseFirstIsLost(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		waitUntilIdle()
		m.restart(sender) // the second cancellation is in another stream
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		sent := sender.listSent()
		m.deliver(sent[len(sent)-1], m.nodes[0])
		m.revoke(1)
		m.deliverAll()
		for _, p := range m.listNodes() {
			m.requireNothingOpen(p)
		}
	})
}

// The mayday reaches the new member before its roster does, and its assignment to a phone then restricts its readers.
func TestNewTeamMemberReadsAMaydayThatItsPhoneWasAssignedBeforeItHeardOfTheMove(t *testing.T) {
	runMission(t, func(m *mission) {
		member := m.nodes[2]
		outdatedRoster := member.GetRoster()
		m.moveRescuer(2, "south")
		member.laterRoster.Store(outdatedRoster)
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, client.AddressCommandPost, "team:south")
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "Ana@h2")
		m.deliverAll()
		m.publishRoster()
		m.deliverAll()
		require.True(m.t, listOpenMessages(member)[id])
	})
}

// An assignment names two sightings, and a post that knows only the first replaces it. The second is an incident of
// its own on any handheld that groups them differently, so the assignment must hold wherever they are merged too.
func TestAssignmentHoldsWhileItDecidesOneRoot(t *testing.T) {
	for _, otherAssignee := range []string{"", "h2"} {
		t.Run("other assignee "+otherAssignee, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, other, assignee := m.nodes[0], m.nodes[firstPost], m.nodes[3]
				ids := []string{m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9), allHands)}
				m.deliverAll()
				ids = append(ids, m.send(m.nodes[1], "", newFinding("b", "", 1, 0.9), allHands))
				m.deliverAll(other)
				m.respond(post, ids[0], client.ResponseAssigned, "h3")
				m.deliverAll(other)
				m.respond(other, ids[0], client.ResponseClosed, "")
				if m.respond(other, ids[0], client.ResponseAcknowledged, ""); otherAssignee != "" {
					m.respond(other, ids[0], client.ResponseAssigned, otherAssignee)
				}
				m.deliverAll()
				require.Len(m.t, listAssignments(assignee), 1)
				require.Len(m.t, post.listIncidents("status=assigned"), len(post.listIncidents("")), "no assignee works on what the post shows as unassigned")
				for _, record := range post.listIncidents("") {
					m.respond(post, record.ID, client.ResponseClosed, "")
				}
				m.deliverAll()
				m.requireNothingOpen(m.listNodes()...)
			})
		})
	}
}

// The closure names a private mayday too, which the assignee lacks and which must not join the two others at the posts.
func TestAssigneeHasThePostsPositionAfterTheSenderLostItsDisk(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		id := m.send(sender, "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		m.send(sender, "", client.Mayday{Text: "private"}, client.AddressCommandPost)
		m.deliverAll()
		m.clockSteps[sender.self] = -3 * time.Hour
		m.eraseDisk(sender)
		laterID := m.send(sender, "", client.Mayday{Position: getPositionEast(2000, 0)}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h3")
		m.respond(post, laterID, client.ResponseClosed, "")
		m.deliverAll(sender) // in contact, the sender would send its position for the reopened mayday
		card := listAssignments(m.nodes[3])[0].Briefing
		require.Equal(m.t, post.listIncidents("status=open")[0].GetDestination(), cmp.Or(card.SenderPosition, card.Position))
	})
}
