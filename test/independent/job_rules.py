"""The promises about jobs: P1 (outcome), P2, P4, P5 and the leases."""

import collections
import itertools

from evidence import NEVER, SECOND, Evidence, Job, Outage

REFUSAL_LIMIT = 2 * SECOND
START_LIMIT = SECOND // 2  # from the record of a restart to a running process
COMMIT_LIMIT = SECOND // 2  # from the deadline to the durable outcome
MIN_SILENCE, MAX_SILENCE = 58 * SECOND, 62 * SECOND  # the 60 s of coverage after which a job is `unknown`
LONG_DEADLINE = 3_200_000  # above it, an admitted upload may outlast REFUSAL_LIMIT
STANDARD_BYTES, STANDARD_LATENCY = 400_000, 3 * SECOND
STABLE_AGE = 10 * SECOND
MAX_GRANTED_LEASE_NS, MAX_WIFI_LEASE_NS, MAX_TAKEOVER_LEASE_NS = 400_000_000, 1_250_000_000, 2_000_000_000
AUDIT_DELAY_NS = 100_000_000  # from a drone's reading of its clock to the audit record's timestamp
PIECE_ROUNDING = 3  # of the recorded times of a piece of work
MIN_SAMPLE_COUNT = 100
AREA_FAULTS = ("link_storm", "jam", "partition")


def check_jobs(evidence):
    for job in evidence.jobs.values():
        check_outcome_exists(evidence, job)
        if job.outcomes:
            check_outcome(evidence, job)
            check_outcome_time(evidence, job)
    check_admission(evidence)
    check_latency(evidence)
    for drone, records in evidence.executions.items():
        check_executions(evidence, drone, records)
        check_pieces(evidence, drone, records)


def check_outcome_exists(evidence, job):
    if evidence.is_down_at_end(job.origin) or evidence.count_disk_losses(job.origin, job.submitted_at):
        return
    if job.acknowledged_at != NEVER:
        evidence.require("P1-outcome", job.outcomes, "%s was accepted and has no outcome", job.id)
    elif job.is_durable or not evidence.was_down(job.origin, job.submitted_at, job.submitted_at + SECOND):  # else possibly never durable
        evidence.require("P4-outcome", job.outcomes, "%s was neither accepted nor refused", job.id)


def check_outcome(evidence, job):
    outcome, is_accepted = job.outcomes[0], job.acknowledged_at != NEVER
    statuses = [entry["status"] for entry in job.outcomes]
    evidence.require("P2-one-outcome", len(statuses) == 1, "%s has the outcomes %s", job.id, statuses)
    if outcome["status"] == "succeeded":
        evidence.require("P2-correct", outcome.get("correct") is True, "the result of %s does not match its image", job.id)
        evidence.require("P1-accepted-first", job.acknowledged_at <= outcome["time_us"], "%s succeeded before an acknowledgement", job.id)
        if evidence.has_audit and not evidence.audit_lost_until:
            completed = [record for record in job.executions if record.get("completed") and record["time_us"] <= outcome["time_us"] + evidence.clock_error]
            parts = {(record.get("part"), record.get("work", {}).get("shift", 0)) for record in completed}  # the shift moves the edge between the two
            is_covered = any(part is None or part == "1/2" and ("2/2", shift) in parts for part, shift in parts)
            evidence.require("P2-executed", is_covered, "%s succeeded when only its parts %s were complete", job.id, parts)
        return
    evidence.require("explicit-reason", outcome.get("reason"), "%s is %s without a reason", job.id, outcome["status"])
    if outcome["status"] == "refused":
        evidence.require("P2-refused-or-accepted", not is_accepted, "%s was accepted and refused", job.id)
    if job.allow_late and not evidence.count_disk_losses(job.origin, job.submitted_at):
        is_allowed = outcome.get("reason") in ("execution_failed", "unknown_kind", "too_many_jobs", "store_full")
        evidence.require("P1-allow-late", is_allowed, "%s has allow_late and is %s: %s", job.id, outcome["status"], outcome.get("reason"))


def list_restarts(evidence: Evidence, job: Job) -> list[Outage]:
    """Returns the outages of the requester that ended while job was open. An empty disk has no open job."""
    return [outage for outage in evidence.outages.get(job.origin, ()) if outage.disk != "empty" and job.opened_at < outage.end <= job.get_finish_time()]


def get_time_limit(evidence: Evidence, job: Job, limit: int) -> float:
    """Extends limit, which counts from job.opened_at, to REFUSAL_LIMIT after the restart from each kill that came before job was overdue."""
    for outage in list_restarts(evidence, job):
        if outage.start <= job.opened_at + limit:
            limit = max(limit, outage.end + START_LIMIT + REFUSAL_LIMIT - job.opened_at)
    return limit


def may_drones_be_silent(evidence: Evidence, start: int, end: float) -> bool:
    """Tells whether a fault may have kept a drone from answering between start and end."""
    return any(node.startswith("d") and evidence.was_down(node, start, end) for node in evidence.outages) or any(
        fault["kind"] in ("pause", "isolate") and fault["time_us"] <= end and start <= fault["time_us"] + fault.get("for_us", STABLE_AGE) for fault in evidence.faults
    ) or any(not handhelds and first <= end and start <= last for first, last, handhelds in list_unstable_intervals(evidence))


def get_recovery_limit(evidence: Evidence, job: Job, limit: float) -> float:
    """Extends limit for a job that waits for the drones after a restart, if its clients were told so within limit.

    The first acknowledgement after the restart proves coverage. The drones then have REFUSAL_LIMIT, or MAX_SILENCE under a fault.
    """
    restarts = list_restarts(evidence, job)
    if not restarts or restarts[0].start > job.opened_at + limit:
        return limit
    restarted_at = restarts[-1].end
    if job.recovery_times is not None and not any(restarted_at <= time <= job.opened_at + limit for time in job.recovery_times):
        return limit
    items = itertools.chain(evidence.jobs.values(), evidence.messages.values())
    covered_at = min((item.acknowledged_at for item in items if item.origin == job.origin and item.submitted_at >= restarts[-1].start), default=NEVER)
    duration = MAX_SILENCE if may_drones_be_silent(evidence, restarted_at, covered_at + REFUSAL_LIMIT) else REFUSAL_LIMIT
    return max(limit, covered_at + duration - job.opened_at)


def may_be_unknown(evidence: Evidence, job: Job) -> bool:
    """Requires MIN_SILENCE after a restart, and a cause for that silence. With its own disk, a handheld must get the outcome of an accepted job."""
    restarts = list_restarts(evidence, job)
    if not restarts or job.get_finish_time() - restarts[-1].end < MIN_SILENCE:
        return False
    has_own_disk = all(outage.disk == "same" for outage in restarts)
    return not (has_own_disk and job.acknowledged_at != NEVER) and may_drones_be_silent(evidence, job.opened_at, job.get_finish_time())


def check_outcome_time(evidence, job):
    elapsed = job.get_finish_time() - job.opened_at
    evidence.require("P1-known-outcome", job.get_status() != "unknown" or may_be_unknown(evidence, job), "%s is unknown, although its drones could answer or had less than 60 s", job.id)
    if job.get_status() == "refused":
        limit = get_recovery_limit(evidence, job, get_time_limit(evidence, job, REFUSAL_LIMIT))
        evidence.require("P4-refusal-time", elapsed <= limit, "%s was refused after %d us, limit %s us", job.id, elapsed, limit)
    elif not job.allow_late:
        limit = get_recovery_limit(evidence, job, get_time_limit(evidence, job, job.deadline + COMMIT_LIMIT))
        evidence.require("P4-deadline", elapsed <= limit, "%s finished after %d us, limit %s us", job.id, elapsed, limit)
        if REFUSAL_LIMIT < job.deadline <= LONG_DEADLINE and job.outcomes[0].get("reason") == "deadline_exceeded":
            evidence.require("P4-decision", job.acknowledged_at != NEVER, "%s missed its deadline, neither accepted nor refused", job.id)


def is_hit_by_fault(evidence, job):
    """Tells whether a fault hit the requester or a drone of the job while the job was open."""
    nodes = {job.origin, *(job.drones or ()), *(change.drone for change in job.copy_changes)}
    return evidence.was_down(job.origin, job.submitted_at, job.get_finish_time()) or any(
        job.submitted_at <= fault["time_us"] + fault.get("for_us", 0) and fault["time_us"] <= job.get_finish_time()
        and fault["kind"] != "clock_skew"
        and (fault["kind"] in AREA_FAULTS or nodes.intersection(fault.get("drones", []) + fault.get("handhelds", [])))
        for fault in evidence.faults
    )


def check_admission(evidence):
    admitted = [job for job in evidence.jobs.values() if job.get_status() in ("succeeded", "failed")]
    missed = [job for job in admitted if job.get_status() == "failed" and job.outcomes[0].get("reason") != "execution_failed" and not is_hit_by_fault(evidence, job)]
    if len(admitted) >= MIN_SAMPLE_COUNT:
        allowed_count = max(1, len(admitted) // (100 if evidence.faults else 1000))  # a fault also diverts load to other drones
        evidence.require("P4-admission", len(missed) <= allowed_count, "%d of %d admitted jobs failed with no fault", len(missed), len(admitted))


def list_unstable_intervals(evidence):
    """Returns (start, end, handhelds) for each fault that breaks handhelds' links. An empty set means all."""
    intervals = []
    for fault in evidence.faults:
        start, end = fault["time_us"], fault["time_us"] + fault.get("for_us", 0)
        if fault["kind"] == "partition":
            end = min((later["time_us"] for later in evidence.faults if later["kind"] == "heal" and later["time_us"] > start), default=NEVER)
        if fault["kind"] in AREA_FAULTS or fault.get("handhelds"):
            intervals.append((start - STANDARD_LATENCY, end + STABLE_AGE, set(fault.get("handhelds", ()))))
    return intervals


def check_latency(evidence):
    """Checks P5 without the link trace, so fading links count as stable.

    It leaves out the jobs that had no coverage or no standby, and those that a fault of an area or of their
    requester may have reached. A fault of a single drone excuses nothing.
    """
    if sum(job.size_bytes for job in evidence.jobs.values()) > evidence.standard_job_budget * STANDARD_BYTES:
        return
    intervals = list_unstable_intervals(evidence)
    stable = [
        job for job in evidence.jobs.values()
        if job.size_bytes <= STANDARD_BYTES and job.deadline >= STANDARD_LATENCY
        and not (job.outcomes and job.outcomes[0].get("reason") in ("no_coverage", "no_standby"))
        and not any(start <= job.submitted_at <= end and (not handhelds or job.origin in handhelds) for start, end, handhelds in intervals)
    ]
    late_count = sum(job.get_latency() > STANDARD_LATENCY for job in stable)
    if len(stable) >= MIN_SAMPLE_COUNT:
        evidence.require("P5-latency", 100 * late_count <= len(stable), "%d of %d standard jobs took more than 3 s or had no result", late_count, len(stable))


def check_executions(evidence: Evidence, drone: str, records: list[dict]) -> None:
    """Checks one drone's leases. A standby may run one part under its holder's token. A restart clears all state."""
    fenced, start_tokens, takeover_times, previous_time = set(), {}, {}, -NEVER
    for record in records if evidence.has_leases else ():
        if any(previous_time < outage.end <= record["time_us"] for outage in evidence.outages.get(drone, ())):
            fenced, start_tokens, takeover_times = set(), {}, {}
        previous_time, item, token = record["time_us"], record["item"], record.get("token", "")
        if record["event"] == "fenced":
            fenced.add((item, token))
            takeover_times.pop(item, None)
        elif record["event"] == "takeover":
            takeover_times[item] = record["time_us"]
        elif record["event"] == "stopped" and item in start_tokens:
            is_permitted = start_tokens.pop(item).endswith("." + drone) or "part" in record
            evidence.require("lease-token", is_permitted, "%s ran the whole of %s under a foreign token", drone, item)
        elif record["event"] == "started":
            lease_ns = record.get("lease_remaining_ns", 0)
            takeover_age_ns = 1000 * (record["time_us"] - takeover_times.get(item, -NEVER))
            limit_ns = max(MAX_WIFI_LEASE_NS if evidence.has_wifi else MAX_GRANTED_LEASE_NS, MAX_TAKEOVER_LEASE_NS - max(0, takeover_age_ns - AUDIT_DELAY_NS))
            evidence.require("lease-valid", lease_ns > 0, "%s started %s with a lease of %d ns", drone, item, lease_ns)
            evidence.require("lease-length", lease_ns <= limit_ns, "%s started %s with a lease of %d ns, limit %d ns", drone, item, lease_ns, limit_ns)
            evidence.require("lease-token", (item, token) not in fenced, "%s started %s under the fenced token %s", drone, item, token)
            evidence.require("one-job-at-a-time", item not in start_tokens, "%s started %s while it ran it", drone, item)
            start_tokens[item] = token


def check_pieces(evidence: Evidence, drone: str, records: list[dict]) -> None:
    """Requires that the pieces of a drone's open executions take turns on its cores."""
    intervals_by_clock = collections.defaultdict(list)
    for work, item in ((record["work"], record["item"]) for record in records if "work" in record):
        intervals_by_clock[work["clock_id"]] += [(work["clock_us"] + start, work["clock_us"] + end, item) for _, start, end, _ in work["pieces"]]
    for intervals in intervals_by_clock.values():
        running = []
        for start, end, item in sorted(intervals):
            running = [other for other in running if other[0] > start + PIECE_ROUNDING] + [(end, item)]
            evidence.require("one-job-at-a-time", len(running) <= evidence.core_counts.get(drone, 1), "%s had more pieces than cores at once: %s", drone, running)
