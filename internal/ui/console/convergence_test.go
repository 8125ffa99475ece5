package console

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	historyCount, operationCount = 100, 16
	// replayCount is the number of arrival orders in which a command post's messages are applied again.
	replayCount = 20
	secretText  = "secret"
)

// sentMayday is a mayday or a cancellation. Its index in history.maydays is its true order.
type sentMayday struct {
	id, address string
	isCancel    bool
}

// history is a random sequence of operations on a mission, each taken from its author's view at the time.
type history struct {
	*mission
	random       *rand.Rand
	maydays      []sentMayday
	reportIDs    map[string]string // by job ID, until the withdrawal
	hasDiskLoss  bool              // otherwise clocks step
	secretOwners map[string]bool   // the addresses that may read secretText
	hasRecovery  bool              // a cancellation or a closure may also arrive in a post's snapshot
}

func pickItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// TestRandomHistoriesConverge checks the logs against the true order of events, whatever the order of arrival.
func TestRandomHistoriesConverge(t *testing.T) {
	for seed := range uint64(historyCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := &history{mission: newMission(t), random: rand.New(rand.NewPCG(seed, 1)), reportIDs: map[string]string{}, hasDiskLoss: seed%4 == 0}
				h.secretOwners = map[string]bool{"Ana@h1": true, "h0": true}
				for index := range operationCount {
					h.runOperation(index)
					for range h.random.IntN(12) {
						h.deliverRandomly()
					}
				}
				for h.deliverRandomly() {
				}
				h.deliverAll()
				h.checkAgreement()
				h.checkAssignments()
				h.checkReplays()
				h.checkNewcomers()
				h.checkPrivacy()
			})
		})
	}
}

func (h *history) runOperation(index int) {
	rescuer, post := h.nodes[1+h.random.IntN(3)], h.nodes[pickItem(h.random, []int{0, firstPost})]
	phone := ""
	if rescuer == h.nodes[1] && h.random.IntN(3) == 0 {
		phone = "Ana"
	}
	position := getPositionEast(float64(9*h.random.IntN(5)), 5)
	kind := h.random.IntN(20)
	h.t.Logf("operation %d: kind %d, %s, phone %q, %s", index, kind, rescuer.self, phone, post.self)
	switch {
	case kind < 6:
		mayday := client.Mayday{Text: fmt.Sprint("text ", index), Position: getPositionEast(float64(100*index), 0), Cancel: kind >= 4}
		id := h.send(rescuer, phone, mayday, client.AddressAllHands)
		h.maydays = append(h.maydays, sentMayday{id, rescuer.GetRoster().GetPhone(rescuer.self, phone).Address(), mayday.Cancel})
	case kind < 9:
		report := newReport(fmt.Sprint(rescuer.self, "-", index), position)
		report.Batch = "flight"
		h.reportIDs[report.JobID] = h.send(rescuer, "", report)
	case kind < 10:
		for _, jobID := range slices.Sorted(maps.Keys(h.reportIDs)) {
			if strings.HasPrefix(jobID, rescuer.self.String()) {
				h.send(rescuer, "", client.SurvivorReport{JobID: jobID, IsWithdrawn: true})
				delete(h.reportIDs, jobID)
				break
			}
		}
	case kind < 12:
		h.send(pickItem(h.random, []*commandPost{rescuer, post}), "", client.Marker{UID: "zone", Position: position, Remarks: fmt.Sprint(index), Deleted: h.random.IntN(4) == 0}, client.AddressAllHands)
	case kind < 13:
		h.send(h.nodes[1], "Ana", secretText, "h0")
	case kind < 18:
		h.respondRandomly(post)
	case kind < 19 && h.hasDiskLoss:
		h.eraseDisk(rescuer)
	default:
		h.restart(rescuer)
		if !h.hasDiskLoss {
			h.clockSteps[rescuer.self] -= time.Hour
		}
	}
	waitUntilIdle()
}

func (h *history) respondRandomly(post *commandPost) {
	records := slices.DeleteFunc(post.listIncidents(""), func(record *incident.Incident) bool {
		return record.Kind == incident.KindMarker || record.State != incident.StateActive
	})
	if len(records) == 0 {
		return
	}
	record := pickItem(h.random, records)
	request := incident.ResponseRequest{Incident: record.ID, Status: pickItem(h.random, []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseAssigned, client.ResponseClosed})}
	if request.Status == client.ResponseClosed && record.Kind == incident.KindSurvivor && h.random.IntN(2) == 0 {
		_, err := post.log.CloseBatch(h.t.Context(), incident.BatchClosure{Batch: record.Address + "/flight"})
		require.NoError(h.t, err)
		return
	}
	if request.Status == client.ResponseAssigned {
		request.Assignee = new(pickItem(h.random, []string{"h2", "h3"}))
		h.secretOwners[*request.Assignee] = h.secretOwners[*request.Assignee] || record.Text == secretText
	}
	h.t.Logf("%s: %s %v for %s", post.self, request.Status, *cmp.Or(request.Assignee, new("")), record.MessageIDs)
	_, err := post.log.Respond(h.t.Context(), request, "")
	require.NoError(h.t, err)
}

// deliverRandomly delivers the next message of one stream, or the repeat of a mayday that waits in one.
func (h *history) deliverRandomly() bool {
	streams := h.listStreams()
	if len(streams) == 0 {
		return false
	}
	stream := pickItem(h.random, streams)
	if sent := pickItem(h.random, stream.messages); sent.ContentType == client.ContentTypeMayday && h.random.IntN(2) == 0 {
		stream.recipient.addDelivery(newRepeat(sent))
	} else {
		h.deliver(stream.messages[0], stream.recipient)
	}
	h.checkOpenMaydays(stream.recipient)
	return true
}

// checkOpenMaydays requires that a mayday in the inbox of p has ended only if a cancellation or a closure there follows it.
func (h *history) checkOpenMaydays(p *commandPost) {
	isReceived, isClosed := map[string]bool{}, map[string]bool{}
	var deliveries []message.Delivery
	p.applyChange(func() { deliveries = slices.Clone(p.inbox) })
	for _, sent := range p.listSent() {
		deliveries = append(deliveries, message.Delivery{ID: sent.ID, Content: sent.Content})
	}
	for _, delivery := range deliveries {
		switch payload := (client.Content{ContentType: delivery.ContentType, Data: delivery.Body}).Decode().(type) {
		case *client.Mayday:
			isReceived[cmp.Or(payload.RepeatOf, delivery.ID.String())] = true
		case *client.Response:
			for _, id := range payload.MessageIDs {
				isClosed[id] = isClosed[id] || payload.Status == client.ResponseClosed
			}
		}
	}
	isOpen := listOpenMessages(p)
	isRecovered, hasRecoveredClosure := h.decodeRecoveryAnswers(deliveries, p.self)
	for index, mayday := range h.maydays {
		mayHaveEnded := slices.ContainsFunc(h.maydays[index:], func(later sentMayday) bool {
			isKnown := isReceived[later.id] || isRecovered[later.id]
			return later.address == mayday.address && isKnown && (later.isCancel || isClosed[later.id] || hasRecoveredClosure[later.id])
		})
		isCancelled := slices.ContainsFunc(h.maydays[index:], func(later sentMayday) bool {
			return later.address == mayday.address && isReceived[later.id] && later.isCancel
		})
		if isReceived[mayday.id] && !mayHaveEnded {
			require.True(h.t, isOpen[mayday.id], "%s has ended the mayday %s", p.self, mayday.id)
		}
		if isCancelled && !h.hasDiskLoss {
			require.False(h.t, isOpen[mayday.id], "%s shows the cancelled mayday %s", p.self, mayday.id)
		}
	}
}

// decodeRecoveryAnswers returns the maydays and cancellations in the snapshots that recipient has from
// the command posts, and the messages that these snapshots close.
func (h *history) decodeRecoveryAnswers(deliveries []message.Delivery, recipient mesh.NodeID) (isRecovered, isClosed map[string]bool) {
	isRecovered, isClosed = map[string]bool{}, map[string]bool{}
	for _, delivery := range deliveries {
		if !h.hasRecovery || delivery.ContentType != client.ContentTypeInternalPrefix+"incidents+gzip" || delivery.ID.Sender.ID == recipient {
			continue
		}
		reader, err := gzip.NewReader(bytes.NewReader(delivery.Body))
		require.NoError(h.t, err)
		var records []*incident.Incident
		require.NoError(h.t, json.NewDecoder(reader).Decode(&records))
		for _, record := range records {
			for _, mayday := range record.Maydays {
				isRecovered[mayday.ID] = true
			}
			for _, taken := range record.Actions {
				for _, id := range taken.MessageIDs {
					isClosed[id] = isClosed[id] || taken.Status == client.ResponseClosed
				}
			}
		}
	}
	return isRecovered, isClosed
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

// describeSharedState returns the marker, and the persons who have an open mayday. The handhelds may group
// a person's maydays differently around a closure, so it has the details only where no mayday was closed.
func (h *history) describeSharedState(p *commandPost) map[string]string {
	state := map[string]string{}
	for _, record := range p.listIncidents("status=open") {
		switch {
		case record.Kind == incident.KindMarker:
			state[record.ID] = fmt.Sprint(record.Text, record.At)
		case record.Kind != incident.KindMayday || h.hasDiskLoss:
		case slices.ContainsFunc(h.nodes[0].listIncidents("kind=mayday"), func(other *incident.Incident) bool {
			return other.Address == record.Address && slices.ContainsFunc(other.Actions, func(taken incident.Action) bool { return taken.Status == client.ResponseClosed })
		}):
			state[record.Address] = "open"
		default:
			state[record.Address] = fmt.Sprint(record.MessageIDs, record.Text, record.At, record.Status, record.Assignee)
		}
	}
	return state
}

func (h *history) checkAgreement() {
	expected, isOpenAtPost := h.describeSharedState(h.nodes[0]), listOpenMessages(h.nodes[0])
	for _, p := range h.listNodes() {
		if h.erasedIDs[p.self] {
			continue
		}
		require.Equal(h.t, expected, h.describeSharedState(p), p.self.String())
		for _, record := range p.listIncidents("status=open&kind=survivor") {
			require.True(h.t, slices.ContainsFunc(record.MessageIDs, func(id string) bool { return isOpenAtPost[id] }), "%s has the closed finding %s open", p.self, record.MessageIDs)
		}
		before := summarizeIncidents(p.listIncidents(""))
		for _, sent := range h.listAllSent() {
			if (sent.ContentType == client.ContentTypeMayday || sent.ContentType == client.ContentTypeSurvivor) && sent.ID.Sender.ID != p.self && slices.Contains(sent.Audience, p.self) {
				p.addDelivery(newRepeat(sent))
			}
		}
		h.restart(p)
		require.ElementsMatch(h.t, before, summarizeIncidents(p.listIncidents("")), "copies and a restart have changed %s", p.self)
	}
}

// checkAssignments requires a card for each open assignment of a command post, and none for an incident that has ended.
func (h *history) checkAssignments() {
	for _, index := range []int{2, 3} {
		assignee := h.nodes[index]
		cards := listAssignments(assignee)
		for _, record := range slices.Concat(h.nodes[0].listIncidents("status=open"), h.nodes[firstPost].listIncidents("status=open")) {
			if record.AssigneeAddress == assignee.self.String() && !h.erasedIDs[assignee.self] && !h.hasDiskLoss {
				require.True(h.t, slices.ContainsFunc(cards, func(card *incident.Incident) bool {
					return card.Kind == incident.KindMayday && card.Address == record.Address || hasCommonMessage(card, record) || hasCommonAssignment(card, record)
				}), "%s has no card for %s", assignee.self, record.MessageIDs)
			}
		}
		for _, card := range cards {
			require.True(h.t, h.hasDiskLoss || slices.ContainsFunc(h.nodes[0].listIncidents("status=open"), func(record *incident.Incident) bool {
				return hasCommonMessage(card, record) || hasCommonAssignment(card, record)
			}),
				"%s has a card for the ended incident %s", assignee.self, card.MessageIDs)
		}
	}
}

func hasCommonMessage(a, b *incident.Incident) bool {
	return slices.ContainsFunc(a.MessageIDs, func(id string) bool { return slices.Contains(b.MessageIDs, id) })
}

// hasCommonAssignment reports whether card shows the deciding action of the finding record, and has a briefing for one
// of its sightings. An assignee has one card for an action, even if another post has its messages in two findings.
func hasCommonAssignment(card, record *incident.Incident) bool {
	if record.Kind != incident.KindSurvivor || record.AssigneeAddress != card.AssigneeAddress || card.Briefing == nil {
		return false
	}
	isBriefed := slices.ContainsFunc(record.MessageIDs, func(id string) bool { return slices.Contains(card.Briefing.MessageIDs, id) })
	return isBriefed && card.Actions[len(card.Actions)-1].MessageID == record.Actions[len(record.Actions)-1].MessageID
}

// checkReplays gives all messages for the command posts to an observer, in orders that keep each sender's.
func (h *history) checkReplays() {
	expected := h.describeSharedState(h.nodes[0])
	for range replayCount {
		observer := newHandheld(h.t, 4, h.nodes[0].GetRoster())
		remaining := slices.DeleteFunc(h.listAllSent(), func(sent message.Status) bool { return sent.Channel != message.AllHands })
		for len(remaining) > 0 {
			sender := pickItem(h.random, remaining).ID.Sender
			index := slices.IndexFunc(remaining, func(sent message.Status) bool { return sent.ID.Sender == sender })
			observer.addDelivery(convertToDelivery(remaining[index]))
			remaining = slices.Delete(remaining, index, index+1)
		}
		require.Equal(h.t, expected, h.describeSharedState(observer))
		observer.stop()
	}
}

// checkNewcomers enrolls a rescuer and a command post, after it may have revoked a rescuer and the other posts.
func (h *history) checkNewcomers() {
	if h.hasDiskLoss {
		return
	}
	expected, expectedOpen := h.describeSharedState(h.nodes[0]), listOpenMessages(h.nodes[0])
	if h.random.IntN(2) == 0 {
		h.revoke(1)
	}
	enrolled := h.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic"})
	h.deliverAll()
	state := h.describeSharedState(enrolled)
	for name, value := range expected {
		require.True(h.t, strings.HasPrefix(name, "marker") || state[name] == value, "the enrolled handheld has %q for %s, expected %q", state[name], name, value)
	}
	if h.random.IntN(2) == 0 {
		h.revoke(0)
		h.revoke(firstPost)
	}
	post := h.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "new post", IsCommandPost: true})
	require.NoError(h.t, post.log.RequestCatchUp(h.t.Context(), ""))
	h.deliverAll()
	require.Equal(h.t, expected, h.describeSharedState(post), "the new post")
	isOpen := listOpenMessages(post)
	for _, id := range h.reportIDs {
		require.True(h.t, h.hasSentClosure(id) || expectedOpen[id] && isOpen[id], "a command post lacks the report %s", id)
	}
}

func (h *history) hasSentClosure(messageID string) bool {
	return slices.ContainsFunc(h.listAllSent(), func(sent message.Status) bool {
		return strings.Contains(string(sent.Body), `"closed"`) && strings.Contains(string(sent.Body), `"`+messageID+`"`)
	})
}

func (h *history) checkPrivacy() {
	for _, p := range h.listNodes() {
		for _, phone := range []string{"", "Ana"} {
			if address := p.GetRoster().GetPhone(p.self, phone).Address(); !h.secretOwners[address] {
				require.False(h.t, canReadText(p, phone, secretText), "%s can read the private text", address)
			}
		}
	}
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
