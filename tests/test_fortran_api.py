"""The Fortran module compiles with common flags, and its errors end the program."""

import os
import shutil
import subprocess

import pytest

from cluster_harness import BINARY_DIRECTORY, REPOSITORY, TIMEOUT_S, run_program


@pytest.mark.parametrize("flag", ["-fdefault-real-8", "-fdefault-integer-8"])
def test_module_compiles_with_wide_default_kinds(tmp_path, flag):
    run_program(shutil.which("gfortran"), flag, "-fsyntax-only", "-J", tmp_path, REPOSITORY / "include/nudge/nudge.f90")


@pytest.mark.parametrize("read_position", ["before", "inside"])
@pytest.mark.parametrize("command", ["simulate --nodes 3", "reference", "reference --threads 3"])
def test_error_in_a_print_statement_ends_the_simulation(tmp_path, command, read_position):
    result = subprocess.run([BINARY_DIRECTORY / "printing_application", *command.split(), "--set",
                             f"read_position={read_position}"], capture_output=True, text=True, timeout=TIMEOUT_S,
                            env={**os.environ, "TMPDIR": str(tmp_path)})
    assert result.returncode == 1 and "undeclared access" in result.stderr
