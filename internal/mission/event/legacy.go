package event

import (
	"encoding/json"
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// legacyFields are the fields with which the releases before the mission log ordered and addressed their messages.
type legacyFields struct {
	RepeatOf   string   `json:"repeat_of"`
	ActionID   string   `json:"action_id"`
	After      []string `json:"after"`
	IsTeamOnly bool     `json:"team_only"`
	IsForPosts bool     `json:"for_posts"`
}

// DescribeLegacy is Describe for a delivery that an earlier release has sent, and that therefore carries no event.
// It returns the whole event as witness, the recipient, can attest it.
func DescribeLegacy(contacts *roster.Roster, witness roster.Contact, delivery message.Delivery) (e Event, body []byte, isEvent bool) {
	e, body, isEvent = Describe(delivery.Content)
	if !isEvent || e.Kind == KindPosition {
		return e, nil, false
	}
	var fields legacyFields
	if e.Kind != KindMessage {
		_ = json.Unmarshal(delivery.Body, &fields) // an invalid field counts as absent
	}
	e.ID, e.SentAt, e.Witness, e.Team = delivery.ID, delivery.SentAt, witness.ID, contacts.GetContact(delivery.ID.Sender.ID).Team
	switch original, err := message.ParseID(fields.RepeatOf + fields.ActionID); {
	case err != nil:
	case e.Kind == KindAction && contacts.GetContact(e.GetAuthor()).IsCommandPost, e.GetTopic() == GetMaydayTopic(e.GetAddress()) && original.Sender.ID == e.GetAuthor():
		e.ID = original
	}
	if e.Kind == KindMayday || e.Kind == KindCancellation {
		e.Names = ParseIDs(fields.After...)
	}
	if e.Kind == KindCancellation {
		e.Names = append(e.Names, e.ID)
	}
	if e.Clock == 0 && !e.IsDecision() {
		e.Clock = uint64(max(0, e.SentAt.UnixMilli()))
	}
	e.Scopes = listLegacyScopes(witness, delivery.Content, &e, fields)
	return e, body, true
}

// listLegacyScopes infers the groups, which an envelope does not name. It includes the command posts only if the message
// shows that it went to them.
func listLegacyScopes(witness roster.Contact, content message.Content, e *Event, fields legacyFields) []Scope {
	if content.Channel == message.AllHands {
		return []Scope{All}
	}
	scopes := []Scope{NewPersonScope(e.GetAuthor(), e.Phone)}
	for _, phone := range content.RecipientPhones {
		scopes = append(scopes, NewPersonScope(phone.Handheld, phone.Callsign))
	}
	isNamed := slices.ContainsFunc(content.RecipientPhones, func(phone message.Phone) bool { return phone.Handheld == witness.ID })
	isTeamText := e.Kind == KindMessage && (!witness.IsCommandPost || content.Channel != "" && NewTeamScope(content.Channel) == NewTeamScope(witness.Team))
	if fields.IsForPosts || e.IsDecision() || !isNamed && !fields.IsTeamOnly && !isTeamText {
		scopes = append(scopes, Posts)
	}
	if content.Channel != "" {
		scopes = append(scopes, NewTeamScope(content.Channel))
	}
	if !isNamed && (!witness.IsCommandPost || !slices.Contains(scopes, Posts)) {
		scopes = append(scopes, NewHandheldScope(witness.ID))
	}
	return NormalizeScopes(scopes)
}
