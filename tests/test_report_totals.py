"""The report counts each step and task of one invocation once."""

import json
import os
import signal

from cluster_harness import BINARY_DIRECTORY, EXIT_RESUMABLE, SMALL_WORKLOAD, run_nudge, run_program, wait_until

NODE_COUNT = 5


def read_report(path):
    return json.loads(path.read_text())


def test_tasks_after_a_kept_step_are_counted_once_after_a_loss(processes, tmp_path, data_directory):
    program = BINARY_DIRECTORY / "run_ahead_application"
    options = ["--scale", 1, "--commit-interval", 8]
    reference = run_program(program, "reference", *options, "--cost-scale", 0, "--report", tmp_path / "reference.json")
    run = processes.start_process(program, "run", *options, "--nodes", NODE_COUNT, "--workers", 2, "--policy", "none",
                                  "--data-dir", data_directory, "--report", tmp_path / "run.json")
    run.wait_for_lines(1)
    # At least one of any two nodes has a child.
    for node in json.loads((data_directory / "cluster.json").read_text())["nodes"][-2:]:
        os.kill(node["pid"], signal.SIGKILL)
    assert run.wait_for_exit() == reference.stdout.splitlines()
    expected_count = read_report(tmp_path / "reference.json")["tasks_applied"]
    assert read_report(tmp_path / "run.json")["tasks_applied"] == expected_count


def test_node_that_missed_a_stop_adds_no_steps_to_the_next_report(processes, tmp_path):
    commit_interval, final_step = 40, 80
    secret_path = tmp_path / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(os.urandom(16).hex())
    addresses = [processes.reserve_address() for _ in range(NODE_COUNT + 1)]
    cluster = ["--connect", ",".join(addresses[:-1]), "--secret-file", secret_path]

    def start_node(index):
        return processes.start_nudge(
            "node", SMALL_WORKLOAD, "--scale", 1, "--steps", final_step, "--commit-interval", commit_interval,
            "--cost-scale", 15, "--workers", 1, "--listen", addresses[index], "--join", ",".join(addresses[:-1]),
            "--data-dir", tmp_path / f"n{index}", "--secret-file", secret_path, "--report", tmp_path / f"{index}.json")

    def is_running(node_count):
        status = processes.start_nudge("status", *cluster, "--json")
        if status.process.wait() != 0:
            return False
        fields = json.loads(status.stdout_path.read_text())
        return fields["state"] == "running" and len(fields["nodes"]) == node_count

    nodes = [start_node(index) for index in range(NODE_COUNT)]
    # It joins last, so it is no voter for which the resume would wait.
    wait_until(lambda: is_running(NODE_COUNT), "the run has started")
    suspended_node = start_node(NODE_COUNT)
    processes.start_nudge("watch", "--connect", addresses[-1], "--secret-file", secret_path).wait_for_lines(1)
    suspended_node.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_running(NODE_COUNT), "the suspended node is evicted")
    stopped_step = int(run_nudge("stop", *cluster).stderr.split()[-1])
    for node in nodes:
        node.wait_for_exit(EXIT_RESUMABLE)

    nodes = [start_node(index) for index in range(NODE_COUNT)]
    wait_until(lambda: is_running(NODE_COUNT), "the run is resumed")
    suspended_node.process.send_signal(signal.SIGCONT)
    for node in nodes:
        node.wait_for_exit()
    assert read_report(tmp_path / "0.json")["steps_committed"] == final_step - stopped_step
