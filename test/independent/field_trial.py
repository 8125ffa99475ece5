"""The swarm, the client and the evidence of one field trial."""

import pathlib
import random
import time

from evidence import Evidence
from field_client import FieldClient
from field_rules import Faults, Scanner, check_field_jobs, check_field_messages, group_by_key
from field_swarm import START_TIMEOUT_S, FieldSwarm, get_handheld, wait_until
from images import generate_image

DELIVERY_TIMEOUT_S = 120
DISCOVERY_S = 3


class Trial:
    swarm: FieldSwarm
    client: FieldClient

    def __init__(self, executable: pathlib.Path, directory: pathlib.Path, generator: random.Random, further_images: list[pathlib.Path], core: int) -> None:
        self.executable, self.directory, self.generator, self.further_images = executable, directory, generator, further_images
        self.core = core  # for a trial that pins its nodes
        self.other_executables: dict[str, pathlib.Path] = {}  # "earlier" and "later"
        self.evidence, self.faults = Evidence(), Faults()
        self.require = self.evidence.require

    def start_swarm(
        self, drone_count: int, handheld_count: int, absent: tuple[str, ...] = (), links: str | None = None, has_command_post: bool = False, has_direct_links: bool = False,
        executable: pathlib.Path | None = None,
    ) -> tuple[FieldSwarm, FieldClient]:
        self.swarm = FieldSwarm(executable or self.executable, self.directory, drone_count, handheld_count, has_command_post)
        self.swarm.has_direct_links = has_direct_links
        self.client = FieldClient(self.swarm)
        self.swarm.set_links(links)
        for node in self.swarm.drones + self.swarm.handhelds:
            if node not in absent:
                self.swarm.start_node(node)
        time.sleep(DISCOVERY_S)
        return self.swarm, self.client

    def list_persons(self) -> list[str]:
        return [*self.swarm.handhelds, *self.client.phone_tokens]

    def wait_for_coverage(self, handheld: str) -> None:
        self.require("coverage", wait_until(lambda: self.client.get_status(handheld).get("drones"), START_TIMEOUT_S), "%s hears no drone", handheld)

    def replace_disk(self, handheld: str, backup: pathlib.Path | None) -> None:
        """Reads the inboxes of handheld to their end, kills it, and leaves it with the restored backup or without a disk. Its links must be cut."""
        for person in self.list_persons():
            if get_handheld(person) == handheld:
                self.client.follow_inbox(person)
        self.swarm.kill_node(handheld)
        self.faults.disk_losses_s.setdefault(handheld, []).append(time.monotonic())
        self.swarm.replace_disk(handheld, backup)

    def write_file(self, name: str, content: bytes) -> pathlib.Path:
        (self.directory / name).write_bytes(content)
        return self.directory / name

    def write_image(self, width: int = 496, height: int = 400) -> pathlib.Path:
        return self.write_file(f"{width}x{height}.tif", generate_image(self.generator, width, height)[0])

    def read_final_state(self) -> None:
        """Waits for the deliveries, and reads every job and inbox again."""
        for group in group_by_key(self.client.exchanges, "job"):
            if "id" in group[-1].body and group[-1].node not in self.faults.destroyed:
                self.client.get_job(group[-1])
        handhelds = [handheld for handheld in self.swarm.handhelds if handheld in self.swarm.processes and handheld not in self.faults.revoked]
        is_drained = wait_until(lambda: not any(self.client.get_status(handheld).get("open_message_count") for handheld in handhelds), DELIVERY_TIMEOUT_S)
        self.require("P3-receipt", is_drained, "a sender has undelivered messages after %d s", DELIVERY_TIMEOUT_S)
        for person in self.list_persons():
            if get_handheld(person) in handhelds:
                self.client.follow_inbox(person)
        self.require("no-exit", not self.swarm.list_exited_nodes(), "%s exited", self.swarm.list_exited_nodes())

    def check_record(self, scan: Scanner) -> None:
        self.faults.starts_s = self.swarm.starts_s
        check_field_jobs(self.evidence, self.client.exchanges, self.faults, scan)
        check_field_messages(self.evidence, self.client.exchanges, self.faults, self.list_persons())
