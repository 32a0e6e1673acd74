"""Builds projects outside the source tree against Nudge's packages. `make test-packaging` runs this file."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY

BUILD_TIMEOUT_S = 3600
FLANG = "flang-22"
NEEDS_FLANG = pytest.mark.skipif(not shutil.which(FLANG), reason="needs the packages flang-22 and libflang-22-dev")
OUTSIDE_PROJECT = Path(__file__).resolve().parent
EXAMPLE_NAMES = sorted(path.parent.name for path in REPOSITORY.glob("examples/*/CMakeLists.txt"))


def run_command(*argv: object, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    result = subprocess.run([str(word) for word in argv], capture_output=True, text=True, timeout=BUILD_TIMEOUT_S)
    assert result.returncode == expected_code, f"{argv}:\n{result.stdout}{result.stderr}"
    return result


def build_project(source_directory: Path, work_directory: Path, *cmake_options: str) -> Path:
    """Builds a copy of the project, so that it cannot use files beside it. Returns the build directory."""
    shutil.copytree(source_directory, work_directory / "source")
    run_command("cmake", "-G", "Ninja", "-S", work_directory / "source", "-B", work_directory / "build", *cmake_options)
    # The compilers yield to concurrent tests, and ccache ignores the name of `work_directory`.
    run_command("nice", "env", f"CCACHE_BASEDIR={work_directory}", "cmake", "--build", work_directory / "build",
                "--parallel", len(os.sched_getaffinity(0)))
    return work_directory / "build"


def check_local_run(program: Path, data_directory: Path, *arguments: object, policy: str = "tiles") -> str:
    """Checks that a cluster of 3 nodes equals the reference. Returns the step lines."""
    expected = run_command(program, "reference", *arguments).stdout
    cluster = run_command(program, "run", *arguments, "--nodes", 3, "--policy", policy, "--data-dir", data_directory)
    assert cluster.stdout == expected != ""
    return expected


def check_ring_programs(build_directory: Path) -> None:
    outputs = []
    for program in (build_directory / "ring_c", build_directory / "ring_fortran"):
        outputs.append(check_local_run(program, program.with_suffix(".data"), policy="shuffle"))
        assert outputs[-1] == check_local_run(program, program.with_suffix(".continued"), "--from",
                                              program.with_suffix(".data"), "--from-step", 4)
        assert "the workload is invalid" in run_command(program, "reference", "invalid", expected_code=1).stderr
        error = run_command(program, "reference", "undeclared", expected_code=1).stderr
        assert "send_value" in error and "undeclared access" in error
        marked = run_command(program, "run", "--set", "marks=on", "--commit-interval", 5, "--nodes", 3, "--data-dir",
                             program.with_suffix(".marked"))
        assert marked.stdout.splitlines() == [outputs[-1].splitlines()[step - 1] for step in (2, 5, 7)]
        assert "unknown key mark;" in run_command(program, "reference", "--set", "mark=on", expected_code=1).stderr
    assert outputs[0] == outputs[1]
    assert len({line.split()[2] for line in outputs[0].splitlines()}) == 10


@pytest.fixture
def sdk_option(tmp_path: Path) -> str:
    """Unpacks the CPack archive, and returns the CMake option that finds it."""
    run_command("cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", tmp_path / "cpack")
    (tmp_path / "sdk").mkdir()
    archive, = tmp_path.glob("cpack/*.tar.gz")
    run_command("tar", "--extract", "--file", archive, "--strip-components", 1, "--directory", tmp_path / "sdk")
    shutil.rmtree(tmp_path / "cpack")
    return f"-DCMAKE_PREFIX_PATH={tmp_path / 'sdk'}"


def test_c_and_fortran_build_from_the_cpack_archive(sdk_option: str, tmp_path: Path) -> None:
    check_ring_programs(build_project(OUTSIDE_PROJECT, tmp_path, sdk_option))


@NEEDS_FLANG
def test_c_and_fortran_build_with_flang(sdk_option: str, tmp_path: Path) -> None:
    check_ring_programs(build_project(OUTSIDE_PROJECT, tmp_path, sdk_option, f"-DCMAKE_Fortran_COMPILER={FLANG}"))


@NEEDS_FLANG
@pytest.mark.parametrize("name", ["fortran_wave", "particles"])
def test_flang_shares_no_local_array_and_contracts_nothing(name: str, sdk_option: str, tmp_path: Path) -> None:
    build_directory = build_project(REPOSITORY / "examples" / name, tmp_path, sdk_option,
                                    f"-DCMAKE_Fortran_COMPILER={FLANG}", "-DCMAKE_Fortran_FLAGS=-O2 -march=native")
    objects = list(build_directory.glob(f"CMakeFiles/{name}.dir/*.f*.o"))
    assert "fmadd" not in run_command("objdump", "--disassemble", *objects).stdout
    program, arguments = build_directory / name, [*tmp_path.glob(f"source/{name}.toml"), "--steps", 10]
    cluster = run_command(program, "run", *arguments, "--nodes", 3, "--workers", 4, "--data-dir", tmp_path / "data")
    assert cluster.stdout == run_command(program, "reference", *arguments).stdout != ""


def test_c_and_fortran_build_from_a_git_url(tmp_path: Path) -> None:
    repository = tmp_path / "repository"
    for name in ("cmake", "include", "src"):
        shutil.copytree(REPOSITORY / name, repository / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", repository)
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    run_command(*git, "init", "--initial-branch", "main")
    run_command(*git, "add", ".")
    run_command(*git, "commit", "--message", "Snapshot of the working tree")
    check_ring_programs(build_project(OUTSIDE_PROJECT, tmp_path, f"-DNUDGE_GIT_URL={repository.as_uri()}",
                                      "-DCMAKE_UNITY_BUILD=ON"))


@pytest.mark.parametrize("name", EXAMPLE_NAMES)
def test_example_builds_from_the_cpack_archive(name: str, sdk_option: str, tmp_path: Path) -> None:
    build_directory = build_project(REPOSITORY / "examples" / name, tmp_path, sdk_option, "-DCMAKE_BUILD_TYPE=Release")
    if name == "edge":
        run_command(tmp_path / "source/create_grid.py", tmp_path / "grid.h5")
        (tmp_path / "source/edge.toml").write_text(f'mesh.grid_file = "{tmp_path}/grid.h5"')
    check_local_run(build_directory / name, tmp_path / "data", *tmp_path.glob(f"source/{name}.toml"), "--steps", 5)


@pytest.mark.parametrize("page", ["start.md", "guide/porting.md"])
def test_first_program_of_a_manual_page_runs(page: str, sdk_option: str, tmp_path: Path) -> None:
    project = tmp_path / "project"
    project.mkdir()
    code_blocks = re.findall("```cpp(.*?)```", (REPOSITORY / "docs" / page).read_text(), re.DOTALL)
    (project / "heat.cpp").write_text(code_blocks[0])
    shutil.copy(REPOSITORY / "examples/heat/CMakeLists.txt", project)
    check_local_run(build_project(project, tmp_path, sdk_option) / "heat", tmp_path / "data")
