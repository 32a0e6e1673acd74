"""No step that must be kept is lost or hidden through `prune`, a backup or a recomputation."""

import re
import shutil
import subprocess

import pytest

from cluster_harness import (BINARY_DIRECTORY, EXIT_RESUMABLE, NUDGE, SMALL_WORKLOAD, TIMEOUT_S, export_reference,
                             export_step, run_nudge, run_program, wait_until)
from test_prune_safety import run_batch_job
from test_settings import list_verified_steps, run_to_step

BLOB = BINARY_DIRECTORY / "blob"
BLOB_OPTIONS = ["--set", "mesh.root_patches=2", "--set", "mesh.patch_cells=8", "--set", "mesh.max_level=0", "--set",
                "time.max_dt=0.01", "--set", "time.output_interval=0.05", "--nodes", 3, "--keep-last", 1]


def list_steps(*location):
    return [int(line.split()[0]) for line in run_nudge("list-steps", *location).stdout.splitlines()]


def corrupt_archived_step(archive, step):
    path = max(archive.glob(f"step-{step:010}/*.segment"), key=lambda path: path.stat().st_size)
    content = bytearray(path.read_bytes())
    content[120] ^= 1  # In the first chunk.
    path.write_bytes(content)


@pytest.mark.parametrize("name", ["", "n00"])
def test_prune_checks_the_newest_logged_step(data_directory, tmp_path, name):
    run_to_step(data_directory, 12, "--keep-last", 1, "--keep-every", 10)
    histories = {path: path.read_bytes() for path in data_directory.glob("*/commits-*")}
    segments = set(data_directory.glob("*/*.segment"))
    run_to_step(data_directory, 15)
    # After a crash, the commit files end at a step that retention has dropped.
    for path, content in histories.items():
        path.write_bytes(content)
    for path in set(data_directory.glob("*/*.segment")) - segments:
        path.unlink()
    result = run_nudge("prune", "--data-dir", data_directory / name, "--keep-every", 0, expected_code=1)
    assert "nothing is deleted, because the newest step 15" in result.stderr
    export_step(10, tmp_path / "step", "--data-dir", data_directory)


def test_prune_refuses_an_archive_that_ends_with_a_pruned_step(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 20)
    run_nudge("prune", "--archive", archive, "--keep-every", 10)
    (archive / "step-0000000020.manifest").unlink()
    result = run_nudge("prune", "--archive", archive, "--keep-every", 0, expected_code=1)
    assert "Delete step-0000000015.manifest" in result.stderr
    export_step(10, tmp_path / "step", "--archive", archive)


def test_prune_deletes_outputs_on_the_nodes_only_on_request(data_directory):
    location = ["--data-dir", data_directory]
    run_program(BLOB, "run", *BLOB_OPTIONS, *location, "--keep-every", 4, "--steps", 12)
    run_nudge("prune", *location)
    assert list_verified_steps(*location) == [4, 5, 8, 10, 12]
    assert "none that the program has kept" in run_nudge("prune", *location, "--keep-every", 8).stdout
    run_program(BLOB, "run", *BLOB_OPTIONS, *location, "--steps", 13)
    assert list_verified_steps(*location) == [5, 8, 10, 12, 13]
    run_nudge("prune", *location, "--keep-every", 8, "--delete-outputs")
    assert list_verified_steps(*location) == [8, 13]


@pytest.mark.parametrize("has_data_directory", [False, True])
def test_prune_keeps_the_archived_outputs_of_all_jobs(tmp_path, has_data_directory):
    archive = tmp_path / "archive"
    for step in 7, 12, 17:
        run_program(BLOB, "run", *BLOB_OPTIONS, "--data-dir", tmp_path / str(step), "--archive", archive, "--steps",
                    step)
    location = ["--archive", archive, *(["--data-dir", tmp_path / "17"] * has_data_directory)]
    run_nudge("prune", *location)
    assert list_verified_steps(*location) == [5, 10, 15, 17]
    shutil.rmtree(archive / "step-0000000005")
    assert "step 5" in run_nudge("verify", *location, expected_code=1).stderr
    run_nudge("prune", *location, "--delete-outputs")
    assert list_verified_steps(*location) == [17]


def test_resume_from_a_pruned_backup_hides_no_archived_step(data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 20, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    backup = shutil.copytree(data_directory, tmp_path / "backup")
    run_nudge("prune", "--data-dir", backup, "--keep-every", 0)
    run_to_step(backup, 25, "--archive", archive)
    assert list_verified_steps("--data-dir", backup, "--archive", archive) == [5, 10, 15, 20, 25]
    run_batch_job(archive, 30)
    assert list_verified_steps("--archive", archive) == [5, 10, 15, 20, 25, 30]
    shutil.rmtree(archive / "step-0000000015")
    assert "step 15" in run_nudge("verify", "--archive", archive, expected_code=1).stderr


@pytest.mark.parametrize("restored_step", [5, 10])
def test_restored_step_of_a_moved_archive_makes_no_pruned_one_lost(tmp_path, restored_step):
    archive = tmp_path / "archive"
    run_batch_job(archive, 25)
    backup = shutil.copytree(archive, tmp_path / "backup")
    run_nudge("prune", "--archive", archive, "--keep-every", 0)
    moved = shutil.copytree(archive, tmp_path / "moved")
    name = f"step-{restored_step:010}"
    shutil.copytree(backup / name, moved / name)
    assert list_verified_steps("--archive", moved) == list_steps("--archive", moved) == [restored_step, 25]
    run_batch_job(moved, 30)
    assert list_verified_steps("--archive", moved) == [restored_step, 25, 30]


@pytest.mark.parametrize("step", [10, 12])
def test_recomputed_step_replaces_its_corrupt_archived_copy(data_directory, tmp_path, step):
    archive = tmp_path / "archive"
    run_batch_job(archive, step)
    corrupt_archived_step(archive, step)
    run_to_step(data_directory, 20, "--archive", archive, "--recompute-after", 1)
    assert list_verified_steps("--archive", archive) == sorted({5, 10, step, 15, 20})
    assert (export_step(step, tmp_path / "step", "--archive", archive)
            == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference"))


def test_recomputed_step_of_killed_nodes_is_pending(start_cluster, data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 10)
    corrupt_archived_step(archive, 10)
    # The nodes release nothing to an unconfirmed directory, so they do not read the step back.
    (archive / "mark.id").write_text("999999 1\n")
    (archive / "unconfirmed.txt").touch()
    cluster = start_cluster(3, "--archive", archive, "--recompute-after", 1)
    wait_until((archive / "step-0000000015.manifest").exists, "the run has continued")
    cluster.run.process.kill()
    cluster.kill_nodes(0, 1, 2)
    location = ["--data-dir", *data_directory.glob("n0?"), "--archive", archive]
    assert re.search(r"lacks steps? 10\b", run_nudge("archive", "--check", *location,
                                                     expected_code=EXIT_RESUMABLE).stdout)
    run_nudge("archive", *location)
    export_step(10, tmp_path / "step", "--archive", archive)


@pytest.mark.parametrize("step", [10, 12, 15])
def test_unreadable_manifest_blocks_only_the_steps_that_it_may_hold(tmp_path, step):
    archive = tmp_path / "archive"
    run_batch_job(archive, 15)
    result = subprocess.run(["strace", "-f", "-o", "/dev/null", "-P", archive / "step-0000000015.manifest", "-e",
                             "inject=pread64:error=EIO", NUDGE, "export", "--archive", archive, "--step", str(step),
                             "--output", tmp_path / "step"], capture_output=True, text=True, timeout=TIMEOUT_S)
    if step == 10:
        assert (tmp_path / "step").read_bytes() == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference")
    else:
        assert result.returncode == 1 and "Input/output error" in result.stderr


@pytest.mark.parametrize("has_source", [False, True])
def test_next_job_repeats_the_start_of_one_without_an_archived_step(start_cluster, tmp_path, has_source):
    archive, source = tmp_path / "archive", tmp_path / "source"
    run_batch_job(source, 5)
    options = ["--archive", archive, "--keep-last", 1, *(["--from", source] * has_source)]
    cluster = start_cluster(3, *options)
    wait_until((archive / "run.identity").exists, "the archive is claimed")
    assert "has no step yet" in run_nudge("status", "--archive", archive, expected_code=1).stderr
    cluster.run.process.kill()
    cluster.kill_nodes(0, 1, 2)
    run_batch_job(source, 10)
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 4, "--steps", 8, "--data-dir", tmp_path / "next", *options)
    assert (export_step(8, tmp_path / "step", "--archive", archive)
            == export_reference(SMALL_WORKLOAD, 3, 8, tmp_path / "reference"))
