"""--from starts a new run from a saved step of a run with another build or input."""

import json
import shutil
import signal
import tarfile
from pathlib import Path

import pytest

from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, NUDGE, REPOSITORY, SMALL_WORKLOAD, LocalCluster,
                             compute_reference, get_status, run_nudge, run_program, wait_until)
import nudge

PROGRAM = "changing_application"


def write_input(path, **values):
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items()))
    return path


def read_files(directory):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in directory.rglob("*")}


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    run_program(PROGRAM, "run", "--nodes", 5, "--steps", 10, "--data-dir", directory / "cluster", "--archive",
                directory / "archive", "--keep-last", 4, "--keep-every", 3)
    files = read_files(directory)
    yield directory
    assert read_files(directory) == files


@pytest.mark.parametrize("location, step", [("cluster", 7), ("archive", 3), ("archive", None)])
def test_equal_physics_gives_the_digests_of_an_uninterrupted_run(source, data_directory, location, step):
    expected = run_program(PROGRAM, "reference", "--steps", 16).stdout
    arguments = ["--from", source / location, *(["--from-step", step] if step else []), "--steps", 16]
    assert run_program(PROGRAM, "run", "--nodes", 4, "--data-dir", data_directory, *arguments).stdout == expected
    assert run_program(PROGRAM, "reference", "--check", *arguments).stdout == expected
    assert f"all {16 - (step or 10)} saved steps are intact" in run_nudge("verify", "--data-dir", data_directory).stdout
    assert "only in the source of --from" in run_nudge("export", "--data-dir", data_directory, "--step", 3, "--output",
                                                       data_directory / "raw", expected_code=1).stderr


def test_the_same_command_resumes_without_the_source(source, tmp_path, data_directory):
    shutil.copytree(source / "archive", tmp_path / "source")
    command = [PROGRAM, "run", "--nodes", 3, "--data-dir", data_directory, "--archive", tmp_path / "archive", "--from",
               tmp_path / "source", "--keep-every", 2]
    run_program(*command, "--steps", 11)
    shutil.rmtree(tmp_path / "source")
    run_program(*command, "--steps", 12)
    shutil.rmtree(data_directory)
    assert run_program(*command, "--steps", 16).stdout == run_program(PROGRAM, "reference", "--steps", 16).stdout
    assert get_status("--data-dir", data_directory)["origin"]["step"] == 10
    run_nudge("verify", "--data-dir", data_directory, "--archive", tmp_path / "archive")
    assert "started from step 10 of" in run_program(*command, "--from-step", 9, expected_code=1).stderr


def test_the_last_step_of_a_data_directory_may_be_only_archived(tmp_path):
    for name in ("first", "second"):
        run_program(PROGRAM, "run", "--nodes", 3, "--steps", 4, "--data-dir", tmp_path / name, "--archive",
                    tmp_path / "archive")
    output = run_program(PROGRAM, "reference", "--from", tmp_path / "second", "--steps", 6).stdout
    assert output == run_program(PROGRAM, "reference", "--steps", 6).stdout


@pytest.mark.parametrize("program, values", [
    (PROGRAM, {"has_refined_row": True, "corner_ghosts": True, "max_level": 1}),
    ("table_application", {"merge_step": 1, "sets_mode_first": True}),
    ("table_application", {"sets_mode_once": False}),
    ("table_application", {"sets_mode_once": True}),
    ("table_application", {"sets_mode_once": True, "sets_mode_first": True}),
], ids=["one_refined_axis", "merged_last_patch", "mode_after_constant", "mode_set_once", "mode_set_once_and_first"])
def test_unchanged_program_continues_with_the_digests_of_the_reference(tmp_path, data_directory, program, values):
    path = write_input(tmp_path / "input.toml", **values)
    run_program(program, "run", path, "--nodes", 3, "--steps", 3, "--data-dir", tmp_path / "source")
    result = run_program(program, "run", path, "--nodes", 3, "--steps", 6, "--data-dir", data_directory, "--from",
                         tmp_path / "source")
    assert result.stdout == run_program(program, "reference", path, "--steps", 6).stdout


@pytest.mark.parametrize("sets_mode_once", [False, True])
def test_added_node_has_the_constants_of_the_founders_or_is_refused(processes, tmp_path, sets_mode_once):
    path = write_input(tmp_path / "input.toml", sets_mode_once=sets_mode_once)
    run = processes.start_process(BINARY_DIRECTORY / "table_application", "run", path, "--nodes", 3, "--scale", 7,
                                  "--steps", ENDLESS_STEP_COUNT, "--keep-last", 1, "--data-dir", tmp_path / "run")
    run.wait_for_lines(1)
    address = get_status("--data-dir", tmp_path / "run")["nodes"][0]["address"]
    node = processes.start_process(BINARY_DIRECTORY / "table_application", "node", path, "--listen",
                                   processes.reserve_address(), "--join", address, "--data-dir", tmp_path / "added",
                                   "--secret-file", tmp_path / "run" / "secret")
    if sets_mode_once:
        node.wait_for_exit(1)
        assert "Set the mode in main, or in every call" in node.read_stderr()
        return
    wait_until(lambda: len(get_status("--data-dir", tmp_path / "run")["nodes"]) == 4, "the node has joined")
    run_nudge("drain", "--data-dir", tmp_path / "run", "n02")
    run.wait_for_more_lines(50)
    assert len({line.split()[2] for line in run.read_lines()}) == 1


@pytest.mark.parametrize("patch_count", [5, 7])
def test_another_initial_patch_count_is_refused_also_after_a_merge(tmp_path, data_directory, patch_count):
    path = write_input(tmp_path / "input.toml", merge_step=1)
    run_program("table_application", "run", path, "--nodes", 3, "--steps", 3, "--data-dir", data_directory)
    write_input(path, patch_count=patch_count)
    result = run_program("table_application", "reference", path, "--from", data_directory, expected_code=1)
    assert f"initial patches: this input has {patch_count}, and the source has 6" in result.stderr


@pytest.fixture
def older_archives(tmp_path: Path) -> Path:
    """Archives of step 3 of table_application with 6 initial patches, written by the library of commit 48feb99."""
    with tarfile.open(REPOSITORY / "tests/stored_runs/no-initial-patch-count.tar.xz") as tar_file:
        tar_file.extractall(tmp_path / "archives")
    return tmp_path / "archives"


@pytest.mark.parametrize("has_configuration", [False, True])
@pytest.mark.parametrize("name, merge_step",
                         [("no-merge", 0), ("merge-1", 1), ("merge-2", 2), ("merge-2-interval-3", 2)])
def test_older_source_continues_after_a_merge(older_archives: Path, tmp_path: Path, data_directory: Path, name: str,
                                              merge_step: int, has_configuration: bool) -> None:
    path = write_input(tmp_path / "input.toml", merge_step=merge_step, has_configuration=has_configuration)
    expected = run_program("table_application", "reference", path).stdout.splitlines()[2:]
    for command, *options in [["reference"], ["run", "--nodes", "3", "--data-dir", str(data_directory)]]:
        result = run_program("table_application", command, path, *options, "--from", older_archives / name)
        assert result.stdout.splitlines()[-len(expected):] == expected


@pytest.mark.parametrize("has_configuration", [False, True])
@pytest.mark.parametrize("patch_count, comparison", [(5, "more"), (7, "fewer")])
def test_older_source_refuses_another_initial_patch_count(older_archives: Path, tmp_path: Path, patch_count: int,
                                                          comparison: str, has_configuration: bool) -> None:
    path = write_input(tmp_path / "input.toml", patch_count=patch_count, has_configuration=has_configuration)
    result = run_program("table_application", "reference", path, "--from", older_archives / "no-merge", expected_code=1)
    assert f"this input has {patch_count}, and the source has {comparison}" in result.stderr


@pytest.mark.xfail(strict=True, reason="the source lacks its initial patch count, and the new input omits the merge")
def test_older_source_continues_without_its_early_merge(older_archives: Path, tmp_path: Path) -> None:
    run_program("table_application", "reference", write_input(tmp_path / "input.toml"), "--from",
                older_archives / "merge-1")


def test_state_matches_by_name_and_new_state_is_initialized(source, tmp_path, data_directory):
    arguments = [write_input(tmp_path / "input.toml", is_extended=True), "--from", source / "cluster", "--steps", 14]
    output = run_program(PROGRAM, "run", *arguments, "--nodes", 3, "--data-dir", data_directory).stdout
    assert output == run_program(PROGRAM, "reference", *arguments).stdout
    patches = list(nudge.Client(data_directory, program=NUDGE).read_mesh_patches(14))
    assert {patch.level for patch in patches} == {0, 1, 2}
    for patch in patches:
        assert patch.scalars == {"time": 7, "total": 100 + 0.5 + 0.5 + 11 + 12}
        assert patch.fields["tracer"][0, 0, 0] == pytest.approx(patch.lower[0] + patch.cell_size[0] / 2)
    differences = get_status("--data-dir", data_directory)["origin"]["differences"]
    assert differences["workload input.is_extended"] == {"source": "false", "run": "true"}
    # The additions do not act on the rest, so dropping them again gives the uninterrupted run.
    lines = run_program(PROGRAM, "reference", "--from", data_directory, "--steps", 20).stdout.splitlines()
    assert lines[14:] == run_program(PROGRAM, "reference", "--steps", 20).stdout.splitlines()[14:]


@pytest.mark.parametrize("values, options, message", [
    ({"max_level": 3}, [], "max_level is '2' there and '3' here"),
    ({"root_patches": 2}, [], "root_patches is '4 4' there"),
    ({"component_count": 2}, [], "component_count of field 'density' is 1 there and 2 here"),
    ({"corner_ghosts": True}, [], "cannot add corner_ghosts"),
    ({}, ["--steps", 10], "give a larger --steps"),
    ({}, ["--scale", 2], "it has --scale 5"),
    ({}, ["--from-step", 2], "dropped by retention"),
    ({}, ["--from-step", 11], "end at step 10"),
])
def test_an_impossible_continuation_is_refused(source, tmp_path, data_directory, values, options, message):
    command = [PROGRAM, "run", "--nodes", 3, "--data-dir", data_directory, "--from", source / "cluster"]
    input_path = write_input(tmp_path / "input.toml", rate=0.5, **values)
    assert message in run_program(*command, input_path, *options, expected_code=1).stderr
    assert not list(data_directory.glob("n*"))


def test_a_plain_resume_stays_strict_and_the_source_is_no_output(source, tmp_path, data_directory):
    shutil.copytree(source / "archive", tmp_path / "archive")
    command = [PROGRAM, "run", write_input(tmp_path / "input.toml", rate=0.5), "--nodes", 3]
    options = ["--data-dir", data_directory, "--archive", tmp_path / "archive"]
    error = run_program(*command, *options, expected_code=1).stderr
    assert "input.rate" in error and "--from" in error
    assert "never changed" in run_program(*command, *options, "--from", tmp_path / "archive", expected_code=1).stderr
    assert "never changed" in run_program(*command, "--data-dir", source / "cluster", "--from", source / "cluster",
                                          expected_code=1).stderr


def test_a_program_on_the_core_api_continues(tmp_path, data_directory):
    arguments = [REPOSITORY / "examples/particles/particles.toml", "--scale", 1]
    run_program("particles", "run", *arguments, "--nodes", 3, "--steps", 3, "--data-dir", tmp_path / "source")
    output = run_program("particles", "run", *arguments, "--nodes", 4, "--steps", 6, "--data-dir", data_directory,
                         "--from", tmp_path / "source").stdout
    assert output == run_program("particles", "reference", *arguments, "--steps", 6).stdout
    assert nudge.Client(data_directory, program=NUDGE).read_series()["step"].tolist() == [1, 2, 3, 4, 5, 6]


def test_each_node_continues_from_its_own_former_directory(source, tmp_path, processes):
    addresses = [processes.reserve_address() for _ in range(5)]
    nodes = [processes.start_process(BINARY_DIRECTORY / PROGRAM, "node", "--listen", address, "--join",
                                     ",".join(addresses), "--secret-file", source / "cluster/secret", "--data-dir",
                                     tmp_path / f"new/{index}", "--from", source / f"cluster/n{index:02}",
                                     "--steps", 16)
             for index, address in enumerate(addresses)]
    for node in nodes:
        node.wait_for_exit()
    expected = run_program(PROGRAM, "reference", "--steps", 16).stdout
    assert run_nudge("watch", "--data-dir", tmp_path / "new").stdout == expected


@pytest.mark.parametrize("is_total_loss", [False, True])
def test_nodes_are_lost_before_the_first_new_commit(tmp_path, data_directory, processes, is_total_loss):
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5, "--data-dir", tmp_path / "source")
    options = ["--from", tmp_path / "source", "--steps", 300, "--commit-interval", 300]
    cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 5, *options)
    coordinator = cluster.find_coordinator()
    cluster.kill_nodes(*(range(5) if is_total_loss else (coordinator, (coordinator + 1) % 5)))
    assert cluster.get_status()["committed_step"] == 5
    if is_total_loss:
        cluster.run.process.send_signal(signal.SIGKILL)
        cluster.run.process.wait()
        cluster = LocalCluster(processes, data_directory, SMALL_WORKLOAD, 5, *options)
    expected = compute_reference(SMALL_WORKLOAD, 3, 300)
    assert cluster.run.wait_for_exit() == [*expected[:5], expected[-1]]


@pytest.mark.parametrize("location", ["cluster", "archive"])
def test_a_run_of_release_0_1_continues(tmp_path, location):
    with tarfile.open(REPOSITORY / "tests/stored_runs/0.1.tar.xz") as tar_file:
        tar_file.extractall(tmp_path / "source")
    workload = tmp_path / "workload.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("patch_cells = 8", "patch_cells = 4"))
    arguments = [workload, "--from", tmp_path / "source" / location, "--from-step", 4, "--steps", 12]
    lines = run_nudge("run", *arguments, "--nodes", 3, "--data-dir", tmp_path / "new").stdout.splitlines()
    assert lines[:4] == json.loads((tmp_path / "source/expected.json").read_text())["lines"][:4]
    assert len(lines) == 12 and lines == run_nudge("reference", *arguments, "--check").stdout.splitlines()
    assert "build id" in get_status("--data-dir", tmp_path / "new")["origin"]["differences"]
