"""Only a reader of the same run that makes progress keeps the nodes from exiting."""

import contextlib
from pathlib import Path

import nudge
from cluster_harness import ENDLESS_STEP_COUNT, EXIT_RESUMABLE, NUDGE, ProcessGroup, run_nudge, wait_until
from test_run_key import NodeLauncher, kill_nodes

OPTIONS = ("--scale", 3, "--steps", ENDLESS_STEP_COUNT)


def test_status_calls_renew_no_session(processes: ProcessGroup, tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    nodes = launcher.start_nodes("data", *OPTIONS)
    launcher.start_watch()
    client = nudge.Client(addresses=launcher.addresses, secret_file=launcher.secret_file, program=NUDGE)

    def have_nodes_exited() -> bool:
        with contextlib.suppress(nudge.NudgeError):
            client.get_status()
        return all(node.process.poll() == EXIT_RESUMABLE for node in nodes)

    with contextlib.closing(client.watch_steps()) as steps:
        next(steps)
        run_nudge("stop", *launcher.connect_arguments)
        wait_until(have_nodes_exited, "the nodes have exited")


def test_watch_renews_no_session_of_another_run(processes: ProcessGroup, tmp_path: Path) -> None:
    launcher = NodeLauncher(processes, tmp_path)
    nodes = launcher.start_nodes("first", *OPTIONS)
    watch = launcher.start_watch()
    kill_nodes(nodes[2:])
    launcher.addresses[:2] = [processes.reserve_address() for _ in range(2)]
    launcher.run_nodes("second", "--scale", 4, "--steps", 100)
    assert watch.process.poll() is None
