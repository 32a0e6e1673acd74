"""Audits of tasks that start while other tasks of their patch run."""

import json

import pytest

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, read_peak_memory_bytes, run_program

MIB = 1 << 20


def test_task_with_an_empty_range_passes_its_audit(tmp_path):
    workload = ["--steps", 50, "--set", "element_count=5", "--set", "task_count=8"]
    output = run_program("sliced_application", "run", *workload, "--nodes", 3, "--workers", 4, "--audit-fraction", 1,
                         "--data-dir", tmp_path).stdout
    assert output == run_program("sliced_application", "reference", *workload).stdout


@pytest.mark.parametrize("parameter, expected_error", [("clears_next_element", "write to an input"),
                                                       ("reads_next_element", "is nondeterministic")])
def test_audit_finds_an_overrun_of_a_range_in_a_large_block(tmp_path, parameter, expected_error):
    result = run_program("sliced_application", "run", "--steps", 100, "--set", f"element_count={2 * MIB // 8}", "--set",
                         f"{parameter}=1", "--nodes", 3, "--audit-fraction", 1, "--keep-last", 1, "--data-dir",
                         tmp_path, expected_code=1)
    assert expected_error in result.stderr


@pytest.mark.memory_bound
def test_memory_bound_holds_with_audits_of_small_ranges(processes, data_directory):
    block_bytes = 8 * MIB
    worker_count = 4
    run = processes.start_process(BINARY_DIRECTORY / "sliced_application", "run", "--steps", ENDLESS_STEP_COUNT,
                                  "--set", f"element_count={block_bytes // 8}", "--set", "task_count=128", "--nodes", 3,
                                  "--workers", worker_count, "--audit-fraction", 1, "--keep-last", 1, "--data-dir",
                                  data_directory)
    run.wait_for_lines(2)
    nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
    assert max(read_peak_memory_bytes(node["pid"]) for node in nodes) < 5 * block_bytes + 100 * MIB
