package console

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

// taskIndex holds tasks by the ID of their incident, the oldest first. A marker or a sector has tasks in place of actions.
type taskIndex map[string][]*fold.Task

// newTaskIndex takes the result of incident.Log.ListTasks.
func newTaskIndex(tasks []*fold.Task) taskIndex {
	index := taskIndex{}
	for _, task := range slices.Backward(tasks) {
		index[task.IncidentID] = append(index[task.IncidentID], task)
	}
	return index
}

// getMarkerStatus returns the status that the tasks give the marker or sector id.
func (t taskIndex) getMarkerStatus(id string) client.ResponseStatus {
	switch {
	case slices.ContainsFunc(t[id], (*fold.Task).IsOpen):
		return client.ResponseAssigned
	case t[id] != nil:
		return client.ResponseAcknowledged
	}
	return client.ResponseNew
}

// describeTasks returns one line for each task of the incident id.
func (t taskIndex) describeTasks(id string) string {
	var lines []string
	for _, task := range t[id] {
		lines = append(lines, formatAssignee(task.Assignee, task.AssigneeAddress)+": "+formatTaskState(task))
	}
	return strings.Join(lines, "\n")
}

// applyTasks returns a marker or a sector with the status, assignees and actions of its tasks, and any other record as it is.
func (t taskIndex) applyTasks(record *fold.Incident, formatName func(name, address string) string) *fold.Incident {
	if !record.IsMarker() {
		return record
	}
	var names []string
	record = new(*record)
	for _, task := range t[record.ID] {
		record.Actions = append(record.Actions, fold.Action{Status: client.ResponseAssigned, Text: task.Text, SentAt: task.Steps[0].SentAt})
		if name := formatName(task.Assignee, task.AssigneeAddress); task.IsOpen() && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	record.Status, record.Assignee = t.getMarkerStatus(record.ID), strings.Join(names, ", ")
	return record
}

// exportedIncident is one row of an export.
type exportedIncident struct {
	*fold.Incident
	tasks         string
	searchedShare any // nil unless it is a sector
}

// visitExported is incident.Log.VisitIncidents with the tasks applied to each incident and to the status of query.
func (c *Console) visitExported(ctx context.Context, query incident.Query, visit func(exportedIncident) error) error {
	tasks, _, err := c.config.Incidents.ListWork(ctx)
	index := newTaskIndex(tasks)
	query.GetMarkerStatus = index.getMarkerStatus
	return cmp.Or(err, c.config.Incidents.VisitIncidents(ctx, query, func(records []*fold.Incident) error {
		for _, record := range records {
			row := exportedIncident{Incident: index.applyTasks(record, func(name, _ string) string { return name }), tasks: index.describeTasks(record.ID)}
			if record.Kind == fold.KindSector {
				share := c.config.Incidents.MeasureSector(record)
				row.searchedShare = getIf(share.AreaM2 > 0, func() any { return math.Floor(100*share.SearchedM2/share.AreaM2) / 100 })
			}
			if err := visit(row); err != nil {
				return err
			}
		}
		return nil
	}))
}
