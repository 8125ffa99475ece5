package scenario

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWiFiKeysAreValidated(t *testing.T) {
	for keys, expected := range map[string]string{
		"radio: {wifi: {profile: mars}}":                                          "radio.wifi.profile",
		"radio: {wifi: {ground_loss_db: 3}}":                                      "requires radio.wifi.profile",
		"radio: {wifi: {profile: europe, ground_loss_db: -3}}":                    "radio.wifi.ground_loss_db",
		"radio: {wifi: {profile: europe}, direct: {}}":                            "radio.direct",
		"radio: {air: {channels: 3}}":                                             "air",
		"events: [{at_s: 1, kind: radar, center: [0, 0], radius_m: 1, for_s: 1}]": "radar requires",
		"radio: {wifi: {profile: europe}}\nevents: [{at_s: 1, kind: link_change, links: mesh, delay_ms: 5, for_s: 1}]": "link_change cannot",
	} {
		_, err := Parse("extends: peak.yaml\n" + keys)
		assert.ErrorContains(t, err, expected)
	}
}
