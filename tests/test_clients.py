"""`watch`, `status`, `export`, `verify`, `metrics`, `drain` and `node` on running, paused and stopped clusters."""

import json
import re
import shutil
import signal
import urllib.request
import time
from collections.abc import Callable
from pathlib import Path

from cluster_harness import (BINARY_DIRECTORY, EXIT_RESUMABLE, SMALL_WORKLOAD, LocalCluster, ProcessGroup,
                             compute_reference, export_reference, export_step, get_status, run_nudge, wait_until)

StartCluster = Callable[..., LocalCluster]


def check_lines(lines: list[str]) -> None:
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))


def test_watch_and_report_survive_node_deaths(start_cluster: StartCluster, processes: ProcessGroup,
                                              tmp_path: Path) -> None:
    cluster = start_cluster(6, "--report", tmp_path / "run.json")
    cluster.run.wait_for_lines(3)
    watch = processes.start_nudge("watch", *cluster.get_connect_arguments(0), "--report", tmp_path / "watch.json")
    late_watch = processes.start_nudge("watch", "--data-dir", cluster.directory, "--from", 6)
    watch.wait_for_lines(8)
    cluster.kill_nodes(0)
    watch.wait_for_more_lines()
    cluster.kill_nodes(cluster.find_coordinator())
    watch.wait_for_more_lines()
    cluster.restart_node(0)
    cluster.wait_for_status(state="running", node_count=5)
    watch.wait_for_more_lines()
    lines = cluster.stop_run()

    check_lines(lines)
    assert watch.wait_for_exit() == lines
    assert late_watch.wait_for_exit() == lines[5:]
    run_nudge("reference", SMALL_WORKLOAD, "--scale", 3, "--steps", len(lines), "--cost-scale", 0, "--report",
              tmp_path / "reference.json")
    expected = json.loads((tmp_path / "reference.json").read_text())
    for name in ("run.json", "watch.json"):
        report = json.loads((tmp_path / name).read_text())
        assert (report["steps_committed"], report["tasks_applied"]) == (len(lines), expected["tasks_applied"])
        assert report["node_count"] == 6


def test_paused_cluster_says_why_and_stays_readable(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(3)
    status = cluster.wait_for_status(state="running", min_copies=3, node_count=3)
    assert "share a host" in status["warnings"][0]
    cluster.kill_nodes(1)
    wait_until(lambda: "needs 3" in cluster.wait_for_status(state="paused")["reason"], "the status names the shortage")
    cluster.run.wait_for_stderr("paused at step")
    expected = export_reference(SMALL_WORKLOAD, 3, 2, tmp_path / "reference.raw")
    assert export_step(2, tmp_path / "paused.raw", *cluster.get_connect_arguments()) == expected
    time.sleep(5.5)  # The interval of the progress lines.
    assert " left" not in cluster.run.read_stderr().split("paused at step")[-1]
    cluster.restart_node(1)
    cluster.run.wait_for_more_lines()
    check_lines(cluster.stop_run())


def test_stale_node_is_not_presented_as_current(start_cluster: StartCluster) -> None:
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(3)
    index = cluster.find_coordinator()
    cluster.signal_node(index, signal.SIGSTOP)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.run.wait_for_more_lines()
    current_step = len(cluster.run.read_lines())
    cluster.signal_node(index, signal.SIGCONT)
    status = get_status(*cluster.get_connect_arguments(index))
    assert status["state"] != "running" or status["committed_step"] >= current_step
    check_lines(cluster.stop_run())


def test_stopped_cluster_retention_and_corruption(data_directory: Path, tmp_path: Path) -> None:
    # Chunks under 1 KiB are never compressed, so the segments contain the bytes of the export.
    workload = tmp_path / "workload.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("fields = 2", "fields = 1"))
    run_nudge("run", workload, "--nodes", 3, "--data-dir", data_directory, "--keep-last", 2, "--keep-every", 5)
    location = ["--data-dir", data_directory]
    assert run_nudge("watch", *location, "--from", 4).stdout.splitlines() == compute_reference(workload, 3)[3:]
    status = get_status(*location)
    assert (status["state"], status["committed_step"], status["min_copies"]) == ("finished", 12, 3)
    assert re.findall(r"step (\d+): 3 copies", run_nudge("verify", *location).stdout) == ["5", "10", "11", "12"]
    output_path = tmp_path / "step.raw"
    for step, cause in [(7, "retention"), (13, "not committed")]:
        assert cause in run_nudge("export", *location, "--step", step, "--output", output_path, expected_code=1).stderr
    assert not list(tmp_path.glob("step.raw*"))

    expected = export_reference(workload, 3, 12, tmp_path / "reference.raw")
    shutil.rmtree(data_directory / "n00")
    assert "step 12: 2 copies" in run_nudge("verify", *location, expected_code=1).stdout
    field_bytes = expected[-64:]
    assert any(field_bytes in path.read_bytes() for path in (data_directory / "n01").glob("*.segment"))
    for path in (data_directory / "n01").iterdir():
        path.write_bytes(path.read_bytes().replace(field_bytes, bytes(byte ^ 1 for byte in field_bytes)))
    assert re.search(r"step 12: 1 copies.*corrupt", run_nudge("verify", *location, expected_code=1).stdout)
    assert export_step(12, output_path, *location) == expected


def test_node_joins_with_cluster_settings_and_is_drained(start_cluster: StartCluster, processes: ProcessGroup,
                                                         tmp_path: Path) -> None:
    cluster = start_cluster(4, "--keep-last", 3, "--policy", "shuffle")
    cluster.run.wait_for_lines(3)
    address = processes.reserve_address()
    node = processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", cluster.nodes[1]["address"],
                                 "--data-dir", tmp_path / "extra", "--secret-file", cluster.directory / "secret")
    cluster.wait_for_status(state="running", node_count=5)
    cluster.run.wait_for_more_lines()
    location = ["--data-dir", cluster.directory]
    for name in ("n00", address):
        run_nudge("drain", *location, name)
    node.wait_for_exit()
    assert "2 nodes would remain" in run_nudge("drain", *location, "n01", expected_code=1).stderr
    assert "no node" in run_nudge("drain", *location, "n77", expected_code=1).stderr
    cluster.run.wait_for_more_lines()
    check_lines(cluster.stop_run())
    run_nudge("verify", "--data-dir", *(cluster.nodes[index]["data_dir"] for index in (1, 2, 3)))


def test_nodes_form_cluster_from_short_join_list(processes: ProcessGroup, tmp_path: Path) -> None:
    secret_file = tmp_path / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in range(5)]
    join_list = ",".join(addresses[:2])
    watch = processes.start_nudge("watch", "--connect", join_list, "--secret-file", secret_file)
    nodes = [
        processes.start_nudge("node", SMALL_WORKLOAD, "--listen", addresses[index], "--join", join_list, "--nodes", 5,
                              "--data-dir", tmp_path / f"node{index}", "--secret-file", secret_file, "--report",
                              tmp_path / f"report{index}.json")
        for index in reversed(range(5))
    ]
    assert watch.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 5)
    assert all(node.wait_for_exit() == [] for node in nodes)
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("report*.json")]
    assert len(reports) == 5
    assert len({(report["steps_committed"], report["task_cpu_s"], report["process_cpu_s"]) for report in reports}) == 1


def test_retention_waits_for_consumer(start_cluster: StartCluster, processes: ProcessGroup, tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 1, "--consumer", "analysis")
    location = ["--data-dir", cluster.directory]
    cluster.run.wait_for_lines(20)
    expected = export_reference(SMALL_WORKLOAD, 3, 1, tmp_path / "reference.raw")
    assert export_step(1, tmp_path / "step.raw", *cluster.get_connect_arguments()) == expected

    watch = processes.start_nudge("watch", *location, "--consumer", "analysis")
    wait_until(lambda: cluster.get_status()["consumers"]["analysis"] >= 20, "the consumer has read step 20")
    watch.process.kill()
    watch.wait_for_exit(-signal.SIGKILL)
    error = run_nudge("export", *location, "--step", 1, "--output", tmp_path / "step.raw", expected_code=1)
    assert "retention" in error.stderr
    second_watch = processes.start_nudge("watch", *location, "--consumer", "analysis")
    second_watch.wait_for_lines(1)
    assert 20 < int(second_watch.read_lines()[0].split()[1]) <= len(watch.read_lines()) + 1
    second_watch.process.kill()
    second_watch.wait_for_exit(-signal.SIGKILL)

    run_nudge("remove-consumer", *location, "analysis")
    assert cluster.get_status()["consumers"] == {}


def test_metrics_are_served_for_whole_cluster(start_cluster: StartCluster, processes: ProcessGroup) -> None:
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(5)
    address = processes.reserve_address()
    processes.start_nudge("metrics", "--data-dir", cluster.directory, "--listen", address).wait_for_stderr("serving")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def fetch_metrics() -> dict[str, float]:
        with opener.open(f"http://{address}/metrics") as response:
            samples = [line.split() for line in response.read().decode().splitlines() if not line.startswith("#")]
        return {name: float(value) for name, value in samples}

    wait_until(lambda: fetch_metrics()["nudge_stored_bytes_total"] > 0, "the nodes have reported their counters")
    metrics = fetch_metrics()
    assert metrics['nudge_state{state="running"}'] == 1
    assert metrics["nudge_nodes"] == 4 and metrics["nudge_committed_step"] >= 5
    assert "in use" in run_nudge("metrics", "--data-dir", cluster.directory, "--listen", address,
                                 expected_code=1).stderr


def test_two_nodes_pause_and_stop_on_signal(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2)
    cluster.run.wait_for_stderr("paused at step 0: 2 of 2 nodes are reachable")
    assert "needs 3" in cluster.wait_for_status(state="paused", committed_step=0)["reason"]
    cluster.run.process.send_signal(signal.SIGINT)
    assert cluster.run.wait_for_exit(EXIT_RESUMABLE) == []


def test_resume_on_two_nodes_commits_nothing(start_cluster: StartCluster, data_directory: Path) -> None:
    lines = run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory).stdout.splitlines()
    cluster = start_cluster(2)
    cluster.run.wait_for_stderr("needs 3")
    cluster.run.process.send_signal(signal.SIGINT)
    assert cluster.run.wait_for_exit(EXIT_RESUMABLE) == lines


def test_run_shows_disk_forecast(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", 10**12)
    cluster.run.wait_for_stderr("the disks will be full")
    assert "--keep-last" in cluster.run.read_stderr()


def test_status_of_stuck_run_names_its_tasks(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--cost-scale", 10**5)
    waiting_tasks = wait_until(lambda: cluster.get_status()["waiting_tasks"], "the status describes the tasks")
    assert re.search(r"patch \w+.*step 1.* is running", waiting_tasks)


def test_library_streams_steps_and_reads_patches(start_cluster: StartCluster, processes: ProcessGroup,
                                                 tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 1, "--consumer", "library")
    cluster.run.wait_for_lines(8)
    reader = processes.start_process(BINARY_DIRECTORY / "client_reader", cluster.directory, 5, tmp_path / "step.raw")
    assert reader.wait_for_exit() == compute_reference(SMALL_WORKLOAD, 3, 5)
    assert (tmp_path / "step.raw").read_bytes() == export_reference(SMALL_WORKLOAD, 3, 5, tmp_path / "reference.raw")
    wait_until(lambda: cluster.get_status()["consumers"] == {"library": 5}, "the position is recorded")
