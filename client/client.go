// Package client is the Go client of a swarmnet handheld's HTTP API.
//
// A Client talks to one handheld process, and a Handheld acts as one of its handhelds. Calls that
// change state carry an idempotency key and are retried after a connection failure, so a job or a
// message is created once. An error response is a *Problem.
package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// ErrUnreachable is wrapped by the error of a call that got no response from the handheld.
var ErrUnreachable = errors.New("handheld API is unreachable")

// MaxPageLimit is the largest number of items that one listing returns.
const MaxPageLimit = 1000

const (
	// longPollDuration is the wait parameter of one request within a blocking call.
	longPollDuration = 30 * time.Second
	// silenceTimeout ends a request on which the server has been silent for longer than any wait.
	silenceTimeout = longPollDuration + 15*time.Second
	// scanTimeout replaces it while the handheld may be scanning. The largest file takes a Raspberry Pi 4 about 90 s.
	scanTimeout   = 10 * time.Minute
	retryInterval = 200 * time.Millisecond
	// minServedDuration is how long the connection of a long poll must last to show that the API was reachable.
	minServedDuration = time.Second
)

// Client is a connection to one handheld process. It is safe for concurrent use.
type Client struct {
	// RetryTimeout is how long a call is retried while the API is unreachable. New sets 5 s.
	RetryTimeout time.Duration

	endpoint    Endpoint
	httpClients map[transportKind]*http.Client
}

// New returns a client of endpoint. It makes no request.
func New(endpoint Endpoint) *Client {
	endpoint.URL = strings.TrimRight(endpoint.URL, "/")
	if !strings.Contains(endpoint.URL, "://") {
		endpoint.URL = "http://" + endpoint.URL
	}
	return &Client{RetryTimeout: 5 * time.Second, endpoint: endpoint, httpClients: newHTTPClients(endpoint.Certificate)}
}

// call describes one API request.
type call struct {
	method         string // GET if empty
	path           string
	query          url.Values
	body           []byte
	form           *form             // replaces body if it is not nil
	value          any               // encoded as a JSON body if it is not nil
	idempotencyKey string            // generated for a POST if empty
	mayScan        bool              // the handheld may answer only after a scan
	handleHeader   func(http.Header) // gets the header of a 2xx response, unless it is nil
}

// requestBytes performs call and returns the body of its response. It repeats the request while the API is
// unreachable, stopping or starting, and after a response that was cut short.
func (c *Client) requestBytes(ctx context.Context, call call) ([]byte, error) {
	if call.method == http.MethodPost && call.idempotencyKey == "" {
		call.idempotencyKey = NewIdempotencyKey()
	}
	if call.value != nil {
		var err error
		call.body, err = json.Marshal(call.value)
		if err != nil {
			return nil, err
		}
	}
	var retryDeadline time.Time
	for {
		var isConnected atomic.Bool
		request, err := c.newRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }}), call)
		if err != nil {
			return nil, err
		}
		startTime := time.Now()
		body, isTransient, err := c.sendRequest(request, call)
		if err != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if !isTransient {
			return body, err
		}
		// A long poll or a scan that was served for a while has ended the earlier outage.
		duration := time.Since(startTime)
		isLongPoll := request.Method == http.MethodGet && call.query.Has("wait")
		wasServed := isConnected.Load() && duration >= minServedDuration && (isLongPoll && duration < silenceTimeout || call.mayScan && duration < scanTimeout)
		if retryDeadline.IsZero() || wasServed {
			retryDeadline = time.Now().Add(c.RetryTimeout)
			if !isConnected.Load() { // the wait for a connection is a part of the outage
				retryDeadline = startTime.Add(c.RetryTimeout)
			}
		}
		if !time.Now().Before(retryDeadline) {
			return nil, err
		}
		if err := waitForDelay(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// NewIdempotencyKey returns an unused key. Keys ascend with time, which costs the handheld's index least.
func NewIdempotencyKey() string { return fmt.Sprintf("%x-%s", time.Now().UnixMilli(), rand.Text()) }

// sendRequest makes one attempt, and returns the body of a 2xx response.
func (c *Client) sendRequest(request *http.Request, call call) (body []byte, isTransient bool, err error) {
	response, err := c.httpClients[transportKind{call.mayScan, request.ContentLength > maxBufferedBodyBytes}].Do(request)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return nil, false, fmt.Errorf("%w at %s: expected the certificate that the handheld serves at /certificate.crt: %w", ErrUnreachable, c.endpoint.URL, errors.Unwrap(err))
	} else if err != nil {
		return nil, true, fmt.Errorf("%w at %s: %w", ErrUnreachable, c.endpoint.URL, errors.Unwrap(err))
	}
	defer func() { _ = response.Body.Close() }() // the read reports the errors
	if response.StatusCode/100 != 2 {
		problem := readProblem(response)
		return nil, problem.Code == "unavailable", problem
	}
	if call.handleHeader != nil {
		call.handleHeader(response.Header)
	}
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return nil, true, fmt.Errorf("%w at %s: read the response: %w", ErrUnreachable, c.endpoint.URL, err)
	}
	return body, false, nil
}

func (c *Client) newRequest(ctx context.Context, call call) (*http.Request, error) {
	var body io.Reader = bytes.NewReader(call.body)
	if call.form != nil {
		body = call.form.openBody()
	}
	request, err := http.NewRequestWithContext(ctx, call.method, c.endpoint.URL+call.path, body)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(call.query, func(_ string, values []string) bool { return values[0] == "" })
	request.URL.RawQuery = call.query.Encode()
	request.Header.Set("Authorization", "Bearer "+c.endpoint.Token)
	switch {
	case call.form != nil:
		request.ContentLength = call.form.sizeBytes
		request.Header.Set("Content-Type", call.form.contentType)
	case call.value != nil:
		request.Header.Set("Content-Type", "application/json")
	case len(call.body) > 0:
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	if call.idempotencyKey != "" {
		if strings.ContainsFunc(call.idempotencyKey, func(r rune) bool { return r < ' ' || r > '~' }) {
			return nil, fmt.Errorf("idempotency key %q has a character outside printable ASCII", call.idempotencyKey)
		}
		request.Header.Set("Idempotency-Key", strconv.Quote(call.idempotencyKey))
	}
	return request, nil
}

func readProblem(response *http.Response) *Problem {
	problem := &Problem{}
	if err := json.NewDecoder(io.LimitReader(response.Body, 64<<10)).Decode(problem); err != nil || problem.Detail == "" {
		problem.Detail = "unexpected HTTP response " + response.Status
	}
	problem.Status = response.StatusCode
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	return problem
}

// requestJSON performs call and decodes its response.
func requestJSON[T any](ctx context.Context, c *Client, call call) (T, error) {
	var value T
	body, err := c.requestBytes(ctx, call)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(body, &value); err != nil {
		return value, fmt.Errorf("decode response of %s: %w", call.path, err)
	}
	return value, nil
}

func waitForDelay(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
