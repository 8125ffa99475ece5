package service

import (
	"errors"
	"strings"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// withdrawalFlagPrefix is followed by the ID of a job whose withdrawal is not known to be delivered. The value is
// empty, so the flag survives damage to its record.
const withdrawalFlagPrefix = "service/withdrawal/"

// trackWithdrawal follows the withdrawal of a job's report until it is delivered. A zero messageID makes the next
// review call sendWithdrawal.
func (r *Reporter) trackWithdrawal(jobID job.ID, messageID message.ID) {
	wasTracked := r.withdrawals.Has(jobID)
	r.withdrawals.Set(jobID, messageID)
	if !wasTracked {
		r.writeWithdrawalFlag(jobID)
	}
	r.scheduleReview()
}

func (r *Reporter) untrackWithdrawal(jobID job.ID) {
	r.withdrawals.Delete(jobID)
	r.writeWithdrawalFlag(jobID)
}

// writeWithdrawalFlag stores whether jobID is tracked, and repeats a write that the disk refuses.
func (r *Reporter) writeWithdrawalFlag(jobID job.ID) {
	r.member.Store.Write(func(err error) {
		if err != nil {
			r.service.config.Loop.After(rewriteInterval, func() { r.writeWithdrawalFlag(jobID) })
		}
	}, store.Operation{Key: withdrawalFlagPrefix + jobID.String(), Delete: !r.withdrawals.Has(jobID), UseReserve: true})
}

// recoverWithdrawals resumes the tracking after a start. A message that was deleted after its delivery then looks like a
// lost one, and is sent once more.
func (r *Reporter) recoverWithdrawals() {
	for record, err := range r.member.Store.Read(store.KeyRange{Prefix: withdrawalFlagPrefix, IsResidentOnly: true}) {
		if err != nil { // the flag's key suffices
			r.service.config.Logger.Warn("the flag of a withdrawal is unreadable", "key", record.Key, "error", err)
		}
		if jobID, isValid := job.ParseID(strings.TrimPrefix(record.Key, withdrawalFlagPrefix)); isValid {
			r.withdrawals.Set(jobID, message.ID{})
		}
	}
	r.scheduleReview()
}

// reviewWithdrawals reviews the next maxWithdrawingCount withdrawals in turn.
func (r *Reporter) reviewWithdrawals() {
	var jobIDs []job.ID
	for jobID := range r.withdrawals.All() {
		if jobIDs = append(jobIDs, jobID); len(jobIDs) == maxWithdrawingCount {
			break
		}
	}
	for _, jobID := range jobIDs {
		messageID := r.withdrawals.Get(jobID)
		r.withdrawals.Delete(jobID)
		r.withdrawals.Set(jobID, messageID)
		r.reviewWithdrawal(jobID, messageID)
	}
}

// reviewWithdrawal ends the tracking of a finished withdrawal, and sends a lost one again.
func (r *Reporter) reviewWithdrawal(jobID job.ID, messageID message.ID) {
	var sent message.Status
	var err error
	r.member.Store.Prefetch(func() { sent, err = r.member.Messages.ReadStatus(messageID.String()) }, func() {
		switch {
		case !r.withdrawals.Has(jobID) || r.withdrawals.Get(jobID) != messageID:
		case messageID == (message.ID{}) || errors.Is(err, store.ErrCorrupt) || len(sent.Abandoned) > 0:
			r.resendWithdrawal(jobID)
		case errors.Is(err, store.ErrNotFound) || err == nil && sent.State.IsFinal(): // the outbox deletes only finished messages
			r.untrackWithdrawal(jobID)
		}
	})
}

// resendWithdrawal leaves the withdrawal to the next review if it fails.
func (r *Reporter) resendWithdrawal(jobID job.ID) {
	r.trackWithdrawal(jobID, message.ID{}) // the outbox may delete the lost message, which must not count as its delivery
	var current Job
	var err error
	r.member.Store.Prefetch(func() {
		var status job.Status
		if status, err = r.member.Jobs.Find(jobID.String()); err == nil {
			current, err = r.handheld.Jobs.describeJob(status)
		}
		current.ID = jobID // a withdrawal needs no more of a job that the ledger has lost
		r.prefetchWithdrawal(jobID.String())
	}, func() {
		if r.withdrawals.Has(jobID) && !errors.Is(err, store.ErrUnreadable) {
			r.sendWithdrawal(current, func(error) {})
		}
	})
}
