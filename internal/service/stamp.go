package service

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// maydayPrefix is followed by User.Phone. The value is a maydayOrder.
	maydayPrefix = "service/mayday/"
	// maxIncarnationCount bounds client.Mayday.After.
	maxIncarnationCount = 8
)

// stampedFields lists, by content type, the JSON fields that only the sending handheld may set.
var stampedFields = map[string][]string{
	client.ContentTypeMayday:   {"after", "sender_start", "last_report_id", "repeat_of", "team_only", "for_posts"},
	client.ContentTypeSurvivor: {"repeat_of", "team_only", "for_posts"},
	client.ContentTypeMarker:   {"version", "team_only", "for_posts"},
}

// History is what the incident log knows of earlier messages. Its methods do not wait for the loop.
type History interface {
	GetMarkerVersion(uid string) int64
	ListMaydayIDs(address string) []string // of the maydays that are not cancelled
	// ListOpenMaydayIDs returns the open maydays of address. That includes the sent messages up to appliedSequence.
	ListOpenMaydayIDs(address string) (ids []string, appliedSequence uint64)
	// HasAppliedEarlierRuns reports whether ListOpenMaydayIDs includes the messages that were sent before this run.
	HasAppliedEarlierRuns() bool
}

// Stamper adds the fields that order maydays and marker edits, whatever the clocks and the order of arrival.
// It lasts for one run of a handheld.
type Stamper struct {
	History History // may be nil
	// MaydayIDs holds, by User.Phone, the latest mayday or cancellation of each incarnation, oldest first.
	MaydayIDs map[string][]string

	currentSenders map[string]mesh.Peer // by User.Phone, once that person has sent a mayday in this run
	lastVersion    int64
}

// StampBody returns the body of a new request of sender, whose latest position report is report.
func (s *Stamper) StampBody(request message.Request, roster *roster.Roster, sender roster.Contact, report PositionReport, now time.Time) []byte {
	content, fields := request.Content, map[string]any{}
	if isAddressedToTeams(roster, request) {
		fields["team_only"] = true
	}
	if isAddressedToPostsAndPersons(roster, request) {
		fields["for_posts"] = true
	}
	var mayday client.Mayday
	var marker client.Marker
	switch {
	case content.ContentType == client.ContentTypeMayday && json.Unmarshal(content.Body, &mayday) == nil:
		ids := s.MaydayIDs[sender.Phone]
		if s.History != nil {
			ids = append(s.History.ListMaydayIDs(sender.Address()), ids...)
		}
		if after := selectLatestIDs(ids, s.currentSenders[sender.Phone]); len(after) > 0 {
			fields["after"] = after
		}
		if report.Position != nil && mayday.Position != nil && !mayday.Cancel {
			fields["sender_start"] = report.Position
			if report.ReportID != "" {
				fields["last_report_id"] = report.ReportID
			}
		}
	case content.ContentType == client.ContentTypeMarker && json.Unmarshal(content.Body, &marker) == nil:
		s.lastVersion = max(s.lastVersion+1, now.UnixMilli())
		if s.History != nil {
			s.lastVersion = max(s.lastVersion, s.History.GetMarkerVersion(marker.UID)+1)
		}
		fields["version"] = s.lastVersion
	}
	return setFields(content.Body, stampedFields[content.ContentType], fields)
}

// listGroupMembers returns the recipients of request that it does not address by name.
func listGroupMembers(request message.Request) []mesh.NodeID {
	return slices.DeleteFunc(slices.Clone(request.Recipients), func(id mesh.NodeID) bool {
		return slices.ContainsFunc(request.RecipientPhones, func(phone message.Phone) bool { return phone.Handheld == id })
	})
}

// audienceFields are the stampedFields that describe the recipients of a message.
type audienceFields struct {
	IsTeamOnly bool `json:"team_only"`
	IsForPosts bool `json:"for_posts"`
}

func decodeAudienceFields(content message.Content) (fields audienceFields) {
	if content.Channel != message.AllHands && stampedFields[content.ContentType] != nil {
		_ = json.Unmarshal(content.Body, &fields) // an invalid field stays false
	}
	return fields
}

// IsForPosts reports whether a mayday, report or marker went to the command posts as a group, besides content.RecipientPhones.
func IsForPosts(content message.Content) bool { return decodeAudienceFields(content).IsForPosts }

// IsTeamOnly reports whether a mayday, report or marker went to teams, and to no command post other than those in
// content.RecipientPhones. Its envelope does not show that.
func IsTeamOnly(content message.Content) bool { return decodeAudienceFields(content).IsTeamOnly }

// MayLackTeamOnly reports whether the body of content leaves no room for the field that IsTeamOnly reads.
func MayLackTeamOnly(content message.Content) bool {
	return stampedFields[content.ContentType] != nil && len(content.Body)+len(`,"team_only":true`) > message.MaxBodyBytes
}

// RecordMayday is called with each new mayday or cancellation of phone.
func (s *Stamper) RecordMayday(phone string, id message.ID) {
	if s.currentSenders == nil {
		s.currentSenders = map[string]mesh.Peer{}
	}
	s.currentSenders[phone], s.MaydayIDs[phone] = id.Sender, selectLatestIDs(append(s.MaydayIDs[phone], id.String()), mesh.Peer{})
}

// selectLatestIDs keeps the last of ids for each of the last maxIncarnationCount senders other than excluded.
func selectLatestIDs(ids []string, excluded mesh.Peer) (latest []string) {
	senders := []mesh.Peer{excluded}
	for _, text := range slices.Backward(ids) {
		if id, err := message.ParseID(text); err == nil && !slices.Contains(senders, id.Sender) && len(latest) < maxIncarnationCount {
			senders, latest = append(senders, id.Sender), append(latest, text)
		}
	}
	slices.Reverse(latest)
	return latest
}

// decodeFields returns the fields of a JSON object without those in removed, whose names match in any letter case
// as they do for encoding/json. It returns nil for another body.
func decodeFields(body []byte, removed []string) (fields map[string]json.RawMessage, hasRemoved bool) {
	if len(removed) == 0 || json.Unmarshal(body, &fields) != nil {
		return nil, false
	}
	count := len(fields)
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool {
		return slices.ContainsFunc(removed, func(other string) bool { return strings.EqualFold(name, other) })
	})
	return fields, len(fields) < count
}

// setFields returns the JSON object body without the fields in removed, and with added, which are among them. It encodes
// no value again, because escapes could multiply its size. Another body is returned as it is.
func setFields(body []byte, removed []string, added map[string]any) []byte {
	fields, hasRemoved := decodeFields(body, removed)
	if fields == nil || !hasRemoved && len(added) == 0 {
		return body
	}
	var members [][]byte
	if trimmed := bytes.TrimSpace(body); !hasRemoved && len(fields) > 0 {
		members, fields = append(members, trimmed[1:len(trimmed)-1]), nil
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		members = append(members, fmt.Appendf(nil, "%s:%s", encodeRecord(name), fields[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(added)) {
		members = append(members, fmt.Appendf(nil, "%q:%s", name, encodeRecord(added[name])))
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(",")))
}

// hasSameClientFields reports whether two bodies differ at most in the fields that the handheld adds.
func hasSameClientFields(first, second message.Content) bool {
	firstFields, _ := decodeFields(first.Body, stampedFields[first.ContentType])
	secondFields, _ := decodeFields(second.Body, stampedFields[second.ContentType])
	return firstFields != nil && secondFields != nil && maps.EqualFunc(firstFields, secondFields, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
}

// BuildCopyBody returns the body of a copy of the message original, which an incident log counts as that message.
func BuildCopyBody(original message.Status) []byte {
	var marker client.Marker
	var response client.Response
	switch {
	case original.ContentType == client.ContentTypeResponse && json.Unmarshal(original.Body, &response) == nil && response.ActionID == "" && !response.IsUpdate:
		return setFields(original.Body, []string{"action_id"}, map[string]any{"action_id": getFirstID(original).String()})
	case original.ContentType == client.ContentTypeMayday || original.ContentType == client.ContentTypeSurvivor:
		return setFields(original.Body, []string{"repeat_of"}, map[string]any{"repeat_of": getFirstID(original).String()})
	case original.ContentType == client.ContentTypeMarker && json.Unmarshal(original.Body, &marker) == nil && marker.Version == 0:
		return setFields(original.Body, []string{"version"}, map[string]any{"version": original.SentAt.UnixMilli()})
	}
	return original.Body
}

// isCopy reports whether request repeats an earlier message, whose ID is then its Address.
func isCopy(request message.Request) bool {
	_, err := message.ParseID(request.Address)
	return err == nil
}

// getFirstID returns the ID of the message of which sent is a copy, or else its own.
func getFirstID(sent message.Status) message.ID {
	if id, err := message.ParseID(sent.Address); err == nil {
		return id
	}
	return sent.ID
}

// maydayOrder is the stored form of one person's Stamper.MaydayIDs.
type maydayOrder struct {
	IDs      []string `json:"ids"`
	ActiveID string   `json:"id,omitempty"` // only in format 3
}

func (o *Outbox) recoverMaydayOrder() {
	o.stamper.MaydayIDs = map[string][]string{}
	for record, err := range o.member.Store.Read(store.KeyRange{Prefix: maydayPrefix, IsResidentOnly: true}) {
		var order maydayOrder
		if err == nil && json.Unmarshal(record.Value, &order) == nil { // History replaces a lost record
			o.stamper.MaydayIDs[strings.TrimPrefix(record.Key, maydayPrefix)] = append(order.IDs, order.ActiveID)
		}
	}
}

// SetHistory makes new maydays and markers follow those in history.
func (o *Outbox) SetHistory(history History) {
	o.service.config.Loop.Post(func() { o.stamper.History = history })
}

// sendStamped sends a request whose content type has stampedFields. A retry gets the fields of the first request.
func (o *Outbox) sendStamped(request message.Request) (message.Status, error) {
	if isCopy(request) {
		if key, isAutomatic := strings.CutPrefix(request.IdempotencyKey, AutomaticKeyPrefix); isAutomatic {
			if resent, isFound := o.member.Messages.GetByKey(key); isFound && resent.State != message.Rejected { // ResendMessage came first
				return resent, nil
			}
		}
		return o.sendWithBody(request, request.Body)
	}
	if first, isRetry := o.member.Messages.GetByKey(request.IdempotencyKey); isRetry && hasSameClientFields(first.Content, request.Content) {
		return o.sendWithBody(request, first.Body)
	}
	phone := request.SenderPhone
	sender, now := o.handheld.GetRoster().GetPhone(o.member.ID, phone), o.member.Environment.Clock.WallTime()
	status, err := o.sendWithBody(request, o.stamper.StampBody(request, o.handheld.GetRoster(), sender, o.handheld.Positions.getOwnReport(phone), now))
	if errors.Is(err, message.ErrInvalidRequest) && isAddressedToTeams(o.handheld.GetRoster(), request) {
		status, err = o.sendWithBody(request, setFields(request.Body, stampedFields[request.ContentType], map[string]any{"team_only": true}))
	}
	if errors.Is(err, message.ErrInvalidRequest) { // the added fields may have exceeded the body's limit
		status, err = o.sendWithBody(request, setFields(request.Body, stampedFields[request.ContentType], nil))
	}
	if err == nil && request.ContentType == client.ContentTypeMayday {
		o.stamper.RecordMayday(phone, status.ID)
		o.recordSentMayday(status)
		o.member.Store.Write(nil, store.Operation{Key: maydayPrefix + phone, Value: encodeRecord(maydayOrder{IDs: o.stamper.MaydayIDs[phone]}), UseReserve: true})
		if phone == "" {
			o.handheld.Positions.recordMayday(request.Body)
		}
	}
	return status, err
}

func (o *Outbox) sendWithBody(request message.Request, body []byte) (message.Status, error) {
	request.Body = body
	if request.ContentType == client.ContentTypeMayday {
		request.BuildRepeatBody = func(original message.ID) []byte { return BuildCopyBody(message.Status{ID: original, Request: request}) }
	}
	return o.member.Messages.Send(request)
}

// isAddressedToTeams reports whether request addresses a group, and no command post other than by name. The default audience
// has no Address, and includes the command posts also while the mission has none.
func isAddressedToTeams(r *roster.Roster, request message.Request) bool {
	groupMembers := listGroupMembers(request)
	return request.Address != "" && len(groupMembers) > 0 && !slices.ContainsFunc(groupMembers, func(id mesh.NodeID) bool { return r.GetContact(id).IsCommandPost })
}

// isAddressedToPostsAndPersons reports whether request addresses every command post through a group, and somebody else by name.
func isAddressedToPostsAndPersons(r *roster.Roster, request message.Request) bool {
	groupMembers := listGroupMembers(request)
	return len(request.RecipientPhones) > 0 && len(r.ListCommandPosts()) > 0 &&
		!slices.ContainsFunc(r.ListCommandPosts(), func(id mesh.NodeID) bool { return !slices.Contains(groupMembers, id) })
}
