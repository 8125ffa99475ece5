package link

const (
	// outgoingLossMemoryBytes is the airtime over which outgoingLossMeter averages.
	outgoingLossMemoryBytes = 32 * fullPacketAirBytes
	// Drops are radio loss if they continue at an earlier acknowledged rate divided by lossConfirmationFactor, or
	// below lossConfirmationRate, from which a link can hardly slow down.
	lossConfirmationFactor, lossConfirmationRate = 3, 1.5 * minRate
	// maxConfirmedLoss leaves room for maxLossRise, so that a wrong confirmation can always be revoked.
	maxConfirmedLoss, maxLossRise = 0.6, 0.15
	// confirmedLossDecay is the part of the confirmed loss that remains after a sample that contradicts it.
	confirmedLossDecay = 0.85
)

// outgoingLossMeter detects a radio that loses more packets toward the neighbor than from it, which path.loss does not
// show. The sender's own losses include the drops of full queues, so they count only if they outlast a rate far below
// what the link has delivered. A sender that joins others at a queue may pass that test by mistake. Its loss then
// rises with its rate, which revokes the confirmation. See journal/bugs/bug-new-one-way-loss.md.
type outgoingLossMeter struct {
	meanLoss      float64 // losses behind a queueing delay count as deliveries
	confirmedLoss float64
	peakAckedRate float64 // since the latest confirmation, and since meanLoss has exceeded the incoming loss
}

// recordLoss takes the airtime of one rate sample, and the part of it that was lost without a queueing delay.
func (m *outgoingLossMeter) recordLoss(sentBytes, lostBytes float64) {
	m.meanLoss = (m.meanLoss*outgoingLossMemoryBytes + lostBytes) / (outgoingLossMemoryBytes + sentBytes)
}

// confirmLoss updates confirmedLoss after recordLoss, and reports whether the sample has confirmed it anew.
func (m *outgoingLossMeter) confirmLoss(rate, ackedRate, incomingLoss float64, hasDrops bool) bool {
	m.peakAckedRate = max(m.peakAckedRate, ackedRate)
	switch {
	case m.meanLoss < incomingLoss+lossMargin/2:
		m.confirmedLoss, m.peakAckedRate = 0, 0
	case hasDrops && rate < max(m.peakAckedRate/lossConfirmationFactor, lossConfirmationRate):
		m.confirmedLoss, m.peakAckedRate = min(m.meanLoss, maxConfirmedLoss), 0
		return true
	case hasDrops || m.meanLoss > m.confirmedLoss+maxLossRise:
		m.confirmedLoss *= confirmedLossDecay
	}
	return false
}

// getLoss returns the radio's loss toward the neighbor, which is incomingLoss unless a higher one is confirmed.
func (m *outgoingLossMeter) getLoss(incomingLoss float64) float64 {
	return max(incomingLoss, m.confirmedLoss)
}
