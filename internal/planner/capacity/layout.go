// Package capacity estimates the load that a swarm carries on Wi-Fi, from the airtime and the processor time that each drone's
// surroundings need. Its propagation is that of the Wi-Fi model. journal/planning.md compares it with the simulator.
package capacity

import (
	"math"
	"math/bits"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// A link counts with these margins above the slowest rate. A path through the mesh needs all of its links at once, and with
	// less than meshLinkMarginDB, sparse swarms were late even without load.
	accessLinkMarginDB, meshLinkMarginDB = 3, 9
	// maxAccessDistanceM is the reach of the access radios' coverage class.
	maxAccessDistanceM = 6 * radio.CoverageClassM
)

var drone, handheld = mesh.DroneID(0), mesh.HandheldID(0)

// User stands for Count rescuers. The weights give its share of all jobs, and of all messages.
type User struct {
	Position                        geo.Point
	Count, JobWeight, MessageWeight float64
}

// Load is the traffic of the whole swarm.
type Load struct {
	JobsPerS, MessagesPerS float64
	UploadBytes            float64
	// WorkS is the time for which a job occupies all cores of one drone.
	WorkS float64
}

// Layout is a swarm at one moment. Its positions are relative to the mission's origin.
type Layout struct {
	Stations     []geo.Point
	Users        []User
	CommandPost  geo.Point
	Profile      hardware.Profile
	GroundLossDB float64
}

// Network is a Layout with the access channel of each drone.
type Network struct {
	Layout
	Channels []*hardware.Channel
	// ReachesM holds the distance on the map up to which each drone covers a handheld.
	ReachesM []float64
}

// NewNetwork gives each drone the channel that its own code would take.
func NewNetwork(layout Layout) *Network {
	var infos []radio.ChannelInfo
	var channels []*hardware.Channel
	for index := range layout.Profile {
		if channel := &layout.Profile[index]; channel.Role == radio.RoleAccess {
			infos, channels = append(infos, radio.ChannelInfo{Number: channel.Numbers[0], HasRadarDetection: channel.HasRadarDetection}), append(channels, channel)
		}
	}
	n := &Network{Layout: layout}
	for _, index := range access.ForecastChannels(layout.Stations, infos) {
		n.Channels = append(n.Channels, channels[index])
		n.ReachesM = append(n.ReachesM, min(maxAccessDistanceM, channels[index].GetRangeM(drone, handheld, n.GroundLossDB+accessLinkMarginDB)))
	}
	return n
}

// getSNR returns the mean ratio of signal to noise in each 20 MHz of a signal from sender at full power and width.
func (n *Network) getSNR(channel *hardware.Channel, sender, receiver mesh.NodeID, distanceM float64) float64 {
	budgetDB := channel.GetMaxPowerDBm(sender) + hardware.GetAntennaGainDB(sender) + hardware.GetAntennaGainDB(receiver) - channel.Band.LossAt1MDB - channel.Band.NoiseDBm
	if sender != receiver {
		budgetDB -= n.GroundLossDB
	}
	return hardware.ToRatio(budgetDB) * hardware.GetPathGain(sender, receiver, hardware.GetSquaredDistance(sender, receiver, distanceM*distanceM)) / float64(len(channel.Numbers))
}

// CountDronesInReach returns the number of drones that cover position, up to 2.
func (n *Network) CountDronesInReach(position geo.Point) (count int) {
	for index := 0; index < len(n.Stations) && count < 2; index++ {
		if offset := n.Stations[index].Sub(position); offset.X*offset.X+offset.Y*offset.Y <= n.ReachesM[index]*n.ReachesM[index] {
			count++
		}
	}
	return count
}

// HasReliableMesh reports whether the drones stay connected without any one of them. Otherwise a blocked link has no detour,
// which makes over 1% of the messages late at any load, and a lost drone splits the swarm.
func (n *Network) HasReliableMesh() bool {
	rangeM := n.Profile[n.Profile.FindRole(radio.RoleMesh)].GetRangeM(drone, drone, meshLinkMarginDB)
	// A depth-first search finds a cut vertex as the parent of a subtree that has no link to a drone above that parent.
	depths, hasCutVertex := make([]int, len(n.Stations)), false
	var visitDrone func(index, depth int) (highest int)
	visitDrone = func(index, depth int) (highest int) {
		depths[index], highest = depth, depth
		childCount := 0
		for other, station := range n.Stations {
			switch {
			case station.Distance(n.Stations[index]) > rangeM:
			case depths[other] > 0:
				highest = min(highest, depths[other])
			default:
				reached := visitDrone(other, depth+1)
				childCount++
				highest, hasCutVertex = min(highest, reached), hasCutVertex || reached >= depth && (index != 0 || childCount > 1)
			}
		}
		return highest
	}
	visitDrone(0, 1)
	return !hasCutVertex && !slices.Contains(depths, 0)
}

// getBytesPerS returns the rate of a link with snr on channel. It interpolates between the rates, as the fading does.
func getBytesPerS(channel *hardware.Channel, snr float64) float64 {
	const bytesPerMbit = 1e6 / 8
	rates := hardware.Rates[bits.TrailingZeros(uint(len(channel.Numbers)))*hardware.MCSCount:][:hardware.MCSCount]
	if snr < rates[0].MinSINR {
		return bytesPerMbit * rates[0].Mbit * math.Pow(snr/rates[0].MinSINR, weakLinkExponent)
	}
	for index, next := range rates[1:] {
		if previous := rates[index]; snr < next.MinSINR {
			return bytesPerMbit * (previous.Mbit + (next.Mbit-previous.Mbit)*math.Log(snr/previous.MinSINR)/math.Log(next.MinSINR/previous.MinSINR))
		}
	}
	return bytesPerMbit * rates[len(rates)-1].Mbit
}
