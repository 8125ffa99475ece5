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
			indexes[index] = m.getChannelIndex(m.findRegion(station))
		}
	}
	return indexes
}

// ForecastScoreDB returns how a handheld ranks an idle drone with clientCount handhelds, to which its uplink has snrDB.
func ForecastScoreDB(snrDB, clientCount float64) float64 {
	return min(snrDB, maxUsefulSNRDB) - getClientCostDB(clientCount)
}
