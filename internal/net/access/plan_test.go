package access

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestRegionsOfOneChannelAreTheReuseDistanceApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPoint := func() geo.Point { return geo.Point{X: random.Float64() - 0.5, Y: random.Float64() - 0.5}.Scale(30_000) }
	for channelCount := 1; channelCount <= 13; channelCount++ {
		m, indexes := newChannelMap(channelCount), map[int]bool{}
		for range 2000 {
			position := drawPoint()
			own, other := m.findRegion(position), m.findRegion(position.Add(drawPoint().Scale(0.4)))
			indexes[m.getChannelIndex(own)] = true
			require.LessOrEqual(t, position.Distance(m.getCenter(own)), position.Distance(m.getCenter(other)))
			if own != other && m.getChannelIndex(own) == m.getChannelIndex(other) {
				require.Greater(t, m.getCenter(own).Distance(m.getCenter(other)), reuseDistanceM-1.0)
			}
		}
		require.Len(t, indexes, channelCount)
	}
}

// testDrone is a Server whose radio accepts any settings, and whose neighbors the test places.
type testDrone struct {
	*Server
	Neighborhood
	radio.Device
	now           time.Duration
	motion        predict.Motion
	meshBusyShare float64
	clientCount   int
}

func (d *testDrone) Now() time.Duration           { return d.now }
func (d *testDrone) WallTime() time.Time          { return time.Time{} }
func (d *testDrone) GetMotion() *predict.Motion   { return &d.motion }
func (d *testDrone) GetMeshBusyShare() float64    { return d.meshBusyShare }
func (d *testDrone) CountClients() int            { return d.clientCount }
func (*testDrone) Configure(radio.Settings) error { return nil }

// newTestDrone returns the drone with index 1 at the origin. Its channels are numbered from 1, and those above 7 need radar detection.
func newTestDrone(t *testing.T, channelCount int) *testDrone {
	d := &testDrone{motion: predict.Motion{Fix: geo.Fix{Valid: true}}, meshBusyShare: 0.5, clientCount: 10}
	accessRadio := Radio{Device: d, IsMonitoring: true, GetSettings: func(radio.ChannelInfo) radio.Settings { return radio.Settings{} }}
	for index := range channelCount {
		accessRadio.Channels = append(accessRadio.Channels, radio.ChannelInfo{Number: index + 1, HasRadarDetection: index >= 7})
	}
	environment := &mesh.Environment{Self: mesh.Peer{ID: mesh.DroneID(1)}, Clock: d, Random: rand.New(rand.NewPCG(1, 2)), Counters: mesh.Counters{}}
	var err error
	d.Server, err = NewServer(environment, accessRadio, d, 2)
	require.NoError(t, err)
	return d
}

// countChanges returns how often the drone changes its channel in ten minutes. A nil getFix leaves it where it is.
func (d *testDrone) countChanges(getFix func(elapsed time.Duration) geo.Fix) int {
	clear(d.environment.Counters)
	for start := d.now; d.now < start+10*time.Minute; d.now += surveyInterval {
		if d.switchTime = mesh.Never; getFix != nil {
			d.motion = predict.Motion{Fix: getFix(d.now - start), Time: d.now}
		}
		d.reviewChannel(d.now)
	}
	return int(d.environment.Counters["access_channel_changes"])
}

func newTestCell(index int, channel uint8, eastM float64, busyPercent uint8) Cell {
	return Cell{Drone: mesh.DroneID(index), Status: Status{Channel: channel, BusyPercent: busyPercent}, Motion: predict.Motion{Fix: geo.Fix{Valid: true, Position: geo.Point{X: eastM}}}}
}

func TestDroneChangesItsChannelOnlyForAnotherRegion(t *testing.T) {
	spacingM, random := newChannelMap(7).spacingM, rand.New(rand.NewPCG(1, 2))
	flyEast := func(elapsed time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: 20 * elapsed.Seconds()}, Velocity: geo.Point{X: 20}}
	}
	require.Equal(t, int(12_000/spacingM+0.5), newTestDrone(t, 7).countChanges(flyEast))
	require.Zero(t, newTestDrone(t, 7).countChanges(func(time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: spacingM/2 + 300*(random.Float64()-0.5)}}
	}), "on a border")
	require.LessOrEqual(t, newTestDrone(t, 7).countChanges(func(time.Duration) geo.Fix {
		return geo.Fix{Valid: true, Position: geo.Point{X: 1e5 * random.Float64()}}
	}), int(10*time.Minute/minStayTime), "with a faulty position")
	require.Zero(t, newTestDrone(t, 7).countChanges(func(elapsed time.Duration) geo.Fix { return geo.Fix{Position: flyEast(elapsed).Position} }), "without a fix")
	require.Zero(t, newTestDrone(t, 11).countChanges(flyEast), "with channels that need radar detection")
	d := newTestDrone(t, 7)
	d.radio.IsMonitoring = false
	require.Zero(t, d.countChanges(flyEast), "without monitoring")
}

func TestOverloadedRegionLosesOnlyTheDronesAtItsBorder(t *testing.T) {
	for eastM, expectedCount := range map[float64]int{100: 0, 800: 1} {
		d := newTestDrone(t, 7)
		d.motion.Position.X = eastM
		require.Zero(t, d.countChanges(nil))
		d.cells = []Cell{newTestCell(2, uint8(d.channel.Number), 0, 65)}
		require.Equal(t, expectedCount, d.countChanges(nil), "%g m from the center", eastM)
	}
}

func TestDroneVisitsANearHostAndReturns(t *testing.T) {
	const home, other, withRadar = 2, 5, 9
	for name, c := range map[string]struct {
		cells         []Cell
		meshBusyShare float64
		expected      int
	}{
		"near host":                {[]Cell{newTestCell(0, other, 400, 20)}, 0.5, other},
		"distant host":             {[]Cell{newTestCell(0, other, 700, 20)}, 0.5, home},
		"host that moves itself":   {[]Cell{newTestCell(2, other, 400, 20)}, 0.5, home},
		"host that is not alone":   {[]Cell{newTestCell(2, other, 400, 20), newTestCell(3, other, 1000, 20)}, 0.5, other},
		"full group":               {[]Cell{newTestCell(0, other, 400, 20), newTestCell(3, other, 1000, 20), newTestCell(4, other, 1200, 20)}, 0.5, home},
		"near drone at home":       {[]Cell{newTestCell(0, other, 400, 20), newTestCell(2, home, -800, 20)}, 0.5, home},
		"host with radar":          {[]Cell{newTestCell(0, withRadar, 400, 20)}, 0.5, home},
		"busy host":                {[]Cell{newTestCell(0, other, 400, 60)}, 0.5, home},
		"mesh with spare capacity": {[]Cell{newTestCell(0, other, 400, 5)}, 0.15, home},
	} {
		d := newTestDrone(t, 11)
		d.cells, d.meshBusyShare = c.cells, c.meshBusyShare
		require.LessOrEqual(t, d.countChanges(nil), 1, name)
		require.Equal(t, c.expected, d.channel.Number, name)
		d.motion.Position.X = -300
		require.Zero(t, d.countChanges(nil), name)
		d.motion.Position.X = -600
		d.countChanges(nil)
		require.Equal(t, home, d.channel.Number, name)
	}
}

func TestRateIsLimitedOnlyWhereTheRepairsCostMore(t *testing.T) {
	const cheap, costly = 1e-8, 2e-6 // seconds for each byte
	equal := selectOverhearing(21, 21, 0, costly)
	require.Greater(t, equal.Share, 0.85)
	require.Less(t, selectOverhearing(21, 21, 0.4, costly).Share, 0.75)
	weaker := selectOverhearing(21, 15, 0, costly)
	require.Less(t, weaker.RateCount, equal.RateCount)
	require.Greater(t, weaker.Share, 0.85)
	require.Positive(t, weaker.ExtraSecondsPerByte)
	require.Equal(t, mesh.Overhearing{}, selectOverhearing(21, 11, 0, cheap))
	require.Equal(t, mesh.Overhearing{}, selectOverhearing(21, -3, 0, costly))
}

func TestRateLimitLeavesAtLeastOneRate(t *testing.T) {
	for _, c := range []struct{ mask, rateCount, expected uint8 }{{0, 0, 0}, {0, 3, 0b111}, {0, 200, 0}, {0b11110, 3, 0b110}, {0b11000, 2, 0b10}} {
		require.Equal(t, c.expected, limitRateMask(c.mask, c.rateCount), "%+v", c)
	}
}

func TestDenseFleetSpreadsOverTheChannelsAsForecast(t *testing.T) {
	var stations []geo.Point
	for index := range 25 {
		stations = append(stations, geo.Point{X: float64(index%5) * 400, Y: float64(index/5) * 400})
	}
	numbers, forecast := map[int]bool{}, ForecastChannels(stations, newTestDrone(t, 7).radio.Channels)
	for index, station := range stations {
		d := newTestDrone(t, 7)
		d.motion.Position, d.plan.hasRegion = station, false
		for other, position := range stations {
			if other != index {
				d.cells = append(d.cells, Cell{Drone: mesh.DroneID(other + 2), Motion: predict.Motion{Fix: geo.Fix{Valid: true, Position: position}}})
			}
		}
		require.LessOrEqual(t, d.countChanges(nil), 1, "station %d", index)
		require.Equal(t, forecast[index]+1, d.channel.Number, "station %d", index)
		numbers[d.channel.Number] = true
	}
	require.GreaterOrEqual(t, len(numbers), 6)
	require.False(t, newChannelMap(3).isDenseWith(len(stations)))
}

func TestDensityEndsOnlyAtALongerDistanceThanItBegins(t *testing.T) {
	d := newTestDrone(t, 7)
	for _, step := range []struct {
		distanceM float64
		isDense   bool
	}{{900, false}, {700, true}, {900, true}, {1200, false}} {
		d.cells = nil
		for index := range denseNeighborCount {
			d.cells = append(d.cells, newTestCell(index+2, 1, step.distanceM, 0))
		}
		d.updateDensity(0)
		require.Equal(t, step.isDense, d.plan.isDense, "%+v", step)
	}
}
