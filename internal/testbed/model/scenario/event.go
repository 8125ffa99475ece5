package scenario

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v4"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// EventKind is the kind of a fault.
type EventKind string

// The event kinds.
const (
	EventKill             EventKind = "kill"
	EventRestart          EventKind = "restart"
	EventPause            EventKind = "pause"
	EventDrain            EventKind = "drain"
	EventIsolate          EventKind = "isolate"
	EventLinkStorm        EventKind = "link_storm"
	EventJam              EventKind = "jam"
	EventPartition        EventKind = "partition"
	EventHeal             EventKind = "heal"
	EventHandheldsOffline EventKind = "handhelds_offline"
	EventKillHandhelds    EventKind = "kill_handhelds"
	EventClockSkew        EventKind = "clock_skew"
	EventLinkChange       EventKind = "link_change"
	EventGray             EventKind = "gray"
	EventRadar            EventKind = "radar"
)

// GrayFault is a fault with which a drone runs on and reports no error. Package gray defines the effects.
type GrayFault string

// The gray faults.
const (
	GrayWrongResults       GrayFault = "wrong_results"
	GrayFlippedWeights     GrayFault = "flipped_weights"
	GrayFlippedActivations GrayFault = "flipped_activations"
	GrayLargePacketLoss    GrayFault = "large_packet_loss"
	GraySlowScan           GrayFault = "slow_scan"
	GraySlowDisk           GrayFault = "slow_disk"
)

// CorruptsScans reports whether f makes a drone compute wrong results.
func (f GrayFault) CorruptsScans() bool {
	return f == GrayWrongResults || f == GrayFlippedWeights || f == GrayFlippedActivations
}

// Disk is the state of a data directory at a restart.
type Disk string

// The disk states.
const (
	DiskSame  Disk = "same"
	DiskEmpty Disk = "empty"
	DiskStale Disk = "stale"
)

// The values of Event.Links.
const (
	LinksAll    = "all"
	LinksMesh   = "mesh"
	LinksAccess = "access"
)

// Event is a scheduled fault. The fields that its kind does not use are zero.
type Event struct {
	AtS      Seconds     `yaml:"at_s"`
	Kind     EventKind   `yaml:"kind"`
	EveryS   Seconds     `yaml:"every_s,omitempty"`
	Label    string      `yaml:"label,omitempty"`
	Drone    Selector    `yaml:"drone"`
	Group    string      `yaml:"group"`
	ForS     Seconds     `yaml:"for_s,omitempty"`
	Disk     Disk        `yaml:"disk"`
	StaleByS Seconds     `yaml:"stale_by_s,omitempty"`
	Links    string      `yaml:"links"`
	Fraction float64     `yaml:"fraction"`
	WindowS  Seconds     `yaml:"window_s"`
	Center   Position    `yaml:"center"`
	RadiusM  float64     `yaml:"radius_m"`
	Loss     float64     `yaml:"loss"`
	Line     [2]Position `yaml:"line"`
	OffsetS  Seconds     `yaml:"offset_s"`
	DriftPPM float64     `yaml:"drift_ppm"`
	DelayMS  *float64    `yaml:"delay_ms,omitempty"`
	RateMbit *float64    `yaml:"rate_mbit,omitempty"`
	Fault    GrayFault   `yaml:"fault"`
	Share    *float64    `yaml:"share,omitempty"`
}

// GetShare returns the share of a drone's scans that a fault affects, if it CorruptsScans.
func (e Event) GetShare() float64 { return *cmp.Or(e.Share, new(1.0)) }

// HasGrayFault reports whether any event of s has fault.
func (s *Scenario) HasGrayFault(fault GrayFault) bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Fault == fault })
}

type keySet struct{ required, optional []string }

// eventKeys lists the keys of each kind in addition to at_s, kind, every_s and label.
var eventKeys = map[EventKind]keySet{
	EventKill:             {required: []string{"drone"}},
	EventRestart:          {[]string{"drone"}, []string{"disk", "stale_by_s"}},
	EventPause:            {required: []string{"drone", "for_s"}},
	EventDrain:            {required: []string{"drone"}},
	EventIsolate:          {[]string{"drone", "for_s"}, []string{"links"}},
	EventLinkStorm:        {[]string{"fraction"}, []string{"window_s", "for_s"}},
	EventJam:              {required: []string{"center", "radius_m", "loss", "for_s"}},
	EventRadar:            {required: []string{"center", "radius_m", "for_s"}},
	EventPartition:        {required: []string{"line"}},
	EventHeal:             {},
	EventHandheldsOffline: {required: []string{"group", "for_s"}},
	EventKillHandhelds:    {[]string{"group"}, []string{"for_s", "disk", "stale_by_s"}},
	EventClockSkew:        {[]string{"drone"}, []string{"offset_s", "drift_ppm"}},
	EventLinkChange:       {[]string{"links", "for_s"}, []string{"delay_ms", "rate_mbit"}},
	EventGray:             {[]string{"drone", "fault", "for_s"}, []string{"share"}},
}

func (k EventKind) getKeys() []string {
	return slices.Concat([]string{"at_s", "kind", "every_s", "label"}, eventKeys[k].required, eventKeys[k].optional)
}

// MarshalYAML writes only the keys of the event's kind.
func (e Event) MarshalYAML() (any, error) {
	type eventFields Event
	var node yaml.Node
	if err := node.Encode(eventFields(e)); err != nil {
		return nil, err
	}
	var content []*yaml.Node
	for pair := range slices.Chunk(node.Content, 2) {
		if slices.Contains(e.Kind.getKeys(), pair[0].Value) {
			content = append(content, pair...)
		}
	}
	node.Content = content
	return &node, nil
}

// ExpandEvents returns every occurrence of every event before the end of the load, in time order.
// Simultaneous events keep the order of the file.
func (s *Scenario) ExpandEvents() []Event {
	var occurrences []Event
	for _, event := range s.Events {
		for at := event.AtS.Duration(); at < s.DurationS.Duration(); at += event.EveryS.Duration() {
			occurrence := event
			occurrence.AtS, occurrence.EveryS = Seconds(at.Seconds()), 0
			occurrences = append(occurrences, occurrence)
			if event.EveryS == 0 {
				break
			}
		}
	}
	slices.SortStableFunc(occurrences, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return occurrences
}

// ListStaleAges returns how long before the occurrence at index the disks of its targets must be copied:
// the stale_by_s of each restart that may follow it, if it stops a node.
func ListStaleAges(occurrences []Event, index int) (ages []Seconds) {
	stop := occurrences[index]
	// A restart first kills a running drone. One by label follows the event that stopped its drones.
	if stop.Disk == DiskStale && stop.Drone.Label == "" {
		return []Seconds{stop.StaleByS}
	}
	if stop.Kind != EventKill && stop.Kind != EventDrain {
		return nil
	}
	for _, later := range occurrences[index+1:] {
		label := later.Drone.Label
		isSameTarget := label != "" && (label == stop.Label || label == stop.Drone.Label)
		mayBeSameTarget := later.Drone.Group != "" // the other selectors choose among running drones
		if later.Kind != EventRestart || !isSameTarget && !mayBeSameTarget {
			continue
		}
		if later.Disk == DiskStale && !slices.Contains(ages, later.StaleByS) {
			ages = append(ages, later.StaleByS)
		}
		if isSameTarget {
			break
		}
	}
	return ages
}

// GetKillKind returns the kind of event that kills target.
func GetKillKind(target mesh.NodeID) EventKind {
	if target.IsDrone() {
		return EventKill
	}
	return EventKillHandhelds
}
