package event

import "math"

// Invariant: an action that keeps the assignee never replaces a concurrent one that changes it. A change of the assignee
// therefore takes the next multiple of assignmentStride as its Clock, and most other actions the next integer.
// Every release orders actions by Clock alone, so all agree.
// The confirmation of a person likewise takes the next multiple of confirmationStride, so that no answer undoes it.
const assignmentStride, confirmationStride = 1 << 16, 1 << 8

// GetNextSequence returns the client.Response.Sequence of an action whose author knows none above last.
func GetNextSequence(last uint32, changesAssignee, confirmsPerson bool) uint32 {
	switch {
	case last > math.MaxUint32-2*assignmentStride:
	case changesAssignee:
		return (last/assignmentStride + 1) * assignmentStride
	case confirmsPerson:
		return (last/confirmationStride + 1) * confirmationStride
	}
	return last + 1
}

// ChangesAssignee reports whether the event is an action with which an operator has chosen or released an assignee.
func (e *Event) ChangesAssignee() bool {
	return e.Kind == KindAction && e.Clock > 0 && e.Clock%assignmentStride == 0
}

// IsExtension reports whether the event is an action that only applies the action ActionID to further roots.
func (e *Event) IsExtension() bool { return e.Kind == KindAction && e.ActionID.Sequence != 0 }

// IsAdopted reports whether the event is an extension that its Witness, a command post, has made from the reports of rescuers.
func (e *Event) IsAdopted() bool { return e.IsExtension() && e.Witness != 0 }
