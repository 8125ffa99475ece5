package fold

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxMaydayTextBytes bounds the texts of one incident, and shortenedTextBytes a middle one beyond that.
const maxMaydayTextBytes, shortenedTextBytes = 2 * message.MaxBodyBytes, 1000

// UnorderedCancellationWarning is the warning of an open mayday that its sender may have meant to cancel.
const UnorderedCancellationWarning = "The sender also sent a cancellation, but a lost disk hides whether that came before or after this mayday. The mayday stays open until the sender cancels it again."

// MaydayMessage is one mayday; see client.Mayday.
type MaydayMessage struct {
	ID             string           `json:"id"`
	After          []string         `json:"after,omitempty"` // the latest open mayday of each run of the sender that it follows
	Text           string           `json:"text,omitempty"`
	LatestText     string           `json:"latest_text,omitempty"` // see ImportedMayday
	Position       *client.Position `json:"position,omitempty"`
	PositionSource string           `json:"position_source,omitempty"`
	SenderStart    *client.Position `json:"sender_start,omitempty"`
	IsAllHands     bool             `json:"all_hands,omitempty"`
	Origin         string           `json:"origin,omitempty"` // see event.Record
	SentAt         time.Time        `json:"sent_at"`
	ReceivedAt     time.Time        `json:"received_at"`
	RepeatedAt     time.Time        `json:"repeated_at,omitzero"` // the sending time of the repeat that brought it
}

// ImportedMayday is the body of a mayday event that stands for a message of an earlier release.
type ImportedMayday struct {
	client.Mayday
	// LatestText is the incident's, if the store did not say which of its maydays had that text.
	LatestText string `json:"latest_text,omitempty"`
}

// precedes reports whether the mayday earlier is known to have been sent before later. Neither precedes the other
// if their sender has lost its disk between them.
func precedes(earlier, later message.ID, after []message.ID) bool {
	if earlier.Sender == later.Sender {
		return earlier.Sequence < later.Sequence
	}
	return slices.ContainsFunc(after, func(named message.ID) bool {
		return named.Sender == earlier.Sender && named.Sequence >= earlier.Sequence
	})
}

// Follows reports whether m is known to have been sent after earlier.
func (m MaydayMessage) Follows(earlier MaydayMessage) bool {
	ids := event.ParseIDs(earlier.ID, m.ID)
	return len(ids) == 2 && precedes(ids[0], ids[1], event.ParseIDs(m.After...))
}

// SortMaydays puts each person's later incident before an earlier one, which a command post may have reopened.
// The others keep their indexes.
func SortMaydays(records []*Incident) {
	indexes := map[string][]int{}
	for index, record := range records {
		for _, other := range indexes[record.Address] {
			listed, latest := getLast(records[other].Maydays), getLast(records[index].Maydays)
			if records[index].IsOpen() && latest.Follows(listed) {
				records[other], records[index] = records[index], records[other]
			}
		}
		indexes[record.Address] = append(indexes[record.Address], index)
	}
}

// findReturningPersonID returns the person who has sent the maydays of event.UnidentifiedPerson at address. It returns
// that constant unless the events with the trait event.Returning agree on one.
func (f *folder) findReturningPersonID(address string) uint64 {
	personID := event.UnidentifiedPerson
	for _, record := range slices.Concat(f.byTopic[event.GetMaydayTopic(address)], f.byTopic[event.GetPositionTopic(address)]) {
		if record.Has(event.Returning) {
			if personID != event.UnidentifiedPerson && personID != record.PersonID {
				return event.UnidentifiedPerson
			}
			personID = record.PersonID
		}
	}
	return personID
}

// foldMaydays takes the maydays and cancellations of one callsign. Maydays share an incident if they have the same person, the same
// audience, the same cancellation or none, and neither a closure nor the boundary of two assignments lies between them.
func (f *folder) foldMaydays(topic []*event.Record) (incidents []*Incident) {
	type groupKey struct {
		personID     uint64
		audience     string
		cancellation *event.Record
	}
	var groups ordered.Map[groupKey, []*event.Record]
	var related ordered.Map[groupKey, []*event.Record] // regardless of cancellations
	endedBy := event.MatchCancellations(topic)
	returningID := f.findReturningPersonID(topic[0].GetMaydayAddress())
	cancellations := slices.DeleteFunc(slices.Clone(topic), func(record *event.Record) bool { return record.Kind != event.KindCancellation })
	for _, mayday := range topic {
		if mayday.Kind == event.KindMayday {
			key := groupKey{personID: mayday.PersonID, audience: getAudienceKey(mayday)}
			if key.personID == event.UnidentifiedPerson {
				key.personID = returningID
			}
			related.Set(key, append(related.Get(key), mayday))
			key.cancellation = endedBy[mayday.ID]
			groups.Set(key, append(groups.Get(key), mayday))
		}
	}
	for _, maydays := range related.All() {
		f.extendActions(maydays, endedBy)
	}
	for key, maydays := range groups.All() {
		start := 0
		maydays = f.moveClosedFirst(maydays)
		for index := range maydays {
			if index == len(maydays)-1 || f.endsIncident(maydays[index], maydays[index+1:]) || f.separatesAssignments(maydays[start:index+1], maydays[index+1:]) {
				for _, part := range f.separateAssignees(f.separateClosed(maydays[start : index+1])) {
					record := f.foldEmergency(part, key.cancellation, key.personID)
					if record.IsOpen() && hasUnorderedCancellation(getLast(part), cancellations, topic) {
						record.Warnings = []string{UnorderedCancellationWarning}
					}
					incidents = append(incidents, record)
				}
				start = index + 1
			}
		}
	}
	return incidents
}

// separateClosed returns maydays as one part, or as two if some are closed and no action names those together with an open one.
// Only a mayday outside of them has then joined the two, and a handheld that may not read it must show the same incidents.
// Even with such an action, a closed mayday is separated if one of its readers may read no open one, and thus shows it as closed.
func (f *folder) separateClosed(maydays []*event.Record) [][]*event.Record {
	var closed, open []*event.Record
	for _, mayday := range maydays {
		if winner := f.getWinner(mayday.ID); isClosure(winner) {
			closed = append(closed, mayday)
		} else if winner != nil {
			open = append(open, mayday)
		}
	}
	if f.namesAcross(closed, open) || f.namesAcross(open, closed) {
		closed = slices.DeleteFunc(closed, func(mayday *event.Record) bool { return coversScopes(open, mayday) })
	}
	if len(closed) == 0 || open == nil {
		return [][]*event.Record{maydays}
	}
	parts := make([][]*event.Record, 2)
	for _, mayday := range maydays {
		follows := func(later *event.Record) bool { return precedes(mayday.ID, later.ID, later.Names) }
		if slices.Contains(closed, mayday) || f.getWinner(mayday.ID) == nil && slices.ContainsFunc(closed, follows) {
			parts[0] = append(parts[0], mayday)
		} else {
			parts[1] = append(parts[1], mayday)
		}
	}
	return parts
}

// coversScopes reports whether each scope of mayday is addressed by one of others.
func coversScopes(others []*event.Record, mayday *event.Record) bool {
	return !slices.ContainsFunc(mayday.Scopes, func(scope event.Scope) bool {
		return !slices.ContainsFunc(others, func(other *event.Record) bool {
			return slices.Contains(other.Scopes, scope) || slices.Contains(other.Scopes, event.All)
		})
	})
}

// separateAssignees splits each of parts in which the maydays of different assignees alternate, as after a lost disk, unless
// an action joins them. separatesAssignments finds only a boundary. A mayday without an action goes with the next one that has one.
func (f *folder) separateAssignees(parts [][]*event.Record) (separated [][]*event.Record) {
	for _, maydays := range parts {
		var byAssignee ordered.Map[string, []*event.Record]
		var address string
		var waiting []*event.Record
		isJoined := false
		for _, mayday := range maydays {
			waiting = append(waiting, mayday)
			if winner := f.getWinner(mayday.ID); winner != nil {
				address, isJoined = winner.AssigneeAddress, isJoined || !isAssignment(winner)
				byAssignee.Set(address, append(byAssignee.Get(address), waiting...))
				waiting = nil
			}
		}
		byAssignee.Set(address, append(byAssignee.Get(address), waiting...))
		var groups [][]*event.Record
		for _, group := range byAssignee.All() {
			isJoined = isJoined || slices.ContainsFunc(groups, func(other []*event.Record) bool { return f.namesAcross(group, other) || f.namesAcross(other, group) })
			groups = append(groups, group)
		}
		if isJoined {
			groups = [][]*event.Record{maydays}
		}
		separated = append(separated, groups...)
	}
	return separated
}

// hasUnorderedCancellation reports whether one of cancellations ends no mayday of topic, and is from another run of the
// person of mayday, with a higher clock. Neither event then knew the other, and only the times of day suggest their order.
func hasUnorderedCancellation(mayday *event.Record, cancellations, topic []*event.Record) bool {
	return slices.ContainsFunc(cancellations, func(candidate *event.Record) bool {
		isEnded := func(other *event.Record) bool {
			return other.Kind == event.KindMayday && candidate.Cancels(&other.Event)
		}
		return candidate.Key == "" && candidate.Clock > mayday.Clock && candidate.ID.Sender != mayday.ID.Sender && candidate.CoversPerson(mayday.PersonID) &&
			!slices.Contains(candidate.Except, mayday.ID) && !slices.ContainsFunc(topic, isEnded)
	})
}

// moveClosedFirst puts the maydays that were ever closed, and those that are known to precede one, before the others.
// The clock of a mayday that follows a disk loss may be lower than theirs, and it must not take their text and position.
func (f *folder) moveClosedFirst(maydays []*event.Record) []*event.Record {
	var closed, others []*event.Record // the latest first
	for _, mayday := range slices.Backward(maydays) {
		follows := func(later *event.Record) bool { return precedes(mayday.ID, later.ID, later.Names) }
		if slices.ContainsFunc(f.decisions[mayday.ID], isClosure) || slices.ContainsFunc(closed, follows) {
			closed = append(closed, mayday)
		} else {
			others = append(others, mayday)
		}
	}
	sorted := append(others, closed...)
	slices.Reverse(sorted)
	return sorted
}

// endsIncident reports whether a closure separates mayday from later. A reopened mayday takes only one that the highest
// action of either has named with it, or whose sender knew it to be open and that no action has named yet, because any other
// may have an assignee of its own. A replaced action links nothing: a mayday between them that this handheld lacks may have separated them since.
func (f *folder) endsIncident(mayday *event.Record, later []*event.Record) bool {
	own := []*event.Record{mayday}
	if isClosure(f.getWinner(mayday.ID)) {
		return !f.namesAcross(own, later)
	}
	if !slices.ContainsFunc(f.decisions[mayday.ID], isClosure) {
		return false
	}
	isContinued := slices.Contains(later[0].Except, mayday.ID) && !slices.ContainsFunc(later, func(other *event.Record) bool { return f.getWinner(other.ID) != nil })
	return !isContinued && !f.namesAcross(own, later) && !f.namesAcross(later, own)
}

// separatesAssignments reports whether the last of earlier and the next mayday that has an action have different
// assignees, and no highest action of an open one names maydays on both sides. As with findings, two assignments never merge. An
// assignee thus keeps its card even if it may not read the mayday whose closure separates the two at the posts.
func (f *folder) separatesAssignments(earlier, later []*event.Record) bool {
	first := f.getWinner(getLast(earlier).ID)
	if !isAssignment(first) {
		return false
	}
	next := slices.IndexFunc(later, func(mayday *event.Record) bool { return f.getWinner(mayday.ID) != nil })
	if next < 0 || !isAssignment(f.getWinner(later[next].ID)) || f.getWinner(later[next].ID).AssigneeAddress == first.AssigneeAddress {
		return false
	}
	listOpen := func(maydays []*event.Record) []*event.Record {
		return slices.DeleteFunc(slices.Clone(maydays), func(mayday *event.Record) bool { return isClosure(f.getWinner(mayday.ID)) })
	}
	return !f.namesAcross(listOpen(earlier), later) && !f.namesAcross(listOpen(later), earlier)
}

// namesAcross reports whether the highest action of one of maydays names one of others.
func (f *folder) namesAcross(maydays, others []*event.Record) bool {
	return slices.ContainsFunc(maydays, func(mayday *event.Record) bool {
		winner := f.getWinner(mayday.ID)
		return winner != nil && slices.ContainsFunc(others, func(other *event.Record) bool { return f.isNamedBy(other.ID, winner) })
	})
}

// areMaydaysHandled reports whether an action names each of maydays, or one that is known to follow it.
func (f *folder) areMaydaysHandled(maydays []*event.Record) bool {
	for index, mayday := range slices.Backward(maydays) {
		follows := func(later *event.Record) bool { return precedes(mayday.ID, later.ID, later.Names) }
		if f.getWinner(mayday.ID) == nil && !slices.ContainsFunc(maydays[index+1:], follows) {
			return false
		}
	}
	return true
}

func newMaydayMessage(root *event.Record) MaydayMessage {
	body := decodeBody[ImportedMayday](root)
	mayday := MaydayMessage{
		ID: root.ID.String(), After: event.FormatIDs(root.Names), Text: body.Text, Position: getValidPosition(body.Position), SenderStart: getValidPosition(body.SenderStart),
		IsAllHands: slices.Contains(root.Scopes, event.All), Origin: root.Origin, SentAt: GetValidTime(root.SentAt), ReceivedAt: root.ReceivedAt, RepeatedAt: root.RepeatedAt,
	}
	if body.PositionSource == client.PositionSourcePairedHandheld || body.PositionSource == PositionSourceLastKnown {
		mayday.PositionSource = body.PositionSource
	}
	if root.Witness != 0 || root.ImportedBody != nil {
		mayday.LatestText = body.LatestText
	}
	return mayday
}

// foldEmergency returns the one incident of maydays. cancellation is nil unless it has ended.
func (f *folder) foldEmergency(maydays []*event.Record, cancellation *event.Record, personID uint64) *Incident {
	record, locating := f.newIncident(KindMayday, maydays...), maydays[0]
	record.PersonID = personID
	substitutes, positions := f.selectUnlisted(maydays), make([]int, len(maydays)) // positions has the indexes in record.Maydays
	var listed []*event.Record
	for index, root := range maydays {
		mayday := newMaydayMessage(root)
		if record.locateMayday(mayday) {
			locating, record.LocatedClock = root, root.Clock
		}
		record.setPartReaders(mayday.ID, f.listReaders(root))
		if mayday.RepeatedAt.After(record.RepeatedAt) {
			record.RepeatedAt = mayday.RepeatedAt
		}
		if substitutes[index] < 0 {
			positions[index], record.Maydays, listed = len(record.Maydays), append(record.Maydays, mayday), append(listed, root)
		} else {
			first := &record.Maydays[positions[substitutes[index]]]
			first.Text, record.RootIDs = TruncateMiddle(joinTexts([]MaydayMessage{*first, mayday}), message.MaxBodyBytes), append(record.RootIDs, mayday.ID)
		}
	}
	for index := 1; index < len(record.Maydays)-1 && countTextBytes(record.Maydays) > maxMaydayTextBytes; index++ {
		record.Maydays[index].Text = TruncateMiddle(record.Maydays[index].Text, shortenedTextBytes)
	}
	for _, mayday := range record.Maydays {
		record.MessageIDs = append(record.MessageIDs, mayday.ID)
	}
	record.summarizeTexts()
	if cancellation != nil {
		record.setCancelled(cancellation)
	}
	deciding := f.applyActions(record, maydays, func(*event.Record) bool { return f.areMaydaysHandled(maydays) })
	end := cmp.Or(cancellation, deciding, &event.Record{})
	if record.Status == client.ResponseClosed {
		end = deciding
	}
	f.applyPosition(record, locating.Clock, end.PositionID)
	f.applyBriefing(record, deciding, locating.ID)
	f.listUnnamedRoots(record, listed, deciding)
	return record
}

func (i *Incident) setCancelled(cancellation *event.Record) {
	i.State, i.EndedAt, i.EndSentAt, i.Cursor = StateCancelled, cancellation.ReceivedAt, getEndTime(cancellation), max(i.Cursor, cancellation.Cursor)
}

// locateMayday takes the maydays in order, and reports whether mayday gives the position. A phone's own earlier
// position beats that of its handheld.
func (i *Incident) locateMayday(mayday MaydayMessage) bool {
	hasOwnPosition := i.Position != nil && i.PositionSource != client.PositionSourcePairedHandheld
	if mayday.Position != nil && (mayday.PositionSource != client.PositionSourcePairedHandheld || !hasOwnPosition) {
		i.Position, i.PositionSource, i.PositionAt, i.SenderStart = mayday.Position, mayday.PositionSource, mayday.ReceivedAt, mayday.SenderStart
		return true
	}
	if hasOwnPosition {
		i.PositionSource = PositionSourceLastKnown
	}
	return false
}

func (i *Incident) summarizeTexts() {
	i.Text, i.LatestText = TruncateMiddle(joinTextsWithLatest(i.Maydays), maxMaydayTextBytes), ""
	for _, mayday := range i.Maydays {
		i.LatestText = cmp.Or(mayday.LatestText, mayday.Text, i.LatestText)
	}
}

// GetSharedText returns the texts that all hands have received. A response may quote no others.
func (i *Incident) GetSharedText() string {
	return joinTextsWithLatest(slices.DeleteFunc(slices.Clone(i.Maydays), func(mayday MaydayMessage) bool { return !mayday.IsAllHands }))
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

// joinTextsWithLatest is joinTexts, but ends with the latest text even if that repeats an earlier one.
func joinTextsWithLatest(maydays []MaydayMessage) string {
	joined, latest := joinTexts(maydays), ""
	for _, mayday := range maydays {
		latest = cmp.Or(strings.Trim(mayday.Text, "\n"), latest)
	}
	if strings.HasSuffix("\n"+joined, "\n"+latest) {
		return joined
	}
	return joined + "\n" + latest
}
