"""Writes runs with a former build, and reads and continues them with this one.

    NUDGE_FORMER_BUILD_DIR=OLD/build /usr/bin/python3 -m pytest tests/check_former_build.py

Cases whose program the former build lacks are skipped. test_stored_formats.py checks stored samples instead.
"""

import hashlib
import json
import math
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

import nudge
from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, EXIT_RESUMABLE, REPOSITORY, SMALL_WORKLOAD,
                             ProcessGroup, export_step, get_status, is_process_alive, run_nudge, run_program,
                             wait_until)

FORMER_BINARY_DIRECTORY = Path(os.environ["NUDGE_FORMER_BUILD_DIR"]).resolve() / "bin"
MIN_STEP_COUNT = 12
UNREFINED_WORKLOAD = SMALL_WORKLOAD.read_text().replace("refine_levels = 1", "cost_factor = 5")
# The program and its input.
CASES = {
    "stencil": ("nudge", SMALL_WORKLOAD.read_text()),
    "unrefined": ("nudge", UNREFINED_WORKLOAD.replace("count = 12", 'count = 12\ndt_reduction = "lagged"')),
    "campaign": ("nudge", (REPOSITORY / "workloads/campaign.toml").read_text()),
    "heat": ("heat", None),
    "shock_tube": ("shock_tube", "time.end = 100.0"),
    "blob": ("blob", None),
    "cylinder": ("cylinder", None),
    "fortran_wave": ("fortran_wave", None),
    "edge": ("edge", "mesh.grid_file = 'grid.h5'"),
    "particles": ("particles", None),
}
MESH_PROGRAMS = {"heat", "shock_tube", "blob", "cylinder", "fortran_wave", "edge"}


@dataclass
class FormerRun:
    name: str
    inputs: list[object]
    printed_lines: list[str]

    def compute_former_reference(self, step_count: int, *options: object) -> list[str]:
        return run_program(FORMER_BINARY_DIRECTORY / self.name, "reference", *self.inputs, "--scale", 3, "--cost-scale",
                           0, "--steps", step_count, *options).stdout.splitlines()

    def export_former_reference(self, step: int) -> bytes:
        self.compute_former_reference(step, "--export-step", step, "--output", "former.raw")
        return Path("former.raw").read_bytes()


@pytest.fixture(params=CASES)
def case(request: pytest.FixtureRequest) -> tuple[str, str | None]:
    if not (FORMER_BINARY_DIRECTORY / CASES[request.param][0]).exists():
        pytest.skip("the former build lacks this program")
    return CASES[request.param]


@pytest.fixture(params=["stopped", "killed"])
def former_run(case: tuple[str, str | None], request: pytest.FixtureRequest, processes: ProcessGroup, tmp_path: Path,
               monkeypatch: pytest.MonkeyPatch) -> FormerRun:
    """Leaves `cluster` and `archive` in the working directory. A killed run has lost one of its nodes before."""
    monkeypatch.chdir(tmp_path)
    name, input_text = case
    inputs: list[object] = []
    if input_text:
        Path("input.toml").write_text(input_text)
        inputs = ["input.toml"]
    if name == "edge":
        subprocess.run([REPOSITORY / "examples/edge/create_grid.py", "grid.h5"], check=True)
    run = processes.start_process(FORMER_BINARY_DIRECTORY / name, "run", *inputs, "--scale", 3, "--cost-scale", 0.2,
                                  "--steps", ENDLESS_STEP_COUNT, "--nodes", 4, "--workers", 2, "--data-dir", "cluster",
                                  "--archive", "archive", "--keep-last", 2, "--keep-every", 5)
    run.wait_for_lines(MIN_STEP_COUNT // 2)
    pids = [node["pid"] for node in json.loads(Path("cluster/cluster.json").read_text())["nodes"]]
    if request.param == "killed":
        os.kill(pids[1], signal.SIGKILL)
    run.wait_for_more_lines(MIN_STEP_COUNT // 2)
    wait_until(lambda: list(Path("archive").glob("*.manifest")), "a step is archived")
    run.process.send_signal(signal.SIGKILL if request.param == "killed" else signal.SIGTERM)
    lines = run.wait_for_exit(-signal.SIGKILL if request.param == "killed" else EXIT_RESUMABLE)
    wait_until(lambda: not any(map(is_process_alive, pids)), "all nodes have exited")
    return FormerRun(name, inputs, lines)


def hash_stored_files() -> dict[Path, str]:
    return {path: hashlib.sha256(path.read_bytes()).hexdigest()
            for directory in ("cluster", "archive") for path in Path(directory).rglob("*") if path.is_file()}


def integrate_magnitudes(directory: str, step: int, program: Path) -> dict[str, float]:
    integrals: dict[str, float] = {}
    for patch in nudge.Client(directory, program=program).read_mesh_patches(step):
        for name, values in patch.fields.items():
            integrals[name] = integrals.get(name, 0) + abs(values).sum() * math.prod(patch.cell_size)
    return integrals


def test_former_run_is_read_whole(former_run: FormerRun) -> None:
    stored_files = hash_stored_files()
    assert get_status("--data-dir", "cluster")["committed_step"] >= len(former_run.printed_lines)
    for directory in ("cluster", "archive"):
        arguments = ["--data-dir", directory]
        last_step = get_status(*arguments)["committed_step"]
        assert run_nudge("watch", *arguments).stdout.splitlines() == former_run.compute_former_reference(last_step)
        client = nudge.Client(directory, program=BINARY_DIRECTORY / "nudge")
        saved_steps = [saved.step for saved in client.list_saved_steps() if saved.is_on_nodes or directory == "archive"]
        assert saved_steps[-1] == last_step
        # The copies of a killed node count, because its directory is given too.
        assert "saved steps are intact" in run_nudge("verify", *arguments).stdout
        for step in sorted({saved_steps[0], *saved_steps[-2:]}):
            assert export_step(step, Path("step.raw"), *arguments) == former_run.export_former_reference(step)
        with open("step.raw", "rb") as export:
            assert [patch.id for patch in client.read_patches(last_step)] == [
                patch.id for patch in nudge.read_raw_export(export)]
        if former_run.name in MESH_PROGRAMS:
            assert list(client.read_series()["step"])[-1] == last_step
            assert any(integrate_magnitudes(directory, last_step, BINARY_DIRECTORY / "nudge").values())
            for file_format in ("plotfile", "netcdf"):
                run_nudge("export", *arguments, "--step", last_step, "--format", file_format, "--output",
                          f"{directory}.{file_format}")
    assert hash_stored_files() == stored_files


@pytest.mark.parametrize("source", ["cluster", "archive"])
def test_former_run_continues(former_run: FormerRun, source: str) -> None:
    stored_files = hash_stored_files()
    source_step = get_status("--data-dir", source)["committed_step"]
    options = [*former_run.inputs, "--cost-scale", 0, "--from", source, "--steps"]
    cluster = ["--nodes", 3, "--workers", 4, "--data-dir", "continued"]
    run_program(former_run.name, "run", *options, source_step + 1, *cluster)
    lines = run_program(former_run.name, "run", *options, source_step + 10, *cluster).stdout.splitlines()
    assert lines == run_program(former_run.name, "reference", *options, source_step + 10).stdout.splitlines()
    former_lines = former_run.compute_former_reference(source_step + 10)
    assert lines[:source_step] == former_lines[:source_step]
    assert hash_stored_files() == stored_files

    if former_lines == run_program(former_run.name, "reference", *former_run.inputs, "--scale", 3, "--cost-scale", 0,
                                   "--steps", source_step + 10).stdout.splitlines():
        assert lines == former_lines
    elif former_run.name in MESH_PROGRAMS:
        # The numerics have changed, so the next step can only be close to that of the former build.
        program = FORMER_BINARY_DIRECTORY / former_run.name
        run_program(program, "run", *former_run.inputs, "--steps", source_step + 1, "--nodes", 3, "--keep-last", 1,
                    "--data-dir", "uninterrupted")
        expected = integrate_magnitudes("uninterrupted", source_step + 1, BINARY_DIRECTORY / "nudge")
        actual = integrate_magnitudes("continued", source_step + 1, BINARY_DIRECTORY / "nudge")
        assert {name: actual[name] for name in expected} == pytest.approx(expected, rel=1e-3)


def test_refused_resume_leaves_the_run_to_the_former_build(former_run: FormerRun) -> None:
    step_count = get_status("--data-dir", "cluster")["committed_step"] + 20
    options = [*former_run.inputs, "--cost-scale", 0, "--steps", step_count, "--nodes", 4, "--data-dir"]
    for location in (["cluster"], ["empty", "--archive", "archive"]):
        error = run_program(former_run.name, "run", *options, *location, expected_code=1).stderr
        assert "build id" in error and "--from" in error and "Give --archive" not in error
    resumed = run_program(FORMER_BINARY_DIRECTORY / former_run.name, "run", *options, "cluster", "--archive", "archive")
    assert resumed.stdout.splitlines() == former_run.compute_former_reference(step_count)
