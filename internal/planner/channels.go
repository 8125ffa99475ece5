package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// minAccessPowerDBm leaves out the channels for short-range devices, on which a cell would be much smaller than the others.
const minAccessPowerDBm = 13

// lowMeshChannel is the mesh's channel if it is at 2.4 GHz.
const lowMeshChannel = 11

var (
	// The access radios cannot use radarBand, all of which needs radar detection.
	lowBand, radarBand = hardware.FindBand(1), hardware.FindBand(100)
	// separateLowChannels are the channels at 2.4 GHz that do not overlap.
	separateLowChannels = []int{1, 6, 11}
)

// channelSet is a legal configuration of a drone's radios, and the same for the Wi-Fi model.
type channelSet struct {
	config wifi.Config
	model  scenario.WiFi
}

// listChannelSets returns the legal configurations that agree with the request, one for each band and width of the mesh.
func (r *Request) listChannelSets() (sets []channelSet, err error) {
	rules, err := wifi.ReadRules(r.RegulatoryDatabase, r.Country)
	if err != nil {
		return nil, r.locations.NewError("country", "%v", err)
	}
	var firstErr error
	for _, mesh := range listWideRadios(rules, radio.RoleMesh, r.Radios.MeshChannel, r.Radios.MeshWidthMHz) {
		set, err := r.completeChannelSet(rules, mesh)
		if firstErr = cmp.Or(firstErr, err); err == nil {
			sets = append(sets, set)
		}
	}
	if len(sets) == 0 {
		return nil, r.locations.NewError("radios", "%v", cmp.Or(firstErr, errors.New("no channel of that width is legal for a mesh outdoors in "+r.Country)))
	}
	return sets, nil
}

// listWideRadios returns the strongest channel of each band and width for a radio between drones, from the widest.
// A non-zero channel or widthMHz limits the choice, and a channel is returned even if it is illegal.
func listWideRadios(rules wifi.Rules, role radio.Role, channel, widthMHz int) (radios []wifi.RadioConfig) {
	for _, width := range []int{80, 40, 20} {
		legal := rules.ListChannels(role, width)
		slices.SortStableFunc(legal, func(a, b radio.ChannelInfo) int { return cmp.Compare(b.MaxPowerDBm, a.MaxPowerDBm) })
		hasBand := map[*hardware.Band]bool{}
		for _, info := range legal {
			band := hardware.FindBand(info.Number)
			isCandidate := channel == 0 && !hasBand[band] && (band != lowBand || info.Number == lowMeshChannel)
			if (isCandidate || info.Number == channel) && cmp.Or(widthMHz, width) == width {
				radios, hasBand[band] = append(radios, wifi.RadioConfig{Channels: []int{info.Number}, WidthMHz: width}), true
			}
		}
	}
	if len(radios) == 0 && channel != 0 {
		return []wifi.RadioConfig{{Channels: []int{channel}, WidthMHz: cmp.Or(widthMHz, 20)}}
	}
	return radios
}

// completeChannelSet adds the third and the access radio to mesh, and checks the result as a node will.
func (r *Request) completeChannelSet(rules wifi.Rules, mesh wifi.RadioConfig) (set channelSet, err error) {
	mesh.Interface = "wlan1"
	set.config = wifi.Config{Country: r.Country, Mesh: &mesh, Access: &wifi.RadioConfig{Interface: "wlan0", Channels: r.Radios.AccessChannels}}
	usedBands := map[*hardware.Band]bool{hardware.FindBand(mesh.Channels[0]): true}
	if r.Radios.PerDrone == 3 {
		var best *wifi.RadioConfig
		for _, third := range listWideRadios(rules, radio.RoleThird, r.Radios.ThirdChannel, r.Radios.ThirdWidthMHz) {
			band := hardware.FindBand(third.Channels[0])
			isBetter := best == nil || best.WidthMHz == third.WidthMHz && band == radarBand
			if isBetter && (r.Radios.ThirdChannel != 0 || !usedBands[band] && band != lowBand) {
				best = &third
			}
		}
		if best == nil {
			return set, errors.New("no band is left for a third radio outdoors in " + r.Country + ": set per_drone to 2")
		}
		best.Interface, set.config.Third, usedBands[hardware.FindBand(best.Channels[0])] = "wlan2", best, true
	}
	if len(r.Radios.AccessChannels) == 0 {
		for _, info := range rules.ListChannels(radio.RoleAccess, 20) {
			band := hardware.FindBand(info.Number)
			isFree := !usedBands[band]
			if band == lowBand {
				isFree = slices.Contains(separateLowChannels, info.Number) && !doChannelsOverlap(info.Number, mesh.Channels[0])
			}
			if isFree && info.MaxPowerDBm >= minAccessPowerDBm {
				set.config.Access.Channels = append(set.config.Access.Channels, info.Number)
			}
		}
	}
	if err := set.config.Complete(true); err != nil {
		return set, err
	}
	channels, err := rules.ResolveChannels(&set.config)
	if err != nil {
		return set, err
	}
	set.model.GroundLossDB = r.GroundLossDB
	for role, infos := range channels {
		for _, info := range infos {
			for _, other := range set.model.Channels {
				if doChannelsOverlap(info.Number, other.Numbers[0]) {
					return set, fmt.Errorf("channels %d and %d overlap: at 2.4 GHz, choose channels that are at least 5 apart", other.Numbers[0], info.Number)
				}
			}
			set.model.Channels = append(set.model.Channels, scenario.WiFiChannel{
				Role: radio.RoleNames[role], Numbers: wifi.ListBondedChannels(info.Number, info.MaxWidthMHz),
				EIRPDBm: info.MaxPowerDBm + *set.config.ListRadios()[role].AntennaGainDBi, Radar: info.HasRadarDetection,
			})
		}
	}
	return set, nil
}

func doChannelsOverlap(a, b int) bool {
	return hardware.FindBand(a) == lowBand && max(a-b, b-a) < 5
}

// hasSharedBand reports whether two radios of a drone can be in one band.
func (s channelSet) hasSharedBand() bool {
	roles := map[*hardware.Band]radio.Role{}
	for _, channel := range s.model.GetProfile() {
		if role, isUsed := roles[channel.Band]; isUsed && role != channel.Role {
			return true
		}
		roles[channel.Band] = channel.Role
	}
	return false
}
