package api_test

import (
	"bytes"
	"database/sql"
	"image"
	"image/png"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestTilesNeedATokenAndOnlyAnIntactOneIsCached(t *testing.T) {
	var tile bytes.Buffer
	require.NoError(t, png.Encode(&tile, image.NewGray(image.Rect(0, 0, 256, 256))))
	sourcePath, directory := filepath.Join(t.TempDir(), "valley.mbtiles"), t.TempDir()
	runStatements := func(path, statements string) {
		database, err := sql.Open("sqlite", path)
		require.NoError(t, err)
		_, err = database.Exec(statements, tile.Bytes())
		require.NoError(t, err)
		require.NoError(t, database.Close())
	}
	runStatements(sourcePath, "CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data); INSERT INTO tiles VALUES (2, 1, 0, ?1), (2, 2, 0, ?1)")
	added, err := tiles.ImportFile(t.Context(), directory, sourcePath, geo.Origin{})
	require.NoError(t, err)
	runStatements(filepath.Join(directory, "valley.mbtiles"), "UPDATE tiles SET tile_data = '<html>' || ?1 WHERE tile_column = 2")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "copied.mbtiles"), []byte("text"), 0o644))
	f := newFixture(t, inprocess.Options{MapDirectory: directory})

	listed := decodeResponse[struct {
		Maps   []tiles.Description
		Faults []string
	}](t, f.sendRequest(http.MethodGet, "/v1/maps", ""), http.StatusOK)
	require.Equal(t, []tiles.Description{added}, listed.Maps)
	require.Len(t, listed.Faults, 1)
	prefix := "/v1/maps/" + added.ID
	received := f.sendRequest(http.MethodGet, prefix+"/2/1/3", "")
	require.Equal(t, tile.Bytes(), received.body)
	require.Contains(t, received.header.Get("Cache-Control"), "private, max-age")
	require.Equal(t, http.StatusNoContent, f.sendRequest(http.MethodGet, prefix+"/2/1/0", "").status)
	require.Equal(t, http.StatusUnauthorized, f.sendRequest(http.MethodGet, prefix+"/2/1/3", "", "Authorization", "").status)
	for path, expectedCode := range map[string]string{
		prefix + "/2/2/3": "map_unreadable", prefix + "/2/-1/3": "invalid_request", "/v1/maps/other/2/1/3": "not_found", "/v1/handhelds/default/coverage?bounds=1": "invalid_request",
	} {
		received := f.sendRequest(http.MethodGet, path, "")
		require.Equal(t, expectedCode, decodeResponse[client.Problem](t, received, received.status).Code, path)
		require.Equal(t, "no-store", received.header.Get("Cache-Control"))
	}
}
