package sector

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

// calTopoFile has CalTopo's layout: folders without a geometry, names in "title", and up to four numbers in a position.
const calTopoFile = `{"type": "FeatureCollection", "features": [
	{"type": "Feature", "geometry": null, "properties": {"class": "Folder", "title": "Day 1"}},
	{"type": "Feature", "geometry": {"type": "Point", "coordinates": [11, 47, 0, 0]}, "properties": {"class": "Marker", "title": "Base"}},
	{"type": "Feature", "properties": {"class": "Assignment", "title": "Höhe A", "description": "Steep"},
		"geometry": {"type": "Polygon", "coordinates": [[[11, 47, 0, 0], [11.01, 47, 0, 0], [11.01, 47.01, 0, 0], [11, 47, 0, 0]]]}}]}`

const googleEarthFile = `<?xml version="1.0" encoding="UTF-8"?>
<kml xmlns="http://www.opengis.net/kml/2.2"><Document><name>Search.kmz</name><Folder><name>Day 1</name>
	<Placemark><name>Base</name><Point><coordinates>11,47,0</coordinates></Point></Placemark>
	<Placemark><name> Höhe A </name><description><![CDATA[Steep]]></description><Polygon><tessellate>1</tessellate><outerBoundaryIs><LinearRing><coordinates>
		11,47,0 11.01, 47, 0
		11.01,47.01 11,47,0
	</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark></Folder></Document></kml>`

func createArchive(t *testing.T, name, content string) string {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	entry, err := archive.Create(name)
	require.NoError(t, err)
	_, err = entry.Write([]byte(content))
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	return file.String()
}

func TestEachFormatAndEncodingGivesTheSameSector(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Replace(googleEarthFile, "UTF-8", "UTF-16", 1))
	require.NoError(t, err)
	files := map[string]string{
		"GeoJSON": calTopoFile, "byte order mark": "\ufeff\r\n" + calTopoFile, "KML": googleEarthFile, "KMZ": createArchive(t, "doc.KML", googleEarthFile), "UTF-16": utf16,
		"Latin-1": strings.NewReplacer("UTF-8", "ISO-8859-1", "ö", "\xf6").Replace(googleEarthFile), "upper case": strings.ReplaceAll(calTopoFile, `"title"`, `"NAME"`),
	}
	if _, err := exec.LookPath("ogr2ogr"); err == nil {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "input.kml"), []byte(googleEarthFile), 0o644))
		for _, name := range []string{"gdal.geojson", "gdal.kml", "gdal.kmz"} {
			output, err := exec.Command("ogr2ogr", filepath.Join(directory, name), filepath.Join(directory, "input.kml")).CombinedOutput()
			require.NoError(t, err, "%s", output)
			content, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			files[name] = string(content)
		}
	}
	expected, _, err := New("Höhe A", client.Outline{{11, 47}, {11.01, 47}, {11.01, 47.01}})
	require.NoError(t, err)
	expected.Remarks = "Steep"
	for name, file := range files {
		sectors, notes, err := ParseFile([]byte(file))
		require.NoError(t, err, name)
		require.Equal(t, []client.Marker{expected}, sectors, name)
		require.Equal(t, []string{"Points and lines are no sectors, so it has left out 1."}, notes, name)
	}
}

func TestImportNamesWhatItChanges(t *testing.T) {
	var circle []string
	for index := range 5000 {
		circle = append(circle, fmt.Sprintf("[%f, %f]", 11+0.01*math.Cos(float64(index)/5000*2*math.Pi), 47+0.01*math.Sin(float64(index)/5000*2*math.Pi)))
	}
	const triangle = "[[11, 47], [11.01, 47], [11.01, 47.01]]"
	sectors, notes, err := ParseFile(fmt.Appendf(nil, `{"type": "Feature", "properties": {"name": 7}, "geometry": {"type": "MultiPolygon", "coordinates":
		[[[%s]], [%s, %[2]s], [[[11, 47], [12, 47], [12, 48]]], [[[11, 47], [11.01, 47]]], []]}}`, strings.Join(circle, ","), triangle))
	require.NoError(t, err)
	require.Equal(t, []string{"7 1", "7 2"}, []string{sectors[0].Name, sectors[1].Name})
	require.NoError(t, sectors[0].Outline.Validate())
	_, corners := projectOutline(sectors[0].Outline)
	_, areaM2 := corners.survey()
	require.InEpsilon(t, math.Pi*1112*758, areaM2, 0.01)
	require.Equal(t, []string{
		`The outline of "7 1" had over 500 corners, and has moved by up to 1 m.`, `The sector "7 2" includes the holes of its polygon.`,
		`Left out "7 3": it measures 76 x 111 km, expected at most 50 km on each side.`,
		`Left out "7 4": its outline needs at least 3 corners and 16 m².`, `Left out "7 5": its outline needs at least 3 corners and 16 m².`,
	}, notes)
}

func TestBadFileGetsAClearError(t *testing.T) {
	const polygon = `{"type": "Polygon", "coordinates": [[[11, 47], [11.01, 47], [11.01, 47.01]]]}`
	for file, expected := range map[string]string{
		"": "expected a GeoJSON", "name;lat;lon": "expected a GeoJSON", "<gpx/>": "no usable polygon", "{}": "no usable polygon", "PK\x03\x04": "KMZ",
		calTopoFile[:200]: "invalid GeoJSON", googleEarthFile[:400]: "invalid KML", createArchive(t, "roads.shp", ""): "no .kml file",
		createArchive(t, "doc.kml", strings.Repeat(" ", MaxFileBytes+1)):                                       "over 16 MiB",
		`{"crs": {"properties": {"name": "urn:ogc:def:crs:EPSG::32632"}}}`:                                     "EPSG:4326",
		`{"type": "Polygon", "coordinates": [[[650000, 5230000], [650100, 5230000], [650100, 5230100]]]}`:      "WGS 84",
		`{"type": "Polygon", "coordinates": [[[11, null], [11.01, 47], [11.01, 47.01]]]}`:                      "[longitude, latitude]",
		strings.Replace(googleEarthFile, "11.01,47.01", "11,01;47,01", 1):                                      "with decimal points",
		strings.Replace(googleEarthFile, "11.01,47.01", "NaN,47", 1):                                           "WGS 84",
		`{"type": "FeatureCollection", "features": [` + strings.Repeat(polygon+",", MaxCount) + polygon + "]}": "over 500 polygons",
		"<kml><Placemark>" + strings.Repeat("<MultiGeometry>", 100_000):                                        "invalid KML",
	} {
		_, _, err := ParseFile([]byte(file))
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func hasPoint(origin geo.Origin, outline client.Outline, point geo.Point) bool {
	var corners []geo.Point
	for _, corner := range outline {
		corners = append(corners, origin.Project(corner[1], corner[0]))
	}
	index, _ := slices.BinarySearch(geo.AppendCrossings(nil, corners, point.Y), point.X)
	return index%2 == 1
}

func TestGridHasEachPointOfAConcaveSectorInExactlyOneCell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, origin := range []geo.Origin{{Latitude: 61, Longitude: 10}, {Latitude: -17, Longitude: 179.999}} {
		for range 20 {
			var star polygon
			for index := range 12 {
				sine, cosine := math.Sincos(float64(index) * math.Pi / 6)
				star = append(star, geo.Point{X: cosine, Y: sine}.Scale(200+1800*random.Float64()))
			}
			parent, _, err := New("North", star.unproject(origin))
			require.NoError(t, err)
			cells, err := Split(parent, 500)
			require.NoError(t, err)
			var mismatchCount int // the corners are rounded to 0.1 m
			for range 500 {
				point := geo.Point{X: 4000*random.Float64() - 2000, Y: 4000*random.Float64() - 2000}
				count := len(slices.DeleteFunc(slices.Clone(cells), func(cell client.Marker) bool { return !hasPoint(origin, cell.Outline, point) }))
				if count > 1 || (count == 1) != hasPoint(origin, parent.Outline, point) {
					mismatchCount++
				}
			}
			require.LessOrEqual(t, mismatchCount, 1)
			require.True(t, hasPoint(origin, parent.Outline, origin.Project(parent.Position.Latitude, parent.Position.Longitude)))
		}
	}
}

func TestGridNamesItsCellsAndBoundsTheirNumber(t *testing.T) {
	parent, _, err := New("B", polygon{{}, {X: 1020}, {X: 1020, Y: 990}, {Y: 990}}.unproject(geo.Origin{}))
	require.NoError(t, err)
	cells, err := Split(parent, 500)
	require.NoError(t, err)
	require.Equal(t, []string{"B-A1", "B-B1", "B-A2", "B-B2"}, []string{cells[0].Name, cells[1].Name, cells[2].Name, cells[3].Name})
	require.True(t, cells[0].Position.Latitude > cells[2].Position.Latitude && cells[0].Position.Longitude < cells[1].Position.Longitude)
	for cellM, expected := range map[float64]string{20: "over 500 sectors", 2000: "one cell", math.NaN(): "cell_m", -1: "cell_m"} {
		_, err := Split(parent, cellM)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, []string{"Z", "AA", "BA"}, []string{FormatLetters(25), FormatLetters(26), FormatLetters(52)})
}
