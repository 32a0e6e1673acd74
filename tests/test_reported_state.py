"""The states, exit codes and figures that clients report for runs that have lost nodes, failed or just ended."""

import json
import re
import shutil
import signal
import subprocess
import time
import timeit
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest

import nudge
from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, BackgroundProcess, LocalCluster,
                             ProcessGroup, compute_reference, get_status, is_process_alive, run_nudge, run_program,
                             wait_until)
from test_settings import run_to_step


class NodeProcesses:
    """The `node` processes of one run. The first 3 are the seeds."""

    def __init__(self, processes: ProcessGroup, directory: Path, node_count: int) -> None:
        self.processes = processes
        self.directory = directory
        self.addresses = [processes.reserve_address() for _ in range(node_count)]
        self.secret_file = processes.output_directory / "secret"
        self.secret_file.write_text("the secret of the nodes in this test\n")
        self.location = ["--connect", self.addresses[0], "--secret-file", self.secret_file]
        self.nodes: dict[int, BackgroundProcess] = {}

    def get_directory(self, index: int) -> Path:
        return self.directory / f"n{index:02}"

    def start_nodes(self, indexes: Iterable[int], *options: object, step_count: int = ENDLESS_STEP_COUNT) -> None:
        for index in indexes:
            self.nodes[index] = self.processes.start_nudge(
                "node", SMALL_WORKLOAD, "--listen", self.addresses[index], "--join", ",".join(self.addresses[:3]),
                "--scale", 1, "--steps", step_count, "--name", f"n{index:02}", "--failure-domain", f"host{index}",
                "--secret-file", self.secret_file, "--data-dir", self.get_directory(index), *options)

    def wait_until_running(self, min_step: int = 5) -> dict[str, Any]:
        """Waits until exactly the nodes that were started and not killed are members, and have all copies."""
        def find_status() -> dict[str, Any] | None:
            result = subprocess.run([NUDGE, "status", "--json", *map(str, self.location)], capture_output=True)
            status: dict[str, Any] = json.loads(result.stdout or "{}")
            is_running = status and (status["state"], status["min_copies"], len(status["nodes"])) == (
                "running", 3, len(self.nodes)) and status["committed_step"] >= min_step
            return status if is_running else None

        return wait_until(find_status, f"{len(self.nodes)} nodes have committed step {min_step}")

    def kill_node(self, index: int) -> None:
        node = self.nodes.pop(index)
        node.process.kill()
        node.process.wait()

    def wait_for_exits(self, expected_code: int) -> None:
        while self.nodes:
            self.nodes.popitem()[1].wait_for_exit(expected_code)

    def stop_run(self) -> None:
        run_nudge("stop", *self.location)
        self.wait_for_exits(EXIT_RESUMABLE)


def read_page_data(path: Path) -> dict[str, Any]:
    (text,) = re.findall(r'<script id="data" type="application/json">(.*?)</script>', path.read_text())
    data: dict[str, Any] = json.loads(text)
    return data


def collect_page_data(directory: Path) -> dict[str, Any]:
    run_nudge("dashboard", "--data-dir", directory, "--output", directory.parent / "page.html")
    return read_page_data(directory.parent / "page.html")


def test_archive_tells_running_stopped_and_finished_runs_apart(start_cluster: Any, data_directory: Path,
                                                               tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--archive", archive, "--keep-every", 5)
    wait_until(lambda: any(archive.glob("*.manifest")), "a step is archived")
    status = get_status("--archive", archive)
    assert (status["state"], status["final_step"]) == ("paused", ENDLESS_STEP_COUNT)
    assert "warning: the archive records no end" in run_nudge("watch", "--archive", archive).stderr

    step = len(cluster.stop_run())
    status = get_status("--archive", archive)
    assert (status["state"], status["committed_step"], status["final_step"]) == ("finished", step, ENDLESS_STEP_COUNT)

    run_to_step(tmp_path / "next-job", step + 2, "--archive", archive)
    for location in ([], ["--data-dir", data_directory]):
        status = get_status(*location, "--archive", archive)
        assert (status["state"], status["committed_step"], status["final_step"]) == ("finished", step + 2, step + 2)


def test_nodes_record_a_stop_in_the_archive(processes: ProcessGroup, data_directory: Path, tmp_path: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(3), "--archive", tmp_path / "archive")
    cluster.wait_until_running()
    cluster.stop_run()
    status = get_status("--archive", tmp_path / "archive")
    assert (status["state"], status["final_step"]) == ("finished", ENDLESS_STEP_COUNT)
    (tmp_path / "archive" / "run.outcome").write_bytes(b"damaged")
    assert get_status("--archive", tmp_path / "archive")["state"] == "paused"


@pytest.mark.parametrize("node_count", [3, 4])
def test_killed_run_is_readable_without_two_disks(node_count, processes, data_directory):
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, node_count, "--steps", ENDLESS_STEP_COUNT)
    cluster.run.wait_for_lines(3)
    cluster.run.process.kill()
    lines = cluster.run.wait_for_exit(-signal.SIGKILL)
    wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "the nodes are dead")
    for node in cluster.nodes[:2]:
        shutil.rmtree(node["data_dir"])
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--scale", 9, "--data-dir", data_directory, expected_code=1)

    assert run_nudge("watch", "--data-dir", data_directory).stdout.splitlines()[:len(lines)] == lines
    assert len(run_nudge("list-steps", "--data-dir", data_directory).stdout.splitlines()) >= len(lines)


def test_absent_voters_that_run_did_not_start_may_be_running(processes, data_directory, tmp_path):
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    cluster.run.wait_for_lines(1)
    for index in range(2):
        processes.start_nudge("node", SMALL_WORKLOAD, "--name", f"n0{index + 1}", "--listen", "127.0.0.1:0",
                              "--join", cluster.nodes[0]["address"], "--data-dir", tmp_path / f"added{index}",
                              "--secret-file", data_directory / "secret")
    cluster.wait_for_status(state="running", node_count=5)
    for node in cluster.nodes[1:]:
        run_nudge("drain", "--data-dir", data_directory, node["address"])
    cluster.wait_for_status(state="running", node_count=3)
    cluster.run.process.kill()
    cluster.run.wait_for_exit(-signal.SIGKILL)
    wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "the nodes are dead")

    assert "may be stale" in run_nudge("list-steps", "--data-dir", data_directory, expected_code=1).stderr


def test_directory_of_a_dead_node_is_not_taken_for_the_run(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4)
    location = ["--data-dir", cluster.get_directory(3)]
    cluster.wait_until_running()
    wait_until(lambda: any(cluster.get_directory(3).glob("commits*")), "n03 has stored a commit")
    watch = processes.start_nudge("watch", *location)
    watch.wait_for_lines(5)
    cluster.kill_node(3)
    cluster.wait_until_running()

    for command in ("watch", "series", "list-steps"):
        assert "may be stale" in run_nudge(command, *location, expected_code=1).stderr
    assert "may be stale" in get_status(*location)["reason"]
    with pytest.raises(nudge.NudgeError, match="may be stale"):
        list(nudge.Client(cluster.get_directory(3), program=NUDGE).watch_steps())
    run_nudge("series", *location, "--to", 1)

    watch.wait_for_lines(cluster.wait_until_running()["committed_step"] + 5)
    cluster.stop_run()
    lines = watch.wait_for_exit()
    assert lines == compute_reference(SMALL_WORKLOAD, 1, get_status("--data-dir", data_directory)["committed_step"])


def test_drain_through_the_directory_of_the_drained_node(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4)
    cluster.wait_until_running()
    run_nudge("drain", "n03", "--data-dir", cluster.get_directory(3))
    cluster.nodes.pop(3).wait_for_exit()
    cluster.wait_until_running()


def test_node_that_rejoins_after_the_end_keeps_the_report(processes: ProcessGroup, data_directory: Path,
                                                          tmp_path: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    report_path = tmp_path / "report.json"
    cluster.start_nodes(range(4), "--nodes", 4, "--report", report_path)
    cluster.wait_until_running()
    cluster.kill_node(3)
    cluster.wait_until_running()
    # The nodes wait for a client that is still reading.
    steps = nudge.Client(addresses=cluster.addresses[:1], secret_file=cluster.secret_file, program=NUDGE).watch_steps()
    next(steps)
    run_nudge("stop", *cluster.location)
    wait_until(report_path.exists, "the report is written")
    cluster.start_nodes([3], "--nodes", 4, "--report", report_path)
    late_node = cluster.nodes.pop(3)
    late_node.wait_for_stderr("no report was written")
    last_step = list(steps)[-1].step
    cluster.wait_for_exits(EXIT_RESUMABLE)
    assert json.loads(report_path.read_text())["steps_committed"] == last_step


def test_consumer_waits_for_the_first_contact(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    watch = processes.start_nudge("watch", *cluster.location, "--consumer", "analysis")
    with pytest.raises(subprocess.TimeoutExpired):
        watch.process.wait(2.5)
    cluster.start_nodes(range(3), "--consumer", "analysis")
    watch.wait_for_lines(3)
    assert watch.read_lines()[:3] == compute_reference(SMALL_WORKLOAD, 1, 3)


def test_consumer_waits_for_a_late_founding(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(1))
    watch = processes.start_nudge("watch", *cluster.location, "--consumer", "analysis")
    # Longer than the timeout of a command.
    with pytest.raises(subprocess.TimeoutExpired):
        watch.process.wait(35)
    cluster.start_nodes(range(1, 3))
    watch.wait_for_lines(3)


def test_consumer_counts_its_timeout_from_the_last_contact(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(1))
    cluster.nodes[0].wait_for_stderr("paused")
    watch = processes.start_nudge("watch", *cluster.location, "--consumer", "analysis", "--timeout", 11)
    with pytest.raises(subprocess.TimeoutExpired):
        watch.process.wait(12)
    cluster.kill_node(0)
    with pytest.raises(subprocess.TimeoutExpired):
        watch.process.wait(3)
    cluster.start_nodes(range(3))
    watch.wait_for_lines(3)


def test_python_client_outlives_the_node_of_its_directory(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4)
    cluster.wait_until_running()
    client = nudge.Client(cluster.get_directory(3), program=NUDGE)
    steps = client.watch_steps()
    next(steps)
    cluster.kill_node(3)
    step = cluster.wait_until_running()["committed_step"] + 10
    cluster.wait_until_running(step)
    expected_patches = nudge.Client(cluster.get_directory(0), program=NUDGE).read_patches(step)
    assert [patch.id for patch in client.read_patches(step)] == [patch.id for patch in expected_patches]
    steps.close()


def test_python_watcher_reads_its_directory_without_waiting_for_dead_nodes(processes: ProcessGroup,
                                                                           data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(3))
    cluster.wait_until_running()
    client = nudge.Client(cluster.get_directory(0), program=NUDGE)
    steps = client.watch_steps()
    next(steps)
    for index in range(3):
        cluster.kill_node(index)
    wait_until(lambda: timeit.timeit(lambda: list(client.read_patches(1)), number=1) < 1,
               "a read takes less than kRefusalTimeout", timeout_s=60)
    steps.close()


def test_watch_ends_after_a_final_step_that_outlasts_the_nodes(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(1), step_count=1)
    cluster.nodes[0].wait_for_stderr("paused")
    with subprocess.Popen([NUDGE, "watch", *cluster.location, "--acknowledge", "--timeout", "20"], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
        assert "paused" in watch.stderr.readline()
        cluster.start_nodes(range(1, 3), step_count=1)
        assert watch.stdout.readline().startswith("step 1 ")
        cluster.wait_for_exits(0)
        error = watch.communicate("\n")[1]
    assert watch.returncode == 0, error


def test_second_watch_of_a_client_waits_for_the_next_job(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 3)
    cluster.start_nodes(range(3))
    cluster.wait_until_running()
    with subprocess.Popen([NUDGE.with_name("repeated_watcher"), cluster.addresses[0], cluster.secret_file], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as watcher:
        print(1, file=watcher.stdin, flush=True)
        stop_step = int(watcher.stdout.readline())
        cluster.wait_for_exits(EXIT_RESUMABLE)
        with pytest.raises(subprocess.TimeoutExpired):
            watcher.communicate(f"{stop_step + 1}\n", timeout=4)
        cluster.start_nodes(range(3))
        assert int(watcher.stdout.readline()) > stop_step


def test_evicted_node_rejoins_once_its_directory_is_writable(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4)
    cluster.wait_until_running()
    node = cluster.nodes.pop(3)
    node.process.send_signal(signal.SIGSTOP)
    cluster.wait_until_running()
    log_path = cluster.get_directory(3) / "node.log"
    log_path.unlink()
    log_path.mkdir()
    node.process.send_signal(signal.SIGCONT)
    node.wait_for_stderr("rejoins when its data directory is writable")
    log_path.rmdir()
    cluster.nodes[3] = node
    cluster.wait_until_running()


def test_evicted_node_of_run_waits_for_its_directory(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 4, "--steps", ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running", node_count=4)
    cluster.signal_node(3, signal.SIGSTOP)
    cluster.wait_for_status(state="running", node_count=3)
    (data_directory / "n03/node.log").unlink()
    (data_directory / "n03/node.log").mkdir()
    cluster.signal_node(3, signal.SIGCONT)
    match = wait_until(lambda: re.search("rejoins when|cannot open the log file",
                                         (data_directory / "n03/stderr.log").read_text()), "the node restarts")
    assert match[0] == "rejoins when"


def test_prune_rule_of_a_node_that_joins_the_resume_late_is_adopted(processes: ProcessGroup, data_directory: Path,
                                                                    tmp_path: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4, step_count=20)
    cluster.wait_for_exits(0)
    run_nudge("prune", "--data-dir", cluster.get_directory(3), "--keep-last", 1, "--keep-every", 10)
    cluster.start_nodes(range(3))
    cluster.wait_until_running(21)
    cluster.start_nodes([3])
    wait_until(lambda: "discarding" in cluster.nodes[3].read_stderr()
               or run_nudge("list-steps", *cluster.location).stdout.startswith("10 "), "the mark is processed")
    assert "discarding" not in cluster.nodes[3].read_stderr()


def test_page_saved_right_after_a_stop_has_the_timelines(start_cluster: Any) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(5)
    # `run` keeps its directory locked after the nodes have exited.
    cluster.run.process.send_signal(signal.SIGSTOP)
    run_nudge("stop", "--data-dir", cluster.directory)
    wait_until(lambda: not cluster.get_status()["nodes"], "the nodes have exited")
    data = collect_page_data(cluster.directory)
    assert data["report"]["steps_committed"] == data["committed_step"]
    assert data["node_names"] == ["n00", "n01", "n02"]


def test_page_omits_the_timelines_of_earlier_invocations(start_cluster: Any, data_directory: Path,
                                                         tmp_path: Path) -> None:
    run_to_step(data_directory, 20, "--scale", 3)
    shutil.copy(data_directory / "n02" / "timeline", tmp_path / "timeline")
    run_to_step(data_directory, 25)
    shutil.copy(tmp_path / "timeline", data_directory / "n02" / "timeline")
    data = collect_page_data(data_directory)
    assert (data["report"]["steps_committed"], data["node_names"]) == (5, ["n00", "n01"])

    cluster = start_cluster(3)
    cluster.run.wait_for_lines(30)
    cluster.run.process.kill()
    cluster.run.process.wait()
    wait_until(lambda: not cluster.get_status()["nodes"], "the nodes have exited")
    for index in range(3):
        shutil.copy(tmp_path / "timeline", data_directory / f"n{index:02}" / "timeline")
    assert collect_page_data(data_directory)["report"]["steps_committed"] == 0


@pytest.mark.parametrize("second_directory", ["cluster", "empty-disks"])
def test_repeated_command_keeps_the_page_of_a_finished_run(second_directory: str, tmp_path: Path) -> None:
    options = ["--dashboard", tmp_path / "run.html", "--archive", tmp_path / "archive"]
    run_to_step(tmp_path / "cluster", 10, *options)
    run_to_step(tmp_path / second_directory, 10, *options)
    for data in (read_page_data(tmp_path / "run.html"), collect_page_data(tmp_path / "cluster")):
        assert data["report"]["steps_committed"] == 10


def test_loss_that_pauses_the_run_is_dated_at_the_pause(start_cluster: Any) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(5)
    cluster.kill_nodes((index := (cluster.find_coordinator() + 1) % 3))
    cluster.wait_for_status(state="paused")
    time.sleep(2)
    cluster.restart_node(index)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.stop_run()
    loss, join = collect_page_data(cluster.directory)["events"][:2]
    assert (loss["kind"], join["kind"]) == ("lost", "joined")
    assert join["time_s"] - loss["time_s"] > 1


def test_recovering_state_has_a_reason(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(4), "--nodes", 4)
    cluster.wait_until_running()
    cluster.kill_node(3)
    cluster.wait_until_running()
    output = "".join(node.read_stderr() for node in cluster.nodes.values())
    reasons = re.findall(r"recovering at step \d+(.*)\n", output)
    assert reasons and all(reasons), output


def test_series_takes_names_in_brackets_literally(data_directory: Path) -> None:
    run_to_step(data_directory, 2)
    for names in (["[n]"], ["[n]", "other"], ["[n]", "--name", "other"]):
        assert "'[n]'" in run_nudge("series", "--name", *names, "--data-dir", data_directory, expected_code=1).stderr


def test_python_passes_on_the_warning_of_a_history_gap(tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    for step in (4, 8, 12, 16):
        run_to_step(tmp_path / "cluster", step, "--archive", archive, "--keep-every", 4)
    for step in (4, 8):
        (archive / f"step-{step:010}.manifest").unlink()
    with pytest.warns(RuntimeWarning, match="steps 1 to 4 are lost"):
        nudge.Client(archive, program=NUDGE).read_series()


def test_trace_warns_about_a_node_that_joins(processes: ProcessGroup, data_directory: Path, tmp_path: Path) -> None:
    cluster = NodeProcesses(processes, data_directory, 4)
    cluster.start_nodes(range(3))
    first_step = cluster.wait_until_running()["committed_step"] + 300
    trace = processes.start_nudge("trace", *cluster.location, "--from", first_step, "--output", tmp_path / "trace.json")
    trace.wait_for_stderr("tracing steps")
    trace.process.send_signal(signal.SIGSTOP)
    cluster.start_nodes([3])
    cluster.wait_until_running()
    trace.process.send_signal(signal.SIGCONT)
    trace.wait_for_exit()
    assert "n03 is missing: it joined" in trace.read_stderr()


def test_series_has_the_steps_of_the_initial_refinement(data_directory: Path) -> None:
    run_program("heat", "run", "--nodes", 3, "--steps", 6, "--data-dir", data_directory)
    assert nudge.Client(data_directory, program=NUDGE).read_series()["step"].tolist() == list(range(1, 7))


def test_series_has_the_scalars_of_the_initial_refinement(data_directory: Path) -> None:
    for step_count in (1, 6):
        run_program("shock_tube", "run", "--nodes", 3, "--steps", step_count, "--data-dir", data_directory)
    times = nudge.Client(data_directory, program=NUDGE).read_series()["time"].tolist()
    assert len(times) == 6 and times[0] == 0 and times[-1] > 0 and all(time >= 0 for time in times)
