"""Checks that the table of planted faults matches the source, and the script that plants them on a tiny project."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from planted_faults import REPOSITORY, TABLE_NAME, Fault, read_faults

for_each_fault = pytest.mark.parametrize("fault", read_faults(REPOSITORY), ids=lambda fault: fault.name)


@for_each_fault
def test_fault_applies_to_the_source(fault: Fault) -> None:
    source = (REPOSITORY / fault.file).read_text()
    assert fault.apply_to(source) != source


@for_each_fault
def test_fault_names_an_existing_test(fault: Fault) -> None:
    assert fault.test, f"`tests/planted_faults.py {fault.name}` lists the tests that detect it"
    program, *arguments = fault.test.split()
    if program == "pytest":
        path, function = arguments[0].partition("[")[0].split("::")
        assert f"def {function}(" in (REPOSITORY / path).read_text()
    elif program.endswith("_test"):
        paths = [*REPOSITORY.glob(f"src/{program.removesuffix('_test')}/*_test.cpp"),
                 *REPOSITORY.glob(f"tests/**/{program}.cpp")]
        cases = {f"{suite}.{case}" for path in paths
                 for suite, case in re.findall(r"TEST\w*\(\s*(\w+),\s+(\w+)\)", path.read_text())}
        named_cases = set(re.findall(r"\w+\.\w+", " ".join(arguments)))
        assert named_cases and not named_cases - cases
    else:
        assert (REPOSITORY / f"tests/{program}.cpp").exists()


def test_script_counts_only_a_test_that_passes_without_its_fault_and_fails_with_it(tmp_path: Path) -> None:
    source = "int main(int argc, char** argv) { int unused = 1; return argc - 1; }"
    cases = {
        "detected": ("argc - 1", "argc", "probe", "detected by exit code 1"),
        "hanging": ("int unused = 1", "for (;;)", "probe", "detected by a timeout"),
        "missed": ("unused = 1", "unused = 2", "probe", "FAILED: 'probe' passes with the fault"),
        "broken_test": ("argc - 1", "argc", "probe argument", "FAILED: 'probe argument' fails without the fault"),
        "syntax_error": ("argc - 1", "argc -", "probe", "FAILED: the build fails"),
        "ambiguous": ("argc", "count", "probe", "FAILED: its text occurs 2 times"),
        "new": ("argc - 1", "argc", "", "FAILED: it names no test; under CTest it fails probe"),
    }
    (tmp_path / "tests").mkdir()
    (tmp_path / TABLE_NAME).write_text("".join(
        f"[{name}]\nfile = 'probe.c'\ntext = '{text}'\nreplacement = '{replacement}'\ntest = '{test}'\n"
        for name, (text, replacement, test, _) in cases.items()))
    (tmp_path / "probe.c").write_text(source)
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(probe C)\nset(CMAKE_RUNTIME_OUTPUT_DIRECTORY bin)\n"
        "add_executable(probe probe.c)\nenable_testing()\nadd_test(NAME probe COMMAND probe)\n")
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)

    result = subprocess.run([sys.executable, REPOSITORY / "tests/planted_faults.py", "--repository", tmp_path,
                             "--timeout", "5"], capture_output=True, text=True)
    for name, (*_, expected_outcome) in cases.items():
        assert f"{name}: {expected_outcome}" in result.stdout, result.stderr
    assert "2 of 7 faults were detected" in result.stdout
    assert result.returncode == 1
    assert (tmp_path / "probe.c").read_text() == source
