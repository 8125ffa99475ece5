package console

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/sector"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const (
	defaultShiftHours = 12
	reportTimeLayout  = "2006-01-02 15:04"
)

//go:embed report.html
var reportSource string

var reportTemplate = template.Must(template.New("report").Parse(reportSource))

// reportTable is one section of the shift report.
type reportTable struct {
	Title    string
	Headings []string
	Rows     [][]string
}

// shiftReport is what the next shift needs: the present state, and what has happened since start.
type shiftReport struct {
	log      *incident.Log
	location *time.Location
	start    time.Time
	tasks    taskIndex
	entries  []reportEntry
	steps    []loggedStep

	Title   string
	Summary []string
	Tables  []reportTable
}

func formatAuthor(callsign, operator string) string {
	if operator == "" {
		return callsign
	}
	return operator + " at " + callsign
}

func formatAssignee(name, address string) string {
	if strings.HasPrefix(address, client.AddressTeamPrefix) {
		return incident.FormatTeam(name)
	}
	return name
}

func formatTaskState(task *fold.Task) string {
	state := strings.ReplaceAll(string(task.State), "_", " ")
	if task.State == fold.TaskAssigned {
		state = "not accepted"
	}
	if task.IsOutdated {
		state += " before the latest change"
	}
	if !task.IsOpen() {
		state += ", released"
	}
	return state
}

func formatReportPosition(position *client.Position, source string) string {
	if position == nil {
		return "unknown"
	}
	text := fmt.Sprintf("%.5f, %.5f", position.Latitude, position.Longitude)
	if position.UncertaintyM > 0 {
		text += fmt.Sprintf(" ±%.0f m", math.Ceil(position.UncertaintyM))
	}
	if source != "" && source != client.PositionSourceGround {
		text += " (source: " + strings.ReplaceAll(source, "_", " ") + ")"
	}
	return text
}

func (r *shiftReport) formatTime(at time.Time) string {
	return at.In(r.location).Format(reportTimeLayout)
}

func (r *shiftReport) addTasks(ctx context.Context) error {
	tasks, sectors, err := r.log.ListWork(ctx)
	open := reportTable{Title: "Tasks", Headings: []string{"Assignee", "Task", "State", "Since", "Instruction"}}
	r.tasks = newTaskIndex(tasks)
	for _, task := range tasks {
		assignee := formatAssignee(task.Assignee, task.AssigneeAddress)
		if task.IsOpen() {
			open.Rows = append(open.Rows, []string{assignee, task.Title, formatTaskState(task), r.formatTime(task.Steps[len(task.Steps)-1].SentAt), task.Text})
		}
		if task.Marker != nil { // addHistory has the others
			r.addMarkerSteps(task)
		}
	}
	deleted, deletedErr := r.log.ListIncidents(ctx, incident.Query{Kind: fold.KindSector, Status: incident.StatusEnded})
	parents := slices.DeleteFunc(deleted.Incidents, func(record *fold.Incident) bool { return r.tasks[record.ID] == nil })
	table := reportTable{Title: "Sectors", Headings: []string{"Sector", "Area", "Searched by scans", "Tasks", "Position"}}
	for _, record := range sectors {
		area, searched := "unknown", "unknown"
		if share := r.log.MeasureSector(record); share.AreaM2 > 0 {
			area = fmt.Sprintf("%.1f ha", share.AreaM2/1e4)
			searched = fmt.Sprintf("%.0f%%, and %.0f%% seen well", math.Floor(100*share.SearchedM2/share.AreaM2), math.Floor(100*(share.SearchedM2-share.WeakM2)/share.AreaM2))
		}
		table.Rows = append(table.Rows, []string{record.Name, area, searched, r.describeSectorTasks(record, parents), formatReportPosition(record.Position, "")})
	}
	for _, rows := range [][][]string{open.Rows, table.Rows} {
		slices.SortStableFunc(rows, func(a, b []string) int { return cmp.Or(len(a[0])-len(b[0]), cmp.Compare(a[0], b[0])) })
	}
	r.Tables = append(r.Tables, open, table)
	return cmp.Or(err, deletedErr)
}

// describeSectorTasks includes those of each of the deleted sectors parents of which record is a cell.
func (r *shiftReport) describeSectorTasks(record *fold.Incident, parents []*fold.Incident) string {
	text := r.tasks.describeTasks(record.ID)
	for _, parent := range parents {
		if sector.IsCellOf(*record.GetMarker(), *parent.GetMarker()) {
			text = strings.TrimSpace(fmt.Sprintf("%s\nBefore the split of %s:\n%s", text, parent.Name, r.tasks.describeTasks(parent.ID)))
		}
	}
	return cmp.Or(text, "never assigned")
}

func (r *shiftReport) formatIncidentRow(record *fold.Incident) []string {
	record = r.tasks.applyTasks(record, formatAssignee)
	subject, status := record.PrependTitle(record.Text), string(record.Status)
	if record.IsMarker() {
		subject, status = strings.TrimSpace(record.Name+"\n"+record.Text), r.tasks.describeTasks(record.ID)
	}
	position := formatReportPosition(record.Position, record.PositionSource)
	if record.SenderPosition != nil {
		position += "\nsender now at " + formatReportPosition(record.SenderPosition, "")
	}
	return []string{subject, position, status, formatAssignee(record.Assignee, record.AssigneeAddress), r.formatTime(record.SentAt)}
}

// addIncidents leaves out the findings that nobody has confirmed, assigned or found likely, of which a survey has thousands.
func (r *shiftReport) addIncidents(ctx context.Context) error {
	for _, section := range []struct {
		title   string
		queries []incident.Query
	}{
		{"Open maydays and urgent messages", []incident.Query{{Kind: fold.KindMayday}, {Kind: fold.KindMessage}}},
		{"Open findings that are confirmed, assigned or likely", []incident.Query{{Kind: fold.KindSurvivor, MinProbability: fold.AlarmProbability, Order: incident.OrderProbability}}},
		{"Hazards and markers", []incident.Query{{Kind: fold.KindMarker}}},
	} {
		table := reportTable{Title: section.title, Headings: []string{"Subject", "Position", "Status", "Assignee", "Reported"}}
		for _, query := range section.queries {
			query.Status = incident.StatusOpen
			err := r.log.VisitIncidents(ctx, query, func(records []*fold.Incident) error {
				for _, record := range records {
					table.Rows = append(table.Rows, r.formatIncidentRow(record))
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		r.Tables = append(r.Tables, table)
	}
	return nil
}

// newShiftReport reads the parameters hours and utc_offset_minutes.
func (c *Console) newShiftReport(request *http.Request) (*shiftReport, error) {
	values := request.URL.Query()
	hours, hoursErr := strconv.ParseUint(cmp.Or(values.Get("hours"), strconv.Itoa(defaultShiftHours)), 10, 16)
	offset, offsetErr := strconv.ParseInt(cmp.Or(values.Get("utc_offset_minutes"), "0"), 10, 11)
	if err := cmp.Or(hoursErr, offsetErr); err != nil {
		return nil, fmt.Errorf("%w: hours and utc_offset_minutes must be integers: %w", errBadRequest, err)
	}
	now := time.Now().In(time.FixedZone("", int(offset)*60))
	report := &shiftReport{log: c.config.Incidents, location: now.Location(), start: now.Add(-time.Duration(hours) * time.Hour)}
	report.Title = fmt.Sprintf("Shift report of %s, %s", c.config.Handheld.GetContact().Callsign, now.Format(reportTimeLayout+" UTC-07:00"))
	return report, nil
}

func (c *Console) serveReport(writer http.ResponseWriter, request *http.Request) error {
	report, err := c.newShiftReport(request)
	if err != nil {
		return err
	}
	overview, err := report.log.GetOverview(request.Context())
	if err = cmp.Or(err, report.addTasks(request.Context()), report.addIncidents(request.Context()), report.addLog(request.Context())); err != nil {
		return err
	}
	ground := report.log.DrawCoverage(incident.Bounds{Right: 1, Top: 1}, 1)
	report.Summary = append([]string{
		"This is what has reached this command post. Each time is by its author's clock. Searched ground can still hide a person.",
		fmt.Sprintf("Open findings: %d. Without a verdict: %d. The console's CSV export has those that this report leaves out.", overview.OpenSurvivorCount, overview.UnreviewedCount),
		fmt.Sprintf("Searched by scans: %.1f ha, of which %.1f ha were seen poorly. Gaps: %.1f ha.", ground.SearchedM2/1e4, ground.WeakM2/1e4, ground.GapM2/1e4),
	}, report.log.GetProgress().Faults...)
	var page bytes.Buffer
	if err = reportTemplate.Execute(&page, report); err == nil {
		writer.Header().Set("Content-Disposition", `attachment; filename="shift-report.html"`)
		httpserver.WriteBody(writer, http.StatusOK, "text/html; charset=utf-8", page.Bytes())
	}
	return err
}
