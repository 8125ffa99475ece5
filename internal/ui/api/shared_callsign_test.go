package api_test

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

var distantPosition = client.Position{Latitude: -6.2, Longitude: 35.8}

// lostDiskFixture has an open mayday of Medic@h0, and h0 on a blank disk that gets no repair until repairLog.
type lostDiskFixture struct {
	*fixture
	isRepairEnabled atomic.Bool
	firstID         string
}

func newLostDiskFixture(t *testing.T) *lostDiskFixture {
	f := &lostDiskFixture{}
	f.isRepairEnabled.Store(true)
	f.fixture = newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Network = switchedRepairs{member.Network, &f.isRepairEnabled}
	}})
	f.Options.Adapt = func(member *service.Member) {
		f.isRepairEnabled.Store(false)
		member.Network = switchedRepairs{member.Network, &f.isRepairEnabled}
	}
	f.firstID = f.pairMedicAndLoseDisk()
	return f
}

// repairLog returns once h0 has the first mayday again.
func (f *lostDiskFixture) repairLog() {
	f.isRepairEnabled.Store(true)
	f.waitForIncident(inprocess.Alpha1, f.firstID, (*fold.Incident).IsOpen)
}

func (f *fixture) deliverMayday(pairing client.Pairing, mayday client.Mayday) (id string) {
	body, err := json.Marshal(mayday)
	require.NoError(f.t, err)
	return deliverContent(f.t, f.connectPhone(pairing), "command-post", client.Content{ContentType: client.ContentTypeMayday, Data: body}).ID
}

// waitForIncident returns the incident of messageID that the handheld with callsign has for the phone Medic, once isExpected holds.
func (f *fixture) waitForIncident(callsign, messageID string, isExpected func(*fold.Incident) bool) (record *fold.Incident) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		list, err := f.Server.GetIncidentLog(f.GetHandheld(callsign)).ListIncidents(f.t.Context(), incident.Query{Reader: "Medic", MessageIDs: []string{messageID}})
		require.NoError(t, err)
		require.Len(t, list.Incidents, 1)
		record = list.Incidents[0]
		require.True(t, isExpected(record), "%+v", record)
	}, inprocess.Timeout, 20*time.Millisecond)
	return record
}

func isCancelled(record *fold.Incident) bool { return record.State == fold.StateCancelled }

func TestNewPersonsMaydayStaysApartFromTheFormerHoldersAfterALostDisk(t *testing.T) {
	f := newLostDiskFixture(t)
	second := f.pairPhone("h0", "Medic")
	secondID := f.deliverMayday(second, client.Mayday{Position: &distantPosition})
	f.repairLog()
	f.waitForRevokedPhone("Medic")
	require.Equal(t, []string{secondID}, f.waitForIncident(inprocess.CommandPost, secondID, (*fold.Incident).IsOpen).MessageIDs)
	require.True(t, fold.HasMoved(f.waitForIncident(inprocess.CommandPost, f.firstID, (*fold.Incident).IsOpen).GetDestination(), &distantPosition))

	// The callsign returns to its first holder, who continues and ends only the first mayday.
	first := f.replacePhone("h0", "Medic")
	thirdID := f.deliverMayday(first, client.Mayday{Text: "still here"})
	require.Equal(t, []string{f.firstID, thirdID}, f.waitForIncident(inprocess.CommandPost, thirdID, (*fold.Incident).IsOpen).MessageIDs)
	f.deliverMayday(first, client.Mayday{Cancel: true})
	f.waitForIncident(inprocess.CommandPost, f.firstID, isCancelled)
	f.waitForIncident(inprocess.CommandPost, secondID, (*fold.Incident).IsOpen)
}

func TestNewPersonsCancellationEndsOnlyTheirOwnMayday(t *testing.T) {
	f := newLostDiskFixture(t)
	second := f.pairPhone("h0", "Medic")
	secondID := f.deliverMayday(second, client.Mayday{Position: &distantPosition})
	_, err := f.connectPhone(second).SendMessage(t.Context(), client.MessageRequest{
		To: []string{"command-post"}, Content: client.Content{ContentType: client.ContentTypeMayday, Data: []byte(`{"cancel": true}`)}, KnownMaydayIDs: []string{f.firstID, secondID},
	})
	require.NoError(t, err)
	f.waitForIncident(inprocess.CommandPost, secondID, isCancelled)
	f.repairLog()
	f.waitForIncident(inprocess.CommandPost, f.firstID, (*fold.Incident).IsOpen)
}

func TestSamePersonsMaydayJoinsTheEarlierOneAfterTheRepair(t *testing.T) {
	f := newLostDiskFixture(t)
	returning := f.replacePhone("h0", "Medic")
	secondID := f.deliverMayday(returning, client.Mayday{Position: &distantPosition})
	f.repairLog()
	f.waitForIncident(inprocess.CommandPost, secondID, func(record *fold.Incident) bool {
		return slices.Equal(record.MessageIDs, []string{f.firstID, secondID}) && !fold.HasMoved(record.GetDestination(), &distantPosition)
	})
	f.deliverMayday(returning, client.Mayday{Cancel: true})
	require.Len(t, f.waitForIncident(inprocess.CommandPost, f.firstID, isCancelled).MessageIDs, 2)
}

func TestSamePersonsCancellationBeforeTheRepairEndsTheEarlierMayday(t *testing.T) {
	f := newLostDiskFixture(t)
	f.deliverMayday(f.replacePhone("h0", "Medic"), client.Mayday{Cancel: true})
	f.isRepairEnabled.Store(true)
	f.waitForIncident(inprocess.CommandPost, f.firstID, isCancelled)
}
