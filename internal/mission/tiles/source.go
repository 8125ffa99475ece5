package tiles

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"golang.org/x/net/html"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// maxFileBytes lets a map fit on a FAT32 drive.
	maxFileBytes = 4_000_000_000
	// maxTileCount bounds the time of an import, also of a file whose rows share few images.
	maxTileCount        = 2_000_000
	maxTileBytes        = 4 << 20
	maxAttributionRunes = 300
	conversionHint      = "gdal_translate -of MBTILES INPUT map.mbtiles"
)

var errVector = errors.New("it has vector tiles, expected raster tiles in PNG, JPEG or WebP: render them, as with QGIS's \"Generate XYZ tiles (MBTiles)\"")

// source is an operator's MBTiles file.
type source struct {
	database *sql.DB
	metadata map[string]string
	// countsFromNorth holds for a file whose rows contradict the specification; see findRowDirection.
	countsFromNorth bool
}

// checkFile refuses what its size or its first bytes rule out.
func checkFile(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return errors.Unwrap(err) // the caller names the path
	case !info.Mode().IsRegular():
		return errors.New("it is no regular file, expected an MBTiles file")
	case info.Size() > maxFileBytes:
		return fmt.Errorf("it has %d bytes, expected at most %d: leave out the deepest zoom level, or split the area", info.Size(), int64(maxFileBytes))
	}
	file, err := os.Open(path)
	if err != nil {
		return errors.Unwrap(err)
	}
	header, err := io.ReadAll(io.LimitReader(file, 16))
	switch err = errors.Join(err, file.Close()); {
	case err != nil:
		return err
	case bytes.HasPrefix(header, []byte("PMTiles")):
		return errors.New("it is a PMTiles archive, expected MBTiles: convert it with pmtiles-convert, of the Python package pmtiles")
	case string(header) != "SQLite format 3\x00":
		return fmt.Errorf("it is no MBTiles file: convert a GeoTIFF or another georeferenced image with %q", conversionHint)
	}
	return nil
}

func openSource(ctx context.Context, path string, origin geo.Origin) (*source, error) {
	if err := checkFile(path); err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(path) // SQLite keeps the journal beside the link's target
	if err != nil {
		return nil, err
	}
	parameters := "mode=ro&_pragma=trusted_schema(0)"
	if !hasContent(path+"-wal") && !hasContent(path+"-journal") {
		parameters += "&immutable=1" // otherwise a file in WAL mode needs a writable directory
	}
	database, err := openDatabase(path, parameters)
	if err != nil {
		return nil, err
	}
	opened := &source{database: database, metadata: map[string]string{}}
	if err = opened.readMetadata(ctx); err == nil {
		err = cmp.Or(checkProjection(opened.metadata), opened.findRowDirection(ctx, origin))
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return opened, nil
}

func hasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() > 0
}

func wrapDamage(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("it is damaged or incomplete: %w", err)
}

// readMetadata accepts a file without the table "metadata", since the tiles themselves give everything but the attribution.
func (s *source) readMetadata(ctx context.Context) error {
	var hasTiles, hasMetadata bool
	err := s.database.QueryRowContext(ctx, "SELECT 'tiles' IN (SELECT lower(name) FROM sqlite_schema), 'metadata' IN (SELECT lower(name) FROM sqlite_schema)").Scan(&hasTiles, &hasMetadata)
	if err == nil && !hasTiles {
		return fmt.Errorf("it is an SQLite database without the table \"tiles\", expected MBTiles: convert a GeoPackage with %q", conversionHint)
	}
	if err != nil || !hasMetadata {
		return wrapDamage(err)
	}
	for _, name := range []string{"attribution", "format", "scheme", "bounds", "center", "crs", "srs", "projection", "profile"} {
		var value sql.NullString
		err := s.database.QueryRowContext(ctx, "SELECT substr(value, 1, 65536) FROM metadata WHERE lower(name) = ?", name).Scan(&value)
		if err != nil && !errors.Is(err, sql.ErrNoRows) {
			return wrapDamage(err)
		}
		s.metadata[name] = value.String
	}
	if format := strings.ToLower(s.metadata["format"]); format == "pbf" || format == "mvt" {
		return errVector
	}
	return nil
}

// getAttribution returns the text of the attribution, which MBTiles allows to be HTML.
func (s *source) getAttribution() string {
	var text strings.Builder
	for tokenizer := html.NewTokenizer(strings.NewReader(s.metadata["attribution"])); tokenizer.Next() != html.ErrorToken; {
		if token := tokenizer.Token(); token.Type == html.TextToken {
			text.WriteString(token.Data)
		} else if token.Data == "br" {
			text.WriteByte(' ')
		}
	}
	runes := []rune(strings.Join(strings.FieldsFunc(text.String(), func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }), " "))
	if len(runes) > maxAttributionRunes {
		return string(runes[:maxAttributionRunes]) + "…"
	}
	return string(runes)
}

// visitTiles calls visit with each tile that has a valid key and size.
func (s *source) visitTiles(ctx context.Context, visit func(Key, []byte) error) error {
	rows, err := s.database.QueryContext(ctx, "SELECT zoom_level, tile_column, tile_row, coalesce(length(tile_data), 0), substr(tile_data, 1, ?) FROM tiles", maxTileBytes)
	if err != nil {
		return wrapDamage(err)
	}
	defer func() { _ = rows.Close() }() // rows.Err reports a failure
	for count := 1; rows.Next(); count++ {
		var key Key
		var size int
		var encoded []byte
		switch err := rows.Scan(&key.Zoom, &key.X, &key.Y, &size, &encoded); {
		case err != nil:
			return wrapDamage(err)
		case count > maxTileCount:
			return fmt.Errorf("it has over %d tiles: leave out the deepest zoom level, or split the area", maxTileCount)
		case !key.isValid():
			return fmt.Errorf("its tile %s is outside the Web Mercator grid of the zoom levels 0 to %d", key, MaxZoom)
		case size > maxTileBytes:
			return fmt.Errorf("its tile %s has %d bytes, expected at most %d", key, size, maxTileBytes)
		}
		if !s.countsFromNorth {
			key = key.flipRow()
		}
		if err := visit(key, encoded); err != nil {
			return err
		}
	}
	return wrapDamage(rows.Err())
}
