"""The field trials of damaged and full disks, and of handhelds that several persons share."""

import os
import pathlib
import time

from field_client import Exchange, list_deliveries, run_concurrently
from field_swarm import wait_until
from field_trial import DELIVERY_TIMEOUT_S, Trial
from field_trials import MAYDAY_LIMIT_S, REPAIR_S, require_message_state, require_success, wait_for_quiet_inboxes

PAGE_BYTES = 4096
ARCHIVE_DELAY_S = 35  # above the longest interval between two batches of the archive
SMALL_DISK_MIB = 64


def zero_page(path: pathlib.Path, fraction: float) -> None:
    """Zeroes the page at fraction of the file's content, not counting preallocated space."""
    used_bytes = len(path.read_bytes().rstrip(b"\0"))
    offset = int(max(0, used_bytes - 1) * fraction) // PAGE_BYTES * PAGE_BYTES
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes(min(PAGE_BYTES, used_bytes - offset)))


DAMAGE_FUNCTIONS = {
    "zero first page": lambda path: zero_page(path, 0), "zero middle page": lambda path: zero_page(path, 0.5), "zero last page": lambda path: zero_page(path, 1),
    "truncate": lambda path: os.truncate(path, min(PAGE_BYTES, path.stat().st_size // 2)), "empty": lambda path: os.truncate(path, 0), "delete": pathlib.Path.unlink,
}
STORE_SUFFIXES = (".segment", ".data", ".index", ".manifest")


def list_store_files(trial: Trial, node: str, suffixes: tuple[str, ...]) -> list[pathlib.Path]:
    return [path for path in trial.swarm.get_data_directory(node).rglob("*") if path.suffix in suffixes]


def run_damaged_store(trial: Trial) -> None:
    """Damages each kind of store file in each way, on one handheld each, and then exchanges maydays with them."""
    cases = [(damage, (suffix,)) for damage in DAMAGE_FUNCTIONS for suffix in STORE_SUFFIXES] + [("truncate", STORE_SUFFIXES), ("empty", STORE_SUFFIXES)]
    (swarm, client), size_bytes, old_ids = trial.start_swarm(3, len(cases) + 1), 1000, []
    for count, delay_s in ((300, ARCHIVE_DELAY_S), (30, 0)):  # the first batch is archived, and the second is in the log
        messages = [client.send_message("h0", "all", size_bytes) for _ in range(count)]
        require_message_state(trial, "setup", client.wait_for_message(messages[-1], "delivered", 60), "delivered")
        run_concurrently(lambda handheld: [client.send_message(handheld, "h0", query="wait=60s") for _ in range(3)], swarm.handhelds[1:])  # a reused ID would hide a mayday
        old_ids += [message.body["id"] for message in messages]
        time.sleep(delay_s)
    trial.faults.damaged_ids.update(old_ids)
    trial.faults.damaged.update(swarm.handhelds[1:])
    old_cursors, file_counts = {}, {}
    for handheld, (damage, suffixes) in zip(swarm.handhelds[1:], cases):
        old_cursors[handheld] = client.get_status(handheld)["inbox_cursor"]
        swarm.kill_node(handheld)
        paths = list_store_files(trial, handheld, suffixes)
        trial.require("setup", paths, "%s has no %s file", handheld, suffixes)
        for path in paths:
            DAMAGE_FUNCTIONS[damage](path)
        file_counts[handheld] = len(paths)
        swarm.start_node(handheld)
    mayday = client.send_message("h0", "all", query="wait=60s", is_mayday=True)
    require_message_state(trial, "mayday-after-damage", mayday, "delivered")
    for handheld, case in zip(swarm.handhelds[1:], cases):
        health = client.get_health(handheld)
        swarm.kill_node(handheld)  # a reader may come only after the next restart
        swarm.start_node(handheld)
        pages = client.read_inbox_pages(handheld)
        lost_count = len(set(old_ids) - {delivery["id"] for delivery in list_deliveries(pages)})
        new_ids = [delivery["id"] for delivery in client.read_inbox(handheld, old_cursors[handheld])]
        trial.require("mayday-after-damage", new_ids == [mayday.body["id"]], "%s, %s: a reader at the old cursor got %d entries, expected only the mayday", handheld, case, len(new_ids))
        if lost_count:
            trial.require("damage-told-to-reader", any(page.get("gap") and page["damaged"] for page in pages), "%s, %s: %d entries are lost, and no page says damaged", handheld, case, lost_count)
            trial.require("damage-in-health", "disk" in health.get("faults", {}), "%s, %s: %d entries are lost, and /healthz says %s", handheld, case, lost_count, health)
        if case[0].startswith("zero"):
            limit = file_counts[handheld] * (PAGE_BYTES // size_bytes + 2) + (len(messages) if ".segment" in case[1] else 0)  # the log may lose one group commit
            trial.require("damage-contained", lost_count <= limit, "%s, %s: %d entries are lost, expected at most %d", handheld, case, lost_count, limit)
    for handheld in swarm.handhelds[1:]:
        require_message_state(trial, "mayday-after-damage", client.send_message(handheld, "h0", query="wait=30s", is_mayday=True), "delivered")


def run_damaged_drones(trial: Trial) -> None:
    """Damages the store files of one drone after the other, in each way, while they hold the only copies of 400 messages."""
    swarm, client = trial.start_swarm(2, 2, absent=("h1",))
    messages = [client.send_message("h0", "h1", trial.generator.choice([100, 3000, 48_000])) for _ in range(400)]
    require_message_state(trial, "backlog-stored", client.wait_for_message(messages[-1], "stored", 60), "stored")
    swarm.kill_node("h0")
    trial.faults.destroyed.add("h0")
    for index, damage in enumerate(trial.generator.sample(list(DAMAGE_FUNCTIONS), len(DAMAGE_FUNCTIONS))):
        drone = swarm.drones[index % 2]
        swarm.kill_node(drone)
        for path in list_store_files(trial, drone, STORE_SUFFIXES):
            DAMAGE_FUNCTIONS[damage](path)
        swarm.start_node(drone)
        time.sleep(REPAIR_S)
    swarm.start_node("h1")
    wait_for_quiet_inboxes(trial, ["h1"])


def start_with_small_disk(trial: Trial, handheld: str) -> None:
    trial.faults.full.add(handheld)
    trial.swarm.mount_small_disk(handheld, SMALL_DISK_MIB)
    trial.swarm.start_node(handheld)
    trial.wait_for_coverage(handheld)


def require_recovery(trial: Trial, handheld: str) -> None:
    client = trial.client
    is_healthy = wait_until(lambda: client.get_health(handheld).get("status") == "ok", 60)
    trial.require("full-disk-recovers", is_healthy, "/healthz of %s says %s", handheld, client.get_health(handheld))
    require_message_state(trial, "full-disk-recovers", client.send_message(handheld, "h2", 44_000, query="wait=30s"), "delivered")
    require_success(trial, "full-disk-recovers", [client.run_job(handheld, trial.write_image(), allow_late=True)])


def run_full_inbox(trial: Trial) -> None:
    """Sends 70 MB and a mayday to a handheld with a 64 MiB disk. Its owner then reads, and its phone does not."""
    swarm, client = trial.start_swarm(3, 3, absent=("h0",))
    start_with_small_disk(trial, "h0")
    phone = client.pair_phone("h0", "Ana")
    for _ in range(40):
        client.send_message("h2", phone, 2000)
    for _ in range(1600):
        if not wait_until(lambda: client.send_message("h1", "h0", 44_000).status == 202, 10):
            break
    last = client.send_message("h1", "h0", query="wait=20s", is_mayday=True)
    trial.require("setup", last.body.get("state") in ("queued", "stored"), "the inbox is not full: %s", last.body)
    for _ in range(2):
        require_message_state(trial, "mayday-fits", client.send_message("h2", "h0", query="wait=20s", is_mayday=True), "delivered")
        require_message_state(trial, "mayday-fits", client.send_message("h0", "h2", query="wait=20s", is_mayday=True), "delivered")
        swarm.kill_node("h0")
        swarm.start_node("h0")

    def read_and_acknowledge() -> bool:
        deliveries = client.follow_inbox("h0")
        client.acknowledge_inbox("h0")
        return any(delivery["id"] == last.body.get("id") for delivery in deliveries)

    trial.require("full-disk-recovers", wait_until(read_and_acknowledge, DELIVERY_TIMEOUT_S), "the backlog has not arrived after %d s of reading", DELIVERY_TIMEOUT_S)
    require_recovery(trial, "h0")


def run_full_sender(trial: Trial) -> None:
    """A handheld with a 64 MiB disk sends 88 MB, and retries each refusal."""
    _, client = trial.start_swarm(3, 3, absent=("h0",))
    start_with_small_disk(trial, "h0")
    is_sent = all(wait_until(lambda: client.send_message("h0", "h1", 44_000).status == 202, 60) for _ in range(2000))
    trial.require("full-disk-recovers", is_sent, "h0 refused messages for 60 s")
    require_message_state(trial, "mayday-fits", client.send_message("h0", "h2", query="wait=20s", is_mayday=True), "delivered")
    wait_until(lambda: not client.get_status("h0")["open_message_count"], DELIVERY_TIMEOUT_S)
    require_recovery(trial, "h0")


def run_full_offline(trial: Trial) -> None:
    """A handheld without coverage fills its 64 MiB disk with jobs and messages, sends a mayday, restarts, and regains coverage."""
    (swarm, client), image = trial.start_swarm(3, 3, absent=("h0",)), trial.write_image(512, 400)
    start_with_small_disk(trial, "h0")
    swarm.set_links("d0-d1 d1-d2 d0-d2 h1-d1 h2-d2")
    phone = client.pair_phone("h0", "Ana")
    jobs = [client.post_job("h0", image, kind="hotspot", allow_late=True) for _ in range(80)]
    for sender, size_bytes in (("h0", 44_000), (phone, 44_000), (phone, 1000)):  # one sender's backlog stops before the disk is full
        while (last := client.send_message(sender, "team", size_bytes)).status == 202:
            pass
    trial.require("setup", "disk refused" in last.body.get("detail", ""), "the disk is not full: %s", last.body)
    for _ in range(2):
        require_message_state(trial, "mayday-fits", client.send_message("h0", "all", is_mayday=True), "queued")
        swarm.kill_node("h0")
        swarm.start_node("h0")
    trial.require("recovery-shown", client.get_status("h0")["recovering"] and client.get_job(jobs[0]).body.get("recovering"), "h0 or its open job is not recovering")
    swarm.set_links(None)
    require_success(trial, "P1-restart", run_concurrently(client.wait_for_job, [job for job in jobs if job.status == 202]))
    trial.require("recovery-shown", not client.get_status("h0")["recovering"], "h0 is recovering without an open job")
    wait_until(lambda: not client.get_status("h0")["open_message_count"], DELIVERY_TIMEOUT_S)
    require_recovery(trial, "h0")


def run_phones(trial: Trial) -> None:
    """Two owners and three phones write to each other, to the team and to all hands. One phone acknowledges, and its handheld restarts."""
    (swarm, client), image = trial.start_swarm(3, 2), trial.write_image()
    reader, other_phone, _ = client.pair_phone("h0", "Ana"), client.pair_phone("h0", "Ben"), client.pair_phone("h1", "Cem")
    persons = trial.list_persons()

    def send_to_everybody(sender: str) -> list[Exchange]:
        messages = [client.send_message(sender, addressee) for addressee in [*persons, "team", "all"] * 3 if addressee != sender]
        return [client.wait_for_message(message, "delivered", 60) for message in messages]

    sent = dict(zip(persons, run_concurrently(send_to_everybody, persons)))
    for person in persons:
        listed_ids = {message["id"] for message in client.call(Exchange("other", person, "messages")).body["messages"]}
        trial.require("private-outbox", listed_ids == {message.body["id"] for message in sent[person]}, "%s lists the sent messages %s", person, listed_ids)
    job_path, message_path = "jobs/" + client.run_job(reader, image, allow_late=True).body["id"], "messages/" + sent[reader][1].body["id"]
    for person, path in ((other_phone, job_path), (other_phone, job_path + "/preview"), (other_phone, message_path), ("h0", message_path)):
        status = client.call(Exchange("other", person, path)).status
        trial.require("private-outbox", status in (403, 404), "%s got %d for %s of %s", person, status, path, reader)
    for sender in (reader, other_phone, "h0"):
        client.send_message(sender, "h1", key="same-key")
    client.follow_inbox(reader)
    client.acknowledge_inbox(reader)
    run_concurrently(send_to_everybody, persons)
    swarm.kill_node("h0")
    swarm.start_node("h0")
    for person in (reader, other_phone, "h0"):
        cursor = client.get_status(person).get("inbox_read_cursor")
        trial.require("own-read-cursor", cursor == client.inbox_cursors[person], "%s has the read cursor %s, expected %d", person, cursor, client.inbox_cursors[person])
    run_concurrently(send_to_everybody, persons)


def run_phone_backlog(trial: Trial) -> None:
    """One phone queues 500 team messages of 45 KB without coverage. When coverage returns, another phone of its handheld sends a mayday."""
    swarm, client = trial.start_swarm(3, 3)
    busy_phone, other_phone = client.pair_phone("h0", "Ana"), client.pair_phone("h0", "Ben")
    swarm.set_links("d0-d1 d1-d2 d0-d2 h1-d1 h2-d2")
    backlog = [client.send_message(busy_phone, "team", 45_000) for _ in range(500)]
    swarm.set_links(None)
    require_message_state(trial, "setup", client.wait_for_message(backlog[0], "delivered", 60), "delivered")
    for _ in range(2):
        require_message_state(trial, "setup", client.wait_for_message(backlog[-1], "delivered", 0), "queued", "stored")
        require_message_state(trial, "mayday-overtakes", client.send_message(other_phone, "team", query=f"wait={MAYDAY_LIMIT_S}s", is_mayday=True), "delivered")
        client.send_message(busy_phone, "team", is_mayday=True)  # makes the backlog urgent
