package httpserver

import (
	"encoding/json"
	"net/http"

	"github.com/vuhara/swarmnet/client"
)

// WriteJSON writes value as the JSON body of a response with status.
func WriteJSON(writer http.ResponseWriter, status int, value any) {
	writeEncoded(writer, status, "application/json", value)
}

// WriteProblem writes an RFC 9457 problem details response. code is a stable machine-readable cause.
// A temporary problem gets a Retry-After of 1 s, unless the caller has set that header.
func WriteProblem(writer http.ResponseWriter, status int, code, detail string) {
	isTemporary := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable || status == http.StatusInsufficientStorage
	if isTemporary && writer.Header().Get("Retry-After") == "" {
		writer.Header().Set("Retry-After", "1")
	}
	problem := client.Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Code: code, Detail: detail}
	writeEncoded(writer, status, "application/problem+json", problem)
}

func writeEncoded(writer http.ResponseWriter, status int, contentType string, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		WriteProblem(writer, http.StatusInternalServerError, "internal_error", "encode response: "+err.Error())
		return
	}
	WriteBody(writer, status, contentType, append(body, '\n'))
}

// WriteBody writes a complete response.
func WriteBody(writer http.ResponseWriter, status int, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // fails only if the client has disconnected
}
