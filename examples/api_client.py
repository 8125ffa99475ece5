#!/usr/bin/env python3
"""Scans an image, sends a message or reads the inbox through a handheld's HTTP API.

It needs only Python 3.9's standard library. SWARMNET_API and SWARMNET_TOKEN hold the URL and
the token that `swarmnet up` prints. docs/api.md describes the requests.
"""

import argparse
import json
import os
import sys
import urllib.error
import urllib.parse
import urllib.request
import uuid
from pathlib import Path
from typing import Any, Optional

JSONObject = dict[str, Any]

WAIT_SECONDS = 30  # how long the handheld may delay the response to one request
READER_NAME = "api_client.py"  # the handheld keeps an inbox cursor under this name


class Handheld:
    """The API of one handheld."""

    def __init__(self, api_url: str, token: str, name: str) -> None:
        self.base_url = f"{api_url.rstrip('/')}/v1/handhelds/{urllib.parse.quote(name, safe='')}"
        self.token = token

    def send_request(self, path: str, body: Optional[bytes] = None, **query: str) -> JSONObject:
        """Sends a GET request, or a POST request if there is a body, and returns the JSON response."""
        headers = {"Authorization": f"Bearer {self.token}"}
        if body is not None:
            # A program that retries a POST must reuse this key, or it creates a second job or message.
            headers["Idempotency-Key"] = str(uuid.uuid4())
        request = urllib.request.Request(f"{self.base_url}/{path}?{urllib.parse.urlencode(query)}", body, headers)
        with urllib.request.urlopen(request, timeout=2 * WAIT_SECONDS) as response:
            return json.loads(response.read() or b"{}")


def scan_image(handheld: Handheld, image_path: Path) -> None:
    """Submits the image, waits for the job's outcome and prints the detections."""
    # With allow_late, the job waits for coverage and capacity instead of being refused.
    job = handheld.send_request("jobs", image_path.read_bytes(), name=image_path.name, allow_late="true")
    while job["state"] in ("pending", "accepted"):
        print(f"job {job['id']} is {job['state']}", file=sys.stderr)
        job = handheld.send_request(f"jobs/{job['id']}", wait=f"{WAIT_SECONDS}s")
    if job["state"] != "succeeded":
        sys.exit(f"not scanned: {job['explanation']}")
    if "correction" in job:
        sys.exit(f"the drones have corrected or doubted the result of job {job['id']}; scan the image again")
    for warning in job["result"].get("warnings", []):
        print(f"warning: {warning}")
    if job["finding"] == "people":
        for detection in job["result"]["detections"]:
            print(f"person at x {detection['x_min']:.0f}, y {detection['y_min']:.0f}, confidence {detection['confidence']:.2f}")
    elif job["finding"] == "nobody":
        print("no person detected; the detector can miss people")
    else:
        sys.exit(f"not searched for people: the finding is {job['finding']}")


def send_message(handheld: Handheld, recipient: str, text: str) -> None:
    """Sends the text, and waits until the recipient's handheld has it or WAIT_SECONDS have passed."""
    body = json.dumps({"to": [recipient], "text": text}).encode()
    message = handheld.send_request("messages", body, until="delivered", wait=f"{WAIT_SECONDS}s")
    # The handheld keeps sending a message that is still queued or stored, so do not send it again.
    print(f"message {message['id']} is {message['state']}")


def read_inbox(handheld: Handheld) -> None:
    """Prints and acknowledges the inbox entries that READER_NAME has not acknowledged."""
    has_more = True
    while has_more:
        page = handheld.send_request("inbox", reader=READER_NAME)
        if page["gap"]:
            print("warning: some entries are no longer in the inbox, and others may be printed again")
        # "repeats" has the entries that are outside their sender's order, which may be maydays.
        for entry in sorted(page["deliveries"] + page["repeats"], key=lambda entry: entry["cursor"]):
            content = entry.get("text") or f"{entry['content_type']} {json.dumps(entry.get('data', {}))}"
            print(f"{entry['from']['callsign']}: {content!r}", flush=True)
        # A full inbox may delete acknowledged entries, so acknowledge them only after processing them.
        handheld.send_request("inbox/acknowledge", json.dumps({"reader": READER_NAME, "cursor": page["next_cursor"]}).encode())
        has_more = page["more"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--as", dest="handheld", default="default", help="the handheld, where one API serves several")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("scan", help="scan a thermal image for people").add_argument("image", type=Path)
    send_parser = commands.add_parser("send", help="send a text message")
    send_parser.add_argument("recipient")
    send_parser.add_argument("text")
    commands.add_parser("read", help="print the new messages")
    arguments = parser.parse_args()
    for variable in ("SWARMNET_API", "SWARMNET_TOKEN"):
        if not os.environ.get(variable):
            parser.error(f"{variable} is not set; `swarmnet up` prints its value")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    handheld = Handheld(os.environ["SWARMNET_API"], os.environ["SWARMNET_TOKEN"], arguments.handheld)
    try:
        if arguments.command == "scan":
            scan_image(handheld, arguments.image)
        elif arguments.command == "send":
            send_message(handheld, arguments.recipient, arguments.text)
        else:
            read_inbox(handheld)
    except urllib.error.HTTPError as error:
        sys.exit(f"HTTP status {error.code}: {error.read().decode(errors='replace').strip()}")
    except (OSError, ValueError) as error:
        sys.exit(f"{arguments.command} failed: {error}")


if __name__ == "__main__":
    main()
