package api

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
)

// Limits of a request's parameters. docs/api.md and openapi.yaml state them.
const (
	maxWait          = 5 * time.Minute
	defaultPageLimit = 100
)

func (e *exchange) rejectParameter(name, text, expected string) {
	if e.err == nil {
		e.err = fmt.Errorf("%w: %s is %q, expected %s", errBadRequest, name, text, expected)
	}
}

func (e *exchange) parseString(name string) string {
	values := e.unparsed[name]
	delete(e.unparsed, name)
	if len(values) == 0 {
		return ""
	}
	if len(values) > 1 {
		e.rejectParameter(name, strings.Join(values, ","), "one value")
	}
	return values[0]
}

func (e *exchange) parseBool(name string, value bool) bool {
	if e.unparsed.Has(name) {
		text := e.parseString(name)
		var err error
		value, err = strconv.ParseBool(text)
		if err != nil {
			e.rejectParameter(name, text, "true or false")
		}
	}
	return value
}

func (e *exchange) parseInteger(name string, value, low, high uint64) uint64 {
	if text := e.parseString(name); text != "" {
		var err error
		value, err = strconv.ParseUint(text, 10, 64)
		if err != nil || value < low || value > high {
			e.rejectParameter(name, text, fmt.Sprintf("an integer from %d to %d", low, high))
		}
	}
	return value
}

func (e *exchange) parseLimit() int {
	return int(e.parseInteger("limit", defaultPageLimit, 1, client.MaxPageLimit))
}

// parseDuration accepts a number of seconds, or a number with a unit such as 500ms.
func (e *exchange) parseDuration(name string, value, high time.Duration) time.Duration {
	text := e.parseString(name)
	if text == "" {
		return value
	}
	unit := ""
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		unit = "s"
	}
	value, err := time.ParseDuration(text + unit)
	if err != nil || value < 0 || value > high {
		e.rejectParameter(name, text, fmt.Sprintf("a duration such as 3s or 500ms, at most %v", high))
	}
	return value
}

// parseIdempotencyKey accepts a structured-field string, as the header's specification requires, or
// the bare value that many clients send.
func (e *exchange) parseIdempotencyKey() string {
	text := e.request.Header.Get("Idempotency-Key")
	if !strings.HasPrefix(text, `"`) {
		return text
	}
	key, err := strconv.Unquote(text)
	if err != nil {
		e.rejectParameter("Idempotency-Key", text, "a quoted string")
	}
	return key
}

// checkParameters returns the first parse error. An unknown parameter is an error too, because a
// misspelled option would otherwise be ignored.
func (e *exchange) checkParameters() error {
	if e.err == nil && len(e.unparsed) > 0 {
		return fmt.Errorf("%w: unknown query parameter %q", errBadRequest, slices.Min(slices.Collect(maps.Keys(e.unparsed))))
	}
	return e.err
}
