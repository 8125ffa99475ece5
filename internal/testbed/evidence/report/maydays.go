package report

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Maydays holds the figures of all offered maydays. Their latencies run from the scheduled send to an inbox, and
// an undelivered mayday is infinitely late.
type Maydays struct {
	Offered   int    `json:"offered"`
	PostP50MS Figure `json:"post_p50_ms"`
	PostP99MS Figure `json:"post_p99_ms"`
	// The figures for all hands cover every pair of a mayday and a recipient.
	AllHandsP50MS     Figure `json:"all_hands_p50_ms"`
	AllHandsP99MS     Figure `json:"all_hands_p99_ms"`
	MissingDeliveries int    `json:"missing_deliveries"`
}

func (b *builder) summarizeMaydays() (maydays Maydays) {
	commandPost := b.scenario.FindCommandPost(b.Model.Trace.GetPosition)
	var post, allHands distribution
	for _, sent := range b.messages {
		if !sent.IsMayday {
			continue
		}
		maydays.Offered++
		b.visitRecipients(sent, func(recipient mesh.NodeID, latency history.Micros) {
			allHands = append(allHands, latency)
			if recipient == commandPost {
				post = append(post, latency)
			}
			if latency == history.Never {
				maydays.MissingDeliveries++
			}
		})
	}
	maydays.PostP50MS, maydays.PostP99MS = post.getPercentileMS(0.5), post.getPercentileMS(0.99)
	maydays.AllHandsP50MS, maydays.AllHandsP99MS = allHands.getPercentileMS(0.5), allHands.getPercentileMS(0.99)
	return maydays
}
