"""`simulate` from the command line."""

import json
from pathlib import Path

import pytest

from cluster_harness import SMALL_WORKLOAD, compute_reference, run_nudge

UNCHANGED_PAYLOAD_WORKLOAD = """
mesh = {patches_per_node = 2, patch_cells = 4}
steps = {count = 8}
payload = {patch_fraction = 0.2, size_kib = 200, modified_kib = 1}
"""


@pytest.mark.parametrize("options", [
    "--network slow --speed-ratio 2",
    "--network stalling --cost-scale 100 --check",
    "--network stalling-mild --degrade stalls,30,1,0,100 --cost-scale 100 --check",
    "--network stalling-multicore --workers 4 --stalling-nodes 2,30,10,200,1 --cost-scale 100 --check",
    "--faults --seed 3",
    "--faults --fault-count 1 --fault-kinds kill",
    "--outage silence,1,0.05,5 --outage-rate dead-link,1,10 --start-skew 0.01 --cost-scale 1000 --check",
    "--add-nodes 2 --add-at-step 2 --check",
    "--link-delay-ms 20 --link-mb-s 50 --workers 4 --pin",
])
def test_steps_equal_the_reference(options: str) -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 5, *options.split())
    assert result.stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 5)


def test_report_is_labelled_and_independent_of_the_thread_count(tmp_path: Path) -> None:
    reports = []
    for thread_count in (1, 2):
        report_path = tmp_path / f"{thread_count}.json"
        run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 5, "--threads", thread_count, "--report", report_path)
        reports.append(json.loads(report_path.read_text()))
    assert reports[0] == reports[1]
    assert reports[0]["is_simulated"]
    assert 0 < reports[0]["lost_fraction_lower_bound"] < reports[0]["lost_fraction"]


def test_large_run_starts_again_when_it_needs_discarded_chunks(tmp_path: Path) -> None:
    workload = tmp_path / "payload.toml"
    workload.write_text(UNCHANGED_PAYLOAD_WORKLOAD)
    result = run_nudge("simulate", workload, "--nodes", 100, "--keep-last", 1, "--keep-every", 3)
    assert "starts again" in result.stderr
    assert result.stdout.splitlines() == compute_reference(workload, 100)


@pytest.mark.parametrize("has_slow_disks", [True, False])
def test_wait_for_a_neighbor_that_awaits_a_commit_counts_as_storage(has_slow_disks: bool, tmp_path: Path) -> None:
    slow_disks = [f"slow-disk,50,{index},0,10000" for index in range(5)]
    degradations = slow_disks if has_slow_disks else ["busy-core,1,1,0,10000"]
    run_nudge("simulate", Path(__file__).parents[1] / "workloads/campaign.toml", "--nodes", 5, "--steps", 20,
              "--cost-scale", 0.1, "--threads", 1, *(f"--degrade={text}" for text in degradations),
              "--report", tmp_path / "report.json")
    fractions = json.loads((tmp_path / "report.json").read_text())["wait_fractions"]
    assert fractions["storage"] > 3 * fractions["halo"] if has_slow_disks else fractions["storage"] < 0.01


def test_outage_is_summarized() -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 5, "--cost-scale", 1000, "--outage",
                       "coordinator-loss,1,2,1000")
    assert "2 epochs, 1 evictions (0 false)" in result.stderr


@pytest.mark.parametrize("kind", ["kill", "replaced-machine"])
def test_eviction_after_an_injected_fault_is_not_false(kind: str) -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 6, "--cost-scale", 1000, "--seed", 1, "--faults",
                       "--fault-kinds", kind)
    assert "evictions (0 false)" in result.stderr and " 0 evictions" not in result.stderr


def test_run_continues_without_a_rack() -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 16, "--cost-scale", 1000, "--nodes-per-host", 2,
                       "--nodes-per-rack", 4, "--outage", "rack-loss,1,2,1000", "--verbose")
    assert "4 evictions (0 false)" in result.stderr and "computes step" not in result.stderr


@pytest.mark.parametrize(("options", "expected_message"), [
    ("--outage rack-loss,1,0,1", "needs --nodes-per-rack"),
    ("--nodes-per-rack 2 --outage rack-loss,4,0,1", "MACHINES 4, but it must be 1 to 3"),
    ("--nodes-per-rack 3 --nodes-per-host 2", "no multiple of --nodes-per-host 2"),
    ("--outage flood,1,0,1", "the valid names are silence"),
    ("--outage silence,6,0,1", "MACHINES 6, but it must be 1 to 5"),
    ("--outage silence,1,0,nan", "DURATION nan"),
    ("--outage-rate silence,1,0", "PER_MINUTE 0"),
])
def test_bad_outage_is_refused(options: str, expected_message: str) -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 5, *options.split(), expected_code=1)
    assert expected_message in result.stderr


def test_two_nodes_commit_nothing_and_say_why() -> None:
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 2, expected_code=1)
    assert result.stdout == ""
    assert "a commit needs 3" in result.stderr


def test_run_is_founded_again_after_most_voters_lose_power_before_the_first_epoch() -> None:
    outages = [f"--outage=power-loss,1,{times}" for times in ("0.7837,0.2", "0.8536,0.02", "0.8728,0.001")]
    result = run_nudge("simulate", SMALL_WORKLOAD, "--nodes", 6, "--seed", 560, "--network", "slow", "--steps", 2,
                       "--verbose", *outages)
    assert result.stderr.count("founding run") == 2
