"""Random programs on real nodes of many workers over TCP. The simulator cannot show races between workers.

No reduction separates the steps of these programs, and each step leaves some chunks unchanged.
"""

import os
import random
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, ProcessGroup, run_program, wait_until

FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_WORKER_SEEDS", "0-2").split("-"))
SEEDS = range(FIRST_SEED, LAST_SEED + 1)
CHUNK_KIB = 64


def check_run_over_tcp(program: str, input_path: Path, generator: random.Random, processes: ProcessGroup) -> None:
    """Checks that 3 fault-free nodes commit the steps of `reference`."""
    secret_file = input_path.parent / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    listen_addresses = [processes.reserve_address() for _ in range(3)]
    # Nodes share no memory if they advertise another name than they listen on.
    addresses = [address.replace("127.0.0.1", "localhost") for address in listen_addresses]
    arguments = [input_path, "--scale", 3, "--commit-interval", generator.choice([1, 1, 1, 3])]
    options = ["--keep-last", 2, "--keep-every", generator.choice([6, 900]), "--join", ",".join(addresses),
               "--policy", generator.choice(["tiles", "tiles", "shuffle"]), "--secret-file", secret_file]
    nodes = [processes.start_process(BINARY_DIRECTORY / program, "node", *arguments, *options, "--workers",
                                     generator.choice([4, 8, 12]), "--listen", listen_addresses[index], "--advertise",
                                     addresses[index], "--data-dir", input_path.parent / f"n{index}")
             for index in range(3)]
    expected_lines = run_program(program, "reference", *arguments).stdout.splitlines()

    def have_nodes_ended() -> bool:
        exit_codes = [node.process.poll() for node in nodes]
        return any(exit_codes) or None not in exit_codes

    wait_until(have_nodes_ended, "all nodes have ended, or one has failed")
    for node in sorted(nodes, key=lambda node: node.process.returncode is None):
        node.wait_for_exit()
    directories = [input_path.parent / f"n{index}" for index in range(3)]
    assert run_program(program, "watch", "--data-dir", *directories).stdout.splitlines() == expected_lines


@pytest.mark.parametrize("seed", SEEDS)
def test_mesh_program_matches_the_reference(seed, processes, tmp_path):
    generator = random.Random(seed)
    chunk_count = generator.randint(2, 3)
    input_path = tmp_path / "workload.toml"
    input_path.write_text(f"""
        seed = {seed}
        mesh = {{patches_per_node = {generator.randint(64, 120)}, patch_cells = 16, fields = {generator.randint(1, 3)}}}
        steps = {{count = 40, interior_tasks = {generator.randint(0, 1)}, dt_reduction = "none"}}
        cost = {{min_ms = 0.01, max_ms = {generator.choice([0.02, 0.05, 0.3])}}}
        payload = {{patch_fraction = 1, size_kib = {chunk_count * CHUNK_KIB}, modified_kib = {CHUNK_KIB}}}
        flares = [{{area_fraction = 0.05, count = 1, speed = 0.5, refine_levels = {generator.randint(0, 1)}}}]
        """)
    check_run_over_tcp("nudge", input_path, generator, processes)


@pytest.mark.parametrize("seed", SEEDS)
def test_core_api_program_matches_the_reference(seed, processes, tmp_path):
    generator = random.Random(seed)
    parameters = {"step_count": 40, "patch_count": generator.randint(150, 300), "round_count": generator.randint(1, 2),
                  "patch_bytes": generator.randint(2, 3) * CHUNK_KIB << 10, "written_bytes": CHUNK_KIB << 10,
                  "message_bytes": generator.choice([8, 4096, 2 * CHUNK_KIB << 10])}
    input_path = tmp_path / "input.txt"
    input_path.write_text("".join(f"{name} {value}\n" for name, value in parameters.items()))
    check_run_over_tcp("chain_application", input_path, generator, processes)
