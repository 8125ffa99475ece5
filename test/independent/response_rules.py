"""The promises about the content of HTTP responses, each checked against what the clients sent and saw elsewhere."""

import collections
import urllib.parse

from evidence import NEVER, SECOND, Evidence
from job_rules import COMMIT_LIMIT, get_time_limit

FINAL_JOB_STATES = ("succeeded", "failed", "refused", "unknown")
MESSAGE_STATE_RANKS = {"queued": 0, "stored": 1, "delivered": 2}
DEFAULT_DEADLINE_MS_PER_MEGABYTE = 3000
TAKEOVER_DEADLINE_MS = 60_000  # outlasts every fault of scenario.yaml
RETAINED_PREVIEW_COUNT = 100
LIST_LIMIT = 1000

Entries = dict[str, list[dict]]  # by kind, or by idempotency key


def check_responses(evidence: Evidence, entries: Entries, responses: Entries) -> None:
    found = collections.defaultdict(list, {key: [response for response in group if "id" in response["body"]] for key, group in responses.items()})
    job_counts = collections.Counter(request["handheld"] for request in entries["job_request"])
    for request in entries["job_request"]:
        for response in found[request["key"]]:
            check_headers(evidence, response, found[request["key"]])
            check_copies(evidence, response, found[request["key"]])
            check_overdue(evidence, response)
            check_job_response(evidence, request, response, found[request["key"]], job_counts[request["handheld"]] <= RETAINED_PREVIEW_COUNT)
    for request in entries["message_request"]:
        for response in found[request["key"]]:
            check_headers(evidence, response, found[request["key"]])
            check_copies(evidence, response, found[request["key"]])
            check_message_response(evidence, request, response, found[request["key"]])
    check_stored_prefixes(evidence, entries["message_request"], found)
    for listing in entries["listing"]:
        check_listing(evidence, listing, entries[listing["item_kind"] + "_response"])
    for entry in entries["inbox_history"]:
        paged = [delivery["cursor"] for page in entries["inbox_page"] if page["handheld"] == entry["handheld"] for delivery in page["body"]["deliveries"]]
        evidence.require("api-inbox-history", entry["cursors"] == paged[::-1], "the inbox history of %s is not the reverse of its inbox", entry["handheld"])
    for entry in entries["preview_response"]:
        if not evidence.was_down(entry["handheld"], entry["requested_us"], entry["answered_us"]) and not evidence.count_disk_losses(entry["handheld"], entry["requested_us"]):
            is_expected = entry["is_jpeg"] or job_counts[entry["handheld"]] > RETAINED_PREVIEW_COUNT
            evidence.require("api-preview", is_expected, "the preview of %s has status %d and is no JPEG file", entry["key"], entry["status"])
    for entry in entries["delivery_lookup"]:
        if not evidence.count_disk_losses(entry["recipient"], entry["requested_us"], entry["time_us"]) and entry["entry_count"] < LIST_LIMIT:
            evidence.require("api-delivered", entry["is_found"], "%s was reported as delivered before the inbox of %s had it", entry["key"], entry["recipient"])
    for entry in entries["rejection_response"]:
        actual = [entry["status"], entry["body"].get("code")]
        evidence.require("api-rejection", actual == entry["expected"], "%s of %s got %s, expected %s", entry["path"], entry["handheld"], actual, entry["expected"])


def list_earlier_responses(evidence: Evidence, response: dict, responses: list[dict]) -> list[dict]:
    """Returns those about the same item that the same process had given before the request of response."""
    return [
        earlier for earlier in responses
        if earlier is not response and earlier["time_us"] <= response["started_us"] and earlier["body"]["id"] == response["body"]["id"]
        and not evidence.was_down(response["handheld"], earlier["started_us"] - SECOND, response["time_us"])
    ]


def check_copies(evidence: Evidence, response: dict, responses: list[dict]) -> None:
    body = response["body"]
    least = max((earlier["body"]["copies"] for earlier in list_earlier_responses(evidence, response, responses)), default=0)
    is_expected = body["copies"] in ((2, 3) if body.get("drones") else (0,)) and body["copies"] >= least
    evidence.require("api-copies", is_expected, "%s has %d copies and the drones %s, after %d copies", body["id"], body["copies"], body.get("drones"), least)


def check_overdue(evidence: Evidence, response: dict) -> None:
    """Requires `overdue` on exactly the open jobs that may not be late, once their deadline has passed."""
    body = response["body"]
    job = evidence.jobs[body["id"]]
    may_be_overdue = body["state"] not in FINAL_JOB_STATES and not job.allow_late
    if body.get("overdue"):
        evidence.require("P4-overdue", may_be_overdue and response["time_us"] >= job.opened_at + job.deadline, "%s is overdue while it is %s", job.id, body["state"])
    elif may_be_overdue:
        limit = get_time_limit(evidence, job, job.deadline + COMMIT_LIMIT)
        evidence.require("P4-overdue", response["started_us"] <= job.opened_at + limit, "%s is open and not overdue after %d us", job.id, response["started_us"] - job.opened_at)


def check_headers(evidence: Evidence, response: dict, responses: list[dict]) -> None:
    """Checks the status and Location of a POST, and that `wait` ends early only in the awaited state, or when a job becomes overdue."""
    body, url = response["body"], urllib.parse.urlsplit(response["path"])
    query, is_final_job = dict(urllib.parse.parse_qsl(url.query)), body["state"] in FINAL_JOB_STATES
    if url.path in ("jobs", "messages"):
        is_expected = response["status"] == (200 if is_final_job else 202) and (response["location"] or "").endswith(f"/{url.path}/{body['id']}")
        evidence.require("api-status", is_expected, "the POST of the %s %s has status %d and Location %s", body["state"], body["id"], response["status"], response["location"])
    has_become_overdue = body.get("overdue") and not any(earlier["body"].get("overdue") for earlier in list_earlier_responses(evidence, response, responses))
    if "wait" in query and not is_final_job and not has_become_overdue and body["state"] not in ("delivered", query.get("until")):
        elapsed, wait = response["time_us"] - response["started_us"], 1000 * int(query["wait"].removesuffix("ms"))
        evidence.require("api-wait", elapsed >= wait, "%s returned the state %s after %d us", response["path"], body["state"], elapsed)


def check_job_response(evidence: Evidence, request: dict, response: dict, responses: list[dict], has_name: bool) -> None:
    body = response["body"]
    expected = {"deadline_ms": DEFAULT_DEADLINE_MS_PER_MEGABYTE * -(-request["fields"]["size_bytes"] // 1_000_000), **request["fields"]}
    differences = {name: body.get(name) for name, value in expected.items() if body.get(name) != value and (has_name or name != "name")}
    evidence.require("api-job-fields", not differences, "%s has %s, the request had %s", body["id"], differences, expected)
    if body["state"] == "refused":
        has_hint = body.get("retry_after_ms", 0) > 0 and 1000 * int(response["retry_after"] or 0) >= body["retry_after_ms"]
        evidence.require("api-retry-hint", has_hint, "%s was refused with retry_after_ms %s and Retry-After %s", body["id"], body.get("retry_after_ms"), response["retry_after"])
    if body["state"] not in FINAL_JOB_STATES:
        return
    job, has_lost_disk = evidence.jobs[body["id"]], evidence.count_disk_losses(request["handheld"], request["time_us"])
    if body["late"]:
        is_consistent = job.get_finish_time() - request["time_us"] > job.deadline
    else:
        same_job = [other for other in responses if other["body"]["id"] == job.id]
        overdue_at = same_job[0]["time_us"] + job.deadline + COMMIT_LIMIT
        is_consistent = has_lost_disk or not any(other["started_us"] > overdue_at and other["body"]["state"] not in FINAL_JOB_STATES for other in same_job)
    evidence.require("api-late", is_consistent, "%s has late=%s, against the times of its responses", job.id, body["late"])
    if body["deadline_ms"] >= TAKEOVER_DEADLINE_MS and job.acknowledged_at != NEVER and not has_lost_disk:
        evidence.require("P1-takeover", body.get("reason") in (None, "execution_failed"), "%s was accepted with %d ms and ended as %s", job.id, body["deadline_ms"], body.get("reason"))


def check_message_response(evidence: Evidence, request: dict, response: dict, responses: list[dict]) -> None:
    """Checks the order of states, and that each recipient which `undelivered` omits has the message."""
    body = response["body"]
    message, undelivered = evidence.messages[body["id"]], set(body["undelivered"])
    for earlier in responses:
        if earlier["time_us"] <= response["started_us"] and not evidence.was_down(message.origin, earlier["started_us"] - SECOND, response["time_us"]):
            state = earlier["body"]["state"]
            evidence.require("api-state-order", MESSAGE_STATE_RANKS[state] <= MESSAGE_STATE_RANKS[body["state"]], "%s went from %s to %s", message.id, state, body["state"])
    is_consistent = undelivered <= set(message.recipients) and body["recipient_count"] == len(message.recipients) and not (undelivered and body["state"] == "delivered")
    lacking = [
        recipient for recipient in message.recipients
        if recipient not in undelivered and recipient not in message.first_deliveries and not is_killed_for_good_after(evidence, recipient, request["time_us"] - SECOND)
    ]
    evidence.require("api-undelivered", is_consistent and not lacking, "the %s %s lists %s as undelivered, and never reached %s", body["state"], message.id, undelivered, lacking)


def is_killed_for_good_after(evidence: Evidence, handheld: str, time: int) -> bool:
    return any(outage.end == NEVER and outage.start > time for outage in evidence.outages.get(handheld, ()))


def check_stored_prefixes(evidence: Evidence, requests: list[dict], responses: Entries) -> None:
    """Requires that a message is stored, or delivered to a recipient, once its successor to that recipient is stored."""
    previous_by_stream = {}
    for request in requests:
        stored_at = min((response["time_us"] for response in responses[request["key"]] if response["body"].get("drones")), default=NEVER)
        for recipient in request["recipients"]:
            previous = previous_by_stream.get((request["handheld"], recipient))
            previous_by_stream[request["handheld"], recipient] = request
            for response in responses[previous["key"]] if previous else ():
                if response["started_us"] >= stored_at and not evidence.was_down(request["handheld"], previous["time_us"], response["time_us"]):
                    earlier = evidence.messages.get(response["body"]["id"])  # its receipt may be slower than the successor's
                    is_safe = response["body"]["state"] != "queued" or recipient not in response["body"]["undelivered"] or earlier.get_delivery_time(recipient) <= stored_at
                    evidence.require("P3-acknowledged-prefix", is_safe, "%s was stored while the earlier %s was queued", request["key"], previous["key"])


def check_listing(evidence: Evidence, listing: dict, responses: list[dict]) -> None:
    """Requires each item that the handheld's current disk has confirmed, once, with the newest first."""
    handheld, listed = listing["handheld"], listing["ids"]
    lost_at = max((outage.end + SECOND for outage in evidence.outages.get(handheld, ()) if outage.disk != "same"), default=-NEVER)
    expected = {response["body"]["id"] for response in responses if response["handheld"] == handheld and lost_at < response["time_us"] < listing["started_us"] and "id" in response["body"]}
    missing = expected - set(listed) if len(listed) < LIST_LIMIT else set()
    sequences = collections.defaultdict(list)
    for item_id in listed:
        incarnation, _, sequence = item_id.rpartition("-")
        sequences[incarnation].append(int(sequence))
    is_ordered = all(values == sorted(set(values), reverse=True) for values in sequences.values())
    evidence.require("api-list", is_ordered and not missing, "the %s list of %s is out of order, or lacks %s", listing["item_kind"], handheld, missing)
