package wifi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field/wifi/wifitest"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestIntersectionOfTheKernelAllowsOnlyWhatTheCountryAllowsToo(t *testing.T) {
	path := wifitest.WriteDatabase(t)
	other, err := ReadRules(path, "US")
	require.NoError(t, err)
	for kernelCountry, isExpectedReady := range map[string]bool{"00": false, "US": false, "TZ": true} {
		_, isReady, err := selectRules("TZ", path, kernelCountry, other.rules)
		require.NoError(t, err)
		require.Equal(t, isExpectedReady, isReady, kernelCountry)
	}

	rules, isReady, err := selectRules("TZ", path, intersectedCountry, other.rules)
	require.NoError(t, err)
	require.True(t, isReady)
	channels := Rules{rules}.ListChannels(radio.RoleAccess, 20)
	require.Len(t, channels, 11, "US forbids 12 and 13, and TZ the outdoors at 5 GHz")
	require.Equal(t, 20.0-droneGainDBi, channels[0].MaxPowerDBm)
}

func TestAutomaticWidthSpansTheAdjoiningRules(t *testing.T) {
	stored := []storedRule{
		{rule{startMHz: 5150, endMHz: 5230, maxWidthMHz: 40, maxEIRPDBm: 23}, true},
		{rule{startMHz: 5230, endMHz: 5250, maxWidthMHz: 20, maxEIRPDBm: 17}, true},
	}
	require.Len(t, Rules{completeRules(stored, true)}.ListChannels(radio.RoleMesh, 80), 4)
}
