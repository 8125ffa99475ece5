package cli

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
)

const (
	// maydayOutageTimeout is about the time for which Linux repeats a SYN packet.
	maydayOutageTimeout = 2 * time.Minute
	maydayRetryInterval = 250 * time.Millisecond
)

// linkErrors are what the kernel returns instead of a timeout while ARP fails or the interface is down.
var linkErrors = []error{syscall.EHOSTUNREACH, syscall.EHOSTDOWN, syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EADDRNOTAVAIL}

// isNetworkOutage reports whether err shows that packets do not reach the handheld or its name server.
func isNetworkOutage(err error) bool {
	networkErr, isNetworkError := errors.AsType[net.Error](err)
	lookupErr, isLookupError := errors.AsType[*net.DNSError](err)
	return errors.Is(err, client.ErrUnreachable) && (isNetworkError && networkErr.Timeout() || isLookupError && !lookupErr.IsNotFound ||
		slices.ContainsFunc(linkErrors, func(linkErr error) bool { return errors.Is(err, linkErr) }))
}

// callThroughOutage returns the result of call. For a mayday or its cancellation, it repeats call for up to
// maydayOutageTimeout while the packets to the handheld are lost.
func callThroughOutage[T any](o *sendOptions, command *cobra.Command, call func() (T, error)) (T, error) {
	for deadline := time.Now().Add(maydayOutageTimeout); ; {
		result, err := call()
		// The end of an outage may reset a connection, and a handheld that has restarted refuses new ones for a while.
		_, isSocketError := errors.AsType[*net.OpError](err)
		isOutage := isNetworkOutage(err) || o.hadOutage && isSocketError
		if !o.isMayday && !o.isMaydayCancel || !isOutage || time.Now().After(deadline) {
			return result, err
		}
		if !o.hadOutage {
			o.hadOutage = true
			command.PrintErrf("warning: the handheld has NOT confirmed the message; retrying for %v: %s\n", maydayOutageTimeout, escapeText(err.Error()))
		}
		if !realtime.Sleep(command.Context(), maydayRetryInterval) {
			return result, err
		}
	}
}

// limitCancellation keeps a cancellation that an outage has delayed from ending a mayday that was raised after startTime.
func limitCancellation(command *cobra.Command, handheld *client.Handheld, request *client.MessageRequest, startTime time.Time) error {
	earlierIDs, laterIDs, err := partitionMaydays(command.Context(), handheld, startTime)
	if err == nil && len(laterIDs) > 0 {
		command.PrintErrf("warning: a mayday was raised after this command started, and stays open: %s\n", strings.Join(laterIDs, ", "))
		request.KnownMaydayIDs = append([]string{}, earlierIDs...)
	}
	return err
}

// partitionMaydays returns the caller's maydays before and after startTime, which is by the clock of this process.
func partitionMaydays(ctx context.Context, handheld *client.Handheld, startTime time.Time) (earlierIDs, laterIDs []string, _ error) {
	handheldTime, err := handheld.GetTime(ctx)
	if err != nil {
		return nil, nil, err
	}
	cutoff := handheldTime.Add(time.Second - time.Since(startTime)) // handheldTime is rounded down
	messages, err := handheld.ListMessages(ctx, client.MaxPageLimit)
	for _, sent := range messages {
		mayday, isMayday := sent.Decode().(*client.Mayday)
		switch {
		case !isMayday || mayday.Cancel:
		case sent.SentAt.After(cutoff):
			laterIDs = append(laterIDs, sent.ID)
		default:
			earlierIDs = append(earlierIDs, sent.ID)
		}
	}
	return earlierIDs, laterIDs, err
}
