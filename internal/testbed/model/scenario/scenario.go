// Package scenario reads, validates and writes scenario files. docs/scenarios.md describes the format.
package scenario

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// WarmUpLimit is the longest wait for the swarm to become ready before the load starts.
	WarmUpLimit = 15 * time.Second
	// DrainLimit is the default of Scenario.DrainS.
	DrainLimit = 60 * time.Second
)

// Seconds is a duration, or a time from the start of the load, in seconds.
type Seconds float64

// Duration converts s, saturating at about 73 years so that sums of results do not overflow.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(min(float64(s)*float64(time.Second), 1<<61)))
}

// Position is [x, y] in metres from the south-west corner of the area.
type Position [2]float64

// Point converts p.
func (p Position) Point() geo.Point { return geo.Point{X: p[0], Y: p[1]} }

// Region is the rectangle [x0, y0, x1, y1].
type Region [4]float64

// Clamp returns the point of r that is nearest to point.
func (r Region) Clamp(point geo.Point) geo.Point {
	return geo.Point{X: min(max(point.X, r[0]), r[2]), Y: min(max(point.Y, r[1]), r[3])}
}

// Scenario is a scenario file with `extends` and all defaults resolved.
type Scenario struct {
	Seed        uint64          `yaml:"seed"`
	DurationS   Seconds         `yaml:"duration_s"`
	DrainS      Seconds         `yaml:"drain_s"` // the longest wait for open jobs and messages after the load
	Area        Area            `yaml:"area"`
	Origin      geo.Origin      `yaml:"origin"`
	CommandPost CommandPost     `yaml:"command_post"`
	Drones      []DroneGroup    `yaml:"drones"`
	Handhelds   []HandheldGroup `yaml:"handhelds,omitempty"`
	Jobs        Jobs            `yaml:"jobs"`
	Messages    Messages        `yaml:"messages"`
	Radio       Radio           `yaml:"radio"`
	Host        Host            `yaml:"host"`
	Disk        *DiskTiming     `yaml:"disk,omitempty"` // nil selects the host's own disk
	Events      []Event         `yaml:"events,omitempty"`
	// Tuning is not interpreted by this package; see DecodeTuning.
	Tuning mergedMap `yaml:"tuning,omitempty"`

	locations yamlfile.Locations
}

// Host describes the computers that the simulator charges with processor time. A real run has its own.
type Host struct {
	// Machines share the processes in turn.
	Machines int `yaml:"machines"`
	// Cores is the number of cores of each machine. Zero gives each process a core of its own.
	Cores float64 `yaml:"cores"`
	// Slowdown multiplies every cost. Zero makes processor time free.
	Slowdown float64 `yaml:"slowdown"`
}

// DiskTiming describes the serial disk of each drone and handheld.
type DiskTiming struct {
	SyncMS          float64    `yaml:"sync_ms"`
	WriteMBPerS     float64    `yaml:"write_mb_per_s"`
	StallsPerMinute float64    `yaml:"stalls_per_minute"`
	StallMS         [2]float64 `yaml:"stall_ms"`
}

// Area is the size of the mission area.
type Area struct {
	WidthM  float64 `yaml:"width_m"`
	HeightM float64 `yaml:"height_m"`
}

// GetRegion returns the whole area.
func (a Area) GetRegion() Region { return Region{0, 0, a.WidthM, a.HeightM} }

// CommandPost locates the recipients of the class command_post.
type CommandPost struct {
	At Position `yaml:"at"`
}

// Pattern is a flight pattern.
type Pattern string

// The flight patterns.
const (
	PatternPatrol   Pattern = "patrol"
	PatternSurvey   Pattern = "survey"
	PatternOrbit    Pattern = "orbit"
	PatternWaypoint Pattern = "waypoint"
	PatternTrace    Pattern = "trace"
)

// DroneGroup describes drones with the same parameters.
type DroneGroup struct {
	Name            string     `yaml:"name"`
	Count           int        `yaml:"count"`
	Pattern         Pattern    `yaml:"pattern"`
	File            string     `yaml:"file,omitempty"`    // absolute path, for PatternTrace
	Scatter         bool       `yaml:"scatter,omitempty"` // shifts the flights of File in position and time
	SpeedMPS        [2]float64 `yaml:"speed_mps"`
	Region          Region     `yaml:"region"`
	ComputeFactor   float64    `yaml:"compute_factor"`
	Cores           int        `yaml:"cores"` // how many pieces of scan work a drone may do at once
	DeviateFraction float64    `yaml:"deviate_fraction"`
}

// HandheldGroup describes handhelds with the same parameters.
type HandheldGroup struct {
	Name          string    `yaml:"name"`
	Count         int       `yaml:"count"`
	WalkMPS       float64   `yaml:"walk_mps"`
	JobWeight     float64   `yaml:"job_weight"`
	MessageWeight float64   `yaml:"message_weight"`
	Placement     Placement `yaml:"placement"`
	DroneLossDB   float64   `yaml:"drone_loss_db,omitempty"` // further loss on the group's links to drones
}

// PlacementKind is a spatial distribution of handhelds.
type PlacementKind string

// The placement kinds.
const (
	PlacementUniform   PlacementKind = "uniform"
	PlacementClustered PlacementKind = "clustered"
	PlacementPoint     PlacementKind = "point"
)

// Placement is where the handhelds of a group start and walk.
type Placement struct {
	Kind     PlacementKind `yaml:"kind"`
	Clusters int           `yaml:"clusters"`
	At       Position      `yaml:"at"`
	RadiusM  float64       `yaml:"radius_m"`
}

// Share is one value of a discrete distribution. The shares of a distribution sum to 1.
type Share struct {
	Value float64 `yaml:"value"`
	Share float64 `yaml:"share"`
}

// Phase is an interval of Poisson arrivals. ToS is +Inf for a phase that lasts until the end of the load.
type Phase struct {
	FromS Seconds `yaml:"from_s"`
	ToS   Seconds `yaml:"to_s"`
	PerS  float64 `yaml:"per_s"`
}

// Phases is an arrival process. The rates of overlapping phases add.
type Phases []Phase

// Jobs describes the job load.
type Jobs struct {
	DeadlineS      Seconds `yaml:"deadline_s"`
	AllowLate      bool    `yaml:"allow_late"`
	SizeKB         []Share `yaml:"size_kb"`
	Phases         Phases  `yaml:"phases,omitempty"`
	Kind           string  `yaml:"kind,omitempty"` // empty selects the default job kind
	UrgentFraction float64 `yaml:"urgent_fraction"`
	Images         Paths   `yaml:"images,omitempty"` // none selects generated images
	// Compress lets the handheld code an image without loss, on the job's clock.
	Compress bool `yaml:"compress"`
	// NoiseCounts is the sigma of the Gaussian noise on each pixel of a generated image. Zero selects the generator's default.
	NoiseCounts float64 `yaml:"noise_counts,omitempty"`
	// ComputeSpread is the sigma of a log-normal factor, with mean 1, on each job's work.
	ComputeSpread float64 `yaml:"compute_spread"`
	// ReportFraction is the share of jobs whose detections cause a survivor report, whatever their kind.
	// With zero, reports follow the default of the HTTP API, which sends none for hot spots.
	ReportFraction float64 `yaml:"report_fraction,omitempty"`
	// WorkMS is the work of each job at a compute factor of 1. Zero makes it proportional to the size of the job's file.
	WorkMS float64 `yaml:"work_ms,omitempty"`
	// NameFraction is the share of jobs that have a name, for which the handheld makes a preview at once.
	NameFraction float64 `yaml:"name_fraction,omitempty"`
}

// Paths holds the absolute paths of files and directories.
type Paths []string

// UnmarshalYAML reads a single path as a list of one, and an empty one as none.
func (p *Paths) UnmarshalYAML(decode func(any) error) error {
	var path string
	if decode(&path) != nil {
		return decode((*[]string)(p))
	}
	*p = nil
	if path != "" {
		*p = Paths{path}
	}
	return nil
}

// Messages describes the message load.
type Messages struct {
	SizeBytes      []Share    `yaml:"size_bytes"`
	Phases         Phases     `yaml:"phases,omitempty"`
	UrgentFraction float64    `yaml:"urgent_fraction"`
	Recipients     Recipients `yaml:"recipients"`
	ZipfExponent   float64    `yaml:"zipf_exponent"`
	// AllHandsPerS adds urgent all-hands messages to the load of Phases.
	AllHandsPerS float64 `yaml:"all_hands_per_s"`
	// Maydays adds maydays to all hands, each from another handheld.
	Maydays Phases `yaml:"maydays,omitempty"`
	// TeamFraction is the share of the messages of Phases that go to the sender's whole team.
	TeamFraction float64 `yaml:"team_fraction,omitempty"`
}

// Recipients holds the share of each recipient class. The shares sum to 1.
type Recipients struct {
	Team        float64 `yaml:"team"`
	Nearby      float64 `yaml:"nearby"`
	Anywhere    float64 `yaml:"anywhere"`
	CommandPost float64 `yaml:"command_post"`
}

// Radio holds the parameters of the radio model.
type Radio struct {
	Drone    DroneRadio    `yaml:"drone"`
	Handheld HandheldRadio `yaml:"handheld"`
	Direct   *DirectRadio  `yaml:"direct,omitempty"` // nil if handhelds do not hear each other
	WiFi     WiFi          `yaml:"wifi,omitempty"`
	// DiscloseLimits configures the nodes with the rates of Drone and Handheld.
	DiscloseLimits bool `yaml:"disclose_limits"`
}

// Channel holds the parameters that mesh links and access links both have.
type Channel struct {
	RangeM           float64 `yaml:"range_m"`
	RateMbit         float64 `yaml:"rate_mbit"`
	Loss             float64 `yaml:"loss"`
	DelayMS          float64 `yaml:"delay_ms"`
	PathLossExponent float64 `yaml:"path_loss_exponent"`
	ShadowingSigmaDB float64 `yaml:"shadowing_sigma_db"`
	SignalNoiseDB    float64 `yaml:"signal_noise_db"`
	// EdgeRateFraction is the share of the bit rate that remains where a link goes down.
	EdgeRateFraction float64 `yaml:"edge_rate_fraction"`
	// BlockagesPerMinute is the Poisson rate at which each link goes down with no warning.
	BlockagesPerMinute float64 `yaml:"blockages_per_minute"`
	// CorrelationTimeS is the time constant of the shadowing. Zero selects, for mesh links, the value
	// that gives MeanLinkLifetimeS, and for access links the value of the mesh links.
	CorrelationTimeS Seconds `yaml:"correlation_time_s"`
	// HasNoHysteresis makes a link come up and go down at a margin of 0. Only GetLinkChannels sets it.
	HasNoHysteresis bool `yaml:"-"`
}

// DroneRadio describes mesh links, between two drones.
type DroneRadio struct {
	Channel           `yaml:",inline"`
	TotalMbit         float64 `yaml:"total_mbit"`
	MeanLinkLifetimeS Seconds `yaml:"mean_link_lifetime_s"`
}

// HandheldRadio describes access links, between a drone and a handheld.
type HandheldRadio struct {
	Channel    `yaml:",inline"`
	DeviceMbit float64 `yaml:"device_mbit"`
}

// DirectRadio describes direct links, between two handhelds.
type DirectRadio HandheldRadio

// GetLimits returns the rates that nodes are configured with: the true ones, or field mode's default.
func (s *Scenario) GetLimits() radio.Limits {
	if !s.Radio.DiscloseLimits || s.HasWiFi() {
		return radio.Limits{}
	}
	return s.GetRadioRates()
}

// GetRadioRates returns the nominal rates of the radios.
func (s *Scenario) GetRadioRates() radio.Limits {
	return radio.Limits{
		MeshLinkMbit: s.Radio.Drone.RateMbit, MeshTotalMbit: s.Radio.Drone.TotalMbit,
		AccessTotalMbit: s.Radio.Handheld.RateMbit, DeviceMbit: s.Radio.Handheld.DeviceMbit,
	}
}

// GetMinWarmUp returns the earliest start of load in real processes. It is fixed, so that a seed gives
// the same traces under the load in every run.
func (s *Scenario) GetMinWarmUp() time.Duration {
	const smallSwarmDroneCount = 30
	if s.GetDroneCount() <= smallSwarmDroneCount {
		return 3 * time.Second
	}
	return 10 * time.Second
}

// GetDroneCount returns the number of drones in all groups.
func (s *Scenario) GetDroneCount() (count int) {
	for i := range s.Drones {
		count += s.Drones[i].Count
	}
	return count
}

// GetHandheldCount returns the number of handhelds in all groups.
func (s *Scenario) GetHandheldCount() (count int) {
	for i := range s.Handhelds {
		count += s.Handhelds[i].Count
	}
	return count
}

// GetDroneGroup returns the group of the drone id, or nil if the scenario has no such drone.
func (s *Scenario) GetDroneGroup(id mesh.NodeID) *DroneGroup {
	for i, index := 0, id.Index(); id.IsDrone() && i < len(s.Drones); i++ {
		index -= s.Drones[i].Count
		if index < 0 {
			return &s.Drones[i]
		}
	}
	return nil
}

// GetHandheldGroup returns the group of the handheld id, or nil if the scenario has no such handheld.
func (s *Scenario) GetHandheldGroup(id mesh.NodeID) *HandheldGroup {
	for i, index := 0, id.Index(); id.IsHandheld() && i < len(s.Handhelds); i++ {
		index -= s.Handhelds[i].Count
		if index < 0 {
			return &s.Handhelds[i]
		}
	}
	return nil
}

// GetDroneMembers returns the ascending, consecutive IDs of the drone group name.
func (s *Scenario) GetDroneMembers(name string) []mesh.NodeID {
	return listMembers(s.Drones, name, mesh.DroneID(0), func(group DroneGroup) (string, int) { return group.Name, group.Count })
}

// GetHandheldMembers returns the ascending, consecutive IDs of the handheld group name.
func (s *Scenario) GetHandheldMembers(name string) []mesh.NodeID {
	return listMembers(s.Handhelds, name, mesh.HandheldID(0), func(group HandheldGroup) (string, int) { return group.Name, group.Count })
}

func listMembers[Group any](groups []Group, name string, nextID mesh.NodeID, describe func(Group) (string, int)) (members []mesh.NodeID) {
	for _, group := range groups {
		groupName, count := describe(group)
		for index := 0; groupName == name && index < count; index++ {
			members = append(members, nextID+mesh.NodeID(index))
		}
		nextID += mesh.NodeID(count)
	}
	return members
}

// FindCommandPost returns the handheld that has the role of the command post, or zero if there is no handheld.
// It is the nearest one to command_post.at, by getPosition at time zero of the trace.
func (s *Scenario) FindCommandPost(getPosition func(mesh.NodeID, time.Duration) geo.Point) (nearest mesh.NodeID) {
	nearestDistance := math.Inf(1)
	for index := range s.GetHandheldCount() {
		if distance := getPosition(mesh.HandheldID(index), 0).Distance(s.CommandPost.At.Point()); distance < nearestDistance {
			nearest, nearestDistance = mesh.HandheldID(index), distance
		}
	}
	return nearest
}
