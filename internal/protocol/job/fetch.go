package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A restarted requester asks several drones about all its open jobs at once. If each answered with the whole
// result, the copies would fill the link. So a drone only announces a large result or tombstone, and the requester
// fetches each from one drone, a few at a time.
const (
	// maxUnrequestedBytes is the largest result or tombstone that answers a query of a restarted requester.
	maxUnrequestedBytes = 256
	// fetchWindowBytes bounds the results that are on their way at one time.
	fetchWindowBytes = 2 * MaxOutputBytes
	minFetchTimeout  = time.Second
	// maxFetchDelay is how long an announced result postpones the failure of an overdue job.
	maxFetchDelay = 10 * time.Second
)

// fetch is the state of a job whose result or tombstone a drone has announced.
type fetch struct {
	sources     []mesh.NodeID
	resultBytes int
	fetchDueAt  time.Duration // when the answer of sources[0] is overdue, or zero before the request
	resultDueAt time.Duration // the deadline does not end the job before then
}

// isOutcomeExpected reports whether a recovered job should wait for what a drone has announced.
func (r *Requester) isOutcomeExpected(job *openJob, now time.Duration) bool {
	return job.isRecovered && (len(job.sources) > 0 || !r.isDue(job.resultDueAt, now))
}

// addSource records that drone has announced a result or a tombstone of resultBytes.
func (job *openJob) addSource(drone mesh.NodeID, resultBytes int) {
	job.resultBytes = min(resultBytes, MaxOutputBytes)
	if !slices.Contains(job.sources, drone) {
		job.sources = append(job.sources, drone)
	}
}

// removeSource ends the fetch from drone. The job then waits for a further announcement.
func (job *openJob) removeSource(drone mesh.NodeID, now time.Duration) {
	index := slices.Index(job.sources, drone)
	if index < 0 {
		return
	}
	if index == 0 {
		job.fetchDueAt = 0
	}
	job.sources, job.resultDueAt = slices.Delete(job.sources, index, index+1), now+maxFetchDelay
}

// fetchResults requests the announced results that fit into the window, the oldest job's first. A drone that
// does not answer is dropped for all jobs until it announces again, so that it holds up no other.
func (r *Requester) fetchResults(now time.Duration) {
	for _, job := range r.open.All() {
		if !job.State.IsFinal() && job.fetchDueAt != 0 && r.isDue(job.fetchDueAt, now) {
			silentDrone := job.sources[0]
			for _, other := range r.open.All() {
				other.removeSource(silentDrone, now)
			}
			r.requestUpdate() // for the timers of those jobs
		}
	}
	pendingBytes := 0
	for _, job := range r.open.All() {
		if !job.State.IsFinal() && job.fetchDueAt != 0 {
			pendingBytes += job.resultBytes
		}
	}
	for _, job := range r.open.All() {
		if job.State.IsFinal() || len(job.sources) == 0 || job.fetchDueAt != 0 {
			continue
		}
		pendingBytes += job.resultBytes
		if pendingBytes > fetchWindowBytes {
			return
		}
		job.fetchDueAt = now + r.getFetchTimeout(job.sources[0])
		r.scheduleUpdate(job.fetchDueAt)
		r.countEvent("job_results_fetched")
		r.sendMessage(job.sources[0], appendPair(r.beginMessage(typeFetch, job.ID), job.Drones))
	}
}

// getFetchTimeout allows for a full window on the slowest link, and for its receipts, which repeat each result to two drones.
func (r *Requester) getFetchTimeout(drone mesh.NodeID) time.Duration {
	var airtime time.Duration
	for _, link := range r.network.GetDroneLinks() {
		airtime = max(airtime, link.GetAirtime(3*fetchWindowBytes))
	}
	return max(minFetchTimeout, r.getTimeout(drone)+min(airtime, maxFetchDelay))
}
