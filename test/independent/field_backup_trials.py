"""The field trials of `swarmnet backup` and `swarmnet restore`."""

import contextlib
import hashlib
import http.client
import json
import pathlib
import random
import subprocess
import time

from field_client import Exchange, run_concurrently
from field_finding_trials import require_reports
from field_loss_trials import destroy_nodes, link_all, start_open_jobs, wait_for_entries
from field_random_trials import send_messages
from field_swarm import START_TIMEOUT_S, get_http_port, wait_until
from field_trial import DELIVERY_TIMEOUT_S, DISCOVERY_S, Trial
from field_trials import require_message_state, require_success
from images import PERSON_IMAGE_PATH
from recording import start_thread
from transcript import is_new_report


def hash_files(directory: pathlib.Path) -> dict[pathlib.Path, bytes]:
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.rglob("*") if path.is_file()}


def request_backup(trial: Trial, node: str, token: str | None) -> int:
    """Returns the HTTP status."""
    return trial.client.call(Exchange("other", node, "/v1/backup"), token=token).status


def run_backup_under_load(trial: Trial) -> None:
    """Saves a handheld while its owner and its phone send and receive, revokes the phone, restores the handheld, and repeats earlier requests."""
    (swarm, client), image = trial.start_swarm(3, 3, has_command_post=True), trial.write_image()
    phone, end_s = client.pair_phone("h0", "Ana"), time.monotonic() + 8
    threads = [
        start_thread(send_messages, trial, sender, addressees, random.Random(trial.generator.random()), end_s)
        for sender, addressees in (("h0", ["h1", "all"]), (phone, ["h1", "team"]), ("h1", ["h0", phone, "all"]))
    ]
    jobs = run_concurrently(lambda _: client.run_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True), range(4))
    time.sleep(3)
    saved_entries = client.read_inbox("h0")
    jobs += [client.post_job("h0", PERSON_IMAGE_PATH, report=True, allow_late=True) for _ in range(8)]
    backup = swarm.make_backup("h0")
    trial.require("backup-private", backup.stat().st_mode & 0o077 == 0, "the backup has the mode %o", backup.stat().st_mode)
    require_success(trial, "setup", run_concurrently(client.wait_for_job, jobs))
    client.run_job("h0", image, allow_late=True)  # the backup lacks it
    for thread in threads:
        thread.join()
    require_reports(trial, "h2", jobs)
    swarm.set_links(link_all([*swarm.drones, "h1", "h2"]))
    trial.replace_disk("h0", backup)
    swarm.set_links(None)
    swarm.start_node("h0")
    status = client.call(Exchange("other", phone, "inbox")).status
    trial.require("restore-unpairs", status == 401, "the token of a phone got %d after the restore", status)
    trial.require("restore-unpairs", client.pair_phone("h0", "Ana", is_same_person=True) == phone, "the phone has not got its callsign back")
    trial.require("restore-complete", client.read_inbox("h0")[:len(saved_entries)] == saved_entries, "the inbox lacks entries from before the backup")
    repeated = run_concurrently(lambda job: client.run_job("h0", PERSON_IMAGE_PATH, job.key, report=True, allow_late=True), jobs)
    require_success(trial, "restore-complete", repeated)
    for sender, recipient in (("h0", "h1"), (phone, "h1"), ("h1", "h0"), ("h1", phone)):
        require_message_state(trial, "restore-complete", client.send_message(sender, recipient, query="wait=60s"), "delivered")


def run_restored_jobs(trial: Trial) -> None:
    """Restores a handheld whose jobs were open in its backup, after every drone has lost their tombstones. It restarts once more meanwhile."""
    swarm, client = trial.start_swarm(3, 1)
    jobs = start_open_jobs(trial)
    backup = swarm.make_backup("h0")
    open_jobs = [job for job in map(client.get_job, jobs) if job.body["state"] == "accepted"]
    trial.require("setup", open_jobs, "every job had its result before the backup")
    trial.faults.untraceable_keys.update(job.key for job in jobs)
    swarm.set_links(None)
    require_success(trial, "setup", run_concurrently(client.wait_for_job, jobs))
    trial.replace_disk("h0", backup)
    destroy_nodes(trial, swarm.drones)
    run_concurrently(swarm.start_node, [*swarm.drones, "h0"])
    time.sleep(5)
    swarm.kill_node("h0")
    swarm.start_node("h0")
    for job in run_concurrently(lambda job: client.wait_for_job(client.get_job(job)), open_jobs):
        trial.require("restore-decides-nothing", job.body["state"] == "unknown", "%s is %s without a tombstone", job.key, job.body["state"])
    require_success(trial, "restore-complete", [client.run_job("h0", PERSON_IMAGE_PATH, allow_late=True)])


def run_backup_access(trial: Trial) -> None:
    """Requests the backups of a handheld and of a drone with each kind of wrong token, and with the owner's."""
    swarm, client = trial.start_swarm(2, 2)
    phone_token = client.phone_tokens[client.pair_phone("h0", "Ana")]
    for node in ("h0", "d0"):
        for token in (None, "", "wrong", phone_token, swarm.get_token("h1"), swarm.get_token("d1"), swarm.get_token(node)[:-1]):
            status = request_backup(trial, node, token)
            trial.require("backup-private", status in (401, 403), "%s answered the token %r with %d", node, token, status)
        trial.require("setup", request_backup(trial, node, swarm.get_token(node)) == 200, "%s refused its owner", node)
        mode = (swarm.get_data_directory(node) / "api.token").stat().st_mode
        trial.require("backup-private", mode & 0o077 == 0, "the token file of %s has the mode %o", node, mode)


def require_refused_restore(trial: Trial, source: pathlib.Path, target: pathlib.Path, cause: str) -> None:
    """Requires an error that contains cause, and an unchanged target."""
    before = target.exists() and hash_files(target)
    completed = trial.swarm.run_command("restore", str(source), str(target))
    is_refused = completed.returncode and cause in completed.stderr and (target.exists() and hash_files(target)) == before
    trial.require("restore-refuses", is_refused, "the restore of %s exited with %d, or changed %s: %s", source.name, completed.returncode, target.name, completed.stderr)


def run_failed_restores(trial: Trial) -> None:
    """Restores 30 MB from damaged files, onto a full disk and over a running node, kills restores, and then restores the intact file."""
    swarm, client = trial.start_swarm(2, 2)
    messages = [client.send_message("h1", "h0", 48_000) for _ in range(600)]
    require_message_state(trial, "setup", client.wait_for_message(messages[-1], "delivered", 60), "delivered")
    backup, entries, target = swarm.make_backup("h0"), client.read_inbox("h0"), swarm.get_data_directory("h0")
    content, small_disk = backup.read_bytes(), trial.directory / "small"
    for offset in (0, 40, len(content) // 2, len(content) - 37, len(content) - 1, *(trial.generator.randrange(len(content)) for _ in range(3))):
        require_refused_restore(trial, trial.write_file("truncated.backup", content[:offset]), trial.directory / "absent", "backup")
        require_refused_restore(trial, trial.write_file("flipped.backup", content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1:]), trial.directory / "absent", "backup")
    small_disk.mkdir()
    for size_mib in (1, 13, 24, 32):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", small_disk], check=True)
        require_refused_restore(trial, backup, small_disk, "full")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=36m", "tmpfs", small_disk], check=True)  # the records and the store's 8 MiB just fit
    record_counts = [json.loads(swarm.run_command("restore", "--json", str(source), str(directory)).stdout)["record_count"]
                     for source, directory in ((backup, small_disk), (small_disk, trial.directory / "verified"))]
    trial.require("restore-complete", record_counts[1] >= record_counts[0], "a disk of 36 MiB has %d of %d records", record_counts[1], record_counts[0])
    completed = swarm.run_command("restore", str(backup), str(target))
    trial.require("restore-refuses", completed.returncode and "not empty" in completed.stderr, "a restore over a running node exited with %d", completed.returncode)
    swarm.set_links("d0-d1 h1-d0")
    trial.replace_disk("h0", None)
    for fraction in (0.1, 0.99):
        with subprocess.Popen([trial.executable, "restore", "-", target], stdin=subprocess.PIPE) as restore:
            restore.stdin.write(content[:int(fraction * len(content))])
            restore.stdin.flush()
            restore.kill()
        completed = swarm.run_command("handhelds", "--config", "h0.yaml")
        trial.require("restore-refuses", completed.returncode and "restore" in completed.stderr, "after a killed restore, the node exited with %d: %s", completed.returncode, completed.stderr)
    swarm.require_command("restore", str(backup), str(target))
    swarm.set_links(None)
    swarm.start_node("h0")
    trial.require("restore-complete", client.read_inbox("h0") == entries, "the restored inbox differs")
    trial.require("restore-complete", wait_until(lambda: client.get_health("h0").get("status") == "ok", START_TIMEOUT_S), "/healthz says %s", client.get_health("h0"))


def run_camera_backup(trial: Trial) -> None:
    """Saves a drone with a camera while it holds messages and reports for an absent post, and its latest images wait for a neighbor. Only its backup survives the swarm."""
    swarm, client = trial.start_swarm(3, 2, absent=("d0", "d2", "h1"), has_command_post=True)
    card, image = trial.directory / "card", PERSON_IMAGE_PATH.read_bytes()
    card.mkdir()
    swarm.start_node("d0", camera=str(card))
    time.sleep(DISCOVERY_S)
    messages = [client.send_message("h0", "h1", 3000, query="until=stored&wait=20s") for _ in range(20)]
    for index in range(30):
        if index == 20:
            swarm.set_links("")
        (card / f"{index}.jpg").write_bytes(image[:2] + b"\xff\xfe\x00\x03" + bytes([index]) + image[2:])  # a comment makes each file distinct
        time.sleep(0.2)
    time.sleep(DISCOVERY_S)
    backup = swarm.make_backup("d0")
    trial.replace_disk("h0", None)
    destroy_nodes(trial, ["d1"])
    swarm.kill_node("d0")
    swarm.replace_disk("d0", backup)
    swarm.set_links(None)
    swarm.start_node("d0", camera=str(card))
    run_concurrently(swarm.start_node, ["d1", "d2", "h0", "h1"])  # the command post's catch-up request waits for every handheld
    wait_for_entries(trial, "h1", messages)

    def list_reported_names() -> list[str]:
        return [entry["data"]["image_name"] for entry in client.read_inbox("h1") if is_new_report(entry)]

    has_all = wait_until(lambda: len(set(list_reported_names())) == 30, DELIVERY_TIMEOUT_S)
    trial.require("restore-complete", has_all, "the post has reports of only %s", sorted(list_reported_names()))
    trial.require("api-survivor-report", len(list_reported_names()) == len(set(list_reported_names())), "an image has two reports: %s", sorted(list_reported_names()))


def run_video_backup(trial: Trial) -> None:
    """Saves a handheld without coverage, while it is partway through the scan of one video and another video is being uploaded."""
    swarm, client = trial.start_swarm(3, 1, absent=("h0",), links="d0-d1 d1-d2 d0-d2")
    swarm.start_node("h0", cores=1)
    clip = trial.directory / "clip.mp4"
    subprocess.run(["ffmpeg", "-loglevel", "error", "-loop", "1", "-framerate", "1", "-i", PERSON_IMAGE_PATH, "-t", "150", "-crf", "8", "-pix_fmt", "yuv420p", clip], check=True)
    video = client.call(Exchange("other", "h0", "videos?name=clip.mp4&report=false"), clip.read_bytes()).body

    def read_video() -> dict:
        return client.call(Exchange("other", "h0", f"videos/{video['id']}")).body

    trial.require("setup", wait_until(lambda: read_video()["progress_s"], 20), "no frame of %s is scanned", video)
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", get_http_port("h0"))) as upload:
        headers = {"Authorization": "Bearer " + swarm.get_token("h0"), "Content-Length": str(2 * clip.stat().st_size)}
        upload.request("POST", "/v1/handhelds/default/videos?name=incomplete.mp4", clip.read_bytes(), headers)
        time.sleep(1)
        backup = swarm.make_backup("h0")
        trial.require("setup", read_video()["state"] == "scanning", "the scan of %s has ended before the backup", video)
        trial.replace_disk("h0", backup)
    swarm.set_links(None)
    swarm.start_node("h0")
    finished = client.call(Exchange("other", "h0", f"videos/{video['id']}?wait=110s")).body
    trial.require("restore-complete", finished.get("state") == "finished" and finished.get("finding") == "people" and not finished.get("gaps"), "the restored video is %s", finished)
    listed_ids = [listed["id"] for listed in client.call(Exchange("other", "h0", "videos")).body["videos"]]
    trial.require("restore-complete", listed_ids == [video["id"]], "the handheld lists the videos %s", listed_ids)
