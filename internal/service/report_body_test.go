package service

import (
	"bytes"
	"encoding/json"
	"image/jpeg"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func buildReport(t *testing.T, result executor.Result) (report client.SurvivorReport) {
	result.Width, result.Height = 640, 512
	previews := &previewSource{migrated: sampledata.PersonImage}
	final := Job{Labels: Labels{Position: &client.Position{Latitude: 1}, PositionSource: client.PositionSourceHandheld}}
	prepared := reportBuilder{Imaging: &DefaultImaging, final: final, result: result, previews: previews}.prepareReport(t.Context())
	body := encodeRecord(prepared.summary)
	require.LessOrEqual(t, len(body), message.MaxBodyBytes)
	require.NoError(t, json.Unmarshal(body, &report))
	require.Len(t, prepared.pictures, 2)
	require.Equal(t, report.CropsAttachment, prepared.pictures[1].String())
	crops, err := prepared.pictures[1].OpenParts(prepared.pictures[1].Ciphertext)
	require.NoError(t, err)
	require.Len(t, crops, report.CropCount)
	for index, crop := range crops {
		report.People[index].Crop = crop
	}
	return report
}

func TestReportGivesTheBestPositionAndSaysWhoseItIs(t *testing.T) {
	result := executor.Result{Detections: []thermal.Detection{{XMax: 10, YMax: 20}}}
	requirePosition := func(latitude float64, source string) {
		report := buildReport(t, result)
		require.Equal(t, []any{latitude, source}, []any{report.Position.Latitude, report.PositionSource})
	}
	requirePosition(1, client.PositionSourceHandheld)
	result.Position = &thermal.Position{Latitude: 2}
	requirePosition(2, client.PositionSourceImage)
	result.Detections[0].Position = &thermal.GroundPosition{Latitude: 3, UncertaintyM: 5}
	requirePosition(3, client.PositionSourceGround)
}

func TestReportOfACrowdFitsAMessage(t *testing.T) {
	for _, test := range []struct{ count, minPeopleCount, minCropCount int }{{3, 3, 3}, {25, 25, 25}, {100, 100, 40}, {executor.MaxDetectionCount, 300, 40}} {
		var result executor.Result
		for index := range test.count {
			x := float64(index)
			result.Detections = append(result.Detections, thermal.Detection{
				XMin: x, XMax: x + 12, YMin: 200, YMax: 220, Confidence: 0.875, Position: &thermal.GroundPosition{Latitude: -6.1234567, Longitude: 35.1234567, UncertaintyM: 12.5},
			})
		}
		report := buildReport(t, result)
		require.Equal(t, test.count, report.DetectionCount)
		require.GreaterOrEqual(t, len(report.People), test.minPeopleCount)
		for _, person := range report.People[:test.minCropCount] {
			_, err := jpeg.Decode(bytes.NewReader(person.Crop))
			require.NoError(t, err, test.count)
		}
	}
}

func TestReportFitsAMessageWhateverAnExternalKindReturns(t *testing.T) {
	text := strings.Repeat("<", 9000)
	result := executor.Result{Detections: []thermal.Detection{{XMax: 10, YMax: 20}}, Warnings: []string{text, "far view"}}
	require.NoError(t, json.Unmarshal([]byte(`{"captured_at":"2026-01-01T00:00:00+24:00","camera_time":"`+text+`"}`), &result))
	report := buildReport(t, result)
	require.Len(t, report.People, 1)
	require.Contains(t, report.Warnings, "far view")
}
