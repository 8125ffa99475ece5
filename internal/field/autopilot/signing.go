package autopilot

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/bluenviron/gomavlib/v3/pkg/frame"

	"github.com/vuhara/swarmnet/internal/base/secretfile"
)

// QGroundControl derives a key from a passphrase by PBKDF2 with these parameters.
const (
	groundControlSalt           = "QGroundControl-MAVLink-Signing-v1"
	groundControlIterationCount = 600_000
)

// ReadSigningKeys reads a key of 64 hexadecimal digits, or a passphrase. Ground stations disagree on the key of a
// passphrase, so it returns both: its SHA-256 hash, as MAVProxy uses it, and the key that QGroundControl derives.
func ReadSigningKeys(path string) ([]*frame.V2Key, error) {
	content, err := secretfile.Read(path)
	if err != nil {
		return nil, err
	}
	content = bytes.TrimSpace(content)
	if len(content) == 0 {
		return nil, fmt.Errorf("%s is empty, expected a passphrase or 64 hexadecimal digits", path)
	}
	key, err := hex.DecodeString(string(content))
	if err == nil && len(key) == len(frame.V2Key{}) {
		return []*frame.V2Key{frame.NewV2Key(key)}, nil
	}
	derived, err := pbkdf2.Key(sha256.New, string(content), []byte(groundControlSalt), groundControlIterationCount, len(frame.V2Key{}))
	return []*frame.V2Key{new(frame.V2Key(sha256.Sum256(content))), frame.NewV2Key(derived)}, err
}

// signer applies the rules of https://mavlink.io/en/guide/message_signing.html. The library's own signing uses the time
// of day, which an autopilot rejects from a computer that has booted without a clock, and one timestamp for all streams.
type signer struct {
	key      *frame.V2Key       // that the autopilot uses
	latest   uint64             // sent or accepted
	byStream map[[3]byte]uint64 // by system, component and link ID
}

// findSigningKey returns the element of keys that signed received, whose message must be undecoded.
func findSigningKey(received frame.Frame, keys []*frame.V2Key) (*frame.V2Key, error) {
	signed, isV2 := received.(*frame.V2Frame)
	if !isV2 || signed.Signature == nil {
		return nil, errors.New("no signature")
	}
	for _, key := range keys {
		if subtle.ConstantTimeCompare(signed.GenerateSignature(key)[:], signed.Signature[:]) == 1 {
			return key, nil
		}
	}
	return nil, errors.New("wrong signature")
}

// acceptTimestamp reports whether signed, whose signature is valid, is not a replay.
func (s *signer) acceptTimestamp(signed *frame.V2Frame) bool {
	stream := [3]byte{signed.SystemID, signed.ComponentID, signed.SignatureLinkID}
	if signed.SignatureTimestamp <= s.byStream[stream] {
		return false
	}
	if s.byStream == nil {
		s.byStream = map[[3]byte]uint64{}
	}
	s.byStream[stream], s.latest = signed.SignatureTimestamp, max(s.latest, signed.SignatureTimestamp)
	return true
}

// takeTimestamp returns the timestamp of the next frame. It follows the autopilot's, and never the time of
// day: the autopilot would save one from a clock that is ahead, and then reject its ground station.
func (s *signer) takeTimestamp() uint64 {
	s.latest++
	return s.latest
}
