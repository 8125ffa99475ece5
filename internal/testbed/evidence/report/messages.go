package report

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Messages holds the figures of all offered messages.
type Messages struct {
	Offered          int            `json:"offered"`
	Rejected         int            `json:"rejected"`
	Acknowledged     int            `json:"acknowledged"`
	Delivered        int            `json:"delivered"`
	P50MS            Figure         `json:"p50_ms"`
	P99MS            Figure         `json:"p99_ms"`
	P999MS           Figure         `json:"p999_ms"`
	UrgentP99MS      Figure         `json:"urgent_p99_ms"`
	AcknowledgeP50MS Figure         `json:"acknowledge_p50_ms"`
	AcknowledgeP99MS Figure         `json:"acknowledge_p99_ms"`
	RejectedByReason map[string]int `json:"rejected_by_reason"`
	// AllHandsReachMS holds, for each message with more recipients than a team can have, the time until
	// 99% of them had it.
	AllHandsReachMS []Figure `json:"all_hands_reach_ms,omitempty"`
}

// measureReach returns the time until 99% of the recipients of sent had it.
func measureReach(sent *history.Message) Figure {
	var latencies distribution
	reached := map[mesh.NodeID]bool{}
	for _, delivery := range sent.Deliveries {
		if !reached[delivery.Recipient] {
			reached[delivery.Recipient], latencies = true, append(latencies, delivery.Time-sent.SubmittedAt)
		}
	}
	for len(latencies) < len(sent.Recipients) {
		latencies = append(latencies, history.Never)
	}
	return latencies.getPercentileMS(0.99)
}

// visitMessages calls visit for each offered message. A rejected one is infinitely late.
func (b *builder) visitMessages(visit func(scheduledAt, latency history.Micros, isUrgent bool)) {
	for _, message := range b.Index.Messages {
		if message.Sender != 0 {
			visit(message.SubmittedAt, message.GetLatency(), message.Urgent)
		}
	}
	for _, rejection := range b.Index.Rejections {
		visit(rejection.Time, history.Never, rejection.Urgent != nil && *rejection.Urgent)
	}
}

func (b *builder) summarizeMessages() Messages {
	messages := Messages{Rejected: len(b.Index.Rejections), RejectedByReason: map[string]int{}}
	var all, urgent, acknowledgements distribution
	b.visitMessages(func(_, latency history.Micros, isUrgent bool) {
		all = append(all, latency)
		if isUrgent {
			urgent = append(urgent, latency)
		}
		if latency != history.Never {
			messages.Delivered++
		}
	})
	for _, message := range b.Index.Messages {
		if message.Sender != 0 && message.AcknowledgedAt != history.Never {
			acknowledgements = append(acknowledgements, message.AcknowledgedAt-message.SubmittedAt)
		}
		if message.Rejection != nil {
			messages.Rejected++
			messages.RejectedByReason[getReason(message.Rejection)]++
		}
	}
	for _, sent := range b.Index.Messages {
		const maxTeamSize = 64 // the history does not name a message's channel
		if len(sent.Recipients) > maxTeamSize {
			messages.AllHandsReachMS = append(messages.AllHandsReachMS, measureReach(sent))
		}
	}
	for index := range b.Index.Rejections {
		messages.RejectedByReason[getReason(&b.Index.Rejections[index])]++
	}
	messages.Offered, messages.Acknowledged = len(all), len(acknowledgements)
	messages.P50MS, messages.P99MS, messages.P999MS = all.getPercentileMS(0.5), all.getPercentileMS(0.99), all.getPercentileMS(0.999)
	messages.UrgentP99MS = urgent.getPercentileMS(0.99)
	messages.AcknowledgeP50MS, messages.AcknowledgeP99MS = acknowledgements.getPercentileMS(0.5), acknowledgements.getPercentileMS(0.99)
	return messages
}
