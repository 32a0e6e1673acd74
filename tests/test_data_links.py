"""Nodes of many workers store large steps through link threads, over TCP and over shared memory."""

import os
import signal
from pathlib import Path

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, BackgroundProcess, ProcessGroup, compute_reference


def list_link_thread_ids(node: BackgroundProcess) -> list[int]:
    threads = Path(f"/proc/{node.process.pid}/task").iterdir()
    return [int(thread.name) for thread in threads if (thread / "comm").read_text().strip() == "nudge-link"]


@pytest.mark.parametrize("advertised_host", ["localhost", "127.0.0.1"], ids=["tcp", "shared_memory"])
def test_large_steps_survive_a_kill_and_a_pause(advertised_host: str, processes: ProcessGroup, tmp_path: Path,
                                                monkeypatch: pytest.MonkeyPatch) -> None:
    for variable in ("ASAN_OPTIONS", "UBSAN_OPTIONS", "TSAN_OPTIONS"):
        monkeypatch.setenv(variable, f"log_path={tmp_path / 'sanitizer'}:halt_on_error=1")
    workload = tmp_path / "workload.toml"
    workload.write_text("mesh = {patches_per_node = 32, patch_cells = 64, fields = 4}\n")
    secret_file = tmp_path / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    worker_counts = [8, 8, 12, 4, 1]
    listen_addresses = [processes.reserve_address() for _ in worker_counts]
    addresses = [address.replace("127.0.0.1", advertised_host) for address in listen_addresses]
    nodes = [processes.start_nudge("node", workload, "--scale", 5, "--steps", ENDLESS_STEP_COUNT, "--cost-scale", 0,
                                   "--keep-last", 2, "--workers", worker_count, "--pin", "--first-core", 12 * index,
                                   "--listen", listen_addresses[index], "--advertise", addresses[index], "--join",
                                   ",".join(addresses), "--data-dir", tmp_path / f"n{index}", "--secret-file",
                                   secret_file)
             for index, worker_count in enumerate(worker_counts)]
    connect_arguments = ["--connect", ",".join(addresses), "--secret-file", secret_file]
    watch = processes.start_nudge("watch", *connect_arguments)
    watch.wait_for_lines(4)
    # A thread that a pinned worker has started would have only that worker's core.
    process_cores = os.sched_getaffinity(nodes[0].process.pid)
    assert [os.sched_getaffinity(thread_id) for thread_id in list_link_thread_ids(nodes[0])] == [process_cores] * 5
    # Only the threads of the bulk links give way to the workers. On a node of 4 workers, none does.
    for node, expected_policies in [(nodes[0], [os.SCHED_OTHER] * 2 + [os.SCHED_BATCH] * 3),
                                    (nodes[3], [os.SCHED_OTHER] * 2)]:
        assert sorted(map(os.sched_getscheduler, list_link_thread_ids(node))) == expected_policies

    # A link may stall on a loaded machine, but none may break without a fault.
    assert [path for path in tmp_path.glob("n*/node.log") if "is broken: using the main link" in path.read_text()] == []

    nodes[1].process.kill()
    watch.wait_for_more_lines(4)
    nodes[2].process.send_signal(signal.SIGSTOP)
    watch.wait_for_more_lines(4)
    nodes[2].process.send_signal(signal.SIGCONT)
    watch.wait_for_more_lines(4)
    lines = watch.read_lines()
    assert [path.read_text() for path in tmp_path.glob("sanitizer.*")] == []
    assert lines == compute_reference(workload, 5, len(lines))
