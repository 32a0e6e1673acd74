"""Libraries and data files are identified by content, and Fortran code gets its local arrays on the stack."""

import os
import re
import shutil
import subprocess

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY

PROGRAM = BINARY_DIRECTORY / "physics_application"


def append_byte(path):
    with path.open("ab") as file:
        file.write(b"\0")


def find_system_library(name):
    listing = subprocess.run(["ldd", PROGRAM], capture_output=True, text=True, check=True).stdout
    return re.search(rf"{name}\S* => (\S+)", listing)[1]


@pytest.fixture
def start_node(processes, tmp_path):
    """Starts a node in the directory host<index>, which has its own libraries and data files."""
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("the secret of the identity tests")
    addresses = [processes.reserve_address() for _ in range(3)]
    for index in range(3):
        directory = tmp_path / f"host{index}"
        directory.mkdir()
        for name in ("libphysics.so", "libplugin.so", "libprofiler.so"):
            shutil.copy(BINARY_DIRECTORY.parent / "libphysics.so", directory / name)
        for name in ("rates.dat", "grid.dat"):
            (directory / name).write_text("1 2 3\n")

    def start(index, step_count, *variables):
        directory = tmp_path / f"host{index}"
        return processes.start_process(
            "env", "--chdir", directory, f"LD_LIBRARY_PATH={directory}", *variables, PROGRAM, "node", "--steps",
            step_count, "--nodes", 3, "--scale", 1, "--listen", addresses[index], "--join", ",".join(addresses),
            "--data-dir", "data", "--secret-file", tmp_path / "secret")

    return start


def wait_for_success(*nodes):
    for node in nodes:
        node.wait_for_exit()


@pytest.mark.parametrize(("file_name", "expected_text", "blocks_resume"), [
    ("libphysics.so", "library libphysics.so", True),
    ("libplugin.so", "library libplugin.so", True),
    ("rates.dat", "input.rates", True),
    ("grid.dat", "the file grid.dat of input.grid", False),
])
def test_different_content_is_refused(start_node, tmp_path, file_name, expected_text, blocks_resume):
    def check_refusal(node):
        node.wait_for_exit(1)
        assert expected_text in node.read_stderr()

    # At the founding, and then at a resume.
    for step_count in (2, 4):
        nodes = [start_node(0, step_count), start_node(1, step_count)]
        append_byte(tmp_path / "host2" / file_name)
        check_refusal(start_node(2, step_count))
        shutil.copy(tmp_path / "host0" / file_name, tmp_path / "host2")
        wait_for_success(*nodes, start_node(2, step_count))

    for index in range(3):
        append_byte(tmp_path / f"host{index}" / file_name)
    for node in [start_node(index, 6) for index in range(3)]:
        (check_refusal if blocks_resume else wait_for_success)(node)


def test_updated_runtime_library_and_preloaded_tool_are_accepted(start_node, tmp_path):
    wait_for_success(*(start_node(index, 2) for index in range(3)))
    for name in ("libm.so", "libcrypto.so"):
        source = find_system_library(name)
        shutil.copy(source, tmp_path / "host1")
        append_byte(tmp_path / "host1" / os.path.basename(source))
    wait_for_success(start_node(0, 4), start_node(1, 4), start_node(2, 4, "LD_PRELOAD=libprofiler.so"))


@pytest.mark.parametrize(("compiler_id", "expected_text"), [
    ("IntelLLVM", "-recursive"), ("NVHPC", "-Mrecursive"),
    ("Unknown", "-DNUDGE_FORTRAN_IS_RECURSIVE=ON"),
])
def test_fortran_flags_follow_the_compiler_id(tmp_path, compiler_id, expected_text):
    """Only gfortran is installed, so this overrides its id and reads the generated command."""
    (tmp_path / "kernel.f90").write_text("end\n")
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(kernel LANGUAGES C CXX Fortran)
        set(CMAKE_Fortran_COMPILER_ID {compiler_id})
        add_subdirectory("{REPOSITORY}" nudge)
        add_executable(kernel kernel.f90)
        target_link_libraries(kernel PRIVATE nudge::nudge)
        set_target_properties(kernel PROPERTIES EXPORT_COMPILE_COMMANDS ON)
    """)
    result = subprocess.run(["cmake", "-S", tmp_path, "-B", tmp_path / "build", "-G", "Ninja"], capture_output=True,
                            text=True)
    assert (result.returncode != 0) == (compiler_id == "Unknown"), result.stderr
    output = result.stderr if result.returncode else (tmp_path / "build/compile_commands.json").read_text()
    assert f" {expected_text}" in output
