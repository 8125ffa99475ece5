package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestFullInboxKeepsTheMessagesOfAnUnpairedPhone(t *testing.T) {
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = 4
	f := newFixture(t, options)
	sender, owner := f.Connect(inprocess.Bravo1), f.Connect(inprocess.Alpha1)
	f.pairPhone("h0", "Maria")
	deliverContent(t, sender, "Maria@h0", client.Content{Text: "before the revocation"})
	require.NoError(t, owner.RevokePhone(t.Context(), "Maria"))
	deliverContent(t, sender, "maria@h0", client.Content{Text: "after the revocation"})
	ctx, later := inprocess.NewContext(t), deliverContent(t, sender, "h0", client.Content{Text: "for the owner"})
	for index, isDeleted := 0, false; !isDeleted; index++ {
		deliverContent(t, sender, "h0", client.Content{Text: fmt.Sprint("text ", index)})
		page, err := owner.ReadInbox(ctx, client.InboxQuery{})
		require.NoError(t, err)
		require.NoError(t, owner.AcknowledgeInbox(ctx, page.NextCursor))
		isDeleted = page.Deliveries[0].ID != later.ID
	}
	require.Equal(t, []string{"h2: before the revocation", "h2: after the revocation"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "Maria"))))
}

func TestPostIsToldOnceOfAnAssigneeThatIsNotPaired(t *testing.T) {
	for callsign, id := range map[string]string{inprocess.Alpha1: "h0", inprocess.CommandPost: "h3"} {
		t.Run(callsign, func(t *testing.T) {
			f := newFixture(t, inprocess.Options{})
			post, owner := f.Connect(inprocess.CommandPost), f.Connect(callsign)
			sendAssignment := func(phone, subject, actionID string) string {
				data, err := json.Marshal(client.Response{
					Status: client.ResponseAssigned, Assignee: phone, AssigneeAddress: phone + "@" + id, Subject: subject, IsUpdate: actionID != "", ActionID: actionID,
				})
				require.NoError(t, err)
				return deliverContent(t, post, id, client.Content{ContentType: client.ContentTypeResponse, Data: data}).ID
			}
			f.pairPhone(id, "Maria")
			sendAssignment("Maria", "received", "")
			actionID := sendAssignment("Maria", "moved", "")
			require.NoError(t, owner.RevokePhone(t.Context(), "Maria"))
			sendAssignment("Maria", "moved", actionID)
			sendAssignment("Maria", "new", sendAssignment("Maria", "new", ""))
			sendAssignment("Mraia", "mistyped", "")
			expected := [][2]string{{"Maria", "moved"}, {"Maria", "new"}, {"Mraia", "mistyped"}}
			for delivery, err := range post.FollowInbox(inprocess.NewContext(t), 0) {
				require.NoError(t, err)
				if delivery.Text == "" {
					continue
				}
				require.True(t, delivery.Urgent)
				require.Regexp(t, fmt.Sprintf(`^%s is not paired with %s .*\(%s\)`, expected[0][0], callsign, expected[0][1]), delivery.Text)
				expected = expected[1:]
				if len(expected) == 0 {
					break
				}
			}
			require.Empty(t, expected)
		})
	}
}

// awaitText returns the first text in the inbox of reader that contains part.
func awaitText(t *testing.T, reader *client.Handheld, part string) string {
	for delivery, err := range reader.FollowInbox(inprocess.NewContext(t), 0) {
		require.NoError(t, err)
		if strings.Contains(delivery.Text, part) {
			return delivery.Text
		}
	}
	return ""
}

func TestSenderIsToldOfAnUnpairedPhoneThatItNamedBesideItsGroup(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	sender, owner, paired := f.Connect(inprocess.Bravo1), f.Connect(inprocess.Alpha1), f.connectPhone(f.pairPhone("h0", "Ana"))
	for _, group := range []string{"Alpha", client.AddressAllHands} {
		sent, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{group, "Ana@h0", "Maria@h0"}, Content: client.Content{Text: "to " + group}})
		require.NoError(t, err)
		require.Regexp(t, "^Maria is not paired with Alpha-1 and has NOT received", awaitText(t, sender, sent.ID))
		for _, reader := range []*client.Handheld{owner, paired} {
			require.NotEmpty(t, awaitText(t, reader, "to "+group))
		}
	}
}

func TestPostIsToldWhenAnAssignedPhoneIsUnpaired(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	post, owner := f.Connect(inprocess.CommandPost), f.Connect(inprocess.Alpha1)
	f.pairPhone("h0", "Maria")
	data, err := json.Marshal(client.Response{
		MessageIDs: []string{"m-h2-9f86d081884c7d65-1"}, Status: client.ResponseAssigned, Assignee: "Maria", AssigneeAddress: "Maria@h0", Subject: "gas leak",
	})
	require.NoError(t, err)
	deliverContent(t, post, "h0", client.Content{ContentType: client.ContentTypeResponse, Data: data})
	require.NoError(t, owner.RevokePhone(t.Context(), "Maria"))
	require.Regexp(t, `^Maria is not paired with Alpha-1 .*\(gas leak\)`, awaitText(t, post, "Maria"))

	f.replacePhone("h0", "Maria")
	require.NoError(t, owner.RevokePhone(t.Context(), "Maria"))
	noticeCount := 0
	for delivery, err := range post.FollowInbox(inprocess.NewContext(t), 0) {
		require.NoError(t, err)
		if strings.HasPrefix(delivery.Text, "Maria is not paired") {
			noticeCount++
		}
		if noticeCount == 2 {
			break
		}
	}
	require.Equal(t, 2, noticeCount, "each revocation causes a notice")
}
