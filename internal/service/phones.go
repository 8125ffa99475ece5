package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// phonePrefix is followed by a phone's normalized callsign.
	phonePrefix = "service/phone/"
)

// ErrInvalidPairing is wrapped by the error for a phone that cannot be paired.
var ErrInvalidPairing = errors.New("invalid pairing")

// Phone is a paired phone. The handheld stores only the digest of its token.
type Phone struct {
	Callsign    string    `json:"callsign"`
	PairedAt    time.Time `json:"paired_at"`
	TokenDigest []byte    `json:"token_digest"` // nil once it is revoked
	// LastCursor is the inbox cursor at the revocation. The phone's deliveries up to it stay private.
	LastCursor uint64 `json:"last_cursor,omitempty"`
	// IsNewPerson is set while the phone is paired, unless the owner has declared it to be an earlier holder of its callsign.
	IsNewPerson bool `json:"is_new_person,omitempty"`
	// PersonID is the event.Event.PersonID of the pairing. It outlasts a revocation, because requests may still be queued.
	PersonID uint64 `json:"person_id,omitempty"`
	// IsRenumbered is set if the person has had another holder's callsign before this one.
	IsRenumbered bool `json:"is_renumbered,omitempty"`
	// AwaitsPairing is set if a restore or damage has unpaired the phone. A full inbox waits for it until the owner revokes it.
	AwaitsPairing bool `json:"awaits_pairing,omitempty"`
	// RequestDigest identifies the request that has paired or revoked the phone, if that had an idempotency key.
	RequestDigest string `json:"request_digest,omitempty"`

	token       string                    // only in the run that has issued it, for a repeat of its request
	isReportDue bool                      // see phoneReceiptQueue.reportRevocation
	contactedAt atomic.Pointer[time.Time] // of the latest request in this run
	// session ends when the token is revoked or replaced.
	session    context.Context
	endSession context.CancelFunc
}

// GetContactAge returns the time since the phone's latest request, if it has made one since the handheld's start.
func (p *Phone) GetContactAge() (_ time.Duration, isKnown bool) {
	if contactedAt := p.contactedAt.Load(); contactedAt != nil {
		return time.Since(*contactedAt), true
	}
	return 0, false
}

// wasPaired reports false for a callsign that only a message has named.
func (p *Phone) wasPaired() bool { return !p.PairedAt.IsZero() || p.LastCursor > 0 }

// phoneTable maps normalized callsigns to phones. It is immutable.
type phoneTable map[string]*Phone

// phoneChange is a pairing or a revocation. buildRecords checks it against the result of all earlier ones.
type phoneChange struct {
	buildRecords func() ([]*Phone, error)
	done         func(error)
}

// PhoneRegistry holds the phones that are or were paired with a handheld.
//
// Invariant: a callsign of a handheld names one person for the whole mission. Messages, jobs, maydays and positions
// are all filed under it, also on other nodes and in transit, so a callsign is never given to a second person.
type PhoneRegistry struct {
	component
	phones, revokedPhones atomic.Pointer[phoneTable]
	// changes holds the pairings and revocations in their order. The first is being written.
	changes []phoneChange
}

// FindPhone returns the user that token belongs to, and a context that ends with the token's validity.
// It counts as a contact of the phone, and needs no turn of the loop.
func (s *Service) FindPhone(token string) (user User, session context.Context, isFound bool) {
	digest := sha256.Sum256([]byte(token))
	for _, handheld := range s.handhelds {
		for _, phone := range *handheld.Phones.phones.Load() {
			if slices.Equal(phone.TokenDigest, digest[:]) { // the time of the comparison reveals nothing about a token
				phone.contactedAt.Store(new(time.Now()))
				return User{handheld, phone.Callsign}, phone.session, true
			}
		}
	}
	return User{}, nil, false
}

// ListPhones returns the paired phones in the order of their callsigns. It may be called on the loop.
func (r *PhoneRegistry) ListPhones() []*Phone {
	return sortPhones(maps.Values(*r.phones.Load()))
}

// ListRevokedPhones returns the phones that were revoked and not paired again, in the order of their callsigns.
func (r *PhoneRegistry) ListRevokedPhones() []*Phone {
	return slices.DeleteFunc(sortPhones(maps.Values(*r.revokedPhones.Load())), func(phone *Phone) bool { return r.isPaired(phone.Callsign) })
}

func sortPhones(phones iter.Seq[*Phone]) []*Phone {
	return slices.SortedFunc(phones, func(a, b *Phone) int { return strings.Compare(a.Callsign, b.Callsign) })
}

// digestRequest returns the Phone.RequestDigest of a request with parameters.
func digestRequest(idempotencyKey string, parameters ...any) string {
	if idempotencyKey == "" {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %#v", idempotencyKey, parameters)))
}

// PairPhone returns a new token once the handheld's disk has it. An earlier token of callsign becomes invalid.
// If callsign has been used on this handheld, the phone gets it, and with it that person's messages, only with
// isSamePerson. Otherwise it gets a numbered callsign, such as "Anna-2".
// A repeat with a non-empty idempotencyKey returns the same phone while that is paired, after a restart with a new token.
func (r *PhoneRegistry) PairPhone(ctx context.Context, callsign string, isSamePerson bool, idempotencyKey string) (*Phone, string, error) {
	token := rand.Text()
	digest := sha256.Sum256([]byte(token))
	phone := &Phone{
		Callsign: roster.CanonicalizeName(callsign), PairedAt: time.Now().UTC(), TokenDigest: digest[:], IsNewPerson: !isSamePerson,
		RequestDigest: digestRequest(idempotencyKey, callsign, isSamePerson), token: token,
	}
	if phone.PersonID = event.UnidentifiedPerson; phone.IsNewPerson {
		phone.PersonID = mathrand.Uint64() | 1
	}
	var revoked *Phone
	err := r.changePhones(ctx, func() ([]*Phone, error) {
		for _, first := range *r.phones.Load() {
			switch {
			case idempotencyKey == "" || first.RequestDigest != phone.RequestDigest:
			case first.token != "":
				phone = first
				return nil, nil
			default:
				phone.Callsign, phone.PairedAt, phone.PersonID, phone.IsRenumbered = first.Callsign, first.PairedAt, first.PersonID, first.IsRenumbered
				return []*Phone{phone}, nil
			}
		}
		switch previous := r.findAddressee(callsign, 0); {
		case previous != nil && isSamePerson:
			phone.Callsign = previous.Callsign // its messages and jobs carry that spelling
		case previous != nil:
			phone.Callsign = r.numberCallsign(phone.Callsign)
		}
		if revoked = r.buildRevocation(callsign); revoked != nil && !isSamePerson { // in one write, so that a refusal leaves the earlier phone paired
			return []*Phone{revoked, phone}, r.validateCallsign(phone.Callsign, r.isPaired(callsign))
		}
		revoked = nil
		return []*Phone{phone}, r.validateCallsign(phone.Callsign, false)
	})
	if err != nil {
		return nil, "", err
	}
	if revoked != nil {
		r.handheld.phoneReceipts.reportRevocation(ctx, callsign)
	}
	return phone, phone.token, nil
}

// numberCallsign returns callsign with the lowest number that makes it unused.
func (r *PhoneRegistry) numberCallsign(callsign string) string {
	for number := 2; ; number++ {
		suffix := fmt.Sprint("-", number)
		numbered := strings.ToValidUTF8(callsign[:min(len(callsign), roster.MaxPhoneCallsignBytes-len(suffix))], "") + suffix
		if r.findAddressee(numbered, 0) == nil && r.handheld.GetRoster().FindSimilarName(numbered) == "" {
			return numbered
		}
	}
}

// validateCallsign checks a pairing. With replacesPhone, the same write revokes a paired phone.
func (r *PhoneRegistry) validateCallsign(callsign string, replacesPhone bool) error {
	name, phones := identity.FoldCallsign(callsign), *r.phones.Load()
	similar := r.handheld.GetRoster().FindSimilarName(callsign)
	if previous := r.findAddressee(callsign, 0); previous != nil && previous.wasPaired() {
		similar = "" // its person had the callsign before the look-alike, or together with it
	}
	switch {
	case name == "":
		return fmt.Errorf("%w: callsign is empty, expected the name of the phone's user", ErrInvalidPairing)
	case len(roster.CanonicalizeName(callsign)) > roster.MaxPhoneCallsignBytes:
		return fmt.Errorf("%w: callsign has %d bytes, expected 1 to %d", ErrInvalidPairing, len(roster.CanonicalizeName(callsign)), roster.MaxPhoneCallsignBytes)
	case !utf8.ValidString(name) || strings.ContainsAny(name, roster.PhoneSeparator+",:/") || strings.ContainsFunc(name, func(letter rune) bool { return unicode.In(letter, unicode.Cc, unicode.Bidi_Control) }):
		return fmt.Errorf("%w: callsign %q has a control character or one of @ , : /", ErrInvalidPairing, callsign)
	case similar != "":
		return fmt.Errorf("%w: callsign %q would be confused with %q; choose another", ErrInvalidPairing, callsign, similar)
	case phones[name] == nil && !replacesPhone && len(phones) >= presence.MaxPhoneCount:
		return fmt.Errorf("%w: the handheld has its limit of %d phones", ErrInvalidPairing, presence.MaxPhoneCount)
	}
	return nil
}

// RevokePhone returns once the handheld's disk no longer has the token of callsign. It tells the senders of the
// messages that the phone has not acknowledged. A repeat with a non-empty idempotencyKey succeeds too.
func (r *PhoneRegistry) RevokePhone(ctx context.Context, callsign, idempotencyKey string) error {
	digest := digestRequest(idempotencyKey, callsign)
	err := r.changePhones(ctx, func() ([]*Phone, error) {
		if first := (*r.revokedPhones.Load())[identity.FoldCallsign(callsign)]; first != nil && digest != "" && first.RequestDigest == digest {
			return nil, nil
		}
		if revoked := r.buildRevocation(callsign); revoked != nil {
			revoked.RequestDigest = digest
			return []*Phone{revoked}, nil
		}
		return nil, fmt.Errorf("phone %q %w on %s", callsign, ErrNotFound, r.member.ID)
	})
	if err == nil && !r.isPaired(callsign) {
		r.handheld.phoneReceipts.reportRevocation(ctx, callsign)
	}
	return err
}

// buildRevocation returns the record with which the owner revokes callsign, or nil if no phone reads its messages.
func (r *PhoneRegistry) buildRevocation(callsign string) *Phone {
	paired := r.findReadingPhone(callsign)
	if paired == nil {
		return nil
	}
	revoked := r.newRevokedPhone(paired)
	if revoked.isReportDue = true; paired.AwaitsPairing {
		revoked.LastCursor = paired.LastCursor
	}
	return revoked
}

func (r *PhoneRegistry) newRevokedPhone(paired *Phone) *Phone {
	_, lastCursor := r.member.Messages.GetInboxRange()
	return &Phone{Callsign: paired.Callsign, PairedAt: paired.PairedAt, LastCursor: lastCursor, PersonID: paired.PersonID, IsRenumbered: paired.IsRenumbered}
}

func (r *PhoneRegistry) isPaired(callsign string) bool {
	return (*r.phones.Load())[identity.FoldCallsign(callsign)] != nil
}

// findAddressee returns the phone that had callsign when the delivery with cursor arrived, or has it now.
func (r *PhoneRegistry) findAddressee(callsign string, cursor uint64) *Phone {
	name := identity.FoldCallsign(callsign)
	if paired := (*r.phones.Load())[name]; paired != nil {
		return paired
	}
	if revoked := (*r.revokedPhones.Load())[name]; revoked != nil && cursor <= revoked.LastCursor {
		return revoked
	}
	return nil
}

func (r *PhoneRegistry) changePhones(ctx context.Context, buildRecords func() ([]*Phone, error)) error {
	return r.handheld.runUntilSynced(ctx, func(done func(error)) { r.queueChange(phoneChange{buildRecords, done}) })
}

func (r *PhoneRegistry) queueChange(change phoneChange) {
	if r.changes = append(r.changes, change); len(r.changes) == 1 {
		r.writeFirstChange()
	}
}

func (r *PhoneRegistry) writeFirstChange() {
	finish := func(err error) {
		r.changes[0].done(err)
		r.changes = r.changes[1:]
		if len(r.changes) > 0 {
			r.writeFirstChange()
		}
	}
	phones, err := r.changes[0].buildRecords()
	if err != nil || len(phones) == 0 {
		finish(err)
		return
	}
	var operations []store.Operation
	for _, phone := range phones {
		operations = append(operations, store.Operation{Key: phonePrefix + identity.FoldCallsign(phone.Callsign), Value: encodeRecord(phone), UseReserve: true})
		if phone.isReportDue {
			operations = append(operations, encodeRevocationFlag(phone.Callsign, true))
		}
	}
	r.member.Store.Write(func(err error) {
		if err == nil {
			for _, phone := range phones {
				r.setPhone(identity.FoldCallsign(phone.Callsign), phone)
				r.addPairingEvent(phone)
			}
			r.member.Messages.SetReaders(r.handheld.Inbox.listReaders)
			r.service.refreshPhones()
			r.handheld.Positions.publishPosition()
		}
		finish(err)
	}, operations...)
}

func (r *PhoneRegistry) setPhone(name string, phone *Phone) {
	phones := maps.Clone(*r.phones.Load())
	if previous := phones[name]; previous != nil {
		previous.endSession()
		delete(phones, name)
		delete(r.handheld.Positions.devicePositions, previous.Callsign)
	}
	if phone.TokenDigest != nil {
		phone.session, phone.endSession = context.WithCancel(context.Background())
		phones[name] = phone
	} else {
		revoked := maps.Clone(*r.revokedPhones.Load())
		revoked[name] = phone
		r.revokedPhones.Store(&revoked)
	}
	r.phones.Store(&phones)
}

func (r *PhoneRegistry) recoverPhones() {
	r.phones.Store(&phoneTable{})
	r.revokedPhones.Store(&phoneTable{})
	for record, err := range r.member.Store.Read(store.KeyRange{Prefix: phonePrefix, IsResidentOnly: true}) {
		name, phone := strings.TrimPrefix(record.Key, phonePrefix), &Phone{}
		if err := cmp.Or(err, json.Unmarshal(record.Value, phone)); err != nil {
			// Its messages stay private until the callsign is paired again.
			r.service.config.Logger.Warn("the record of a phone is lost; pair it again", "callsign", name, "error", err)
			phone = &Phone{Callsign: name, LastCursor: math.MaxUint64, PersonID: event.UnidentifiedPerson, AwaitsPairing: true}
		}
		r.setPhone(name, phone)
	}
	r.unpairRestoredPhones()
	r.member.Messages.SetReaders(r.handheld.Inbox.listReaders)
	r.member.Messages.SetFormerReaders(r.handheld.Inbox.listFormerReaders)
	r.member.Messages.ObserveInbox(r.handheld.Inbox.notifyUnpaired)
}
