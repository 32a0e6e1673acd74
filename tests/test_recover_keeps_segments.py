"""`recover` on an old log destroys none of the later, acknowledged steps."""

import shutil

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, LocalCluster, export_reference,
                             export_step, get_status, run_nudge, wait_until)

LOGGED_STEP = 4
ACKNOWLEDGED_STEP = 9
NODE_NAMES = ["n00", "n01", "n02"]


def run_to_step(directory, step, *options):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--cost-scale", 0, "--steps", step, "--data-dir", directory,
              *options)


def list_segments(directory):
    return {path.relative_to(directory) for path in directory.glob("*/*.segment")}


def start_nodes(processes, directories, secret_file, *options):
    """Returns the processes, and the --connect form of CLUSTER."""
    addresses = ",".join(processes.reserve_address() for _ in directories)
    nodes = [processes.start_nudge("node", SMALL_WORKLOAD, "--nodes", len(directories), "--scale", 3, "--listen",
                                   address, "--join", addresses, "--data-dir", directory, "--secret-file", secret_file,
                                   *options)
             for address, directory in zip(addresses.split(","), directories)]
    for node in nodes:
        node.wait_for_stderr(" at step ")
    return nodes, ["--connect", addresses, "--secret-file", secret_file]


def start_without_commits(processes, directories, secret_file):
    return start_nodes(processes, directories, secret_file, "--steps", ENDLESS_STEP_COUNT, "--commit-interval",
                       ENDLESS_STEP_COUNT)


def run_one_epoch(processes, directories, secret_file):
    nodes, connect_arguments = start_without_commits(processes, directories, secret_file)
    wait_until(lambda: get_status(*connect_arguments)["state"] == "running", "the nodes have recovered")
    run_nudge("stop", *connect_arguments)
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)


def recover_from_old_log(data_directory, tmp_path, lost_file_patterns):
    """Leaves n00 with the control files of LOGGED_STEP, and all nodes with the segments up to ACKNOWLEDGED_STEP."""
    run_to_step(data_directory, LOGGED_STEP)
    shutil.copytree(data_directory / "n00", tmp_path / "old", ignore=shutil.ignore_patterns("*.segment"))
    run_to_step(data_directory, ACKNOWLEDGED_STEP)
    shutil.copytree(tmp_path / "old", data_directory / "n00", dirs_exist_ok=True)
    for pattern in lost_file_patterns:
        for path in data_directory.glob(f"n0[12]/{pattern}"):
            path.unlink()
    run_nudge("recover", "--data-dir", data_directory)
    return [data_directory / name for name in NODE_NAMES]


def test_steps_after_a_recovered_log_stay_readable(processes, data_directory, tmp_path):
    directories = recover_from_old_log(data_directory, tmp_path, ["control.log"])
    run_one_epoch(processes, directories, data_directory / "secret")
    assert (export_step(ACKNOWLEDGED_STEP, tmp_path / "step", "--data-dir", data_directory)
            == export_reference(SMALL_WORKLOAD, 3, ACKNOWLEDGED_STEP, tmp_path / "reference"))


def test_segments_after_a_recovered_log_outlast_later_resumes(processes, data_directory, tmp_path):
    directories = recover_from_old_log(data_directory, tmp_path, ["control.log", "commits-*"])
    expected_segments = list_segments(data_directory)
    for _ in range(2):
        run_one_epoch(processes, directories, data_directory / "secret")
        assert expected_segments <= list_segments(data_directory)


def fork_from_old_copy(processes, data_directory, tmp_path):
    """Recovers a copy of n00 with 2 new nodes, while the original directories are as after a crash at a later step.

    Returns the 3 directories of that fork, which commits nothing."""
    fork_directories = [tmp_path / name for name in ("old", "new-1", "new-2")]
    run_to_step(data_directory, LOGGED_STEP)
    shutil.copytree(data_directory / "n00", fork_directories[0])
    commit_files = {path: path.read_bytes() for path in data_directory.glob("*/commits-*")}
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    cluster.run.wait_for_lines(20)
    cluster.kill_nodes(0, 1, 2)
    cluster.run.process.kill()
    cluster.run.process.wait()
    # The nodes write these files about once a second.
    for path, content in commit_files.items():
        path.write_bytes(content)
    run_nudge("recover", "--data-dir", fork_directories[0])
    return fork_directories


def test_logs_that_a_forced_restart_has_missed_remain_the_newest(processes, data_directory, tmp_path):
    fork_directories = fork_from_old_copy(processes, data_directory, tmp_path)
    expected_step = get_status("--data-dir", data_directory / "n01", data_directory / "n02")["committed_step"]
    assert expected_step > LOGGED_STEP
    # The fork then has had more restarts than the original.
    for _ in range(2):
        run_one_epoch(processes, fork_directories, data_directory / "secret")
    status = get_status("--data-dir", fork_directories[1], data_directory / "n01", data_directory / "n02")
    assert status["committed_step"] == expected_step


def test_late_survivor_of_a_crash_keeps_its_log(processes, data_directory, tmp_path):
    fork_directories = fork_from_old_copy(processes, data_directory, tmp_path)
    survivor_directory = data_directory / "n01"
    expected_step = get_status("--data-dir", survivor_directory)["committed_step"]
    _, connect_arguments = start_without_commits(processes, fork_directories, data_directory / "secret")
    wait_until(lambda: get_status(*connect_arguments)["state"] == "running", "the fork has recovered")
    survivor = processes.start_nudge("node", SMALL_WORKLOAD, "--scale", 3, "--listen", processes.reserve_address(),
                                     "--join", *connect_arguments[1:], "--data-dir", survivor_directory,
                                     "--steps", ENDLESS_STEP_COUNT, "--commit-interval", ENDLESS_STEP_COUNT)
    wait_until(lambda: "does not join" in survivor.read_stderr() or len(get_status(*connect_arguments)["nodes"]) > 3,
               "the survivor has decided")
    survivor.process.kill()
    survivor.process.wait()
    assert len(get_status(*connect_arguments)["nodes"]) == 3
    assert f"at step {expected_step}," in survivor.read_stderr()


def test_recover_marks_no_stale_directory(processes, data_directory, tmp_path):
    run_to_step(data_directory, LOGGED_STEP)
    shutil.copytree(data_directory / "n00", tmp_path / "old")
    run_to_step(data_directory, ACKNOWLEDGED_STEP)
    output = run_nudge("recover", "--data-dir", tmp_path / "old", data_directory / "n01").stdout
    assert f"continue after step {ACKNOWLEDGED_STEP} or later" in output
    _, connect_arguments = start_without_commits(processes, [tmp_path / name for name in ("old", "new-1", "new-2")],
                                                 data_directory / "secret")

    def has_paused():
        status = get_status(*connect_arguments)
        assert status["state"] != "running"
        return "the log has no quorum" in status["reason"]

    wait_until(has_paused, "the nodes wait for the marked directory")
