package console

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// deliverSent gives recipient each message of sender that is addressed to it and that it lacks.
func deliverSent(sender, recipient *commandPost) {
	for _, sent := range sender.listSent() {
		isDelivered := slices.ContainsFunc(recipient.inbox, func(delivery message.Delivery) bool { return delivery.ID == sent.ID })
		if !isDelivered && (sent.Channel == message.AllHands || slices.Contains(sent.Recipients, recipient.self)) {
			recipient.addDelivery(message.Delivery{ID: sent.ID, Content: sent.Content, SentAt: sent.SentAt, ReceivedAt: sent.SentAt})
		}
	}
}

// sendMessage addresses body to the handheld with recipientIndex, and returns the ID of the message.
func (p *commandPost) sendMessage(recipientIndex int, contentType string, body any) string {
	encoded, err := json.Marshal(body)
	require.NoError(p.t, err)
	sent, err := p.SendMessage(p.t.Context(), message.Request{
		Content: message.Content{ContentType: contentType, Body: encoded, Urgent: true}, Recipients: []mesh.NodeID{mesh.HandheldID(recipientIndex)},
	})
	require.NoError(p.t, err)
	return sent.ID.String()
}

func TestClosureEndsAMaydayThatWasRepeatedForANewHandheld(t *testing.T) {
	post, sender, enrolled := newCommandPost(t, false), newHandheld(t, 1, newRoster()), newHandheld(t, 2, newRoster())
	id := sender.sendMessage(0, client.ContentTypeMayday, client.Mayday{})
	_, err := sender.SendMessage(t.Context(), service.NewCopyRequest(sender.GetRoster(), sender.listSent()[0], []mesh.NodeID{enrolled.self}))
	require.NoError(t, err)
	deliverSent(sender, post)
	deliverSent(sender, enrolled)
	require.Equal(t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	for _, handheld := range []*commandPost{sender, enrolled} {
		deliverSent(post, handheld)
		require.Equal(t, []string{"mayday h1 active closed"}, summarizeIncidents(handheld.listIncidents("")))
	}
}

func TestReplayAfterALostSummaryCancelsNoLaterMayday(t *testing.T) {
	p := newCommandPost(t, false)
	for _, mayday := range []client.Mayday{{Text: "first"}, {Cancel: true}, {Text: "second"}} {
		p.receiveMessage(1, client.ContentTypeMayday, mayday)
	}
	p.deleteInbox()
	p.stop()
	p.deletedCursor = 0
	p.acknowledged = 0
	p.setRecordError("view/summary", store.ErrCorrupt)
	p.startConsole(false)
	require.Equal(t, []string{"mayday h1 active new second", "mayday h1 cancelled new first"}, summarizeIncidents(p.listIncidents("")))
}

func TestRecordsOfTheSecondFormatAreMigrated(t *testing.T) {
	const maydayID, laterID = "m-h1-0000000000000000-1", "m-h2-0000000000000000-2"
	const assignment = `{"message_id":"m-h0-0000000000000001-9","callsign":"Command","message_ids":["%s"],"sequence":1,"status":"assigned","assignee":"h3","assignee_address":"h3"}`
	p := newCommandPost(t, false)
	p.stop()
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "trapped"})
	for key, value := range map[string]string{
		"summary": `{"cursor":1,"revision":2}`, "revision/" + maydayID: "2", "pinned/" + maydayID: `"` + maydayID + `"`, "early/" + laterID: fmt.Sprintf("["+assignment+"]", laterID),
		"record/0000000000000002": fmt.Sprintf(`{"id":%q,"kind":"mayday","state":"active","status":"assigned","assignee":"h3","sender":"h1","callsign":"h1","address":"h1",`+
			`"text":"trapped","message_ids":[%[1]q],"actions":[%s],"cursor":1,"revision":2}`, maydayID, fmt.Sprintf(assignment, maydayID)),
	} {
		p.PostRecords([]store.Operation{{Key: "console/" + key, Value: []byte(value)}})
	}
	p.startConsole(false)
	p.receiveMessage(2, client.ContentTypeMayday, client.Mayday{})
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Cancel: true})
	p.deleteInbox()
	p.restartConsole()
	require.ElementsMatch(t, []string{"mayday h1 cancelled assigned h3 trapped", "mayday h2 active assigned h3"}, summarizeIncidents(p.listIncidents("")))
	p.awaitWritten()
	require.Empty(t, p.listKeys("console/"))
}

func TestNewCommandPostCatchesUpFromTheRescuersOrFromAnotherPost(t *testing.T) {
	const findingCount = 780
	for name, absentIndexes := range map[string][]int{"rescuers": {0, firstPost}, "post": {1, 2, 3, firstPost}, "both": nil} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				lost, north, south, random := m.nodes[0], m.nodes[1], m.nodes[3], rand.New(rand.NewPCG(1, 2))
				for index := range findingCount {
					m.send(north, "", newFinding(fmt.Sprint(random.Uint64()), "flight", float64(50*index), random.Float64()))
				}
				m.send(south, "", newFinding("same person", "", 1, 0.7))
				m.send(south, "", client.Marker{UID: "zone", Position: getPositionEast(9, 0)})
				m.send(south, "", "gas leak", client.AddressCommandPost)
				m.send(south, "", "private", "h1")
				maydayID, closedID := m.send(south, "", client.Mayday{Text: "trapped"}, client.AddressCommandPost), m.send(north, "", client.Mayday{}, allHands)
				m.deliverAll()
				m.respond(lost, maydayID, client.ResponseAssigned, "north")
				m.respond(lost, closedID, client.ResponseClosed, "")
				m.deliverAll()
				var absent []*commandPost
				for _, index := range absentIndexes {
					absent = append(absent, m.nodes[index])
				}
				replacement := m.enrollEmptyPost("new post")
				m.deliverAll(absent...)
				describeOpen := func(p *commandPost) (descriptions []string) {
					for _, record := range p.listIncidents("status=open") {
						descriptions = append(descriptions, fmt.Sprint(summarizeIncidents([]*fold.Incident{record}), record.ID, len(record.MessageIDs), record.Probability, record.At, len(record.Actions)))
					}
					return slices.Sorted(slices.Values(descriptions))
				}
				require.Len(m.t, describeOpen(lost), findingCount+3)
				require.Equal(m.t, describeOpen(lost), describeOpen(replacement))
			})
		})
	}
}

func TestFailedReadIsRetried(t *testing.T) {
	for _, prefix := range []string{"view/finding/", "mission/event/"} {
		p := newCommandPost(t, false)
		p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("a", "", 0, 0.9))
		p.awaitWritten()
		p.restartConsole()
		require.Empty(t, p.getMap().Findings)
		p.setRecordError(prefix, store.ErrUnreadable)
		p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "a", IsWithdrawn: true})
		require.Contains(t, p.getMap().Findings[0].Text, "disk read failed")
		p.setRecordError(prefix, nil)
		p.waitUntil("the fault ends", func() bool { return len(p.getMap().Findings) == 0 })
		require.Equal(t, []string{"survivor h1 withdrawn new"}, summarizeIncidents(p.listIncidents("")))
	}
}

func TestPeersRestoreEveryKindOfDamagedRecord(t *testing.T) {
	for _, prefix := range []string{"mission/event/", "mission/link/", "mission/item/", "mission/audience/", "view/incident/", "view/finding/", "view/cell/", "view/root/"} {
		t.Run(prefix, func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, ids := m.nodes[0], m.sendTeamIncidents()
				m.send(m.nodes[3], "", client.Marker{UID: "zone"})
				for _, jobID := range []string{"b", "c"} {
					ids = append(ids, m.send(m.nodes[3], "", newFinding(jobID, "", 500, 0.9)))
				}
				m.deliverAll()
				m.respond(post, ids[0], client.ResponseAssigned, "h3")
				m.deliverAll()
				post.stop()
				post.setRecordError(prefix, store.ErrCorrupt)
				m.restart(post)
				require.Contains(m.t, summarizeIncidents(post.listIncidents("")), "mayday h1 active assigned h3", "no peer is needed to show it")
				require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
				m.deliverAll()
				for _, id := range []string{ids[1], ids[4]} {
					m.respond(m.nodes[firstPost], id, client.ResponseClosed, "")
				}
				m.send(m.nodes[1], "", client.Mayday{Text: "hurry"}, allHands)
				m.deliverAll()
				require.ElementsMatch(m.t, summarizeIncidents(m.nodes[firstPost].listIncidents("")), summarizeIncidents(post.listIncidents("")))
			})
		})
	}
}

func TestRescuerKeepsEveryOpenFinding(t *testing.T) {
	const findingCount = 11_000
	p := newHandheld(t, 2, newRoster())
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	for index := range findingCount {
		p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: fmt.Sprint(index)})
	}
	p.awaitWritten()
	alerts := p.getAlerts("")
	require.Len(t, alerts.Maydays, 1)
	require.Equal(t, findingCount, alerts.OpenSurvivorCount)
}

func TestUnreadableRecordFailsAListingAndDamageCostsOnlyItsEvent(t *testing.T) {
	p := newCommandPost(t, false)
	intactID, damagedID := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("a", "", 0, 0.9)), p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("b", "", 99, 0.9))
	p.awaitWritten()
	p.deleteInbox()
	p.restartConsole()
	p.setRecordError("view/finding/"+intactID, store.ErrUnreadable)
	require.Equal(t, http.StatusServiceUnavailable, p.callEndpoint(http.MethodGet, "incidents", "").Code)

	p.setRecordError("view/finding/"+intactID, nil)
	p.setRecordError("view/finding/"+damagedID, store.ErrCorrupt)
	p.setRecordError(getEventKey(event.ParseIDs(damagedID)[0]), store.ErrCorrupt)
	require.Equal(t, []string{"survivor h1 active new"}, summarizeIncidents(p.listIncidents("")))
	p.waitUntil("the loss is shown", func() bool {
		return slices.Equal(listTexts(p.getMap().Findings), []string{"The incident log lost 1 record to disk damage; other handhelds supply what they have"})
	})
	require.Equal(t, 1, p.getAlerts("").OpenSurvivorCount)
}

func (p *commandPost) damageEvents(ids ...string) {
	for _, id := range event.ParseIDs(ids...) {
		p.setRecordError(getEventKey(id), store.ErrCorrupt)
	}
}

// deliverLatest gives recipient the latest mayday or cancellation of sender, without a repair.
func (m *mission) deliverLatest(sender, recipient *commandPost) {
	sent := slices.DeleteFunc(sender.listSent(), func(sent message.Status) bool { return sent.ContentType != client.ContentTypeMayday })
	m.deliver(sent[len(sent)-1], recipient)
	waitUntilIdle()
}

func TestCancellationEndsADamagedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		ids := []string{m.send(sender, "", client.Mayday{}, allHands), m.send(sender, "", client.Mayday{}, allHands)}
		m.deliverAll()
		post.damageEvents(ids...)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.deliverLatest(sender, post)
		expected := []string{"mayday h1 cancelled new"}
		require.Equal(m.t, expected, summarizeIncidents(post.listIncidents("")))
		m.requireNothingOpen(post)
		require.Len(m.t, post.getAlerts("").Faults, 1)
		m.restart(post)
		require.Equal(m.t, expected, summarizeIncidents(post.listIncidents("")))
		m.deliverAll()
		require.Equal(m.t, expected, summarizeIncidents(post.listIncidents("")))
	})
}

func TestCancellationOfADamagedMaydayEndsItsAssignment(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		id := m.send(sender, "", client.Mayday{}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h3")
		m.deliverAll()
		post.damageEvents(id)
		m.send(sender, "", client.Mayday{Cancel: true}, client.AddressCommandPost)
		m.deliverLatest(sender, post)
		m.requireNothingOpen(post)
		m.deliverAll()
		m.requireNothingOpen(post, sender, m.nodes[3])
	})
}

// overtakeCancellation gives the post two maydays of one person, and the cancellation between them once damagedIndexes of them are damaged there.
func (m *mission) overtakeCancellation(damagedIndexes ...int) (post *commandPost) {
	post, sender := m.nodes[0], m.nodes[1]
	ids := []string{m.send(sender, "", client.Mayday{Text: "first"}, allHands)}
	m.deliverAll()
	m.send(sender, "", client.Mayday{Cancel: true}, allHands)
	ids = append(ids, m.send(sender, "", client.Mayday{Text: "second"}, allHands))
	post.addDelivery(newRepeat(sender.listSent()[2]))
	waitUntilIdle()
	require.Equal(m.t, ids, post.listIncidents("status=open")[0].MessageIDs)
	for _, index := range damagedIndexes {
		post.damageEvents(ids[index])
	}
	m.deliver(sender.listSent()[1], post)
	waitUntilIdle()
	return post
}

func TestEarlierCancellationEndsNoDamagedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.overtakeCancellation(0, 1)
		require.Len(m.t, post.listIncidents("status=open"), 1)
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"mayday h1 active new second", "mayday h1 cancelled new first"}, summarizeIncidents(post.listIncidents("")))
	})
}

func TestOtherPersonsCancellationEndsNoDamagedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		id := m.send(sender, "Ana", client.Mayday{}, allHands)
		m.deliverAll()
		post.damageEvents(id)
		sender.damageEvents(id) // the next cancellation of Ana names it, whoever has that callsign
		sender.applyChange(func() { sender.phonePersonID = 77 })
		for _, phone := range []string{"", "Ana"} {
			m.send(sender, phone, client.Mayday{Cancel: true}, allHands)
			m.deliverLatest(sender, post)
			require.Len(m.t, post.listIncidents("status=open"), 1, "phone %q", phone)
		}
	})
}

func TestEarlierCancellationEndsOnlyTheIntactMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.overtakeCancellation(1)
		expected := []string{"mayday h1 active new second", "mayday h1 cancelled new first"}
		require.Len(m.t, post.listIncidents("status=open"), 1)
		require.ElementsMatch(m.t, expected, summarizeIncidents(post.listIncidents("")))
		m.restart(post)
		require.ElementsMatch(m.t, expected, summarizeIncidents(post.listIncidents("")))
		m.deliverAll()
		require.ElementsMatch(m.t, expected, summarizeIncidents(post.listIncidents("")))
	})
}

// splitDamagedMayday lets a third mayday change an incident of two, of which the post has lost the one at damagedIndex.
func (m *mission) splitDamagedMayday(damagedIndex int) (post *commandPost, ids []string) {
	post, sender := m.nodes[0], m.nodes[1]
	ids = []string{m.send(sender, "", client.Mayday{Text: "first"}, allHands), m.send(sender, "", client.Mayday{Text: "second"}, allHands)}
	m.deliverAll()
	post.damageEvents(ids[damagedIndex])
	ids = append(ids, m.send(sender, "", client.Mayday{Text: "third"}, allHands))
	m.deliverLatest(sender, post)
	var shownIDs [][]string
	for _, record := range post.listIncidents("status=open") {
		shownIDs = append(shownIDs, record.MessageIDs)
	}
	require.ElementsMatch(m.t, [][]string{{ids[damagedIndex]}, {ids[1-damagedIndex], ids[2]}}, shownIDs)
	return post, ids
}

func TestDamagedMaydayRejoinsItsIncident(t *testing.T) {
	for damagedIndex := range 2 {
		t.Run(fmt.Sprint("index ", damagedIndex), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post, ids := m.splitDamagedMayday(damagedIndex)
				m.deliverAll()
				records := post.listIncidents("")
				require.Len(m.t, records, 1)
				require.Equal(m.t, ids, records[0].MessageIDs)
			})
		})
	}
}

func TestCancellationEndsIntactAndDamagedMaydays(t *testing.T) {
	runMission(t, func(m *mission) {
		post, _ := m.splitDamagedMayday(1)
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
		m.deliverLatest(m.nodes[1], post)
		m.requireNothingOpen(post)
	})
}

func TestPostAssignsAndClosesADamagedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, ids := m.splitDamagedMayday(1)
		m.respond(post, ids[1], client.ResponseAssigned, "h3")
		require.Contains(m.t, summarizeIncidents(post.listIncidents("")), "mayday h1 active assigned h3 second")
		m.respond(post, ids[1], client.ResponseClosed, "")
		records := post.listIncidents("status=open")
		require.Len(m.t, records, 1)
		require.Equal(m.t, []string{ids[0], ids[2]}, records[0].MessageIDs)
	})
}

// No action names the later sighting, so only the damaged record of the finding lists it.
func TestDamagedFindingKeepsEverySighting(t *testing.T) {
	for name, prefixes := range map[string][]string{"answered": {"view/incident/"}, "on a page": {"view/finding/", indexPagePrefix}} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				p := m.nodes[1]
				ids := []string{m.send(p, "", newFinding("a", "", 0, 0.9))}
				if m.deliverAll(); name == "answered" {
					m.respond(m.nodes[0], ids[0], client.ResponseAcknowledged, "")
					m.deliverAll()
				}
				ids = append(ids, m.send(p, "", newFinding("b", "", 1, 0.9)))
				m.deliverAll()
				p.stop()
				for _, prefix := range prefixes {
					require.NotEmpty(m.t, p.listKeys(prefix))
					p.setRecordError(prefix, store.ErrCorrupt)
				}
				m.restart(p)
				p.listIncidents("")
				m.settle(time.Second)
				records := p.listIncidents("")
				require.Len(m.t, records, 1)
				require.Equal(m.t, ids, records[0].MessageIDs)
				require.Equal(m.t, 1, p.getAlerts("").OpenSurvivorCount)
			})
		})
	}
}
