package access

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/predict"
)

func newMotion(at time.Duration, position, velocity geo.Point) predict.Motion {
	return predict.Motion{Fix: geo.Fix{Valid: true, Position: position, Velocity: velocity}, Time: at}
}

func TestAdvertisementRoundTripsBetweenClocksAndEveryTruncationFails(t *testing.T) {
	const sendTime, receiveTime = 100 * time.Second, 7 * time.Second
	sent := Advertisement{
		Cell:        Cell{Status: Status{44, 20, 100, true}, Motion: newMotion(sendTime, geo.Point{X: 5000, Y: -300}, geo.Point{})},
		SwitchDelay: 700 * time.Millisecond, PowerDBm: 17,
		Neighbors: []Cell{
			{Drone: mesh.DroneID(900), Status: Status{6, 255, 0, false}, Time: sendTime - 2*time.Second, Motion: newMotion(sendTime-2*time.Second, geo.Point{X: 4000}, geo.Point{X: 20})},
			{Drone: mesh.DroneID(1), Status: Status{Channel: 1}, Time: sendTime},
		},
	}
	encoded := sent.AppendTo(nil, sendTime)
	var received Advertisement
	decode := func(data []byte) error {
		reader := wire.NewReader(data)
		received.Decode(reader, mesh.DroneID(0), newMotion(receiveTime, sent.Motion.Position, geo.Point{}))
		return reader.Err()
	}
	for length := range encoded {
		require.Error(t, decode(encoded[:length]), length)
	}
	require.NoError(t, decode(encoded))
	assert.Equal(t, []any{sent.Status, sent.SwitchDelay, sent.PowerDBm}, []any{received.Status, received.SwitchDelay, received.PowerDBm})
	require.Len(t, received.Neighbors, 2)
	for index, neighbor := range received.Neighbors {
		expected := sent.Neighbors[index]
		assert.Equal(t, []any{expected.Drone, expected.Status, expected.Motion.Valid}, []any{neighbor.Drone, neighbor.Status, neighbor.Motion.Valid})
		assert.Equal(t, sendTime-expected.Time+ageUnit, receiveTime-neighbor.Time, "each hop adds to the age")
	}
	assert.Less(t, received.Neighbors[0].Motion.GetPosition(receiveTime+time.Second).Distance(geo.Point{X: 4060}), float64(positionUnit))
}

func TestRandomBytesDecodeToABoundedAdvertisement(t *testing.T) {
	random, data := rand.NewChaCha8([32]byte{1}), make([]byte, 200)
	var received Advertisement
	for range 10_000 {
		_, _ = random.Read(data) // it never fails
		received.Decode(wire.NewReader(data), mesh.DroneID(0), predict.Motion{})
		require.LessOrEqual(t, len(received.Neighbors), maxNeighborCount)
		require.LessOrEqual(t, received.BusyPercent, uint8(100))
	}
}

func TestDronesOfOneChannelAreFarApartInASquareFleet(t *testing.T) {
	for channelCount, minDistance := range map[int]float64{3: 1.4, 7: 2.2, 11: 3.1} {
		for side := 4; side <= 32; side++ {
			byChannel := map[int][]geo.Point{}
			for index := range side * side {
				channel, station := selectFirstChannel(index, side*side, channelCount, 1), geo.Point{X: float64(index % side), Y: float64(index / side)}
				nearest := math.Inf(1)
				for _, other := range byChannel[channel] {
					nearest = min(nearest, station.Distance(other))
				}
				require.Greater(t, nearest, minDistance, "drone %d of %d on %d channels", index, side*side, channelCount)
				byChannel[channel] = append(byChannel[channel], station)
			}
			require.Len(t, byChannel, channelCount)
		}
	}
}

func TestDroneSharesItsFirstChannelWithAtMostOneNearDroneWhichIsAdjacent(t *testing.T) {
	const channelCount, minDistance = 11, 3.5
	for side := 4; side <= 32; side++ {
		pairedCount := 0
		for index := range side * side {
			var near []int
			for other := range side * side {
				distance := math.Hypot(float64(index%side-other%side), float64(index/side-other/side))
				if other != index && distance < minDistance && selectFirstChannel(other, side*side, channelCount, 2) == selectFirstChannel(index, side*side, channelCount, 2) {
					near = append(near, other)
				}
			}
			require.Subset(t, []int{index - 1, index + 1}, near, "drone %d of %d", index, side*side)
			require.LessOrEqual(t, len(near), 1)
			pairedCount += len(near)
		}
		require.GreaterOrEqual(t, pairedCount, side*(side-1))
	}
}
