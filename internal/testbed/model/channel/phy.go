package channel

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// The timing of 802.11a's distributed coordination function.
const (
	preambleTime, shortInterframeSpace = 20 * time.Microsecond, 16 * time.Microsecond
	macAckTime                         = 28 * time.Microsecond // at 24 Mbit/s, with its preamble
	meanBackOffSlots                   = 7.5
	broadcastMbit                      = 6
	// A slot grows by slotStep for each coverageClassM of range.
	baseSlot, slotStep, coverageClassM = 9 * time.Microsecond, 3 * time.Microsecond, 450
)

// getChannelTime returns how long transmission holds its channel.
func (a *Air) getChannelTime(transmission *Transmission) time.Duration {
	if a.model.Scenario.Radio.Air.PHY != scenario.PHY80211a {
		return transmission.Airtime
	}
	rangeM := max(a.model.Trace.Mesh.RangeM, a.model.Trace.Access.RangeM) * trace.NearbyRangeFactor
	slot := baseSlot + slotStep*time.Duration(math.Ceil(rangeM/coverageClassM))
	accessTime := shortInterframeSpace + time.Duration((2+meanBackOffSlots)*float64(slot)) + preambleTime
	if transmission.isBroadcast {
		return accessTime + time.Duration(float64(len(transmission.Data)+radio.PacketOverheadBytes)*getNanosecondsPerByte(broadcastMbit))
	}
	return accessTime + transmission.Airtime + shortInterframeSpace + macAckTime
}
