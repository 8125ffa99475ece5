package assembly

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// accessCoverageClass covers 2,700 m, about the range of the slowest rate. Package access lowers it on shorter links.
	accessCoverageClass       = 6
	handheldRTSThresholdBytes = 1000
)

// newAccessRadio returns the access radio among devices, or nil if there is none.
func newAccessRadio(self mesh.NodeID, devices []radio.Device, tuning WiFiTuning) (*access.Radio, error) {
	index := slices.IndexFunc(devices, func(device radio.Device) bool { return device.GetRole() == radio.RoleAccess })
	if index < 0 {
		return nil, nil
	}
	key, overrides := "access", tuning.Access
	hasDronePaths := self.IsDrone() && !tuning.DisableOverhearing
	hasThirdRadio := slices.ContainsFunc(devices, func(device radio.Device) bool { return device.GetRole() == radio.RoleThird })
	if hasDronePaths { // the other drone answers no RTS while it hears an upload that this one does not
		overrides.RTSThresholdBytes = cmp.Or(overrides.RTSThresholdBytes, thirdRTSThresholdBytes)
	}
	hasNarrowMesh := hasDronePaths && !hasThirdRadio && slices.ContainsFunc(devices, func(device radio.Device) bool {
		return device.GetRole() == radio.RoleMesh && cmp.Or(tuning.Mesh.WidthMHz, device.ListChannels()[0].MaxWidthMHz) == narrowWidthMHz
	})
	if hasNarrowMesh { // the long paths to other drones lose half of their frames at the faster rates
		overrides.RateMask = cmp.Or(overrides.RateMask, crowdedRateMask)
	}
	if self.IsHandheld() {
		key, overrides = "handheld", tuning.Handheld
		overrides.Channel = cmp.Or(overrides.Channel, tuning.Access.Channel)
		// Handhelds do not hear each other, so RTS and CTS protect their frames, except for those that are hardly longer than an RTS.
		overrides.RTSThresholdBytes = cmp.Or(overrides.RTSThresholdBytes, handheldRTSThresholdBytes)
	}
	accessRadio := &access.Radio{
		Device: devices[index], Channels: devices[index].ListChannels(), GetSettings: overrides.getAccessSettings,
		IsMonitoring: hasDronePaths, HasThirdRadio: hasThirdRadio, HasNarrowMesh: hasNarrowMesh,
	}
	if overrides.Channel != 0 {
		accessRadio.Channels = slices.DeleteFunc(accessRadio.Channels, func(channel radio.ChannelInfo) bool { return channel.Number != overrides.Channel })
	}
	if len(accessRadio.Channels) == 0 {
		return nil, fmt.Errorf("tuning.wifi.%s: this radio has no channel %d", key, overrides.Channel)
	}
	if err := accessRadio.Validate(); err != nil {
		return nil, fmt.Errorf("tuning.wifi.%s: %w", key, err)
	}
	return accessRadio, nil
}

func (t DeviceTuning) getAccessSettings(channel radio.ChannelInfo) radio.Settings {
	settings := radio.Settings{
		Channel: channel.Number, WidthMHz: cmp.Or(t.WidthMHz, 20), PowerDBm: cmp.Or(t.PowerDBm, channel.MaxPowerDBm), MinSignalDBm: t.MinSignalDBm,
		CoverageClass: cmp.Or(t.CoverageClass, accessCoverageClass), RTSThresholdBytes: t.RTSThresholdBytes, RateMask: t.RateMask,
	}
	settings.Windows = link.GetAccessWindows()
	if t.MinWindowSlots != 0 {
		settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: t.MinWindowSlots, Max: max(t.MinWindowSlots, maxWindowSlots)}
	}
	return settings
}
