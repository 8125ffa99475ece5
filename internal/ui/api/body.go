package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// Limits of a request's body. docs/api.md and openapi.yaml state them.
const (
	bodyTimeout     = time.Minute
	bodyBudgetBytes = 16 * job.MaxInputBytes
)

// bodyBudget limits the bytes of the job inputs and photos that are being received at one time. A person gets no
// more once they hold as much as is free, so each leaves about half of the rest to the others.
type bodyBudget struct {
	mutex         sync.Mutex
	reservedBytes int64
	bytesByUser   map[service.User]int64
}

// reserveBytes reports whether user may receive sizeBytes now.
func (b *bodyBudget) reserveBytes(user service.User, sizeBytes int64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	freeBytes := bodyBudgetBytes - b.reservedBytes
	if sizeBytes > freeBytes || b.bytesByUser[user] >= freeBytes {
		return false
	}
	if b.bytesByUser == nil {
		b.bytesByUser = map[service.User]int64{}
	}
	b.reservedBytes += sizeBytes
	b.bytesByUser[user] += sizeBytes
	return true
}

func (b *bodyBudget) releaseBytes(user service.User, sizeBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservedBytes -= sizeBytes
	b.bytesByUser[user] -= sizeBytes
	if b.bytesByUser[user] == 0 {
		delete(b.bytesByUser, user)
	}
}

// reserveBody takes the body's share of the server's memory budget. A refused body is read and
// discarded, because a client that is still sending would otherwise get a reset in place of the refusal.
func (s *Server) reserveBody(e *exchange, limitBytes int64) (release func(), err error) {
	reservedBytes := e.request.ContentLength
	if reservedBytes < 0 || reservedBytes > limitBytes {
		reservedBytes = limitBytes
	}
	if s.bodyBudget.reserveBytes(e.user, reservedBytes) {
		return sync.OnceFunc(func() { s.bodyBudget.releaseBytes(e.user, reservedBytes) }), nil
	}
	if e.request.Header.Get("Expect") == "" && http.NewResponseController(e.writer).SetReadDeadline(time.Now().Add(bodyTimeout)) == nil {
		_, _ = io.CopyN(io.Discard, e.request.Body, limitBytes) // the refusal stands whatever fails here
	}
	return nil, errBusy
}

// isBodyLarger reports whether the body exceeds sizeBytes. It buffers that much of a body without a declared length.
func (e *exchange) isBodyLarger(sizeBytes int64) (bool, error) {
	if e.request.ContentLength >= 0 {
		return e.request.ContentLength > sizeBytes, nil
	}
	if err := http.NewResponseController(e.writer).SetReadDeadline(time.Now().Add(bodyTimeout)); err != nil {
		return false, err
	}
	head, err := io.ReadAll(io.LimitReader(e.request.Body, sizeBytes+1))
	if err != nil {
		return false, fmt.Errorf("%w: read body: %w", errBadRequest, err)
	}
	buffered := *e.request // the server inspects the original's body
	buffered.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), e.request.Body))
	buffered.Header = e.request.Header.Clone()
	buffered.Header.Del("Expect") // the client is sending
	e.request = &buffered
	return int64(len(head)) > sizeBytes, nil
}

// readJSON decodes the request's body into value, and returns the body.
func (e *exchange) readJSON(limitBytes int64, value any) ([]byte, error) {
	body, err := e.readBody(limitBytes)
	if err != nil {
		return nil, err
	}
	if err := httpserver.DecodeJSON(body, value); err != nil {
		return nil, fmt.Errorf("%w: body: %w", errBadRequest, err)
	}
	return body, nil
}

// readBody returns the request's body. A declared length above limitBytes is refused unread.
func (e *exchange) readBody(limitBytes int64) ([]byte, error) {
	tooLarge := fmt.Errorf("%w: the limit is %d bytes", errTooLarge, limitBytes)
	if e.request.ContentLength > limitBytes {
		return nil, tooLarge
	}
	controller := http.NewResponseController(e.writer)
	if err := controller.SetReadDeadline(time.Now().Add(bodyTimeout)); err != nil {
		return nil, err
	}
	var body []byte
	var err error
	if e.request.ContentLength >= 0 {
		body = make([]byte, e.request.ContentLength)
		_, err = io.ReadFull(e.request.Body, body)
	} else {
		body, err = io.ReadAll(http.MaxBytesReader(e.writer, e.request.Body, limitBytes))
	}
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge
	}
	if err != nil {
		return nil, fmt.Errorf("%w: read body: %w", errBadRequest, err)
	}
	return body, controller.SetReadDeadline(time.Time{})
}
