package console

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// listMarkerAddresses returns the addresses that have got the text of each edit of the marker uid that sender has. All texts differ.
func (h *history) listMarkerAddresses(sender *commandPost, uid string) (addresses []string) {
	waitUntilIdle()
	ids, err := sender.ListTopic(h.t.Context(), "marker/"+uid)
	require.NoError(h.t, err)
	edits, err := sender.ReadEvents(h.t.Context(), ids)
	require.NoError(h.t, err)
	edits = slices.DeleteFunc(edits, func(edit *event.Record) bool { return edit.Kind != event.KindMarker })
	for _, edit := range edits {
		for _, scope := range edit.Scopes {
			lacksText := func(other *event.Record) bool {
				return other.Body != nil && !slices.Contains(other.Scopes, scope) && !slices.Contains(other.Scopes, event.All)
			}
			switch {
			case slices.ContainsFunc(edits, lacksText):
			case scope.Kind == event.ScopeHandheld:
				addresses = append(addresses, scope.Handheld.String(), "Ana@"+scope.Handheld.String())
			case scope.Kind == event.ScopePerson && scope.Name != "":
				addresses = append(addresses, scope.Name+"@"+scope.Handheld.String())
			default:
				addresses = append(addresses, formatScopes([]event.Scope{scope})...)
			}
		}
	}
	return addresses
}

// sendUnaddressedEdit sends marker as TAK does without destinations. Everybody who has all edits that sender has may read it.
func (h *history) sendUnaddressedEdit(sender *commandPost, marker client.Marker) {
	connected := h.radio.Swap(nil) // no repair brings a further edit in between
	defer h.radio.Store(connected)
	addresses := h.listMarkerAddresses(sender, marker.UID)
	isMove := !marker.Deleted && slices.ContainsFunc(listAllIncidents(sender, ""), func(record *fold.Incident) bool {
		return record.ID == fold.MarkerPrefix+marker.UID && record.IsOpen() && record.Position != nil && *record.Position != *marker.Position
	})
	h.sendRoot(sender, "", marker, marker.Remarks)
	sent := getLastItem(h.roots)
	if isMove {
		sent.movedTo = marker.Position
	}
	sent.addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(sent.addresses, addresses, []string{"Ana@" + sender.self.String()}))))
}

// isReplacedDeletion reports whether a later deletion or move of the same marker and for the same scopes stands for deletion.
func (o *oracle) isReplacedDeletion(deletion *event.Record) bool {
	return (deletion.Kind == event.KindMarker || deletion.Kind == event.KindMove) && slices.ContainsFunc(slices.Collect(maps.Values(o.surviving)), func(later *event.Record) bool {
		return later.GetTopic() == deletion.GetTopic() && later.Traits == deletion.Traits && slices.Equal(later.Scopes, deletion.Scopes) && event.Compare(&later.Event, &deletion.Event) > 0
	})
}

// isOutdatedMove reports whether status is a move, and an edit that it does not move has replaced edit for the same readers.
func (o *oracle) isOutdatedMove(status, edit *event.Record) bool {
	return status.Kind == event.KindMove && slices.ContainsFunc(slices.Collect(maps.Values(o.surviving)), func(later *event.Record) bool {
		return later.Kind == event.KindMarker && later.Key == edit.Key && later.Traits == edit.Traits && slices.Equal(later.Scopes, edit.Scopes) && later.Clock >= status.Clock
	})
}

// hasLostMove reports whether the move of edit was sent, and was lost with the only disks that had it.
func (o *oracle) hasLostMove(edit *event.Record) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(o.sent)), func(move *event.Record) bool {
		return move.Kind == event.KindMove && move.Key == edit.Key && move.Clock == edit.Clock && move.GetAuthor() == edit.GetAuthor() && o.surviving[move.ID] == nil
	})
}

// checkMarkers requires that no handheld shows an edit that a later deletion without addresses ends, if any handheld has both.
func (o *oracle) checkMarkers() {
	for _, p := range o.listNodes() {
		for _, record := range listAllIncidents(p, "") {
			for _, sent := range o.roots {
				deletion := o.surviving[sent.id]
				if !record.IsMarker() || !record.IsOpen() || !sent.hasDefaultAudience || deletion == nil || !deletion.Has(event.End) || fold.MarkerPrefix+deletion.Key != record.ID || o.isReplacedDeletion(deletion) {
					continue
				}
				for _, edit := range o.held[p.self] {
					isServed := edit.Kind == event.KindMarker && edit.Key == deletion.Key && edit.Clock <= uint64(record.Marker.Version) && !edit.Has(event.Status) && o.isServed(deletion, edit)
					require.False(o.t, isServed && uint64(record.Marker.Version) < deletion.Clock, "%s shows the edit %s, which %s has deleted", p.self, edit.ID, deletion.ID)
				}
			}
		}
	}
}

// checkMovedMarkers requires that a handheld shows the position of an edit without addresses, whoever may read its text, if it has
// only earlier edits, and its author has one of those. The edit must have changed the position for its author.
func (o *oracle) checkMovedMarkers() {
	for _, sent := range o.roots {
		moved := o.held[sent.id.Sender.ID][sent.id]
		if sent.movedTo == nil || moved == nil || o.hasLostMove(moved) {
			continue
		}
		for _, p := range o.listNodes() {
			isServed, isLatest := false, true
			for _, edit := range o.held[p.self] {
				if edit.Kind == event.KindMarker && edit.Key == moved.Key {
					isServed = isServed || o.held[moved.GetAuthor()][edit.ID] != nil && !edit.Has(event.End) && o.isAnyMember(p.self, o.addresses[edit.ID], false) && o.isAnyMember(moved.GetAuthor(), o.addresses[edit.ID], false)
					isLatest = isLatest && (edit.ID == moved.ID || edit.Clock < moved.Clock)
				} else if edit.Kind == event.KindMove && edit.Key == moved.Key && edit.Clock == moved.Clock { // a concurrent edit's move may win the tie
					isLatest = isLatest && o.operationIndexes[edit.ID] == o.operationIndexes[moved.ID]
				}
			}
			for _, record := range listAllIncidents(p, "") {
				if isServed && isLatest && record.ID == fold.MarkerPrefix+moved.Key && record.IsOpen() && record.Position != nil && uint64(record.Marker.Version) <= moved.Clock {
					require.Equal(o.t, sent.movedTo, record.Position, "%s lacks the position of %s", p.self, moved.ID)
				}
			}
		}
	}
}

// listValidRoots omits the withdrawn sightings.
func listValidRoots(record *fold.Incident) (ids []string) {
	for index, id := range record.MessageIDs {
		if record.Kind != fold.KindSurvivor || record.Sightings[index].WithdrawnAt.IsZero() {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkStatusesAgree requires that each incident of a rescuer has the status and the assignee of a post's incident with one of its
// roots. That is undecided only while the posts show one of those as new, because of a root that the rescuer may lack.
func (o *oracle) checkStatusesAgree() {
	records := slices.DeleteFunc(listAllIncidents(o.pickNode(true), ""), func(record *fold.Incident) bool { return record.IsPrivate })
	for _, p := range o.listNodes() {
		for _, shown := range slices.Concat(listAllIncidents(p, ""), listAllIncidents(p, "Ana")) {
			ids, matchedCount, isEqual := listValidRoots(shown), 0, false
			for _, record := range records {
				if hasCommonMessage(record, shown) {
					matchedCount += len(slices.DeleteFunc(listValidRoots(record), func(id string) bool { return !slices.Contains(ids, id) }))
					isEqual = isEqual || record.Status == client.ResponseNew || record.Status == shown.Status && (!record.IsOpen() || record.AssigneeAddress == shown.AssigneeAddress)
				}
			}
			if shown.State == fold.StateActive && matchedCount > 0 && matchedCount == len(ids) && !isEqual {
				index := slices.IndexFunc(records, func(record *fold.Incident) bool { return hasCommonMessage(record, shown) })
				require.Fail(o.t, "statuses differ", "%s disagrees with the posts on %s", p.self, o.describe(p, records[index]))
			}
		}
	}
}

var cellPattern = regexp.MustCompile(`(?s)<td[^>]*>(.*?)</td>`)

// listLogRows returns the time, author, subject and event of each row of the shift report's log.
func (p *commandPost) listLogRows() (rows [][]string) {
	_, log := p.getShiftReport()
	var cells []string
	for _, match := range cellPattern.FindAllStringSubmatch(log, -1) {
		cells = append(cells, html.UnescapeString(match[1]))
	}
	return slices.Collect(slices.Chunk(cells[:len(cells)/4*4], 4))
}

// checkShiftLog requires one row for each mayday and marker edit for the posts, with its own time and text, and one for each action on a mayday.
func (o *oracle) checkShiftLog() {
	post := o.pickNode(true)
	rows, held := post.listLogRows(), o.held[post.self]
	countRows := func(sentAt string, matches func(row []string) bool) (count int) {
		for _, row := range rows {
			if row[0] == sentAt && matches(row) {
				count++
			}
		}
		return count
	}
	for _, sent := range o.roots {
		record := held[sent.id]
		if record == nil || !event.IncludesPosts(record.Scopes) || sent.secret == "" || !sent.isMayday && (record.Kind != event.KindMarker || record.Has(event.End)) {
			continue
		}
		require.Equal(o.t, 1, countRows(record.SentAt.Format(reportTimeLayout), func(row []string) bool {
			return strings.Contains(row[1], sent.callsign) && slices.Equal(secretPattern.FindAllString(row[2], -1), []string{sent.secret}) && (row[3] == "reported" || row[3] == "edited")
		}), "rows of %s in %q", sent.secret, rows)
	}
	for _, action := range held {
		namesMayday := slices.ContainsFunc(action.Names, func(id message.ID) bool {
			return held[id] != nil && held[id].Kind == event.KindMayday && event.IncludesPosts(held[id].Scopes)
		})
		if action.Kind == event.KindAction && !action.IsExtension() && namesMayday {
			require.Positive(o.t, countRows(action.SentAt.Format(reportTimeLayout), func(row []string) bool {
				return row[1] == o.getContact(action.GetAuthor()).Callsign && strings.HasPrefix(row[3], fmt.Sprint(action.Status))
			}), "rows of the action %s in %q", action.ID, rows)
		}
	}
}

// checkExports requires that both exports give a marker the assignees of its surviving, unreleased tasks, and a cancelled
// mayday the sending time of a cancellation.
func (o *oracle) checkExports() {
	post := o.pickNode(true)
	held, assignees, isReleased := o.held[post.self], map[string][]string{}, map[string]bool{}
	steps := map[string]fold.TaskChange{}
	for id, record := range held {
		var step fold.TaskChange
		if record.Kind == event.KindTask && json.Unmarshal(record.Body, &step) == nil {
			steps[id.String()], isReleased[step.TaskID] = step, isReleased[step.TaskID] || step.State == fold.TaskReleased
		}
	}
	for id, step := range steps {
		if step.State == fold.TaskAssigned && !isReleased[id] {
			assignees[fold.MarkerPrefix+step.Marker.UID] = append(assignees[fold.MarkerPrefix+step.Marker.UID], step.Assignee)
		}
	}
	for _, kind := range []string{fold.KindMarker, fold.KindSector, fold.KindMayday} {
		var collection struct {
			Features []struct{ Properties map[string]any }
		}
		post.getJSON("incidents.geojson?kind="+kind, &collection)
		rows, err := csv.NewReader(post.callEndpoint(http.MethodGet, "incidents.csv?kind="+kind, "").Body).ReadAll()
		require.NoError(o.t, err)
		require.Len(o.t, rows, len(collection.Features)+1)
		for index, feature := range collection.Features {
			getCell := func(column string) string {
				cell, _ := feature.Properties[column].(string)
				require.Equal(o.t, cell, rows[index+1][slices.Index(rows[0], column)], "column %s", column)
				return cell
			}
			id, isActive := rows[index+1][0], getCell("state") == fold.StateActive
			if kind == fold.KindMayday && !isActive {
				require.True(o.t, slices.ContainsFunc(slices.Collect(maps.Values(held)), func(end *event.Record) bool {
					return end.Cancels(&o.sent[event.ParseIDs(id)[0]].Event) && end.SentAt.Format(time.RFC3339) == getCell("ended_at")
				}), "ended_at of %s", id)
			} else if kind != fold.KindMayday && isActive {
				names := slices.DeleteFunc(strings.Split(getCell("assignee"), ", "), func(name string) bool { return name == "" })
				require.ElementsMatch(o.t, slices.Compact(slices.Sorted(slices.Values(assignees[id]))), names, id)
				require.Equal(o.t, len(names) > 0, getCell("status") == "assigned", id)
			}
		}
	}
}
