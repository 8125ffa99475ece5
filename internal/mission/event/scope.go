package event

import (
	"cmp"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ScopeKind says how a Scope selects persons.
type ScopeKind byte

// The kinds of scopes. A handheld's replacement is in the scopes of that handheld and of its persons.
const (
	ScopeAll ScopeKind = iota + 1
	ScopePosts
	ScopeTeam
	ScopeHandheld // all of its persons
	ScopePerson
)

// Scope is a group of persons. Its members follow the roster.
type Scope struct {
	Kind     ScopeKind
	Handheld mesh.NodeID
	Name     string // the folded name of a team, or the callsign of a phone
}

// The scopes that have no parameter.
var (
	All   = Scope{Kind: ScopeAll}
	Posts = Scope{Kind: ScopePosts}
)

// NewTeamScope returns the scope of the team name.
func NewTeamScope(name string) Scope {
	return Scope{Kind: ScopeTeam, Name: identity.FoldCallsign(name)}
}

// NewHandheldScope returns the scope of all persons of the handheld id.
func NewHandheldScope(id mesh.NodeID) Scope { return Scope{Kind: ScopeHandheld, Handheld: id} }

// NewPersonScope returns the scope of a phone of the handheld id, or of its owner if phone is empty.
func NewPersonScope(id mesh.NodeID, phone string) Scope { return Scope{ScopePerson, id, phone} }

// ParseScope returns the scope of a client.Response.AssigneeAddress, or of one of message.Request.Groups.
func ParseScope(address string) Scope {
	if address == client.AddressCommandPost {
		return Posts
	}
	if team, isTeam := strings.CutPrefix(address, client.AddressTeamPrefix); isTeam {
		return NewTeamScope(team)
	}
	separator := strings.LastIndex(address, roster.PhoneSeparator)
	id, _ := mesh.ParseNodeID(address[separator+1:]) // an invalid address gives a scope without members
	return NewPersonScope(id, address[:max(0, separator)])
}

// ToHandhelds widens the scope of a person to its handheld. Replication knows only handhelds.
func (s Scope) ToHandhelds() Scope {
	if s.Kind == ScopePerson {
		return NewHandheldScope(s.Handheld)
	}
	return s
}

// NormalizeScopes returns scopes in ascending order and without duplicates, or All alone. It may modify scopes.
func NormalizeScopes(scopes []Scope) []Scope {
	if slices.Contains(scopes, All) {
		return []Scope{All}
	}
	slices.SortFunc(scopes, func(a, b Scope) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Handheld, b.Handheld), cmp.Compare(a.Name, b.Name))
	})
	return slices.Compact(scopes)
}

// IncludesPosts reports whether every command post, also a later one, is in scopes.
func IncludesPosts(scopes []Scope) bool {
	return slices.Contains(scopes, All) || slices.Contains(scopes, Posts)
}

// AppendScopes appends the binary form of scopes.
func AppendScopes(buffer wire.Buffer, scopes []Scope) wire.Buffer {
	buffer = buffer.Size(len(scopes))
	for _, scope := range scopes {
		buffer = buffer.Byte(byte(scope.Kind)).Node(scope.Handheld).Text(scope.Name)
	}
	return buffer
}

// ReadScopes is the inverse of AppendScopes.
func ReadScopes(reader *wire.Reader) (scopes []Scope) {
	for count := reader.Count(reader.GetRemainingBytes()); len(scopes) < count && reader.Err() == nil; {
		scopes = append(scopes, Scope{ScopeKind(reader.Byte()), reader.Node(), reader.Text()})
	}
	return scopes
}

// Membership holds the scopes that one handheld is in.
type Membership struct {
	Present []Scope
	// Past is Present and the handheld's former teams. It may still have the status events of those.
	Past []Scope
}

// NewMembership returns the membership of the handheld id, which is empty if that is revoked. revokedIDs is contacts.ListRevoked().
func NewMembership(contacts *roster.Roster, revokedIDs []mesh.NodeID, id mesh.NodeID) Membership {
	if contacts.GetContact(id).IsRevoked {
		return Membership{}
	}
	return NewLastMembership(contacts, revokedIDs, id)
}

// NewLastMembership is NewMembership, but gives a revoked handheld the membership that it had before.
func NewLastMembership(contacts *roster.Roster, revokedIDs []mesh.NodeID, id mesh.NodeID) (m Membership) {
	contact := contacts.GetContact(id)
	if !id.IsHandheld() {
		return m
	}
	m.Present = []Scope{NewHandheldScope(id)}
	if !id.IsCamera() {
		m.Present = append(m.Present, All)
	}
	if contact.IsCommandPost {
		m.Present = append(m.Present, Posts)
	}
	if contact.Team != "" {
		m.Present = append(m.Present, NewTeamScope(contact.Team))
	}
	for _, revoked := range revokedIDs {
		if replacement, isFound := contacts.FindReplacement(revoked); isFound && replacement == id || contact.IsRevoked && contacts.IsPredecessor(revoked, id) {
			m.Present = append(m.Present, NewHandheldScope(revoked))
		}
	}
	m.Past = slices.Clone(m.Present)
	for _, team := range contacts.ListTeams(id) {
		if scope := NewTeamScope(team); team != "" && !slices.Contains(m.Past, scope) {
			m.Past = append(m.Past, scope)
		}
	}
	return m
}

// HasLeft reports whether the handheld is known to be no longer in the team at address.
func (m Membership) HasLeft(address string) bool {
	scope := ParseScope(address)
	return Intersects(m.Past, scope) && !Intersects(m.Present, scope)
}

// Intersects reports whether one of scopes, widened to handhelds, is among memberships.
func Intersects(memberships []Scope, scopes ...Scope) bool {
	return slices.ContainsFunc(scopes, func(scope Scope) bool { return slices.Contains(memberships, scope.ToHandhelds()) })
}

// ListMembers returns the handhelds of scope that are not revoked.
func ListMembers(contacts *roster.Roster, scope Scope) (members []mesh.NodeID) {
	if scope.Kind == ScopeHandheld || scope.Kind == ScopePerson {
		if contacts.GetContact(scope.Handheld).IsRevoked {
			return contacts.ListReplacements([]mesh.NodeID{scope.Handheld})
		}
		return []mesh.NodeID{scope.Handheld}
	}
	if scope.Kind == ScopeTeam {
		return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(contacts.ListFormerMembers(scope.Name)))), func(id mesh.NodeID) bool {
			contact := contacts.GetContact(id)
			return contact.IsRevoked || NewTeamScope(contact.Team) != scope
		})
	}
	for _, contact := range contacts.Contacts {
		if scope == All || scope == Posts && contact.IsCommandPost {
			members = append(members, contact.ID)
		}
	}
	return members
}

// IsUnaddressed reports whether the sender of request has chosen no addressees.
func IsUnaddressed(request message.Request) bool {
	_, copyErr := message.ParseID(request.Address)
	return (request.Address == "" || copyErr == nil) && request.Channel == "" && request.RecipientPhones == nil
}

// ListRequestScopes returns the scopes of a message of sender: the author, the groups, the persons that it names,
// and any other recipient. A report or a marker that has no address goes to the command posts and the sender's team,
// also while either has no member.
func ListRequestScopes(contacts *roster.Roster, sender mesh.NodeID, request message.Request, e *Event) []Scope {
	if request.Channel == message.AllHands || slices.Contains(request.Groups, client.AddressAllHands) {
		return []Scope{All}
	}
	scopes := []Scope{NewPersonScope(sender, e.Phone)}
	for _, group := range request.Groups {
		scopes = append(scopes, ParseScope(group))
	}
	if IsUnaddressed(request) && slices.Contains([]Kind{KindSighting, KindWithdrawal, KindMarker, KindGround, KindPosition}, e.Kind) {
		scopes = append(scopes, Posts, NewHandheldScope(sender))
		if e.Team != "" {
			scopes = append(scopes, NewTeamScope(e.Team))
		}
	}
	for _, phone := range request.RecipientPhones {
		scopes = append(scopes, NewPersonScope(phone.Handheld, phone.Callsign))
	}
	groups := slices.Clone(scopes[1:])
	for _, recipient := range request.Recipients {
		if !Intersects(NewMembership(contacts, nil, recipient).Present, groups...) {
			scopes = append(scopes, NewHandheldScope(recipient))
		}
	}
	return NormalizeScopes(scopes)
}
