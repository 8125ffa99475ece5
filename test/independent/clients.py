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

from images import generate_image
from recording import TranscriptWriter, open_connection, start_thread
from transcript import FINAL_JOB_STATES, MARKER

HTTP_TIMEOUT_S, DRAIN_TIMEOUT_S = 30, 60
RETRY_DELAY_S, STATUS_INTERVAL_S = 0.05, 0.1
QUIET_PERIOD_S = 17  # above the longest interval between probes of an absent recipient
STREAM_DELAY_S = 1  # lets the stream catch up with the last inbox page
NETWORK_ERRORS = (OSError, http.client.HTTPException)
JOBS_PER_S, MESSAGES_PER_S = 0.2, 1.2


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
    for function in (client.follow_inbox, client.watch_coverage, client.await_acknowledgements, client.offer_jobs, client.offer_messages):
        start_thread(function)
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
        self.job_threads, self.known_paths = [], []

    def create_generator(self, purpose):
        return random.Random(f"{self.session.seed}/{self.handheld}/{purpose}")

    def create_key(self):
        return f"{MARKER}{self.handheld}-{next(self.key_numbers)}"

    def write_entry(self, kind, **fields):
        self.writer.write_entry(kind, handheld=self.handheld, **fields)

    def is_running(self) -> bool:
        return self.endpoint.is_running.value

    def open_request(self, method, path, body=None, headers=()):
        """Sends a request once the process runs. The port of a dead process may belong to another program."""
        while not self.is_running():
            time.sleep(RETRY_DELAY_S)
        connection = open_connection(self.endpoint.address, HTTP_TIMEOUT_S, self.writer)
        connection.request(method, f"/v1/handhelds/{self.handheld}/{path}".rstrip("/"), body, {"Authorization": f"Bearer {self.endpoint.token}", **dict(headers)})
        return connection

    def call_api(self, kind, key, path, body=None):
        """Repeats a request until it has a response, which it records and returns. A body selects POST."""
        while True:
            started_at = self.writer.get_time()
            try:
                connection = self.open_request("POST", path, body, {"Idempotency-Key": key}) if body else self.open_request("GET", path)
                response = connection.getresponse()
                content = json.load(response)
                connection.close()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", key=key, error=repr(error))
                time.sleep(RETRY_DELAY_S)
                continue
            if kind == "inbox_page":
                content["deliveries"] = [summarize_content(delivery) for delivery in content["deliveries"]]
            content.pop("text", None)
            self.write_entry(kind, key=key, path=path, started_us=started_at, status=response.status, body=content)
            return content

    def post_with_retries(self, generator, kind, key, path, body):
        """Sometimes abandons a first POST before its response, or races it with the second."""
        choice = generator.random()
        if choice < 0.1:
            try:
                self.open_request("POST", path, body, {"Idempotency-Key": key}).close()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", key=key, error=repr(error))
        racing = start_thread(self.call_api, kind, key, path, body) if choice > 0.9 else None
        content = self.call_api(kind, key, path, body)
        if racing:
            racing.join()
        return content

    def wait_for_arrival(self, generator, rate_per_s):
        """Waits for the next Poisson arrival, and tells whether the load continues."""
        time.sleep(generator.expovariate(rate_per_s))
        return time.monotonic() < self.session.load_end_s

    def offer_jobs(self):
        generator = self.create_generator("jobs")
        while self.wait_for_arrival(generator, JOBS_PER_S):
            if self.is_running():
                self.job_threads.append(start_thread(self.run_job, self.create_key()))

    def run_job(self, key):
        generator = self.create_generator(key)
        allow_late, should_report = generator.random() < 0.4, generator.random() < 0.2
        image, boxes = generate_image(generator, *generator.choices([(496, 400), (200, 160), (1000, 800)], [6, 3, 1])[0])
        if generator.random() < 0.03:
            image, boxes = generator.randbytes(5000), None
        parameters = {"kind": "hotspot", "allow_late": allow_late, "report": should_report, "urgent": generator.random() < 0.1}
        path = "jobs?" + urllib.parse.urlencode(parameters).lower()
        self.write_entry("job_request", key=key, boxes=boxes, report=should_report)
        job = self.post_with_retries(generator, "job_response", key, path, image)
        if "id" not in job:
            return
        self.known_paths.append(("job_response", key, "jobs/" + job["id"], None))
        if generator.random() < 0.3:
            self.known_paths.append(("job_response", key, path + "&wait=20s", image))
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
        self.write_entry("message_request", recipients=recipients, **summarize_content(content))
        message = self.post_with_retries(generator, "message_response", key, "messages", body)
        if "id" in message:
            path = "messages/" + message["id"]
            self.known_paths.append(("message_response", key, path, None))
            self.unacknowledged.put((key, path))

    def await_acknowledgements(self):
        while True:
            key, path = self.unacknowledged.get()
            if self.call_api("message_response", key, path + "?until=stored&wait=200ms").get("state") == "queued":
                self.unacknowledged.put((key, path))

    def watch_coverage(self) -> None:
        """Records each interval from a status without drones to the next status."""
        uncovered_at = None
        while True:
            try:
                with contextlib.closing(self.open_request("GET", "")) as connection:
                    is_covered = json.load(connection.getresponse())["drones"]
                if uncovered_at is not None:
                    self.write_entry("coverage_gap", started_us=uncovered_at)
                uncovered_at = None if is_covered else self.writer.get_time()
            except NETWORK_ERRORS:
                uncovered_at = None
            time.sleep(STATUS_INTERVAL_S)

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
                    elif event.get("event") == "message":
                        delivery = summarize_content(json.loads(event["data"]))
                        self.write_entry("stream_delivery", body=delivery)
                        if "key" in delivery:
                            self.session.last_delivery_s.value = time.monotonic()
                        if generator.random() < 0.03:
                            break
                connection.close()
            except NETWORK_ERRORS as error:
                self.write_entry("network_error", key=None, error=repr(error))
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
        """Reads every job and message again, repeats some submissions, and pages through the inbox."""
        for request in self.known_paths:
            self.call_api(*request)
        page = self.call_api("inbox_page", None, "inbox?limit=200")
        while len(page["deliveries"]) == 200:
            page = self.call_api("inbox_page", None, f"inbox?limit=200&after={page['next_cursor']}")
