package flight

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func writeFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readPublicFile(t *testing.T, name string) (Recording, error) {
	return ReadRecording(filepath.Join(sampledata.GetPath(t, "flight"), name), 10)
}

func TestTrackFormatsGiveSameRecording(t *testing.T) {
	expected := Recording{[][]Sample{{{0, geo.Point{X: 29.5, Y: -1.25}}, {1.5, geo.Point{X: 29.5002, Y: -1.2501}}}}, true}
	for name, content := range map[string]string{
		"plain.csv":       "time_s,lat,lon,alt_m\n0,-1.25,29.5,9\n1.5,-1.2501,29.5002,9\n",
		"spreadsheet.CSV": "\ufeffFlight 7\r\n\r\n\"Longitude (deg)\";LATITUDE;Time [s]\r\n29,5002;-1,2501;1,5\r\n;;\r\n# hover\r\n29,5;-1,25;0\r\n",
		"no-fix.csv":      "time\tlat\tlon\n1970-01-01 00:00:00\t-1.25\t29.5\n1\t0\t0\n1\t\t\n1\tNaN\tNaN\n1970-01-01T02:00:01.5+02:00\t−1.2501\t29.5002",
		"offsets.csv":     "time,lat,lon\n1970-01-01T02:00:00+0200,-1.25,29.5\ntime,lat,lon\n1969/12/31 21:00:01.5 -03,-1.2501,29.5002",
		"ardupilot.csv":   "TimeUS,Lat,Lng\n0,-1.25,29.5\n1500000,-1.2501,29.5002",
		"mavlink.csv":     "id,sysid,time_boot_ms,lat,lon\n1,4,0,-1.25,29.5\n2,4,1.5e3,-1.2501,29.5002",
		"track.gpx": `<?xml version="1.0" encoding="ISO-8859-1"?><gpx><trk><trkseg><trkpt lat="-1.25" lon="29.5"><time>1970-01-01T00:00:00Z</time></trkpt></trkseg>
			<trkseg><trkpt lat="-1.2501" lon="29.5002"><time>1970-01-01T00:00:01.5Z</time></trkpt></trkseg></trk></gpx>`,
	} {
		recording, err := ReadRecording(writeFile(t, name, content), 0)
		require.NoError(t, err, name)
		require.Equal(t, expected, recording, name)
	}
}

func TestNS2MovementInterruptsPreviousOne(t *testing.T) {
	recording, err := ReadRecording(writeFile(t, "a.tcl", `$node_(0) set X_ 10
		$god_ set-dist 0 1 2
		$ns_ at 7 "$node_(0) setdest 60 40 20"
		$ns_ at 2 "$node_(0) setdest 110 0 10"`), 0)
	require.NoError(t, err)
	require.Equal(t, []Sample{{0, geo.Point{X: 10}}, {2, geo.Point{X: 10}}, {7, geo.Point{X: 60}}, {7, geo.Point{X: 60}}, {9, geo.Point{X: 60, Y: 40}}}, recording.Flights[0])
}

func TestPlanFormatsFollowJumpsHoldsAndReturn(t *testing.T) {
	const legS = 11.1195 // 0.001 degrees of latitude at 10 m/s
	for name, content := range map[string]string{
		"mission.txt": "\ufeffQGC WPL 110\r\n# home\r\n0 1 0 16 0 0 0 0 1 5 0 1\r\n1 0 3 16 0 0 0 nan 1,001 5 9 1\r\n2 0 3 16 4 0 0 0 1.002 5 9 1\r\n" +
			"3 0 3 201 0 0 0 0 8 8 0 1\r\n4 0 2 177 1 1 0 0 0 0 0 1\r\n5 0 2 20 0 0 0 0 0 0 0 1\r\n6 0 3 16 0 0 0 0 9 9 9 1\r\n",
		"tags.txt": "QGC WPL 110\n0 1 0 16 0 0 0 0 1 5 0 1\n1 0 2 600 9 0 0 0 0 0 0 1\n2 0 3 16 0 0 0 0 1.001 5 9 1\n3 0 3 16 4 0 0 0 1.002 5 9 1\n" +
			"4 0 2 601 9 1 0 0 0 0 0 1\n5 0 2 20 0 0 0 0 0 0 0 1\n",
		"mission.plan": `{"mission": {"plannedHomePosition": [1, 5, 0], "items": [
			{"type": "SimpleItem", "command": 16, "frame": 3, "doJumpId": 7, "params": [0, 0, 0, null], "coordinate": [1.001, 5, 9]},
			{"type": "ComplexItem", "TransectStyleComplexItem": {"Items": [{"command": 16, "frame": 3, "params": [4, 0, 0, null, 1.002, 5, 9]}]}},
			{"type": "SimpleItem", "command": 177, "frame": 2, "params": [7, 1, 0, 0, 0, 0, 0]},
			{"type": "SimpleItem", "command": 20, "frame": 2, "params": [0, 0, 0, 0, 0, 0, 0]}]}}`,
	} {
		recording, err := ReadRecording(writeFile(t, name, content), 10)
		require.NoError(t, err, name)
		samples := recording.Flights[0]
		var latitudes []float64
		for _, sample := range samples[len(samples)-8:] {
			latitudes = append(latitudes, sample.Position.Y)
		}
		require.Equal(t, []float64{1, 1.001, 1.002, 1.002, 1.001, 1.002, 1.002, 1}, latitudes, name)
		require.InDelta(t, 6*legS+2*4, samples[len(samples)-1].TimeS, 0.01, name)
	}
}

func TestReadRecordingNamesCauseOfFailure(t *testing.T) {
	const home = "QGC WPL 110\n0 1 0 16 0 0 0 0 1 5 0 1\n"
	for expected, file := range map[string][2]string{
		"unsupported format":                   {"a.csv", "time (min),lat,lon\n1,2,3"},
		"column timestamp advances by 1000000": {"a.csv", "timestamp,lat,lon\n80000000,10,20\n81000000,10.0001,20"},
		"column id has another value":          {"a.csv", "id,time,lat,lon\n1,0,10,20\n2,1,10.0001,20"},
		"flight 1 is impossible: it jumps 7":   {"a.csv", "unit,time_s,lat,lon\n1,0,10,20\n2,0.5,10.05,20.05"},
		"it covers 33 m in 2e-05 s":            {"a.csv", "time,lat,lon\n0.5,10,20\n0.50002,10.0003,20"},
		"it lasts 499832 hours":                {"a.csv", "time,lat,lon\n1970-01-01T00:00:00Z,10,20\n2027-01-08T08:00:00Z,10,20"},
		"it covers 111 m in 0 s": {"a.gpx", `<gpx><trk><trkseg><trkpt lat="10" lon="20"><time>2000-01-01T00:00:00Z</time></trkpt>
			<trkpt lat="10.001" lon="20"><time>2000-01-01T00:00:00Z</time></trkpt></trkseg></trk></gpx>`},
		"line 2: expected a time":              {"a.csv", "time,lat,lon\n01/02/2024 10:00,2,3"},
		"line 3: latitude 149 and":             {"a.csv", "time,lat,lon\n\n1,149,3"},
		"file is empty":                        {"a.gpx", ""},
		`line 2: column x: expected a number`:  {"a.csv", "time;x;y\n1;1.234,5;3"},
		"file has no positions":                {"a.tlog", strings.Repeat("\xfe", 999)},
		"no trk element":                       {"a.gpx", "<gpx><rte/></gpx>"},
		"track 1, point 1: expected a time":    {"a.gpx", `<gpx><trk><trkseg><trkpt lat="1" lon="2"/></trkseg></trk></gpx>`},
		"line 1: expected 3 values":            {"a.movements", "0 1 2 3"},
		"unsupported ns-2 command":             {"a.tcl", `$ns_ at 1 "$node_(0) set X_ 5"`},
		"unsupported version":                  {"a.txt", "QGC WPL 120\n"},
		"line 3: unsupported coordinate frame": {"a.txt", home + "1 0 1 16 0 0 0 0 300 5 0 1"},
		"jumps to an item that does not exist": {"a.txt", home + "1 0 2 177 9 1 0 0 0 0 0 1"},
		"has no waypoints":                     {"a.plan", "{}"},
	} {
		_, err := ReadRecording(writeFile(t, file[0], file[1]), 10)
		require.ErrorContains(t, err, expected)
	}
}

func TestEndlessJumpTerminates(t *testing.T) {
	recording, err := ReadRecording(writeFile(t, "a.txt", "QGC WPL 110\n0 1 0 16 0 0 0 0 1 5 0 1\n1 0 2 177 1 -1 0 0 0 0 0 1"), 10)
	require.NoError(t, err)
	require.Len(t, recording.Flights, 1)
}

func TestImportFilesJoinsFlightsAndRoundTrips(t *testing.T) {
	paths := []string{writeFile(t, "a.csv", "time,lat,lon\n50,1,2\n60,1.001,2"), writeFile(t, "b.csv", "time,lat,lon\n70,3,4")}
	for keepClock, expectedStartS := range map[bool]float64{false: 0, true: 70} {
		joined, err := ImportFiles(paths, ImportOptions{KeepClock: keepClock}, io.Discard)
		require.NoError(t, err)
		require.Equal(t, []Sample{{expectedStartS, geo.Point{X: 4, Y: 3}}}, joined.Flights[1])
		var encoded bytes.Buffer
		require.NoError(t, joined.WriteCSV(&encoded))
		decoded, err := parseCSV(encoded.String())
		require.NoError(t, err)
		require.Equal(t, joined, decoded)
	}
	_, err := ImportFiles(append(paths, writeFile(t, "c.movements", "0 1 2")), ImportOptions{}, io.Discard)
	require.ErrorContains(t, err, "one is in degrees")
}

func TestPublicFilesLoad(t *testing.T) {
	_, err := readPublicFile(t, "plans/mavsdk-structure-scan.plan")
	require.ErrorContains(t, err, `unsupported complex item "StructureScan"`)
	for _, pattern := range []string{"tlog/*", "tracks/*", "waypoints/*", "plans/*", "radio/*-rssi.csv", "mobility/*movements*"} {
		paths, err := filepath.Glob(filepath.Join(sampledata.GetPath(t, "flight"), pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			if !strings.Contains(path, "structure-scan") {
				recording, err := ReadRecording(path, 10)
				require.NoError(t, err, path)
				require.Greater(t, len(recording.Flights[0]), 2, path)
			}
		}
	}
}

// Each pair of files describes the same movement in two formats.
func TestPublicFormatsAgree(t *testing.T) {
	for first, second := range map[string]string{"mobility/rwp_10.movements.gz": "mobility/rwp_10.ns_movements", "tlog/olivieri-2021.tlog": "tracks/olivieri-2021.gpx"} {
		expected, err := readPublicFile(t, first)
		require.NoError(t, err)
		actual, err := readPublicFile(t, second)
		require.NoError(t, err)
		require.Len(t, actual.Flights, len(expected.Flights))
		origin := geo.Origin{Latitude: -15.84, Longitude: -47.93}
		for index, samples := range expected.Flights {
			actualEnd, expectedEnd := actual.Flights[index][len(actual.Flights[index])-1], samples[len(samples)-1]
			if !actual.IsGeographic { // the ns-2 file was exported with a 10 m border
				expectedEnd.Position = expectedEnd.Position.Add(geo.Point{X: 10, Y: 10})
			}
			require.Less(t, actual.GetLocalPosition(actualEnd, origin).Distance(expected.GetLocalPosition(expectedEnd, origin)), 3.0, "%s, flight %d", first, index)
		}
	}
}

func TestPlanFliesToTheEndOfAnArc(t *testing.T) {
	recording, err := ReadRecording(writeFile(t, "a.txt", "QGC WPL 110\n0 1 0 16 0 0 0 0 1 5 0 1\n1 0 3 36 90 0 0 0 1.001 5 0 1"), 10)
	require.NoError(t, err)
	samples := recording.Flights[0]
	require.InDelta(t, 11.1, samples[len(samples)-1].TimeS, 0.1)
}

func TestColumnThatNamesTheVehicleSeparatesFlights(t *testing.T) {
	for _, name := range []string{"sysid", "System ID", "vehicle_id", "UAV", "id"} {
		recording, err := ReadRecording(writeFile(t, "a.csv", name+",time_s,lat,lon\n1,0,10,20\n2,0.5,10.05,20.05\n1,1,10.0001,20\n2,1.5,10.0501,20.05"), 0)
		require.NoError(t, err, name)
		require.Len(t, recording.Flights, 2, name)
	}
}

func TestDroneNameMatchesInEveryUnicodeForm(t *testing.T) {
	recording, err := ReadRecording(writeFile(t, "a.csv", "drone,time_s,lat,lon\nRen\u00e9,0,10,20\nRen\u00e9,1,10.0001,20\nRene\u0301,2,10.0002,20\nRene\u0301,3,10.0003,20"), 0)
	require.NoError(t, err)
	require.Len(t, recording.Flights, 1)
}
