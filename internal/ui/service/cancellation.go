package service

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// sentMayday is a mayday of this run that History may not have applied.
type sentMayday struct {
	phone string
	id    message.ID
}

// SendCancellation is SendMessage for a cancellation that ends only the maydays in knownIDs. It sets client.Mayday.Except
// in the step that assigns the message's sequence number, so no mayday can be ordered between the two.
func (o *Outbox) SendCancellation(ctx context.Context, request message.Request, knownIDs []string) (message.Status, error) {
	return awaitSendResult(ctx, o.postMessage(postedMessage{request: request, buildBody: func() []byte {
		fields := map[string]any{}
		if ids := o.listExceptedIDs(request, knownIDs); len(ids) > 0 {
			fields["except"] = ids
		}
		return setFields(request.Body, []string{"except"}, fields)
	}}))
}

// listExceptedIDs returns the sender's open maydays that are not in knownIDs. A retry gets those of the first request.
func (o *Outbox) listExceptedIDs(request message.Request, knownIDs []string) (exceptedIDs []string) {
	if first, isRetry := o.member.Messages.GetByKey(request.IdempotencyKey); isRetry {
		var cancellation client.Mayday
		_ = json.Unmarshal(first.Body, &cancellation) // another body is a key conflict
		return cancellation.Except
	}
	for _, id := range o.listOpenMaydayIDs(request.SenderPhone) {
		if !slices.Contains(knownIDs, id) && !slices.Contains(exceptedIDs, id) {
			exceptedIDs = append(exceptedIDs, id)
		}
	}
	return exceptedIDs
}

// listOpenMaydayIDs returns the maydays of phone that are open in History, or that History has not applied.
func (o *Outbox) listOpenMaydayIDs(phone string) []string {
	ids, appliedSequence := o.readMaydayHistory(phone)
	for _, text := range selectLatestIDs(o.stamper.MaydayIDs[phone], o.member.Environment.Self) { // those of earlier runs
		if id, _ := message.ParseID(text); id.Sequence > appliedSequence {
			ids = append(ids, text)
		}
	}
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
