"""A start uses what all its nodes know of the archive, the origin and the scale, in any order of arrival."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, LocalCluster, ProcessGroup, compute_reference,
                             get_status, run_nudge, wait_until)

# One --archive setting that each node resolves in its own working directory, as a mount point on its own host.
MOUNTED_ARCHIVE = "--archive", "/proc/self/cwd/mount/archive"


class Job:
    """The `node` processes of one invocation."""

    def __init__(self, processes, directory, node_count):
        self.processes = processes
        self.directory = directory
        self.secret_file = directory.parent / "secret"
        self.secret_file.write_text("the secret of the nodes in this test\n")
        self.addresses = [processes.reserve_address() for _ in range(node_count)]
        self.nodes = []

    def start_node(self, index, *options, mount="shared", workload=SMALL_WORKLOAD):
        host_directory = self.directory.parent
        if mount != "shared":
            host_directory /= f"host{index}"
            host_directory.mkdir(exist_ok=True)
        if mount == "unwritable":
            (host_directory / "mount").touch()
        if mount == "unreadable":
            (host_directory / "mount").symlink_to("mount")
        self.nodes.append(self.processes.start_process(
            "env", "-C", host_directory, NUDGE, "node", workload, "--listen", self.addresses[index], "--join",
            ",".join(self.addresses), "--nodes", len(self.addresses), "--name", f"n{index:02}", "--data-dir",
            self.directory / f"n{index:02}", "--secret-file", self.secret_file, "--cost-scale", 0, *options))
        return self.nodes[-1]

    def kill_node(self, index: int) -> None:
        self.nodes[index].process.kill()
        self.nodes[index].process.wait()

    def wait_for_success(self):
        for node in self.nodes:
            node.wait_for_exit()

    def wait_for_refusal(self, expected_cause):
        for node in self.nodes:
            node.wait_for_exit(1)
            assert expected_cause in node.read_stderr().splitlines()[-1]

    def read_digests(self):
        return run_nudge("watch", "--data-dir", self.directory).stdout.splitlines()


def run_steps(directory, step_count, *options):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--cost-scale", 0, "--data-dir", directory, "--steps", step_count,
              *options)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture
def archive(tmp_path) -> Path:
    """Has step 6 of the run in `first`, whose scale is 3."""
    run_steps(tmp_path / "first", 6, "--archive", tmp_path / "mount" / "archive", "--keep-last", 2)
    return tmp_path / "mount" / "archive"


@pytest.mark.parametrize("mounts", [{0: "empty", 1: "empty"}, {0: "unwritable", 3: "unreadable"}, {3: "empty"}])
def test_resume_from_archive_with_bad_mounts(processes, tmp_path, archive, mounts):
    job = Job(processes, tmp_path / "second", 5)
    for index, mount in mounts.items():
        job.start_node(index, *MOUNTED_ARCHIVE, mount=mount).wait_for_stderr("paused")
    for index in set(range(5)) - set(mounts):
        job.start_node(index, *MOUNTED_ARCHIVE)
    job.wait_for_success()
    assert job.read_digests() == compute_reference(SMALL_WORKLOAD, 3)
    logs = "".join(path.read_text() for path in job.directory.glob("*/node.log"))
    assert "starts after step 6" in logs and "starts after step 0" not in logs
    status = get_status("--archive", archive)
    assert (status["committed_step"], status["settings"]["keep_last"]) == (12, 2)


def test_origin_survives_a_missing_first_mount(processes, tmp_path):
    archive = tmp_path / "mount" / "archive"
    run_steps(tmp_path / "source", 3)
    run_steps(tmp_path / "first", 6, "--from", tmp_path / "source", "--archive", archive)
    job = Job(processes, tmp_path / "second", 3)
    for index in range(3):
        job.start_node(index, *MOUNTED_ARCHIVE, mount="shared" if index else "empty")
    job.wait_for_success()
    assert get_status("--archive", archive)["origin"]["step"] == 3


@pytest.mark.parametrize("mount, expected_cause", [("unwritable", "n01: cannot write to the directory"),
                                                   ("unreadable", "n01: cannot read the --archive directory")])
def test_new_run_with_mostly_bad_mounts_is_refused_on_all_nodes(processes, tmp_path, mount, expected_cause):
    job = Job(processes, tmp_path / "first", 3)
    for index in range(3):
        job.start_node(index, *MOUNTED_ARCHIVE, mount=mount if index > 0 else "shared")
    job.wait_for_refusal(expected_cause)


@pytest.mark.parametrize("start", ["founding", "continuation", "resume"])
def test_two_bad_mounts_do_not_prevent_the_first_archived_step(processes, tmp_path, start):
    options = []
    if start != "founding":
        run_steps(tmp_path / ("first" if start == "resume" else "source"), 3)
    if start == "continuation":
        options = ["--from", tmp_path / "source"]
    job = Job(processes, tmp_path / "first", 5)
    for index, mount in enumerate(["unreadable", "shared", "unwritable", "shared", "shared"]):
        job.start_node(index, *MOUNTED_ARCHIVE, "--scale", 3, *options, mount=mount)
    job.wait_for_success()
    assert get_status("--archive", tmp_path / "mount" / "archive")["committed_step"] == 12


def test_from_applies_although_the_first_node_omits_it(processes, tmp_path):
    run_steps(tmp_path / "source", 6)
    job = Job(processes, tmp_path / "continued", 4)
    job.start_node(0).wait_for_stderr("paused")
    for index in range(1, 4):
        job.start_node(index, "--from", tmp_path / "source")
    job.wait_for_success()
    assert get_status("--data-dir", job.directory)["origin"]["step"] == 6


def test_own_source_directory_may_lack_the_commit(processes: ProcessGroup, tmp_path: Path) -> None:
    source = tmp_path / "source"
    run_steps(source, 4)
    shutil.copytree(source, tmp_path / "earlier")
    run_steps(source, 6)
    # As on non-voters after a power loss: the records are stored, and the last commits are not.
    for name in ("n00", "n01"):
        for path in (source / name).glob("*.segment"):
            shutil.copy(path, tmp_path / "earlier" / name)
    for path in (source / "n02").glob("*.segment"):
        path.unlink()

    def start_job(step: int) -> Job:
        job = Job(processes, tmp_path / f"from{step}", 3)
        for index, directory in enumerate([tmp_path / "earlier/n00", tmp_path / "earlier/n01", source / "n02"]):
            job.start_node(index, "--from", directory, "--from-step", step)
        return job

    start_job(6).wait_for_success()
    assert run_nudge("watch", "--data-dir", tmp_path / "from6").stdout.splitlines() == compute_reference(
        SMALL_WORKLOAD, 3)
    start_job(7).wait_for_refusal("step 7 is not committed")


@pytest.mark.parametrize("step, expected_cause", [(7, "step 7 was not stored"), (4, "step 4 was dropped")])
def test_all_nodes_refuse_a_step_that_only_some_know_to_be_unsaved(processes: ProcessGroup, tmp_path: Path, step: int,
                                                                   expected_cause: str) -> None:
    source = tmp_path / "source"
    run_steps(source, 4, "--scale", 2, "--commit-interval", 4, "--keep-last", 1)
    shutil.copytree(source, tmp_path / "earlier")
    run_steps(source, 12)
    job = Job(processes, tmp_path / "continued", 3)
    directories = [tmp_path / "earlier/n00", tmp_path / "earlier/n01", source / "n02"]
    for index, directory in enumerate(directories):
        job.start_node(index, "--from", directory, "--from-step", step)
    job.wait_for_refusal(expected_cause)
    job.nodes.clear()
    for index, directory in enumerate(directories):
        job.start_node(index, "--from", directory, "--from-step", 12, "--steps", 13)
    job.wait_for_success()


def test_empty_node_with_from_inherits_the_step_count(processes: ProcessGroup, tmp_path: Path) -> None:
    run_steps(tmp_path / "source", 12)
    job = Job(processes, tmp_path / "continued", 3)
    for index in range(3):
        job.start_node(index, "--from", tmp_path / "source", "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2)
    processes.start_nudge("watch", "--connect", job.addresses[0], "--secret-file", job.secret_file).wait_for_lines(14)
    job.kill_node(2)
    shutil.rmtree(job.directory / "n02")
    job.start_node(2, "--from", tmp_path / "source").wait_for_stderr("n02: running")


def start_from_local_disks(processes: ProcessGroup, directory: Path) -> Job:
    """Each node has its source under a path that exists only on its host. The new run commits no step."""
    run_steps(directory / "source", 3)
    job = Job(processes, directory / "continued", 3)
    for index in range(3):
        (directory / f"host{index}").mkdir()
        (directory / f"source/n{index:02}").rename(directory / f"host{index}/source{index}")
        job.start_node(index, "--from", f"/proc/self/cwd/source{index}", "--steps", ENDLESS_STEP_COUNT,
                       "--commit-interval", ENDLESS_STEP_COUNT, mount="absent")
    for index, node in enumerate(job.nodes):
        node.wait_for_stderr(f"n{index:02}: running")
        wait_until(lambda: list((job.directory / f"n{index:02}").glob("commits-*")), "the node has stored the run")
    return job


@pytest.mark.parametrize("is_host_replaced", [False, True])
def test_resume_without_from_uses_each_nodes_source(processes: ProcessGroup, tmp_path: Path,
                                                    is_host_replaced: bool) -> None:
    job = start_from_local_disks(processes, tmp_path)
    for index in range(3):
        job.kill_node(index)
    if is_host_replaced:
        shutil.rmtree(tmp_path / "host2")
        shutil.rmtree(job.directory / "n02")
    for index in range(3):
        job.start_node(index, "--steps", 6, "--commit-interval", 1, mount="absent")
    del job.nodes[:3]
    job.wait_for_success()
    assert run_nudge("watch", "--data-dir", job.directory).stdout.splitlines() == compute_reference(
        SMALL_WORKLOAD, 3, 6)


def test_replacement_host_reads_its_share_of_an_archived_origin(processes: ProcessGroup, tmp_path: Path) -> None:
    run_steps(tmp_path / "source", 12, "--archive", tmp_path / "archive", "--keep-last", 2, "--keep-every", 3)
    job = Job(processes, tmp_path / "continued", 3)
    for index in range(2):
        (tmp_path / f"host{index}").mkdir()
        (tmp_path / f"source/n{index:02}").rename(tmp_path / f"host{index}/source")
        # A segment file may still have records of a dropped step.
        for path in (tmp_path / f"host{index}/source").glob("*.segment"):
            path.unlink()
        job.start_node(index, "--from", "/proc/self/cwd/source", "--from-step", 3, "--steps", 6, mount="absent")
    job.start_node(2, "--steps", 6, "--scale", 3, mount="absent")
    job.wait_for_success()
    assert job.read_digests() == compute_reference(SMALL_WORKLOAD, 3, 6)


@pytest.mark.parametrize("replacement_indices", [{0}, {1, 3}])
def test_replacement_host_without_the_archive_of_the_origin(processes: ProcessGroup, tmp_path: Path,
                                                            replacement_indices: set[int]) -> None:
    run_steps(tmp_path / "source", 3, "--archive", tmp_path / "mount/archive")
    job = Job(processes, tmp_path / "continued", 4)
    for index in range(4):
        if index in replacement_indices:
            job.start_node(index, "--steps", 6, "--scale", 3, mount="absent")
        else:
            job.start_node(index, "--steps", 6, "--from", MOUNTED_ARCHIVE[1])
    job.wait_for_success()
    assert job.read_digests() == compute_reference(SMALL_WORKLOAD, 3, 6)


def test_different_origins_are_refused_on_all_nodes(processes, tmp_path):
    run_steps(tmp_path / "source", 6)
    job = Job(processes, tmp_path / "continued", 3)
    for index, step in enumerate([6, 6, 5]):
        job.start_node(index, "--from", tmp_path / "source", "--from-step", step)
    job.wait_for_refusal("the --from of n02 differs")
    assert list(job.directory.glob("*/commits-*")) == []


@pytest.mark.parametrize("empty_indexes", [(3, 4), (0, 1)])
def test_stored_scale_applies_although_empty_nodes_start_first(processes, tmp_path, empty_indexes):
    run_steps(tmp_path / "first", 6)
    job = Job(processes, tmp_path / "second", 5)
    for index in empty_indexes:
        job.start_node(index).wait_for_stderr("paused")
    for former_index, index in enumerate(set(range(5)) - set(empty_indexes)):
        (tmp_path / "first" / f"n{former_index:02}").rename(job.directory / f"n{index:02}")
        job.start_node(index)
    job.wait_for_success()
    assert job.read_digests() == compute_reference(SMALL_WORKLOAD, 3)


def test_leftover_directory_with_another_scale_causes_no_restart_loop(processes: ProcessGroup, tmp_path: Path) -> None:
    run_steps(tmp_path / "first", 6)
    run_steps(tmp_path / "leftover", 2, "--scale", 1)
    shutil.rmtree(tmp_path / "first" / "n00")
    (tmp_path / "leftover" / "n00").rename(tmp_path / "first" / "n03")
    job = Job(processes, tmp_path / "first", 4)
    leftover_node = job.start_node(3)
    for node in leftover_node, job.start_node(1), job.start_node(2):
        node.wait_for_stderr("paused")
    job.start_node(0)
    leftover_node.wait_for_exit(1)
    for node in job.nodes[1:]:
        node.wait_for_exit()
    assert (job.directory / "n00" / "node.log").read_text().count("restarting with the scale") <= 2


@pytest.mark.parametrize("is_first_disk_empty", [False, True])
def test_directories_behind_the_archive_are_refused_and_write_nothing(processes, tmp_path, archive,
                                                                      is_first_disk_empty):
    shutil.rmtree(archive)
    run_steps(tmp_path / "second", 10, "--archive", archive, "--commit-interval", 5)
    if is_first_disk_empty:
        shutil.rmtree(tmp_path / "first" / "n00")
    expected_files = read_files(archive)
    job = Job(processes, tmp_path / "first", 3)
    for index in range(3):
        job.start_node(index, "--scale", 3)
    job.wait_for_refusal("end at step 6, but the --archive directory has step 10")
    assert read_files(archive) == expected_files


def test_archive_of_another_workload_is_refused_on_all_nodes(processes, tmp_path, archive):
    workload = tmp_path / "edited.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("seed = 11", "seed = 12"))
    job = Job(processes, tmp_path / "second", 5)
    for index in range(5):
        job.start_node(index, *MOUNTED_ARCHIVE, workload=workload, mount="empty" if index == 4 else "shared")
    job.wait_for_refusal("the archive holds a different run")


def test_surviving_node_does_not_let_directories_behind_the_archive_resume(processes, tmp_path):
    archive = tmp_path / "archive"
    options = "--archive", archive, "--keep-every", 2, "--steps", 1_000_000
    job = Job(processes, tmp_path / "first", 3)
    for index in range(3):
        job.start_node(index, *options)
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    for node in job.nodes[1:]:
        node.process.kill()
        node.process.wait()
    survivor_location = "--connect", job.addresses[0], "--secret-file", job.secret_file
    wait_until(lambda: get_status(*survivor_location)["state"] == "paused", "the survivor pauses")
    run_steps(tmp_path / "second", get_status(*survivor_location)["committed_step"] + 30, "--archive", archive)
    expected_names = sorted(archive.glob("*.manifest"))
    job.nodes.clear()
    for index in 1, 2:
        job.start_node(index, *options)
    job.wait_for_refusal("but the --archive directory has step")
    assert sorted(archive.glob("*.manifest")) == expected_names


def suspend_between_archive_writes(job, archive):
    """Resumes the nodes and returns False if a step has parts but no manifest, whose write may be under way."""
    for node in job.nodes:
        node.process.send_signal(signal.SIGSTOP)
    for node in job.nodes:
        os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    if all(path.with_suffix(".manifest").exists() for path in archive.glob("step-*") if path.is_dir()):
        return True
    for node in job.nodes:
        node.process.send_signal(signal.SIGCONT)
    return False


def test_suspended_cluster_adds_no_step_to_an_archive_that_is_ahead(processes, tmp_path):
    archive = tmp_path / "archive"
    job = Job(processes, tmp_path / "first", 3)
    for index in range(3):
        job.start_node(index, "--archive", archive, "--keep-every", 2, "--steps", 1_000_000)
    wait_until(lambda: list(archive.glob("*.manifest")), "a step is archived")
    wait_until(lambda: suspend_between_archive_writes(job, archive), "the nodes are suspended between two writes")
    final_step = get_status("--archive", archive)["committed_step"] + 300
    run_steps(tmp_path / "second", final_step, "--archive", archive, "--commit-interval", 7, "--keep-every", 70)
    expected_paths = set(archive.glob("*.manifest"))
    for node in job.nodes:
        node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: set(archive.glob("*.manifest")) != expected_paths
               or all(node.process.poll() is not None for node in job.nodes), "the nodes archive a step or exit")
    assert set(archive.glob("*.manifest")) == expected_paths
    job.wait_for_refusal("another job has continued the run")
    run_steps(tmp_path / "third", final_step + 7, "--archive", archive)


def resume_with_stale_first_directory(processes, directory, backup):
    shutil.rmtree(directory / "n00")
    backup.rename(directory / "n00")
    job = Job(processes, directory, 3)
    for index in range(3):
        job.start_node(index)
    job.wait_for_success()
    assert job.read_digests() == compute_reference(SMALL_WORKLOAD, 3)


def test_former_archive_of_a_stale_node_is_ignored(processes, tmp_path, archive):
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    shutil.copytree(tmp_path / "first" / "n00", tmp_path / "backup")
    run_steps(tmp_path / "first", 12)
    run_steps(tmp_path / "copy", 8, "--archive", tmp_path / "own_archive")
    resume_with_stale_first_directory(processes, tmp_path / "copy", tmp_path / "backup")


def test_step_count_lapses_although_the_first_node_has_not_reached_it(processes, tmp_path, data_directory):
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", 10, "--cost-scale", 60)
    cluster.run.wait_for_lines(1)
    assert len(cluster.stop_run()) < 10
    shutil.copytree(data_directory / "n00", tmp_path / "backup")
    run_steps(data_directory, 10)
    resume_with_stale_first_directory(processes, data_directory, tmp_path / "backup")
