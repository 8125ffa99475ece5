// Package sector builds the areas into which a command post divides a search: from corners, from a file, or as a grid.
// A sector is a client.Marker with an outline. The package performs no I/O.
package sector

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// MaxCount bounds the sectors of one file or grid.
	MaxCount = 500
	// MaxSideM bounds the width and the height of a sector, and thus the work of measuring its searched share.
	MaxSideM = 50_000

	uidPrefix    = "sector-"
	maxNameRunes = 80
	// minAreaM2 is one cell of the searched ground.
	minAreaM2 = 16
	// surveyLineCount is the number of parallels along which an area is sampled.
	surveyLineCount = 63
)

// ErrInvalid is wrapped by every error of this package.
var ErrInvalid = errors.New("invalid sector")

var errTooSmall = fmt.Errorf("%w: its outline needs at least 3 corners and %d m²", ErrInvalid, minAreaM2)

// polygon is an outline in a plane, without a repeated first corner.
type polygon []geo.Point

// projectOutline uses the plane at the first corner, so an outline may cross the antimeridian.
func projectOutline(outline client.Outline) (geo.Origin, polygon) {
	origin, corners := geo.Origin{Latitude: outline[0][1], Longitude: outline[0][0]}, make(polygon, len(outline))
	for index, corner := range outline {
		corners[index] = origin.Project(corner[1], corner[0])
	}
	return origin, corners
}

// roundDegrees keeps 0.1 m.
func roundDegrees(degrees float64) float64 { return math.Round(degrees*1e6) / 1e6 }

func (p polygon) unproject(origin geo.Origin) (outline client.Outline) {
	for _, corner := range p {
		latitude, longitude := origin.Unproject(corner)
		outline = append(outline, [2]float64{roundDegrees(longitude), roundDegrees(latitude)})
	}
	return outline
}

// survey returns a point inside p, and about its area. Both follow the even-odd rule, so p may be concave or cross itself.
func (p polygon) survey() (inside geo.Point, areaM2 float64) {
	low, high := geo.GetBounds(p)
	var best float64
	for index := range surveyLineCount {
		share := (float64(index) + 0.5) / surveyLineCount
		y := low.Y + share*(high.Y-low.Y)
		for span := range slices.Chunk(geo.AppendCrossings(nil, p, y), 2) {
			areaM2 += (span[1] - span[0]) * (high.Y - low.Y) / surveyLineCount
			if score := (span[1] - span[0]) * min(share, 1-share); score > best {
				best, inside = score, geo.Point{X: (span[0] + span[1]) / 2, Y: y}
			}
		}
	}
	return inside, areaM2
}

// simplify returns the corners that keep the outline within toleranceM, by the method of Douglas and Peucker.
// It gives up and returns nil once it has over client.MaxOutlineCorners.
func (p polygon) simplify(toleranceM float64) polygon {
	closed, keptIndexes := append(slices.Clip(p), p[0]), []int{0}
	for pending := [][2]int{{0, len(p)}}; len(pending) > 0; pending = pending[1:] {
		first, last := pending[0][0], pending[0][1]
		side, farthest, distance := closed[last].Sub(closed[first]), 0, toleranceM
		for index := first + 1; index < last; index++ {
			offset := closed[index].Sub(closed[first])
			share := min(1, max(0, (offset.X*side.X+offset.Y*side.Y)/max(side.X*side.X+side.Y*side.Y, 1e-9)))
			if candidate := offset.Distance(side.Scale(share)); candidate > distance {
				farthest, distance = index, candidate
			}
		}
		if farthest != 0 {
			keptIndexes, pending = append(keptIndexes, farthest), append(pending, [2]int{first, farthest}, [2]int{farthest, last})
		}
		if len(keptIndexes) > client.MaxOutlineCorners {
			return nil
		}
	}
	var kept polygon
	for _, index := range slices.Sorted(slices.Values(keptIndexes)) {
		kept = append(kept, p[index])
	}
	return kept
}

// New returns the sector with an outline of any length, which may repeat its first corner. If it has to drop corners,
// toleranceM is how far that moves the outline. Equal names and outlines get equal UIDs, so a repeated request adds nothing.
func New(name string, outline client.Outline) (marker client.Marker, toleranceM float64, err error) {
	for _, corner := range outline {
		if err := geo.ValidateCoordinate(corner[1], corner[0]); err != nil {
			return marker, 0, fmt.Errorf("%w: expected WGS 84 coordinates: %w", ErrInvalid, err)
		}
	}
	if outline = slices.Compact(slices.Clone(outline)); len(outline) > 1 && outline[0] == outline[len(outline)-1] {
		outline = outline[:len(outline)-1]
	}
	if len(outline) < 3 {
		return marker, 0, errTooSmall
	}
	origin, corners := projectOutline(outline)
	if low, high := geo.GetBounds(corners); max(high.X-low.X, high.Y-low.Y) > MaxSideM {
		return marker, 0, fmt.Errorf("%w: it measures %.0f x %.0f km, expected at most %d km on each side", ErrInvalid, (high.X-low.X)/1000, (high.Y-low.Y)/1000, MaxSideM/1000)
	}
	for whole := corners; len(corners) > client.MaxOutlineCorners || corners == nil; {
		toleranceM = max(1, 2*toleranceM)
		corners = whole.simplify(toleranceM)
	}
	inside, areaM2 := corners.survey()
	if areaM2 < minAreaM2 {
		return marker, 0, errTooSmall
	}
	center := polygon{inside}.unproject(origin)[0]
	marker = client.Marker{
		Name: fmt.Sprintf("%.*s", maxNameRunes, strings.Join(strings.Fields(name), " ")), Outline: corners.unproject(origin),
		Position: &client.Position{Latitude: center[1], Longitude: center[0]},
	}
	marker.UID = fmt.Sprintf("%s%.12x", uidPrefix, sha256.Sum256(fmt.Append(nil, marker.Name, marker.Outline)))
	return marker, toleranceM, nil
}

// getContentKey is equal for sectors with one name and one outline, whichever its direction and its first corner.
func getContentKey(marker client.Marker) string {
	compareCorners := func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) }
	if len(marker.Outline) == 0 {
		return marker.UID
	}
	var outline client.Outline
	for _, corner := range marker.Outline {
		outline = append(outline, [2]float64{roundDegrees(corner[0]), roundDegrees(corner[1])})
	}
	first := slices.Index(outline, slices.MinFunc(outline, compareCorners))
	if outline = slices.Concat(outline[first:], outline[:first]); compareCorners(outline[len(outline)-1], outline[1%len(outline)]) < 0 {
		slices.Reverse(outline[1:])
	}
	return fmt.Sprint(strings.ToLower(marker.Name), outline)
}

// AdoptUIDs returns sectors, in which each that has the name and the outline of one of existing, or of an earlier one, has the UID of that.
func AdoptUIDs(sectors, existing []client.Marker) (adopted []client.Marker) {
	uids := map[string]string{}
	for _, marker := range slices.Concat(existing, sectors) {
		key := getContentKey(marker)
		marker.UID = cmp.Or(uids[key], marker.UID)
		uids[key], adopted = marker.UID, append(adopted, marker)
	}
	return adopted[len(existing):]
}
