package assembly

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

// The settings of the mesh radio. journal/mesh-radio-settings.md has the measurements.
const (
	minCoverageClass = 5
	// rangeMarginMetres covers the drift of a drone between two of its beacons.
	rangeMarginMetres = 200
	narrowWidthMHz    = 20
	// RTS and CTS precede the frames above these lengths. The narrow channel has less power, so more of its senders are hidden.
	wideRTSThresholdBytes, narrowRTSThresholdBytes, fullRTSThresholdBytes = 3000, 1000, 200
	// A narrow channel is full from fullBusyShare. Its windows then double, and again with each further busyShareStep, because retries
	// would otherwise keep it full. Those of urgent frames double once. See journal/narrow-mesh.md.
	fullBusyShare, busyShareStep, maxDoublingCount = 0.36, 0.05, 4
	// The window of batches has at least slotsPerDrone slots for each drone that is heard, within these bounds.
	slotsPerDrone, minBatchSlots, maxBatchSlots = 4, 32, 256
	// The slowest rate, whose frames silence the most drones for the longest time, is used only below slowRateDBm.
	slowRateDBm = -82
	// From crowdedCount drones, the radio uses only the rates in crowdedRateMask. Rate control would otherwise choose
	// rates at which a third of the frames are lost to other senders, and a retry costs more than a short frame's bytes.
	crowdedCount, crowdedRateMask = 48, 0b1111
	// weakLinksRateMask applies instead beside a third radio, which takes the strong links. The weak ones need wider windows too.
	// See journal/two-channels.md.
	weakLinksRateMask = 0b111
	// narrowRateMask applies on a narrow channel from narrowCrowdedCount drones. Rate control would answer collisions with the slowest rate.
	narrowCrowdedCount, narrowRateMask = 16, 0b1110
)

// meshRadio implements route.MeshRadio.
type meshRadio struct {
	device   radio.Device
	channel  radio.ChannelInfo
	tuning   DeviceTuning
	settings radio.Settings
	third    *thirdRadio // nil if there is none
}

// newMeshRadio puts the mesh radios of all drones on one channel, so that channels never split the swarm. It returns nil
// if devices has no mesh radio.
func newMeshRadio(devices []radio.Device, tuning WiFiTuning, third *thirdRadio) (route.MeshRadio, error) {
	for _, device := range devices {
		if device.GetRole() == radio.RoleMesh {
			r := &meshRadio{device: device, channel: device.ListChannels()[0], tuning: tuning.Mesh, third: third}
			r.settings = r.getSettings(route.MeshSurroundings{MinSignalDBm: math.Inf(-1)})
			if err := device.Configure(r.settings); err != nil {
				return nil, fmt.Errorf("tuning.wifi.mesh: %w", err)
			}
			return r, nil
		}
	}
	return nil, nil
}

// GetPowerDBm implements route.MeshRadio.
func (r *meshRadio) GetPowerDBm() float64 { return r.settings.PowerDBm }

// Adapt implements route.MeshRadio. It never changes the channel or its width, so the radio keeps its queue and its peers.
func (r *meshRadio) Adapt(surroundings route.MeshSurroundings) {
	r.third.adapt(surroundings)
	if settings := r.getSettings(surroundings); settings != r.settings && r.device.Configure(settings) == nil {
		r.settings = settings
	}
}

// getSettings returns the first channel at its full width and power with the settings for surroundings, unless r.tuning
// overrides them. Its coverage class is only a minimum.
func (r *meshRadio) getSettings(surroundings route.MeshSurroundings) radio.Settings {
	t := r.tuning
	settings := radio.Settings{
		Channel: cmp.Or(t.Channel, r.channel.Number), WidthMHz: cmp.Or(t.WidthMHz, r.channel.MaxWidthMHz), PowerDBm: cmp.Or(t.PowerDBm, r.channel.MaxPowerDBm),
		RTSThresholdBytes: cmp.Or(t.RTSThresholdBytes, wideRTSThresholdBytes), MinSignalDBm: t.MinSignalDBm, ReportsFailures: true,
	}
	isNarrow := settings.WidthMHz == narrowWidthMHz
	settings.Windows = getMeshWindows(surroundings.HeardCount, isNarrow)
	if isNarrow {
		settings.RTSThresholdBytes = cmp.Or(t.RTSThresholdBytes, narrowRTSThresholdBytes)
		if excess := surroundings.BusyShare - fullBusyShare; excess >= 0 {
			settings.RTSThresholdBytes = cmp.Or(t.RTSThresholdBytes, fullRTSThresholdBytes)
			doubleWindows(&settings.Windows, min(1+int(excess/busyShareStep), maxDoublingCount))
		}
	}
	neededClass := math.Ceil((surroundings.MaxRangeMetres + rangeMarginMetres) / radio.CoverageClassM)
	settings.CoverageClass = max(cmp.Or(t.CoverageClass, minCoverageClass), uint8(min(neededClass, math.MaxUint8)))
	mask := uint8(math.MaxUint8)
	if surroundings.MinSignalDBm >= slowRateDBm {
		mask &^= 1
	}
	if surroundings.HeardCount >= crowdedCount {
		mask &= crowdedRateMask
		if r.third.isOn() {
			mask = weakLinksRateMask
			settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: 511, Max: 1023}
			settings.Windows[radio.CategoryBackground] = divideWindow(radio.ContentionWindow{Min: 127, Max: 255}, surroundings.CopyPriority)
		}
	}
	if !isNarrow {
		dampSurge(&settings.Windows, surroundings)
	}
	if isNarrow && surroundings.HeardCount >= narrowCrowdedCount {
		mask = narrowRateMask
	}
	settings.RateMask = cmp.Or(t.RateMask, mask)
	if t.MinWindowSlots != 0 {
		settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: t.MinWindowSlots, Max: max(t.MinWindowSlots, maxWindowSlots)}
	}
	return settings
}

// divideWindow halves window copyPriority times. See journal/copy-priority.md.
func divideWindow(window radio.ContentionWindow, copyPriority int) radio.ContentionWindow {
	return radio.ContentionWindow{Min: window.Min >> copyPriority, Max: window.Max >> copyPriority}
}

// getMeshWindows returns contention windows in proportion to heardCount, so that the frames on the air at once do not grow with it.
func getMeshWindows(heardCount int, isNarrow bool) [radio.CategoryCount]radio.ContentionWindow {
	slots := uint16(1) << bits.Len(uint(min(max(slotsPerDrone*heardCount, minBatchSlots), maxBatchSlots)-1))
	getWindow := func(minSlots, maxSlots uint16) radio.ContentionWindow {
		return radio.ContentionWindow{Min: max(minSlots, 16) - 1, Max: max(maxSlots, 64) - 1}
	}
	voice, video, batch, bulk := getWindow(slots/32, slots/8), getWindow(slots/8, slots), getWindow(slots, 4*slots), getWindow(slots/8, slots/2)
	if isNarrow { // most failures are there due to a hidden sender, and a doubled window only starves the drones in the middle
		voice, video, batch, bulk = getWindow(slots/16, slots/4), getWindow(slots/2, slots), getWindow(slots, slots), getWindow(slots/2, slots/2)
	}
	return [...]radio.ContentionWindow{
		radio.CategoryVoice: voice, radio.CategoryVideo: video,
		radio.CategoryBestEffort: batch, radio.CategoryBackground: bulk,
	}
}

// doubleWindows doubles each of windows doublingCount times, and those of urgent frames once.
func doubleWindows(windows *[radio.CategoryCount]radio.ContentionWindow, doublingCount int) {
	for category, window := range windows {
		shift := doublingCount
		if category == int(radio.CategoryVoice) || category == int(radio.CategoryVideo) {
			shift = 1
		}
		windows[category] = radio.ContentionWindow{Min: (window.Min+1)<<shift - 1, Max: (window.Max+1)<<shift - 1}
	}
}
