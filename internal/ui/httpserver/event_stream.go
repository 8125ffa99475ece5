package httpserver

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// EventStream writes server-sent events as the HTML standard defines them.
type EventStream struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
}

// NewEventStream starts a text/event-stream response.
func NewEventStream(writer http.ResponseWriter) *EventStream {
	writer.Header().Set("Content-Type", "text/event-stream")
	stream := &EventStream{writer, http.NewResponseController(writer)}
	// No blank line follows: it would dispatch an empty event, which resets a client's last event ID.
	_ = stream.writeText("retry: 1000\n") // a failed connection also fails the next Send
	return stream
}

// Send writes one event with value as its JSON data. id and event must contain no line break; an
// empty id keeps the client's last event ID.
func (s *EventStream) Send(id, event string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if id != "" {
		id = "id: " + id + "\n"
	}
	return s.writeText(fmt.Sprintf("%sevent: %s\ndata: %s\n\n", id, event, data))
}

// SendKeepAlive writes a comment, which clients ignore, so that both ends notice a dead connection.
func (s *EventStream) SendKeepAlive() error { return s.writeText(": keep-alive\n\n") }

func (s *EventStream) writeText(text string) error {
	if _, err := s.writer.Write([]byte(text)); err != nil {
		return err
	}
	return s.controller.Flush()
}
