"""A job resumes from the archive with another --commit-interval, so its commits overlap those of the former job."""

from pathlib import Path

from cluster_harness import BINARY_DIRECTORY, ENDLESS_STEP_COUNT, EXIT_RESUMABLE, ProcessGroup, get_status, run_nudge
from test_run_key import NodeLauncher, kill_nodes


def test_clients_deliver_each_reduction_once(processes: ProcessGroup, tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    archive = tmp_path / "archive"
    launcher.run_nodes("job1", "--scale", 3, "--archive", archive, "--steps", 2)
    nodes = launcher.start_nodes("job1", "--steps", ENDLESS_STEP_COUNT)
    launcher.start_watch().process.kill()
    watcher = processes.start_process(BINARY_DIRECTORY / "reduction_watcher", launcher.addresses[0],
                                      launcher.secret_file)
    watcher.wait_for_output(lambda: any(line.startswith("10 ") for line in watcher.read_lines()), "step 10 is printed")
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "job1")["committed_step"] + 5
    nodes = launcher.start_nodes("job2", "--archive", archive, "--steps", ENDLESS_STEP_COUNT, "--commit-interval", step)
    watcher.wait_for_output(lambda: any(line.startswith(f"{step} ") for line in watcher.read_lines()),
                            "the second job's commit is printed")
    run_nudge("stop", *launcher.connect_arguments)
    lines = watcher.wait_for_exit()
    assert len(lines) == len(set(lines))

    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)
    rows = run_nudge("series", "--data-dir", tmp_path / "job1", "--archive", archive).stdout.splitlines()
    assert rows == run_nudge("series", "--data-dir", tmp_path / "job2").stdout.splitlines()
