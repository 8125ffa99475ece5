package batch

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

func TestEveryEntryIsListedOrSkippedWithAReason(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{"card/B/IMG_0002.RJPG", "card/A_T.JPG", "card/._A_T.JPG", "card/.Trashes/old.jpg", "card/video.MP4", "card/video.SRT", "notes/list.txt"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, nil, 0o644))
	}
	require.NoError(t, syscall.Mkfifo("card/pipe.jpg", 0o644))
	require.NoError(t, os.Symlink("card", "link"))
	paths, skipped, err := ListFiles([]string{"link", "notes", "missing.txt"})
	require.NoError(t, err)
	require.Equal(t, []string{"link/A_T.JPG", "link/B/IMG_0002.RJPG", "link/video.MP4", "missing.txt"}, paths)
	require.Equal(t, []Row{
		{File: "link/.Trashes", SkipReason: "hidden"}, {File: "link/._A_T.JPG", SkipReason: "hidden"}, {File: "link/pipe.jpg", SkipReason: "not a regular file"},
		{File: "notes/list.txt", SkipReason: "not an image extension"},
	}, skipped)
	_, _, err = ListFiles([]string{"notes"})
	require.ErrorIs(t, err, ErrNoImages)
}

var (
	locatedPerson = thermal.Detection{XMax: 5, YMax: 9, Confidence: 0.9, Probability: 0.97, Position: &thermal.GroundPosition{Latitude: -33.5, Longitude: -70.25, UncertaintyM: 12}}
	testRows      = []Row{
		{File: "two.jpg", Result: &executor.Result{Verdict: executor.VerdictPeopleFound, Detections: []thermal.Detection{locatedPerson, locatedPerson}}},
		{File: "=cmd|' /c calc'!A1;@x,\"\n.jpg", Result: &executor.Result{Verdict: executor.VerdictNobodyFound, Detections: []thermal.Detection{}, Position: &thermal.Position{Latitude: 1, Longitude: 2}}},
		{File: "photo.jpg", Result: &executor.Result{Verdict: executor.VerdictNotThermal, Detections: []thermal.Detection{}}},
		{File: "cut.jpg", Error: "-truncated"},
		{File: "video.mp4", SkipReason: "not an image extension"},
	}
)

func writeTable(t *testing.T, format string, rows []Row) *bytes.Buffer {
	var output bytes.Buffer
	writer, err := NewWriter(&output, format)
	require.NoError(t, err)
	for _, row := range rows {
		require.NoError(t, writer.WriteRow(row))
	}
	require.NoError(t, writer.Close())
	return &output
}

func TestCSVKeepsTextAsTextAndNeverCountsAnUnjudgedImage(t *testing.T) {
	crowd := Row{Result: &executor.Result{Detections: slices.Repeat([]thermal.Detection{locatedPerson}, 300)}}
	records, err := csv.NewReader(writeTable(t, FormatCSV, append(slices.Clip(testRows), crowd))).ReadAll()
	require.NoError(t, err)
	for index, expected := range [][]string{
		{"file", "verdict", "detection_count", "max_confidence", "latitude", "longitude", "position_source", "uncertainty_m"},
		{"two.jpg", "people_found", "2", "0.9", "-33.5", "-70.25", "ground", "12"},
		{"'=cmd|' /c calc'!A1;'@x,\"\n.jpg", "nobody_found", "0", "", "1", "2", "camera", ""},
		{"photo.jpg", "not_thermal", ""}, {"cut.jpg", "not_scanned", ""}, {"video.mp4", "skipped", ""}, {"", "", "300"},
	} {
		require.Equal(t, expected, records[index][:len(expected)])
		require.LessOrEqual(t, len(records[index][len(records[0])-1]), maxCellBytes)
	}
	require.Equal(t, "0.97", records[1][slices.Index(records[0], "max_probability")])
	require.Equal(t, "'-truncated", records[4][slices.Index(records[0], "error")])
}

func TestGeoJSONHasAFeaturePerFilePersonAndFootprint(t *testing.T) {
	var collection struct {
		Features []struct {
			Geometry   json.RawMessage
			Properties struct{ File, Feature string }
		}
	}
	rows := append(slices.Clip(testRows), footprintRow)
	require.NoError(t, json.Unmarshal(writeTable(t, FormatGeoJSON, nil).Bytes(), &collection))
	require.NoError(t, json.Unmarshal(writeTable(t, FormatGeoJSON, rows).Bytes(), &collection))
	const person = `{"type":"Point","coordinates":[-70.25,-33.5]}`
	expectedFeatures := []struct {
		rowIndex          int
		feature, geometry string
	}{
		{0, "file", "null"}, {0, "person", person}, {0, "person", person}, {1, "file", `{"type":"Point","coordinates":[2,1]}`},
		{2, "file", "null"}, {3, "file", "null"}, {4, "file", "null"}, {5, "file", "null"},
		{5, "footprint", `{"type":"Polygon","coordinates":[[[3,1],[4,1],[4,2],[3,1]]]}`},
	}
	require.Len(t, collection.Features, len(expectedFeatures))
	for index, expected := range expectedFeatures {
		actual := collection.Features[index]
		require.JSONEq(t, expected.geometry, string(actual.Geometry))
		require.Equal(t, []string{rows[expected.rowIndex].File, expected.feature}, []string{actual.Properties.File, actual.Properties.Feature})
	}
}

var footprintRow = Row{File: "field.jpg", Result: &executor.Result{
	CaptureTime: thermal.CaptureTime{CameraTime: "2022-02-24T17:13:30"},
	Footprints:  []executor.Footprint{{Outline: []thermal.Position{{Latitude: 1, Longitude: 3}, {Latitude: 1, Longitude: 4}, {Latitude: 2, Longitude: 4}}}},
}}

func TestCSVKeepsCustomOutputCaptureTimeAndFootprint(t *testing.T) {
	records, err := csv.NewReader(writeTable(t, FormatCSV, []Row{footprintRow, {Output: []byte(`{"cars":3}`)}, {Output: []byte{0xff, 0}}})).ReadAll()
	require.NoError(t, err)
	for index, expectedCells := range []map[string]string{
		{"camera_time": "2022-02-24T17:13:30", "footprint_wkt": "POLYGON((3.000000 1.000000,4.000000 1.000000,4.000000 2.000000,3.000000 1.000000))"},
		{"verdict": "custom_output", "output": `{"cars":3}`, "error": ""},
		{"output": "", "output_base64": "/wA="},
	} {
		for name, expected := range expectedCells {
			require.Equal(t, expected, records[index+1][slices.Index(records[0], name)])
		}
	}
}

func TestGeoJSONIsValidInAFileThatIsOpenForAppending(t *testing.T) {
	path := filepath.Join(t.TempDir(), "table.geojson")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	writer, err := NewWriter(file, FormatGeoJSON)
	require.NoError(t, errors.Join(err, writer.WriteRow(footprintRow), writer.Close(), file.Close()))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, writeTable(t, FormatGeoJSON, []Row{footprintRow}).String(), string(content))
}
