"""The promises P1 to P4, checked against the exchanges of one field trial."""

import collections
import collections.abc
import dataclasses
import heapq
import math

from evidence import Evidence
from field_client import Exchange, get_original_id
from field_swarm import get_handheld
from response_rules import FINAL_JOB_STATES
from transcript import is_beside_list

REFUSAL_LIMIT_S, COMMIT_LIMIT_S = 2, 0.5
RESPONSE_LIMIT_S = 0.4  # the part of REFUSAL_LIMIT_S that a handheld leaves for its response
MIN_SILENCE_S = 58  # of the 60 s of coverage after which a job is `unknown`
MAX_FAILED_FRACTION = 0.001

# A generation is the number of disks that a handheld had lost.
SentMessage = collections.namedtuple("SentMessage", "id digest is_mayday sent_s generation is_stored")
InboxEntry = collections.namedtuple("InboxEntry", "body generation read_s")

Scanner = collections.abc.Callable[[str, str], dict | None]  # the result of `swarmnet scan` for an image and a kind; None if it fails


@dataclasses.dataclass
class Faults:
    """What a trial did to its handhelds. No fault of a drone excuses anything."""

    rolled_back: set[str] = dataclasses.field(default_factory=set)  # by hand, and with unread entries
    disk_losses_s: dict[str, list[float]] = dataclasses.field(default_factory=dict)  # the times of Trial.replace_disk
    starts_s: dict[str, list[float]] = dataclasses.field(default_factory=dict)
    blocked_senders: set[str] = dataclasses.field(default_factory=set)  # of a message that was out of reach for 30 s while a later one was not
    revoked: set[str] = dataclasses.field(default_factory=set)
    destroyed: set[str] = dataclasses.field(default_factory=set)
    full: set[str] = dataclasses.field(default_factory=set)
    damaged: set[str] = dataclasses.field(default_factory=set)
    damaged_ids: set[str] = dataclasses.field(default_factory=set)  # of the messages that were in those inboxes before the damage
    interrupted_keys: set[str] = dataclasses.field(default_factory=set)  # of jobs that were open when their handheld was killed
    stalled_keys: set[str] = dataclasses.field(default_factory=set)  # of those among them whose disk was stalled until then
    untraceable_keys: set[str] = dataclasses.field(default_factory=set)  # of jobs whose outcome is neither on the handheld's disk nor on a drone in reach
    pauses_s: list[tuple[float, float]] = dataclasses.field(default_factory=list)  # the start and end of each stop of all processes, in order

    def count_disk_losses(self, person: str, end_s: float) -> int:
        return sum(lost_s <= end_s for lost_s in self.disk_losses_s.get(get_handheld(person), ()))

    def has_lost_disk(self, earlier: Exchange, later: Exchange) -> bool:
        return earlier.node in self.rolled_back or self.count_disk_losses(earlier.node, earlier.sent_s) < self.count_disk_losses(earlier.node, later.answered_s)

    def get_uptime_s(self, person: str, time_s: float) -> float:
        return time_s - max((start_s for start_s in self.starts_s.get(get_handheld(person), ()) if start_s <= time_s), default=-math.inf)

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
        is_expected = is_expected or exchange.key in faults.interrupted_keys and exchange.is_interrupted()
        is_expected = is_expected or exchange.status == 507 and exchange.node in faults.full
        is_expected = is_expected or exchange.status == 404 and exchange.node not in faults.rolled_back and faults.has_lost_disk(group[0], exchange)
        evidence.require("api-answer", is_expected, "%s of %s got %d: %s", exchange.path, exchange.node, exchange.status, exchange.body)
    named = [exchange for exchange in group if "id" in exchange.body]
    ids = {exchange.body["id"] for exchange in named}
    evidence.require("api-idempotent", len(ids) <= 1, "the key %s names %s", group[0].key, ids)
    return named


def check_copies(evidence: Evidence, named: list[Exchange], faults: Faults) -> None:
    """Requires at least two copies once there are drones, and a count that never falls on one disk."""
    for earlier, exchange in zip([named[0], *named], named):
        body = exchange.body
        least = earlier.body["copies"] if earlier.answered_s <= exchange.sent_s and not faults.has_lost_disk(earlier, exchange) else 0
        is_expected = body["copies"] in ((2, 3) if body.get("drones") else (0,)) and body["copies"] >= least
        evidence.require("api-copies", is_expected, "%s has %d copies and the drones %s, after %d copies", body["id"], body["copies"], body.get("drones"), least)


def check_waiting(evidence: Evidence, post: Exchange, named: list[Exchange], faults: Faults) -> None:
    """Requires `overdue` exactly while a job is open after its deadline, and `unknown` only after 60 s in which no drone could answer."""
    for exchange in named:
        job, deadline_s = exchange.body, exchange.body["deadline_ms"] / 1000
        may_be_overdue = job["state"] not in FINAL_JOB_STATES and not job["allow_late"]
        if job.get("overdue"):
            evidence.require("P4-overdue", may_be_overdue and exchange.answered_s >= post.sent_s + deadline_s, "%s is overdue while it is %s", job["id"], job["state"])
        elif may_be_overdue and faults.get_uptime_s(exchange.node, exchange.sent_s) > REFUSAL_LIMIT_S:
            elapsed_s = exchange.sent_s - named[0].answered_s
            evidence.require("P4-overdue", elapsed_s <= faults.extend_limit(named[0].answered_s, deadline_s + COMMIT_LIMIT_S), "%s is open and not overdue after %.2f s", job["id"], elapsed_s)
    if unknown := next((exchange for exchange in named if exchange.body["state"] == "unknown"), None):
        uptime_s = faults.get_uptime_s(unknown.node, unknown.answered_s)
        is_permitted = post.key in faults.untraceable_keys and MIN_SILENCE_S <= uptime_s < unknown.answered_s - post.sent_s
        evidence.require("P1-known-outcome", is_permitted, "%s is unknown %.0f s after the start of its handheld", unknown.body["id"], uptime_s)


def check_field_jobs(evidence: Evidence, exchanges: list[Exchange], faults: Faults, scan: Scanner) -> None:
    admitted_count, failures = 0, []
    for group in group_by_key(exchanges, "job"):
        post, named = group[0], check_answers(evidence, group, faults)
        if post.status == 429:
            evidence.require("P4-refusal-time", post.get_duration_s() <= faults.extend_limit(post.sent_s, REFUSAL_LIMIT_S), "%s got 429 after %.2f s", post.key, post.get_duration_s())
        if not named:
            continue
        check_copies(evidence, named, faults)
        check_waiting(evidence, post, named, faults)
        finals = [exchange for exchange in named if exchange.body["state"] in FINAL_JOB_STATES]
        evidence.require("P1-outcome", finals or group[-1].status == 404, "%s has no outcome", post.key)
        if not finals:
            continue
        check_outcomes(evidence, named, finals, faults)
        job, expected = finals[0].body, scan(post.request["image"], post.request.get("kind", "person"))
        if job["state"] == "succeeded":
            evidence.require("P2-correct", job.get("result") == expected, "%s of %s has the result %s, scan gives %s", job["id"], post.request["image"], job.get("result"), expected)
        if job["allow_late"] and expected is not None and not (job["state"] == "unknown" and faults.count_disk_losses(post.node, math.inf)):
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
    """Requires one outcome. Only a handheld that has lost its disk may say meanwhile that it is recovering, or that the outcome is unknown."""
    first = finals[0]
    for exchange in named:
        job = exchange.body
        if job.get("local"):
            is_permitted = any(other.request.get("scan_on") in ("handheld", "any") for other in named) and not job.get("drones")
            evidence.require("local-scan", is_permitted and job["state"] in ("succeeded", "failed"), "the local %s is %s with the drones %s", job["id"], job["state"], job.get("drones"))
        elif job["state"] in ("accepted", "succeeded"):
            evidence.require("two-drones", len(set(job.get("drones", ()))) == 2, "%s is %s with the drones %s", job["id"], job["state"], job.get("drones"))
            evidence.require("P2-refused-or-accepted", first.body["state"] != "refused", "%s was accepted and refused", job["id"])
        is_reopened = job["state"] not in FINAL_JOB_STATES and exchange is not named[-1]
        has_lost_disk, is_image = faults.has_lost_disk(first, exchange), first.node in faults.rolled_back
        # Nothing tells an image of a disk from a crash. It may show the job as pending, and drones without their disks then deny it.
        is_decided_again = is_image and (is_reopened or job["state"] == "refused" and not job["allow_late"])
        if has_lost_disk and first.key in faults.untraceable_keys and (job["state"] == "unknown" or is_decided_again):
            continue
        if exchange.sent_s > first.answered_s and not (has_lost_disk and job.get("recovering")):
            # A refusal cannot wait for a stalled disk, and an older disk lacks it. The reason "restarted" names no other cause.
            may_lack_cause = (first.key in faults.stalled_keys or has_lost_disk) and job["state"] == "refused" and job.get("reason") == "restarted"
            is_same = all(job.get(name) == first.body.get(name) for name in ("state", "result", *([] if may_lack_cause else ["reason"])))
            evidence.require("P2-one-outcome", is_same, "%s was %s (%s), then %s (%s)", job["id"], first.body["state"], first.body.get("reason"), job["state"], job.get("reason"))


def list_recipients(post: Exchange, persons: list[str]) -> list[str]:
    """Returns the person whom a message names, or else every person on the handhelds of its team or of all hands."""
    if post.request["to"] in persons:
        return [post.request["to"]]
    handhelds = {contact["id"] for contact in post.body["recipients"]}
    return [person for person in persons if post.request["to"] == "all" or get_handheld(person) in handhelds]


def index_messages(evidence: Evidence, exchanges: list[Exchange], faults: Faults, persons: list[str]) -> dict[tuple[str, str], list[SentMessage]]:
    """Returns the messages from each person to each person, in order. A person's POSTs must not overlap."""
    sent = collections.defaultdict(list)
    for group in group_by_key(exchanges, "message"):
        if (named := check_answers(evidence, group, faults)) and named[0].node not in faults.revoked:
            post, is_stored = named[0], any(exchange.body["state"] in ("stored", "delivered") for exchange in named)
            check_copies(evidence, named, faults)
            message = SentMessage(post.body["id"], post.request["digest"], post.request.get("is_mayday"), post.sent_s, faults.count_disk_losses(post.node, post.sent_s), is_stored)
            for recipient in list_recipients(post, persons):
                sent[post.node, recipient].append(message)
    return sent


def index_entries(evidence: Evidence, exchanges: list[Exchange], faults: Faults) -> dict[tuple[str, str], list[InboxEntry]]:
    """Returns the inbox entries from each person to each person. An entry that a reader gets again after a lost disk counts once."""
    received, read_entries = collections.defaultdict(list), {}
    for page in (exchange for exchange in exchanges if exchange.kind == "inbox"):
        generation = faults.count_disk_losses(page.node, page.answered_s)
        may_have_gap = generation or page.node in faults.rolled_back | faults.damaged
        evidence.require("api-inbox", page.status == 200 and (not page.body["gap"] or may_have_gap), "%s of %s has status %d or a gap", page.path, page.node, page.status)
        listed, repeats = page.body.get("deliveries", []), page.body.get("repeats", [])
        evidence.require("api-beside-list", all(map(is_beside_list, repeats)) and not any(map(is_beside_list, listed)), "%s of %s has an entry in the wrong list", page.path, page.node)
        for delivery in heapq.merge(listed, repeats, key=lambda delivery: delivery["cursor"]):
            sender, key = delivery["from"]["address"], (page.node, delivery["cursor"], delivery["id"])
            is_read_again, read_entries[key] = read_entries.get(key, generation) < generation, generation
            if not is_read_again and "survivor" not in delivery.get("content_type", "") and sender not in faults.revoked | {page.node}:
                received[sender, page.node].append(InboxEntry(delivery, generation, page.answered_s))
    return received


def check_repeats(evidence: Evidence, recipient: str, entries: list[InboxEntry], messages: list[SentMessage]) -> None:
    """A mayday may also arrive as one repeat on each disk. The repeats keep their order among themselves, and do not replace their originals."""
    indexes = {(message.id, message.digest): index for index, message in enumerate(messages) if message.is_mayday}
    order = [(entry.generation, indexes.get((get_original_id(entry.body), entry.body["digest"]), -1)) for entry in entries]
    evidence.require("P3-content", all(index >= 0 for _, index in order), "%s received a repeat that is no mayday of its sender", recipient)
    is_distinct = len(set(order)) == len(order) and all(entry.body["id"] != get_original_id(entry.body) for entry in entries)
    evidence.require("P3-no-duplicate", is_distinct, "%s received a repeat twice, or a mayday as its own repeat", recipient)
    evidence.require("P3-order", order == sorted(order), "%s received repeats out of order", recipient)


def has_flag_cause(faults: Faults, sender: str, recipient: str, entry: InboxEntry, message: SentMessage, is_due: bool) -> bool:
    """A message that is not due may have reached a drone although its predecessor was lost with its sender.

    A lost disk of the recipient explains `late` and `maybe_repeat` only for a message that was sent before the loss.
    """
    is_damaged = get_handheld(recipient) in faults.rolled_back | faults.damaged
    has_lost_inbox, precedes_loss = entry.generation or is_damaged, entry.generation > faults.count_disk_losses(recipient, message.sent_s) or is_damaged
    has_lost_outbox = faults.count_disk_losses(sender, entry.read_s) or get_handheld(sender) in faults.rolled_back | faults.damaged
    causes = {
        "maybe_repeat": precedes_loss or has_lost_inbox and has_lost_outbox,
        "late": precedes_loss or has_lost_outbox,
        "early": has_lost_inbox or sender in faults.blocked_senders or not is_due,
    }
    return causes.get(entry.body["flag"], False)


def check_stream(evidence: Evidence, faults: Faults, sender: str, recipient: str, entries: list[InboxEntry], messages: list[SentMessage]) -> None:
    """Requires that each disk of recipient takes a message once, and that its list has the messages from each disk of sender in order."""
    indexes = {(message.id, message.digest): index for index, message in enumerate(messages)}
    previous_entries, latest_indexes, due = {}, {}, set(list_due_messages(faults, sender, messages))
    for entry in entries:
        body = entry.body
        index = indexes.get((body["id"], body["digest"]))
        evidence.require("P3-content", index is not None, "%s received %s, which %s did not send to it", recipient, body["id"], sender)
        if index is None:
            continue
        previous, previous_entries[index] = previous_entries.get(index), entry
        follows_early_entry = previous and previous.body.get("flag") == "early" and body.get("was_early")
        evidence.require("P3-no-duplicate", not previous or previous.generation < entry.generation or follows_early_entry, "%s received %s twice", recipient, body["id"])
        if body.get("flag"):
            evidence.require("P3-flag", has_flag_cause(faults, sender, recipient, entry, messages[index], messages[index] in due), "%s received %s as %s without a cause", recipient, body["id"], body["flag"])
            continue
        evidence.require("P3-flag", not body.get("was_early") or follows_early_entry or recipient in faults.damaged, "%s has no early entry of %s", recipient, body["id"])
        disks = (messages[index].generation, entry.generation)
        evidence.require("P3-order", index > latest_indexes.get(disks, -1), "%s received %s after a later message of %s", recipient, body["id"], sender)
        latest_indexes[disks] = index


def list_due_messages(faults: Faults, sender: str, messages: list[SentMessage]) -> list[SentMessage]:
    """Of a disk that is lost, only the messages up to the last one that it reported as stored must arrive."""
    present_generation = None if get_handheld(sender) in faults.destroyed else faults.count_disk_losses(sender, math.inf)
    last_stored_s = {message.generation: message.sent_s for message in messages if message.is_stored}
    return [message for message in messages if message.generation == present_generation or message.sent_s <= last_stored_s.get(message.generation, -math.inf)]


def check_field_messages(evidence: Evidence, exchanges: list[Exchange], faults: Faults, persons: list[str]) -> None:
    """Requires that each person reads each sender's messages once, in order or with a flag that has a cause, and nobody else's."""
    sent, received = index_messages(evidence, exchanges, faults, persons), index_entries(evidence, exchanges, faults)
    for sender, recipient in [*received, *(pair for pair in sent if pair not in received)]:
        entries, messages = [entry for entry in received[sender, recipient] if not entry.body.get("repeat")], sent[sender, recipient]
        check_repeats(evidence, recipient, [entry for entry in received[sender, recipient] if entry.body.get("repeat")], messages)
        check_stream(evidence, faults, sender, recipient, entries, messages)
        if sender != recipient and get_handheld(recipient) not in faults.rolled_back | faults.revoked | faults.destroyed:
            delivered = {entry.body["id"] for entry in entries}
            for message in list_due_messages(faults, sender, messages):
                is_damaged = recipient in faults.damaged and message.id in faults.damaged_ids
                evidence.require("P3-no-loss", message.id in delivered or is_damaged, "%s of %s never reached %s", message.id, sender, recipient)
