package tak

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

const (
	// uidPrefix is followed by a handheld ID. A UID has no dot, at which TAK splits the UID of a chat event.
	uidPrefix = "swarmnet-"
	// streamingEndpoint tells TAK to reach a contact through this connection.
	streamingEndpoint = "*:-1:stcp"

	positionPollInterval = time.Second
	contactLifetime      = 5 * time.Minute
	// contactRepeatInterval keeps an absent handheld in the contact list, so that it can be written to.
	// ATAK deletes a contact five minutes after it has gone stale.
	contactRepeatInterval = time.Minute
	// observationTolerance absorbs the jitter of an observation time that is computed from an age.
	observationTolerance = 2 * time.Second
)

// announcement describes the latest position event that a connection has had for one handheld.
type announcement struct {
	observedAt, writtenAt time.Time
	position              *client.Position
	teamColor             string
	contact               roster.Contact
}

// getUID returns the UID of a contact. That of a phone ends in its callsign in hexadecimal.
func getUID(contact roster.Contact) string {
	return strings.TrimSuffix(fmt.Sprintf("%s%s-%x", uidPrefix, contact.ID, contact.Phone), "-")
}

func formatName(contact roster.Contact) string {
	return fold.FormatName(contact.Callsign, contact.Handheld)
}

// findContact is the inverse of getUID.
func (s *session) findContact(uid string) (roster.Contact, bool) {
	name, isOurs := strings.CutPrefix(uid, uidPrefix)
	name, encodedPhone, _ := strings.Cut(name, "-")
	phone, err := hex.DecodeString(encodedPhone)
	roster := s.handheld.GetRoster()
	handheld, isFound := roster.FindContact(name)
	return roster.GetPhone(handheld.ID, string(phone)), isOurs && isFound && err == nil
}

// forwardPositions keeps the device's contacts current: the team, the command post and every
// handheld whose position is known.
func (s *session) forwardPositions(ctx context.Context) error {
	for {
		reports, err := s.handheld.Positions.ListPositions(ctx)
		if err != nil {
			return err
		}
		now := time.Now()
		for _, report := range reports {
			if err := s.announceContact(report.Contact, report.Position, now.Add(-report.Age), now); err != nil {
				return err
			}
		}
		roster := s.handheld.GetRoster()
		for _, id := range roster.GetAudience(s.handheld.GetContact().ID) {
			if err := s.announceContact(roster.GetContact(id), nil, now, now); err != nil {
				return err
			}
		}
		if !realtime.Sleep(ctx, positionPollInterval) {
			return nil
		}
	}
}

// getOutsiderColor returns the team color of the contacts outside the team of a device with ownColor.
func getOutsiderColor(ownColor string) string {
	if ownColor == "White" {
		return "Yellow"
	}
	return "White"
}

// announceContact writes a position event for other unless the device already has that information. A
// contact without a position exists so that it can be written to; it never replaces a known position.
func (s *session) announceContact(other roster.Contact, position *client.Position, observedAt, now time.Time) error {
	self, teamColor := s.handheld.GetContact(), s.device.Load().teamColor
	s.announcementMutex.Lock()
	defer s.announcementMutex.Unlock()
	previous, isKnown := s.announcements[getUID(other)]
	isCurrent := isKnown && previous.teamColor == teamColor && now.Sub(previous.writtenAt) < contactRepeatInterval
	switch {
	case getUID(other) == getUID(self),
		position == nil && (previous.position != nil || isCurrent),
		position != nil && previous.position != nil && *position == *previous.position && isCurrent && observedAt.Sub(previous.observedAt) < observationTolerance:
		return nil
	}
	s.announcements[getUID(other)] = announcement{observedAt, now, position, teamColor, other}

	// TAK's teams are colors. The roster's team takes the device's own color, so that its team chat works.
	membership := group{Name: teamColor, Role: "Team Member"}
	if other.Team == "" || !strings.EqualFold(other.Team, self.Team) {
		membership.Name = getOutsiderColor(teamColor)
	}
	if other.IsCommandPost {
		membership.Role = "HQ"
	}
	// ATAK counts stale minus start from the receipt, so that difference must be the remaining lifetime.
	stale := observedAt.Add(contactLifetime)
	remaining := max(0, stale.Sub(now))
	outgoing := newEvent(getUID(other), typeRescuer, position, stale.Add(-remaining), remaining)
	// Of two events with one UID the later time wins, and a position may be older than the contact without one.
	outgoing.How, outgoing.Time = "m-g", formatTime(now)
	outgoing.Detail.Contact.value = contact{Callsign: formatName(other), Endpoint: streamingEndpoint}
	outgoing.Detail.Group.value = membership
	return s.writeEvent(outgoing)
}

// resolveAddress converts a TAK UID or callsign to an address of the roster. A callsign that the
// roster lacks may be the one that a rescuer has set on a TAK device.
func (s *session) resolveAddress(ctx context.Context, name string) string {
	if known, ok := s.findContact(name); ok {
		return known.Address()
	}
	if known, ok := s.handheld.GetRoster().FindContact(name); ok {
		return known.ID.String()
	}
	reports, _ := s.handheld.Positions.ListPositions(ctx) // fails only when the session ends
	var matches []string
	for _, report := range reports {
		if name != "" && strings.EqualFold(report.DeviceCallsign, name) || formatName(report.Contact) == name {
			matches = append(matches, report.Address())
		}
	}
	s.announcementMutex.Lock()
	defer s.announcementMutex.Unlock()
	for _, announced := range s.announcements { // a phone of another team becomes a contact by writing
		if address := announced.contact.Address(); formatName(announced.contact) == name && !slices.Contains(matches, address) {
			matches = append(matches, address)
		}
	}
	if len(matches) == 1 {
		return matches[0]
	}
	return name
}
