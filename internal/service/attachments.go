package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// PhotoContentTypePrefix and a reference form the content type of a photo's thumbnail.
const PhotoContentTypePrefix = "image/jpeg; attachment="

const originalSizeParameter = "; original="

const (
	// copyTimeout is how long a forwarded or resent photo waits for a picture that the handheld must fetch.
	copyTimeout = 10 * time.Second
	// reportCopyTimeout is copyTimeout for all pictures of a survivor report, whose summary is sent in any case.
	reportCopyTimeout = 3 * time.Second
	// unstoredPicturesWarning marks the copy of a survivor report that lacks an attachment of its own.
	unstoredPicturesWarning = "pictures not stored: the handheld that sent this copy could not include them"
)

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
	if parameters, isPhoto := strings.CutPrefix(content.ContentType, PhotoContentTypePrefix); isPhoto {
		reference, _, _ := strings.Cut(parameters, ";")
		return reference
	}
	return ""
}

// FormatOriginalSize returns the suffix for the content type of a picture that was reduced from size, or "" for none.
func FormatOriginalSize(size string) string {
	if size == "" {
		return ""
	}
	return originalSizeParameter + size
}

// GetOriginalSize returns the size from which the picture of content was reduced, such as "4960x3508", or "".
func GetOriginalSize(content message.Content) string {
	_, size, _ := strings.Cut(content.ContentType, originalSizeParameter)
	return size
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

// applyAttachmentState keeps a message queued, for its sender's clients, until its attachments are stored too.
func (a *AttachmentStore) applyAttachmentState(status message.Status) message.Status {
	if a.member.Attachments.GetQueuedCount() == 0 || status.State != message.Stored && status.State != message.Delivered {
		return status
	}
	for _, reference := range ListAttachments(status.Content) {
		if isQueued, detail := a.member.Attachments.IsQueued(reference.ID); isQueued {
			status.State, status.Detail, status.CopyCount, status.Drones = message.Queued, detail, 0, [2]mesh.NodeID{}
		}
	}
	return status
}

// countCopies returns the lowest copy count of a message and its stored attachments. It reads as store.Store.Get does.
func (a *AttachmentStore) countCopies(status message.Status) int {
	const pairCopyCount = 2
	lacksThirdCopy := func(reference attachment.Reference) bool { return !a.member.Attachments.HasThirdCopy(reference.ID) }
	if status.CopyCount > pairCopyCount && slices.ContainsFunc(ListAttachments(status.Content), lacksThirdCopy) {
		return pairCopyCount
	}
	return status.CopyCount
}

// AttachPhoto sends picture to the recipients of request, whose body is its thumbnail, and returns the request that
// names it. originalSize is empty unless picture is reduced.
func (a *AttachmentStore) AttachPhoto(ctx context.Context, request message.Request, picture []byte, originalSize string) (message.Request, error) {
	first, isRepeated, err := a.findFirstContent(ctx, request)
	reference := GetPhotoAttachment(first)
	if isRepeated {
		originalSize = GetOriginalSize(first)
	} else if err == nil {
		reference, err = a.sendParts(ctx, request, picture)
	}
	request.ContentType = PhotoContentTypePrefix + reference + FormatOriginalSize(originalSize)
	return request, err
}

// CopyAttachments returns request, which names the attachments of another message, with copies for its own recipients.
// The drones release an attachment once its first recipients have it, so the reference alone would not be stored.
//
// A photo whose picture cannot be fetched gives ErrAttachmentUnavailable. A survivor report keeps the reference
// of a picture that this handheld cannot fetch or send, and gets unstoredPicturesWarning.
func (a *AttachmentStore) CopyAttachments(ctx context.Context, request message.Request) (message.Request, error) {
	references, isPhoto := ListAttachments(request.Content), GetPhotoAttachment(request.Content) != ""
	if len(references) == 0 {
		return request, nil
	}
	first, isRepeated, err := a.findFirstContent(ctx, request)
	if err != nil {
		return request, err
	}
	firstReferences, deadline := ListAttachments(first), time.Now().Add(reportCopyTimeout)
	if isPhoto {
		deadline = time.Now().Add(copyTimeout)
	}
	needsWarning := !isPhoto && slices.Contains(listWarnings(first.Body), unstoredPicturesWarning)
	for index, reference := range references {
		original, copied := reference.String(), ""
		var parts [][]byte
		if !isRepeated {
			parts, err = a.GetAttachmentParts(ctx, original, max(0, time.Until(deadline)))
		} else if index < len(firstReferences) {
			copied = firstReferences[index].String()
		} else if isPhoto {
			return RemovePicture(request), nil
		}
		if parts != nil {
			copied, err = a.sendParts(ctx, request, parts...)
		}
		switch {
		case err != nil && (isPhoto || ctx.Err() != nil):
			return request, err
		case isPhoto:
			request.ContentType = PhotoContentTypePrefix + copied + FormatOriginalSize(GetOriginalSize(request.Content))
		case err == nil && copied != "":
			request.Body = bytes.ReplaceAll(request.Body, []byte(original), []byte(copied))
		case err != nil:
			needsWarning = true
		}
	}
	if needsWarning {
		request.Body = addUnstoredWarning(request.Content)
	}
	return request, nil
}

func listWarnings(reportBody []byte) []string {
	var report client.SurvivorReport
	_ = json.Unmarshal(reportBody, &report) // another body has none
	return report.Warnings
}

// addUnstoredWarning returns the body of report with unstoredPicturesWarning, unless that exceeds the body's limit.
func addUnstoredWarning(report message.Content) []byte {
	warnings, limitBytes := listWarnings(report.Body), message.MaxBodyBytes
	if report.Channel == message.AllHands {
		limitBytes = message.MaxAllHandsBodyBytes
	}
	body := replica.SetField(report.Body, "warnings", append(warnings, unstoredPicturesWarning))
	if slices.Contains(warnings, unstoredPicturesWarning) || len(body) > limitBytes {
		return report.Body
	}
	return body
}

// RemovePicture returns a photo as only its thumbnail.
func RemovePicture(photo message.Request) message.Request {
	photo.ContentType, _, _ = strings.Cut(photo.ContentType, ";")
	return photo
}

// RepeatsInlinePhoto reports whether the idempotency key of request belongs to a JPEG without an attachment, which is
// how store format 2 has a large photo.
func (a *AttachmentStore) RepeatsInlinePhoto(ctx context.Context, request message.Request) (bool, error) {
	first, _, err := a.findFirstContent(ctx, request)
	return first.ContentType == "image/jpeg", err
}

// findFirstContent returns the content of the message that has the idempotency key of request. A repeated request
// takes its references, because they depend on the recipients, who may have changed since.
func (a *AttachmentStore) findFirstContent(ctx context.Context, request message.Request) (_ message.Content, isFound bool, _ error) {
	first, err := readOnLoop(ctx, a.handheld, func() (message.Status, error) {
		first, _ := a.member.Messages.GetByKey(request.IdempotencyKey)
		return first, nil
	})
	return first.Content, first.ID != (message.ID{}), err
}

// sendParts sends a new attachment for request, and returns its reference. If all hands, or more than an attachment
// can name, get the message, the sender's holders keep the attachment for those who fetch it.
func (a *AttachmentStore) sendParts(ctx context.Context, request message.Request, parts ...[]byte) (string, error) {
	addressing := attachment.Addressing{Priority: attachment.PriorityNormal, Recipients: request.Recipients}
	if request.Channel == message.AllHands || len(request.Recipients) > attachment.MaxRecipientCount {
		roster := a.handheld.GetRoster()
		holders := roster.ListPictureHolders(a.member.ID)
		others := slices.DeleteFunc(slices.Clone(request.Recipients), func(id mesh.NodeID) bool { return slices.Contains(holders, id) })
		addressing.Recipients = slices.Concat(holders, others)
		addressing.Substitutes = slices.Concat(roster.ListSubstituteHolders(a.member.ID), roster.ListFallbackHolders(a.member.ID))
	}
	if request.Urgent {
		addressing.Priority = attachment.PriorityHigh
	}
	sealed, err := a.member.Attachments.SealParts(cmp.Or(request.IdempotencyKey, rand.Text()), addressing, parts...)
	if err != nil {
		return "", err
	}
	return sealed.String(), a.handheld.runUntilDone(ctx, func(done func(error)) { done(a.member.Attachments.Send(sealed)) })
}

// StartFetch requests an attachment ahead of all others, for up to timeout. It must be called on the loop. It returns
// at once, and Observer.OnAttachment reports the arrival.
func (a *AttachmentStore) StartFetch(reference attachment.Reference, timeout time.Duration) {
	roster := a.handheld.GetRoster()
	// The holders change with the roster, so the substitutes, the former holders and the own team are asked after the drones.
	others := slices.Concat(roster.ListSubstituteHolders(a.member.ID), roster.ListSubstituteHolders(reference.Sender), roster.ListFallbackHolders(reference.Sender),
		roster.GetAudience(a.member.ID), roster.GetAudience(reference.Sender))
	a.member.Attachments.Fetch(reference, roster.ListPictureHolders(reference.Sender), timeout, others...)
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

// readLocalParts returns the parts of an attachment on this handheld's disk, or nil. It reads as store.Store.Get does.
func (a *AttachmentStore) readLocalParts(referenceText string) [][]byte {
	reference, err := attachment.ParseReference(referenceText)
	if err != nil {
		return nil
	}
	ciphertext, err := a.member.Attachments.GetCiphertext(reference.ID)
	if err != nil {
		return nil
	}
	parts, _ := reference.OpenParts(ciphertext) // a failure returns none
	return parts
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
