package console

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// injectEvent gives recipient an event that signer has signed, in a message from sender.
func (m *mission) injectEvent(recipient, sender, signer *commandPost, header event.Event, body []byte) {
	header.SentAt = time.Now()
	record := event.Sign(header, body, signer.process)
	id := message.ID{Sender: mesh.Peer{ID: sender.self, Incarnation: 99}, Sequence: header.ID.Sequence}
	recipient.addDelivery(message.Delivery{ID: id, Content: message.Content{ContentType: "application/x-test", Body: body, Event: event.AppendRecord(nil, record, false)}})
}

func newEventID(author *commandPost, sequence uint64) message.ID {
	return message.ID{Sender: mesh.Peer{ID: author.self, Incarnation: 99}, Sequence: sequence}
}

func TestOnlyAPostClosesAndOnlyTheSenderCancelsAMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender, other := m.nodes[0], m.nodes[1], m.nodes[2]
		names := event.ParseIDs(m.send(sender, "", client.Mayday{}, allHands))
		m.deliverAll()
		closure := event.Event{Kind: event.KindAction, Traits: event.Status, Clock: 1, Scopes: []event.Scope{event.All}, Names: names, Decision: event.Decision{Status: client.ResponseClosed}}
		cancellation := event.Event{Kind: event.KindCancellation, Traits: event.Status, Scopes: []event.Scope{event.All}, Names: names}
		for _, recipient := range m.listNodes() {
			for index, author := range []*commandPost{other, post, sender} {
				closure.ID, cancellation.ID = newEventID(author, uint64(2*index+1)), newEventID(author, uint64(2*index+2))
				m.injectEvent(recipient, other, other, closure, nil)
				m.injectEvent(recipient, other, other, cancellation, nil)
			}
		}
		m.deliverAll()
		for _, p := range m.listNodes() {
			require.Equal(m.t, []string{"mayday h1 active new"}, summarizeIncidents(p.listIncidents("")), p.self.String())
		}
		closure.ID = newEventID(post, 7)
		m.injectEvent(other, other, post, closure, nil)
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestEventOfAnUnknownKindReachesItsScopesOnly(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		sector := event.Event{ID: newEventID(post, 1), Kind: "sector", Key: "a", Scopes: []event.Scope{event.Posts, event.NewTeamScope("north")}}
		m.injectEvent(post, post, post, sector, []byte("polygon"))
		m.deliverAll()
		for _, p := range m.listNodes() {
			records, err := p.ReadEvents(m.t.Context(), []message.ID{sector.ID})
			require.NoError(m.t, err)
			require.Equal(m.t, p.GetContact().Team != "south", len(records) == 1 && string(records[0].Body) == "polygon", p.self.String())
			require.Empty(m.t, p.listIncidents(""))
		}
	})
}

func TestWithdrawnGroundIsUnsearched(t *testing.T) {
	runMission(t, func(m *mission) {
		post, sender := m.nodes[0], m.nodes[1]
		corner := getPositionEast(100, 0)
		footprint := []client.Position{*getPositionEast(0, 0), *corner, {Latitude: corner.Latitude + 0.001, Longitude: corner.Longitude}}
		body, err := json.Marshal(client.Coverage{Scans: []client.CoveredScan{{JobID: "a", Footprint: footprint, Quality: client.GroundGood}}})
		require.NoError(m.t, err)
		ground, err := sender.SendMessage(m.t.Context(), message.Request{Recipients: []mesh.NodeID{post.self}, Groups: []string{client.AddressCommandPost}, Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}})
		require.NoError(m.t, err)
		for index, author := range []*commandPost{m.nodes[2], sender} {
			m.deliverAll()
			require.Contains(m.t, m.nodes[firstPost].callEndpoint("GET", "search.geojson", "").Body.String(), "Polygon")
			withdrawal := event.Event{ID: newEventID(author, uint64(index+1)), Kind: event.KindWithdrawal, Traits: event.Status, Scopes: []event.Scope{event.Posts}, Names: []message.ID{ground.ID}}
			m.injectEvent(post, author, author, withdrawal, nil)
		}
		m.deliverAll()
		for _, p := range []*commandPost{post, m.nodes[firstPost]} {
			require.NotContains(m.t, p.callEndpoint("GET", "search.geojson", "").Body.String(), "Polygon")
		}
	})
}

func TestSameImageTwiceIsOneFinding(t *testing.T) {
	runMission(t, func(m *mission) {
		for index, digest := range []string{"same", "same", "other"} {
			m.send(m.nodes[1+index], "", client.SurvivorReport{JobID: "a", ImageDigest: digest, DetectionCount: 1, Probability: 0.64})
		}
		m.deliverAll()
		findings := m.nodes[0].listIncidents("")
		require.Len(m.t, findings, 2)
		for _, finding := range findings {
			require.Equal(m.t, []any{1, 0.64}, []any{finding.DetectionCount, finding.Probability})
		}
	})
}

func TestUndoneClosureMakesAFindingNew(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		for _, status := range []client.ResponseStatus{client.ResponseClosed, "new", "new"} {
			m.deliverAll()
			m.respond(m.nodes[0], id, status, "")
		}
		m.deliverAll()
		for _, p := range []*commandPost{m.nodes[0], m.nodes[1], m.nodes[firstPost]} {
			require.Equal(m.t, []string{"survivor h1 active new"}, summarizeIncidents(p.listIncidents("status=open")))
		}
		require.Len(m.t, m.nodes[0].listSent(), 2, "the second undo changes nothing")
	})
}

func TestExportHasTheFieldsAndPatientsOfAMarker(t *testing.T) {
	p := newCommandPost(t, false)
	p.receiveMessage(1, client.ContentTypeMarker, client.Marker{
		UID: "a", Position: getPositionEast(0, 0), Fields: map[string]string{"urgent": "1"}, Patients: []map[string]string{{"i": "leg"}},
	})
	require.Equal(t, []string{`{"urgent":"1"}`, `[{"i":"leg"}]`}, []string{p.getExportedCell("fields"), p.getExportedCell("patients")})
}

func TestDamagedRepairPacketsChangeNoIncident(t *testing.T) {
	runMission(t, func(m *mission) {
		post, rescuer := m.nodes[0], m.nodes[2]
		m.assignNewIncident(client.Mayday{Text: "trapped"}, client.AddressCommandPost, "h2")
		m.assignNewIncident(newFinding("a", "", 0, 0.9), allHands, "team:north")
		expected := summarizeIncidents(rescuer.listIncidents(""))
		var mutex sync.Mutex
		random, remainingCount := rand.New(rand.NewPCG(1, 1)), 0 // the answers to damaged copies get copies too
		m.checkDatagram = func(origin, destination mesh.NodeID, payload []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			for p, count := m.nodes[destination.Index()], 0; count < 10 && remainingCount > 0; count, remainingCount = count+1, remainingCount-1 {
				damaged := slices.Clone(payload)
				if index := random.IntN(len(damaged)); count%4 == 0 {
					damaged = damaged[:index]
				} else {
					damaged[index] = byte(random.IntN(256))
				}
				p.applyChange(func() { p.process.handler(mesh.Peer{ID: origin}, damaged) })
			}
			return false
		}
		for _, p := range []*commandPost{rescuer, post, rescuer} {
			m.eraseDisk(p)
			mutex.Lock()
			remainingCount = 3000
			mutex.Unlock()
			m.deliverAll()
		}
		require.ElementsMatch(m.t, expected, summarizeIncidents(rescuer.listIncidents("")))
		require.ElementsMatch(m.t, summarizeIncidents(m.nodes[firstPost].listIncidents("")), summarizeIncidents(post.listIncidents("")))
		require.False(m.t, canReadText(m.nodes[3], "", "trapped"))
	})
}
