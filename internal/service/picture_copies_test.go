package service_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestPhotoShowsThreeCopiesOnlyWithThoseOfItsPicture(t *testing.T) {
	t.Parallel()
	var pictures atomic.Pointer[attachment.Endpoint]
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID.Index() == 0 {
			pictures.Store(member.Attachments)
		}
	}})
	swarm.SetCoverage(inprocess.Bravo1, false)
	sender := swarm.Connect(inprocess.Alpha1)
	sent := sendUntilState(t, sender, newPhotoRequest(inprocess.Bravo1), client.MessageStored)
	require.Eventually(t, func() bool {
		status, err := sender.GetMessage(t.Context(), sent.ID)
		return err == nil && status.CopyCount == 3
	}, inprocess.Timeout, 10*time.Millisecond)
	reference, err := attachment.ParseReference(sent.Attachment)
	require.NoError(t, err)
	hasThirdCopy := false
	swarm.CallOnLoop(func() { hasThirdCopy = pictures.Load().HasThirdCopy(reference.ID) })
	require.True(t, hasThirdCopy)
}
