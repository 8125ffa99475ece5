package console

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
)

const maxLoggedSubjectRunes = 200

// reportEntry is one line of the shift's log.
type reportEntry struct {
	at                    time.Time
	author, subject, text string
}

// loggedStep is a step of a task that waits for its arrival time.
type loggedStep struct {
	fold.TaskStep
	subject, assignee string
}

// addEntry takes an event that was sent or has arrived during the shift, so that no wrong clock hides it.
func (r *shiftReport) addEntry(entry fold.HistoryEntry, text string) {
	if runes := []rune(entry.Subject); len(runes) > maxLoggedSubjectRunes {
		entry.Subject = string(runes[:maxLoggedSubjectRunes]) + "…"
	}
	if entry.SentAt.Before(r.start) {
		if !entry.ReceivedAt.After(r.start) {
			return
		}
		text += " (arrived " + r.formatTime(entry.ReceivedAt) + ")"
	}
	r.entries = append(r.entries, reportEntry{entry.SentAt, formatAuthor(fold.FormatName(entry.Callsign, entry.Handheld), entry.Operator), entry.Subject, text})
}

// addMarkerSteps gives each step the title that the marker had at the assignment.
func (r *shiftReport) addMarkerSteps(task *fold.Task) {
	assignment := slices.DeleteFunc(r.log.ListTaskSteps(task.ID), func(step fold.TaskStep) bool { return step.State != fold.TaskAssigned })
	title := fold.FoldMarkerTask(assignment).Title
	for _, step := range task.Steps {
		r.steps = append(r.steps, loggedStep{step, title, formatAssignee(task.Assignee, task.AssigneeAddress)})
	}
}

func (r *shiftReport) addHistory(entries []fold.HistoryEntry) {
	for _, entry := range entries {
		action := entry.Action
		if action == nil {
			r.addEntry(entry, entry.Change)
			continue
		}
		assignee := formatAssignee(action.Assignee, action.AssigneeAddress)
		parts := slices.DeleteFunc([]string{string(action.Status), strings.ReplaceAll(string(action.Verdict), "_", " "), assignee, action.Text}, func(part string) bool { return part == "" })
		r.addEntry(entry, strings.Join(parts, " · "))
		for _, id := range entry.TaskIDs {
			for _, step := range r.log.ListTaskSteps(id) {
				r.steps = append(r.steps, loggedStep{step, entry.Subject, assignee})
			}
		}
	}
}

func (r *shiftReport) addSteps(ctx context.Context) error {
	steps := make([]fold.TaskStep, len(r.steps))
	for index, step := range r.steps {
		steps[index] = step.TaskStep
	}
	arrivals, err := r.log.ListArrivals(ctx, steps)
	for _, step := range r.steps {
		entry := fold.HistoryEntry{Sender: step.Sender, Operator: step.Operator, SentAt: step.SentAt, ReceivedAt: arrivals[step.MessageID], Subject: step.subject}
		r.addEntry(entry, strings.TrimSuffix(step.assignee+": "+strings.ReplaceAll(string(step.State), "_", " ")+". "+step.Text, ". "))
	}
	return err
}

// addLog follows addTasks. It leaves out the findings that were never likely, confirmed or assigned.
func (r *shiftReport) addLog(ctx context.Context) error {
	entries, err := r.log.ListMarkerHistory(ctx)
	r.addHistory(entries)
	for _, kind := range []string{fold.KindMayday, fold.KindMessage, fold.KindSurvivor} {
		if err != nil {
			return err
		}
		err = r.log.VisitIncidents(ctx, incident.Query{Kind: kind}, func(records []*fold.Incident) error {
			entries, err := r.log.ListHistory(ctx, slices.DeleteFunc(records, func(record *fold.Incident) bool { return kind == fold.KindSurvivor && !record.WasNoteworthy() }))
			r.addHistory(entries)
			return err
		})
	}
	if err == nil {
		err = r.addSteps(ctx)
	}
	table := reportTable{Title: "Log since " + r.formatTime(r.start), Headings: []string{"Time", "By", "Subject", "Event"}}
	slices.SortStableFunc(r.entries, func(a, b reportEntry) int { return a.at.Compare(b.at) })
	for _, entry := range r.entries {
		table.Rows = append(table.Rows, []string{r.formatTime(entry.at), entry.author, entry.subject, entry.text})
	}
	r.Tables = append(r.Tables, table)
	return err
}
