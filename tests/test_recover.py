"""`recover` continues a run whose voters are lost for good."""

import fcntl
import os
import shutil
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (NUDGE, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster, ProcessGroup, compute_reference,
                             get_status, run_nudge, wait_until)


def run_recover(directory: Path, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    return run_nudge("recover", "--data-dir", directory, expected_code=expected_code)


def test_one_surviving_disk_continues_on_new_nodes(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, "--cost-scale", 8)
    cluster.run.wait_for_lines(5)
    survivor_directory = Path(cluster.nodes[0]["data_dir"])
    assert "in use" in run_recover(survivor_directory, expected_code=1).stderr
    saved_lines = cluster.stop_run()

    for node in cluster.nodes[1:]:
        shutil.rmtree(node["data_dir"])
        node["argv"][node["argv"].index("--name") + 1] += "-replacement"
        node["argv"][node["argv"].index("--listen") + 1] = cluster.processes.reserve_address()
    for index in range(3):
        cluster.restart_node(index)
    connect_arguments = cluster.get_connect_arguments(0)
    wait_until(lambda: "nudge recover" in cluster.get_status()["reason"] or None, "the status asks for `recover`")

    cluster.kill_nodes(0)
    assert f"commits up to step {len(saved_lines)}" in run_recover(survivor_directory).stdout
    cluster.restart_node(0)
    watcher = cluster.processes.start_nudge("watch", *connect_arguments)
    watcher.wait_for_lines(len(saved_lines) + 3)
    lines = watcher.read_lines()
    assert lines == compute_reference(SMALL_WORKLOAD, 3, len(lines))
    assert len(get_status(*connect_arguments)["nodes"]) == 3


def test_restored_backup_does_not_complete_a_majority(start_cluster: Callable[..., LocalCluster],
                                                      tmp_path: Path) -> None:
    cluster = start_cluster(3, "--cost-scale", 8)
    cluster.run.wait_for_lines(5)
    cluster.stop_run()
    restored_directory, lost_directory = (Path(node["data_dir"]) for node in cluster.nodes[1:])
    shutil.copytree(restored_directory.rename(tmp_path / "backup"), restored_directory)
    shutil.rmtree(lost_directory)
    for index in range(3):
        cluster.restart_node(index)
    wait_until(lambda: "Copied, and possibly outdated: n01." in cluster.get_status()["reason"], "the run pauses")


def test_directory_without_a_run_is_refused(tmp_path: Path) -> None:
    assert "holds no run" in run_recover(tmp_path, expected_code=1).stderr


def run_to_step(directory: Path, step: int) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--cost-scale", 0, "--steps", step, "--data-dir", directory)


def expect_lost_quorum(cluster: LocalCluster) -> None:
    def has_decided() -> bool:
        status = cluster.get_status()
        assert status["state"] != "running"
        return "the log has no quorum" in status["reason"]

    wait_until(has_decided, "the run pauses")


def create_backup(directory: Path, backup: Path, method: str) -> None:
    shutil.copytree(directory, backup, copy_function=os.link if method == "hard_links" else shutil.copy2)


def restore_backup(backup: Path, directory: Path, method: str) -> None:
    if method == "hard_links":
        for path in directory.iterdir():
            path.unlink()
        shutil.copytree(backup, directory, copy_function=os.link, dirs_exist_ok=True)
        return
    if method == "new_directory":
        shutil.rmtree(directory)
        shutil.copytree(backup, directory)
        return
    for path in backup.iterdir():
        target = directory / path.name
        is_unchanged = target.exists() and target.read_bytes() == path.read_bytes()
        is_selected = {"all_files": True, "with_times": True, "changed_files": not is_unchanged,
                       "log_files": path.name == "control.log" or path.name.startswith("commits-")}[method]
        if is_selected:
            shutil.copyfile(path, target)
        if method == "with_times":
            os.utime(target, ns=(path.stat().st_atime_ns, path.stat().st_mtime_ns))


def restore_only_directory(backup: Path, cluster_directory: Path, method: str) -> None:
    """Restores n00, and deletes the directories of the other 2 nodes."""
    for name in "n01", "n02":
        shutil.rmtree(cluster_directory / name)
    restore_backup(backup, cluster_directory / "n00", method)


RESTORE_METHODS = ["new_directory", "all_files", "with_times", "changed_files", "hard_links", "log_files"]


@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_run_does_not_recover_from_a_backup(start_cluster: Callable[..., LocalCluster], data_directory: Path,
                                            tmp_path: Path, method: str) -> None:
    run_to_step(data_directory, 5)
    create_backup(data_directory / "n00", tmp_path / "backup", method)
    run_to_step(data_directory, 10)
    restore_only_directory(tmp_path / "backup", data_directory, method)
    expect_lost_quorum(start_cluster(3))


def test_run_does_not_recover_from_a_hard_linked_snapshot_without_a_stamp(start_cluster: Callable[..., LocalCluster],
                                                                          data_directory: Path, tmp_path: Path) -> None:
    run_to_step(data_directory, 5)
    for path in data_directory.glob("n00/control.stamp*"):
        path.unlink()
    create_backup(data_directory / "n00", tmp_path / "backup", "hard_links")
    run_to_step(data_directory, 10)
    restore_only_directory(tmp_path / "backup", data_directory, "hard_links")
    expect_lost_quorum(start_cluster(3))


def suspend_first_node(cluster: LocalCluster) -> dict[str, int]:
    """Returns the modification times of its stamp files."""
    cluster.signal_node(0, signal.SIGSTOP)
    threads = Path(f"/proc/{cluster.nodes[0]['pid']}/task")
    wait_until(lambda: all("T (stopped)" in path.read_text() for path in threads.glob("*/status")),
               "all threads have stopped")
    return {path.name: path.stat().st_mtime_ns for path in cluster.directory.glob("n00/control.stamp*")}


def restore_backup_with_the_newest_stamp(start_cluster: Callable[..., LocalCluster], tmp_path: Path,
                                         method: str) -> list[str]:
    """Also deletes the other 2 directories. Returns the step lines that the run has printed."""
    cluster = start_cluster(3)
    backup = tmp_path / "backup"

    def back_up_and_commit_under_one_stamp() -> bool:
        shutil.rmtree(backup, ignore_errors=True)
        stamp_times = suspend_first_node(cluster)
        create_backup(cluster.directory / "n00", backup, method)
        cluster.signal_node(0, signal.SIGCONT)
        cluster.run.wait_for_more_lines(30)
        return suspend_first_node(cluster) == stamp_times and len(stamp_times) == 2

    wait_until(lambda: list(cluster.directory.glob("n00/commits-*.log")), "n00 has a commit file")
    wait_until(back_up_and_commit_under_one_stamp, "the backup has the newest stamp")
    cluster.kill_nodes(0, 1, 2)
    cluster.run.process.kill()
    lines = cluster.run.wait_for_exit(-signal.SIGKILL)
    restore_only_directory(backup, cluster.directory, method)
    return lines


def test_run_does_not_recover_from_a_backup_with_the_newest_stamp(start_cluster: Callable[..., LocalCluster],
                                                                  tmp_path: Path) -> None:
    restore_backup_with_the_newest_stamp(start_cluster, tmp_path, "hard_links")
    expect_lost_quorum(start_cluster(3))


def test_steps_that_three_faults_destroyed_get_the_same_digests(start_cluster: Callable[..., LocalCluster],
                                                                tmp_path: Path) -> None:
    """No disk has the last steps, and none shows that they existed. docs/guarantees.md excludes this case."""
    lines = restore_backup_with_the_newest_stamp(start_cluster, tmp_path, "with_times")
    cluster = start_cluster(3)
    cluster.run.wait_for_lines(len(lines))
    assert cluster.run.read_lines()[:len(lines)] == lines


@pytest.mark.parametrize("method", RESTORE_METHODS[:-1])
def test_recovery_mark_in_a_backup_is_ignored(start_cluster: Callable[..., LocalCluster], data_directory: Path,
                                              tmp_path: Path, method: str) -> None:
    run_to_step(data_directory, 5)
    run_recover(data_directory / "n00")
    create_backup(data_directory / "n00", tmp_path / "backup", method)
    run_to_step(data_directory, 10)
    restore_only_directory(tmp_path / "backup", data_directory, method)
    cluster = start_cluster(3)
    expect_lost_quorum(cluster)

    cluster.kill_nodes(0)
    run_recover(data_directory / "n00")
    cluster.restart_node(0)
    cluster.wait_for_status(state="running")


@pytest.mark.parametrize("is_copied", [False, True])
def test_run_recovers_from_two_lost_directories(data_directory: Path, tmp_path: Path, is_copied: bool) -> None:
    run_to_step(data_directory, 5)
    directory = shutil.copytree(data_directory, tmp_path / "copy") if is_copied else data_directory
    for name in "n01", "n02":
        shutil.rmtree(directory / name)
    run_to_step(directory, 10)


def test_hard_linked_snapshot_leaves_the_log_an_original(data_directory: Path, tmp_path: Path) -> None:
    run_to_step(data_directory, 5)
    assert (data_directory / "n00" / "control.stamp").exists()
    shutil.copytree(data_directory, tmp_path / "snapshot", copy_function=os.link)
    for name in "n01", "n02":
        shutil.rmtree(data_directory / name)
    run_to_step(data_directory, 10)


@pytest.mark.parametrize("prefix", ["added", "n0"])
def test_run_does_not_take_added_voters_for_lost_logs(start_cluster: Callable[..., LocalCluster],
                                                      processes: ProcessGroup, tmp_path: Path, prefix: str) -> None:
    cluster = start_cluster(3, "--cost-scale", 8)
    cluster.run.wait_for_lines(3)
    added_nodes = [processes.start_nudge(
        "node", SMALL_WORKLOAD, "--name", f"{prefix}{index}", "--listen", processes.reserve_address(), "--join",
        cluster.nodes[0]["address"], "--data-dir", tmp_path / f"added{index}", "--secret-file",
        cluster.directory / "secret") for index in (3, 4)]
    cluster.wait_for_status(state="running", node_count=5)
    for name in "n01", "n02":
        run_nudge("drain", "--data-dir", cluster.directory, name)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.stop_run()
    for node in added_nodes:
        node.process.wait()
    expect_lost_quorum(start_cluster(3))


@pytest.mark.parametrize("copy_function", [shutil.copy2, os.link], ids=["copied", "hard_linked"])
def test_node_refuses_the_stored_archive_of_a_copied_cluster(processes: ProcessGroup, data_directory: Path,
                                                             tmp_path: Path,
                                                             copy_function: Callable[[str, str], object]) -> None:
    archive = tmp_path / "archive"

    def run_nodes(directory: Path, step: int, *options: object, expected_code: int = 0) -> str:
        addresses = [processes.reserve_address() for _ in range(3)]
        nodes = [processes.start_nudge(
            "node", SMALL_WORKLOAD, "--scale", 1, "--cost-scale", 0, "--steps", step, "--listen", address, "--join",
            ",".join(addresses), "--data-dir", directory / f"n0{index}", "--secret-file", secret, *options)
            for index, address in enumerate(addresses)]
        for node in nodes:
            node.wait_for_exit(expected_code)
        return nodes[0].read_stderr()

    secret = tmp_path / "secret"
    secret.write_text("secret")
    run_nodes(data_directory, 4, "--archive", archive, "--keep-every", 2)
    archived_names = sorted(archive.rglob("*"))
    copy = shutil.copytree(data_directory, tmp_path / "copy", copy_function=copy_function)
    assert "may belong to the original" in run_nodes(copy, 8, expected_code=1)
    assert sorted(archive.rglob("*")) == archived_names
    run_nodes(copy, 8, "--reset", "archive")
    shutil.copytree((data_directory / "n01").rename(tmp_path / "backup"), data_directory / "n01")
    run_nodes(data_directory, 6)
    moved = shutil.copytree(data_directory, tmp_path / "moved")
    run_nodes(moved, 8, "--archive", archive)
    run_nodes(moved, 10)


@pytest.mark.parametrize("command", ["recover", "run"])
def test_directories_with_only_segments_get_their_key_back(data_directory: Path, tmp_path: Path, command: str) -> None:
    run_to_step(data_directory, 5)
    run_to_step(tmp_path / "other", 5)
    if command == "recover":
        (tmp_path / "other" / "n00").rename(data_directory / "n03")
    for path in data_directory.glob("n0[123]/*"):
        if path.suffix != ".segment":
            path.unlink()
    if command == "recover":
        run_recover(data_directory)
    else:
        run_to_step(data_directory, 10)
    assert sorted(path.parent.name for path in data_directory.glob("*/run-*.key")) == ["n00", "n01", "n02"]


def test_recover_refuses_a_directory_that_another_host_uses(data_directory: Path) -> None:
    run_to_step(data_directory, 5)
    labels = {path: path.read_bytes() for path in data_directory.glob("*/control.id")}
    # On Lustre and NFS, another host sees the lock on this file, but not the lock on the directory.
    with open(data_directory / "n02" / "endpoints.json", "a") as endpoint_file:
        fcntl.lockf(endpoint_file, fcntl.LOCK_EX)
        result = subprocess.run([NUDGE, "recover", "--data-dir", data_directory], capture_output=True, text=True,
                                timeout=TIMEOUT_S)
    assert result.returncode == 1 and "in use by another process" in result.stderr
    assert labels and {path: path.read_bytes() for path in labels} == labels


@pytest.mark.parametrize("fault", ["lock", "missing_label", "write_error", "full_stdout"])
def test_failed_recover_leaves_no_mark(data_directory: Path, fault: str) -> None:
    run_to_step(data_directory, 5)
    last_directory = data_directory / "n02"
    descriptor = os.open(last_directory, os.O_RDONLY)
    if fault == "lock":
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    elif fault == "missing_label":
        (last_directory / "control.id").unlink()
    elif fault == "write_error":
        (last_directory / "recover.stamp-anchor-0").mkdir()
    labels = {path: path.read_bytes() for path in data_directory.glob("*/control.id")}
    with open("/dev/full" if fault == "full_stdout" else os.devnull, "w") as output:
        result = subprocess.run([NUDGE, "recover", "--data-dir", data_directory], stdout=output, timeout=TIMEOUT_S)
    os.close(descriptor)
    assert result.returncode == 1
    assert labels and {path: path.read_bytes() for path in labels} == labels
