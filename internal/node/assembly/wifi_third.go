package assembly

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// thirdCoverageClass covers 2,250 m. A longer link leaves its bulk on the mesh radio.
	thirdCoverageClass     = 5
	thirdRTSThresholdBytes = 3000
	// thirdRateMask allows MCS 1 to 3, up to 117 Mbit/s. With more, rate control follows each quiet moment, and after the next
	// interference falls to 20 MHz, which is four times as loud for all others. See journal/two-channels.md.
	thirdRateMask = 0b1110
	// thirdRetryInterval is the time between two attempts to return to a channel that a radar has barred.
	thirdRetryInterval = time.Minute
)

// thirdRadio keeps a drone's third radio on the one channel that all drones use for it, except after a radar.
type thirdRadio struct {
	device    radio.Device
	settings  radio.Settings
	isOff     bool
	retryTime time.Duration
}

// newThirdRadio turns the third radio among devices on. It returns nil if there is none.
func newThirdRadio(devices []radio.Device, tuning DeviceTuning) (*thirdRadio, error) {
	index := slices.IndexFunc(devices, func(device radio.Device) bool { return device.GetRole() == radio.RoleThird })
	if index < 0 {
		return nil, nil
	}
	channel := devices[index].ListChannels()[0]
	r := &thirdRadio{device: devices[index], settings: radio.Settings{
		Channel: cmp.Or(tuning.Channel, channel.Number), WidthMHz: cmp.Or(tuning.WidthMHz, channel.MaxWidthMHz), PowerDBm: cmp.Or(tuning.PowerDBm, channel.MaxPowerDBm),
		CoverageClass: cmp.Or(tuning.CoverageClass, thirdCoverageClass), RTSThresholdBytes: cmp.Or(tuning.RTSThresholdBytes, thirdRTSThresholdBytes),
		RateMask: cmp.Or(tuning.RateMask, thirdRateMask), MinSignalDBm: tuning.MinSignalDBm, Windows: link.GetContentionWindows(radio.RoleThird),
	}}
	if slots := tuning.MinWindowSlots; slots != 0 {
		r.settings.Windows[radio.CategoryBackground] = radio.ContentionWindow{Min: slots, Max: max(slots, maxWindowSlots)}
	}
	if err := r.device.Configure(r.settings); err != nil {
		return nil, fmt.Errorf("tuning.wifi.third: %w", err)
	}
	return r, nil
}

// avoidRadar turns the radio off at a radar notice, and on again once the device permits its channel. r may be nil.
func (r *thirdRadio) avoidRadar(now time.Duration) {
	switch {
	case r == nil:
	case r.device.TakeRadarNotice():
		_ = r.device.Configure(radio.Settings{}) // it cannot fail, and the device would turn off by itself
		r.isOff, r.retryTime = true, now+thirdRetryInterval
	case r.isOff && now >= r.retryTime:
		r.isOff, r.retryTime = r.device.Configure(r.settings) != nil, now+thirdRetryInterval
	}
}
