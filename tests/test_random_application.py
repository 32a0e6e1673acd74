"""Random valid programs of the core API give the reference's digests on a cluster, also under faults.

NUDGE_APPLICATION_SEEDS=FIRST-LAST runs other programs.
"""

import os
import random
from pathlib import Path

import pytest

from cluster_harness import run_program

PROGRAM = "random_application"
FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_APPLICATION_SEEDS", "1-4").split("-"))

pytestmark = pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))


@pytest.fixture
def workload(tmp_path: Path, seed: int) -> Path:
    path = tmp_path / "seed.txt"
    path.write_text(str(seed))
    return path


def choose_cluster_options(generator: random.Random) -> list[object]:
    return ["--nodes", generator.choice([3, 4, 5]), "--workers", generator.choice([1, 2, 8]), "--policy",
            generator.choice(["tiles", "tiles", "shuffle"])]


def test_simulated_faults_break_no_promise(workload: Path, seed: int) -> None:
    run_program(PROGRAM, "simulate", workload, "--steps", 20, "--seed", seed, "--faults",
                *choose_cluster_options(random.Random(seed)))


def test_run_that_resumes_on_other_nodes_has_the_reference_digests(workload: Path, data_directory: Path,
                                                                   seed: int) -> None:
    generator = random.Random(seed)
    for step_count in (10, 20):
        run = run_program(PROGRAM, "run", workload, "--steps", step_count, "--data-dir", data_directory,
                          *choose_cluster_options(generator))
    assert run.stdout == run_program(PROGRAM, "reference", workload, "--steps", 20, "--cost-scale", 0).stdout
