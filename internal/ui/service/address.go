package service

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ErrUnknownRecipient is wrapped by the error for an address that names nobody.
var ErrUnknownRecipient = errors.New("unknown recipient")

// AddressMessage returns a request from sender with the channel, recipients and phones of addresses.
// An address is a callsign, a handheld ID, PHONE@HANDHELD, a team name or one of the client.Address
// constants. The channel is the team, if exactly one is addressed.
//
// The name of a handheld addresses its owner, and a group addresses every person of its handhelds.
// A team or all hands includes the sender's handheld only if that has paired phones.
func (r *Roster) AddressMessage(sender Contact, addresses []string) (message.Request, error) {
	request := message.Request{Content: message.Content{SenderPhone: sender.Phone}, Address: digestAddresses(addresses)}
	if len(addresses) == 0 {
		return request, fmt.Errorf("%w: the message has no recipient", message.ErrInvalidRequest)
	}
	var teams []string
	var phones []message.Phone
	isAllHands := false
	for _, address := range addresses {
		if identity.FoldCallsign(address) == client.AddressAllHands {
			isAllHands = true
			continue
		}
		team, contacts, err := r.resolveAddress(sender, address)
		if err != nil {
			return request, err
		}
		if team != "" && !slices.Contains(teams, team) {
			teams = append(teams, team)
		}
		isGroup := team != "" || identity.FoldCallsign(address) == client.AddressCommandPost
		for _, contact := range contacts {
			if isGroup {
				request.Recipients = append(request.Recipients, contact.ID)
			} else if phone := (message.Phone{Handheld: contact.ID, Callsign: contact.Phone}); !slices.Contains(phones, phone) {
				phones = append(phones, phone)
			}
		}
	}
	if isAllHands {
		request.Channel, request.Recipients, request.IncludesSender = message.AllHands, nil, r.hasPhones(sender.ID)
		return request, nil
	}
	if len(teams) == 1 {
		request.Channel = teams[0]
	}
	request.RecipientPhones = slices.DeleteFunc(phones, func(phone message.Phone) bool { return slices.Contains(request.Recipients, phone.Handheld) })
	for _, phone := range request.RecipientPhones {
		request.Recipients = append(request.Recipients, phone.Handheld)
	}
	slices.Sort(request.Recipients)
	request.Recipients = slices.Compact(request.Recipients)
	return request, nil
}

// digestAddresses returns a short text that does not depend on the order or the letter case of addresses.
func digestAddresses(addresses []string) string {
	names := make([]string, len(addresses))
	for index, address := range addresses {
		names[index] = identity.FoldCallsign(address)
	}
	slices.Sort(names)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", names))
	return string(digest[:12])
}

func (r *Roster) resolveAddress(sender Contact, address string) (team string, contacts []Contact, err error) {
	name := identity.FoldCallsign(address)
	switch name {
	case client.AddressCommandPost:
		if len(r.commandPosts) == 0 {
			return "", nil, fmt.Errorf("%w %q: the roster has no command post", ErrUnknownRecipient, address)
		}
		for _, id := range r.commandPosts {
			contacts = append(contacts, r.byID[id])
		}
		return "", contacts, nil
	case client.AddressOwnTeam:
		if sender.Team == "" {
			return "", nil, fmt.Errorf("%w %q: %s is in no team", ErrUnknownRecipient, address, sender.Callsign)
		}
		return r.resolveTeam(sender, r.teams[identity.FoldCallsign(sender.Team)])
	}
	contact, isFound := r.FindContact(name)
	if !isFound {
		if members := r.teams[identity.FoldDeviceName(strings.TrimPrefix(name, client.AddressTeamPrefix))]; len(members) > 0 {
			return r.resolveTeam(sender, members)
		}
		contact, err = r.findPhone(address)
		if err != nil {
			return "", nil, err
		}
	}
	if contact.IsRevoked {
		return "", nil, fmt.Errorf("%w: %q (%s)", message.ErrRecipientRevoked, address, contact.ID)
	}
	return "", []Contact{contact}, nil
}

func (r *Roster) resolveTeam(sender Contact, members []mesh.NodeID) (team string, contacts []Contact, err error) {
	team, cause := r.byID[members[0]].Team, ErrUnknownRecipient
	for _, id := range members {
		if member := r.byID[id]; member.IsRevoked {
			cause = message.ErrRecipientRevoked
		} else if id != sender.ID || r.hasPhones(id) {
			contacts = append(contacts, member)
		}
	}
	if len(contacts) == 0 {
		return "", nil, fmt.Errorf("%w: team %s has no other member", cause, team)
	}
	return team, contacts, nil
}

// findPhone resolves PHONE@HANDHELD, or the callsign of a known phone. A handheld announces its phones
// only to its team and the command post, so elsewhere any PHONE is accepted.
func (r *Roster) findPhone(address string) (Contact, error) {
	callsign, handheldName, isQualified := strings.Cut(canonicalizeName(address), phoneSeparator)
	handheld, isHandheld := r.FindContact(handheldName)
	var matches []Contact
	var matchAddresses []string
	for _, phone := range r.Phones {
		if identity.FoldCallsign(phone.Phone) == identity.FoldCallsign(callsign) && (!isQualified || phone.ID == handheld.ID) {
			matches, matchAddresses = append(matches, phone), append(matchAddresses, phone.Phone+phoneSeparator+phone.Handheld)
		}
	}
	for _, phone := range r.correspondents.listPhones(callsign) {
		if other := r.GetPhone(phone.Handheld, phone.Callsign); !isQualified && !other.IsRevoked && !r.hasPhones(other.ID) {
			matchAddresses = append(matchAddresses, other.Phone+phoneSeparator+other.Handheld)
		}
	}
	switch {
	case len(matches) == 1 && len(matchAddresses) == 1:
		return matches[0], nil
	case len(matchAddresses) > 1:
		return Contact{}, fmt.Errorf("%w %q: several phones have that callsign; expected one of %q", ErrUnknownRecipient, address, matchAddresses)
	case isHandheld && r.hasPhones(handheld.ID):
		return Contact{}, fmt.Errorf("%w %q: %s has no phone with that callsign", ErrUnknownRecipient, address, handheld.Callsign)
	case isHandheld && callsign != "" && len(callsign) <= MaxPhoneCallsignBytes:
		return r.GetPhone(handheld.ID, canonicalizeName(callsign)), nil
	}
	return Contact{}, fmt.Errorf("%w %q: expected a callsign, a handheld ID, PHONE@HANDHELD, a team of the roster, %q or %q",
		ErrUnknownRecipient, address, client.AddressCommandPost, client.AddressAllHands)
}
