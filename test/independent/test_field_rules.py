"""Shows that each rule of field_rules.py can fail."""

import pathlib
import re
import unittest

from evidence import Evidence
from field_client import Exchange
from field_rules import Faults, check_field_jobs, check_field_messages

RESULT = {"detections": []}
JOB = {"id": "j1", "allow_late": False, "deadline_ms": 3000, "drones": ["d0", "d1"], "copies": 2, "placement": {"predicted_finish_ms": 1500}}


class FieldRecord:
    """A job of h0 that is read twice, and two messages from h0 to h1."""

    def __init__(self) -> None:
        bodies = [{**JOB, "state": "accepted"}, *({**JOB, "state": "succeeded", "result": RESULT} for _ in range(2))]
        self.jobs = [Exchange("job", "h0", "jobs", "job", {"image": "a.tif"}, index, index + 0.5, 200, body) for index, body in enumerate(bodies)]
        self.messages = [Exchange("message", "h0", "messages", name, {"to": "h1", "digest": name}, index, index, 202, {"id": name, "state": "queued", "copies": 0, "recipients": [{"id": "h1"}]}) for index, name in enumerate("ab")]
        self.deliveries = [{"id": name, "cursor": 10 * index, "digest": name, "from": {"address": "h0"}} for index, name in enumerate("ab", 1)]
        self.repeats, self.later_pages = [], []
        self.persons = ["h0", "h1", "Ana@h1"]
        self.page, self.faults = Exchange("inbox", "h1", "inbox", sent_s=10, answered_s=10, status=200, body={"gap": False, "deliveries": self.deliveries, "repeats": self.repeats}), Faults()

    def finish_job(self, state: str, answered_s: float) -> None:
        del self.jobs[1:]
        self.jobs[0].answered_s, self.jobs[0].body["state"] = answered_s, state

    def refuse_during_stall(self, later_reason: str) -> None:
        """Shows the job as refused for no_standby during a disk stall, and then for later_reason."""
        self.faults.stalled_keys.add("job")
        for exchange, reason in zip(self.jobs, ("no_standby", "no_standby", later_reason)):
            exchange.body = {**JOB, "state": "refused", "reason": reason, "drones": [], "copies": 0}

    def add_repeat(self, original_id: str, is_mayday: bool = True) -> None:
        """Puts a repeat of the message original_id first among the repeats."""
        self.messages["ab".index(original_id)].request["is_mayday"] = is_mayday
        self.repeats.insert(0, {"id": f"repeat-{len(self.repeats)}", "cursor": 9 - len(self.repeats), "repeat": True, "digest": original_id, "from": {"address": "h0"}, "data": {"repeat_of": original_id}})

    def flag_delivery(self, index: int, flag: str, cursor: int) -> dict:
        self.repeats.append({**self.deliveries.pop(index), "flag": flag, "cursor": cursor})
        return self.repeats[-1]

    def deliver_early(self, is_blocked: bool = True) -> None:
        """Shows b before a, and then again in the list."""
        self.faults.blocked_senders.update(["h0"] if is_blocked else [])
        self.deliveries.append({**self.deliveries[1], "was_early": True})
        self.flag_delivery(1, "early", 1)

    def read_new_disk(self, name: str, **fields: object) -> None:
        """Replaces the disk of h1 after its page, and reads the message name from the new one."""
        self.faults.disk_losses_s["h1"] = [11]
        body = {"gap": True, "repeats" if "flag" in fields else "deliveries": [{**self.deliveries["ab".index(name)], **fields}]}
        self.later_pages.append(Exchange("inbox", "h1", "inbox", sent_s=12, answered_s=12, status=200, body=body))

    def restore_requester(self, state: str, answered_s: float, is_traceable: bool = False) -> None:
        """Restores h0 at 10 s, after the job's result. Its last answer is then state."""
        self.faults.disk_losses_s["h0"], self.faults.starts_s["h0"] = [10], [10]
        self.faults.untraceable_keys.update([] if is_traceable else ["job"])
        self.jobs[2].sent_s, self.jobs[2].answered_s, self.jobs[2].body = answered_s, answered_s, {**JOB, "state": state}

    def read_open_job(self, sent_s: float, **fields: object) -> None:
        """Shows the job as open at sent_s, after a restart at 1 s."""
        self.faults.interrupted_keys.add("job")
        self.faults.starts_s["h0"] = [1]
        self.jobs[1].sent_s, self.jobs[1].answered_s, self.jobs[1].body = sent_s, sent_s, {**JOB, "state": "accepted", **fields}
        self.jobs[2].sent_s = self.jobs[2].answered_s = sent_s + 1

    def find_violated_rules(self) -> set[str]:
        evidence, exchanges = Evidence(), [*self.jobs, *self.messages, self.page, *self.later_pages]
        check_field_jobs(evidence, exchanges, self.faults, lambda image, kind: RESULT)
        check_field_messages(evidence, exchanges, self.faults, self.persons)
        return set(evidence.violations)


PERMITTED_EDITS = [
    lambda r: None,
    lambda r: r.finish_job("refused", 2),
    lambda r: (r.faults.pauses_s.append((1, 3)), r.finish_job("refused", 3.3)),
    lambda r: (r.faults.pauses_s.append((1, 4)), r.finish_job("failed", 4.3)),
    lambda r: r.add_repeat("b"),
    lambda r: r.refuse_during_stall("restarted"),
    lambda r: (r.faults.damaged.add("h1"), r.faults.damaged_ids.add("a"), r.deliveries.pop(0)),
    lambda r: (r.faults.destroyed.add("h0"), r.messages[0].body.update(state="stored"), r.deliveries.pop()),
    lambda r: (r.faults.rolled_back.add("h0"), r.jobs[2].body.update(state="pending", recovering=True)),
    lambda r: (r.faults.rolled_back.add("h0"), r.faults.untraceable_keys.add("job"), r.jobs[2].body.update(state="refused")),
    lambda r: r.restore_requester("unknown", 70),
    lambda r: r.read_open_job(5, overdue=True),
    lambda r: r.read_open_job(3.9),
    lambda r: r.jobs[2].body.update(copies=3),
    lambda r: r.deliver_early(),
    lambda r: (r.faults.destroyed.add("h0"), r.deliver_early(is_blocked=False)),
    lambda r: (r.faults.disk_losses_s.update(h0=[0.5]), r.flag_delivery(0, "late", 30)),
    lambda r: (r.faults.disk_losses_s.update(h0=[0.5]), r.deliveries.pop(0)),
    lambda r: r.read_new_disk("a"),
    lambda r: r.read_new_disk("a", cursor=30, flag="maybe_repeat"),
]

VIOLATIONS = [
    ("api-answer", lambda r: setattr(r.jobs[2], "status", 404)),
    ("api-answer", lambda r: setattr(r.jobs[2], "status", 507)),
    ("api-beside-list", lambda r: r.deliveries[0].update(flag="late")),
    ("api-beside-list", lambda r: r.repeats.append(r.deliveries.pop())),
    ("api-copies", lambda r: r.jobs[0].body.update(copies=3)),
    ("api-copies", lambda r: r.messages[0].body.update(copies=2)),
    ("api-idempotent", lambda r: r.jobs[2].body.update(id="j2")),
    ("api-inbox", lambda r: r.page.body.update(gap=True)),
    ("local-scan", lambda r: r.jobs[2].body.update(local=True)),
    ("two-drones", lambda r: r.jobs[0].body.update(drones=["d0", "d0"])),
    ("P1-allow-late", lambda r: (r.finish_job("unknown", 1), r.jobs[0].body.update(allow_late=True))),
    ("P1-known-outcome", lambda r: r.restore_requester("unknown", 67)),
    ("P1-known-outcome", lambda r: r.restore_requester("unknown", 70, is_traceable=True)),
    ("P1-outcome", lambda r: r.finish_job("accepted", 1)),
    ("P2-correct", lambda r: r.jobs[1].body.update(result={"detections": [{}]})),
    ("P2-one-outcome", lambda r: (r.faults.interrupted_keys.add("job"), r.jobs[2].body.update(state="unknown"))),
    ("P2-one-outcome", lambda r: (r.faults.rolled_back.add("h0"), r.jobs[2].body.update(state="pending"))),
    ("P2-one-outcome", lambda r: (r.faults.rolled_back.add("h0"), r.jobs[2].body.update(state="unknown"))),
    ("P2-one-outcome", lambda r: (r.faults.interrupted_keys.add("job"), r.jobs[0].body.update(state="pending"), r.jobs[1].body.update(state="refused"), r.jobs[2].body.update(state="unknown"))),
    ("P2-one-outcome", lambda r: r.refuse_during_stall("upload_timeout")),
    ("P2-one-outcome", lambda r: (r.faults.untraceable_keys.add("job"), r.jobs[2].body.update(result={}))),
    ("P2-one-outcome", lambda r: (r.faults.untraceable_keys.add("job"), r.jobs[2].body.update(state="pending"))),
    ("P2-one-outcome", lambda r: (r.faults.untraceable_keys.add("job"), r.jobs[2].body.update(state="refused", allow_late=True))),
    ("P2-one-outcome", lambda r: r.restore_requester("refused", 70)),
    ("P2-one-outcome", lambda r: (r.faults.rolled_back.add("h0"), r.faults.untraceable_keys.add("job"), r.jobs[2].body.update(state="failed", reason="deadline_exceeded"))),
    ("P2-refused-or-accepted", lambda r: r.jobs[1].body.update(state="refused")),
    ("P3-content", lambda r: r.deliveries[0].update(digest="other")),
    ("P3-content", lambda r: r.messages.append(Exchange("inbox", "Ana@h1", "inbox", status=200, body=r.page.body))),
    ("P3-content", lambda r: r.add_repeat("b", is_mayday=False)),
    ("P3-content", lambda r: (r.add_repeat("b"), r.repeats[0].update(digest="other"))),
    ("P3-content", lambda r: (r.add_repeat("b"), r.deliveries.insert(0, {**r.repeats.pop(), "repeat": False}))),
    ("P3-flag", lambda r: r.deliver_early(is_blocked=False)),
    ("P3-flag", lambda r: (r.faults.destroyed.add("h0"), r.messages[1].body.update(state="stored"), r.deliver_early(is_blocked=False))),
    ("P3-flag", lambda r: r.flag_delivery(0, "late", 30)),
    ("P3-flag", lambda r: (r.faults.disk_losses_s.update(h0=[0.5]), r.flag_delivery(0, "maybe_repeat", 30))),
    ("P3-flag", lambda r: r.deliveries[1].update(was_early=True)),
    ("P3-no-duplicate", lambda r: (r.deliver_early(), r.deliveries[1].update(was_early=False))),
    ("P3-no-duplicate", lambda r: (r.read_new_disk("a", cursor=30, flag="maybe_repeat"), r.read_new_disk("a", cursor=40))),
    ("P3-no-loss", lambda r: (r.read_new_disk("a"), r.deliveries.pop())),
    ("P3-no-loss", lambda r: (r.faults.disk_losses_s.update(h0=[0.5]), r.deliveries.pop())),
    ("P3-order", lambda r: (r.deliver_early(), r.deliveries.reverse())),
    ("P4-overdue", lambda r: r.read_open_job(4.1)),
    ("P4-overdue", lambda r: r.read_open_job(2.9, overdue=True)),
    ("P4-overdue", lambda r: r.jobs[2].body.update(overdue=True)),
    ("P3-no-duplicate", lambda r: (r.add_repeat("b"), r.add_repeat("b"))),
    ("P3-no-duplicate", lambda r: (r.add_repeat("b"), r.repeats[0].update(id="b", data={}))),
    ("P3-no-duplicate", lambda r: r.deliveries.append(r.deliveries[1])),
    ("P3-no-loss", lambda r: r.deliveries.pop()),
    ("P3-no-loss", lambda r: (r.faults.destroyed.add("h0"), r.messages[1].body.update(state="stored"), r.deliveries.pop(0))),
    ("P3-no-loss", lambda r: (r.faults.damaged.add("h1"), r.faults.damaged_ids.add("a"), r.deliveries.pop())),
    ("P3-no-loss", lambda r: r.messages[0].request.update(to="team")),
    ("P3-no-loss", lambda r: (r.add_repeat("b"), r.deliveries.pop())),
    ("P3-order", lambda r: (r.add_repeat("a"), r.add_repeat("b"))),
    ("P3-order", lambda r: r.deliveries.reverse()),
    ("P4-admission", lambda r: r.finish_job("failed", 3)),
    ("P4-admission", lambda r: (r.faults.pauses_s.append((-2, -0.1)), r.finish_job("failed", 3))),
    ("P4-admission", lambda r: (r.faults.pauses_s.append((1, 2.4)), r.finish_job("failed", 3))),
    ("P4-admission", lambda r: (r.faults.pauses_s.append((2, 4)), r.finish_job("failed", 4.3))),
    ("P4-admission", lambda r: (r.faults.pauses_s.append((1, 4)), r.finish_job("failed", 4.3), r.jobs[0].body.update(reason="executor_crashed"))),
    ("P4-deadline", lambda r: r.finish_job("failed", 3.6)),
    ("P4-deadline", lambda r: (r.faults.pauses_s.append((1, 3)), r.finish_job("failed", 3.6))),
    ("P4-refusal-time", lambda r: (r.faults.pauses_s.append((0.2, 1.5)), r.finish_job("refused", 2.1))),
    ("P4-refusal-time", lambda r: (r.faults.pauses_s.append((1, 3)), r.finish_job("refused", 3.5))),
    ("P4-refusal-time", lambda r: (r.faults.pauses_s.append((2.1, 3)), r.finish_job("refused", 3.1))),
    ("P4-refusal-time", lambda r: r.finish_job("refused", 2.1)),
    ("P4-refusal-time", lambda r: r.jobs.append(Exchange("job", "h0", "jobs", "rejected", answered_s=2.1, status=429))),
]


class FieldRuleTest(unittest.TestCase):
    def test_correct_records_pass(self) -> None:
        for index, edit in enumerate(PERMITTED_EDITS):
            with self.subTest(index=index):
                edit(record := FieldRecord())
                self.assertEqual(record.find_violated_rules(), set())

    def test_doctored_records_fail(self) -> None:
        for index, (rule, edit) in enumerate(VIOLATIONS):
            with self.subTest(rule=rule, index=index):
                edit(record := FieldRecord())
                self.assertIn(rule, record.find_violated_rules())

    def test_every_rule_has_a_doctored_record(self) -> None:
        source = pathlib.Path(__file__).with_name("field_rules.py").read_text()
        self.assertEqual(set(re.findall(r'\.require\("([\w-]+)"', source)), {rule for rule, _ in VIOLATIONS})
