package incident

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

// The values of Query.Status besides those of client.ResponseStatus, and of Query.Order and Query.Group.
const (
	StatusOpen       = "open"
	StatusEnded      = "ended"
	OrderProbability = "probability"
	GroupBatch       = "batch"
	verdictNone      = "none"
)

// ErrInvalidQuery is wrapped by the errors of ParseQuery.
var ErrInvalidQuery = errors.New("invalid query")

// Bounds is a rectangle of the mission's frame, without its right and top edges.
type Bounds struct{ Left, Bottom, Right, Top float64 }

func (b Bounds) contains(at *fold.Point) bool {
	return at != nil && at.X >= b.Left && at.X < b.Right && at.Y >= b.Bottom && at.Y < b.Top
}

// ParseBounds reads LEFT,BOTTOM,RIGHT,TOP in metres.
func ParseBounds(text string) (b Bounds, err error) {
	_, err = fmt.Sscanf(text+"\n", "%g,%g,%g,%g\n", &b.Left, &b.Bottom, &b.Right, &b.Top)
	if isValid := b.Left < b.Right && b.Bottom < b.Top && !math.IsInf((b.Right-b.Left)*(b.Top-b.Bottom), 0); err != nil || !isValid {
		return b, fmt.Errorf("%w: bounds is %q, expected LEFT,BOTTOM,RIGHT,TOP in metres", ErrInvalidQuery, text)
	}
	return b, nil
}

// Query selects incidents. Zero values select all that the owner may see, most recently changed first.
type Query struct {
	Reader                string // the callsign of a phone, or empty for the owner
	Kind, Status, Verdict string
	Batch                 string // a fold.Batch.ID
	MinProbability        float64
	Bounds                *Bounds
	IsUnlocated           bool
	MessageIDs            []string
	ChangedAfter          uint64 // a Progress.ChangeCount
	Order, Group          string
	Before                uint64 // a revision
	Offset, Limit         uint64
	// GetMarkerStatus, unless it is nil, returns the status by which Status selects a marker or a sector.
	GetMarkerStatus func(id string) client.ResponseStatus
	text            string // folded
	omitsSectors    bool   // a grid has hundreds, so a parsed query lists them only if it has their kind or a text
}

// ParseQuery reads the parameters of a listing. An empty value is the same as none.
func ParseQuery(values url.Values) (query Query, err error) {
	parseChoice := func(target *string, choices ...string) func(string) string {
		return func(value string) string {
			*target = value
			return getUnless(slices.Contains(choices, value), "one of "+strings.Join(choices, ", "))
		}
	}
	parseInteger := func(target *uint64, minimum uint64) func(string) string {
		return func(value string) string {
			parsed, err := strconv.ParseUint(value, 10, 53)
			*target = parsed
			return getUnless(err == nil && parsed >= minimum, fmt.Sprint("an integer of at least ", minimum))
		}
	}
	// Each parser returns what it expected, or "" for a valid value.
	parsers := map[string]func(value string) string{
		"kind":       parseChoice(&query.Kind, fold.KindMayday, fold.KindSurvivor, fold.KindMarker, fold.KindSector, fold.KindMessage),
		"status":     parseChoice(&query.Status, StatusOpen, "new", "acknowledged", "assigned", "closed", StatusEnded),
		"verdict":    parseChoice(&query.Verdict, verdictNone, string(client.VerdictPerson), string(client.VerdictNotPerson)),
		"order":      parseChoice(&query.Order, "change", OrderProbability),
		"group":      parseChoice(&query.Group, GroupBatch),
		"before":     parseInteger(&query.Before, 1),
		"offset":     parseInteger(&query.Offset, 0),
		"limit":      parseInteger(&query.Limit, 1),
		"q":          func(value string) string { query.text = foldText(value); return "" },
		"batch":      func(value string) string { query.Batch = value; return "" },
		"message_id": func(value string) string { query.MessageIDs = strings.Split(value, ","); return "" },
		"min_probability": func(value string) string {
			parsed, err := strconv.ParseFloat(value, 64)
			query.MinProbability = parsed
			return getUnless(err == nil && parsed >= 0 && parsed <= 1, "a number from 0 to 1")
		},
		"bounds": func(value string) string {
			parsed, err := ParseBounds(value)
			query.Bounds = &parsed
			return getUnless(err == nil, "LEFT,BOTTOM,RIGHT,TOP in metres")
		},
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if parsers[name] == nil {
			return query, fmt.Errorf("%w: unknown parameter %q, expected one of %s", ErrInvalidQuery, name, strings.Join(slices.Sorted(maps.Keys(parsers)), ", "))
		}
		if values.Get(name) == "" {
			continue
		}
		expected := parsers[name](values.Get(name))
		if expected != "" {
			return query, fmt.Errorf("%w: %s is %q, expected %s", ErrInvalidQuery, name, values.Get(name), expected)
		}
	}
	query.omitsSectors = query.Kind == "" && query.text == ""
	return query, nil
}

func getUnless(condition bool, text string) string {
	if condition {
		return ""
	}
	return text
}

func (q *Query) matchesStatus(e *entry) bool {
	switch q.Status {
	case "":
		return true
	case StatusOpen:
		return e.isOpen()
	case StatusEnded:
		return e.state != fold.StateActive
	}
	if q.GetMarkerStatus != nil && (e.kind == fold.KindMarker || e.kind == fold.KindSector) {
		return string(q.GetMarkerStatus(e.id)) == q.Status && e.state == fold.StateActive
	}
	return string(e.status) == q.Status && (e.state == fold.StateActive || e.status == client.ResponseClosed)
}

func (q *Query) matchesEntry(e *entry) bool {
	return e.changeNumber > q.ChangedAfter && e.kind != fold.KindReference && (e.kind != fold.KindSector || !q.omitsSectors) &&
		(q.Kind == "" || e.kind == q.Kind) && q.matchesStatus(e) &&
		(q.Before == 0 || e.revision < q.Before) && (!q.IsUnlocated || e.at == nil) &&
		(q.Verdict == "" || string(e.verdict) == q.Verdict || e.verdict == "" && q.Verdict == verdictNone) &&
		(q.MinProbability == 0 || e.kind != fold.KindSurvivor || e.getRank() >= q.MinProbability) &&
		(q.Batch == "" || e.batchID == q.Batch) && (q.Bounds == nil || q.Bounds.contains(e.at)) && strings.Contains(e.text, q.text)
}

// hasEntryFilter reports whether the query has a filter that an entryGroup does not answer.
func (q *Query) hasEntryFilter() bool {
	return q.MinProbability != 0 || q.Bounds != nil || q.IsUnlocated || q.text != ""
}

// matchesGroup reports whether an entry of group may match. Without hasEntryFilter, all of them do.
func (q *Query) matchesGroup(group entryGroup) bool {
	whole := Query{Kind: q.Kind, Status: q.Status, Verdict: q.Verdict, Batch: q.Batch}
	return whole.matchesEntry(&entry{kind: fold.KindSurvivor, state: group.state, status: group.status, verdict: group.verdict, batchID: group.batchID, changeNumber: 1})
}
