package console

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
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
	getValue func(*fold.Incident) any
}{
	{"id", func(i *fold.Incident) any { return i.ID }},
	{"kind", func(i *fold.Incident) any { return i.Kind }},
	{"state", func(i *fold.Incident) any { return i.State }},
	{"latitude", func(i *fold.Incident) any {
		return getIf(i.Position != nil, func() any { return i.Position.Latitude })
	}},
	{"longitude", func(i *fold.Incident) any {
		return getIf(i.Position != nil, func() any { return i.Position.Longitude })
	}},
	{"position_source", func(i *fold.Incident) any { return i.PositionSource }},
	{"sender", func(i *fold.Incident) any { return i.SenderID.String() }},
	{"callsign", func(i *fold.Incident) any { return i.Callsign }},
	{"team", func(i *fold.Incident) any { return i.Team }},
	{"name", func(i *fold.Incident) any { return i.Name }},
	{"text", func(i *fold.Incident) any { return i.Text }},
	{"detection_count", func(i *fold.Incident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return float64(i.DetectionCount) })
	}},
	{"confidence", func(i *fold.Incident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return i.Confidence })
	}},
	{"warnings", func(i *fold.Incident) any { return strings.Join(i.Warnings, "; ") }},
	{"job_id", func(i *fold.Incident) any { return i.JobID }},
	{"sent_at", func(i *fold.Incident) any { return formatTime(i.SentAt) }},
	{"received_at", func(i *fold.Incident) any { return formatTime(i.ReceivedAt) }},
	{"ended_at", func(i *fold.Incident) any { return formatTime(i.EndedAt) }},
	{"status", func(i *fold.Incident) any { return string(i.Status) }},
	{"assignee", func(i *fold.Incident) any { return i.Assignee }},
	{"answers", func(i *fold.Incident) any { return joinAnswers(i.Actions) }},
	{"acknowledged_at", func(i *fold.Incident) any { return formatTime(findActionTime(i, "")) }},
	{"assigned_at", func(i *fold.Incident) any { return formatTime(findActionTime(i, client.ResponseAssigned)) }},
	{"closed_at", func(i *fold.Incident) any {
		return getIf(i.Status == client.ResponseClosed, func() any { return formatTime(findActionTime(i, client.ResponseClosed)) })
	}},
	{"uncertainty_m", func(i *fold.Incident) any {
		return getIf(i.Position != nil && i.Position.UncertaintyM > 0, func() any { return i.Position.UncertaintyM })
	}},
	{"position_at", func(i *fold.Incident) any { return formatTime(i.PositionAt) }},
	{"sighting_count", func(i *fold.Incident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return float64(len(i.Sightings)) })
	}},
	{"probability", func(i *fold.Incident) any {
		return getIf(i.Kind == fold.KindSurvivor, func() any { return i.Probability })
	}},
	{"verdict", func(i *fold.Incident) any { return string(i.Verdict) }},
	{"handheld", func(i *fold.Incident) any { return i.Handheld }},
	{"sender_latitude", func(i *fold.Incident) any {
		return getIf(i.SenderPosition != nil, func() any { return i.SenderPosition.Latitude })
	}},
	{"sender_longitude", func(i *fold.Incident) any {
		return getIf(i.SenderPosition != nil, func() any { return i.SenderPosition.Longitude })
	}},
	{"fields", func(i *fold.Incident) any {
		return getIf(i.Marker != nil && i.Marker.Fields != nil, func() any { return formatJSON(i.Marker.Fields) })
	}},
	{"patients", func(i *fold.Incident) any {
		return getIf(i.Marker != nil && i.Marker.Patients != nil, func() any { return formatJSON(i.Marker.Patients) })
	}},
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
	err := c.config.Incidents.VisitIncidents(ctx, query, func(records []*fold.Incident) error {
		for _, record := range records {
			for index, column := range exportColumns {
				row[index] = formatCell(column.getValue(record))
			}
			_ = table.Write(row)
		}
		return table.Error()
	})
	table.Flush()
	return errors.Join(markErr, err, table.Error())
}
