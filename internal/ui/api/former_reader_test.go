package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

const smallInboxCount = 4

func newSmallInboxFixture(t *testing.T) *fixture {
	var options inprocess.Options
	options.Tuning.Message.InboxRetentionMessages = smallInboxCount
	return newFixture(t, options)
}

func (f *fixture) restoreHandhelds() {
	f.RestartAfter(func(directory string) error {
		fileSystem, err := host.OpenDirectory(directory)
		require.NoError(f.t, err)
		_, err = backup.AdoptCopy(store.Config{FileSystem: fileSystem, Entropy: rand.NewChaCha8([32]byte{})}, false, &backup.Summary{})
		return err
	})
}

// sendNumberedTexts returns the texts that it has queued.
func sendNumberedTexts(t *testing.T, sender *client.Handheld, to string, count int) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprint("text ", index, " to ", to))
		_, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{to}, Content: client.Content{Text: texts[index]}})
		require.NoError(t, err)
	}
	return texts
}

// consumeTexts reads and acknowledges count texts after the reader's acknowledgement, and requires that no page has a gap.
func consumeTexts(t *testing.T, reader *client.Handheld, count int) (texts []string) {
	ctx := inprocess.NewContext(t)
	page, err := reader.ReadInbox(ctx, client.InboxQuery{Limit: 1})
	require.NoError(t, err)
	for cursor := page.ReadCursor; len(texts) < count; cursor = page.NextCursor {
		page, err = reader.ReadInbox(ctx, client.InboxQuery{After: cursor, Wait: time.Second})
		require.NoError(t, err, "the reader has %q", texts)
		require.False(t, page.HasGap)
		for _, delivery := range page.ListEntries() {
			texts = append(texts, delivery.Text)
		}
		require.NoError(t, reader.AcknowledgeInbox(ctx, page.NextCursor))
	}
	return texts
}

func TestRevokedPhoneBlocksNothingAndKeepsItsGroupMessages(t *testing.T) {
	f := newSmallInboxFixture(t)
	f.pairPhone("h0", "Ana")
	expected := sendNumberedTexts(t, f.Connect(inprocess.Bravo1), "Alpha", 5*smallInboxCount)
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Ana"))
	require.Equal(t, expected, consumeTexts(t, f.Connect(inprocess.Alpha1), len(expected)))
	f.Restart()
	require.Equal(t, expected, consumeTexts(t, f.connectPhone(f.replacePhone("h0", "Ana")), len(expected)))
}

func TestPhoneThatARestoreUnpairsStaysAReaderUntilItIsRevoked(t *testing.T) {
	f := newSmallInboxFixture(t)
	f.pairPhone("h0", "Ana")
	f.restoreHandhelds()
	f.Restart()
	expected, owner := sendNumberedTexts(t, f.Connect(inprocess.Bravo1), "Alpha", 5*smallInboxCount), f.Connect(inprocess.Alpha1)
	consumeTexts(t, f.Connect(inprocess.Alpha2), len(expected)) // the process has one fault for all its inboxes
	var texts []string
	require.Eventually(t, func() (isNamed bool) {
		if status, err := owner.GetStatus(t.Context()); err == nil && status.InboxReadCursor < status.InboxCursor {
			texts = append(texts, consumeTexts(t, owner, 1)...)
		}
		sample, err := f.Service.GetSample(t.Context())
		return err == nil && strings.Contains(sample.Faults["inbox"], "until Ana acknowledges")
	}, time.Minute, 10*time.Millisecond)
	require.Less(t, len(texts), len(expected))
	require.NoError(t, owner.RevokePhone(t.Context(), "Ana"))
	require.Equal(t, expected, append(texts, consumeTexts(t, owner, len(expected)-len(texts))...))
	require.Equal(t, expected, consumeTexts(t, f.connectPhone(f.replacePhone("h0", "Ana")), len(expected)))
}

func TestNamedReaderBehindDeletedEntriesAdvances(t *testing.T) {
	f := newSmallInboxFixture(t)
	sender, owner := f.Connect(inprocess.Bravo1), f.Connect(inprocess.Alpha1)
	f.pairPhone("h0", "Ana")
	kept := sendNumberedTexts(t, sender, "Alpha", 2)
	consumeTexts(t, owner, len(kept)+len(sendNumberedTexts(t, sender, "h0", 3*smallInboxCount)))
	var texts []string
	gapCount := 0
	for hasMore := true; hasMore; {
		page := decodeResponse[client.InboxPage](t, f.sendRequest("GET", "/v1/handhelds/h0/inbox?reader=logger&limit=1", ""), http.StatusOK)
		require.NotContains(t, texts, page.Deliveries[0].Text)
		if texts, hasMore = append(texts, page.Deliveries[0].Text), page.HasMore; page.HasGap {
			gapCount++
		}
		body := fmt.Sprintf(`{"cursor": %d, "reader": "logger"}`, page.NextCursor)
		require.Equal(t, http.StatusNoContent, f.sendRequest("POST", "/v1/handhelds/h0/inbox/acknowledge", body).status)
	}
	require.Equal(t, kept, texts[:len(kept)])
	require.Equal(t, fmt.Sprint("text ", 3*smallInboxCount-1, " to h0"), texts[len(texts)-1])
	require.Positive(t, gapCount)
}
