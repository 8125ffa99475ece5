package cli

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/identity"
)

// The query for a revoked recipient's receipts takes about 2 s, and does not end without coverage.
const receiptQueryTimeout, receiptPollInterval = 5 * time.Second, 500 * time.Millisecond

type resendOptions struct{ commonOptions }

func newResendCommand() *cobra.Command {
	options := &resendOptions{}
	command := &cobra.Command{
		Use:   "resend [MESSAGE...]",
		Short: "Send the messages that a revoked handheld missed to its replacement",
		Long: `Without a MESSAGE ID, resends every message that a revoked recipient missed, oldest first. Each keeps its first time, and is labelled.
Maydays are left out, because a replacement gets the open ones by itself. Repeating the command sends nothing twice.`,
		ValidArgsFunction: options.completeIDs,
		RunE:              options.runCommand,
	}
	options.addFlags(command)
	return command
}

func (o *resendOptions) runCommand(command *cobra.Command, ids []string) error {
	handheld, err := o.connectToHandheld(command.Context())
	if err == nil && len(ids) == 0 {
		var missed missedMessages
		missed, err = awaitMissedMessages(command.Context(), handheld)
		if ids = missed.ids; err == nil {
			missed.printOmissions(command)
		}
	}
	if err != nil {
		return err
	}
	for _, id := range ids {
		sent, resendErr := handheld.ResendMessage(command.Context(), strings.ToLower(strings.TrimSpace(id)))
		if resendErr == nil {
			resendErr = printResult(&o.commonOptions, command.OutOrStdout(), sent, formatMessage)
		}
		err = errors.Join(err, resendErr)
		// A recipient without a replacement does not stop the others. After any other error, the order would change.
		if resendErr != nil && GetExitCode(resendErr) != ExitUsage {
			break
		}
	}
	return err
}

// missedMessages holds the IDs of the messages that a revoked recipient lacks, oldest first.
type missedMessages struct {
	ids, maydayIDs []string
	// unreplacedIDs are messages to all hands, which every handheld that was never in use has missed.
	unreplacedIDs []string
}

func (m missedMessages) printOmissions(command *cobra.Command) {
	if len(m.maydayIDs) > 0 {
		command.PrintErrf("Left out, because a replacement gets the open maydays by itself: %s.\n", strings.Join(m.maydayIDs, ", "))
	}
	if len(m.unreplacedIDs) > 0 {
		command.PrintErrf("Left out, because their revoked recipients have no replacement: %s.\n", strings.Join(m.unreplacedIDs, ", "))
	}
	if len(m.ids)+len(m.maydayIDs)+len(m.unreplacedIDs) == 0 {
		command.PrintErrln("No revoked recipient has missed a message.")
	}
}

// awaitMissedMessages is listMissedMessages once no receipt is being queried, or after receiptQueryTimeout.
func awaitMissedMessages(ctx context.Context, handheld *client.Handheld) (missedMessages, error) {
	for deadline := time.Now().Add(receiptQueryTimeout); ; {
		missed, isQuerying, err := listMissedMessages(ctx, handheld)
		if err != nil || !isQuerying || time.Now().After(deadline) || !realtime.Sleep(ctx, receiptPollInterval) {
			return missed, err
		}
	}
}

// listMissedMessages sets isQuerying while the handheld asks the drones whether a revoked recipient has received one of the messages.
func listMissedMessages(ctx context.Context, handheld *client.Handheld) (missed missedMessages, isQuerying bool, _ error) {
	messages, listErr := handheld.ListMessages(ctx, math.MaxInt)
	roster, rosterErr := handheld.GetRoster(ctx)
	err, isMember, hasHolder := errors.Join(listErr, rosterErr), map[string]bool{}, map[string]bool{}
	for _, contact := range roster.Contacts {
		isMember[contact.ID], hasHolder[identity.FoldCallsign(contact.Callsign)] = true, true
	}
	isReplaced := func(recipient client.Contact) bool {
		return !isMember[recipient.ID] && hasHolder[identity.FoldCallsign(recipient.Callsign)]
	}
	for _, sent := range slices.Backward(messages) {
		if err != nil {
			break
		}
		if sent.UndeliveredCount > len(sent.Undelivered) {
			sent, err = handheld.GetMessage(ctx, sent.ID)
		}
		awaitsRevoked := sent.State != client.MessageRejected && slices.ContainsFunc(sent.Undelivered, func(recipient client.Contact) bool { return !isMember[recipient.ID] })
		switch {
		case len(sent.Revoked) == 0 && !awaitsRevoked:
		case sent.ContentType == client.ContentTypeMayday:
			missed.maydayIDs = append(missed.maydayIDs, sent.ID)
		case sent.Channel == client.AddressAllHands && !slices.ContainsFunc(slices.Concat(sent.Revoked, sent.Undelivered), isReplaced):
			missed.unreplacedIDs = append(missed.unreplacedIDs, sent.ID)
		default:
			missed.ids, isQuerying = append(missed.ids, sent.ID), isQuerying || awaitsRevoked
		}
	}
	return missed, isQuerying, err
}
