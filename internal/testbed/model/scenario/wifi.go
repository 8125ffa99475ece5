package scenario

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// WiFi selects the Wi-Fi model. Of Radio.Drone and Radio.Handheld, only the blockages then apply.
type WiFi struct {
	// Profile is empty in the reference radio model, whose links do not interfere.
	Profile string `yaml:"profile,omitempty"`
	// GroundLossDB is the further loss on every link of a handheld.
	GroundLossDB float64 `yaml:"ground_loss_db,omitempty"`
}

// HasWiFi reports whether the scenario uses the Wi-Fi model.
func (s *Scenario) HasWiFi() bool { return s.Radio.WiFi.Profile != "" }

// GetWiFiProfile returns the channels of the Wi-Fi model, or nil.
func (s *Scenario) GetWiFiProfile() hardware.Profile {
	return hardware.GetProfile(s.Radio.WiFi.Profile)
}

// GetLinkChannels returns the parameters of the trace's mesh and access links. With the Wi-Fi model, a pair's
// margin is 0 at 3 dB of SNR, for a 20 MHz signal at full power on the first channel of the role.
func (s *Scenario) GetLinkChannels() (meshLinks, accessLinks Channel) {
	meshLinks, accessLinks = s.Radio.Drone.Channel, s.Radio.Handheld.Channel
	if profile, drone := s.GetWiFiProfile(), mesh.DroneID(0); profile != nil {
		meshLinks.RangeM = profile[profile.FindRole(radio.RoleMesh)].GetRangeM(drone, drone, 0)
		accessLinks.RangeM = profile[profile.FindRole(radio.RoleAccess)].GetRangeM(drone, mesh.HandheldID(0), s.Radio.WiFi.GroundLossDB)
		meshLinks.PathLossExponent, accessLinks.PathLossExponent = hardware.AirExponent, hardware.AirToGroundExponent
		for _, links := range []*Channel{&meshLinks, &accessLinks} {
			links.ShadowingSigmaDB, links.CorrelationTimeS, links.HasNoHysteresis = hardware.ShadowingSigmaDB, hardware.ShadowingCorrelationS, true
		}
	}
	return meshLinks, accessLinks
}

func (v *validator) validateWiFi() {
	if v.HasWiFi() {
		requireOneOf(v, "radio.wifi.profile", v.Radio.WiFi.Profile, hardware.ListProfileNames()...)
	}
	requireRange(v, "radio.wifi.ground_loss_db", v.Radio.WiFi.GroundLossDB, 0, 200)
	v.requireCondition(v.HasWiFi() || v.Radio.WiFi.GroundLossDB == 0, "radio.wifi.ground_loss_db", "requires radio.wifi.profile")
	v.requireCondition(!v.HasWiFi() || v.Radio.Direct == nil, "radio.direct", "cannot be used with radio.wifi.profile, in which handhelds already hear each other")
	for index, event := range v.Events {
		path := fmt.Sprintf("events[%d].kind", index)
		v.requireCondition(event.Kind != EventLinkChange || !v.HasWiFi(), path, "link_change cannot be used with radio.wifi.profile, in which rates and delays follow from the air")
		v.requireCondition(event.Kind != EventRadar || v.HasWiFi(), path, "radar requires radio.wifi.profile")
	}
}
