package api

import (
	"context"
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// access says whose token an operation needs.
type access int

const (
	accessUser   access = iota // the owner's or a phone's
	accessOwner                // the owner's, which is in the token file
	accessPublic               // none
)

// phoneKey is the context key of the service.User of a request that has a phone's token.
type phoneKey struct{}

// requireAccess serves handler to the clients whose token grants required.
func (s *Server) requireAccess(required access, handler http.Handler) http.Handler {
	if required == accessPublic {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		token = strings.TrimSpace(token)
		if !strings.EqualFold(scheme, "Bearer") {
			token = ""
		}
		if subtle.ConstantTimeCompare([]byte(token), []byte(s.config.Token)) != 1 {
			user, session, isPhone := s.config.Service.FindPhone(token)
			if !isPhone {
				writeUnauthorized(writer)
				return
			}
			if required == accessOwner {
				httpserver.WriteProblem(writer, http.StatusForbidden, "forbidden", "this operation needs the handheld's own token, not a phone's")
				return
			}
			ctx, cancel := context.WithCancelCause(context.WithValue(request.Context(), phoneKey{}, user))
			defer cancel(nil)
			defer context.AfterFunc(session, func() { cancel(errTokenRevoked) })()
			request = request.WithContext(ctx)
		}
		defer httpserver.ReserveConnection(request)()
		handler.ServeHTTP(writer, request)
	})
}

func writeUnauthorized(writer http.ResponseWriter) {
	writer.Header().Set("WWW-Authenticate", `Bearer realm="swarmnet"`)
	httpserver.WriteProblem(writer, http.StatusUnauthorized, "unauthorized",
		"the Authorization header must be Bearer followed by this handheld's API token, or by that of a paired phone")
}

// getPhone returns the user of a request that has a phone's token.
func getPhone(request *http.Request) (service.User, bool) {
	user, isPhone := request.Context().Value(phoneKey{}).(service.User)
	return user, isPhone
}
