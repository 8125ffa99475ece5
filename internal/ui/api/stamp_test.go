package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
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

func TestEachMaydayNamesTheLatestPositionReport(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sender := f.Connect(inprocess.Alpha1)
	require.NoError(t, sender.SetPosition(t.Context(), client.Position{Latitude: -2, Longitude: 29}))
	for range 2 {
		sent, err := f.sendMayday("", `{"position":{"latitude":-2,"longitude":29},"last_report_id":"forged"}`, nil)
		require.NoError(t, err)
		reportID := sent.Decode().(*client.Mayday).LastReportID
		_, _, isValid := mesh.ParseItemID(service.ReportIDPrefix, reportID)
		require.True(t, isValid, "last_report_id is %q", reportID)
	}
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

func TestResendReturnsTheAutomaticCopyOfAMayday(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	ctx, sender, handheld := inprocess.NewContext(t), f.Connect(inprocess.Alpha1), f.GetHandheld(inprocess.Alpha1)
	f.SetCoverage(inprocess.Alpha2, false)
	content, err := client.NewContent(client.Mayday{Text: "trapped"})
	require.NoError(t, err)
	mayday, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{client.AddressOwnTeam}, Content: content})
	require.NoError(t, err)
	sent, _, err := handheld.Outbox.ListAllMessages(ctx, "", 1)
	require.NoError(t, err)
	replacement := mesh.HandheldID(4)
	f.Revoke(inprocess.Alpha2)
	f.Enroll(identity.Device{ID: replacement, Callsign: inprocess.Alpha2, Team: "Alpha"})
	for len(handheld.GetRoster().ListReplacements(sent[0].Recipients)) == 0 {
		require.NoError(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	automatic, err := handheld.Outbox.SendMessage(ctx, service.NewAutomaticCopyRequests(handheld.GetRoster(), sent[0], []mesh.NodeID{replacement})[0])
	require.NoError(t, err)
	resent, err := sender.ResendMessage(ctx, mayday.ID)
	require.NoError(t, err)
	require.Equal(t, automatic.ID.String(), resent.ID)
}
