"""The field trials in which random faults hit nodes under load, while clients repeat each unanswered request with its key."""

import collections.abc
import itertools
import random
import signal
import time

from field_client import Exchange, run_concurrently
from field_finding_trials import fetch_pictures, require_reports
from field_loss_trials import destroy_nodes, land_drones
from field_rules import group_by_key
from field_swarm import wait_until
from field_trial import Trial
from field_trials import REPAIR_S, require_success, wait_for_quiet_inboxes
from images import PERSON_IMAGE_PATH
from recording import start_thread

FAULT_DURATION_S, RETRY_DELAY_S = 45, 0.2


def repeat_until_answered(trial: Trial, key: str, send_request: collections.abc.Callable[[], Exchange]) -> Exchange:
    while (exchange := send_request()).is_interrupted():
        trial.faults.interrupted_keys.add(key)
        time.sleep(RETRY_DELAY_S)
    return exchange


def draw_links(trial: Trial) -> str:
    """Where handhelds hear each other, each hears no drone at all in two draws of three."""
    swarm, generator = trial.swarm, trial.generator
    covered = swarm.drones + [handheld for handheld in swarm.handhelds if not swarm.has_direct_links or generator.random() < 1 / 3]
    pairs = [pair for pair in itertools.combinations(swarm.drones + swarm.handhelds, 2) if generator.random() < 0.6]
    return " ".join("-".join(pair) for pair in pairs if pair[0] in swarm.handhelds or pair[1] in covered)


def inject_faults(trial: Trial, end_s: float) -> None:
    """Kills and pauses up to three nodes at a time, and cuts random links. Every disk stays intact."""
    swarm, generator = trial.swarm, trial.generator
    all_nodes = swarm.drones + swarm.handhelds
    if swarm.has_direct_links:
        swarm.set_links(draw_links(trial))
    while time.monotonic() < end_s:
        nodes, fault, duration_s = generator.sample(all_nodes, generator.randint(1, 3)), generator.choice(["kill", "kill", "pause", "links"]), generator.uniform(0, 2)
        if fault == "kill":
            run_concurrently(swarm.kill_node, nodes)
            time.sleep(duration_s)
            run_concurrently(swarm.start_node, nodes)
        elif fault == "pause":
            for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 0)):
                for node in nodes:
                    swarm.processes[node].send_signal(signal_number)
                time.sleep(delay_s)
        else:
            swarm.set_links(draw_links(trial))
        time.sleep(generator.uniform(0, 2))
    swarm.set_links(None)


def send_messages(trial: Trial, sender: str, addressees: list[str], generator: random.Random, end_s: float, round_index: int = 0) -> None:
    for index in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
        key, addressee, is_mayday = f"{sender}-{round_index}-{index}", generator.choice(addressees), generator.random() < 0.02
        size_bytes = 100 if is_mayday or addressee == "all" else generator.choices([100, 3000, 40_000], [80, 17, 3])[0]
        repeat_until_answered(trial, key, lambda: trial.client.send_message(sender, addressee, size_bytes, key=key, is_mayday=is_mayday))
        time.sleep(generator.expovariate(15))


def run_random_faults(trial: Trial, has_direct_links: bool = False) -> None:
    """Owners and phones send messages and report people, while nodes are killed, paused and cut off."""
    (swarm, client), jobs = trial.start_swarm(5, 4, has_command_post=True, has_direct_links=has_direct_links), []
    phones = [client.pair_phone(handheld, callsign) for handheld, callsign in (("h0", "Ana"), ("h0", "Ben"), ("h1", "Cem"))]
    persons, end_s = trial.list_persons(), time.monotonic() + FAULT_DURATION_S

    def submit_jobs(person: str) -> None:
        while time.monotonic() < end_s:
            key = f"job-{next(client.key_numbers)}"
            jobs.append(repeat_until_answered(trial, key, lambda: client.post_job(person, PERSON_IMAGE_PATH, key, report=True, allow_late=True)))
            time.sleep(0.2)

    threads = [start_thread(submit_jobs, person) for person in (phones[0], "h1", "h2")]
    for sender in ["h0", "h1", "h2", *phones]:
        addressees = [addressee for addressee in [*persons, "team", "team", "all"] if addressee != sender]
        threads.append(start_thread(send_messages, trial, sender, addressees, random.Random(trial.generator.random()), end_s))
    inject_faults(trial, end_s)
    for thread in threads:
        thread.join()
    require_success(trial, "P1-restart", run_concurrently(client.wait_for_job, jobs, 16))
    for handheld in ("h3", "h0"):
        reports = require_reports(trial, handheld, jobs)
        fetch_pictures(trial, handheld, [report for report in reports if "thumbnail_attachment" in report])  # a crash may cost the preview


def run_local_scans(trial: Trial) -> None:
    """Two requests race for each key, each with a random `scan_on`, while nodes are killed, paused and cut off. Each key must give one job and one report."""
    (_, client), jobs = trial.start_swarm(3, 3, has_command_post=True), []
    phone, end_s = client.pair_phone("h0", "Ana"), time.monotonic() + FAULT_DURATION_S
    images = [PERSON_IMAGE_PATH, PERSON_IMAGE_PATH.with_name("nobody.jpg"), trial.write_file("damaged.jpg", PERSON_IMAGE_PATH.read_bytes()[:300]), *trial.further_images]

    def submit_jobs(person: str, generator: random.Random) -> None:
        while time.monotonic() < end_s:
            key, image = f"job-{next(client.key_numbers)}", generator.choice(images)

            def post_job(target: str) -> Exchange:
                return repeat_until_answered(trial, key, lambda: client.post_job(person, image, key, report=True, allow_late=True, scan_on=target))

            jobs.append(run_concurrently(post_job, generator.choices(["handheld", "any", "swarm"], k=2))[0])
            time.sleep(generator.uniform(0, 0.3))

    threads = [start_thread(submit_jobs, person, random.Random(trial.generator.random())) for person in (phone, "h0", "h1")]
    inject_faults(trial, end_s)
    for thread in threads:
        thread.join()
    finals = run_concurrently(client.wait_for_job, jobs, 16)
    trial.require("setup", {job.body.get("local", False) for job in finals} == {False, True}, "all jobs ran on the handhelds, or all on the drones")
    reports = require_reports(trial, "h2", [job for job in finals if job.body.get("finding") == "people"])
    fetch_pictures(trial, "h2", [report for report in reports if "thumbnail_attachment" in report])  # a crash may cost the preview


def run_random_disk_losses(trial: Trial, has_direct_links: bool = False) -> None:
    """Messages under random faults, in five rounds. After each, a drone and a handheld get an empty disk or their backup from an earlier round."""
    (swarm, client), generator, backups = trial.start_swarm(5, 4, has_direct_links=has_direct_links), trial.generator, {}
    for round_index in range(5):
        end_s = time.monotonic() + FAULT_DURATION_S / 5
        threads = [
            start_thread(send_messages, trial, sender, [addressee for addressee in [*swarm.handhelds, "all"] if addressee != sender], random.Random(generator.random()), end_s, round_index)
            for sender in swarm.handhelds
        ]
        drone, handheld = generator.choice(swarm.drones), generator.choice(swarm.handhelds)
        inject_faults(trial, end_s - FAULT_DURATION_S / 10)
        backups.update({node: swarm.make_backup(node) for node in (drone, handheld) if generator.random() < 0.7 and wait_until(lambda: "status" in client.get_health(node), 10)})
        inject_faults(trial, end_s)
        for thread in threads:
            thread.join()
        swarm.set_links(" ".join("-".join(pair) for pair in itertools.combinations(swarm.processes, 2) if handheld not in pair))
        for group in group_by_key(client.exchanges, "message"):
            if group[-1].node == handheld and group[-1].body.get("state") == "queued":
                client.wait_for_message(group[-1], "stored", 0)
        time.sleep(1)  # its inbox syncs what it has received
        trial.replace_disk(handheld, backups.get(handheld))
        swarm.set_links(None)
        swarm.start_node(handheld)
        swarm.kill_node(drone)
        swarm.replace_disk(drone, backups.get(drone))
        swarm.start_node(drone)
    wait_for_quiet_inboxes(trial, swarm.handhelds)


def run_random_landings(trial: Trial) -> None:
    """In each round, random links are cut, up to four of six drones land while a sender writes to an absent handheld, and that sender and one more drone are destroyed."""
    (swarm, client), generator = trial.start_swarm(6, 6, absent=("h0",)), trial.generator
    for sender in swarm.handhelds[1:]:
        pairs = itertools.combinations(swarm.drones, 2)
        swarm.set_links(" ".join([*("-".join(pair) for pair in pairs if generator.random() < 0.5), *(f"{sender}-{drone}" for drone in swarm.drones)]))
        thread = start_thread(send_messages, trial, sender, ["h0", "h0", "all"], random.Random(generator.random()), time.monotonic() + 6)
        time.sleep(generator.uniform(1, 5))
        land_drones(trial, generator.sample(swarm.drones, generator.randint(1, 4)))
        thread.join()
        for group in group_by_key(client.exchanges, "message"):
            if group[-1].node == sender:
                client.wait_for_message(group[-1], "stored", 0)
        destroy_nodes(trial, [sender, drone := generator.choice(swarm.drones)])
        swarm.start_node(drone)
        swarm.set_links(None)
        time.sleep(REPAIR_S / 2)
    swarm.start_node("h0")
    wait_for_quiet_inboxes(trial, ["h0"])


def run_backlog_faults(trial: Trial) -> None:
    """A team mate returns to 50 MB that wait on the drones and on their sender's disk, under new messages and random faults."""
    swarm, client = trial.start_swarm(3, 3, absent=("h2",))
    senders = ["h0", client.pair_phone("h0", "Ana")]
    for sender, count in zip(senders, (1400, 700)):
        for _ in range(count):
            client.send_message(sender, trial.generator.choices(["team", "h2"], [9, 1])[0], trial.generator.choice([100, 48_000]))
    swarm.start_node("h2")
    end_s = time.monotonic() + FAULT_DURATION_S
    threads = [start_thread(send_messages, trial, sender, ["team", "all", "h1", "h2"], random.Random(trial.generator.random()), end_s) for sender in senders]
    inject_faults(trial, end_s)
    for thread in threads:
        thread.join()
