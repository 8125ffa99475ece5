package job

import (
	"errors"

	"github.com/vuhara/swarmnet/internal/store"
)

// directoryIDKey holds the RequesterConfig.DirectoryID under which the ledger last completed a recovery.
const directoryIDKey = "job-directory"

// restoreState tells a copy of the data directory from the original. A copy may lack outcomes that clients have
// seen, so its open jobs wait for coverage, whatever their deadlines. A disk image is not detected.
type restoreState struct {
	unsavedDirectoryID string // empty if the ledger has it
	isRestored         bool
}

// detectRestore compares directoryID with the stored one. A failed read counts as a restore, which only costs time.
func (r *Requester) detectRestore(directoryID string) {
	if directoryID == "" {
		return
	}
	if stored, err := r.store.Get(directoryIDKey); err != nil || string(stored) != directoryID {
		r.restoreState = restoreState{unsavedDirectoryID: directoryID, isRestored: !errors.Is(err, store.ErrNotFound)}
	}
}

// saveDirectoryID runs when no job is recovering. Until its write is synced, each further start is a restore too.
func (r *Requester) saveDirectoryID() {
	if r.unsavedDirectoryID != "" {
		r.store.Write(nil, store.Operation{Key: directoryIDKey, Value: []byte(r.unsavedDirectoryID)})
		r.unsavedDirectoryID = ""
	}
}

// publishPostponedRefusal releases the clients that wait for the refusal of job, which a restore has postponed.
func (r *Requester) publishPostponedRefusal(job *openJob) {
	if r.isRestored && r.rounds.count >= recoveryRounds && job.published.MayHaveBeenRefused() {
		job.published.isRefusalPostponed = true
		r.notifyObservers(job.published)
	}
}
