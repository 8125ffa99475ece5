// Package hardware holds the fixed figures of the Wi-Fi model: the radios and channels of each profile, the
// rates, and the path loss. docs/wifi.md lists them. They are assumptions, and none was measured.
package hardware

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// SubchannelMHz is the width of one channel number.
const SubchannelMHz = 20

// Band is a frequency range. Filters separate the radios of one drone that are in different bands.
type Band struct {
	Name string
	// LossAt1MDB is the path loss at 1 m, and NoiseDBm the noise in SubchannelMHz.
	LossAt1MDB, NoiseDBm float64
	baseFrequencyMHz     int // of channel 0
	lastNumber           int
	cardPowerDBm         float64 // the highest conducted power of a card
}

var (
	band24 = &Band{"2.4 GHz", 40.2, -91, 2407, 13, 21}
	band52 = &Band{"5.2 GHz", 46.8, -94, 5000, 64, 24}
	band55 = &Band{"5.5 GHz", 47.7, -94, 5000, 144, 24}
	band58 = &Band{"5.8 GHz", 47.7, -94, 5000, 177, 27}
)

// FindBand returns the band of the 20 MHz channel number, or nil if number is above all bands.
func FindBand(number int) *Band {
	for _, band := range []*Band{band24, band52, band55, band58} {
		if number <= band.lastNumber {
			return band
		}
	}
	return nil
}

// Channel is a block of adjacent 20 MHz channels that radios of one role may bond. Signals on different
// Channels do not interfere.
type Channel struct {
	Role radio.Role
	Band *Band
	// Numbers lists the 20 MHz channels in ascending order.
	Numbers           []int
	HasRadarDetection bool
	// The limits of the conducted and of the radiated power. Zero is no limit.
	powerDBm, eirpDBm float64
}

// NewChannel returns a block of one band on which a country allows eirpDBm.
func NewChannel(role radio.Role, numbers []int, eirpDBm float64, hasRadarDetection bool) Channel {
	band := FindBand(numbers[0])
	return Channel{role, band, numbers, hasRadarDetection, band.cardPowerDBm, eirpDBm}
}

// GetWidthMHz returns the width of the whole block.
func (c *Channel) GetWidthMHz() int { return SubchannelMHz * len(c.Numbers) }

// GetFrequencyMHz returns the center frequency of the 20 MHz channel number.
func (c *Channel) GetFrequencyMHz(number int) int { return c.Band.baseFrequencyMHz + 5*number }

// GetMaxPowerDBm returns the highest conducted power of the node id.
func (c *Channel) GetMaxPowerDBm(id mesh.NodeID) float64 {
	return min(cmp.Or(c.powerDBm, math.Inf(1)), cmp.Or(c.eirpDBm, math.Inf(1))-GetAntennaGainDB(id))
}

// GetSubchannels returns a bit for each element of Numbers that a signal of widthMHz with the primary channel number covers.
func (c *Channel) GetSubchannels(number, widthMHz int) uint8 {
	count := widthMHz / SubchannelMHz
	return (1<<count - 1) << (slices.Index(c.Numbers, number) / count * count)
}

// Profile lists the channels of a swarm's radios. The first channel of each role has no radar detection, if any has none.
type Profile []Channel

// listNarrowChannels returns a copy of template for each of numbers.
func listNarrowChannels(template Channel, numbers ...int) (channels Profile) {
	for _, number := range numbers {
		template.Numbers = []int{number}
		channels = append(channels, template)
	}
	return channels
}

var twoRadioProfile = slices.Concat(
	listNarrowChannels(Channel{Role: radio.RoleAccess, Band: band24, powerDBm: 21}, 1, 6, 11),
	listNarrowChannels(Channel{Role: radio.RoleAccess, Band: band52, powerDBm: 23}, 36, 40, 44, 48),
	Profile{{Role: radio.RoleMesh, Band: band58, Numbers: []int{149, 153, 157, 161}, powerDBm: 27}},
)

var profiles = map[string]Profile{
	"two_radio": twoRadioProfile,
	"three_radio": slices.Concat(
		twoRadioProfile,
		listNarrowChannels(Channel{Role: radio.RoleAccess, Band: band52, HasRadarDetection: true, powerDBm: 24}, 52, 56, 60, 64),
		Profile{{Role: radio.RoleThird, Band: band55, Numbers: []int{100, 104, 108, 112}, HasRadarDetection: true, powerDBm: 24}},
	),
	"europe": slices.Concat(
		listNarrowChannels(Channel{Role: radio.RoleAccess, Band: band24, eirpDBm: 20}, 1, 6, 11),
		listNarrowChannels(Channel{Role: radio.RoleMesh, Band: band52, eirpDBm: 23}, 40),
	),
}

// GetProfile returns the profile name, or nil if there is none. The caller must not modify it.
func GetProfile(name string) Profile { return profiles[name] }

// ListProfileNames returns the names of all profiles in ascending order.
func ListProfileNames() []string { return slices.Sorted(maps.Keys(profiles)) }

// FindChannel returns the index of the block that contains the 20 MHz channel number, or -1.
func (p Profile) FindChannel(number int) int {
	return slices.IndexFunc(p, func(c Channel) bool { return slices.Contains(c.Numbers, number) })
}

// FindRole returns the index of the first channel of role, or -1.
func (p Profile) FindRole(role radio.Role) int {
	return slices.IndexFunc(p, func(c Channel) bool { return c.Role == role })
}
