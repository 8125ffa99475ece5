package console

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/store"
)

// TestUnreadableRecordsHideNoMayday makes each kind of record unreadable in turn, while the post runs and before it starts.
func TestUnreadableRecordsHideNoMayday(t *testing.T) {
	for _, prefix := range []string{"", "mission/", "mission/event/", "mission/link/", "view/", "view/incident/", "view/page/", "view/root/", "view/cell/"} {
		for _, isBeforeStart := range []bool{false, true} {
			t.Run(fmt.Sprint(prefix, " ", isBeforeStart), func(t *testing.T) {
				runMission(t, func(m *mission) {
					post, first := m.nodes[0], m.nodes[1]
					m.send(first, "", newFinding("a", "", 0, 0.9))
					m.send(first, "", client.Mayday{Text: "first"}, allHands)
					m.deliverAll()
					setError := func(err error) { // the store keeps the records of its own start in memory
						for _, name := range []string{"mission/event/", "mission/link/", "mission/item/", "view/"} {
							if len(name) >= len(prefix) && name[:len(prefix)] == prefix {
								post.setRecordError(name, err)
							} else if len(prefix) > len(name) && prefix[:len(name)] == name {
								post.setRecordError(prefix, err)
							}
						}
					}
					if isBeforeStart {
						setError(store.ErrUnreadable)
					}
					m.restart(post)
					setError(store.ErrUnreadable)
					m.send(first, "", newFinding("b", "", 1, 0.9))
					m.send(first, "", client.Mayday{Text: "further"}, allHands)
					otherID := m.send(m.nodes[2], "", client.Mayday{Text: "other"}, allHands)
					m.connect(m.listNodes())
					m.deliverMessages()
					m.connect()
					waitUntilIdle()
					shown := fmt.Sprint(summarizeIncidents(post.getMap().Pinned))
					require.Contains(m.t, shown, "further")
					require.Contains(m.t, shown, "other")
					if !isBeforeStart {
						require.Contains(m.t, shown, "first")
					}
					require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: otherID, Status: client.ResponseAssigned, Assignee: new("h3")}))
					require.Contains(m.t, summarizeIncidents(post.getMap().Pinned), "mayday h2 active assigned h3 other")
					setError(nil)
					m.deliverAll()
					require.Equal(m.t, describeViews(m.nodes[firstPost]), describeViews(post))
					require.Empty(m.t, post.getAlerts("").Faults)
				})
			})
		}
	}
}

func TestPostActsOnAMaydayThatItCannotStore(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		post.applyChange(func() { post.readErrPrefix = "mission/event/" })
		id := m.send(m.nodes[1], "", client.Mayday{Text: "trapped", Position: getPositionEast(0, 0)}, allHands)
		m.deliverLatest(m.nodes[1], post)
		for _, status := range []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseClosed} {
			record, err := post.log.Respond(m.t.Context(), incident.ResponseRequest{Incident: id, Status: status}, "")
			require.NoError(m.t, err)
			require.Equal(m.t, status, record.Status)
		}
		post.applyChange(func() { post.readErrPrefix = "" })
		m.deliverAll()
		m.requireMaydays("active closed")
	})
}

// The failed events exceed what the replica and the log keep in memory, so they return from the inbox and from the stored changes.
func TestEventsBeyondTheLimitOfFailuresAreNotLost(t *testing.T) {
	const findingCount = 2500
	for _, prefix := range []string{"mission/link/job/", "view/cell/"} {
		t.Run(prefix, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				post.applyChange(func() { post.readErrPrefix = prefix })
				for index := range findingCount {
					post.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index)))
				}
				post.receiveMessage(2, client.ContentTypeMayday, client.Mayday{})
				waitUntilIdle()
				require.Len(m.t, post.getAlerts("").Maydays, 1)
				post.applyChange(func() { post.readErrPrefix = "" })
				time.Sleep(10 * time.Second)
				require.Equal(m.t, findingCount, post.getAlerts("").OpenSurvivorCount)
				post.awaitWritten()
			})
		})
	}
}

func TestPostThatCannotLoadItsLogActsOnlyOnNewIncidents(t *testing.T) {
	runMission(t, func(m *mission) {
		post, assignee := m.nodes[0], m.nodes[3]
		storedID := m.send(m.nodes[1], "", client.Mayday{Text: "stored"}, allHands)
		m.sendImageReport(1)
		m.deliverAll()
		post.setRecordError("view/outline/", store.ErrUnreadable) // the load fails after it has read the stored mayday
		m.restart(post)
		id := m.send(m.nodes[2], "", client.Mayday{Text: "private text"}, client.AddressCommandPost)
		m.deliverLatest(m.nodes[2], post)
		waitUntilIdle()
		require.Equal(m.t, http.StatusServiceUnavailable, post.sendResponse(incident.ResponseRequest{Incident: storedID, Status: client.ResponseClosed}))
		require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAcknowledged}))
		require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h3")}))
		waitUntilIdle()
		m.connect(m.listNodes())
		m.deliverMessages()
		m.connect()
		waitUntilIdle()
		require.Contains(m.t, listAssignments(assignee)[0].Briefing.Subject, "private text")
		post.setRecordError("view/outline/", nil)
		m.deliverAll()
		require.Contains(m.t, summarizeIncidents(post.getMap().Pinned), "mayday h2 active assigned h3 private text")
		require.Equal(m.t, describeViews(m.nodes[firstPost]), describeViews(post))
	})
}
