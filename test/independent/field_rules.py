"""The promises P1 to P4, checked against the exchanges of one field trial."""

import collections
import collections.abc
import dataclasses

from evidence import Evidence
from field_client import Exchange, get_original_id
from field_swarm import get_handheld
from response_rules import FINAL_JOB_STATES

REFUSAL_LIMIT_S, COMMIT_LIMIT_S = 2, 0.5
RESPONSE_LIMIT_S = 0.4  # the part of REFUSAL_LIMIT_S that a handheld leaves for its response
MAX_FAILED_FRACTION = 0.001

Scanner = collections.abc.Callable[[str, str], dict | None]  # the result of `swarmnet scan` for an image and a kind; None if it fails


@dataclasses.dataclass
class Faults:
    """What a trial did to its handhelds. No fault of a drone excuses anything."""

    rolled_back: set[str] = dataclasses.field(default_factory=set)
    revoked: set[str] = dataclasses.field(default_factory=set)
    destroyed: set[str] = dataclasses.field(default_factory=set)
    full: set[str] = dataclasses.field(default_factory=set)
    damaged: set[str] = dataclasses.field(default_factory=set)
    damaged_ids: set[str] = dataclasses.field(default_factory=set)  # of the messages that were in those inboxes before the damage
    interrupted_keys: set[str] = dataclasses.field(default_factory=set)  # of jobs that were open when their handheld was killed
    stalled_keys: set[str] = dataclasses.field(default_factory=set)  # of those among them whose disk was stalled until then
    untraceable_keys: set[str] = dataclasses.field(default_factory=set)  # of jobs whose outcome was erased from the handheld and from every drone
    pauses_s: list[tuple[float, float]] = dataclasses.field(default_factory=list)  # the start and end of each stop of all processes, in order

    def extend_limit(self, sent_s: float, limit_s: float) -> float:
        """Returns the time limit of a request. A pause that began before limit_s extends it to RESPONSE_LIMIT_S after the pause."""
        for start_s, end_s in self.pauses_s:
            if start_s < sent_s + limit_s:
                limit_s = max(limit_s, end_s + RESPONSE_LIMIT_S - sent_s)
        return limit_s

    def was_paused_beyond_slack(self, sent_s: float, job: dict) -> bool:
        """Tells whether pauses left job less time before its deadline than its placement had predicted."""
        deadline_s = job["deadline_ms"] / 1000
        paused_s = sum(max(0, min(end_s, sent_s + deadline_s) - max(start_s, sent_s)) for start_s, end_s in self.pauses_s)
        return paused_s > max(0, deadline_s - job.get("placement", {}).get("predicted_finish_ms", 0) / 1000)


def group_by_key(exchanges: list[Exchange], kind: str) -> list[list[Exchange]]:
    groups = collections.defaultdict(list)
    for exchange in sorted(exchanges, key=lambda exchange: exchange.sent_s):
        if exchange.kind == kind:
            groups[exchange.node, exchange.key].append(exchange)
    return list(groups.values())


def check_answers(evidence: Evidence, group: list[Exchange], faults: Faults) -> list[Exchange]:
    """Returns the exchanges of one idempotency key that name a job or a message."""
    for exchange in group:
        is_expected = exchange.status in (200, 202, 429) or bool(faults.revoked) and exchange.status in (403, 410)
        is_expected = is_expected or exchange.status == 0 and exchange.key in faults.interrupted_keys
        is_expected = is_expected or exchange.status == 507 and exchange.node in faults.full
        evidence.require("api-answer", is_expected, "%s of %s got %d: %s", exchange.path, exchange.node, exchange.status, exchange.body)
    named = [exchange for exchange in group if "id" in exchange.body]
    ids = {exchange.body["id"] for exchange in named}
    evidence.require("api-idempotent", len(ids) <= 1, "the key %s names %s", group[0].key, ids)
    return named


def check_field_jobs(evidence: Evidence, exchanges: list[Exchange], faults: Faults, scan: Scanner) -> None:
    admitted_count, failures = 0, []
    for group in group_by_key(exchanges, "job"):
        post, named = group[0], check_answers(evidence, group, faults)
        if post.status == 429:
            evidence.require("P4-refusal-time", post.get_duration_s() <= faults.extend_limit(post.sent_s, REFUSAL_LIMIT_S), "%s got 429 after %.2f s", post.key, post.get_duration_s())
        if not named:
            continue
        finals = [exchange for exchange in named if exchange.body["state"] in FINAL_JOB_STATES]
        evidence.require("P1-outcome", finals, "%s has no outcome", post.key)
        if not finals:
            continue
        check_outcomes(evidence, named, finals, faults)
        job, expected = finals[0].body, scan(post.request["image"], post.request.get("kind", "person"))
        if job["state"] == "succeeded":
            evidence.require("P2-correct", job.get("result") == expected, "%s of %s has the result %s, scan gives %s", job["id"], post.request["image"], job.get("result"), expected)
        if job["allow_late"] and expected is not None:
            evidence.require("P1-allow-late", job["state"] == "succeeded", "%s has allow_late and is %s: %s", job["id"], job["state"], job.get("reason"))
        if post.key in faults.interrupted_keys:
            continue
        sent_s = named[0].sent_s
        elapsed_s = finals[0].answered_s - sent_s
        if job["state"] == "refused":
            evidence.require("P4-refusal-time", elapsed_s <= faults.extend_limit(sent_s, REFUSAL_LIMIT_S), "%s was refused (%s) after %.2f s", job["id"], job.get("reason"), elapsed_s)
        elif not job["allow_late"]:
            limit_s = faults.extend_limit(sent_s, job["deadline_ms"] / 1000 + COMMIT_LIMIT_S)
            evidence.require("P4-deadline", elapsed_s <= limit_s, "%s %s after %.2f s, deadline %d ms", job["id"], job["state"], elapsed_s, job["deadline_ms"])
        is_exempt = job.get("reason") in (None, "deadline_exceeded") and faults.was_paused_beyond_slack(sent_s, job)
        if job["state"] != "refused" and expected is not None and not is_exempt:
            admitted_count += 1
            if job["state"] != "succeeded":
                failures.append((job["id"], job.get("reason"), job.get("detail")))
    if admitted_count:
        evidence.require("P4-admission", len(failures) <= MAX_FAILED_FRACTION * admitted_count, "%d of %d admitted jobs failed, such as %s", len(failures), admitted_count, failures[:3])


def check_outcomes(evidence: Evidence, named: list[Exchange], finals: list[Exchange], faults: Faults) -> None:
    """Requires one outcome. Only a handheld whose disk was rolled back may say meanwhile that it is recovering."""
    first = finals[0]
    # A refusal cannot wait for a stalled disk, so nothing may have recorded its reason.
    compared_fields = ("state", "result") if first.key in faults.stalled_keys and first.body["state"] == "refused" else ("state", "result", "reason")
    for exchange in named:
        job = exchange.body
        if job["state"] in ("accepted", "succeeded"):
            evidence.require("two-drones", len(set(job.get("drones", ()))) == 2, "%s is %s with the drones %s", job["id"], job["state"], job.get("drones"))
            evidence.require("P2-refused-or-accepted", first.body["state"] != "refused", "%s was accepted and refused", job["id"])
        is_reopened = job["state"] not in FINAL_JOB_STATES and exchange is not named[-1]
        is_timeout = not job["allow_late"] and (job["state"] == "refused" or job.get("reason") == "deadline_exceeded")
        if first.key in faults.untraceable_keys and (is_reopened or is_timeout):
            continue  # nothing tells this rollback from a crash
        if exchange.sent_s > first.answered_s and not (first.node in faults.rolled_back and job.get("recovering")):
            is_same = all(job.get(name) == first.body.get(name) for name in compared_fields)
            evidence.require("P2-one-outcome", is_same, "%s was %s (%s), then %s (%s)", job["id"], first.body["state"], first.body.get("reason"), job["state"], job.get("reason"))


def list_recipients(post: Exchange, persons: list[str]) -> list[str]:
    """Returns the person whom a message names, or else every person on the handhelds of its team or of all hands."""
    if post.request["to"] in persons:
        return [post.request["to"]]
    handhelds = {contact["id"] for contact in post.body["recipients"]}
    return [person for person in persons if post.request["to"] == "all" or get_handheld(person) in handhelds]


def check_field_messages(evidence: Evidence, exchanges: list[Exchange], faults: Faults, persons: list[str]) -> None:
    """Requires that each person reads each sender's messages once and in order, and nobody else's. A person's POSTs must not overlap.

    Of a destroyed sender, only the messages up to the last one that it reported as stored must arrive. A mayday may
    also arrive as one repeat, beside the list. The repeats keep their order among themselves, and do not replace their originals.
    """
    sent, acknowledged_counts, mayday_ids = collections.defaultdict(list), collections.Counter(), set()
    for group in group_by_key(exchanges, "message"):
        if (named := check_answers(evidence, group, faults)) and named[0].node not in faults.revoked:
            if named[0].request.get("is_mayday"):
                mayday_ids.add(named[0].body["id"])
            for recipient in list_recipients(named[0], persons):
                sent[named[0].node, recipient].append((named[0].body["id"], named[0].request["digest"]))
                if named[0].node not in faults.destroyed or any(exchange.body["state"] in ("stored", "delivered") for exchange in named):
                    acknowledged_counts[named[0].node, recipient] = len(sent[named[0].node, recipient])
    received = collections.defaultdict(list)
    for page in (exchange for exchange in exchanges if exchange.kind == "inbox"):
        may_have_gap = page.node in faults.rolled_back | faults.damaged
        evidence.require("api-inbox", page.status == 200 and (not page.body["gap"] or may_have_gap), "%s of %s has status %d or a gap", page.path, page.node, page.status)
        for name, is_repeat in (("deliveries", False), ("repeats", True)):
            for delivery in page.body.get(name, ()):
                if "survivor" not in delivery.get("content_type", "") and delivery["from"]["address"] not in faults.revoked | {page.node}:
                    message_id = get_original_id(delivery) if is_repeat else delivery["id"]
                    evidence.require("P3-content", not is_repeat or message_id in mayday_ids, "%s received a repeat of %s, which is no mayday", page.node, message_id)
                    evidence.require("P3-no-duplicate", not is_repeat or message_id != delivery["id"], "%s received %s as its own repeat", page.node, message_id)
                    received[delivery["from"]["address"], page.node, is_repeat].append((message_id, delivery["digest"]))
    for (sender, recipient, _), deliveries in received.items():
        indexes = {message: index for index, message in enumerate(sent[sender, recipient])}
        order = [indexes.get(delivery, -1) for delivery in deliveries]
        evidence.require("P3-content", -1 not in order, "%s received a message that %s did not send", recipient, sender)
        evidence.require("P3-no-duplicate", len(set(deliveries)) == len(deliveries), "%s received a message of %s twice", recipient, sender)
        evidence.require("P3-order", order == sorted(order), "%s received the messages of %s out of order", recipient, sender)
    for (sender, recipient), messages in sent.items():
        if sender != recipient and recipient not in faults.rolled_back | faults.revoked | faults.destroyed:
            delivered = set(received[sender, recipient, False])
            for message in messages[:acknowledged_counts[sender, recipient]]:
                is_damaged = recipient in faults.damaged and message[0] in faults.damaged_ids
                evidence.require("P3-no-loss", message in delivered or is_damaged, "%s never reached %s", message[0], recipient)
