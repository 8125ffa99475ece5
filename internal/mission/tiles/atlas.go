package tiles

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// maxConnectionCount bounds the memory of one map, since each SQLite connection caches 2 MB of pages.
const maxConnectionCount = 2

var (
	// ErrUnknownMap is wrapped by the error for an ID that no map has.
	ErrUnknownMap = errors.New("unknown map")
	// ErrUnreadable is wrapped by the error for a tile that the disk does not return.
	ErrUnreadable = errors.New("the map file is damaged or unreadable")
)

// Atlas reads the maps of one directory. It is safe for concurrent use, and the zero value has no map.
type Atlas struct {
	// Maps is in the order of drawing, which has the most detailed map last.
	Maps []Description
	// Faults has one sentence for each file that is not among Maps.
	Faults    []string
	databases map[string]*sql.DB // by Description.ID
}

// OpenAtlas never fails, because a handheld without its map must still carry maydays. directory may be absent.
func OpenAtlas(directory string) *Atlas {
	atlas := &Atlas{databases: map[string]*sql.DB{}}
	paths, err := ListFiles(directory)
	if err != nil {
		atlas.Faults = append(atlas.Faults, fmt.Sprintf("The maps are not shown: %v", err))
	}
	for _, path := range paths {
		if err := atlas.openMap(path); err != nil {
			atlas.Faults = append(atlas.Faults, fmt.Sprintf(`The map %q is not shown, because its file is damaged or does not come from "swarmnet map add": %v`, getMapName(path), err))
		}
	}
	slices.SortStableFunc(atlas.Maps, func(a, b Description) int { return cmp.Compare(a.TilePixels<<a.MaxZoom, b.TilePixels<<b.MaxZoom) })
	return atlas
}

func (a *Atlas) openMap(path string) error {
	database, err := openDatabase(path, "mode=ro")
	if err != nil {
		return err
	}
	description, err := readDescription(database)
	if err != nil || a.databases[description.ID] != nil { // the same tiles under two names are drawn once
		return errors.Join(err, database.Close())
	}
	database.SetMaxOpenConns(maxConnectionCount)
	description.Name = getMapName(path)
	a.Maps, a.databases[description.ID] = append(a.Maps, description), database
	return nil
}

func readDescription(database *sql.DB) (description Description, err error) {
	var encoded []byte
	if err := database.QueryRow("SELECT value FROM metadata WHERE name = ?", descriptionKey).Scan(&encoded); err != nil {
		return description, err
	}
	if err := json.Unmarshal(encoded, &description); err != nil {
		return description, err
	}
	if description.MinZoom < 0 || description.MinZoom > description.MaxZoom || description.MaxZoom > MaxZoom || description.TilePixels < minTilePixels {
		err = fmt.Errorf("invalid description %s", encoded)
	}
	return description, err
}

// ReadTile returns a PNG, JPEG or WebP image, or nil if the map with id has no tile at key.
func (a *Atlas) ReadTile(ctx context.Context, id string, key Key) ([]byte, error) {
	database := a.databases[id]
	if database == nil {
		return nil, fmt.Errorf("%w %q", ErrUnknownMap, id)
	}
	if !key.isValid() {
		return nil, nil
	}
	encoded, err := readTile(ctx, database, key)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: tile %s: %w", ErrUnreadable, key, err)
	}
	return encoded, err
}

// Close closes the files.
func (a *Atlas) Close() (err error) {
	for _, database := range a.databases {
		err = errors.Join(err, database.Close())
	}
	return err
}
