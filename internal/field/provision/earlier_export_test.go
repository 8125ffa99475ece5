package provision

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/identity"
)

func TestAdviceForAFullSubnetNamesTheOtherDevices(t *testing.T) {
	err := exportMission(t, map[string]string{"subnets.yaml": "subnets: [{interface: wlan0, prefix: 10.0.0.0/30}]"})
	require.ErrorContains(t, err, "shorten its prefix in subnets.yaml, and export and install every device again")
}

func TestChangedSubnetIsExportedOnlyToAllDevices(t *testing.T) {
	require.NoError(t, exportMission(t, map[string]string{"subnets.yaml": "subnets: [{interface: wlan0, prefix: 10.0.0.0/29}]"}))
	registry, err := identity.OpenRegistry("mission")
	require.NoError(t, err)
	var devices []identity.Device
	for member := range registry.All() {
		devices = append(devices, member.Device)
	}
	require.NoError(t, ExportDevices(registry, devices[:1], "export"))
	require.NoError(t, os.WriteFile("mission/templates/subnets.yaml", []byte("subnets: [{interface: wlan0, prefix: 10.0.0.0/24}]"), 0o600))
	require.ErrorContains(t, ExportDevices(registry, devices[:1], "export"), "has another subnet for wlan0 than 10.0.0.0/24")
	require.NoError(t, ExportDevices(registry, devices, "export"))
	require.NoError(t, ExportDevices(registry, devices[:1], "export"))
}
