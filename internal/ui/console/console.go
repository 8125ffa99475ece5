// Package console serves the command post's live map, charts, advice and incident log. It shows only
// what has reached the command post by radio: drone telemetry and the messages in its inbox.
package console

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// PagePath is the URL path of the console.
const PagePath = "/console/"

const maxRequestBytes = 64 << 10

var errBadRequest = errors.New("invalid request")

//go:embed web
var embedded embed.FS

// Loop is the part of host.Loop that the console uses.
type Loop interface {
	Call(ctx context.Context, function func()) error
}

// Handheld is the part of service.Handheld that the console uses.
type Handheld interface {
	GetContact() roster.Contact
	GetRoster() *roster.Roster
}

// Attachments is the part of service.AttachmentStore that the console uses.
type Attachments interface {
	GetAttachment(ctx context.Context, reference string, part int, wait time.Duration) ([]byte, error)
}

// Telemetry is the part of telemetry.Collector that the console uses.
type Telemetry interface {
	Watch()
	GetPicture() telemetry.Picture
}

// Server is the part of api.Server that the console uses.
type Server interface {
	HandlePage(prefix string, files fs.FS)
	HandleAPI(pattern string, handler http.Handler)
}

// Config holds the dependencies of a Console. Handheld, Attachments, Telemetry and Incidents are those of one command post.
type Config struct {
	Loop        Loop
	Telemetry   Telemetry
	Handheld    Handheld
	Attachments Attachments
	Incidents   *incident.Log
	Controls    Controls // nil outside the testbed
}

// Console serves the page and its API.
type Console struct{ config Config }

// Register adds the console's page and API to server, and gives the drones' reports of positions to the incident log.
func Register(server Server, config Config) {
	c := &Console{config}
	config.Incidents.SetPositionSource(c.listPositions)
	files, _ := fs.Sub(embedded, "web") // fails only for an invalid path
	server.HandlePage(PagePath, files)
	for pattern, serve := range map[string]operation{
		"GET /v1/console/map":               newJSONOperation(c.getMap),
		"GET /v1/console/clusters":          newJSONOperation(c.listClusters),
		"GET /v1/console/coverage":          newJSONOperation(c.getCoverage),
		"GET /v1/console/incidents":         newJSONOperation(c.listIncidents),
		"GET /v1/console/incidents.geojson": c.newExport("application/geo+json", c.writeIncidentFeatures),
		"GET /v1/console/incidents.csv":     c.newExport("text/csv; charset=utf-8", c.writeIncidentRows),
		"GET /v1/console/search.geojson":    c.newExport("application/geo+json", c.writeSearchFeatures),
		"GET /v1/console/incident":          newJSONOperation(c.getIncident),
		"POST /v1/console/responses":        newJSONOperation(c.respondToIncident),
		"POST /v1/console/batch-closures":   newJSONOperation(c.closeBatch),
		"GET /v1/console/tasks":             newJSONOperation(c.listTasks),
		"POST /v1/console/tasks":            newJSONOperation(c.assignTask),
		"POST /v1/console/tasks/{id}":       newJSONOperation(c.answerTask),
		"POST /v1/console/sectors":          newJSONOperation(c.addSector),
		"DELETE /v1/console/sectors":        c.deleteSector,
		"POST /v1/console/sector-files":     newJSONOperation(c.importSectors),
		"POST /v1/console/sector-grids":     newJSONOperation(c.splitSector),
		"GET /v1/console/report.html":       c.serveReport,
		"POST /v1/console/catch-up":         c.serveCatchUp,
		"GET /v1/console/thumbnail":         c.serveThumbnail,
		"GET /v1/console/picture":           c.servePicture,
	} {
		server.HandleAPI(pattern, c.newHandler(serve))
	}
	if config.Controls != nil {
		server.HandleAPI("POST /v1/console/testbed", c.newHandler(c.serveControl))
	}
}

// readRequest decodes the JSON body.
func readRequest[T any](request *http.Request) (decoded T, err error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, maxRequestBytes))
	if err == nil {
		err = httpserver.DecodeJSON(body, &decoded)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", errBadRequest, err)
	}
	return decoded, err
}

// getPicture only copies on the event loop.
func (c *Console) getPicture(ctx context.Context, isWatched bool) (telemetry.Picture, error) {
	var picture telemetry.Picture
	err := c.config.Loop.Call(ctx, func() {
		if isWatched {
			c.config.Telemetry.Watch()
		}
		picture = c.config.Telemetry.GetPicture()
	})
	if err != nil {
		return telemetry.Picture{}, fmt.Errorf("the command post is stopping: %w", err)
	}
	return picture, nil
}

func (c *Console) listPositions(ctx context.Context) (reports []service.PositionReport, err error) {
	picture, err := c.getPicture(ctx, false)
	roster := c.config.Handheld.GetRoster()
	for _, handheld := range picture.Handhelds {
		if handheld.Position != (geo.Point{}) {
			position := fold.UnprojectPoint(roster.Origin, handheld.Position)
			reports = append(reports, service.PositionReport{Contact: roster.GetContact(handheld.ID), Position: position, Age: handheld.PositionAge})
		}
	}
	return reports, err
}

func (c *Console) getMap(request *http.Request) (*mapView, error) {
	picture, err := c.getPicture(request.Context(), true)
	if err != nil {
		return nil, err
	}
	view, progress := buildMapView(picture, c.config.Handheld.GetRoster()), c.config.Incidents.GetProgress()
	view.Time, view.HandheldID, view.HasTestbed, view.IncidentRevision = time.Now(), c.config.Handheld.GetContact().ID, c.config.Controls != nil, progress.ChangeCount
	for _, fault := range progress.Faults {
		view.Findings = slices.Insert(view.Findings, 0, finding{Kind: "fault", Text: fault})
	}
	view.Overview, err = c.config.Incidents.GetOverview(request.Context())
	return view, err
}
