package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// maxPromptAge is the age up to which a job with a deadline shares the node's retry budget with messages.
	maxPromptAge = 2 * RefusalTimeout
	// minAbsence is the silence from which a requester counts as absent. It then gets one report in
	// absenceProbeInterval for all its jobs. That is less than a job's own interval, so the jobs take turns.
	minAbsence, absenceProbeInterval = 2 * maxReportDelay, maxReportDelay * 3 / 4
	maxRequesterContacts             = 4096
)

// getBudget returns the retry budget of a job of that age. Jobs can wait in any number and for any time, and
// must not take the retries of messages or of new jobs meanwhile.
func (p *port) getBudget(allowsLate bool, age time.Duration) mesh.RetryBudget {
	if allowsLate || age > maxPromptAge {
		return p.environment.GetWaitingBudget()
	}
	return p.environment.GetRetryBudget()
}

func (r *Requester) getJobBudget(job *openJob) mesh.RetryBudget {
	return r.getBudget(job.AllowLate, r.getNow()-job.submittedAt)
}

func (d *taskTable) getTaskBudget(t *task) mesh.RetryBudget {
	return d.getBudget(t.allowsLate || t.copy.IsRecovered(), d.getNow()-t.createdAt)
}

// contact is what a drone knows of a requester's presence.
type contact struct{ heardAt, probeAt time.Duration }

func (d *taskTable) setContact(requester mesh.NodeID, updated contact) {
	d.contacts.Set(requester, updated)
	d.contacts.Trim(maxRequesterContacts, nil)
}

// tryReport reports whether the drone may repeat a report of t now.
func (d *taskTable) tryReport(t *task, now time.Duration) bool {
	known := d.contacts.Get(t.id.Requester.ID)
	isAbsent := now-max(known.heardAt, t.createdAt) > minAbsence
	if isAbsent && now < known.probeAt || !d.getTaskBudget(t).TryRetry(t.copy.Class) {
		return false
	}
	if isAbsent {
		d.setContact(t.id.Requester.ID, contact{known.heardAt, now + absenceProbeInterval})
	}
	return true
}
