package cli

import (
	"context"
	"errors"
	"net/http"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// The exit codes besides 0.
const (
	ExitError       = 1
	ExitUsage       = 2 // also a request that the API finds invalid
	ExitRefused     = 3
	ExitFailed      = 4
	ExitUnreachable = 5
	ExitTimeout     = 6
	ExitInterrupted = 130
)

var (
	errUsage   = errors.New("invalid usage")
	errInput   = batch.ErrInput
	errRefused = batch.ErrRefused
	errTimeout = errors.New("timeout")
	errFailed  = batch.ErrFailed
)

// GetExitCode returns the exit code for a command's non-nil error.
func GetExitCode(err error) int {
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		isFull := problem.Status == http.StatusTooManyRequests || problem.Status == http.StatusInsufficientStorage
		if isFull || problem.Code == "handheld_revoked" || problem.Code == "recipient_revoked" {
			return ExitRefused
		}
	}
	switch {
	case errors.Is(err, errUsage), batch.IsInvalid(err):
		return ExitUsage
	case errors.Is(err, errRefused):
		return ExitRefused
	case errors.Is(err, errFailed):
		return ExitFailed
	case batch.IsUnreachable(err):
		return ExitUnreachable
	case errors.Is(err, errTimeout):
		return ExitTimeout
	case errors.Is(err, context.Canceled):
		return ExitInterrupted
	}
	return ExitError
}
