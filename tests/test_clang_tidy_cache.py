"""The cache of scripts/run_clang_tidy.py skips a source only if none of its input has changed."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster_harness import REPOSITORY

pytestmark = pytest.mark.skipif(not shutil.which("clang-tidy-16"), reason="needs the packages of `make lint`")

CONFIGURATION = """\
Checks: -*,modernize-use-nullptr
WarningsAsErrors: '*'
HeaderFilterRegex: '.*'
"""
HEADER = """\
int* suppressed = 0;  // NOLINT
#ifdef HAS_VIOLATION
int* conditional = 0;
#endif
typedef int Number;
"""


def create_checkout(directory: Path) -> Path:
    directory.mkdir()
    (directory / ".clang-tidy").write_text(CONFIGURATION)
    (directory / "probe.h").write_text(HEADER)
    (directory / "probe.cpp").write_text('#include "probe.h"\nint* pointer = nullptr;\n')
    source = directory / "probe.cpp"
    (directory / "compile_commands.json").write_text(json.dumps(
        [{"directory": str(directory), "file": str(source), "command": f"c++ -DIS_CLEAN -o probe.o -c {source}"}]))
    return directory


def run_check(checkout: Path) -> tuple[int, str]:
    """Returns the exit code and the summary. Checkouts with the same parent directory share a cache."""
    result = subprocess.run([REPOSITORY / "scripts/run_clang_tidy.py", "--build-directory", ".", "probe.cpp"],
                            cwd=checkout, env={**os.environ, "XDG_CACHE_HOME": str(checkout.parent)},
                            stdout=subprocess.PIPE, text=True)
    return result.returncode, result.stdout.splitlines()[-1]


def test_another_checkout_uses_the_cache(tmp_path: Path) -> None:
    assert run_check(create_checkout(tmp_path / "first")) == (0, "clang-tidy: 0 cached, 1 passed, 0 failed")
    assert run_check(create_checkout(tmp_path / "second")) == (0, "clang-tidy: 1 cached, 0 passed, 0 failed")


@pytest.mark.parametrize("name, text, replacement", [
    ("probe.cpp", "nullptr", "0"),
    ("probe.cpp", "probe.h", "missing.h"),
    ("probe.h", "NOLINT", "remark"),
    ("compile_commands.json", "IS_CLEAN", "HAS_VIOLATION"),
    (".clang-tidy", "nullptr", "using"),
])
def test_changed_input_fails_every_time(name: str, text: str, replacement: str, tmp_path: Path) -> None:
    checkout = create_checkout(tmp_path / "checkout")
    assert run_check(checkout)[0] == 0
    (checkout / name).write_text((checkout / name).read_text().replace(text, replacement))
    for _ in range(2):
        assert run_check(checkout) == (1, "clang-tidy: 0 cached, 0 passed, 1 failed")
