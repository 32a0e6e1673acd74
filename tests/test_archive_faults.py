"""Archives that are restored, damaged or read-only, and nodes that archive without a quorum."""

import os
import secrets
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from cluster_harness import (EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, TIMEOUT_S, ProcessGroup, compute_reference,
                             get_status, run_nudge, wait_until)
from test_damaged_storage import check_export, corrupt_byte, run_steps
from test_start_sources import Job


@pytest.fixture
def archive(tmp_path):
    return tmp_path / "archive"


def get_manifest_path(archive, step):
    return archive / f"step-{step:010}.manifest"


def remove_steps(archive, *steps):
    for step in steps:
        get_manifest_path(archive, step).unlink()
        shutil.rmtree(archive / f"step-{step:010}")


def test_absent_steps_are_named_and_written_again(data_directory, archive, tmp_path):
    options = ["--archive", archive, "--keep-every", 4, "--keep-last", 4]
    location = ["--data-dir", data_directory, "--archive", archive]
    run_steps(data_directory, 14, *options)
    remove_steps(archive, 8, 12, 14)
    assert "steps 8, 12, 14." in run_nudge("verify", *location, expected_code=1).stderr
    warnings = "\n".join(get_status(*location)["warnings"])
    assert "steps 12, 14, which a resume copies" in warnings and "step 8, which the nodes no longer hold" in warnings

    assert "no intact copy of the kept step 8." in run_steps(data_directory, 30, *options, expected_code=1)
    for step in (12, 14):
        check_export(step, tmp_path, "--archive", archive)
    assert "step 8." in run_nudge("verify", "--archive", archive, expected_code=1).stderr
    for source in (["--archive", archive], ["--data-dir", data_directory]):
        assert "lacks the kept step 8," in "\n".join(get_status(*source)["warnings"])


def test_verify_does_not_accept_an_empty_mount_point(data_directory, archive, tmp_path):
    run_steps(data_directory, 9, "--archive", archive, "--keep-every", 4)
    (tmp_path / "empty").mkdir()
    result = run_nudge("verify", "--data-dir", data_directory, "--archive", tmp_path / "empty", expected_code=1)
    assert "steps 4, 8, 9." in result.stderr


def resume_with_corrupt_manifests(damaged_steps, data_directory, archive):
    """Returns the first step whose digest has survived."""
    for step in damaged_steps:
        corrupt_byte(get_manifest_path(archive, step), 100)
    result = run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 30, "--data-dir", data_directory,
                       "--archive", archive, expected_code=1)
    assert f"finished at step 30, but the --archive directory {archive} has no intact copy" in result.stderr
    first_intact_step = int(result.stdout.split()[1])
    expected_lines = compute_reference(SMALL_WORKLOAD, 3, 30)[first_intact_step - 1:]
    assert result.stdout.splitlines() == expected_lines
    assert ("steps 1 to 4 are lost" in result.stderr) == (first_intact_step > 1)
    result = run_nudge("watch", "--data-dir", data_directory, "--from", first_intact_step)
    assert result.stdout.splitlines() == expected_lines
    return first_intact_step


@pytest.mark.parametrize(("damaged_steps", "first_intact_step"), [([4], 1), ([4, 8], 5)])
def test_history_survives_corrupt_old_manifests(damaged_steps, first_intact_step, data_directory, archive, tmp_path):
    for step_count in (4, 8, 12, 16):
        run_steps(tmp_path / "first-job", step_count, "--archive", archive, "--keep-every", 4)
    assert resume_with_corrupt_manifests(damaged_steps, data_directory, archive) == first_intact_step


@pytest.mark.parametrize(("damaged_steps", "first_intact_steps"), [([4], {1}), ([4, 8], {1, 5})])
def test_history_of_one_job_survives_corrupt_old_manifests(damaged_steps, first_intact_steps, data_directory, archive,
                                                           tmp_path):
    # One job may publish manifests out of order, and then a later one holds more of the history.
    run_steps(tmp_path / "first-job", 16, "--archive", archive, "--keep-every", 4)
    assert resume_with_corrupt_manifests(damaged_steps, data_directory, archive) in first_intact_steps


@pytest.mark.parametrize(("step", "damage"), [(10, "truncated"), (10, "corrupt"), (10, "deleted"), (4, "truncated")])
def test_finished_run_fails_on_damaged_archived_step(step, damage, processes, data_directory, archive, tmp_path):
    options = ["--archive", archive, "--keep-every", 4, "--keep-last", 1]
    run_steps(tmp_path / "first-job", 10, *options)
    for path in archive.glob(f"step-{step:010}/*.segment"):
        if damage == "corrupt":
            corrupt_byte(path, path.stat().st_size // 2)
        else:
            path.unlink() if damage == "deleted" else os.truncate(path, 100)
    assert f"no intact copy of the kept step {step}." in run_steps(data_directory, 10, *options, expected_code=1)
    start_job(processes, tmp_path / "last-job", 10, *options).wait_for_refusal(f"intact copy of the kept step {step}.")


def start_job(processes: ProcessGroup, directory: Path, step_count: int, *options: object) -> Job:
    job = Job(processes, directory, 3)
    for index in range(3):
        job.start_node(index, "--steps", step_count, *options)
    return job


def test_finished_nodes_check_every_kept_step(processes, data_directory, archive, tmp_path):
    run_steps(data_directory, 60, "--archive", archive, "--keep-every", 1)
    for path in archive.glob("step-0000000003/*.segment"):
        path.unlink()
    directory = tmp_path / "next-job"
    start_job(processes, directory, 61, "--archive", archive).wait_for_refusal("no intact copy of the kept step 3.")
    run_nudge("prune", "--data-dir", directory, "--archive", archive, "--keep-every", 2)
    start_job(processes, directory, 61).wait_for_success()
    start_job(processes, directory, 62, "--archive", tmp_path / "new-archive").wait_for_success()


def test_copy_finishes_with_its_own_archive(data_directory, archive, tmp_path):
    run_steps(tmp_path / "original", 10, "--archive", tmp_path / "former", "--keep-every", 4, "--keep-last", 1)
    shutil.copytree(tmp_path / "original", data_directory)
    assert "lacks the kept steps 4, 8," in run_steps(data_directory, 14, "--archive", archive)
    (archive / "unconfirmed.txt").unlink()
    run_steps(data_directory, 18)
    run_steps(tmp_path / "next-job", 22, "--archive", archive)
    remove_steps(archive, 12)
    assert "no intact copy of the kept step 12." in run_steps(tmp_path / "next-job", 22, expected_code=1)
    archive.rename(tmp_path / "moved")
    error = run_steps(tmp_path / "next-job", 23, "--archive", tmp_path / "moved", expected_code=1)
    assert "no intact copy of the kept step 12." in error


@pytest.mark.parametrize("has_new_disks", [False, True])
def test_corrupt_identity_keeps_the_former_archive_step(data_directory, archive, tmp_path, has_new_disks):
    run_steps(data_directory, 10, "--archive", tmp_path / "former", "--keep-every", 4, "--keep-last", 1)
    run_steps(data_directory, 14, "--archive", archive)
    (archive / "unconfirmed.txt").unlink()
    (archive / "run.identity").write_bytes(b"corrupt")
    if has_new_disks:
        shutil.rmtree(data_directory)
    assert "lacks the kept steps 4, 8," in run_steps(data_directory, 18, *(("--archive", archive) * has_new_disks))


def test_moved_archive_must_have_its_earlier_steps(data_directory, archive, tmp_path):
    run_steps(data_directory, 10, "--archive", tmp_path / "former", "--keep-every", 4, "--keep-last", 1)
    (tmp_path / "former").rename(archive)
    remove_steps(archive, 4)
    assert "no intact copy of the kept step 4." in run_steps(data_directory, 14, "--archive", archive, expected_code=1)


def test_status_names_truncated_part_of_released_step(start_cluster, data_directory, archive):
    run_steps(data_directory, 10, "--archive", archive, "--keep-every", 4, "--keep-last", 1)
    for path in archive.glob("step-0000000004/*.segment"):
        os.truncate(path, 100)
    assert "lacks the kept step 4," in "\n".join(get_status("--archive", archive)["warnings"])
    cluster = start_cluster(3, "--keep-every", 1000)
    wait_until(lambda: cluster.get_status()["committed_step"] > 10, "the run has resumed")
    wait_until(lambda: "lacks the kept step 4," in "\n".join(cluster.get_status()["warnings"]), "step 4 is named", 60)


@pytest.mark.parametrize("node_count", [3, 4])
def test_nodes_without_quorum_archive_the_last_step(node_count, processes, archive, tmp_path):
    secret_file = tmp_path / "secret"
    secret_file.touch(0o600)
    secret_file.write_text(secrets.token_hex())
    addresses = [processes.reserve_address() for _ in range(node_count)]
    nodes = [processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", ",".join(addresses),
                                   "--data-dir", tmp_path / f"n{index}", "--secret-file", secret_file, "--scale", 3,
                                   "--nodes", node_count, "--steps", 10**6, "--keep-last", 2, "--archive", archive)
             for index, address in enumerate(addresses)]
    wait_until((archive / "run.identity").exists, "the run has claimed the archive")
    location = ["--connect", ",".join(addresses[2:]), "--secret-file", secret_file]
    wait_until(lambda: get_status(*location)["committed_step"] >= 5, "step 5 is committed")
    for node in nodes[:2]:
        node.process.kill()
    wait_until(lambda: get_status(*location)["state"] == "paused", "the run has paused")
    acknowledged_step = get_status(*location)["committed_step"]
    for node in nodes[2:]:
        node.process.send_signal(signal.SIGUSR1)
    for node in nodes[2:]:
        node.wait_for_exit(EXIT_RESUMABLE)
    archived_step = get_status("--archive", archive)["committed_step"]
    assert archived_step >= acknowledged_step
    check_export(archived_step, tmp_path, "--archive", archive)


def test_run_starts_and_ends_with_a_complete_read_only_archive(data_directory, archive):
    run_steps(data_directory, 6, "--archive", archive, "--keep-every", 4)
    prefix = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
              'mount --bind -o ro "$0" "$0" && exec "$@"', archive]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("needs user and mount namespaces")
    result = subprocess.run([*prefix, NUDGE, "run", SMALL_WORKLOAD, "--steps", "6", "--data-dir", data_directory,
                             "--archive", archive], capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0 and "Read-only file system" in result.stderr, result.stderr


LOCK_REFUSAL_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int descriptor, int operation) { errno = ENOSYS; return -1; }
int fcntl(int descriptor, int command, void* argument) {
  if (command == F_OFD_SETLK || command == F_OFD_GETLK) return flock(descriptor, 0);
  return syscall(SYS_fcntl, descriptor, command, argument);
}
"""


def preload_library(c_source: str, output_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    library = output_directory / "preloaded.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=c_source, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")


def test_file_system_without_locks(start_cluster, archive, tmp_path, monkeypatch):
    preload_library(LOCK_REFUSAL_SOURCE, tmp_path, monkeypatch)
    cluster = start_cluster(3, "--archive", archive)
    cluster.run.wait_for_lines(2)
    cluster.wait_for_status(state="running")
    assert "nudge-lock-" in Path("/proc/net/unix").read_text()
    assert "in use by another process" in run_steps(cluster.directory, 1, expected_code=1)
    check_export(len(cluster.stop_run()), tmp_path, "--archive", archive)
