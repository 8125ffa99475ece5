package incident

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// maxCancellations bounds the cancellations of one person that have no order among them.
	maxCancellations = 16
	// maxAfterCount bounds MaydayMessage.After.
	maxAfterCount = 16
	// maxComparedEnded is the number of a person's latest ended incidents that a new mayday is compared with.
	maxComparedEnded = 8
	// maxMaydayTextBytes bounds the texts of one incident.
	maxMaydayTextBytes = 2 * message.MaxBodyBytes
)

// MaydayMessage is one mayday or cancellation; see client.Mayday.
type MaydayMessage struct {
	ID             string           `json:"id"`
	After          []string         `json:"after,omitempty"`
	Except         []string         `json:"except,omitempty"`
	Text           string           `json:"text,omitempty"`
	Position       *client.Position `json:"position,omitempty"`
	PositionSource string           `json:"position_source,omitempty"`
	SenderStart    *client.Position `json:"sender_start,omitempty"`
	LastReportID   string           `json:"last_report_id,omitempty"`
	IsAllHands     bool             `json:"all_hands,omitempty"`
	Origin         string           `json:"origin,omitempty"` // see NewOriginKey
	SentAt         time.Time        `json:"sent_at"`
	ReceivedAt     time.Time        `json:"received_at"`
	RepeatedAt     time.Time        `json:"repeated_at,omitzero"` // the sending time of the repeat that brought it
}

// precedes reports whether m is known to have been sent before other. Neither precedes the other if their sender
// has lost its disk between them.
func (m MaydayMessage) precedes(other MaydayMessage) bool {
	id, _ := message.ParseID(m.ID) // an invalid ID names no incarnation
	if otherID, _ := message.ParseID(other.ID); otherID.Sender == id.Sender {
		return id.Sequence < otherID.Sequence
	}
	return other.followsRun(id.Sender)
}

// followsRun reports whether After shows that run of the sender's handheld to have ended before m.
func (m MaydayMessage) followsRun(run mesh.Peer) bool {
	return slices.ContainsFunc(m.After, func(text string) bool {
		earlier, _ := message.ParseID(text)
		return earlier.Sender == run
	})
}

// SortMaydays puts each person's later incident before an earlier one, which a command post may have reopened.
// The others keep their indexes.
func SortMaydays(records []*Incident) {
	indexes := map[string][]int{}
	for index, record := range records {
		for _, earlier := range indexes[record.Address] {
			if records[index].IsOpen() && getLast(records[earlier].Maydays).precedes(getLast(records[index].Maydays)) {
				records[earlier], records[index] = records[index], records[earlier]
			}
		}
		indexes[record.Address] = append(indexes[record.Address], index)
	}
}

// includePredecessors marks each of maydays that isSelected, or that precedes a marked one.
func includePredecessors(maydays []MaydayMessage, isSelected func(index int) bool) []bool {
	isMarked := make([]bool, len(maydays))
	for index, mayday := range slices.Backward(maydays) {
		isMarked[index] = isSelected(index)
		for later := index + 1; later < len(maydays) && !isMarked[index]; later++ {
			isMarked[index] = isMarked[later] && mayday.precedes(maydays[later])
		}
	}
	return isMarked
}

func (i *Incident) listAllHandsMaydays() []MaydayMessage {
	return slices.DeleteFunc(slices.Clone(i.Maydays), func(mayday MaydayMessage) bool { return !mayday.IsAllHands })
}

// joinTexts returns the distinct texts of maydays, each on its own line.
func joinTexts(maydays []MaydayMessage) (joined string) {
	for _, mayday := range maydays {
		if !strings.Contains("\n"+joined+"\n", "\n"+mayday.Text+"\n") {
			joined = strings.Trim(joined+"\n"+mayday.Text, "\n")
		}
	}
	return joined
}

func countTextBytes(maydays []MaydayMessage) (sizeBytes int) {
	for _, mayday := range maydays {
		sizeBytes += len(mayday.Text)
	}
	return sizeBytes
}

// hasCancellations reports whether the entry is the reference that holds a person's cancellations.
func (e *entry) hasCancellations() bool {
	return strings.HasPrefix(e.id, referencePrefix+getMaydayKey(""))
}

// ListMaydayIDs implements service.History.
func (l *Log) ListMaydayIDs(address string) (ids []string) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, member := range l.index.groups[getMaydayKey(address)] {
		if member.state == StateActive {
			ids = append(append(ids, member.id), member.keys...)
		}
	}
	return ids
}

// ListOwnMaydays returns the open maydays of the handheld's owner, once the log has applied every message
// that the handheld has. It fails if that takes longer than maxRefreshWait.
func (l *Log) ListOwnMaydays(ctx context.Context) ([]*Incident, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRefreshWait)
	defer cancel()
	l.hasOutboxChanged.Store(true) // the caller may have learned of its message before the log's observer
	err := l.applyPending(ctx)
	if err != nil {
		return nil, fmt.Errorf("the incident log is not current: %w", err)
	}
	return l.readEntries(ctx, l.listOpenMaydays(l.handheld.GetContact().Address()))
}

func (l *Log) listOpenMaydays(address string) []*entry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.DeleteFunc(slices.Clone(l.index.groups[getMaydayKey(address)]), func(e *entry) bool { return !e.isOpen() })
}

// CancelPhoneMayday cancels the open mayday of a phone of this handheld, which need not be paired any more.
func (l *Log) CancelPhoneMayday(ctx context.Context, callsign string) error {
	phone := l.handheld.GetRoster().GetPhone(l.handheld.GetContact().ID, callsign)
	if len(l.listOpenMaydays(phone.Address())) == 0 {
		return fmt.Errorf("open mayday of phone %q %w", callsign, service.ErrNotFound)
	}
	_, err := l.handheld.SendMessage(ctx, message.Request{IncludesSender: true, Content: message.Content{
		Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(`{"cancel":true}`), Urgent: true, SenderPhone: callsign,
	}})
	return err
}

// getMaydayIncidents returns the incidents of address that are not cancelled, and the latest that are. The most
// recently changed is first.
func (t *transaction) getMaydayIncidents(address string) []*Incident {
	entries, endedCount := slices.SortedFunc(slices.Values(t.log.index.groups[getMaydayKey(address)]), compareByChange), 0
	var selected []*entry
	for _, member := range entries {
		if member.state != StateActive {
			endedCount++
		}
		if member.state == StateActive || endedCount <= maxComparedEnded {
			selected = append(selected, member)
		}
	}
	return t.getIncidents(selected)
}

// applyMayday gives the same result in whichever order a person's maydays, cancellations and their repeats arrive.
func (t *transaction) applyMayday(cause input, mayday client.Mayday) {
	deliveredID := cause.ID
	cause.ID = getOriginalID(cause, mayday.RepeatOf)
	added := MaydayMessage{
		ID: cause.ID.String(), After: mayday.After[max(0, len(mayday.After)-maxAfterCount):], SentAt: getSentTime(cause), ReceivedAt: cause.ReceivedAt.UTC(),
	}
	if mayday.Cancel {
		added.Except = mayday.Except
		t.applyCancellation(cause, added)
		return
	}
	added.Text, added.Position, added.SenderStart = mayday.Text, getValidPosition(mayday.Position), getValidPosition(mayday.SenderStart)
	added.IsAllHands, added.Origin, added.LastReportID = cause.Channel == message.AllHands, cause.origin, mayday.LastReportID
	if mayday.PositionSource == client.PositionSourcePairedHandheld || mayday.PositionSource == PositionSourceLastKnown {
		added.PositionSource = mayday.PositionSource
	}
	if deliveredID != cause.ID {
		added.RepeatedAt = added.SentAt
	}
	if t.hasKey(added.ID) {
		t.restoreChannel(added, cause)
	} else {
		t.addMayday(cause, added)
	}
}

// restoreChannel completes a mayday that came as a copy for this handheld, which has no channel.
func (t *transaction) restoreChannel(original MaydayMessage, cause input) {
	record := t.getIncident(original.ID)
	if record == nil || !original.IsAllHands {
		return
	}
	if index := slices.IndexFunc(record.Maydays, func(known MaydayMessage) bool { return known.ID == original.ID && !known.IsAllHands }); index >= 0 {
		record.Maydays[index].IsAllHands, record.IsAllHands = true, true
		t.saveIncident(record, cause.Cursor)
	}
}

// addMayday keeps one incident from a person's first mayday to its cancellation. A further mayday adds its text
// and position, and needs a new acknowledgement. After a closure it starts a new incident.
func (t *transaction) addMayday(cause input, added MaydayMessage) {
	address := t.getSender(cause).Address
	records := t.getMaydayIncidents(address)
	cancellations := t.getReference(getMaydayKey(address)).Maydays
	isCancelled := slices.ContainsFunc(cancellations, added.precedes) ||
		slices.ContainsFunc(records, func(known *Incident) bool {
			return known.State != StateActive && slices.ContainsFunc(known.Maydays, added.precedes)
		})
	isCancelled = isCancelled && !slices.ContainsFunc(cancellations, func(known MaydayMessage) bool { return slices.Contains(known.Except, added.ID) })
	record := selectMaydayIncident(slices.DeleteFunc(records, func(known *Incident) bool {
		isSeparate := cause.groupIDs != nil && !slices.ContainsFunc(known.MessageIDs, func(id string) bool { return slices.Contains(cause.groupIDs, id) })
		return isSeparate || isCancelled == (known.State == StateActive) || !known.hasAudience(cause.audience)
	}), added)
	if record == nil {
		record = t.newIncident(KindMayday, cause)
	}
	if isCancelled && record.State == StateActive {
		record.State, record.EndedAt = StateCancelled, added.ReceivedAt
	}
	if added.SenderStart == nil && added.Position != nil {
		added.SenderStart = t.getKnownPositions()[address].position
	}
	record.insertMayday(added)
	if record.getLocatedMaydayID() == added.ID {
		record.TrackedReportIDs = nil
	}
	record.summarizeMaydays()
	t.locateSender(record)
	if slices.Contains(record.MessageIDs, added.ID) {
		t.saveWithMessage(record, cause)
		t.shareMaydayPositions(address)
	}
}

// selectMaydayIncident returns the one of records that has the next mayday after added, or else the first open one, or nil.
func selectMaydayIncident(records []*Incident, added MaydayMessage) (selected *Incident) {
	var next MaydayMessage
	for _, record := range records {
		if index := slices.IndexFunc(record.Maydays, added.precedes); index >= 0 && (selected == nil || record.Maydays[index].precedes(next)) {
			selected, next = record, record.Maydays[index]
		}
	}
	if index := slices.IndexFunc(records, (*Incident).IsOpen); selected == nil && index >= 0 {
		return records[index]
	}
	return selected
}

// mergeNamedMaydays joins a person's closed incidents among messageIDs to the latest one. The post that names them
// in one open action has them in one incident, and each later action of this handheld must name them all too.
func (t *transaction) mergeNamedMaydays(messageIDs []string, cause input) {
	var entries []*entry
	for _, id := range messageIDs {
		if found := t.log.index.findEntry(id); found != nil && found.kind == KindMayday && found.state == StateActive {
			entries = getUnion(entries, []*entry{found})
		}
	}
	if len(entries) < 2 {
		return
	}
	for _, earlier := range t.getIncidents(entries[:len(entries)-1]) {
		latest := t.getIncident(getLast(entries).id)
		if latest == nil || earlier.IsOpen() || earlier.Address != latest.Address || !earlier.hasAudience(latest.Audience) {
			continue
		}
		for _, mayday := range earlier.Maydays {
			latest.insertMayday(mayday)
			latest.setEndState([]string{mayday.ID}, earlier.EndStates[mayday.ID])
		}
		for _, taken := range earlier.Actions {
			latest.addAction(taken)
		}
		latest.SentAt, latest.ReceivedAt = latest.Maydays[0].SentAt, latest.Maydays[0].ReceivedAt
		latest.summarizeMaydays()
		t.locateSender(latest)
		if t.err == nil {
			t.log.deleteIncident(earlier.ID)
			t.saveIncident(latest, cause.Cursor)
		}
	}
}

// insertMayday keeps Maydays in order and within its limits. The sender's clock orders what nothing else does.
func (i *Incident) insertMayday(added MaydayMessage) {
	index := len(i.Maydays)
	for index > 0 && !i.Maydays[index-1].precedes(added) && added.SentAt.Before(i.Maydays[index-1].SentAt) {
		index--
	}
	if successor := slices.IndexFunc(i.Maydays[:index], added.precedes); successor >= 0 {
		index = successor
	}
	i.Maydays = slices.Insert(i.Maydays, index, added)
	if len(i.Maydays) > maxIncidentMessages {
		i.removeMiddleMayday()
	}
	for index := 1; index < len(i.Maydays)-1 && countTextBytes(i.Maydays) > maxMaydayTextBytes; index++ {
		i.Maydays[index].Text = truncateMiddle(i.Maydays[index].Text, maxAnswerBytes)
	}
}

// removeMiddleMayday moves the text of one mayday to the first of the same channel and source. The first and the
// latest of each stay: one identifies the incident to an assignee, and a gateway needs the other.
func (i *Incident) removeMiddleMayday() {
	for index, removed := range i.Maydays {
		isSimilar := func(other MaydayMessage) bool {
			return other.IsAllHands == removed.IsAllHands && (other.Origin == "") == (removed.Origin == "")
		}
		first := slices.IndexFunc(i.Maydays[:index], isSimilar)
		if first < 0 || !slices.ContainsFunc(i.Maydays[index+1:], isSimilar) {
			continue
		}
		i.Maydays[first].Text = truncateMiddle(joinTexts([]MaydayMessage{i.Maydays[first], removed}), message.MaxBodyBytes)
		if next := &i.Maydays[index+1]; next.Position == nil && removed.Position != nil && removed.PositionSource != client.PositionSourcePairedHandheld {
			next.Position, next.PositionSource = removed.Position, PositionSourceLastKnown
		}
		i.Maydays = slices.Delete(i.Maydays, index, index+1)
		return
	}
}

// getLocatedMaydayID returns the ID of the latest mayday that has its sender's own position, or "".
func (i *Incident) getLocatedMaydayID() string {
	return cmp.Or(selectLocatedMayday(i.Maydays), &MaydayMessage{}).ID
}

// summarizeMaydays derives the incident's messages, texts and position from Maydays.
func (i *Incident) summarizeMaydays() {
	previous := *i
	i.MessageIDs, i.Text, i.LatestText, i.IsAllHands = nil, truncateMiddle(joinTextsWithLatest(i.Maydays), maxMaydayTextBytes), "", false
	i.Position, i.PositionSource, i.PositionAt, i.SenderStart, i.SenderPosition, i.RepeatedAt = nil, "", time.Time{}, nil, nil, time.Time{}
	for _, mayday := range i.Maydays {
		if mayday.RepeatedAt.After(i.RepeatedAt) {
			i.RepeatedAt = mayday.RepeatedAt
		}
		i.MessageIDs, i.LatestText, i.IsAllHands = append(i.MessageIDs, mayday.ID), cmp.Or(mayday.Text, i.LatestText), i.IsAllHands || mayday.IsAllHands
	}
	for _, mayday := range i.listPositionMaydays() {
		hasOwnPosition := i.Position != nil && i.PositionSource != client.PositionSourcePairedHandheld
		switch {
		case mayday.Position != nil && mayday.PositionSource != client.PositionSourcePairedHandheld:
			i.Position, i.PositionSource, i.PositionAt, i.SenderStart = mayday.Position, mayday.PositionSource, mayday.ReceivedAt, mayday.SenderStart
		case mayday.Position != nil && !hasOwnPosition: // without PositionAt, a recent position of the phone itself replaces it
			i.Position, i.PositionSource = mayday.Position, mayday.PositionSource
		case hasOwnPosition:
			i.PositionSource = PositionSourceLastKnown
		}
	}
	// Tracking may have found a later position.
	switch {
	case i.PositionSource == "" && i.Position != nil:
		if previous.PositionAt.Equal(i.PositionAt) && !HasMoved(previous.Position, i.Position) {
			i.SenderStart, i.SenderPosition = cmp.Or(i.SenderStart, previous.SenderStart), previous.SenderPosition
		}
	case i.PositionSource == PositionSourceLastKnown && slices.Contains(previous.MessageIDs, i.getLocatedMaydayID()) && (previous.SenderPosition != nil || !i.TrackedAt.IsZero()):
		i.Position, i.PositionAt = cmp.Or(previous.SenderPosition, previous.Position), slices.MaxFunc([]time.Time{previous.PositionAt, i.TrackedAt}, time.Time.Compare)
	case previous.PositionSource == PositionSourceLastKnown && previous.PositionAt.After(i.PositionAt) && i.PositionSource != client.PositionSourcePairedHandheld:
		i.Position, i.PositionSource, i.PositionAt = previous.Position, previous.PositionSource, previous.PositionAt
	}
}

// applyCancellation ends the person's maydays that precede cancellation, and keeps it for those that have not arrived.
// Where the order is lost with a disk, it ends only the maydays that have arrived and have an earlier time.
// One from a snapshot may be of any age, so it ends none of those.
func (t *transaction) applyCancellation(cause input, cancellation MaydayMessage) {
	address := t.getSender(cause).Address
	reference := t.getReference(getMaydayKey(address))
	if slices.ContainsFunc(reference.Maydays, func(known MaydayMessage) bool { return known.ID == cancellation.ID || cancellation.precedes(known) }) {
		return
	}
	for _, record := range t.getMaydayIncidents(address) {
		isCancelled := includePredecessors(record.Maydays, func(index int) bool {
			mayday := record.Maydays[index]
			return mayday.precedes(cancellation) || !cause.isFromSnapshot && !cancellation.precedes(mayday) && mayday.SentAt.Before(cancellation.SentAt)
		})
		for index, mayday := range record.Maydays {
			isCancelled[index] = isCancelled[index] && !slices.Contains(cancellation.Except, mayday.ID)
		}
		if record.State == StateActive && slices.Contains(isCancelled, true) {
			t.cancelMaydays(record, isCancelled, cause)
		}
	}
	reference.Maydays = append(slices.DeleteFunc(reference.Maydays, func(known MaydayMessage) bool { return known.precedes(cancellation) }), cancellation)
	reference.Maydays = reference.Maydays[max(0, len(reference.Maydays)-maxCancellations):]
	reference.Sender, reference.State, reference.EndedAt = t.getSender(cause), StateCancelled, cancellation.ReceivedAt
	t.saveIncident(reference, cause.Cursor)
}

// cancelMaydays ends record. Its maydays that have overtaken the cancellation, or that it excepts, become an incident of their own.
func (t *transaction) cancelMaydays(record *Incident, isCancelled []bool, cause input) {
	parts := []*Incident{record}
	if slices.Contains(isCancelled, false) {
		var ended, open []MaydayMessage
		for index, mayday := range record.Maydays {
			if isCancelled[index] {
				ended = append(ended, mayday)
			} else {
				open = append(open, mayday)
			}
		}
		parts = []*Incident{record.selectMaydays(ended), record.selectMaydays(open)}
		if parts[0].ID != record.ID && parts[1].ID != record.ID {
			parts[0].ID = record.ID
		}
		t.locateSender(parts[1])
	}
	parts[0].State, parts[0].EndedAt = StateCancelled, cause.ReceivedAt.UTC()
	for _, part := range parts {
		t.saveIncident(part, cause.Cursor)
	}
}

// selectMaydays returns a copy that has only maydays, and the actions that name them.
func (i *Incident) selectMaydays(maydays []MaydayMessage) *Incident {
	part := i.clone()
	part.Maydays, part.SentAt, part.ReceivedAt = maydays, maydays[0].SentAt, maydays[0].ReceivedAt
	part.summarizeMaydays()
	part.restrictToMessages()
	return part
}
