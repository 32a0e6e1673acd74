"""A stage may receive many messages that arrived before it was built."""

from pathlib import Path

from cluster_harness import BINARY_DIRECTORY, ProcessGroup, wait_until


def test_stage_with_very_many_early_messages_evicts_no_node(processes: ProcessGroup, tmp_path: Path) -> None:
    workload = tmp_path / "input.txt"
    workload.write_text("step_count 1\npatch_count 2\nround_count 600001\nhas_backlog 1\n")
    run = processes.start_process(BINARY_DIRECTORY / "chain_application", "run", workload, "--scale", 1, "--nodes", 4,
                                  "--data-dir", tmp_path / "data")
    wait_until(lambda: "evicting" in run.read_stderr() or run.read_lines(), "an eviction or the commit")
    assert "evicting" not in run.read_stderr()
