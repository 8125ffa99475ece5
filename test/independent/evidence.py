"""The evidence of one run, indexed by job, by message and by node. All times are in microseconds."""

import collections
import math

SECOND = 1_000_000
NEVER = math.inf

Delivery = collections.namedtuple("Delivery", "time recipient message_id sender digest flag was_early maybe_repeat", defaults=[False])
CopyChange = collections.namedtuple("CopyChange", "time drone is_synced")
Outage = collections.namedtuple("Outage", "start end disk")


class Item:
    """What jobs and messages share: an origin, an acknowledgement and copies on drones."""

    __slots__ = ("id", "origin", "submitted_at", "acknowledged_at", "drones", "copy_changes")

    def __init__(self, event, item_id):
        self.id, self.origin, self.submitted_at = item_id, event["handheld"], event["time_us"]
        self.acknowledged_at, self.drones, self.copy_changes = NEVER, None, []


class Job(Item):
    __slots__ = ("size_bytes", "deadline", "allow_late", "outcomes", "executions", "opened_at", "is_durable", "recovery_times")

    def __init__(self, event):
        super().__init__(event, event["job"])
        self.size_bytes, self.deadline = event["size_bytes"], event["deadline_ms"] * 1000
        self.allow_late, self.outcomes, self.executions = event.get("allow_late", False), [], []
        self.recovery_times = None  # of the responses that showed `recovering`; None without a transcript
        self.is_durable = event.get("is_durable", False)
        self.opened_at = min(event.get("opened_us", NEVER), self.submitted_at)  # earlier if an unanswered POST created the job

    def get_finish_time(self):
        return self.outcomes[0]["time_us"] if self.outcomes else NEVER

    def get_status(self):
        return self.outcomes[0]["status"] if self.outcomes else None

    def get_latency(self):
        return self.get_finish_time() - self.submitted_at if self.get_status() == "succeeded" else NEVER


class Message(Item):
    __slots__ = ("recipients", "digest", "send_index", "first_deliveries", "listed_times", "is_rejected")

    def __init__(self, event, send_index):
        super().__init__(event, event["message"])
        self.recipients, self.digest, self.send_index = event["recipients"], event["digest"], send_index
        self.first_deliveries, self.is_rejected = {}, False
        self.listed_times = {}  # of the first delivery without a flag, by recipient

    def get_delivery_time(self, recipient):
        return self.first_deliveries.get(recipient, NEVER)

    def get_finish_time(self):
        return max(map(self.get_delivery_time, self.recipients))


class Evidence:
    """Collects events, and the violations that the rules find in them."""

    def __init__(self):
        self.jobs, self.messages, self.deliveries, self.faults = {}, {}, [], []
        self.repeats = []  # the deliveries that repeat a mayday beside the list; message_id is that of the mayday
        self.rejected_count = 0
        self.outages = collections.defaultdict(list)  # by handheld or drone
        self.executions = collections.defaultdict(list)  # audit records of leases and executions, by drone
        self.has_audit, self.has_leases, self.has_wifi = False, True, False
        self.core_counts: dict[str, int] = {}  # by drone; 1 without an entry
        self.audit_lost_until = {}  # by drone whose machine was replaced
        self.clock_error = 0  # between two processes
        self.max_recorder_lag = 0
        self.standard_job_budget = 0  # the most standard jobs for which P5 applies
        self.violations = collections.defaultdict(list)
        self.subject_counts = collections.Counter()

    def require(self, rule, condition, template, *arguments):
        """Counts one subject of rule, and records a violation unless condition is true."""
        self.subject_counts[rule] += 1
        if not condition:
            self.violations[rule].append(template % arguments)

    def add_event(self, event):
        """Adds a history event. Those of one handheld must come in the order of their occurrence."""
        kind = event["event"]
        if kind == "message_delivered" and "repeat_of" in event:
            self.repeats.append(Delivery(event["time_us"], event["handheld"], event["repeat_of"], event["sender"], event["digest"], None, False))
        elif kind == "message_delivered":
            labels = (event.get("flag"), event.get("was_early", False), event.get("maybe_repeat", False))
            self.deliveries.append(Delivery(event["time_us"], event["handheld"], event["message"], event["sender"], event["digest"], *labels))
        elif kind == "message_submitted":
            self._add_item(self.messages, Message(event, len(self.messages)))
        elif kind == "job_submitted":
            self._add_item(self.jobs, Job(event))
        elif kind == "message_acknowledged":
            self._add_acknowledgement(self._find_item(self.messages, event["message"], event), event)
        elif kind == "job_accepted":
            self._add_acknowledgement(self._find_item(self.jobs, event["job"], event), event)
        elif kind == "job_finished" and event["status"] in ("succeeded", "failed", "refused", "unknown"):
            if job := self._find_item(self.jobs, event["job"], event):
                job.outcomes.append(event)
        elif kind == "message_rejected" and "message" in event:
            if message := self._find_item(self.messages, event["message"], event):
                message.is_rejected = True
        elif kind == "message_rejected":
            self.rejected_count += 1
        elif kind == "fault":
            self.faults.append(event)
        else:
            self.require("evidence", False, "unknown event or status: %s", event)

    def add_audit_record(self, record):
        """Adds a drone's audit record. All history events must have been added before."""
        kind, item = record["event"], self.messages.get(record["item"]) or self.jobs.get(record["item"])
        if kind in ("started", "stopped", "fenced", "takeover"):
            self.executions[record["drone"]].append(record)
            if isinstance(item, Job):
                item.executions.append(record)
        elif item and kind in ("synced", "released"):
            item.copy_changes.append(CopyChange(record["time_us"], record["drone"], kind == "synced"))

    def index_faults(self):
        """Derives the outages. Call it once, after the last fault."""
        self.faults.sort(key=lambda fault: fault["time_us"])
        for fault in self.faults:
            for node in fault.get("handhelds", []) + fault.get("drones", []):
                if fault["kind"] in ("kill", "drain", "kill_handhelds") and not self.is_down_at_end(node):
                    self.outages[node].append(Outage(fault["time_us"], NEVER, "same"))
                elif fault["kind"] in ("restart", "restart_handhelds"):
                    start = self.outages[node].pop().start if self.is_down_at_end(node) else fault["time_us"]
                    self.outages[node].append(Outage(start, fault["time_us"], fault.get("disk") or "same"))

    def index_deliveries(self):
        """Derives each message's first deliveries. Call it after the last event."""
        for delivery in self.deliveries:
            if message := self.messages.get(delivery.message_id):
                message.first_deliveries.setdefault(delivery.recipient, delivery.time)
                if not delivery.flag:
                    message.listed_times.setdefault(delivery.recipient, delivery.time)

    def is_down_at_end(self, node):
        return any(outage.end == NEVER for outage in self.outages.get(node, ()))

    def was_down(self, node, start, end):
        return any(outage.start <= end and outage.end >= start for outage in self.outages.get(node, ()))

    def count_disk_losses(self, node, start=-NEVER, end=NEVER):
        """Returns how often node restarted with an empty or stale disk after start and until end."""
        outages = self.outages.get(node)
        return sum(outage.disk != "same" and start < outage.end <= end for outage in outages) if outages else 0

    def _add_item(self, items, item):
        self.require("unique-id", item.id not in items, "%s names two submissions", item.id)
        items.setdefault(item.id, item)

    def _find_item(self, items, item_id, event):
        item = items.get(item_id)
        is_own = item is not None and item.origin == event["handheld"]
        self.require("no-invention", is_own, "%s of %s at %s has no submission", event["event"], item_id, event["handheld"])
        return item if is_own else None

    @staticmethod
    def _add_acknowledgement(item, event):
        if item and item.acknowledged_at == NEVER:
            item.acknowledged_at, item.drones = event["time_us"], event["drones"]
