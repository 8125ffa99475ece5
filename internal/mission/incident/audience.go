package incident

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// Audience says who may see an incident. Maydays and sightings with different audiences never share one.
type Audience struct {
	// Readers lists the phones of this handheld that may see the incident, with "" for the owner. Nil means all.
	Readers []string `json:"readers,omitempty"`
	// IsPrivate is set if the messages did not go to the command posts as a group. A catch-up then gives
	// the incident only to Addressees.
	IsPrivate  bool        `json:"private,omitempty"`
	Addressees []Addressee `json:"addressees,omitempty"`
}

// Addressee is a person of a command post who has sent a private message, or was named by it.
type Addressee struct {
	Handheld mesh.NodeID `json:"handheld"`
	Phone    string      `json:"phone,omitempty"`
}

func hasReader(readers []string, phone string) bool {
	return readers == nil || slices.ContainsFunc(readers, func(reader string) bool { return identity.FoldCallsign(reader) == identity.FoldCallsign(phone) })
}

func isSameSet[T comparable](first, second []T) bool {
	return len(getUnion(first, second)) == len(first) && len(getUnion(second, first)) == len(second)
}

func (a Audience) hasAudience(other Audience) bool {
	return a.IsPrivate == other.IsPrivate && isSameSet(a.Readers, other.Readers) && isSameSet(a.Addressees, other.Addressees)
}

// mergeAudiences returns everybody who is in first or second.
func mergeAudiences(first, second Audience) (merged Audience) {
	if first.Readers != nil && second.Readers != nil {
		merged.Readers = getUnion(first.Readers, second.Readers)
	}
	if first.IsPrivate && second.IsPrivate {
		merged.IsPrivate, merged.Addressees = true, getUnion(first.Addressees, second.Addressees)
	}
	return merged
}

// newPrivateAudience returns the audience of a message of sender that only readers may see on this handheld.
func (t *transaction) newPrivateAudience(sender mesh.NodeID, content message.Content, readers []string) Audience {
	audience := Audience{Readers: readers, IsPrivate: true}
	for _, person := range append(slices.Clip(content.RecipientPhones), message.Phone{Handheld: sender, Callsign: content.SenderPhone}) {
		if t.roster.GetContact(person.Handheld).IsCommandPost {
			audience.Addressees = getUnion(audience.Addressees, []Addressee{{person.Handheld, person.Callsign}})
		}
	}
	return audience
}

// isTeamText reports whether content is a text for the team of post, which is then no message to the command posts.
func isTeamText(content message.Content, post roster.Contact) bool {
	isText := !slices.Contains([]string{client.ContentTypeMayday, client.ContentTypeSurvivor, client.ContentTypeMarker}, content.ContentType)
	return isText && post.Team != "" && identity.FoldCallsign(content.Channel) == identity.FoldCallsign(post.Team)
}

func (t *transaction) getReceivedAudience(delivery message.Delivery) Audience {
	isTeamOnly := service.IsTeamOnly(delivery.Content) || !t.self.IsCommandPost && service.MayLackTeamOnly(delivery.Content)
	switch readers := t.log.handheld.ListAddressees(delivery); {
	case service.IsForPosts(delivery.Content):
		return Audience{Readers: readers}
	case readers != nil || isTeamOnly:
		return t.newPrivateAudience(delivery.ID.Sender.ID, delivery.Content, readers)
	}
	return Audience{IsPrivate: t.self.IsCommandPost && isTeamText(delivery.Content, t.self)} // its sender answers a catch-up
}

func (t *transaction) getSentAudience(sent message.Status) Audience {
	if sent.Channel == message.AllHands {
		return Audience{}
	}
	readers := []string{sent.SenderPhone}
	if slices.Contains(sent.Recipients, t.self.ID) {
		readers = mergeAudiences(Audience{Readers: readers}, Audience{Readers: t.log.handheld.ListAddressees(message.Delivery{Content: sent.Content})}).Readers
	} else if sent.ContentType == client.ContentTypeSurvivor && (t.self.ID.IsCamera() || sent.Channel != "" && sent.Channel == t.self.Team) {
		readers = nil
	}
	// The default audience of a report or a marker includes the command posts, also while the mission has none.
	isMapContent := sent.ContentType == client.ContentTypeSurvivor || sent.ContentType == client.ContentTypeMarker
	if isMapContent && readers == nil && sent.Channel == "" && !service.IsTeamOnly(sent.Content) {
		return Audience{}
	}
	audience := t.newPrivateAudience(t.self.ID, sent.Content, readers)
	for _, recipient := range sent.Recipients {
		contact := t.roster.GetContact(recipient)
		switch {
		case !contact.IsCommandPost || slices.ContainsFunc(sent.RecipientPhones, func(phone message.Phone) bool { return phone.Handheld == recipient }):
		case isTeamText(sent.Content, contact):
			audience.Addressees = getUnion(audience.Addressees, []Addressee{{Handheld: recipient}})
		default:
			return Audience{Readers: readers}
		}
	}
	return audience
}

// isHeldBy reports whether post is the addressee's handheld, or has replaced it.
func (a Addressee) isHeldBy(roster *roster.Roster, post mesh.NodeID) bool {
	return a.Handheld == post || slices.Contains(roster.ListReplacements([]mesh.NodeID{a.Handheld}), post)
}

// admitsPost reports whether a catch-up may give the incident to post.
func (a Audience) admitsPost(roster *roster.Roster, post mesh.NodeID) bool {
	return !a.IsPrivate || slices.ContainsFunc(a.Addressees, func(person Addressee) bool { return person.isHeldBy(roster, post) })
}

// importAudience converts the audience of another handheld's record. It returns false if this handheld is not in it.
func (t *transaction) importAudience(source Audience) (audience Audience, isAdmitted bool) {
	audience.IsPrivate = source.IsPrivate
	for _, person := range source.Addressees {
		if person.isHeldBy(t.roster, t.self.ID) {
			person.Handheld = t.self.ID
			// The owner does not stand in for a phone that is not yet paired with the new disk.
			paired := t.log.handheld.ListAddressees(message.Delivery{Content: message.Content{RecipientPhones: []message.Phone{{Handheld: t.self.ID, Callsign: person.Phone}}}})
			audience.Readers = getUnion(audience.Readers, []string{cmp.Or(getLast(paired), person.Phone)})
		}
		audience.Addressees = append(audience.Addressees, person)
	}
	return audience, !source.IsPrivate || audience.Readers != nil
}
