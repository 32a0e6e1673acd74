"""Programs of the mesh library compile with Clang."""

import shutil
import subprocess

import pytest

from cluster_harness import REPOSITORY

CLANG = shutil.which("clang++-16")


@pytest.mark.skipif(CLANG is None, reason="only `scripts/install-dependencies ci` installs Clang")
def test_flux_update_compiles_with_optimization(tmp_path):
    subprocess.run([CLANG, "-std=c++20", "-O2", "-I", REPOSITORY / "include", "-c",
                    REPOSITORY / "examples/heat/heat.cpp", "-o", tmp_path / "heat.o"], check=True)
