package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

type geometry struct {
	Type        string `json:"type"`
	Coordinates any    `json:"coordinates"`
}

// newPointGeometry returns nil, which is a null geometry, for an unknown position.
func newPointGeometry(position *client.Position) *geometry {
	if position == nil {
		return nil
	}
	return &geometry{"Point", [2]float64{position.Longitude, position.Latitude}}
}

// newPolygonGeometry returns a closed, counterclockwise ring, as RFC 7946 requires.
func newPolygonGeometry(corners []client.Position) *geometry {
	var ring [][2]float64
	clockwiseArea, previous := 0.0, corners[0]
	for _, corner := range append(slices.Clip(corners), corners[0]) {
		clockwiseArea += (corner.Longitude - previous.Longitude) * (corner.Latitude + previous.Latitude - 2*corners[0].Latitude)
		ring, previous = append(ring, [2]float64{corner.Longitude, corner.Latitude}), corner
	}
	if clockwiseArea > 0 {
		slices.Reverse(ring)
	}
	return &geometry{"Polygon", [][][2]float64{ring}}
}

func newIncidentGeometry(record *fold.Incident) *geometry {
	if record.Kind != fold.KindSector {
		return newPointGeometry(record.Position)
	}
	var corners []client.Position
	for _, corner := range record.Marker.Outline {
		corners = append(corners, client.Position{Latitude: corner[1], Longitude: corner[0]})
	}
	return newPolygonGeometry(corners)
}

// featureWriter streams an RFC 7946 FeatureCollection, and keeps the first error.
type featureWriter struct {
	writer    io.Writer
	separator string
	err       error
}

func newFeatureWriter(writer io.Writer) *featureWriter {
	_, err := io.WriteString(writer, `{"type":"FeatureCollection","features":[`)
	return &featureWriter{writer: writer, err: err}
}

func (w *featureWriter) writeFeature(id string, shape *geometry, properties map[string]any) {
	_, err := io.WriteString(w.writer, w.separator)
	feature := map[string]any{"type": "Feature", "id": id, "geometry": shape, "properties": properties}
	w.separator, w.err = ",", cmp.Or(w.err, err, json.NewEncoder(w.writer).Encode(feature))
}

func (w *featureWriter) close() error {
	_, err := io.WriteString(w.writer, "]}\n")
	return cmp.Or(w.err, err)
}

// writeIncidentFeatures writes one feature for each incident.
func (c *Console) writeIncidentFeatures(ctx context.Context, writer io.Writer, query incident.Query) error {
	features := newFeatureWriter(writer)
	err := c.visitExported(ctx, query, func(record exportedIncident) error {
		properties := map[string]any{}
		for _, column := range exportColumns {
			properties[column.name] = column.getValue(record)
		}
		features.writeFeature(record.ID, newIncidentGeometry(record.Incident), properties)
		return features.err
	})
	return errors.Join(err, features.close())
}

// writeSearchFeatures writes one feature for each distinct person of the matching incidents, and for each footprint.
func (c *Console) writeSearchFeatures(ctx context.Context, writer io.Writer, query incident.Query) error {
	features := newFeatureWriter(writer)
	peopleErr := c.config.Incidents.VisitIncidents(ctx, query, func(records []*fold.Incident) error {
		for _, record := range records {
			for index, person := range record.ListPeople() {
				features.writePerson(fmt.Sprint(record.ID, "/", index), record, person)
			}
		}
		return features.err
	})
	footprintCount := 0
	footprintErr := c.config.Incidents.VisitFootprints(ctx, func(sender fold.Sender, scan client.CoveredScan) {
		footprintCount++
		features.writeFeature(fmt.Sprint("footprint/", footprintCount), newPolygonGeometry(scan.Footprint), map[string]any{
			"kind": "footprint", "callsign": sender.Callsign, "job_id": scan.JobID, "image_name": scan.ImageName,
			"captured_at": formatTime(scan.CapturedAt), "detection_count": scan.DetectionCount, "quality": scan.Quality,
		})
	})
	return errors.Join(peopleErr, footprintErr, features.close())
}

// writePerson uses the position of the camera or the sender for a person without a ground position.
func (w *featureWriter) writePerson(id string, record *fold.Incident, person fold.DistinctPerson) {
	seen := person.Detections[0].Sighting
	position, source := person.GetBestPosition()
	w.writeFeature(id, newPointGeometry(position), map[string]any{
		"kind": "person", "incident": record.ID, "status": record.Status, "verdict": record.Verdict, "probability": person.GetProbability(),
		"sighting_count": len(person.Detections), "callsign": seen.Callsign, "job_id": seen.JobID, "image_name": seen.ImageName,
		"captured_at": formatTime(seen.CapturedAt), "position_source": source,
		"uncertainty_m": getIf(position != nil && position.UncertaintyM > 0, func() any { return position.UncertaintyM }),
	})
}
