package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestWiFiKeysAreValidated(t *testing.T) {
	for keys, expected := range map[string]string{
		"radio: {wifi: {profile: mars}}":                                          "radio.wifi.profile",
		"radio: {wifi: {ground_loss_db: 3}}":                                      "requires radio.wifi.profile",
		"radio: {wifi: {profile: europe, ground_loss_db: -3}}":                    "radio.wifi.ground_loss_db",
		"radio: {wifi: {profile: europe}, direct: {}}":                            "radio.direct",
		"radio: {air: {channels: 3}}":                                             "air",
		"events: [{at_s: 1, kind: radar, center: [0, 0], radius_m: 1, for_s: 1}]": "radar requires",
		"radio: {wifi: {profile: europe}}\nevents: [{at_s: 1, kind: link_change, links: mesh, delay_ms: 5, for_s: 1}]":      "link_change cannot",
		"radio: {wifi: {channels: [{role: access, numbers: [1], eirp_dbm: 20}]}}":                                           "one with mesh",
		"radio: {wifi: {channels: [{role: mesh, numbers: [40, 44], eirp_dbm: 20}]}}":                                        "a block of 40 or 80 MHz",
		"radio: {wifi: {channels: [{role: mesh, eirp_dbm: 20}]}}":                                                           "channels[0].numbers",
		"radio: {wifi: {channels: [{role: access, numbers: [1], eirp_dbm: 20}, {role: mesh, numbers: [1], eirp_dbm: 20}]}}": "used twice",
	} {
		_, err := Parse("extends: peak.yaml\n" + keys)
		assert.ErrorContains(t, err, expected)
	}
}

func TestChannelsReplaceTheProfileAndKeepBothLimitsOfThePower(t *testing.T) {
	s, err := Parse(`extends: peak.yaml
radio: {wifi: {profile: europe, channels: [{role: access, numbers: [6], eirp_dbm: 26}, {role: mesh, numbers: [149, 153], eirp_dbm: 30}]}}`)
	require.NoError(t, err)
	profile := s.GetWiFiProfile()
	require.Len(t, profile, 2)
	assert.Equal(t, []float64{20, 21, 24}, []float64{
		profile[0].GetMaxPowerDBm(mesh.DroneID(0)), profile[0].GetMaxPowerDBm(mesh.HandheldID(0)), profile[1].GetMaxPowerDBm(mesh.DroneID(0)),
	})
	assert.Equal(t, 40, profile[profile.FindRole(radio.RoleMesh)].GetWidthMHz())
}
