package tak

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestUndefinedTypeWithTheBuiltInPrefixIsAnnouncedAsAFile(t *testing.T) {
	require.Contains(t, describeContent(message.Content{ContentType: client.ContentTypeBuiltInPrefix + "triage+json"}), "A file of the type")
	for _, contentType := range []string{client.ContentTypeMarker, client.ContentTypeCoverage} {
		require.Empty(t, describeContent(message.Content{ContentType: contentType}), contentType)
	}
}
