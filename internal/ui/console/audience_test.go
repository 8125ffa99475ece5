package console

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestCatchUpWidensNoAudienceThatLacksThePosts(t *testing.T) {
	for name, test := range map[string]struct {
		senderIndex        int
		addresses          []string
		expectedOwnerCount int
	}{
		"two teams":           {1, []string{"north", "south"}, 0},
		"team and other post": {1, []string{"north", "post5"}, 0},
		"team and this post":  {1, []string{"north", "Command"}, 3},
		"from another post":   {firstPost, []string{"north"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				for _, payload := range []any{client.Mayday{}, client.Marker{UID: "a"}, newFinding("a", "", 0, 0.9)} {
					m.send(m.nodes[test.senderIndex], "", payload, test.addresses...)
				}
				m.deliverAll()
				m.revoke(test.senderIndex)
				m.eraseDisk(post)
				m.deliverAll()
				require.Len(m.t, post.listIncidents(""), test.expectedOwnerCount)
				list, err := post.log.ListIncidents(m.t.Context(), incident.Query{Reader: "Clerk"})
				require.NoError(m.t, err)
				require.Empty(m.t, summarizeIncidents(list.Incidents))
			})
		})
	}
}

func TestRevocationAppliesNoDeletionThatWentToTwoTeams(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[0], "", client.Marker{UID: "casevac"}, allHands)
		m.deliverAll()
		m.send(m.nodes[1], "", client.Marker{UID: "casevac", Deleted: true}, "north", "south")
		m.deliverAll()
		m.revoke(1)
		m.deliverAll()
		require.Len(m.t, m.nodes[0].listIncidents("status=open"), 1)
	})
}

func TestNewPostGetsWhatALostHandheldReportedWhileThereWasNoPost(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(0)
		m.revoke(firstPost)
		m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.send(m.nodes[1], "", client.Marker{UID: "a"})
		m.deliverAll()
		m.revoke(1)
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=open"), 2)
	})
}

func TestTeamMatePassesOnNoMaydayThatIsTooLargeForTeamOnly(t *testing.T) {
	runMission(t, func(m *mission) {
		body := `{"text":"` + strings.Repeat("x", message.MaxBodyBytes-20) + `"}`
		m.nodes[2].receiveContent(1, message.Content{Channel: "north", ContentType: client.ContentTypeMayday, Body: []byte(body)})
		m.revoke(1)
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		require.Empty(m.t, post.listIncidents(""))
	})
}

func TestNamedRescuerPassesOnOnlyWhatAlsoWentToThePosts(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, payload := range []any{client.Mayday{Text: "trapped"}, client.Marker{UID: "a"}, newFinding("a", "", 0, 0.9)} {
			m.send(m.nodes[1], "", payload, client.AddressCommandPost, "h3")
		}
		m.send(m.nodes[1], "", client.Mayday{Text: "private", IsForPosts: true}, "h3")
		m.send(m.nodes[1], "", client.Marker{UID: "private", IsForPosts: true}, "h3")
		m.send(m.nodes[1], "", client.Mayday{Text: "private"}, "h3", "Command", "post5")
		m.deliverAll()
		for _, index := range []int{0, 1, firstPost} {
			m.revoke(index)
		}
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=open"), 3)
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(post.listIncidents("kind=mayday")))
	})
}

// sendPrivateMarkerEdit sends a marker from h1 to the posts and h3, and then an edit with remarks to h3 alone.
func (m *mission) sendPrivateMarkerEdit(remarks string) {
	m.send(m.nodes[1], "", client.Marker{UID: "a"}, client.AddressCommandPost, "h3")
	m.deliverAll()
	m.send(m.nodes[1], "", client.Marker{UID: "a", Remarks: remarks}, "h3")
	m.deliverAll()
}

// replacePostsAfterSenderLoss revokes h1 and both posts, and returns a new post that has completed its catch-up.
func (m *mission) replacePostsAfterSenderLoss() *commandPost {
	for _, index := range []int{0, 1, firstPost} {
		m.revoke(index)
	}
	post := m.enrollEmptyPost("new post")
	m.deliverAll()
	return post
}

func TestNamedRescuerPassesOnNoPrivateMarkerEdit(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendPrivateMarkerEdit("morphine")
		m.revoke(1)
		require.NoError(m.t, m.nodes[0].log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.Empty(m.t, m.nodes[0].listIncidents("kind=marker")[0].Text)
	})
}

func TestSendersCatchUpAnswerHasNoPrivateEditOfASharedMarker(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendPrivateMarkerEdit("morphine")
		require.NoError(m.t, m.nodes[0].log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.Empty(m.t, m.nodes[0].listIncidents("kind=marker")[0].Text)
	})
}

func TestNamedRescuerPassesOnAMarkerThatAlsoWentToThePosts(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Marker{UID: "a"}, client.AddressCommandPost, "h3")
		m.deliverAll()
		require.Len(m.t, m.replacePostsAfterSenderLoss().listIncidents("status=open"), 1)
	})
}

func TestNamedRescuerGivesClosedIncidentsToANewPostAsClosed(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, payload := range []any{client.Mayday{Text: "trapped"}, newFinding("a", "", 0, 0.9)} {
			id := m.send(m.nodes[1], "", payload, client.AddressCommandPost, "h3")
			m.deliverAll()
			m.respond(m.nodes[0], id, client.ResponseClosed, "")
		}
		m.deliverAll()
		m.requireNothingOpen(m.replacePostsAfterSenderLoss())
	})
}
