package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// exchange is one request and its response. Its parse methods return a default and record the first
// error, which checkParameters reports.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	user    service.User // zero if the path names no handheld

	unparsed url.Values
	err      error
}

// newHandler turns an operation into a handler that resolves {handheld} and writes errors as problems.
func (s *Server) newHandler(operation func(*exchange) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		e := &exchange{writer: writer, request: request}
		var err error
		e.unparsed, err = url.ParseQuery(request.URL.RawQuery)
		if err != nil {
			err = fmt.Errorf("%w: query: %w", errBadRequest, err)
		} else if name := request.PathValue("handheld"); name != "" {
			e.user, err = s.findUser(request, name)
		}
		if err == nil {
			err = operation(e)
		}
		if err != nil {
			s.config.Logger.Debug("request failed", "operation", request.Pattern, "error", err)
			e.writeError(err)
		}
	})
}

// findUser returns the request's user on the handheld name. A phone acts only on its own handheld.
func (s *Server) findUser(request *http.Request, name string) (user service.User, err error) {
	user, isPhone := getPhone(request)
	if name == client.DefaultHandheld {
		user.Handheld = cmp.Or(user.Handheld, s.config.Service.GetHandhelds()[0])
		return user, nil
	}
	named, err := s.config.Service.FindHandheld(name)
	if err == nil && isPhone && named != user.Handheld {
		return user, fmt.Errorf("%w: the phone is not paired with handheld %q", errForbidden, name)
	}
	user.Handheld = named
	return user, err
}

// rejectRevoked adapts an operation that needs the swarm.
func rejectRevoked(operation func(*exchange) error) func(*exchange) error {
	return func(e *exchange) error {
		if e.user.GetContact().IsRevoked {
			return message.ErrRevoked
		}
		return operation(e)
	}
}

// rejectParameters adapts an operation that takes no query parameter.
func rejectParameters(operation func(*exchange) error) func(*exchange) error {
	return func(e *exchange) error {
		if err := e.checkParameters(); err != nil {
			return err
		}
		return operation(e)
	}
}

func (e *exchange) setRetryAfter(delay time.Duration) {
	if delay > 0 {
		e.writer.Header().Set("Retry-After", strconv.Itoa(int(math.Ceil(delay.Seconds()))))
	}
}

func (e *exchange) writeJSON(status int, value any) error {
	httpserver.WriteJSON(e.writer, status, value)
	return nil
}

func (e *exchange) setLocation(collection, id string) {
	e.writer.Header().Set("Location", "/v1/handhelds/"+e.user.GetContact().ID.String()+"/"+collection+"/"+id)
}
