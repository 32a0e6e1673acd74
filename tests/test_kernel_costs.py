"""`simulate` with the task times of a real run."""

import json
from pathlib import Path
from typing import Any

import pytest

from cluster_harness import BINARY_DIRECTORY, run_program

HEAT = BINARY_DIRECTORY / "nudge_heat"


@pytest.fixture
def problem(tmp_path: Path) -> list[object]:
    (tmp_path / "heat.toml").write_text("cells = 32\npatch_cells = 8")
    return [tmp_path / "heat.toml", "--nodes", 3, "--steps", 4]


def simulate_report(directory: Path, *arguments: object) -> dict[str, Any]:
    run_program(HEAT, "simulate", *arguments, "--report", directory / "simulated.json")
    return dict(json.loads((directory / "simulated.json").read_text()))


def test_fitted_table_reproduces_the_cpu_time_of_a_run_and_replays_exactly(tmp_path: Path,
                                                                           problem: list[object]) -> None:
    measured_path, table_path = tmp_path / "measured.json", tmp_path / "table.json"
    run_program(HEAT, "run", *problem, "--data-dir", tmp_path / "run", "--report", measured_path)
    measured = json.loads(measured_path.read_text())
    # More than the cost model charges on any machine.
    measured["process_cpu_s"] += 1
    measured_path.write_text(json.dumps(measured))
    report = simulate_report(tmp_path, *problem, "--kernel-costs", measured_path, "--fit-costs", table_path)
    kernel = measured["kernels"]["diffuse"]
    assert report["task_cpu_s"] / report["tasks_applied"] == pytest.approx(kernel["cpu_s"] / kernel["task_count"], 0.01)

    # The fit scales the tasks to `task_cpu_s`, which differs from the kernel's time if a task has run twice.
    report = simulate_report(tmp_path, *problem, "--kernel-costs", table_path)
    assert report["task_cpu_s"] == pytest.approx(measured["task_cpu_s"], 0.01)
    assert report["process_cpu_s"] == pytest.approx(measured["process_cpu_s"], 0.1)
    assert simulate_report(tmp_path, *problem, "--kernel-costs", table_path, "--threads", 2) == report


@pytest.mark.parametrize("text, message", [
    ("{", "parse error"),
    ("[]", "it lists no kernels"),
    ('{"kernels": {"diffuse": {"task_count": 1}}}', "the key cpu_s is missing"),
    ('{"kernels": {"diffuse": {"task_count": 1, "cpu_s": -1}}}', "cpu_s is -1, but it must be a number from 0"),
])
def test_malformed_table_is_refused(tmp_path: Path, problem: list[object], text: str, message: str) -> None:
    (tmp_path / "table.json").write_text(text)
    result = run_program(HEAT, "simulate", *problem, "--kernel-costs", tmp_path / "table.json", expected_code=1)
    assert "cannot use --kernel-costs" in result.stderr and message in result.stderr


def test_missing_kernel_is_named_and_another_run_cannot_be_fitted(tmp_path: Path, problem: list[object]) -> None:
    table = {"node_count": 5, "kernels": {"advect": {"task_count": 1, "cpu_s": 1}}}
    (tmp_path / "table.json").write_text(json.dumps(table))
    result = run_program(HEAT, "simulate", *problem, "--kernel-costs", tmp_path / "table.json", "--fit-costs",
                         tmp_path / "fitted.json", expected_code=1)
    assert "lacks the kernel 'diffuse'" in result.stderr
    assert "node_count is 5 in the measured run and 3 in this one" in result.stderr
