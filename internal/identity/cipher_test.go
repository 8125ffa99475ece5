package identity

import (
	"crypto/cipher"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkPacketCipher seals and opens one packet. GODEBUG=cpu.aes=off shows a processor without AES instructions.
func BenchmarkPacketCipher(b *testing.B) {
	for name, aead := range map[string]cipher.AEAD{"aes": NewCipher([keyBytes]byte{}), "chacha": NewPortableCipher([keyBytes]byte{})} {
		for _, sizeBytes := range []int{64, 1356} {
			b.Run(fmt.Sprint(name, "/", sizeBytes), func(b *testing.B) {
				packet, nonce, header := make([]byte, sizeBytes, sizeBytes+aead.Overhead()), make([]byte, aead.NonceSize()), make([]byte, 12)
				var err error
				for b.Loop() {
					_, err = aead.Open(packet[:0], nonce, aead.Seal(packet[:0], nonce, packet, header), header)
				}
				require.NoError(b, err)
			})
		}
	}
}
