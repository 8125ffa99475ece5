package tak

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	missionevent "github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	// firstChatDeliveryCount is how much of the read inbox the first device of a handheld gets the chat of.
	firstChatDeliveryCount = 1000
	inboxPageLimit         = 100
	eventLifetime          = 24 * time.Hour
)

// pointMarkerType matches the types of point markers that the base event schema allows.
var pointMarkerType = regexp.MustCompile(`^((a|b-m-p)(-\w+)+|` + typeCasevac + `)$`)

// forwardMessages first sends what is open, and the chat that no device has had yet. Then it sends each change.
func (s *session) forwardMessages(ctx context.Context) error {
	saved, err := s.handheld.Records.LoadState(ctx, cursorName)
	if err != nil {
		return err
	}
	cursor, _ := binary.Uvarint(saved) // a lost cursor only repeats chat
	if cursor == 0 {
		cursor, err = s.findFirstChatCursor(ctx)
	}
	shown := newMapState(s)
	if err == nil {
		err = shown.waitForLoad(ctx)
	}
	for err == nil {
		progress := s.incidents.GetProgress()
		err = shown.sendUpdates(ctx, progress.ChangeCount)
		if err == nil {
			cursor, err = s.forwardChat(ctx, cursor, progress.Cursor)
		}
		if err == nil {
			err = shown.waitForChange(ctx, progress)
		}
	}
	return err
}

// findFirstChatCursor returns the cursor before the unread messages and the latest firstChatDeliveryCount.
func (s *session) findFirstChatCursor(ctx context.Context) (uint64, error) {
	status, err := s.handheld.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	cursor, err := s.handheld.GetInboxTailCursor(ctx, firstChatDeliveryCount)
	return min(cursor, status.InboxReadCursor), err
}

// forwardChat sends the chat with a cursor above after, up to last, so that no response precedes its effect on the map.
func (s *session) forwardChat(ctx context.Context, after, last uint64) (cursor uint64, err error) {
	for hasMore := true; hasMore && after != last; {
		page, err := s.handheld.ReadInbox(ctx, after, inboxPageLimit, 0)
		if err == nil && page.HasDamage {
			err = s.writeEvent(newNotice(fmt.Sprint("swarmnet-damage-", after), "Some received messages were lost to damage on the handheld's disk."))
		}
		for _, delivery := range page.Deliveries {
			if err == nil && delivery.Cursor <= last {
				err = s.writeChat(delivery)
			}
		}
		if err != nil || after > last && !page.HasGap {
			return after, err
		}
		after, hasMore = min(page.NextCursor, last), page.HasMore
		s.receipts.addCheckpoint(after)
	}
	return after, nil
}

// writeChat announces the sender first, because TAK files chat under a known contact.
func (s *session) writeChat(delivery message.Delivery) error {
	sender := s.handheld.GetRoster().GetSender(delivery)
	text, room := describeContent(delivery.Content), s.getRoom(delivery.Channel)
	if !s.reachesSenderInRoom(sender, delivery.Channel) {
		room = s.getRoom("")
	}
	if text != "" && delivery.Urgent {
		text = "URGENT: " + text
	}
	if delivery.ContentType == client.ContentTypeResponse && sender.IsCommandPost && sender.Phone == "" && sender != s.handheld.GetContact() {
		text, room = describeResponse(delivery.Body), s.getRoom("")
	}
	if text == "" || delivery.WasEarly {
		return nil
	}
	times := client.Delivery{SentAt: delivery.SentAt, ReceivedAt: delivery.ReceivedAt}
	if original, isCopy := missionevent.FindOriginal(delivery.Content); isCopy {
		times.SentAt, text = original.SentAt, "["+client.ResendLabel+"] "+text
	}
	if times.IsDelayed() {
		text = fmt.Sprintf("[sent %.0f min before it arrived] %s", delivery.ReceivedAt.Sub(times.SentAt).Minutes(), text)
	}
	if delivery.MayBeRepeat {
		text = "[" + client.FlagMaybeRepeat.GetLabel() + "] " + text
	}
	if delivery.Flag != "" {
		text = "[" + client.DeliveryFlag(delivery.Flag).GetLabel() + "] " + text
	}
	addCheckpoint := func() { s.receipts.addCheckpoint(delivery.Cursor) }
	if sender == s.handheld.GetContact() {
		return s.writeTrackedEvent(newNotice(delivery.ID.String(), text), addCheckpoint)
	}
	now := time.Now()
	return errors.Join(s.announceContact(sender, nil, now, now), s.writeTrackedEvent(newChat(sender, room, delivery.ID.String(), text, times.GetShownTime()), addCheckpoint))
}

// describeResponse returns "" for a response that only dismisses a finding, which the map or sendUnlocatedFindings shows.
func describeResponse(body []byte) string {
	var response client.Response
	if json.Unmarshal(body, &response) != nil || response.Verdict == client.VerdictNotPerson && response.Assignee == "" && response.Text == "" {
		return ""
	}
	return response.String()
}

// describeContent returns the chat text of a message, or "" if it has none.
func describeContent(content message.Content) string {
	switch contentType := cmp.Or(content.ContentType, client.ContentTypeChat); {
	case strings.HasPrefix(contentType, "text/"):
		return string(content.Body)
	case strings.HasPrefix(contentType, "image/"):
		return "[A photo; the rescuer page shows it]"
	case !client.IsBuiltInType(contentType):
		return fmt.Sprintf("[A file of the type %s; the rescuer page has it]", contentType)
	}
	return ""
}

func newLink(sender roster.Contact) link {
	return link{UID: getUID(sender), Type: typeRescuer, Relation: "p-p"}
}

func newEmergency(sender roster.Contact, mayday *client.Mayday, at time.Time) *event {
	outgoing := newEvent(getUID(sender)+"-9-1-1", typeEmergency, mayday.Position, at, eventLifetime)
	outgoing.How = "h-e"
	if mayday.Cancel {
		outgoing.Type = typeEmergencyCancel
		outgoing.Detail.Emergency.value = emergency{Cancel: "true", Callsign: formatName(sender)}
		return outgoing
	}
	outgoing.Detail.Emergency.value = emergency{Type: "911 Alert", Callsign: formatName(sender)}
	outgoing.Detail.Contact.value.Callsign = formatName(sender) + "-Alert"
	outgoing.Detail.Link.value = newLink(sender)
	outgoing.Detail.Remarks.value.Text = mayday.GetFullText()
	return outgoing
}

// newMarker returns nil for a marker that cannot be placed, or whose UID would replace a contact or
// an emergency. A type that is no point marker becomes a spot marker, so that no sender can forge
// another kind of event.
func newMarker(sender roster.Contact, marker *client.Marker, at time.Time) *event {
	if marker.UID == "" || strings.HasPrefix(marker.UID, uidPrefix) || !marker.Deleted && (marker.Position == nil || marker.Position.Validate() != nil) {
		return nil
	}
	markerType := marker.CoTType
	if marker.Outline != nil {
		markerType = typePolygon
	} else if !pointMarkerType.MatchString(markerType) {
		markerType = typeSpotMarker
	}
	outgoing := newEvent(marker.UID, markerType, marker.Position, at, eventLifetime)
	if marker.Deleted {
		outgoing.Type = typeDelete
		outgoing.Detail = detail{Link: links{value: link{UID: marker.UID, Type: markerType, Relation: "none"}}, ForceDelete: &struct{}{}}
		return outgoing
	}
	origin := newLink(sender)
	origin.ParentCallsign = formatName(sender)
	outgoing.Detail = detail{
		Contact: optional[contact]{contact{Callsign: marker.Name}}, Remarks: optional[remarks]{remarks{Text: marker.Remarks}},
		Color: optional[color]{color{marker.Color}}, Icon: optional[icon]{icon{marker.Icon}}, Link: links{value: origin}, Archive: &struct{}{},
	}
	if markerType == typePolygon {
		setShapeDetail(&outgoing.Detail, marker)
	}
	if markerType == typeCasevac {
		setCasevacDetail(&outgoing.Detail, marker)
	}
	isKept := markerType == typeCasevac || marker.IsArchived // until it is deleted
	if !marker.StaleAt.IsZero() && (!isKept || !marker.StaleAt.Before(at)) {
		outgoing.Stale = formatTime(marker.StaleAt)
		if marker.StaleAt.Before(at) { // start must not follow stale, and TAK would keep an archived marker
			outgoing.Start, outgoing.Detail.Archive = outgoing.Stale, nil
		}
	}
	return outgoing
}
