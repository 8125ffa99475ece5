package console

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/mission/sector"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const (
	maxClusterCount   = 5000
	attachmentTimeout = 10 * time.Second
)

// problemKinds maps each error to its response. Any other error makes the console unavailable.
var problemKinds = []struct {
	err    error
	status int
	code   string
}{
	{errBadRequest, http.StatusBadRequest, "invalid_request"},
	{incident.ErrInvalidQuery, http.StatusBadRequest, "invalid_request"},
	{message.ErrInvalidRequest, http.StatusBadRequest, "invalid_request"},
	{sector.ErrInvalid, http.StatusBadRequest, "invalid_request"},
	{service.ErrNotFound, http.StatusNotFound, "not_found"},
	{incident.ErrChanged, http.StatusConflict, "incident_changed"},
	{roster.ErrUnknownRecipient, http.StatusUnprocessableEntity, "unknown_recipient"},
	{message.ErrRecipientRevoked, http.StatusUnprocessableEntity, "unknown_recipient"},
	{message.ErrKeyConflict, http.StatusUnprocessableEntity, "idempotency_key_conflict"},
	{store.ErrFull, http.StatusInsufficientStorage, "store_full"},
}

// newIncidentPaths work before the incident log has loaded. The map sounds the siren, and names the fault that keeps the other incidents from it.
var newIncidentPaths = []string{"/v1/console/map", "/v1/console/incident", "/v1/console/responses"}

// An operation writes its response, or else returns an error.
type operation func(http.ResponseWriter, *http.Request) error

// newHandler refreshes the incident log before serve, and writes an error as a problem.
func (c *Console) newHandler(serve operation) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := c.config.Incidents.Refresh(request.Context())
		if err == nil || errors.Is(err, incident.ErrHasOnlyNewIncidents) && slices.Contains(newIncidentPaths, request.URL.Path) {
			err = serve(writer, request)
		}
		for _, kind := range problemKinds {
			if errors.Is(err, kind.err) {
				httpserver.WriteProblem(writer, kind.status, kind.code, err.Error())
				return
			}
		}
		if err != nil {
			httpserver.WriteProblem(writer, http.StatusServiceUnavailable, "unavailable", err.Error())
		}
	})
}

// newJSONOperation returns an operation whose response is the result of compute.
func newJSONOperation[T any](compute func(*http.Request) (T, error)) operation {
	return func(writer http.ResponseWriter, request *http.Request) error {
		result, err := compute(request)
		if err == nil {
			httpserver.WriteJSON(writer, http.StatusOK, result)
		}
		return err
	}
}

func (c *Console) listIncidents(request *http.Request) (incident.List, error) {
	query, err := incident.ParseQuery(request.URL.Query())
	if err != nil {
		return incident.List{}, err
	}
	return c.config.Incidents.ListIncidents(request.Context(), query)
}

func (c *Console) getIncident(request *http.Request) (*fold.Incident, error) {
	return c.config.Incidents.GetIncident(request.Context(), "", request.URL.Query().Get("id"))
}

func (c *Console) respondToIncident(request *http.Request) (*fold.Incident, error) {
	posted, err := readRequest[incident.ResponseRequest](request)
	if err != nil {
		return nil, err
	}
	return c.config.Incidents.Respond(request.Context(), posted, request.Header.Get("Idempotency-Key"))
}

func (c *Console) closeBatch(request *http.Request) (map[string]int, error) {
	closure, err := readRequest[incident.BatchClosure](request)
	if err != nil {
		return nil, err
	}
	closedCount, err := c.config.Incidents.CloseBatch(request.Context(), closure)
	return map[string]int{"closed_count": closedCount}, err
}

func (c *Console) serveCatchUp(writer http.ResponseWriter, request *http.Request) error {
	err := c.config.Incidents.RequestCatchUp(request.Context())
	if err == nil {
		writer.WriteHeader(http.StatusAccepted)
	}
	return err
}

func (c *Console) listClusters(request *http.Request) (map[string]any, error) {
	values := request.URL.Query()
	cellSideM, err := strconv.ParseUint(values.Get("cell_m"), 10, 32)
	if err != nil || cellSideM == 0 {
		return nil, fmt.Errorf("%w: cell_m is %q, expected a positive integer", errBadRequest, values.Get("cell_m"))
	}
	values.Del("cell_m")
	query, err := incident.ParseQuery(values)
	if err != nil {
		return nil, err
	}
	query.Limit = maxClusterCount
	clusters, _, err := c.config.Incidents.ListClusters(request.Context(), query, float64(cellSideM))
	return map[string]any{"cell_m": cellSideM, "clusters": append([]incident.Cluster{}, clusters...)}, err
}

func (c *Console) getCoverage(request *http.Request) (any, error) {
	bounds, err := incident.ParseBounds(request.URL.Query().Get("bounds"))
	if err != nil {
		return nil, err
	}
	return c.config.Incidents.DrawCoverage(bounds, incident.PageSidePixels), nil
}

func (c *Console) serveThumbnail(writer http.ResponseWriter, request *http.Request) error {
	record, err := c.config.Incidents.GetIncident(request.Context(), "", request.URL.Query().Get("incident"))
	if err != nil {
		return err
	}
	attachment, pictureID := record.GetThumbnail()
	return c.writePicture(writer, request, attachment, pictureID)
}

func (c *Console) servePicture(writer http.ResponseWriter, request *http.Request) error {
	return c.writePicture(writer, request, "", request.URL.Query().Get("id"))
}

func (c *Console) writePicture(writer http.ResponseWriter, request *http.Request, attachment, pictureID string) (err error) {
	var picture []byte
	if attachment != "" {
		picture, err = c.config.Attachments.GetAttachment(request.Context(), attachment, 0, attachmentTimeout)
	} else {
		picture, err = c.config.Incidents.ReadPicture(request.Context(), "", pictureID)
	}
	if err == nil {
		httpserver.WriteBody(writer, http.StatusOK, "image/jpeg", picture)
	}
	return err
}
