package incident

import "github.com/vuhara/swarmnet/internal/mission/fold"

// restartCursorGap exceeds the cursors that a run can have shown without writing them.
const restartCursorGap = 1 << 20

// hasSameContent reports whether two versions of an incident differ at most in its sender's position, its pictures and its assignee's updates.
func hasSameContent(previous, current *fold.Incident) bool {
	compared := *current
	compared.Position, compared.At, compared.PositionSource, compared.PositionAt = previous.Position, previous.At, previous.PositionSource, previous.PositionAt
	compared.SenderPosition, compared.TrackedAt, compared.Briefing, compared.Detail = previous.SenderPosition, previous.TrackedAt, previous.Briefing, previous.Detail
	compared.MaydayReaders, compared.MarkerEdits = current.MaydayReaders, current.MarkerEdits // a part that a person may now read is news
	if len(previous.ListValidSightings()) == len(current.ListValidSightings()) {              // a copy of a report only replaces its pictures
		compared.Sightings, compared.HasThumbnail = previous.Sightings, previous.HasThumbnail
	}
	return isSameIncident(previous, &compared)
}

// assignCursors gives each of changed that has news a higher cursor than any that a query has returned. The cursors of its
// events do not ensure that: the log folds urgent events first, and an event can change an incident that it is no part of.
func (r *refold) assignCursors(changed []*fold.Incident) {
	shownCursor := r.shownCursor
	for _, record := range changed {
		if previous := r.previous[record.ID]; previous == nil || !hasSameContent(previous, record) {
			record.Cursor = max(record.Cursor, shownCursor+1)
		}
		r.shownCursor = max(r.shownCursor, record.Cursor)
	}
}
