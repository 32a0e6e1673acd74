"""benchmarks/time_breakdown.py on a trace with known figures, and on the files of real nodes."""

import json
import shutil

import pytest

from cluster_harness import NUDGE, REPOSITORY, SMALL_WORKLOAD, run_program

SCRIPT = REPOSITORY / "benchmarks/time_breakdown.py"


def compute_rows(*arguments):
    rows = [line.strip("| ").split(" | ") for line in run_program(SCRIPT, *arguments).stdout.splitlines()]
    return {name: cells for name, *cells in rows}


def create_node_events(index, task_ms):
    """Step 1 ends at 10 ms. A task of step 2 starts at 12 ms, and is on the CPU for all but 1 ms."""
    events = [{"ph": "M", "name": "process_name", "args": {"name": f"n{index}"}},
              {"ph": "M", "name": "thread_name", "args": {"name": "worker 0"}}]
    for step, start_ms, duration_ms, result_ms in [(1, 0, 10, 12), (2, 12, task_ms, 115)]:
        events += [{"ph": "X", "cat": "compute", "name": "task", "args": {"step": step}, "ts": 1000 * start_ms,
                    "dur": 1000 * duration_ms, "tdur": 1000 * (duration_ms - 1)},
                   {"ph": "b", "name": "reduction", "id": index, "args": {"step": step},
                    "ts": 1000 * (start_ms + duration_ms)},
                   {"ph": "e", "name": "reduction", "id": index, "ts": 1000 * result_ms}]
    return [event | {"pid": index} for event in events]


def test_tables_of_a_trace_with_one_late_node(tmp_path):
    task_times_ms = [20] * 5 + [30] * 4 + [100]
    events = [event for index, task_ms in enumerate(task_times_ms) for event in create_node_events(index, task_ms)]
    (tmp_path / "trace.json").write_text(json.dumps({"traceEvents": events}))
    rows = compute_rows("--trace", tmp_path / "trace.json")
    assert rows["step: jobs finished"] == ["22.0", "32.0", "102", "70.0"]
    assert rows["step: last reduction known"] == ["105", "105", "105", "0.0"]
    assert rows["reduction"] == ["1.0", "2.0", "83.0", "83.0"]
    assert rows["CPU time of application tasks"] == ["24.1", "99.0", "99.0"]
    assert rows["in jobs, but in the runtime or off the CPU"] == ["0.9", "1.0", "1.0"]
    assert rows["no job, and a reduction is open"] == ["7.0", "2.0", "2.0"]
    assert "The last nodes: n9" in rows


def test_tables_of_real_nodes(processes, tmp_path):
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("s" * 32)
    addresses = [processes.reserve_address() for _ in range(3)]
    location = ["--connect", addresses[0], "--secret-file", tmp_path / "secret"]
    nodes = []
    for index, address in enumerate(addresses):
        (tmp_path / f"machines/n{index}").mkdir(parents=True)
        # The node ends with its parent, which is the only process that a failed test kills.
        nodes.append(processes.start_process(
            REPOSITORY / "benchmarks/sample_host.py", tmp_path / f"machines/n{index}/host.json", "--", "setpriv",
            "--pdeathsig", "KILL", NUDGE, "node", SMALL_WORKLOAD, "--steps", 10**6, "--name", f"n{index}",
            "--listen", address, "--join", ",".join(addresses), "--data-dir", tmp_path / f"data{index}",
            "--secret-file", tmp_path / "secret", "--keep-last", 2, "--verbose"))
    watch = processes.start_nudge("watch", *location, "--report", tmp_path / "report.json")
    watch.wait_for_lines(1)
    run_program(NUDGE, "trace", *location, "--steps", 40, "--output", tmp_path / "trace.json")
    run_program(NUDGE, "stop", *location)
    watch.wait_for_exit()
    for index, node in enumerate(nodes):
        node.wait_for_exit(expected_code=75)
        shutil.copy(tmp_path / f"data{index}/node.log", tmp_path / f"machines/n{index}")

    rows = compute_rows("--trace", tmp_path / "trace.json", "--report", tmp_path / "report.json", "--machines",
                        tmp_path / "machines")
    last_times = {name: float(cells[2].replace(",", "")) for name, cells in rows.items()
                  if name.startswith(("start:", "step:"))}
    for names in [["start: process started", "start: cluster formed", "start: first commit"],
                  ["start: cluster formed", "start: state is running"],
                  ["step: jobs finished", "step: own records on 3 disks", "step: commit known"]]:
        assert sorted(names, key=last_times.__getitem__) == names
    assert {"halo", "reduction", "copy", "commit", "exit, from the last commit"} <= set(rows)
    assert float(rows["workers, with polling, %"][0]) > 0
    report = json.loads((tmp_path / "report.json").read_text())
    assert float(rows["elapsed, with the cold start"][0]) == pytest.approx(3.6e6 / report["steps_per_hour"], abs=0.6)
