package batch

import (
	"io"
	"maps"
	"os"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/safejson"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const geoJSONHeader, geoJSONTrailer = `{"type":"FeatureCollection","features":[`, "\n]}\n"

// geoJSONWriter writes RFC 7946. A regular file is valid after each row, because the next row overwrites the trailer.
type geoJSONWriter struct {
	output    io.Writer
	seeker    io.Seeker // nil if output cannot be overwritten
	separator string
}

type feature struct {
	Type       string         `json:"type"`
	Geometry   *geometry      `json:"geometry"`
	Properties map[string]any `json:"properties"`
}

type geometry struct {
	Type        string `json:"type"`
	Coordinates any    `json:"coordinates"`
}

func newGeoJSONWriter(output io.Writer) (*geoJSONWriter, error) {
	w, text := &geoJSONWriter{output: output}, geoJSONHeader
	if file, isFile := output.(*os.File); isFile && canOverwrite(file) {
		w.seeker, text = file, geoJSONHeader+geoJSONTrailer
	}
	_, err := io.WriteString(output, text)
	return w, err
}

func canOverwrite(file *os.File) bool {
	info, statErr := file.Stat()
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	return statErr == nil && err == nil && info.Mode().IsRegular() && flags&unix.O_APPEND == 0
}

func (w *geoJSONWriter) WriteRow(row Row) error {
	var text []byte
	for _, current := range row.listFeatures() {
		encoded, err := safejson.Marshal(current)
		if err != nil {
			return err
		}
		text, w.separator = append(append(text, w.separator+"\n"...), encoded...), ","
	}
	if w.seeker != nil {
		if _, err := w.seeker.Seek(-int64(len(geoJSONTrailer)), io.SeekCurrent); err != nil {
			return err
		}
		text = append(text, geoJSONTrailer...)
	}
	_, err := w.output.Write(text)
	return err
}

func (w *geoJSONWriter) Close() (err error) {
	if w.seeker == nil {
		_, err = io.WriteString(w.output, geoJSONTrailer)
	}
	return err
}

// listFeatures returns a feature for the file, at its camera, and one for each person or hot spot and each footprint.
func (r Row) listFeatures() []feature {
	file := feature{"Feature", nil, map[string]any{"feature": "file", "detections": r.getDetections()}}
	for _, field := range r.listFields() {
		file.Properties[field.name] = field.value
	}
	if r.Result != nil && r.Result.Position != nil {
		file.Geometry = &geometry{"Point", [2]float64{r.Result.Position.Longitude, r.Result.Position.Latitude}}
	}
	features := []feature{file}
	for _, detection := range r.getDetections() {
		if !detection.IsRepeat {
			features = append(features, newDetectionFeature(detection, r.Result.Verdict, r.Result.GetCamera(detection)))
		}
	}
	for _, footprint := range r.getFootprints() {
		outline := &geometry{"Polygon", [][][2]float64{listVertices(footprint)}}
		features = append(features, feature{"Feature", outline, map[string]any{"feature": "footprint", "frame": footprint.Frame, "quality": footprint.Quality}})
	}
	for _, part := range features[1:] {
		for _, name := range []string{"file", "verdict", "job_id", "captured_at", "camera_time"} {
			part.Properties[name] = file.Properties[name]
		}
	}
	return features
}

// newDetectionFeature places a detection that has no ground position at camera, which may be nil.
func newDetectionFeature(detection thermal.Detection, verdict executor.Verdict, camera *thermal.Position) feature {
	result := feature{"Feature", nil, map[string]any{
		"feature": "person", "confidence": detection.Confidence, "frame": detection.Frame,
		"x_min": detection.XMin, "y_min": detection.YMin, "x_max": detection.XMax, "y_max": detection.YMax,
	}}
	if verdict == executor.VerdictHotSpotsFound {
		result.Properties["feature"] = "hot_spot"
	}
	if detection.Probability > 0 {
		result.Properties["probability"] = detection.Probability
	}
	if track := detection.Track; track != nil {
		maps.Copy(result.Properties, map[string]any{"best_s": track.BestS, "first_s": track.FirstS, "last_s": track.LastS, "sighting_count": track.SightingCount})
	}
	if ground := detection.Position; ground != nil {
		result.Geometry = &geometry{"Point", [2]float64{ground.Longitude, ground.Latitude}}
		maps.Copy(result.Properties, map[string]any{"position_source": "ground", "uncertainty_m": ground.UncertaintyM})
	} else if camera != nil {
		result.Geometry, result.Properties["position_source"] = &geometry{"Point", [2]float64{camera.Longitude, camera.Latitude}}, "camera"
	}
	return result
}
