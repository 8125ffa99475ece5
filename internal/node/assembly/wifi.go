package assembly

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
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
	minWindowSlots    uint16
}

var (
	// Handhelds do not hear each other, so RTS and CTS protect all their unicasts.
	handheldDefaults = deviceDefaults{maxPeerLossDB: 90, rtsThresholdBytes: 1, minWindowSlots: 15}
	accessDefaults   = deviceDefaults{maxPeerLossDB: 90, minWindowSlots: 15}
	// Drones hear each other for kilometers, so many contend at once and few are hidden.
	meshDefaults = deviceDefaults{maxPeerLossDB: 91, minWindowSlots: 31}
)

const (
	// defaultCoverageClass covers the distance to which such peers drift.
	defaultCoverageClass = 5
	maxWindowSlots       = 1023
)

// configureDevices puts all access radios on one channel and all mesh radios on another, because the link layer
// finds its neighbors only on the channels that it is on. A third radio stays off.
func configureDevices(self mesh.NodeID, devices []radio.Device, tuning WiFiTuning) error {
	for _, device := range devices {
		key, overrides, defaults := "access", tuning.Access, accessDefaults
		switch role := device.GetRole(); {
		case role == radio.RoleThird:
			continue
		case role == radio.RoleMesh:
			key, overrides, defaults = "mesh", tuning.Mesh, meshDefaults
		case self.IsHandheld():
			key, overrides, defaults = "handheld", tuning.Handheld, handheldDefaults
		}
		if err := device.Configure(overrides.getSettings(device.ListChannels(), defaults)); err != nil {
			return fmt.Errorf("tuning.wifi.%s: %w", key, err)
		}
	}
	return nil
}

// getSettings selects the first of channels, at its full width and power, unless t overrides that.
func (t DeviceTuning) getSettings(channels []radio.ChannelInfo, defaults deviceDefaults) radio.Settings {
	channel := channels[max(0, slices.IndexFunc(channels, func(c radio.ChannelInfo) bool { return c.Number == t.Channel }))]
	settings := radio.Settings{
		Channel: cmp.Or(t.Channel, channel.Number), WidthMHz: cmp.Or(t.WidthMHz, channel.MaxWidthMHz), PowerDBm: cmp.Or(t.PowerDBm, channel.MaxPowerDBm),
		CoverageClass: cmp.Or(t.CoverageClass, defaultCoverageClass), RTSThresholdBytes: cmp.Or(t.RTSThresholdBytes, defaults.rtsThresholdBytes), RateMask: t.RateMask,
	}
	settings.MinSignalDBm = cmp.Or(t.MinSignalDBm, int8(settings.PowerDBm-defaults.maxPeerLossDB))
	minSlots := cmp.Or(t.MinWindowSlots, defaults.minWindowSlots)
	settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: minSlots, Max: max(minSlots, maxWindowSlots)}
	return settings
}
