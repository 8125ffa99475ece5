package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// recordingDevice keeps the latest settings.
type recordingDevice struct {
	radio.Device
	settings radio.Settings
}

func (d *recordingDevice) Configure(settings radio.Settings) error {
	d.settings = settings
	return nil
}

func TestDisabledContentionWindowsNeverReachTheDevice(t *testing.T) {
	requested := radio.Settings{Channel: 149, RateMask: 0b11, Windows: getMeshWindows(100, false)}
	for isDisabled, expected := range map[bool]radio.Settings{false: requested, true: {Channel: 149, RateMask: 0b11}} {
		device := &recordingDevice{}
		devices := WiFiTuning{DisableContentionWindows: isDisabled}.restrictDevices([]radio.Device{device})
		require.NoError(t, devices[0].Configure(requested))
		require.Equal(t, expected, device.settings, "disable_contention_windows: %v", isDisabled)
	}
}
