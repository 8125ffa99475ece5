package formats_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/testbed/laterformats"
)

func TestMissionVersionSelectsTheFormat(t *testing.T) {
	payload := []byte("payload")
	for protocol := range mesh.ProtocolCount {
		for _, version := range []int{mesh.FirstVersion, laterformats.Version, laterformats.Version + 1} {
			code, encoded := laterformats.Table.EncodeDatagram(version, protocol, payload)
			isUnchanged := protocol.IsFrozen() || version == mesh.FirstVersion
			require.Equal(t, isUnchanged, code == protocol, "protocol %d, version %d", protocol, version)
			require.Equal(t, isUnchanged, string(encoded) == "payload")

			decodedProtocol, decoded, isReadable := laterformats.Table.DecodeDatagram(code, encoded)
			require.Equal(t, []any{protocol, payload, true}, []any{decodedProtocol, decoded, isReadable})
			_, _, isReadable = formats.Release.DecodeDatagram(code, encoded)
			require.Equal(t, isUnchanged, isReadable)
		}
	}
}

func TestUnknownCodesAreUnreadable(t *testing.T) {
	for code := int(mesh.ProtocolCount); code < 256; code++ {
		_, _, isReadable := formats.Release.DecodeDatagram(mesh.Protocol(code), nil)
		require.False(t, isReadable, code)
	}
}

func TestTableRefusesAFormatThatEarlierReleasesWouldMisread(t *testing.T) {
	for name, format := range map[string]formats.Format{
		"frozen protocol":           {Protocol: mesh.ProtocolMessage, Version: 2, Code: 0x40},
		"code of the first format":  {Protocol: mesh.ProtocolJob, Version: 2, Code: mesh.ProtocolJob},
		"code of a frozen protocol": {Protocol: mesh.ProtocolJob, Version: 2, Code: mesh.ProtocolMessage},
		"code of the routing layer": {Protocol: mesh.ProtocolJob, Version: 2, Code: formats.MaxCode + 1},
		"unsupported version":       {Protocol: mesh.ProtocolJob, Version: 3, Code: 0x40},
	} {
		require.Panics(t, func() { formats.NewTable(2, append(formats.ListFirstFormats(), format)) }, name)
	}
}
