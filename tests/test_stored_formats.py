"""This build reads the data directories and archives of every release.

Never replace a file in stored_runs/: a change of format needs a new version, and a reader for the old one. To add the
files of a release, run `PYTHONPATH=python python3 tests/test_stored_formats.py VERSION`.
"""

import collections
import contextlib
import hashlib
import json
import re
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

import nudge
from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, ProcessGroup,
                             export_reference, export_step, get_status, is_process_alive, run_nudge, run_program,
                             wait_until)
from test_reported_state import collect_page_data

STORED_RUN_DIRECTORY = Path(__file__).resolve().parent / "stored_runs"
STORED_PATTERNS = ["expected.json", "input.toml", "cluster/n*/control.*", "cluster/n*/commits-*",
                   "cluster/n*/*.segment", "cluster/n*/*.key", "cluster/n*/timeline", "*archive/run.*",
                   "*archive/*.manifest", "*archive/*/*.segment", "*archive/consumer-*", "*archive/pruned-*"]
STEP_COUNT = 5
SAVED_STEPS = {"cluster": [3, 4, 5], "archive": [2, 4, 5]}
# `blob` stores a solver's blocks and fields that are large enough to be compressed, and `neutrals` stores particles.
MESH_INPUTS = {
    "blob": "[mesh]\ndomain_size = 8.0\nroot_patches = 1\npatch_cells = 12\nmax_level = 1",
    "neutrals": "gas.particles_per_cell = 1\npuff.particles_per_step = 4\n"
                "[mesh]\nroot_patches = 2\npatch_cells = 4\nmax_level = 1",
}


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def pack_stored_run(name: str, directory: Path) -> None:
    with tarfile.open(STORED_RUN_DIRECTORY / f"{name}.tar.xz", "x:xz") as tar_file:
        for path in sorted(path for pattern in STORED_PATTERNS for path in directory.glob(pattern)):
            tar_file.add(path, path.relative_to(directory), filter=remove_owner)


def write_stored_run(version: str, directory: Path) -> None:
    workload = directory / "workload.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("patch_cells = 8", "patch_cells = 4"))
    options = ["--scale", 1, "--steps", STEP_COUNT]
    with contextlib.closing(ProcessGroup(directory)) as processes:
        run = processes.start_nudge("run", workload, *options, "--nodes", 3, "--data-dir", directory / "cluster",
                                    "--archive", directory / "archive", "--keep-last", 3, "--keep-every", 2,
                                    "--consumer", "reader", "--cost-scale", 100)
        run.wait_for_lines(1)
        run_nudge("watch", "--data-dir", directory / "cluster", "--consumer", "reader")
        run.wait_for_exit()
    pruned_archive = shutil.copytree(directory / "archive", directory / "pruned_archive")
    run_nudge("prune", "--archive", pruned_archive, "--keep-last", 1, "--keep-every", 4)
    exports = {step: hashlib.sha256(export_reference(workload, 1, step, directory / "step.raw")).hexdigest()
               for step in range(1, STEP_COUNT + 1)}
    lines = run_nudge("reference", workload, *options).stdout.splitlines()
    (directory / "expected.json").write_text(json.dumps({"lines": lines, "exports": exports}, indent=2))
    pack_stored_run(version, directory)


def describe_mesh_step(directory: Path, step: int) -> dict[str, str]:
    """Returns hashes of what Python decodes."""
    client = nudge.Client(directory, program=NUDGE)
    hashes = collections.defaultdict(hashlib.sha256)
    for patch in client.read_mesh_patches(step):
        hashes["geometry"].update(repr((patch.id, patch.level, patch.position, patch.lower, patch.cell_size)).encode())
        arrays = patch.fields | {f"{species}.{member}": particles[member]
                                 for species, particles in patch.particles.items() for member in particles.dtype.names}
        for name, values in arrays.items():
            hashes[name].update(values.tobytes())
    for name, values in client.read_series(last_step=step).items():
        hashes[f"series {name}"].update(values.tobytes())
    return {name: value.hexdigest() for name, value in hashes.items()}


def write_killed_mesh_run(version: str, program: str, directory: Path) -> None:
    (directory / "input.toml").write_text(MESH_INPUTS[program])
    with contextlib.closing(ProcessGroup(directory)) as processes:
        processes.start_process(BINARY_DIRECTORY / program, "run", directory / "input.toml", "--steps",
                                ENDLESS_STEP_COUNT, "--nodes", 3, "--workers", 4, "--data-dir", directory / "cluster",
                                "--archive", directory / "archive", "--keep-last", 1, "--keep-every", 10)
        wait_until(lambda: list(directory.glob("archive/*.manifest")), "a step is archived")
    nodes = json.loads((directory / "cluster/cluster.json").read_text())["nodes"]
    wait_until(lambda: not any(is_process_alive(node["pid"]) for node in nodes), "all nodes have exited")
    expected = {}
    for location in ("cluster", "archive"):
        step = get_status("--data-dir", directory / location)["committed_step"]
        lines = run_program(program, "reference", directory / "input.toml", "--steps", step, "--export-step", step,
                            "--output", directory / "step.raw").stdout.splitlines()
        expected[location] = {"lines": lines, "arrays": describe_mesh_step(directory / location, step),
                              "export": hashlib.sha256((directory / "step.raw").read_bytes()).hexdigest()}
    (directory / "expected.json").write_text(json.dumps(expected, indent=2))
    pack_stored_run(f"{version}-{program}", directory)


@pytest.mark.parametrize("location", SAVED_STEPS)
@pytest.mark.parametrize("version", ["0.1", "format-2", "format-3", "0.2"])
def test_stored_run_is_read_whole(version: str, location: str, tmp_path: Path) -> None:
    with tarfile.open(STORED_RUN_DIRECTORY / f"{version}.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    arguments = ["--data-dir", tmp_path / location]
    assert run_nudge("watch", *arguments).stdout.splitlines() == expected["lines"]
    status = get_status(*arguments)
    assert (status["state"], status["committed_step"]) == ("finished", STEP_COUNT)
    assert f"all {len(SAVED_STEPS[location])} saved steps are intact" in run_nudge("verify", *arguments).stdout
    for step in SAVED_STEPS[location]:
        content = export_step(step, tmp_path / "step.raw", *arguments)
        assert hashlib.sha256(content).hexdigest() == expected["exports"][str(step)]
    error = run_nudge("export", *arguments, "--step", 1, "--output", tmp_path / "step.raw", expected_code=1).stderr
    assert "retention" in error


@pytest.mark.parametrize("location", SAVED_STEPS)
@pytest.mark.parametrize("program", MESH_INPUTS)
@pytest.mark.parametrize("version", ["0.2"])
def test_killed_mesh_run_is_read_and_continued(version: str, program: str, location: str, tmp_path: Path) -> None:
    with tarfile.open(STORED_RUN_DIRECTORY / f"{version}-{program}.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())[location]
    arguments, step = ["--data-dir", tmp_path / location], len(expected["lines"])
    assert run_nudge("watch", *arguments).stdout.splitlines() == expected["lines"]
    assert "saved steps are intact" in run_nudge("verify", *arguments).stdout
    assert hashlib.sha256(export_step(step, tmp_path / "step.raw", *arguments)).hexdigest() == expected["export"]
    assert describe_mesh_step(tmp_path / location, step) == expected["arrays"]

    options = [tmp_path / "input.toml", "--from", tmp_path / location, "--steps", step + 5]
    lines = run_program(program, "run", *options, "--nodes", 3, "--data-dir", tmp_path / "new").stdout.splitlines()
    assert lines == run_program(program, "reference", *options).stdout.splitlines()
    assert lines[:-5] == expected["lines"]


@pytest.mark.parametrize("version", ["format-3", "0.2"])
def test_stored_archive_keeps_its_consumer_outcome_and_prune_rule(version: str, tmp_path: Path) -> None:
    with tarfile.open(STORED_RUN_DIRECTORY / f"{version}.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    arguments = ["--archive", tmp_path / "pruned_archive"]
    assert run_nudge("list-steps", *arguments).stdout.splitlines() == ["4 archive", "5 archive"]
    assert "all 2 saved steps are intact" in run_nudge("verify", *arguments).stdout
    status = get_status(*arguments)
    assert (status["state"], status["consumers"]) == ("finished", {"reader": STEP_COUNT})


@pytest.mark.parametrize("version", ["0.1"])
def test_absent_steps_of_a_stored_archive_are_named(version: str, tmp_path: Path) -> None:
    with tarfile.open(STORED_RUN_DIRECTORY / f"{version}.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    arguments = ["--data-dir", tmp_path / "cluster", "--archive", tmp_path / "archive"]
    run_nudge("verify", *arguments)
    for step in (2, 5):
        (tmp_path / f"archive/step-{step:010}.manifest").unlink()
    assert "steps 2, 5." in run_nudge("verify", *arguments, expected_code=1).stderr


@pytest.mark.parametrize("version", ["0.1"])
def test_stored_timeline_gives_the_report_of_its_run(version: str, tmp_path: Path) -> None:
    """VERSION.timeline and VERSION.report.json are the files `timeline` and `report.json` of one node of a `run`."""
    with tarfile.open(STORED_RUN_DIRECTORY / f"{version}.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    shutil.copy(STORED_RUN_DIRECTORY / f"{version}.timeline", tmp_path / "cluster/n00/timeline")
    run_nudge("dashboard", "--data-dir", tmp_path / "cluster", "--output", tmp_path / "page.html")
    data = json.loads(re.findall(r'type="application/json">(.*?)</script>', (tmp_path / "page.html").read_text())[0])
    expected = json.loads((STORED_RUN_DIRECTORY / f"{version}.report.json").read_text())
    # Only report.json includes the time before the node's first incarnation.
    assert 0 < data["report"]["startup_s"] <= expected.pop("startup_s")
    assert {key: data["report"][key] for key in expected} == expected
    assert data["node_names"] == ["n00"] and data["windows"]


def test_timeline_of_version_2_keeps_its_events(tmp_path: Path) -> None:
    """The files format-3.timeline and format-3.report.json are of a `run` that lost n03."""
    with tarfile.open(STORED_RUN_DIRECTORY / "format-3.tar.xz") as tar_file:
        tar_file.extractall(tmp_path)
    for path in tmp_path.glob("cluster/n*/timeline"):
        path.unlink()
    shutil.copy(STORED_RUN_DIRECTORY / "format-3.timeline", tmp_path / "cluster/n00/timeline")
    data = collect_page_data(tmp_path / "cluster")
    expected = json.loads((STORED_RUN_DIRECTORY / "format-3.report.json").read_text())
    assert data["report"] == {key: expected[key] for key in data["report"]} | {"startup_s": data["report"]["startup_s"]}
    assert [(event["kind"], event["name"]) for event in data["events"]] == [("lost", "n03")]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_stored_run(sys.argv[1], Path(temporary_directory))
    for mesh_program in MESH_INPUTS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            write_killed_mesh_run(sys.argv[1], mesh_program, Path(temporary_directory))
