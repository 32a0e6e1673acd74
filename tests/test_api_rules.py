"""Each rule of docs/reference/api-rules.md gives the same named error under `reference`, `simulate` and `run`."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import run_program

PROGRAM = "rule_breaking_application"
COMMANDS = ["reference", "simulate", "run"]
Runner = Callable[..., subprocess.CompletedProcess[str]]

TASK = "task update(0) of patch 20 in step 3, stage 1"
BUILD = "build_stage of patch 20 in step 3, stage 1"
FINISH = "finish_stage of patch 20 in step 3, stage 1"
ERRORS = {
    "declaration_without_task": [BUILD, "precedes the first add_task"],
    "large_block_id": [BUILD, "not below kMaxBlockCount"],
    "late_creation": [BUILD, "task 2 creates block 1, which the earlier task 1 accesses"],
    "range_outside_block": [TASK, "exceeds the 8 bytes of block 0"],
    **{f"undeclared_{access}": [TASK, "undeclared access"]
       for access in ["write", "resize", "send", "receive", "await", "contribute"]},
    "write_block": [TASK, "write to an input: block 1 (table)"],
    "write_byte": [TASK, "write to an input: block 1 (table)"],
    "write_past_range": [TASK, "write to an input: block 1 (table)"],
    "write_message": [TASK, "write to an input: the received message with tag 1"],
    "write_reduction": [TASK, "write to an input: the result of reduction round 1"],
    "write_descriptor": [TASK, "write to an input: the descriptor"],
    "reused_tag": ["in step 3, stage 1", "reuses the message tag 0"],
    "repeated_receive": [BUILD, "reuses the message tag 0"],
    "repeated_send": ["task send(0) of patch 20", "calls send twice"],
    "unsent_message": ["step 3 is deadlocked", f"{TASK} waits for the message with tag 7 from patch 0"],
    "missing_destination": ["patch 20 sends to patch 100, which does not exist in step 3"],
    "reused_round": ["contributes twice to reduction round 0 of step 3"],
    "repeated_contribute": ["task send(0) of patch 20", "contributes twice to reduction round 1"],
    "skipped_round": ["patch 20 has not contributed to reduction round 9 of step 3"],
    "reserved_round": [BUILD, "is reserved for keep_step and end_run"],
    "single_keep_step": ["the keep_step of step 3"],
    "single_end_run": ["the end_run of step 3"],
    "other_operator": ["different operators or lifetimes for reduction round 1 of step 3"],
    "other_unawaited_operator": ["different operators or lifetimes for reduction round 9 of step 3"],
    "future_reduction": [BUILD, "awaits a reduction of step 4"],
    "expired_reduction": ["step 3 is deadlocked", f"{TASK} waits for reduction round 0 of step 2"],
    "duplicate_spawn": ["two patches have the id 100 in step 4"],
    "existing_id": ["two patches have the id 0 in step 4"],
    "own_id": ["two patches have the id 20 in step 4"],
    "endless_step": ["finish_stage of patch 20 in step 3", "end_step was not called in 1000000 stages"],
    "spawn_without_end": [FINISH, "spawn was called without end_step or retire"],
    "retire_without_successor": [FINISH, "retire needs a spawned patch"],
    "merge_without_retire": [FINISH, "must retire and spawn nothing"],
    "two_merge_targets": [FINISH, "sends_to_merge_target was declared twice"],
    "merge_into_retiring_patch": [FINISH, "became a merge target"],
    "unreceived_merge": ["merge target 0 did not receive the sends_to_merge_target message of patch 20 in step 3"],
    "nested_overhead_scope": [TASK, "OverheadScope is nested"],
    "foreign_exception": [FINISH, "not a std::exception"],
}
CHECK_ERRORS = {
    "nondeterministic_task": f"{TASK} is nondeterministic",
    "unfilled_block": "task fill(0) of patch 20 in step 3, stage 1 is nondeterministic",
    "nondeterministic_stage": f"{BUILD} is nondeterministic",
    "nondeterministic_outcome": f"{FINISH} is nondeterministic",
    "initializer_cache": "initialize_patch of patch 1 is nondeterministic: it gives other bytes",
    "patch_cache": "task update(0) of patch 20 in step 1, stage 0 is nondeterministic: it gives other bytes",
    "step_cache": "in step 3, stage 0 is nondeterministic: it gives other bytes",
    "overlapping_writes": "overlapping writes_disjoint: byte 0 of block 2 is changed by task fill(1) of patch 20",
    "write_in_finish_stage": f"{FINISH} failed: write to an input: block 1 (table)",
}


@pytest.fixture
def run_command(tmp_path: Path, data_directory: Path) -> Runner:
    def run_with_input(command: str, *options: object, expected_code: int = 0, node_count: int = 3,
                       **keys: object) -> subprocess.CompletedProcess[str]:
        keys.setdefault("mistake", "")
        input_path = tmp_path / "input.toml"
        input_path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))
        if command != "reference":
            options += ("--nodes", node_count)
        if command == "run":
            options += ("--data-dir", data_directory)
        return run_program(PROGRAM, command, input_path, *options, expected_code=expected_code)

    return run_with_input


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("mistake", ERRORS)
def test_broken_rule_is_named_and_the_steps_before_are_kept(mistake: str, command: str, run_command: Runner,
                                                            data_directory: Path) -> None:
    result = run_command(command, mistake=mistake, expected_code=1)
    assert all(text in result.stderr for text in ERRORS[mistake]), result.stderr
    assert result.stdout == run_command("reference", "--steps", 2).stdout
    if command == "run":
        run_program(PROGRAM, "verify", "--data-dir", data_directory)


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("mistake, error", [("no_patch", "the application has no initial patch"),
                                            ("unordered_ids", "get_initial_patch_id does not increase at index 20")])
def test_invalid_initial_patches_are_refused(mistake: str, error: str, command: str, run_command: Runner) -> None:
    assert error in run_command(command, mistake=mistake, expected_code=1).stderr


@pytest.mark.parametrize("options", [("--policy", "shuffle"), ("--steps", 3), ("--commit-interval", 3)], ids=str)
@pytest.mark.parametrize("mistake", ["duplicate_spawn", "existing_id", "missing_destination", "skipped_round",
                                     "unreceived_merge", "reused_tag", "reused_round"])
def test_rule_is_checked_across_tree_levels(mistake: str, options: tuple[object, ...], run_command: Runner) -> None:
    result = run_command("simulate", *options, mistake=mistake, node_count=37, expected_code=1)
    assert all(text in result.stderr for text in ERRORS[mistake]), result.stderr
    assert "step 3" not in result.stdout


def test_skipped_round_is_named_if_its_size_stops_later_steps(run_command: Runner) -> None:
    result = run_command("simulate", "--steps", 20, "--commit-interval", 20, mistake="skipped_round",
                         unawaited_value_count=65536, expected_code=1)
    assert "reduction round 9 of step 3" in result.stderr


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("mistake, table_bytes", [("write_byte", 200_000), ("write_block", 600_000)])
def test_write_to_large_input_leaves_readable_steps(mistake: str, table_bytes: int, command: str, run_command: Runner,
                                                    data_directory: Path) -> None:
    result = run_command(command, mistake=mistake, table_bytes=table_bytes, expected_code=1)
    assert "write to an input: block 1 (table)" in result.stderr and "patch 20" in result.stderr
    assert run_command("reference", "--steps", 2, table_bytes=table_bytes).stdout.startswith(result.stdout)
    if command == "run":
        run_program(PROGRAM, "verify", "--data-dir", data_directory)
    else:
        assert "update" in result.stderr


@pytest.mark.parametrize("mistake", CHECK_ERRORS)
def test_check_names_hidden_state(mistake: str, run_command: Runner) -> None:
    assert CHECK_ERRORS[mistake] in run_command("reference", "--check", mistake=mistake, expected_code=1).stderr


def test_check_compares_every_byte_of_large_input(run_command: Runner) -> None:
    result = run_command("reference", "--check", mistake="write_byte", table_bytes=1 << 20, expected_code=1)
    assert f"{TASK} failed: write to an input: block 1 (table)" in result.stderr


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("mistake", ["rounding_mode", "unreceived_message"])
def test_harmless_mistake_changes_no_digest(mistake: str, command: str, run_command: Runner) -> None:
    assert run_command(command, mistake=mistake).stdout == run_command("reference").stdout


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("variable, expected_count", [(None, 1), ("3", 3)])
def test_task_has_one_openmp_thread_by_default(variable: str | None, expected_count: int, command: str,
                                               run_command: Runner, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("OMP_NUM_THREADS", raising=False)
    if variable:
        monkeypatch.setenv("OMP_NUM_THREADS", variable)
    result = run_command(command, mistake="report_thread_count", expected_code=1)
    assert f"failed: {expected_count} threads" in result.stderr


def test_chunks_with_equal_hashes_keep_their_bytes(run_command: Runner, data_directory: Path, tmp_path: Path) -> None:
    """Step 4 gets its unchanged masks from another segment, and is exported from the archive."""
    archive, expected_path, actual_path = tmp_path / "archive", tmp_path / "expected", tmp_path / "actual"
    run_command("run", "--keep-last", 6, "--keep-every", 4, "--archive", archive, mistake="hash_collision")
    for step in range(1, 7):
        run_command("reference", "--export-step", step, "--output", expected_path, mistake="hash_collision")
        source = ("--archive", archive) if step == 4 else ("--data-dir", data_directory)
        run_program(PROGRAM, "export", *source, "--step", step, "--format", "raw", "--output", actual_path)
        assert actual_path.read_bytes() == expected_path.read_bytes()


@pytest.mark.parametrize("aftermath", ["deadlock", "exception"])
@pytest.mark.parametrize("mistake", ["missing_destination", "unreceived_merge", "skipped_round"])
def test_mistake_in_an_unstored_step_precedes_a_later_failure(mistake: str, aftermath: str,
                                                              run_command: Runner) -> None:
    result = run_command("simulate", "--commit-interval", 6, mistake=mistake, aftermath=aftermath, expected_code=1)
    assert ERRORS[mistake][0] in result.stderr.splitlines()[-1]
