package scenario

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// WiFi selects the Wi-Fi model. Of Radio.Drone and Radio.Handheld, only the blockages then apply.
type WiFi struct {
	// Profile is empty in the reference radio model, whose links do not interfere.
	Profile string `yaml:"profile,omitempty"`
	// Channels replaces those of Profile.
	Channels []WiFiChannel `yaml:"channels,omitempty"`
	// GroundLossDB is the further loss on every link of a handheld.
	GroundLossDB float64 `yaml:"ground_loss_db,omitempty"`
}

// WiFiChannel is a block of adjacent 20 MHz channels with a country's limit.
type WiFiChannel struct {
	Role    string  `yaml:"role"`
	Numbers []int   `yaml:"numbers"`
	EIRPDBm float64 `yaml:"eirp_dbm"`
	Radar   bool    `yaml:"radar,omitempty"`
}

// HasWiFi reports whether the scenario uses the Wi-Fi model.
func (s *Scenario) HasWiFi() bool {
	return s.Radio.WiFi.Profile != "" || len(s.Radio.WiFi.Channels) > 0
}

// GetWiFiProfile returns the channels of the Wi-Fi model, or nil.
func (s *Scenario) GetWiFiProfile() hardware.Profile { return s.Radio.WiFi.GetProfile() }

// GetProfile returns the channels of a valid w.
func (w WiFi) GetProfile() (profile hardware.Profile) {
	if len(w.Channels) == 0 {
		return hardware.GetProfile(w.Profile)
	}
	for _, c := range w.Channels {
		profile = append(profile, hardware.NewChannel(radio.Role(slices.Index(radio.RoleNames[:], c.Role)), c.Numbers, c.EIRPDBm, c.Radar))
	}
	return profile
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
	if v.Radio.WiFi.Profile != "" {
		requireOneOf(v, "radio.wifi.profile", v.Radio.WiFi.Profile, hardware.ListProfileNames()...)
	}
	v.validateWiFiChannels()
	requireRange(v, "radio.wifi.ground_loss_db", v.Radio.WiFi.GroundLossDB, 0, 200)
	v.requireCondition(v.HasWiFi() || v.Radio.WiFi.GroundLossDB == 0, "radio.wifi.ground_loss_db", "requires radio.wifi.profile")
	v.requireCondition(!v.HasWiFi() || v.Radio.Direct == nil, "radio.direct", "cannot be used with radio.wifi.profile, in which handhelds already hear each other")
	for index, event := range v.Events {
		path := fmt.Sprintf("events[%d].kind", index)
		v.requireCondition(event.Kind != EventLinkChange || !v.HasWiFi(), path, "link_change cannot be used with radio.wifi.profile, in which rates and delays follow from the air")
		v.requireCondition(event.Kind != EventRadar || v.HasWiFi(), path, "radar requires radio.wifi.profile")
	}
}

func (v *validator) validateWiFiChannels() {
	var used []int
	counts := map[string]int{}
	for index, c := range v.Radio.WiFi.Channels {
		path := fmt.Sprintf("radio.wifi.channels[%d]", index)
		requireOneOf(v, path+".role", c.Role, radio.RoleNames[:]...)
		requireRange(v, path+".eirp_dbm", c.EIRPDBm, 10, 60)
		v.requireCondition(wifi.IsBlock(c.Numbers) && (c.Role != "access" || len(c.Numbers) == 1), path+".numbers",
			"is %v, expected one Wi-Fi channel, or for the roles mesh and third also a block of 40 or 80 MHz, such as [149, 153, 157, 161]", c.Numbers)
		v.requireCondition(!slices.ContainsFunc(c.Numbers, func(number int) bool { return slices.Contains(used, number) }), path+".numbers", "a channel of %v is used twice", c.Numbers)
		v.requireCondition(!c.Radar || c.Role == "third", path+".radar", "only the role third can wait for radar detection")
		used = append(used, c.Numbers...)
		counts[c.Role]++
	}
	v.requireCondition(len(counts) == 0 || counts["access"] > 0 && counts["mesh"] == 1 && counts["third"] <= 1, "radio.wifi.channels",
		"expected at least one entry with the role access, one with mesh, and at most one with third")
}
