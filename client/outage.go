package client

import (
	"context"
	"crypto/tls"
	"errors"
)

// WithOutageHandler returns h with a handler that RetryUntilAvailable and FollowInbox call with the cause when the API
// becomes unavailable, and with nil when it answers again.
func (h *Handheld) WithOutageHandler(handleOutage func(cause error)) *Handheld {
	observed := *h
	observed.handleOutage = handleOutage
	return &observed
}

// RetryUntilAvailable returns the error of request. It repeats request without a time limit while the API is
// unreachable or asks for a retry. A certificate that the client does not trust is permanent, so it returns that error.
func (h *Handheld) RetryUntilAvailable(ctx context.Context, request func(isRetry bool) error) error {
	for isRetry := false; ; isRetry = true {
		err := request(isRetry)
		problem, isProblem := errors.AsType[*Problem](err)
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		isTransient := errors.Is(err, ErrUnreachable) && !isUntrusted || isProblem && problem.RetryAfter > 0
		if h.handleOutage != nil && (isTransient && !isRetry || err == nil && isRetry) {
			h.handleOutage(err)
		}
		if !isTransient {
			return err
		}
		if err := waitForDelay(ctx, retryInterval); err != nil {
			return err
		}
	}
}
