package tiles

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// The tile 14/9819/8472 covers 6.16 S, 35.75 E. Its row from the south is 7911.
func importTile(t *testing.T, row int, metadata ...string) (Description, error) {
	statements := fmt.Sprintf("%s INSERT INTO tiles VALUES (14, 9819, %d, ?1);", plainSchema, row)
	for index := 0; index < len(metadata); index += 2 {
		statements += fmt.Sprintf("INSERT INTO metadata VALUES ('%s', '%s');", metadata[index], metadata[index+1])
	}
	return ImportFile(t.Context(), t.TempDir(), writeDatabase(t, statements, encodeImage(t, 256, 256)), geo.Origin{})
}

func TestStatedPositionDecidesTheDirectionOfTheRows(t *testing.T) {
	for _, row := range []int{7911, 8472} {
		for _, scheme := range []string{"", "tms", "xyz"} {
			for name, value := range map[string]string{"bounds": "35.74, -6.17, 35.76, -6.15", "center": "35.75,-6.16,14"} {
				description, err := importTile(t, row, "scheme", scheme, name, value)
				require.NoError(t, err)
				require.True(t, description.Bounds.Contains(-6.16, 35.75), "row %d, scheme %q, %s: %v", row, scheme, name, description.Bounds)
			}
		}
	}
	for row, scheme := range map[int]string{7911: "", 8472: "xyz"} {
		description, err := importTile(t, row, "scheme", scheme, "bounds", "-180,-85,180,85")
		require.NoError(t, err)
		require.True(t, description.Bounds.Contains(-6.16, 35.75), scheme)
	}
}

func TestBoundsWithTheWrongSignDoNotMirrorTheMapOfTheMission(t *testing.T) {
	for row, scheme := range map[int]string{7911: "", 8472: "xyz"} {
		for _, bounds := range []string{"35.7,6.1,35.8,6.2", "35.7,-6.2,35.8,-6.1"} {
			statements := fmt.Sprintf("%s INSERT INTO tiles VALUES (14, 9819, %d, ?1); INSERT INTO metadata VALUES ('scheme', '%s'), ('bounds', '%s');", plainSchema, row, scheme, bounds)
			description, err := ImportFile(t.Context(), t.TempDir(), writeDatabase(t, statements, encodeImage(t, 256, 256)), geo.Origin{Latitude: -6.2, Longitude: 35.7})
			require.NoError(t, err)
			require.True(t, description.Bounds.Contains(-6.16, 35.75), "scheme %q, bounds %s: %v", scheme, bounds, description.Bounds)
		}
	}
}

// The row 8201 from the south covers 0.2 N. A detailed area there may belong to a region whose center is south of the equator.
func TestNearbyCenterDoesNotMirrorAConformingMap(t *testing.T) {
	description, err := importTile(t, 8201, "center", "35.75,0.21,10")
	require.NoError(t, err)
	require.True(t, description.Bounds.Contains(0.21, 35.75), description.Bounds)
	description, err = importTile(t, 8201, "center", "35.75,-0.21,10")
	require.NoError(t, err)
	require.True(t, description.Bounds.Contains(0.21, 35.75), description.Bounds)
}

func TestImportThroughASymbolicLinkReadsTheWAL(t *testing.T) {
	tile := encodeImage(t, 256, 256)
	path := writeDatabase(t, "PRAGMA journal_mode = WAL;"+plainSchema+"INSERT INTO tiles VALUES (14, 9820, 7911, ?1)", tile)
	writer, err := openDatabase(path, "mode=rw")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	_, err = writer.ExecContext(t.Context(), "INSERT INTO tiles VALUES (14, 9819, 7911, ?)", tile)
	require.NoError(t, err)
	linkPath := filepath.Join(t.TempDir(), "link.mbtiles")
	require.NoError(t, os.Symlink(path, linkPath))
	description, err := ImportFile(t.Context(), t.TempDir(), linkPath, geo.Origin{})
	require.NoError(t, err)
	require.True(t, description.Bounds.Contains(-6.16, 35.75), description.Bounds)
}

func TestMapInAnotherProjectionIsRefused(t *testing.T) {
	for _, entry := range [][2]string{{"crs", "EPSG:3395"}, {"srs", "EPSG:4326"}, {"profile", "geodetic"}, {"projection", "EPSG:32736"}} {
		_, err := importTile(t, 7911, entry[0], entry[1])
		require.ErrorContains(t, err, fmt.Sprintf("its %s is %q, expected Web Mercator", entry[0], entry[1]))
	}
	for _, entry := range [][2]string{{"crs", "EPSG:3857"}, {"srs", "epsg:900913"}, {"profile", "mercator"}, {"crs", "EPSG3857"}, {"profile", "GLOBAL_MERCATOR"}, {"crs", `PROJCS["WGS 84 / Pseudo-Mercator"]`}} {
		_, err := importTile(t, 7911, entry[0], entry[1])
		require.NoError(t, err, entry)
	}
}

func TestOverviewShowsTheRegionAroundADetailedArea(t *testing.T) {
	directory := t.TempDir()
	// 10/613/529 covers 5.97 to 6.32 S, and its lower half is blue.
	_, err := ImportFile(t.Context(), directory, writeDatabase(t, plainSchema+"INSERT INTO tiles VALUES (10, 613, 494, ?1), (14, 9819, 7911, ?1)", encodeImage(t, 256, 256)), geo.Origin{})
	require.NoError(t, err)
	atlas := openAtlas(t, directory)
	requireColor(t, atlas, 11, -6.25, 35.80, blue)
	requireColor(t, atlas, 12, -6.20, 35.70, blue)
	requireColor(t, atlas, 11, -6.145, 35.76, red)
}

func TestImportOfAMapInWALModeWritesNothingBesideIt(t *testing.T) {
	path := writeDatabase(t, "PRAGMA journal_mode = WAL;"+plainSchema+"INSERT INTO tiles VALUES (14, 9819, 7911, ?1)", encodeImage(t, 256, 256))
	_, err := ImportFile(t.Context(), t.TempDir(), path, geo.Origin{})
	require.NoError(t, err)
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
