package incident

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// standbyDelay is how long a command post leaves an update to the post that has assigned the incident. It spans three
	// comparisons of the two, so a post also waits that long after its own start, when its events may be old.
	standbyDelay = 15 * time.Second
	// maxSubjectBytes keeps an update within message.MaxBodyBytes, even if JSON takes six bytes for each one.
	maxSubjectBytes = 6000
	// endDigest is the event.Decision.NoticeDigest of every ended incident.
	endDigest = "end"
)

// assignment is an incident whose assignee may need something of this handheld.
type assignment struct {
	record *fold.Incident
	roster *roster.Roster // with which it was last checked, or nil
	// dueAt is zero unless a command post has found that the assignee lacks an update.
	dueAt        time.Time
	isLoaded     bool // it has not changed in this run
	hasNoMembers bool
}

// assignmentTable holds, by incident ID, every unfinished assignment on a command post, and elsewhere those of the handheld's phones.
type assignmentTable map[string]*assignment

func (t assignmentTable) watch(record *fold.Incident, view fold.Viewpoint, isChanged bool) {
	scope, previous := event.ParseScope(record.AssigneeAddress), cmp.Or(t[record.ID], &assignment{})
	isOwnPhone := scope.Kind == event.ScopePerson && scope.Name != "" && event.Intersects(view.Membership.Present, scope) && record.IsOpen()
	isFinished := record.Briefing == nil || record.Status == client.ResponseClosed || record.State != fold.StateActive && slices.Contains(record.NoticeDigests, endDigest)
	if delete(t, record.ID); !isFinished && (isOwnPhone || view.Roster.GetContact(view.Self).IsCommandPost) {
		t[record.ID] = &assignment{record: record, dueAt: previous.dueAt, isLoaded: !isChanged}
	}
}

// digestNotice identifies what the assignee of record must have been told, and who that is.
func digestNotice(contacts *roster.Roster, record *fold.Incident) string {
	if record.State != fold.StateActive {
		return endDigest
	}
	digest := sha256.New()
	_, _ = fmt.Fprintf(digest, "%q %v", record.Text, event.ListMembers(contacts, event.ParseScope(record.AssigneeAddress)))
	if record.Kind != fold.KindSurvivor || fold.HasMoved(record.AssignedPosition, record.Position) {
		_, _ = fmt.Fprint(digest, record.PositionID, record.GetDestination())
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// followAssignments sends what the assignments need. Each send makes its own condition false, and any command post may
// do it, so no post is responsible for an assignee and nothing is stored about what is due.
func (l *Log) followAssignments(ctx context.Context) (err error) {
	contacts, self := l.handheld.GetRoster(), l.handheld.GetContact()
	err = l.checkTaskAssignees(ctx, contacts)
	revokedNames := slices.Clone(l.tasks.revokedAssignees)
	startedAt := time.Now()
	for _, id := range slices.Sorted(maps.Keys(l.assignments)) {
		current := l.assignments[id]
		mayAct := l.status.CatchUp.MayActOn(getDecidingID(current.record))
		if mayAct && l.CheckCurrent(id) == nil && !self.IsRevoked && !l.shouldYield(startedAt) && (current.roster != contacts || !current.dueAt.IsZero() && !time.Now().Before(current.dueAt)) {
			sendErr := errors.Join(l.reportUnpairedAssignee(ctx, contacts, current.record), l.updateAssignee(ctx, contacts, current))
			if err = errors.Join(err, sendErr); sendErr == nil {
				current.roster = contacts
			}
		}
		if current.hasNoMembers && current.record.IsOpen() {
			revokedNames = appendDistinct(revokedNames, current.record.Assignee)
		}
	}
	slices.Sort(revokedNames)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revokedAssignees = revokedNames
	return err
}

// updateAssignee sends an update if the assignee may not read a root of the incident, or has not been told its text,
// its position or its end.
func (l *Log) updateAssignee(ctx context.Context, contacts *roster.Roster, current *assignment) error {
	record, self := current.record, l.handheld.GetContact()
	if !self.IsCommandPost || record.Kind == fold.KindReference {
		return nil
	}
	members := slices.DeleteFunc(event.ListMembers(contacts, event.ParseScope(record.AssigneeAddress)), func(id mesh.NodeID) bool { return !contacts.IsEnrolled(id) })
	digest, deciding := digestNotice(contacts, record), record.GetDecidingAction()
	isTold := slices.Contains(record.NoticeDigests, digest)
	isRosterOld := contacts.CountTeamChanges() < record.TeamChangeCount && record.IsOpen() // a member may have left
	if current.hasNoMembers = len(members) == 0; current.hasNoMembers || isRosterOld || isTold && record.IsGranted {
		current.dueAt = time.Time{}
		return nil
	}
	if actionIDs := event.ParseIDs(deciding.MessageID); actionIDs[0].Sender.ID == self.ID && !current.isLoaded {
		current.dueAt = time.Now()
	} else if current.dueAt.IsZero() {
		current.dueAt = time.Now().Add(standbyDelay)
	}
	if time.Now().Before(current.dueAt) {
		return nil
	}
	request := message.Request{Content: message.Content{ContentType: client.ContentTypeResponse, Urgent: true}, Recipients: members, Groups: []string{client.AddressCommandPost, record.AssigneeAddress}}
	if scope := event.ParseScope(record.AssigneeAddress); scope.Kind == event.ScopePerson {
		request.RecipientPhones = []message.Phone{{Handheld: members[0], Callsign: scope.Name}}
	}
	if isTold {
		request.ContentType = event.ContentTypeUpdate
	}
	update := client.Response{
		IsUpdate: true, ActionID: deciding.MessageID, Sequence: deciding.Sequence, Status: deciding.Status, Verdict: deciding.Verdict,
		Assignee: deciding.Assignee, AssigneeAddress: deciding.AssigneeAddress, MessageIDs: record.MessageIDs, TeamChangeCount: record.TeamChangeCount,
		Subject: record.PrependTitle(fold.TruncateMiddle(record.Text, maxSubjectBytes)),
	}
	if addDestination(&update, record); update.EndState != "" {
		update.Subject = record.FormatSubject(record.GetSharedText())
	}
	names := slices.Concat(record.UngrantedIDs, event.ParseIDs(record.MessageIDs...))
	options := replica.Options{Names: names, PositionID: record.PositionID, NoticeDigest: digest, MinClock: uint64(getLastSequence(record)), AttachedIDs: append(slices.Clip(names), record.PositionID)}
	// A send that has timed out may have reached the outbox.
	request.IdempotencyKey = fmt.Sprintf("%supdate/%.16x", service.AutomaticKeyPrefix, sha256.Sum256(fmt.Append(nil, deciding.MessageID, isTold, options.MinClock, digest, options.AttachedIDs)))
	err := l.sendPhoto(ctx, record, request)
	if err == nil {
		request.Body, _ = json.Marshal(update) // every number was decoded from JSON
		err = l.sendAutomatic(ctx, request, options)
	}
	if errors.Is(err, message.ErrOutboxFull) { // a full disk takes only a small message, and a repair brings the rest
		update.Subject, options.AttachedIDs = record.FormatSubject(record.Text), options.AttachedIDs[len(options.AttachedIDs)-1:]
		request.Body, _ = json.Marshal(update)
		err = l.sendAutomatic(ctx, request, options)
	}
	if err != nil {
		return fmt.Errorf("update the assignee %s: %w", record.Assignee, err)
	}
	current.dueAt = time.Time{}
	return nil
}

// sendPhoto puts an urgent photo into the chat of the recipients of request, once for each list of them.
func (l *Log) sendPhoto(ctx context.Context, record *fold.Incident, request message.Request) error {
	if record.Kind != fold.KindMessage || !record.HasThumbnail || !record.IsOpen() {
		return nil
	}
	root, err := l.readRoot(ctx, record.ID)
	if err != nil {
		return err
	}
	action, err := l.readRoot(ctx, record.GetDecidingAction().MessageID)
	if err != nil {
		return err
	}
	request.ContentType, request.Body, request.Urgent = root.ContentType, root.Body, false
	request.Event = event.AppendRecord(nil, action, false) // see event.IsForFormerTeam
	request.IdempotencyKey = fmt.Sprintf("%sphoto/%.16x", service.AutomaticKeyPrefix, sha256.Sum256(fmt.Append(nil, record.ID, request.Recipients, request.RecipientPhones)))
	return l.sendAutomatic(ctx, request, replica.Options{})
}

// sendAutomatic sends a message that no person wrote, and returns once it is on disk.
func (l *Log) sendAutomatic(ctx context.Context, request message.Request, options replica.Options) error {
	request.IdempotencyKey = cmp.Or(request.IdempotencyKey, service.AutomaticKeyPrefix+rand.Text())
	_, err := l.handheld.SendEvent(ctx, request, options)
	if errors.Is(err, message.ErrKeyConflict) || errors.Is(err, message.ErrRevoked) { // it was sent before, or never can be
		return nil
	}
	return err
}

// reportUnpairedAssignee is reportUnpairedPhone for the assignee of record.
func (l *Log) reportUnpairedAssignee(ctx context.Context, contacts *roster.Roster, record *fold.Incident) error {
	if !record.IsOpen() || record.Briefing.EndState != "" {
		return nil
	}
	subject := record.FormatSubject(record.GetSharedText()) // the owner of this handheld sees the notice
	if record.Kind == fold.KindReference {
		subject = fmt.Sprintf("%.300s", record.Briefing.Subject)
	}
	return l.reportUnpairedPhone(ctx, contacts, record.AssigneeAddress, record.GetDecidingAction().MessageID, subject, "message "+record.GetLatestMessageID())
}

// reportUnpairedPhone tells the command post that has sent assignmentID if address is a phone of this handheld that is not
// paired. Without that post it tells the first one, which may not know the incident and therefore gets fallbackSubject.
func (l *Log) reportUnpairedPhone(ctx context.Context, contacts *roster.Roster, address, assignmentID, subject, fallbackSubject string) error {
	scope, self := event.ParseScope(address), l.viewpoint.Self
	isPaired := slices.ContainsFunc(contacts.Phones, func(phone roster.Contact) bool {
		return phone.ID == self && identity.FoldCallsign(phone.Phone) == identity.FoldCallsign(scope.Name)
	})
	if scope.Kind != event.ScopePerson || scope.Name == "" || isPaired || !slices.Contains(event.ListMembers(contacts, scope), self) {
		return nil
	}
	post := event.ParseIDs(assignmentID)[0].Sender.ID
	if posts := contacts.ListCommandPosts(); !slices.Contains(posts, post) {
		if len(posts) == 0 {
			return nil // the next roster causes another check
		}
		post, subject = posts[0], fallbackSubject
	}
	notice := service.NewAssigneeNotice(contacts.GetPhone(self, scope.Name), l.handheld.GetRevokedPairingID(scope.Name), message.Phone{Handheld: post}, assignmentID, subject)
	if err := l.sendAutomatic(ctx, notice, replica.Options{}); err != nil {
		return fmt.Errorf("tell %s that the assignee %s is not paired: %w", post, address, err)
	}
	return nil
}
