package incident

import (
	"slices"

	"github.com/vuhara/swarmnet/client"
)

// findSeparateAssignment returns the closure of a part of a finding's valid sightings, or nil. If isCommandPost is set, it
// also returns an open action that the deciding action has not replaced, since one closure must not end both.
// The post that made either had the sightings in separate findings.
func (i *Incident) findSeparateAssignment(isCommandPost bool) *Action {
	if i.Kind != KindSurvivor || !i.IsOpen() || len(i.Actions) == 0 {
		return nil
	}
	deciding := getLast(i.Actions)
	var closure *Action
	hasOpenSighting := false
	for index, winner := range i.listWinners() {
		switch {
		case i.Sightings[index].isWithdrawn():
		case winner != nil && !winner.isOpen():
			closure = winner
		case isCommandPost && winner != nil && !slices.ContainsFunc(winner.MessageIDs, func(id string) bool { return slices.Contains(deciding.MessageIDs, id) }):
			return winner
		default:
			hasOpenSighting = true
		}
	}
	if !hasOpenSighting {
		return nil
	}
	return closure
}

// splitFinding returns one finding with the sightings whose winner is assignment, and one with the others.
func (i *Incident) splitFinding(assignment *Action) (parts []*Incident) {
	winners := i.listWinners()
	for _, isAssigned := range []bool{true, false} {
		part := i.clone()
		part.Sightings, part.MessageIDs, part.Briefing = nil, nil, nil
		for index, winner := range winners {
			if isAssigned == (winner == assignment) {
				part.Sightings, part.MessageIDs = append(part.Sightings, i.Sightings[index]), append(part.MessageIDs, i.MessageIDs[index])
			}
		}
		part.restrictToMessages()
		part.summarizeSightings(i.ReceivedAt)
		part.Sender, part.SentAt, parts = part.Sightings[0].Sender, part.Sightings[0].SentAt, append(parts, part)
	}
	return parts
}

// restrictToMessages gives a part of an incident the ID and the actions that belong to its MessageIDs.
func (i *Incident) restrictToMessages() {
	if !slices.Contains(i.MessageIDs, i.ID) {
		i.ID = i.MessageIDs[0]
	}
	i.Actions = slices.DeleteFunc(i.Actions, func(taken Action) bool {
		return !slices.ContainsFunc(taken.MessageIDs, func(id string) bool { return slices.Contains(i.MessageIDs, id) })
	})
	if len(i.Actions) == 0 {
		i.Briefing = nil
	}
}

// getAssignedPosition returns where the assignee of a finding was sent, or nil.
func (i *Incident) getAssignedPosition() *client.Position {
	if i.Assignee == "" || i.Briefing == nil {
		return nil
	}
	return i.Briefing.Position
}
