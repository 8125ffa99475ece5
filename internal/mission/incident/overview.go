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
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/store"
)

// An overview holds this many of the latest urgent messages, and alerts as many ended maydays.
const maxPinnedMessages, maxEndedMaydays = 20, 20

// Totals counts the open survivor incidents.
type Totals struct {
	OpenSurvivorCount int `json:"open_survivor_count"`
	UnreviewedCount   int `json:"unreviewed_count"` // without a verdict
	// LikelyCount is the number of at least fold.AlarmProbability on which no command post has acted. LikelyCursor
	// is the highest fold.Incident.Cursor among those that another person has reported.
	LikelyCount      int     `json:"likely_count"`
	LikelyCursor     uint64  `json:"likely_cursor"`
	AlarmProbability float64 `json:"alarm_probability"`
}

func (t *Totals) addEntry(e *entry, reader string) {
	if e.kind != fold.KindSurvivor || !e.isOpen() {
		return
	}
	t.OpenSurvivorCount++
	if e.verdict == "" {
		t.UnreviewedCount++
	}
	if e.probability >= fold.AlarmProbability && e.status == client.ResponseNew {
		t.LikelyCount++
		if e.address != reader {
			t.LikelyCursor = max(t.LikelyCursor, e.cursor)
		}
	}
}

func (t *Totals) addPages(pages []*pageOutline, reader string) {
	for _, page := range pages {
		for index := range page.groups {
			group := &page.groups[index]
			if !group.isOpen() {
				continue
			}
			t.OpenSurvivorCount += group.count
			if group.verdict == "" {
				t.UnreviewedCount += group.count
			}
			if group.status == client.ResponseNew {
				t.LikelyCount += group.likelyCount
			}
			if group.status == client.ResponseNew && group.ownAddress != reader {
				t.LikelyCursor = max(t.LikelyCursor, group.likelyCursor)
			}
		}
	}
}

// Overview is what the console shows at all times.
type Overview struct {
	Totals
	// Pinned holds every open mayday, and the latest urgent messages that need an acknowledgement or, as a CASEVAC request, a task.
	Pinned              []*fold.Incident `json:"pinned"`
	OmittedMessageCount int              `json:"omitted_message_count"`
	FootprintCount      int              `json:"footprint_count"`
}

// GetOverview orders the pinned incidents by what needs an acknowledgement, then maydays first, then newest first.
func (l *Log) GetOverview(ctx context.Context) (overview Overview, err error) {
	self := l.handheld.GetContact().Address()
	var maydays, messages, casevacs []*entry
	pages := l.visitResidentEntries(func(e *entry) {
		if !e.isOpen() || !e.isVisibleTo("") {
			return
		}
		overview.addEntry(e, self)
		if e.kind == fold.KindMessage && e.status == client.ResponseNew {
			messages = append(messages, e)
		}
		if e.kind == fold.KindMayday {
			maydays = append(maydays, e)
		}
		if e.isCasevacRequest() {
			casevacs = append(casevacs, e)
		}
	})
	messages = append(messages, l.selectUnassigned(casevacs)...)
	overview.addPages(pages, self)
	overview.AlarmProbability, overview.OmittedMessageCount = fold.AlarmProbability, max(0, len(messages)-maxPinnedMessages)
	overview.Pinned, err = l.readEntries(ctx, append(maydays, selectFirst(messages, maxPinnedMessages, compareByChange)...))
	if errors.Is(err, store.ErrUnreadable) { // the open maydays are in memory
		overview.OmittedMessageCount, err = len(maydays)+len(messages)-len(overview.Pinned), nil
	}
	for index, record := range overview.Pinned {
		overview.Pinned[index] = restrictToReader(record, "")
	}
	getOrder := func(record *fold.Incident) int {
		return slices.Index([]bool{record.Kind == fold.KindMayday && record.Status == client.ResponseNew, record.Status == client.ResponseNew, true}, true)
	}
	slices.SortFunc(overview.Pinned, func(a, b *fold.Incident) int {
		return cmp.Or(cmp.Compare(getOrder(a), getOrder(b)), getLatestArrival(b).Compare(getLatestArrival(a)), cmp.Compare(b.Revision, a.Revision))
	})
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	overview.FootprintCount = l.ground.footprintCount
	return overview, err
}

// getLatestArrival returns when the incident's newest mayday arrived, or else ReceivedAt.
func getLatestArrival(record *fold.Incident) time.Time {
	return cmp.Or(getLast(record.Maydays).ReceivedAt, record.ReceivedAt)
}

// Alerts is what one person must not miss.
type Alerts struct {
	Totals
	// Maydays holds every open mayday and the latest ended ones, most recently changed first; see also fold.SortMaydays.
	Maydays []*fold.Incident `json:"maydays"`
	// Answered holds the person's open assignments, and the incidents that have changed after the requested
	// cursor and have a response that concerns the person.
	Answered []*fold.Incident `json:"answered"`
	// Casevacs holds the latest CASEVAC requests of others for which this handheld knows no task.
	Casevacs    []*fold.Incident `json:"casevacs,omitempty"`
	ChangeCount uint64           `json:"change_count"` // differs whenever the log has changed
	Faults      []string         `json:"faults,omitempty"`
	// IsPartial is set until the log has loaded. The lists may then omit what the person has had before.
	IsPartial bool `json:"partial,omitempty"`
}

// GetAlerts returns the alerts of a person of this handheld who has seen all answers up to the cursor after.
func (l *Log) GetAlerts(ctx context.Context, person roster.Contact, after uint64) (Alerts, error) {
	progress := l.GetProgress()
	alerts := Alerts{Totals: Totals{AlarmProbability: fold.AlarmProbability}, ChangeCount: progress.ChangeCount, Faults: progress.Faults, IsPartial: !l.isLoaded()}
	address, isOwnAddress := person.Address(), newAddressMatcher(l.handheld.GetRoster(), person)
	var open, ended, answered, casevacs []*entry
	pages := l.visitResidentEntries(func(e *entry) {
		if !e.isVisibleTo(person.Phone) {
			return
		}
		alerts.addEntry(e, address)
		if e.kind == fold.KindMayday && e.isOpen() {
			open = append(open, e)
		} else if e.kind == fold.KindMayday {
			ended = append(ended, e)
		}
		if e.isOpen() && isOwnAddress(e.assigneeAddress) || e.cursor > after && slices.ContainsFunc(e.answered, isOwnAddress) {
			answered = append(answered, e)
		}
		if e.isCasevacRequest() && e.address != address {
			casevacs = append(casevacs, e)
		}
	})
	alerts.addPages(pages, address)
	slices.SortFunc(open, compareByChange)
	slices.SortFunc(answered, compareByChange)
	var maydayErr, answerErr, casevacErr error
	alerts.Maydays, maydayErr = l.readEntries(ctx, append(open, selectFirst(ended, maxEndedMaydays, compareByChange)...))
	fold.SortMaydays(alerts.Maydays)
	alerts.Answered, answerErr = l.readEntries(ctx, answered)
	alerts.Casevacs, casevacErr = l.readEntries(ctx, selectFirst(l.selectUnassigned(casevacs), maxPinnedMessages, compareByChange))
	for _, records := range [][]*fold.Incident{alerts.Maydays, alerts.Answered, alerts.Casevacs} {
		for index, record := range records {
			records[index] = respellAssignees(restrictToReader(record, person.Phone), person, isOwnAddress)
		}
	}
	if len(open) > 0 {
		inherited, _ := l.listInheritedMaydays(ctx, person.Phone) // after a failed read they are still shown, as those of others
		for _, record := range alerts.Maydays {
			if slices.ContainsFunc(inherited, func(e *entry) bool { return e.id == record.ID }) {
				record.Address = address // the page offers to cancel it
			}
		}
	}
	err := errors.Join(maydayErr, answerErr, casevacErr)
	if errors.Is(err, store.ErrUnreadable) { // the open maydays and assignments are in memory
		alerts.Faults, err = append(alerts.Faults, "Some ended maydays or answers are not shown: "+cmp.Or(maydayErr, answerErr, casevacErr).Error()), nil
		if casevacErr != nil {
			alerts.Faults = append(alerts.Faults, "A CASEVAC request could not be read.")
		}
	}
	return alerts, err
}

// newAddressMatcher returns a function that reports whether an address names person, its team, or that person on a handheld
// that this one has replaced. A command post that has not heard of a phone keeps its operator's spelling.
func newAddressMatcher(contacts *roster.Roster, person roster.Contact) func(string) bool {
	return func(address string) bool {
		if address == "" {
			return false
		}
		scope := event.ParseScope(address)
		if scope.Kind == event.ScopeTeam {
			return person.Team != "" && scope == event.NewTeamScope(person.Team)
		}
		return slices.Contains(event.ListMembers(contacts, scope), person.ID) && identity.FoldCallsign(scope.Name) == identity.FoldCallsign(person.Phone)
	}
}

// respellAssignees returns a copy whose assignments spell person and its team as the pages expect.
func respellAssignees(record *fold.Incident, person roster.Contact, isOwnAddress func(string) bool) *fold.Incident {
	view := new(*record)
	view.Actions = slices.Clone(view.Actions)
	addresses := []*string{&view.AssigneeAddress}
	for index := range view.Actions {
		addresses = append(addresses, &view.Actions[index].AssigneeAddress)
	}
	for _, address := range addresses {
		if strings.HasPrefix(*address, client.AddressTeamPrefix) && isOwnAddress(*address) {
			*address = client.AddressTeamPrefix + person.Team
		} else if isOwnAddress(*address) {
			*address = person.Address()
		}
	}
	return view
}
