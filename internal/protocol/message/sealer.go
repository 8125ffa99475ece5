package message

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"io"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const (
	nonceBytes      = 12
	contentKeyBytes = 32
	saltBytes       = 4
)

// sealEnvelope fills in the sealed fields of e with the content of m, encrypted and authenticated for its recipients.
//
// With one recipient, the slot holds the content under the pair's key. With several, the content is
// encrypted once under a fresh key, and each slot holds that key bound to a digest of the ciphertext,
// so that one recipient cannot forge content for another. A message with an audience is encrypted under
// the latest key that all handhelds share, and signed.
func (p *port) sealEnvelope(e *envelope, m *outgoing) {
	run := m.run
	if run.Nonce == p.Run.Nonce {
		run.Run = p.Run // whose counter may have been raised since
	}
	e.starts, e.hasShortSeal = &m.starts, !e.hasAudience()
	plaintext := appendContent(make([]byte, 0, len(m.Body)+48), m.Content, m.sentAt)
	if e.hasAudience() {
		plaintext = run.appendTo(plaintext)
		if aead := p.keyring.GetGroupSealer(e.id.Sender.ID); aead != nil {
			ciphertext := p.encryptPayload(aead, plaintext, nil)
			e.shared = append(ciphertext, p.keyring.Sign(buildSignedData(e, ciphertext))...)
		}
		return
	}
	plaintext = appendShortRun(plaintext, run, e.id)
	if len(e.slots) > 1 {
		key := p.drawBytes(contentKeyBytes)
		e.shared = p.encryptPayload(identity.NewCipher([contentKeyBytes]byte(key)), plaintext, nil)
		plaintext = key
	}
	for index, own := range e.slots {
		// The slot of a recipient that was revoked after Send stays empty.
		if aead, err := p.keyring.GetSealer(own.recipient, identity.PurposeMessage); err == nil {
			e.slots[index].sealed = p.sealSlot(aead, plaintext, buildAssociatedData(e, own))
		}
	}
}

// unsealEnvelope returns the plaintext of e in a new slice.
func (p *port) unsealEnvelope(e *envelope, own slot) ([]byte, error) {
	if e.hasAudience() {
		length := len(e.shared) - ed25519.SignatureSize
		if length < 0 || !p.keyring.Verify(e.id.Sender.ID, buildSignedData(e, e.shared[:length]), e.shared[length:]) {
			return nil, wire.ErrMalformed
		}
		for aead := range p.keyring.IterateGroupCiphers(e.id.Sender.ID) {
			if plaintext, err := decryptPayload(aead, e.shared[:length], nil); err == nil {
				return plaintext, nil
			}
		}
		return nil, wire.ErrMalformed // its key is still on the way, and the message will be announced again
	}
	aead, err := p.keyring.GetOpener(e.id.Sender.ID, identity.PurposeMessage)
	if err != nil {
		return nil, err
	}
	openSealed := decryptPayload
	if e.hasShortSeal {
		openSealed = openSlot
	}
	plaintext, err := openSealed(aead, own.sealed, buildAssociatedData(e, own))
	if err != nil || len(e.shared) == 0 {
		return plaintext, err
	}
	if len(plaintext) != contentKeyBytes {
		return nil, wire.ErrMalformed
	}
	return decryptPayload(identity.NewCipher([contentKeyBytes]byte(plaintext)), e.shared, nil)
}

func buildSignedData(e *envelope, ciphertext []byte) []byte {
	return e.appendHeader(wire.Buffer("swarmnet all-hands")).Bytes(ciphertext)
}

func buildAssociatedData(e *envelope, own slot) []byte {
	data := appendID(appendID(make(wire.Buffer, 0, 80), e.id), own.predecessor)
	if len(e.shared) > 0 {
		digest := sha256.Sum256(e.shared)
		data = append(data, digest[:]...)
	}
	if e.isMayday {
		data = data.Byte(envelopeIsMayday)
	}
	if e.starts != nil {
		data = data.Byte(envelopeHasSpans).Uint(e.starts.getStart(own.recipient))
	}
	return data
}

func (p *port) drawBytes(count int) []byte {
	random := make([]byte, count)
	if _, err := io.ReadFull(p.Entropy, random); err != nil {
		panic(err) // neither the system's generator nor a seeded one can fail
	}
	return random
}

// encryptPayload returns a random nonce followed by the ciphertext.
func (p *port) encryptPayload(aead cipher.AEAD, plaintext, associatedData []byte) []byte {
	nonce := p.drawBytes(nonceBytes)
	return aead.Seal(nonce, nonce, plaintext, associatedData)
}

func decryptPayload(aead cipher.AEAD, sealed, associatedData []byte) ([]byte, error) {
	if len(sealed) < nonceBytes {
		return nil, wire.ErrMalformed
	}
	return aead.Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], associatedData)
}

// sealSlot returns a random salt followed by the ciphertext. The nonce is a digest of that salt and of associatedData, which
// names the message. Only two seals of one message can thus share a nonce, and those nearly always have one plaintext.
func (p *port) sealSlot(aead cipher.AEAD, plaintext, associatedData []byte) []byte {
	salt := p.drawBytes(saltBytes)
	return aead.Seal(salt, deriveNonce(salt, associatedData), plaintext, associatedData)
}

func openSlot(aead cipher.AEAD, sealed, associatedData []byte) ([]byte, error) {
	if len(sealed) < saltBytes {
		return nil, wire.ErrMalformed
	}
	return aead.Open(nil, deriveNonce(sealed[:saltBytes], associatedData), sealed[saltBytes:], associatedData)
}

func deriveNonce(salt, associatedData []byte) []byte {
	digest := sha256.Sum256(slices.Concat(salt, associatedData))
	return digest[:nonceBytes]
}
