package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestNoRequestMakesTheEventLoopReadTheDisk(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	getCounter := func(name string) uint64 {
		sample, err := f.Service.GetSample(t.Context())
		require.NoError(t, err)
		return sample.Counters[name]
	}
	handheld, ctx := f.Connect(inprocess.Alpha1), inprocess.NewContext(t)
	request := client.JobRequest{Input: sampledata.PersonImage, AllowLate: true, IdempotencyKey: "first"}
	scanned, err := handheld.RunJob(ctx, request)
	require.NoError(t, err)
	sent := deliverContent(t, handheld, "h1", client.Content{Text: "first"})
	deliverContent(t, handheld, "h1", client.Content{Text: "second"})
	require.Eventually(t, func() bool { return getCounter("store_archived_records") > 0 }, inprocess.Timeout, 50*time.Millisecond)
	f.SetCoverage(inprocess.Alpha1, false) // The drones share the store's counters.

	readCount := getCounter("store_blocking_reads")
	repeated, err := handheld.RunJob(ctx, request)
	require.NoError(t, err)
	require.Equal(t, scanned.ID, repeated.ID)
	require.Equal(t, sent.ID, deliverContent(t, handheld, "h1", client.Content{Text: "first"}).ID)
	_, err = handheld.SendMessage(ctx, client.MessageRequest{To: []string{"h1"}, Content: client.Content{Text: "new"}, IdempotencyKey: "new"})
	require.NoError(t, err)
	refused := decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?wait=25s", string(sampledata.PersonImage)), http.StatusOK)
	decodeResponse[client.Job](t, f.sendRequest("POST", own+"/jobs?wait=25s&retry_of="+refused.ID, ""), http.StatusOK)
	firstCursor := decodeResponse[client.InboxPage](t, f.sendRequest("GET", recipientInbox+"?limit=1", ""), http.StatusOK).NextCursor
	for _, path := range []string{
		own + "/jobs/" + scanned.ID, own + "/jobs/" + scanned.ID + "/preview", own + "/jobs?before=" + scanned.ID,
		own + "/messages/" + sent.ID, own + "/messages", fmt.Sprint(recipientInbox, "?read_earlier=true&after=", firstCursor),
	} {
		require.Equal(t, http.StatusOK, f.sendRequest("GET", path, "").status, path)
	}
	_, err = handheld.WithdrawReport(ctx, scanned.ID)
	require.NoError(t, err)
	require.Equal(t, readCount, getCounter("store_blocking_reads"))
}
