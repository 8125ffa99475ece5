package console

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// newPaddedFinding returns a finding that joins no other, with a body of over paddingBytes.
func newPaddedFinding(index int, batch string, probability float64, paddingBytes int) client.SurvivorReport {
	report := newFinding(fmt.Sprint("job", index), batch, 0, probability)
	*report.Position, report.Warnings = *fold.UnprojectPoint(testOrigin, geo.Point{X: float64(index%150) * 80, Y: float64(index/150) * 80}), []string{strings.Repeat("w", paddingBytes)}
	return report
}

func (p *commandPost) setCapacity(capacityBytes int64) {
	p.applyChange(func() { p.capacityBytes, p.usedBytes = capacityBytes, 0 })
}

func (p *commandPost) getUsedBytes() int64 {
	defer p.lockState()()
	return p.countUsedBytes()
}

func (p *commandPost) getCounter(name string) uint64 {
	defer p.lockState()()
	return p.counters[name]
}

// hasEvent reports false for a tombstone.
func (p *commandPost) hasEvent(id string) bool {
	records, err := p.ReadEvents(p.t.Context(), event.ParseIDs(id))
	require.NoError(p.t, err)
	return len(records) > 0 && records[0].ID.String() == id && records[0].Signed != nil
}

func TestRescuersLogIsBoundedAndKeepsItsMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		const capacityBytes, batchCount, batchLength = 8 << 20, 22, 500
		p, openCount := m.nodes[2], 0
		p.setCapacity(capacityBytes)
		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
		p.receiveMessage(1, client.ContentTypeSurvivor, newPaddedFinding(batchCount*batchLength, "", 0.9, 0))
		for batch := range batchCount {
			var ids []string
			for index := range batchLength {
				report := newPaddedFinding(batch*batchLength+index, "", 0.1, 0)
				ids = append(ids, p.receiveMessage(1, client.ContentTypeSurvivor, report))
			}
			p.receiveMessage(0, client.ContentTypeResponse, client.Response{MessageIDs: ids[10:], Sequence: 1, Status: client.ResponseClosed})
			openCount += 10
			time.Sleep(time.Minute)
			require.LessOrEqual(m.t, p.getUsedBytes(), int64(capacityBytes*3/4), "after batch %d", batch)
			if batch%8 == 0 {
				m.restart(p)
			}
		}
		alerts := p.getAlerts("")
		require.Len(m.t, alerts.Maydays, 1)
		require.Equal(m.t, []int{1 + openCount, 1}, []int{alerts.OpenSurvivorCount, alerts.LikelyCount})
		require.Empty(m.t, alerts.Faults)
	})
}

func TestRescuersLogThatIsFullOfOpenFindingsTakesWhatIsUrgent(t *testing.T) {
	runMission(t, func(m *mission) {
		const capacityBytes, findingCount = 8 << 20, 11_000
		p := m.nodes[2]
		p.setCapacity(capacityBytes)
		firstID := p.receiveMessage(1, client.ContentTypeSurvivor, newPaddedFinding(0, "", 0.1, 0))
		for index := 1; index < findingCount; index++ {
			p.receiveMessage(1, client.ContentTypeSurvivor, newPaddedFinding(index, "", 0.1, 0))
			if index > findingCount/2 && index%500 == 0 { // the first half is one burst
				time.Sleep(time.Minute)
				require.LessOrEqual(m.t, p.getUsedBytes(), int64(capacityBytes*7/8))
			}
		}
		p.receiveMessage(1, client.ContentTypeSurvivor, newPaddedFinding(findingCount, "", 0.9, 0))
		p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
		urgentID := p.receiveContent(1, message.Content{Body: []byte("leave the building"), Urgent: true})
		time.Sleep(time.Minute)
		p.deleteInbox()
		alerts := p.getAlerts("")
		require.Len(m.t, alerts.Maydays, 1)
		require.Equal(m.t, 1, alerts.LikelyCount)
		require.True(m.t, p.hasEvent(firstID) && p.hasEvent(urgentID))
		require.Contains(m.t, strings.Join(alerts.Faults, ""), "The incident log is full")
		require.InDelta(m.t, capacityBytes*3/4, p.getUsedBytes(), capacityBytes/8)
	})
}

func TestLogLeavesSpaceForTheInbox(t *testing.T) {
	runMission(t, func(m *mission) {
		const freeBytes, textBytes, messageCount = 2 << 20, 40_000, 400
		post, rescuer := m.nodes[0], m.nodes[2]
		for _, p := range []*commandPost{post, rescuer} {
			p.setCapacity(freeBytes)
			for range messageCount {
				p.receiveContent(1, message.Content{Body: []byte(strings.Repeat("a", textBytes)), Urgent: true})
			}
			p.receiveMessage(1, client.ContentTypeMayday, client.Mayday{})
			require.Len(m.t, p.getAlerts("").Maydays, 1)
		}
		rescuer.deleteInbox()
		waitUntilIdle()
		require.LessOrEqual(m.t, len(rescuer.listKeys("view/incident/")), freeBytes/textBytes+1)
		require.Less(m.t, rescuer.getUsedBytes(), int64(freeBytes*7/8))
		require.NotEmpty(m.t, rescuer.getAlerts("").Faults)
		require.Len(m.t, post.listIncidents(""), messageCount+1)
	})
}

// sendPaddedFindings sends findings of the batch "flight". Thirty of them exceed the share of a store of 2 MiB.
func (m *mission) sendPaddedFindings(sender *commandPost, count int) (ids []string) {
	for index := range count {
		ids = append(ids, m.send(sender, "", newPaddedFinding(index, "flight", 0.5, 24_000)))
	}
	return ids
}

func TestEvictedFindingReturnsOnlyIfItIsReopened(t *testing.T) {
	runMission(t, func(m *mission) {
		post, p := m.nodes[0], m.nodes[2]
		ids := m.sendPaddedFindings(m.nodes[1], 30)
		m.deliverAll()
		_, err := post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: "h1/flight"})
		require.NoError(m.t, err)
		p.setCapacity(2 << 20)
		m.deliverAll()
		require.False(m.t, p.hasEvent(ids[0]))
		require.Empty(m.t, p.listIncidents("message_id="+ids[0]))
		repairedCount := p.getCounter("mission_repaired_events")
		m.restart(p)
		require.NoError(m.t, p.log.RequestCatchUp(m.t.Context()))
		m.deliverAll()
		require.Equal(m.t, repairedCount, p.getCounter("mission_repaired_events"))

		m.respond(post, ids[0], client.ResponseAcknowledged, "")
		m.deliverAll()
		require.Equal(m.t, map[string]bool{ids[0]: true}, listOpenMessages(p))
	})
}

func TestOwnFindingIsEvictedOnlyOnceAPostHasIt(t *testing.T) {
	runMission(t, func(m *mission) {
		p := m.nodes[2]
		p.setCapacity(2 << 20)
		ids := m.sendPaddedFindings(p, 40)
		for index := range ids {
			m.send(p, "", client.SurvivorReport{JobID: fmt.Sprint("job", index), IsWithdrawn: true})
		}
		m.deliverAll(m.nodes[0], m.nodes[firstPost])
		require.False(m.t, slices.ContainsFunc(ids, func(id string) bool { return !p.hasEvent(id) }))
		m.deliverAll()
		require.False(m.t, p.hasEvent(ids[0]))
		require.True(m.t, m.nodes[0].hasEvent(ids[0]))
	})
}

func TestReplacedMarkerEditsAndSearchedGroundAreEvicted(t *testing.T) {
	runMission(t, func(m *mission) {
		p, sender := m.nodes[2], m.nodes[1]
		p.setCapacity(2 << 20)
		ground := message.Content{ContentType: client.ContentTypeCoverage, Body: []byte(`{"scans":[]}`)}
		sent, err := p.SendMessage(m.t.Context(), message.Request{Content: ground, Recipients: p.GetRoster().GetAudience(p.self)})
		require.NoError(m.t, err)
		m.deliverAll()
		for index := range 100 {
			m.send(sender, "", client.Marker{UID: "camp", Position: getPositionEast(0, 0), Remarks: fmt.Sprint(index, strings.Repeat("r", 20_000))})
		}
		m.deliverAll()
		require.False(m.t, p.hasEvent(sent.ID.String()))
		require.Less(m.t, p.getUsedBytes(), int64(1<<20))
		require.True(m.t, strings.HasPrefix(p.listIncidents("kind=marker")[0].Text, "99r"))
	})
}

// TestRandomEvictionsLoseNoOpenIncident gives h2 a store that the ended incidents exceed several times.
func TestRandomEvictionsLoseNoOpenIncident(t *testing.T) {
	for offset := range (*historyCount + 3) / 4 {
		t.Run(fmt.Sprint("seed ", *firstHistorySeed+offset), func(t *testing.T) {
			runMission(t, func(m *mission) {
				random, p := rand.New(rand.NewPCG(*firstHistorySeed+offset, 3)), m.nodes[2]
				p.setCapacity(2 << 20)
				var ids []string
				for index := range 300 {
					ids = m.runEvictionOperation(random, index, ids)
					m.deliverMessages()
					time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
				}
				m.deliverAll()
				p.setCapacity(0) // a repair now brings what the full log has deferred
				m.deliverAll()
				describeOpen := func(p *commandPost) (described []string) {
					for _, record := range p.listIncidents("status=open&limit=500") {
						described = append(described, fmt.Sprint(record.ID, record.Status, record.AssigneeAddress))
					}
					return slices.Sorted(slices.Values(described))
				}
				require.Equal(m.t, describeOpen(m.nodes[0]), describeOpen(p))
				require.False(m.t, slices.ContainsFunc(ids, func(id string) bool { return !m.nodes[0].hasEvent(id) }))
				require.True(m.t, slices.ContainsFunc(ids, func(id string) bool { return !p.hasEvent(id) }), "nothing was evicted")
			})
		})
	}
}

// runEvictionOperation returns ids with the root that it has sent, if any.
func (m *mission) runEvictionOperation(random *rand.Rand, index int, ids []string) []string {
	sender, post := m.nodes[1+random.IntN(2)], m.nodes[pickItem(random, []int{0, firstPost})]
	switch kind := random.IntN(100); {
	case kind < 25:
		return append(ids, m.send(sender, "", newPaddedFinding(index, "flight", 0.5, 30_000)))
	case kind < 30:
		return append(ids, m.send(sender, "", strings.Repeat("u", 20_000), client.AddressCommandPost, "team:north"))
	case kind < 38:
		m.send(sender, "", client.SurvivorReport{JobID: fmt.Sprint("job", random.IntN(index+1)), IsWithdrawn: true})
	case kind < 44:
		_, err := post.log.CloseBatch(m.t.Context(), incident.BatchClosure{Batch: sender.self.String() + "/flight"})
		require.NoError(m.t, err)
	case kind < 84:
		status := pickItem(random, append(event.Statuses, client.ResponseClosed, client.ResponseClosed, client.ResponseClosed))
		if records := post.listIncidents(map[bool]string{true: "status=open"}[status == client.ResponseClosed]); len(records) > 0 {
			request := incident.ResponseRequest{Incident: pickItem(random, records).ID, Status: status}
			if status == client.ResponseAssigned {
				request.Assignee = new(pickItem(random, []string{"h2", "h3"}))
			}
			if _, err := post.log.Respond(m.t.Context(), request, ""); err != nil {
				require.ErrorIs(m.t, err, incident.ErrChanged)
			}
		}
	case kind < 88:
		m.restart(sender)
		m.clockSteps[sender.self] += time.Duration(random.IntN(5)-3) * time.Hour
	default:
		m.connect(slices.DeleteFunc(m.listNodes(), func(*commandPost) bool { return random.IntN(5) == 0 }))
	}
	return ids
}
