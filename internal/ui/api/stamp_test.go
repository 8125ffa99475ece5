package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestHandheldReplacesTheFieldsThatOrderMessages(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	send := func(key, contentType, body string) client.Message {
		sent, err := f.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{
			To: []string{"all"}, Content: client.Content{ContentType: contentType, Data: []byte(body)}, IdempotencyKey: key,
		})
		require.NoError(t, err)
		return sent
	}
	const otherID = "m-h0-0000000000000001-9"
	require.JSONEq(t, `{"text":"a"}`, string(send("", client.ContentTypeMayday, fmt.Sprintf(`{"text":"a","Repeat_Of":%q,"after":[%[1]q]}`, otherID)).Data))
	require.JSONEq(t, `{"job_id":"j"}`, string(send("", client.ContentTypeSurvivor, fmt.Sprintf(`{"job_id":"j","repeat_of":%q}`, otherID)).Data))

	const marker = `{"uid":"a","deleted":true,"version":1}`
	first, second := send("first", client.ContentTypeMarker, marker), send("second", client.ContentTypeMarker, marker)
	require.Greater(t, first.Decode().(*client.Marker).Version, int64(1))
	require.Greater(t, second.Decode().(*client.Marker).Version, first.Decode().(*client.Marker).Version)
	require.Equal(t, first.ID, send("first", client.ContentTypeMarker, marker).ID)

	const frame = `{"uid":"","deleted":true}`
	largest := fmt.Sprintf(`{"uid":%q,"deleted":true}`, strings.Repeat("a", message.MaxAllHandsBodyBytes-len(frame)))
	require.JSONEq(t, largest, string(send("", client.ContentTypeMarker, largest).Data))
}

func TestRepeatOfAMaydayIsNotEncodedAgain(t *testing.T) {
	original := message.Status{ID: message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(1)}, Sequence: 1}}
	original.ContentType, original.Body = client.ContentTypeMayday, []byte(`{"text":"`+strings.Repeat("<", 12_000)+`"}`)
	body := service.BuildCopyBody(original)
	require.Less(t, len(body), len(original.Body)+100)
	var mayday client.Mayday
	require.NoError(t, json.Unmarshal(body, &mayday))
	require.Equal(t, original.ID.String(), mayday.RepeatOf)
}

func TestResendGivesEachReplacementOneCopy(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	ctx, post, callsigns := inprocess.NewContext(t), f.Connect(inprocess.CommandPost), []string{inprocess.Alpha1, inprocess.Alpha2}
	for _, callsign := range callsigns {
		f.SetCoverage(callsign, false)
	}
	order, err := post.SendMessage(ctx, client.MessageRequest{To: callsigns, Content: client.Content{Text: "order"}})
	require.NoError(t, err)
	for index, callsign := range callsigns {
		replacement := mesh.HandheldID(4 + index)
		f.Revoke(callsign)
		f.Enroll(identity.Device{ID: replacement, Callsign: callsign, Team: "Alpha"})
		for resent := (client.Message{}); len(resent.Recipients) != 1 || resent.Recipients[0].Address != replacement.String(); {
			require.NoError(t, ctx.Err())
			resent, _ = post.ResendMessage(ctx, order.ID) // it fails until the roster has the replacement
			require.LessOrEqual(t, len(resent.Recipients), 1)
		}
	}
}

// moveToTeam returns once the service's roster shows the move.
func (f *fixture) moveToTeam(callsign, team string) {
	f.ChangeTeam(callsign, team)
	require.Eventually(f.t, func() bool { return f.GetHandheld(callsign).GetContact().Team == team }, time.Minute, 10*time.Millisecond)
}

// The mayday is cancelled, so that only the test asks for its copies.
func TestLaterMemberGetsOneCopyOfAMaydayAlsoAfterAnUpgrade(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	ctx, sender := inprocess.NewContext(t), f.GetHandheld(inprocess.Alpha1)
	var original message.Status
	for _, body := range []string{`{"cancel":false}`, `{"cancel":true}`} {
		sent, err := sender.Outbox.SendMessage(ctx, message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(body), Urgent: true}})
		require.NoError(t, err)
		if original.Body == nil {
			original = sent
		}
	}
	require.Eventually(t, func() bool {
		record, err := f.Server.GetIncidentLog(sender).GetIncident(ctx, "", original.ID.String())
		return err == nil && !record.IsOpen()
	}, inprocess.Timeout, 10*time.Millisecond)
	served, unserved := mesh.HandheldID(4), mesh.HandheldID(5)
	for _, id := range []mesh.NodeID{served, unserved} {
		f.Enroll(identity.Device{ID: id, Callsign: "Medic " + id.String()})
	}
	require.Eventually(t, func() bool { return sender.GetRoster().IsEnrolled(unserved) }, inprocess.Timeout, 10*time.Millisecond)
	request := service.NewCopyRequest(sender.GetRoster(), original, []mesh.NodeID{served})
	request.IdempotencyKey = fmt.Sprint(service.AutomaticKeyPrefix, original.ID, "/0") // as in format 3
	earlierCopy, err := sender.Outbox.SendMessage(ctx, request)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, sender.Outbox.CopyToLaterMembers(ctx, original.ID))
	}
	later, err := sender.Outbox.SendMessage(ctx, message.Request{Recipients: []mesh.NodeID{unserved}, Content: message.Content{Body: []byte("later")}})
	require.NoError(t, err)
	require.Equal(t, earlierCopy.ID.Sequence+2, later.ID.Sequence, "expected one further copy")
}

func TestInboxHidesAPhotoForAFormerTeam(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	post, ctx := f.GetHandheld(inprocess.CommandPost), inprocess.NewContext(t)
	sender := f.GetHandheld(inprocess.Bravo1)
	request, err := sender.GetRoster().AddressMessage(sender.GetContact(), []string{client.AddressCommandPost})
	require.NoError(t, err)
	request.Content = message.Content{ContentType: "image/png", Body: []byte("private"), Urgent: true}
	photo, err := sender.Outbox.SendMessage(ctx, request)
	require.NoError(t, err)
	_, err = f.Connect(inprocess.CommandPost).ReadInbox(ctx, client.InboxQuery{Wait: time.Minute})
	require.NoError(t, err)
	_, err = f.Server.GetIncidentLog(post).Respond(ctx, incident.ResponseRequest{Incident: photo.ID.String(), Status: client.ResponseAssigned, Assignee: new("team:Alpha")}, "")
	require.NoError(t, err)
	hasPhoto := func(callsign string) bool {
		page, err := f.Connect(callsign).ReadInbox(ctx, client.InboxQuery{})
		require.NoError(t, err)
		return slices.ContainsFunc(page.Deliveries, func(delivery client.Delivery) bool { return delivery.ContentType == "image/png" })
	}
	for !hasPhoto(inprocess.Alpha1) || !hasPhoto(inprocess.Alpha2) { // ctx bounds the wait
		time.Sleep(10 * time.Millisecond)
	}
	f.moveToTeam(inprocess.Alpha2, "Bravo")
	require.Equal(t, []bool{true, false}, []bool{hasPhoto(inprocess.Alpha1), hasPhoto(inprocess.Alpha2)})
}

func TestInboxHidesAnUpdateForAFormerTeam(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.moveToTeam(inprocess.Alpha2, "Bravo")
	for _, team := range []string{"Alpha", "Bravo"} {
		content, err := client.NewContent(client.Response{
			MessageIDs: []string{"m-h2-9f86d081884c7d65-1"}, IsUpdate: true, Status: client.ResponseAssigned, Assignee: team, AssigneeAddress: client.AddressTeamPrefix + team, Subject: "for " + team,
		})
		require.NoError(t, err)
		deliverContent(t, f.Connect(inprocess.CommandPost), inprocess.Alpha2, content)
	}
	page, err := f.Connect(inprocess.Alpha2).ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	require.Contains(t, string(page.Deliveries[0].Data), "for Bravo")
}
