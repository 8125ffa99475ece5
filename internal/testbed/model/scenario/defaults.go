package scenario

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
)

// newDefaultScenario returns the values of omitted keys. A test checks the radio against peak.yaml.
func newDefaultScenario() *Scenario {
	meshChannel := Channel{RangeM: 1700, RateMbit: 20, Loss: 0.01, DelayMS: 2, PathLossExponent: 2.2, ShadowingSigmaDB: 2, SignalNoiseDB: 2, EdgeRateFraction: 1}
	accessChannel := meshChannel
	accessChannel.RangeM, accessChannel.RateMbit, accessChannel.Loss, accessChannel.DelayMS = 1250, 50, 0.02, 3
	return &Scenario{
		Seed:      1,
		DurationS: 120,
		DrainS:    Seconds(DrainLimit.Seconds()),
		Origin:    geo.Origin{Latitude: -1.5, Longitude: 29.5},
		Jobs:      Jobs{DeadlineS: 3, SizeKB: []Share{{400, 1}}},
		Messages:  Messages{SizeBytes: []Share{{200, 0.8}, {400, 0.19}, {4000, 0.01}}, UrgentFraction: 0.001, ZipfExponent: 1},
		Radio: Radio{
			Drone:          DroneRadio{Channel: meshChannel, TotalMbit: 60, MeanLinkLifetimeS: 40},
			Handheld:       HandheldRadio{Channel: accessChannel, DeviceMbit: 20},
			DiscloseLimits: true,
		},
		Host:      Host{Machines: 1, Slowdown: 1},
		locations: yamlfile.Locations{},
	}
}

// decodeElement gives a new list element its defaults before decoding. An override changes one that has them.
func decodeElement[Fields any](decode func(any) error, element *Fields, defaults Fields) error {
	if reflect.ValueOf(*element).IsZero() {
		*element = defaults
	}
	return decode(element)
}

// UnmarshalYAML supplies the omitted keys.
func (g *DroneGroup) UnmarshalYAML(decode func(any) error) error {
	type fields DroneGroup
	return decodeElement(decode, (*fields)(g), fields{Pattern: PatternPatrol, SpeedMPS: [2]float64{12, 22}, ComputeFactor: 1, Cores: 1})
}

// UnmarshalYAML supplies the omitted keys.
func (g *HandheldGroup) UnmarshalYAML(decode func(any) error) error {
	type fields HandheldGroup
	return decodeElement(decode, (*fields)(g), fields{JobWeight: 1, MessageWeight: 1, Placement: Placement{Kind: PlacementUniform}})
}

// UnmarshalYAML supplies the omitted keys.
func (p *Phase) UnmarshalYAML(decode func(any) error) error {
	type fields Phase
	return decodeElement(decode, (*fields)(p), fields{ToS: Seconds(math.Inf(1))})
}

// UnmarshalYAML supplies the omitted keys.
func (s *Share) UnmarshalYAML(decode func(any) error) error {
	type fields Share
	return decodeElement(decode, (*fields)(s), fields{Share: 1})
}

// UnmarshalYAML supplies the omitted keys.
func (r *DirectRadio) UnmarshalYAML(decode func(any) error) error {
	defaults := newDefaultScenario().Radio.Handheld
	defaults.RangeM = 200
	return decodeElement(decode, (*HandheldRadio)(r), defaults)
}

// applyDependentDefaults sets the omitted keys whose defaults depend on other keys.
func (s *Scenario) applyDependentDefaults() {
	if !s.locations.Has("command_post.at") {
		s.CommandPost.At = Position{s.Area.WidthM / 2, s.Area.HeightM / 2}
	}
	if !s.locations.Has("messages.recipients") {
		s.Messages.Recipients = Recipients{Team: 0.45, Nearby: 0.2, Anywhere: 0.25, CommandPost: 0.1}
	}
	for i := range s.Drones {
		if !s.locations.Has(fmt.Sprintf("drones[%d].region", i)) {
			s.Drones[i].Region = s.Area.GetRegion()
		}
	}
	for i := range s.Events {
		event := &s.Events[i]
		if event.Kind == EventLinkStorm && !s.locations.Has(fmt.Sprintf("events[%d].for_s", i)) {
			event.ForS = 5
		}
		if event.Disk == "" && slices.Contains(eventKeys[event.Kind].optional, "disk") {
			event.Disk = DiskSame
		}
		if event.Links == "" && event.Kind == EventIsolate {
			event.Links = LinksAll
		}
	}
}

// normalizeShares removes the rounding error that validation tolerates, as in three shares of 0.33.
func (s *Scenario) normalizeShares() {
	for _, shares := range s.getDistributions() {
		if sum := sumShares(shares); math.Abs(sum-1) > 1e-9 {
			for _, share := range shares {
				*share /= sum
			}
		}
	}
}

// getDistributions returns the shares of each discrete distribution by key.
func (s *Scenario) getDistributions() map[string][]*float64 {
	recipients := &s.Messages.Recipients
	distributions := map[string][]*float64{"messages.recipients": {&recipients.Team, &recipients.Nearby, &recipients.Anywhere, &recipients.CommandPost}}
	for key, shares := range map[string][]Share{"jobs.size_kb": s.Jobs.SizeKB, "messages.size_bytes": s.Messages.SizeBytes} {
		distributions[key] = nil
		for i := range shares {
			distributions[key] = append(distributions[key], &shares[i].Share)
		}
	}
	return distributions
}

func sumShares(shares []*float64) (sum float64) {
	for _, share := range shares {
		sum += *share
	}
	return sum
}
