"""Libraries and data files are identified by content, and Fortran code gets its local arrays on the stack."""

import os
import platform
import re
import shutil
import subprocess

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, run_program
from network_namespaces import require_namespaces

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
        (directory / "plugins").mkdir(parents=True)
        for name in ("libphysics.so", "libplugin.so", "libprofiler.so", "plugins/libphysics.so"):
            shutil.copy(BINARY_DIRECTORY.parent / "libphysics.so", directory / name)
        for name in ("rates.dat", "grid.dat"):
            (directory / name).write_text("1 2 3\n")

    def start(index, step_count, *command_prefix, options=()):
        directory = tmp_path / f"host{index}"
        return processes.start_process(
            "env", "--chdir", directory, f"LD_LIBRARY_PATH={directory}", *command_prefix, PROGRAM, "node", "--steps",
            step_count, "--nodes", 3, "--scale", 1, "--listen", addresses[index], "--join", ",".join(addresses),
            "--data-dir", "data", "--secret-file", tmp_path / "secret", *options)

    return start


def wait_for_success(*nodes):
    for node in nodes:
        node.wait_for_exit()


def check_refusal(node, expected_text):
    node.wait_for_exit(1)
    assert expected_text in node.read_stderr()


@pytest.mark.parametrize(("file_name", "expected_text"), [
    ("libphysics.so", "library libphysics.so"),
    ("libplugin.so", "library libplugin.so"),
    ("plugins/libphysics.so", "library libphysics.so"),
    ("rates.dat", "input.rates"),
    ("grid.dat", "the file grid.dat of input.grid"),
])
def test_different_content_is_refused(start_node, tmp_path, file_name, expected_text):
    # At the founding, and then at a resume.
    for step_count in (2, 4):
        nodes = [start_node(0, step_count), start_node(1, step_count)]
        append_byte(tmp_path / "host2" / file_name)
        check_refusal(start_node(2, step_count), expected_text)
        shutil.copy(tmp_path / "host0" / file_name, tmp_path / "host2" / file_name)
        wait_for_success(*nodes, start_node(2, step_count))

    for index in range(3):
        append_byte(tmp_path / f"host{index}" / file_name)
    for node in [start_node(index, 6) for index in range(3)]:
        check_refusal(node, expected_text)


def test_archive_records_named_files_but_not_later_outputs(start_node, tmp_path):
    def start_on_empty_disks(step_count, file_name):
        for index in range(3):
            shutil.rmtree(tmp_path / f"host{index}/data", ignore_errors=True)
            append_byte(tmp_path / f"host{index}" / file_name)
        return [start_node(index, step_count, options=["--archive", tmp_path / "archive"]) for index in range(3)]

    wait_for_success(*start_on_empty_disks(2, "grid.dat"))
    for step_count in (4, 6):
        wait_for_success(*start_on_empty_disks(step_count, "summary.txt"))
    for node in start_on_empty_disks(8, "grid.dat"):
        check_refusal(node, "the file grid.dat of input.grid")


def test_output_that_appears_before_the_first_archived_step_is_no_input(start_node, tmp_path):
    archive = tmp_path / "archive"

    def start_on_empty_disks(step_count, file_name):
        for index in range(3):
            shutil.rmtree(tmp_path / f"host{index}/data", ignore_errors=True)
            append_byte(tmp_path / f"host{index}" / file_name)
        return [start_node(index, step_count, options=["--archive", archive]) for index in range(3)]

    nodes = start_on_empty_disks(1_000_000, "grid.dat")
    nodes[0].wait_for_output((archive / "run.identity").exists, "the archive is claimed")
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()
    shutil.copytree(archive, tmp_path / "claimed")
    wait_for_success(*start_on_empty_disks(2, "summary.txt"))
    shutil.rmtree(archive)
    (tmp_path / "claimed").rename(archive)
    for node in start_on_empty_disks(2, "grid.dat"):
        check_refusal(node, "the file of input.grid")


@pytest.mark.usefixtures("start_node")
def test_runs_that_differ_in_a_named_file_are_kept_apart(tmp_path):
    command = ["--chdir", tmp_path / "host0", f"LD_LIBRARY_PATH={tmp_path / 'host0'}", PROGRAM]

    def run_command(*arguments, expected_code=0):
        return run_program(shutil.which("env"), *command, *arguments, expected_code=expected_code).stderr

    for name in ("first", "second"):
        append_byte(tmp_path / "host0/grid.dat")
        run_command("run", "--nodes", 3, "--steps", 4, "--keep-every", 1, "--data-dir", name, "--archive",
                    f"{name}-archive")
    cause = "the file of input.grid is"
    assert cause in run_command("prune", "--data-dir", "second", "--archive", "first-archive", "--keep-every", 4,
                                expected_code=1)
    run_command("verify", "--archive", "first-archive")

    directory = tmp_path / "host0/second/n01"
    shutil.rmtree(directory)
    (tmp_path / "host0/first/n01").rename(directory)
    os.truncate(directory / "control.log", 0)
    assert cause in run_command("watch", "--data-dir", "second", expected_code=1)


@pytest.mark.usefixtures("start_node")
def test_run_and_export_of_step_0_refuse_a_changed_named_file(tmp_path):
    command = ["--chdir", tmp_path / "host0", f"LD_LIBRARY_PATH={tmp_path / 'host0'}", PROGRAM]
    run_command = [*command, "run", "--nodes", 3, "--data-dir", "data", "--steps"]
    export_command = [*command, "export", "--data-dir", "data", "--step", 0, "--output", "step.bin"]
    run_program(shutil.which("env"), *run_command, 2)
    run_program(shutil.which("env"), *export_command)
    append_byte(tmp_path / "host0/grid.dat")
    for arguments in ([*run_command, 4], export_command):
        assert "the file grid.dat of input.grid" in run_program(shutil.which("env"), *arguments, expected_code=1).stderr


def test_changed_system_library_is_refused_at_a_resume(start_node, tmp_path):
    require_namespaces()
    system_directory = tmp_path / "system"
    system_directory.mkdir()
    shutil.copy(tmp_path / "host0/libphysics.so", system_directory)
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c",
              'mount --bind "$0" /usr/lib/gcc && LD_LIBRARY_PATH=/usr/lib/gcc:. exec "$@"', system_directory]
    for step_count in (2, 4):
        wait_for_success(*[start_node(index, step_count, *prefix) for index in range(3)])
    append_byte(system_directory / "libphysics.so")
    for node in [start_node(index, 6, *prefix) for index in range(3)]:
        check_refusal(node, "library libphysics.so")


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other processors have one flag for operands and results")
def test_denormals_are_zero_mode_is_refused_at_a_resume(start_node, tmp_path):
    wait_for_success(*[start_node(index, 2) for index in range(3)])
    (tmp_path / "host0/denormals_are_zero").touch()
    check_refusal(start_node(0, 4), "numerical fingerprint")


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
