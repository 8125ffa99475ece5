package cli

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
)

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
		ids, err = listMissedMessages(command.Context(), handheld)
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

// listMissedMessages leaves out maydays, since the handheld repeats those that are still active.
func listMissedMessages(ctx context.Context, handheld *client.Handheld) (ids []string, err error) {
	messages, err := handheld.ListMessages(ctx, math.MaxInt)
	for _, sent := range slices.Backward(messages) {
		if len(sent.Revoked) > 0 && sent.Channel != client.AddressAllHands && sent.ContentType != client.ContentTypeMayday {
			ids = append(ids, sent.ID)
		}
	}
	return ids, err
}
