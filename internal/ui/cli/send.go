package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/compute/photo"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

var awaitableStates = []string{string(client.MessageQueued), string(client.MessageStored), string(client.MessageDelivered)}

type sendOptions struct {
	commonOptions
	request                  client.MessageRequest
	isMayday, isMaydayCancel bool
	until, photoPath         string
	timeout                  time.Duration
	hadOutage                bool
}

func newSendCommand() *cobra.Command {
	options := &sendOptions{}
	command := &cobra.Command{
		Use:   "send TO[,TO...] TEXT...",
		Short: "Send a message to people, a team or all hands",
		Long: `TO is a callsign, a handheld ID, a team name, "team" (your own), "command-post" or "all". The text "-" stands for standard input;
put "--" before a text that starts with a hyphen.
Once a message is queued, the handheld delivers it whatever happens to this command.

Exit codes: 0 reached --until, 2 invalid usage or recipient, 3 outbox full or recipient revoked, 5 no API, 6 still on its way at --timeout.`,
		Example: `  swarmnet send team "Meet at the school"
  swarmnet send --urgent --until delivered all "Aftershock warning"
  swarmnet send --photo bridge.jpg command-post "The bridge is down"
  swarmnet send --mayday "Trapped on the second floor"`,
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: options.completeAddresses,
		RunE:              options.runCommand,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.BoolVar(&options.request.Urgent, "urgent", false, "go ahead of ordinary traffic")
	flags.StringVar(&options.request.ContentType, "content-type", "", "media `TYPE` of the text (default text/plain)")
	flags.StringVar(&options.request.IdempotencyKey, "idempotency-key", "", "repeating the command with this `KEY` sends no second message")
	flags.StringVar(&options.photoPath, "photo", "", "send the picture in `FILE`, scaled to fit a message, before any TEXT")
	flags.BoolVar(&options.isMayday, "mayday", false, "raise an emergency with your position to all hands; takes no TO, and TEXT is optional")
	flags.BoolVar(&options.isMaydayCancel, "cancel-mayday", false, "cancel your emergency; takes no TO")
	flags.StringVar(&options.until, "until", string(client.MessageStored), "`STATE` to wait for: queued (on this handheld), stored (on two drones) or delivered")
	flags.DurationVar(&options.timeout, "timeout", 10*time.Second, "how long to wait for that state")
	registerCompletion(command, "until", cobra.FixedCompletions(awaitableStates, cobra.ShellCompDirectiveNoFileComp))
	return command
}

func (o *sendOptions) runCommand(command *cobra.Command, arguments []string) error {
	if err := o.checkUsage(arguments); err != nil {
		return WrapUsageError(command, err)
	}
	startTime := time.Now()
	handheld, err := callThroughOutage(o, command, func() (*client.Handheld, error) { return o.connectToHandheld(command.Context()) })
	if err != nil {
		return err
	}
	var requests []client.MessageRequest
	if o.isMayday || o.isMaydayCancel {
		err = o.buildMayday(command, handheld, strings.Join(arguments, " "))
		requests = append(requests, o.request)
	} else {
		requests, err = o.buildMessages(command, handheld, arguments[0], arguments[1:])
	}
	if err != nil {
		return err
	}
	var queued []client.Message
	for _, request := range requests {
		sent, err := callThroughOutage(o, command, func() (client.Message, error) {
			if o.isMaydayCancel && time.Since(startTime) > time.Second { // the client and the kernel hide an outage of several seconds
				if err := limitCancellation(command, handheld, &request, startTime); err != nil {
					return client.Message{}, err
				}
			}
			return handheld.SendMessage(command.Context(), request)
		})
		if mayday, isMayday := request.Decode().(*client.Mayday); isMayday && isKeyConflict(err) && (o.isMayday || o.isMaydayCancel) {
			sent, err = repeatMayday(command.Context(), handheld, request, *mayday, err)
		}
		if err != nil {
			return err
		}
		queued = append(queued, sent)
	}
	deadline := time.Now().Add(o.timeout)
	for _, sent := range queued {
		sent, waitErr := o.awaitState(command.Context(), handheld, sent, deadline)
		err = cmp.Or(err, printResult(&o.commonOptions, command.OutOrStdout(), sent, formatMessage), waitErr, getMessageError(sent))
	}
	return err
}

func (o *sendOptions) checkUsage(arguments []string) error {
	switch {
	case !slices.Contains(awaitableStates, o.until):
		return fmt.Errorf("--until is %q, expected one of %v", o.until, awaitableStates)
	case o.isMayday && o.isMaydayCancel:
		return errors.New("--mayday and --cancel-mayday exclude each other")
	case (o.isMayday || o.isMaydayCancel) && o.photoPath != "":
		return errors.New("a mayday takes no --photo; send that afterwards")
	case !o.isMayday && !o.isMaydayCancel && (len(arguments) == 0 || len(arguments) == 1 && o.photoPath == ""):
		return errors.New("expected a recipient and a text")
	case !o.isMayday && !o.isMaydayCancel && slices.Contains(strings.Split(arguments[0], ","), ""):
		return fmt.Errorf("TO is %q, expected recipients with a comma and no space between them", arguments[0])
	}
	return nil
}

func (o *sendOptions) buildMayday(command *cobra.Command, handheld *client.Handheld, text string) error {
	if text == standardInput {
		body, err := readInput(command, standardInput, message.MaxBodyBytes)
		if err != nil {
			return err
		}
		text = strings.TrimSpace(input.DecodeText(body))
	}
	status, err := callThroughOutage(o, command, func() (client.Status, error) { return handheld.GetStatus(command.Context()) })
	if err != nil {
		return err
	}
	o.request.To, o.request.IdempotencyKey = []string{client.AddressAllHands}, cmp.Or(o.request.IdempotencyKey, client.NewIdempotencyKey())
	mayday := client.Mayday{Cancel: o.isMaydayCancel, Text: text, Position: status.Position}
	if status.IsPhone && status.Position != nil && status.HandheldPosition != nil && *status.Position == *status.HandheldPosition {
		mayday.PositionSource = client.PositionSourcePairedHandheld
	}
	o.request.Content, err = client.NewContent(mayday)
	return err
}

func isKeyConflict(err error) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && problem.Code == "idempotency_key_conflict"
}

// repeatMayday returns the message of an earlier run of the command, which differs from request in the handheld's
// position. It returns conflict if the key belongs to no recent mayday with this text.
func repeatMayday(ctx context.Context, handheld *client.Handheld, request client.MessageRequest, mayday client.Mayday, conflict error) (client.Message, error) {
	messages, err := handheld.ListMessages(ctx, client.MaxPageLimit)
	if err != nil {
		return client.Message{}, err
	}
	for _, sent := range messages {
		earlier, isMayday := sent.Decode().(*client.Mayday)
		if !isMayday || earlier.Text != mayday.Text || earlier.Cancel != mayday.Cancel {
			continue
		}
		mayday.Position = earlier.Position
		request.Content, err = client.NewContent(mayday)
		if err == nil {
			sent, err = handheld.SendMessage(ctx, request) // the key is in use, so this sends nothing
		}
		if !isKeyConflict(err) {
			return sent, err
		}
	}
	return client.Message{}, conflict
}

// buildMessages returns the messages of the photo and of the text.
func (o *sendOptions) buildMessages(command *cobra.Command, handheld *client.Handheld, addresses string, words []string) (requests []client.MessageRequest, err error) {
	o.request.To = strings.Split(addresses, ",")
	if len(o.request.To) > 1 {
		roster, err := handheld.GetRoster(command.Context())
		if err != nil {
			return nil, err
		}
		o.request.To = joinNames(o.request.To, roster)
	}
	if o.photoPath != "" {
		request := o.request
		request.Bytes, err = readInput(command, o.photoPath, photo.MaxFileBytes)
		if err != nil {
			return nil, err
		}
		request.ContentType = http.DetectContentType(request.Bytes)
		if !strings.HasPrefix(request.ContentType, "image/") {
			return nil, fmt.Errorf("%w: --photo %s is %s, expected JPEG, PNG, WebP, GIF or BMP", errInput, o.photoPath, request.ContentType)
		}
		if request.IdempotencyKey != "" {
			request.IdempotencyKey += "/photo"
		}
		requests = append(requests, request)
	}
	if len(words) > 0 {
		err = o.setText(command, strings.Join(words, " "))
		requests = append(requests, o.request)
	}
	return requests, err
}

func (o *sendOptions) setText(command *cobra.Command, text string) (err error) {
	body := []byte(text)
	if text == standardInput {
		body, err = readInput(command, standardInput, message.MaxBodyBytes)
		if err != nil {
			return err
		}
	}
	if len(body) == 0 {
		return fmt.Errorf("%w: the text is empty", errInput)
	}
	if utf8.Valid(body) {
		o.request.Text = string(body)
	} else {
		o.request.Bytes = body
	}
	return nil
}

// awaitState returns the latest known status even if it returns an error.
func (o *sendOptions) awaitState(ctx context.Context, handheld *client.Handheld, sent client.Message, deadline time.Time) (client.Message, error) {
	if o.until == string(client.MessageQueued) {
		return sent, nil
	}
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	awaited, waitErr := handheld.AwaitMessage(waitContext, sent.ID, client.MessageState(o.until))
	if waitErr == nil {
		return awaited, nil
	}
	if latest, err := handheld.GetMessage(ctx, sent.ID); err == nil {
		sent = latest
	}
	if status, err := handheld.GetStatus(ctx); err == nil && status.IsRevoked {
		return sent, fmt.Errorf("the message was %w: %s", errRefused, revokedAdvice)
	}
	if errors.Is(waitErr, context.DeadlineExceeded) {
		waitErr = fmt.Errorf("%w after %v", errTimeout, o.timeout)
	}
	return sent, fmt.Errorf("the message is not yet %s; it stays in the outbox and needs no resending: %w", o.until, waitErr)
}

// getMessageError returns an error for a message that will never be delivered.
func getMessageError(sent client.Message) error {
	if sent.State == client.MessageRejected {
		return fmt.Errorf("the message was %w", errRefused)
	}
	return nil
}
