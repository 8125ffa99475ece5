package console

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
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

// awaitCatchUpAnswer returns once source has answered every request that it has received.
func awaitCatchUpAnswer(source *commandPost) {
	source.deleteInbox()
	source.waitUntil("the request is answered", func() bool {
		defer source.lockState()()
		return !strings.Contains(string(source.records["incident/summary"].Value), "catch_up_ids")
	})
}

func TestNewCommandPostCatchesUpFromTheRescuersOrFromAnotherPost(t *testing.T) {
	const findingCount = 780
	roster, random := newRoster(firstPost), rand.New(rand.NewPCG(1, 2))
	for name, sourceIndexes := range map[string][]int{"rescuers": {1, 2}, "post": {0}, "both": {1, 0, 2}} {
		lost, north, south := newHandheld(t, 0, roster), newHandheld(t, 1, roster), newHandheld(t, 3, roster)
		for index := range findingCount {
			north.sendMessage(0, client.ContentTypeSurvivor, newFinding(fmt.Sprint(random.Uint64()), "flight", float64(50*index), random.Float64()))
		}
		south.sendMessage(0, client.ContentTypeSurvivor, newFinding("same person", "", 1, 0.7))
		south.sendMessage(0, client.ContentTypeMarker, client.Marker{UID: "zone", Position: getPositionEast(9, 0)})
		south.sendMessage(0, client.ContentTypeChat, "gas leak")
		south.sendMessage(1, client.ContentTypeChat, "private")
		maydayID, closedID := south.sendMessage(0, client.ContentTypeMayday, client.Mayday{Text: "trapped"}), north.sendMessage(0, client.ContentTypeMayday, client.Mayday{})
		deliverSent(north, lost)
		deliverSent(south, lost)
		require.Equal(t, http.StatusOK, lost.sendResponse(incident.ResponseRequest{Incident: maydayID, Status: client.ResponseAssigned, Assignee: new("north"), Text: "Wait"}))
		require.Equal(t, http.StatusOK, lost.sendResponse(incident.ResponseRequest{Incident: closedID, Status: client.ResponseClosed}))
		deliverSent(lost, north)
		deliverSent(lost, south)

		replacement := newHandheld(t, firstPost, roster)
		require.Equal(t, http.StatusAccepted, replacement.callEndpoint(http.MethodPost, "catch-up", "").Code)
		for _, index := range sourceIndexes {
			source := []*commandPost{lost, north, south}[index]
			deliverSent(replacement, source)
			source.deleteInbox()
			source.restartConsole()
			awaitCatchUpAnswer(source)
			deliverSent(source, replacement)
		}
		describeOpen := func(p *commandPost) (descriptions []string) {
			for _, record := range p.listIncidents("status=open") {
				descriptions = append(descriptions, fmt.Sprint(summarizeIncidents([]*incident.Incident{record}), record.MessageIDs, record.Probability, record.At, len(record.Actions)))
			}
			return slices.Sorted(slices.Values(descriptions))
		}
		require.Len(t, describeOpen(lost), findingCount+3)
		require.Equal(t, describeOpen(lost), describeOpen(replacement), name)
	}
}

func TestSnapshotRevivesNothingThatItsSenderHasEnded(t *testing.T) {
	roster := newRoster(firstPost)
	other, rescuer, replacement := newHandheld(t, 0, roster), newHandheld(t, 1, roster), newHandheld(t, firstPost, roster)
	rescuer.sendMessage(0, client.ContentTypeMayday, client.Mayday{})
	rescuer.sendMessage(0, client.ContentTypeSurvivor, newFinding("j", "", 0, 0.9))
	rescuer.sendMessage(0, client.ContentTypeMarker, client.Marker{UID: "deleted"})
	rescuer.sendMessage(0, client.ContentTypeMarker, client.Marker{UID: "kept", Remarks: "kept"})
	deliverSent(rescuer, other)
	require.Equal(t, http.StatusAccepted, replacement.callEndpoint(http.MethodPost, "catch-up", "").Code)
	deliverSent(replacement, other)
	awaitCatchUpAnswer(other)
	rescuer.sendMessage(firstPost, client.ContentTypeMayday, client.Mayday{Cancel: true})
	rescuer.sendMessage(firstPost, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "j", IsWithdrawn: true})
	rescuer.sendMessage(firstPost, client.ContentTypeMarker, client.Marker{UID: "deleted", Deleted: true})
	deliverSent(rescuer, replacement)
	deliverSent(other, replacement)
	require.Equal(t, []string{"marker h1 active new kept"}, summarizeIncidents(replacement.listIncidents("status=open")))
}

func TestClosureEndsAMaydayThatWasRepeatedForANewHandheld(t *testing.T) {
	post, sender, enrolled := newCommandPost(t, false), newHandheld(t, 1, newRoster()), newHandheld(t, 2, newRoster())
	id := sender.sendMessage(0, client.ContentTypeMayday, client.Mayday{})
	sender.sendMessage(2, client.ContentTypeMayday, client.Mayday{RepeatOf: id})
	deliverSent(sender, post)
	deliverSent(sender, enrolled)
	require.Equal(t, http.StatusOK, post.sendResponse(incident.ResponseRequest{Incident: id, Status: client.ResponseClosed}))
	for _, handheld := range []*commandPost{sender, enrolled} {
		deliverSent(post, handheld)
		require.Equal(t, []string{"mayday h1 active closed"}, summarizeIncidents(handheld.listIncidents("")))
	}
}

func (p *commandPost) setReadError(key string, err error) {
	defer p.lockState()()
	record := p.records[key]
	record.Err = err
	p.records[key] = record
}

func TestFailedReadIsRetriedAndDamageCostsOnlyItsRecord(t *testing.T) {
	p := newCommandPost(t, false)
	unreadableID, damagedID := p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("a", "", 0, 0.9)), p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("b", "", 99, 0.9))
	p.deleteInbox()
	p.restartConsole()
	require.Empty(t, p.getMap().Findings)
	p.setReadError("incident/record/"+unreadableID, store.ErrUnreadable)
	p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: "a", IsWithdrawn: true})
	require.Contains(t, p.getMap().Findings[0].Text, "disk read failed")
	require.Equal(t, http.StatusServiceUnavailable, p.callEndpoint(http.MethodGet, "incidents", "").Code)

	p.setReadError("incident/record/"+unreadableID, nil)
	p.setReadError("incident/record/"+damagedID, store.ErrCorrupt)
	require.Equal(t, []string{"survivor h1 withdrawn new"}, summarizeIncidents(p.listIncidents("")))
	p.waitUntil("the loss is shown", func() bool {
		return slices.Equal(listTexts(p.getMap().Findings), []string{"The incident log lost 1 record to disk damage"})
	})
}

func TestReplayAfterALostSummaryCancelsNoLaterMayday(t *testing.T) {
	p := newCommandPost(t, false)
	for _, mayday := range []client.Mayday{{Text: "first"}, {Cancel: true}, {Text: "second"}} {
		p.receiveMessage(1, client.ContentTypeMayday, mayday)
	}
	p.deleteInbox()
	p.stop()
	p.deletedCursor = 0
	p.setReadError("incident/summary", store.ErrCorrupt)
	p.startConsole(false)
	require.Equal(t, []string{"mayday h1 active new second", "mayday h1 cancelled new first"}, summarizeIncidents(p.listIncidents("")))
}

func TestRescuersLogIsBoundedAndKeepsItsMayday(t *testing.T) {
	p := newHandheld(t, 2, newRoster())
	p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
	for index := range 11_000 {
		p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: fmt.Sprint(index)})
	}
	p.deleteInbox()
	alerts := p.getAlerts("")
	require.Len(t, alerts.Maydays, 1)
	require.InDelta(t, 9500, alerts.OpenSurvivorCount, 500)
}

func TestRescuersLogKeepsALikelyFindingBehindManyUnlikelyOnes(t *testing.T) {
	p := newHandheld(t, 2, newRoster())
	p.receiveMessage(1, client.ContentTypeSurvivor, newFinding("likely", "", 0, 0.9))
	for index := range 11_000 {
		p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: fmt.Sprint(index)})
	}
	p.deleteInbox()
	require.Equal(t, 1, p.getAlerts("").LikelyCount)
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
	require.Empty(t, p.listKeys("console/"))
}

func TestLogLeavesSpaceForTheInbox(t *testing.T) {
	const freeBytes, textBytes, messageCount = 2 << 20, 40_000, 400
	post, rescuer := newCommandPost(t, false), newHandheld(t, 2, newRoster())
	for _, p := range []*commandPost{post, rescuer} {
		p.applyChange(func() { p.freeBytes = freeBytes })
		for range messageCount {
			p.receiveContent(1, message.Content{Body: []byte(strings.Repeat("a", textBytes)), Urgent: true})
		}
		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
		p.waitUntil("the mayday is shown", func() bool { return len(p.getAlerts("").Maydays) == 1 })
	}
	rescuer.deleteInbox()
	require.LessOrEqual(t, len(rescuer.listKeys("incident/record/")), freeBytes/textBytes+1)
	post.waitUntil("the post names the full store", func() bool { return len(post.getAlerts("").Faults) > 0 })
	require.Len(t, post.listIncidents(""), messageCount+1)
}
