"""The run or the secret is replaced in a directory that a client is watching."""

import pickle
import time
from pathlib import Path

import pytest

import nudge
from cluster_harness import ENDLESS_STEP_COUNT, NUDGE, ProcessGroup, get_status
from test_run_key import NodeLauncher, kill_nodes, run_workload


def replace_run(directory: Path) -> None:
    directory.rename(directory.with_name("former"))
    run_workload(directory, 3, "--scale", 4)


def test_python_client_stays_with_its_run_while_it_watches(data_directory: Path) -> None:
    run_workload(data_directory, 3)
    client = nudge.Client(data_directory, program=NUDGE)
    first_watch, second_watch = client.watch_steps(), client.watch_steps()
    assert next(first_watch) == next(second_watch)
    first_watch.close()
    replace_run(data_directory)
    for reader in client, pickle.loads(pickle.dumps(client)):
        with pytest.raises(nudge.NudgeError, match="now holds another run"):
            list(reader.read_patches(1))
    second_watch.close()
    assert list(client.read_patches(1))


def test_watch_with_backlog_detects_another_run(data_directory: Path) -> None:
    run_workload(data_directory, 3)
    steps = nudge.Client(data_directory, program=NUDGE).watch_steps()
    next(steps)
    replace_run(data_directory)
    time.sleep(0.5)  # kDirectoryCheckInterval
    with pytest.raises(nudge.NudgeError, match="now holds another run"):
        next(steps)


def test_watch_follows_resume_with_another_secret(processes: ProcessGroup, tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    nodes = launcher.start_nodes("data", "--scale", 3, "--steps", ENDLESS_STEP_COUNT)
    launcher.start_watch().process.kill()
    watch = processes.start_nudge("watch", "--data-dir", tmp_path / "data")
    watch.wait_for_lines(1)
    kill_nodes(nodes)
    step = get_status("--data-dir", tmp_path / "data")["committed_step"]
    launcher.secret_file.write_text("the secret of the second invocation\n")
    launcher.start_nodes("data")
    watch.wait_for_lines(step + 20)
