"""HTTP clients of one handheld. They write each request and response to the transcript and judge nothing."""

import contextlib
import ctypes
import dataclasses
import hashlib
import http.client
import itertools
import json
import multiprocessing.synchronize
import pathlib
import queue
import random
import time
import urllib.parse

from images import PERSON_CORE, PERSON_IMAGE_PATH, generate_image
from recording import TranscriptWriter, open_connection, start_thread
from response_rules import FINAL_JOB_STATES, LIST_LIMIT, TAKEOVER_DEADLINE_MS
from transcript import MARKER

HTTP_TIMEOUT_S, DRAIN_TIMEOUT_S = 30, 90  # a job may wait 60 s for a destroyed drone
RETRY_DELAY_S = 0.05
QUIET_PERIOD_S = 17  # above the longest interval between probes of an absent recipient
STREAM_DELAY_S = 1  # lets the stream catch up with the last inbox page
NETWORK_ERRORS = (OSError, http.client.HTTPException)
JOBS_PER_S, LONG_DEADLINE_JOBS_PER_S, MESSAGES_PER_S, INVALID_REQUESTS_PER_S = 0.2, 0.04, 1.2, 0.1
JPEG_SIGNATURE = b"\xff\xd8\xff"
# The expected status and code, then the path, the addressee and text length of a message, and headers.
INVALID_REQUESTS = [
    (400, "invalid_request", "messages?unknown=1", "h0", 10, {}),
    (401, "unauthorized", "messages", "h0", 10, {"Authorization": "Bearer wrong"}),
    (403, "cross_site_request", "messages", "h0", 10, {"Origin": "http://other.invalid"}),
    (421, "host_not_allowed", "messages", "h0", 10, {"Host": "other.invalid"}),
    (422, "unknown_recipient", "messages", "nobody", 10, {}),
    (400, "invalid_request", "messages", "h0", 48 << 10, {}),
    (400, "invalid_request", "messages", "all", 4 << 10, {}),
    (413, "too_large", "messages", "h0", 320 << 10, {}),
]


@dataclasses.dataclass
class Handheld:
    address: str
    token: str
    team: str
    is_running: ctypes.c_bool  # in shared memory


@dataclasses.dataclass
class Session:
    """What the client processes share. Times are values of time.monotonic()."""

    seed: int
    output_directory: pathlib.Path
    origin_s: float
    load_end_s: float
    handhelds: dict[str, Handheld]
    last_delivery_s: ctypes.c_double  # in shared memory
    final_read_slots: multiprocessing.synchronize.Semaphore


def run_client(session: Session, handheld_id: str) -> None:
    client = HandheldClient(session, handheld_id)
    for function in (client.follow_inbox, client.await_acknowledgements, client.offer_messages, client.offer_invalid_requests):
        start_thread(function)
    start_thread(client.offer_jobs, "jobs", JOBS_PER_S, None)
    start_thread(client.offer_jobs, "long-deadline-jobs", LONG_DEADLINE_JOBS_PER_S, TAKEOVER_DEADLINE_MS)
    client.wait_until_drained()
    if client.is_running():
        with session.final_read_slots:
            client.read_final_state()
        time.sleep(STREAM_DELAY_S)
    client.writer.close()


def summarize_content(content):
    """Replaces a text with its digest, and keeps the idempotency key that begins one of the recorder's texts."""
    text = content.pop("text", "")
    content["digest"] = hashlib.sha256(json.dumps([text, content.get("urgent", False)]).encode()).hexdigest()[:16]
    if text.startswith(MARKER):
        content["key"] = text.partition(" ")[0]
    if isinstance(content.get("data"), dict):
        content["data"].pop("thumbnail", None)
    return content


class HandheldClient:
    def __init__(self, session: Session, handheld_id: str) -> None:
        self.session, self.handheld, self.endpoint = session, handheld_id, session.handhelds[handheld_id]
        self.writer = TranscriptWriter(session.output_directory, handheld_id, session.origin_s)
        self.key_numbers, self.unacknowledged = itertools.count(), queue.SimpleQueue()
        self.job_threads, self.known_paths, self.sent_messages, self.previews = [], [], [], []

    def create_generator(self, purpose):
        return random.Random(f"{self.session.seed}/{self.handheld}/{purpose}")

    def create_key(self):
        return f"{MARKER}{self.handheld}-{next(self.key_numbers)}"

    def write_entry(self, kind, **fields):
        self.writer.write_entry(kind, handheld=self.handheld, **fields)

    def is_running(self) -> bool:
        return self.endpoint.is_running.value

    def open_request(self, method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None, handheld_id: str | None = None) -> http.client.HTTPConnection:
        """Sends a request once the process runs. The port of a dead process may belong to another program."""
        handheld_id = handheld_id or self.handheld
        endpoint = self.session.handhelds[handheld_id]
        while not endpoint.is_running.value:
            time.sleep(RETRY_DELAY_S)
        connection = open_connection(endpoint.address, HTTP_TIMEOUT_S, self.writer)
        connection.request(method, f"/v1/handhelds/{handheld_id}/{path}".rstrip("/"), body, {"Authorization": f"Bearer {endpoint.token}", **(headers or {})})
        return connection

    def fetch_response(self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None, handheld_id: str | None = None) -> tuple[dict, bytes]:
        """Repeats a request until it has a response, and returns its transcript fields and content. A body selects POST."""
        while True:
            started_at = self.writer.get_time()
            try:
                with contextlib.closing(self.open_request("POST" if body else "GET", path, body, headers, handheld_id)) as connection:
                    response = connection.getresponse()
                    fields = {"path": path, "started_us": started_at, "status": response.status}
                    return {**fields, "location": response.getheader("Location"), "retry_after": response.getheader("Retry-After")}, response.read()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", path=path, error=repr(error))
                time.sleep(RETRY_DELAY_S)

    def call_api(self, kind: str, key: str | None, path: str, body: bytes | None = None) -> dict:
        """Records and returns the JSON response to a request."""
        fields, data = self.fetch_response(path, body, {"Idempotency-Key": key} if body else None)
        content = json.loads(data)
        if kind == "inbox_page":
            for name in ("deliveries", "repeats"):
                content[name] = list(map(summarize_content, content[name]))
        elif "undelivered" in content:
            content["undelivered"] = [contact["id"] for contact in content["undelivered"]]
        for name in ("text", "recipients"):
            content.pop(name, None)
        self.write_entry(kind, key=key, body=content, **fields)
        return content

    def post_with_retries(self, generator, kind, key, path, body):
        """Sometimes abandons a first POST before its response, or races it with the second."""
        choice = generator.random()
        if choice < 0.1:
            try:
                self.open_request("POST", path, body, {"Idempotency-Key": key}).close()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", path=path, error=repr(error))
        racing = start_thread(self.call_api, kind, key, path, body) if choice > 0.9 else None
        content = self.call_api(kind, key, path, body)
        if racing:
            racing.join()
        return content

    def wait_for_arrival(self, generator, rate_per_s):
        """Waits for the next Poisson arrival, and tells whether the load continues."""
        time.sleep(generator.expovariate(rate_per_s))
        return time.monotonic() < self.session.load_end_s

    def offer_jobs(self, purpose: str, rate_per_s: float, deadline_ms: int | None) -> None:
        generator = self.create_generator(purpose)
        while self.wait_for_arrival(generator, rate_per_s):
            if self.is_running():
                self.job_threads.append(start_thread(self.run_job, self.create_key(), deadline_ms))

    def run_job(self, key: str, deadline_ms: int | None) -> None:
        generator = self.create_generator(key)
        allow_late, should_report = generator.random() < 0.4, generator.random() < 0.2
        image, boxes = generate_image(generator, *generator.choices([(496, 400), (200, 160), (1000, 800)], [6, 3, 1])[0])
        kind = "person" if generator.random() < (0.6 if should_report else 0.05) else "hotspot"  # only people are reported
        if kind == "person":
            image, boxes = PERSON_IMAGE_PATH.read_bytes(), [PERSON_CORE]
        if generator.random() < 0.03:
            image, boxes = generator.randbytes(5000), None
        parameters = {"kind": kind, "name": key, "allow_late": allow_late and not deadline_ms, "urgent": generator.random() < 0.1}
        path = "jobs?" + urllib.parse.urlencode({**parameters, "report": should_report}).lower()
        if deadline_ms:
            parameters["deadline_ms"], path = deadline_ms, f"{path}&deadline={deadline_ms}ms"
        requested_at = self.writer.get_time()
        self.write_entry("job_request", key=key, boxes=boxes, report=should_report, fields={**parameters, "size_bytes": len(image)})
        job = self.post_with_retries(generator, "job_response", key, path, image)
        if "id" not in job:
            return
        self.known_paths.append(("job_response", key, "jobs/" + job["id"], None))
        if boxes:
            self.previews.append((f"jobs/{job['id']}/preview", {"key": key, "requested_us": requested_at, "answered_us": self.writer.get_time()}))
        if generator.random() < 0.3:
            self.known_paths.append(("job_response", key, path + "&wait=20000ms", image))
        while "id" in job and job["state"] not in FINAL_JOB_STATES:
            job = self.call_api("job_response", key, f"jobs/{job['id']}?wait=300ms")
        if "id" in job and generator.random() < 0.1:
            self.call_api("conflict_response", key, path, b"another input")

    def offer_messages(self):
        """Sends one message after the other, which defines their order."""
        generator = self.create_generator("messages")
        while self.wait_for_arrival(generator, MESSAGES_PER_S):
            for _ in range(generator.choices([1, 6], [9, 1])[0]):
                self.send_message(generator)

    def send_message(self, generator):
        teams = {handheld_id: handheld.team for handheld_id, handheld in self.session.handhelds.items()}
        others = [handheld for handheld in teams if handheld != self.handheld]
        direct, listed = [generator.choice(others[:6] if generator.random() < 0.5 else others)], generator.sample(others, 3)
        team = [handheld for handheld in others if teams[handheld] == teams[self.handheld]]
        addressees, recipients = generator.choices([(direct, direct), (listed, listed), (["team"], team), (["all"], others)], [75, 10, 14, 1])[0]
        key = self.create_key()
        size_bytes = 100 if addressees == ["all"] else generator.choices([100, 2000, 40_000], [90, 9, 1])[0]
        content = {"text": f"{key} \u00fc\"<\n{generator.randbytes(size_bytes // 2).hex()}", "urgent": generator.random() < 0.08}
        body = json.dumps({"to": addressees, **content}).encode()
        requested_at = self.writer.get_time()
        self.write_entry("message_request", recipients=recipients, **summarize_content(content))
        message = self.post_with_retries(generator, "message_response", key, "messages", body)
        if "id" in message:
            path = "messages/" + message["id"]
            self.sent_messages.append((key, path, body))
            self.unacknowledged.put((key, path))
            if self.create_generator(key).random() < 0.03:
                start_thread(self.look_up_delivery, key, path, recipients[0], requested_at)

    def look_up_delivery(self, key: str, path: str, recipient: str, requested_at: int) -> None:
        """Reads the inbox of recipient right after the sender has reported the message as delivered."""
        while (message := self.call_api("message_response", key, path + "?wait=5000ms")).get("state") in ("queued", "stored"):
            pass
        if message.get("state") == "delivered":
            deliveries, start, page = [], f"tail={LIST_LIMIT}", {"more": True}
            while page["more"]:
                page = json.loads(self.fetch_response(f"inbox?{start}&limit={LIST_LIMIT}", handheld_id=recipient)[1])
                deliveries, start = deliveries + page["deliveries"] + page["repeats"], f"after={page['next_cursor']}"
            is_found = any(delivery["id"] == message["id"] for delivery in deliveries)
            self.write_entry("delivery_lookup", key=key, recipient=recipient, requested_us=requested_at, entry_count=len(deliveries), is_found=is_found)

    def offer_invalid_requests(self) -> None:
        """Sends messages that must be rejected. One that is delivered has no request in the transcript."""
        generator = self.create_generator("invalid-requests")
        while self.wait_for_arrival(generator, INVALID_REQUESTS_PER_S):
            status, code, path, addressee, text_length, headers = generator.choice(INVALID_REQUESTS)
            body = json.dumps({"to": [addressee], "text": f"{MARKER}invalid {'x' * text_length}"}).encode()
            fields, data = self.fetch_response(path, body, headers)
            self.write_entry("rejection_response", expected=[status, code], body=json.loads(data), **fields)

    def await_acknowledgements(self):
        while True:
            key, path = self.unacknowledged.get()
            if self.call_api("message_response", key, path + "?until=stored&wait=200ms").get("state") == "queued":
                self.unacknowledged.put((key, path))

    def follow_inbox(self):
        """Reads the event stream. It disconnects at random, and resumes from the last event ID."""
        generator, last_event_id = self.create_generator("inbox"), "0"
        while True:
            try:
                connection, fields = self.open_request("GET", "inbox/events", headers={"Last-Event-ID": last_event_id}), {}
                for line in connection.getresponse():
                    if line != b"\n":
                        name, _, value = line.decode(errors="replace").rstrip("\n").partition(":")
                        fields[name] = value.removeprefix(" ")
                        continue
                    event, fields = fields, {}
                    last_event_id = event.get("id", last_event_id)
                    if event.get("event") == "gap":
                        self.write_entry("stream_gap")
                    elif event.get("event") in ("message", "repeat"):
                        delivery = summarize_content(json.loads(event["data"]))
                        self.write_entry("stream_delivery", body=delivery, is_beside=event["event"] == "repeat")
                        if "key" in delivery:
                            self.session.last_delivery_s.value = time.monotonic()
                        if generator.random() < 0.03:
                            break
                connection.close()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", path="inbox/events", error=repr(error))
                time.sleep(RETRY_DELAY_S)

    def wait_until_drained(self) -> None:
        """Waits until no client has received a recorded message for QUIET_PERIOD_S, and this client's jobs are final."""
        deadline_s = self.session.load_end_s + DRAIN_TIMEOUT_S
        while time.monotonic() < min(deadline_s, max(self.session.load_end_s, self.session.last_delivery_s.value + QUIET_PERIOD_S)):
            time.sleep(0.5)
        if self.is_running():
            for thread in self.job_threads:
                thread.join(max(0, deadline_s - time.monotonic()))

    def read_final_state(self):
        """Reads every job and message again, repeats some submissions, reads previews and lists, and pages through the inbox."""
        for request in self.known_paths:
            self.call_api(*request)
        for index, (key, path, body) in enumerate(self.sent_messages):
            if "id" in self.call_api("message_response", key, path) and index % 10 == 0:
                self.call_api("message_response", key, "messages", body)
                self.call_api("conflict_response", key, "messages", json.dumps({**json.loads(body), "text": "another text"}).encode())
        for path, request_fields in self.previews:
            fields, data = self.fetch_response(path)
            self.write_entry("preview_response", is_jpeg=data.startswith(JPEG_SIGNATURE), **request_fields, **fields)
        for item_kind in ("job", "message"):
            fields, data = self.fetch_response(f"{item_kind}s?limit={LIST_LIMIT}")
            self.write_entry("listing", item_kind=item_kind, ids=[item["id"] for item in json.loads(data)[item_kind + "s"]], **fields)
        page = self.call_api("inbox_page", None, "inbox?limit=200")
        while page["more"]:
            page = self.call_api("inbox_page", None, f"inbox?limit=200&after={page['next_cursor']}")
        self.read_inbox_history(page["next_cursor"] + 1)

    def read_inbox_history(self, end_cursor: int) -> None:
        cursors, page = [end_cursor], {"more": True}
        while page["more"]:
            page = json.loads(self.fetch_response(f"inbox/history?limit=200&before={cursors[-1]}")[1])
            cursors += [delivery["cursor"] for delivery in page["deliveries"]]
        self.write_entry("inbox_history", cursors=cursors[1:])
