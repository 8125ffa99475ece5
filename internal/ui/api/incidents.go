package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync"

	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

func (s *Server) createIncidentLogs() {
	s.incidentLogs = map[*service.Handheld]*incident.Log{}
	for _, handheld := range s.config.Service.GetHandhelds() {
		s.incidentLogs[handheld] = incident.New(incident.AdaptHandheld(handheld), s.config.Logger.With("handheld", handheld.GetContact().ID))
	}
}

func (s *Server) startIncidentLogs(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, log := range s.incidentLogs {
		tasks.Go(func() { log.Run(ctx) })
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

// GetIncidentLog returns the log of one of the service's handhelds. It runs during Serve.
func (s *Server) GetIncidentLog(handheld *service.Handheld) *incident.Log {
	return s.incidentLogs[handheld]
}

// withIncidentLog adapts an operation that needs the current incident log of the request's handheld.
func (s *Server) withIncidentLog(operation func(*exchange, *incident.Log) error) func(*exchange) error {
	return func(e *exchange) error {
		log := s.GetIncidentLog(e.user.Handheld)
		err := log.Refresh(e.request.Context())
		if err != nil {
			return err
		}
		return operation(e, log)
	}
}

func listIncidents(e *exchange, log *incident.Log) error {
	limit := e.parseLimit()
	query, err := incident.ParseQuery(e.unparsed)
	if e.err != nil || err != nil {
		return cmp.Or(e.err, err)
	}
	query.Reader, query.Limit = e.user.Phone, uint64(limit)
	list, err := log.ListIncidents(e.request.Context(), query)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, list)
}

// getAlerts also serves a log that has only the maydays since its start. The alerts' faults then say so.
func (s *Server) getAlerts(e *exchange) error {
	after, log := e.parseInteger("after", 0, 0, math.MaxUint64), s.GetIncidentLog(e.user.Handheld)
	if err := e.checkParameters(); err != nil {
		return err
	}
	if err := log.Refresh(e.request.Context()); err != nil && !errors.Is(err, incident.ErrHasOnlyNewIncidents) {
		return err
	}
	alerts, err := log.GetAlerts(e.request.Context(), e.user.GetContact(), after)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, alerts)
}

func cancelPhoneMayday(e *exchange, log *incident.Log) error {
	err := log.CancelPhoneMayday(e.request.Context(), e.getPhoneCallsign())
	if err == nil {
		e.writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func getIncidentPicture(e *exchange, log *incident.Log) error {
	picture, err := log.ReadPicture(e.request.Context(), e.user.Phone, e.parseString("id"))
	err = cmp.Or(e.checkParameters(), err)
	if err == nil {
		httpserver.WriteBody(e.writer, http.StatusOK, "image/jpeg", picture)
	}
	return err
}
