package tiles

import (
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"image"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	schema = `CREATE TABLE metadata (name TEXT PRIMARY KEY, value TEXT);
		CREATE TABLE tiles (zoom_level INTEGER, tile_column INTEGER, tile_row INTEGER, tile_data BLOB, UNIQUE (zoom_level, tile_column, tile_row))`
	// overviewBatchCount is the number of overview tiles that are drawn between two writes.
	overviewBatchCount = 64
	// maxTopTileCount bounds the tiles of the lowest zoom level, and thus those that a page requests when it is zoomed out.
	maxTopTileCount = 4
)

// importer writes one map.
type importer struct {
	ctx         context.Context
	transaction *sql.Tx
	description Description
	levels      [MaxZoom + 1][]Key
	digest      hash.Hash
	sizeBytes   int64
	format      string // of the first tile, as MBTiles names it
}

// ImportFile adds the MBTiles file at sourcePath to directory, in place of any map with the same name. It decodes every
// tile, and draws the zoom levels that the file lacks above its deepest one. After an error, directory has the same maps.
// The mission's origin decides the direction of the rows if the file contradicts itself.
func ImportFile(ctx context.Context, directory, sourcePath string, origin geo.Origin) (Description, error) {
	description, err := importFile(ctx, directory, sourcePath, origin)
	if err != nil {
		return Description{}, fmt.Errorf("cannot add the map %s: %w", sourcePath, cmp.Or(context.Cause(ctx), err))
	}
	return description, nil
}

func importFile(ctx context.Context, directory, sourcePath string, origin geo.Origin) (_ Description, err error) {
	input, err := openSource(ctx, sourcePath, origin)
	if err != nil {
		return Description{}, err
	}
	defer func() { err = errors.Join(err, input.database.Close()) }()
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return Description{}, err
	}
	i := &importer{ctx: ctx, digest: sha256.New(), description: Description{Name: cmp.Or(getMapName(sourcePath), "map"), Attribution: input.getAttribution()}}
	pending, err := renameio.NewPendingFile(filepath.Join(directory, i.description.Name+fileExtension), renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o644))
	if err != nil {
		return Description{}, err
	}
	defer func() { err = errors.Join(err, pending.Cleanup()) }()
	// The file needs no journal and no sync of its own, because it gets its name only when it is complete and synced.
	output, err := openDatabase(pending.Name(), "_pragma=journal_mode(off)&_pragma=synchronous(off)")
	if err == nil {
		err = errors.Join(i.writeMap(output, input), output.Close())
	}
	if err != nil {
		return Description{}, err
	}
	return i.description, pending.CloseAtomicallyReplace()
}

func (i *importer) writeMap(output *sql.DB, input *source) (err error) {
	if i.transaction, err = output.BeginTx(context.WithoutCancel(i.ctx), nil); err != nil {
		return err
	}
	if _, err = i.transaction.ExecContext(i.ctx, schema); err == nil {
		err = i.copyTiles(input)
	}
	if err == nil {
		err = i.addOverviews()
	}
	if err == nil {
		err = i.writeMetadata()
	}
	return cmp.Or(err, i.transaction.Commit()) // SQLite cannot roll back without a journal, and a failed file is deleted
}

// copyTiles decodes the tiles on all cores while it writes them.
func (i *importer) copyTiles(input *source) error {
	decoders, ctx := errgroup.WithContext(i.ctx)
	decoders.SetLimit(runtime.GOMAXPROCS(0))
	d := &i.description
	err := input.visitTiles(ctx, func(key Key, encoded []byte) (err error) {
		if d.TileCount == 0 {
			var first image.Image
			if first, err = decodeTile(key, encoded); err != nil {
				return err
			}
			d.TilePixels, d.MinZoom, d.Bounds = first.Bounds().Dx(), key.Zoom, key.getBounds()
			i.format = strings.NewReplacer("image/", "", "jpeg", "jpg").Replace(http.DetectContentType(encoded))
		}
		decoders.Go(func() error {
			_, err := decodeTile(key, encoded)
			return err
		})
		bounds := key.getBounds()
		d.Bounds = Bounds{min(d.Bounds.West, bounds.West), min(d.Bounds.South, bounds.South), max(d.Bounds.East, bounds.East), max(d.Bounds.North, bounds.North)}
		return i.writeTile(key, encoded)
	})
	if err = cmp.Or(decoders.Wait(), err); err == nil && d.TileCount == 0 {
		err = errors.New("it has no tile")
	}
	return err
}

// writeTile keeps the first of several tiles with one key.
func (i *importer) writeTile(key Key, encoded []byte) error {
	if i.sizeBytes += int64(len(encoded)); i.sizeBytes > maxFileBytes {
		return fmt.Errorf("its tiles have over %d bytes: leave out the deepest zoom level, or split the area", int64(maxFileBytes))
	}
	result, err := i.transaction.Exec("INSERT OR IGNORE INTO tiles VALUES (?, ?, ?, ?)", key.Zoom, key.X, key.flipRow().Y, encoded)
	if err != nil {
		return fmt.Errorf("write the copy: %w", err)
	}
	if count, err := result.RowsAffected(); count == 0 {
		return err
	}
	d := &i.description
	d.TileCount, d.MinZoom, d.MaxZoom = d.TileCount+1, min(d.MinZoom, key.Zoom), max(d.MaxZoom, key.Zoom)
	i.levels[key.Zoom] = append(i.levels[key.Zoom], key)
	_, err = fmt.Fprintf(i.digest, "%s %d %s", key, len(encoded), encoded)
	return err
}

// addOverviews gives every tile a parent, up to a level of maxTopTileCount tiles. Zooming out then never hides a part of the map.
func (i *importer) addOverviews() error {
	for zoom := i.description.MaxZoom; zoom > i.description.MinZoom || len(i.levels[zoom]) > maxTopTileCount; zoom-- {
		missing := map[Key]bool{}
		for _, key := range i.levels[zoom] {
			missing[Key{zoom - 1, key.X / 2, key.Y / 2}] = true
		}
		for _, key := range i.levels[zoom-1] {
			delete(missing, key)
		}
		parents := slices.SortedFunc(maps.Keys(missing), func(a, b Key) int { return cmp.Or(a.X-b.X, a.Y-b.Y) })
		for batch := range slices.Chunk(parents, overviewBatchCount) {
			if err := i.addOverviewBatch(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *importer) addOverviewBatch(parents []Key) (err error) {
	var painters errgroup.Group
	painters.SetLimit(runtime.GOMAXPROCS(0))
	overviews := make([][]byte, len(parents))
	for index, parent := range parents {
		var children [4][]byte
		for childIndex, key := range listChildren(parent) {
			if children[childIndex], err = readTile(i.ctx, i.transaction, key); err != nil {
				return errors.Join(err, painters.Wait())
			}
		}
		// The levels above parent still have only the file's own tiles.
		ancestor := encodedTile{Key: parent}
		for ancestor.encoded == nil && ancestor.Zoom > i.description.MinZoom {
			ancestor.Key = Key{ancestor.Zoom - 1, ancestor.X / 2, ancestor.Y / 2}
			if ancestor.encoded, err = readTile(i.ctx, i.transaction, ancestor.Key); err != nil {
				return errors.Join(err, painters.Wait())
			}
		}
		painters.Go(func() (err error) {
			overviews[index], err = drawOverview(parent, children, ancestor, i.description.TilePixels)
			return err
		})
	}
	err = painters.Wait()
	for index := 0; err == nil && index < len(parents); index++ {
		err = i.writeTile(parents[index], overviews[index])
	}
	return err
}

// writeMetadata also writes the rows of the specification, so that other programs can open the copy.
func (i *importer) writeMetadata() error {
	d := &i.description
	d.ID = hex.EncodeToString(i.digest.Sum(nil)[:12])
	encoded, err := json.Marshal(d)
	if err != nil {
		return err
	}
	_, err = i.transaction.Exec("INSERT INTO metadata VALUES (?, ?), ('name', ?), ('format', ?), ('attribution', ?), ('minzoom', ?), ('maxzoom', ?), ('bounds', ?)",
		descriptionKey, string(encoded), d.Name, i.format, d.Attribution, strconv.Itoa(d.MinZoom), strconv.Itoa(d.MaxZoom),
		fmt.Sprintf("%f,%f,%f,%f", d.Bounds.West, d.Bounds.South, d.Bounds.East, d.Bounds.North))
	return err
}
