"""Random campaigns: invocations with changing options that end abruptly, and damage to 2 disks between them.

NUDGE_CAMPAIGN_SEEDS=FIRST-LAST runs other seeds.
"""

import os
import random
import re
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, LocalCluster, ProcessGroup, compute_reference,
                             export_reference, export_step, get_status, is_process_alive, run_nudge, wait_until)

FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_CAMPAIGN_SEEDS", "1-3").split("-"))
SCALE = 3
INVOCATION_COUNT = 4


def generate_workload(generator: random.Random) -> str:
    return f"""seed = {generator.randrange(1 << 30)}
[mesh]
patches_per_node = {generator.randint(3, 8)}
patch_cells = {generator.choice([4, 6, 10])}
fields = {generator.randint(1, 3)}
regrid_interval = {generator.randint(1, 3)}
[steps]
stages = {generator.randint(1, 2)}
dt_reduction = "{generator.choice(["every_step", "lagged", "none"])}"
solver_iterations = [0, {generator.randint(0, 2)}]
retry_probability = {generator.choice([0, 0.2])}
[cost]
min_ms = 1.0
max_ms = 3.0
[payload]
patch_fraction = {generator.choice([0, 0.2])}
size_kib = 150
modified_kib = 3
[[flares]]
area_fraction = 0.1
count = 1
refine_levels = {generator.randint(0, 2)}
speed = 0.4
lifetime_steps = 9
"""


def flip_bit(path: Path, generator: random.Random) -> None:
    content = bytearray(path.read_bytes())
    if content:
        content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
    path.write_bytes(content)


def truncate_file(path: Path, generator: random.Random) -> None:
    os.truncate(path, generator.randint(0, path.stat().st_size))


def delete_file(path: Path, generator: random.Random) -> None:
    path.unlink()


FILE_FAULTS: list[Callable[[Path, random.Random], None]] = [flip_bit, truncate_file, delete_file]


class Campaign:
    """Knows which steps were acknowledged and must be saved, independently of what the cluster says."""

    def __init__(self, processes: ProcessGroup, seed: int) -> None:
        self.processes = processes
        self.generator = random.Random(seed)
        self.root = processes.output_directory
        self.directory = self.root / "cluster"
        self.workload = self.root / "workload.toml"
        self.workload.write_text(generate_workload(self.generator))
        self.commit_interval = self.generator.choice([1, 1, 3])
        self.keep_every = self.generator.choice([0, 0, 6])
        self.archive = ["--archive", self.root / "archive"] if self.generator.random() < 0.4 else []
        self.location = ["--data-dir", self.directory, *self.archive]
        self.node_count = 0
        self.acknowledged_lines: list[str] = []

    def start_run(self, node_count: int, step_count: int) -> LocalCluster:
        options = ["--scale", SCALE, "--steps", step_count, "--commit-interval", self.commit_interval, *self.archive,
                   "--workers", self.generator.randint(1, 2),
                   "--policy", self.generator.choice(["tiles", "shuffle", "barrier", "none"])]
        if self.keep_every:
            options += ["--keep-every", self.keep_every, "--keep-last", self.generator.randint(1, 3)]
        print("run", node_count, *options)
        return LocalCluster(self.processes, self.directory, self.workload, node_count, *options)

    def check_lines(self, lines: list[str]) -> None:
        assert lines[:len(self.acknowledged_lines)] == self.acknowledged_lines, "an acknowledged step was rolled back"
        last_step = len(lines) * self.commit_interval
        reference = compute_reference(self.workload, SCALE, last_step)
        assert lines == reference[self.commit_interval - 1::self.commit_interval]
        self.acknowledged_lines = lines

    def check_stored_steps(self) -> None:
        self.check_lines(run_nudge("watch", *self.location).stdout.splitlines())
        last_step = len(self.acknowledged_lines) * self.commit_interval
        assert get_status(*self.location)["committed_step"] == last_step
        period = self.keep_every or self.commit_interval
        saved_steps = range(period, last_step + 1, period)
        for step in [last_step, *self.generator.sample(saved_steps, min(3, len(saved_steps)))]:
            exported = export_step(step, self.root / "run.raw", *self.location)
            is_equal = exported == export_reference(self.workload, SCALE, step, self.root / "reference.raw")
            assert is_equal, f"step {step} differs from the reference"

    def run_until_ended(self) -> None:
        """Ends the invocation only once the damage of the previous one is repaired."""
        self.node_count = self.generator.randint(3, 7)
        cluster = self.start_run(self.node_count, ENDLESS_STEP_COUNT)
        cluster.run.wait_for_lines(len(self.acknowledged_lines) + 3)
        cluster.wait_for_status(state="running", min_copies=3, node_count=len(cluster.nodes))
        wait_until(self.has_three_intact_copies, "verify finds 3 copies of the earlier steps")
        time.sleep(self.generator.random() / 2)
        signal_number = self.generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        print("signal", signal_number.name)
        cluster.run.process.send_signal(signal_number)
        self.check_lines(cluster.run.wait_for_exit(EXIT_RESUMABLE if signal_number == signal.SIGTERM else -9))
        wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "the nodes are dead")

    def has_three_intact_copies(self) -> bool:
        verify = self.processes.start_nudge("verify", "--data-dir", self.directory)
        verify.process.wait()
        counts = re.findall(r"step (\d+): (\d+) copies", verify.stdout_path.read_text())
        last_step = len(self.acknowledged_lines) * self.commit_interval
        return all(int(count) >= 3 for step, count in counts if int(step) <= last_step)

    def identify_backup(self, restored: Path, directories: list[Path]) -> None:
        """A backup without a key, a readable log and a segment of the others is refused, until it gets a key."""
        others = [directory for directory in directories if directory != restored]
        shares_segment = any((other / path.name).exists() for other in others for path in restored.glob("*.segment"))
        if shares_segment or any(restored.glob("run-*.key")) or not any(restored.glob("*.segment")):
            return
        status = self.processes.start_nudge("status", "--data-dir", restored)
        if status.process.wait() != 0:
            shutil.copy(next(key for other in others for key in other.glob("run-*.key")), restored)

    def damage_two_disks(self) -> None:
        """A backup is an older state of a directory, from the end of an earlier invocation."""
        directories = sorted(path for path in self.directory.glob("n*") if not (path / "drained").exists())
        for directory in self.generator.sample(directories, 2):
            backup = self.root / f"backup-{directory.name}"
            kind = self.generator.choice(["wipe", "files", "files"] + ["restore"] * 3 * backup.exists())
            print(kind, directory.name)
            if kind == "files":
                for path in sorted(directory.iterdir()):
                    if self.generator.random() < 0.5:
                        self.generator.choice(FILE_FAULTS)(path, self.generator)
                continue
            shutil.rmtree(directory)
            if kind == "restore":
                shutil.copytree(backup, directory)
                self.identify_backup(directory, directories)
        for directory in directories:
            if directory.exists() and not (self.root / f"backup-{directory.name}").exists():
                shutil.copytree(directory, self.root / f"backup-{directory.name}")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_acknowledged_steps_survive_random_campaign(processes: ProcessGroup, seed: int) -> None:
    campaign = Campaign(processes, seed)
    for _ in range(INVOCATION_COUNT):
        campaign.run_until_ended()
        campaign.damage_two_disks()
        campaign.check_stored_steps()
        if campaign.generator.random() < 0.5:
            # Computes nothing, so it can't hide a rollback by committing the same steps again.
            campaign.check_lines(campaign.start_run(campaign.node_count, 1).run.wait_for_exit())
    last_step = (len(campaign.acknowledged_lines) + 2) * campaign.commit_interval
    campaign.check_lines(campaign.start_run(4, last_step).run.wait_for_exit())
    campaign.check_stored_steps()
