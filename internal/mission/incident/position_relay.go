package incident

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// An assignee applies updates as they arrive, so only the responsible post sends them. Another post relays a
// position that the assignee lacks to that post, which adopts it only if it is later than its own.
const contentTypePositionRelay = client.ContentTypeInternalPrefix + "position+json" // a positionRelay

type positionRelay struct {
	Update client.Response `json:"update"`           // without a subject
	Mayday *MaydayMessage  `json:"mayday,omitempty"` // see Incident.LaterMayday
}

// relayedPosition is the destination that this post has last relayed for an action, and the one in the briefing at the time.
type relayedPosition struct {
	actionID             string
	destination, briefed *client.Position
}

// relayPosition sends one positionRelay for each destination of record that differs from its briefing.
func (t *transaction) relayPosition(record *Incident) error {
	told, current := record.Briefing, relayedPosition{actionID: getLast(record.Actions).MessageID, destination: cmp.Or(record.SenderPosition, record.Position)}
	if !t.self.IsCommandPost || record.Assignee == "" || told == nil || current.destination == nil || !HasMoved(told.getDestination(), current.destination) || t.isResponsible(record) {
		delete(t.log.relayedPositions, record.ID)
		return nil
	}
	current.briefed = told.getDestination()
	if relayed := t.log.relayedPositions[record.ID]; relayed.actionID == current.actionID && !HasMoved(relayed.destination, current.destination) && !HasMoved(relayed.briefed, current.briefed) {
		return nil
	}
	relay := positionRelay{Update: completeResponse(t.roster, []*Incident{record}, record.buildUpdate())}
	if located := selectLocatedMayday(record.listPositionMaydays()); located != nil && !located.IsAllHands && !slices.Contains(told.MessageIDs, located.ID) {
		relay.Mayday = located
	}
	if record.hasReturnedAfter(told) {
		relay.Update.TrackedAt = told.TrackedAt // a lower bound for the time of the later report
	}
	posts := slices.DeleteFunc(t.listResponsibleCandidates(current.actionID), func(id mesh.NodeID) bool { return id == t.self.ID || t.roster.GetContact(id).IsRevoked })
	if len(posts) == 0 || relay.Mayday == nil && (record.TrackedReportIDs == nil || relay.Update.TrackedAt.IsZero()) {
		return nil
	}
	body, _ := json.Marshal(relay) // every number was decoded from JSON
	request := message.Request{Content: message.Content{ContentType: contentTypePositionRelay, Body: body, Urgent: true}, Recipients: posts}
	if err := t.sendAutomatic(request, fmt.Sprintf("position/%.16x", sha256.Sum256(fmt.Append(body[:len(body):len(body)], told.MessageID)))); err != nil && !errors.Is(err, message.ErrRevoked) {
		return fmt.Errorf("relay the position of incident %s to %v: %w", record.ID, posts, err)
	}
	t.log.relayedPositions[record.ID] = current
	return nil
}

// hasReturnedAfter reports whether this post has seen no move, and has a later report than told at Position. A
// SenderStart elsewhere may be a report from after the move, so it shows no return.
func (i *Incident) hasReturnedAfter(told *Briefing) bool {
	order, isComparable := compareTrackedReports(i.TrackedReportIDs, told.TrackedReportIDs)
	return isComparable && order > 0 && i.TrackedAt.IsZero() && i.SenderPosition == nil && !HasMoved(cmp.Or(i.SenderStart, i.Position), i.Position)
}

func (t *transaction) applyPositionRelay(cause input, relay positionRelay) {
	told := newBriefing(relay.Update, cause)
	if !t.self.IsCommandPost || !t.isFromCommandPost(cause) || told == nil {
		return
	}
	if relay.Mayday != nil {
		relay.Mayday.ReceivedAt = cause.ReceivedAt.UTC() // the position reports have this post's clock
		relay.Mayday.SentAt, relay.Mayday.RepeatedAt = getValidTime(relay.Mayday.SentAt), getValidTime(relay.Mayday.RepeatedAt)
	}
	var entries []*entry
	for _, id := range told.MessageIDs {
		if found := t.log.index.findEntry(id); found != nil && found.isOpen() {
			entries = getUnion(entries, []*entry{found})
		}
	}
	for _, record := range t.getIncidents(entries) {
		isChanged := record.setLaterMayday(relay.Mayday)
		// The clocks decide only if this post has had no report with an ID since the mayday.
		_, isComparable := compareTrackedReports(told.TrackedReportIDs, record.TrackedReportIDs)
		if isComparable || len(told.TrackedReportIDs) > 0 && record.TrackedReportIDs == nil && !t.getKnownPositions()[record.Address].isLaterThan(told) {
			isChanged = t.adoptTrackedPosition(record, told) || isChanged
		}
		if isChanged {
			t.indexIncident(record, true)
		}
	}
}

// isLaterThan compares the report IDs or, if those are not comparable, the times.
func (k knownPosition) isLaterThan(told *Briefing) bool {
	if order, isComparable := compareTrackedReports([]string{k.reportID}, told.TrackedReportIDs); isComparable {
		return order > 0
	}
	return k.reportedAt.After(told.TrackedAt)
}

// hasMoveAfterLaterMayday reports whether told has a move of the sender after LaterMayday, which must not be nil.
func (i *Incident) hasMoveAfterLaterMayday(told *Briefing) bool {
	later := i.LaterMayday
	start := getValidPosition(later.SenderStart)
	hasMoved := HasMoved(told.getDestination(), start)
	// Such a briefing has an earlier mayday's own position, and its report is either there or at that mayday's SenderStart.
	if earlier := selectLocatedMayday(i.Maydays); earlier != nil && told.SenderPosition == nil && told.PositionSource == "" {
		hasMoved = hasMoved && (earlier.SenderStart == nil || HasMoved(earlier.SenderStart, start))
	}
	order, isComparable := compareTrackedReports([]string{later.LastReportID}, told.TrackedReportIDs)
	return told.TrackedAt.After(later.ReceivedAt) || isComparable && order < 0 && hasMoved
}

// followsReport reports whether m is known to have been sent after the position report reportID.
func (m MaydayMessage) followsReport(reportID string) bool {
	if order, isComparable := service.CompareReportIDs(m.LastReportID, reportID); isComparable {
		return order >= 0
	}
	run, _, isValid := mesh.ParseItemID(service.ReportIDPrefix, reportID)
	return isValid && m.followsRun(run)
}

// selectLocatedMayday returns the latest of maydays that has its sender's own position, without its text, or nil.
func selectLocatedMayday(maydays []MaydayMessage) *MaydayMessage {
	for _, mayday := range slices.Backward(maydays) {
		if mayday.Position != nil && mayday.PositionSource != client.PositionSourcePairedHandheld {
			mayday.Text, mayday.Origin = "", ""
			return &mayday
		}
	}
	return nil
}

// listPositionMaydays returns Maydays, with LaterMayday after the last one that precedes it.
func (i *Incident) listPositionMaydays() []MaydayMessage {
	for index, mayday := range slices.Backward(i.Maydays) {
		if i.LaterMayday != nil && mayday.precedes(*i.LaterMayday) {
			return slices.Insert(slices.Clone(i.Maydays), index+1, *i.LaterMayday)
		}
	}
	return i.Maydays
}

// setLaterMayday reports whether candidate, which may be nil, is known to follow the mayday that gives the incident its position.
// It replaces a tracked position only if it follows the last tracked report, or its sender was reported there at the time.
func (i *Incident) setLaterMayday(candidate *MaydayMessage) (isChanged bool) {
	if candidate == nil || i.Kind != KindMayday || len(i.Maydays) == 0 || getValidPosition(candidate.Position) == nil || slices.Contains(i.MessageIDs, candidate.ID) ||
		!cmp.Or(selectLocatedMayday(i.listPositionMaydays()), &i.Maydays[0]).precedes(*candidate) {
		return false
	}
	isTracked := i.SenderPosition != nil || !i.TrackedAt.IsZero() && !i.TrackedAt.Before(i.PositionAt)
	if isTracked && !candidate.followsReport(getLast(i.TrackedReportIDs)) && HasMoved(cmp.Or(i.SenderPosition, i.Position), getValidPosition(candidate.SenderStart)) {
		return false
	}
	i.LaterMayday, i.TrackedReportIDs = candidate, nil
	i.summarizeMaydays()
	return true
}

// shareMaydayPositions gives each open incident of address, at a command post, the position of a later mayday with another audience.
func (t *transaction) shareMaydayPositions(address string) {
	if !t.self.IsCommandPost || len(t.log.index.groups[getMaydayKey(address)]) < 2 {
		return
	}
	records := t.getMaydayIncidents(address)
	for _, record := range records {
		isChanged := false
		for _, other := range records {
			if record.IsOpen() && other.State == StateActive && !other.hasAudience(record.Audience) {
				isChanged = record.setLaterMayday(selectLocatedMayday(other.Maydays)) || isChanged
			}
		}
		if isChanged {
			t.indexIncident(record.clone(), true)
		}
	}
}
