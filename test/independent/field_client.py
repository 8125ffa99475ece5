"""The HTTP client of the field trials. It records each exchange and judges nothing."""

import collections.abc
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import http.client
import itertools
import json
import pathlib
import time
import urllib.parse

from field_swarm import FieldSwarm, get_handheld, get_http_port
from recording import open_connection
from response_rules import FINAL_JOB_STATES

HTTP_TIMEOUT_S, JOB_TIMEOUT_S = 120, 180
MAYDAY_TYPE = "application/vnd.swarmnet.mayday+json"


@dataclasses.dataclass
class Exchange:
    """sent_s is the end of the request, and answered_s the response's arrival in the kernel, so a late thread adds no delay."""

    kind: str  # job, message, inbox or other
    node: str  # a drone or a person
    path: str
    key: str | None = None
    request: dict = dataclasses.field(default_factory=dict)
    sent_s: float = 0
    answered_s: float = 0
    status: int = 0  # 0 after a network error
    body: dict = dataclasses.field(default_factory=dict)
    lag_s: float = 0

    def record_lag(self, lag_s: float) -> None:
        self.lag_s = lag_s

    def is_interrupted(self) -> bool:
        """Tells whether the handheld was down, or was stopping."""
        return self.status == 0 or self.status == 503 and "is stopping" in self.body.get("detail", "")

    def get_duration_s(self) -> float:
        return self.answered_s - self.sent_s


def run_concurrently(function: collections.abc.Callable, arguments: collections.abc.Iterable, thread_count: int | None = None) -> list:
    arguments = list(arguments)
    with concurrent.futures.ThreadPoolExecutor(thread_count or len(arguments)) as executor:
        return list(executor.map(function, arguments))


def replace_text_with_digest(content: dict) -> dict:
    text = content.pop("text", None) or content.get("data", {}).get("text", "")
    return {**content, "digest": hashlib.sha256(text.encode()).hexdigest()[:16]}


def decode_body(content_type: str, data: bytes) -> dict:
    if "json" in content_type:
        return json.loads(data)
    return {"is_jpeg": data.startswith(b"\xff\xd8\xff") and data.endswith(b"\xff\xd9"), "sha256": hashlib.sha256(data).hexdigest()}


def get_original_id(delivery: dict) -> str:
    """Returns the ID of the message that a delivery repeats, or else its own."""
    return delivery.get("data", {}).get("repeat_of") or delivery["id"]


def list_deliveries(pages: list[dict], name: str = "deliveries") -> list[dict]:
    return [delivery for page in pages for delivery in page.get(name, ())]


class FieldClient:
    def __init__(self, swarm: FieldSwarm) -> None:
        self.swarm, self.key_numbers = swarm, itertools.count()
        self.exchanges: list[Exchange] = []
        self.inputs: dict[pathlib.Path, bytes] = {}
        self.phone_tokens: dict[str, str] = {}
        self.inbox_cursors: dict[str, int] = collections.defaultdict(int)  # of follow_inbox, by person

    def call(self, exchange: Exchange, body: bytes | None = None, token: str | None = None) -> Exchange:
        """A body selects POST. A relative path starts at the handheld, and gets the person's token."""
        headers = {"Idempotency-Key": exchange.key} if body and exchange.key else {}
        path = exchange.path
        if not path.startswith("/"):
            path = f"/v1/handhelds/default/{path}".rstrip("/")
            token = self.phone_tokens.get(exchange.node) or self.swarm.get_token(exchange.node)
        if token is not None:
            headers["Authorization"] = "Bearer " + token
        exchange.sent_s = time.monotonic()
        try:
            with contextlib.closing(open_connection(f"127.0.0.1:{get_http_port(get_handheld(exchange.node))}", HTTP_TIMEOUT_S, exchange)) as connection:
                with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # the server may answer before it has read body
                    connection.request("POST" if body else "GET", path, body, headers)
                exchange.sent_s = time.monotonic()
                response = connection.getresponse()
                data = response.read()
                exchange.answered_s = time.monotonic() - exchange.lag_s
                exchange.status, exchange.body = response.status, decode_body(response.getheader("Content-Type", ""), data)
        except (OSError, http.client.HTTPException) as error:
            exchange.answered_s, exchange.body = time.monotonic(), {"error": repr(error)}
        if exchange.kind == "message":
            exchange.body.pop("text", None)
        elif "deliveries" in exchange.body:
            for name in ("deliveries", "repeats"):
                exchange.body[name] = list(map(replace_text_with_digest, exchange.body.get(name, ())))
        self.exchanges.append(exchange)
        return exchange

    def get_status(self, handheld: str) -> dict:
        return self.call(Exchange("other", handheld, "")).body

    def get_health(self, node: str) -> dict:
        return self.call(Exchange("other", node, "/healthz")).body

    def post_job(self, handheld: str, image: pathlib.Path, key: str | None = None, **parameters: object) -> Exchange:
        if image not in self.inputs:
            self.inputs[image] = image.read_bytes()
        path = "jobs?" + urllib.parse.urlencode({"report": False, **parameters}).lower()
        request = {"image": str(image), **parameters}
        return self.call(Exchange("job", handheld, path, key or f"job-{next(self.key_numbers)}", request), self.inputs[image])

    def get_job(self, earlier: Exchange, wait: str = "0s") -> Exchange:
        return self.call(Exchange("job", earlier.node, f"jobs/{earlier.body['id']}?wait={wait}", earlier.key, earlier.request))

    def wait_for_job(self, exchange: Exchange) -> Exchange:
        deadline_s = time.monotonic() + JOB_TIMEOUT_S
        while "id" in exchange.body and exchange.body["state"] not in FINAL_JOB_STATES and time.monotonic() < deadline_s:
            exchange = self.get_job(exchange, "10s")
        return exchange

    def run_job(self, handheld: str, image: pathlib.Path, key: str | None = None, **parameters: object) -> Exchange:
        return self.wait_for_job(self.post_job(handheld, image, key, wait="10s", **parameters))

    def send_message(self, handheld: str, addressee: str, size_bytes: int = 100, query: str = "", key: str | None = None, is_mayday: bool = False) -> Exchange:
        key = key or f"message-{next(self.key_numbers)}"
        text = f"{key} ".ljust(size_bytes, "x")
        content = {"content_type": MAYDAY_TYPE, "data": {"text": text}} if is_mayday else {"text": text}
        body = json.dumps({"to": [addressee], **content}).encode()
        return self.call(Exchange("message", handheld, f"messages?{query}".rstrip("?"), key, {"to": addressee, "is_mayday": is_mayday, **replace_text_with_digest(content)}), body)

    def wait_for_message(self, earlier: Exchange, state: str, timeout_s: int) -> Exchange:
        path = f"messages/{earlier.body.get('id')}?until={state}&wait={timeout_s}s"
        return self.call(Exchange("message", earlier.node, path, earlier.key, earlier.request))

    def pair_phone(self, handheld: str, callsign: str, is_same_person: bool = False) -> str:
        """Returns the phone's address, which the other methods accept in place of a handheld."""
        pairing = self.call(Exchange("other", handheld, "phones"), json.dumps({"callsign": callsign, "same_person": is_same_person}).encode()).body
        self.phone_tokens[pairing["address"]] = pairing["token"]
        return pairing["address"]

    def read_inbox_pages(self, person: str, cursor: int = 0, kind: str = "other") -> list[dict]:
        pages = [self.call(Exchange(kind, person, f"inbox?limit=200&after={cursor}")).body]
        while pages[-1].get("more"):
            pages.append(self.call(Exchange(kind, person, f"inbox?limit=200&after={pages[-1]['next_cursor']}")).body)
        return pages

    def read_inbox(self, person: str, cursor: int = 0) -> list[dict]:
        return list_deliveries(self.read_inbox_pages(person, cursor))

    def follow_inbox(self, person: str) -> list[dict]:
        """Returns the deliveries since the last call, and then the repeats. These are the reads that field_rules.py judges."""
        pages = self.read_inbox_pages(person, self.inbox_cursors[person], "inbox")
        self.inbox_cursors[person] = pages[-1].get("next_cursor", self.inbox_cursors[person])
        return list_deliveries(pages) + list_deliveries(pages, "repeats")

    def acknowledge_inbox(self, person: str) -> None:
        """Acknowledges what follow_inbox has returned."""
        self.call(Exchange("other", person, "inbox/acknowledge"), json.dumps({"cursor": self.inbox_cursors[person]}).encode())
