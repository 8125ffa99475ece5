package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestRepeatOfAReceivedCopyNamesTheFirstMayday(t *testing.T) {
	received := message.Status{ID: message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(0)}, Sequence: 1}}
	received.ContentType, received.Body = client.ContentTypeMayday, []byte(`{"text":"help"}`)
	expected := `{"text":"help","repeat_of":"` + received.ID.String() + `"}`
	for range 2 {
		received.Body = buildRepeatBody(received)
		require.JSONEq(t, expected, string(received.Body))
		received.ID.Sequence++
	}
}
