package service_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func newPhotoRequest(to string) client.MessageRequest {
	photo := append(slices.Clone(sampledata.PersonImage), make([]byte, message.MaxBodyBytes)...)
	return client.MessageRequest{To: []string{to}, Content: client.Content{ContentType: "image/jpeg", Bytes: photo}}
}

func sendUntilState(t *testing.T, sender *client.Handheld, request client.MessageRequest, expected client.MessageState) client.Message {
	sent, err := sender.SendMessage(t.Context(), request)
	require.NoError(t, err)
	sent, err = sender.AwaitMessage(inprocess.NewContext(t), sent.ID, expected)
	require.NoError(t, err)
	return sent
}

// waitForPicture waits until the handheld has the picture without being asked for it.
func waitForPicture(t *testing.T, swarm *inprocess.Swarm, callsign, reference string) {
	require.Eventually(t, func() bool {
		_, err := swarm.GetHandheld(callsign).Attachments.GetAttachment(t.Context(), reference, 0, 0)
		return err == nil
	}, inprocess.Timeout, 10*time.Millisecond)
}

func TestPhotoOfTheOnlyPostToAllHandsOutlivesIt(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sent := sendUntilState(t, swarm.Connect(inprocess.CommandPost), newPhotoRequest("all"), client.MessageStored)
	swarm.SetCoverage(inprocess.CommandPost, false)
	for _, viewer := range []string{inprocess.Alpha1, inprocess.Alpha2, inprocess.Bravo1} {
		_, err := swarm.Connect(viewer).GetAttachment(inprocess.NewContext(t), sent.Attachment, 0)
		require.NoError(t, err)
	}
}

func TestPhotoToAllHandsOutlivesItsSenderAndTheRevocationOfAnAbsentPost(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.CommandPost, false)
	swarm.SetCoverage(inprocess.Alpha2, false)
	sent := sendUntilState(t, swarm.Connect(inprocess.Alpha1), newPhotoRequest("all"), client.MessageStored)
	swarm.SetCoverage(inprocess.Alpha1, false)
	swarm.Revoke(inprocess.CommandPost)
	waitForPicture(t, swarm, inprocess.Bravo1, sent.Attachment)
}

func TestForwardedPhotoNeedsNeitherOfItsSenders(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	original := sendUntilState(t, swarm.Connect(inprocess.Alpha1), newPhotoRequest(inprocess.Alpha2), client.MessageDelivered)
	expected, err := swarm.Connect(inprocess.Alpha2).GetAttachment(t.Context(), original.Attachment, 0)
	require.NoError(t, err)
	swarm.SetCoverage(inprocess.Alpha1, false)
	swarm.SetCoverage(inprocess.Bravo1, false)
	request := client.MessageRequest{To: []string{inprocess.Bravo1}, Content: original.Content, IdempotencyKey: "forward"}
	forwarded := sendUntilState(t, swarm.Connect(inprocess.Alpha2), request, client.MessageStored)
	require.Equal(t, forwarded.ID, sendUntilState(t, swarm.Connect(inprocess.Alpha2), request, client.MessageStored).ID)
	swarm.SetCoverage(inprocess.Alpha2, false)
	swarm.SetCoverage(inprocess.Bravo1, true)
	waitForPicture(t, swarm, inprocess.Bravo1, forwarded.Attachment)
	actual, err := swarm.Connect(inprocess.Bravo1).GetAttachment(t.Context(), forwarded.Attachment, 0)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestResentPhotoOutlivesItsSender(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sender := swarm.Connect(inprocess.Alpha1)
	swarm.SetCoverage(inprocess.Bravo1, false)
	original := sendUntilState(t, sender, newPhotoRequest(inprocess.Bravo1), client.MessageStored)
	swarm.Revoke(inprocess.Bravo1)
	swarm.Enroll(identity.Device{ID: mesh.HandheldID(4), Callsign: inprocess.Bravo1})
	var resent client.Message
	require.Eventually(t, func() bool {
		var err error
		resent, err = sender.ResendMessage(t.Context(), original.ID)
		return err == nil
	}, inprocess.Timeout, 50*time.Millisecond)
	require.NotContains(t, []string{"", original.Attachment}, resent.Attachment, "the drones have released the attachment of the revoked recipient")
	_, err := sender.AwaitMessage(inprocess.NewContext(t), resent.ID, client.MessageStored)
	require.NoError(t, err)
}

func TestPhotoWithoutItsPictureIsNotForwarded(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	content := message.Content{ContentType: service.PhotoContentTypePrefix + attachment.Reference{Sender: mesh.HandheldID(1)}.String(), Body: []byte("thumbnail")}
	_, err := swarm.GetHandheld(inprocess.Alpha1).Attachments.CopyAttachments(t.Context(), message.Request{Content: content, Recipients: []mesh.NodeID{mesh.HandheldID(2)}})
	require.ErrorIs(t, err, service.ErrAttachmentUnavailable)
}

func TestPictureForMoreRecipientsThanAnAttachmentHasReachesTheCommandPost(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	for index := range attachment.MaxRecipientCount + 1 {
		id := mesh.HandheldID(4 + index)
		swarm.Enroll(identity.Device{ID: id, Callsign: id.String(), Team: "Large"})
	}
	require.Eventually(t, func() bool { return len(swarm.Service.GetRoster().Contacts) == 5+attachment.MaxRecipientCount }, inprocess.Timeout, 10*time.Millisecond)
	request := newPhotoRequest("Large")
	sent, err := swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), request)
	require.NoError(t, err)
	waitForPicture(t, swarm, inprocess.CommandPost, sent.Attachment)
}

// forwardReport sends report from Alpha2 to Bravo1, checks that a repeated request is the same message, and returns its body.
func forwardReport(t *testing.T, swarm *inprocess.Swarm, report *client.SurvivorReport, idempotencyKey string) *client.SurvivorReport {
	data, err := json.Marshal(report)
	require.NoError(t, err)
	request := client.MessageRequest{To: []string{inprocess.Bravo1}, Content: client.Content{ContentType: client.ContentTypeSurvivor, Data: data}, IdempotencyKey: idempotencyKey}
	sent := sendUntilState(t, swarm.Connect(inprocess.Alpha2), request, client.MessageStored)
	require.Equal(t, sent.ID, sendUntilState(t, swarm.Connect(inprocess.Alpha2), request, client.MessageStored).ID)
	return sent.Decode().(*client.SurvivorReport)
}

func TestForwardedReportGetsPicturesThatItsSenderHasNotOpened(t *testing.T) {
	t.Parallel()
	swarm, ctx := inprocess.Start(t, inprocess.Options{}), inprocess.NewContext(t)
	waitForReport(t, swarm, runScan(t, swarm, newScanRequest()).ID)
	original := listReports(t, swarm, inprocess.Alpha2)[0]
	forwarded := forwardReport(t, swarm, original, "forward")
	for attempt := 0; len(forwarded.Warnings) > len(original.Warnings); attempt++ { // the fetch has timed out on a busy host
		require.NoError(t, ctx.Err())
		forwarded = forwardReport(t, swarm, original, fmt.Sprint("forward-", attempt))
	}
	waitForPicture(t, swarm, inprocess.Bravo1, forwarded.ThumbnailAttachment)
	waitForPicture(t, swarm, inprocess.Bravo1, forwarded.CropsAttachment)
}

func TestReportIsForwardedWithAWarningIfItsPicturesAreUnavailable(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	original := &client.SurvivorReport{JobID: "job", CropsAttachment: attachment.Reference{Sender: mesh.HandheldID(0)}.String(), Warnings: []string{"earlier"}}
	forwarded := forwardReport(t, swarm, original, "forward")
	require.Equal(t, original.CropsAttachment, forwarded.CropsAttachment)
	require.Len(t, forwarded.Warnings, 2)
	require.Contains(t, forwarded.Warnings[1], "pictures not stored")
}
