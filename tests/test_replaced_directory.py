"""Another run replaces the directory that a client is watching."""

import pickle
import time
from pathlib import Path

import pytest

import nudge
from cluster_harness import NUDGE
from test_run_key import run_workload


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
