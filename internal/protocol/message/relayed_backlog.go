package message

// maxEscalatedBacklog is the number of open messages above which a mayday to all hands escalates no backlog on a relayed handheld or a relay.
const maxEscalatedBacklog = 8

// hasRelayedBacklog reports whether this handheld has more than maxEscalatedBacklog open messages and shares its path to a drone with others.
// A relayed handheld hears no wave, so it cannot tell a burst, and the backlogs of its whole team would pass one gateway without flow control.
func (s *sender) hasRelayedBacklog() bool {
	return s.outbox.open.Len() > maxEscalatedBacklog && len(s.network.ListDirectPeers()) > 0 && s.network.HasUplink()
}
