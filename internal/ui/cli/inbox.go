package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
)

type inboxOptions struct {
	commonOptions
	query          client.InboxQuery
	shouldFollow   bool
	photoDirectory string
	readerName     string
}

func newInboxCommand() *cobra.Command {
	options := &inboxOptions{query: client.InboxQuery{Limit: client.MaxPageLimit}}
	command := &cobra.Command{
		Use:   "inbox",
		Short: "Print received messages, oldest first",
		Long:  "What is printed is acknowledged, so that a full inbox may delete it, unless an unacknowledged message is skipped.\nWith --json each message has a cursor, which --after takes to resume.",
		Example: `  swarmnet inbox --tail 20 --follow
  swarmnet inbox --as h3 --json`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              options.runCommand,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.Uint64Var(&options.query.After, "after", 0, "start after this `CURSOR`")
	flags.IntVar(&options.query.Tail, "tail", 0, "start at the newest `COUNT` messages, at most 1000")
	flags.StringVar(&options.readerName, "reader", "", "keep an own acknowledgement under `NAME`, and start after it")
	flags.BoolVarP(&options.shouldFollow, "follow", "f", false, "keep printing new messages until interrupted")
	flags.StringVar(&options.photoDirectory, "save-photos", "", "write each photo to `DIRECTORY`, named by its message ID")
	return command
}

func (o *inboxOptions) runCommand(command *cobra.Command, _ []string) error {
	if o.query.Tail < 0 || o.query.Tail > 0 && o.query.After > 0 {
		return WrapUsageError(command, fmt.Errorf("--tail is %d, expected a positive count and no --after", o.query.Tail))
	}
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	handheld = handheld.WithReader(o.readerName).WithOutageHandler(func(cause error) {
		if cause == nil {
			command.PrintErrln("The handheld answers again.")
		} else {
			command.PrintErrf("warning: %s; no message or mayday is shown until it answers\n", escapeText(cause.Error()))
		}
	})
	cursor, err := o.printBacklog(command, handheld)
	if err != nil || !o.shouldFollow {
		return err
	}
	for delivery, err := range handheld.FollowInbox(command.Context(), cursor) {
		if err == nil {
			err = o.printDelivery(command, handheld, command.OutOrStdout(), delivery)
		}
		if errors.Is(err, client.ErrInboxGap) {
			command.PrintErrln("warning:", err)
		} else if err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}

func (o *inboxOptions) printDelivery(command *cobra.Command, handheld *client.Handheld, output io.Writer, delivery client.Delivery) error {
	if o.photoDirectory != "" && strings.HasPrefix(http.DetectContentType(delivery.Bytes), "image/") {
		err := o.savePhoto(command, handheld, delivery)
		if _, isDiskError := errors.AsType[*os.PathError](err); isDiskError && o.shouldFollow { // a later message may be a mayday
			command.PrintErrf("warning: the photo of %s is not saved: %s\n", delivery.ID, escapeText(err.Error()))
		} else if err != nil {
			return err
		}
	}
	return printResult(&o.commonOptions, output, delivery, formatDelivery)
}

// callHandheld returns the error of call. With --follow, it repeats call until the handheld is reachable.
func (o *inboxOptions) callHandheld(ctx context.Context, handheld *client.Handheld, call func() error) (err error) {
	if !o.shouldFollow {
		return call()
	}
	outageErr := handheld.RetryUntilAvailable(ctx, func(bool) error {
		if err = call(); errors.Is(err, client.ErrUnreachable) {
			return err
		}
		return nil // a refusal is not retried, because a later message may be a mayday
	})
	return cmp.Or(outageErr, err)
}

// savePhoto fetches the full picture of a large photo. If that fails, it saves the thumbnail under another name.
func (o *inboxOptions) savePhoto(command *cobra.Command, handheld *client.Handheld, delivery client.Delivery) (err error) {
	name, picture := filepath.Base(delivery.ID), delivery.Bytes
	if delivery.Attachment != "" {
		err = o.callHandheld(command.Context(), handheld, func() (err error) {
			picture, err = handheld.GetAttachment(command.Context(), delivery.Attachment, 0)
			return err
		})
	}
	if _, isProblem := errors.AsType[*client.Problem](err); isProblem {
		command.PrintErrf("warning: only the thumbnail of %s is saved: %s\n", name, escapeText(err.Error()))
		name, picture = name+".thumbnail", delivery.Bytes
	} else if err != nil {
		return err
	}
	extension := filepath.Base(http.DetectContentType(delivery.Bytes)) // not the content type, which the sender chooses
	return errors.Join(os.MkdirAll(o.photoDirectory, 0o700), os.WriteFile(filepath.Join(o.photoDirectory, name+"."+extension), picture, 0o600))
}

func (o *inboxOptions) printBacklog(command *cobra.Command, handheld *client.Handheld) (cursor uint64, err error) {
	output := bufio.NewWriter(command.OutOrStdout())
	for query := o.query; ; query.After, query.Tail = cursor, 0 {
		var page client.InboxPage
		err := o.callHandheld(command.Context(), handheld, func() (err error) {
			page, err = handheld.ReadInbox(command.Context(), query)
			return err
		})
		if err != nil {
			return 0, err
		}
		if page.HasGap {
			command.PrintErrln("warning:", page.GetGapError())
		}
		if query == o.query && len(page.Deliveries)+len(page.Repeats) == 0 && !o.isJSON && !o.shouldFollow {
			command.PrintErrln("No messages.")
		}
		for _, delivery := range page.ListEntries() {
			if err := o.printDelivery(command, handheld, output, delivery); err != nil {
				return 0, err
			}
		}
		cursor, err = page.NextCursor, output.Flush()
		if err == nil && query.Tail == 0 && query.After <= page.ReadCursor {
			err = o.callHandheld(command.Context(), handheld, func() error { return handheld.AcknowledgeInbox(command.Context(), cursor) })
			if _, isProblem := errors.AsType[*client.Problem](err); isProblem { // a later message may be a mayday
				command.PrintErrf("warning: these messages are not acknowledged, and may be shown again: %s\n", escapeText(err.Error()))
				err = nil
			}
		}
		if err != nil || !page.HasMore {
			return cursor, err
		}
	}
}
