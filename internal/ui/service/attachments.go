package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// PhotoContentTypePrefix and a reference form the content type of a photo's thumbnail.
const PhotoContentTypePrefix = "image/jpeg; attachment="

// ErrAttachmentUnavailable reports an attachment that has not reached the handheld yet.
var ErrAttachmentUnavailable = errors.New("the picture has not reached this handheld yet")

// AttachmentStore sends and fetches the pictures that messages refer to.
type AttachmentStore struct {
	component
	waiters waiterSet
}

func (a *AttachmentStore) observeAttachments() {
	a.member.Attachments.Observe(func(id attachment.ID, event attachment.Event) {
		if observe := a.service.config.Observer.OnAttachment; observe != nil {
			observe(a.member.ID, id, event)
		}
		if event == attachment.Received {
			a.waiters.notifyWaiters(id.String())
			return
		}
		a.handheld.Outbox.waiters.notifyAll()
		a.handheld.Jobs.waiters.notifyAll()
	})
}

// GetPhotoAttachment returns the reference of the full picture whose thumbnail content holds, or "".
func GetPhotoAttachment(content message.Content) string {
	if reference, isPhoto := strings.CutPrefix(content.ContentType, PhotoContentTypePrefix); isPhoto {
		return reference
	}
	return ""
}

// ListAttachments returns the references in a photo or a survivor report. A report's thumbnail precedes its crops.
func ListAttachments(content message.Content) (references []attachment.Reference) {
	texts := []string{GetPhotoAttachment(content)}
	if report, isReport := (client.Content{ContentType: content.ContentType, Data: content.Body}).Decode().(*client.SurvivorReport); isReport {
		texts = []string{report.ThumbnailAttachment, report.CropsAttachment}
	}
	for _, text := range slices.DeleteFunc(texts, func(text string) bool { return text == "" }) {
		if reference, err := attachment.ParseReference(text); err == nil {
			references = append(references, reference)
		}
	}
	return references
}

// listPictureRecipients returns the handhelds that get the pictures of sender's reports without asking: the other
// command posts or, if there is none, its team.
func (r *Roster) listPictureRecipients(sender mesh.NodeID) []mesh.NodeID {
	if slices.ContainsFunc(r.commandPosts, func(id mesh.NodeID) bool { return id != sender }) {
		return r.commandPosts
	}
	return r.GetAudience(sender)
}

// applyAttachmentState keeps a message queued, for its sender's clients, until its attachments are stored too.
func (a *AttachmentStore) applyAttachmentState(status message.Status) message.Status {
	if a.member.Attachments.GetQueuedCount() == 0 || status.State != message.Stored && status.State != message.Delivered {
		return status
	}
	for _, reference := range ListAttachments(status.Content) {
		if isQueued, detail := a.member.Attachments.IsQueued(reference.ID); isQueued {
			status.State, status.Detail = message.Queued, detail
		}
	}
	return status
}

// AttachPhoto sends picture to the recipients of request, whose body is its thumbnail, and returns the request that
// names it. Of all hands, only the command posts get the picture without asking.
func (a *AttachmentStore) AttachPhoto(ctx context.Context, request message.Request, picture []byte) (message.Request, error) {
	addressing := attachment.Addressing{Priority: attachment.PriorityNormal, Recipients: request.Recipients}
	if request.Channel == message.AllHands {
		addressing.Recipients = a.handheld.GetRoster().listPictureRecipients(a.member.ID)
	}
	if request.Urgent {
		addressing.Priority = attachment.PriorityHigh
	}
	sealed, err := a.member.Attachments.SealParts(cmp.Or(request.IdempotencyKey, rand.Text()), addressing, picture)
	if err != nil {
		return request, err
	}
	first, err := readOnLoop(ctx, a.handheld, func() (message.Status, error) {
		first, _ := a.member.Messages.GetByKey(request.IdempotencyKey)
		return first, nil
	})
	// The reference depends on the recipients, who may have changed since. The thumbnail identifies a repeated photo.
	request.ContentType = PhotoContentTypePrefix + cmp.Or(GetPhotoAttachment(first.Content), sealed.String())
	if err != nil || first.ID != (message.ID{}) {
		return request, err
	}
	return request, a.handheld.runUntilDone(ctx, func(done func(error)) { done(a.member.Attachments.Send(sealed)) })
}

// StartFetch requests an attachment ahead of all others, for up to timeout. It must be called on the loop. It returns
// at once, and Observer.OnAttachment reports the arrival.
func (a *AttachmentStore) StartFetch(reference attachment.Reference, timeout time.Duration) {
	a.member.Attachments.Fetch(reference, a.handheld.GetRoster().listPictureRecipients(reference.Sender), timeout)
}

// GetAttachmentParts returns the parts of an attachment. It fetches one that the handheld lacks, for up to timeout.
// The reference is the authorization, because it is secret and travels only in messages.
func (a *AttachmentStore) GetAttachmentParts(ctx context.Context, referenceText string, timeout time.Duration) ([][]byte, error) {
	reference, err := attachment.ParseReference(referenceText)
	if err != nil {
		return nil, fmt.Errorf("attachment %w: %w", ErrNotFound, err)
	}
	poll := func() ([]byte, bool, error) {
		ciphertext, err := a.member.Attachments.GetCiphertext(reference.ID)
		return ciphertext, err == nil, nil // a copy that cannot be read is fetched again
	}
	ciphertext, err := awaitCondition(ctx, a.handheld, a.waiters, reference.ID.String(), 0, poll)
	if err == nil && ciphertext == nil && timeout > 0 {
		a.service.config.Loop.Post(func() { a.StartFetch(reference, timeout) })
		ciphertext, err = awaitCondition(ctx, a.handheld, a.waiters, reference.ID.String(), timeout, poll)
	}
	if err != nil || ciphertext == nil {
		return nil, cmp.Or(err, ErrAttachmentUnavailable)
	}
	parts, err := reference.OpenParts(ciphertext)
	if err != nil {
		return nil, fmt.Errorf("attachment %w: %w", ErrNotFound, err)
	}
	return parts, nil
}

// GetAttachment is GetAttachmentParts for one part.
func (a *AttachmentStore) GetAttachment(ctx context.Context, reference string, part int, timeout time.Duration) ([]byte, error) {
	parts, err := a.GetAttachmentParts(ctx, reference, timeout)
	if err != nil {
		return nil, err
	}
	if part < 0 || part >= len(parts) || len(parts[part]) == 0 {
		return nil, fmt.Errorf("part %d %w: the attachment has %d parts, numbered from 0", part, ErrNotFound, len(parts))
	}
	return parts[part], nil
}
