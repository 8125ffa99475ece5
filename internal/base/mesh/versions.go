package mesh

// FirstVersion is the version of a mission until a bulletin sets another.
const FirstVersion = 1

// Versions relates the mission's version to the versions whose formats a node's program has. See docs/versions.md.
type Versions struct {
	Mission        int // as far as the node knows
	Oldest, Newest int
}

// Supports reports whether the program has the formats of version.
func (v Versions) Supports(version int) bool { return v.Oldest <= version && version <= v.Newest }

// IsOutdated reports whether the mission uses formats that are later than the program.
func (v Versions) IsOutdated() bool { return v.Mission > v.Newest }

// IsFrozen reports whether the formats of p are the same in every version. Maydays and texts need only such protocols.
func (p Protocol) IsFrozen() bool {
	switch p {
	case ProtocolJob, ProtocolCorrection, ProtocolAttachment, ProtocolPresence, ProtocolTelemetry, ProtocolDuplicate, ProtocolMissionLog:
		return false
	}
	return p < ProtocolCount
}

// CountUnreadable counts input that the node has ignored because it could not decode it, in Counters and in Unreadable.
func (e *Environment) CountUnreadable(name string) {
	if e.Unreadable == nil {
		e.Unreadable = Counters{}
	}
	e.Counters[name]++
	e.Unreadable[name]++
}
