package service

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// guestPrefix is followed by a normalized team name. The value is a JSON array of guest, newest first.
	guestPrefix = "service/guests/"
	// guestsIndexedKey exists once the guests of the entries that format 4 or earlier has received are recorded.
	guestsIndexedKey = "service/guests-indexed"
	// maxGuestCount bounds the recipients that a team's message gains.
	maxGuestCount = 10
	// A correction of the time of day by over maxGuestClockError changes the stored times within guestCheckInterval.
	maxGuestClockError, guestCheckInterval = time.Minute, time.Second
)

// guest is a person who has written to a team without being in it, and so must get the team's answers.
type guest struct {
	message.Phone
	ReceivedAt time.Time // of the person's latest message
	// arrivalTime is ReceivedAt by the monotonic clock, which no correction of the time of day moves. It is nil if the stored time
	// was in the future or had expired at the start, which may mean that the clock is not yet set.
	arrivalTime *time.Duration
}

func (g guest) getAge(clock mesh.Clock) time.Duration {
	if g.arrivalTime != nil {
		return clock.Now() - *g.arrivalTime
	}
	return clock.WallTime().Sub(g.ReceivedAt)
}

// GuestTable records the guests of each team whose messages reach this handheld.
type GuestTable struct {
	component
	byTeam           map[string][]guest
	isIndexed        bool // see guestsIndexedKey
	isCheckScheduled bool // see scheduleClockCheck
}

// isFromGuest reports whether delivery is an outsider's chat message to a team.
func (t *GuestTable) isFromGuest(delivery message.Delivery) bool {
	return delivery.Channel != "" && delivery.Channel != message.AllHands && !client.IsBuiltInType(delivery.ContentType) &&
		identity.FoldCallsign(t.handheld.GetRoster().GetSender(delivery).Team) != identity.FoldCallsign(delivery.Channel)
}

// recordDelivery is called on the loop with each delivery.
func (t *GuestTable) recordDelivery(delivery message.Delivery) {
	if !t.isFromGuest(delivery) {
		return
	}
	team, added, clock := identity.FoldCallsign(delivery.Channel), guest{Phone: getAuthor(delivery), ReceivedAt: delivery.ReceivedAt}, t.member.Environment.Clock
	added.arrivalTime = new(clock.Now() - max(0, added.getAge(clock))) // a start repeats earlier deliveries
	t.byTeam[team] = appendGuests([]guest{added}, t.byTeam[team]...)
	t.scheduleClockCheck()
	t.handheld.derived.writeRecord(delivery.Cursor, func() ([]store.Operation, error) { return []store.Operation{t.encodeGuests(team)}, nil })
}

func (t *GuestTable) encodeGuests(team string) store.Operation {
	return store.Operation{Key: guestPrefix + team, Value: encodeRecord(t.byTeam[team]), UseReserve: true, IsLazy: true}
}

func (t *GuestTable) recoverGuests() {
	t.byTeam = map[string][]guest{}
	_, lastCursor := t.member.Messages.GetInboxRange()
	if _, err := t.member.Store.Get(guestsIndexedKey); err == nil && !t.member.Store.HasLostWrites() {
		t.isIndexed = true
	} else if lastCursor == 0 {
		t.markIndexed()
	}
	for record, err := range t.member.Store.Read(store.KeyRange{Prefix: guestPrefix, IsResidentOnly: true}) {
		var guests []guest
		if cmp.Or(err, json.Unmarshal(record.Value, &guests)) != nil {
			t.isIndexed = false // the inbox has them
		}
		for index, stored := range guests {
			if age := stored.getAge(t.member.Environment.Clock); age >= 0 && age < channelSenderWindow {
				guests[index].arrivalTime = new(t.member.Environment.Clock.Now() - age)
			}
		}
		t.byTeam[strings.TrimPrefix(record.Key, guestPrefix)] = guests
		t.scheduleClockCheck()
	}
}

// scheduleClockCheck keeps the stored times in step with the time of day while a guest has not expired. The next start has no other clock.
func (t *GuestTable) scheduleClockCheck() {
	if t.isCheckScheduled {
		return
	}
	t.isCheckScheduled = true
	t.service.config.Loop.After(guestCheckInterval, func() {
		t.isCheckScheduled = false
		for _, team := range slices.Sorted(maps.Keys(t.byTeam)) {
			t.correctTimes(team)
		}
	})
}

func (t *GuestTable) correctTimes(team string) {
	clock, isChanged := t.member.Environment.Clock, false
	for index, known := range t.byTeam[team] {
		age := known.getAge(clock)
		if known.arrivalTime != nil && age < channelSenderWindow {
			t.scheduleClockCheck()
		}
		if receivedAt := clock.WallTime().Add(-age); known.arrivalTime != nil && receivedAt.Sub(known.ReceivedAt).Abs() > maxGuestClockError {
			t.byTeam[team][index].ReceivedAt, isChanged = receivedAt, true
		}
	}
	if isChanged {
		_, lastCursor := t.member.Messages.GetInboxRange()
		t.handheld.derived.writeRecord(lastCursor+1, func() ([]store.Operation, error) { return []store.Operation{t.encodeGuests(team)}, nil })
	}
}

// markIndexed writes guestsIndexedKey together with all guests. If that is lost, the next start reads the inbox again.
func (t *GuestTable) markIndexed() {
	t.isIndexed = true
	operations := []store.Operation{{Key: guestsIndexedKey}}
	for _, team := range slices.Sorted(maps.Keys(t.byTeam)) {
		operations = append(operations, t.encodeGuests(team))
	}
	t.member.Store.Write(nil, operations...)
}

// indexInbox records the guests among the entries of the last channelSenderWindow, unless that was done before.
// An unreadable entry ends it without an error, because a team's message must not wait for the disk; the next call repeats it.
func (t *GuestTable) indexInbox(ctx context.Context) error {
	entries, err := callOnLoop(ctx, t.service, func() (iter.Seq2[message.Delivery, error], error) {
		if t.isIndexed {
			return nil, nil
		}
		return t.member.Messages.SelectInbox(math.MaxUint64-1, true), nil
	})
	if entries == nil {
		return err
	}
	earlier, isComplete := map[string][]guest{}, true
	var newestAt time.Time
	for delivery, err := range entries {
		if err != nil {
			isComplete = isComplete && !errors.Is(err, store.ErrUnreadable)
			continue
		}
		if newestAt = cmp.Or(newestAt, delivery.ReceivedAt); newestAt.Sub(delivery.ReceivedAt) >= channelSenderWindow {
			break
		}
		if team := identity.FoldCallsign(delivery.Channel); t.isFromGuest(delivery) {
			earlier[team] = appendGuests(earlier[team], guest{Phone: getAuthor(delivery), ReceivedAt: delivery.ReceivedAt})
		}
	}
	return t.service.config.Loop.Call(ctx, func() {
		for team, guests := range earlier {
			t.byTeam[team] = appendGuests(t.byTeam[team], guests...)
		}
		if isComplete {
			t.markIndexed()
		}
	})
}

// appendGuests appends those of older that guests lacks, up to maxGuestCount.
func appendGuests(guests []guest, older ...guest) []guest {
	for _, added := range older {
		if len(guests) < maxGuestCount && !slices.ContainsFunc(guests, func(known guest) bool { return known.Phone == added.Phone }) {
			guests = append(guests, added)
		}
	}
	return guests
}

// ListGuests returns the latest outsiders who have written to team within channelSenderWindow, newest first.
// It omits the user and revoked handhelds.
func (u User) ListGuests(ctx context.Context, team string) ([]roster.Contact, error) {
	if err := u.Guests.indexInbox(ctx); err != nil {
		return nil, err
	}
	return callOnLoop(ctx, u.service, func() (contacts []roster.Contact, _ error) {
		for _, known := range u.Guests.byTeam[identity.FoldCallsign(team)] {
			contact := u.GetRoster().GetPhone(known.Handheld, known.Callsign)
			if known.getAge(u.member.Environment.Clock) < channelSenderWindow && !contact.IsRevoked && contact != u.GetContact() && !contact.ID.IsCamera() {
				contacts = append(contacts, contact)
			}
		}
		return contacts, nil
	})
}

// AddGuests returns request, which ResolveRequest has made from addresses, with the guests of its team as further recipients.
func (u User) AddGuests(ctx context.Context, request message.Request, addresses []string) (message.Request, error) {
	if request.Channel == "" || request.Channel == message.AllHands {
		return request, nil
	}
	guests, err := u.ListGuests(ctx, request.Channel)
	for _, guest := range guests {
		extendedAddresses := append(slices.Clip(addresses), guest.Address())
		if extended, err := u.GetRoster().AddressMessage(u.GetContact(), extendedAddresses); err == nil { // a guest who is gone must not block the team
			extended.IdempotencyKey, extended.Address = request.IdempotencyKey, request.Address
			request, addresses = extended, extendedAddresses
		}
	}
	return request, err
}
