"""The field trials. Each offers load and faults, and adds the expectations that the rules of field_rules.py cannot know."""

import collections.abc
import contextlib
import functools
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import time

from field_autopilot import MockAutopilot
from field_client import Exchange, FieldClient, run_concurrently
from field_swarm import wait_until
from field_trial import DISCOVERY_S, Trial
from images import PERSON_IMAGE_PATH, generate_float_image
from recording import start_thread

MAYDAY_LIMIT_S = 3
REPAIR_S = 15  # 5 s, and the airtime of the backlogs
QUIET_PERIOD_S = 20
SAMPLE_DIRECTORY = PERSON_IMAGE_PATH.parent


def require_success(trial: Trial, rule: str, exchanges: list[Exchange]) -> None:
    for exchange in exchanges:
        trial.require(rule, exchange.body.get("state") == "succeeded", "%s of %s: %s", exchange.key, exchange.request, exchange.body.get("explanation", exchange.body))


def require_message_state(trial: Trial, rule: str, exchange: Exchange, *states: str) -> None:
    trial.require(rule, exchange.body.get("state") in states, "%s is not %s: %s", exchange.key, states[0], exchange.body.get("explanation", exchange.body))


def offer_jobs(trial: Trial, duration_s: float, rate_per_s: float, submit_job: collections.abc.Callable[[random.Random], object]) -> None:
    """Calls submit_job with a generator at Poisson times, each call in its own thread."""
    threads, end_s = [], time.monotonic() + duration_s
    while time.monotonic() < end_s:
        time.sleep(trial.generator.expovariate(rate_per_s))
        threads.append(start_thread(submit_job, random.Random(trial.generator.random())))
    for thread in threads:
        thread.join()


@contextlib.contextmanager
def stall_disk(process: subprocess.Popen) -> collections.abc.Iterator[None]:
    """Delays each write and sync of the process's log by 5 s."""
    calls = "pwrite64,fdatasync"
    with subprocess.Popen(["strace", "-f", "-qq", "-o/dev/null", f"-etrace={calls}", f"-einject={calls}:delay_enter=5s", f"-p{process.pid}"]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


@contextlib.contextmanager
def pin_new_processes(core: int) -> collections.abc.Iterator[None]:
    """Makes the processes that start within the context share the given core."""
    all_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {core})
    try:
        yield
    finally:
        os.sched_setaffinity(0, all_cores)


def send_mayday(trial: Trial, handheld: str) -> Exchange:
    mayday = trial.client.send_message(handheld, "all", query=f"until=stored&wait={MAYDAY_LIMIT_S}s", is_mayday=True)
    require_message_state(trial, "mayday-stored", mayday, "stored", "delivered")
    return mayday


def send_team_backlog(trial: Trial, message_count: int) -> None:
    """Sends team messages of 48 KB from h0, faster than its link carries them. None may be refused."""
    is_sent = all(trial.client.send_message("h0", "team", 48_000).status == 202 for _ in range(message_count))
    trial.require("backlog-accepted", is_sent, "h0 refused a team message")


def wait_for_quiet_inboxes(trial: Trial, handhelds: list[str]) -> None:
    """Stands in for the receipts that a destroyed sender cannot report."""
    previous_cursors = None
    while previous_cursors != (cursors := [trial.client.get_status(handheld)["inbox_cursor"] for handheld in handhelds]):
        previous_cursors = cursors
        time.sleep(QUIET_PERIOD_S)


def run_burst(trial: Trial) -> None:
    """1,000 simultaneous jobs at one handheld, 200 clients in a loop, and six 15 MB images without coverage."""
    (swarm, client), image, large_image = trial.start_swarm(4, 1), trial.write_image(), trial.write_image(3000, 2500)
    run_concurrently(lambda _: client.run_job("h0", image), range(1000))
    end_s = time.monotonic() + 10

    def submit_in_loop(_: int) -> None:
        while time.monotonic() < end_s:
            time.sleep(client.run_job("h0", image).body.get("retry_after_ms", 500) / 1000)

    run_concurrently(submit_in_loop, range(200))
    time.sleep(3)
    require_success(trial, "overload-ends", [client.run_job("h0", image)])
    swarm.set_links("")
    run_concurrently(lambda _: client.run_job("h0", large_image), range(6))


def run_starvation(trial: Trial) -> None:
    """Jobs and messages while all nodes share one core with two busy loops."""
    with pin_new_processes(trial.core):
        (swarm, client), image = trial.start_swarm(4, 3), trial.write_image()
        busy_loops = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(2)]

    def send_messages() -> None:
        for _ in range(150):
            client.send_message("h0", "team", 1000)
            time.sleep(0.1)

    sender = start_thread(send_messages)
    offer_jobs(trial, 20, 12, lambda generator: client.run_job(generator.choice(swarm.handhelds), image))
    run_concurrently(lambda _: client.run_job("h1", image), range(200))
    sender.join()
    for process in busy_loops:
        process.kill()
        process.wait()
    time.sleep(5)
    require_success(trial, "overload-ends", [client.run_job("h0", image)])


def run_mix(trial: Trial) -> None:
    """More urgent, large and late jobs than three drones on one core can scan."""
    swarm, client = trial.start_swarm(3, 6, absent=("d0", "d1", "d2"))
    with pin_new_processes(trial.core):
        for drone in swarm.drones:
            swarm.start_node(drone)
    time.sleep(DISCOVERY_S)
    images = [trial.write_image(), PERSON_IMAGE_PATH, trial.write_image(1280, 1024)]

    def submit_job(generator: random.Random) -> None:
        image = generator.choices(images, [40, 45, 15])[0]
        client.run_job(generator.choice(swarm.handhelds), image, urgent=generator.random() < 0.5, allow_late=generator.random() < 0.03)

    offer_jobs(trial, 20, 70, submit_job)
    trial.require("overload-reached", any(exchange.body.get("reason") == "overloaded" for exchange in client.exchanges), "no job was refused as overloaded")


def run_bad_images(trial: Trial) -> None:
    """Costly, damaged and oversized inputs from one handheld, and a standard job each 0.5 s from another."""
    (_, client), image = trial.start_swarm(4, 2), trial.write_image()
    tiff, jpeg = image.read_bytes(), PERSON_IMAGE_PATH.read_bytes()
    inputs = [
        SAMPLE_DIRECTORY / "progressive-3000-scans.jpg", trial.write_file("float.tif", generate_float_image(4000, 3000)),
        trial.write_file("oversized.tif", generate_float_image(16000, 8000)), trial.write_file("random.bin", trial.generator.randbytes(300_000)),
        trial.write_file("truncated.tif", tiff[:len(tiff) // 2]), trial.write_file("truncated.jpg", jpeg[:len(jpeg) // 2]), *trial.further_images,
    ]
    for path in inputs:
        jobs = [start_thread(functools.partial(client.run_job, "h0", path, kind=kind, allow_late=True, name=path.name)) for kind in ["person"] * 5 + ["hotspot"] * 3]
        while any(job.is_alive() for job in jobs):
            require_success(trial, "bad-job-isolated", [client.run_job("h1", image)])
            time.sleep(0.5)
        client.run_job("h0", path)


def run_crashes(trial: Trial) -> None:
    """Kills the holder or the standby of each job during its upload or scan, under a load of messages."""
    swarm, client = trial.start_swarm(4, 3)
    images = [
        trial.write_image(), trial.write_image(1280, 1024), PERSON_IMAGE_PATH, SAMPLE_DIRECTORY / "person-in-second-frame.seq",
        trial.write_file("split.tif", generate_float_image(2000, 1500)), *trial.further_images,  # a short upload and a long scan
    ]
    durations_s = {image: client.run_job("h0", image, deadline="60s").get_duration_s() for image in images}
    for index in range(60):
        image, parameters = images[index % len(images)], trial.generator.choice([{}, {"deadline": "60s"}, {"allow_late": True}])
        for _ in range(5):
            client.send_message("h1", "team", 2000)
        job = client.post_job("h0", image, **parameters)
        time.sleep(max(0, job.sent_s + trial.generator.uniform(0.1, 0.9) * durations_s[image] - time.monotonic()))
        placement = client.get_job(job).body.get("placement", {})
        drone = placement.get(trial.generator.choice(["holder", "standby"])) or trial.generator.choice(swarm.drones)
        swarm.kill_node(drone)
        require_success(trial, "P1-takeover", [client.wait_for_job(job)])
        if trial.generator.random() < 0.3:
            shutil.rmtree(swarm.get_data_directory(drone))
        swarm.start_node(drone)
        time.sleep(1)


def run_handheld_crashes(trial: Trial) -> None:
    """Kills a handheld during bursts of jobs and messages, every other time with a stalled disk, and repeats each request."""
    (swarm, client), image = trial.start_swarm(3, 2), trial.write_image()
    for round_index in range(6):
        keys = [f"{round_index}-{index}" for index in range(60)]
        parameters = {key: trial.generator.choice([{}, {}, {"allow_late": True}, {"deadline": "60s"}]) for key in keys}
        trial.faults.interrupted_keys.update(keys)
        trial.faults.stalled_keys.update(keys if round_index % 2 else ())

        def run_job(key: str) -> Exchange:
            return client.run_job("h0", image, key, kind="hotspot", **parameters[key])

        threads = [start_thread(run_job, key) for key in keys]
        for _ in range(20):
            client.send_message("h0", "h1")
        with stall_disk(swarm.processes["h0"]) if round_index % 2 else contextlib.nullcontext():
            time.sleep(trial.generator.uniform(0, 3))
            swarm.kill_node("h0")
        for thread in threads:
            thread.join()
        swarm.start_node("h0")
        run_concurrently(run_job, keys)


def run_keys(trial: Trial) -> None:
    """Repeats a job and a message with their idempotency keys after 1,500 later ones and two restarts."""
    (swarm, client), small_image = trial.start_swarm(3, 2), trial.write_image(200, 160)
    for _ in range(3):
        require_success(trial, "first-outcome", [client.run_job("h0", PERSON_IMAGE_PATH, "first-job", report=True, deadline="30s")])
        client.send_message("h0", "h1", key="first-message")
        run_concurrently(lambda _: client.run_job("h0", small_image, kind="hotspot"), range(750), 50)
        for _ in range(750):
            client.send_message("h0", "h1")
        swarm.kill_node("h0")
        swarm.start_node("h0")
        trial.wait_for_coverage("h0")
    report_count = sum("survivor" in delivery.get("content_type", "") for delivery in client.read_inbox("h1"))
    trial.require("api-survivor-report", report_count == 1, "h1 has %d survivor reports, expected 1", report_count)


def wait_for_acceptance(client: FieldClient, job: Exchange) -> Exchange:
    while job.body["state"] == "pending":
        job = client.get_job(job)
    return job


def run_restarts(trial: Trial) -> None:
    """Restarts a handheld with its disk: with its job's holder, after its job's deadline, and at the first of many refusals."""
    (swarm, client), image = trial.start_swarm(3, 1), trial.write_image(1000, 800)
    for deadline, downtime_s in (("600s", 0), ("3s", 4)) * 3:
        job = wait_for_acceptance(client, client.post_job("h0", image, deadline=deadline))
        trial.faults.interrupted_keys.add(job.key)
        nodes = ["h0"] if downtime_s else ["h0", job.body["placement"]["holder"]]
        run_concurrently(swarm.kill_node, nodes)
        time.sleep(downtime_s)
        run_concurrently(swarm.start_node, nodes)
        require_success(trial, "P1-restart", [client.wait_for_job(job)])
        time.sleep(1)
    run_concurrently(swarm.kill_node, swarm.drones)
    time.sleep(3)
    jobs = run_concurrently(lambda _: client.post_job("h0", PERSON_IMAGE_PATH), range(60))
    jobs = [job for job in jobs if "state" in job.body]
    trial.faults.interrupted_keys.update(job.key for job in jobs)
    threads = [start_thread(client.wait_for_job, job) for job in jobs]
    client.wait_for_job(jobs[len(jobs) // 2])
    swarm.kill_node("h0")
    for thread in threads:
        thread.join()
    run_concurrently(swarm.start_node, ["h0", *swarm.drones])
    run_concurrently(lambda job: client.wait_for_job(client.get_job(job)), jobs)


def run_stopped_scan(trial: Trial) -> None:
    """Stops the scan process of each job's holder."""
    (swarm, client), image = trial.start_swarm(4, 1), trial.write_file("long.tif", generate_float_image(2000, 1500))
    for _ in range(6):
        job = wait_for_acceptance(client, client.post_job("h0", image, deadline="20s"))
        holder = job.body["placement"]["holder"]
        for path in pathlib.Path(f"/proc/{swarm.processes[holder].pid}/task").glob("*/children"):
            for process_id in path.read_text().split():
                os.kill(int(process_id), signal.SIGSTOP)
        require_success(trial, "P1-takeover", [client.wait_for_job(job)])
        health = client.get_health(holder)
        trial.require("stopped-scan-reported", "executor" in health.get("faults", {}), "/healthz of %s said %s", holder, health)


def run_rollback(trial: Trial) -> None:
    """Rolls a handheld's disk back to when its jobs were open and its inbox was shorter, once with drones that lost theirs."""
    (swarm, client), image = trial.start_swarm(3, 2), trial.write_image(1000, 800)
    trial.faults.rolled_back.add("h0")
    for should_wipe_drones in (False, True):
        client.send_message("h1", "h0", query="wait=20s")
        jobs = [client.post_job("h0", image, deadline="5s"), client.post_job("h0", image, allow_late=True), client.post_job("h0", image, deadline="60s")]
        disk = swarm.copy_disk("h0")
        run_concurrently(client.wait_for_job, jobs)
        for _ in range(5):
            client.send_message("h1", "h0", query="wait=20s")
        seen = client.read_inbox("h0")
        swarm.kill_node("h0")
        swarm.restore_disk("h0", disk)
        if should_wipe_drones:
            trial.faults.untraceable_keys.update(job.key for job in jobs)
            for drone in swarm.drones:
                swarm.kill_node(drone)
                shutil.rmtree(swarm.get_data_directory(drone))
            for drone in swarm.drones:
                swarm.start_node(drone)
        time.sleep(6)
        swarm.start_node("h0")
        run_concurrently(lambda job: client.wait_for_job(client.get_job(job)), jobs)
        new_ids = [client.send_message("h1", "h0", query="wait=20s").body["id"] for _ in range(7)]
        read_ids = [delivery["id"] for delivery in client.read_inbox("h0", seen[-1]["cursor"])]
        trial.require("api-cursor", read_ids == new_ids, "a reader at the lost cursor got %s, expected %s", read_ids, new_ids)


def run_backlog(trial: Trial) -> None:
    """Maydays and direct messages behind 3,400 team messages of 5 KB, 300 of 48 KB and 4,000 for an absent team mate."""
    swarm, client = trial.start_swarm(4, 5, absent=("h2",))
    for sender, addressee, count, size_bytes in (("h0", "team", 3400, 5000), ("h1", "team", 300, 48_000), ("h3", "h2", 4000, 100)):
        for _ in range(count):
            last = client.send_message(sender, addressee, size_bytes)
        require_message_state(trial, "backlog-accepted", last, "queued", "stored")
        for handheld in (sender, "h4"):
            mayday = client.send_message(handheld, "all", is_mayday=True)
            airtime_s = count * size_bytes * 8 // 10_000_000 if handheld == sender else 0  # at half the rate of a link
            require_message_state(trial, "mayday-stored", client.wait_for_message(mayday, "stored", MAYDAY_LIMIT_S + airtime_s), "stored")
        require_message_state(trial, "absent-recipient-isolated", client.send_message(sender, "h4", query="wait=5s"), "delivered")
    swarm.kill_node("d0")
    swarm.start_node("h2")


def run_full_outbox(trial: Trial) -> None:
    """A mayday behind a full outbox for an absent team mate, whose sender is then destroyed."""
    swarm, client = trial.start_swarm(3, 4, absent=("h2",))
    while client.send_message("h0", "h2", 48_000).status == 202:
        pass
    for _ in range(306):  # the team's share of the outbox; further messages wait on the sender's disk and are never refused
        require_message_state(trial, "backlog-accepted", client.send_message("h0", "team", 48_000), "queued", "stored")
    require_message_state(trial, "absent-recipient-isolated", client.send_message("h0", "h3", query="wait=30s"), "delivered")
    mayday = client.send_message("h0", "all", is_mayday=True)
    require_message_state(trial, "mayday-stored", client.wait_for_message(mayday, "stored", 60), "stored")
    swarm.kill_node("h0")
    swarm.start_node("h2")
    wait_for_quiet_inboxes(trial, ["h2"])


def run_overfull_outbox(trial: Trial) -> None:
    """A mayday behind more team messages than the drones keep for an absent team mate. Its sender is destroyed before another handheld returns."""
    swarm, client = trial.start_swarm(3, 4, absent=("h2", "h3"))
    send_team_backlog(trial, 900)
    mayday = client.send_message("h0", "all", is_mayday=True)

    def require_mayday(handheld: str) -> None:
        has_arrived = wait_until(lambda: any(delivery["id"] == mayday.body.get("id") for delivery in client.follow_inbox(handheld)), 60)
        trial.require("absent-recipient-isolated", has_arrived, "the mayday has not reached %s after 60 s", handheld)

    require_mayday("h1")
    time.sleep(MAYDAY_LIMIT_S)
    swarm.kill_node("h0")
    trial.faults.destroyed.add("h0")
    swarm.wipe_drone(trial.generator.choice(swarm.drones))
    run_concurrently(swarm.start_node, ["h2", "h3"])
    require_mayday("h3")
    wait_for_quiet_inboxes(trial, ["h2"])


def run_lost_custodians(trial: Trial) -> None:
    """Wipes one drone after the other while backlogs for two absent handhelds enter custody, and destroys each sender midway."""
    (swarm, client), generator = trial.start_swarm(4, 8, absent=("h0", "h1")), trial.generator
    trial.faults.destroyed.update(swarm.handhelds[2:])
    for sender in swarm.handhelds[2:]:
        drone = generator.choice(swarm.drones)
        if generator.random() < 0.3:
            swarm.processes[drone].send_signal(signal.SIGSTOP)
        sizes = generator.choices([100, 3000, 48_000], [6, 3, 1], k=400)
        messages = [client.send_message(sender, generator.choice(["h0", "h1", "team:team0"]), size_bytes) for size_bytes in sizes[:300]]
        is_early_crash = generator.random() < 0.5
        if is_early_crash:
            swarm.kill_node(drone)
        messages += [client.send_message(sender, "team:team0", size_bytes) for size_bytes in sizes[300:]]
        require_message_state(trial, "backlog-stored", client.wait_for_message(generator.choice(messages[300:]), "stored", 30), "stored")
        swarm.kill_node(sender)
        if not is_early_crash:
            swarm.kill_node(drone)
        shutil.rmtree(swarm.get_data_directory(drone))
        swarm.start_node(drone)
        time.sleep(REPAIR_S)
    for recipient in ("h0", "h1"):
        swarm.start_node(recipient)
    wait_for_quiet_inboxes(trial, ["h0", "h1"])


def run_unread_inbox(trial: Trial) -> None:
    """A mayday, and then 1,400 messages of 48 KB from five senders to a handheld that nobody reads."""
    swarm, client = trial.start_swarm(4, 6)
    send_mayday(trial, "h1")

    def send_messages(handheld: str) -> None:
        start_s = time.monotonic()
        for index in range(280):
            time.sleep(max(0, start_s + 0.2 * index - time.monotonic()))  # 9.6 Mbit/s in all
            last = client.send_message(handheld, "h0", 48_000)
        require_message_state(trial, "goodput", client.wait_for_message(last, "delivered", 5), "delivered")

    run_concurrently(send_messages, swarm.handhelds[1:])


def run_no_positions(trial: Trial) -> None:
    """A job, a message and a mayday on a line of five drones without positions."""
    _, client = trial.start_swarm(5, 2, links="h0-d0 d0-d1 d1-d2 d2-d3 d3-d4 d4-h1")
    require_message_state(trial, "delivery-without-position", client.send_message("h0", "h1", query="wait=10s"), "delivered")
    require_message_state(trial, "delivery-without-position", client.wait_for_message(send_mayday(trial, "h1"), "delivered", 10), "delivered")
    require_success(trial, "delivery-without-position", [client.run_job("h1", trial.write_image())])


def run_partition(trial: Trial) -> None:
    """Two parts that never have a path, and a drone that crosses between them three times."""
    gap_m, range_m, speed_mps, parts = 4000, 1500, 100, "h0-d0 d0-d1 d3-d4 d4-h1"
    positions_m = {"d0": -300, "d1": 0, "d2": 0, "d3": gap_m, "d4": gap_m + 300}
    swarm, client = trial.start_swarm(5, 2, absent=tuple(positions_m), links=parts + " d1-d2")
    autopilots = {drone: MockAutopilot(drone) for drone in positions_m}
    for drone, autopilot in autopilots.items():
        swarm.start_node(drone, **autopilot.get_settings())

    def fly_shuttle(duration_s: float, east_speed_mps: float) -> None:
        start_s, start_m = time.monotonic(), positions_m["d2"]
        while (elapsed_s := time.monotonic() - start_s) < duration_s:
            positions_m["d2"] = start_m + east_speed_mps * elapsed_s
            swarm.set_links(" ".join([parts, *(f"d2-{drone}" for drone in ("d1", "d3") if abs(positions_m[drone] - positions_m["d2"]) < range_m)]))
            for drone, autopilot in autopilots.items():
                autopilot.send_telemetry(positions_m[drone], east_speed_mps if drone == "d2" else 0)
            time.sleep(0.2)

    fly_shuttle(4, 0)
    messages = {sender: [client.send_message(sender, recipient, query="until=stored&wait=10s") for _ in range(20)] for sender, recipient in (("h0", "h1"), ("h1", "h0"))}
    for direction, recipient, receipt_holder in ((1, "h1", None), (-1, "h0", "h0"), (1, "h1", "h1")):
        fly_shuttle(gap_m / speed_mps, direction * speed_mps)
        trial.require("delivery-by-shuttle", len(client.read_inbox(recipient)) == 20, "%s lacks messages after the shuttle's arrival", recipient)
        for message in messages.get(receipt_holder, ()):
            require_message_state(trial, "receipt-by-shuttle", client.wait_for_message(message, "delivered", 0), "delivered")
    swarm.set_links(None)


def run_revocation(trial: Trial) -> None:
    """Revokes the only team mate of a handheld."""
    swarm, client = trial.start_swarm(3, 5)
    trial.faults.revoked.add("h4")
    swarm.run_command("revoke", "h4").check_returncode()
    shutil.copytree(trial.directory / "mission/bulletins", trial.directory / "export/h0/bulletins", dirs_exist_ok=True)
    trial.require("revocation", wait_until(lambda: client.get_status("h4")["revoked"], 20), "h4 does not say that it is revoked")
    time.sleep(2)
    for handheld, arguments in (("h4", ["--mayday", "help"]), ("h3", ["h4", "text"]), ("h3", ["team", "text"])):
        completed = swarm.run_command("send", *arguments, handheld=handheld)
        trial.require("revocation", completed.returncode == 3, "send %s of %s exits with %d: %s", arguments, handheld, completed.returncode, completed.stdout + completed.stderr)
    require_message_state(trial, "revocation", client.send_message("h0", "all", query="wait=10s"), "delivered")
    trial.require("revocation", not client.read_inbox("h4"), "h4 received an all-hands message after its revocation")


def run_stalled_disk(trial: Trial) -> None:
    """Stalls the disk of one drone after the other."""
    (swarm, client), image = trial.start_swarm(4, 2), trial.write_image()
    for drone in swarm.drones[:3]:
        with stall_disk(swarm.processes[drone]):
            jobs, statuses = [], set()
            for index in range(15):
                jobs.append(client.run_job(swarm.handhelds[index % 2], image))
                statuses.add(client.get_health(drone).get("status"))
                time.sleep(0.2)
        require_success(trial, "stalled-disk-avoided", jobs)
        was_used = any(drone in job.body.get("placement", {}).values() for job in jobs)
        trial.require("stalled-disk-reported", "faulty" in statuses or not was_used, "/healthz of %s said %s", drone, statuses)
        time.sleep(6)
