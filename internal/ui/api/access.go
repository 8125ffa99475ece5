package api

import (
	"context"
	"crypto/subtle"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// access says whose token an operation needs.
type access int

const (
	accessUser   access = iota // the owner's or a phone's
	accessOwner                // the owner's, which is in the token file
	accessPublic               // none
)

// maxPhoneReservationCount bounds the requests of one phone whose connections a full listener keeps. All phones of a
// handheld thus leave half of the connections to the owner. Further requests are served while there is room.
const maxPhoneReservationCount = httpserver.MaxConnectionCount / 2 / presence.MaxPhoneCount

// missionHeader is optional, and holds the field mission of the status that the client has read.
const missionHeader = "Swarmnet-Mission"

// phoneKey is the context key of the phoneSession of a request that has a phone's token.
type phoneKey struct{}

type phoneSession struct {
	user     service.User
	validity context.Context // ends when the token is revoked or replaced
}

// requireAccess serves handler to the clients whose token grants required.
func (s *Server) requireAccess(required access, handler http.Handler) http.Handler {
	if required == accessPublic {
		return handler
	}
	handler = s.requireMission(handler)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token := getBearerToken(request)
		if isSameToken(token, s.config.Token) {
			defer httpserver.ReserveConnection(request)()
			handler.ServeHTTP(writer, request)
			return
		}
		switch user, session, isPhone := s.config.Service.FindPhone(token); {
		case !isPhone:
			writeUnauthorized(writer)
		case required == accessOwner:
			httpserver.WriteProblem(writer, http.StatusForbidden, "forbidden", "this operation needs the handheld's own token, not a phone's")
		default:
			s.servePhone(phoneSession{user, session}, handler, writer, request)
		}
	})
}

// requireMission refuses a request whose missionHeader names another mission. A configured token can be valid in several.
func (s *Server) requireMission(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected := request.Header.Get(missionHeader); expected != "" && expected != s.config.Service.GetMissionFingerprint() {
			httpserver.WriteProblem(writer, http.StatusPreconditionFailed, "other_mission",
				fmt.Sprintf("the header %s is %.40q, but this handheld is in the mission %s", missionHeader, expected, s.config.Service.GetMissionFingerprint()))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// getBearerToken returns "" if request has none.
func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

func isSameToken(actual, expected string) bool {
	return subtle.ConstantTimeCompare([]byte(actual), []byte(expected)) == 1
}

// servePhone ends the request when the phone's token is revoked or replaced.
func (s *Server) servePhone(phone phoneSession, handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(context.WithValue(request.Context(), phoneKey{}, phone))
	defer cancel()
	defer context.AfterFunc(phone.validity, cancel)()
	request = request.WithContext(ctx)
	request.Body = revocableBody{request.Body, phone.validity, http.NewResponseController(writer)}
	counter, _ := s.reservationCounts.LoadOrStore(phone.user, &atomic.Int32{})
	if counter.(*atomic.Int32).Add(1) <= maxPhoneReservationCount {
		defer counter.(*atomic.Int32).Add(-1)
		defer httpserver.ReserveConnection(request)()
	} else {
		counter.(*atomic.Int32).Add(-1)
	}
	handler.ServeHTTP(writer, request)
}

// revocableBody fails once validity has ended, also in a read that is blocked or has just returned the last byte.
type revocableBody struct {
	io.ReadCloser
	validity   context.Context
	controller *http.ResponseController
}

func (b revocableBody) Read(buffer []byte) (int, error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(b.validity, func() {
		_ = b.controller.SetReadDeadline(time.Now()) // after a failure, the read ends at its own deadline
		close(interrupted)
	})
	count, err := b.ReadCloser.Read(buffer)
	if !stop() {
		<-interrupted // the controller is invalid once the handler has returned
	}
	if b.validity.Err() != nil {
		return 0, errTokenRevoked
	}
	return count, err
}

func writeUnauthorized(writer http.ResponseWriter) {
	writer.Header().Set("WWW-Authenticate", `Bearer realm="swarmnet"`)
	httpserver.WriteProblem(writer, http.StatusUnauthorized, "unauthorized",
		"the Authorization header must be Bearer followed by this handheld's API token, or by that of a paired phone")
}

// getPhone returns the user of a request that has a phone's token.
func getPhone(request *http.Request) (service.User, bool) {
	phone, isPhone := request.Context().Value(phoneKey{}).(phoneSession)
	return phone.user, isPhone
}

// isTokenRevoked reports whether the token of a phone has become invalid during its request.
func isTokenRevoked(request *http.Request) bool {
	phone, isPhone := request.Context().Value(phoneKey{}).(phoneSession)
	return isPhone && phone.validity.Err() != nil
}
