package area

import (
	"archive/zip"
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// boxSquareKM is the size of the fixtures' bounding box, 0.06 by 0.04 degrees at 39.72° north.
const boxSquareKM = 5.1317 * 4.4478

func TestShapesOfACalTopoMapAreSelectedByName(t *testing.T) {
	for expectedShare, names := range map[float64][]string{0.75: {"search  A\u0301REA"}, 0.25: {"AA 101"}, 1: {AllShapes}} {
		a, err := ReadFile("testdata/caltopo.json", names)
		require.NoError(t, err)
		assert.InEpsilon(t, expectedShare*boxSquareKM, a.SquareKM, 0.02)
		assert.Equal(t, expectedShare != 0.75, a.Contains(a.Origin.Project(39.75, -105.49)))
	}
	_, err := ReadFile("testdata/caltopo.json", nil)
	assert.ErrorContains(t, err, `2 polygons, such as ["Search área" "AA 101"]`)
	_, err = ReadFile("testdata/caltopo.json", []string{"AA 101", "Track"})
	assert.ErrorContains(t, err, `no polygon is named "Track"`)
}

func TestEachFormOfKMLGivesThePolygonWithItsHole(t *testing.T) {
	content, err := os.ReadFile("testdata/google-earth.kml")
	require.NoError(t, err)
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	file, err := writer.Create("doc.kml")
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	latin, err := charmap.ISO8859_1.NewEncoder().Bytes(bytes.Replace(content, []byte("UTF-8"), []byte("ISO-8859-1"), 1))
	require.NoError(t, err)
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(bytes.Replace(content, []byte("UTF-8"), []byte("UTF-16"), 1))
	require.NoError(t, err)
	nested := strings.NewReplacer("<Polygon>", "<MultiGeometry><Polygon>", "</Polygon>", "</Polygon></MultiGeometry>", ",39", ", 39").Replace(string(content))
	for name, variant := range map[string][]byte{"KML": content, "KMZ": archive.Bytes(), "Latin-1": latin, "UTF-16": wide, "MultiGeometry": []byte(nested)} {
		a, err := parseFile(variant, []string{"Search área"})
		require.NoError(t, err, name)
		assert.Equal(t, geo.Origin{Latitude: 39.72, Longitude: -105.54}, a.Origin, name)
		assert.InEpsilon(t, 0.75*boxSquareKM, a.SquareKM, 0.02, name)
		assert.False(t, a.Contains(a.Origin.Project(39.74, -105.5)), name)
	}
}

func TestOverlapsCountOnceAndTheAntimeridianIsNoBorder(t *testing.T) {
	a, err := parseFile([]byte(`{"type": "MultiPolygon", "coordinates": [
		[[[179.99, 0.01], [-179.99, 0.01], [-179.99, 0.02], [179.99, 0.02]]], [[[179.98, 0.01], [180, 0.01], [180, 0.02], [179.98, 0.02]]]]}`), nil)
	require.NoError(t, err)
	assert.InDelta(t, 179.98, a.Origin.Longitude, 1e-9)
	assert.InEpsilon(t, 3*1.112*1.112, a.SquareKM, 0.02)
}

func TestClosedLineIsAPolygon(t *testing.T) {
	a, err := parseFile([]byte(`{"type": "LineString", "coordinates": [[10, 0.01], [10.02, 0.01], [10, 0.03], [10, 0.01]]}`), nil)
	require.NoError(t, err)
	assert.InEpsilon(t, 2*1.112*1.112, a.SquareKM, 0.02)
}

func TestRectangleSurroundsItsCenter(t *testing.T) {
	a, err := NewRectangle(geo.Origin{Latitude: 68, Longitude: 20}, geo.Point{X: 30_000, Y: 20_000})
	require.NoError(t, err)
	assert.InDelta(t, 0, a.Origin.Project(68, 20).Distance(geo.Point{X: 15_000, Y: 10_000}), 0.01)
}

func TestUnusableFileNamesTheCause(t *testing.T) {
	const polygon = `{"type": "Polygon", "coordinates": `
	for text, expected := range map[string]string{
		"lat,lon\n1,2":                       "expected a GeoJSON, KML or KMZ file",
		"{\n\"type\": Polygon}":              "line 2",
		`{"type": "Point"}`:                  "no polygon",
		"<gpx><trk/></gpx>":                  "no polygon",
		"PK\x03\x04":                         "invalid KMZ",
		"<kml><Placemark>":                   "invalid KML",
		polygon + `[]}`:                      "at least three points",
		polygon + `[[[1], [2, 2], [3, 1]]]}`: "[longitude, latitude]",
		polygon + `[[[39.7, -105.5], [39.8, -105.5], [39.8, -105.4]]]}`:                                                      "with the longitude first",
		polygon + `[[[450000, 4400000], [455000, 4400000], [455000, 4405000]]]}`:                                             "degrees of WGS 84",
		polygon + `[[[10, 40], [20, 40], [20, 50]]]}`:                                                                        "expected a longer side of 100 to 100000 m",
		polygon + `[[[10, 40], [10.01, 40], [10.02, 40]]]}`:                                                                  "encloses no ground",
		"<Placemark><LinearRing><coordinates>10,5,40,5 10,6,40,5 10,6,40,6 10,5,40,5</coordinates></LinearRing></Placemark>": "with decimal points",
	} {
		_, err := parseFile([]byte(text), nil)
		assert.ErrorContains(t, err, expected, text)
	}
}
