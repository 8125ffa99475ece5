package console

import (
	"encoding/json"
	"sync/atomic"
	"testing"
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

		countPackets := func(origin *commandPost) int64 {
			var count atomic.Int64
			m.checkDatagram = func(from, to mesh.NodeID, _ []byte) bool {
				if from == origin.self && to == posts[0].self {
					count.Add(1)
				}
				return false
			}
			for range 10 {
				require.NoError(m.t, origin.log.RequestCatchUp(m.t.Context()))
				time.Sleep(time.Second)
			}
			waitUntilIdle()
			return count.Load()
		}
		m.connect(m.listNodes())
		m.settle(100 * time.Second)
		require.Less(m.t, countPackets(holder), int64(15), "a set that the post has whole is not compared again")
	})
}

// h3 lacks the private mayday, after which the posts separate the two incidents.
func TestAssigneeKeepsItsCardBesideAReopenedMaydayOfTheSameSender(t *testing.T) {
	runMission(t, func(m *mission) {
		sender, post, assignee := m.nodes[1], m.nodes[0], m.nodes[3]
		var ids []string
		for _, address := range []string{allHands, client.AddressCommandPost, allHands} {
			ids = append(ids, m.send(sender, "", client.Mayday{Text: "trapped"}, address))
		}
		m.deliverAll()
		// Each action names the maydays that its post had at the time.
		for index, response := range []client.Response{
			{Status: client.ResponseClosed, MessageIDs: []string{ids[0], ids[2]}},
			{Status: client.ResponseClosed, MessageIDs: ids[:2]},
			{Status: client.ResponseAssigned, MessageIDs: ids[2:], Assignee: "h3", AssigneeAddress: "h3"},
			{Status: client.ResponseAssigned, MessageIDs: ids[:2], Assignee: "h2", AssigneeAddress: "h2"},
		} {
			response.Sequence = uint32(index + 1)
			body, err := json.Marshal(response)
			require.NoError(m.t, err)
			_, err = post.SendMessage(m.t.Context(), message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeResponse, Body: body}})
			require.NoError(m.t, err)
		}
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"mayday h1 active assigned h2 trapped", "mayday h1 active assigned h3 trapped"}, summarizeIncidents(post.listIncidents("")))
		require.Equal(m.t, []string{"mayday h1 active assigned h3 trapped"}, summarizeIncidents(listAssignments(assignee)))
	})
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
