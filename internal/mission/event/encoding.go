package event

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	formatVersion = 1
	// signatureContext keeps the signature of an event from being valid for anything else that a device signs.
	signatureContext = "swarmnet event\x00"
	// maxClock is the highest integer that JavaScript holds exactly. A marker's version is its Clock.
	maxClock = 1<<53 - 1
)

// Signer is the part of identity.Keyring that events need.
type Signer interface {
	Sign(message []byte) []byte
	Verify(signer mesh.NodeID, message, signature []byte) bool
}

// AppendID appends the binary form of id.
func AppendID(buffer wire.Buffer, id message.ID) wire.Buffer {
	return buffer.Peer(id.Sender).Uint(id.Sequence)
}

// ReadID is the inverse of AppendID.
func ReadID(reader *wire.Reader) message.ID {
	return message.ID{Sender: reader.Peer(), Sequence: reader.Uint()}
}

// appendIDs omits the zero ID.
func appendIDs(buffer wire.Buffer, ids ...message.ID) wire.Buffer {
	if len(ids) == 1 && ids[0] == (message.ID{}) {
		ids = nil
	}
	buffer = buffer.Size(len(ids))
	for _, id := range ids {
		buffer = AppendID(buffer, id)
	}
	return buffer
}

func readIDs(reader *wire.Reader) (ids []message.ID) {
	for count := reader.Count(reader.GetRemainingBytes()); len(ids) < count && reader.Err() == nil; {
		ids = append(ids, ReadID(reader))
	}
	return ids
}

func readOptionalID(reader *wire.Reader) (id message.ID) {
	if reader.Count(1) == 1 {
		id = ReadID(reader)
	}
	return id
}

// Sign returns the record of e. body is nil for an event without one.
func Sign(e Event, body []byte, signer Signer) *Record {
	e.SentAt, e.Clock, e.BodyHash = time.UnixMilli(e.SentAt.UnixMilli()).UTC(), min(e.Clock, maxClock), nil
	if body != nil {
		e.BodyHash = HashBody(body)
	}
	buffer := AppendID(wire.Buffer(signatureContext).Byte(formatVersion), e.ID).Text(string(e.Kind)).Byte(byte(e.Traits)).Text(e.Phone).Text(e.Team).
		Int(e.SentAt.UnixMilli()).Uint(e.PersonID).Uint(e.Clock)
	buffer = appendIDs(appendIDs(appendIDs(AppendScopes(buffer, e.Scopes).Text(e.Key), e.Names...), e.Except...), e.PositionID)
	buffer = appendIDs(buffer.Text(string(e.Status)).Text(string(e.Verdict)).Text(e.Assignee).Text(e.AssigneeAddress), e.ActionID).Size(e.TeamChangeCount).Text(e.NoticeDigest).
		Text(e.ContentType).Text(e.Channel).Bytes(e.BodyHash).Node(e.Witness)
	return &Record{Event: e, Signed: slices.Concat(buffer[len(signatureContext):], signer.Sign(buffer)), Body: body}
}

// Decode returns the record of signed, which it aliases, without a body. It does not check the signature.
func Decode(signed []byte) (*Record, error) {
	reader := wire.NewReader(signed[:max(0, len(signed)-ed25519.SignatureSize)])
	version := reader.Byte()
	e := Event{
		ID: ReadID(reader), Kind: Kind(reader.Text()), Traits: Traits(reader.Byte()), Phone: reader.Text(), Team: reader.Text(),
		SentAt: time.UnixMilli(reader.Int()).UTC(), PersonID: reader.Uint(), Clock: reader.Uint(),
		Scopes: ReadScopes(reader), Key: reader.Text(), Names: readIDs(reader), Except: readIDs(reader), PositionID: readOptionalID(reader),
		Decision: Decision{
			Status: client.ResponseStatus(reader.Text()), Verdict: client.Verdict(reader.Text()), Assignee: reader.Text(), AssigneeAddress: reader.Text(),
			ActionID: readOptionalID(reader), TeamChangeCount: reader.Size(), NoticeDigest: reader.Text(),
		},
		ContentType: reader.Text(), Channel: reader.Text(), BodyHash: reader.Bytes(), Witness: reader.Node(),
	}
	if version != formatVersion || e.Clock > maxClock || len(e.Key) > maxKeyBytes || len(e.Kind) > maxKeyBytes || len(e.Phone) > maxKeyBytes || !e.GetAuthor().IsHandheld() {
		reader.Fail()
	}
	return &Record{Event: e, Signed: signed}, reader.Err()
}

// HasValidSignature reports whether GetSigner has signed the record.
func (r *Record) HasValidSignature(signer Signer) bool {
	length := len(r.Signed) - ed25519.SignatureSize
	return signer.Verify(r.GetSigner(), append([]byte(signatureContext), r.Signed[:length]...), r.Signed[length:])
}

// AppendRecord appends the signed event of record and, if withBody is set and it has one, its body.
func AppendRecord(buffer wire.Buffer, record *Record, withBody bool) wire.Buffer {
	if buffer = buffer.Bytes(record.Signed); withBody && record.Body != nil {
		return buffer.Bool(true).Bytes(record.Body)
	}
	return buffer.Bool(false)
}

// ReadRecord is the inverse of AppendRecord. The result aliases the input, and is valid only if reader has no error.
func ReadRecord(reader *wire.Reader) *Record {
	record, err := Decode(reader.Bytes())
	if reader.Bool() {
		record.Body = reader.Bytes()
	}
	if err != nil {
		reader.Fail()
	}
	return record
}
