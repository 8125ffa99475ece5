package identity

import (
	"crypto/aes"
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
)

// HasFastAES reports whether this processor has instructions for AES-GCM. Without them, as on a Raspberry Pi 4, NewCipher
// is ten times as slow as NewPortableCipher, and does not run in constant time.
var HasFastAES = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

// NewCipher returns AES-256-GCM under key.
func NewCipher(key [keyBytes]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // keyBytes is a valid AES key length
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM requires
	}
	return aead
}

// NewPortableCipher returns ChaCha20-Poly1305 under key, for data that any processor may have to open. Its nonce and
// its tag have the sizes of NewCipher's.
func NewPortableCipher(key [keyBytes]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // keyBytes is its key length
	}
	return aead
}
