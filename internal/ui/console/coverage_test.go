package console

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// sendFootprint sends one scan, whose job ID is the ID of sender, to recipients.
func (m *mission) sendFootprint(sender *commandPost, recipients ...mesh.NodeID) {
	scan := client.CoveredScan{JobID: sender.self.String()}
	for _, corner := range []geo.Point{{}, {X: 40}, {X: 40, Y: 40}} {
		scan.Footprint = append(scan.Footprint, *fold.UnprojectPoint(testOrigin, corner))
	}
	body, err := json.Marshal(client.Coverage{Scans: []client.CoveredScan{scan}})
	require.NoError(m.t, err)
	_, err = sender.SendMessage(m.t.Context(), message.Request{Content: message.Content{ContentType: client.ContentTypeCoverage, Body: body}, Recipients: recipients})
	require.NoError(m.t, err)
}

func (m *mission) requireFootprints(post *commandPost, expected map[string]int) {
	m.t.Helper()
	counts, totalCount := map[string]int{}, 0
	require.NoError(m.t, post.log.VisitFootprints(m.t.Context(), func(sender fold.Sender, scan client.CoveredScan) {
		require.Equal(m.t, scan.JobID, sender.Address)
		counts[scan.JobID]++
		totalCount++
	}))
	require.Equal(m.t, expected, counts)
	overview, err := post.log.GetOverview(m.t.Context())
	require.NoError(m.t, err)
	require.Equal(m.t, totalCount, overview.FootprintCount)
}

func TestNewPostGetsEachFootprintOnce(t *testing.T) {
	for _, hasOtherPost := range []bool{false, true} {
		t.Run(fmt.Sprint(hasOtherPost), func(t *testing.T) {
			runMission(t, func(m *mission) {
				expected := map[string]int{"h1": 450, "h2": 1}
				for index := 1; index <= 2; index++ {
					for range expected[fmt.Sprint("h", index)] {
						m.sendFootprint(m.nodes[index], m.nodes[0].self, m.nodes[firstPost].self)
					}
				}
				m.deliverAll()
				m.revoke(0)
				m.revoke(2)
				if !hasOtherPost {
					m.revoke(firstPost)
				}
				post := m.enrollEmptyPost("Command")
				for range 2 {
					m.deliverAll()
					m.requireFootprints(post, expected)
					m.restart(post)
					require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
				}
			})
		})
	}
}

func TestFootprintThatFollowsItsCatchUpCountsOnce(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.sendFootprint(m.nodes[1], post.self, m.nodes[firstPost].self)
		m.deliverAll(post)
		require.NoError(m.t, post.log.RequestCatchUp(m.t.Context()))
		m.deliverAll(m.nodes[1])
		m.requireFootprints(post, map[string]int{"h1": 1})
		m.restart(post)
		m.deliverAll()
		m.requireFootprints(post, map[string]int{"h1": 1})
	})
}

func TestReadErrorDelaysTheFootprintsOfANewPostAndOmitsNone(t *testing.T) {
	runMission(t, func(m *mission) {
		answering := m.nodes[0]
		for index := 1; index <= 2; index++ {
			m.sendFootprint(m.nodes[index], answering.self)
		}
		m.deliverAll()
		for _, index := range []int{1, 2, firstPost} {
			m.revoke(index)
		}
		answering.setRecordError("mission/event/", store.ErrUnreadable)
		post := m.enrollEmptyPost("new post")
		m.deliverAll()
		m.requireFootprints(post, map[string]int{})
		answering.setRecordError("mission/event/", nil)
		m.deliverAll()
		m.requireFootprints(post, map[string]int{"h1": 1, "h2": 1})
	})
}
