package roster

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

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
// A team or all hands includes the sender's handheld only if that has paired phones. The sender's own team may lack
// other members, unless the message then has no other recipient; with that error, the request still has its Channel.
func (r *Roster) AddressMessage(sender Contact, addresses []string) (message.Request, error) {
	request := message.Request{Content: message.Content{SenderPhone: sender.Phone}, Address: digestAddresses(addresses)}
	if len(addresses) == 0 {
		return request, fmt.Errorf("%w: the message has no recipient", message.ErrInvalidRequest)
	}
	var teams []string
	var phones []message.Phone
	var emptyTeamErr error
	isAllHands := false
	for _, address := range addresses {
		if identity.FoldCallsign(address) == client.AddressAllHands {
			isAllHands = true
			continue
		}
		team, contacts, err := r.resolveAddress(sender, address)
		isOwnTeam := identity.FoldCallsign(address) == client.AddressOwnTeam || team != "" && identity.FoldCallsign(team) == identity.FoldCallsign(sender.Team)
		if err != nil && isOwnTeam { // a rescuer who is alone must still reach the other addresses
			emptyTeamErr = err
		} else if err != nil {
			return request, err
		}
		if team != "" && !slices.Contains(teams, team) {
			teams = append(teams, team)
		}
		isGroup := team != "" || identity.FoldCallsign(address) == client.AddressCommandPost
		if team != "" {
			request.Groups = append(request.Groups, client.AddressTeamPrefix+team)
		} else if isGroup {
			request.Groups = append(request.Groups, client.AddressCommandPost)
		}
		for _, contact := range contacts {
			if isGroup {
				request.Recipients = append(request.Recipients, contact.ID)
			} else if phone := (message.Phone{Handheld: contact.ID, Callsign: contact.Phone}); !slices.Contains(phones, phone) {
				phones = append(phones, phone)
			}
		}
	}
	if len(teams) == 1 {
		request.Channel = teams[0]
	}
	if emptyTeamErr != nil && !isAllHands && len(phones) == 0 && !slices.ContainsFunc(request.Recipients, func(id mesh.NodeID) bool { return id != sender.ID }) {
		return request, emptyTeamErr
	}
	for _, phone := range phones {
		if phone.Callsign != "" && (isAllHands || slices.Contains(request.Recipients, phone.Handheld)) {
			request.NamedPhones = append(request.NamedPhones, phone)
		}
	}
	if isAllHands {
		request.Channel, request.Recipients, request.IncludesSender = message.AllHands, nil, r.HasPhones(sender.ID)
		return request, nil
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
	members := r.teams[identity.FoldDeviceName(strings.TrimPrefix(name, client.AddressTeamPrefix))]
	if meanings := r.listMeanings(sender, name); len(meanings) > 1 {
		return "", nil, fmt.Errorf("%w %q: the name is ambiguous; expected one of %q", ErrUnknownRecipient, address, meanings)
	}
	if !isFound {
		contact, err = r.findPhone(sender, address)
		if len(members) > 0 && (err != nil || r.hasEnrolledMember(members)) {
			return r.resolveTeam(sender, members)
		}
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
		} else if id != sender.ID || r.HasPhones(id) {
			contacts = append(contacts, member)
		}
	}
	if len(contacts) == 0 {
		return team, nil, fmt.Errorf("%w: team %s has no other member", cause, team)
	}
	return team, contacts, nil
}

func (r *Roster) hasEnrolledMember(members []mesh.NodeID) bool {
	return slices.ContainsFunc(members, func(id mesh.NodeID) bool { return !r.byID[id].IsRevoked })
}

// listMeanings returns a distinct address for the handheld or else the team that has the normalized name, and for
// each known phone that has it. An ID always means its handheld. Phones that are not announced need
// PHONE@HANDHELD anyway, so they do not make the name of a handheld or team ambiguous.
func (r *Roster) listMeanings(sender Contact, name string) (addresses []string) {
	handheld, isHandheld := r.FindContact(name)
	if isHandheld {
		addresses = append(addresses, handheld.ID.String())
	}
	if isHandheld && name == handheld.ID.String() {
		return addresses
	}
	if members := r.teams[identity.FoldDeviceName(name)]; !isHandheld && r.hasEnrolledMember(members) {
		addresses = append(addresses, client.AddressTeamPrefix+r.byID[members[0]].Team)
	}
	announced := r.listAnnouncedPhones(name)
	if len(announced) == 0 && len(addresses) > 0 {
		return addresses
	}
	for _, phone := range announced {
		addresses = append(addresses, phone.Phone+PhoneSeparator+phone.Handheld)
	}
	// A handheld announces its phones only to its team and the command posts. A list from before a move is outdated.
	for _, written := range r.correspondents.listPhones(name) {
		phone := r.GetPhone(written.Handheld, written.Callsign)
		isAnnounced := r.HasPhones(phone.ID) && (sender.ID == 0 || slices.Contains(r.GetAudience(phone.ID), sender.ID))
		if address := phone.Phone + PhoneSeparator + phone.Handheld; !phone.IsRevoked && !isAnnounced && phone.ID != sender.ID && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (r *Roster) listAnnouncedPhones(callsign string) (phones []Contact) {
	name := identity.FoldCallsign(callsign)
	for _, phone := range r.Phones {
		if identity.FoldCallsign(phone.Phone) == name {
			phones = append(phones, phone)
		}
	}
	return phones
}

// findPhone resolves PHONE@HANDHELD, or the callsign of an announced phone. Only the sender's own list of phones is
// surely current, so any PHONE of another handheld is accepted. That handheld answers if it is not paired.
func (r *Roster) findPhone(sender Contact, address string) (Contact, error) {
	callsign, handheldName, isQualified := strings.Cut(CanonicalizeName(address), PhoneSeparator)
	handheld, isHandheld := r.FindContact(handheldName)
	for _, phone := range r.listAnnouncedPhones(callsign) {
		if !isQualified || phone.ID == handheld.ID {
			return phone, nil
		}
	}
	switch {
	case isHandheld && handheld.ID == sender.ID:
		return Contact{}, fmt.Errorf("%w %q: %s has no phone with that callsign", ErrUnknownRecipient, address, handheld.Callsign)
	case isHandheld && callsign != "" && len(callsign) <= MaxPhoneCallsignBytes:
		return r.GetPhone(handheld.ID, CanonicalizeName(callsign)), nil
	}
	return Contact{}, fmt.Errorf("%w %q: expected a callsign, a handheld ID, PHONE@HANDHELD, a team of the roster, %q or %q",
		ErrUnknownRecipient, address, client.AddressCommandPost, client.AddressAllHands)
}

// FindSimilarName returns the address of a group, a handheld or a known phone that differs from callsign
// only in letter case, spaces and punctuation, or "".
func (r *Roster) FindSimilarName(callsign string) string {
	reduceName := func(name string) string {
		return strings.Join(strings.FieldsFunc(identity.FoldCallsign(name), func(letter rune) bool { return unicode.In(letter, unicode.Z, unicode.P, unicode.Cf) }), "")
	}
	reduced := reduceName(callsign)
	for _, phone := range r.Phones {
		if reduceName(phone.Phone) == reduced {
			return phone.Phone + PhoneSeparator + phone.Handheld
		}
	}
	names := []string{client.AddressAllHands, "all hands", client.AddressOwnTeam, client.AddressCommandPost}
	for id, contact := range r.byID {
		names = append(names, id.String(), contact.Callsign, contact.Team)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return name != "" && reduceName(name) == reduced }); index >= 0 {
		return names[index]
	}
	return ""
}
