package service_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestMaydayIsSentAlthoughItsKeyCannotBeRead(t *testing.T) {
	t.Parallel()
	swarm, ctx := inprocess.Start(t, inprocess.Options{}), inprocess.NewContext(t)
	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{FailsRead: func(string) bool { return true }})
	user := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}
	send := func(key string, content message.Content) (message.Status, error) {
		request, err := user.ResolveRequest(ctx, key, []string{inprocess.CommandPost})
		require.NoError(t, err)
		request.ContentType, request.Body, request.Urgent = content.ContentType, content.Body, true
		return user.Outbox.SendMessage(ctx, request)
	}
	_, err := send("text", message.Content{Body: []byte("text")})
	require.ErrorIs(t, err, store.ErrUnreadable)
	mayday := message.Content{ContentType: client.ContentTypeMayday, Body: []byte("{}")}
	first, err := send("mayday", mayday)
	require.NoError(t, err)
	page, err := service.User{Handheld: swarm.GetHandheld(inprocess.CommandPost)}.ReadInbox(ctx, 0, 10, inprocess.Timeout)
	require.NoError(t, err)
	require.Equal(t, first.ID, page.Deliveries[0].ID)
	_, err = send("cancellation", message.Content{ContentType: client.ContentTypeMayday, Body: []byte(`{"cancel":true}`)})
	require.Error(t, err)

	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
	repeated, err := send("mayday", mayday)
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)
}

func TestOutcomeOfANewJobNeedsNoReadOfANote(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{FailsRead: func(key string) bool { return strings.HasPrefix(key, "service/note/") }})
	runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyImage, AllowLate: true})
}
