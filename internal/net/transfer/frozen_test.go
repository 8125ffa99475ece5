package transfer

import (
	"testing"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenSeal(t *testing.T) {
	seal := Seal{key: [32]byte{1, 2, 3}, digest: computeDigest([]byte("body"))}
	frozen.CheckCodec(t, "seal", seal, func(s Seal) wire.Buffer { return s.AppendTo(nil) }, ReadSeal)
	frozen.CheckBytes(t, "sealed chunk", seal.newCipher().appendSealed((&Manager{}).beginMessage(typeSealedChunk, 0x01020304).Size(300), 300, []byte("chunk")))
}
