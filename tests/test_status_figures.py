"""`status` and `metrics` name the right node and the right step."""

import re

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, get_status, run_nudge, wait_until


def test_computed_step_metric_is_not_behind_the_committed_step(start_cluster):
    cluster = start_cluster(3)
    for _ in range(5):
        cluster.run.wait_for_more_lines()
        lines = run_nudge("metrics", "--data-dir", cluster.directory).stdout.splitlines()
        metrics = dict(line.split() for line in lines if not line.startswith("#"))
        assert int(metrics["nudge_computed_step"]) >= int(metrics["nudge_committed_step"])


def test_status_gives_the_coordinator_among_nodes_with_equal_names(processes, tmp_path):
    secret_file = tmp_path / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in range(5)]
    for index, address in enumerate(addresses):
        processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", ",".join(addresses), "--name",
                              "host", "--steps", ENDLESS_STEP_COUNT, "--secret-file", secret_file, "--data-dir",
                              tmp_path / f"n{index}")
    location = ["--connect", ",".join(addresses), "--secret-file", secret_file]
    watch = processes.start_nudge("watch", *location)

    def find_logged_coordinator():
        terms = [(int(term), address) for index, address in enumerate(addresses) for term in
                 re.findall(r"coordinating in term (\d+)", (tmp_path / f"n{index}" / "node.log").read_text())]
        return max(terms)[1]

    def find_stable_coordinators():
        logged_address = find_logged_coordinator()
        watch.wait_for_more_lines()
        shown_address = get_status(*location)["coordinator"]
        return shown_address and logged_address == find_logged_coordinator() and (shown_address, logged_address)

    watch.wait_for_lines(1)
    shown_address, logged_address = wait_until(find_stable_coordinators, "the coordinator is stable")
    assert shown_address == logged_address
