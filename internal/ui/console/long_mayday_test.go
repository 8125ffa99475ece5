package console

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// sendMaydays returns the IDs of count maydays of h1, whose texts are prefix and an index.
func (m *mission) sendMaydays(prefix string, count int, addresses ...string) (ids []string) {
	for index := range count {
		ids = append(ids, m.send(m.nodes[1], "", client.Mayday{Text: fmt.Sprintf("%s-%d.", prefix, index)}, addresses...))
	}
	return ids
}

// sendCancellation cancels the maydays of h1.
func (m *mission) sendCancellation(knownIDs, exceptedIDs []string) {
	body, err := json.Marshal(client.Mayday{Cancel: true, Except: exceptedIDs})
	require.NoError(m.t, err)
	content := message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Urgent: true, Body: body}
	_, err = m.nodes[1].SendEvent(m.t.Context(), message.Request{Content: content}, replica.Options{KnownMaydayIDs: knownIDs})
	require.NoError(m.t, err)
}

// requireMaydays requires that each handheld that shows a mayday shows one incident, with the expected state, status and assignee.
func (m *mission) requireMaydays(expected string) {
	for _, p := range m.listNodes() {
		var actual []string
		for _, record := range p.listIncidents("kind=mayday") {
			actual = append(actual, strings.TrimSpace(fmt.Sprintln(record.State, record.Status, record.Assignee)))
		}
		if actual != nil || p.GetContact().IsCommandPost {
			require.Equal(m.t, []string{expected}, actual, p.self.String())
		}
	}
}

// TestRandomLongMaydaysFollowTheLatestAction grows one incident beyond fold.MaxIncidentMessages, over several runs and audiences.
func TestRandomLongMaydaysFollowTheLatestAction(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runMission(t, func(m *mission) {
				random, sender, assignee := rand.New(rand.NewPCG(seed, 3)), m.nodes[1], ""
				sender.applyChange(func() { sender.hasStreams = true })
				audiences := [][]string{{client.AddressCommandPost}, {client.AddressCommandPost, "team:north"}, {allHands}}[:1+seed%3]
				var latestID string
				for round := range 4 {
					for part := range 3 {
						latestID = getLastItem(m.sendMaydays(fmt.Sprint("text-", round, "-", part), 1+random.IntN(10*round+3), pickItem(random, audiences)...))
						if random.IntN(2) == 0 {
							m.restart(sender)
						}
					}
					m.deliverAll()
					assignee = pickItem(random, slices.DeleteFunc([]string{"h2", "h3"}, func(name string) bool { return name == assignee && round%2 == 1 }))
					m.respond(pickItem(random, []*commandPost{m.nodes[0], m.nodes[firstPost]}), latestID, client.ResponseAssigned, assignee)
					m.deliverAll()
					m.requireMaydays("active assigned " + assignee)
					shown := m.nodes[int(assignee[1]-'0')].listIncidents("kind=mayday")[0]
					require.ElementsMatch(m.t, strings.Fields(m.nodes[0].listIncidents("")[0].Text), strings.Fields(shown.Text))
				}
				latestID = getLastItem(m.sendMaydays("last", fold.MaxIncidentMessages, audiences[0]...))
				m.deliverAll()
				m.respond(m.nodes[0], latestID, client.ResponseClosed, "")
				m.deliverAll()
				m.requireMaydays("active closed " + assignee)
			})
		})
	}
}

func getLastItem[T any](items []T) T { return items[len(items)-1] }

func TestClosureReachesTheOnlyReaderOfAMiddleMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMaydays("first", 1, client.AddressCommandPost)
		m.sendMaydays("shared", 1, client.AddressCommandPost, "h3")
		ids := m.sendMaydays("later", 60, client.AddressCommandPost)
		m.deliverAll()
		m.respond(m.nodes[0], ids[59], client.ResponseClosed, "")
		m.deliverAll()
		m.requireMaydays("active closed")
	})
}

func TestLongMaydayOfManyRunsIsClosedAndCancelled(t *testing.T) {
	runMission(t, func(m *mission) {
		var ids []string
		for index := range 130 {
			ids = append(ids, m.sendMaydays(fmt.Sprint("run", index), 1, allHands)...)
			if m.restart(m.nodes[1]); index == 2 {
				m.deliverAll()
				m.respond(m.nodes[0], ids[0], client.ResponseAssigned, "h3")
			}
		}
		m.deliverAll()
		m.respond(m.nodes[0], ids[129], client.ResponseClosed, "")
		m.deliverAll()
		m.requireMaydays("active closed h3")
		m.sendCancellation(nil, nil)
		m.deliverAll()
		m.requireMaydays("cancelled closed h3")
	})
}

func TestCancellationOfListedMaydaysEndsTheUnlistedOnes(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMaydays("known", 70, allHands)
		knownIDs := m.nodes[1].listIncidents("")[0].MessageIDs
		unknownIDs := m.sendMaydays("unknown", 2, allHands)
		waitUntilIdle()
		m.sendCancellation(knownIDs, nil)
		m.deliverAll()
		open := m.nodes[0].listIncidents("status=open")
		require.Len(m.t, open, 1)
		require.Equal(m.t, unknownIDs, open[0].MessageIDs)
	})
}

func TestExceptionOfListedMaydaysKeepsTheUnlistedOnes(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMaydays("directed", 60, client.AddressCommandPost)
		sharedID := m.sendMaydays("shared", 1, allHands)[0]
		listedIDs := slices.Clone(m.nodes[1].listIncidents("")[0].MessageIDs)
		m.sendCancellation(nil, slices.DeleteFunc(listedIDs, func(id string) bool { return id == sharedID }))
		m.deliverAll()
		require.Equal(m.t, []string{sharedID}, m.nodes[0].listIncidents("status=ended")[0].MessageIDs)
	})
}

func TestLongestAnswerFitsALongMaydayToAllHands(t *testing.T) {
	runMission(t, func(m *mission) {
		ids, post := m.sendMaydays(strings.Repeat("<", 200), 60, allHands), m.nodes[0]
		m.deliverAll()
		_, err := post.log.Respond(m.t.Context(), incident.ResponseRequest{Incident: ids[0], Status: client.ResponseClosed, Text: strings.Repeat("&", 1000)}, "")
		require.NoError(m.t, err)
		require.LessOrEqual(m.t, len(getLastItem(post.listSent()).Body), message.MaxAllHandsBodyBytes)
	})
}
