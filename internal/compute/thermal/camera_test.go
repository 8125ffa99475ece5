package thermal

import (
	"encoding/binary"
	"image"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// laserXMP looks east and 30 degrees down at a target 100 m away, which lies 10 m below the takeoff point.
const laserXMP = "http://ns.adobe.com/xap/1.0/\x00" + `<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">
<rdf:Description xmlns:drone-dji="http://www.dji.com/drone-dji/1.0/" drone-dji:GpsStatus="Normal" drone-dji:GpsLatitude="+10.0" drone-dji:GpsLongitude="-20.0"
 drone-dji:RelativeAltitude="+40.0" drone-dji:GimbalRollDegree="+0.00" drone-dji:GimbalYawDegree="+90.00" drone-dji:LRFStatus="Normal"
 drone-dji:LRFTargetDistance="100.0" drone-dji:LRFTargetLat="10.0" drone-dji:LRFTargetLon="-19.9992092">
<drone-dji:GimbalPitchDegree>-30.00</drone-dji:GimbalPitchDegree></rdf:Description></rdf:RDF></x:xmpmeta>`

// encodeEXIF returns an APP1 payload with a model of four or five letters and an equivalent focal length.
func encodeEXIF(model string, equivalentMM uint32) []byte {
	const tagModel, tagEquivalentFocalLength = 0x110, 0xa405
	inner := &tiffDirectory{file: []byte("II*\x00...." + (model + "\x00\x00")[:6]), order: binary.LittleEndian, entries: map[uint16]tiffEntry{}}
	inner.setEntry(tagEquivalentFocalLength, fieldTypeShort, 1, [4]byte{byte(equivalentMM)})
	outer := &tiffDirectory{file: inner.encodeFile(), order: binary.LittleEndian, entries: map[uint16]tiffEntry{}}
	outer.setEntry(tagModel, fieldTypeASCII, 6, [4]byte{tiffHeaderBytes})
	outer.setValue(tagEXIFDirectory, uint32(len(inner.file)))
	return append([]byte("Exif\x00\x00"), outer.encodeFile()...)
}

func decodeWithMetadata(t *testing.T, model, xmp string) *Frame {
	file := insertSegments(encodeGradient(t, "jpeg", image.NewGray(image.Rect(0, 0, 640, 512))), markerAPP3, encodeCounts(640*512, 7000))
	frame, err := decodeFirst(t, insertSegments(insertSegments(file, markerAPP1, []byte(xmp)), markerAPP1, encodeEXIF(model, 40)))
	require.NoError(t, err)
	return frame
}

func requireOffset(t *testing.T, camera *Camera, located *GroundPosition, east, north float64) {
	t.Helper()
	offset := geo.Origin(camera.Position).Project(located.Latitude, located.Longitude)
	require.InDelta(t, east, offset.X, 0.3)
	require.InDelta(t, north, offset.Y, 0.3)
}

func TestLaserTargetGivesTheGroundAndItsHeight(t *testing.T) {
	camera := decodeWithMetadata(t, "M30T", laserXMP).Camera
	require.InDelta(t, 9.1/0.012/640, camera.FocalLength, 0.01, "a 9.1 mm lens before 640 pixels of 12 um")
	requireOffset(t, camera, camera.Locate(0, 0), 86.6, 0)
	requireOffset(t, camera, camera.Locate(0.1*camera.FocalLength, 0), 86.6, -10)
	requireOffset(t, camera, camera.Locate(0, camera.FocalLength*math.Tan(15*math.Pi/180)), 50, 0)

	withoutLaser := decodeWithMetadata(t, "M30T", strings.Replace(laserXMP, `LRFStatus="Normal"`, `LRFStatus="TooFar"`, 1)).Camera
	requireOffset(t, withoutLaser, withoutLaser.Locate(0, 0), 69.3, 0)
	require.Greater(t, withoutLaser.Locate(0, 0).UncertaintyM, 86.6-69.3, "covers ground 10 m below the takeoff point")
	require.Less(t, camera.Locate(0, 0).UncertaintyM, 12.0)
	camera.PositionErrorM = 30
	require.Greater(t, camera.Locate(0, 0).UncertaintyM, 30.0)

	camera.Pose = nil
	requireOffset(t, camera, camera.Locate(0.3, 0.3), 86.6, 0)
	require.Greater(t, camera.Locate(0.3, 0.3).UncertaintyM, 50.0)
}

func TestLocateFollowsEachGimbalAngle(t *testing.T) {
	for _, expected := range []struct {
		pose        Pose
		east, north float64
	}{
		{Pose{0, -90, 0}, 10, 20}, {Pose{90, -90, 0}, 20, -10}, {Pose{0, -90, 90}, 20, -10}, {Pose{180, -90, 180}, 10, 20},
	} {
		camera := &Camera{Position: Position{-33, 179.9999}, Pose: &expected.pose, HeightM: 100, FocalLength: 1}
		requireOffset(t, camera, camera.Locate(0.1, -0.2), expected.east, expected.north)
	}
}

func TestLocateGivesNoPositionWithoutGrounds(t *testing.T) {
	for name, camera := range map[string]*Camera{
		"no camera":  nil,
		"no pose":    {HeightM: 100, FocalLength: 1},
		"no height":  {Pose: &Pose{Pitch: -90}, FocalLength: 1},
		"at horizon": {Pose: &Pose{Pitch: -1}, HeightM: 100, FocalLength: 1},
		"upwards":    {Pose: &Pose{Pitch: 20}, HeightM: 100, FocalLength: 1},
	} {
		require.Nil(t, camera.Locate(0, 0), name)
	}
	require.Nil(t, decodeWithMetadata(t, "M30T", strings.Replace(laserXMP, `GpsStatus="Normal"`, `GpsStatus="Invalid"`, 1)).Camera)
}

func TestCountsOfTheH20NAreMarkedAsAnotherView(t *testing.T) {
	require.True(t, decodeWithMetadata(t, modelH20N, laserXMP).IsOffsetFromPicture)
	require.False(t, decodeWithMetadata(t, "M30T", laserXMP).IsOffsetFromPicture)
}

func TestOpticsOfCameraFilesMatchTheirDataSheets(t *testing.T) {
	for name, sensorWidths := range map[string]float64{"dji-h20t-rjpeg.jpg": 13.5 / 7.68, "dji-xt2-flir-rjpeg.jpg": 19 / 10.88} {
		frame, err := decodeFirst(t, sampledata.ReadFile(t, "thermal-formats/"+name))
		require.NoError(t, err)
		require.InEpsilon(t, sensorWidths, frame.Camera.FocalLength, focalLengthError, name)
		require.NotNil(t, frame.Camera.Pose, name)
	}
}

func TestUncertaintyCoversEveryLensAndBothHeights(t *testing.T) {
	origin := geo.Origin{Latitude: 10, Longitude: 20}
	for _, pitch := range []float64{-90, -60, -35} {
		for _, point := range []geo.Point{{}, {X: 0.5, Y: -0.4}, {X: -0.3, Y: 0.4}} {
			for _, focalLength := range []float64{wideFocalLength, 1.2, 6} {
				camera := Camera{Position: Position(origin), Pose: &Pose{Pitch: pitch}, HeightM: 100, FocalLength: focalLength}
				actual, withoutLens, obstructed := camera.Locate(point.X, point.Y), camera, camera
				obstacle, _ := displacePosition(camera.Position, geo.Point{Y: 20 * math.Cos(pitch*math.Pi/180)})
				withoutLens.FocalLength, obstructed.Target = 0, &Target{obstacle, 20}
				for _, estimator := range []Camera{withoutLens, obstructed} {
					estimate := estimator.Locate(point.X, point.Y)
					errorM := origin.Project(estimate.Latitude, estimate.Longitude).Distance(origin.Project(actual.Latitude, actual.Longitude))
					require.Greater(t, estimate.UncertaintyM, errorM, "pitch %v, point %v, focal length %v", pitch, point, focalLength)
				}
			}
		}
	}
}

func TestFootprintFollowsTheCornersAndEndsBeforeTheHorizon(t *testing.T) {
	camera := &Camera{Position: Position{10, 20}, HeightM: 100, FocalLength: 1}
	for pose, expected := range map[Pose][][2]float64{
		{Pitch: -90}:          {{-50, 40}, {-50, -40}, {50, -40}, {50, 40}},
		{Yaw: 90, Pitch: -90}: {{40, 50}, {-40, 50}, {-40, -50}, {40, -50}},
		{}:                    {{-250, 500}, {-125, 250}, {125, 250}, {250, 500}},
		{Pitch: 30}:           nil,
	} {
		camera.Pose = &pose
		outline := camera.GetFootprint(0.8, Visibility{})
		require.Len(t, outline, len(expected), "%+v", pose)
		for index, vertex := range outline {
			requireOffset(t, camera, &GroundPosition{Latitude: vertex.Latitude, Longitude: vertex.Longitude}, expected[index][0], expected[index][1])
		}
	}
	require.Nil(t, (&Camera{Pose: &Pose{Pitch: -90}, HeightM: 100}).GetFootprint(0.8, Visibility{}), "an assumed lens does not show what was searched")
}
