package api_test

import (
	"bytes"
	"encoding/base64"
	"image"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	qr "github.com/piglig/go-qr"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func (f *fixture) pairPhone(handheldID, callsign string) client.Pairing {
	return decodeResponse[client.Pairing](f.t, f.sendRequest("POST", "/v1/handhelds/"+handheldID+"/phones", `{"callsign": "`+callsign+`"}`), http.StatusCreated)
}

func (f *fixture) replacePhone(handheldID, callsign string) client.Pairing {
	body := `{"callsign": "` + callsign + `", "same_person": true}`
	return decodeResponse[client.Pairing](f.t, f.sendRequest("POST", "/v1/handhelds/"+handheldID+"/phones", body), http.StatusCreated)
}

func (f *fixture) connectPhone(pairing client.Pairing) *client.Handheld {
	return client.New(client.Endpoint{URL: f.Endpoint.URL, Token: pairing.Token}).GetHandheld("")
}

func deliverContent(t *testing.T, sender *client.Handheld, to string, content client.Content) client.Message {
	t.Helper()
	sent, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{to}, Content: content, IdempotencyKey: content.Text})
	require.NoError(t, err)
	sent, err = sender.AwaitMessage(inprocess.NewContext(t), sent.ID, client.MessageDelivered)
	require.NoError(t, err)
	return sent
}

func listInbox(t *testing.T, reader *client.Handheld) (lines []string) {
	page, err := reader.ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	for _, delivery := range page.Deliveries {
		lines = append(lines, delivery.From.Address+": "+delivery.Text+string(delivery.Data))
	}
	return lines
}

func TestPhonesSendAndReceiveUnderTheirOwnCallsigns(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	maria, jose, base := f.connectPhone(f.pairPhone("h0", "Maria")), f.connectPhone(f.pairPhone("h0", "José")), f.Connect(inprocess.CommandPost)
	require.Equal(t, "Maria", deliverContent(t, maria, "team", client.Content{Text: "hello"}).From.Callsign)
	deliverContent(t, jose, "team", client.Content{Text: "hello"}) // the same key, of another phone
	deliverContent(t, maria, "all", client.Content{ContentType: client.ContentTypeMayday, Data: []byte("{}")})
	require.Equal(t, "José", deliverContent(t, base, "JOSE\u0301@alpha-1", client.Content{Text: "private"}).Recipients[0].Callsign)
	deliverContent(t, base, "maria", client.Content{Text: "answer"})
	deliverContent(t, base, inprocess.Alpha1, client.Content{Text: "for the owner"})

	require.Equal(t, []string{"José@h0: hello", "h3: answer"}, listInbox(t, maria))
	require.Equal(t, []string{"Maria@h0: hello", "Maria@h0: {}", "h3: private"}, listInbox(t, jose))
	require.Equal(t, []string{"Maria@h0: hello", "José@h0: hello", "Maria@h0: {}"}, listInbox(t, f.Connect(inprocess.Alpha2)))
	require.Equal(t, []string{"Maria@h0: hello", "José@h0: hello", "Maria@h0: {}", "h3: for the owner"}, listInbox(t, f.Connect(inprocess.Alpha1)))
	require.Empty(t, decodeResponse[client.MessageList](t, f.sendRequest("GET", own+"/messages", ""), http.StatusOK).Messages)
	sent, err := jose.ListMessages(t.Context(), 10)
	require.NoError(t, err)
	require.Len(t, sent, 1)
	require.Contains(t, decodeResponse[client.Problem](t, f.sendRequest("POST", own+"/messages", `{"to": ["Mario@h0"], "text": "a"}`), 422).Detail, "no phone with that callsign")
}

func TestPhonesPositionReachesTheCommandPostAndItsReports(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	maria, other, ctx := f.connectPhone(f.pairPhone("h0", "Maria")), f.connectPhone(f.pairPhone("h0", "Ngozi")), inprocess.NewContext(t)
	position := client.Position{Latitude: 10.02, Longitude: 20.03, UncertaintyM: 8}
	require.NoError(t, maria.SetPosition(ctx, position))
	require.Equal(t, http.StatusBadRequest, f.sendRequest("PUT", own+"/position", `{"latitude": 1}`).status)
	require.Eventually(t, func() bool {
		positions := decodeResponse[client.PositionList](t, f.sendRequest("GET", "/v1/handhelds/Base/positions", ""), http.StatusOK).Positions
		return slices.ContainsFunc(positions, func(report client.PositionReport) bool {
			return report.Address == "Maria@h0" && report.Position != nil && report.Position.String() == position.String() && report.Position.UncertaintyM == 8
		})
	}, inprocess.Timeout, 50*time.Millisecond)

	final, err := maria.RunJob(ctx, client.JobRequest{Input: sampledata.PersonImage, AllowLate: true})
	require.NoError(t, err)
	page, err := other.ReadInbox(ctx, client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	report := page.Deliveries[0].Decode().(*client.SurvivorReport)
	require.Equal(t, []any{"Maria", client.PositionSourcePhone, position}, []any{report.SubmittedBy, report.PositionSource, *report.Position})
	_, err = other.GetJob(ctx, final.ID)
	require.ErrorContains(t, err, "not found")
}

func TestPhoneTokenIsLimitedAndRevocable(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	replaced, pairing := f.pairPhone("h1", "Maria"), f.replacePhone("h1", "maria")
	picture, err := png.Decode(base64.NewDecoder(base64.StdEncoding, strings.NewReader(strings.TrimPrefix(pairing.QRCode, "data:image/png;base64,"))))
	require.NoError(t, err)
	scanned, err := qr.Decode(picture)
	require.NoError(t, err)
	require.Equal(t, f.Endpoint.URL+"/#token="+pairing.Token, scanned)
	for _, callsign := range []string{"", "alpha-1", "Alpha 1", "command post", "Maria.", "Alpha", "all", "a@b", "a,b", `a\u0000`, strings.Repeat("a", 33)} {
		require.Equal(t, http.StatusBadRequest, f.sendRequest("POST", own+"/phones", `{"callsign": "`+callsign+`"}`).status, callsign)
	}

	f.Restart()
	sendAsPhone := func(method, path string) response {
		return f.sendRequest(method, path, "", "Authorization", "Bearer "+pairing.Token)
	}
	require.Equal(t, "Maria@h1", decodeResponse[client.Status](t, sendAsPhone("GET", own), http.StatusOK).Address)
	require.Len(t, decodeResponse[client.StatusList](t, sendAsPhone("GET", "/v1/handhelds"), http.StatusOK).Handhelds, 1)
	for _, operation := range [][2]string{{"GET", "/v1/handhelds/h0/inbox"}, {"GET", own + "/phones"}, {"POST", own + "/phones"}, {"DELETE", own + "/phones/Maria"}} {
		require.Equal(t, http.StatusForbidden, sendAsPhone(operation[0], operation[1]).status, operation)
	}
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("GET", own, "", "Authorization", "Bearer "+replaced.Token).status)

	waiting := make(chan response)
	go func() { waiting <- sendAsPhone("GET", own+"/inbox?wait=5m") }()
	require.Len(t, decodeResponse[client.PhoneList](t, f.sendRequest("GET", "/v1/handhelds/h1/phones", ""), http.StatusOK).Phones, 1)
	require.NoError(t, f.Connect(inprocess.Alpha2).RevokePhone(t.Context(), "MARIA"))
	require.Equal(t, http.StatusUnauthorized, (<-waiting).status)
	f.Restart()
	require.Equal(t, http.StatusUnauthorized, sendAsPhone("GET", own).status)
}

func TestRestoreUnpairsThePhonesOfItsBackupOnly(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	phone := f.pairPhone("h0", "Maria")
	deliverContent(t, f.Connect(inprocess.CommandPost), "Maria@h0", client.Content{Text: "private"})
	f.restoreHandhelds()
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("GET", own, "", "Authorization", "Bearer "+phone.Token).status)
	require.Empty(t, listInbox(t, f.Connect(inprocess.Alpha1)))
	other := f.pairPhone("h0", "José")
	f.Restart()
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("GET", own, "", "Authorization", "Bearer "+phone.Token).status)
	require.Empty(t, listInbox(t, f.connectPhone(other)))
	require.Equal(t, []string{"h3: private"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "Maria"))))
}

func TestRevocationKeepsThePhonesMessagesPrivate(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.pairPhone("h0", "Maria")
	other := f.pairPhone("h0", "José")
	deliverContent(t, f.Connect(inprocess.CommandPost), "Maria@h0", client.Content{Text: "private"})
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	require.Empty(t, listInbox(t, f.connectPhone(other)))
	f.Restart()
	require.Empty(t, listInbox(t, f.connectPhone(other)))
	require.Empty(t, listInbox(t, f.Connect(inprocess.Alpha1)))
	require.Equal(t, []string{"h3: private"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "maria"))), "her new phone")
}

func TestPhotoIsScaledToFit(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	noise := image.NewGray(image.Rect(0, 0, 1600, 1200))
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise.Pix)
	var file bytes.Buffer
	require.NoError(t, png.Encode(&file, noise))
	for _, to := range []string{"h1", "all"} {
		sent := deliverContent(t, f.Connect(inprocess.Alpha1), to, client.Content{ContentType: "image/png", Bytes: file.Bytes()})
		received := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox?tail=1", ""), http.StatusOK).Deliveries[0]
		require.Equal(t, []any{"image/jpeg", sent.Bytes}, []any{received.ContentType, received.Bytes})
		picture, err := f.Connect(inprocess.Alpha2).GetAttachment(t.Context(), received.Attachment, 0)
		require.NoError(t, err)
		require.Equal(t, picture, decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h1/inbox?tail=1&attachments=inline", ""), http.StatusOK).Deliveries[0].Bytes)
		for limitBytes, encoded := range map[int][]byte{attachment.MaxContentBytes: picture, message.MaxAllHandsBodyBytes: received.Bytes} {
			require.InDelta(t, 0.65*float64(limitBytes), len(encoded), 0.35*float64(limitBytes))
			size, err := jpeg.DecodeConfig(bytes.NewReader(encoded))
			require.NoError(t, err)
			require.InDelta(t, 4.0/3, float64(size.Width)/float64(size.Height), 0.03)
		}
	}
	_, err := f.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{"h1"}, Content: client.Content{ContentType: "image/heic", Bytes: make([]byte, 1<<20)}})
	require.ErrorContains(t, err, "expected JPEG, PNG")
}

func TestRevokedHandheldSaysSoAndCannotBeAddressed(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.Revoke(inprocess.Alpha2)
	require.Eventually(t, func() bool {
		return decodeResponse[client.Status](t, f.sendRequest("GET", "/v1/handhelds/Alpha-2", ""), http.StatusOK).IsRevoked
	}, inprocess.Timeout, 10*time.Millisecond)
	for _, path := range []string{"/messages", "/jobs"} {
		require.Equal(t, "handheld_revoked", decodeResponse[client.Problem](t, f.sendRequest("POST", "/v1/handhelds/h1"+path, `{"to": ["all"], "text": "a"}`), http.StatusForbidden).Code)
	}
	for _, to := range []string{"Alpha-2", "h1", "team"} {
		require.Equal(t, "recipient_revoked", decodeResponse[client.Problem](t, f.sendRequest("POST", own+"/messages", `{"to": ["`+to+`"], "text": "a"}`), http.StatusGone).Code)
	}
	require.Contains(t, decodeResponse[client.Problem](t, f.sendRequest("POST", "/v1/handhelds/h2/messages", `{"to": ["team"], "text": "a"}`), 422).Detail, "no other member")
}

func TestMaydayToATeamIsAcceptedRightAfterAMemberIsRevoked(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.Revoke(inprocess.Alpha2)
	sent := decodeResponse[client.Message](t, f.sendRequest("POST", own+"/messages", `{"to": ["team", "command-post"], "content_type": "`+client.ContentTypeMayday+`", "data": {}}`), http.StatusAccepted)
	require.NotEqual(t, client.MessageRejected, sent.State)
}
