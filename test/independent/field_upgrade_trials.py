"""The field trials of upgrades under load and random faults."""

import pathlib
import random
import time

from field_client import Exchange, run_concurrently
from field_direct_trials import require_maydays
from field_finding_trials import fetch_pictures, require_reports
from field_incident_trials import pair_phones, read_open_texts, require_open_maydays
from field_random_trials import inject_faults, repeat_until_answered, send_messages
from field_swarm import START_TIMEOUT_S, wait_until
from field_trial import Trial
from field_trials import require_success
from images import PERSON_IMAGE_PATH
from recording import start_thread

PHASE_S = 10
CROSSING_LIMIT_S = 15  # for a mayday right after the faults have ended


def replace_programs(trial: Trial, nodes: list[str], executable: pathlib.Path) -> None:
    """Stops or kills one node after the other, and starts it with executable."""
    for node in nodes:
        trial.generator.choice([trial.swarm.stop_node, trial.swarm.kill_node])(node)
        trial.swarm.executables[node] = executable
        trial.swarm.start_node(node)


def apply_phase(trial: Trial, index: int, nodes: list[str], executable: pathlib.Path, version: int | None = None) -> list[Exchange]:
    """Gives nodes executable and the mission version, and then injects faults, all under messages and jobs. Returns those jobs."""
    swarm, client, jobs, end_s = trial.swarm, trial.client, [], time.monotonic() + PHASE_S

    def submit_jobs(person: str) -> None:
        while time.monotonic() < end_s:
            key = f"job-{next(client.key_numbers)}"
            jobs.append(repeat_until_answered(trial, key, lambda: client.post_job(person, PERSON_IMAGE_PATH, key, report=True, allow_late=True)))
            time.sleep(0.4)

    threads = [start_thread(submit_jobs, person) for person in swarm.handhelds[:-1]]
    for sender in swarm.handhelds[:-1]:
        addressees = [addressee for addressee in [*swarm.handhelds, "team", "all"] if addressee != sender]
        threads.append(start_thread(send_messages, trial, sender, addressees, random.Random(trial.generator.random()), end_s, index))
    replace_programs(trial, nodes, executable)
    if version:
        trial.wait_for_coverage("h0")
        completed = swarm.run_command("versions", "set", str(version), "--allow-unsupported", "--allow-silent", handheld="h0")
        trial.require("version-set", completed.returncode == 0, "version %d: %s", version, completed.stderr)
    inject_faults(trial, end_s)
    for thread in threads:
        thread.join()
    return jobs


def require_finished_jobs(trial: Trial, jobs: list[Exchange]) -> None:
    require_success(trial, "P1-upgrade", run_concurrently(trial.client.wait_for_job, jobs, 16))
    post = trial.swarm.handhelds[-1]
    fetch_pictures(trial, post, [report for report in require_reports(trial, post, jobs) if "thumbnail_attachment" in report])  # a crash may cost the preview


def require_outdated_nodes(trial: Trial, expected: set[str]) -> None:
    def list_outdated() -> set[str]:
        return {node for node in trial.swarm.processes if "outdated" in trial.client.get_health(node).get("faults", {})}

    trial.require("outdated-fault", wait_until(lambda: list_outdated() == expected, START_TIMEOUT_S), "%s are outdated, expected %s", list_outdated(), expected)


def run_later_release(trial: Trial) -> None:
    """Upgrades to --later-executable, with a raise before all have it, a raise that is taken back, and a downgrade. Maydays must cross after each phase."""
    (swarm, client), later, jobs, maydays = trial.start_swarm(5, 4, has_command_post=True), trial.other_executables["later"], [], []
    phones, drones = pair_phones(trial, ["h0", "h1"], 1), trial.generator.sample(swarm.drones, len(swarm.drones))
    phases = [(drones[:2] + ["h0"], later, None), (drones[2:3] + ["h2"], later, 2), ([], later, 1), (drones[3:4], later, 2), (drones[:1] + ["h2"], trial.executable, None)]
    version = 1
    for index, (nodes, executable, new_version) in enumerate(phases):
        jobs += apply_phase(trial, index, nodes, executable, new_version)
        version = new_version or version
        require_outdated_nodes(trial, {node for node in swarm.processes if version > 1 and swarm.executables.get(node) != later})
        maydays += [client.send_message(phone, "all", is_mayday=True) for phone in phones]
        require_maydays(trial, "h2", maydays[-2:], CROSSING_LIMIT_S)
        is_shown = wait_until(lambda: maydays[-1].body["id"] in read_open_texts(trial, "h3"), CROSSING_LIMIT_S)
        trial.require("mayday-time", is_shown, "the outdated post lacks %s", maydays[-1].key)
    run_concurrently(lambda handheld: require_open_maydays(trial, handheld, maydays), swarm.handhelds)
    jobs += apply_phase(trial, len(phases), [node for node in swarm.processes if swarm.executables.get(node) != later], later)
    require_outdated_nodes(trial, set())
    require_finished_jobs(trial, jobs)


def run_earlier_release(trial: Trial) -> None:
    """Upgrades from --earlier-executable, in a random order and with open work on every disk. The two releases may have no link."""
    earlier = trial.other_executables["earlier"]
    swarm, client = trial.start_swarm(5, 4, has_command_post=True, executable=earlier)
    maydays = [client.send_message(phone, "all", is_mayday=True) for phone in pair_phones(trial, ["h0", "h1"], 2)]
    nodes, jobs = trial.generator.sample(list(swarm.processes), len(swarm.processes)), []
    for index, group in enumerate([[], nodes[:3], nodes[3:6], nodes[6:]]):
        jobs += apply_phase(trial, index, group, trial.executable)
    require_finished_jobs(trial, jobs)
    run_concurrently(lambda handheld: require_open_maydays(trial, handheld, maydays), swarm.handhelds)
