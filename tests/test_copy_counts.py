"""What `status` says about the number and the independence of the copies."""

import tempfile
from pathlib import Path

import pytest

from cluster_harness import ENDLESS_STEP_COUNT, SMALL_WORKLOAD, get_status, run_nudge, wait_until


def start_nodes_in_domains(processes, directory, domains):
    """Returns the status once the nodes have counted their copies."""
    secret_file = directory / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in domains]
    for index, domain in enumerate(domains):
        processes.start_nudge("node", SMALL_WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2, "--listen",
                              addresses[index], "--join", ",".join(addresses), "--name", f"n{index}",
                              "--failure-domain", domain, "--data-dir", directory / f"n{index}", "--secret-file",
                              secret_file)
    connect_arguments = ["--connect", ",".join(addresses), "--secret-file", secret_file]
    processes.start_nudge("watch", *connect_arguments).wait_for_lines(1)

    def find_counted_status():
        status = get_status(*connect_arguments)
        return status if status["min_copies"] == 3 else None

    try:
        return wait_until(find_counted_status, "min_copies is 3")
    finally:
        processes.close()


@pytest.mark.parametrize("domains", ["aaa", "aab", "abc"])
def test_status_counts_failure_domains_and_warns_of_a_shared_file_system(processes, tmp_path, domains):
    status = start_nodes_in_domains(processes, tmp_path, domains)
    domain_count = len(set(domains))
    assert status["min_failure_domains"] == domain_count
    assert status["copies_verified_within_s"] > 0
    warnings = "\n".join(status["warnings"])
    assert ("independent copies need 3" in warnings) == (domain_count < 3)
    assert ("n0, n1, n2 are on a file system shared between failure domains" in warnings) == (domain_count > 1)


def test_status_warns_of_data_directories_in_ram(processes):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        status = start_nodes_in_domains(processes, Path(directory), "aaa")
    assert any("n0, n1, n2 are in RAM" in warning for warning in status["warnings"])


def test_stopped_cluster_counts_the_copies_of_old_steps(data_directory):
    arguments = ["run", SMALL_WORKLOAD, "--nodes", 3, "--data-dir", data_directory]
    run_nudge(*arguments, "--steps", 3)
    old_segment_names = [path.name for path in data_directory.glob("n00/*.segment")]
    run_nudge(*arguments, "--steps", 6)
    assert get_status("--data-dir", data_directory)["min_copies"] == 3
    for expected_count, node_name in [(2, "n00"), (1, "n01"), (0, "n02")]:
        for name in old_segment_names:
            (data_directory / node_name / name).unlink()
        status = get_status("--data-dir", data_directory)
        assert status["min_copies"] == expected_count
        assert f"step 1 are in {expected_count} of the given directories" in status["warnings"][0]
