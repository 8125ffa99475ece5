package console

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// mission connects the logs of the posts h0 and firstPost and of the rescuers h1 to h3, in virtual time.
type mission struct {
	t           *testing.T
	nodes       map[int]*commandPost
	contacts    []roster.Contact
	teamHistory map[mesh.NodeID][]string
	now         time.Duration
	clockSteps  map[mesh.NodeID]time.Duration
	erasedIDs   map[mesh.NodeID]bool
	erasedSent  []message.Status // they are on the drones
	isDelivered map[deliveryKey]bool
	deadlines   sync.Map // the instants that addJitter has returned, in Unix nanoseconds
	// configureNode is called for each new handheld, with its mutex.
	configureNode func(*commandPost)
	// radio is nil while no handheld has a link. It is replaced and never modified.
	radio         atomic.Pointer[radio]
	isHandingOver atomic.Bool // the handhelds without a link
	isInBurst     atomic.Bool // see mesh.Network.IsInBroadcastBurst
	// checkDatagram, if it is set, sees each datagram that arrives, and reports whether it is lost instead.
	checkDatagram func(origin, destination mesh.NodeID, payload []byte) (isLost bool)
}

type deliveryKey struct {
	id        message.ID
	recipient mesh.NodeID
}

// stream holds the undelivered messages of one incarnation to one recipient.
type stream struct {
	recipient *commandPost
	messages  []message.Status
}

func runMission(t *testing.T, run func(*mission)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { run(newMission(t)) })
}

func newMission(t *testing.T) *mission { return newConfiguredMission(t, func(*commandPost) {}) }

func newConfiguredMission(t *testing.T, configureNode func(*commandPost)) *mission {
	time.Sleep(time.Until(testTime.Add(time.Hour))) // virtual time starts before testTime
	m := &mission{t: t, nodes: map[int]*commandPost{}, clockSteps: map[mesh.NodeID]time.Duration{}, erasedIDs: map[mesh.NodeID]bool{}, isDelivered: map[deliveryKey]bool{}}
	m.teamHistory, m.configureNode = map[mesh.NodeID][]string{}, configureNode
	m.contacts = slices.DeleteFunc(newRoster(firstPost).Contacts, func(contact roster.Contact) bool { return contact.ID == mesh.HandheldID(4) })
	for _, contact := range m.contacts {
		m.startNode(contact.ID)
	}
	return m
}

func (m *mission) startNode(id mesh.NodeID) *commandPost {
	p := newHandheld(m.t, id.Index(), m.buildRoster())
	m.nodes[id.Index()] = p
	synctest.Wait()
	p.applyChange(func() {
		p.network = m
		m.configureNode(p)
	})
	m.restart(p)
	return p
}

func (m *mission) listNodes() (nodes []*commandPost) {
	for _, index := range slices.Sorted(maps.Keys(m.nodes)) {
		if p := m.nodes[index]; !p.GetContact().IsRevoked {
			nodes = append(nodes, p)
		}
	}
	return nodes
}

// waitUntilIdle lets every log write its changes and send what is due.
func waitUntilIdle() {
	time.Sleep(3 * time.Second)
	synctest.Wait()
}

// restart keeps the disk of p, and gives it a new incarnation.
func (m *mission) restart(p *commandPost) {
	synctest.Wait()
	p.stop()
	p.applyChange(func() { p.incarnation++ })
	p.startConsole(false)
	synctest.Wait()
}

// radio says which handhelds reach each other by datagrams.
type radio struct {
	nodes map[mesh.NodeID]*commandPost
	sides map[mesh.NodeID]int
}

// connect gives links to the handhelds of sides, and to no other. Each reaches those of its side.
func (m *mission) connect(sides ...[]*commandPost) {
	connected := &radio{map[mesh.NodeID]*commandPost{}, map[mesh.NodeID]int{}}
	for index, side := range sides {
		for _, p := range side {
			connected.nodes[p.self], connected.sides[p.self] = p, index
		}
	}
	m.radio.Store(connected)
}

func (m *mission) hasLink(id mesh.NodeID) bool {
	connected := m.radio.Load()
	return connected != nil && connected.nodes[id] != nil
}

func (m *mission) canReach(origin, destination mesh.NodeID) bool {
	connected := m.radio.Load()
	return connected != nil && connected.nodes[origin] != nil && connected.nodes[destination] != nil && connected.sides[origin] == connected.sides[destination]
}

func (m *mission) sendDatagram(origin mesh.Peer, destination mesh.NodeID, payload []byte) bool {
	connected := m.radio.Load()
	if !m.canReach(origin.ID, destination) {
		return false
	}
	time.AfterFunc(connected.nodes[origin.ID].addJitter(5*time.Millisecond, datagramJitter), func() {
		if p := connected.nodes[destination]; p != nil && (m.checkDatagram == nil || !m.checkDatagram(origin.ID, destination, payload)) {
			p.applyChange(func() {
				if !p.process.isStopped {
					p.process.handler(origin, payload)
				}
			})
		}
	})
	return true
}

func (m *mission) eraseDisk(p *commandPost) {
	p.stop()
	m.erasedSent, m.erasedIDs[p.self] = append(m.erasedSent, p.outbox...), true
	p.inbox, p.outbox, p.records, p.acknowledged, p.deletedCursor = nil, nil, newRecords(), 0, 0
	m.restart(p)
}

func (m *mission) buildRoster() *roster.Roster {
	return roster.New(testOrigin, m.contacts).WithTeamHistory(maps.Clone(m.teamHistory))
}

func (m *mission) moveRescuer(index int, team string) {
	contact := &m.contacts[slices.IndexFunc(m.contacts, func(contact roster.Contact) bool { return contact.ID.Index() == index })]
	if m.teamHistory[contact.ID] == nil {
		m.teamHistory[contact.ID] = []string{contact.Team}
	}
	contact.Team, m.teamHistory[contact.ID] = team, append(m.teamHistory[contact.ID], team)
	m.publishRoster()
}

func (m *mission) publishRoster() {
	for _, p := range m.nodes {
		p.laterRoster.Store(m.buildRoster())
	}
}

func (m *mission) enroll(contact roster.Contact) *commandPost {
	m.contacts = append(m.contacts, contact)
	m.publishRoster()
	return m.startNode(contact.ID)
}

func (m *mission) revoke(index int) {
	m.contacts[slices.IndexFunc(m.contacts, func(contact roster.Contact) bool { return contact.ID.Index() == index })].IsRevoked = true
	m.publishRoster()
}

// send returns the ID of a new message. A string is an urgent text. No addresses select the sender's default audience.
func (m *mission) send(p *commandPost, phone string, payload any, addresses ...string) string {
	roster := p.GetRoster()
	request, err := message.Request{Recipients: roster.GetAudience(p.self)}, error(nil)
	if len(addresses) > 0 {
		request, err = roster.AddressMessage(roster.GetPhone(p.self, phone), addresses)
		require.NoError(m.t, err)
	}
	request.SenderPhone, request.Urgent = phone, true
	request.Body, err = json.Marshal(payload)
	require.NoError(m.t, err)
	switch payload := payload.(type) {
	case client.Mayday:
		request.ContentType = client.ContentTypeMayday
	case client.SurvivorReport:
		request.ContentType = client.ContentTypeSurvivor
	case client.Marker:
		request.ContentType = client.ContentTypeMarker
	case string:
		request.Body = []byte(payload)
	}
	synctest.Wait()
	m.now += time.Minute
	p.applyChange(func() { p.clockOffset = m.now + m.clockSteps[p.self] - time.Duration(len(p.outbox))*time.Minute })
	sent, err := p.SendMessage(m.t.Context(), request)
	require.NoError(m.t, err)
	return sent.ID.String()
}

func (m *mission) respond(post *commandPost, messageID string, status client.ResponseStatus, assignee string) {
	request := incident.ResponseRequest{Incident: post.listIncidents("message_id=" + messageID)[0].ID, Status: status}
	if assignee != "" {
		request.Assignee = &assignee
	}
	_, err := post.log.Respond(m.t.Context(), request, "")
	require.NoError(m.t, err)
}

func (m *mission) listAllSent() []message.Status {
	all := slices.Clone(m.erasedSent)
	for _, index := range slices.Sorted(maps.Keys(m.nodes)) {
		all = append(all, m.nodes[index].listSent()...)
	}
	return all
}

func (m *mission) listStreams() (streams []stream) {
	synctest.Wait()
	for _, sent := range m.listAllSent() {
		for _, id := range sent.Audience {
			recipient := m.nodes[id.Index()]
			if id == sent.ID.Sender.ID || m.isDelivered[deliveryKey{sent.ID, id}] || recipient.GetContact().IsRevoked || recipient.GetRoster().GetContact(sent.ID.Sender.ID).IsRevoked {
				continue
			}
			index := slices.IndexFunc(streams, func(other stream) bool {
				return other.recipient == recipient && other.messages[0].ID.Sender == sent.ID.Sender
			})
			if index < 0 {
				index, streams = len(streams), append(streams, stream{recipient: recipient})
			}
			streams[index].messages = append(streams[index].messages, sent)
		}
	}
	return streams
}

func convertToDelivery(sent message.Status) message.Delivery {
	return message.Delivery{ID: sent.ID, Content: sent.Content, SentAt: sent.SentAt, ReceivedAt: time.Now()}
}

// newRepeat returns a copy of sent in another stream.
func newRepeat(sent message.Status) message.Delivery {
	repeat := convertToDelivery(sent)
	repeat.Body, repeat.ID.Sender.Incarnation, repeat.ID.Sequence = service.BuildCopyBody(sent), ^sent.ID.Sender.Incarnation, sent.ID.Sequence+1
	return repeat
}

func (m *mission) deliver(sent message.Status, recipient *commandPost) {
	m.isDelivered[deliveryKey{sent.ID, recipient.self}] = true
	recipient.addDelivery(convertToDelivery(sent))
	recipient.waitAfterDelivery()
}

// deliverMessages gives the handhelds that can reach each other all their messages, and reports whether there were any.
func (m *mission) deliverMessages() (hasDelivered bool) {
	for _, pending := range m.listStreams() {
		if sender := pending.messages[0].ID.Sender.ID; m.canReach(sender, pending.recipient.self) {
			for _, sent := range pending.messages {
				m.deliver(sent, pending.recipient)
			}
			hasDelivered = true
		}
	}
	return hasDelivered
}

func (m *mission) countEvents() (count uint64) {
	for _, p := range m.nodes {
		p.applyChange(func() { count += p.counters["mission_events"] })
	}
	return count
}

// settle returns once the connected handhelds have exchanged no message and no event for quietDuration.
func (m *mission) settle(quietDuration time.Duration) {
	for startedAt, changedAt := time.Now(), time.Now(); time.Since(changedAt) < quietDuration; {
		require.Less(m.t, time.Since(startedAt), 20*quietDuration, "the handhelds keep sending")
		eventCount := m.countEvents()
		hasDelivered := m.deliverMessages()
		if waitUntilIdle(); hasDelivered || m.countEvents() != eventCount {
			changedAt = time.Now()
		}
	}
}

// deliverAll connects the handhelds other than absent until they have exchanged all their messages and repaired their logs.
func (m *mission) deliverAll(absent ...*commandPost) {
	waitUntilIdle()
	m.connect(slices.DeleteFunc(m.listNodes(), func(p *commandPost) bool { return slices.Contains(absent, p) }))
	m.settle(100 * time.Second)
	m.connect()
}

// listAssignments returns the incidents that the rescuer page shows to the owner of p as "Assigned to you".
func listAssignments(p *commandPost) []*fold.Incident {
	self := p.GetContact()
	return slices.DeleteFunc(p.getAlerts("").Answered, func(record *fold.Incident) bool {
		isOwn := record.AssigneeAddress == self.Address() || record.AssigneeAddress == client.AddressTeamPrefix+self.Team
		return !isOwn || !record.IsOpen() || record.Briefing != nil && record.Briefing.EndState != ""
	})
}

func listOpenMessages(p *commandPost) map[string]bool {
	isOpen := map[string]bool{}
	for _, record := range p.listIncidents("status=open") {
		for _, id := range record.MessageIDs {
			isOpen[id] = true
		}
	}
	return isOpen
}

// canReadText reports whether text occurs in the inbox, the incidents or the alerts of a person of p.
func canReadText(p *commandPost, phone, text string) bool {
	alerts := p.getAlerts(phone)
	list, err := p.log.ListIncidents(p.t.Context(), incident.Query{Reader: phone})
	require.NoError(p.t, err)
	visible, err := json.Marshal([]any{alerts, list})
	require.NoError(p.t, err)
	defer p.lockState()()
	for _, delivery := range p.inbox {
		if readers := p.ListAddressees(delivery); (readers == nil || slices.Contains(readers, phone)) && !strings.HasPrefix(delivery.ContentType, client.ContentTypeInternalPrefix) {
			visible = append(visible, delivery.Body...)
		}
	}
	return strings.Contains(string(visible), text)
}
