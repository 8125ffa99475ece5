package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestCorrectionsEndWithAgreementWhateverTheAgesOfTheRecords(t *testing.T) {
	const absenceTime = 100
	anchor, id := uint16(mesh.DroneID(0)), mesh.HandheldID(0)
	for lead := int32(-8); lead <= 8; lead++ {
		for clockOffset := time.Duration(0); clockOffset < locationTimeUnit; clockOffset += locationTimeUnit / 5 {
			absent, present := newTestDirectory(t), newTestDirectory(t)
			absent.observeLocation(id, location{time: absenceTime, anchor: anchor, isAbsent: true})
			present.observeLocation(id, location{time: absenceTime + lead, anchor: anchor})
			present.getRecord(id).isNews = false
			absent.queueNews(id, absent.getRecord(id), 0)
			passNews := func(from, to *directory, fromTime, toTime time.Duration) {
				if len(from.news.queue) > 0 {
					from.addNews(nil, len(from.news.queue), fromTime)
					copyRecords(from, to, fromTime, toTime)
				}
			}
			for now := time.Minute; now < time.Minute+time.Second; now += 130 * time.Millisecond {
				passNews(absent, present, now, now+clockOffset)
				passNews(present, absent, now+locationTimeUnit/2+clockOffset, now+locationTimeUnit/2)
			}
			isAbsent := absent.getLocation(id).isAbsent
			require.Equal(t, isAbsent, present.getLocation(id).isAbsent, "lead %d, clockOffset %v", lead, clockOffset)
			require.True(t, isAbsent && lead < 0 || !isAbsent && lead >= -maxRoundTripAge, "the older record won at lead %d", lead)
			require.Empty(t, append(absent.news.queue, present.news.queue...), "the corrections continue at lead %d", lead)
		}
	}
}

func TestSimultaneousObservationsDoNotCorrectEachOther(t *testing.T) {
	id, d := mesh.HandheldID(0), newTestDirectory(t)
	d.observeLocation(id, location{anchor: 2})
	require.False(t, d.observeLocation(id, location{anchor: 3, time: -1}))
	require.True(t, d.observeLocation(id, location{anchor: 3, time: -2 * maxRoundTripAge}))
}

func TestNamedAnchorSupersedesAStandInOnlyWhileItIsReachable(t *testing.T) {
	r := newOfflineRouter(t, mesh.DroneID(0))
	fillTables(t, r)
	r.drone.routes.routes[mesh.DroneID(2)].via = r.getNeighbor(mesh.DroneID(2))
	id, d := mesh.HandheldID(0), &r.drone.directory
	standIn, named := location{anchor: uint16(mesh.DroneID(0)), time: 10, isStandIn: true}, d.getLocation(id)
	require.True(t, d.isSuperseded(standIn, named))
	require.False(t, d.isSuperseded(named, standIn))
	named.anchor = uint16(mesh.DroneID(1))
	require.True(t, d.isSuperseded(named, standIn))
	require.False(t, d.isSuperseded(standIn, named))
}

func TestEpochOrdersRecordsThatWereDelayed(t *testing.T) {
	const delay = 50 // in locationTimeUnit
	for name, test := range map[string]struct {
		observed       location
		expectedAnchor uint16
	}{
		"an earlier epoch that seems younger": {location{anchor: 3, epoch: 0xffff, time: delay}, 2},
		"a later epoch that seems older":      {location{anchor: 3, epoch: 1, time: -delay}, 3},
		"a younger record of another run":     {location{anchor: 3, epoch: 0x8000, time: 1}, 3},
		"an older record of another run":      {location{anchor: 3, epoch: 0x4000, time: -delay}, 2},
		"another run with a similar epoch":    {location{anchor: 3, epoch: 0xffff, time: maxAgeError + 1}, 3},
	} {
		id, d := mesh.HandheldID(0), newTestDirectory(t)
		d.observeLocation(id, location{anchor: 2})
		d.observeLocation(id, test.observed)
		require.Equal(t, test.expectedAnchor, d.getLocation(id).anchor, name)
	}
}

// A restart can draw an epoch just below the previous one. That run's record must not take on the age of those that it replaces.
func TestRecordOfAnEarlierRunDoesNotStayYoung(t *testing.T) {
	id, d := mesh.HandheldID(0), newTestDirectory(t)
	d.observeLocation(id, location{anchor: 2, epoch: 1, time: maxAgeError})
	d.observeLocation(id, location{anchor: 3, epoch: 5})
	d.observeLocation(id, location{anchor: 2, epoch: 1, time: maxAgeError + 1})
	require.Equal(t, uint16(2), d.getLocation(id).anchor)
}

func TestRefreshPeriodIsBoundedForAnySwarmAndCrowd(t *testing.T) {
	d, id := newOpenDirectory(t), mesh.HandheldID(0)
	for index := range 1000 {
		d.ring.drones = append(d.ring.drones, mesh.DroneID(index))
	}
	for index := range 100 {
		d.observeLocation(mesh.HandheldID(index), location{anchor: uint16(d.routes.self)})
		d.registrar.anchored = append(d.registrar.anchored, mesh.HandheldID(index))
	}
	for now := time.Minute; now < 10*time.Minute; now += time.Second {
		d.startRegistrations(now)
		require.LessOrEqual(t, d.getRecord(id).registration.repeatTime, toLocationTime(now+maxRefreshPeriod))
	}
}
