package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

func (s *Server) openAtlas() (closeAtlas func()) {
	s.atlas = tiles.OpenAtlas(s.config.MapDirectory)
	for _, fault := range s.atlas.Faults {
		s.config.Logger.Error("cannot open a map", "error", fault)
	}
	return func() { _ = s.atlas.Close() } // nothing was written
}

func (s *Server) listMaps(e *exchange) error {
	origin := s.config.Service.GetRoster().Origin
	return e.writeJSON(http.StatusOK, map[string]any{
		"origin": client.Position{Latitude: origin.Latitude, Longitude: origin.Longitude},
		"maps":   append([]tiles.Description{}, s.atlas.Maps...), "faults": append([]string{}, s.atlas.Faults...),
	})
}

// getTile answers 204 for an absent tile, which is usual at the edge of a map.
func (s *Server) getTile(e *exchange) error {
	var key tiles.Key
	for name, target := range map[string]*int{"z": &key.Zoom, "x": &key.X, "y": &key.Y} {
		value, err := strconv.ParseUint(e.request.PathValue(name), 10, 31)
		if err != nil {
			return fmt.Errorf("%w: %s is %q, expected a non-negative integer", errBadRequest, name, e.request.PathValue(name))
		}
		*target = int(value)
	}
	encoded, err := s.atlas.ReadTile(e.request.Context(), e.request.PathValue("id"), key)
	if err != nil {
		return err
	}
	e.writer.Header().Set("Cache-Control", "private, max-age=604800, immutable") // the ID changes with any tile
	if encoded == nil {
		e.writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	contentType := http.DetectContentType(encoded)
	if !isPhoto(contentType) {
		e.writer.Header().Set("Cache-Control", "no-store")
		return fmt.Errorf("%w: tile %s is no image", tiles.ErrUnreadable, key)
	}
	httpserver.WriteBody(e.writer, http.StatusOK, contentType, encoded)
	return nil
}

func getCoverage(e *exchange, log *incident.Log) error {
	bounds, err := incident.ParseBounds(e.parseString("bounds"))
	if err = cmp.Or(e.checkParameters(), err); err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, log.DrawCoverage(bounds, incident.PageSidePixels))
}
