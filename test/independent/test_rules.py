"""Shows that each rule can fail: it doctors a correct record and expects the rule's violation."""

import datetime
import json
import pathlib
import re
import subprocess
import sys
import tempfile
import unittest

from checker import check_directories
from evidence import SECOND
from transcript import FAULT_LINE_DELAY, SURVIVOR_REPORT_TYPE, TRANSCRIPT_DIRECTORY_NAME

MILLISECOND = SECOND // 1000
JOB_COUNT = 200
JOB_FIELDS = {"name": "job", "size_bytes": 1000, "allow_late": False}
JOB_BODY = {**JOB_FIELDS, "deadline_ms": 3000, "late": False, "copies": 0}


def write_lines(path, values):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(value) + "\n" for value in values))


def format_time(unix_time: int) -> str:
    return datetime.datetime.fromtimestamp(unix_time / SECOND, datetime.UTC).isoformat()


class Record:
    """A list of lines that a test edits. A line is selected by a value of any of its fields."""

    def __init__(self):
        self.lines = []

    def add_line(self, **fields):
        self.lines.append(fields)

    def find_line(self, *values):
        return next(line for line in self.lines if all(value in line.values() for value in values))

    def edit_line(self, *values, **fields):
        self.find_line(*values).update(fields)

    def remove_line(self, *values):
        self.lines.remove(self.find_line(*values))

    def repeat_line(self, *values, **fields):
        self.lines.append(json.loads(json.dumps({**self.find_line(*values), **fields})))

    def move_line(self, *values, **fields):
        self.repeat_line(*values, **fields)
        self.remove_line(*values)

    def find_violated_rules(self):
        with tempfile.TemporaryDirectory() as directory:
            self.write_files(pathlib.Path(directory))
            return set(check_directories([pathlib.Path(directory)])[0].violations)


class BenchRecord(Record):
    """One job a second from h0, and the messages m0 to m2 from h0 to h1. The delivery of m2 takes 20 s."""

    def __init__(self):
        super().__init__()
        self.host, self.report = {"index": 0, "host_count": 1, "complete": True, "clock_error_us": 0, "drones": ["d0", "d1", "d2"]}, None
        self.scenario = f"duration_s: {JOB_COUNT}\n"
        for index in range(JOB_COUNT):
            job, time = f"j{index}", index * SECOND
            self.add_line(event="job_submitted", handheld="h0", time_us=time, job=job, size_bytes=400_000, deadline_ms=3000)
            self.add_line(event="job_accepted", handheld="h0", time_us=time + 200 * MILLISECOND, job=job, drones=["d0", "d1"])
            self.add_line(event="job_finished", handheld="h0", time_us=time + 400 * MILLISECOND, job=job, status="succeeded", correct=True)
            self.add_copies(job, time + 190 * MILLISECOND, time + 410 * MILLISECOND)
            self.add_line(event="started", drone="d0", item=job, time_us=time + 190 * MILLISECOND, token="1.0.d0", lease_remaining_ns=1)
            self.add_line(event="stopped", drone="d0", item=job, time_us=time + 390 * MILLISECOND, completed=True)
        for index, delivered_at in enumerate([30 * MILLISECOND, 1030 * MILLISECOND, 22 * SECOND]):
            message, time = f"m{index}", index * SECOND
            self.add_line(event="message_submitted", handheld="h0", time_us=time, message=message, recipients=["h1"], digest=f"digest{index}")
            self.add_line(event="message_acknowledged", handheld="h0", time_us=time + 20 * MILLISECOND, message=message, drones=["d0", "d1"])
            self.add_line(event="message_delivered", handheld="h1", time_us=delivered_at, message=message, sender="h0", digest=f"digest{index}")
            self.add_copies(message, time + 10 * MILLISECOND, delivered_at + MILLISECOND)

    def add_copies(self, item, synced_at, released_at):
        for drone in ("d0", "d1"):
            self.add_line(event="synced", drone=drone, item=item, time_us=synced_at)
            self.add_line(event="released", drone=drone, item=item, time_us=released_at)

    def restart_handheld(self, handheld, time, disk):
        self.add_line(event="fault", kind="kill_handhelds", time_us=time, handhelds=[handheld])
        self.add_line(event="fault", kind="restart_handhelds", time_us=time + MILLISECOND, handhelds=[handheld], disk=disk)

    def fail_jobs(self, count, status, reason):
        for index in range(count):
            self.edit_line("job_finished", f"j{index}", status=status, reason=reason)
            if status == "refused":
                self.remove_line("job_accepted", f"j{index}")

    def finish_after_restart(self, status: str, killed_at: int, finished_at: int) -> None:
        """Restarts h0 1 ms after killed_at, and ends j0 without a result."""
        self.restart_handheld("h0", killed_at, "same")
        self.fail_jobs(1, status, "no_coverage" if status == "refused" else "deadline_exceeded")
        self.edit_line("job_finished", "j0", time_us=finished_at)
        for drone in ("d0", "d1"):
            self.edit_line("released", "j0", drone, time_us=finished_at)

    def finish_after_silence(self, status: str, finished_at: int) -> None:
        """Kills d2 for good and restarts h0, and ends the pending job j0."""
        self.add_line(event="fault", kind="kill", time_us=0, drones=["d2"])
        self.finish_after_restart("refused", SECOND, finished_at)
        self.edit_line("job_finished", "j0", status=status)

    def deliver_early(self, early_at: int) -> None:
        """Delays m1 until 40 s, shows m2 at early_at, and then again in the list."""
        self.move_line("message_delivered", "m2", time_us=early_at, flag="early")
        self.move_line("message_delivered", "m1", time_us=40 * SECOND)
        self.repeat_line("message_delivered", "m2", time_us=41 * SECOND, flag=None, was_early=True)
        self.lines = [line for line in self.lines if line["event"] != "released" or line["item"] not in ("m1", "m2")]

    def reject_message(self, message: str, has_copies: bool) -> None:
        """Replaces the acknowledgement and the delivery of message with its rejection."""
        self.edit_line("message_acknowledged", message, event="message_rejected")
        self.remove_line("message_delivered", message)
        if not has_copies:
            self.lines = [line for line in self.lines if line.get("item") != message]

    def grant_wifi_lease(self, lease_ns: int) -> None:
        self.scenario += "radio:\n    wifi:\n        profile: europe\n"
        self.edit_line("started", "j0", lease_remaining_ns=lease_ns)

    def kill_custodian(self, repaired_at):
        self.add_line(event="fault", kind="kill", time_us=5 * SECOND, drones=["d1"])
        self.add_line(event="synced", drone="d2", item="m2", time_us=repaired_at)

    def write_files(self, directory):
        write_lines(directory / "history/all.jsonl", [line for line in self.lines if "drone" not in line])
        write_lines(directory / "audit/all.jsonl", sorted((line for line in self.lines if "drone" in line), key=lambda line: line["time_us"]))
        write_lines(directory / "run/hosts/host.json", [self.host])
        (directory / "run/scenario.yaml").write_text(self.scenario)
        if self.report:
            write_lines(directory / "report.json", [self.report])


class TranscriptRecord(Record):
    """A job of h0 with its survivor report, and two messages from h0 to h1."""

    def __init__(self):
        super().__init__()
        job = {**JOB_BODY, "id": "j-1", "drones": ["d0", "d1"], "copies": 2, "submitted_at": format_time(0)}
        scan = {"detections": [{"x_min": 1, "y_min": 2, "x_max": 5, "y_max": 8}]}
        self.add_line(entry="job_request", handheld="h0", time_us=0, key="job", boxes=[[1, 2, 5, 8]], report=True, fields=dict(JOB_FIELDS))
        self.add_response("job_response", "job", "first", 1, {**job, "state": "accepted"})
        for time, name in ((2, "final"), (3, "repeated")):
            self.add_response("job_response", "job", name, time, {**job, "state": "succeeded", "result": scan})
        self.add_response("conflict_response", "job", "conflict", 4, {}, status=422)
        report = {"cursor": 1, "id": "m-h0-a-3", "from": {"id": "h0"}, "content_type": SURVIVOR_REPORT_TYPE, "data": {"job_id": "j-1", "detection_count": 1}}
        self.add_line(entry="stream_delivery", handheld="h0", time_us=5, name="report", body=report)
        self.page = []
        for number in (1, 2):
            key, message_id = f"key{number}", f"m-h0-a-{number}"
            self.add_line(entry="message_request", handheld="h0", time_us=number, key=key, recipients=["h1"], digest=key)
            self.add_response("message_response", key, "messages", number, {"id": message_id, "state": "queued", "copies": 0, "recipient_count": 1, "undelivered": ["h1"]}, status=202)
            self.page.append({"cursor": number, "id": message_id, "from": {"id": "h0"}, "key": key, "digest": key})
            self.add_line(entry="stream_delivery", handheld="h1", time_us=10 + number, name=key, body=dict(self.page[-1]))
        self.add_line(entry="inbox_page", handheld="h1", time_us=20, started_us=20, body={"deliveries": self.page})
        self.add_line(entry="inbox_history", handheld="h1", cursors=[2, 1])
        self.add_line(entry="listing", handheld="h0", started_us=20, item_kind="message", ids=["m-h0-a-2", "m-h0-a-1"])
        self.add_line(entry="preview_response", handheld="h0", key="job", requested_us=0, answered_us=1, status=200, is_jpeg=True)
        self.add_line(entry="delivery_lookup", time_us=20, key="key1", recipient="h1", requested_us=1, entry_count=2, is_found=True)
        self.add_line(entry="rejection_response", handheld="h0", path="invalid", status=401, body={"code": "unauthorized"}, expected=[401, "unauthorized"])
        self.add_line(entry="roster", contacts=[{"id": "h0", "team": "a"}, {"id": "h1", "team": "b"}])
        for process in ("launcher", "h0", "h1"):
            self.add_line(entry="start", process=process, time_us=0, unix_time_us=0)
            self.add_line(entry="lag", process=process, time_us=30, lag_us=100 * MILLISECOND)
            self.add_line(entry="end", process=process)

    def add_response(self, kind, key, path, time, body, status=200):
        self.add_line(entry=kind, handheld="h0", time_us=time, started_us=time, key=key, path=path, status=status, body=json.loads(json.dumps(body)))
        self.lines[-1].update(location=f"/v1/handhelds/h0/{path}/{body.get('id')}", retry_after="1")

    def read_message(self, key: str, time: int, query: str = "", **fields: object) -> None:
        fields.setdefault("copies", len(fields.get("drones", ())))
        self.add_response("message_response", key, f"messages/id?{query}", time, {**self.find_line("message_response", key)["body"], **fields})

    def edit_job(self, **fields: object) -> None:
        for path in ("first", "final", "repeated"):
            self.edit_body(path, **fields)

    def finish_job_at(self, time: int) -> None:
        """Shows the job as open just before time."""
        self.repeat_line("first", started_us=time - 1, time_us=time - 1)
        for path in ("final", "repeated"):
            self.move_line(path, started_us=time, time_us=time)

    def kill_recipient(self, time: int) -> None:
        """Kills h1 for good, before it has received key2."""
        self.add_line(entry="fault", fault_kind="kill_handhelds", time_us=time, nodes=["h1"], disk=None)
        self.remove_line("inbox_history")
        self.remove_line("stream_delivery", "key2")
        self.page.pop()

    def refuse_repeated_post(self, created_at: int, refused_at: int, requested_at: int = 9 * SECOND, disk: str = "same") -> None:
        """Kills h2 at 10 s and restarts it at 11 s. Only the POST that is repeated then gets a response."""
        self.add_line(entry="start", process="h2", time_us=0, unix_time_us=0)
        for kind, time in (("kill_handhelds", 10 * SECOND), ("restart_handhelds", 11 * SECOND)):
            self.add_line(entry="fault", fault_kind=kind, time_us=time + FAULT_LINE_DELAY, nodes=["h2"], disk=disk)
        self.add_line(entry="job_request", handheld="h2", time_us=requested_at, key="retried", boxes=None, report=False, fields=JOB_FIELDS)
        job = {**JOB_BODY, "id": "j-2", "submitted_at": format_time(created_at), "state": "refused", "reason": "no_coverage", "retry_after_ms": 1000}
        self.add_response("job_response", "retried", "jobs", refused_at, job)
        self.edit_line("job_response", "retried", handheld="h2", started_us=11 * SECOND)

    def show_recovery(self, time: int, **fields: object) -> None:
        """Shows the job of refuse_repeated_post as open at time, before its refusal."""
        body = {**self.find_line("job_response", "retried")["body"], "state": "pending", "recovering": True, **fields}
        self.repeat_line("job_response", "retried", path="jobs/j-2", started_us=time, time_us=time, body=body)
        self.move_line("job_response", "retried")

    def edit_body(self, *values, **fields):
        self.find_line(*values)["body"].update(fields)

    def write_files(self, directory):
        write_lines(directory / TRANSCRIPT_DIRECTORY_NAME / "all.jsonl", self.lines)


def create_report(job_p99_ms):
    return {
        "jobs": {"offered": JOB_COUNT, "succeeded": JOB_COUNT, "failed": 0, "refused": 0, "on_time_fraction": 1, "p50_ms": 400, "p99_ms": job_p99_ms},
        "messages": {"offered": 3, "rejected": 0, "acknowledged": 3, "delivered": 3, "p50_ms": 30, "p99_ms": 20_000},
    }


# Each edit is a function of the record. A tuple of calls applies several edits.
BENCH_VIOLATIONS = [
    ("evidence", lambda r: r.host.update(complete=False)),
    ("evidence", lambda r: r.host.update(host_count=2)),
    ("evidence", lambda r: r.lines.clear()),
    ("evidence", lambda r: r.edit_line("job_finished", "j0", status="lost")),
    ("unique-id", lambda r: r.repeat_line("job_submitted", "j0")),
    ("no-invention", lambda r: r.remove_line("job_submitted", "j0")),
    ("no-invention", lambda r: r.repeat_line("message_delivered", "m0", message="m9")),
    ("no-invention", lambda r: r.repeat_line("message_delivered", "m0", message="m9", repeat_of="m8")),
    ("no-invention", lambda r: r.repeat_line("message_delivered", "m0", message="m9", repeat_of="m0", handheld="h2")),
    ("lease-length", lambda r: r.grant_wifi_lease(1_250_000_001)),
    ("two-drones", lambda r: r.edit_line("job_accepted", "j0", drones=["d0", "d0"])),
    ("two-drones", lambda r: r.edit_line("message_acknowledged", "m0", drones=["d0"])),
    ("synced-before-acknowledgement", lambda r: r.edit_line("synced", "j0", "d1", time_us=200 * MILLISECOND + 1)),
    ("synced-before-acknowledgement", lambda r: r.remove_line("synced", "m0", "d1")),
    ("release-after-receipt", lambda r: r.edit_line("released", "m2", "d0", time_us=10 * SECOND)),
    ("release-after-receipt", lambda r: r.edit_line("released", "j0", "d0", time_us=399 * MILLISECOND)),
    ("repair-time", lambda r: r.kill_custodian(10 * SECOND + 1)),
    ("explicit-reason", lambda r: r.fail_jobs(1, "failed", "")),
    ("P1-outcome", lambda r: (r.remove_line("job_finished", "j0"), r.restart_handheld("h0", 300 * MILLISECOND, "same"))),
    ("P1-accepted-first", lambda r: r.remove_line("job_accepted", "j0")),
    ("P1-allow-late", lambda r: (r.edit_line("job_submitted", "j0", allow_late=True), r.fail_jobs(1, "failed", "deadline_exceeded"))),
    ("P2-one-outcome", lambda r: r.repeat_line("job_finished", "j0")),
    ("P2-one-outcome", lambda r: (r.restart_handheld("h0", 300 * SECOND, "same"), r.repeat_line("job_finished", "j0", status="unknown", time_us=301 * SECOND))),
    ("P2-correct", lambda r: r.edit_line("job_finished", "j0", correct=False)),
    ("P2-executed", lambda r: r.edit_line("stopped", "j0", completed=False)),
    ("P2-refused-or-accepted", lambda r: r.edit_line("job_finished", "j0", status="refused", reason="overloaded")),
    ("P3-content", lambda r: r.edit_line("message_delivered", "m0", digest="other")),
    ("P3-content", lambda r: r.edit_line("message_delivered", "m0", sender="h2")),
    ("P3-content", lambda r: r.repeat_line("message_delivered", "m0", handheld="h2")),
    ("P3-no-duplicate", lambda r: (r.restart_handheld("h1", 30 * SECOND, "same"), r.repeat_line("message_delivered", "m0", time_us=31 * SECOND))),
    ("P3-order", lambda r: r.move_line("message_delivered", "m1")),
    ("P3-order", lambda r: (r.restart_handheld("h1", 30 * SECOND, "empty"), r.move_line("message_delivered", "m1", time_us=31 * SECOND))),
    ("P3-no-loss", lambda r: r.remove_line("message_delivered", "m2")),
    ("P3-no-gap", lambda r: (r.remove_line("message_delivered", "m1"), r.remove_line("message_acknowledged", "m1"))),
    ("P3-no-gap", lambda r: r.reject_message("m1", has_copies=True)),
    ("P3-no-loss", lambda r: (r.repeat_line("message_acknowledged", "m2", event="message_rejected"), r.remove_line("message_delivered", "m2"))),
    ("P3-acknowledged-prefix", lambda r: (r.remove_line("synced", "m1", "d1"), r.edit_line("message_delivered", "m1", time_us=21 * SECOND))),
    ("P4-outcome", lambda r: (r.remove_line("job_accepted", "j0"), r.remove_line("job_finished", "j0"))),
    ("P4-decision", lambda r: (r.remove_line("job_accepted", "j0"), r.fail_jobs(1, "failed", "deadline_exceeded"))),
    ("P4-refusal-time", lambda r: (r.fail_jobs(1, "refused", "overloaded"), r.edit_line("job_finished", "j0", time_us=2 * SECOND + 1))),
    ("P4-deadline", lambda r: r.edit_line("job_finished", "j0", time_us=3501 * MILLISECOND)),
    ("P4-refusal-time", lambda r: r.finish_after_restart("refused", SECOND, 3501 * MILLISECOND + 1)),
    ("P4-refusal-time", lambda r: r.finish_after_restart("refused", 2 * SECOND + 1, 2100 * MILLISECOND)),
    ("P4-deadline", lambda r: r.finish_after_restart("failed", SECOND, 3501 * MILLISECOND + 1)),
    ("P2-one-outcome", lambda r: (r.restart_handheld("h0", 300 * SECOND, "stale"), r.repeat_line("job_finished", "j0", status="unknown", time_us=301 * SECOND))),
    ("P1-known-outcome", lambda r: r.fail_jobs(1, "unknown", "outcome_unknown")),
    ("P1-known-outcome", lambda r: r.finish_after_silence("unknown", 59 * SECOND)),
    ("P1-known-outcome", lambda r: (r.finish_after_silence("unknown", 61 * SECOND), r.remove_line("fault", "kill"))),
    ("P1-known-outcome", lambda r: (r.finish_after_silence("unknown", 61 * SECOND), r.repeat_line("job_accepted", "j1", job="j0"))),
    ("P4-refusal-time", lambda r: r.finish_after_silence("refused", 65 * SECOND)),
    ("P3-flag", lambda r: r.deliver_early(29 * SECOND)),
    ("P3-flag", lambda r: r.edit_line("message_delivered", "m2", flag="early", time_us=40 * SECOND)),
    ("P3-flag", lambda r: r.move_line("message_delivered", "m1", flag="late")),
    ("P3-flag", lambda r: r.edit_line("message_delivered", "m2", was_early=True)),
    ("P3-flag", lambda r: (r.restart_handheld("h1", SECOND // 2, "empty"), r.edit_line("message_delivered", "m2", flag="maybe_repeat"))),
    ("P3-flag", lambda r: (r.restart_handheld("h1", 30 * SECOND, "empty"), r.move_line("message_delivered", "m2", time_us=31 * SECOND, flag="maybe_repeat"))),
    ("P3-flag", lambda r: (r.restart_handheld("h1", 30 * SECOND, "empty"), r.move_line("message_delivered", "m2", time_us=31 * SECOND, flag="late"))),
    ("P3-order", lambda r: (r.restart_handheld("h1", 30 * SECOND, "stale"), [r.repeat_line("message_delivered", f"m{index}", time_us=(32 - index) * SECOND) for index in (1, 0)])),
    ("P3-no-duplicate", lambda r: (r.deliver_early(32 * SECOND), r.repeat_line("message_delivered", "m2", 41 * SECOND))),
    ("P3-complete-list", lambda r: (r.deliver_early(32 * SECOND), r.remove_line("message_delivered", "m2", 41 * SECOND))),
    ("P3-order", lambda r: (r.deliver_early(32 * SECOND), r.move_line("message_delivered", "m1", time_us=42 * SECOND))),
    ("P4-admission", lambda r: r.fail_jobs(2, "failed", "deadline_exceeded")),
    ("P5-latency", lambda r: r.fail_jobs(3, "refused", "overloaded")),
    ("P5-latency", lambda r: (r.fail_jobs(3, "refused", "upload_timeout"), r.add_line(event="fault", kind="isolate", time_us=0, for_us=3 * SECOND, drones=["d0"]))),
    ("one-job-at-a-time", lambda r: (r.remove_line("stopped", "j199"), r.repeat_line("started", "j199"))),
    ("one-job-at-a-time", lambda r: [r.edit_line("stopped", job, work={"clock_id": 1, "clock_us": 0, "pieces": [[-9, -9, 0, 16]]}) for job in ("j0", "j1")]),
    ("P2-executed", lambda r: r.edit_line("stopped", "j0", part="1/2")),
    ("P2-executed", lambda r: (r.edit_line("stopped", "j0", part="2/2"), r.repeat_line("stopped", "j0", drone="d1", part="1/2", work={"shift": -1, "clock_id": 0, "clock_us": 0, "pieces": []}))),
    ("lease-valid", lambda r: r.edit_line("started", "j0", lease_remaining_ns=0)),
    ("lease-length", lambda r: r.edit_line("started", "j0", lease_remaining_ns=400_000_001)),
    ("lease-token", lambda r: r.edit_line("started", "j0", token="1.0.d1")),
    ("lease-token", lambda r: r.add_line(event="fenced", drone="d0", item="j0", time_us=0, token="1.0.d0")),
    ("report-figures", lambda r: setattr(r, "report", create_report(399))),
    ("report-safety", lambda r: setattr(r, "report", create_report(400) | {"violations_by_promise": {"P3": 1}})),
]

PERMITTED_BENCH_EDITS = [
    lambda r: r.repeat_line("message_delivered", "m0", message="m9", repeat_of="m0"),
    lambda r: r.grant_wifi_lease(1_250_000_000),
    lambda r: r.reject_message("m1", has_copies=False),
    lambda r: (r.edit_line("started", "j0", token="1.0.d1"), r.edit_line("stopped", "j0", part="2/2"), r.repeat_line("stopped", "j0", drone="d1", part="1/2")),
    lambda r: setattr(r, "report", create_report(400)),
    lambda r: r.fail_jobs(2, "refused", "overloaded"),
    lambda r: r.kill_custodian(10 * SECOND),
    lambda r: r.finish_after_silence("refused", 30 * SECOND),
    lambda r: r.finish_after_silence("unknown", 61 * SECOND),
    lambda r: r.deliver_early(32 * SECOND),
    lambda r: (r.restart_handheld("h1", 30 * SECOND, "stale"), r.repeat_line("message_delivered", "m0", time_us=31 * SECOND, flag="maybe_repeat")),
    lambda r: r.finish_after_restart("refused", SECOND, 3501 * MILLISECOND),
    lambda r: r.finish_after_restart("failed", SECOND, 3501 * MILLISECOND),
    lambda r: (r.restart_handheld("h1", 30 * SECOND, "stale"), r.repeat_line("message_delivered", "m0", time_us=31 * SECOND)),
    lambda r: (r.add_line(event="synced", drone="d2", item="m2", time_us=9 * SECOND), r.edit_line("released", "m2", "d0", time_us=10 * SECOND)),
]

PERMITTED_TRANSCRIPT_EDITS = [
    lambda r: (r.read_message("key2", 13, state="stored", drones=["d0", "d1"]), r.read_message("key1", 15)),  # h1 has had key1 since 11
    lambda r: None,
    lambda r: r.read_message("key1", 15, "wait=200ms&until=stored", state="stored", drones=["d0", "d1"]),
    lambda r: (r.read_message("key2", 5, state="stored", drones=["d0", "d1"]), r.read_message("key1", 15, undelivered=[])),
    lambda r: (r.kill_recipient(SECOND), r.read_message("key2", 15, state="delivered", undelivered=[])),
    lambda r: (r.kill_recipient(SECOND), r.read_message("key2", 15, undelivered=[]), r.repeat_line("message_request", handheld="h1", key="unanswered")),
    lambda r: (r.finish_job_at(3100 * MILLISECOND), r.edit_job(late=True)),
    lambda r: r.refuse_repeated_post(8 * SECOND, 13_500 * MILLISECOND, requested_at=7 * SECOND),
    lambda r: r.refuse_repeated_post(9 * SECOND, 13_500 * MILLISECOND),
    lambda r: (r.refuse_repeated_post(9 * SECOND, 30 * SECOND), r.show_recovery(13 * SECOND, overdue=True), r.edit_body("job_response", "retried", "jobs", late=True)),
]

TRANSCRIPT_VIOLATIONS = [
    ("evidence", lambda r: r.remove_line("end", "launcher")),
    ("evidence", lambda r: r.remove_line("end", "h1")),
    ("evidence", lambda r: r.remove_line("lag", "h1")),
    ("recorder-lag", lambda r: r.edit_line("lag", "h1", lag_us=100 * MILLISECOND + 1)),
    ("api-durable", lambda r: r.edit_line("repeated", status=404, body={})),
    ("api-answer", lambda r: r.repeat_line("job_request", key="unanswered")),
    ("api-answer", lambda r: r.repeat_line("message_request", key="unanswered")),
    ("api-beside-list", lambda r: r.edit_line("stream_delivery", "key1", is_beside=True)),
    ("api-beside-list", lambda r: r.page[0].update(flag="late")),
    ("api-copies", lambda r: r.edit_body("first", copies=3)),
    ("api-copies", lambda r: r.edit_job(copies=0)),
    ("P4-overdue", lambda r: r.edit_body("first", overdue=True)),
    ("P4-overdue", lambda r: (r.refuse_repeated_post(9 * SECOND, 30 * SECOND), r.show_recovery(14 * SECOND))),
    ("P4-refusal-time", lambda r: (r.refuse_repeated_post(9 * SECOND, 30 * SECOND), r.show_recovery(14 * SECOND, overdue=True))),
    ("api-idempotent", lambda r: r.edit_body("repeated", id="j-2")),
    ("api-key-conflict", lambda r: r.edit_line("conflict", status=200)),
    ("api-state-order", lambda r: r.edit_body("repeated", state="accepted")),
    ("api-stream", lambda r: r.repeat_line("stream_delivery", "key1")),
    ("api-stream", lambda r: r.add_line(entry="stream_gap", handheld="h1", time_us=15)),
    ("api-queued-arrives", lambda r: (r.remove_line("stream_delivery", "key2"), r.page.pop())),
    ("api-inbox", lambda r: r.page.pop()),
    ("api-inbox", lambda r: r.page.append({"cursor": 3, "id": "m-h5-b-1"})),
    ("api-inbox-order", lambda r: r.page.reverse()),
    ("api-survivor-report", lambda r: r.remove_line("stream_delivery", "report")),
    ("api-survivor-report", lambda r: r.edit_line("job_request", report=False)),
    ("api-survivor-audience", lambda r: r.find_line("roster")["contacts"][1].update(team="a")),
    ("api-survivor-audience", lambda r: r.find_line("roster")["contacts"][1].update(command_post=True)),
    ("api-survivor-audience", lambda r: r.repeat_line("stream_delivery", "report", handheld="h1", body={**r.find_line("stream_delivery", "report")["body"], "cursor": 3})),
    ("api-survivor-audience", lambda r: r.find_line("stream_delivery", "report")["body"]["data"].update(detection_count=2)),
    ("api-status", lambda r: r.edit_line("message_response", "key1", location=None)),
    ("api-status", lambda r: r.edit_line("first", path="jobs?kind=hotspot", location="/jobs/j-1")),
    ("api-wait", lambda r: r.edit_line("first", path="jobs/j-1?wait=300ms")),
    ("api-wait", lambda r: r.read_message("key1", 15, "wait=200ms", state="stored", drones=["d0", "d1"])),
    ("api-job-fields", lambda r: r.edit_job(allow_late=True)),
    ("api-job-fields", lambda r: r.edit_job(deadline_ms=6000)),
    ("api-job-fields", lambda r: r.edit_body("repeated", name=None)),
    ("api-retry-hint", lambda r: (r.refuse_repeated_post(9 * SECOND, 12 * SECOND), r.edit_body("job_response", "retried", retry_after_ms=0))),
    ("api-retry-hint", lambda r: (r.refuse_repeated_post(9 * SECOND, 12 * SECOND), r.edit_line("job_response", "retried", retry_after=None))),
    ("api-late", lambda r: r.edit_body("repeated", late=True)),
    ("api-late", lambda r: r.finish_job_at(4 * SECOND)),
    ("api-state-order", lambda r: (r.read_message("key1", 15, state="delivered", undelivered=[]), r.read_message("key1", 16))),
    ("api-inbox-history", lambda r: r.find_line("inbox_history")["cursors"].pop()),
    ("api-inbox-history", lambda r: r.find_line("inbox_history")["cursors"].reverse()),
    ("api-undelivered", lambda r: r.read_message("key1", 15, state="delivered")),
    ("api-undelivered", lambda r: r.read_message("key1", 15, recipient_count=2)),
    ("api-undelivered", lambda r: (r.kill_recipient(-2 * SECOND), r.read_message("key2", 15, state="delivered", undelivered=[]))),
    ("api-delivered", lambda r: r.edit_line("delivery_lookup", is_found=False)),
    ("api-list", lambda r: r.find_line("listing")["ids"].pop()),
    ("api-list", lambda r: r.find_line("listing")["ids"].reverse()),
    ("api-preview", lambda r: r.edit_line("preview_response", status=404, is_jpeg=False)),
    ("api-rejection", lambda r: r.edit_line("rejection_response", status=202)),
    ("P1-takeover", lambda r: (r.edit_job(deadline_ms=60_000), r.edit_body("final", state="failed", reason="deadline_exceeded"))),
    ("P1-takeover", lambda r: (r.edit_job(deadline_ms=60_000), r.edit_body("final", state="unknown", reason="outcome_unknown"))),
    ("P3-acknowledged-prefix", lambda r: (r.read_message("key2", 5, state="stored", drones=["d0", "d1"]), r.read_message("key1", 15))),
    ("two-drones", lambda r: r.edit_body("message_response", "key1", state="stored")),
    ("no-invention", lambda r: r.edit_body("stream_delivery", "key1", id="m-h0-b-1")),
    ("P1-outcome", lambda r: (r.remove_line("final"), r.remove_line("repeated"))),
    ("P2-correct", lambda r: r.edit_line("job_request", boxes=[[1, 2, 5, 9]])),
    ("P2-correct", lambda r: r.edit_body("final", state="failed", reason="execution_failed")),
    ("P2-one-outcome", lambda r: r.edit_body("repeated", result={"detections": []})),
    ("P4-refusal-time", lambda r: r.refuse_repeated_post(9 * SECOND, 13_500 * MILLISECOND + 1)),
    ("P4-refusal-time", lambda r: r.refuse_repeated_post(11 * SECOND, 13 * SECOND + 1)),
    ("P4-refusal-time", lambda r: r.refuse_repeated_post(9 * SECOND, 13 * SECOND + 1, requested_at=11 * SECOND)),
    ("P4-refusal-time", lambda r: r.refuse_repeated_post(8 * SECOND - 1, 13_500 * MILLISECOND, requested_at=7 * SECOND)),
    ("P4-refusal-time", lambda r: r.refuse_repeated_post(9 * SECOND, 13_500 * MILLISECOND, disk="empty")),
    ("P4-refusal-time", lambda r: (r.refuse_repeated_post(12 * SECOND, 42 * SECOND), r.edit_line("job_response", "retried", started_us=42 * SECOND))),
    ("P4-outcome", lambda r: (r.refuse_repeated_post(9 * SECOND, 12 * SECOND), r.edit_body("job_response", "retried", state="pending"))),
    ("P1-known-outcome", lambda r: (r.refuse_repeated_post(11 * SECOND, 12 * SECOND), r.edit_body("job_response", "retried", state="unknown"))),
    ("P3-content", lambda r: r.edit_body("stream_delivery", "key1", digest="other")),
    ("P3-no-duplicate", lambda r: r.repeat_line("stream_delivery", "key2", body={**r.page[1], "cursor": 3})),
]


class RuleTest(unittest.TestCase):
    def test_correct_records_pass(self):
        for create_record, edits in ((BenchRecord, PERMITTED_BENCH_EDITS), (TranscriptRecord, PERMITTED_TRANSCRIPT_EDITS)):
            for index, edit in enumerate(edits):
                with self.subTest(record=create_record.__name__, index=index):
                    record = create_record()
                    edit(record)
                    self.assertEqual(record.find_violated_rules(), set())

    def test_doctored_records_fail(self):
        for create_record, cases in ((BenchRecord, BENCH_VIOLATIONS), (TranscriptRecord, TRANSCRIPT_VIOLATIONS)):
            for index, (rule, edit) in enumerate(cases):
                with self.subTest(rule=rule, index=index):
                    record = create_record()
                    edit(record)
                    self.assertIn(rule, record.find_violated_rules())

    def test_lagging_record_never_passes_and_excuses_no_violation(self) -> None:
        for lag, status, expected in ((0, 422, 0), (0, 200, 1), (SECOND, 422, 3), (SECOND, 200, 1)):
            with self.subTest(lag=lag, status=status), tempfile.TemporaryDirectory() as directory:
                record = TranscriptRecord()
                record.edit_line("lag", "h0", lag_us=lag)
                record.edit_line("conflict", status=status)
                record.write_files(pathlib.Path(directory))
                checked = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name("check"), directory], capture_output=True, check=False)
                self.assertEqual(checked.returncode, expected)

    def test_safety_check_ignores_only_time_limits(self) -> None:
        for is_correct, flags, expected in ((True, [], 1), (True, ["--safety"], 0), (False, ["--safety"], 1)):
            with self.subTest(is_correct=is_correct, flags=flags), tempfile.TemporaryDirectory() as directory:
                record = BenchRecord()
                record.kill_custodian(10 * SECOND + 1)
                record.edit_line("job_finished", "j0", correct=is_correct)
                record.write_files(pathlib.Path(directory))
                checked = subprocess.run([sys.executable, "-B", pathlib.Path(__file__).with_name("check"), *flags, directory], capture_output=True, check=False)
                self.assertEqual(checked.returncode, expected)

    def test_every_rule_has_a_doctored_record(self):
        source = "".join(path.read_text() for path in pathlib.Path(__file__).parent.glob("*.py") if "field" not in path.name)
        self.assertEqual(set(re.findall(r'\.require\("([\w-]+)"', source)), {rule for rule, _ in BENCH_VIOLATIONS + TRANSCRIPT_VIOLATIONS})
