package console

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/ui/incident"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// requireSuperset requires that actual has every field of the decoded JSON expected, at any depth.
func requireSuperset(t *testing.T, expected, actual any, path string) {
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		for name, value := range expected {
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
				require.NoError(m.t, json.Unmarshal(p.records[key].Value, &actual))
				if strings.HasPrefix(key, "incident/record/") && !strings.Contains(key, "reference") {
					requireSuperset(m.t, expected, actual, key)
				}
			}
			require.Empty(m.t, p.getAlerts("").Faults)
			require.Len(m.t, p.listSent(), summary.OutboxSequence, "no assignee needs an update")
		}

		post := m.enroll(service.Contact{ID: mesh.HandheldID(secondPost), Callsign: "new post", IsCommandPost: true})
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context(), ""))
		m.deliverAll()
		require.ElementsMatch(m.t, summarizeIncidents(p.listIncidents("status=open")), summarizeIncidents(post.listIncidents("status=open")))
		require.False(m.t, canReadText(post, "Ana", "for Ana"))

		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{Text: "hurry"})
		p.receiveMessage(2, client.ContentTypeSurvivor, newFinding("early", "", 500, 0.9))
		require.Equal(m.t, []string{"mayday h1 active new h3 trapped water rises hurry"}, summarizeIncidents(p.listIncidents("status=open&kind=mayday")))
		require.Equal(m.t, &incident.Point{X: 200}, p.listIncidents("status=open&kind=mayday")[0].At)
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
		sender.stop()
		sender.records, sender.stamper = map[string]service.Record{}, nil
		m.restart(sender)
		enrolled := m.enroll(service.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
		m.deliverAll()
		require.Equal(m.t, []string{"mayday h1 active new trapped"}, summarizeIncidents(enrolled.listIncidents("")))
	})
}
