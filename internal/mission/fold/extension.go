package fold

import (
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: no reader derives the status of a root from events that another reader may lack. Where a command post has done
// so, Detail.UnnamedIDs lists that root until an extension of the deciding action names it. See event.Event.IsExtension.

// adoptedOperator is the Action.Operator of an action that a command post has taken from the reports of rescuers.
const adoptedOperator = "as reported by rescuers"

// addExtensions lists the action of each extension under the roots that the extension names. An action that this handheld
// lacks is represented by the fields that all of its extensions share, because a refold has only some of those.
func (f *folder) addExtensions(extensions []*event.Record) {
	type substituteKey struct { // an adopted extension must not decide the roots of another
		actionID message.ID
		clock    uint64
		status   client.ResponseStatus
		verdict  client.Verdict
		assignee string
	}
	substitutes := map[substituteKey]*event.Record{}
	for _, extension := range extensions {
		action := f.byID[extension.ActionID]
		if action == nil || action.Kind != event.KindAction {
			key := substituteKey{extension.ActionID, extension.Clock, extension.Status, extension.Verdict, extension.AssigneeAddress}
			if action = substitutes[key]; action == nil {
				action = &event.Record{Event: event.Event{
					ID: extension.ActionID, Kind: event.KindAction, Traits: extension.Traits, SentAt: extension.SentAt, Clock: extension.Clock, Decision: extension.Decision,
				}}
				action.ActionID, substitutes[key] = message.ID{}, action
			}
		} else if extension.IsAdopted() { // action decides only the roots that it names itself
			continue
		}
		for _, named := range extension.Names {
			id := f.getOriginalID(named)
			f.extensions[id] = append(f.extensions[id], extension)
			if index, isListed := slices.BinarySearchFunc(f.decisions[id], action, compareRecords); !isListed {
				f.decisions[id] = slices.Insert(f.decisions[id], index, action)
			}
		}
	}
}

// listExtensionIDs returns the extensions of the assignment action that name one of roots, in ascending order.
func (f *folder) listExtensionIDs(action *event.Record, roots []*event.Record) (ids []string) {
	for _, root := range roots {
		for _, extension := range f.extensions[root.ID] {
			if extension.ActionID == action.ID && action.Assignee != "" {
				ids = append(ids, extension.ID.String())
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// namesRoot reports whether action itself names root or a copy of it.
func (f *folder) namesRoot(action, root *event.Record) bool {
	return slices.Contains(action.Names, root.ID) || slices.ContainsFunc(f.copies[root.ID], func(copied *event.Record) bool { return slices.Contains(action.Names, copied.ID) })
}

func isAssignment(action *event.Record) bool {
	return action != nil && action.Assignee != "" && !isClosure(action)
}

func (f *folder) hasRescuerWitness(e *event.Record) bool {
	return e.GetSigner() != e.GetAuthor() && !f.Roster.GetContact(e.Witness).IsCommandPost
}

// isAdopted reports whether only the reports of rescuers apply action to the root id.
func (f *folder) isAdopted(action *event.Record, id message.ID) bool {
	return slices.ContainsFunc(f.extensions[id], func(extension *event.Record) bool { return extension.ActionID == action.ID && extension.IsAdopted() })
}

// isAttestedByRescuer reports whether no command post's own record applies action to the root id. It then decides no other root.
func (f *folder) isAttestedByRescuer(action *event.Record, id message.ID) bool {
	return f.hasRescuerWitness(action) || f.isAdopted(action, id)
}

// findOverrulingAction returns the action that takes the place of assignment on root, or nil. A post that had not heard of root
// has given the other roots of assignment to somebody else, or has released the assignee. A sighting keeps an assignee
// that an operator has chosen for it, because it may show another person.
func (f *folder) findOverrulingAction(root, assignment *event.Record) (overruling *event.Record) {
	if root == nil || !isAssignment(assignment) || root.Kind == event.KindSighting && assignment.ChangesAssignee() {
		return nil
	}
	overruling, isKnown := f.overrulings[assignment]
	if isKnown {
		return overruling
	}
	for _, named := range assignment.Names {
		decisions, isChanged := f.decisions[f.getOriginalID(named)], false
		index, _ := slices.BinarySearchFunc(decisions, assignment, compareRecords)
		for _, later := range decisions[index:] {
			if later.Kind != event.KindAction || later == assignment || f.isAttestedByRescuer(later, f.getOriginalID(named)) {
				continue
			}
			if isClosure(later) { // any further action may concern another incident
				break
			}
			if isChanged = isChanged || later.ChangesAssignee(); isChanged && (overruling == nil || compareRecords(later, overruling) > 0) {
				overruling = later
			}
		}
	}
	f.overrulings[assignment] = overruling
	return overruling
}

// listUnnamedRoots sets the UnnamedIDs of record, which is otherwise complete. roots omits the withdrawn and the unlisted ones.
func (f *folder) listUnnamedRoots(record *Incident, roots []*event.Record, deciding *event.Record) {
	if deciding == nil || record.State != StateActive || !f.Roster.GetContact(f.Self).IsCommandPost {
		return
	}
	for _, root := range roots {
		named := f.getNamingAction(root.ID)
		switch {
		case named == nil && record.Status != deciding.Status: // an operator has to see it first
		case named == nil:
			record.UnnamedIDs = append(record.UnnamedIDs, root.ID)
		case isAssignment(named) && named.AssigneeAddress != deciding.AssigneeAddress && named == f.getWinner(root.ID): // only an operator releases it
		case compareRecords(deciding, named) <= 0:
		case named.Status != deciding.Status || named.AssigneeAddress != deciding.AssigneeAddress || named.Verdict != deciding.Verdict:
			record.UnnamedIDs = append(record.UnnamedIDs, root.ID)
		}
	}
}
