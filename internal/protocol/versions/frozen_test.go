package versions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenDatagrams(t *testing.T) {
	const nonce = 0x0102030405060708
	frozen.CheckBytes(t, "query", appendQuery(nil, nonce))
	frozen.CheckCodec(t, "answer", Answer{mesh.Versions{Mission: 3, Oldest: 2, Newest: 200}, "v1.2.3"},
		func(a Answer) wire.Buffer { return appendAnswer(nil, nonce, a) },
		func(reader *wire.Reader) Answer {
			require.Equal(t, []any{kindAnswer, uint64(nonce)}, []any{reader.Byte(), reader.Fixed64()})
			return readAnswer(reader)
		})
}
