package thermal

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func readProperties(elements string) *metadata {
	return readMetadata(nil, []byte(`<rdf:RDF xmlns:rdf="`+rdfNamespace+`"><rdf:Description v:GpsLatitude="10" v:GpsLongitude="20">`+elements+`</rdf:Description></rdf:RDF>`))
}

func TestPoseIsReadFromEachVendorsProperties(t *testing.T) {
	for name, vendor := range map[string]struct {
		elements             string
		heightM, focalLength float64
	}{
		"Skydio X2": {`<v:CameraOrientationNED rdf:parseType="Resource"><v:Roll>1</v:Roll><v:Pitch>-60</v:Pitch><v:Yaw>90</v:Yaw></v:CameraOrientationNED>
			<v:CameraOrientationFLU><v:Pitch>60</v:Pitch></v:CameraOrientationFLU><v:CameraPositionFLU><v:Z>18</v:Z></v:CameraPositionFLU>`, 18, 0},
		"Skydio 2": {`<v:CameraOrientationNED v:Roll="1" v:Pitch="-60" v:Yaw="90"/><v:CameraPositionNED v:Z="-1034"/>`, 0, 0},
		"Teal": {`<v:CameraPitch>-600/10</v:CameraPitch><v:CameraRoll>5/5</v:CameraRoll><v:CameraYaw>180/2</v:CameraYaw>
			<v:CameraHorizontalFOV>90/1</v:CameraHorizontalFOV>`, 0, 0.5},
		"Parrot": {`<v:CameraRollDegree>1</v:CameraRollDegree><v:CameraPitchDegree>-60</v:CameraPitchDegree><v:CameraYawDegree>90</v:CameraYawDegree>
			<v:AboveGroundAltitude>81/2</v:AboveGroundAltitude>`, 40.5, 0},
	} {
		camera := readProperties(vendor.elements).getCamera(&Frame{Width: 640, Height: 512})
		require.Equal(t, []any{&Pose{90, -60, 1}, vendor.heightM}, []any{camera.Pose, camera.HeightM}, name)
		require.InDelta(t, vendor.focalLength, camera.FocalLength, 1e-9, name)
		require.Equal(t, vendor.heightM > 0, camera.Locate(0.2, 0.1) != nil, name)
	}
}

func TestCaptureTimeIsInUTCOnlyIfTheZoneIsKnown(t *testing.T) {
	const localTime = "<DateTimeOriginal>2024:07:31 21:17:50</DateTimeOriginal>"
	known := CaptureTime{CapturedAt: time.Date(2024, 7, 31, 19, 17, 50, 0, time.UTC)}
	for elements, expected := range map[string]CaptureTime{
		localTime: {CameraTime: "2024-07-31T21:17:50"},
		localTime + "<OffsetTimeOriginal>+02:00</OffsetTimeOriginal>":           known,
		localTime + "<UTCAtExposure>2024-07-31T19:17:50.000000</UTCAtExposure>": known,
		localTime + "<CreateDate>2024-07-31T12:17:50-07:00</CreateDate>":        known,
		"<DateTimeOriginal>1970:01:01 00:03:10</DateTimeOriginal>":              {},
	} {
		require.Equal(t, expected, readProperties(elements).getCaptureTime(), elements)
	}
	frame, err := decodeFirst(t, sampledata.ReadFile(t, "thermal-formats/dji-h20t-rjpeg.jpg"))
	require.NoError(t, err)
	require.Equal(t, "2021-05-28T10:33:46", frame.CameraTime)
}

func TestEXIFCoordinateNeedsItsHemisphere(t *testing.T) {
	readPosition := func(hemisphere string, degrees int32, xmp string) *metadata {
		order := binary.LittleEndian
		file, _ := binary.Append([]byte("II*\x00...."), order, []int32{degrees, 1, 30, 1, 0, 1, 20, 1, 0, 1, 0, 1})
		gps := &tiffDirectory{file: file, order: order, entries: map[uint16]tiffEntry{}}
		gps.setEntry(tagGPSLatitude, fieldTypeSignedRational, 3, [4]byte{8})
		gps.setEntry(tagGPSLongitude, fieldTypeRational, 3, [4]byte{32})
		gps.setEntry(tagGPSLongitude-1, fieldTypeASCII, 2, [4]byte{'E'})
		if hemisphere != "" {
			gps.setEntry(tagGPSLatitude-1, fieldTypeASCII, 2, [4]byte{hemisphere[0]})
		}
		root := &tiffDirectory{file: gps.encodeFile(), order: order, entries: map[uint16]tiffEntry{}}
		root.setValue(tagGPSDirectory, uint32(len(file)))
		return readMetadata(root, []byte(xmp))
	}
	for _, read := range []*metadata{
		readPosition("S", 6, ""), readPosition("s", 6, ""), readPosition("S", -6, ""), readPosition("", -6, ""),
		readPosition("", 6, `<rdf:RDF GpsLatitude="-6.5" GpsLongitude="20"/>`),
	} {
		require.Equal(t, &Position{-6.5, 20}, read.position)
	}
	require.Nil(t, readPosition("", 6, "").position)
}
