package incident

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// Disk damage destroys values and leaves their keys. The log therefore keeps the outline of each mayday in a key, and
// shows an open mayday from that if it has neither its event nor its incident. A handheld never evicts a mayday.

func getMaydayKey(outline fold.MaydayOutline) string {
	encoded, _ := json.Marshal(outline) // it has only texts, integers and flags
	return maydayPrefix + string(encoded)
}

func (l *Log) loadMaydayOutlines(ctx context.Context) error {
	return l.handheld.VisitRecords(ctx, maydayPrefix, func(stored service.Record) error {
		var outline fold.MaydayOutline
		if json.Unmarshal([]byte(strings.TrimPrefix(stored.Key, maydayPrefix)), &outline) == nil {
			l.maydayOutlines[outline.ID] = outline
		}
		return checkReadable(stored)
	})
}

// storeMaydayOutlines needs the mutex.
func (l *Log) storeMaydayOutlines(record *fold.Incident) {
	for _, outline := range record.ListMaydayOutlines() {
		previous, isStored := l.maydayOutlines[outline.ID]
		if isStored && getMaydayKey(previous) == getMaydayKey(outline) {
			continue
		}
		if isStored {
			l.delete(getMaydayKey(previous))
		}
		l.put(getMaydayKey(outline), []byte{})
		l.maydayOutlines[outline.ID] = outline
	}
}

// refoldUnlistedMaydays derives the incidents of the maydays that no loaded incident has.
func (l *Log) refoldUnlistedMaydays(ctx context.Context) error {
	r := l.beginRefold(ctx)
	for _, id := range slices.SortedFunc(maps.Keys(l.maydayOutlines), event.CompareIDs) {
		if l.index.findEntry(id.String()) == nil {
			r.request(id)
		}
	}
	if r.pendingIDs == nil {
		return nil
	}
	return r.run()
}

// addLostMaydays notes the maydays among ids whose events are damaged, and requests the events that may end or locate them.
func (r *refold) addLostMaydays(ids []message.ID) error {
	for _, id := range ids {
		outline, isMayday := r.maydayOutlines[id]
		if !isMayday || r.events[id] != nil || slices.ContainsFunc(r.lost, func(other fold.MaydayOutline) bool { return other.ID == id }) {
			continue
		}
		r.lost = append(r.lost, outline)
		for _, topic := range []string{event.GetMaydayTopic(outline.GetAddress()), event.GetPositionTopic(outline.GetAddress())} {
			relatedIDs, err := r.handheld.ListTopic(r.ctx, topic)
			if err != nil {
				return err
			}
			r.request(relatedIDs...)
		}
		if found := r.index.findEntry(id.String()); found != nil {
			if err := r.addIncidents([]string{found.id}, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// foldLostMaydays returns the incidents of the open maydays that are damaged, and that none of shown has.
func (r *refold) foldLostMaydays(shown []*fold.Incident) []*fold.Incident {
	return fold.FoldLost(r.viewpoint, r.events, slices.DeleteFunc(slices.Clone(r.lost), func(outline fold.MaydayOutline) bool {
		return slices.ContainsFunc(shown, func(record *fold.Incident) bool {
			return record.Kind == fold.KindMayday && slices.Contains(listRootIDs(record), outline.ID.String())
		})
	}))
}
