package assembly

import (
	"cmp"
	"fmt"
	"math"

	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

// The defaults of the radios between drones. journal/mesh-radio-settings.md has the measurements.
const (
	minCoverageClass = 6
	// rangeMarginMetres covers the drift of a drone between two of its beacons.
	rangeMarginMetres     = 200
	meshRTSThresholdBytes = 3000
)

// meshRadio implements route.MeshRadio.
type meshRadio struct {
	device           radio.Device
	settings         radio.Settings
	minCoverageClass uint8
}

// newMeshRadio puts the mesh radios of all drones on one channel, so that channels never split the swarm. It returns nil
// if devices has no mesh radio.
func newMeshRadio(devices []radio.Device, tuning WiFiTuning) (route.MeshRadio, error) {
	for _, device := range devices {
		if device.GetRole() == radio.RoleMesh {
			settings := tuning.Mesh.getMeshSettings(device.ListChannels()[0])
			if err := device.Configure(settings); err != nil {
				return nil, fmt.Errorf("tuning.wifi.mesh: %w", err)
			}
			return &meshRadio{device, settings, settings.CoverageClass}, nil
		}
	}
	return nil, nil
}

func (r *meshRadio) GetPowerDBm() float64 { return r.settings.PowerDBm }

// SetRange raises the coverage class above the configured one while metres needs that.
func (r *meshRadio) SetRange(metres float64) {
	settings := r.settings
	settings.CoverageClass = max(r.minCoverageClass, uint8(min(math.Ceil((metres+rangeMarginMetres)/radio.CoverageClassM), math.MaxUint8)))
	if settings != r.settings && r.device.Configure(settings) == nil {
		r.settings = settings
	}
}

// getMeshSettings selects channel at its full width and power, unless t overrides that.
func (t DeviceTuning) getMeshSettings(channel radio.ChannelInfo) radio.Settings {
	settings := radio.Settings{
		Channel: cmp.Or(t.Channel, channel.Number), WidthMHz: cmp.Or(t.WidthMHz, channel.MaxWidthMHz), PowerDBm: cmp.Or(t.PowerDBm, channel.MaxPowerDBm),
		CoverageClass: cmp.Or(t.CoverageClass, minCoverageClass), RTSThresholdBytes: cmp.Or(t.RTSThresholdBytes, meshRTSThresholdBytes), RateMask: t.RateMask, MinSignalDBm: t.MinSignalDBm,
	}
	settings.Windows = link.GetContentionWindows(radio.RoleMesh)
	if t.MinWindowSlots != 0 {
		settings.Windows[radio.CategoryBestEffort] = radio.ContentionWindow{Min: t.MinWindowSlots, Max: max(t.MinWindowSlots, maxWindowSlots)}
	}
	return settings
}
