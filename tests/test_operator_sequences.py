"""Seeded sequences of operator commands on real processes, checked against a model of the readable steps.

NUDGE_SEQUENCE_SEEDS=FIRST-LAST runs other seeds. The output of a failed test lists the commands.
"""

import copy
import os
import random
import re
import shutil
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster, ProcessGroup,
                             compute_reference, get_status, run_nudge, wait_until)
from retention_model import RetentionModel
from test_damaged_storage import check_export

FIRST_SEED, LAST_SEED = map(int, os.environ.get("NUDGE_SEQUENCE_SEEDS", "0-3").split("-"))
OPERATION_COUNT = 12
CONSUMER = "reader"
PRUNE_PATTERN = r"steps up to (\d+)(?: that are not multiples of (\d+))?(?:, except the archive's newest step (\d+))?"


@dataclass
class Run:
    directory: Path
    model: RetentionModel
    origin_step: int = 0
    node_count: int = 3
    backups: list["Run"] = field(default_factory=list)

    def get_data_options(self) -> list[object]:
        return ["--data-dir", self.directory / "data"]

    def get_archive_options(self) -> list[object]:
        return ["--archive", self.directory / "archive"] if self.model.has_archive else []

    def get_location(self) -> list[object]:
        return self.get_data_options() + self.get_archive_options()


def run_command(*arguments: object, expected_code: int = 0) -> str:
    """Returns stdout."""
    print("nudge", *arguments)
    return run_nudge(*arguments, expected_code=expected_code).stdout


def list_steps(location: list[object]) -> set[int]:
    """Without --archive, omits the steps that only a former archive of the run has."""
    lines = run_nudge("list-steps", *location).stdout.splitlines()
    return {int(line.split()[0]) for line in lines if "nodes" in line or "--archive" in location}


def parse_pruned_steps(output: str) -> set[int]:
    if not (match := re.search(PRUNE_PATTERN, output)):
        assert "needs every step" in output
        return set()
    return select_pruned_steps(*(int(group or 0) for group in match.groups()))


def select_pruned_steps(last_step: int, keep_every: int, kept_step: int) -> set[int]:
    return {step for step in range(1, last_step + 1) if not keep_every or step % keep_every} - {kept_step}


class OperatorSequence:
    def __init__(self, seed: int, processes: ProcessGroup, directory: Path) -> None:
        self.random = random.Random(seed)
        self.processes = processes
        self.directory = directory
        self.directory_count = 0
        self.runs = [Run(self.create_directory(), RetentionModel(has_archive=seed % 4 != 3))]

    def run_operations(self) -> None:
        operations = [self.resume_run, self.resume_on_empty_disks, self.continue_run, self.copy_run, self.restore_run,
                      self.restore_one_directory, self.prune_stopped_run, self.prune_one_directory,
                      self.prune_with_wrong_archive, self.operate_running_cluster, self.operate_running_cluster]
        self.resume_run(self.runs[0])
        self.create_backup(self.runs[0])
        for operation in self.random.sample(operations * 2, OPERATION_COUNT):
            run = self.random.choice([self.runs[0], *self.runs])
            print(operation.__name__, run.directory.name, run.model)
            others = [other for each in self.runs for other in (each, *each.backups) if other is not run]
            expected_listings = [list_steps(other.get_location()) for other in others]
            operation(run)
            self.check_run(run)
            assert [list_steps(other.get_location()) for other in others] == expected_listings
            if self.random.random() < 0.3:
                self.create_backup(run)
        for run in self.runs:
            for each in run, *run.backups:
                self.check_run(each)

    def create_directory(self) -> Path:
        self.directory_count += 1
        directory = self.directory / f"run-{self.directory_count}"
        directory.mkdir()
        return directory

    def choose_step(self, steps: set[int]) -> int:
        """Returns 0 if there is none. Draws one number, so the step of a stop does not change later operations."""
        return (sorted(steps) or [0])[int(self.random.random() * len(steps))]

    def check_run(self, run: Run) -> None:
        model, location = run.model, run.get_location()
        listed_steps = list_steps(location)
        assert model.get_required_steps() <= listed_steps and not model.pruned_steps & listed_steps
        verified_steps = re.findall(r"^step (\d+):", run_nudge("verify", *location).stdout, re.MULTILINE)
        assert set(map(int, verified_steps)) == listed_steps
        expected_digests = compute_reference(SMALL_WORKLOAD, 3, model.committed_step)
        assert run_nudge("watch", *location).stdout.splitlines() == expected_digests
        check_export(self.choose_step(listed_steps), self.directory, *location)
        if step := self.choose_step(set(range(1, model.committed_step)) - listed_steps):
            run_nudge("export", *location, "--step", step, "--format", "raw", "--output", self.directory / "run.raw",
                      expected_code=1)
        status = get_status(*location)
        assert (status["committed_step"], status["warnings"]) == (model.committed_step, [])
        assert status["consumers"] == ({} if model.consumer_position is None else {CONSUMER: model.consumer_position})
        if model.has_archive:
            assert model.archived_steps <= list_steps(run.get_archive_options()) <= listed_steps
            assert not (run.directory / "archive" / "unconfirmed.txt").exists()

    def choose_run_options(self, run: Run) -> list[object]:
        options: list[object] = ["--scale", 3, *run.get_archive_options()]
        if self.random.random() < 0.5:
            keep_last, keep_every = self.random.choice([0, 1, 2, 5]), self.random.choice([0, 2, 3, 4])
            run.model.change_rule(keep_last, keep_every)
            for name, value in ("keep-last", keep_last), ("keep-every", keep_every):
                options += [f"--{name}", value] if value else ["--reset", name]
        if self.random.random() < 0.2 and run.model.consumer_position is None:
            run.model.consumer_position = 0
            options += ["--consumer", CONSUMER]
        return options

    def resume_run(self, run: Run, *options: object) -> None:
        last_step = run.model.committed_step + self.random.randint(1, 9)
        run_command("run", SMALL_WORKLOAD, "--nodes", run.node_count, *run.get_data_options(), "--steps", last_step,
                    "--cost-scale", 0, *self.choose_run_options(run), *options)
        run.model.finish_invocation(last_step)

    def resume_on_empty_disks(self, run: Run) -> None:
        if run.model.has_archive:
            shutil.rmtree(run.directory / "data")
            run.model.erase_disks()
            run.backups.clear()
            run.node_count = self.random.randint(3, 4)
            if self.random.random() < 0.5:
                self.prune_location(run.model, run.get_archive_options())
        self.resume_run(run)

    def continue_run(self, source: Run) -> None:
        step = self.choose_step(source.model.get_required_steps())
        run = Run(self.create_directory(), RetentionModel(self.random.random() < 0.7, step), origin_step=step)
        uses_archive = self.random.random() < 0.5 and step in source.model.archived_steps
        self.resume_run(run, "--from", source.directory / ("archive" if uses_archive else "data"), "--from-step", step)
        self.runs.append(run)
        self.check_run(run)

    def copy_directory(self, source: Path, target: Path) -> None:
        command = ["cp", self.random.choice(["-aT", "-alT"]), str(source), str(target)]
        print(*command)
        shutil.rmtree(target)
        subprocess.run(command, check=True)

    def create_backup(self, run: Run) -> None:
        backup = Run(self.create_directory(), copy.deepcopy(run.model), run.origin_step, run.node_count)
        self.copy_directory(run.directory, backup.directory)
        if self.random.random() < 0.5:
            self.prune_stopped_run(backup)
        run.backups.append(backup)

    def copy_run(self, original: Run) -> None:
        self.create_backup(original)
        run = original.backups.pop()
        self.runs.append(run)
        if run.model.has_archive and self.random.random() < 0.4:
            # The stored archive is the original's, which must not change.
            run.model.has_archive, run.model.archived_steps = False, set()
            options = self.choose_prune_rule(run.model)[2]
            run.model.prune_steps(parse_pruned_steps(run_command("prune", *run.get_data_options(), *options)))
            self.resume_run(run, "--reset", "archive")
        else:
            self.resume_run(run)
        self.check_run(run)

    def restore_run(self, run: Run) -> None:
        if run.backups:
            del run.backups[self.random.randrange(len(run.backups)) + 1:]
            self.copy_directory(run.backups[-1].directory, run.directory)
            run.model = copy.deepcopy(run.backups[-1].model)
        self.resume_run(run)

    def restore_one_directory(self, run: Run) -> None:
        if run.backups:
            path = f"data/n{self.random.randrange(run.node_count):02}"
            self.copy_directory(self.random.choice(run.backups).directory / path, run.directory / path)
        self.resume_run(run)

    def choose_prune_rule(self, model: RetentionModel) -> tuple[int, int, list[object]]:
        """Returns the effective --keep-last and --keep-every, and the options."""
        keep_last, keep_every = model.keep_last, model.keep_every
        options: list[object] = []
        if self.random.random() < 0.6:
            keep_every = self.random.choice([0, 4, 5, 6])
            options += ["--keep-every", keep_every]
        if self.random.random() < 0.5 or not (keep_last or keep_every):
            keep_last = self.random.randint(1, 4)
            options += ["--keep-last", keep_last]
        return keep_last, keep_every, options

    def prune_location(self, model: RetentionModel, location: list[object],
                       partial_location: list[object] | None = None) -> None:
        """`prune` gets `partial_location`, if any. That may know fewer commits, so that fewer steps are deleted."""
        keep_last, keep_every, options = self.choose_prune_rule(model)
        options += partial_location or location
        expected_steps = select_pruned_steps(model.compute_horizon(keep_last, keep_every), keep_every, 0)
        former_steps = list_steps(location)
        announced_steps = parse_pruned_steps(run_command("prune", *options, "--dry-run"))
        assert announced_steps <= expected_steps if partial_location else announced_steps == expected_steps
        assert list_steps(location) == former_steps
        assert parse_pruned_steps(run_command("prune", *options)) == announced_steps
        assert list_steps(location) == former_steps - announced_steps
        model.prune_steps(announced_steps)

    def prune_stopped_run(self, run: Run) -> None:
        self.prune_location(run.model, run.get_location())

    def prune_one_directory(self, run: Run) -> None:
        directory = run.directory / f"data/n{self.random.randrange(run.node_count):02}"
        self.prune_location(run.model, run.get_location(), ["--data-dir", directory, *run.get_archive_options()])
        self.resume_run(run)

    def prune_with_wrong_archive(self, run: Run) -> None:
        locations = [run.get_data_options() + other.get_archive_options() for other in self.runs
                     if other.model.has_archive and other.origin_step != run.origin_step]
        if run.model.has_archive:
            locations += [backup.get_data_options() + run.get_archive_options() for backup in run.backups
                          if backup.model.committed_step < run.model.committed_step]
        for location in locations:
            run_command("prune", *location, "--keep-last", 1, "--keep-every", 0, expected_code=1)

    def advance_consumer(self, model: RetentionModel, cluster: LocalCluster, position: int) -> None:
        command = [str(NUDGE), "watch", "--data-dir", str(cluster.directory), "--consumer", CONSUMER, "--from",
                   str(position), "--acknowledge"]

        def acknowledge_step() -> bool:
            print(*command)
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as watch:
                # `watch` records a position at most twice a second.
                time.sleep(1)
                watch.communicate(b"\n", TIMEOUT_S)
            return bool(cluster.get_status()["consumers"] == {CONSUMER: position})

        wait_until(acknowledge_step, "the position is logged")
        model.consumer_position = position

    def operate_running_cluster(self, run: Run) -> None:
        model = run.model
        options = self.choose_run_options(run)
        print("nudge run in the background", *options)
        cluster = LocalCluster(self.processes, run.directory / "data", SMALL_WORKLOAD, run.node_count, "--steps",
                               ENDLESS_STEP_COUNT, "--cost-scale", 10, *options)
        wait_until(lambda: cluster.get_status()["committed_step"] > model.committed_step + 2, "3 steps are committed")
        location = self.random.choice([run.get_data_options(), cluster.get_connect_arguments()])
        if model.consumer_position is not None:
            position = self.choose_step(set(range(model.consumer_position + 1, model.committed_step + 3)))
            if self.random.random() < 0.6:
                self.advance_consumer(model, cluster, position)
            else:
                run_command("remove-consumer", CONSUMER, *location)
                model.consumer_position = None
        keep_last, keep_every, options = self.choose_prune_rule(model)
        pruned_steps = set()
        if self.random.random() < 0.7:
            pruned_steps = parse_pruned_steps(run_command("prune", *location, *run.get_archive_options(), *options))
        model.finish_invocation(int(cluster.stop_run()[-1].split()[1]))
        assert pruned_steps <= select_pruned_steps(model.compute_horizon(keep_last, keep_every), keep_every, 0)
        model.prune_steps(pruned_steps)
        # A stop does not wait for a repair or a compaction.
        self.random.choice([self.resume_run, self.resume_on_empty_disks])(run)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_operations_keep_the_required_steps(seed: int, processes: ProcessGroup, tmp_path: Path) -> None:
    OperatorSequence(seed, processes, tmp_path).run_operations()
