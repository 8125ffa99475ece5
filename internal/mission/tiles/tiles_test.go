package tiles

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const plainSchema = "CREATE TABLE metadata (name, value); CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data);"

var red, blue = color.RGBA{R: 255, A: 255}, color.RGBA{B: 255, A: 255}

// encodeImage returns a PNG file whose upper half is red and whose lower half is blue.
func encodeImage(t *testing.T, width, height int) []byte {
	drawn := image.NewRGBA(image.Rect(0, 0, width, height))
	draw.Draw(drawn, drawn.Rect, image.NewUniform(blue), image.Point{}, draw.Src)
	draw.Draw(drawn, image.Rect(0, 0, width, height/2), image.NewUniform(red), image.Point{}, draw.Src)
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, drawn))
	return encoded.Bytes()
}

func writeFile(t *testing.T, name string, content []byte) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return path
}

// writeDatabase runs statements, in which ?1 is tile.
func writeDatabase(t *testing.T, statements string, tile []byte) string {
	path := filepath.Join(t.TempDir(), "valley.mbtiles")
	runStatements(t, path, statements, tile)
	return path
}

func runStatements(t *testing.T, path, statements string, argument any) {
	database, err := openDatabase(path, "_pragma=synchronous(off)")
	require.NoError(t, err)
	_, err = database.Exec(statements, argument)
	require.NoError(t, err)
	require.NoError(t, database.Close())
}

func runGDAL(t *testing.T, program string, arguments ...string) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip("needs GDAL")
	}
	output, err := exec.Command(program, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// writeGDALMap covers 47.00 to 47.04 N and 11.00 to 11.06 E.
func writeGDALMap(t *testing.T, tileFormat string) string {
	path := filepath.Join(t.TempDir(), "Tal #1?.mbtiles")
	runGDAL(t, "gdal_translate", "-of", "MBTILES", "-co", "TILE_FORMAT="+tileFormat, "-a_srs", "EPSG:4326", "-a_ullr", "11", "47.04", "11.06", "47",
		writeFile(t, "image.png", encodeImage(t, 1200, 1200)), path)
	runStatements(t, path, "INSERT INTO metadata VALUES ('attribution', ?1)", "<b>&copy; Survey</b><br>\x1b2026") // GDAL has no option for it
	return path
}

func openAtlas(t *testing.T, directory string) *Atlas {
	atlas := OpenAtlas(directory)
	t.Cleanup(func() { require.NoError(t, atlas.Close()) })
	return atlas
}

func requireColor(t *testing.T, atlas *Atlas, zoom int, latitude, longitude float64, expected color.RGBA) {
	x, y := (longitude+180)/360*math.Exp2(float64(zoom)), (1-math.Asinh(math.Tan(latitude*math.Pi/180))/math.Pi)/2*math.Exp2(float64(zoom))
	key := Key{zoom, int(x), int(y)}
	encoded, err := atlas.ReadTile(t.Context(), atlas.Maps[0].ID, key)
	require.NoError(t, err)
	decoded, err := decodeTile(key, encoded)
	require.NoError(t, err)
	actual := color.RGBAModel.Convert(decoded.At(int(math.Mod(x, 1)*256), int(math.Mod(y, 1)*256))).(color.RGBA)
	require.InDeltaSlice(t, []uint8{expected.R, expected.B, expected.A}, []uint8{actual.R, actual.B, actual.A}, 40, "tile %s", key)
}

func TestMapOfGDALHasEachColorAtItsPositionOnEveryZoomLevel(t *testing.T) {
	for _, tileFormat := range []string{"PNG", "PNG8", "JPEG", "WEBP"} {
		t.Run(tileFormat, func(t *testing.T) {
			t.Parallel()
			path, directory := writeGDALMap(t, tileFormat), t.TempDir()
			if tileFormat == "JPEG" {
				runGDAL(t, "gdaladdo", path, "2")
			}
			added, err := ImportFile(t.Context(), directory, path, geo.Origin{})
			require.NoError(t, err)
			atlas := openAtlas(t, directory)
			require.Equal(t, []Description{added}, atlas.Maps)
			require.Equal(t, []any{"Tal #1?", "© Survey 2026", 15, true, false},
				[]any{added.Name, added.Attribution, added.MaxZoom, added.Bounds.Contains(47.02, 11.03), added.Bounds.Contains(47.1, 11.03)})
			require.LessOrEqual(t, added.MinZoom, 13)
			for zoom := added.MinZoom; zoom <= added.MaxZoom; zoom++ {
				requireColor(t, atlas, zoom, 47.022, 11.005, red)
				requireColor(t, atlas, zoom, 47.018, 11.055, blue)
			}
			for _, key := range []Key{{15, 0, 0}, {15, -1, 0}, {99, 0, 0}} {
				encoded, err := atlas.ReadTile(t.Context(), added.ID, key)
				require.NoError(t, err)
				require.Nil(t, encoded)
			}
			runGDAL(t, "gdalinfo", filepath.Join(directory, "Tal #1?.mbtiles"))
		})
	}
}

func TestLayoutsOfOtherProgramsGiveTheSameMap(t *testing.T) {
	ids := map[string]bool{}
	for name, statements := range map[string]string{
		"plain":       plainSchema + "INSERT INTO tiles VALUES (3, 1, 2, ?1)",
		"no metadata": "CREATE TABLE Tiles (zoom_level, tile_column, tile_row, tile_data); INSERT INTO tiles VALUES (3, 1, 2, ?1)",
		"xyz":         plainSchema + "INSERT INTO metadata VALUES ('scheme', 'xyz'), ('attribution', NULL); INSERT INTO tiles VALUES (3, 1, 5, ?1)",
		"duplicate":   plainSchema + "INSERT INTO tiles VALUES (3, 1, 2, ?1), ('3', '1', '2', ?1)",
		"wal":         "PRAGMA journal_mode = WAL;" + plainSchema + "INSERT INTO tiles VALUES (3, 1, 2, ?1)",
		"view": `CREATE TABLE map (zoom_level, tile_column, tile_row, tile_id); CREATE TABLE images (tile_id, tile_data); INSERT INTO map VALUES (3, 1, 2, 'a');
			CREATE VIEW tiles AS SELECT zoom_level, tile_column, tile_row, tile_data FROM map JOIN images USING (tile_id); INSERT INTO images VALUES ('a', ?1)`,
	} {
		added, err := ImportFile(t.Context(), t.TempDir(), writeDatabase(t, statements, encodeImage(t, 512, 512)), geo.Origin{})
		require.NoError(t, err, name)
		require.Equal(t, []any{1, 512, true}, []any{added.TileCount, added.TilePixels, added.Bounds.Contains(-50, -100)}, name)
		ids[added.ID] = true
	}
	require.Len(t, ids, 1)
}

func TestBadFileGetsAClearErrorAndKeepsTheEarlierMap(t *testing.T) {
	tile, directory := encodeImage(t, 256, 256), t.TempDir()
	goodPath := writeDatabase(t, plainSchema+"WITH RECURSIVE n(x) AS (SELECT 0 UNION SELECT x + 1 FROM n WHERE x < 63) INSERT INTO tiles SELECT 8, x, 0, ?1 FROM n", tile)
	earlier, err := ImportFile(t.Context(), directory, goodPath, geo.Origin{})
	require.NoError(t, err)
	good, err := os.ReadFile(goodPath)
	require.NoError(t, err)
	largePath := writeFile(t, "valley.mbtiles", good)
	require.NoError(t, os.Truncate(largePath, maxFileBytes+1))
	withTile := func(second []byte) string {
		return writeDatabase(t, plainSchema+"ATTACH '"+goodPath+"' AS good; INSERT INTO tiles SELECT * FROM good.tiles; INSERT INTO tiles VALUES (1, 1, 1, ?1)", second)
	}
	for path, expected := range map[string]string{
		filepath.Join(directory, "absent.mbtiles"): "no such file",
		t.TempDir():                         "no regular file",
		largePath:                           "4000000001 bytes, expected at most 4000000000",
		writeFile(t, "valley.mbtiles", nil): "no MBTiles file",
		writeFile(t, "valley.png", tile):    "gdal_translate",
		writeFile(t, "valley.pmtiles", []byte("PMTiles\x03")):                          "PMTiles archive",
		writeFile(t, "valley.mbtiles", good[:len(good)/2]):                             "damaged or incomplete",
		writeDatabase(t, "CREATE TABLE gpkg_contents (a)", nil):                        "GeoPackage",
		writeDatabase(t, plainSchema, nil):                                             "no tile",
		writeDatabase(t, plainSchema+"INSERT INTO tiles VALUES (2, 4, 0, ?1)", tile):   "2/4/0 is outside the Web Mercator grid",
		writeDatabase(t, plainSchema+"INSERT INTO tiles VALUES (-1, 0, 0, ?1)", tile):  "outside the Web Mercator grid",
		writeDatabase(t, plainSchema+"INSERT INTO tiles VALUES ('a', 0, 0, ?1)", tile): "damaged",
		withTile([]byte("\x1f\x8b\x08")):                                               "vector tiles",
		withTile([]byte("<svg onload='alert(1)'/>")):                                   "1/1/0 is no PNG, JPEG or WebP image",
		withTile(nil):                          "1/1/0 is no PNG",
		withTile(tile[:len(tile)-30]):          "1/1/0 is damaged",
		withTile(encodeImage(t, 2048, 2048)):   "2048 x 2048 pixels",
		withTile(encodeImage(t, 256, 128)):     "expected a square",
		withTile(make([]byte, maxTileBytes+1)): "4194305 bytes",
	} {
		_, err := ImportFile(t.Context(), directory, path, geo.Origin{})
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, path)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = ImportFile(cancelled, directory, goodPath, geo.Origin{})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, []Description{earlier}, openAtlas(t, directory).Maps)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestVectorTilesOfGDALAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "roads.mbtiles")
	runGDAL(t, "ogr2ogr", "-f", "MBTILES", path, writeFile(t, "roads.geojson", []byte(`{"type": "LineString", "coordinates": [[11, 47], [12, 48]]}`)))
	_, err := ImportFile(t.Context(), t.TempDir(), path, geo.Origin{})
	require.ErrorIs(t, err, errVector)
}

func TestAtlasNamesADamagedFileAndServesTheOthersWithTheMostDetailedLast(t *testing.T) {
	directory := t.TempDir()
	for name, zoom := range map[string]string{"a": "9", "b": "3", "cut": "5"} {
		path := writeDatabase(t, plainSchema+"INSERT INTO tiles VALUES ("+zoom+", 1, 2, ?1)", encodeImage(t, 256, 256))
		require.NoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), name)))
		_, err := ImportFile(t.Context(), directory, filepath.Join(filepath.Dir(path), name), geo.Origin{})
		require.NoError(t, err)
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, "cut.mbtiles"), 9000))
	atlas := openAtlas(t, directory)
	require.Len(t, atlas.Maps, 2)
	require.Equal(t, []string{"b", "a"}, []string{atlas.Maps[0].Name, atlas.Maps[1].Name})
	require.Contains(t, strings.Join(atlas.Faults, "|"), `The map "cut" is not shown`)
	_, err := atlas.ReadTile(t.Context(), "other", Key{})
	require.ErrorIs(t, err, ErrUnknownMap)

	require.NoError(t, os.Truncate(filepath.Join(directory, "a.mbtiles"), 4096))
	_, err = atlas.ReadTile(t.Context(), atlas.Maps[1].ID, Key{9, 1, 2}.flipRow())
	require.ErrorIs(t, err, ErrUnreadable)
	require.ErrorContains(t, RemoveMap(directory, "../a"), `only ["a" "b" "cut"]`)
	require.NoError(t, RemoveMap(directory, "cut"))
	require.NoFileExists(t, filepath.Join(directory, "cut.mbtiles"))
}

func TestExportsShareOneCopyAlsoOnAnotherFileSystem(t *testing.T) {
	sourcePath := writeFile(t, "valley.mbtiles", []byte("tiles"))
	outputDirectories := []string{t.TempDir()}
	if other, err := os.MkdirTemp("/dev/shm", "swarmnet-maps-"); err == nil {
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(other)) })
		outputDirectories = append(outputDirectories, other)
	}
	for index, output := range outputDirectories {
		require.NoError(t, os.Mkdir(filepath.Join(output, "h0"), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(output, "h0", "removed.mbtiles"), nil, 0o644))
		for range 2 {
			exporter, err := NewExporter(filepath.Dir(sourcePath))
			require.NoError(t, err)
			require.NoError(t, exporter.ExportMaps(filepath.Join(output, "h0")))
			require.NoError(t, exporter.ExportMaps(filepath.Join(output, "h1")))
		}
		paths, err := filepath.Glob(filepath.Join(output, "*", "*"))
		require.NoError(t, err)
		require.Equal(t, []string{filepath.Join(output, "h0/valley.mbtiles"), filepath.Join(output, "h1/valley.mbtiles")}, paths)
		content, err := os.ReadFile(paths[1])
		require.NoError(t, err)
		require.Equal(t, "tiles", string(content))
		if index == 0 {
			paths[0] = sourcePath
		}
		first, _ := os.Stat(paths[0])
		second, _ := os.Stat(paths[1])
		require.True(t, os.SameFile(first, second))
	}
}
