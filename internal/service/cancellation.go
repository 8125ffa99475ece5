package service

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ErrMaydaysUnknown refuses a cancellation that could end a mayday of an earlier run which its author did not know.
var ErrMaydaysUnknown = errors.New("the incident log has not loaded the earlier maydays, so no mayday was cancelled; try again, or ask the command post to close it")

// sentMayday is a mayday of this run that History may not have applied.
type sentMayday struct {
	phone string
	id    message.ID
}

// SendCancellation is SendMessage for a cancellation that ends only the maydays in knownIDs. It sets client.Mayday.Except
// in the step that assigns the message's sequence number, so no mayday can be ordered between the two.
func (o *Outbox) SendCancellation(ctx context.Context, request message.Request, knownIDs []string) (message.Status, error) {
	return awaitSendResult(ctx, o.postMessage(postedMessage{request: request, buildBody: func() ([]byte, error) {
		fields := map[string]any{}
		ids, err := o.listExceptedIDs(request, knownIDs)
		if len(ids) > 0 {
			fields["except"] = ids
		}
		return setFields(request.Body, []string{"except"}, fields), err
	}}))
}

// listExceptedIDs returns the sender's open maydays that are not in knownIDs. A retry gets those of the first request.
func (o *Outbox) listExceptedIDs(request message.Request, knownIDs []string) (exceptedIDs []string, err error) {
	if first, isRetry := o.member.Messages.GetByKey(request.IdempotencyKey); isRetry {
		var cancellation client.Mayday
		_ = json.Unmarshal(first.Body, &cancellation) // another body is a key conflict
		return cancellation.Except, nil
	}
	if o.stamper.History == nil || !o.stamper.History.HasAppliedEarlierRuns() {
		return nil, ErrMaydaysUnknown
	}
	for _, id := range o.listOpenMaydayIDs(request.SenderPhone) {
		if !slices.Contains(knownIDs, id) && !slices.Contains(exceptedIDs, id) {
			exceptedIDs = append(exceptedIDs, id)
		}
	}
	return exceptedIDs, nil
}

// listOpenMaydayIDs returns the maydays of phone that are open in History, and those of this run that History has not applied.
func (o *Outbox) listOpenMaydayIDs(phone string) []string {
	ids, appliedSequence := o.readMaydayHistory(phone)
	for _, sent := range o.sentMaydays {
		if sent.phone == phone && sent.id.Sequence > appliedSequence {
			ids = append(ids, sent.id.String())
		}
	}
	return ids
}

func (o *Outbox) readMaydayHistory(phone string) (openIDs []string, appliedSequence uint64) {
	if o.stamper.History == nil {
		return nil, 0
	}
	return o.stamper.History.ListOpenMaydayIDs(o.handheld.GetRoster().GetPhone(o.member.ID, phone).Address())
}

// recordSentMayday takes each new mayday or cancellation, and drops the maydays that History has applied.
func (o *Outbox) recordSentMayday(sent message.Status) {
	_, appliedSequence := o.readMaydayHistory(sent.SenderPhone)
	o.sentMaydays = slices.DeleteFunc(o.sentMaydays, func(earlier sentMayday) bool { return earlier.id.Sequence <= appliedSequence })
	var mayday client.Mayday
	if json.Unmarshal(sent.Body, &mayday) == nil && !mayday.Cancel {
		o.sentMaydays = append(o.sentMaydays, sentMayday{sent.SenderPhone, sent.ID})
	}
}
