"""What the commands say about data directories and archives that are damaged, or don't belong together."""

import os
import re
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (EXIT_RESUMABLE, SMALL_WORKLOAD, WORKLOAD_DIRECTORY, LocalCluster, ProcessGroup,
                             compute_reference, export_reference, export_step, get_status, run_nudge, wait_until)


def run_steps(data_directory: Path, step_count: int, *options: object, expected_code: int = 0) -> str:
    """Returns stderr."""
    return run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory, "--steps", step_count,
                     "--cost-scale", 0, *options, expected_code=expected_code).stderr


def corrupt_byte(path: Path, offset: int) -> None:
    content = bytearray(path.read_bytes())
    content[offset] ^= 0xFF
    path.write_bytes(content)


def check_export(step: int, tmp_path: Path, *location: object) -> None:
    expected = export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference.raw")
    assert export_step(step, tmp_path / "run.raw", *location) == expected


@pytest.fixture
def archive(data_directory: Path, tmp_path: Path) -> Path:
    """Holds steps 4, 8 and 12. The nodes hold steps 11 and 12."""
    run_steps(data_directory, 12, "--archive", tmp_path / "archive", "--keep-every", 4, "--keep-last", 2)
    return tmp_path / "archive"


def test_archive_does_not_count_as_copy_on_nodes(data_directory: Path, archive: Path) -> None:
    shutil.rmtree(data_directory / "n02")
    output = run_nudge("verify", "--data-dir", data_directory, "--archive", archive, expected_code=1).stdout
    assert "step 12: 2 copies on nodes" in output


def test_snapshot_of_a_directory_is_no_further_copy(data_directory: Path) -> None:
    run_steps(data_directory, 5)
    shutil.copytree(data_directory / "n00", data_directory / "n00.snapshot", copy_function=os.link)
    run_nudge("verify", "--data-dir", data_directory)
    shutil.rmtree(data_directory / "n02")
    assert "step 5: 2 copies on nodes" in run_nudge("verify", "--data-dir", data_directory, expected_code=1).stdout
    assert get_status("--data-dir", data_directory)["min_copies"] == 2


@pytest.mark.parametrize("damaged_step", [4, 12])
def test_corrupt_manifest_affects_only_its_step(damaged_step: int, data_directory: Path, archive: Path,
                                                tmp_path: Path) -> None:
    manifest = archive / f"step-{damaged_step:010}.manifest"
    corrupt_byte(manifest, 100)
    check_export(8, tmp_path, "--archive", archive)
    check_export(12, tmp_path, "--archive", archive, "--data-dir", data_directory)
    output = run_nudge("verify", "--archive", archive, expected_code=1).stdout
    assert manifest.name in output and "step 8: 1 copies in the archive\n" in output


def test_data_directory_behind_archive_is_not_resumed(data_directory: Path, archive: Path, tmp_path: Path) -> None:
    run_steps(tmp_path / "next-job", 15, "--archive", archive)
    location = ["--data-dir", data_directory, "--archive", archive]
    assert run_nudge("watch", *location).stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3, 15)
    check_export(15, tmp_path, *location)
    run_nudge("verify", *location)
    error = run_steps(data_directory, 20, "--archive", archive, expected_code=1)
    assert "step 12" in error and "step 15" in error


def test_nodes_behind_archive_do_not_resume(processes: ProcessGroup, data_directory: Path, archive: Path,
                                            tmp_path: Path) -> None:
    run_steps(tmp_path / "next-job", 15, "--archive", archive)
    addresses = [processes.reserve_address() for _ in range(3)]
    nodes = [processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", ",".join(addresses),
                                   "--data-dir", data_directory / f"n{index:02}", "--secret-file",
                                   data_directory / "secret", "--scale", 3, "--nodes", 3, "--steps", 20,
                                   "--cost-scale", 0, "--archive", archive)
             for index, address in enumerate(addresses)]
    for node in nodes:
        node.wait_for_exit(1)
        assert "end at step 12, but the --archive directory has step 15" in node.read_stderr()
    assert len(run_nudge("watch", "--data-dir", data_directory).stdout.splitlines()) == 12


def test_finished_run_fills_a_lost_archive_again(data_directory: Path, archive: Path, tmp_path: Path) -> None:
    shutil.rmtree(archive)
    options = ["--archive", archive, "--keep-every", 4]
    assert "no intact copy of the kept steps 4, 8." in run_steps(data_directory, 12, *options, expected_code=1)
    check_export(12, tmp_path, "--archive", archive)
    assert "no intact copy of the kept steps 4, 8." in run_steps(data_directory, 13, *options, expected_code=1)
    check_export(13, tmp_path, "--archive", archive)


@pytest.mark.parametrize("name", ["control.id", "control.log", "commits-00000000000000000000.log"])
def test_verify_names_corrupt_control_file_and_resume_repairs_it(name: str, data_directory: Path) -> None:
    run_steps(data_directory, 4)
    corrupt_byte(data_directory / "n01" / name, 50)
    assert f"n01/{name}: corrupt" in run_nudge("verify", "--data-dir", data_directory, expected_code=1).stdout
    run_steps(data_directory, 6)
    assert "corrupt control file" not in run_nudge("verify", "--data-dir", data_directory).stdout


def test_keep_every_must_select_committed_steps(data_directory: Path) -> None:
    error = run_steps(data_directory, 30, "--keep-every", 10, "--commit-interval", 4, expected_code=2)
    assert "--keep-every" in error and "--commit-interval" in error


def test_segments_deleted_under_a_running_node_are_not_counted(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(5)
    cluster.signal_node(1, signal.SIGSTOP)
    for path in (cluster.directory / "n01").glob("*.segment"):
        path.unlink()
    cluster.signal_node(1, signal.SIGCONT)
    cluster.run.wait_for_more_lines(30)
    last_step = len(cluster.stop_run())
    run_steps(cluster.directory, last_step + 1)
    assert "is corrupt" in (cluster.directory / "n01" / "node.log").read_text()
    run_nudge("verify", "--data-dir", cluster.directory)


@pytest.mark.parametrize("final_step", [8, 9])
def test_finished_run_has_repaired_its_copies(final_step: int, data_directory: Path) -> None:
    arguments = ["run", WORKLOAD_DIRECTORY / "campaign.toml", "--nodes", 3, "--cost-scale", 0, "--data-dir",
                 data_directory]
    run_nudge(*arguments, "--steps", 8)
    for name in ("n00", "n02"):
        shutil.rmtree(data_directory / name)
    run_nudge(*arguments, "--steps", final_step)
    run_nudge("verify", "--data-dir", data_directory)


@pytest.mark.parametrize("options", [[], ["--nodes", 3]])
def test_resume_replaces_the_directories_of_lost_voters(options: list[object], data_directory: Path) -> None:
    arguments = ["run", SMALL_WORKLOAD, "--scale", 3, "--data-dir", data_directory]
    run_nudge(*arguments, "--nodes", 4, "--steps", 4)
    for name in ("n01", "n03"):
        shutil.rmtree(data_directory / name)
    assert run_nudge(*arguments, *options).stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3)


def test_new_run_is_not_founded_over_records(data_directory: Path) -> None:
    run_steps(data_directory, 3)
    for path in data_directory.glob("n*/control.log"):
        path.unlink()
    assert "control.log" in run_steps(data_directory, 3, expected_code=1)


@pytest.mark.parametrize("dead_nodes", [(2,), (1, 2)])
def test_paused_node_does_not_count_the_copies_of_dead_nodes(dead_nodes: tuple[int, ...],
                                                             start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3)
    cluster.wait_for_status(state="running", min_copies=3)
    cluster.kill_nodes(*dead_nodes)
    assert cluster.wait_for_status(state="paused")["min_copies"] is None


def test_hard_linked_snapshot_survives_a_resume_of_the_original(data_directory: Path, tmp_path: Path) -> None:
    run_steps(data_directory, 5, "--keep-last", 2)
    snapshot = shutil.copytree(data_directory, tmp_path / "snapshot", copy_function=os.link)
    run_steps(data_directory, 20)
    assert "the last committed step is 5" in run_nudge("verify", "--data-dir", snapshot).stdout
    run_steps(snapshot, 8)
    check_export(8, tmp_path, "--data-dir", snapshot)
    check_export(20, tmp_path, "--data-dir", data_directory)


def test_short_resume_warns_of_a_deleted_archive(archive: Path, data_directory: Path) -> None:
    shutil.rmtree(archive)
    assert "lacks the kept steps 4, 8" in run_steps(data_directory, 16, expected_code=1)


def test_copied_directory_is_refused_until_it_has_its_own_id(data_directory: Path) -> None:
    run_steps(data_directory, 3)
    shutil.rmtree(data_directory / "n02")
    shutil.copytree(data_directory / "n01", data_directory / "n02")
    assert "control.id" in run_steps(data_directory, 5, expected_code=1)
    (data_directory / "n02" / "control.id").unlink()
    run_steps(data_directory, 5)
    run_nudge("verify", "--data-dir", data_directory)


def test_run_archives_last_step_if_too_few_nodes_remain(start_cluster: Callable[..., LocalCluster],
                                                        tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--archive", archive)
    cluster.run.wait_for_lines(3)
    # The first attempt fails, so the node dies while the others wait for the second.
    archive.rename(tmp_path / "unmounted")
    cluster.run.process.send_signal(signal.SIGTERM)
    cluster.wait_for_status(state="finished")
    cluster.kill_nodes(1)
    (tmp_path / "unmounted").rename(archive)
    last_step = len(cluster.run.wait_for_exit(EXIT_RESUMABLE))
    check_export(last_step, tmp_path, "--archive", archive)


def test_run_without_quorum_archives_all_selected_steps(start_cluster: Callable[..., LocalCluster],
                                                        tmp_path: Path) -> None:
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--archive", archive, "--keep-every", 4, "--keep-last", 1)
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    archive.rename(tmp_path / "unmounted")
    cluster.run.wait_for_more_lines(10)
    cluster.kill_nodes(1)
    cluster.wait_for_status(state="paused")
    (tmp_path / "unmounted").rename(archive)
    cluster.run.process.send_signal(signal.SIGTERM)
    last_step = len(cluster.run.wait_for_exit(EXIT_RESUMABLE))
    for step in [*range(4, last_step, 4), last_step]:
        check_export(step, tmp_path, "--archive", archive)


def test_paused_run_archives_its_last_step(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    cluster = start_cluster(3, "--archive", tmp_path / "archive")
    cluster.run.wait_for_lines(3)
    cluster.kill_nodes(1)
    cluster.wait_for_status(state="paused")
    cluster.run.process.send_signal(signal.SIGTERM)
    check_export(len(cluster.run.wait_for_exit(EXIT_RESUMABLE)), tmp_path, "--archive", tmp_path / "archive")


def test_lost_triple_is_named_by_verify_and_by_the_pause(processes: ProcessGroup, data_directory: Path) -> None:
    arguments = ["run", SMALL_WORKLOAD, "--nodes", 9, "--data-dir", data_directory, "--cost-scale", 0, "--policy",
                 "none"]
    run_nudge(*arguments, "--steps", 8)
    segment = max(data_directory.glob("n*/*.segment"), key=lambda path: path.stat().st_size)
    # The writer may have begun another segment before step 8.
    writer_id = segment.name.partition("-")[0]
    for copy in list(data_directory.glob(f"n*/{writer_id}-*.segment")):
        copy.unlink()
    output = run_nudge("verify", "--data-dir", data_directory, expected_code=1).stdout
    assert re.search(r"step 8 is incomplete: .* the initial patches \d+[^,]* \(ids [^,]*\)$", output, re.MULTILINE)
    run = processes.start_nudge(*arguments, "--steps", 9)
    run.wait_for_stderr("descend from, the initial patches with the ids")
