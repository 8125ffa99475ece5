package event

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/client"
)

// KindMove gives the position of a marker's edit to the readers of its earlier edits, who may not read its text.
// It is a status event of the marker's topic with the Clock of that edit. Its NoticeDigest holds a Move.
const KindMove Kind = "move"

// ContentTypeMove is that of the message of a KindMove. Its body is a client.Marker with only a UID.
const ContentTypeMove = client.ContentTypeInternalPrefix + "move"

// Move is the part of a marker that has no private text.
type Move struct {
	Position *client.Position `json:"position,omitempty"`
	Outline  client.Outline   `json:"outline,omitempty"`
	// IsEditOversized says that the edit is for all hands and exceeds their message, so a recipient should fetch it.
	IsEditOversized bool `json:"oversized,omitempty"`
}

// GetMove returns the content of a KindMove, or the position and the outline of a marker's edit.
func (r *Record) GetMove() (move Move) {
	if r.Kind == KindMove {
		_ = json.Unmarshal([]byte(r.NoticeDigest), &move) // the fold validates the fields
	} else {
		_ = json.Unmarshal(r.GetShownBody(), &move) // the header of a deletion has no body
	}
	return move
}

// coordinateToleranceDegrees is about 1 cm. A TAK device gets seven decimals, and returns those in its edits and repetitions.
const coordinateToleranceDegrees = 1e-7

func isSameCoordinate(first, second [2]float64) bool {
	return max(math.Abs(first[0]-second[0]), math.Abs(first[1]-second[1])) <= coordinateToleranceDegrees
}

// HasSameGeometry compares the outlines, or else the positions. It ignores what TAK does not return: a sector's position,
// and an uncertainty that only one of the two has.
func (m Move) HasSameGeometry(other Move) bool {
	if len(m.Outline)+len(other.Outline) > 0 {
		return slices.EqualFunc(m.Outline, other.Outline, isSameCoordinate)
	}
	first, second := m.Position, other.Position
	if first == nil || second == nil {
		return first == second
	}
	isSameUncertainty := first.UncertaintyM == second.UncertaintyM || first.UncertaintyM == 0 || second.UncertaintyM == 0
	return isSameUncertainty && isSameCoordinate([2]float64{first.Longitude, first.Latitude}, [2]float64{second.Longitude, second.Latitude})
}

// SplitMoves takes events of a marker's topic in ascending order. It returns the edits, and the latest KindMove that has a position or nil.
func SplitMoves(records []*Record) (edits []*Record, move *Record) {
	for _, record := range records {
		if record.Kind == KindMarker {
			edits = append(edits, record)
		} else if record.Kind == KindMove && record.GetMove().Position != nil {
			move = record
		}
	}
	return edits, move
}

// GetMovedBody returns the body of edit with the position and the outline of move, which may be nil, if that is later.
func GetMovedBody(edit, move *Record) []byte {
	var marker client.Marker
	if move == nil || move.Clock <= edit.Clock || edit.Has(End) || json.Unmarshal(edit.GetShownBody(), &marker) != nil {
		return edit.GetShownBody()
	}
	geometry := move.GetMove()
	marker.Position, marker.Outline = geometry.Position, geometry.Outline
	body, _ := json.Marshal(marker) // every number was decoded from JSON
	return body
}
