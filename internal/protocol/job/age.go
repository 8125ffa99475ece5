package job

import (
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
			message = id.appendTo(message).Duration(w.getNow() - t.createdAt)
		}
	}
	if len(message) > 1 {
		w.sendMessage(ids[0].Requester.ID, message)
	}
}

// handleAges takes the list of sendAges, which begins with id.
func (r *Requester) handleAges(drone mesh.NodeID, id ID, reader *wire.Reader) {
	for age := reader.Duration(); reader.Err() == nil; id, age = readID(reader), reader.Duration() {
		if job := r.open.Get(id); job != nil && job.isRecovered && !job.State.IsFinal() {
			job.boundAge(drone, age, r.getNow())
		}
		if !reader.More() {
			return
		}
	}
}

// boundAge corrects submittedAt, unless it agrees with a drone that has had the job for heldDuration.
func (job *openJob) boundAge(drone mesh.NodeID, heldDuration, now time.Duration) {
	const maxTransitTime = time.Second // of the drone's answer
	age := max(now-job.submittedAt, heldDuration)
	// Only these two drones got the job before its acceptance.
	if maxAge := job.Timing.Accepted + heldDuration; age > maxAge+maxTransitTime && (drone == job.Drones[0] || drone == job.Drones[1]) {
		age = maxAge
	}
	job.submittedAt = now - age
	job.published.IsOverdue = job.published.IsOverdue && age > job.Deadline
	if job.AllowLate {
		job.Late, job.published.Late = age > job.Deadline, age > job.Deadline
	}
}
