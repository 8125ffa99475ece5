package tak

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const (
	// replayDeliveryCount is how much of the inbox a new connection gets the map state from.
	replayDeliveryCount = 1000
	inboxPageLimit      = 100
	eventLifetime       = 24 * time.Hour
	redARGB             = "-65536"
)

// pointMarkerType matches the types of point markers that the base event schema allows.
var pointMarkerType = regexp.MustCompile(`^((a|b-m-p)(-\w+)+|` + typeCasevac + `)$`)

// forwardInbox first sends the current markers, survivor reports and emergencies, and the chat that
// no device has had yet. Then it sends each new delivery.
func (s *session) forwardInbox(ctx context.Context) error {
	saved, err := s.handheld.LoadState(ctx, cursorName)
	if err != nil {
		return err
	}
	chatCursor, _ := binary.Uvarint(saved) // a lost cursor only repeats chat
	cursor, err := s.handheld.GetInboxTailCursor(ctx, replayDeliveryCount)
	if err != nil {
		return err
	}
	status, err := s.handheld.GetStatus(ctx)
	if err != nil {
		return err
	}
	cursor = min(cursor, cmp.Or(chatCursor, status.InboxReadCursor))
	var backlog []*event
	for isLive := false; ; {
		timeout := time.Duration(0)
		if isLive {
			timeout = math.MaxInt64
		}
		page, err := s.handheld.ReadInbox(ctx, cursor, inboxPageLimit, timeout)
		if err != nil {
			return err
		}
		cursor = page.NextCursor
		for _, delivery := range page.Deliveries {
			backlog = append(backlog, s.convertDelivery(delivery, isLive || delivery.Cursor > chatCursor)...)
		}
		if isLive = isLive || !page.HasMore; !isLive {
			continue
		}
		if err := s.writeLatest(backlog); err != nil {
			return err
		}
		backlog = nil
		s.writtenCursor.Store(cursor)
	}
}

// writeLatest writes the last event of each UID, so that a cancelled emergency raises no alarm. It
// skips nil events, and announces each sender first, because TAK files chat under a known contact.
func (s *session) writeLatest(events []*event) error {
	events = slices.DeleteFunc(events, func(outgoing *event) bool { return outgoing == nil })
	latest := map[string]*event{}
	for _, outgoing := range events {
		latest[outgoing.UID] = outgoing
	}
	for _, outgoing := range events {
		if latest[outgoing.UID] != outgoing {
			continue
		}
		if sender, ok := s.findContact(outgoing.Detail.Link.value.UID); ok && outgoing.Type == typeChat {
			now := time.Now()
			if err := s.announceContact(sender, nil, now, now); err != nil {
				return err
			}
		}
		if err := s.writeEvent(outgoing); err != nil {
			return err
		}
	}
	return nil
}

// convertDelivery returns the events of a delivery, of which any may be nil. Without isNew it
// returns only map state.
func (s *session) convertDelivery(delivery message.Delivery, isNew bool) []*event {
	sender := s.handheld.GetRoster().GetSender(delivery)
	isOwn := sender == s.handheld.GetContact()
	var converted *event
	switch payload := (client.Content{ContentType: delivery.ContentType, Data: delivery.Body}).Decode().(type) {
	case *client.Mayday:
		converted = newEmergency(sender, payload, delivery.ReceivedAt)
		if s.latestMaydays[sender] = (&activeMayday{id: delivery.ID.String(), body: payload}); payload.Cancel {
			delete(s.latestMaydays, sender)
		}
	case *client.Response:
		return s.convertResponse(sender, payload, delivery, isNew && !isOwn)
	case *client.Marker:
		if isOwn && payload.CoTType != "" {
			return nil // it came from this rescuer's device, whose copy has more detail
		}
		converted = newMarker(sender, payload, delivery.ReceivedAt)
	case *client.SurvivorReport:
		marker := convertReport(sender, payload)
		converted = newMarker(sender, marker, delivery.ReceivedAt)
		if marker.Position == nil && isNew { // a withdrawal has none either
			return []*event{converted, newChat(sender, s.getRoom(""), delivery.ID.String(), marker.Remarks, delivery.ReceivedAt)}
		}
	default:
		text := describeContent(delivery.Content)
		if !isNew || isOwn || text == "" {
			return nil
		}
		if delivery.Urgent {
			text = "URGENT: " + text
		}
		converted = newChat(sender, s.getRoom(delivery.Channel), delivery.ID.String(), text, delivery.ReceivedAt)
	}
	return []*event{converted}
}

// activeMayday is a mayday that its sender has not cancelled.
type activeMayday struct {
	id       string
	body     *client.Mayday
	response *client.Response // the one that counts, or nil
}

func (m *activeMayday) isClosed() bool {
	return m.response != nil && m.response.Status == client.ResponseClosed
}

// convertResponse returns a command post's response as chat. It cancels each emergency that the response
// closes, and raises each one that it reopens.
func (s *session) convertResponse(sender service.Contact, response *client.Response, delivery message.Delivery, hasChat bool) (events []*event) {
	if !sender.IsCommandPost || sender.Phone != "" {
		return nil
	}
	for caller, mayday := range s.latestMaydays {
		if !slices.Contains(response.MessageIDs, mayday.id) || mayday.response != nil && response.Compare(*mayday.response) < 0 {
			continue
		}
		wasClosed := mayday.isClosed()
		if mayday.response = response; mayday.isClosed() {
			events = append(events, newEmergency(caller, &client.Mayday{Cancel: true}, delivery.ReceivedAt))
		} else if wasClosed {
			events = append(events, newEmergency(caller, mayday.body, delivery.ReceivedAt))
		}
	}
	if hasChat {
		events = append(events, newChat(sender, s.getRoom(""), delivery.ID.String(), response.String(), delivery.ReceivedAt))
	}
	return events
}

// describeContent returns the chat text of a message, or "" if it has none.
func describeContent(content message.Content) string {
	switch contentType := cmp.Or(content.ContentType, client.ContentTypeChat); {
	case strings.HasPrefix(contentType, "text/"):
		return string(content.Body)
	case strings.HasPrefix(contentType, "image/"):
		return "[A photo; the rescuer page shows it]"
	}
	return ""
}

func newLink(sender service.Contact) link {
	return link{UID: getUID(sender), Type: typeRescuer, Relation: "p-p"}
}

func newEmergency(sender service.Contact, mayday *client.Mayday, at time.Time) *event {
	outgoing := newEvent(getUID(sender)+"-9-1-1", typeEmergency, mayday.Position, at, eventLifetime)
	outgoing.How = "h-e"
	if mayday.Cancel {
		outgoing.Type = typeEmergencyCancel
		outgoing.Detail.Emergency.value = emergency{Cancel: "true", Callsign: sender.Callsign}
		return outgoing
	}
	outgoing.Detail.Emergency.value = emergency{Type: "911 Alert", Callsign: sender.Callsign}
	outgoing.Detail.Contact.value.Callsign = sender.Callsign + "-Alert"
	outgoing.Detail.Link.value = newLink(sender)
	outgoing.Detail.Remarks.value.Text = mayday.GetFullText()
	return outgoing
}

// newMarker returns nil for a marker that cannot be placed, or whose UID would replace a contact or
// an emergency. A type that is no point marker becomes a spot marker, so that no sender can forge
// another kind of event.
func newMarker(sender service.Contact, marker *client.Marker, at time.Time) *event {
	if marker.UID == "" || strings.HasPrefix(marker.UID, uidPrefix) || !marker.Deleted && (marker.Position == nil || marker.Position.Validate() != nil) {
		return nil
	}
	markerType := marker.CoTType
	if !pointMarkerType.MatchString(markerType) {
		markerType = typeSpotMarker
	}
	outgoing := newEvent(marker.UID, markerType, marker.Position, at, eventLifetime)
	if marker.Deleted {
		outgoing.Type = typeDelete
		outgoing.Detail = detail{Link: optional[link]{link{UID: marker.UID, Type: markerType, Relation: "none"}}, ForceDelete: &struct{}{}}
		return outgoing
	}
	origin := newLink(sender)
	origin.ParentCallsign = sender.Callsign
	outgoing.Detail = detail{
		Contact: optional[contact]{contact{Callsign: marker.Name}}, Remarks: optional[remarks]{remarks{Text: marker.Remarks}},
		Color: optional[color]{color{marker.Color}}, Icon: optional[icon]{icon{marker.Icon}}, Link: optional[link]{origin}, Archive: &struct{}{},
	}
	if markerType == typeCasevac {
		setCasevacDetail(&outgoing.Detail, marker)
	}
	if !marker.StaleAt.IsZero() {
		outgoing.Stale = formatTime(marker.StaleAt)
		if marker.StaleAt.Before(at) { // start must not follow stale, and TAK would keep an archived marker
			outgoing.Start, outgoing.Detail.Archive = outgoing.Stale, nil
		}
	}
	return outgoing
}

// convertReport returns the marker of a survivor report, or its deletion for a withdrawal.
func convertReport(sender service.Contact, report *client.SurvivorReport) *client.Marker {
	marker := &client.Marker{
		UID: "survivor-" + sender.ID.String() + "-" + report.JobID, Name: fmt.Sprintf("Survivor? x%d %.0f%%", report.DetectionCount, 100*report.Confidence),
		Position: report.Position, Color: redARGB, Icon: "COT_MAPPING_SPOTMAP/" + typeSpotMarker + "/" + redARGB, Deleted: report.IsWithdrawn,
	}
	scan := "Scan by " + cmp.Or(report.SubmittedBy, sender.Callsign)
	if report.ImageName != "" {
		scan += " of " + report.ImageName
	}
	if report.IsWithdrawn {
		marker.Remarks = "Survivor report withdrawn. " + scan + "."
		return marker
	}
	source := report.DescribePosition()
	if report.Position != nil && report.Position.UncertaintyM > 0 {
		source += fmt.Sprintf(", within %.0f m", report.Position.UncertaintyM)
	}
	summary := fmt.Sprintf("Possible survivors: %d, best confidence %.0f%%. %s. The position is %s.", report.DetectionCount, 100*report.Confidence, scan, source)
	marker.Remarks = strings.Join(append([]string{summary}, report.Warnings...), " ")
	return marker
}
