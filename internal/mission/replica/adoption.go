package replica

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: the status of an incident from formats 1 to 4 outlasts the loss of every command post, and no single rescuer sets it.
// Those formats have no signatures. Each rescuer therefore reports a revoked post's actions under its own name. A post *adopts* one
// for an imported root, with its own signature, once the sender of that root and another handheld have reported the same.

// kindActionReport says that the action Decision.ActionID is the highest on the roots in Names. It has that action's Clock, SentAt
// and Decision. Only repairs carry it, and the fold ignores it.
const kindActionReport event.Kind = "action_report"

const (
	// importedActionLinkCount is the number of lists of a post's imported actions. It bounds the work of one transaction.
	importedActionLinkCount = 64
	// allHandsReporterCount is the number of handhelds that report an action to all hands, besides the sender's team and the assignee.
	allHandsReporterCount = 8
)

func getImportedActionLink(post mesh.NodeID, index uint64) string {
	return fmt.Sprintf("imported/%s/%d", post, index%importedActionLinkCount)
}

// getActionReportLink names the list of the reports on root.
func getActionReportLink(root message.ID) string { return "reported/" + root.String() }

// listImportedAction takes each indexed event, and lists an action that only this handheld has attested.
func (t *transaction) listImportedAction(action *storedEvent) {
	if action.Witness == t.replica.self && action.Kind == event.KindAction && !t.replica.isTrusted(&action.Event) {
		t.addLink(getImportedActionLink(action.GetAuthor(), action.ID.Sequence), &action.Event)
	}
}

// reportImportedActions runs once in each idleInterval, and reports the listed actions of each revoked post.
func (r *Replica) reportImportedActions() {
	r.getMembership(r.self) // refreshes r.members
	for _, id := range r.members.revokedIDs {
		for index := uint64(0); index < importedActionLinkCount && r.isPost(id); index++ {
			if name := getImportedActionLink(id, index); !r.reportedLinks[name] {
				r.reportedLinks[name] = true
				r.enqueue(input{apply: func(t *transaction) {
					for _, action := range t.listLinked(name) {
						t.reportAction(action)
					}
				}})
			}
		}
	}
}

// reportAction omits the roots that have a higher action, so that no post adopts the closure of a reopened incident.
func (t *transaction) reportAction(action *storedEvent) {
	r := t.replica
	names := slices.DeleteFunc(slices.Clone(action.Names), func(id message.ID) bool {
		return !r.isReporter(&action.Event, id.Sender.ID) || slices.ContainsFunc(t.listLinked(id.String()), func(other *storedEvent) bool {
			return other.Kind == event.KindAction && other.ActionID != action.ID && event.Compare(&other.Event, &action.Event) > 0
		})
	})
	if len(names) == 0 || r.isTrusted(&action.Event) {
		return
	}
	report := event.Event{
		ID: deriveEventID(r.self, string(kindActionReport), action.ID), Kind: kindActionReport, Traits: action.Traits & (event.Bulk | event.Batch),
		SentAt: action.SentAt, Clock: action.Clock, Scopes: event.NormalizeScopes([]event.Scope{event.Posts, event.NewHandheldScope(r.self)}), Names: names,
		Decision: event.Decision{Status: action.Status, Verdict: action.Verdict, Assignee: action.Assignee, AssigneeAddress: action.AssigneeAddress, ActionID: action.ID},
	}
	record := event.Sign(report, []byte("{}"), r.config.Signer)
	record.ReceivedAt = action.ReceivedAt
	t.addEvent(&input{record: record, isImported: true})
}

// isReporter reports whether this handheld reports action for the roots of sender.
func (r *Replica) isReporter(action *event.Event, sender mesh.NodeID) bool {
	contacts := r.config.GetRoster()
	return !slices.Contains(action.Scopes, event.All) ||
		event.Intersects(r.getMembership(r.self).Past, event.NewHandheldScope(sender), event.NewTeamScope(contacts.GetContact(sender).Team), event.ParseScope(action.AssigneeAddress)) ||
		slices.Index(event.ListMembers(contacts, event.All), r.self) < allHandsReporterCount
}

// adoptReportedActions takes each indexed event. A root may arrive before or after its reports.
func (t *transaction) adoptReportedActions(stored *storedEvent) {
	switch {
	case stored.Witness == 0 && stored.Kind != kindActionReport || !t.replica.isPost(t.replica.self):
	case stored.Kind == kindActionReport:
		for _, id := range stored.Names {
			t.addLink(getActionReportLink(id), &stored.Event)
			t.adoptActionsOnRoot(t.getEvent(id))
		}
	case !stored.Has(event.Status):
		t.adoptActionsOnRoot(stored)
	}
}

// adoptActionsOnRoot does nothing for nil, and for a root that its sender has signed at the time of sending.
func (t *transaction) adoptActionsOnRoot(root *storedEvent) {
	if root == nil || root.Witness == 0 {
		return
	}
	reports := t.listLinked(getActionReportLink(root.ID))
	for _, report := range reports {
		if report.GetSigner() == root.GetAuthor() && slices.ContainsFunc(reports, func(other *storedEvent) bool {
			return other.GetSigner() != report.GetSigner() && !other.GetSigner().IsCamera() && other.Clock == report.Clock && other.Decision == report.Decision
		}) {
			t.adoptAction(report, root.ID)
		}
	}
}

// adoptAction adds the extension that applies the action of report to root. It has the same ID on every post.
func (t *transaction) adoptAction(report *storedEvent, root message.ID) {
	r, author := t.replica, report.ActionID.Sender.ID
	id := deriveEventID(author, "adopted "+report.ActionID.String(), root)
	if !r.config.GetRoster().GetContact(author).IsRevoked || !slices.Contains(event.Statuses, report.Status) || t.getEvent(report.ActionID) != nil || t.getEvent(id) != nil {
		return
	}
	record := event.Sign(event.Event{
		ID: id, Kind: event.KindAction, Traits: event.Status | report.Traits&(event.Bulk|event.Batch), SentAt: report.SentAt, Clock: report.Clock,
		Scopes: []event.Scope{event.Posts}, Names: []message.ID{root}, Decision: report.Decision, Witness: r.self,
	}, nil, r.config.Signer)
	record.ReceivedAt = r.getWallTime()
	t.addEvent(&input{record: record, isImported: true})
}
