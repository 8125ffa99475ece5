package access

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// ForecastChannels returns the index in channels that each drone of an idle swarm takes, by the drone's index.
// stations holds their positions relative to the mission's origin.
func ForecastChannels(stations []geo.Point, channels []radio.ChannelInfo) []int {
	indexes, m := make([]int, len(stations)), newChannelMap(len(channels))
	hasRadarChannel := slices.ContainsFunc(channels, func(channel radio.ChannelInfo) bool { return channel.HasRadarDetection })
	for index, station := range stations {
		if hasRadarChannel {
			indexes[index] = selectFirstChannel(index, len(stations), len(channels), (&Radio{IsMonitoring: true}).getGroupSize())
		} else {
			scaled := m.scaleForDensity(m.isDenseWith(countStationsNear(stations, station) - 1))
			indexes[index] = scaled.getChannelIndex(scaled.findRegion(station))
		}
	}
	return indexes
}

// countStationsNear returns the number of stations within denseDistanceM of center, which may be one of them.
func countStationsNear(stations []geo.Point, center geo.Point) (count int) {
	for _, station := range stations {
		if station.Distance(center) < denseDistanceM {
			count++
		}
	}
	return count
}

// ForecastScoreDB returns how a handheld ranks an idle drone with clientCount handhelds, to which its uplink has snrDB.
func ForecastScoreDB(snrDB, clientCount float64) float64 {
	return min(snrDB, maxUsefulSNRDB) - getClientCostDB(clientCount)
}
