package fold

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// An incident lists about MaxIncidentMessages maydays, and clients and actions name only those. That limit must change no
// answer, so an unlisted mayday follows the listed ones around it. The functions of this file are the whole rule.

// maxNamedRunCount keeps an action within a datagram. Earlier runs follow from the names of the maydays.
const maxNamedRunCount = 2000

// runBounds holds one sequence number for each run of a sender.
type runBounds map[mesh.Peer]uint64

// markPreceding reports, for each of maydays, whether it is one of ids or is known to precede one, directly or through others.
// With includesAll, ids stands for all later ones of maydays.
func markPreceding(maydays []*event.Record, ids []message.ID, includesAll bool) []bool {
	isMarked, highest := make([]bool, len(maydays)), runBounds{}
	addIDs := func(ids ...message.ID) {
		for _, id := range ids {
			highest[id.Sender] = max(highest[id.Sender], id.Sequence)
		}
	}
	addIDs(ids...)
	for index, mayday := range slices.Backward(maydays) {
		if isMarked[index] = mayday.ID.Sequence <= highest[mayday.ID.Sender]; isMarked[index] || includesAll {
			addIDs(mayday.ID)
			addIDs(mayday.Names...)
		}
	}
	return isMarked
}

// markFollowing is the counterpart of markPreceding.
func markFollowing(maydays []*event.Record, ids []message.ID, includesAll bool) []bool {
	isMarked, lowest := make([]bool, len(maydays)), runBounds{}
	isReached := func(id message.ID) bool {
		sequence, isKnown := lowest[id.Sender]
		return isKnown && id.Sequence >= sequence
	}
	addID := func(id message.ID) {
		if !isReached(id) {
			lowest[id.Sender] = id.Sequence
		}
	}
	for _, id := range ids {
		addID(id)
	}
	for index, mayday := range maydays {
		if isMarked[index] = isReached(mayday.ID) || slices.ContainsFunc(mayday.Names, isReached); isMarked[index] || includesAll {
			addID(mayday.ID)
		}
	}
	return isMarked
}

// getMaydayClass returns the same text for the maydays that can stand for each other: those with the same readers, from a
// gateway or from none.
func (f *folder) getMaydayClass(mayday *event.Record) string {
	return fmt.Sprintf("%t %q %q", mayday.Origin == "", event.AppendScopes(nil, mayday.Scopes), f.listReaders(mayday))
}

// selectUnlisted returns, for each of the maydays of one incident, the index of the mayday that shows its text instead, or -1
// if it is listed. The first and the latest of each class are listed, so whoever has one of them gets each action. So is a mayday
// that no other is known to precede or to follow, because extendActions could not reach it.
func (f *folder) selectUnlisted(maydays []*event.Record) []int {
	substitutes, excessCount := slices.Repeat([]int{-1}, len(maydays)), len(maydays)-MaxIncidentMessages
	if excessCount <= 0 {
		return substitutes
	}
	classes, first, last := make([]string, len(maydays)), map[string]int{}, map[string]int{}
	for index, mayday := range maydays {
		classes[index] = f.getMaydayClass(mayday)
		if _, isKnown := first[classes[index]]; !isKnown {
			first[classes[index]] = index
		}
		last[classes[index]] = index
	}
	hasSuccessor, hasPredecessor := markPreceding(maydays, nil, true), markFollowing(maydays, nil, true)
	for index, class := range classes {
		if excessCount > 0 && index != first[class] && index != last[class] && hasSuccessor[index] && hasPredecessor[index] {
			substitutes[index], excessCount = first[class], excessCount-1
		}
	}
	return substitutes
}

// extendActions lets each action that names a full list replace the lower actions on the maydays between those that it names.
// maydays has those of one person and audience. cancellations holds the one that ends each, which separates incidents.
func (f *folder) extendActions(maydays []*event.Record, cancellations map[message.ID]*event.Record) {
	namedGroups := map[*event.Record]map[*event.Record]bool{} // by action: the cancellations of its maydays, or nil for none
	var actions []*event.Record
	for _, mayday := range maydays {
		for _, action := range f.decisions[mayday.ID] {
			if action.Kind != event.KindAction || len(action.Names) < MaxIncidentMessages {
				continue
			}
			if namedGroups[action] == nil {
				namedGroups[action], actions = map[*event.Record]bool{}, append(actions, action)
			}
			namedGroups[action][cancellations[mayday.ID]] = true
		}
	}
	for _, action := range slices.Backward(sortRecords(slices.Values(actions))) {
		isPreceding, isFollowing := markPreceding(maydays, action.Names, false), markFollowing(maydays, action.Names, false)
		for index, mayday := range maydays {
			winner := f.getWinner(mayday.ID)
			if isPreceding[index] && isFollowing[index] && namedGroups[action][cancellations[mayday.ID]] && winner != nil && event.Compare(&action.Event, &winner.Event) > 0 {
				f.decisions[mayday.ID] = sortRecords(slices.Values(append(f.decisions[mayday.ID], action)))
			}
		}
	}
}

// AddUnlistedMaydays returns ids with each unlisted mayday of an open incident for which ids has a later one of the same
// class. records must have the events of one person's maydays.
func AddUnlistedMaydays(view Viewpoint, records []*event.Record, ids []message.ID) []message.ID {
	if len(ids) == 0 {
		return ids
	}
	f, completed := newFolder(view, sortRecords(slices.Values(records))), slices.Clone(ids)
	for _, record := range Fold(view, records) {
		if record.Kind != KindMayday || !record.IsOpen() || record.RootIDs == nil {
			continue
		}
		latest := map[string]*event.Record{} // among ids, by class
		for _, id := range event.ParseIDs(slices.Concat(record.RootIDs, record.MessageIDs)...) {
			if slices.Contains(ids, id) {
				latest[f.getMaydayClass(f.byID[id])] = f.byID[id]
			}
		}
		for _, id := range event.ParseIDs(record.RootIDs...) {
			if later := latest[f.getMaydayClass(f.byID[id])]; later != nil && event.Compare(&f.byID[id].Event, &later.Event) < 0 && !slices.Contains(ids, id) {
				completed = append(completed, id)
			}
		}
	}
	return completed
}

// ListActionNames returns the roots that an action on the incident names: MessageIDs, and the last unlisted mayday of each of
// the latest maxNamedRunCount runs. With those, extendActions works on a handheld that may not read the later maydays.
func (i *Incident) ListActionNames() []message.ID {
	names, isNamed := event.ParseIDs(i.MessageIDs...), map[mesh.Peer]bool{}
	if i.Kind != KindMayday {
		return names
	}
	for _, id := range slices.Backward(event.ParseIDs(i.RootIDs...)) {
		if !isNamed[id.Sender] && len(isNamed) < maxNamedRunCount {
			names, isNamed[id.Sender] = append(names, id), true
		}
	}
	return names
}
