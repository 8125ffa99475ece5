package tak

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// repeatInterval is how often an unchanged marker is relayed. TAK repeats them every
	// few seconds because its own transports lose events; the swarm does not.
	repeatInterval = time.Minute
	// maxTrackedCount bounds the UIDs that a connection remembers.
	maxTrackedCount = 1024
	allChatRooms    = "All Chat Rooms"
	unknownUID      = "unknown"
)

var teamColors = []string{"White", "Yellow", "Orange", "Magenta", "Red", "Maroon", "Purple", "Dark Blue", "Blue", "Cyan", "Teal", "Green", "Dark Green", "Brown"}

var uuidSuffix = regexp.MustCompile(`[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

// relayedContent identifies what was last relayed for one UID.
type relayedContent struct {
	digest      [sha256.Size]byte
	at, staleAt time.Time
}

// handleEvent relays an event of the device. Its error is shown to the rescuer.
func (s *session) handleEvent(ctx context.Context, received *event) error {
	details := received.Detail
	isAtom := strings.HasPrefix(received.Type, "a-")
	switch {
	case received.Type == typePing:
		return s.writeEvent(newEvent("takPong", typePong, nil, time.Now(), 20*time.Second))
	case received.Type == typeChat:
		return s.relayChat(ctx, received)
	case strings.HasPrefix(received.Type, "b-a-o-"), received.Type == typeGeofenceAlert && details.Emergency.value != emergency{}:
		return s.relayEmergency(ctx, received)
	case strings.HasPrefix(received.UID, uidPrefix) && isAtom:
		return nil // an echo of a contact
	case isAtom && s.isOwnPosition(received):
		s.updateDevice(received)
		return nil
	case isAtom, strings.HasPrefix(received.Type, "b-m-p-"), received.Type == typeDelete, received.Type == typeCasevac, received.isArea():
		return s.relayMarker(ctx, received)
	case strings.HasPrefix(received.Type, typeChat+"-"), strings.HasPrefix(received.Type, "t-"):
		return nil // receipts, for which the swarm has its own, and control events
	case s.refused[received.Type+" "+received.UID]:
		return nil // TAK repeats its events
	case len(s.refused) >= maxTrackedCount:
		clear(s.refused)
	}
	s.refused[received.Type+" "+received.UID] = true
	return fmt.Errorf("the swarm relays positions, chat, point markers, closed polygons, rectangles, CASEVAC requests and emergencies, but no event of type %q", received.Type)
}

// isOwnPosition reports whether an atom describes the device. As on TAK Server, the first such event
// decides the connection's UID.
func (s *session) isOwnPosition(received *event) bool {
	details, uid := received.Detail, s.device.Load().uid
	return (uid == "" || uid == cmp.Or(received.UID, unknownUID)) &&
		(details.Contact.value.Endpoint != "" || details.Version.value != version{} || details.Group.value != group{})
}

func (s *session) updateDevice(received *event) {
	previous := s.device.Swap(&device{uid: cmp.Or(received.UID, unknownUID), teamColor: cmp.Or(received.Detail.Group.value.Name, defaultTeamColor)})
	if previous.uid == "" {
		close(s.identified)
	}
	report := service.PositionReport{Position: received.getPosition()}
	if callsign := received.Detail.Contact.value.Callsign; len(callsign) <= presence.MaxNameBytes {
		report.DeviceCallsign = callsign
	}
	s.deviceReports.setReport(s, report, received.getPositionLifetime())
}

// getPositionLifetime returns how long the position of e is current. It compares only times of the device's own clock.
func (e *event) getPositionLifetime() time.Duration {
	sentAt, timeErr := time.Parse(time.RFC3339, e.Time)
	staleAt, staleErr := time.Parse(time.RFC3339, e.Stale)
	if timeErr != nil || staleErr != nil || !staleAt.After(sentAt) {
		return contactLifetime
	}
	return min(staleAt.Sub(sentAt), contactLifetime)
}

func (s *session) relayChat(ctx context.Context, received *event) error {
	header, text := received.Detail.Chat, received.Detail.Remarks.value.Text
	if header == nil || text == "" {
		return errors.New("the chat event has no __chat element or no text")
	}
	request, err := s.handheld.GetRoster().AddressMessage(s.handheld.GetContact(), s.getChatAddresses(ctx, received))
	if err != nil {
		return err
	}
	chatID := ""
	if request.Channel == "" && len(request.Recipients) == 1 {
		chatID = cmp.Or(header.MessageID, received.UID[strings.LastIndex(received.UID, ".")+1:])
	}
	// ATAK sends one copy per group member, each with its own time. The time therefore identifies only
	// a message that has no ID.
	discriminator := header.MessageID
	if discriminator == "" && !uuidSuffix.MatchString(received.UID) {
		discriminator = received.Time
	}
	request.Body = []byte(text)
	identity := fmt.Appendf(nil, "%q %q %q %q %v", received.UID, discriminator, text, request.Channel, request.Recipients)
	for _, phone := range request.RecipientPhones {
		identity = fmt.Append(identity, phone)
	}
	request.IdempotencyKey = fmt.Sprintf("tak/%x", sha256.Sum256(identity))
	s.postMessage(ctx, request, chatID)
	return nil
}

func (s *session) getChatAddresses(ctx context.Context, received *event) (addresses []string) {
	header := received.Detail.Chat
	switch room := cmp.Or(header.ID, header.Room); {
	case room == allChatRooms || room == "All Streaming" || room == "Streaming":
		return []string{client.AddressAllHands}
	case slices.Contains(teamColors, room) && room != getOutsiderColor(s.device.Load().teamColor):
		return []string{client.AddressOwnTeam}
	}
	for _, attribute := range header.Group.Attributes {
		if name := attribute.Name.Local; strings.HasPrefix(name, "uid") && name != "uid0" && strings.HasPrefix(attribute.Value, uidPrefix) {
			addresses = append(addresses, s.resolveAddress(ctx, attribute.Value))
		}
	}
	if len(addresses) == 0 {
		addresses = s.getDestinations(ctx, received)
	}
	if len(addresses) == 0 {
		addresses = []string{s.resolveAddress(ctx, header.Room)}
	}
	return addresses
}

func (s *session) getDestinations(ctx context.Context, received *event) (addresses []string) {
	if marti := received.Detail.Marti; marti != nil {
		for _, destination := range marti.Destinations {
			name := cmp.Or(destination.Callsign, destination.UID)
			if strings.HasPrefix(destination.UID, uidPrefix) {
				name = destination.UID
			}
			addresses = append(addresses, s.resolveAddress(ctx, name))
		}
	}
	return addresses
}

// relayMarker sends a marker or its deletion to its destinations, or else to the team, the command post and the readers of its earlier edits.
// A command post without a team sends it to all hands, and so does anybody who edits a hazard.
func (s *session) relayMarker(ctx context.Context, received *event) (err error) {
	details := received.Detail
	marker := client.Marker{UID: details.Link.value.UID, Deleted: true, CoTType: details.Link.value.Type}
	if received.Type != typeDelete {
		marker = client.Marker{
			UID: received.UID, Name: details.Contact.value.Callsign, Position: received.getPosition(), Remarks: details.Remarks.value.Text,
			CoTType: received.Type, Color: details.Color.value.ARGB, Icon: details.Icon.value.Path, IsArchived: details.Archive != nil,
		}
	}
	if strings.HasPrefix(marker.UID, findingUIDPrefix) {
		select {
		case s.changedFindings <- marker.UID:
		default: // the device has all its markers pending
		}
		return errors.New("a survivor marker follows its finding, which only its sender or a command post can end")
	}
	if strings.HasPrefix(marker.UID, taskUIDPrefix) {
		return errors.New("a task follows the command post's marker; answer it on the rescuer page")
	}
	if received.isArea() {
		if err := setOutline(&marker, received); err != nil {
			return err
		}
	}
	if marker.Position == nil && received.Type == typeCasevac {
		marker.Position, err = s.getOwnPosition(ctx)
		if err != nil {
			return err
		}
		marker.Remarks += " The position is that of the sender."
	}
	if marker.UID == "" || marker.Position == nil && !marker.Deleted {
		return fmt.Errorf("marker %q has no UID or no valid position", marker.Name)
	}
	roster, self := s.handheld.GetRoster(), s.handheld.GetContact().ID
	request := message.Request{Recipients: roster.GetAudience(self)}
	if contact := roster.GetContact(self); contact.IsCommandPost && contact.Team == "" || strings.HasPrefix(marker.UID, client.HazardUIDPrefix) {
		request = message.Request{Content: message.Content{Channel: message.AllHands}, IncludesSender: true}
	}
	if addresses := s.getDestinations(ctx, received); len(addresses) > 0 {
		request, err = roster.AddressMessage(roster.GetContact(self), addresses)
		if err != nil {
			return err
		}
	}
	if received.Type == typeCasevac {
		addCasevacRequest(&marker, details.Medevac)
		request.Urgent = true
	}
	staleAt, _ := time.Parse(time.RFC3339, received.Stale) // without a valid time, the marker does not go stale
	marker.StaleAt = staleAt.UTC()
	if time.Now().Before(s.crossingEndsAt) && !s.hasRelayed[marker.UID] {
		if isReplaced, _ := s.incidents.IsReplacedEdit(ctx, marker); isReplaced { // after a failed read, it counts as an edit
			return nil
		}
		s.hasRelayed[marker.UID] = true
	}
	return s.relayIfChanged(ctx, marker, request)
}

func (s *session) relayIfChanged(ctx context.Context, marker client.Marker, request message.Request) error {
	content, err := client.NewContent(marker)
	if err != nil || !s.recordRelayed(marker, request) {
		return err
	}
	request.ContentType, request.Body, request.IdempotencyKey = content.ContentType, content.Data, incident.NewOriginKey(s.getDeviceID())
	request, notice := addressLargeMarker(s.handheld.GetRoster(), request)
	s.postMessage(ctx, request, "")
	if notice != "" {
		return s.writeEvent(newNotice("swarmnet-large-"+marker.UID, fmt.Sprintf("%q %s", marker.Name, notice)))
	}
	return nil
}

// recordRelayed returns false if the same was sent within repeatInterval. A repetition has a later stale time,
// which is no change as long as the earlier one outlasts the next relayed repetition.
func (s *session) recordRelayed(marker client.Marker, request message.Request) (isChanged bool) {
	s.relayedMutex.Lock()
	defer s.relayedMutex.Unlock()
	if s.hasSendFailed.Swap(false) || len(s.relayed) >= maxTrackedCount {
		clear(s.relayed)
	}
	staleAt := marker.StaleAt
	marker.StaleAt = time.Time{}
	fingerprint, _ := json.Marshal([]any{marker, request.Recipients, request.RecipientPhones}) // marker was just encoded
	digest, previous := sha256.Sum256(fingerprint), s.relayed[marker.UID]
	isStaleTimeKept := staleAt.Equal(previous.staleAt) || staleAt.Sub(previous.staleAt).Abs() <= repeatInterval && time.Until(previous.staleAt) > repeatInterval
	if previous.digest == digest && time.Since(previous.at) < repeatInterval && isStaleTimeKept {
		return false
	}
	s.relayed[marker.UID] = relayedContent{digest, time.Now(), staleAt}
	return true
}

// forgetRelayed is called when the device gets another edit of uid, after which its earlier one is no repetition.
func (s *session) forgetRelayed(uid string) {
	s.relayedMutex.Lock()
	defer s.relayedMutex.Unlock()
	delete(s.relayed, uid)
}
