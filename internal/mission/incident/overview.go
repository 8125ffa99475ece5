package incident

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// An overview holds this many of the latest urgent messages, and alerts as many ended maydays.
const maxPinnedMessages, maxEndedMaydays = 20, 20

// Totals counts the open survivor incidents.
type Totals struct {
	OpenSurvivorCount int `json:"open_survivor_count"`
	UnreviewedCount   int `json:"unreviewed_count"` // without a verdict
	// LikelyCount is the number of at least AlarmProbability on which no command post has acted. LikelyCursor
	// is the highest Incident.Cursor among those that another person has reported.
	LikelyCount      int     `json:"likely_count"`
	LikelyCursor     uint64  `json:"likely_cursor"`
	AlarmProbability float64 `json:"alarm_probability"`
}

func (t *Totals) addEntry(e *entry, reader string) {
	if e.kind != KindSurvivor || !e.isOpen() {
		return
	}
	t.OpenSurvivorCount++
	if e.verdict == "" {
		t.UnreviewedCount++
	}
	if e.probability >= AlarmProbability && e.status == client.ResponseNew {
		t.LikelyCount++
		if e.address != reader {
			t.LikelyCursor = max(t.LikelyCursor, e.cursor)
		}
	}
}

func (t *Totals) addPages(pages []*indexPage) {
	for _, page := range pages {
		t.OpenSurvivorCount += page.totals.OpenSurvivorCount
		t.UnreviewedCount += page.totals.UnreviewedCount
		t.LikelyCount += page.totals.LikelyCount
		t.LikelyCursor = max(t.LikelyCursor, page.totals.LikelyCursor)
	}
}

// Overview is what the console shows at all times.
type Overview struct {
	Totals
	// Pinned holds every open mayday, and the latest urgent messages that need an acknowledgement.
	Pinned              []*Incident `json:"pinned"`
	OmittedMessageCount int         `json:"omitted_message_count"`
	FootprintCount      int         `json:"footprint_count"`
}

// GetOverview orders the pinned incidents by what needs an acknowledgement, then maydays first, then newest first.
func (l *Log) GetOverview(ctx context.Context) (overview Overview, err error) {
	self := l.handheld.GetContact().Address()
	var messages []*entry
	maydays, pages := l.filterWithPages(func(e *entry) bool {
		if !e.isOpen() || !e.isVisibleTo("") {
			return false
		}
		overview.addEntry(e, self)
		if e.kind == KindMessage && e.status == client.ResponseNew {
			messages = append(messages, e)
		}
		return e.kind == KindMayday
	})
	overview.addPages(pages)
	overview.AlarmProbability, overview.OmittedMessageCount = AlarmProbability, max(0, len(messages)-maxPinnedMessages)
	overview.Pinned, err = l.readEntries(ctx, append(maydays, selectFirst(messages, maxPinnedMessages, compareByChange)...))
	getOrder := func(record *Incident) int {
		return slices.Index([]bool{record.Kind == KindMayday && record.Status == client.ResponseNew, record.Status == client.ResponseNew, true}, true)
	}
	slices.SortFunc(overview.Pinned, func(a, b *Incident) int {
		return cmp.Or(cmp.Compare(getOrder(a), getOrder(b)), b.getLatestArrival().Compare(a.getLatestArrival()), cmp.Compare(b.Revision, a.Revision))
	})
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	overview.FootprintCount = l.coverage.footprintCount
	return overview, err
}

// getLatestArrival returns when the incident's newest mayday arrived, or else ReceivedAt.
func (i *Incident) getLatestArrival() time.Time {
	return cmp.Or(getLast(i.Maydays).ReceivedAt, i.ReceivedAt)
}

// Alerts is what one person must not miss.
type Alerts struct {
	Totals
	// Maydays holds every open mayday and the latest ended ones, most recently changed first; see also SortMaydays.
	Maydays []*Incident `json:"maydays"`
	// Answered holds the person's open assignments, and the incidents that have changed after the requested
	// cursor and have a response that concerns the person.
	Answered    []*Incident `json:"answered"`
	ChangeCount uint64      `json:"change_count"` // differs whenever the log has changed
	Faults      []string    `json:"faults,omitempty"`
}

// GetAlerts returns the alerts of a person of this handheld who has seen all answers up to the inbox cursor after.
func (l *Log) GetAlerts(ctx context.Context, person roster.Contact, after uint64) (Alerts, error) {
	progress := l.GetProgress()
	alerts := Alerts{Totals: Totals{AlarmProbability: AlarmProbability}, ChangeCount: progress.ChangeCount, Faults: progress.Faults}
	address, teamAddress := person.Address(), client.AddressTeamPrefix+person.Team
	isOwnAddress := newAddressMatcher(person)
	var open, ended []*entry
	answered, pages := l.filterWithPages(func(e *entry) bool {
		if e.isVisibleTo(person.Phone) {
			alerts.addEntry(e, address)
			if e.kind == KindMayday && e.isOpen() {
				open = append(open, e)
			} else if e.kind == KindMayday {
				ended = append(ended, e)
			}
		}
		return slices.ContainsFunc(e.assignees, isOwnAddress) || e.cursor > after && slices.ContainsFunc(e.answered, isOwnAddress)
	})
	alerts.addPages(pages)
	slices.SortFunc(open, compareByChange)
	slices.SortFunc(answered, compareByChange)
	var maydayErr, answerErr error
	alerts.Maydays, maydayErr = l.readEntries(ctx, append(open, selectFirst(ended, maxEndedMaydays, compareByChange)...))
	SortMaydays(alerts.Maydays)
	alerts.Answered, answerErr = l.readEntries(ctx, selectOnePerAssignment(answered, isOwnAddress))
	for index, record := range alerts.Answered {
		view := record.getAssigneeView(isOwnAddress, address, teamAddress)
		if view.Kind == KindReference {
			view = view.restrictSubjects(isOwnAddress)
		} else if view.Kind == KindMayday && !hasReader(view.Readers, person.Phone) && !isOwnAddress(view.AssigneeAddress) {
			view = view.restrictMaydayTexts().restrictSubjects(isOwnAddress)
		}
		alerts.Answered[index] = l.redactSubjects(view, person.Phone)
	}
	for index, record := range alerts.Maydays {
		alerts.Maydays[index] = l.redactSubjects(record, person.Phone)
	}
	return alerts, errors.Join(maydayErr, answerErr)
}

// newAddressMatcher returns a function that reports whether an address names person or its team.
func newAddressMatcher(person roster.Contact) func(string) bool {
	address, teamAddress := person.Address(), client.AddressTeamPrefix+person.Team
	phoneSuffix := "@" + person.ID.String()
	return func(other string) bool {
		if strings.HasPrefix(other, client.AddressTeamPrefix) {
			return identity.FoldCallsign(other) == identity.FoldCallsign(teamAddress)
		}
		// A command post that has not heard of a phone keeps its operator's spelling.
		return other == address || strings.HasSuffix(other, phoneSuffix) && identity.FoldCallsign(other) == identity.FoldCallsign(address)
	}
}

// selectOnePerAssignment keeps one of the entries that a response has briefed together: an open incident,
// or else an open reference. The command post's incident lasts while any of its messages does.
func selectOnePerAssignment(entries []*entry, isOwnAddress func(string) bool) []*entry {
	getRank := func(e *entry) int {
		isLive := e.isOpen() && !e.hasEndState
		return slices.Index([]bool{isLive && e.kind != KindReference, isLive, e.kind != KindReference, true}, true)
	}
	shown := map[string]*entry{}
	for _, e := range entries {
		if other := shown[e.actionID]; other == nil || cmp.Or(cmp.Compare(getRank(e), getRank(other)), cmp.Compare(e.id, other.id)) < 0 {
			shown[e.actionID] = e
		}
	}
	return slices.DeleteFunc(entries, func(e *entry) bool {
		hasOtherAssignment := !isOwnAddress(e.assigneeAddress) && slices.ContainsFunc(e.assignees, isOwnAddress)
		return e.actionID != "" && shown[e.actionID] != e && !hasOtherAssignment
	})
}

// getAssigneeView returns a copy that shows the person's own assignment, if the incident has one, and that spells
// the person and the team as ownAddress and teamAddress do.
func (i *Incident) getAssigneeView(isOwnAddress func(string) bool, ownAddress, teamAddress string) *Incident {
	view := i.clone()
	for _, taken := range i.listAssignments() {
		if isOwnAddress(taken.AssigneeAddress) && !isOwnAddress(view.AssigneeAddress) {
			view.showAssignment(taken)
		}
	}
	addresses := []*string{&view.AssigneeAddress}
	for index := range view.Actions {
		addresses = append(addresses, &view.Actions[index].AssigneeAddress)
	}
	for _, address := range addresses {
		if strings.HasPrefix(*address, client.AddressTeamPrefix) && isOwnAddress(*address) {
			*address = teamAddress
		} else if isOwnAddress(*address) {
			*address = ownAddress
		}
	}
	return view
}
