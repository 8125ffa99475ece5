package tak

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// reserveOnlyDisk is a full disk that discards each write without a callback, unless it only deletes or may use a reserve.
type reserveOnlyDisk struct {
	store.Store
	reservedPositionCount *atomic.Int64
}

func (d reserveOnlyDisk) Write(done func(error), operations ...store.Operation) {
	if slices.ContainsFunc(operations, func(o store.Operation) bool {
		return o.UseReserve && strings.HasSuffix(o.Key, "service/remote-position")
	}) {
		d.reservedPositionCount.Add(1)
	}
	if done != nil || slices.ContainsFunc(operations, func(o store.Operation) bool { return o.UseReserve || o.IsUrgent }) ||
		!slices.ContainsFunc(operations, func(o store.Operation) bool { return !o.Delete }) {
		d.Store.Write(done, operations...)
	}
}

func TestPositionOfALostDeviceSurvivesARestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	var reservedCount atomic.Int64
	f := newPositionFixture(t, 0)
	f.swarm.Options.WrapStore = func(disk store.Store) store.Store { return reserveOnlyDisk{disk, &reservedCount} }
	f.swarm.Restart()
	reportLatitude := func(latitude float64) {
		report := service.PositionReport{Position: &client.Position{Latitude: latitude, Longitude: 20.25}, DeviceCallsign: "first"}
		f.swarm.GetHandheld(inprocess.Alpha1).Positions.SetDeviceReport(report, 5*time.Minute)
	}
	reportLatitude(10.49)
	f.sendMayday(client.Mayday{})
	for step := range 100 {
		reportLatitude(10.5 + float64(step%2)*0.0001)
	}
	f.disconnectDevice()
	f.swarm.CallOnLoop(func() {})
	f.swarm.Restart()
	require.True(t, f.awaitReport(true))
	require.EqualValues(t, 2, reservedCount.Load(), "a resting device uses no reserve")
}
