package assembly

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

const (
	// thirdCoverageClass covers 2,250 m. A longer link leaves its bulk on the mesh radio.
	thirdCoverageClass     = 5
	thirdRTSThresholdBytes = 3000
	// thirdRateMask allows MCS 0 to 3, up to 117 Mbit/s. With more, rate control follows each quiet moment, and after the next
	// interference falls to 20 MHz, which is four times as loud for all others. It does so twice as often without MCS 0.
	// See journal/two-channels.md.
	thirdRateMask = 0b1111
	// MCS 4 is added from a mesh signal of fastRateDBm at the nearest drone, and MCS 5 from fastRateStepDB more.
	fastRateDBm, fastRateStepDB = -62.5, 4
	// thirdRetryInterval is the time between two attempts to return to a channel that a radar has barred.
	thirdRetryInterval = time.Minute
)

// thirdRadio keeps a drone's third radio on the one channel that all drones use for it, except after a radar.
type thirdRadio struct {
	device    radio.Device
	channel   radio.ChannelInfo
	tuning    DeviceTuning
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
	r := &thirdRadio{device: devices[index], channel: devices[index].ListChannels()[0], tuning: tuning}
	r.settings = r.getSettings(route.MeshSurroundings{MaxSignalDBm: math.Inf(-1)})
	if err := r.device.Configure(r.settings); err != nil {
		return nil, fmt.Errorf("tuning.wifi.third: %w", err)
	}
	return r, nil
}

// isOn reports whether the radio works. r may be nil.
func (r *thirdRadio) isOn() bool { return r != nil && !r.isOff }

// adapt changes the settings of a radio that is on to suit surroundings. r may be nil.
func (r *thirdRadio) adapt(surroundings route.MeshSurroundings) {
	if !r.isOn() {
		return
	}
	if settings := r.getSettings(surroundings); settings != r.settings && r.device.Configure(settings) == nil {
		r.settings = settings
	}
}

func (r *thirdRadio) getSettings(surroundings route.MeshSurroundings) radio.Settings {
	t, mask := r.tuning, uint8(thirdRateMask)
	for _, minDBm := range []float64{fastRateDBm, fastRateDBm + fastRateStepDB} {
		if surroundings.MaxSignalDBm >= minDBm {
			mask = mask<<1 | 1
		}
	}
	windows := [...]radio.ContentionWindow{
		radio.CategoryVoice: {Min: 15, Max: 63}, radio.CategoryVideo: {Min: 31, Max: 255},
		radio.CategoryBestEffort: {Min: 127, Max: 1023}, radio.CategoryBackground: {Min: 63, Max: 127},
	}
	if surroundings.HeardCount >= crowdedCount {
		windows[radio.CategoryBestEffort].Min = 255
		windows[radio.CategoryBackground] = divideWindow(radio.ContentionWindow{Min: 255, Max: 255}, surroundings.CopyPriority) // a doubled window would starve the copies of weak links
	}
	dampSurge(&windows, surroundings)
	if slots := t.MinWindowSlots; slots != 0 {
		windows[radio.CategoryBackground] = radio.ContentionWindow{Min: slots, Max: max(slots, maxWindowSlots)}
	}
	return radio.Settings{
		Channel: cmp.Or(t.Channel, r.channel.Number), WidthMHz: cmp.Or(t.WidthMHz, r.channel.MaxWidthMHz), PowerDBm: cmp.Or(t.PowerDBm, r.channel.MaxPowerDBm),
		CoverageClass: cmp.Or(t.CoverageClass, thirdCoverageClass), RTSThresholdBytes: cmp.Or(t.RTSThresholdBytes, thirdRTSThresholdBytes),
		RateMask: cmp.Or(t.RateMask, mask), MinSignalDBm: t.MinSignalDBm, Windows: windows, ReportsFailures: true,
	}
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
