package report

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Messages holds the figures of all offered messages.
type Messages struct {
	Offered          int    `json:"offered"`
	Rejected         int    `json:"rejected"`
	Acknowledged     int    `json:"acknowledged"`
	Delivered        int    `json:"delivered"`
	P50MS            Figure `json:"p50_ms"`
	P99MS            Figure `json:"p99_ms"`
	P999MS           Figure `json:"p999_ms"`
	UrgentP99MS      Figure `json:"urgent_p99_ms"`
	AcknowledgeP50MS Figure `json:"acknowledge_p50_ms"`
	AcknowledgeP99MS Figure `json:"acknowledge_p99_ms"`
	// AcknowledgedP99MS is the time until the acknowledgement, over all offered messages and not only the acknowledged
	// ones. For a message without an acknowledgement, its delivery counts.
	AcknowledgedP99MS Figure `json:"acknowledged_p99_ms"`
	// LostYoung counts the lost messages that history.Timeline.IsLostYoung excuses.
	LostYoung        int            `json:"lost_young"`
	RejectedByReason map[string]int `json:"rejected_by_reason"`
	// AllHandsReachMS holds, for each message other than a mayday that has more recipients than a team can have, the
	// time until 99% of them had it.
	AllHandsReachMS []Figure `json:"all_hands_reach_ms,omitempty"`
}

// visitRecipients calls visit with the latency of sent at each of its recipients, except those that stay dead.
func (b *builder) visitRecipients(sent *history.Message, visit func(recipient mesh.NodeID, latency history.Micros)) {
	for _, recipient := range sent.Recipients {
		if !b.timeline.IsDownAtEnd(recipient) {
			visit(recipient, measureLatency(sent.SubmittedAt, sent.GetDeliveryTime(recipient)))
		}
	}
}

// measureReach returns the time until 99% of the recipients of sent had it.
func (b *builder) measureReach(sent *history.Message) Figure {
	var latencies distribution
	b.visitRecipients(sent, func(_ mesh.NodeID, latency history.Micros) { latencies = append(latencies, latency) })
	return latencies.getPercentileMS(0.99)
}

// listOfferedMessages returns the submitted messages, and each rejection as a message that is never acknowledged or delivered.
func (b *builder) listOfferedMessages() (offered []*history.Message) {
	for _, sent := range b.Index.Messages {
		if sent.Sender != 0 {
			offered = append(offered, sent)
		}
	}
	for index := range b.Index.Rejections {
		rejection := &b.Index.Rejections[index]
		offered = append(offered, &history.Message{
			Sender: rejection.Handheld, Recipients: rejection.Recipients, Urgent: rejection.Urgent != nil && *rejection.Urgent, IsMayday: rejection.Mayday,
			SubmittedAt: rejection.Time, AcknowledgedAt: history.Never, Rejection: rejection,
		})
	}
	return offered
}

// visitMessages calls visit with the latency of each offered message at its last recipient. It skips a message
// whose recipients all stay dead.
func (b *builder) visitMessages(visit func(sent *history.Message, latency history.Micros)) {
	for _, sent := range b.messages {
		latest := -history.Never
		b.visitRecipients(sent, func(_ mesh.NodeID, latency history.Micros) { latest = max(latest, latency) })
		if len(sent.Recipients) == 0 { // a rejection that names none
			latest = history.Never
		}
		if latest != -history.Never {
			visit(sent, latest)
		}
	}
}

func (b *builder) summarizeMessages() Messages {
	messages := Messages{Offered: len(b.messages), RejectedByReason: map[string]int{}}
	var all, urgent, confirmations, acknowledgements distribution
	b.visitMessages(func(sent *history.Message, latency history.Micros) {
		all = append(all, latency)
		if sent.Urgent {
			urgent = append(urgent, latency)
		}
		if sent.AcknowledgedAt != history.Never {
			latency = sent.AcknowledgedAt - sent.SubmittedAt
		}
		confirmations = append(confirmations, latency)
	})
	for _, sent := range b.messages {
		if sent.AcknowledgedAt != history.Never {
			acknowledgements = append(acknowledgements, sent.AcknowledgedAt-sent.SubmittedAt)
		}
		if sent.Rejection != nil {
			messages.Rejected++
			messages.RejectedByReason[getReason(sent.Rejection)]++
		}
		if len(sent.Deliveries) > 0 && len(b.timeline.ListMissedRecipients(sent)) == 0 {
			messages.Delivered++
		}
		if b.timeline.IsLostYoung(sent) {
			messages.LostYoung++
		}
		const maxTeamSize = 64 // the history does not name a message's channel
		if len(sent.Recipients) > maxTeamSize && !sent.IsMayday {
			messages.AllHandsReachMS = append(messages.AllHandsReachMS, b.measureReach(sent))
		}
	}
	messages.Acknowledged, messages.AcknowledgedP99MS = len(acknowledgements), confirmations.getPercentileMS(0.99)
	messages.P50MS, messages.P99MS, messages.P999MS = all.getPercentileMS(0.5), all.getPercentileMS(0.99), all.getPercentileMS(0.999)
	messages.UrgentP99MS = urgent.getPercentileMS(0.99)
	messages.AcknowledgeP50MS, messages.AcknowledgeP99MS = acknowledgements.getPercentileMS(0.5), acknowledgements.getPercentileMS(0.99)
	return messages
}
