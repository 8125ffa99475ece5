package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/photo"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const (
	photoType = "image/jpeg"
	// defaultAttachmentWait is how long a request waits for an attachment that the handheld must fetch.
	defaultAttachmentWait = 10 * time.Second
	// maxInlinedCount bounds the deliveries of a page that has its attachments inlined, and so its size.
	maxInlinedCount = 16
)

func getAttachment(e *exchange) error {
	part, wait := e.parseInteger("part", 0, 0, attachment.MaxPartCount-1), e.parseDuration("wait", defaultAttachmentWait, maxWait)
	if err := e.checkParameters(); err != nil {
		return err
	}
	picture, err := e.user.Attachments.GetAttachment(e.request.Context(), e.request.PathValue("reference"), int(part), wait)
	if err != nil {
		return err
	}
	e.writer.Header().Set("Cache-Control", "private, max-age=86400, immutable")
	httpserver.WriteBody(e.writer, http.StatusOK, photoType, picture)
	return nil
}

// attachPictures replaces a picture that exceeds the message's limit by its thumbnail and an attachment. A forwarded
// photo or report gets attachments of its own.
func (e *exchange) attachPictures(request message.Request) (message.Request, error) {
	limitBytes := message.MaxBodyBytes
	if request.Channel == message.AllHands {
		limitBytes = message.MaxAllHandsBodyBytes
	}
	if len(request.Body) <= limitBytes || !isPhoto(request.ContentType) {
		return e.user.Attachments.CopyAttachments(e.request.Context(), request)
	}
	isInline, err := e.user.Attachments.RepeatsInlinePhoto(e.request.Context(), request)
	if err != nil {
		return request, err
	}
	if isInline {
		shrunk, err := photo.Shrink(e.request.Context(), request.Body, limitBytes, limitBytes)
		request.ContentType, request.Body = photoType, shrunk.Picture
		return request, err
	}
	shrunk, err := photo.Shrink(e.request.Context(), request.Body, attachment.MaxContentBytes, message.MaxAllHandsBodyBytes)
	if err != nil {
		return request, err
	}
	request.Body = shrunk.Thumbnail
	return e.user.Attachments.AttachPhoto(e.request.Context(), request, shrunk.Picture, cmp.Or(service.GetOriginalSize(request.Content), shrunk.OriginalSize))
}

// parseInlining reports whether the parameter attachments asks for pictures inside the deliveries. It returns
// the number of deliveries, at most limit, that a page may then have.
func (e *exchange) parseInlining(limit int) (isInlined bool, pageLimit int) {
	switch value := e.parseString("attachments"); value {
	case "inline":
		return true, min(limit, maxInlinedCount)
	case "", "reference":
	default:
		e.rejectParameter("attachments", value, "reference or inline")
	}
	return false, limit
}

// inlineAttachments puts the pictures into reports and photos. One that does not arrive in time stays a reference.
func (e *exchange) inlineAttachments(deliveries []client.Delivery) {
	var group sync.WaitGroup
	for index := range deliveries {
		group.Go(func() { inlinePictures(e.request.Context(), e.user.Handheld, &deliveries[index].Content) })
	}
	group.Wait()
}

func inlinePictures(ctx context.Context, handheld *service.Handheld, content *client.Content) {
	deadline := time.Now().Add(defaultAttachmentWait)
	loadParts := func(reference string) [][]byte {
		parts, _ := handheld.Attachments.GetAttachmentParts(ctx, reference, time.Until(deadline)) // an empty reference has none
		return parts
	}
	for _, picture := range loadParts(content.Attachment) {
		content.Bytes = picture
	}
	report, isReport := content.Decode().(*client.SurvivorReport)
	if !isReport || report.ThumbnailAttachment == "" && report.CropsAttachment == "" {
		return
	}
	for _, thumbnail := range loadParts(report.ThumbnailAttachment) {
		report.Thumbnail = thumbnail
	}
	crops := loadParts(report.CropsAttachment)
	for index := range min(len(crops), len(report.People)) {
		report.People[index].Crop = crops[index]
	}
	content.Data, _ = json.Marshal(report) // it was decoded from JSON
}
