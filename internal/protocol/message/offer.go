package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// maxOfferAge is the age of a message that its holder has read from its disk.
const maxOfferAge = 365 * 24 * time.Hour

// maxTransitTime is what an exact age may lack: it counts the time on a message's holders, but not on the links between them.
const maxTransitTime = time.Minute

// offer is what a holder knows of a message's past, and of the swarm's delays. The past matters only after a handheld has lost its disk, and then selects a Flag.
// It never makes a recipient drop a message.
type offer struct {
	// age is a lower bound, by the monotonic time of the holder and of the sender.
	age time.Duration
	// isAgeExact is set by the sender, and by the drone to which it submitted the message.
	isAgeExact bool
	// isStale means that another holder may have delivered the message without this one's knowledge.
	isStale bool
	// wasPushed means that only congestion has delayed the push of the drone that has just admitted the message.
	wasPushed bool
	// feedbackTimeout is the holder's; see feedbackDelay.
	feedbackTimeout time.Duration
}

// feedbackTimeoutUnit fits a timeout of up to maxFeedbackTimeout into one byte.
const feedbackTimeoutUnit = 40 * time.Millisecond

func appendFeedbackTimeout(buffer wire.Buffer, timeout time.Duration) wire.Buffer {
	return buffer.Byte(byte(timeout / feedbackTimeoutUnit))
}

func readFeedbackTimeout(reader *wire.Reader) time.Duration {
	return time.Duration(reader.Byte()) * feedbackTimeoutUnit
}

// The flags of an encoded offer. Its age in milliseconds is in the bits above them.
const (
	offerHasExactAge = 1 << iota
	offerIsStale
	offerWasPushed
	offerAgeUnit
)

// provenance is when a holder got a message, by its Clock.
type provenance struct {
	createdBy  time.Duration
	isAgeExact bool
}

// getRecoveredProvenance returns that of a message from an earlier run of this node.
func (p *port) getRecoveredProvenance() provenance {
	return provenance{createdBy: p.Clock.Now() - maxOfferAge}
}

func (p provenance) buildOffer(clock mesh.Clock, isStale bool) offer {
	return offer{age: clock.Now() - p.createdBy, isAgeExact: p.isAgeExact, isStale: isStale}
}

func (p *port) addFeedbackTimeout(offered offer) offer {
	offered.feedbackTimeout = p.getFeedbackTimeout(false)
	return offered
}

func (o offer) appendTo(buffer wire.Buffer) wire.Buffer {
	flags := encodeFlag(o.isAgeExact, offerHasExactAge) | encodeFlag(o.isStale, offerIsStale) | encodeFlag(o.wasPushed, offerWasPushed)
	return appendFeedbackTimeout(buffer.Uint(uint64(max(o.age, 0).Milliseconds())*offerAgeUnit|uint64(flags)), o.feedbackTimeout)
}

func readOffer(reader *wire.Reader) offer {
	value := reader.Uint()
	ageMs := min(value/offerAgeUnit, uint64(maxOfferAge.Milliseconds()))
	return offer{time.Duration(ageMs) * time.Millisecond, value&offerHasExactAge != 0, value&offerIsStale != 0, value&offerWasPushed != 0, readFeedbackTimeout(reader)}
}
