"""The space that repair leaves for the next commit, if each node of a host has its own file system."""

from cluster_harness import ENDLESS_STEP_COUNT, NUDGE, get_status, wait_until
from test_disk_space import create_mount_prefix

NODE_COUNT = 6
# Each disk holds 12 MiB of a step.
WORKLOAD = """
[mesh]
patches_per_node = 4
patch_cells = 8
fields = 1
[cost]
min_ms = 1
max_ms = 1
[payload]
patch_fraction = 1
size_kib = 1024
"""
DISK_SIZE_MIB = 128


def test_repair_uses_a_nearly_empty_disk_that_no_other_node_shares(processes, tmp_path):
    workload = tmp_path / "workload.toml"
    workload.write_text(WORKLOAD)
    secret_file = tmp_path / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in range(NODE_COUNT)]
    connect_arguments = ["--connect", ",".join(addresses[:-1]), "--secret-file", secret_file]
    nodes = []
    for index, address in enumerate(addresses):
        disk = tmp_path / f"disk{index}"
        # With this --keep-last, later commits do not replace the steps that lose a copy.
        nodes.append(processes.start_process(
            *create_mount_prefix(disk, f"-t tmpfs -o size={DISK_SIZE_MIB}m tmpfs"), NUDGE, "node", workload,
            "--listen", address, "--join", ",".join(addresses), "--secret-file", secret_file, "--data-dir",
            disk / "node", "--workers", 1, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1000, "--cost-scale", 50))
    processes.start_nudge("watch", *connect_arguments).wait_for_lines(2)
    assert len(get_status(*connect_arguments)["nodes"]) == NODE_COUNT
    nodes[-1].process.kill()

    def has_three_copies():
        status = get_status(*connect_arguments)
        return len(status["nodes"]) == NODE_COUNT - 1 and status["min_copies"] == 3

    wait_until(lambda: len(get_status(*connect_arguments)["nodes"]) == NODE_COUNT - 1, "the node is evicted")
    wait_until(has_three_copies, "min_copies is 3")
