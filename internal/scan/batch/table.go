package batch

import (
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// The table formats.
const (
	FormatCSV     = "csv"
	FormatGeoJSON = "geojson"
)

// Row is the outcome for one file.
type Row struct {
	File string
	// JobID and JobState are empty for a local scan.
	JobID, JobState string
	// Result is nil if the file was not scanned.
	Result *executor.Result
	// Output is nil unless a job of a custom kind has succeeded.
	Output []byte
	// Error says why a file has no result. SkipReason says why it was not even tried.
	Error, SkipReason string
}

// Writer writes a table as its rows come. It is not safe for concurrent use.
type Writer interface {
	WriteRow(Row) error
	// Close completes the table, also after an interruption. It does not close the output.
	Close() error
}

// NewWriter starts a table in FormatCSV or FormatGeoJSON.
func NewWriter(output io.Writer, format string) (Writer, error) {
	switch format {
	case FormatCSV:
		writer := csvWriter{csv.NewWriter(output)}
		var names []string
		for _, field := range (Row{}).listFields() {
			names = append(names, field.name)
		}
		return writer, writer.WriteAll([][]string{append(names, "footprint_wkt", "detections")})
	case FormatGeoJSON:
		return newGeoJSONWriter(output)
	}
	return nil, fmt.Errorf("unknown table format %q: expected %s or %s", format, FormatCSV, FormatGeoJSON)
}

// fieldNames has the columns in order. New ones go last, so that programs can rely on the indexes.
const fieldNames = "file verdict detection_count max_confidence latitude longitude position_source uncertainty_m width height frame_count warnings error " +
	"job_id job_state max_probability captured_at camera_time output output_base64"

// field is a column. Its value is a string, a float64, an int, or nil if it does not apply.
type field struct {
	name  string
	value any
}

// listFields leaves the count empty unless the image was judged, so that no sum or filter takes it for an empty scene.
func (r Row) listFields() []field {
	values := map[string]any{"file": r.File, "verdict": "not_scanned", "error": r.Error, "job_id": r.JobID, "job_state": r.JobState}
	if r.SkipReason != "" {
		values["verdict"], values["error"] = "skipped", r.SkipReason
	}
	if r.Output != nil {
		values["verdict"], values["output"] = "custom_output", string(r.Output)
		if !utf8.Valid(r.Output) || controlCharacter.Match(r.Output) {
			values["output"], values["output_base64"] = nil, base64.StdEncoding.EncodeToString(r.Output)
		}
	}
	if result := r.Result; result != nil {
		values["verdict"], values["warnings"] = string(result.Verdict), strings.Join(result.Warnings, " | ")
		values["width"], values["height"], values["frame_count"] = result.Width, result.Height, max(result.FrameCount, 1)
		if len(result.Detections) > 0 || result.Verdict == executor.VerdictNobodyFound || result.Verdict == executor.VerdictNoHotSpots {
			values["detection_count"] = len(result.ListPeople())
		}
		if len(result.Detections) > 0 {
			values["max_confidence"] = result.Detections[0].Confidence
		}
		if len(result.Detections) > 0 && result.Detections[0].Probability > 0 {
			values["max_probability"] = result.Detections[0].Probability
		}
		values["camera_time"] = result.CameraTime
		if !result.CapturedAt.IsZero() {
			values["captured_at"] = result.CapturedAt.Format(time.RFC3339Nano)
		}
		if located := r.listGroundPositions(); len(located) > 0 {
			values["position_source"], values["uncertainty_m"] = "ground", located[0].UncertaintyM
			values["latitude"], values["longitude"] = located[0].Latitude, located[0].Longitude
		} else if result.Position != nil {
			values["position_source"], values["latitude"], values["longitude"] = "camera", result.Position.Latitude, result.Position.Longitude
		}
	}
	var fields []field
	for name := range strings.FieldsSeq(fieldNames) {
		if values[name] == "" {
			values[name] = nil
		}
		fields = append(fields, field{name, values[name]})
	}
	return fields
}

func (r Row) getDetections() []thermal.Detection {
	if r.Result == nil {
		return nil
	}
	return r.Result.Detections
}

func (r Row) getFootprints() []executor.Footprint {
	if r.Result == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Result.Footprints), func(footprint executor.Footprint) bool { return len(footprint.Outline) < 3 })
}

// listVertices returns the closed ring of a footprint, longitude first.
func listVertices(footprint executor.Footprint) (ring [][2]float64) {
	for _, vertex := range footprint.Outline {
		ring = append(ring, [2]float64{vertex.Longitude, vertex.Latitude})
	}
	return append(ring, ring[0])
}

// formatFootprints returns the well-known text of the whole views of as many frames as fit into a cell.
func formatFootprints(footprints []executor.Footprint) string {
	var polygons []string
	totalBytes := 0
	for _, footprint := range slices.CompactFunc(footprints, func(a, b executor.Footprint) bool { return a.Frame == b.Frame }) {
		var vertices []string
		for _, vertex := range listVertices(footprint) {
			vertices = append(vertices, fmt.Sprintf("%.6f %.6f", vertex[0], vertex[1]))
		}
		polygon := "POLYGON((" + strings.Join(vertices, ",") + "))"
		totalBytes += len(polygon) + 1
		if totalBytes <= maxCellBytes {
			polygons = append(polygons, polygon)
		}
	}
	if len(polygons) > 1 { // the parts of a MULTIPOLYGON may not overlap
		return "GEOMETRYCOLLECTION(" + strings.Join(polygons, ",") + ")"
	}
	return strings.Join(polygons, "")
}

func (r Row) listGroundPositions() (positions []*thermal.GroundPosition) {
	for _, detection := range r.getDetections() {
		if detection.Position != nil {
			positions = append(positions, detection.Position)
		}
	}
	return positions
}

// formulaStart matches where a spreadsheet may begin a formula, also one that splits at semicolons or tabs.
var formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([\s\pZ"]*[=+\-@＝＋－＠])`)

// controlCharacter matches what a terminal may take for a command. Tabs and line ends are text.
var controlCharacter = regexp.MustCompile(`[^\P{Cc}\t\r\n]`)

// FormatCell returns the CSV cell of a string, a float64 or an int, and "" for nil. It puts an apostrophe
// before text that a spreadsheet would evaluate, and escapes control characters.
func FormatCell(value any) string {
	switch value := value.(type) {
	case string:
		value = controlCharacter.ReplaceAllStringFunc(strings.ToValidUTF8(value, "\ufffd"), func(character string) string { return strings.Trim(strconv.Quote(character), `"`) })
		return formulaStart.ReplaceAllString(value, "$1'$2")
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	case int:
		return strconv.Itoa(value)
	}
	return ""
}

// maxCellBytes is below the 32,767 characters beyond which Excel breaks a cell into further rows.
const maxCellBytes = 32_000

type csvWriter struct{ *csv.Writer }

func (w csvWriter) WriteRow(row Row) error {
	var cells []string
	for _, field := range row.listFields() {
		cells = append(cells, FormatCell(field.value))
	}
	var encoded []byte
	for detections := row.getDetections(); detections != nil && (encoded == nil || len(encoded) > maxCellBytes); detections = detections[:len(detections)*9/10] {
		var err error
		encoded, err = json.Marshal(detections)
		if err != nil {
			return err
		}
	}
	return w.WriteAll([][]string{append(cells, formatFootprints(row.getFootprints()), string(encoded))})
}

func (w csvWriter) Close() error {
	w.Flush()
	return w.Error()
}
