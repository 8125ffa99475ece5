"""The field trials of the incidents and tasks that each handheld derives from its mission log."""

import functools
import itertools
import json
import pathlib
import random
import time

from field_client import MAYDAY_TYPE, Exchange, replace_text_with_digest, run_concurrently
from field_handheld_trials import ARCHIVE_DELAY_S, DAMAGE_FUNCTIONS, PAGE_BYTES, list_store_files
from field_loss_trials import link_all
from field_random_trials import inject_faults, repeat_until_answered, send_messages
from field_swarm import ORIGIN, wait_until
from field_trial import Trial
from recording import start_thread

BURST_S = 20
ANSWERS = ("accepted", "on_scene", "done")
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


def call_api(trial: Trial, handheld: str, path: str, content: dict | None = None) -> Exchange:
    """Repeats a request until handheld answers. A path that begins with a slash is one of the console."""
    def send_request() -> Exchange:
        return trial.client.call(Exchange("other", handheld, path), content and json.dumps(content).encode(), trial.swarm.get_token(handheld))

    return repeat_until_answered(trial, path, send_request)


def read_tasks(trial: Trial, handheld: str, path: str) -> dict[str, tuple[str, bool]]:
    return {task["id"]: (task["state"], task.get("released", False)) for task in call_api(trial, handheld, path).body.get("tasks") or ()}


def run_tasks(trial: Trial) -> None:
    """A post assigns and releases sectors, and rescuers answer, under random faults. The post and a rescuer then lose their disks."""
    swarm, _ = trial.start_swarm(5, 4, has_command_post=True)
    *rescuers, post = swarm.handhelds
    end_s, assignees, expected, released_ids = time.monotonic() + BURST_S, {}, {}, set()

    def assign_sectors() -> None:
        for index in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
            west, south = ORIGIN[1] + index / 100, ORIGIN[0]
            added = call_api(trial, post, "/v1/console/sectors", {"name": f"S{index}", "outline": [[west, south], [west + 0.005, south], [west, south + 0.005]]})
            assignee = rescuers[index % len(rescuers)]
            task = call_api(trial, post, "/v1/console/tasks", {"incident": added.body["ids"][0], "assignee": assignee}).body
            assignees[task["id"]] = assignee
            if index % 4 == 3:
                released_ids.add(call_api(trial, post, f"/v1/console/tasks/{task['id']}", {"state": "released"}).body["id"])
            time.sleep(0.4)

    def answer_tasks(rescuer: str, generator: random.Random) -> None:
        while time.monotonic() < end_s:
            open_ids = [task_id for task_id, (_, is_released) in read_tasks(trial, rescuer, "tasks").items() if not is_released]
            if open_ids and (answer := call_api(trial, rescuer, f"tasks/{generator.choice(open_ids)}", {"state": generator.choice(ANSWERS)})).status == 200:
                expected[answer.body["id"]] = answer.body["state"]
            time.sleep(0.2)

    threads = [start_thread(assign_sectors), *(start_thread(answer_tasks, rescuer, random.Random(trial.generator.random())) for rescuer in rescuers)]
    inject_faults(trial, end_s)
    for thread in threads:
        thread.join()
    trial.require("setup", expected and released_ids, "no task was answered or released")

    def require_tasks(handheld: str) -> None:
        due = {task_id: (expected.get(task_id, "assigned"), task_id in released_ids) for task_id, assignee in assignees.items() if handheld in (post, assignee)}

        def list_differences() -> set:
            return set(due.items()) ^ set(read_tasks(trial, handheld, "/v1/console/tasks" if handheld == post else "tasks").items())

        trial.require("tasks-converge", wait_until(lambda: not list_differences(), REPAIR_LIMIT_S), "%s differs in the tasks %s", handheld, list_differences())

    for victim in (None, post, rescuers[0]):
        if victim:
            trial.replace_disk(victim, None)
            swarm.start_node(victim)
        run_concurrently(require_tasks, swarm.handhelds)
