package tiles

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// webMercator matches the names of the only projection of MBTiles: its codes, WKT and PROJ strings, and the profiles of gdal2tiles and TMS.
var webMercator = regexp.MustCompile(`(?i)(\b|EPSG_?)(3857|3785|900913|102100|102113|41001)\b|(pseudo|web|spherical)[ _-]?mercator|\+a=6378137 +\+b=6378137|^(global[_-])?mercator$|^GoogleMapsCompatible$`)

// centerMarginDegrees is how far the center of a region may be from the tiles of its highest zoom level, which may cover only a village.
const centerMarginDegrees = 1

// checkProjection refuses a file that declares another projection, whose tiles would be drawn kilometers from their ground.
func checkProjection(metadata map[string]string) error {
	for _, name := range []string{"crs", "srs", "projection", "profile"} {
		if value := strings.TrimSpace(metadata[name]); value != "" && !webMercator.MatchString(value) {
			return fmt.Errorf("its %s is %.60q, expected Web Mercator (EPSG:3857): export it in that projection", name, value)
		}
	}
	return nil
}

// findRowDirection sets countsFromNorth. Some tools write rows from the north with or without the key "scheme", which MBTiles does
// not define, and others copy scheme=xyz from TileJSON into a conforming file. So the key decides only if the stated position does not.
// A stated position can have the wrong sign, so it never moves a map from the mission's origin to the other hemisphere.
func (s *source) findRowDirection(ctx context.Context, origin geo.Origin) error {
	s.countsFromNorth = strings.EqualFold(s.metadata["scheme"], "xyz")
	var zoom, firstRow, lastRow int
	err := s.database.QueryRowContext(ctx, "SELECT zoom_level, min(tile_row), max(tile_row) FROM tiles WHERE zoom_level = (SELECT max(zoom_level) FROM tiles) GROUP BY 1").Scan(&zoom, &firstRow, &lastRow)
	if errors.Is(err, sql.ErrNoRows) || err == nil && (!Key{zoom, 0, firstRow}.isValid() || !Key{zoom, 0, lastRow}.isValid()) {
		return nil // visitTiles names the fault
	}
	if err != nil {
		return wrapDamage(err)
	}
	// These are the latitudes if the rows count from the north. Otherwise they are mirrored at the equator.
	northTile, southTile := Key{zoom, 0, firstRow}.getBounds(), Key{zoom, 0, lastRow}.getBounds()
	var longitude, south, north float64
	var fitsFromNorth, fitsFromSouth bool
	if _, err := fmt.Sscanf(strings.ReplaceAll(s.metadata["bounds"], " ", ""), "%f,%f,%f,%f", &longitude, &south, &longitude, &north); err == nil && south < north {
		// A file may have a margin of one row around its bounds.
		marginDegrees := northTile.North - northTile.South
		fitsBounds := func(lowest, highest float64) bool {
			return lowest >= south-marginDegrees && highest <= north+marginDegrees
		}
		fitsFromNorth, fitsFromSouth = fitsBounds(southTile.North, northTile.South), fitsBounds(-northTile.South, -southTile.North)
	} else if _, err := fmt.Sscanf(strings.ReplaceAll(s.metadata["center"], " ", ""), "%f,%f", &longitude, &north); err == nil {
		fitsFromNorth, fitsFromSouth = north >= southTile.South && north <= northTile.North, -north >= southTile.South && -north <= northTile.North
		fitsFromSouth = fitsFromSouth || !s.countsFromNorth && -north >= southTile.South-centerMarginDegrees && -north <= northTile.North+centerMarginDegrees
	}
	isNear := func(latitude float64) bool {
		return latitude >= southTile.South-centerMarginDegrees && latitude <= northTile.North+centerMarginDegrees
	}
	isDeclaredNear, isMirroredNear := isNear(-origin.Latitude), isNear(origin.Latitude)
	if s.countsFromNorth {
		isDeclaredNear, isMirroredNear = isMirroredNear, isDeclaredNear
	}
	if fitsFromNorth != fitsFromSouth && (isMirroredNear || !isDeclaredNear) {
		s.countsFromNorth = fitsFromNorth
	}
	return nil
}
