package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// OpenBackup returns the stream of a consistent backup of the node, for swarmnet restore. It needs the owner's token.
// The stream carries its own checksums, and only they show whether it is complete.
func (c *Client) OpenBackup(ctx context.Context) (io.ReadCloser, error) {
	request, err := c.newRequest(ctx, call{path: "/v1/backup"})
	if err != nil {
		return nil, err
	}
	response, err := c.httpClients[transportKind{}].Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, c.endpoint.URL, errors.Unwrap(err))
	}
	if response.StatusCode != http.StatusOK {
		defer func() { _ = response.Body.Close() }() // the read reports the errors
		return nil, readProblem(response)
	}
	return response.Body, nil
}
