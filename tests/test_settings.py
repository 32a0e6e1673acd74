"""The settings that a run stores: resumes, founding nodes and added nodes."""

import os
import shutil
import signal

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, EXIT_RESUMABLE, SMALL_WORKLOAD, export_reference, export_step,
                             get_status, run_nudge, wait_until)


def run_to_step(directory, step, *options, expected_code=0):
    return run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--cost-scale", 0, "--data-dir", directory, "--steps", step,
                     *options, expected_code=expected_code)


def list_verified_steps(*location):
    lines = run_nudge("verify", *location).stdout.splitlines()
    return sorted({int(line.split()[1].rstrip(":")) for line in lines if line.startswith("step ")})


def test_resume_keeps_settings_that_it_does_not_name(data_directory, tmp_path):
    archive = tmp_path / "archive"
    run_to_step(data_directory, 8, "--keep-last", 2, "--keep-every", 4, "--commit-interval", 2, "--policy", "none",
                "--archive", archive)
    expected = {"steps": 16, "keep_last": 3, "keep_every": 4, "commit_interval": 2, "policy": "none",
                "archive": str(archive), "archive_interval": None, "audit_fraction": 0}
    run_to_step(data_directory, 16, "--keep-last", 3)
    assert get_status("--data-dir", data_directory)["settings"] == expected
    assert get_status("--archive", archive)["settings"] == expected
    assert "--keep-every 4 --keep-last 3" in run_nudge("status", "--data-dir", data_directory).stdout
    assert "--commit-interval 2" in run_to_step(data_directory, 20, "--keep-every", 5, expected_code=1).stderr

    shutil.rmtree(data_directory)
    run_to_step(data_directory, 24, "--archive", archive)
    assert get_status("--data-dir", data_directory)["settings"] == {**expected, "steps": 24}
    run_to_step(data_directory, 28, "--reset", "archive", "--reset", "policy")
    assert get_status("--data-dir", data_directory)["settings"] == {**expected, "steps": 28, "archive": None,
                                                                    "policy": "tiles"}
    assert list_verified_steps("--archive", archive) == [4, 8, 12, 16, 20, 24]


@pytest.mark.parametrize(("first_options", "second_options", "expected_steps"), [
    (["--keep-last", 2, "--keep-every", 5], ["--keep-every", 20], [5, 10, 19, 20]),
    ([], ["--keep-last", 1], [*range(1, 11), 20]),
    (["--keep-last", 4], ["--commit-interval", 10], [8, 9, 10, 20]),
])
def test_new_rule_deletes_no_kept_step(data_directory, first_options, second_options, expected_steps):
    run_to_step(data_directory, 10, *first_options)
    run_to_step(data_directory, 20, *second_options)
    assert list_verified_steps("--data-dir", data_directory) == expected_steps


@pytest.fixture
def start_node(processes, tmp_path):
    """Starts a node of a cluster whose --join list has the indexes 0 to 2."""
    secret_file = tmp_path / "secret"
    secret_file.touch(0o600)
    secret_file.write_text("the secret of the settings tests")
    addresses = [processes.reserve_address() for _ in range(4)]
    return lambda index, *options: processes.start_nudge(
        "node", SMALL_WORKLOAD, "--listen", addresses[index], "--join", ",".join(addresses[:3]), "--name", f"n{index}",
        "--data-dir", tmp_path / "nodes" / f"n{index}", "--secret-file", secret_file, *options)


@pytest.mark.parametrize("shared_options", [[], ["--nodes", 3, "--scale", 3]])
def test_founding_nodes_that_disagree_are_refused(start_node, shared_options):
    options = [*shared_options, "--steps", 4]
    first = start_node(0, *options, "--keep-last", 2)
    refused = [start_node(1, *options),
               start_node(2, *options, "--keep-last", 2, "--policy", "none", "--consumer", "a")]
    for node in refused:
        node.wait_for_exit(1)
    assert "the run has --keep-last 2 and this node has no --keep-last" in refused[0].read_stderr()
    assert "--policy none" in refused[1].read_stderr() and "--consumer a" in refused[1].read_stderr()
    agreeing = [start_node(1, *options, "--keep-last", 2),
                start_node(2, *options, "--keep-last", 2, "--policy", "tiles")]
    for node in [first, *agreeing]:
        node.wait_for_exit()


def test_added_and_emptied_nodes_adopt_settings(start_node, tmp_path):
    archive = tmp_path / "archive"
    location = ["--data-dir", tmp_path / "nodes"]
    complete = ["--nodes", 3, "--scale", 3]

    def stop_after_more_steps(nodes):
        wait_until(lambda: len(get_status(*location)["nodes"]) == len(nodes), "all nodes are members")
        step = get_status(*location)["committed_step"]
        wait_until(lambda: get_status(*location)["committed_step"] > step + 20, "20 more steps are committed")
        assert get_status(*location)["settings"]["policy"] == "barrier"
        run_nudge("stop", *location)
        for node in nodes:
            node.wait_for_exit(EXIT_RESUMABLE)
        step = get_status(*location)["committed_step"]
        assert (export_step(step, tmp_path / "export", "--archive", archive)
                == export_reference(SMALL_WORKLOAD, 3, step, tmp_path / "reference"))

    nodes = [start_node(index, *complete, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2, "--policy", "barrier",
                        "--archive", archive) for index in range(3)]
    nodes[0].wait_for_stderr("running at")
    nodes.append(start_node(3, *complete, "--policy", "none"))
    nodes[3].wait_for_stderr("the run has --policy barrier and this node has --policy none")
    stop_after_more_steps(nodes)

    # The first node starts the invocation, and has only the other nodes' logs to learn the settings from.
    shutil.rmtree(tmp_path / "nodes/n0")
    nodes = [start_node(index, "--nodes", 4, "--scale", 3) for index in range(4)]
    nodes[0].wait_for_stderr("running at")
    stop_after_more_steps(nodes)


def test_copy_of_a_run_does_not_inherit_the_archive(data_directory, tmp_path):
    archive, copy = tmp_path / "archive", tmp_path / "copy"
    run_to_step(data_directory, 4, "--archive", archive)
    shutil.copytree(data_directory, copy)
    for _ in range(2):
        assert "--reset archive" in run_to_step(copy, 8, expected_code=1).stderr
    run_to_step(copy, 8, "--reset", "archive")
    run_to_step(copy, 12)

    moved = data_directory.rename(tmp_path / "moved")
    run_to_step(moved, 5, "--archive", archive)
    run_to_step(moved, 6)
    assert list_verified_steps("--archive", archive) == [4, 5, 6]


def test_copy_does_not_inherit_the_archive_after_an_interrupted_start(processes, data_directory, tmp_path):
    run_to_step(data_directory, 4, "--archive", tmp_path / "archive")
    copy = shutil.copytree(data_directory, tmp_path / "copy")
    run = processes.start_nudge("run", SMALL_WORKLOAD, "--nodes", 2, "--steps", 8, "--data-dir", copy, "--reset",
                                "archive")
    run.wait_for_stderr("paused")
    run.process.terminate()
    run.wait_for_exit(EXIT_RESUMABLE)
    assert "--reset archive" in run_to_step(copy, 8, expected_code=1).stderr


def test_copy_of_a_live_node_does_not_replace_it(start_node, tmp_path):
    directory = tmp_path / "nodes"

    def wait_for_members(*names):
        wait_until(lambda: {node["name"] for node in get_status("--data-dir", directory)["nodes"]} == set(names),
                   f"the members are {names}")

    nodes = [start_node(index, "--steps", ENDLESS_STEP_COUNT) for index in range(3)]
    nodes[0].wait_for_stderr("running at")
    wait_for_members("n0", "n1", "n2")
    nodes[2].process.send_signal(signal.SIGSTOP)
    os.waitpid(nodes[2].process.pid, os.WUNTRACED)
    shutil.copytree(directory / "n2", directory / "n3")
    nodes[2].process.send_signal(signal.SIGCONT)
    for _ in range(2):
        copy = start_node(3)
        copy.wait_for_exit(1)
        assert "delete control.id in the copy" in copy.read_stderr()
    wait_for_members("n0", "n1", "n2")

    nodes[2].process.kill()
    nodes[2].process.wait()
    start_node(3)
    wait_for_members("n0", "n1", "n3")


def test_final_step_of_a_repeated_run_is_not_before_its_last_commit(data_directory):
    run_to_step(data_directory, 40)
    run_nudge("run", SMALL_WORKLOAD, "--cost-scale", 0, "--data-dir", data_directory)
    assert get_status("--data-dir", data_directory)["final_step"] == 40
