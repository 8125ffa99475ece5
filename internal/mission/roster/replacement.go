package roster

import (
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ReplacePhones returns those of phones whose handhelds have a replacement among recipients, with that replacement.
func (r *Roster) ReplacePhones(phones []message.Phone, recipients []mesh.NodeID) (replaced []message.Phone) {
	for _, phone := range phones {
		if replacement, isFound := r.FindReplacement(phone.Handheld); isFound && slices.Contains(recipients, replacement) {
			replaced = append(replaced, message.Phone{Handheld: replacement, Callsign: phone.Callsign})
		}
	}
	return replaced
}

// FindReplacement returns the handheld that now has the callsign of the revoked one.
func (r *Roster) FindReplacement(revoked mesh.NodeID) (mesh.NodeID, bool) {
	contact, isFound := r.FindContact(r.GetContact(revoked).Callsign)
	return contact.ID, isFound && contact.ID != revoked && !contact.IsRevoked
}

// ListReplacements returns the handhelds that now have the callsigns of the revoked ones among ids, ascending.
func (r *Roster) ListReplacements(ids []mesh.NodeID) (replacements []mesh.NodeID) {
	for _, id := range ids {
		if replacement, isFound := r.FindReplacement(id); isFound && r.byID[id].IsRevoked {
			replacements = append(replacements, replacement)
		}
	}
	slices.Sort(replacements)
	return slices.Compact(replacements)
}

// ListSuccessors returns the handhelds, revoked or not, that share their callsign with another.
func (r *Roster) ListSuccessors() (ids []mesh.NodeID) {
	byCallsign := map[string][]mesh.NodeID{}
	for id, contact := range r.byID {
		callsign := identity.FoldDeviceName(contact.Callsign)
		byCallsign[callsign] = append(byCallsign[callsign], id)
	}
	for _, sharing := range byCallsign {
		if len(sharing) > 1 {
			ids = append(ids, sharing...)
		}
	}
	return ids
}

// IsPredecessor reports whether earlier is revoked, and later was enrolled after it under its callsign.
func (r *Roster) IsPredecessor(earlier, later mesh.NodeID) bool {
	first, second := r.byID[earlier], r.byID[later]
	return first.IsRevoked && second.ID > first.ID && identity.FoldDeviceName(first.Callsign) == identity.FoldDeviceName(second.Callsign)
}

// ResolveAddress returns the address that a person has on the replacement of a revoked handheld. Any other address stays as it is.
func (r *Roster) ResolveAddress(address string) string {
	start := strings.LastIndex(address, PhoneSeparator) + 1
	if id, err := mesh.ParseNodeID(address[start:]); err == nil && r.byID[id].IsRevoked && !strings.HasPrefix(address, client.AddressTeamPrefix) {
		if replacement, isFound := r.FindReplacement(id); isFound {
			return address[:start] + replacement.String()
		}
	}
	return address
}
