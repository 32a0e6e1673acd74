"""The commit files are copied, counted, scrubbed and repaired like the records of saved steps."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, ProcessGroup, run_program, wait_until

SPECTRUM = BINARY_DIRECTORY / "spectrum_application"
# 16 commits of this many values fill a commit file.
VALUE_COUNT = 4096
FINAL_STEP = 200


class SpectrumRun:
    """A run of spectrum_application on 3 nodes, which keeps every tenth step."""

    def __init__(self, tmp_path: Path) -> None:
        self.directory = tmp_path / "cluster"
        input_path = tmp_path / "value_count"
        input_path.write_text(str(VALUE_COUNT))
        self.arguments = ["run", input_path, "--nodes", 3, "--data-dir", self.directory, "--keep-every", 10]

    def run_until_step(self, final_step: int) -> None:
        run_program(SPECTRUM, *self.arguments, "--steps", final_step)

    def run_command(self, command: str, *options: str, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
        return run_program(SPECTRUM, command, "--data-dir", self.directory, *options, expected_code=expected_code)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").stdout)

    def get_node_directory(self, node_index: int) -> Path:
        return sorted(path for path in self.directory.iterdir() if (path / "control.id").exists())[node_index]

    def list_commit_files(self, node_index: int) -> list[Path]:
        return sorted(self.get_node_directory(node_index).glob("commits-*.log"))

    def read_history(self, node_index: int) -> dict[str, int]:
        return {path.name: hash(path.read_bytes()) for path in self.list_commit_files(node_index)}


@pytest.fixture
def finished_run(tmp_path: Path) -> SpectrumRun:
    run = SpectrumRun(tmp_path)
    run.run_until_step(FINAL_STEP)
    return run


def flip_bit(path: Path, offset: int) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


DAMAGE_FUNCTIONS = {
    "flipped": lambda path: flip_bit(path, 120_000),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[:4096]),
    "missing": lambda path: path.unlink(),
}


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_verify_reports_a_damaged_commit_file_and_the_final_repair_restores_it(
    finished_run: SpectrumRun, damage: str
) -> None:
    expected_history = finished_run.read_history(2)
    paths = [finished_run.list_commit_files(node_index)[1] for node_index in (0, 1)]
    for path in paths:
        DAMAGE_FUNCTIONS[damage](path)
    report = finished_run.run_command("verify", expected_code=1).stdout
    assert all(f"{path}: corrupt control file" in report for path in paths)

    finished_run.run_until_step(FINAL_STEP)
    assert [finished_run.read_history(node_index) for node_index in range(3)] == 3 * [expected_history]
    finished_run.run_command("verify")


def test_different_corrupt_commits_in_one_file_of_every_node_are_repaired(finished_run: SpectrumRun) -> None:
    expected_history = finished_run.read_history(0)
    for node_index in range(3):
        flip_bit(finished_run.list_commit_files(node_index)[1], (node_index + 1) * 120_000)
    assert len(finished_run.run_command("watch").stdout.splitlines()) == FINAL_STEP
    finished_run.run_until_step(FINAL_STEP)
    assert [finished_run.read_history(node_index) for node_index in range(3)] == 3 * [expected_history]


def test_final_repair_copies_the_history_to_a_replaced_directory(finished_run: SpectrumRun) -> None:
    """Consecutive files have different holders, so each costs the new node a failed request."""
    expected_history = finished_run.read_history(2)
    for node_index in (0, 1):
        for path in finished_run.list_commit_files(node_index)[node_index:4:2]:
            path.unlink()
    shutil.rmtree(finished_run.get_node_directory(2))
    finished_run.run_until_step(FINAL_STEP)
    assert finished_run.read_history(2) == expected_history


def test_commits_that_no_node_has_are_reported_as_lost(finished_run: SpectrumRun, processes: ProcessGroup) -> None:
    for node_index in range(3):
        finished_run.list_commit_files(node_index)[1].unlink()
    launcher = processes.start_process(SPECTRUM, *finished_run.arguments, "--steps", ENDLESS_STEP_COUNT)
    launcher.wait_for_lines(FINAL_STEP)
    wait_until(lambda: finished_run.get_status()["min_copies"] == 0, "min_copies is 0")
    assert "no member has an intact commit record of steps 17 to 32" in "\n".join(finished_run.get_status()["warnings"])
    result = finished_run.run_command("watch", "--from", "1", expected_code=1)
    assert len(result.stdout.splitlines()) == 16
    assert "no member has an intact commit record of steps 17 to 32" in result.stderr


@pytest.mark.parametrize("damage", ["truncated", "missing"])
def test_offline_counts_include_the_last_commit_files(finished_run: SpectrumRun, damage: str) -> None:
    """No successor shows where the history of these directories must end."""
    for node_index in (0, 1):
        first_path, *later_paths = finished_run.list_commit_files(node_index)
        DAMAGE_FUNCTIONS[damage](first_path)
        for path in later_paths:
            path.unlink()
    assert "step 10: 1 copies on nodes, expected 3" in finished_run.run_command("verify", expected_code=1).stdout
    assert finished_run.get_status()["min_copies"] == 1
    finished_run.run_until_step(FINAL_STEP)
    finished_run.run_command("verify")


def test_status_of_one_voter_whose_log_is_behind_reports_no_damage(tmp_path: Path) -> None:
    """A voter leaves such files if it is removed during a freeze, catches up, and is killed before it saves its log."""
    run = SpectrumRun(tmp_path)
    run.run_until_step(5)
    log_path = run.get_node_directory(0) / "control.log"
    former_log = log_path.read_bytes()
    run.run_until_step(60)
    log_path.write_bytes(former_log)
    result = subprocess.run([SPECTRUM, "status", "--json", "--data-dir", log_path.parent], capture_output=True)
    status = json.loads(result.stdout)
    assert (status["state"], status["committed_step"]) == ("paused", 60)
    assert "lack a majority of the run's voters" in status["reason"]


def test_status_of_a_backup_that_was_unpacked_over_newer_commit_files(tmp_path: Path) -> None:
    run = SpectrumRun(tmp_path)
    run.run_until_step(5)
    shutil.copytree(run.directory, tmp_path / "backup")
    run.run_until_step(60)
    shutil.copytree(tmp_path / "backup", run.directory, dirs_exist_ok=True)
    result = subprocess.run([SPECTRUM, "status", "--json", "--data-dir", run.directory], capture_output=True)
    status = json.loads(result.stdout)
    assert (status["state"], status["committed_step"]) == ("paused", 60)
    assert "backup was unpacked over newer files" in status["reason"]
    run.run_command("recover")
    run.run_until_step(62)
    assert run.get_status()["state"] == "finished"


def test_unacknowledged_commit_in_one_log_is_no_damage(finished_run: SpectrumRun) -> None:
    """Builds the files that SIGKILL leaves when only the first voter has synced the last commit."""
    directories = [finished_run.get_node_directory(node_index) for node_index in range(3)]
    paths = [path for directory in directories for path in directory.glob("commits-*.log")]
    paths += [path for directory in directories[1:] for path in directory.glob("control.*")]
    saved_files = {path: path.read_bytes() for path in paths}
    finished_run.run_until_step(FINAL_STEP + 1)
    for path in list(finished_run.directory.glob("*/commits-*.log")):
        path.unlink()
    for path, contents in saved_files.items():
        path.write_bytes(contents)
    assert f"step {FINAL_STEP + 1}: 3 copies on nodes" in finished_run.run_command("verify").stdout
    assert finished_run.get_status()["min_copies"] == 3

    # The missing log may have held the commit.
    (directories[1] / "control.log").unlink()
    assert f"step {FINAL_STEP + 1}: 1 copies on nodes" in finished_run.run_command("verify", expected_code=1).stdout
