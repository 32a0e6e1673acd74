"""`prune` deletes only what was asked for, of the given run, and nothing that a consumer or a resume needs."""

import shutil
import signal
import struct
import tarfile
import time

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, SMALL_WORKLOAD, export_reference, export_step, get_status, run_nudge,
                             wait_until)
from test_settings import list_verified_steps, run_to_step
from test_stored_formats import STORED_RUN_DIRECTORY


def run_batch_job(archive, step, *options):
    directory = archive.parent / "job"
    run_to_step(directory, step, "--archive", archive, "--keep-last", 1, "--keep-every", 5, *options)
    shutil.rmtree(directory)


def extract_release_run(directory):
    with tarfile.open(STORED_RUN_DIRECTORY / "0.1.tar.xz") as tar_file:
        tar_file.extractall(directory)


def test_readers_of_an_archive_know_its_consumers(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 20, "--consumer", "spectra")
    assert "a consumer needs" in run_nudge("prune", "--archive", archive, "--keep-every", 10).stdout
    assert list_verified_steps("--archive", archive) == [5, 10, 15, 20]
    assert get_status("--archive", archive)["consumers"] == {"spectra": 0}


def test_stale_directory_does_not_override_a_rewound_consumer(processes, start_cluster, data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 10, "--archive", archive, "--keep-last", 1, "--keep-every", 5, "--consumer", "spectra")
    position_file = archive / "consumer-spectra.position"
    initial_position = position_file.read_bytes()
    cluster = start_cluster(3)
    cluster.wait_for_status(state="running")
    processes.start_nudge("watch", *cluster.get_connect_arguments(), "--consumer", "spectra")
    wait_until(lambda: get_status(*cluster.get_connect_arguments())["consumers"]["spectra"] > 10, "step 10 is read")
    cluster.stop_run()
    # As after a rewind through other nodes.
    position_file.write_bytes(initial_position)
    run_nudge("prune", "--data-dir", data_directory / "n00", "--archive", archive, "--keep-every", 10)
    assert list_verified_steps("--archive", archive)[:2] == [5, 10]


def test_archive_of_the_source_run_is_refused(data_directory, tmp_path):
    source = tmp_path / "source"
    run_batch_job(source, 12)
    run_to_step(data_directory, 20, "--from", source, "--archive", tmp_path / "archive", "--keep-every", 5)
    result = run_nudge("prune", "--data-dir", data_directory, "--archive", source, expected_code=1)
    assert "another run" in result.stderr
    assert list_verified_steps("--archive", source) == [5, 10, 12]


def test_directories_older_than_the_archive_are_refused(data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 12, "--archive", archive, "--keep-every", 5)
    run_batch_job(archive, 20)
    result = run_nudge("prune", "--data-dir", data_directory, "--archive", archive, "--keep-every", 10, expected_code=1)
    assert "end at step 12" in result.stderr
    assert list_verified_steps("--archive", archive) == [5, 10, 12, 15, 20]


@pytest.mark.parametrize("has_original_continued", [False, True])
@pytest.mark.parametrize("restore_directory", [shutil.copytree, shutil.move])
def test_pruned_backup_does_not_prune_the_run(has_original_continued, restore_directory, data_directory, tmp_path):
    backup = tmp_path / "backup"
    run_to_step(data_directory, 10)
    shutil.copytree(data_directory, backup)
    run_nudge("prune", "--data-dir", backup, "--keep-last", 1)
    if has_original_continued:
        run_to_step(data_directory, 12)
    shutil.rmtree(data_directory / "n01")
    restore_directory(backup / "n01", data_directory / "n01")
    run_nudge("export", "--data-dir", data_directory, "--step", 1, "--output", tmp_path / "step")
    run_to_step(data_directory, 30)
    assert list_verified_steps("--data-dir", data_directory) == list(range(1, 31))


def test_prune_on_each_host_does_not_adopt_the_rule_of_a_backup(data_directory, tmp_path):
    run_to_step(data_directory, 12, "--keep-last", 1, "--keep-every", 5)
    backup = shutil.copytree(data_directory / "n01", tmp_path / "backup")
    run_nudge("prune", "--data-dir", backup, "--keep-every", 0)
    shutil.rmtree(data_directory / "n01")
    shutil.copytree(backup, data_directory / "n01")
    for name in ("n00", "n01", "n02"):
        run_nudge("prune", "--data-dir", data_directory / name)
    run_to_step(data_directory, 20)
    assert list_verified_steps("--data-dir", data_directory)[:2] == [5, 10]


def restore_from_pruned_archive_backup(data_directory, archive):
    run_to_step(data_directory, 20, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    backup = shutil.copytree(archive, archive.parent / "backup")
    run_nudge("prune", "--archive", backup, "--keep-every", 10)
    shutil.copytree(backup, archive, dirs_exist_ok=True)


def test_prune_does_not_apply_the_rule_of_an_archive_backup(data_directory, tmp_path):
    archive = tmp_path / "archive"
    restore_from_pruned_archive_backup(data_directory, archive)
    [rule_file] = archive.glob("pruned-*")
    run_nudge("prune", "--data-dir", data_directory, "--archive", archive)
    run_nudge("prune", "--archive", archive)
    rule_file.unlink()
    assert list_verified_steps("--data-dir", data_directory, "--archive", archive) == [5, 10, 15, 20]


@pytest.mark.parametrize("is_legacy_file", [False, True])
def test_rule_of_an_archive_backup_hides_no_step(data_directory, tmp_path, is_legacy_file):
    archive = tmp_path / "archive"
    restore_from_pruned_archive_backup(data_directory, archive)
    if is_legacy_file:
        next(archive.glob("pruned-*")).write_text("")
    assert list_verified_steps("--archive", archive) == [5, 10, 15, 20]
    # A resume from the archive alone copies the rules into the log and the later manifests.
    run_to_step(tmp_path / "next", 25, "--archive", archive)
    assert list_verified_steps("--archive", archive) == [5, 10, 15, 20, 25]


def test_rule_of_an_archive_backup_hides_no_loss(data_directory, tmp_path):
    archive = tmp_path / "archive"
    restore_from_pruned_archive_backup(data_directory, archive)
    shutil.rmtree(archive / "step-0000000015")
    result = run_nudge("verify", "--archive", archive, expected_code=1)
    assert "1 of 4 saved steps" in result.stderr and "step 15" in result.stderr


def test_pruned_archive_stays_pruned_after_a_copy(data_directory, tmp_path):
    run_to_step(data_directory, 20, "--archive", tmp_path / "archive", "--keep-last", 1, "--keep-every", 5)
    backup = shutil.copytree(tmp_path / "archive", tmp_path / "backup")
    run_nudge("prune", "--archive", tmp_path / "archive", "--keep-every", 10)
    copy = shutil.copytree(tmp_path / "archive", tmp_path / "copy")
    assert list_verified_steps("--archive", copy) == [10, 20]
    # As after a `prune` that was interrupted between the steps 5 and 15.
    shutil.copytree(backup / "step-0000000015", copy / "step-0000000015")
    assert list_verified_steps("--archive", copy) == [10, 15, 20]
    run_nudge("prune", "--archive", copy, "--keep-every", 10)
    assert list_verified_steps("--archive", copy) == [10, 20]


def test_backup_of_node_directories_is_pruned_without_the_original_archive(data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 15, "--archive", archive, "--keep-last", 1, "--keep-every", 5)
    for name in ("n00", "n01", "n02"):
        shutil.copytree(data_directory / name, tmp_path / "backup" / name)
    # One directory could also be a restored one of the original.
    assert "If it is a backup" in run_nudge("prune", "--data-dir", tmp_path / "backup/n00", expected_code=1).stderr
    assert "is left unchanged" in run_nudge("prune", "--data-dir", tmp_path / "backup", "--keep-every", 0).stderr
    assert list_verified_steps("--archive", archive) == [5, 10, 15]


def test_pruned_run_stays_pruned_after_a_copy(data_directory, tmp_path):
    run_to_step(data_directory, 10)
    run_nudge("prune", "--data-dir", data_directory, "--keep-last", 1)
    shutil.copytree(data_directory, tmp_path / "copy")
    run_to_step(tmp_path / "copy", 12)
    assert list_verified_steps("--data-dir", tmp_path / "copy") == [10, 11, 12]


def test_running_cluster_keeps_older_steps_if_its_newest_is_damaged(start_cluster, data_directory):
    run_to_step(data_directory, 5)
    older_segments = set(data_directory.glob("*/*.segment"))
    run_to_step(data_directory, 6)
    newest_segments = set(data_directory.glob("*/*.segment")) - older_segments
    cluster = start_cluster(3, "--commit-interval", ENDLESS_STEP_COUNT)
    cluster.wait_for_status(state="running")
    prune_arguments = ["prune", "--data-dir", data_directory, "--keep-last", 1]
    assert "would delete" in run_nudge(*prune_arguments, "--dry-run").stdout
    for path in newest_segments:
        with path.open("r+b") as segment:
            segment.write(bytes(path.stat().st_size))
    assert "the newest step 6 cannot be read" in run_nudge(*prune_arguments, expected_code=1).stderr
    run_nudge("export", "--data-dir", data_directory, "--step", 5, "--output", data_directory.parent / "step")


def read_batch_steps(node_directory):
    """Returns the step of each batch in the segments of `node_directory`. See docs/reference/segment-format.md."""
    steps = set()
    for path in node_directory.glob("*.segment"):
        try:
            content = path.read_bytes()
        except FileNotFoundError:  # A running node has deleted it.
            continue
        writer, sequence = path.stem.split("-")
        for offset in range(0, len(content), 4096):
            magic, *segment_id, step = struct.unpack_from("<4s4x2Q32xQ", content[offset:offset + 64].ljust(64))
            # A reused file may end in batches of its former segment.
            if magic == b"NSEG" and segment_id == [int(writer, 16), int(sequence)]:
                steps.add(step)
    return steps


@pytest.mark.parametrize("pause_s", [0, 0.8, 1.2, 1.6, 2])
def test_rule_of_one_stopped_directory_reaches_all_nodes(pause_s, start_cluster, data_directory, tmp_path):
    location = ["--data-dir", data_directory]
    node_directories = [data_directory / name for name in ("n00", "n01", "n02")]
    former_steps = set(range(1, 46))
    kept_steps = [20, 40, 45]
    run_to_step(data_directory, 45)
    run_nudge("prune", "--data-dir", node_directories[2], "--keep-last", 1, "--keep-every", 20)
    for directory in node_directories[:2]:
        assert read_batch_steps(directory) == former_steps

    cluster = start_cluster(3)
    if pause_s:  # Shifts the compaction passes of n01, so that repair could restore what the others have deleted.
        cluster.run.wait_for_more_lines(1)
        cluster.wait_for_status(state="running")
        cluster.signal_node(1, signal.SIGSTOP)
        time.sleep(pause_s)
        cluster.signal_node(1, signal.SIGCONT)
    wait_until(lambda: all(read_batch_steps(directory) & former_steps == set(kept_steps)
                           for directory in node_directories), "all disks have only the kept steps up to 45")
    cluster.wait_for_status(state="running", min_copies=3)
    cluster.stop_run()
    for directory in node_directories:
        assert "prune command" in run_nudge("export", "--data-dir", directory, "--step", 21, "--output",
                                            tmp_path / "step", expected_code=1).stderr
    verified_lines = run_nudge("verify", *location).stdout.splitlines()
    assert verified_lines[:len(kept_steps)] == [f"step {step}: 3 copies on nodes" for step in kept_steps]
    for step in kept_steps:
        assert (export_step(step, tmp_path / "step", *location)
                == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference"))


def test_archive_without_a_stored_rule_needs_both_options(tmp_path):
    extract_release_run(tmp_path)
    location = ["--archive", tmp_path / "archive"]
    assert "--keep-every" in run_nudge("prune", *location, "--keep-last", 1, expected_code=1).stderr
    assert list_verified_steps(*location) == [2, 4, 5]
    run_nudge("prune", *location, "--keep-last", 1, "--keep-every", 4)
    assert list_verified_steps(*location) == [4, 5]


def test_version_1_segments_are_not_rewritten(tmp_path):
    extract_release_run(tmp_path)
    segments = set(tmp_path.glob("cluster/*/*.segment"))
    run_nudge("prune", "--data-dir", tmp_path / "cluster", "--keep-last", 1, "--keep-every", 0)
    assert set(tmp_path.glob("cluster/*/*.segment")) <= segments
    assert list_verified_steps("--data-dir", tmp_path / "cluster") == [5]


@pytest.mark.parametrize("pattern", ["step-0000000015.manifest", "step-0000000015/*.segment"])
def test_damaged_newest_archived_step_prevents_deletion(pattern, tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 15)
    for path in archive.glob(pattern):
        path.write_bytes(bytes(path.stat().st_size))
    assert "step 15 is damaged" in run_nudge("prune", "--archive", archive, "--keep-every", 100, expected_code=1).stderr
    run_nudge("export", "--archive", archive, "--step", 10, "--output", tmp_path / "step")


def test_lost_newest_step_on_nodes_prevents_deletion(data_directory):
    run_to_step(data_directory, 5)
    segments = set(data_directory.glob("*/*.segment"))
    run_to_step(data_directory, 6)
    for path in set(data_directory.glob("*/*.segment")) - segments:
        path.unlink()
    result = run_nudge("prune", "--data-dir", data_directory, "--keep-last", 1, expected_code=1)
    assert "step 6 is damaged" in result.stderr
    assert set(data_directory.glob("*/*.segment")) == segments


def test_rule_spares_steps_archived_after_a_rollback(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 15)
    run_nudge("prune", "--archive", archive, "--keep-every", 10)
    (archive / "step-0000000015.manifest").unlink()
    run_batch_job(archive, 12)
    run_batch_job(archive, 15)
    assert list_verified_steps("--archive", archive) == [10, 12, 15]
    # This command has the same rule as the first.
    run_nudge("prune", "--archive", archive, "--keep-every", 10)
    assert list_verified_steps("--archive", archive) == [10, 15]


def test_rule_that_a_resume_could_not_list_spares_the_steps_archived_again(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 20)
    run_nudge("prune", "--archive", archive, "--keep-every", 5)
    for step in 15, 20:
        (archive / f"step-{step:010}.manifest").unlink()
    [rule_file] = archive.glob("pruned-*")
    rule_file.rename(tmp_path / "unlisted")
    run_batch_job(archive, 12)
    run_batch_job(archive, 20)
    (tmp_path / "unlisted").rename(rule_file)
    assert list_verified_steps("--archive", archive) == [5, 10, 12, 15, 20]


def test_rollback_onto_a_pruned_step_names_its_manifest(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 20)
    run_nudge("prune", "--archive", archive, "--keep-every", 10)
    (archive / "step-0000000020.manifest").unlink()
    assert run_nudge("list-steps", "--archive", archive).stdout.split() == ["10", "archive"]
    result = run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 20, "--data-dir", tmp_path / "job", "--archive",
                       archive, expected_code=1)
    assert "Delete step-0000000015.manifest" in result.stderr
    (archive / "step-0000000015.manifest").unlink()
    run_batch_job(archive, 20)
    assert list_verified_steps("--archive", archive) == [10, 15, 20]


def test_list_steps_omits_pruned_archived_steps(tmp_path):
    archive = tmp_path / "archive"
    run_batch_job(archive, 20)
    run_nudge("prune", "--archive", archive, "--keep-every", 10)
    assert run_nudge("list-steps", "--archive", archive).stdout.split() == ["10", "archive", "20", "archive"]
