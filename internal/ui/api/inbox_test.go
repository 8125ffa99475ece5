package api_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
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

const recipientInbox = "/v1/handhelds/h1/inbox"

func TestOnlyAnAcknowledgementMovesTheCallersOwnReadCursor(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	maria := f.pairPhone("h1", "Maria")
	deliverContent(t, f.Connect(inprocess.Alpha1), "team", client.Content{Text: "team"})
	listReadCursors := func() []uint64 {
		return []uint64{
			decodeResponse[client.Status](t, f.sendRequest("GET", "/v1/handhelds/h1", ""), http.StatusOK).InboxReadCursor,
			decodeResponse[client.Status](t, f.sendRequest("GET", own, "", "Authorization", "Bearer "+maria.Token), http.StatusOK).InboxReadCursor,
		}
	}
	last := decodeResponse[client.InboxPage](t, f.sendRequest("GET", recipientInbox, ""), http.StatusOK).NextCursor
	for _, suffix := range []string{"?tail=1", "/history", fmt.Sprint("?after=", last), fmt.Sprint("?read_earlier=true&after=", last+5)} {
		require.Equal(t, http.StatusOK, f.sendRequest("GET", recipientInbox+suffix, "").status)
	}
	require.Equal(t, []uint64{0, 0}, listReadCursors())
	require.NoError(t, f.connectPhone(maria).AcknowledgeInbox(t.Context(), last))
	require.Equal(t, []uint64{0, last}, listReadCursors())
	deliverContent(t, f.Connect(inprocess.Alpha1), "team", client.Content{Text: "syncs the cursor"})
	f.Restart()
	f.sendRequest("GET", fmt.Sprint(recipientInbox, "?read_earlier=true&after=", last), "")
	require.Equal(t, []uint64{last, last}, listReadCursors())
}

func TestCursorAheadOfTheInboxReplaysNothingThatTheReaderHad(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	deliverContent(t, f.Connect(inprocess.Alpha1), "h1", client.Content{Text: "had"})
	lostCursor := decodeResponse[client.InboxPage](t, f.sendRequest("GET", recipientInbox, ""), http.StatusOK).NextCursor + 5 // as after a rollback
	f.Restart()
	page := decodeResponse[client.InboxPage](t, f.sendRequest("GET", fmt.Sprint(recipientInbox, "?after=", lostCursor), ""), http.StatusOK)
	require.True(t, page.HasGap)
	require.Empty(t, page.Deliveries)
	deliverContent(t, f.Connect(inprocess.Alpha1), "h1", client.Content{Text: "new"})
	for _, after := range []uint64{lostCursor, page.NextCursor} {
		deliveries := decodeResponse[client.InboxPage](t, f.sendRequest("GET", fmt.Sprint(recipientInbox, "?after=", after), ""), http.StatusOK).Deliveries
		require.Len(t, deliveries, 1)
		require.Equal(t, "new", deliveries[0].Text)
	}
}

func TestFullInboxKeepsWhatAnyPersonHasNotAcknowledged(t *testing.T) {
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = 2
	f, ctx := newFixture(t, options), inprocess.NewContext(t)
	maria, ngozi, sender := f.connectPhone(f.pairPhone("h1", "Maria")), f.connectPhone(f.pairPhone("h1", "Ngozi")), f.Connect(inprocess.Alpha1)
	deliverContent(t, sender, "team", client.Content{Text: "first"})
	deliverContent(t, sender, "team", client.Content{Text: "second"})
	page, err := maria.ReadInbox(ctx, client.InboxQuery{})
	require.NoError(t, errors.Join(err, maria.AcknowledgeInbox(ctx, page.NextCursor), f.Connect(inprocess.Alpha2).AcknowledgeInbox(ctx, page.NextCursor)))
	third, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{"team"}, Content: client.Content{Text: "third"}})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, err := maria.GetStatus(ctx)
		return err == nil && strings.Contains(status.Faults["inbox"], "until Ngozi acknowledges")
	}, inprocess.Timeout, 10*time.Millisecond)
	require.Equal(t, []string{"h0: first", "h0: second"}, listInbox(t, ngozi))
	for delivery, err := range ngozi.FollowInbox(ctx, 0) {
		require.NoError(t, err)
		if delivery.ID == third.ID {
			break
		}
	}
}

func TestPagesAreLimitedInBytes(t *testing.T) {
	const messageCount = 30
	f := newFixture(t, inprocess.Options{})
	sender := f.Connect(inprocess.Alpha1)
	for range messageCount {
		deliverContent(t, sender, "h1", client.Content{Bytes: make([]byte, 45_000)})
	}
	for _, path := range []string{recipientInbox, recipientInbox + "/history", own + "/messages"} {
		page := decodeResponse[map[string]any](t, f.sendRequest("GET", path+"?limit=1000", ""), http.StatusOK)
		require.Len(t, cmp.Or(page["deliveries"], page["messages"]), 24)
		require.Equal(t, true, page["more"])
	}
	sent, err := sender.ListMessages(t.Context(), 1000)
	require.NoError(t, err)
	require.Len(t, sent, messageCount)
}

func TestRepeatedPostFindsItsMessageAfterThePhoneIsRevoked(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.pairPhone("h0", "Maria")
	sender := f.Connect(inprocess.CommandPost)
	first := deliverContent(t, sender, "Maria", client.Content{Text: "once"})
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	require.Equal(t, first.ID, deliverContent(t, sender, "MARIA", client.Content{Text: "once"}).ID)
	for to, text := range map[string]string{"Maria": "another text", "Mario": "once"} {
		_, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{to}, Content: client.Content{Text: text}, IdempotencyKey: "once"})
		require.Error(t, err)
	}
}

func TestReplacementOfARevokedHandheldGetsTheActiveMaydayAndResentOrders(t *testing.T) {
	replacement, maydays := mesh.HandheldID(4), make(chan string, 10)
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Messages.Observe(func(sent message.Status) {
			if sent.State == message.Queued && sent.ContentType == client.ContentTypeMayday && slices.Contains(sent.Audience, replacement) {
				maydays <- string(sent.Body)
			}
		})
	}})
	ctx, base := inprocess.NewContext(t), f.Connect(inprocess.CommandPost)
	for _, sent := range [][2]string{{inprocess.Alpha1, `{"text":"over"}`}, {inprocess.Alpha1, `{"cancel":true}`}, {inprocess.Alpha2, `{"text":"active"}`}} {
		deliverContent(t, f.Connect(sent[0]), "all", client.Content{ContentType: client.ContentTypeMayday, Data: []byte(sent[1])})
	}
	f.SetCoverage(inprocess.Bravo1, false)
	order, err := base.SendMessage(ctx, client.MessageRequest{To: []string{inprocess.Bravo1}, Content: client.Content{Text: "order"}})
	require.NoError(t, err)
	f.Revoke(inprocess.Bravo1)
	notices, err := base.ReadInbox(ctx, client.InboxQuery{})
	for err == nil && !slices.ContainsFunc(notices.Deliveries, func(notice client.Delivery) bool { return strings.Contains(notice.Text, order.ID) }) {
		notices, err = base.ReadInbox(ctx, client.InboxQuery{After: notices.NextCursor, Wait: inprocess.Timeout})
	}
	require.NoError(t, err)
	_, err = base.ResendMessage(ctx, order.ID)
	require.ErrorContains(t, err, "has 1 revoked recipients")

	f.Enroll(identity.Device{ID: replacement, Callsign: inprocess.Bravo1, Team: "Bravo"})
	select {
	case body := <-maydays:
		sent, err := f.Connect(inprocess.Alpha2).ListMessages(ctx, 2)
		require.NoError(t, err)
		require.JSONEq(t, `{"text":"active","repeat_of":"`+sent[len(sent)-1].ID+`"}`, body)
	case <-ctx.Done():
		t.Fatal("no mayday was sent to the replacement")
	}
	resent, err := base.ResendMessage(ctx, order.ID)
	require.NoError(t, err)
	require.Equal(t, []string{"order", "h4"}, []string{resent.Text, resent.Recipients[0].Address})
	repeated, err := base.ResendMessage(ctx, order.ID)
	require.NoError(t, err)
	require.Equal(t, resent.ID, repeated.ID)
	require.Empty(t, maydays)
}

// sendMaydayBehindBacklog takes Bravo1 out of coverage, and returns once the drones have the repeat of a mayday for it.
func (f *fixture) sendMaydayBehindBacklog(t *testing.T, backlogCount int) (maydayID string) {
	ctx, sender := inprocess.NewContext(t), f.Connect(inprocess.Alpha1)
	f.SetCoverage(inprocess.Bravo1, false)
	for range backlogCount {
		_, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{inprocess.Bravo1}, Content: client.Content{Text: strings.Repeat("x", 40_000)}})
		require.NoError(t, err)
	}
	mayday, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{"all"}, Content: client.Content{ContentType: client.ContentTypeMayday, Data: []byte(`{"text":"help"}`)}})
	for err == nil && !strings.Contains(mayday.Explanation, "A repeat for the recipients that are far behind is stored") {
		mayday, err = sender.GetMessage(ctx, mayday.ID)
	}
	require.NoError(t, err)
	return mayday.ID
}

func TestRecipientThatIsFarBehindAlsoGetsARepeatOfAMayday(t *testing.T) {
	const backlogCount = 8
	f := newFixture(t, inprocess.Options{})
	ctx, sender := inprocess.NewContext(t), f.Connect(inprocess.Alpha1)
	maydayID := f.sendMaydayBehindBacklog(t, backlogCount)
	sent, err := sender.ListMessages(ctx, 2*backlogCount)
	require.NoError(t, err)
	require.Len(t, sent, backlogCount+1)

	f.SetCoverage(inprocess.Bravo1, true)
	recipient := f.Connect(inprocess.Bravo1)
	var deliveries, repeats []client.Delivery
	for page := (client.InboxPage{}); len(deliveries)+len(repeats) < backlogCount+2; {
		page, err = recipient.ReadInbox(ctx, client.InboxQuery{After: page.NextCursor, Limit: 1, Wait: inprocess.Timeout})
		require.NoError(t, err)
		deliveries, repeats = append(deliveries, page.Deliveries...), append(repeats, page.Repeats...)
	}
	require.Len(t, repeats, 1)
	require.Equal(t, client.ContentTypeMayday, repeats[0].ContentType)
	require.Equal(t, client.ContentTypeMayday, deliveries[backlogCount].ContentType)
	require.Equal(t, `{"text":"help","repeat_of":"`+maydayID+`"}`, string(repeats[0].Data))
	require.Equal(t, `{"text":"help"}`, string(deliveries[backlogCount].Data))
	history, err := recipient.ListDeliveries(ctx, client.HistoryQuery{})
	require.NoError(t, err)
	require.Len(t, history, len(sent))
	for index, expected := range sent { // newest first
		require.Equal(t, []string{expected.ID, expected.ID}, []string{deliveries[backlogCount-index].ID, history[index].ID})
	}
	for delivery, err := range recipient.FollowInbox(ctx, 0) {
		require.NoError(t, err)
		if delivery.IsRepeat {
			require.Equal(t, repeats[0], delivery)
			break
		}
	}
}
