package console

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/sector"
)

// sectorChange is the response to a request that adds sectors.
type sectorChange struct {
	IDs        []string `json:"ids"`
	AddedCount int      `json:"added_count"`
	Notes      []string `json:"notes,omitempty"`
}

// listTasks leaves out the copies of the markers, since the console has the markers themselves.
func (c *Console) listTasks(request *http.Request) (map[string]any, error) {
	tasks, sectors, err := c.config.Incidents.ListWork(request.Context())
	if err != nil {
		return nil, err
	}
	inherited := findInheritedTasks(tasks, sectors)
	for _, task := range tasks {
		if task.Marker != nil {
			task.Marker = &client.Marker{UID: task.Marker.UID, Deleted: task.Marker.Deleted, Position: task.Marker.Position}
		}
	}
	shares := map[string]any{}
	for _, record := range sectors {
		shares[record.ID] = c.config.Incidents.MeasureSector(record)
	}
	return map[string]any{"tasks": tasks, "shares": shares, "inherited": inherited}, nil
}

// findInheritedTasks returns, by the ID of each of sectors that is a cell, the IDs of the tasks that were done before its split.
func findInheritedTasks(tasks []*fold.Task, sectors []*fold.Incident) map[string][]string {
	inherited, markers := map[string][]string{}, map[string]*client.Marker{}
	for _, record := range sectors {
		markers[record.ID] = record.GetMarker()
	}
	for _, task := range tasks {
		if task.Marker == nil || task.State != fold.TaskDone || task.IsOutdated || markers[task.IncidentID] != nil {
			continue
		}
		for id, marker := range markers {
			if sector.IsCellOf(*marker, *task.Marker) {
				inherited[id] = append(inherited[id], task.ID)
			}
		}
	}
	return inherited
}

func (c *Console) assignTask(request *http.Request) (*fold.Task, error) {
	posted, err := readRequest[incident.TaskRequest](request)
	if err != nil {
		return nil, err
	}
	posted.IdempotencyKey = request.Header.Get("Idempotency-Key")
	return c.config.Incidents.AssignTask(request.Context(), posted)
}

func (c *Console) answerTask(request *http.Request) (*fold.Task, error) {
	posted, err := readRequest[incident.TaskAnswer](request)
	if err != nil {
		return nil, err
	}
	posted.IdempotencyKey = request.Header.Get("Idempotency-Key")
	return c.config.Incidents.AnswerTask(request.Context(), nil, request.PathValue("id"), posted)
}

func (c *Console) addSector(request *http.Request) (change sectorChange, err error) {
	posted, err := readRequest[struct {
		Name, Operator string
		Outline        client.Outline
	}](request)
	if err != nil {
		return change, err
	}
	marker, toleranceM, err := sector.New(posted.Name, posted.Outline)
	if toleranceM > 0 {
		change.Notes = []string{fmt.Sprintf("The outline had over %d corners, and has moved by up to %v m.", client.MaxOutlineCorners, toleranceM)}
	}
	if err == nil {
		change.IDs, change.AddedCount, err = c.config.Incidents.AddSectors(request.Context(), []client.Marker{marker}, posted.Operator)
	}
	return change, err
}

func (c *Console) importSectors(request *http.Request) (change sectorChange, err error) {
	file, err := io.ReadAll(io.LimitReader(request.Body, sector.MaxFileBytes+1))
	if err == nil && len(file) > sector.MaxFileBytes {
		err = fmt.Errorf("the file has over %d MiB", sector.MaxFileBytes>>20)
	}
	if err != nil {
		return change, fmt.Errorf("%w: %w", errBadRequest, err)
	}
	var sectors []client.Marker
	operator := request.URL.Query().Get("operator")
	var splitNames []string
	if sectors, change.Notes, err = sector.ParseFile(file); err == nil {
		sectors, splitNames, err = c.config.Incidents.OmitSplitSectors(request.Context(), sectors)
	}
	for _, name := range splitNames {
		change.Notes = append(change.Notes, fmt.Sprintf("Left out %q: it is split into cells.", name))
	}
	if err == nil {
		change.IDs, change.AddedCount, err = c.config.Incidents.AddSectors(request.Context(), sectors, operator)
	}
	if err != nil {
		return change, err
	}
	if change.IDs == nil {
		change.IDs = []string{}
	}
	names, err := c.config.Incidents.UpdateSectorDescriptions(request.Context(), sectors, operator)
	for _, name := range names {
		change.Notes = append(change.Notes, fmt.Sprintf("%s has a new description.", name))
	}
	if err != nil {
		return change, err
	}
	_, records, err := c.config.Incidents.ListWork(request.Context())
	for _, record := range records {
		if index := slices.Index(change.IDs, record.ID); index >= 0 && sectors[index].Name != "" && !strings.EqualFold(sectors[index].Name, record.Name) {
			change.Notes = append(change.Notes, fmt.Sprintf("The sector %q of the file is named %q.", sectors[index].Name, record.Name))
		}
	}
	return change, err
}

func (c *Console) splitSector(request *http.Request) (change sectorChange, err error) {
	posted, err := readRequest[struct {
		Sector, Operator string
		CellM            float64 `json:"cell_m"`
	}](request)
	if err == nil {
		change.IDs, change.AddedCount, err = c.config.Incidents.SplitSector(request.Context(), posted.Sector, posted.CellM, posted.Operator)
	}
	return change, err
}

func (c *Console) deleteSector(writer http.ResponseWriter, request *http.Request) error {
	err := c.config.Incidents.DeleteSector(request.Context(), request.URL.Query().Get("id"), request.URL.Query().Get("operator"))
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
