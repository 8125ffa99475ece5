package wifi

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// lastLowChannel is the last channel at 2.4 GHz.
const lastLowChannel = 13

// highBands holds the first and the last channel of each band at 5 GHz. Wide channels are aligned to the first.
var highBands = [...][2]int{{36, 64}, {100, 144}, {149, 177}}

// getFrequencyMHz returns the center of a 20 MHz channel, or 0 if number names none.
func getFrequencyMHz(number int) int {
	if number >= 1 && number <= lastLowChannel {
		return 2407 + 5*number
	}
	for _, band := range highBands {
		if number >= band[0] && number <= band[1] && (number-band[0])%4 == 0 {
			return 5000 + 5*number
		}
	}
	return 0
}

// ListBondedChannels returns the 20 MHz channels that a channel of widthMHz around primary covers.
func ListBondedChannels(primary, widthMHz int) (numbers []int) {
	span, first := 4*widthMHz/narrowWidthMHz, primary
	for _, band := range highBands {
		if primary >= band[0] {
			first = band[0] + (primary-band[0])/span*span
		}
	}
	for number := first; number < first+span; number += 4 {
		numbers = append(numbers, number)
	}
	return numbers
}

// IsBlock reports whether numbers are the ascending 20 MHz channels of one channel of 20, 40 or 80 MHz.
func IsBlock(numbers []int) bool {
	widthMHz := narrowWidthMHz * len(numbers)
	return isValidWidth(widthMHz, wideWidthMHz) && (widthMHz == narrowWidthMHz || numbers[0] > lastLowChannel) &&
		getFrequencyMHz(numbers[0]) != 0 && slices.Equal(numbers, ListBondedChannels(numbers[0], widthMHz))
}

func isValidWidth(widthMHz, maxWidthMHz int) bool {
	return slices.Contains([]int{20, 40, 80}, widthMHz) && widthMHz <= maxWidthMHz
}

// rule is what a country allows in one range of frequencies.
type rule struct {
	startMHz, endMHz, maxWidthMHz      int
	maxEIRPDBm                         float64
	isIndoors, isPassive, detectsRadar bool
}

// channelPlan holds the channels of each role.
type channelPlan [radio.RoleCount][]radio.ChannelInfo

// resolveChannels returns the configured channels with their limits, or an error for the first that rules do not allow in the air.
func (c *Config) resolveChannels(rules []rule) (plan channelPlan, err error) {
	for role, r := range c.ListRadios() {
		if r == nil {
			continue
		}
		for _, number := range r.Channels {
			channel, err := r.resolveChannel(radio.Role(role), number, rules)
			if err != nil {
				return plan, fmt.Errorf("radio.wifi.%s: channel %d at %d MHz wide cannot be used in %s: %w. This radio can use %v", radio.RoleNames[role],
					number, r.WidthMHz, c.Country, err, r.listAllowedChannels(radio.Role(role), rules))
			}
			plan[role] = append(plan[role], channel)
		}
	}
	return plan, nil
}

func (r *RadioConfig) resolveChannel(role radio.Role, primary int, rules []rule) (radio.ChannelInfo, error) {
	channel := radio.ChannelInfo{Number: primary, FrequencyMHz: getFrequencyMHz(primary), MaxWidthMHz: r.WidthMHz, MaxPowerDBm: math.Inf(1)}
	for _, number := range ListBondedChannels(primary, r.WidthMHz) {
		centerMHz := getFrequencyMHz(number)
		index := slices.IndexFunc(rules, func(allowed rule) bool {
			return allowed.startMHz <= centerMHz-narrowWidthMHz/2 && centerMHz+narrowWidthMHz/2 <= allowed.endMHz
		})
		switch {
		case index < 0 || rules[index].isPassive:
			return channel, fmt.Errorf("no mesh may send on %d MHz", centerMHz)
		case rules[index].isIndoors:
			return channel, fmt.Errorf("%d MHz is for indoors only", centerMHz)
		case rules[index].maxWidthMHz < r.WidthMHz:
			return channel, fmt.Errorf("width_mhz may be at most %d", rules[index].maxWidthMHz)
		case rules[index].detectsRadar && role != radio.RoleThird:
			// A mesh point listens for a minute before it sends, and a radar bars the channel for half an hour.
			return channel, errors.New("it needs radar detection, which only a third radio can wait for")
		}
		channel.HasRadarDetection = channel.HasRadarDetection || rules[index].detectsRadar
		channel.MaxPowerDBm = min(channel.MaxPowerDBm, rules[index].maxEIRPDBm-*r.AntennaGainDBi)
	}
	if channel.MaxPowerDBm < 0 {
		return channel, fmt.Errorf("an antenna of %v dBi exceeds the limit of the power", *r.AntennaGainDBi)
	}
	return channel, nil
}

// listAllowedChannels returns the channels that could replace one of r.Channels, at 5 GHz with r.WidthMHz.
func (r RadioConfig) listAllowedChannels(role radio.Role, rules []rule) (numbers []int) {
	for number := highBands[len(highBands)-1][1]; number > 0; number-- {
		if number == lastLowChannel {
			r.WidthMHz = narrowWidthMHz
		}
		if _, err := r.resolveChannel(role, number, rules); err == nil && getFrequencyMHz(number) != 0 {
			numbers = append(numbers, number)
		}
	}
	slices.Reverse(numbers)
	return numbers
}

// findChannel returns the element of channels on which settings are allowed. Settings that turn the radio off give the zero value.
func findChannel(channels []radio.ChannelInfo, settings radio.Settings) (radio.ChannelInfo, error) {
	index := slices.IndexFunc(channels, func(channel radio.ChannelInfo) bool { return channel.Number == settings.Channel })
	switch {
	case settings.Channel == 0:
		return radio.ChannelInfo{}, nil
	case index < 0:
		return radio.ChannelInfo{}, fmt.Errorf("channel %d is not among the radio's channels in radio.wifi", settings.Channel)
	case !isValidWidth(settings.WidthMHz, channels[index].MaxWidthMHz):
		return radio.ChannelInfo{}, fmt.Errorf("width_mhz is %d, expected 20, 40 or 80, and at most %d", settings.WidthMHz, channels[index].MaxWidthMHz)
	case !(settings.PowerDBm <= channels[index].MaxPowerDBm):
		return radio.ChannelInfo{}, fmt.Errorf("power_dbm is %v, but channel %d allows %v", settings.PowerDBm, settings.Channel, channels[index].MaxPowerDBm)
	}
	return channels[index], nil
}
