package console

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const allHands = client.AddressAllHands

func (m *mission) enrollPost(callsign string) *commandPost {
	post := m.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: callsign, IsCommandPost: true})
	require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
	return post
}

func TestCancellationEndsOnlyTheMaydaysBeforeItInEveryArrivalOrder(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		for _, mayday := range []client.Mayday{{Text: "old", Position: getPositionEast(1, 0)}, {Cancel: true}, {Text: "cellar", Position: getPositionEast(300, 0)}, {Text: "hurry"}} {
			m.send(sender, "", mayday, allHands)
			m.restart(sender)
			m.clockSteps[sender.self] -= time.Hour
		}
		var deliveries []message.Delivery
		for _, sent := range sender.listSent() {
			deliveries = append(deliveries, convertToDelivery(sent))
		}
		for _, order := range listArrivalOrders(deliveries) {
			p := newThirdPost(m.t, order...)
			require.ElementsMatch(m.t, []string{"mayday h1 cancelled new old", "mayday h1 active new cellar hurry"}, summarizeIncidents(p.listIncidents("")))
			require.Equal(m.t, &fold.Point{X: 300}, p.listIncidents("status=open")[0].At)
		}
	})
}

func TestRepeatOfACancellationEndsItsMaydayInEitherArrivalOrder(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, allHands)
		sent := m.nodes[1].listSent()
		mayday, repeat := convertToDelivery(sent[0]), newRepeat(sent[1])
		for _, order := range [][]message.Delivery{{mayday, repeat}, {repeat, mayday}} {
			require.Equal(m.t, []string{"mayday h1 cancelled new trapped"}, summarizeIncidents(newThirdPost(m.t, order...).listIncidents("")))
		}
	})
}

func TestPostsAgreeOnAMaydayBesideAReopenedOne(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		id := m.send(m.nodes[1], "", client.Mayday{Text: "first"}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Mayday{Text: "second"}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseAcknowledged, "")
		m.send(m.nodes[1], "", client.Mayday{Text: "third"}, allHands)
		m.deliverAll(post)
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		m.deliverAll()
		require.Equal(m.t, summarizeIncidents(post.listIncidents("status=open")), summarizeIncidents(m.nodes[firstPost].listIncidents("status=open")))
	})
}

func TestUpdateThatOvertakesItsMaydaysOverrulesNoClosure(t *testing.T) {
	runMission(t, func(m *mission) {
		post, other, late := m.nodes[0], m.nodes[firstPost], m.nodes[2]
		firstID := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(0, 0)}, allHands)
		m.deliverAll(late)
		m.respond(post, firstID, client.ResponseClosed, "")
		m.respond(other, firstID, client.ResponseAcknowledged, "")
		m.respond(other, firstID, client.ResponseAssigned, "h3")
		secondID := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(500, 0)}, allHands)
		m.deliverAll(late, other)
		m.respond(post, secondID, client.ResponseAssigned, "h3")
		m.respond(post, secondID, client.ResponseClosed, "")
		m.deliverAll(late, post)
		m.deliverAll(late)
		m.respond(post, firstID, client.ResponseClosed, "")
		m.deliverAll(late)
		m.deliverAll(m.nodes[1])
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestAssigneeKeepsAFindingWhoseSightingItKnowsIsWithdrawn(t *testing.T) {
	for _, isSightedLater := range []bool{false, true} {
		t.Run(fmt.Sprint(isSightedLater), func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
				m.deliverAll()
				if isSightedLater {
					m.respond(m.nodes[0], id, client.ResponseAssigned, "h2")
				}
				m.send(m.nodes[3], "", newFinding("b", "", 1, 0.9))
				m.deliverAll()
				if !isSightedLater {
					m.respond(m.nodes[0], id, client.ResponseAssigned, "h2")
				}
				m.deliverAll()
				require.Len(m.t, listAssignments(m.nodes[2]), 1)
				m.send(m.nodes[1], "", client.SurvivorReport{JobID: "a", IsWithdrawn: true})
				m.deliverAll()
				require.Len(m.t, listAssignments(m.nodes[2]), 1)
				m.send(m.nodes[3], "", client.SurvivorReport{JobID: "b", IsWithdrawn: true})
				m.deliverAll()
				require.Empty(m.t, listAssignments(m.nodes[2]))
				require.Equal(m.t, http.StatusConflict, m.nodes[0].sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseAssigned, Assignee: new("h3")}))
			})
		})
	}
}

func TestBatchClosureSparesConfirmedAndConcurrentlyAssignedFindings(t *testing.T) {
	runMission(t, func(m *mission) {
		var ids []string
		for index := range 3 {
			ids = append(ids, m.send(m.nodes[1], "", newFinding(fmt.Sprint(index), "flight", float64(500*index), 0.9)))
		}
		m.deliverAll()
		post := m.nodes[0]
		m.respond(post, ids[0], client.ResponseAcknowledged, "")
		require.Equal(m.t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: ids[1], Status: client.ResponseAcknowledged, Verdict: new(client.VerdictPerson)}))
		further := newReport("further", getPositionEast(500, 1), getPositionEast(620, 1))
		further.Batch, further.People[1].Probability = "flight", 0.35
		further.Position = further.People[1].Position
		m.send(m.nodes[1], "", further)
		m.deliverAll()
		m.respond(m.nodes[firstPost], ids[2], client.ResponseAssigned, "h3")
		_, err := post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"survivor h1 active new", "survivor h1 active assigned h3"}, summarizeIncidents(post.listIncidents("status=open")))
		require.Equal(m.t, &fold.Point{X: 500}, post.listIncidents("verdict=person")[0].At, "a further detection does not move the most probable person")
	})
}

func TestAssignmentFollowsTheRoster(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		maydayID, reportID := m.send(m.nodes[1], "", client.Mayday{}, allHands), m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		m.respond(post, maydayID, client.ResponseAssigned, "h2")
		m.respond(post, reportID, client.ResponseAssigned, "south")
		m.revoke(2)
		m.deliverAll()
		require.Contains(m.t, post.getAlerts("").Faults[0], "The assignee h2 is revoked")
		replacement := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "h2", Team: "north"})
		member := m.enroll(roster.Contact{ID: mesh.HandheldID(8), Callsign: "medic", Team: "SOUTH"})
		m.deliverAll()
		require.Empty(m.t, post.getAlerts("").Faults)
		for p, id := range map[*commandPost]string{replacement: maydayID, member: reportID} {
			require.Len(m.t, listAssignments(p), 1)
			require.Equal(m.t, []string{id}, listAssignments(p)[0].MessageIDs)
		}
	})
}

func TestEnrolledHandheldFollowsTheStatusOfAMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, id := m.nodes[0], m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		m.respond(post, id, client.ResponseAcknowledged, "")
		m.deliverAll()
		m.respond(post, id, client.ResponseClosed, "")
		for _, index := range []int{8, 7} {
			enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("medic", index)})
			m.deliverAll(post)
			require.Equal(m.t, []string{"mayday h1 active acknowledged trapped"}, summarizeIncidents(enrolled.listIncidents("")))
			m.restart(m.nodes[1])
		}
		m.deliverAll()
		for _, index := range []int{7, 8} {
			require.Equal(m.t, []string{"mayday h1 active closed trapped"}, summarizeIncidents(m.nodes[index].listIncidents("")))
		}
	})
}

func TestRestoredPostCatchesUpWithLaterMaydaysAndEdits(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		m.revoke(firstPost)
		m.send(sender, "", client.Mayday{Text: "test"}, allHands)
		m.send(sender, "", client.Marker{UID: "zone", Remarks: "old"})
		m.deliverAll()
		records, inbox := post.records.Copy(), slices.Clone(post.inbox)
		m.send(sender, "", client.Mayday{Cancel: true}, allHands)
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.send(post, "", client.Marker{UID: "zone", Remarks: "new"}, allHands)
		m.deliverAll()
		post.stop()
		post.records, post.inbox, post.outbox = records, inbox, nil
		m.restart(post)
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"mayday h1 active new trapped", "marker Command active new new"}, summarizeIncidents(post.listIncidents("status=open")))
	})
}

func TestNewPostAsksLaterMembersAndForLaterRevokedOnes(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(0)
		m.revoke(firstPost)
		oldContacts := slices.Clone(m.contacts)
		medic, lost := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"}), m.nodes[1]
		m.send(medic, "", newFinding("without a post", "", 900, 0.9))
		m.send(lost, "", newFinding("a", "", 0, 0.9))
		m.send(lost, "", client.Mayday{Text: "trapped"}, allHands)
		m.send(lost, "", "gas leak", allHands)
		m.send(lost, "", "for the team", "team")
		m.deliverAll()
		contact := roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "new post", IsCommandPost: true}
		post := m.enroll(contact)
		post.laterRoster.Store(roster.New(testOrigin, append(oldContacts, contact)))
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll(lost)
		m.revoke(1)
		m.deliverAll()
		require.ElementsMatch(m.t, []string{"survivor medic active new", "survivor h1 active new", "mayday h1 active new trapped", "message h1 active new gas leak"},
			summarizeIncidents(post.listIncidents("")))
	})
}

func TestCatchUpCarriesMaydaysThatExceedOneMessage(t *testing.T) {
	runMission(t, func(m *mission) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 60 {
			text := ""
			for len(text) < 3000 {
				text += fmt.Sprintf("%x", random.Uint64())
			}
			m.send(m.nodes[1], "", client.Mayday{Text: text}, client.AddressCommandPost)
		}
		m.deliverAll()
		post := m.enrollPost("new post")
		m.deliverAll(m.nodes[0], m.nodes[firstPost])
		expected, actual := m.nodes[0].listIncidents(""), post.listIncidents("")
		require.Len(m.t, actual, 1)
		require.Equal(m.t, []any{expected[0].MessageIDs, expected[0].LatestText}, []any{actual[0].MessageIDs, actual[0].LatestText})
	})
}

func TestPrivateTextsReachOnlyTheirAddresseesAndTheAssignee(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		messageID := m.send(sender, "Ana", "private message", client.AddressCommandPost)
		maydayID := m.send(sender, "", client.Mayday{Text: "private mayday"}, client.AddressCommandPost)
		m.send(sender, "", client.Mayday{Text: "help"}, allHands)
		m.send(sender, "", "for the doctor", "Doctor@h0")
		m.send(sender, "Ana", newFinding("private report", "", 0, 0.9), "h3")
		m.deliverAll()
		m.respond(post, messageID, client.ResponseAssigned, "h3")
		m.respond(post, maydayID, client.ResponseAcknowledged, "")
		require.NoError(m.t, m.nodes[firstPost].log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		m.revoke(0)
		m.revoke(1)
		m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll()
		readers := map[string][]string{}
		for _, index := range slices.Sorted(maps.Keys(m.nodes)) {
			for _, phone := range []string{"", "Ana", "Doctor"} {
				for _, text := range []string{"private message", "private mayday", "for the doctor", "private report"} {
					if p := m.nodes[index]; canReadText(p, phone, text) && (!p.GetContact().IsCommandPost || text == "for the doctor") {
						readers[text] = append(readers[text], p.GetRoster().GetPhone(p.self, phone).Address())
					}
				}
			}
		}
		require.Equal(m.t, map[string][]string{
			"private message": {"Ana@h1", "h3"}, "private mayday": {"h1"}, "for the doctor": {"Doctor@h0", "h1"}, "private report": {"Ana@h1", "h3"},
		}, readers)
	})
}

func TestReplacementPostGetsAPrivateTextForItsAddressee(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", "for the doctor", "Doctor@h0")
		m.revoke(0)
		post := m.enrollPost("Command")
		m.deliverAll()
		require.Equal(m.t, []bool{true, false}, []bool{canReadText(post, "Doctor", "for the doctor"), canReadText(post, "", "for the doctor")})
	})
}

func TestMarkerEditsAgreeAndKeepTheirReaders(t *testing.T) {
	runMission(t, func(m *mission) {
		m.clockSteps[m.nodes[2].self] = -time.Hour
		m.send(m.nodes[1], "", client.Marker{UID: "zone", Remarks: "first"})
		m.deliverAll(m.nodes[0])
		m.send(m.nodes[2], "", client.Marker{UID: "zone", Remarks: "second"})
		m.deliverAll(m.nodes[1])
		m.send(m.nodes[2], "", client.Marker{UID: "zone", Remarks: "second"}, "Ana@h1")
		m.deliverAll()
		for _, index := range []int{0, 1, 2} {
			require.Equal(m.t, []string{"marker h2 active new second"}, summarizeIncidents(m.nodes[index].listIncidents("")), index)
		}
	})
}

func TestPhoneWithdrawsOnlyItsOwnReport(t *testing.T) {
	runMission(t, func(m *mission) {
		report := newFinding("j", "", 0, 0.9)
		report.SubmittedBy = "Ana"
		for phone, expectedCount := range []int{1, 0} {
			if phone == 0 {
				m.send(m.nodes[1], "Bob", client.SurvivorReport{JobID: "j", IsWithdrawn: true}, client.AddressCommandPost)
				m.send(m.nodes[1], "", report)
			}
			m.send(m.nodes[1], []string{"Bob", "Ana"}[phone], client.SurvivorReport{JobID: "j", IsWithdrawn: true, SubmittedBy: "Ana"}, client.AddressCommandPost)
			m.deliverAll()
			require.Len(m.t, m.nodes[0].listIncidents("status=open"), expectedCount)
		}
	})
}

func TestTimeThatJSONCannotEncodeBreaksNoRecord(t *testing.T) {
	p := newCommandPost(t, false)
	p.receiveMessage(1, client.ContentTypeSurvivor, json.RawMessage(`{"job_id":"j","captured_at":"2027-01-09T05:00:00+24:00"}`))
	p.receiveMessage(1, client.ContentTypeMarker, json.RawMessage(`{"uid":"a","stale_at":"9999-12-31T23:00:00-24:00"}`))
	p.deleteInbox()
	p.restartConsole()
	require.Len(t, p.listIncidents(""), 2)
	require.Equal(t, time.Date(2027, 1, 8, 5, 0, 0, 0, time.UTC), p.listIncidents("kind=survivor")[0].Sightings[0].CapturedAt)
	require.Empty(t, p.getAlerts("").Faults)
}

func TestMaydayOfAPhoneIgnoresItsOutdatedFix(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		post.applyChange(func() {
			post.positions = []service.PositionReport{{Contact: post.GetRoster().GetPhone(mesh.HandheldID(1), "Ana"), Position: getPositionEast(4000, 0), Age: 3 * time.Minute}}
		})
		m.send(m.nodes[1], "Ana", client.Mayday{Position: getPositionEast(10, 0), PositionSource: client.PositionSourcePairedHandheld}, allHands)
		m.deliverAll()
		require.Equal(m.t, &fold.Point{X: 10}, post.listIncidents("")[0].At)
	})
}

func TestSameImageUnderAnotherNameRaisesNoProbability(t *testing.T) {
	for _, fields := range []string{`"image_digest":"ab"`, `"camera_time":"2026-03-01T10:00:00"`} {
		p := newCommandPost(t, false)
		for _, sender := range []int{1, 2} {
			encoded, err := json.Marshal(newFinding(fmt.Sprint(sender), "", 0, 0.79))
			require.NoError(t, err)
			p.receiveMessage(sender, client.ContentTypeSurvivor, json.RawMessage("{"+fields+","+string(encoded[1:])))
		}
		require.InDelta(t, 0.79, p.listIncidents("")[0].Probability, 0.001, fields)
	}
}

func TestHandheldAnswersForAnAuthorWhoseRevocationOnlyThePostKnows(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		contact := roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "new post", IsCommandPost: true}
		outdated := roster.New(testOrigin, append(slices.Clone(m.contacts), contact))
		for _, index := range []int{0, 1, 3, firstPost} {
			m.revoke(index)
		}
		post := m.enrollPost(contact.Callsign)
		m.nodes[2].laterRoster.Store(outdated)
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(post.listIncidents("")))
	})
}

func TestIncidentHasTheTimeOfTheRepeatThatBroughtItsMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		for _, mayday := range []client.Mayday{{Text: "old"}, {Cancel: true}, {Text: "trapped"}, {Text: "hurry"}} {
			m.send(sender, "", mayday, allHands)
		}
		repeat := newRepeat(sender.listSent()[2])
		post.addDelivery(repeat)
		m.deliverAll()
		m.restart(post)
		require.Equal(m.t, repeat.SentAt, post.listIncidents("status=open")[0].RepeatedAt)
		require.Zero(m.t, post.listIncidents("status=ended")[0].RepeatedAt)
	})
}
