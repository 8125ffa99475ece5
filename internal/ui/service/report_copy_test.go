package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestReportThatIsAbandonedForEveryPostIsMissed(t *testing.T) {
	post := mesh.HandheldID(1)
	posts := []mesh.NodeID{post}
	roster := &Roster{commandPosts: posts, byID: map[mesh.NodeID]Contact{post: {ID: post, IsCommandPost: true}}}
	sent := message.Status{Request: message.Request{Recipients: posts}, Undelivered: posts}
	require.False(t, roster.isMissedByPosts(sent))
	sent.Abandoned = posts
	require.True(t, roster.isMissedByPosts(sent))
}
