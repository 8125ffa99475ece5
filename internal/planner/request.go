package planner

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
	"github.com/vuhara/swarmnet/internal/field/flight"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/planner/area"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

const (
	maxRequestBytes = 1 << 20
	// A mesh needs two drones to store a job. The other limits keep a plan within a minute.
	minDroneCount, maxDroneCount = 2, 1000
	maxRescuerCount              = 20_000
	maxSiteCount                 = 100
	// maxOutsideM is how far a command post or a crowd may be from the area. A launch site may be ten times as far.
	maxOutsideM = 2000
)

// Request is the file that an operator writes. docs/planning.md describes each key.
type Request struct {
	Country string `yaml:"country"`
	// RegulatoryDatabase is the path of wireless-regdb's file.
	RegulatoryDatabase string       `yaml:"regulatory_database"`
	Area               AreaRequest  `yaml:"area"`
	GroundLossDB       float64      `yaml:"ground_loss_db"`
	CommandPost        *Coordinate  `yaml:"command_post"`
	LaunchSites        []Coordinate `yaml:"launch_sites"`
	Radios             Radios       `yaml:"radios"`
	Fleet              Fleet        `yaml:"fleet"`
	Load               Load         `yaml:"load"`
	Crowds             []Crowd      `yaml:"crowds"`

	locations yamlfile.Locations
}

// AreaRequest is a rectangle around Center, or the Shapes of File.
type AreaRequest struct {
	Center  *Coordinate `yaml:"center"`
	WidthM  float64     `yaml:"width_m"`
	HeightM float64     `yaml:"height_m"`
	File    string      `yaml:"file"`
	Shapes  []string    `yaml:"shapes"`
}

// Radios describes the Wi-Fi cards of a drone. The planner chooses each channel and width that is zero.
type Radios struct {
	PerDrone       int   `yaml:"per_drone"`
	AccessChannels []int `yaml:"access_channels"`
	MeshChannel    int   `yaml:"mesh_channel"`
	MeshWidthMHz   int   `yaml:"mesh_width_mhz"`
	ThirdChannel   int   `yaml:"third_channel"`
	ThirdWidthMHz  int   `yaml:"third_width_mhz"`
}

// Fleet describes the aircraft. If DronesInAir is zero, the planner takes the fewest that carry the load.
type Fleet struct {
	DronesInAir   int     `yaml:"drones_in_air"`
	FlightMinutes float64 `yaml:"flight_minutes"`
	SwapMinutes   float64 `yaml:"swap_minutes"`
	SpeedMPS      float64 `yaml:"speed_mps"`
	Cores         int     `yaml:"cores"`
	Autopilot     string  `yaml:"autopilot"`
}

// Load is the peak of the whole mission. Rescuers includes those of the crowds.
type Load struct {
	Rescuers     int     `yaml:"rescuers"`
	JobsPerS     float64 `yaml:"jobs_per_s"`
	MessagesPerS float64 `yaml:"messages_per_s"`
	UploadKB     float64 `yaml:"upload_kb"`
	WorkMS       float64 `yaml:"work_ms"`
}

// Crowd is a site with many rescuers, each of whom offers LoadFactor times the load of another.
type Crowd struct {
	Name       string     `yaml:"name"`
	At         Coordinate `yaml:"at"`
	RadiusM    float64    `yaml:"radius_m"`
	Rescuers   int        `yaml:"rescuers"`
	LoadFactor float64    `yaml:"load_factor"`
}

// UnmarshalYAML supplies the omitted keys.
func (c *Crowd) UnmarshalYAML(decode func(any) error) error {
	type fields Crowd
	*c = Crowd{RadiusM: 200, LoadFactor: 1}
	return decode((*fields)(c))
}

// Coordinate is the text "LATITUDE, LONGITUDE" as maps copy it, or a map of those two keys.
type Coordinate geo.Origin

// UnmarshalYAML reads both forms. It refuses a list, whose order differs between programs.
func (c *Coordinate) UnmarshalYAML(decode func(any) error) error {
	var text string
	if decode(&text) != nil {
		var keys struct{ Latitude, Longitude *float64 }
		if decode(&keys) != nil || keys.Latitude == nil || keys.Longitude == nil {
			return errors.New(`expected "LATITUDE, LONGITUDE" in quotation marks, or the keys latitude and longitude`)
		}
		text = fmt.Sprint(*keys.Latitude, ",", *keys.Longitude)
	}
	origin, err := geo.ParseOrigin(text)
	*c = Coordinate(origin)
	return err
}

// ReadRequest reads and validates the file at path.
func ReadRequest(path string) (*Request, error) {
	content, err := input.ReadFile(path, maxRequestBytes)
	if err != nil {
		return nil, err
	}
	r := &Request{
		RegulatoryDatabase: wifi.DefaultDatabasePath, Radios: Radios{PerDrone: 2}, Load: Load{UploadKB: 100, WorkMS: 200},
		Fleet: Fleet{SwapMinutes: 5, SpeedMPS: 15, Cores: 1, Autopilot: "ardupilot"}, locations: yamlfile.Locations{},
	}
	decoder := yamlfile.Decoder{Locations: r.locations, File: path, IsFilePath: func(key string) bool { return key == "area.file" || key == "regulatory_database" }}
	if err := decoder.DecodeDocument(content, r); err != nil {
		return nil, err
	}
	r.Country, r.Fleet.Autopilot = strings.ToUpper(strings.TrimSpace(r.Country)), strings.ToLower(r.Fleet.Autopilot)
	return r, r.validate()
}

func (r *Request) validate() (err error) {
	require := func(condition bool, key, format string, arguments ...any) {
		if !condition && err == nil {
			err = r.locations.NewError(key, format, arguments...)
		}
	}
	requireRange := func(key string, value, low, high float64) {
		require(value >= low && value <= high, key, "expected %v to %v, found %v", low, high, value)
	}
	required := []string{"country", "area", "fleet.flight_minutes", "load.rescuers", "load.jobs_per_s", "load.messages_per_s"}
	if r.Area.File == "" {
		required = append(required, "area.center", "area.width_m", "area.height_m")
	}
	for index := range r.Crowds {
		required = append(required, fmt.Sprintf("crowds[%d].at", index), fmt.Sprintf("crowds[%d].rescuers", index))
	}
	for _, key := range required {
		require(r.locations.Has(key), key, "this key is required")
	}
	if r.Area.File == "" {
		requireRange("area.width_m", r.Area.WidthM, area.MinSideM, area.MaxSideM)
		requireRange("area.height_m", r.Area.HeightM, area.MinSideM, area.MaxSideM)
		require(len(r.Area.Shapes) == 0, "area.shapes", "requires area.file")
	} else {
		require(r.Area.Center == nil && r.Area.WidthM == 0 && r.Area.HeightM == 0, "area.file", "excludes center, width_m and height_m")
	}
	requireRange("ground_loss_db", r.GroundLossDB, 0, 30)
	require(r.Radios.PerDrone == 2 || r.Radios.PerDrone == 3, "radios.per_drone", "expected 2 or 3, found %d", r.Radios.PerDrone)
	require(r.Radios.PerDrone == 3 || r.Radios.ThirdChannel == 0 && r.Radios.ThirdWidthMHz == 0, "radios", "third_channel and third_width_mhz require per_drone: 3")
	if r.locations.Has("fleet.drones_in_air") {
		requireRange("fleet.drones_in_air", float64(r.Fleet.DronesInAir), minDroneCount, maxDroneCount)
	}
	requireRange("fleet.flight_minutes", r.Fleet.FlightMinutes, 5, 1000)
	requireRange("fleet.swap_minutes", r.Fleet.SwapMinutes, 0, 1000)
	requireRange("fleet.speed_mps", r.Fleet.SpeedMPS, 1, 40)
	requireRange("fleet.cores", float64(r.Fleet.Cores), 1, job.MaxCoreCount)
	require(flight.Autopilots[r.Fleet.Autopilot] != 0, "fleet.autopilot", "expected ardupilot or px4, found %.40q", r.Fleet.Autopilot)
	requireRange("load.rescuers", float64(r.Load.Rescuers), 2, maxRescuerCount)
	requireRange("load.jobs_per_s", r.Load.JobsPerS, 0, 100_000)
	requireRange("load.messages_per_s", r.Load.MessagesPerS, 0, 100_000)
	require(r.Load.JobsPerS+r.Load.MessagesPerS >= 0.001, "load", "jobs_per_s and messages_per_s are both below 0.001")
	requireRange("load.upload_kb", r.Load.UploadKB, 10, 1000)
	requireRange("load.work_ms", r.Load.WorkMS, 1, 1000)
	require(len(r.LaunchSites) <= maxSiteCount, "launch_sites", "expected at most %d", maxSiteCount)
	require(len(r.Crowds) <= maxSiteCount, "crowds", "expected at most %d", maxSiteCount)
	crowdedCount := 0
	for index := range r.Crowds {
		crowd, key := &r.Crowds[index], fmt.Sprintf("crowds[%d].", index)
		crowd.Name = cmp.Or(crowd.Name, fmt.Sprint("Crowd ", index+1))
		requireRange(key+"rescuers", float64(crowd.Rescuers), 1, maxRescuerCount)
		requireRange(key+"radius_m", crowd.RadiusM, 1, 5000)
		requireRange(key+"load_factor", crowd.LoadFactor, 0.01, 100)
		crowdedCount += crowd.Rescuers
	}
	require(crowdedCount <= r.Load.Rescuers, "load.rescuers", "is %d, but it includes the crowds, which have %d", r.Load.Rescuers, crowdedCount)
	return err
}

func (r *Request) readArea() (a *area.Area, err error) {
	if r.Area.File != "" {
		a, err = area.ReadFile(r.Area.File, r.Area.Shapes)
	} else {
		a, err = area.NewRectangle(geo.Origin(*r.Area.Center), geo.Point{X: r.Area.WidthM, Y: r.Area.HeightM})
	}
	if err != nil {
		return nil, r.locations.NewError("area", "%v", err)
	}
	return a, nil
}

// locatePoint converts the coordinate of key, which must be within limitM of a.
func (r *Request) locatePoint(a *area.Area, key string, coordinate Coordinate, limitM float64) (geo.Point, error) {
	point := a.Origin.Project(coordinate.Latitude, coordinate.Longitude)
	if distanceM := point.Distance(a.Samples[findNearest(a.Samples, point)]) - a.StepM; distanceM > limitM {
		return point, r.locations.NewError(key, "is %.1f km outside the area, expected at most %.0f km; check that the latitude comes first, and its sign", distanceM/1000, limitM/1000)
	}
	return point, nil
}
