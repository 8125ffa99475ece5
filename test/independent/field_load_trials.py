"""The field trials of a saturated processor, narrow links, and maydays behind other messages."""

import os
import random
import signal
import subprocess
import sys
import threading
import time

from field_client import get_original_id, run_concurrently
from field_swarm import wait_until
from field_trial import DISCOVERY_S, Trial
from field_trials import MAYDAY_LIMIT_S, offer_jobs, pin_new_processes, require_message_state, require_success, send_team_backlog, wait_for_quiet_inboxes
from images import PERSON_IMAGE_PATH
from recording import start_thread

FLOOD_MAYDAY_LIMIT_S = 1
NARROW_RATE_KBIT = 1000
SHORT_STALL_S = 0.3  # fits between a handheld's refusal at 1.6 s and the limit of P4


def require_overload(trial: Trial, min_success_count: int) -> None:
    """Requires that the load exceeded the capacity, and that the swarm did not meet P4 by refusing everything."""
    states = {exchange.key: exchange.body.get("state") for exchange in trial.client.exchanges if exchange.kind == "job"}
    success_count = sum(state == "succeeded" for state in states.values())
    trial.require("overload-reached", "refused" in states.values(), "no job was refused")
    trial.require("overload-goodput", success_count >= min_success_count, "%d jobs succeeded, expected at least %d", success_count, min_success_count)


def run_saturated_processor(trial: Trial) -> None:
    """80 jobs a second for a minute while all nodes share one core. A busy loop joins them for 5 of every 15 s."""
    with pin_new_processes(trial.core):
        swarm, client = trial.start_swarm(4, 6)
        busy_loop = subprocess.Popen([sys.executable, "-c", "import time\nwhile True: time.monotonic() % 15 < 5 or time.sleep(0.1)"])
    images = [trial.write_image(), PERSON_IMAGE_PATH]
    offer_jobs(trial, 60, 80, lambda generator: client.run_job(generator.choice(swarm.handhelds), generator.choice(images)))
    busy_loop.kill()
    busy_loop.wait()
    require_overload(trial, 60)
    time.sleep(3)
    require_success(trial, "overload-ends", [client.run_job("h0", images[0])])


def offer_surge_with_stalls(trial: Trial, min_stall_s: float, max_stall_s: float) -> list[tuple[float, float]]:
    """Offers 80 jobs a second for 40 s to nodes on one core, and stops all of their processes together every 3 to 6 s. Returns each stall's start and end."""
    with pin_new_processes(trial.core):
        (swarm, client), image = trial.start_swarm(4, 6), trial.write_image()
    generator, stalls_s = random.Random(trial.generator.random()), []
    submitter = start_thread(offer_jobs, trial, 40, 80, lambda job_generator: client.run_job(job_generator.choice(swarm.handhelds), image))
    while not wait_until(lambda: not submitter.is_alive(), generator.uniform(3, 6)):
        for handheld in swarm.handhelds:
            client.send_message(handheld, "team")
        process_ids, start_s = swarm.list_process_ids(), time.monotonic()
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(generator.uniform(min_stall_s, max_stall_s))
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        stalls_s.append((start_s, time.monotonic()))
    require_overload(trial, 40)
    time.sleep(3)
    require_success(trial, "overload-ends", [client.run_job("h0", image)])
    return stalls_s


def run_short_stalls(trial: Trial) -> None:
    """A surge of jobs while all processes repeatedly stop for up to 0.3 s. Every time limit applies."""
    offer_surge_with_stalls(trial, 0.1, SHORT_STALL_S)


def run_long_stalls(trial: Trial) -> None:
    """A surge of jobs while all processes repeatedly stop for up to 2 s. An overdue answer must follow at once."""
    trial.faults.pauses_s = offer_surge_with_stalls(trial, SHORT_STALL_S, 2)


def run_narrow_link(trial: Trial) -> None:
    """Links of 1 Mbit/s that no node has in its configuration: one job at a time, and then an overload of jobs with deadlines of 10 s."""
    (swarm, client), image = trial.start_swarm(3, 4), trial.write_image()
    swarm.limit_link_rate(NARROW_RATE_KBIT)
    time.sleep(DISCOVERY_S)
    require_success(trial, "feasible-job", [client.run_job(handheld, image, deadline="60s") for handheld in swarm.handhelds])
    offer_jobs(trial, 60, 8, lambda generator: client.run_job(generator.choice(swarm.handhelds), image, deadline="10s"))
    require_overload(trial, len(swarm.handhelds) + 10)
    time.sleep(3)
    require_success(trial, "overload-ends", [client.run_job("h0", image, deadline="60s")])


def send_maydays_in_flood(trial: Trial, size_bytes: int, rate_per_s: float) -> None:
    """For 20 s, h0 and h2 to h5 each send rate_per_s messages to h1, and a phone of h0 and the owner of h6 send maydays to h1."""
    client, has_ended = trial.client, threading.Event()
    phone = client.pair_phone("h0", "Ana")

    def send_messages(handheld: str) -> None:
        due_s = time.monotonic()
        while not has_ended.wait(max(0, due_s - time.monotonic())):
            client.send_message(handheld, "h1", size_bytes)
            due_s += 1 / rate_per_s

    def send_maydays(person: str) -> list[float]:
        durations_s, end_s, generator = [], time.monotonic() + 20, random.Random(trial.generator.random())
        while time.monotonic() < end_s:
            time.sleep(generator.uniform(0.3, 1))
            mayday = client.send_message(person, "h1", query="wait=60s", is_mayday=True)
            durations_s.append(mayday.get_duration_s())
            require_message_state(trial, "mayday-in-flood", mayday, "delivered")
            trial.require("mayday-in-flood", durations_s[-1] < FLOOD_MAYDAY_LIMIT_S, "%s of %s took %.2f s", mayday.key, person, durations_s[-1])
        return durations_s

    senders = [start_thread(send_messages, handheld) for handheld in ("h0", "h2", "h3", "h4", "h5")]
    print(f"slowest mayday {max(map(max, run_concurrently(send_maydays, [phone, 'h6']))):.2f} s")
    has_ended.set()
    for sender in senders:
        sender.join()


def run_flooded_link(trial: Trial) -> None:
    """Maydays to a handheld that five senders offer 5 Mbit/s of messages, over links of 1 Mbit/s."""
    swarm, _ = trial.start_swarm(3, 7)
    swarm.limit_link_rate(NARROW_RATE_KBIT)
    time.sleep(DISCOVERY_S)
    send_maydays_in_flood(trial, 5000, 25)
    swarm.limit_link_rate(None)


def run_flooded_processor(trial: Trial) -> None:
    """Maydays among up to 1,000 messages and 20 jobs a second, while all nodes share one core."""
    with pin_new_processes(trial.core):
        (swarm, client), image = trial.start_swarm(3, 7), trial.write_image()
    submitter = start_thread(offer_jobs, trial, 20, 20, lambda generator: client.run_job(generator.choice(swarm.handhelds), image))
    send_maydays_in_flood(trial, 200, 200)
    submitter.join()


def run_lagging_team_mate(trial: Trial) -> None:
    """A mayday to a team whose absent member is 43 MB behind. It must reach that member at once on its return, without its sender."""
    swarm, client = trial.start_swarm(3, 3, absent=("h2",))
    send_team_backlog(trial, 900)
    mayday = client.send_message("h0", "team", is_mayday=True)

    def has_mayday(handheld: str) -> bool:
        return mayday.body.get("id") in map(get_original_id, client.follow_inbox(handheld))

    is_stored = wait_until(lambda: "is stored on two drones" in client.wait_for_message(mayday, "stored", 0).body["explanation"], MAYDAY_LIMIT_S)
    trial.require("mayday-stored", is_stored, "no repeat of the mayday is stored after %d s", MAYDAY_LIMIT_S)
    swarm.kill_node("h0")
    trial.faults.destroyed.add("h0")
    swarm.wipe_drone(trial.generator.choice(swarm.drones))
    swarm.start_node("h2")
    trial.wait_for_coverage("h2")
    for handheld in ("h2", "h1"):
        trial.require("mayday-behind-backlog", wait_until(lambda: has_mayday(handheld), MAYDAY_LIMIT_S), "the mayday has not reached %s after %d s", handheld, MAYDAY_LIMIT_S)
    wait_for_quiet_inboxes(trial, ["h1", "h2"])
