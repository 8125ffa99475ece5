package tak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// waitForMaydays waits until a handheld has the given numbers of open and of ended mayday incidents.
func waitForMaydays(t *testing.T, swarm *inprocess.Swarm, callsign string, openCount, endedCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		list, err := swarm.Server.GetIncidentLog(swarm.GetHandheld(callsign)).ListIncidents(t.Context(), incident.Query{})
		counts := map[bool]int{}
		for _, record := range list.Incidents {
			if record.Kind == fold.KindMayday {
				counts[record.IsOpen()]++
			}
		}
		return err == nil && counts[true] == openCount && counts[false] == endedCount
	}, inprocess.Timeout, 20*time.Millisecond)
}

func TestAlertOfABackupSuppressesNoNewEmergency(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	require.Len(t, listOwnMaydays(t, swarm, device), 1)
	backup := swarm.CreateBackup(inprocess.Alpha1)
	device.sendEvent("first-9-1-1", typeEmergencyCancel, cancellationDetail)
	waitForMaydays(t, swarm, inprocess.CommandPost, 0, 1)
	swarm.Options.Uncovered = inprocess.Alpha1
	swarm.ReplaceDisk(inprocess.Alpha1, backup)
	device = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	device.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	device.sendEvent("first-9-1-1", typeEmergency, alertDetail)
	require.Len(t, listOwnMaydays(t, swarm, device)[0].Maydays, 2, "only the first alert after the restore is a further mayday")
	swarm.SetCoverage(inprocess.Alpha1, true)
	waitForMaydays(t, swarm, inprocess.CommandPost, 1, 1)
}

func TestEachAlertOfALostDiskCanBeCancelled(t *testing.T) {
	t.Parallel()
	for _, isBlank := range []bool{false, true} {
		swarm := inprocess.Start(t, inprocess.Options{})
		device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
		device.sendEvent("ended", typeGeofenceAlert, `<emergency type="Geo-fence Breached"/>`)
		device.awaitPong()
		var backup inprocess.Backup
		if !isBlank {
			backup = swarm.CreateBackup(inprocess.Alpha1)
		}
		device.sendEvent("first-9-1-1", typeEmergency, alertDetail)
		device.sendEvent("fence", typeGeofenceAlert, `<emergency type="Geo-fence Breached"/>`)
		device.sendEvent("ended", typeEmergencyCancel, cancellationDetail)
		device.awaitPong()
		waitForMaydayCount := func(callsign string) {
			require.Eventually(t, func() bool {
				list, err := swarm.Server.GetIncidentLog(swarm.GetHandheld(callsign)).ListIncidents(t.Context(), incident.Query{})
				return err == nil && len(list.Incidents) == 1 && len(list.Incidents[0].Maydays) == 4
			}, inprocess.Timeout, 20*time.Millisecond)
		}
		waitForMaydayCount(inprocess.CommandPost)
		swarm.ReplaceDisk(inprocess.Alpha1, backup)
		waitForMaydayCount(inprocess.Alpha1)
		device = connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
		device.sendEvent("first-9-1-1", typeEmergencyCancel, cancellationDetail)
		require.Len(t, listOwnMaydays(t, swarm, device), 1, "the other alert stays open")
		device.sendEvent("fence", typeEmergencyCancel, cancellationDetail)
		waitForMaydays(t, swarm, inprocess.CommandPost, 0, 1)
	}
}
