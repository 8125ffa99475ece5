package message

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

var (
	frozenID          = ID{frozen.Handheld, 300}
	frozenPredecessor = ID{mesh.Peer{ID: frozen.Handheld.ID, Incarnation: 0x3132333435363738}, 7}
	frozenRecipient   = mesh.HandheldID(1)
	frozenOffer       = offer{age: 1500 * time.Millisecond, isAgeExact: true, feedbackTimeout: 400 * time.Millisecond}
)

func newFrozenPort(t *testing.T, id mesh.NodeID) *port {
	return &port{Environment: &mesh.Environment{Entropy: frozen.ConstantSource(0x55)}, keyring: frozen.NewKeyring(t, id)}
}

func TestFrozenEnvelopes(t *testing.T) {
	text := Content{Channel: "team", ContentType: "text/plain", Body: []byte("Bridge down")}
	mayday := Content{
		Channel: AllHands, ContentType: "mayday", Body: []byte(`{"text":"trapped"}`), Urgent: true, IsRepeat: true, Event: []byte("event"),
		SenderPhone: "Anna", RecipientPhones: []Phone{{frozenRecipient, "Ben"}}, NamedPhones: []Phone{{frozenRecipient, "Cem"}},
	}
	own, other := slot{recipient: frozenRecipient, predecessor: frozenPredecessor}, slot{recipient: mesh.HandheldID(2), predecessor: ID{frozen.Handheld, 299}}
	for _, sample := range []struct {
		name    string
		content Content
		envelope
	}{
		{"text", text, envelope{id: frozenID, slots: []slot{own}}},
		{"text to a team", text, envelope{id: frozenID, slots: []slot{own, other}}},
		{"mayday to one", mayday, envelope{id: frozenID, urgent: true, isMayday: true, slots: []slot{own}}},
		{"mayday to all", mayday, envelope{
			id: frozenID, urgent: true, isMayday: true, audience: appendRanges(nil, []mesh.NodeID{frozenRecipient, other.recipient}), predecessor: frozenPredecessor, slots: []slot{other},
		}},
	} {
		e, sentAt, run := &sample.envelope, time.UnixMilli(1_800_000_000_000), senderRun{mesh.Run{Counter: 4, Nonce: 0x4142434445464748}, 0x51525354}
		starts := spanStarts{common: 290, exceptions: []spanStart{{other.recipient, 299}}}
		newFrozenPort(t, frozen.Handheld.ID).sealEnvelope(e, &outgoing{Request: Request{Content: sample.content}, sentAt: sentAt, run: run, starts: starts})
		submitted, err := decodeEnvelope(frozen.CheckBytes(t, sample.name, e.appendTo(nil)))
		require.NoError(t, err, frozen.Advice)

		delivery := wire.NewReader(frozen.CheckBytes(t, "delivery of "+sample.name, submitted.appendDelivery(nil, frozenRecipient)))
		delivered := readDelivery(delivery, frozenRecipient)
		plaintext, err := newFrozenPort(t, frozenRecipient).unsealEnvelope(delivered, delivered.getSlot(frozenRecipient))
		require.NoError(t, err, frozen.Advice)
		content, contentTime := readContent(wire.NewReader(plaintext))
		require.Equal(t, []any{sample.content, sentAt, span{290, 300}}, []any{content, contentTime, delivered.getSpan(frozenRecipient)}, frozen.Advice)
	}
}

func TestFrozenRecords(t *testing.T) {
	summaries := []summary{{recipient: frozenRecipient, id: frozenID, predecessor: frozenPredecessor, sizeBytes: 200, isUrgent: true, isMayday: true, offer: frozenOffer}}
	for _, answer := range []verdict{verdictDelivered, verdictRequested, verdictBlocked, verdictBlockedAfterRestart, verdictHeld, verdictWithheld} {
		summaries = append(summaries, summaries[0].buildReply(answer))
	}
	frozen.CheckCodec(t, "summaries", summaries, func(s []summary) wire.Buffer { return appendSummaries(nil, s) }, readSummaries)

	type receiptDatagram struct {
		receipts []summary
		feedback deliveryFeedback
	}
	receipt := buildReceipt(streamID{frozen.Handheld, frozenRecipient}, span{290, 300})
	frozen.CheckCodec(t, "receipts", receiptDatagram{[]summary{receipt}, deliveryFeedback{pathLoad: 1.5, credit: 9}},
		func(d receiptDatagram) wire.Buffer { return appendReceipts(nil, d.receipts, d.feedback) },
		func(reader *wire.Reader) (d receiptDatagram) {
			d.receipts, d.feedback = readReceipts(reader, frozenRecipient)
			return d
		})
	frozen.CheckCodec(t, "offer", offer{age: time.Hour, isStale: true}, func(o offer) wire.Buffer { return o.appendTo(nil) }, readOffer)
	frozen.CheckCodec(t, "grant", creditGrant{credit: 70, isBacklogged: true}, func(g creditGrant) wire.Buffer { return g.appendTo(nil) }, readCreditGrant)
	frozen.CheckCodec(t, "ranges", []mesh.NodeID{16384, 16385, 16386, 20000}, func(ids []mesh.NodeID) wire.Buffer { return appendRanges(nil, ids) }, readRanges)
	waypoints := []geo.Waypoint{{Position: geo.Point{X: 1000, Y: -2000}, DueIn: time.Minute}}
	frozen.CheckCodec(t, "itinerary", itinerary{drone: 200, waypoints: waypoints, rangeM: 1500, excursion: 1.25, departureIn: 20 * time.Second},
		func(i itinerary) wire.Buffer { return i.appendTo(nil) }, readItinerary)
}

func TestEnvelopeWithAnUnknownFlagIsMalformed(t *testing.T) {
	encoded := (&envelope{id: frozenID, slots: []slot{{recipient: frozenRecipient}}}).appendTo(nil)
	_, err := decodeEnvelope(encoded)
	require.NoError(t, err)
	encoded[len(appendID(beginRecord(), frozenID))] |= envelopeFlagLimit
	_, err = decodeEnvelope(encoded)
	require.ErrorIs(t, err, wire.ErrMalformed)
}
