"""The tiles of a late node do not push another node beyond --memory-budget-mib."""

import pytest

from cluster_harness import run_nudge

WORKLOAD = """
mesh = {patches_per_node = 9, patch_cells = 4, fields = 1}
steps = {dt_reduction = "every_step"}
cost = {min_ms = 6.0, max_ms = 6.0}
payload = {patch_fraction = 1.0, size_kib = 10240, modified_kib = 1}
"""


@pytest.mark.parametrize("budget_mib", [12, 19])
def test_late_node_keeps_a_patch_that_fits_no_other_budget(tmp_path, budget_mib):
    """Each of the 9 nodes has one patch of 10 MiB. With 19 MiB, the sum of the free memory would suffice."""
    workload = tmp_path / "workload.toml"
    workload.write_text(WORKLOAD)
    log = run_nudge("simulate", workload, "--nodes", 9, "--scale", 1, "--steps", 150, "--keep-last", 1, "--verbose",
                    "--memory-budget-mib", budget_mib, "--degrade", "stalls,50,3,1,100").stderr
    assert "late nodes get no work" in log
    assert "more than --memory-budget-mib" not in log
