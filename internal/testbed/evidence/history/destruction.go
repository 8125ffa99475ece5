package history

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// youngAge is how long after its acknowledgement a message may still be on neighboring nodes only.
const youngAge = 3 * Second

// IsLostYoung reports whether an acknowledged message is missing at a recipient that runs, and its sender and all
// its holders were destroyed within 3 s of its acknowledgement. Promise P3 excuses such a message.
func (t *Timeline) IsLostYoung(message *Message) bool {
	if message.AcknowledgedAt == Never {
		return false
	}
	limit := message.AcknowledgedAt + youngAge
	if t.getHandheldDestructionTime(message.Sender, message.SubmittedAt) > limit {
		return false
	}
	destroyedHolders := map[mesh.NodeID]bool{}
	for _, stored := range message.Copies {
		switch destroyedAt := t.getDroneDestructionTime(stored.Drone, stored.Time); {
		case stored.ReleasedAt <= min(destroyedAt, limit): // it was no holder any more
		case destroyedAt > limit:
			return false
		default:
			destroyedHolders[stored.Drone] = true
		}
	}
	return len(destroyedHolders) >= 2 && len(t.ListMissedRecipients(message)) > 0
}

// ListMissedRecipients returns the recipients that lack message, except those that stay dead.
func (t *Timeline) ListMissedRecipients(message *Message) (missed []mesh.NodeID) {
	for _, recipient := range message.Recipients {
		if message.GetDeliveryTime(recipient) == Never && !t.IsDownAtEnd(recipient) {
			missed = append(missed, recipient)
		}
	}
	return missed
}

// getHandheldDestructionTime returns the time of the first kill from start on after which handheld stayed dead or
// returned with an empty disk, or Never.
func (t *Timeline) getHandheldDestructionTime(handheld mesh.NodeID, start Micros) Micros {
	outages := t.outages[handheld]
	if index := slices.IndexFunc(outages, func(o outage) bool { return o.start >= start && (o.end == Never || o.disk == DiskEmpty) }); index >= 0 {
		return outages[index].start
	}
	return Never
}

// getDroneDestructionTime is getHandheldDestructionTime for a drone.
func (t *Timeline) getDroneDestructionTime(drone mesh.NodeID, start Micros) Micros {
	killedAt := Never
	for _, fault := range t.getDroneFaults(drone, start, Never) {
		switch {
		case fault.FaultKind == FaultKill:
			killedAt = min(killedAt, fault.Time)
		case fault.FaultKind == FaultRestart && fault.Disk == DiskEmpty:
			return killedAt
		case fault.FaultKind == FaultRestart:
			killedAt = Never
		}
	}
	return killedAt
}
