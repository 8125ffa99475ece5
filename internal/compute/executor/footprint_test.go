package executor

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"image"
	"image/draw"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func listQualities(footprints []Footprint) (qualities []Quality) {
	for _, footprint := range footprints {
		qualities = append(qualities, footprint.Quality)
	}
	return qualities
}

func newPersonFrameInfo(camera *thermal.Camera) frameInfo {
	return frameInfo{Width: 640, Height: 512, Camera: camera, Normalization: new(person.GetDefaultNormalization(640, 512))}
}

func TestVerdictAndQualityFollowTheGroundResolution(t *testing.T) {
	down, oblique := &thermal.Pose{Pitch: -90}, &thermal.Pose{Pitch: -35}
	const good, weak, inconclusive = QualityGood, QualityWeak, QualityInconclusive
	for name, test := range map[string]struct {
		camera    thermal.Camera
		verdict   Verdict
		qualities []Quality
	}{
		"low":                {thermal.Camera{Pose: down, HeightM: 60, FocalLength: 1}, VerdictNobodyFound, []Quality{good}},
		"near the limit":     {thermal.Camera{Pose: down, HeightM: 95, FocalLength: 1}, VerdictNobodyFound, []Quality{weak}},
		"high":               {thermal.Camera{Pose: down, HeightM: 110, FocalLength: 1}, VerdictInconclusive, []Quality{inconclusive}},
		"high, long lens":    {thermal.Camera{Pose: down, HeightM: 800, FocalLength: 12}, VerdictNobodyFound, []Quality{good}},
		"high, zoomed":       {thermal.Camera{Pose: down, HeightM: 800, FocalLength: 12, PictureZoom: 8}, VerdictInconclusive, []Quality{inconclusive}},
		"oblique":            {thermal.Camera{Pose: oblique, HeightM: 40, FocalLength: 1}, VerdictInconclusive, []Quality{inconclusive, weak, good}},
		"horizon":            {thermal.Camera{Pose: &thermal.Pose{Pitch: -10}, HeightM: 5, FocalLength: 1}, VerdictInconclusive, []Quality{good}},
		"high, no pose":      {thermal.Camera{HeightM: 800, FocalLength: 1}, VerdictInconclusive, nil},
		"high, no lens":      {thermal.Camera{Pose: down, HeightM: 800}, VerdictInconclusive, nil},
		"high by the laser":  {thermal.Camera{FocalLength: 1, Target: &thermal.Target{DistanceM: 800}}, VerdictInconclusive, nil},
		"no height":          {thermal.Camera{Pose: down, FocalLength: 1}, VerdictInconclusive, nil},
		"horizon, no height": {thermal.Camera{Pose: &thermal.Pose{Pitch: -10}, HeightM: -20, FocalLength: 1}, VerdictInconclusive, nil},
		"small error":        {thermal.Camera{Pose: down, HeightM: 60, FocalLength: 1, PositionErrorM: 10}, VerdictNobodyFound, []Quality{weak, good}},
		"large error":        {thermal.Camera{Pose: down, HeightM: 60, FocalLength: 1, PositionErrorM: 500}, VerdictNobodyFound, []Quality{inconclusive}},
		"opposite pose": {
			thermal.Camera{Pose: &thermal.Pose{Pitch: -55}, OtherPoses: []thermal.Pose{{Yaw: 180, Pitch: -55}}, HeightM: 30, FocalLength: 1}, VerdictNobodyFound, []Quality{inconclusive},
		},
	} {
		test.camera.Position = cameraPosition
		result := scanPrepared(t, sampledata.EmptyImage, PrepareOptions{Camera: &test.camera})
		require.Equal(t, test.verdict, result.Verdict, name)
		require.Equal(t, test.qualities, listQualities(result.Footprints), name)
		require.Equal(t, test.verdict == VerdictInconclusive || name == "near the limit", len(result.Warnings) > 0, name)
		require.Equal(t, name == "no height", slices.Contains(result.Warnings, UnknownResolutionText), name)
	}
}

// scanWithProperties scans an empty scene whose XMP has the attributes in properties, and a lens of 40 mm.
func scanWithProperties(t *testing.T, properties string, options PrepareOptions) Result {
	packet := "http://ns.adobe.com/xap/1.0/\x00" + `<rdf:RDF><rdf:Description FocalLengthIn35mmFormat="40" ` + properties + `/></rdf:RDF>`
	segment := append(binary.BigEndian.AppendUint16([]byte{0xff, 0xe1}, uint16(len(packet)+2)), packet...)
	return scanPrepared(t, slices.Concat(sampledata.EmptyImage[:2], segment, sampledata.EmptyImage[2:]), options)
}

const positionProperties, nadirProperties = `GpsLatitude="1" GpsLongitude="2" `, `GimbalYawDegree="0" GimbalPitchDegree="-90" GimbalRollDegree="0" `

func TestHeightLimitsAScanWithoutAPosition(t *testing.T) {
	for _, options := range []PrepareOptions{{}, {IsSentWhole: true}, {Camera: &thermal.Camera{Position: cameraPosition}}} {
		for properties, expected := range map[string]Verdict{
			`RelativeAltitude="800"`:                                                             VerdictInconclusive,
			nadirProperties + `RelativeAltitude="800"`:                                           VerdictInconclusive,
			nadirProperties + `RelativeAltitude="60"`:                                            VerdictNobodyFound,
			nadirProperties + `RelativeAltitude="60" LRFStatus="Normal" LRFTargetDistance="600"`: VerdictInconclusive,
			positionProperties + `GpsStatus="Invalid" RelativeAltitude="800"`:                    VerdictInconclusive,
		} {
			require.Equal(t, expected, scanWithProperties(t, properties, options).GetVerdictIgnoringResolution(), "%s %+v", properties, options)
		}
	}
}

func TestLaserTargetWithoutAPositionMovesNoFootprint(t *testing.T) {
	options := PrepareOptions{Camera: &thermal.Camera{Position: cameraPosition, HeightM: 60}}
	result := scanWithProperties(t, nadirProperties+`RelativeAltitude="60" LRFStatus="Normal" LRFTargetDistance="60"`, options)
	require.InDelta(t, cameraPosition.Latitude, result.Footprints[0].Outline[0].Latitude, 0.001)
}

func TestResolutionIsUnknownWithoutADirection(t *testing.T) {
	require.Zero(t, scanWithProperties(t, positionProperties+`RelativeAltitude="60"`, PrepareOptions{}).ResolutionM)
	require.InDelta(t, 0.08, scanWithProperties(t, nadirProperties+`RelativeAltitude="60"`, PrepareOptions{}).ResolutionM, 0.001)
}

func TestFrameWithUnverifiedSubtitlesSearchesNoGround(t *testing.T) {
	properties := positionProperties + nadirProperties + `RelativeAltitude="60" `
	require.Equal(t, []Quality{QualityGood}, listQualities(scanWithProperties(t, properties, PrepareOptions{}).Footprints))
	unverified := scanWithProperties(t, properties+thermal.UnverifiedSubtitlesProperty+`="1"`, PrepareOptions{})
	require.Equal(t, []Quality{QualityInconclusive}, listQualities(unverified.Footprints))
}

func TestFrameWithAMissWarningOrOfAnotherKindSearchesNoGround(t *testing.T) {
	doubtful := newPersonFrameInfo(&thermal.Camera{Position: cameraPosition, Pose: &thermal.Pose{Pitch: -90}, HeightM: 60, FocalLength: 1})
	hotspot := doubtful
	doubtful.MissWarnings, hotspot.Normalization = []string{thermal.StripWarning}, nil
	require.Equal(t, []Quality{QualityInconclusive, QualityInconclusive}, listQualities(listFootprints([]frameInfo{doubtful, hotspot})))
}

func TestStoredInconclusiveResultSearchesNoGround(t *testing.T) {
	for verdict, expected := range map[Verdict]Quality{VerdictInconclusive: QualityInconclusive, VerdictNoHotSpots: QualityInconclusive, VerdictNobodyFound: ""} {
		result, err := ParseResult(KindPerson, []byte(`{"verdict":"`+verdict+`","detections":[],"footprints":[{"outline":[]}]}`))
		require.NoError(t, err)
		require.Equal(t, []Quality{expected}, listQualities(result.Footprints))
	}
}

// encodeMap returns an empty scene as a GeoTIFF file whose pixels have scale units of the model type.
func encodeMap(t *testing.T, scale float64, modelType, linearUnits uint16) []byte {
	const scaleTag, keyTag, scaleOffset, keyOffset = 33550, 34735, 180, 210
	picture, _, err := image.Decode(bytes.NewReader(sampledata.EmptyImage))
	require.NoError(t, err)
	file := encodeStripTIFF(picture.(*image.Gray).Pix, 8, 1, map[uint16]int{scaleTag: scaleOffset, keyTag: keyOffset})
	const scaleEntry, keyEntry = 10 + 7*12, 10 + 8*12 // the last two of nine, whose types and counts are replaced
	for offset, values := range map[int]any{
		scaleEntry + 2: []uint16{12, 3}, scaleOffset: []float64{scale, scale, 0},
		keyEntry + 2: []uint16{3, 12}, keyOffset: []uint16{1, 1, 0, 2, 1024, 0, 1, modelType, 3076, 0, 1, linearUnits},
	} {
		_, err := binary.Encode(file[offset:], binary.LittleEndian, values)
		require.NoError(t, err)
	}
	return file
}

func TestMapIsSearchedOnlyIfItsPixelsAreSmallEnough(t *testing.T) {
	const projected, geographic, meter, foot = 1, 2, 9001, 9002
	for _, test := range []struct {
		scale                  float64
		modelType, linearUnits uint16
		expected               Verdict
	}{
		{0.1, projected, meter, VerdictNobodyFound}, {0.3, projected, meter, VerdictInconclusive}, {0.3, projected, foot, VerdictNobodyFound},
		{1e-6, geographic, meter, VerdictNobodyFound}, {1e-5, geographic, meter, VerdictInconclusive}, {math.NaN(), projected, meter, VerdictNobodyFound},
	} {
		require.Equal(t, test.expected, getVerdictOrError(t, encodeMap(t, test.scale, test.modelType, test.linearUnits)), "%+v", test)
	}
}

// The expected resolution is measured between the ground positions of two pixels, independently of the polygons.
func TestSearchedGroundIsWhereTheResolutionSuffices(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(43, 1)), map[Quality]int{}
	for range 2000 {
		pose := &thermal.Pose{Yaw: 360 * random.Float64(), Pitch: -25 - 65*random.Float64()}
		camera := &thermal.Camera{Position: cameraPosition, Pose: pose, HeightM: 20 + 130*random.Float64(), FocalLength: 1 + 2*random.Float64()}
		right, down := 0.96*(random.Float64()-0.5), 0.76*(random.Float64()-0.5)
		project := func(right float64) geo.Point {
			position := camera.Locate(right, down)
			return geo.Origin(cameraPosition).Project(position.Latitude, position.Longitude)
		}
		point, resolutionM := project(right), project(-0.5).Distance(project(0.5))/640
		if point.Length() > 4.9*camera.HeightM || min(math.Abs(resolutionM-person.MaxResolutionM), math.Abs(resolutionM-person.MaxGoodResolutionM)) < 0.001 {
			continue
		}
		var actual Quality
		for _, footprint := range newPersonFrameInfo(camera).listFootprints(0) {
			if isInside(footprint.Outline, point) {
				actual = footprint.Quality
			}
		}
		expected := QualityInconclusive
		if resolutionM <= person.MaxGoodResolutionM {
			expected = QualityGood
		} else if resolutionM <= person.MaxResolutionM {
			expected = QualityWeak
		}
		require.Equal(t, expected, actual, "%+v %+v at %v, %v", camera, pose, right, down)
		counts[expected]++
	}
	require.Greater(t, min(counts[QualityGood], counts[QualityWeak], counts[QualityInconclusive]), 100)
}

// isInside requires a convex, counterclockwise outline.
func isInside(outline []thermal.Position, point geo.Point) bool {
	for index, vertex := range outline {
		next := outline[(index+1)%len(outline)]
		start, end := geo.Origin(cameraPosition).Project(vertex.Latitude, vertex.Longitude).Sub(point), geo.Origin(cameraPosition).Project(next.Latitude, next.Longitude).Sub(point)
		if start.X*end.Y < start.Y*end.X {
			return false
		}
	}
	return true
}

func TestFootprintsOmitSkippedFramesAndFitTheOutput(t *testing.T) {
	camera := &thermal.Camera{Position: thermal.Position{Latitude: -33, Longitude: -170}, Pose: &thermal.Pose{Pitch: -30, Roll: 20}, HeightM: 40, FocalLength: 1}
	frames := slices.Repeat([]frameInfo{newPersonFrameInfo(camera)}, thermal.MaxFrameCount)
	frames[0].Skipped = VerdictBlank
	footprints := listFootprints(frames)
	require.Positive(t, footprints[0].Frame)
	require.Greater(t, footprints[len(footprints)-1].Frame, 240)
	encoded, err := json.Marshal(footprints)
	require.NoError(t, err)
	require.Less(t, len(encoded), job.MaxOutputBytes/2)
}

// The detector misses some people who are half covered, or who fill a wall of low contrast, and nothing in the image shows that.
func TestSummaryOfAMissedPersonClaimsNoClearGround(t *testing.T) {
	var verdicts []Verdict
	for _, covered := range []image.Rectangle{image.Rect(0, 0, 640, 256), image.Rect(0, 256, 640, 512), image.Rect(0, 0, 320, 512), image.Rect(320, 0, 640, 512)} {
		picture := loadPersonPicture(t)
		draw.Draw(picture, covered, image.NewUniform(picture.At(280, 256)), covered.Min, draw.Src)
		verdicts = append(verdicts, getVerdictOrError(t, encodePicture(t, "png", picture)))
	}
	for _, walls := range wallsByShape {
		verdicts = append(verdicts, scanTexturedWallScene(t, walls, -6, 2, 2), scanTexturedWallScene(t, walls, 15, 3, 2))
	}
	require.Contains(t, verdicts, VerdictNobodyFound, "no scene is missed any more")
	require.Equal(t, "no person detected", Result{Verdict: VerdictNobodyFound}.GetSummary())
	for _, verdict := range verdicts {
		require.NotRegexp(t, `(?i)clear|nobody|empty|no (people|survivor)`, Result{Verdict: verdict}.GetSummary())
	}
}
