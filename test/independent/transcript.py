"""Turns the recorder's transcript into history events, and checks the promises that only the HTTP API shows."""

import collections
import datetime

from bench_output import read_lines
from evidence import NEVER, SECOND, Evidence
from images import is_correct_person_scan, is_correct_scan
from response_rules import FINAL_JOB_STATES, check_responses

TRANSCRIPT_DIRECTORY_NAME = "transcript"  # one file per process of the recorder
MARKER = "recorder-"  # begins the recorder's idempotency keys and texts; the scenario's own load lacks it
JOB_STATE_RANKS = {"pending": 0, "accepted": 1, **dict.fromkeys(FINAL_JOB_STATES, 2)}
FAULT_LINE_DELAY = 300_000  # the most by which the recorder reads a fault line late
MAX_RECORDER_LAG = 100_000  # once in a request and once in its response, it takes half of what P4 leaves after 1.6 s
SURVIVOR_REPORT_TYPE = "application/vnd.swarmnet.survivor+json"


def load_transcript(evidence, directory):
    entries, responses, inboxes = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
    for entry in read_lines(directory.glob("*.jsonl")):
        entries[entry["entry"]].append(entry)
        if entry["entry"] in ("job_response", "message_response"):
            responses[entry["key"]].append(entry)
        elif entry["entry"] in ("stream_delivery", "stream_gap"):
            inboxes[entry["handheld"]].append(entry)
    check_recorder(evidence, entries)
    for entry in entries["fault"]:
        evidence.add_event({
            "event": "fault", "kind": entry["fault_kind"], "time_us": entry["time_us"] - FAULT_LINE_DELAY, "disk": entry["disk"],
            "drones": [node for node in entry["nodes"] if node[0] == "d"], "handhelds": [node for node in entry["nodes"] if node[0] == "h"],
        })
    evidence.index_faults()
    origins = {entry["process"]: entry["unix_time_us"] - entry["time_us"] for entry in entries["start"]}
    for request in entries["job_request"]:
        add_jobs(evidence, request, group_responses(evidence, request, responses[request["key"]]), origins[request["handheld"]])
    for request in entries["message_request"]:
        add_messages(evidence, request, group_responses(evidence, request, responses[request["key"]]))
    requests = {request["key"]: request for request in entries["message_request"]}
    streamed = {handheld: add_deliveries(evidence, handheld, events, requests, responses) for handheld, events in inboxes.items()}
    evidence.index_deliveries()
    check_message_states(evidence, entries["message_response"])
    check_final_inboxes(evidence, entries["inbox_page"], streamed)
    check_survivor_reports(evidence, entries["job_request"], responses, streamed)
    check_survivor_audiences(evidence, entries, responses, streamed)
    check_responses(evidence, entries, responses)
    for entry in entries["conflict_response"]:
        if not evidence.count_disk_losses(entry["handheld"]):
            evidence.require("api-key-conflict", entry["status"] == 422, "another input under the key %s got status %d", entry["key"], entry["status"])


def check_recorder(evidence: Evidence, entries: dict[str, list[dict]]) -> None:
    """Requires that each process of the recorder finished, measured its lag, and kept up."""
    errors = [entry["text"] for entry in entries["launcher_problem"] if entry["text"].startswith("error")]
    evidence.require("evidence", entries["roster"] and not errors, "the swarm did not start, or the launcher reported the errors %s", errors)
    for process in ["launcher"] + [contact["id"] for roster in entries["roster"] for contact in roster["contacts"]]:
        is_complete = all(any(entry["process"] == process for entry in entries[kind]) for kind in ("lag", "end"))
        evidence.require("evidence", is_complete, "the transcript of the process %s lacks a lag or an end entry", process)
    for entry in sorted(entries["lag"], key=lambda entry: -entry["lag_us"]):
        evidence.max_recorder_lag = max(evidence.max_recorder_lag, entry["lag_us"])
        evidence.require("recorder-lag", entry["lag_us"] <= MAX_RECORDER_LAG, "the process %s lagged by %d us before %d us", entry["process"], entry["lag_us"], entry["time_us"])


def group_responses(evidence, request, responses):
    """Returns the successful responses to one idempotency key, by ID. Only a lost disk explains a 404 or a second ID."""
    if not evidence.is_down_at_end(request["handheld"]):
        evidence.require("api-answer", responses, "%s never answered the POST of %s", request["handheld"], request["key"])
    by_id = {}
    for response in responses:
        body = response["body"]
        has_lost_disk = evidence.count_disk_losses(request["handheld"], request["time_us"], response["time_us"])
        is_expected = response["status"] in (200, 202) or response["status"] == 404 and has_lost_disk
        evidence.require("api-durable", is_expected, "%s of %s got status %d: %s", response["path"], request["key"], response["status"], body.get("detail"))
        if "id" in body:
            evidence.require("api-idempotent", not by_id or body["id"] in by_id or has_lost_disk, "the key %s names %s and %s", request["key"], list(by_id), body["id"])
            by_id.setdefault(body["id"], []).append(response)
    return by_id


def get_submission_time(evidence, handheld, response):
    """Returns when the request of response reached a running process."""
    restarts = [outage.end for outage in evidence.outages.get(handheld, ()) if outage.end <= response["time_us"]]
    return max([response["started_us"], *restarts])


def get_opening_time(request: dict, response: dict, unix_origin: int) -> int:
    """Returns when the handheld created the job, which must lie between the client's first attempt and response.

    The recorder and the handhelds share the host's wall clock.
    """
    created_at = round(datetime.datetime.fromisoformat(response["body"]["submitted_at"]).timestamp() * SECOND) - unix_origin
    return min(max(created_at, request["time_us"]), response["time_us"])


def add_jobs(evidence, request, responses_by_id, unix_origin):
    handheld = request["handheld"]
    for job_id, responses in responses_by_id.items():
        first, outcomes = responses[0], []
        evidence.add_event({
            **first["body"], "event": "job_submitted", "handheld": handheld, "job": job_id, "is_durable": True,
            "time_us": get_submission_time(evidence, handheld, first), "opened_us": get_opening_time(request, first, unix_origin),
        })
        evidence.jobs[job_id].recovery_times = [response["time_us"] for response in responses if response["body"].get("recovering")]
        for index, response in enumerate(responses):
            body, common = response["body"], {"handheld": handheld, "job": job_id, "time_us": response["time_us"]}
            earlier = [other for other in responses[:index] if other["time_us"] <= response["started_us"]]
            if earlier and not evidence.count_disk_losses(handheld, earlier[-1]["time_us"], response["time_us"]):
                state = earlier[-1]["body"]["state"]
                evidence.require("api-state-order", JOB_STATE_RANKS[state] <= JOB_STATE_RANKS[body["state"]], "%s went from %s to %s", job_id, state, body["state"])
            if body.get("drones") or body["state"] == "accepted":
                evidence.add_event({**common, "event": "job_accepted", "drones": body.get("drones", [])})
            outcome = [body.get(name) for name in ("state", "result", "reason")]
            if body["state"] in FINAL_JOB_STATES and outcome not in outcomes:
                outcomes.append(outcome)
                is_match = is_correct_person_scan if request["fields"].get("kind") == "person" else is_correct_scan
                is_correct = "result" in body and request["boxes"] is not None and is_match(body["result"], request["boxes"])
                evidence.add_event({**common, "event": "job_finished", "status": body["state"], "reason": body.get("reason"), "correct": is_correct})
                is_false_failure = body.get("reason") == "execution_failed" and request["boxes"] is not None
                evidence.require("P2-correct", not is_false_failure, "%s failed on a valid image: %s", job_id, body.get("detail"))


def add_messages(evidence, request, responses_by_id):
    for message_id, responses in responses_by_id.items():
        common = {"handheld": request["handheld"], "message": message_id}
        evidence.add_event({**request, **common, "event": "message_submitted", "time_us": responses[0]["time_us"]})
        for response in responses:
            if response["body"].get("drones") or response["body"]["state"] == "stored":
                evidence.add_event({**common, "event": "message_acknowledged", "time_us": response["time_us"], "drones": response["body"].get("drones", [])})


def is_unanswered_send(evidence, request, responses):
    """Tells whether the sender lost its disk, or died for good, before it answered request."""
    answered_at = responses[0]["time_us"] if responses else NEVER
    return evidence.count_disk_losses(request["handheld"], request["time_us"], answered_at) or not responses and evidence.is_down_at_end(request["handheld"])


def is_beside_list(delivery: dict) -> bool:
    return bool(delivery.get("flag") or delivery.get("repeat"))


def add_deliveries(evidence, handheld, events, requests, responses):
    """Checks one inbox stream and returns its entries by cursor. A gap event makes the stream repeat entries."""
    by_cursor, last_cursor, gap_count = {}, 0, 0
    for event in events:
        if event["entry"] == "stream_gap":
            last_cursor, gap_count = 0, gap_count + 1
            evidence.require("api-stream", gap_count <= evidence.count_disk_losses(handheld, end=event["time_us"]), "%s reported a gap without a lost disk", handheld)
            continue
        body = event["body"]
        is_same = by_cursor.setdefault(body["cursor"], event)["body"] == body
        evidence.require("api-stream", is_same and body["cursor"] > last_cursor, "%s streamed the cursor %d after %d, or changed its entry", handheld, body["cursor"], last_cursor)
        last_cursor = body["cursor"]
        evidence.require("api-beside-list", event.get("is_beside", False) == is_beside_list(body), "%s streamed %s as the wrong kind of event", handheld, body["id"])
        if by_cursor[last_cursor] is not event or "key" not in body:
            continue
        request = requests.get(body["key"])
        if body["id"] in evidence.messages or not request or not is_unanswered_send(evidence, request, responses[body["key"]]):
            evidence.add_event({**body, "event": "message_delivered", "handheld": handheld, "time_us": event["time_us"], "message": body["id"], "sender": body["from"]["id"], "digest": body["digest"]})
    return by_cursor


def check_message_states(evidence, responses):
    """Requires that `queued` and `delivered` messages arrive. It first marks those that a disk may have lost unread."""
    for message in evidence.messages.values():
        for recipient in message.recipients:
            for outage in evidence.outages.get(recipient, ()):
                if outage.disk != "same" and abs(outage.start + FAULT_LINE_DELAY - message.submitted_at) < SECOND // 2:
                    message.first_deliveries.setdefault(recipient, outage.start)
    reported_delivered = {response["body"]["id"] for response in responses if response["body"].get("state") == "delivered"}
    for message in evidence.messages.values():
        missing = [recipient for recipient in message.recipients if recipient not in message.first_deliveries and not evidence.is_down_at_end(recipient)]
        if message.id in reported_delivered or not evidence.is_down_at_end(message.origin) and not evidence.count_disk_losses(message.origin, message.submitted_at):
            evidence.require("api-queued-arrives", not missing, "%s was queued or reported as delivered, and never reached %s", message.id, missing)


def check_final_inboxes(evidence, pages, streamed):
    """Compares each paged inbox with its stream, and checks order and duplicates of the scenario's load too."""
    paged = collections.defaultdict(list)
    for page in pages:
        deliveries, repeats = page["body"]["deliveries"], page["body"].get("repeats", [])
        evidence.require("api-beside-list", all(map(is_beside_list, repeats)) and not any(map(is_beside_list, deliveries)), "a page of %s has an entry in the wrong list", page["handheld"])
        paged[page["handheld"]] += deliveries + repeats
    for handheld, deliveries in paged.items():
        lost_at = max((outage.end for outage in evidence.outages.get(handheld, ()) if outage.disk != "same"), default=-NEVER)
        by_cursor, cursors = streamed.get(handheld, {}), {delivery["cursor"] for delivery in deliveries}
        last_page_at = max(page["started_us"] for page in pages if page["handheld"] == handheld)
        missing = [cursor for cursor, event in by_cursor.items() if lost_at < event["time_us"] < last_page_at and cursor not in cursors]
        evidence.require("api-inbox", not missing, "the inbox of %s lacks the streamed cursors %s", handheld, missing)
        last_sequences = {}
        for delivery in deliveries:
            event = by_cursor.get(delivery["cursor"])
            if event or lost_at == -NEVER:
                evidence.require("api-inbox", event and event["body"] == delivery, "the stream of %s skipped or changed %s", handheld, delivery["id"])
            if is_beside_list(delivery):
                continue
            incarnation, _, sequence = delivery["id"].rpartition("-")
            evidence.require("api-inbox-order", int(sequence) > last_sequences.get(incarnation, 0), "%s is repeated or out of order in the inbox of %s", delivery["id"], handheld)
            last_sequences[incarnation] = int(sequence)


def is_report_due(request: dict, job: dict) -> bool:
    """Every valid image has a detection, but a hot spot is no survivor."""
    return request["report"] and request["fields"].get("kind") != "hotspot" and job.get("state") == "succeeded"


def is_new_report(delivery: dict) -> bool:
    return delivery.get("content_type") == SURVIVOR_REPORT_TYPE and not delivery.get("was_early")


def check_survivor_reports(evidence, requests, responses, streamed):
    counts = collections.Counter(
        event["body"]["data"]["job_id"] for handheld, by_cursor in streamed.items() for event in by_cursor.values()
        if is_new_report(event["body"]) and event["body"]["from"]["id"] == handheld
    )
    for request in requests:
        if responses[request["key"]] and not evidence.count_disk_losses(request["handheld"]) and not evidence.is_down_at_end(request["handheld"]):
            job = responses[request["key"]][-1]["body"]
            expected = int(is_report_due(request, job))
            evidence.require("api-survivor-report", counts[job.get("id")] == expected, "%s has %d survivor reports, expected %d", job.get("id"), counts[job.get("id")], expected)


def check_survivor_audiences(evidence: Evidence, entries: dict[str, list[dict]], responses: dict[str, list[dict]], streamed: dict[str, dict]) -> None:
    """Requires one report with the right count at the team and the command post, and none anywhere else."""
    contacts = {contact["id"]: contact for roster in entries["roster"] for contact in roster["contacts"]}
    intact = [handheld for handheld in contacts if not evidence.count_disk_losses(handheld) and not evidence.is_down_at_end(handheld)]
    detection_counts = collections.defaultdict(list)
    for handheld, by_cursor in streamed.items():
        for body in (event["body"] for event in by_cursor.values() if is_new_report(event["body"])):
            detection_counts[body["data"]["job_id"], handheld].append(body["data"]["detection_count"])
    for request in entries["job_request"]:
        if request["handheld"] in intact and responses[request["key"]]:
            job = responses[request["key"]][-1]["body"]
            for handheld in intact:
                is_addressed = contacts[handheld].get("command_post") or contacts[handheld]["team"] == contacts[request["handheld"]]["team"]
                expected = [len(request["boxes"] or ())] if is_addressed and is_report_due(request, job) else []
                actual = detection_counts.get((job.get("id"), handheld), [])
                evidence.require("api-survivor-audience", actual == expected, "%s got reports of %s with the counts %s, expected %s", handheld, job.get("id"), actual, expected)
