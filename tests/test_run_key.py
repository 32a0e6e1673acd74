"""Data directories, archives and clients never mix two runs."""

import os
import platform
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, compute_reference, export_step,
                             get_status, run_nudge, wait_until)

RETENTION = ("--keep-last", 1, "--keep-every", 4)
# The numbers of futex, fsync and fdatasync.
WAITING_SYSTEM_CALLS = {"x86_64": {202, 74, 75}, "aarch64": {98, 82, 83}}


class NodeLauncher:
    """Starts `node` processes of any run on the same three addresses, with the same secret."""

    def __init__(self, processes, directory):
        self.processes = processes
        self.directory = directory
        self.addresses = [processes.reserve_address() for _ in range(3)]
        self.secret_file = directory / "secret"
        self.secret_file.write_text("one secret for all runs of this test\n")
        self.connect_arguments = ("--connect", ",".join(self.addresses), "--secret-file", self.secret_file)

    def start_node(self, data_directory, address, *options):
        return self.processes.start_nudge("node", SMALL_WORKLOAD, "--nodes", 3, "--listen", address, "--join",
                                          ",".join(self.addresses), "--data-dir", data_directory, "--secret-file",
                                          self.secret_file, *options)

    def start_nodes(self, name, *options):
        return [self.start_node(self.directory / name / f"n{index:02}", address, *options)
                for index, address in enumerate(self.addresses)]

    def run_nodes(self, name, *options, expected_code=0):
        nodes = self.start_nodes(name, *options)
        for node in nodes:
            node.wait_for_exit(expected_code)
        return nodes

    def start_watch(self, *options):
        """Waits until a node answers, and until `watch` has printed 10 steps."""
        argv = [NUDGE, "status", *self.connect_arguments]
        wait_until(lambda: subprocess.run(argv, capture_output=True).returncode == 0, "a node answers")
        watch = self.processes.start_nudge("watch", *self.connect_arguments, *options)
        watch.wait_for_lines(10)
        return watch


@pytest.fixture
def launcher(processes, tmp_path):
    return NodeLauncher(processes, tmp_path)


def run_workload(directory, step_count, *options, expected_code=0):
    return run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", directory, "--steps", step_count, *options,
                     expected_code=expected_code)


def read_files(directory, *patterns):
    return {path: path.read_bytes() for pattern in patterns for path in directory.rglob(pattern) if path.is_file()}


def kill_nodes(nodes):
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()


@pytest.mark.parametrize(("difference", "key_damage", "expected_error"), [
    ("scale", None, "scale is '4' in the run and '3' on this node"),
    ("scale", "truncated", "segments or commits of a different run"),
    ("scale", "deleted", "segments or commits of an unknown run"),
    ("origin", None, "the origin (--from) is step 0 in the run and step 2"),
])
def test_foreign_directory_without_log_is_refused(launcher, tmp_path, difference, key_damage, expected_error):
    if difference == "origin":
        run_workload(tmp_path / "source", 2)
    other_options = ("--from", tmp_path / "source") if difference == "origin" else ("--scale", 4)
    run_workload(tmp_path / "other", 6, *other_options)
    directory = tmp_path / "other" / "n00"
    os.truncate(directory / "control.log", 0)
    for path in directory.glob("run-*.key") if key_damage else ():
        path.unlink() if key_damage == "deleted" else os.truncate(path, 0)
    patterns = ("*.segment", "commits-*", "control.*", "*.key")
    files = read_files(directory, *patterns)
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    launcher.start_nodes("data", *options)
    launcher.start_watch()

    node = launcher.start_node(directory, launcher.processes.reserve_address(), *options)
    node.wait_for_exit(1)
    assert expected_error in node.read_stderr()
    assert read_files(directory, *patterns) == files


def test_offline_reader_refuses_foreign_directory_without_log(tmp_path):
    run_workload(tmp_path / "other", 4, "--scale", 4)
    run_workload(tmp_path / "data", 4)
    (tmp_path / "other" / "n00" / "control.log").unlink()
    result = run_nudge("watch", "--data-dir", tmp_path / "data", tmp_path / "other" / "n00", expected_code=1)
    assert "other/n00 holds segments or commits of another run" in result.stderr


def test_own_directory_without_log_brings_its_copies_back(tmp_path):
    directory = tmp_path / "data"
    run_workload(directory, 6)
    expected_bytes = export_step(3, tmp_path / "before.raw", "--data-dir", directory)
    for path in directory.glob("n0[12]/*.segment"):
        path.unlink()
    for path in [directory / "n00" / "control.log", *directory.glob("n00/run-*.key")]:
        os.truncate(path, 0)
    run_workload(directory, 8)
    assert export_step(3, tmp_path / "after.raw", "--data-dir", directory / "n01") == expected_bytes


def test_archive_without_steps_refuses_run_of_another_origin(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    run_workload(tmp_path / "source", 2)
    start_cluster(3, "--archive", archive, "--keep-last", 1)
    wait_until((archive / "run.identity").exists, "the archive is claimed")
    result = run_workload(tmp_path / "other", 8, "--from", tmp_path / "source", "--archive", archive, expected_code=1)
    assert "origin" in result.stderr
    assert list(archive.glob("step-*")) == []


def test_continued_run_releases_archived_steps(start_cluster, data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_workload(tmp_path / "source", 2)
    run_workload(data_directory, 4, "--from", tmp_path / "source", "--archive", archive, *RETENTION)
    assert not (archive / "unconfirmed.txt").exists()
    cluster = start_cluster(3, "--archive", archive, *RETENTION)
    cluster.run.wait_for_lines(5)
    wait_until(lambda: "4 archive" in run_nudge("list-steps", "--data-dir", data_directory).stdout.splitlines(),
               "the nodes have released step 4")
    cluster.stop_run()


def test_continuation_finds_step_in_archive_of_source_directory(tmp_path):
    source = tmp_path / "source"
    run_workload(source, 10, "--archive", tmp_path / "archive", *RETENTION)
    assert "4 archive" in run_nudge("list-steps", "--data-dir", source).stdout.splitlines()
    result = run_workload(tmp_path / "data", 6, "--from", source, "--from-step", 4)
    assert result.stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3, 6)


def test_stat_error_does_not_hide_archived_step(tmp_path):
    archive = tmp_path / "archive"
    run_workload(tmp_path / "data", 6, "--archive", archive, *RETENTION)
    result = subprocess.run(["strace", "-f", "-o", os.devnull, "-P", archive / "step-0000000006.manifest", "-e",
                             "trace=%%stat", "-e", "inject=%%stat:error=EIO", NUDGE, "verify", "--archive", archive],
                            capture_output=True, text=True)
    assert result.returncode == 1
    assert "step-0000000006.manifest: Input/output error" in result.stderr


def test_readers_ignore_archive_of_another_origin(tmp_path):
    archive = tmp_path / "archive"
    run_workload(tmp_path / "data", 10, "--archive", archive, *RETENTION)
    for path in (tmp_path / "data").rglob("*.segment"):
        path.unlink()
    shutil.rmtree(archive)
    run_workload(tmp_path / "source", 2)
    run_workload(tmp_path / "other", 12, "--from", tmp_path / "source", "--archive", archive, *RETENTION)

    location = ("--data-dir", tmp_path / "data")
    run_nudge("export", *location, "--step", 4, "--output", tmp_path / "step.raw", expected_code=1)
    assert "12 archive" not in run_nudge("list-steps", *location).stdout
    assert "of another run" in run_nudge("watch", *location, "--archive", archive, expected_code=1).stderr


def test_consumer_ignores_another_run_on_its_addresses(launcher, tmp_path):
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    nodes = launcher.start_nodes("first", *options)
    watch = launcher.start_watch("--consumer", "analysis")
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "first")["committed_step"]

    launcher.run_nodes("second", "--scale", 4, "--steps", step + 150)
    assert get_status("--data-dir", tmp_path / "second")["consumers"] == {}
    assert len(watch.read_lines()) <= step

    launcher.start_nodes("first", *options)
    watch.wait_for_lines(step + 5)
    assert watch.read_lines()[:step + 5] == compute_reference(SMALL_WORKLOAD, 3, step + 5)


def test_consumer_follows_campaign_to_next_job(launcher, tmp_path):
    archive = tmp_path / "archive"
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", archive, *RETENTION)
    nodes = launcher.start_nodes("job1", *options)
    watch = launcher.start_watch("--consumer", "analysis")
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "job1")["committed_step"] + 5

    launcher.start_nodes("job2", *options)
    watch.wait_for_lines(step)
    assert watch.read_lines()[:step] == compute_reference(SMALL_WORKLOAD, 3, step)
    wait_until(lambda: get_status(*launcher.connect_arguments)["consumers"].get("analysis", 0) >= step,
               "the second job has the consumer's position")


@pytest.mark.parametrize("has_archive", [False, True])
def test_consumer_ignores_independent_run_of_the_same_input(launcher, tmp_path, has_archive):
    archive = tmp_path / "archive"
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, *(("--archive", archive, *RETENTION) * has_archive))
    nodes = launcher.start_nodes("first", *options)
    watch = launcher.start_watch("--consumer", "analysis", "--timeout", 10)
    watch.process.send_signal(signal.SIGSTOP)
    kill_nodes(nodes)
    shutil.rmtree(archive, ignore_errors=True)
    launcher.start_nodes("second", *options)
    launcher.start_watch()
    watch.process.send_signal(signal.SIGCONT)

    wait_until(lambda: watch.process.poll() is not None or get_status(*launcher.connect_arguments)["consumers"],
               "the watch has ended or has recorded a position")
    assert get_status(*launcher.connect_arguments)["consumers"] == {}
    watch.wait_for_exit(1)
    assert "belongs to another run" in watch.read_stderr()


@pytest.mark.parametrize("has_log", [False, True])
def test_watch_ignores_starting_node_of_independent_run(launcher, tmp_path, has_log):
    launcher.run_nodes("other", "--steps", 300, "--cost-scale", 0)
    if not has_log:
        (tmp_path / "other/n00/control.log").unlink()
    nodes = launcher.start_nodes("own", "--steps", ENDLESS_STEP_COUNT, "--cost-scale", 30)
    watch = launcher.start_watch("--timeout", 5)
    watch.process.send_signal(signal.SIGSTOP)
    kill_nodes(nodes)
    committed_step = get_status("--data-dir", tmp_path / "own")["committed_step"]
    launcher.start_node(tmp_path / "other/n00", launcher.addresses[0], "--steps", 400)
    argv = [NUDGE, "status", *launcher.connect_arguments]
    wait_until(lambda: subprocess.run(argv, capture_output=True).returncode == 0, "the other node answers")
    watch.process.send_signal(signal.SIGCONT)
    wait_until(lambda: watch.process.poll() is not None or "paused at step 300" in watch.read_stderr(),
               "the watch has ended or follows the other node")
    assert len(watch.read_lines()) <= committed_step


def test_consumer_follows_campaign_without_archived_step(launcher, tmp_path):
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", tmp_path / "archive")
    nodes = launcher.start_nodes("job1", *options)
    watch = launcher.start_watch("--consumer", "analysis")
    wait_until((tmp_path / "archive" / "run.identity").exists, "the archive is claimed")
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "job1")["committed_step"] + 5
    launcher.start_nodes("job2", *options)
    watch.wait_for_lines(step)


def test_idle_consumer_sends_its_position_to_the_next_job(launcher: NodeLauncher, tmp_path: Path) -> None:
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", tmp_path / "archive", "--keep-last", 1)
    nodes = launcher.start_nodes("job1", *options)
    kill_nodes([launcher.start_watch()])
    # No job reaches this position, as if the second one were repeating the steps of the first.
    position = ENDLESS_STEP_COUNT - 1
    launcher.processes.start_nudge("watch", *launcher.connect_arguments, "--consumer", "analysis", "--from",
                                   position + 1)
    wait_until((tmp_path / "archive" / "consumer-analysis.position").exists, "the archive has the consumer")
    kill_nodes([launcher.start_watch("--from", get_status(*launcher.connect_arguments)["committed_step"] + 100)])
    kill_nodes(nodes)
    launcher.start_nodes("job2", *options)
    launcher.start_watch()
    wait_until(lambda: get_status(*launcher.connect_arguments)["consumers"] == {"analysis": position},
               "the second job has the consumer's position")


def test_removed_consumer_is_not_registered_in_the_next_job(launcher: NodeLauncher, tmp_path: Path) -> None:
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", tmp_path / "archive", "--keep-last", 1)
    position_file = tmp_path / "archive" / "consumer-analysis.position"
    nodes = launcher.start_nodes("job1", *options)
    watch = launcher.start_watch("--consumer", "analysis")

    def wait_for_position_update() -> None:
        time.sleep(0.5)  # kConsumerUpdateInterval
        watch.wait_for_more_lines(50)

    wait_until(position_file.exists, "the archive has the consumer")
    run_nudge("remove-consumer", "analysis", *launcher.connect_arguments)
    wait_until(lambda: not position_file.exists(), "the archive lacks the consumer")
    wait_for_position_update()
    kill_nodes(nodes)
    launcher.start_nodes("job2", *options)
    watch.wait_for_lines(get_status("--data-dir", tmp_path / "job1")["committed_step"] + 1)
    wait_for_position_update()
    assert get_status(*launcher.connect_arguments)["consumers"] == {}


@pytest.mark.parametrize("is_removed_before_watch", [False, True])
def test_next_job_ignores_only_the_watches_from_before_a_removal(launcher, tmp_path, is_removed_before_watch):
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", tmp_path / "archive", "--keep-last", 1)
    position_file = tmp_path / "archive" / "consumer-analysis.position"
    nodes = launcher.start_nodes("job1", *options, "--consumer", "analysis")

    def remove_consumer():
        wait_until(position_file.exists, "the archive has the consumer")
        run_nudge("remove-consumer", "analysis", *launcher.connect_arguments)
        wait_until(lambda: not position_file.exists(), "the archive lacks the consumer")

    if is_removed_before_watch:
        remove_consumer()
    watch = launcher.start_watch("--consumer", "analysis")
    watch.process.send_signal(signal.SIGSTOP)
    if not is_removed_before_watch:
        remove_consumer()
    # The root ends a round of file updates before it begins the next.
    marker = launcher.start_watch("--consumer", "marker")
    wait_until((tmp_path / "archive" / "consumer-marker.position").exists, "the archive has the second consumer")
    kill_nodes([marker, *nodes])
    # As if the second registration had not reached the archive.
    position_file.unlink(missing_ok=True)

    launcher.start_nodes("job2", *options)
    watch.process.send_signal(signal.SIGCONT)
    watch.wait_for_lines(get_status("--data-dir", tmp_path / "job1")["committed_step"] + 1)
    time.sleep(0.5)  # kConsumerUpdateInterval
    watch.wait_for_lines(get_status(*launcher.connect_arguments)["committed_step"] + 50)
    assert ("analysis" in get_status(*launcher.connect_arguments)["consumers"]) == is_removed_before_watch


@pytest.mark.parametrize("has_origin", [False, True])
def test_consumer_outlives_job_without_archived_step(launcher, tmp_path, has_origin):
    if has_origin:
        run_workload(tmp_path / "source", 2)
    archive = tmp_path / "archive"
    options = ("--scale", 3, "--archive", archive, "--keep-last", 1, *(("--from", tmp_path / "source") * has_origin))
    nodes = launcher.start_nodes("job1", *options, "--steps", ENDLESS_STEP_COUNT)
    watch = launcher.start_watch("--consumer", "analysis")
    wait_until((archive / "consumer-analysis.position").exists, "the archive has the consumer")
    kill_nodes([watch, *nodes])
    launcher.run_nodes("job2", *options, "--steps", 20)
    assert list(get_status("--data-dir", tmp_path / "job2")["consumers"]) == ["analysis"]
    export_step(3, tmp_path / "step.raw", "--data-dir", tmp_path / "job2")


def test_watch_learns_the_members_of_the_next_job(launcher, tmp_path):
    archive = tmp_path / "archive"
    options = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--archive", archive, *RETENTION)
    nodes = launcher.start_nodes("job1", *options)
    watch = launcher.start_watch()
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "job1")["committed_step"] + 5
    launcher.addresses[1:] = [launcher.processes.reserve_address() for _ in range(2)]
    nodes = launcher.start_nodes("job2", *options)
    watch.wait_for_lines(step)

    kill_nodes(nodes[:1])
    step = get_status("--data-dir", tmp_path / "job2")["committed_step"] + 20
    launcher.start_node(tmp_path / "added", launcher.processes.reserve_address(), *options)
    watch.wait_for_lines(step)
    assert watch.read_lines()[:step] == compute_reference(SMALL_WORKLOAD, 3, step)


def create_snapshot(directory: Path) -> Path:
    return Path(shutil.copytree(directory, directory.with_name("snapshot"), copy_function=os.link))


def test_prune_of_hard_linked_snapshot_leaves_running_original(start_cluster, data_directory, tmp_path):
    run_workload(data_directory, 6)
    snapshot = create_snapshot(data_directory)
    files = read_files(snapshot, "*")
    cluster = start_cluster(3)
    wait_until(lambda: cluster.get_status()["committed_step"] > 10, "the original has resumed")
    assert read_files(snapshot, "*") == files
    assert get_status("--data-dir", snapshot)["committed_step"] == 6
    run_nudge("prune", "--data-dir", snapshot, "--keep-last", 1)
    cluster.stop_run()
    export_step(2, tmp_path / "step.raw", "--data-dir", data_directory)
    run_nudge("export", "--data-dir", snapshot, "--step", 2, "--output", tmp_path / "step.raw", expected_code=1)


def suspend_between_writes(pids: list[int]) -> bool:
    """Resumes the nodes and returns False if a write is in progress: it has already checked its file's link count."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for pid in pids:
        os.waitid(os.P_PID, pid, os.WSTOPPED)
    threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]
    system_calls = {int((thread / "syscall").read_text().split()[0]) for thread in threads
                    if (thread / "comm").read_text().strip() == "nudge-disk"}
    if system_calls <= WAITING_SYSTEM_CALLS[platform.machine()]:
        return True
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    return False


def test_live_run_leaves_its_hard_linked_snapshot(launcher, tmp_path):
    nodes = launcher.start_nodes("data", "--scale", 3, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2)
    watch = launcher.start_watch()
    wait_until(lambda: suspend_between_writes([node.process.pid for node in nodes]), "no write is in progress")
    snapshot = create_snapshot(tmp_path / "data")
    patterns = ("*.segment", "commits-*", "control.*")
    files = read_files(snapshot, *patterns)
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)
    watch.wait_for_more_lines(50)
    status = get_status("--data-dir", snapshot)
    assert status["state"] == "paused"
    run_nudge("stop", *launcher.connect_arguments)
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)
    assert read_files(snapshot, *patterns) == files
    launcher.run_nodes("snapshot", "--scale", 3, "--steps", status["committed_step"] + 2)
