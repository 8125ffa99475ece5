package incident

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/coverage"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/sector"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// listSectors returns the sectors that are not deleted.
func (l *Log) listSectors(ctx context.Context) ([]*fold.Incident, error) {
	list, err := l.ListIncidents(ctx, Query{Kind: fold.KindSector, Status: StatusOpen})
	return list.Incidents, err
}

// ListWork returns all tasks and sectors. A released task has an old copy of its sector, so it is compared with the sector itself.
func (l *Log) ListWork(ctx context.Context) (tasks []*fold.Task, sectors []*fold.Incident, err error) {
	if tasks, err = l.ListTasks(ctx, nil); err == nil {
		sectors, err = l.listSectors(ctx)
	}
	markers := map[string]*client.Marker{}
	for _, record := range sectors {
		markers[record.ID] = record.GetMarker()
	}
	for _, task := range tasks {
		if marker := markers[task.IncidentID]; marker != nil {
			task.SetBasis(fold.NewMarkerBasis(marker))
		}
	}
	return tasks, sectors, err
}

// MeasureSector returns the area of a fold.KindSector, and how much of it scans have searched.
func (l *Log) MeasureSector(record *fold.Incident) coverage.Share {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.ground.shown.Measure(l.handheld.GetRoster().Origin, record.Marker.Outline, sector.MaxSideM)
}

// sendMarker sends to the command posts, and to everybody who has an earlier edit.
func (l *Log) sendMarker(ctx context.Context, marker client.Marker) error {
	content, err := client.NewContent(marker)
	if err == nil {
		request := l.addressGroups()
		request.ContentType, request.Body = content.ContentType, content.Data
		_, err = l.handheld.SendEvent(ctx, request, replica.Options{})
	}
	return err
}

// AddSectors sends those of sectors, from package sector, that the log lacks. It gives each a name that no other sector
// has. It returns the incident IDs of all, and the number of new ones. A repeat after a failure adds the rest.
func (l *Log) AddSectors(ctx context.Context, sectors []client.Marker, operator string) (ids []string, addedCount int, err error) {
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	return l.addSectors(ctx, sectors, operator)
}

// OmitSplitSectors returns sectors without those that have been split and still have a cell, and the names of those.
func (l *Log) OmitSplitSectors(ctx context.Context, sectors []client.Marker) (kept []client.Marker, splitNames []string, err error) {
	if err := l.applyPending(ctx); err != nil {
		return nil, nil, err
	}
	all, err := l.ListIncidents(ctx, Query{Kind: fold.KindSector})
	if err != nil {
		return nil, nil, err
	}
	var open []client.Marker
	deleted := map[string]client.Marker{}
	for _, record := range all.Incidents {
		if marker := *record.GetMarker(); marker.Deleted {
			deleted[marker.UID] = marker
		} else {
			open = append(open, marker)
		}
	}
	for index, marker := range adoptSectorUIDs(sectors, all.Incidents) {
		if parent, isDeleted := deleted[marker.UID]; isDeleted && slices.ContainsFunc(open, func(cell client.Marker) bool { return sector.IsCellOf(cell, parent) }) {
			splitNames = append(splitNames, parent.Name)
		} else {
			kept = append(kept, sectors[index])
		}
	}
	return kept, splitNames, nil
}

func adoptSectorUIDs(sectors []client.Marker, existing []*fold.Incident) []client.Marker {
	markers := make([]client.Marker, len(existing))
	for index, record := range existing {
		markers[index] = *record.GetMarker()
	}
	return sector.AdoptUIDs(sectors, markers)
}

func (l *Log) addSectors(ctx context.Context, sectors []client.Marker, operator string) (ids []string, addedCount int, err error) {
	if err := cmp.Or(validateOperator(operator), l.awaitSentTasks(ctx)); err != nil {
		return nil, 0, err
	}
	existing, err := l.listSectors(ctx)
	if err != nil {
		return nil, 0, err
	}
	hasID, hasName := map[string]bool{}, map[string]bool{"": true}
	for _, record := range existing {
		hasID[record.ID], hasName[strings.ToLower(record.Name)] = true, true
	}
	var added []client.Marker
	for _, marker := range adoptSectorUIDs(sectors, existing) {
		id := fold.MarkerPrefix + marker.UID
		if ids = append(ids, id); hasID[id] {
			continue
		}
		for index, name := 0, marker.Name; hasName[strings.ToLower(marker.Name)]; index++ {
			if marker.Name = sector.FormatLetters(index); name != "" {
				marker.Name = fmt.Sprintf("%s (%d)", name, index+2)
			}
		}
		hasID[id], hasName[strings.ToLower(marker.Name)], marker.Operator = true, true, operator
		added = append(added, marker)
	}
	if len(hasID) > client.MaxPageLimit && added != nil {
		return nil, 0, fmt.Errorf("%w: the mission would have %d sectors, and the limit is %d; delete some", sector.ErrInvalid, len(hasID), client.MaxPageLimit)
	}
	for index, marker := range added {
		if err := l.sendMarker(ctx, marker); err != nil {
			return nil, index, fmt.Errorf("added only %d of %d sectors: %w", index, len(added), err)
		}
	}
	return ids, len(added), l.applyPending(ctx)
}

// UpdateSectorDescriptions gives each existing sector the description of the first of sectors that has its UID and any
// description. It returns the names of those that it has changed.
func (l *Log) UpdateSectorDescriptions(ctx context.Context, sectors []client.Marker, operator string) (names []string, err error) {
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	existing, err := l.listSectors(ctx)
	if err != nil {
		return nil, err
	}
	descriptions := map[string]string{}
	for _, marker := range adoptSectorUIDs(sectors, existing) {
		descriptions[marker.UID] = cmp.Or(descriptions[marker.UID], marker.Remarks)
	}
	for _, record := range existing {
		marker := record.GetMarker()
		if description := descriptions[marker.UID]; description != "" && description != marker.Remarks {
			marker.Remarks, marker.Operator = description, operator
			if err := l.sendMarker(ctx, *marker); err != nil {
				return names, fmt.Errorf("update the description of sector %q: %w", marker.Name, err)
			}
			names = append(names, marker.Name)
		}
	}
	return names, l.applyPending(ctx)
}

// getUnassignedSector refuses a sector on which somebody is working.
func (l *Log) getUnassignedSector(ctx context.Context, id string) (*fold.Incident, error) {
	if err := l.awaitSentTasks(ctx); err != nil {
		return nil, err
	}
	record, err := l.getFoldedIncident(ctx, id)
	if err != nil {
		return nil, err
	}
	if record.Kind != fold.KindSector {
		return nil, fmt.Errorf("%w: %q is a %s, expected a sector", message.ErrInvalidRequest, id, record.Kind)
	}
	tasks := l.listMarkerTasks()
	if index := slices.IndexFunc(tasks, func(task *fold.Task) bool { return task.IncidentID == id && task.IsOpen() }); index >= 0 && record.IsOpen() {
		return nil, assignedError("it is assigned to " + tasks[index].Assignee + "; release that task first")
	}
	return record, nil
}

func (l *Log) deleteSector(ctx context.Context, record *fold.Incident, operator string) error {
	marker := record.GetMarker()
	if err := l.sendMarker(ctx, client.Marker{UID: marker.UID, CoTType: marker.CoTType, Deleted: true, Operator: operator}); err != nil {
		return err
	}
	return l.applyPending(ctx)
}

// DeleteSector does nothing for a sector that is already deleted.
func (l *Log) DeleteSector(ctx context.Context, id, operator string) error {
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	record, err := l.getUnassignedSector(ctx, id)
	if err = cmp.Or(err, validateOperator(operator)); err != nil || !record.IsOpen() {
		return err
	}
	return l.deleteSector(ctx, record, operator)
}

// SplitSector replaces a sector with the cells of sector.Split. It deletes the sector last, so no failure leaves ground without one.
func (l *Log) SplitSector(ctx context.Context, id string, cellM float64, operator string) (ids []string, addedCount int, err error) {
	l.tasks.sendMutex.Lock()
	defer l.tasks.sendMutex.Unlock()
	record, err := l.getUnassignedSector(ctx, id)
	if err == nil && !record.IsOpen() {
		err = fmt.Errorf("%w: it is deleted or already split", ErrChanged)
	}
	if err != nil {
		return nil, 0, err
	}
	cells, err := sector.Split(*record.GetMarker(), cellM)
	if err == nil {
		ids, addedCount, err = l.addSectors(ctx, cells, operator)
	}
	if err == nil {
		err = l.deleteSector(ctx, record, operator)
	}
	return ids, addedCount, err
}
