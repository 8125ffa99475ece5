package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

func TestReportThatIsAbandonedForEveryPostIsMissed(t *testing.T) {
	post := mesh.HandheldID(1)
	posts := []mesh.NodeID{post}
	roster := roster.New(geo.Origin{}, []roster.Contact{{ID: post, IsCommandPost: true}})
	sent := message.Status{Request: message.Request{Recipients: posts}, Undelivered: posts}
	require.False(t, roster.IsMissedByPosts(sent))
	sent.Abandoned = posts
	require.True(t, roster.IsMissedByPosts(sent))
}
