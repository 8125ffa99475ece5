package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// crowdedStore gives the mission log its least space.
type crowdedStore struct{ store.Store }

func (crowdedStore) GetUnusedBytes() int64 { return 0 }

func TestRescuerEvictsClosedFindingsFromARealStoreAndGetsTheDeferredOnes(t *testing.T) {
	const findingCount = 30
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) { member.Store = crowdedStore{member.Store} }})
	getLog := func(callsign string) *incident.Log { return f.Server.GetIncidentLog(f.GetHandheld(callsign)) }
	waitForCount := func(callsign, status string, isExpected func(count int) bool) {
		t.Helper()
		require.Eventually(t, func() bool {
			list, err := getLog(callsign).ListIncidents(t.Context(), incident.Query{Status: status})
			return err == nil && isExpected(list.MatchCount)
		}, 3*time.Minute, 50*time.Millisecond)
	}
	for index := range findingCount {
		report := client.SurvivorReport{JobID: fmt.Sprint(index), Batch: fmt.Sprint(index / 20), Warnings: []string{strings.Repeat("w", 35_000)}}
		content, err := client.NewContent(report)
		require.NoError(t, err)
		_, err = f.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressCommandPost, "team:Alpha"}, Content: content})
		require.NoError(t, err)
	}
	waitForCount(inprocess.CommandPost, incident.StatusOpen, func(count int) bool { return count == findingCount })
	require.Eventually(t, func() bool { return len(getLog(inprocess.Alpha2).GetProgress().Faults) > 0 }, time.Minute, 50*time.Millisecond)

	closedCount, err := getLog(inprocess.CommandPost).CloseBatch(t.Context(), incident.BatchClosure{Batch: f.GetHandheld(inprocess.Alpha1).GetContact().ID.String() + "/0"})
	require.NoError(t, err)
	require.Equal(t, 20, closedCount)
	waitForCount(inprocess.Alpha2, "closed", func(count int) bool { return count > 0 && count < closedCount })
	f.Restart()
	waitForCount(inprocess.Alpha2, incident.StatusOpen, func(count int) bool { return count == findingCount-closedCount })
}
