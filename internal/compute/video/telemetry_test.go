package video

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

func TestTelemetryFormats(t *testing.T) {
	position := thermal.Position{Latitude: -41.5, Longitude: 17.25}
	for text, expected := range map[string]capture{
		"2024-02-27 22:30:45.395\r\n[focal_len: 58.00] [latitude: -41.5] [longitude: 17.25] [rel_alt: 40.1 abs_alt: 97.8] [drone_yaw: 5.0]\r\n" +
			"[gb_yaw: -30.0 gb_pitch: -29.9 gb_roll: 0.0]\r\n\r\n0\r\n[dzoom_ratio: 20000, delta:0]": {
			&thermal.Camera{Position: position, HeightM: 40.1, Pose: &thermal.Pose{Yaw: -30, Pitch: -29.9}}, 58, 2, "2024-02-27T22:30:45", "5.0", false,
		},
		"[focal_len : 240] [latitude : -41.5] [longtitude : 17.25] [altitude: 28.7] [Drone: Yaw:-146.0, Pitch:-0.6]": {&thermal.Camera{Position: position}, 24, 1, "", "", false},
		"2023.08.07 20:10:01\nGPS(-41.5,17.25,0.0M) BAROMETER:97.7M":                                                 {&thermal.Camera{Position: position}, 0, 1, "2023-08-07T20:10:01", "", false},
		"HOME(17.1,-41.1) GPS (17.25, -41.5, 16), D 24.2m":                                                           {&thermal.Camera{Position: position}, 0, 1, "", "", false},
		"HOME(17.1,-41.1) 2017.8.5 14:11:51\rGPS(17.25,-41.5,16) Hb:1.9":                                             {&thermal.Camera{Position: position}, 0, 1, "2017-08-05T14:11:51", "", false},
		"RTK (17.25, -41.5, 15), D 8.70m, H 55.5m, H.S 0.00m/s, F.PRY (2.0°, -7.0°, 10.1°), G.PRY (-44.0°, 1.0°, 12.0°)": {
			&thermal.Camera{Position: position, HeightM: 55.5, Pose: &thermal.Pose{Yaw: 12, Pitch: -44, Roll: 1}}, 0, 1, "", "10.1", false,
		},
		"[latitude: -41,5] [longitude: 17,25]":                      {&thermal.Camera{Position: position}, 0, 1, "", "", false},
		"[latitude: 0.000000] [longitude: 0.000000] [rel_alt: 5.0]": {zoom: 1},
		"[latitude: -41.5] [longi":                                  {zoom: 1},
		"[latitude: -41.5] [longitude: 1":                           {zoom: 1},
		"[latitude: 95.0] [longitude: 17.25]":                       {zoom: 1},
	} {
		cues := parseSubtitles([]byte("\ufeff1\r\n00:00:01,000 --> 00:00:02,000\r\n" + text))
		require.Equal(t, expected, cues.findCapture(1500*time.Millisecond), text)
		require.Zero(t, cues.findCapture(0))
		require.Zero(t, cues.findCapture(3*time.Second))
	}
}

func TestCueSizeAndCountAreBounded(t *testing.T) {
	const timing = "0:0:0 --> 0:0:1\n"
	require.Len(t, parseSubtitles([]byte(timing + strings.Repeat("a:1\n", maxCueBytes)))[0].text, maxCueBytes)
	require.Equal(t, maxCueCount, len(parseSubtitles([]byte(strings.Repeat(timing, maxCueCount+1)))))
}

func TestTelemetrySelectsFramesOfUniformGround(t *testing.T) {
	newView := func(northM, yaw float64) view {
		position := thermal.Position{Latitude: 1 + northM/111_000, Longitude: 1}
		return view{detail: &thumbnail{}, camera: &thermal.Camera{Position: position, HeightM: 50, FocalLength: 1, Pose: &thermal.Pose{Yaw: yaw, Pitch: -90}}}
	}
	require.False(t, newView(9, 0).needsScan(newView(0, 0)), "the view is 40 m high")
	require.True(t, newView(11, 0).needsScan(newView(0, 0)))
	require.True(t, newView(0, 40).needsScan(newView(0, 0)))
}

func TestPeopleOfOneFrameNeverMerge(t *testing.T) {
	newDetection := func(northM, confidence float64) thermal.Detection {
		return thermal.Detection{Confidence: confidence, Position: &thermal.GroundPosition{Latitude: northM / 111_000, UncertaintyM: 8}}
	}
	var people tracker
	people.addDetections(executor.Result{Detections: []thermal.Detection{newDetection(0, 0.5)}}, 0, 0)
	people.addDetections(executor.Result{Detections: []thermal.Detection{newDetection(2, 0.9), newDetection(0, 0.8)}}, 1, 1)
	people.addDetections(executor.Result{Detections: []thermal.Detection{newDetection(30, 0.7)}}, 2, 2)
	var tracks []thermal.Track
	for _, detection := range people.listDetections() {
		tracks = append(tracks, *detection.Track)
	}
	require.Equal(t, []thermal.Track{
		{FirstS: 1, LastS: 1, BestS: 1, SightingCount: 1}, {LastS: 1, BestS: 1, SightingCount: 2}, {FirstS: 2, LastS: 2, BestS: 2, SightingCount: 1},
	}, tracks)
}
