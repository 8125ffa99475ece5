package message

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
)

// normalizeRequest checks the limits of request and returns it with sorted, distinct recipients.
func normalizeRequest(request Request) (Request, error) {
	request.Recipients, request.IsRepeat = slices.Compact(slices.Sorted(slices.Values(request.Recipients))), false
	maxBodyBytes := min(MaxBodyBytes, maxEnvelopeBytes-len(request.Recipients)*maxUnsealedSlotBytes)
	if request.Channel == AllHands {
		maxBodyBytes = MaxAllHandsBodyBytes
	}
	for _, field := range []struct {
		name          string
		length, limit int
	}{
		{"body", len(request.Body), maxBodyBytes},
		{"channel", len(request.Channel), MaxChannelBytes},
		{"content type", len(request.ContentType), MaxContentTypeBytes},
		{"idempotency key", len(request.IdempotencyKey), MaxIdempotencyKeyBytes},
	} {
		if field.length > field.limit {
			return request, fmt.Errorf("%w: %s has %d bytes, expected at most %d", ErrInvalidRequest, field.name, field.length, field.limit)
		}
	}
	switch count := len(request.Recipients); {
	case request.Channel == AllHands && count > 0:
		return request, fmt.Errorf("%w: channel %q takes no recipients", ErrInvalidRequest, AllHands)
	case request.Channel != AllHands && count == 0:
		return request, fmt.Errorf("%w: 0 recipients, expected at least 1", ErrInvalidRequest)
	case len(request.RecipientPhones)+len(request.NamedPhones) > MaxRecipientPhones:
		return request, fmt.Errorf("%w: %d persons are addressed by name, expected at most %d", ErrInvalidRequest, len(request.RecipientPhones)+len(request.NamedPhones), MaxRecipientPhones)
	}
	return request, nil
}

// resolveRecipients returns the ascending recipients of a normalized request, which must be members. It leaves out
// the revoked ones unless none would remain, because a group may have been resolved just before a revocation.
func resolveRecipients(request Request, keyring *identity.Keyring) ([]mesh.NodeID, error) {
	if isRevoked := func(id mesh.NodeID) bool { return id.IsHandheld() && keyring.IsRevoked(id) }; slices.ContainsFunc(request.Recipients, isRevoked) {
		first := request.Recipients[0]
		if request.Recipients = slices.DeleteFunc(slices.Clone(request.Recipients), isRevoked); len(request.Recipients) == 0 {
			return nil, fmt.Errorf("%w: %s", ErrRecipientRevoked, first)
		}
	}
	for _, recipient := range request.Recipients {
		if !recipient.IsHandheld() || !keyring.IsMember(recipient) {
			return nil, fmt.Errorf("%w: recipient %q is not a handheld of this mission", ErrInvalidRequest, recipient)
		}
	}
	if request.Channel != AllHands {
		return request.Recipients, nil
	}
	var recipients []mesh.NodeID
	for certificate := range keyring.All() {
		if certificate.ID.IsHandheld() && (request.IncludesSender || certificate.ID != keyring.GetSelf().ID) {
			recipients = append(recipients, certificate.ID)
		}
	}
	if len(recipients) == 0 {
		return nil, fmt.Errorf("%w: the mission has no other handheld", ErrInvalidRequest)
	}
	slices.Sort(recipients)
	return recipients, nil
}

// isSameRequest ignores the recipients of a channel or an Address, which may have changed since the first request.
func isSameRequest(a, b Request) bool {
	if a.ContentType != b.ContentType || a.Urgent != b.Urgent || a.SenderPhone != b.SenderPhone || !bytes.Equal(a.Body, b.Body) {
		return false
	}
	if a.Address != "" && a.Address == b.Address {
		return true
	}
	listPhones := func(request Request) []Phone {
		return slices.DeleteFunc(slices.Clone(request.RecipientPhones), func(phone Phone) bool { return phone.Callsign == "" })
	}
	// A request without an Address may come from a format in which an owner's name included its phones.
	withoutOwners := slices.DeleteFunc(listPhones(b), func(phone Phone) bool { return slices.Contains(b.RecipientPhones, Phone{Handheld: phone.Handheld}) })
	hasSamePhones := slices.Equal(listPhones(a), listPhones(b)) || a.Address == "" && slices.Equal(listPhones(a), withoutOwners)
	// Format 1 stored no Address, and no channel for a team together with other recipients.
	isSameChannel := a.Channel == b.Channel || a.Channel == "" && a.Address == ""
	return isSameChannel && hasSamePhones && (a.Channel != "" || slices.Equal(a.Recipients, b.Recipients))
}
