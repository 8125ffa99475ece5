// Package tiles keeps a mission's offline maps: raster tiles in Web Mercator, one MBTiles file for each map. ImportFile
// checks an operator's file and rewrites it in one layout, so a handheld reads only files that this package has written.
package tiles

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	_ "modernc.org/sqlite" // registers the driver "sqlite"
)

const (
	// DirectoryName is that of the maps' directory within a mission directory or an export.
	DirectoryName = "maps"
	// MaxZoom is the deepest zoom level, whose pixels measure 1 cm at the equator.
	MaxZoom = 24

	fileExtension = ".mbtiles"
	// descriptionKey is the row of the table "metadata" that has the Description as JSON.
	descriptionKey = "swarmnet"
)

// Description is what a page needs to request a map's tiles.
type Description struct {
	// ID is a hash of the tiles, so a browser may cache them under it.
	ID          string `json:"id"`
	Name        string `json:"name"`
	Attribution string `json:"attribution,omitempty"` // plain text
	MinZoom     int    `json:"min_zoom"`
	MaxZoom     int    `json:"max_zoom"`
	TilePixels  int    `json:"tile_pixels"`
	TileCount   int    `json:"tile_count"`
	Bounds      Bounds `json:"bounds"`
}

// Bounds contains every tile of the operator's file. It is in degrees.
type Bounds struct {
	West  float64 `json:"west"`
	South float64 `json:"south"`
	East  float64 `json:"east"`
	North float64 `json:"north"`
}

// Contains reports whether a coordinate is within b.
func (b Bounds) Contains(latitude, longitude float64) bool {
	return latitude >= b.South && latitude <= b.North && longitude >= b.West && longitude <= b.East
}

// Key names a tile. As in a tile server's URL, X counts from the west and Y from the north.
type Key struct{ Zoom, X, Y int }

func (k Key) String() string { return fmt.Sprintf("%d/%d/%d", k.Zoom, k.X, k.Y) }

func (k Key) isValid() bool {
	return k.Zoom >= 0 && k.Zoom <= MaxZoom && min(k.X, k.Y) >= 0 && max(k.X, k.Y) < 1<<k.Zoom
}

// flipRow converts between Y and the tile_row of MBTiles, which counts from the south.
func (k Key) flipRow() Key { return Key{k.Zoom, k.X, 1<<k.Zoom - 1 - k.Y} }

func (k Key) getBounds() Bounds {
	side := float64(int(1) << k.Zoom)
	getLatitude := func(y int) float64 { return math.Atan(math.Sinh(math.Pi*(1-2*float64(y)/side))) * 180 / math.Pi }
	return Bounds{West: float64(k.X)/side*360 - 180, South: getLatitude(k.Y + 1), East: float64(k.X+1)/side*360 - 180, North: getLatitude(k.Y)}
}

// openDatabase opens the SQLite file at path with the parameters of an SQLite URI.
func openDatabase(path, parameters string) (*sql.DB, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return sql.Open("sqlite", (&url.URL{Scheme: "file", Path: absolutePath, RawQuery: parameters}).String())
}

// querier is a database or a transaction.
type querier interface {
	QueryRowContext(ctx context.Context, query string, arguments ...any) *sql.Row
}

// readTile returns nil if the tile is absent.
func readTile(ctx context.Context, database querier, key Key) (encoded []byte, err error) {
	err = database.QueryRowContext(ctx, "SELECT tile_data FROM tiles WHERE zoom_level = ? AND tile_column = ? AND tile_row = ?",
		key.Zoom, key.X, key.flipRow().Y).Scan(&encoded)
	if errors.Is(err, sql.ErrNoRows) {
		return nil, nil
	}
	return encoded, err
}

// ListFiles returns the paths of the maps in directory, which may be absent.
func ListFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), fileExtension) && !strings.HasPrefix(entry.Name(), ".") {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// getMapName returns the name of the file at path without its extension.
func getMapName(path string) string {
	return strings.TrimLeft(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), ".")
}

// RemoveMap deletes the map with name, which may have the file's extension, from directory.
func RemoveMap(directory, name string) error {
	paths, err := ListFiles(directory)
	if err != nil {
		return err
	}
	var names []string
	for _, path := range paths {
		if name == getMapName(path) || name == filepath.Base(path) {
			return os.Remove(path)
		}
		names = append(names, getMapName(path))
	}
	return fmt.Errorf("%s has no map %q, only %q", directory, name, names)
}
