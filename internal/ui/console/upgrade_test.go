package console

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// requireSuperset requires that actual has every field of the decoded JSON expected, at any depth.
func requireSuperset(t *testing.T, expected, actual any, path string) {
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		for name, value := range expected {
			if name == "revision" || strings.HasSuffix(path, ".briefing") && name == "message_id" { // they are derived anew
				continue
			}
			requireSuperset(t, value, actual.(map[string]any)[name], path+"."+name)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireSuperset(t, value, actual.([]any)[index], path)
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

// getReader returns a person who may see the decoded JSON record.
func getReader(record any) string {
	if readers, isRestricted := record.(map[string]any)["readers"].([]any); isRestricted {
		return readers[0].(string)
	}
	return ""
}

// The file holds the log of a command post as the release with format 3 wrote it.
func TestRecordsOfTheThirdFormatOpenWhole(t *testing.T) {
	runMission(t, func(m *mission) {
		data, err := os.ReadFile("testdata/format3_records.json")
		require.NoError(m.t, err)
		var stored map[string]json.RawMessage
		require.NoError(m.t, json.Unmarshal(data, &stored))
		var summary struct {
			Cursor         int
			OutboxSequence int `json:"outbox_sequence"`
		}
		require.NoError(m.t, json.Unmarshal(stored["incident/summary"], &summary))
		p := m.nodes[0]
		p.stop()
		p.inbox = make([]message.Delivery, summary.Cursor)
		for index := range summary.OutboxSequence { // the responses
			id := message.ID{Sender: mesh.Peer{ID: p.self, Incarnation: 1}, Sequence: uint64(index + 1)}
			p.outbox = append(p.outbox, message.Status{ID: id, Audience: []mesh.NodeID{mesh.HandheldID(3)}})
			m.isDelivered[deliveryKey{id, mesh.HandheldID(3)}] = true
		}
		for key, value := range stored {
			p.PostRecords([]store.Operation{{Key: key, Value: value}})
		}
		for range 2 {
			m.restart(p)
			waitUntilIdle()
			for key, value := range stored {
				var expected, actual any
				require.NoError(m.t, json.Unmarshal(value, &expected))
				if strings.HasPrefix(key, "incident/record/") && !strings.Contains(key, "reference") {
					record, err := p.log.GetIncident(m.t.Context(), getReader(expected), strings.TrimPrefix(key, "incident/record/"))
					require.NoError(m.t, err, key)
					encoded, err := json.Marshal(record)
					require.NoError(m.t, errors.Join(err, json.Unmarshal(encoded, &actual)))
					requireSuperset(m.t, expected, actual, key)
				}
			}
			require.Empty(m.t, p.getAlerts("").Faults)
			require.Len(m.t, p.listSent(), summary.OutboxSequence+2, "each assignee gets one update")
		}

		post := m.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "new post", IsCommandPost: true})
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.ElementsMatch(m.t, summarizeIncidents(p.listIncidents("status=open")), summarizeIncidents(post.listIncidents("status=open")))
		require.False(m.t, canReadText(post, "Ana", "for Ana"))
		require.Equal(m.t, "water rises", post.listIncidents("status=open&kind=mayday")[0].LatestText)
		require.False(m.t, canReadText(m.nodes[2], "", "water rises"), "no stored field says that this text went to all hands")

		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "hurry"})
		p.receiveMessage(2, client.ContentTypeSurvivor, newFinding("early", "", 500, 0.9))
		require.Equal(m.t, []string{"mayday h1 active new h3 trapped water rises hurry"}, summarizeIncidents(p.listIncidents("status=open&kind=mayday")))
		require.Equal(m.t, &fold.Point{X: 200}, p.listIncidents("status=open&kind=mayday")[0].At)
		require.Len(m.t, p.listIncidents("status=open&kind=survivor"), 1)
		m.send(m.nodes[1], "", client.Mayday{Cancel: true}, client.AddressAllHands)
		m.deliverAll()
		require.Empty(m.t, p.listIncidents("status=open&kind=mayday"))
	})
}

// The first releases stored no state for the repeats of a mayday.
func TestMaydayThatOnlyTheOutboxHoldsReachesAnEnrolledHandheld(t *testing.T) {
	runMission(t, func(m *mission) {
		sender := m.nodes[1]
		m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
		m.removeEvents(sender)
		m.restart(sender)
		enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(enrolled.listIncidents("")))
	})
}

// removeEvents stops p, and leaves it only its messages, as an earlier release stored them.
func (m *mission) removeEvents(p *commandPost) {
	waitUntilIdle()
	p.stop()
	p.records = newRecords()
	for index := range p.inbox {
		p.inbox[index].Event = nil
	}
	for index := range p.outbox {
		p.outbox[index].Event = nil
	}
}

// downgradeToThirdFormat stops p, and stores its incidents with the fields that format 3 had.
func (m *mission) downgradeToThirdFormat(p *commandPost) {
	records := slices.Concat(listAllIncidents(p, "Ana"), listAllIncidents(p, ""))
	m.removeEvents(p)
	p.PostRecords([]store.Operation{{Key: "incident/summary", Value: fmt.Appendf(nil, `{"outbox_sequence":%d}`, len(p.outbox))}})
	for _, record := range records {
		legacy := *record
		legacy.Maydays, legacy.Channel, legacy.IsPrivate = nil, "", false
		if legacy.Marker != nil {
			legacy.Marker = new(*legacy.Marker)
			legacy.Marker.Version = 0
		}
		encoded, err := json.Marshal(&legacy)
		require.NoError(m.t, err)
		p.PostRecords([]store.Operation{{Key: "incident/record/" + record.ID, Value: encoded}})
	}
}

// restartFromThirdFormat upgrades nodes from format 3.
func (m *mission) restartFromThirdFormat(nodes ...*commandPost) {
	for _, p := range nodes {
		m.downgradeToThirdFormat(p)
	}
	for _, p := range nodes {
		m.restart(p)
	}
}

func TestUpgradeKeepsAMaydayTextForThePostsPrivate(t *testing.T) {
	for _, options := range [][2]bool{{false, false}, {true, false}, {true, true}} {
		isSenderLost, isInboxDeleted := options[0], options[1]
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			sender := m.nodes[1]
			m.send(sender, "", client.Mayday{Text: "confidential"}, client.AddressCommandPost)
			m.send(sender, "", client.Mayday{Text: "trapped"}, allHands)
			m.deliverAll()
			for _, index := range []int{0, 1, firstPost} {
				if isInboxDeleted {
					m.nodes[index].deleteInbox()
				}
				m.restartFromThirdFormat(m.nodes[index])
			}
			m.deliverAll()
			if isSenderLost {
				m.revoke(1)
			}
			enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
			m.deliverAll()
			for _, reader := range []*commandPost{m.nodes[3], enrolled} {
				require.True(m.t, isInboxDeleted || canReadText(reader, "", "trapped"))
				require.Len(m.t, reader.listIncidents("status=open"), 1)
				require.False(m.t, canReadText(reader, "", "confidential"))
			}
			require.Equal(m.t, "confidential\ntrapped", m.nodes[0].listIncidents("")[0].Text)
		})
	}
}

func TestClosureOfAnAllHandsTextFromBeforeTheUpgradeReachesAllHands(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", "gas leak", allHands)
		m.deliverAll()
		m.restartFromThirdFormat(m.nodes[0])
		require.Len(m.t, m.nodes[3].listIncidents("status=open"), 1)
		m.respond(m.nodes[0], id, client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, m.nodes[3].listIncidents("status=open"))
	})
}

func TestUpgradeKeepsAMarkerForOnePersonOfAPostPrivate(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Marker{UID: "patient", Remarks: "diagnosis", Position: getPositionEast(0, 0)}, "Ana@h0")
		m.send(m.nodes[1], "", client.Marker{UID: "bridge", Remarks: "collapsed", Position: getPositionEast(0, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.restartFromThirdFormat(m.nodes[1])
		m.revoke(0)
		m.revoke(firstPost)
		post := m.enrollPost("new post")
		m.deliverAll()
		require.False(m.t, canReadText(post, "", "diagnosis"))
		require.True(m.t, canReadText(post, "", "collapsed"))
	})
}

func TestUpgradeOfASecondPostKeepsTheBriefingOfAnAssignedTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: "bring a stretcher"}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, client.AddressTeamPrefix+m.nodes[3].GetContact().Team)
		m.deliverAll()
		expected := listAssignments(m.nodes[3])[0].Briefing
		require.Contains(m.t, expected.Subject, "stretcher")
		m.restartFromThirdFormat(m.nodes[3])
		m.restartFromThirdFormat(m.nodes[firstPost])
		m.deliverAll()
		require.Equal(m.t, expected, listAssignments(m.nodes[3])[0].Briefing)
	})
}

func TestPostKeepsItsOwnReportThatTheSecondFormatHadNotApplied(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.send(post, "", newFinding("own", "", 0, 0.9))
		sent := post.listSent()[len(post.listSent())-1]
		post.addDelivery(message.Delivery{ID: sent.ID, Content: sent.Content})
		m.deliverAll()
		require.Len(m.t, post.listIncidents("kind=survivor"), 1)
		m.removeEvents(post)
		post.PostRecords([]store.Operation{{Key: "console/summary", Value: []byte(`{"cursor":0}`)}})
		for range 2 {
			m.restart(post)
			waitUntilIdle()
			require.Len(m.t, post.listIncidents("kind=survivor"), 1)
		}
	})
}

func TestUpgradeKeepsThePositionOfAnAllHandsMaydayBeforeAPrivateOne(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(110, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.revoke(firstPost)
		m.restartFromThirdFormat(m.nodes[0])
		m.revoke(1)
		enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll()
		require.Equal(m.t, getPositionEast(100, 0), enrolled.listIncidents("")[0].Position)
	})
}

// Such a snapshot can still wait on the drones or in the inbox at the upgrade.
func TestSnapshotOfAnEarlierFormatDisclosesNothing(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.send(m.nodes[1], "", client.Marker{UID: "patient", Remarks: "diagnosis"}, "Ana@h0")
		m.deliverAll()
		var body bytes.Buffer
		writer := gzip.NewWriter(&body)
		_, err := writer.Write([]byte(`[{"id":"marker-patient","kind":"marker","state":"active","sender":"h1","address":"h1","text":"diagnosis","marker":{"uid":"patient"},"sent_at":"2020-01-02T03:04:05Z"}]`))
		require.NoError(m.t, errors.Join(err, writer.Close()))
		post.receiveContent(1, message.Content{ContentType: client.ContentTypeInternalPrefix + "incidents+gzip", Body: body.Bytes(), Urgent: true})
		m.deliverAll()
		require.True(m.t, canReadText(post, "Ana", "diagnosis"))
		require.False(m.t, canReadText(post, "", "diagnosis"))
		require.Empty(m.t, post.listIncidents(""))
	})
}

func TestUpgradeKeepsAMaydayTextWithAFinalNewlinePrivate(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		m.deliverAll()
		post.deleteInbox()
		m.send(m.nodes[1], "", client.Mayday{Text: "confidential\n"}, client.AddressCommandPost)
		m.deliverAll()
		m.restartFromThirdFormat(post)
		m.revoke(1)
		m.deliverAll()
		enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll(m.nodes[firstPost])
		require.True(m.t, canReadText(enrolled, "", "trapped"))
		require.False(m.t, canReadText(enrolled, "", "confidential"))
	})
}

// editMarkerBeforeUpgrade sends a marker from h1 to all hands, and edit from h3 to its default audience.
func (m *mission) editMarkerBeforeUpgrade(edit client.Marker) {
	m.now = time.Since(testTime) // the senders' clocks agree with the times of arrival
	m.send(m.nodes[1], "", client.Marker{UID: "zone", Position: getPositionEast(100, 0)}, allHands)
	time.Sleep(time.Minute)
	m.deliverAll()
	m.now += time.Minute
	time.Sleep(time.Minute)
	m.send(m.nodes[3], "", edit)
	time.Sleep(time.Minute)
	m.deliverAll()
	for _, p := range m.listNodes() {
		m.restartFromThirdFormat(p)
	}
}

func TestNewPostGetsTheDeletionOfAMarkerFromBeforeTheUpgrade(t *testing.T) {
	runMission(t, func(m *mission) {
		m.editMarkerBeforeUpgrade(client.Marker{UID: "zone", Deleted: true})
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		m.requireNothingOpen(post)
	})
}

func TestCatchUpAfterTheUpgradeKeepsTheEditThatFollowedOneWithAFastClock(t *testing.T) {
	runMission(t, func(m *mission) {
		m.clockSteps[m.nodes[1].self] = 5 * time.Minute
		m.editMarkerBeforeUpgrade(client.Marker{UID: "zone", Position: getPositionEast(700, 0)})
		require.NoError(m.t, m.nodes[0].log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.Equal(m.t, getPositionEast(700, 0), m.nodes[0].listIncidents("kind=marker")[0].Position)
	})
}

func TestUpgradeFromTheFirstFormatKeepsTheRecipientsOfAMayday(t *testing.T) {
	for _, address := range []string{client.AddressCommandPost, allHands} {
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			post := m.nodes[0]
			id := m.send(m.nodes[1], "", client.Mayday{Text: "confidential"}, address)
			m.deliverAll()
			m.removeEvents(post)
			key := "console/incident/" + id
			post.PostRecords([]store.Operation{{Key: key, Value: fmt.Appendf(nil,
				`{"id":%q,"kind":"mayday","state":"active","sender":"h1","callsign":"h1","text":"confidential","cursor":%d}`, id, post.inbox[len(post.inbox)-1].Cursor)}})
			m.restart(post)
			require.True(m.t, canReadText(post, "", "confidential"))
			enrolled := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
			m.deliverAll(m.nodes[1], m.nodes[firstPost])
			require.Equal(m.t, address == allHands, canReadText(enrolled, "", "confidential"), address)
		})
	}
}

func TestClosureEndsAReplacedMaydayOfTheFirstFormat(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		replacedID := m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
		latestID := m.send(m.nodes[1], "", client.Mayday{Text: "confidential"}, client.AddressCommandPost)
		m.deliverAll()
		m.removeEvents(post)
		for id, state := range map[string]string{replacedID: "replaced", latestID: "active"} {
			key := "console/incident/" + id
			post.PostRecords([]store.Operation{{Key: key, Value: fmt.Appendf(nil,
				`{"id":%q,"kind":"mayday","state":%q,"sender":"h1","callsign":"h1","cursor":%d}`, id, state, post.inbox[len(post.inbox)-1].Cursor)}})
		}
		m.restart(post)
		require.Len(m.t, m.nodes[3].listIncidents("status=open"), 1)
		m.respond(post, latestID, client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, m.nodes[3].listIncidents("status=open"))
	})
}

// The post's attestation of the sighting names only the author and the posts, and it reaches h3 because h3 is the assignee.
func TestRepairAfterTheUpgradeKeepsTheReadersOfAnAssignedFinding(t *testing.T) {
	for _, isRepairFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			assignee := m.nodes[3]
			id := m.send(m.nodes[1], "", newFinding("flood", "", 0, 0.9), client.AddressCommandPost, client.AddressTeamPrefix+assignee.GetContact().Team)
			m.deliverAll()
			m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
			m.deliverAll()
			expected := summarizeIncidents(listAllIncidents(assignee, "Ana"))
			require.Len(t, expected, 1)
			m.upgradeAndRepair(assignee, isRepairFirst)
			require.Equal(t, expected, summarizeIncidents(listAllIncidents(assignee, "Ana")), "isRepairFirst=%t", isRepairFirst)
		})
	}
}

// The posts cannot tell which of the two texts went to all hands, so they attest the all-hands mayday without one.
func TestRepairAfterTheUpgradeKeepsTheTextOfAnAllHandsMayday(t *testing.T) {
	for _, isRepairFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := newMission(t)
			m.send(m.nodes[1], "", client.Mayday{Text: "confidential"}, client.AddressCommandPost)
			m.send(m.nodes[1], "", client.Mayday{Text: "trapped"}, allHands)
			m.deliverAll()
			m.revoke(1)
			for _, p := range m.listNodes() {
				p.deleteInbox()
			}
			m.upgradeAndRepair(m.nodes[3], isRepairFirst)
			require.Equal(t, []string{"mayday h1 active new trapped"}, summarizeIncidents(m.nodes[3].listIncidents("")), "isRepairFirst=%t", isRepairFirst)
			require.Equal(t, "trapped", m.nodes[0].listIncidents("")[0].LatestText)
		})
	}
}

// upgradeAndRepair upgrades every handheld from format 3, lets them repair their logs, and restarts reader.
// With isRepairFirst, a read error delays the import of reader until after the repair.
func (m *mission) upgradeAndRepair(reader *commandPost, isRepairFirst bool) {
	for _, p := range m.listNodes() {
		m.downgradeToThirdFormat(p)
	}
	if isRepairFirst {
		reader.applyChange(func() { reader.readErrPrefix = "incident/" })
	}
	for _, p := range m.listNodes() {
		m.restart(p)
	}
	m.deliverAll()
	reader.applyChange(func() { reader.readErrPrefix = "" })
	m.deliverAll()
	m.restart(reader)
}
