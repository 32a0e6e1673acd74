"""Every command runs the overrides of a subclass of Simulation, and names a cell that its kernel leaves unwritten."""

from pathlib import Path

import pytest

from cluster_harness import run_program

PROGRAM = "extended_application"
UNWRITTEN_CELL_ERROR = "kernel 'fill' wrote field 'density' only in part, so it became zero at cell (3, 3)"


def get_error(tmp_path: Path, command: str, skip_step: int, *options: object) -> str:
    input_path = tmp_path / "input.toml"
    input_path.write_text(f"skip_step = {skip_step}\n")
    if command != "reference":
        options = ("--nodes", 3, *options)
    if command == "run":
        options = ("--data-dir", tmp_path / "data", *options)
    return run_program(PROGRAM, command, input_path, *options, expected_code=1).stderr


@pytest.mark.parametrize("command", ["reference", "simulate", "run"])
def test_first_execution_is_checked(tmp_path: Path, command: str) -> None:
    assert UNWRITTEN_CELL_ERROR in get_error(tmp_path, command, 1)


@pytest.mark.parametrize("command", ["simulate", "run"])
def test_audits_check_later_executions(tmp_path: Path, command: str) -> None:
    assert UNWRITTEN_CELL_ERROR in get_error(tmp_path, command, 3, "--audit-fraction", 1)


def test_factory_keeps_the_overrides(tmp_path: Path) -> None:
    assert "the override ran" in get_error(tmp_path, "reference", 100)


def test_object_keeps_the_overrides(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WITHOUT_FACTORY", "1")
    assert "the override ran" in run_program(PROGRAM, "reference", expected_code=1).stderr
