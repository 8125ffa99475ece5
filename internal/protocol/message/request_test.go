package message

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRetryToAnOwnerAndItsPhoneMatchesARequestWithoutAnAddress(t *testing.T) {
	recipient := mesh.HandheldID(2)
	stored := Request{Recipients: []mesh.NodeID{recipient}}
	retry := Request{Recipients: stored.Recipients, Address: "digest"}
	retry.RecipientPhones = []Phone{{Handheld: recipient}, {Handheld: recipient, Callsign: "Ana"}}
	require.True(t, isSameRequest(stored, retry))
	retry.RecipientPhones = retry.RecipientPhones[1:]
	require.False(t, isSameRequest(stored, retry))
}
