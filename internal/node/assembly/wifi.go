package assembly

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// WiFiTuning is the `tuning.wifi` key. It applies to the radios that a node configures itself.
type WiFiTuning struct {
	Handheld DeviceTuning `yaml:"handheld"`
	Access   DeviceTuning `yaml:"access"` // of a drone
	Mesh     DeviceTuning `yaml:"mesh"`
}

// DeviceTuning overrides fields of radio.Settings. A zero field keeps its default.
type DeviceTuning struct {
	Channel           int     `yaml:"channel"`
	WidthMHz          int     `yaml:"width_mhz"`
	PowerDBm          float64 `yaml:"power_dbm"`
	CoverageClass     uint8   `yaml:"coverage_class"`
	RTSThresholdBytes uint32  `yaml:"rts_threshold_bytes"`
	RateMask          uint8   `yaml:"rate_mask"`
	MinSignalDBm      int8    `yaml:"min_signal_dbm"`
	MinWindowSlots    uint16  `yaml:"min_window_slots"`
}

// deviceDefaults holds what differs between the roles. journal/wifi-defaults.md has the measurements.
type deviceDefaults struct {
	// maxPeerLossDB bounds the difference between the radio's own power and the signal of a new peer. The link
	// layer starts a session with every node that it hears, and the weak links' retries would fill the channel.
	maxPeerLossDB     float64
	rtsThresholdBytes uint32
}

// Drones hear each other for kilometers, so many contend at once and few are hidden.
var meshDefaults = deviceDefaults{maxPeerLossDB: 91}

const (
	// defaultCoverageClass covers the distance to which such peers drift.
	defaultCoverageClass = 5
	maxWindowSlots       = 1023
)

// configureDevices puts all mesh radios on one channel. A third radio stays off, and package access runs the access radio.
func configureDevices(devices []radio.Device, tuning WiFiTuning) error {
	for _, device := range devices {
		if device.GetRole() != radio.RoleMesh {
			continue
		}
		if err := device.Configure(tuning.Mesh.getSettings(device.GetRole(), device.ListChannels(), meshDefaults)); err != nil {
			return fmt.Errorf("tuning.wifi.mesh: %w", err)
		}
	}
	return nil
}

// getSettings selects the first of channels, at its full width and power, unless t overrides that.
func (t DeviceTuning) getSettings(role radio.Role, channels []radio.ChannelInfo, defaults deviceDefaults) radio.Settings {
	channel := channels[max(0, slices.IndexFunc(channels, func(c radio.ChannelInfo) bool { return c.Number == t.Channel }))]
	settings := radio.Settings{
		Channel: cmp.Or(t.Channel, channel.Number), WidthMHz: cmp.Or(t.WidthMHz, channel.MaxWidthMHz), PowerDBm: cmp.Or(t.PowerDBm, channel.MaxPowerDBm),
		CoverageClass: cmp.Or(t.CoverageClass, defaultCoverageClass), RTSThresholdBytes: cmp.Or(t.RTSThresholdBytes, defaults.rtsThresholdBytes), RateMask: t.RateMask,
	}
	settings.MinSignalDBm = cmp.Or(t.MinSignalDBm, int8(settings.PowerDBm-defaults.maxPeerLossDB))
	settings.Windows = link.GetContentionWindows(role)
	if t.MinWindowSlots != 0 {
		settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: t.MinWindowSlots, Max: max(t.MinWindowSlots, maxWindowSlots)}
	}
	return settings
}
