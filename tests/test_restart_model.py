"""spin searches every history of models/log_restart.pml within small bounds."""

import subprocess
from pathlib import Path

import pytest

MODEL = Path(__file__).resolve().parent.parent / "models" / "log_restart.pml"


def search_model(directory, machine_count, voter_count, fault_count, *flags):
    """Returns the violated assertion, or None after a complete search."""
    definitions = [f"MACHINE_COUNT={machine_count}", f"VOTER_COUNT={voter_count}", f"MAX_FAULT_COUNT={fault_count}",
                   "MAX_ENTRY_COUNT=4", *flags]
    subprocess.run(["spin", *(f"-D{definition}" for definition in definitions), "-a", MODEL], cwd=directory, check=True)
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-o", "pan", "pan.c"], cwd=directory, check=True)
    output = subprocess.run(["./pan"], cwd=directory, check=True, capture_output=True, text=True).stdout
    for line in output.splitlines():
        if "assertion violated" in line:
            return line
    assert "errors: 0" in output and "not completed" not in output and "depth too small" not in output, output
    return None


@pytest.mark.parametrize("machine_count, voter_count", [(4, 3), (5, 5)])
def test_no_history_lacks_an_acknowledged_entry(machine_count, voter_count, tmp_path):
    assert search_model(tmp_path, machine_count, voter_count, 2, "LOST_DISKS", "CORRUPT_LOGS") is None


@pytest.mark.parametrize("machine_count, voter_count, fault_count", [(4, 3, 2), (5, 5, 1)])
def test_one_restored_backup_never_rolls_the_log_back(machine_count, voter_count, fault_count, tmp_path):
    assert search_model(tmp_path, machine_count, voter_count, fault_count, "LOST_DISKS", "MAX_BACKUP_COUNT=1") is None


def test_snapshots_roll_the_log_back_only_if_three_voters_have_failed(tmp_path):
    assert search_model(tmp_path, 4, 3, 2, "MAX_FAILED_VOTER_COUNT=2") is None
    assert "acknowledged_entry" in search_model(tmp_path, 4, 3, 1, "MAX_FAILED_VOTER_COUNT=3")


def test_five_voters_restart_without_two_disks(tmp_path):
    assert "has_restarted_after_faults" in search_model(tmp_path, 5, 5, 2, "LOST_DISKS", "FIND_RESTART")


def test_counting_empty_disks_forks_the_log(tmp_path):
    assert "acknowledged_entry" in search_model(tmp_path, 4, 3, 2, "LOST_DISKS", "RULE_OF_0_1")


def test_counting_one_corrupt_log_rolls_the_log_back(tmp_path):
    assert search_model(tmp_path, 5, 5, 0, "RULE_OF_0_1") is None
    assert "acknowledged_entry" in search_model(tmp_path, 5, 5, 1, "CORRUPT_LOGS", "RULE_OF_0_1")
