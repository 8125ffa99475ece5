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
)

// The query for a revoked recipient's receipts takes about 2 s, and does not end without coverage.
const receiptQueryTimeout, receiptPollInterval = 5 * time.Second, 500 * time.Millisecond

type resendOptions struct{ commonOptions }

func newResendCommand() *cobra.Command {
	options := &resendOptions{}
	command := &cobra.Command{
		Use:   "resend [MESSAGE...]",
		Short: "Send the messages that a revoked handheld missed to its replacement",
		Long: `Without a MESSAGE ID, resends every direct or team message that a revoked recipient missed, oldest first.
Repeating the command sends nothing twice.`,
		ValidArgsFunction: options.completeIDs,
		RunE:              options.runCommand,
	}
	options.addFlags(command)
	return command
}

func (o *resendOptions) runCommand(command *cobra.Command, ids []string) error {
	handheld, err := o.connectToHandheld(command.Context())
	if err == nil && len(ids) == 0 {
		ids, err = awaitMissedMessages(command.Context(), handheld)
	}
	if err != nil {
		return err
	}
	if len(ids) == 0 {
		command.PrintErrln("No revoked recipient has missed a message.")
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

// awaitMissedMessages is listMissedMessages once no receipt is being queried, or after receiptQueryTimeout.
func awaitMissedMessages(ctx context.Context, handheld *client.Handheld) ([]string, error) {
	for deadline := time.Now().Add(receiptQueryTimeout); ; {
		ids, isQuerying, err := listMissedMessages(ctx, handheld)
		if err != nil || !isQuerying || time.Now().After(deadline) || !realtime.Sleep(ctx, receiptPollInterval) {
			return ids, err
		}
	}
}

// listMissedMessages leaves out maydays, since the handheld repeats those that are still active. isQuerying is set
// while the handheld asks the drones whether a revoked recipient has received one of the messages.
func listMissedMessages(ctx context.Context, handheld *client.Handheld) (ids []string, isQuerying bool, _ error) {
	messages, listErr := handheld.ListMessages(ctx, math.MaxInt)
	roster, rosterErr := handheld.GetRoster(ctx)
	err, isMember := errors.Join(listErr, rosterErr), map[string]bool{}
	for _, contact := range roster.Contacts {
		isMember[contact.ID] = true
	}
	for _, sent := range slices.Backward(messages) {
		if err != nil || sent.Channel == client.AddressAllHands || sent.ContentType == client.ContentTypeMayday {
			continue
		}
		if sent.UndeliveredCount > len(sent.Undelivered) {
			sent, err = handheld.GetMessage(ctx, sent.ID)
		}
		awaitsRevoked := sent.State != client.MessageRejected && slices.ContainsFunc(sent.Undelivered, func(recipient client.Contact) bool { return !isMember[recipient.ID] })
		if len(sent.Revoked) > 0 || awaitsRevoked {
			ids, isQuerying = append(ids, sent.ID), isQuerying || awaitsRevoked
		}
	}
	return ids, isQuerying, err
}
