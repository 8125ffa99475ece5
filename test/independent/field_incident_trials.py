"""The field trials of the incidents that each handheld derives from the maydays."""

import functools
import json
import pathlib
import random
import time

from field_client import MAYDAY_TYPE, Exchange, replace_text_with_digest, run_concurrently
from field_handheld_trials import ARCHIVE_DELAY_S, DAMAGE_FUNCTIONS, PAGE_BYTES, list_store_files
from field_loss_trials import link_all
from field_random_trials import inject_faults, repeat_until_answered, send_messages
from field_swarm import wait_until
from field_trial import Trial
from recording import start_thread

BURST_S = 20
REPAIR_LIMIT_S = 75  # two rounds of the mission log's repair


def read_open_texts(trial: Trial, handheld: str) -> dict[str, str]:
    """Returns the text of the open incident of each phone's mayday, by the mayday's ID. The owners' chat has maydays of its own."""
    incidents = trial.client.call(Exchange("other", handheld, "incidents?kind=mayday&status=open&limit=200")).body.get("incidents") or ()
    return {message_id: incident.get("text", "") for incident in incidents if "@" in incident["address"] for message_id in incident["message_ids"]}


def require_open_maydays(trial: Trial, handheld: str, maydays: list[Exchange]) -> None:
    """Requires that handheld comes to show exactly maydays as open, each with its text."""
    def list_wrong_ids() -> set[str]:
        texts = read_open_texts(trial, handheld)
        return {mayday.body["id"] for mayday in maydays if mayday.key not in texts.pop(mayday.body["id"], "")} | texts.keys()

    trial.require("incidents-converge", wait_until(lambda: not list_wrong_ids(), REPAIR_LIMIT_S), "%s shows the maydays %s wrongly", handheld, list_wrong_ids())


def cancel_mayday(trial: Trial, person: str) -> Exchange:
    key, content = f"cancel-{person}", {"content_type": MAYDAY_TYPE, "data": {"cancel": True}}
    request = {"to": "all", "is_mayday": True, **replace_text_with_digest(content)}
    return repeat_until_answered(trial, key, lambda: trial.client.call(Exchange("message", person, "messages", key, request), json.dumps({"to": ["all"], **content}).encode()))


def pair_phones(trial: Trial, handhelds: list[str], phone_count: int) -> list[str]:
    return [trial.client.pair_phone(handheld, f"Phone{index}") for handheld in handhelds for index in range(phone_count)]


def run_mayday_burst(trial: Trial) -> None:
    """Sixty persons send a mayday and a third of them cancel it, among chat and random faults. Every handheld must show exactly the others as open."""
    swarm, client = trial.start_swarm(5, 7, has_command_post=True)
    persons, end_s = pair_phones(trial, swarm.handhelds[:-1], 10), time.monotonic() + BURST_S
    delays_s = {person: trial.generator.uniform(0, BURST_S / 2) for person in persons}
    threads = [start_thread(send_messages, trial, sender, ["team", "all"], random.Random(trial.generator.random()), end_s) for sender in swarm.handhelds[:2]]
    threads.append(start_thread(inject_faults, trial, end_s))

    def send_mayday(person: str) -> Exchange:
        time.sleep(delays_s[person])
        mayday = repeat_until_answered(trial, f"mayday-{person}", lambda: client.send_message(person, "all", key=f"mayday-{person}", is_mayday=True))
        if person in persons[::3]:
            time.sleep(delays_s[person] / 2)
            cancel_mayday(trial, person)
        return mayday

    maydays = [mayday for mayday in run_concurrently(send_mayday, persons) if mayday.node not in persons[::3]]
    for thread in threads:
        thread.join()
    run_concurrently(lambda handheld: require_open_maydays(trial, handheld, maydays), swarm.handhelds)


def zero_random_pages(generator: random.Random, fraction: float, path: pathlib.Path) -> None:
    content = path.read_bytes()
    pages = [content[offset:offset + PAGE_BYTES] for offset in range(0, len(content), PAGE_BYTES)]
    path.write_bytes(b"".join(bytes(len(page)) if generator.random() < fraction else page for page in pages))


def run_damaged_incidents(trial: Trial) -> None:
    """Damages the archived records of handhelds that are cut off, and restarts each twice. No open mayday may be hidden, and the peers must restore every text."""
    damages = [DAMAGE_FUNCTIONS["truncate"], DAMAGE_FUNCTIONS["delete"], *(functools.partial(zero_random_pages, trial.generator, fraction) for fraction in (0.3, 1, 0.6))]
    swarm, client = trial.start_swarm(3, len(damages) + 1, has_command_post=True)
    persons, victims = pair_phones(trial, ["h0"], 12), swarm.handhelds[1:]
    sent = [client.send_message(person, "all", query="wait=60s", is_mayday=True) for person in persons]
    sent += [cancel_mayday(trial, person) for person in persons[::3]]
    maydays = [mayday for mayday in sent if mayday.node not in persons[::3]]
    run_concurrently(lambda handheld: require_open_maydays(trial, handheld, maydays), victims)
    trial.faults.damaged_ids.update(message.body["id"] for message in sent)
    trial.faults.damaged.update(victims)
    time.sleep(ARCHIVE_DELAY_S)
    swarm.set_links(link_all([*swarm.drones, "h0"]))
    for handheld, damage in zip(victims, damages):
        swarm.stop_node(handheld)
        paths = list_store_files(trial, handheld, (".data",))
        trial.require("setup", paths, "%s has no archived record", handheld)
        for path in paths:
            damage(path)
        for start_index in range(2):
            swarm.start_node(handheld)
            hidden_ids = {mayday.body["id"] for mayday in maydays} - read_open_texts(trial, handheld).keys()
            trial.require("mayday-shown", not hidden_ids, "%s hides the maydays %s after start %d", handheld, hidden_ids, start_index)
            if start_index == 0:
                swarm.kill_node(handheld)
    swarm.set_links(None)
    run_concurrently(lambda handheld: require_open_maydays(trial, handheld, maydays), victims)
