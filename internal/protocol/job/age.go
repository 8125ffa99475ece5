package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A restarted requester has only its wall clock for the age of a job, and that may have been set since. A drone that
// has not restarted has measured most of that age on its monotonic clock.

// sendAges tells the restarted incarnation of a requester how long this drone has had each job of ids.
func (w *Worker) sendAges(incarnation mesh.Incarnation, ids []ID) {
	message := wire.Buffer{typeAges}
	for _, id := range ids {
		if t := w.tasks.Get(id); t != nil && !t.isRecovered && id.Requester.Incarnation != incarnation {
			message = id.appendTo(message).Duration(w.getNow() - t.createdAt).Bool(t.precedesAcceptance)
		}
	}
	if len(message) > 1 {
		w.sendMessage(ids[0].Requester.ID, message)
	}
}

// handleAges takes the list of sendAges, which begins with id.
func (r *Requester) handleAges(drone mesh.NodeID, id ID, reader *wire.Reader) {
	for ; reader.Err() == nil; id = readID(reader) {
		heldDuration, precedesAcceptance := reader.Duration(), reader.Bool()
		if job := r.open.Get(id); reader.Err() == nil && job != nil && job.isRecovered && !job.State.IsFinal() {
			job.boundAge(heldDuration, precedesAcceptance && slices.Contains(job.Drones[:], drone), r.getNow())
		}
		if !reader.More() {
			return
		}
	}
}

// boundAge corrects submittedAt, unless it agrees with a drone that has had the job for heldDuration. Only a copy that
// precedes the acceptance gives an upper bound: a repair or a further attempt can bring one to the same drone at any time.
func (job *openJob) boundAge(heldDuration time.Duration, precedesAcceptance bool, now time.Duration) {
	const maxTransitTime = time.Second // of the drone's answer
	age := max(now-job.submittedAt, heldDuration)
	if maxAge := job.Timing.Accepted + heldDuration; precedesAcceptance && age > maxAge+maxTransitTime {
		age = maxAge
	}
	job.submittedAt = now - age
	job.published.IsOverdue = job.published.IsOverdue && age > job.Deadline
	if job.AllowLate {
		job.Late, job.published.Late = age > job.Deadline, age > job.Deadline
	}
}
