// Package roster names the handhelds, phones and teams of a mission, and resolves addresses. It does no I/O.
package roster

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// PhoneSeparator stands between a phone's callsign and its handheld in an address.
const PhoneSeparator = "@"

// MaxPhoneCallsignBytes bounds the callsign of a phone.
const MaxPhoneCallsignBytes = 32

// Contact is one handheld of the mission, or a phone that is paired with one.
type Contact struct {
	ID            mesh.NodeID
	Callsign      string // of the phone, for a phone
	Team          string // may be empty
	IsCommandPost bool
	IsRevoked     bool
	Phone         string // the phone's callsign; empty for the handheld itself
	Handheld      string // the callsign of a phone's handheld
}

// Address returns the unique address of the contact, such as "h3" or "Maria@h3".
func (c Contact) Address() string {
	if c.Phone == "" {
		return c.ID.String()
	}
	return c.Phone + PhoneSeparator + c.ID.String()
}

// Roster is an immutable index of a mission's handhelds, and of the phones that this process knows of.
// Names match in any letter case, spacing and Unicode form.
type Roster struct {
	Origin   geo.Origin
	Contacts []Contact // the handhelds that are not revoked
	Phones   []Contact

	byID         map[mesh.NodeID]Contact
	cameras      map[mesh.NodeID]Contact // they have names, but cannot be addressed
	byCallsign   map[string]mesh.NodeID
	teams        map[string][]mesh.NodeID // with revoked members
	commandPosts []mesh.NodeID
	revoked      []mesh.NodeID            // ascending
	teamHistory  map[mesh.NodeID][]string // see identity.Membership.ListTeamHistory
	movedByTeam  map[string][]mesh.NodeID // the inverse of teamHistory, by folded name

	correspondents *CorrespondentTable // shared with the other rosters of the process; may be nil
}

// New indexes handhelds.
func New(origin geo.Origin, handhelds []Contact) *Roster {
	r := &Roster{Origin: origin, byID: map[mesh.NodeID]Contact{}, byCallsign: map[string]mesh.NodeID{}, teams: map[string][]mesh.NodeID{}}
	r.cameras = map[mesh.NodeID]Contact{}
	for _, contact := range handhelds {
		if contact.ID.IsCamera() {
			r.cameras[contact.ID] = contact
			continue
		}
		r.byID[contact.ID] = contact
		if callsign := identity.FoldCallsign(contact.Callsign); !contact.IsRevoked || r.byCallsign[callsign] == 0 {
			r.byCallsign[callsign] = contact.ID // a replacement device may have a revoked one's callsign
		}
		if team := identity.FoldCallsign(contact.Team); team != "" {
			r.teams[team] = append(r.teams[team], contact.ID)
		}
		if contact.IsRevoked {
			r.revoked = append(r.revoked, contact.ID)
			continue
		}
		r.Contacts = append(r.Contacts, contact)
		if contact.IsCommandPost {
			r.commandPosts = append(r.commandPosts, contact.ID)
		}
	}
	slices.Sort(r.revoked)
	r.revoked = slices.Clip(slices.Compact(r.revoked))
	return r
}

// WithTeamHistory returns a roster of the same handhelds with the result of identity.Membership.ListTeamHistory.
func (r *Roster) WithTeamHistory(history map[mesh.NodeID][]string) *Roster {
	updated := *r
	updated.teamHistory, updated.movedByTeam = history, map[string][]mesh.NodeID{}
	for moved, teams := range history {
		for _, team := range teams {
			if _, isKnown := r.byID[moved]; isKnown && team != "" {
				team = identity.FoldCallsign(team)
				updated.movedByTeam[team] = append(updated.movedByTeam[team], moved)
			}
		}
	}
	return &updated
}

// WithPhones returns a roster of the same handhelds with phones.
func (r *Roster) WithPhones(phones []message.Phone, correspondents *CorrespondentTable) *Roster {
	updated := *r
	updated.Phones, updated.correspondents = nil, correspondents
	for _, phone := range phones {
		if contact := r.GetPhone(phone.Handheld, phone.Callsign); !contact.IsRevoked {
			updated.Phones = append(updated.Phones, contact)
		}
	}
	return &updated
}

// CanonicalizeName returns name in the form in which it is stored and shown.
func CanonicalizeName(name string) string {
	return strings.Join(strings.Fields(norm.NFC.String(name)), " ")
}

// GetContact returns the contact of id. A handheld that is not in the roster has
// its ID as its callsign.
func (r *Roster) GetContact(id mesh.NodeID) Contact {
	if contact, ok := r.byID[id]; ok {
		return contact
	}
	return cmp.Or(r.cameras[id], Contact{ID: id, Callsign: id.String()})
}

// GetPhone returns the contact of a phone of the handheld id, or that of the handheld if callsign is empty.
func (r *Roster) GetPhone(id mesh.NodeID, callsign string) Contact {
	contact := r.GetContact(id)
	if callsign != "" {
		contact.Handheld, contact.Callsign, contact.Phone = contact.Callsign, callsign, callsign
	}
	return contact
}

// GetSender returns the handheld or phone that wrote delivery.
func (r *Roster) GetSender(delivery message.Delivery) Contact {
	return r.GetPhone(delivery.ID.Sender.ID, delivery.SenderPhone)
}

// FindContact returns the handheld that has name as its ID or callsign. It may be revoked.
func (r *Roster) FindContact(name string) (Contact, bool) {
	name = identity.FoldCallsign(name)
	id, isCallsign := r.byCallsign[name] // a callsign spells only its own ID, or that of the device that it replaces
	if visible, isFound := r.byCallsign[identity.FoldDeviceName(name)]; isFound && (!isCallsign || r.byID[id].IsRevoked) {
		id, isCallsign = visible, true
	}
	if !isCallsign {
		id, _ = mesh.ParseNodeID(name)
	}
	contact, isFound := r.byID[id]
	return contact, isFound
}

func (r *Roster) HasPhones(id mesh.NodeID) bool {
	return slices.ContainsFunc(r.Phones, func(phone Contact) bool { return phone.ID == id })
}

// GetAudience returns the handhelds that get the survivor reports, markers and position of id: id
// itself, the command post and its team, in that order.
func (r *Roster) GetAudience(id mesh.NodeID) []mesh.NodeID {
	audience := []mesh.NodeID{id}
	for _, member := range slices.Concat(r.commandPosts, r.teams[identity.FoldCallsign(r.GetContact(id).Team)]) {
		if !slices.Contains(audience, member) && !r.byID[member].IsRevoked {
			audience = append(audience, member)
		}
	}
	return audience
}
