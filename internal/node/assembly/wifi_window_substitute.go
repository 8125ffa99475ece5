package assembly

import (
	"math"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// With the driver's narrow contention windows, the frames of a large swarm collide, and rate control then lengthens them until the channel
// collapses. Linux does let a node lengthen the slot, and the loss of an RTS lowers no rate. See journal/linux-limits.md.
const (
	// The coverage class is at least classPerRootSlot times the square root of the requested window of batches, up to maxSubstituteClass.
	// A longer slot also lengthens the fixed wait before each frame, so it cannot replace the whole window.
	classPerRootSlot, maxSubstituteClass = 0.75, 24
	// From a requested window of minProtectedSlots, RTS and CTS precede the frames above substituteRTSThresholdBytes.
	minProtectedSlots, substituteRTSThresholdBytes = 255, 1000
)

// defaultWindowDevice is a radio that keeps its driver's contention windows.
type defaultWindowDevice struct{ radio.Device }

// Configure implements radio.Device.
func (d defaultWindowDevice) Configure(settings radio.Settings) error {
	clear(settings.Windows[:])
	return d.Device.Configure(settings)
}

// HasContentionWindows implements radio.Device.
func (defaultWindowDevice) HasContentionWindows() bool { return false }

// windowSubstituteDevice is a radio between drones that has no contention windows, and approximates them with other settings.
type windowSubstituteDevice struct {
	radio.Device
	tuning DeviceTuning // whose fields stay as they are
}

// Configure implements radio.Device.
func (d windowSubstituteDevice) Configure(settings radio.Settings) error {
	slotCount := settings.Windows[radio.CategoryBestEffort].Min
	if d.tuning.CoverageClass == 0 {
		class := min(math.Round(classPerRootSlot*math.Sqrt(float64(slotCount))), maxSubstituteClass)
		settings.CoverageClass = max(settings.CoverageClass, uint8(class))
	}
	if d.tuning.RTSThresholdBytes == 0 && slotCount >= minProtectedSlots {
		settings.RTSThresholdBytes = min(settings.RTSThresholdBytes, substituteRTSThresholdBytes)
	}
	return d.Device.Configure(settings)
}

// adaptDevices returns devices without the operations that t disables, and with substitutes for those that they then lack.
func (t WiFiTuning) adaptDevices(devices []radio.Device) (adapted []radio.Device) {
	tunings := map[radio.Role]DeviceTuning{radio.RoleMesh: t.Mesh, radio.RoleThird: t.Third}
	for _, device := range devices {
		if t.DisableContentionWindows {
			device = defaultWindowDevice{device}
		}
		if tuning, isBetweenDrones := tunings[device.GetRole()]; isBetweenDrones && !device.HasContentionWindows() {
			device = windowSubstituteDevice{device, tuning}
		}
		adapted = append(adapted, device)
	}
	return adapted
}
