package incident

// HasAppliedEarlierRuns implements service.History.
func (l *Log) HasAppliedEarlierRuns() bool { return l.hasAppliedOutbox.Load() }

// ListOpenMaydayIDs implements service.History.
func (l *Log) ListOpenMaydayIDs(address string) (ids []string, appliedSequence uint64) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, member := range l.index.groups[getMaydayKey(address)] {
		if member.isOpen() {
			ids = append(append(ids, member.id), member.keys...)
		}
	}
	select {
	case <-l.loaded:
		return ids, l.summary.OutboxSequence
	default:
		return ids, 0
	}
}
