"""`trace` and `simulate --trace` against the task and migration counts of the same steps."""

import collections
import itertools
import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import SMALL_WORKLOAD, LocalCluster, run_nudge

Event = dict[str, Any]


def read_events(path: Path) -> list[Event]:
    """Also checks that no two jobs of one worker overlap."""
    events = json.loads(path.read_text())["traceEvents"]
    jobs = sorted((event["tid"], event["ts"], event["dur"]) for event in events if event["ph"] == "X")
    for (thread, start, duration), (next_thread, next_start, _) in itertools.pairwise(jobs):
        assert thread != next_thread or start + duration <= next_start + 1e-3
    return events


def list_node_names(events: list[Event]) -> list[str]:
    return [event["args"]["name"] for event in events if event["name"] == "process_name"]


def count_tasks(events: list[Event]) -> collections.Counter[tuple[int, str, str]]:
    return collections.Counter((event["args"]["step"], event["args"]["patch"], event["name"])
                               for event in events if event.get("cat") == "compute")


def simulate_trace(path: Path, step_count: int, *options: object) -> list[Event]:
    run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 3, "--steps", step_count, "--trace", path, *options)
    return read_events(path)


def test_simulated_trace_has_every_task_and_migration(tmp_path: Path) -> None:
    events = simulate_trace(tmp_path / "trace.json", 8, "--trace-steps", 8, "--workers", 2, "--cost-scale", 20,
                            "--policy", "barrier", "--report", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    assert count_tasks(events).total() == report["tasks_applied"]
    assert len({event["tid"] for event in events if event.get("cat") == "compute"}) == 6
    assert max(event.get("ts", 0) for event in events) < 1e6 * report["wall_s"]
    thieves = [event["args"]["thief"] for event in events if event["name"] == "migration"]
    assert len(thieves) == report["migrations"] > 0
    assert set(thieves) <= set(list_node_names(events))


def test_simulated_trace_has_the_requests_and_the_cpu_times(tmp_path: Path) -> None:
    events = simulate_trace(tmp_path / "trace.json", 8, "--trace-steps", 8, "--cost-scale", 20, "--report",
                            tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    task_cpu_us = sum(event["tdur"] for event in events if event.get("cat") == "compute")
    assert task_cpu_us == pytest.approx(1e6 * report["task_cpu_s"], rel=0.02)
    end_times = {event["id"]: event["ts"] for event in events if event["ph"] == "e"}
    requests = collections.defaultdict(list)
    for event in events:
        if event["ph"] == "b":
            requests[event["name"]].append((event["pid"], event["args"]["step"]))
            assert end_times.pop(event["id"]) > event["ts"] or event["name"] == "reduction"
    assert not end_times
    assert 0 < len(requests.pop("loan")) <= report["tasks_lent"]
    node_step_counts = {name: len(set(node_steps)) for name, node_steps in requests.items()}
    assert node_step_counts == dict.fromkeys(["halo", "reduction", "copy", "commit"], 3 * 8)


def test_reduction_of_a_tree_parent_begins_with_its_own_contribution(tmp_path: Path) -> None:
    run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 40, "--steps", 1, "--cost-scale", 100, "--policy", "none",
              "--trace", tmp_path / "trace.json")
    events = read_events(tmp_path / "trace.json")
    job_ends = collections.defaultdict(float)
    for event in events:
        if event["ph"] == "X":
            job_ends[event["pid"]] = max(job_ends[event["pid"]], event["ts"] + event["dur"])
    delays_us = [event["ts"] - job_ends[event["pid"]] for event in events
                 if event["ph"] == "b" and event["name"] == "reduction"]
    assert len(delays_us) >= 40 and max(delays_us) < 5000


def test_simulated_trace_of_chosen_nodes(tmp_path: Path) -> None:
    path = tmp_path / "trace.json"
    all_tasks = count_tasks(simulate_trace(path, 2))
    events = simulate_trace(path, 2, "--trace-nodes", "n02,n00")
    assert list_node_names(events) == ["n00", "n02"]
    assert count_tasks(events) + count_tasks(simulate_trace(path, 2, "--trace-nodes", "n01")) == all_tasks
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 3, "--trace", path, "--trace-nodes", "n7",
                       expected_code=1)
    assert "n7" in result.stderr and result.stdout == ""


def test_trace_of_a_running_cluster(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 2, "--workers", 2)
    cluster.run.wait_for_lines(1)
    path = tmp_path / "trace.json"
    command = ("trace", "--data-dir", cluster.directory, "--output", path)
    first, last = map(int, re.search(r"steps (\d+) to (\d+)", run_nudge(*command, "--steps", 3).stderr).groups())
    assert last == first + 2
    tasks = count_tasks(read_events(path))

    run_nudge(*command, "--nodes", "n02,n00")
    assert list_node_names(read_events(path)) == ["n00", "n02"]
    assert "no node with this name" in run_nudge(*command, "--nodes", "n7", expected_code=1).stderr
    assert "only later steps" in run_nudge(*command, "--from", 1, expected_code=1).stderr
    cluster.stop_run()
    assert "no node is running" in run_nudge(*command, expected_code=1).stderr
    assert tasks == count_tasks(simulate_trace(path, last, "--trace-from", first, "--trace-steps", 3))
