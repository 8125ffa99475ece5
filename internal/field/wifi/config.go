// Package wifi lets a node run Linux's Wi-Fi radios as 802.11s mesh points. A separate process, which holds no key, has the
// privileges for that and runs Serve. The node reaches it through a Client, whose Devices implement radio.Device.
package wifi

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	defaultSocketPath = "/run/swarmnet/radios.sock"
	// The default gains are those of the antennas in docs/wifi.md.
	droneGainDBi, handheldGainDBi, maxGainDBi = 6, 3, 30
	narrowWidthMHz, wideWidthMHz              = 20, 80
)

var countryPattern = regexp.MustCompile(`^[A-Z]{2}$`)

// Config is the key radio.wifi. docs/radios.md describes it.
type Config struct {
	Country string       `yaml:"country"`
	Socket  string       `yaml:"socket"`
	Access  *RadioConfig `yaml:"access"`
	Mesh    *RadioConfig `yaml:"mesh"`
	Third   *RadioConfig `yaml:"third"`

	isDrone bool
}

// RadioConfig describes one radio. Only an access radio has several Channels.
type RadioConfig struct {
	Interface      string   `yaml:"interface"`
	Channels       []int    `yaml:"channels"`
	WidthMHz       int      `yaml:"width_mhz"`
	AntennaGainDBi *float64 `yaml:"antenna_gain_dbi"`
}

// ListRadios returns the radios by role, with nil for each that the node does not run. c may be nil.
func (c *Config) ListRadios() (radios [radio.RoleCount]*RadioConfig) {
	if c == nil {
		return radios
	}
	return [...]*RadioConfig{radio.RoleAccess: c.Access, radio.RoleMesh: c.Mesh, radio.RoleThird: c.Third}
}

// Complete sets the defaults, and checks everything that needs no kernel.
func (c *Config) Complete(isDrone bool) error {
	c.Country, c.Socket, c.isDrone = strings.ToUpper(strings.TrimSpace(c.Country)), cmp.Or(c.Socket, defaultSocketPath), isDrone
	switch {
	case !countryPattern.MatchString(c.Country):
		return fmt.Errorf("radio.wifi.country is %q, expected the two letters of the mission's country, such as TZ", c.Country)
	case !isDrone && (c.Mesh != nil || c.Third != nil):
		return errors.New("radio.wifi.mesh and radio.wifi.third are for drones only")
	case c.Access == nil && c.Mesh == nil:
		return errors.New("radio.wifi needs access or mesh")
	case c.Third != nil && c.Mesh == nil:
		return errors.New("radio.wifi.third needs radio.wifi.mesh")
	}
	var interfaces []string
	var channels []int
	for role, r := range c.ListRadios() {
		if r == nil {
			continue
		}
		if err := r.complete(radio.Role(role), isDrone); err != nil {
			return fmt.Errorf("radio.wifi.%s.%w", radio.RoleNames[role], err)
		}
		if slices.Contains(interfaces, r.Interface) {
			return fmt.Errorf("radio.wifi.%s.interface: %s already has another role, and a radio is on one channel at a time", radio.RoleNames[role], r.Interface)
		}
		interfaces = append(interfaces, r.Interface)
		for _, primary := range r.Channels {
			for _, number := range ListBondedChannels(primary, r.WidthMHz) {
				if slices.Contains(channels, number) {
					return fmt.Errorf("radio.wifi.%s.channels: channel %d is used twice", radio.RoleNames[role], number)
				}
				channels = append(channels, number)
			}
		}
	}
	return nil
}

func (r *RadioConfig) complete(role radio.Role, isDrone bool) error {
	if role == radio.RoleAccess && len(r.Channels) == 0 {
		r.Channels = []int{1, 6, 11}
	}
	if r.AntennaGainDBi == nil && isDrone {
		r.AntennaGainDBi = new(float64(droneGainDBi))
	}
	r.AntennaGainDBi = cmp.Or(r.AntennaGainDBi, new(float64(handheldGainDBi)))
	switch {
	case r.Interface == "":
		return errors.New("interface is missing")
	case role != radio.RoleAccess && len(r.Channels) != 1:
		return fmt.Errorf("channels has %d entries, expected the one channel that all drones use, such as [149]", len(r.Channels))
	case !(*r.AntennaGainDBi >= 0 && *r.AntennaGainDBi <= maxGainDBi):
		return fmt.Errorf("antenna_gain_dbi is %v, expected 0 to %d", *r.AntennaGainDBi, maxGainDBi)
	}
	for _, number := range r.Channels {
		if getFrequencyMHz(number) == 0 {
			return fmt.Errorf("channels: %d is no Wi-Fi channel, expected 1 to 13, or every fourth of 36 to 64, 100 to 144 and 149 to 177", number)
		}
	}
	maxWidthMHz := wideWidthMHz
	if role == radio.RoleAccess || r.Channels[0] <= lastLowChannel {
		maxWidthMHz = narrowWidthMHz
	}
	r.WidthMHz = cmp.Or(r.WidthMHz, maxWidthMHz)
	if !isValidWidth(r.WidthMHz, maxWidthMHz) {
		return fmt.Errorf("width_mhz is %d, expected 20, or for a mesh or third radio at 5 GHz also 40 or 80", r.WidthMHz)
	}
	return nil
}
