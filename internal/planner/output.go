package planner

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/field/flight"
	"github.com/vuhara/swarmnet/internal/field/provision"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// The files of a plan's directory.
const (
	PageFile, ScenarioFile = "plan.html", "scenario.yaml"
	summaryFile            = "plan.json"
	flightDirectory        = "flights"
)

var flightFileName = regexp.MustCompile(`^d\d+\.plan$`)

// Summary is what a new mission takes from a plan, besides its templates. The drones' choice of channels depends on Origin.
type Summary struct {
	Origin        geo.Origin `json:"origin"`
	StationCount  int        `json:"station_count"`
	AircraftCount int        `json:"aircraft_count"`
}

// ReadSummary reads the summary of the plan in directory.
func ReadSummary(directory string) (summary Summary, err error) {
	content, err := input.ReadFile(filepath.Join(directory, summaryFile), maxRequestBytes)
	if err == nil {
		err = json.Unmarshal(content, &summary)
	}
	if err == nil && (summary.StationCount < minDroneCount || summary.AircraftCount < summary.StationCount || summary.AircraftCount > int(mesh.MaxDroneID)) {
		err = fmt.Errorf("%s has %d stations and %d aircraft", summaryFile, summary.StationCount, summary.AircraftCount)
	}
	if err == nil {
		_, err = os.Stat(filepath.Join(directory, provision.TemplateDirectory))
	}
	if err != nil {
		return summary, fmt.Errorf(`%s is no directory that "swarmnet plan" wrote: %w`, directory, err)
	}
	return summary, geo.ValidateCoordinate(summary.Origin.Latitude, summary.Origin.Longitude)
}

// Write writes the plan to directory, which must be absent, empty or hold an earlier plan. It replaces that plan.
func (p *Plan) Write(directory string) error {
	files, err := p.encodeFiles()
	if err != nil {
		return err
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		if _, err := ReadSummary(directory); err != nil {
			return fmt.Errorf("%s has other files than a plan: select another directory with --out", directory)
		}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	earlierFlights, _ := os.ReadDir(filepath.Join(directory, flightDirectory))
	for _, entry := range earlierFlights {
		if flightFileName.MatchString(entry.Name()) {
			if err := os.Remove(filepath.Join(directory, flightDirectory, entry.Name())); err != nil {
				return err
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, files[name], 0o644); err != nil {
			return err
		}
	}
	return nil
}

// encodeFiles returns the content of each file by its relative path.
func (p *Plan) encodeFiles() (files map[string][]byte, err error) {
	files = map[string][]byte{}
	encoders := map[string]func() ([]byte, error){
		PageFile: p.encodePage, ScenarioFile: p.encodeScenario, "stations.csv": p.encodeStationTable, "stations.geojson": p.encodeStationMarkers,
		summaryFile: func() ([]byte, error) {
			return json.MarshalIndent(Summary{p.area.Origin, len(p.network.Stations), p.countAllAircraft()}, "", "  ")
		},
	}
	for _, s := range p.listStations() {
		if r := p.rotations[s.ID.Index()]; r.holdTime > 0 {
			encoders[filepath.Join(flightDirectory, s.ID.String()+".plan")] = flight.StationFlight{
				Autopilot: flight.Autopilots[p.request.Fleet.Autopilot], Home: p.getCoordinate(p.launchSites[r.siteIndex]), Station: s.Origin,
				HeightM: hardware.FlightHeightM, SpeedMPS: p.request.Fleet.SpeedMPS, HoldTime: r.holdTime,
			}.EncodePlan
		}
	}
	for name, encode := range encoders {
		if files[name], err = encode(); err != nil {
			return nil, fmt.Errorf("encode %s: %w", name, err)
		}
	}
	for name, content := range provision.FormatWiFiTemplates(&p.channels.config) {
		files[filepath.Join(provision.TemplateDirectory, name)] = content
	}
	return files, nil
}

// station is one row of the tables.
type station struct {
	geo.Origin
	ID                                            mesh.NodeID
	Point                                         geo.Point
	Channel, LaunchSite, HoldMinutes, LoadPercent int
}

func (p *Plan) listStations() (stations []station) {
	for index, point := range p.network.Stations {
		r := p.rotations[index]
		stations = append(stations, station{
			p.getCoordinate(point), mesh.DroneID(index), point, p.network.Channels[index].Numbers[0], r.siteIndex + 1, int(r.holdTime.Minutes()), int(100*p.usages[index] + 0.5),
		})
	}
	return stations
}

func (p *Plan) encodeStationTable() ([]byte, error) {
	rows := [][]string{{"station", "latitude", "longitude", "access_channel", "launch_site", "hold_minutes", "load_percent"}}
	for _, s := range p.listStations() {
		row := []string{s.ID.String(), fmt.Sprintf("%.6f", s.Latitude), fmt.Sprintf("%.6f", s.Longitude)}
		for _, value := range []int{s.Channel, s.LaunchSite, s.HoldMinutes, s.LoadPercent} {
			row = append(row, fmt.Sprint(value))
		}
		rows = append(rows, row)
	}
	var content bytes.Buffer
	err := csv.NewWriter(&content).WriteAll(rows)
	return content.Bytes(), err
}

// encodeStationMarkers returns GeoJSON. CalTopo shows the property title, and most other programs name.
func (p *Plan) encodeStationMarkers() ([]byte, error) {
	type object = map[string]any
	var features []object
	for _, s := range p.listStations() {
		features = append(features, object{
			"type": "Feature", "geometry": object{"type": "Point", "coordinates": []float64{s.Longitude, s.Latitude}},
			"properties": object{"title": s.ID.String(), "name": s.ID.String()},
		})
	}
	return json.Marshal(object{"type": "FeatureCollection", "features": features})
}
