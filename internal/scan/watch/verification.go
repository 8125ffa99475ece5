package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// The journal is a cache of the handheld's ledger. A restore, a lost disk or another mission leaves it with entries whose
// jobs, and so whose unsent reports, no longer exist.

// isConfirmedBy reports whether the entry's row holds if its job has state, which is empty for a missing job.
func (e journalEntry) isConfirmedBy(state client.JobState) bool {
	if state == "" || state == client.JobSucceeded {
		return state != ""
	}
	if e.Row == nil || e.Row.JobState == "" { // a video, or a line of an earlier release
		return e.IsPartial
	}
	recorded := client.JobState(e.Row.JobState)
	return recorded == state || !recorded.IsFinal() && !state.IsFinal()
}

// noteLatestJobLocked keeps the entry with the newest job of each run of the handheld. A restore loses that job first.
func (j *journal) noteLatestJobLocked(entry journalEntry) {
	id, isValid := job.ParseID(entry.jobID)
	if !isValid {
		return
	}
	if j.latestEntries == nil {
		j.latestEntries = map[mesh.Peer]journalEntry{}
	}
	if latestID, _ := job.ParseID(j.latestEntries[id.Requester].jobID); id.Sequence >= latestID.Sequence {
		j.latestEntries[id.Requester] = entry
	}
}

// hasLostJob reports whether the handheld contradicts one of the latest entries.
func (j *journal) hasLostJob(ctx context.Context, handheld *client.Handheld) bool {
	j.mutex.Lock()
	entries := slices.Collect(maps.Values(j.latestEntries))
	j.mutex.Unlock()
	return slices.ContainsFunc(entries, func(entry journalEntry) bool {
		current, err := handheld.GetJob(ctx, entry.jobID)
		problem, isProblem := errors.AsType[*client.Problem](err)
		return (err == nil || isProblem && problem.Code == "not_found") && !entry.isConfirmedBy(current.State)
	})
}

// ledgerSummary is what the verification needs to know of the handheld's jobs.
type ledgerSummary struct {
	states map[string]client.JobState // by job ID
	// scannedSources has the sources of the frames with a result, by the digest of their video.
	scannedSources map[string]map[string]bool
}

func readLedger(ctx context.Context, handheld *client.Handheld) (ledgerSummary, error) {
	ledger := ledgerSummary{map[string]client.JobState{}, map[string]map[string]bool{}}
	return ledger, visitJobs(ctx, handheld, client.JobQuery{}, func(listed client.Job) {
		ledger.states[listed.ID] = listed.State
		if digest, _, isFrame := strings.Cut(listed.Source, "/"); isFrame && listed.State == client.JobSucceeded {
			if ledger.scannedSources[digest] == nil {
				ledger.scannedSources[digest] = map[string]bool{}
			}
			ledger.scannedSources[digest][listed.Source] = true
		}
	})
}

func (l ledgerSummary) isLost(entry journalEntry) bool {
	if !strings.HasPrefix(entry.jobID, "j-") {
		return false
	}
	frameCount, isCompleteScan := len(l.scannedSources[entry.Digest]), !entry.IsPartial && entry.Row != nil && entry.Row.Result != nil
	lacksFrame := isCompleteScan && entry.Row.JobID == "" && frameCount > 0 && frameCount < entry.Row.Result.FrameCount
	return lacksFrame || !entry.isConfirmedBy(l.states[entry.jobID])
}

// removeLostEntries removes all entries of each content of which the handheld has lost a job, and returns the count of the lost entries.
func (j *journal) removeLostEntries(ctx context.Context, handheld *client.Handheld) (lostCount int, _ error) {
	content, err := os.ReadFile(j.path) // before the ledger, which then has the jobs of all these entries
	if err != nil || len(content) == 0 {
		return 0, err
	}
	ledger, err := readLedger(ctx, handheld)
	if err != nil {
		return 0, err
	}
	entries, _ := parseJournal(string(content))
	isLost := map[string]bool{}
	for _, entry := range entries {
		if ledger.isLost(entry) {
			isLost[entry.getSubject()] = true
		}
	}
	if len(isLost) == 0 {
		return 0, nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if content, err = os.ReadFile(j.path); err != nil {
		return 0, err
	}
	var kept []byte
	for line := range strings.Lines(string(content)) {
		if parsed, _ := parseJournal(line); len(parsed) > 0 && !isLost[parsed[0].getSubject()] {
			kept = append(kept, line...)
		}
	}
	if err := secretfile.Write(j.path, kept); err != nil {
		return 0, err
	}
	return len(isLost), j.loadLocked()
}

// verifyJournal has the files whose jobs the handheld has lost scanned again. It reports whether the journal is now valid.
func (w *watcher) verifyJournal(ctx context.Context) (isVerified bool) {
	lostCount, err := w.journal.removeLostEntries(ctx, w.Handheld)
	if err != nil && ctx.Err() == nil {
		w.warnOnce(fmt.Errorf("compare the journal of --watch with the handheld's jobs: %w", err))
	}
	if lostCount > 0 {
		w.OnNotice(fmt.Sprintf("The handheld lacks the results of %d earlier files. Those that are still in the directory are scanned again.", lostCount))
		w.mutex.Lock()
		defer w.mutex.Unlock()
		clear(w.isClaimed)
		clear(w.hasOutcome)
	}
	return err == nil
}
