"""What a campaign of many batch jobs meets: resumes at any step, foreign directories, and archive and disk problems."""

import os
import shutil
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (NUDGE, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster,
                             ProcessGroup, compute_reference, export_reference, export_step,
                             is_process_alive, run_nudge, run_program, wait_until)
from test_resume import check_resume

StartCluster = Callable[..., LocalCluster]
KEEP_EVERY = 4


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    return tmp_path / "archive"


def get_archive_options(archive: Path) -> list[object]:
    return ["--archive", archive, "--keep-last", 1, "--keep-every", KEEP_EVERY]


def check_archive(archive: Path, last_step: int) -> None:
    """The archive must have every selected step, the last step, and all digests."""
    archived_steps = {int(path.stem.removeprefix("step-")) for path in archive.glob("*.manifest")}
    assert archived_steps >= {*range(KEEP_EVERY, last_step, KEEP_EVERY), last_step}
    lines = run_nudge("watch", "--archive", archive).stdout.splitlines()
    assert lines == compute_reference(SMALL_WORKLOAD, 3, last_step)
    run_nudge("verify", "--archive", archive)


@pytest.mark.parametrize("source", ["disks", "archive"])
def test_resume_from_every_step_around_regrids(source: str, data_directory: Path, archive: Path,
                                               tmp_path: Path) -> None:
    options = get_archive_options(archive) if source == "archive" else ["--keep-last", 1]
    state_sizes = []
    for step, node_count in enumerate([3, 5, 4, 3, 6, 3, 4], start=1):
        check_resume(data_directory, node_count, step, "--scale", 3, *options)
        exported = export_step(step, tmp_path / "run.raw", "--data-dir", data_directory)
        assert exported == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference.raw")
        state_sizes.append(len(exported))
        if source == "archive":
            shutil.rmtree(data_directory)
    size_changes = [later - earlier for earlier, later in zip(state_sizes, state_sizes[1:])]
    assert min(size_changes) < 0 < max(size_changes), "the steps must include a refinement and a coarsening"


@pytest.mark.parametrize("source", ["disks", "archive"])
def test_kills_during_resume_lose_nothing(source: str, start_cluster: StartCluster, data_directory: Path,
                                          archive: Path) -> None:
    options = get_archive_options(archive)
    check_resume(data_directory, 3, 6, *options)
    if source == "archive":
        shutil.rmtree(data_directory)

    def start_until_logged(text: str, cost_scale: int) -> LocalCluster:
        for path in data_directory.glob("*/node.log"):
            path.unlink()
        cluster = start_cluster(5, *options, "--cost-scale", cost_scale)
        wait_until(lambda: any(text in path.read_text() for path in data_directory.glob("*/node.log")),
                   f"a node has logged '{text}'")
        return cluster

    for text in ("", "coordinating in term", "starts after step"):
        cluster = start_until_logged(text, cost_scale=1000)  # No step commits before the kill.
        cluster.run.process.kill()
        wait_until(lambda: not any(is_process_alive(node["pid"]) for node in cluster.nodes), "the nodes are dead")

    cluster = start_until_logged("starts after step", cost_scale=1)
    cluster.kill_nodes(1)
    cluster.run.wait_for_lines(12)
    lines = cluster.stop_run()
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))
    check_archive(archive, len(lines))


def copy_with_other_build_id(destination: Path) -> None:
    program = bytearray(NUDGE.read_bytes())
    note_type_and_owner = struct.pack("<I", 3) + b"GNU\0"
    program[program.index(note_type_and_owner) + len(note_type_and_owner)] ^= 1
    destination.write_bytes(program)
    destination.chmod(0o700)


def test_directories_of_another_build_or_workload_are_refused(data_directory: Path, archive: Path,
                                                              tmp_path: Path) -> None:
    check_resume(data_directory, 3, 5, *get_archive_options(archive))
    other_program, other_workload = tmp_path / "other_nudge", tmp_path / "other.toml"
    copy_with_other_build_id(other_program)
    other_workload.write_text(SMALL_WORKLOAD.read_text().replace("seed = 11", "seed = 12"))
    for program, workload, difference in [(other_program, SMALL_WORKLOAD, "build id"), (NUDGE, other_workload, "seed")]:
        for location in (["--data-dir", str(data_directory)],
                         ["--data-dir", str(tmp_path / "empty"), "--archive", str(archive)]):
            result = run_program(program, "run", workload, "--nodes", 3, *location, expected_code=1)
            assert difference in result.stderr and not result.stdout
    check_archive(archive, 5)


def test_archive_is_claimed_before_its_first_step(start_cluster: StartCluster, archive: Path, tmp_path: Path) -> None:
    cluster = start_cluster(3, "--archive", archive, "--keep-last", 1)
    wait_until((archive / "run.identity").exists, "the first run has claimed the archive")
    result = run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--scale", 4, "--data-dir", tmp_path / "second",
                       "--archive", archive, expected_code=1)
    assert "another run" in result.stderr and "scale" in result.stderr
    # The claim precedes the first commit, and a run that stops at step 0 archives no step.
    cluster.run.wait_for_lines(1)
    lines = cluster.stop_run()
    assert run_nudge("watch", "--archive", archive).stdout.splitlines() == lines


def test_missing_archive_catches_up_when_it_returns(start_cluster: StartCluster, archive: Path, tmp_path: Path) -> None:
    cluster = start_cluster(3, *get_archive_options(archive))
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    archive.rename(tmp_path / "unmounted")
    cluster.run.wait_for_stderr("stays on the nodes' disks")
    cluster.run.wait_for_more_lines(5 * KEEP_EVERY)
    (tmp_path / "unmounted").rename(archive)
    check_archive(archive, len(cluster.stop_run()))


def test_blocked_archive_does_not_stop_commits(start_cluster: StartCluster, archive: Path, tmp_path: Path) -> None:
    cluster = start_cluster(3, *get_archive_options(archive))
    identity_path = archive / "run.identity"
    wait_until(identity_path.exists, "the run has claimed the archive")
    # Opening a FIFO blocks like a file system whose server does not answer.
    os.link(identity_path, tmp_path / "identity")
    os.mkfifo(tmp_path / "fifo")
    os.link(tmp_path / "fifo", tmp_path / "replacement")
    (tmp_path / "replacement").rename(identity_path)
    cluster.run.wait_for_more_lines(10 * KEEP_EVERY)
    archived_count = len(list(archive.glob("*.manifest")))
    cluster.run.wait_for_more_lines(10 * KEEP_EVERY)
    assert len(list(archive.glob("*.manifest"))) == archived_count

    (tmp_path / "identity").rename(identity_path)
    with (tmp_path / "fifo").open("r+b", buffering=0):
        check_archive(archive, len(cluster.stop_run()))


def test_full_archive_fails_the_job_and_the_next_completes_it(data_directory: Path, archive: Path) -> None:
    namespace = ["unshare", "--user", "--map-root-user", "--mount"]
    archive.mkdir()
    mount = ["sh", "-c", 'mount -t tmpfs -o size=16k tmpfs "$0" && exec "$@"', str(archive)]
    if subprocess.run([*namespace, *mount, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    arguments = [NUDGE, "run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 6, "--data-dir", data_directory,
                 *get_archive_options(archive)]
    result = subprocess.run([*namespace, *mount, *map(str, arguments)], capture_output=True, text=True,
                            timeout=TIMEOUT_S)
    assert result.returncode == 1 and "No space left" in result.stderr, result.stderr
    check_resume(data_directory, 3, 6, *get_archive_options(archive))
    check_archive(archive, 6)


def test_forecast_names_the_option_to_set(processes: ProcessGroup, data_directory: Path) -> None:
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", 10**12)
    cluster.run.wait_for_stderr("the disks will be full near step")
    assert "--keep-last" in cluster.run.read_stderr()
    cluster.stop_run()


def test_patch_above_256_mib_is_resumed_and_exported(data_directory: Path, tmp_path: Path) -> None:
    workload = tmp_path / "large.toml"
    workload.write_text("mesh = {patches_per_node = 1, patch_cells = 4}\n"
                        f"payload = {{patch_fraction = 1, size_kib = {257 << 10}, modified_kib = 64}}")
    for node_count, step_count in [(3, 2), (4, 4)]:
        result = run_nudge("run", workload, "--scale", 1, "--nodes", node_count, "--steps", step_count,
                           "--keep-last", 1, "--data-dir", data_directory)
        assert result.stdout.splitlines() == compute_reference(workload, 1, step_count)
    run_nudge("verify", "--data-dir", data_directory)
    exported = export_step(4, tmp_path / "step.raw", "--data-dir", data_directory)
    is_equal = exported == export_reference(workload, 1, 4, tmp_path / "step.raw")  # Too large for pytest's diff.
    assert is_equal and len(exported) > 256 << 20
    shutil.rmtree(data_directory)
    (tmp_path / "step.raw").unlink()
