package planner

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/field/flight"
	"github.com/vuhara/swarmnet/internal/field/wifi/wifitest"
	"github.com/vuhara/swarmnet/internal/planner/area"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// createPlan plans a request whose keys replace those of a small mission. An empty value removes the key.
func createPlan(t *testing.T, keys map[string]string) (*Plan, error) {
	request := map[string]string{
		"country": "US", "regulatory_database": wifitest.WriteDatabase(t), "area": `{center: "39.74, -105.51", width_m: 4000, height_m: 3000}`,
		"fleet": "{drones_in_air: 12, flight_minutes: 40}", "load": "{rescuers: 150, jobs_per_s: 10, messages_per_s: 100}",
	}
	var text []byte
	for key, value := range keys {
		request[key] = value
	}
	for key, value := range request {
		if value != "" {
			text = fmt.Appendf(text, "%s: %s\n", key, value)
		}
	}
	path := filepath.Join(t.TempDir(), "request.yaml")
	require.NoError(t, os.WriteFile(path, text, 0o600))
	r, err := ReadRequest(path)
	if err != nil {
		return nil, err
	}
	return Create(r)
}

func requirePlan(t *testing.T, keys map[string]string) *Plan {
	p, err := createPlan(t, keys)
	require.NoError(t, err)
	return p
}

func TestStationsOfARectangleAreNumberedAlongRows(t *testing.T) {
	p := requirePlan(t, nil)
	assert.Equal(t, Fits, p.GetVerdict())
	assert.Empty(t, p.ListProblems())
	for index, station := range p.network.Stations {
		assert.Less(t, station.Distance(geo.Point{X: float64(500 + 1000*(index%4)), Y: float64(500 + 1000*(index/4))}), 100.0, index)
	}
}

func TestStationsStayAboveAnyPolygonAndApart(t *testing.T) {
	for seed := range uint64(10) {
		random, ring := rand.New(rand.NewPCG(seed, 0)), [][2]float64{}
		for angle := 0.0; angle < 2*math.Pi; angle += 0.2 + random.Float64()/2 {
			radius := 0.004 + 0.04*random.Float64()
			ring = append(ring, [2]float64{20 + radius*math.Cos(angle), 45 + radius*math.Sin(angle)})
		}
		content, err := json.Marshal(map[string]any{"type": "Polygon", "coordinates": [][][2]float64{ring}})
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "area.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		a, err := area.ReadFile(path, nil)
		require.NoError(t, err)
		count := 2 + random.IntN(60)
		stations := placeStations(a, listGroundSamples(a, nil, 0), count)
		require.Len(t, stations, count)
		assert.False(t, slices.ContainsFunc(stations, func(station geo.Point) bool { return !a.Contains(station) }), seed)
		assert.Greater(t, findClosestPair(stations), 0.3*math.Sqrt(1e6*a.SquareKM/float64(count)), seed)
	}
}

func TestCrowdAttractsStations(t *testing.T) {
	p := requirePlan(t, map[string]string{"crowds": `[{at: "39.745, -105.5", rescuers: 120, load_factor: 5}]`})
	even := requirePlan(t, nil).network.Stations
	countNear := func(stations []geo.Point) int {
		return len(slices.DeleteFunc(slices.Clone(stations), func(station geo.Point) bool { return station.Distance(p.crowds[0].center) > minCrowdSpreadM }))
	}
	assert.Greater(t, countNear(p.network.Stations), countNear(even))
	assert.Greater(t, p.estimate.Headroom, minGain*p.evaluateStations(even, p.channels).estimate.Headroom)
	assert.True(t, p.hasCoverage())
}

func TestSmallFleetLeavesHolesAndThePlanNamesOneThatSuffices(t *testing.T) {
	keys := map[string]string{
		"area": `{center: "39.74, -105.51", width_m: 12000, height_m: 6000}`, "fleet": "{drones_in_air: 3, flight_minutes: 60}", "load": "{rescuers: 150, jobs_per_s: 0.1, messages_per_s: 1}",
	}
	p := requirePlan(t, keys)
	assert.Equal(t, DoesNotFit, p.GetVerdict())
	assert.Contains(t, p.ListProblems()[0], "has no drone in reach")
	assert.Contains(t, p.sites[0].purpose, "have no drone")
	assert.Zero(t, p.network.CountDronesInReach(p.sites[0].Position))

	keys["fleet"] = "{flight_minutes: 60}"
	smallest := requirePlan(t, keys)
	assert.Equal(t, Fits, smallest.GetVerdict())
	assert.Len(t, smallest.network.Stations, p.sufficientCount)
	assert.False(t, p.deployDrones(p.sufficientCount-1).isSufficient())
}

func TestLoadBeyondTheChannelsFitsNoFleet(t *testing.T) {
	p := requirePlan(t, map[string]string{"country": "TZ", "load": "{rescuers: 150, jobs_per_s: 300, messages_per_s: 5000}"})
	assert.Equal(t, DoesNotFit, p.GetVerdict())
	assert.Contains(t, p.ListProblems()[1], "No fleet")
	assert.NotContains(t, fmt.Sprint(p.sites), "overloaded")
	assert.Equal(t, []int{1, 6, 11}, slices.Concat(p.channels.config.Access.Channels, p.channels.config.Mesh.Channels))
	assert.Contains(t, p.ListCautions()[0], "share a band")
}

func TestOverloadedCrowdIsTheFirstSiteForAnotherDrone(t *testing.T) {
	p := requirePlan(t, map[string]string{
		"fleet": "{drones_in_air: 6, flight_minutes: 40}", "load": "{rescuers: 150, jobs_per_s: 20, messages_per_s: 10, work_ms: 400}", "crowds": `[{at: "39.745, -105.5", rescuers: 100}]`,
	})
	assert.Contains(t, p.sites[0].purpose, "overloaded")
	assert.Less(t, p.sites[0].Position.Distance(p.crowds[0].center), 300.0)
}

func TestStationsFormPairsWhereTheMeshIsWeak(t *testing.T) {
	p := requirePlan(t, map[string]string{
		"area": `{center: "39.74, -105.51", width_m: 5000, height_m: 4500}`, "radios": "{mesh_channel: 36, mesh_width_mhz: 80}", "fleet": "{drones_in_air: 19, flight_minutes: 40}",
		"load": "{rescuers: 300, jobs_per_s: 30, messages_per_s: 100}",
	})
	require.Len(t, p.network.Stations, 19)
	for pair := range slices.Chunk(p.network.Stations[:18], 2) {
		assert.InDelta(t, pairSeparationM, pair[0].Distance(pair[1]), 0.01)
	}
}

func TestCommandPostBeyondTheAreaNeedsADroneInReach(t *testing.T) {
	p := requirePlan(t, map[string]string{"command_post": `"39.74, -105.555"`, "ground_loss_db": "3"})
	assert.Equal(t, DoesNotFit, p.GetVerdict())
	assert.Contains(t, fmt.Sprint(p.ListProblems()), "The command post has no drone in reach")
}

func TestSeparatePartsNeedACorridorAndNotMoreDrones(t *testing.T) {
	path := filepath.Join(t.TempDir(), "area.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"type": "MultiPolygon", "coordinates": [
		[[[10, 40], [10.005, 40], [10.005, 40.005], [10, 40.005]]], [[[10.2, 40], [10.205, 40], [10.205, 40.005], [10.2, 40.005]]]]}`), 0o600))
	p := requirePlan(t, map[string]string{"area": "{file: " + path + "}", "fleet": "{flight_minutes: 60}"})
	assert.Contains(t, fmt.Sprint(p.ListProblems()), "add a corridor")
	assert.Less(t, len(p.network.Stations), 10)
}

func TestDroneServesALimitedNumberOfHandhelds(t *testing.T) {
	p := requirePlan(t, map[string]string{"load": "{rescuers: 2000, jobs_per_s: 0, messages_per_s: 1}"})
	assert.Equal(t, DoesNotFit, p.GetVerdict())
	assert.Contains(t, p.ListProblems()[0], "already serve 100 handhelds")
	assert.GreaterOrEqual(t, p.sufficientCount, 20)
}

func TestSparesCoverTheFlightsAndTheSwaps(t *testing.T) {
	// 30 usable minutes, less 400 s there and back and 128 s up and down, leave 1,272 s of a cycle of 2,100 s.
	fleet, sites := Fleet{FlightMinutes: 40, SwapMinutes: 5, SpeedMPS: 15}, []geo.Point{{X: -9000}, {}}
	r := fleet.planRotation(sites, geo.Point{X: 3000})
	assert.Equal(t, 1272.0, r.holdTime.Seconds())
	assert.Equal(t, []int{0, 17}, countAircraft(slices.Repeat([]rotation{r}, 10), len(sites)))

	p := requirePlan(t, map[string]string{"fleet": "{drones_in_air: 12, flight_minutes: 15}", "launch_sites": `["39.74, -105.56"]`})
	assert.Equal(t, DoesNotFit, p.GetVerdict())
	assert.Contains(t, p.ListProblems()[0], "Add a launch site")
}

func TestFilesDescribeTheSameStations(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "plan")
	require.NoError(t, requirePlan(t, map[string]string{"fleet": "{drones_in_air: 14, flight_minutes: 40}"}).Write(directory))
	p := requirePlan(t, map[string]string{"radios": "{per_drone: 3}", "crowds": `[{name: "<script>", at: {latitude: 39.745, longitude: -105.5}, rescuers: 20}]`})
	require.NoError(t, p.Write(directory))
	flights, err := os.ReadDir(filepath.Join(directory, flightDirectory))
	require.NoError(t, err)
	assert.Len(t, flights, 12, "the earlier plan's further flights are gone")

	s, err := scenario.Load(filepath.Join(directory, ScenarioFile))
	require.NoError(t, err)
	assert.Equal(t, p.network.Profile, s.GetWiFiProfile())
	assert.Equal(t, 150, s.GetHandheldCount())
	for index, station := range p.network.Stations {
		assert.Less(t, s.GetDroneGroup(mesh.DroneID(index)).Region.Clamp(geo.Point{}).Distance(station), 1.0)
		recording, err := flight.ReadRecording(filepath.Join(directory, flightDirectory, fmt.Sprintf("d%d.plan", index)), p.request.Fleet.SpeedMPS)
		require.NoError(t, err)
		samples := recording.Flights[0]
		last := samples[len(samples)-1]
		assert.Less(t, recording.GetLocalPosition(samples[len(samples)/2], s.Origin).Distance(station), 0.1)
		assert.Less(t, recording.GetLocalPosition(last, s.Origin).Distance(p.launchSites[0]), 0.1)
		assert.InDelta(t, 30*60-128, last.TimeS, 2, "the usable time, without the climb and the descent")
	}
	page, err := os.ReadFile(filepath.Join(directory, PageFile))
	require.NoError(t, err)
	assert.Contains(t, string(page), "&lt;script&gt;")
	assert.NotRegexp(t, "<script|http:|https:|NaN|ZgotmplZ", string(page))
}

func TestPlanDoesNotOverwriteOtherFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ScenarioFile), []byte("mine"), 0o600))
	assert.ErrorContains(t, requirePlan(t, nil).Write(directory), "has other files than a plan")
}

func TestInvalidRequestNamesTheKeyAndTheCause(t *testing.T) {
	for expected, keys := range map[string]map[string]string{
		"country: this key is required":            {"country": ""},
		`there is no country "GERMANY"`:            {"country": "Germany"},
		"the package wireless-regdb":               {"regulatory_database": "absent.db"},
		"5180 MHz is for indoors only":             {"country": "tz", "radios": "{mesh_channel: 36}"},
		"only a third radio can wait":              {"radios": "{access_channels: [1, 52]}"},
		"no mesh may send on 2472 MHz":             {"radios": "{access_channels: [1, 13]}"},
		"channels 1 and 3 overlap":                 {"radios": "{access_channels: [1, 3]}"},
		"channel 153 is used twice":                {"radios": "{access_channels: [153], mesh_channel: 149, mesh_width_mhz: 80}"},
		"150 is no Wi-Fi channel":                  {"radios": "{mesh_channel: 150}"},
		"500 is no Wi-Fi channel":                  {"radios": "{per_drone: 3, third_channel: 500}"},
		"no channel of that width":                 {"country": "TZ", "radios": "{mesh_width_mhz: 80}"},
		"require per_drone: 3":                     {"radios": "{third_channel: 100}"},
		"area.width_m: expected 100 to 100000":     {"area": `{center: "39.74, -105.51", width_m: 4, height_m: 3}`},
		"in quotation marks":                       {"area": `{center: [39.74, -105.51], width_m: 4000, height_m: 3000}`},
		"area.file: excludes":                      {"area": "{file: a.kml, width_m: 4000}"},
		"command_post: is 8836.":                   {"command_post": `"-39.74, -105.51"`},
		"but it includes the crowds":               {"crowds": `[{at: "39.74, -105.51", rescuers: 151}]`},
		"load.jobs_per_s: expected 0 to":           {"load": "{rescuers: 150, jobs_per_s: .nan, messages_per_s: 1}"},
		"fleet.drones_in_air: expected 2 to 1000":  {"fleet": "{drones_in_air: 0, flight_minutes: 40}"},
		"fleet.drones: unknown key":                {"fleet": "{drones: 12, flight_minutes: 40}"},
		"close in this area, expected at least 30": {"area": `{center: "39.74, -105.51", width_m: 100, height_m: 100}`, "fleet": "{drones_in_air: 20, flight_minutes: 40}"},
	} {
		_, err := createPlan(t, keys)
		assert.ErrorContains(t, err, expected)
	}
}
