package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// recordingDevice keeps the latest settings.
type recordingDevice struct {
	radio.Device
	role       radio.Role
	hasWindows bool
	settings   radio.Settings
}

func (d *recordingDevice) GetRole() radio.Role        { return d.role }
func (d *recordingDevice) HasContentionWindows() bool { return d.hasWindows }

func (d *recordingDevice) Configure(settings radio.Settings) error {
	d.settings = settings
	return nil
}

func TestDisabledContentionWindowsNeverReachTheDevice(t *testing.T) {
	requested := radio.Settings{Channel: 36, RateMask: 0b11, Windows: getMeshWindows(100, false)}
	for isDisabled, expected := range map[bool]radio.Settings{false: requested, true: {Channel: 36, RateMask: 0b11}} {
		device := &recordingDevice{role: radio.RoleAccess, hasWindows: true}
		devices := WiFiTuning{DisableContentionWindows: isDisabled}.adaptDevices([]radio.Device{device})
		require.NoError(t, devices[0].Configure(requested))
		require.Equal(t, expected, device.settings, "disable_contention_windows: %v", isDisabled)
	}
}

func TestRadioBetweenDronesSubstitutesTheWindowsThatItLacks(t *testing.T) {
	for name, c := range map[string]struct {
		device        recordingDevice
		tuning        WiFiTuning
		slotCount     uint16
		expectedClass uint8
		expectedBytes uint32
	}{
		"with windows":   {recordingDevice{role: radio.RoleMesh, hasWindows: true}, WiFiTuning{}, 511, 5, 3000},
		"disabled":       {recordingDevice{role: radio.RoleMesh, hasWindows: true}, WiFiTuning{DisableContentionWindows: true}, 511, 17, 1000},
		"third radio":    {recordingDevice{role: radio.RoleThird}, WiFiTuning{}, 255, 12, 1000},
		"few drones":     {recordingDevice{role: radio.RoleMesh}, WiFiTuning{}, 31, 5, 3000},
		"longest window": {recordingDevice{role: radio.RoleMesh}, WiFiTuning{}, 4095, maxSubstituteClass, 1000},
		"access radio":   {recordingDevice{role: radio.RoleAccess}, WiFiTuning{}, 511, 5, 3000},
		"overridden":     {recordingDevice{role: radio.RoleMesh}, WiFiTuning{Mesh: DeviceTuning{CoverageClass: 5, RTSThresholdBytes: 3000}}, 511, 5, 3000},
	} {
		requested := radio.Settings{CoverageClass: 5, RTSThresholdBytes: 3000}
		requested.Windows[radio.CategoryBestEffort].Min = c.slotCount
		require.NoError(t, c.tuning.adaptDevices([]radio.Device{&c.device})[0].Configure(requested))
		require.Equal(t, c.expectedClass, c.device.settings.CoverageClass, name)
		require.Equal(t, c.expectedBytes, c.device.settings.RTSThresholdBytes, name)
	}
}
