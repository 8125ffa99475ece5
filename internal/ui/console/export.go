package console

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf16"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// exportColumns are the CSV columns and the GeoJSON properties. A nil value is an empty cell or null.
var exportColumns = []struct {
	name     string
	getValue func(exportedIncident) any
}{
	{"id", func(i exportedIncident) any { return i.ID }},
	{"kind", func(i exportedIncident) any { return i.Kind }},
	{"state", func(i exportedIncident) any { return i.State }},
	{"latitude", func(i exportedIncident) any {
		return getIf(i.Position != nil, func() any { return i.Position.Latitude })
	}},
	{"longitude", func(i exportedIncident) any {
		return getIf(i.Position != nil, func() any { return i.Position.Longitude })
	}},
	{"position_source", func(i exportedIncident) any { return i.PositionSource }},
	{"sender", func(i exportedIncident) any { return i.SenderID.String() }},
	{"callsign", func(i exportedIncident) any { return i.Callsign }},
	{"team", func(i exportedIncident) any { return i.Team }},
	{"name", func(i exportedIncident) any { return i.Name }},
	{"text", func(i exportedIncident) any { return i.Text }},
	{"detection_count", func(i exportedIncident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return float64(i.DetectionCount) })
	}},
	{"confidence", func(i exportedIncident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return i.Confidence })
	}},
	{"warnings", func(i exportedIncident) any { return strings.Join(i.Warnings, "; ") }},
	{"job_id", func(i exportedIncident) any { return i.JobID }},
	{"sent_at", func(i exportedIncident) any { return formatTime(i.SentAt) }},
	{"received_at", func(i exportedIncident) any { return formatTime(i.ReceivedAt) }},
	{"ended_at", func(i exportedIncident) any { return formatTime(cmp.Or(i.EndSentAt, i.EndedAt)) }},
	{"status", func(i exportedIncident) any { return string(i.Status) }},
	{"assignee", func(i exportedIncident) any { return i.Assignee }},
	{"answers", func(i exportedIncident) any { return joinAnswers(i.Actions) }},
	{"acknowledged_at", func(i exportedIncident) any { return formatTime(findActionTime(i.Incident, "")) }},
	{"assigned_at", func(i exportedIncident) any { return formatTime(findActionTime(i.Incident, client.ResponseAssigned)) }},
	{"closed_at", func(i exportedIncident) any {
		return getIf(i.Status == client.ResponseClosed, func() any { return formatTime(findActionTime(i.Incident, client.ResponseClosed)) })
	}},
	{"uncertainty_m", func(i exportedIncident) any {
		return getIf(i.Position != nil && i.Position.UncertaintyM > 0, func() any { return i.Position.UncertaintyM })
	}},
	{"position_at", func(i exportedIncident) any { return formatTime(getPositionTime(i.Incident)) }},
	{"sighting_count", func(i exportedIncident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return float64(len(i.Sightings)) })
	}},
	{"probability", func(i exportedIncident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return i.Probability })
	}},
	{"verdict", func(i exportedIncident) any { return string(i.Verdict) }},
	{"handheld", func(i exportedIncident) any { return i.Handheld }},
	{"sender_latitude", func(i exportedIncident) any {
		return getIf(i.SenderPosition != nil, func() any { return i.SenderPosition.Latitude })
	}},
	{"sender_longitude", func(i exportedIncident) any {
		return getIf(i.SenderPosition != nil, func() any { return i.SenderPosition.Longitude })
	}},
	{"fields", func(i exportedIncident) any {
		return getIf(i.Marker != nil && i.Marker.Fields != nil, func() any { return formatJSON(i.Marker.Fields) })
	}},
	{"patients", func(i exportedIncident) any {
		return getIf(i.Marker != nil && i.Marker.Patients != nil, func() any { return formatJSON(i.Marker.Patients) })
	}},
	{"tasks", func(i exportedIncident) any { return i.tasks }},
	{"searched_share", func(i exportedIncident) any { return i.searchedShare }},
}

// getPositionTime returns the sending time of the mayday that gives record its position, or else fold.Incident.PositionAt.
func getPositionTime(record *fold.Incident) time.Time {
	for _, mayday := range slices.Backward(record.Maydays) {
		if mayday.Position != nil && record.Position != nil && *mayday.Position == *record.Position && mayday.ReceivedAt.Equal(record.PositionAt) {
			return mayday.SentAt
		}
	}
	return record.PositionAt
}

// findActionTime returns the time of the first action with status, or of any status if that is empty. Of the
// closures it takes the last, because a later action has undone each earlier one.
func findActionTime(record *fold.Incident, status client.ResponseStatus) (found time.Time) {
	for _, taken := range record.Actions {
		if (status == "" || taken.Status == status) && (found.IsZero() || status == client.ResponseClosed) {
			found = taken.SentAt
		}
	}
	return found
}

func formatTime(value time.Time) any {
	return getIf(!value.IsZero(), func() any { return value.Format(time.RFC3339) })
}

func formatJSON(value any) string {
	encoded, _ := json.Marshal(value) // strings always encode
	return string(encoded)
}

func joinAnswers(actions []fold.Action) string {
	var answers []string
	for _, taken := range actions {
		if taken.Text != "" {
			answers = append(answers, taken.Text)
		}
	}
	return strings.Join(answers, "\n")
}

func getIf(condition bool, getValue func() any) any {
	if !condition {
		return nil
	}
	return getValue()
}

// newExport returns an operation that streams a file. A failure breaks the connection, so that no client takes
// a part for the whole.
func (c *Console) newExport(contentType string, write func(context.Context, io.Writer, incident.Query) error) operation {
	return func(writer http.ResponseWriter, request *http.Request) error {
		query, err := incident.ParseQuery(request.URL.Query())
		if err != nil {
			return err
		}
		writer.Header().Set("Content-Type", contentType)
		writer.Header().Set("Content-Disposition", `attachment; filename="`+path.Base(request.URL.Path)+`"`)
		buffered := bufio.NewWriterSize(writer, 64<<10)
		if write(request.Context(), buffered, query) != nil || buffered.Flush() != nil {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
}

// maxCellLength is below the 32,767 UTF-16 units beyond which Excel breaks a cell into further rows.
const maxCellLength = 32_000

// lineBreakReplacer keeps a carriage return as a line break, since csv.Writer drops it.
var lineBreakReplacer = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// formatCell replaces the middle of a text that exceeds maxCellLength with a note.
func formatCell(value any) string {
	text, isText := value.(string)
	if !isText {
		return batch.FormatCell(value)
	}
	letters := []rune(lineBreakReplacer.Replace(text))
	cell := batch.FormatCell(string(letters))
	for keptCount := min(len(letters), maxCellLength) / 2; len(utf16.Encode([]rune(cell)))+strings.Count(cell, "\n") > maxCellLength; {
		keptCount = keptCount * 9 / 10
		cell = batch.FormatCell(string(letters[:keptCount]) + " [… the GeoJSON export has the whole text …] " + string(letters[len(letters)-keptCount:]))
	}
	return cell
}

// writeIncidentRows writes RFC 4180 CSV with a byte order mark, without which Excel does not read UTF-8.
func (c *Console) writeIncidentRows(ctx context.Context, writer io.Writer, query incident.Query) error {
	_, markErr := io.WriteString(writer, "\ufeff")
	table, row := csv.NewWriter(writer), make([]string, len(exportColumns))
	table.UseCRLF = true
	for index, column := range exportColumns {
		row[index] = column.name
	}
	_ = table.Write(row) // table.Error reports it
	err := c.visitExported(ctx, query, func(record exportedIncident) error {
		for index, column := range exportColumns {
			row[index] = formatCell(column.getValue(record))
		}
		return table.Write(row)
	})
	table.Flush()
	return errors.Join(markErr, err, table.Error())
}
