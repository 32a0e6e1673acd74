#!/usr/bin/python3
"""Plants each fault of planted_faults.toml in a copy of the source tree, and checks that its test then fails."""

import argparse
import contextlib
import fnmatch
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
TABLE_NAME = "tests/planted_faults.toml"


class CheckError(Exception):
    """An entry does not show that its test detects its fault."""


@dataclass(frozen=True)
class Fault:
    """An entry of the table, whose header describes the keys."""

    name: str
    file: str
    text: str
    replacement: str
    test: str = ""
    targets: Sequence[str] = ("nudge_program",)

    def apply_to(self, source: str) -> str:
        if (count := source.count(self.text)) != 1:
            raise CheckError(f"its text occurs {count} times in {self.file}; update [{self.name}] in {TABLE_NAME}")
        return source.replace(self.text, self.replacement)


def read_faults(repository: Path) -> list[Fault]:
    with (repository / TABLE_NAME).open("rb") as stream:
        return [Fault(name, **entry) for name, entry in tomllib.load(stream).items()]


class TreeCopy:
    """A copy of the working tree with its own build directory, which later invocations reuse."""

    def __init__(self, directory: Path, job_count: int, timeout_s: float) -> None:
        self.source_directory = directory / "tree"
        self.build_directory = self.source_directory / "build"
        self.log_path = directory / "configure.log"
        self.job_count = job_count
        self.timeout_s = timeout_s

    def copy_sources(self, repository: Path) -> None:
        """Leaves equal files untouched, so that the build stays incremental."""
        listing = subprocess.check_output(["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"],
                                          cwd=repository, text=True)
        sources = {self.source_directory / name: repository / name
                   for name in listing.split("\0") if (repository / name).is_file()}
        for path in list(self.source_directory.rglob("*")):
            if path.is_file() and path not in sources and not path.is_relative_to(self.build_directory):
                path.unlink()
        for path, source in sources.items():
            if not path.exists() or path.read_bytes() != source.read_bytes():
                path.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, path)

    def start_log(self, name: str) -> None:
        self.log_path = self.log_path.with_name(f"{name}.log")
        self.log_path.write_text("")

    def run_command(self, *command: object, timeout_s: float | None = None) -> int | None:
        """Returns the exit code, or None after a timeout."""
        with self.log_path.open("a") as log, subprocess.Popen(
            list(map(str, command)), cwd=self.source_directory, stdout=log, stderr=log, start_new_session=True,
            env={**os.environ, "NUDGE_BUILD_DIR": str(self.build_directory), "PYTHONDONTWRITEBYTECODE": "1"},
        ) as process:
            try:
                return process.wait(timeout_s)
            except subprocess.TimeoutExpired:
                return None
            finally:
                if process.returncode is None:
                    os.killpg(process.pid, signal.SIGKILL)

    def configure_build(self) -> None:
        self.start_log("configure")
        # -O1 compiles faster than the release preset, and each fault needs two builds.
        if self.run_command("cmake", "-G", "Ninja", "-B", self.build_directory, "-DCMAKE_BUILD_TYPE=Planted",
                            "-DCMAKE_CXX_FLAGS=-O1 -g1") != 0:
            sys.exit(f"CMake cannot configure the copy; see {self.log_path}")

    def build_targets(self, *targets: str) -> None:
        if self.run_command("ninja", "-C", self.build_directory, "-j", self.job_count, *targets) != 0:
            raise CheckError(f"the build fails; see {self.log_path}")

    def run_test(self, fault: Fault) -> int | None:
        program, *arguments = fault.test.split()
        if program == "pytest":
            self.build_targets(*fault.targets)
            return self.run_command(sys.executable, "-m", "pytest", "-x", *arguments, timeout_s=self.timeout_s)
        self.build_targets(program)
        if program.endswith("_test"):
            arguments = ["--gtest_filter=" + ":".join(arguments)]
        return self.run_command(self.build_directory / "bin" / program, *arguments, timeout_s=self.timeout_s)

    def list_failing_tests(self) -> list[str]:
        self.build_targets("all")
        self.run_command("ctest", "--test-dir", self.build_directory, "--output-on-failure",
                         "--parallel", self.job_count, "--timeout", self.timeout_s)
        # GoogleTest names the cases, and CTest the programs, also those that crash.
        matches = re.findall(r"^\[  FAILED  \] (\S+\.[^\s,]+)|^\s+\d+ - (\w+) \(",
                             self.log_path.read_text(errors="replace"), re.MULTILINE)
        return sorted({case or program for case, program in matches})

    @contextlib.contextmanager
    def plant_fault(self, fault: Fault) -> Iterator[None]:
        path = self.source_directory / fault.file
        original = path.read_text() if path.exists() else ""
        path.write_text(fault.apply_to(original))
        try:
            yield
        finally:
            path.write_text(original)


def check_fault(tree: TreeCopy, fault: Fault) -> str:
    """Returns how the test detected the fault, or raises CheckError."""
    tree.start_log(fault.name)
    if not fault.test:
        with tree.plant_fault(fault):
            raise CheckError(f"it names no test; under CTest it fails {', '.join(tree.list_failing_tests()) or 'none'}")
    if tree.run_test(fault) != 0:
        raise CheckError(f"'{fault.test}' fails without the fault; see {tree.log_path}")
    with tree.plant_fault(fault):
        exit_code = tree.run_test(fault)
    if exit_code == 0:
        raise CheckError(f"'{fault.test}' passes with the fault")
    return "a timeout" if exit_code is None else f"exit code {exit_code}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="NAME", help="fault names, with wildcards")
    parser.add_argument("--repository", type=Path, default=REPOSITORY, help="the tree to copy")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel compiler processes")
    parser.add_argument("--timeout", type=float, default=600, help="seconds after which a test counts as failed")
    options = parser.parse_args()
    faults = {fault.name: fault for fault in read_faults(options.repository)}
    for pattern in options.patterns:
        if not fnmatch.filter(faults, pattern):
            parser.error(f"no fault in {TABLE_NAME} matches '{pattern}'")
    names = [name for name in faults if any(fnmatch.fnmatch(name, pattern) for pattern in options.patterns)]

    tree = TreeCopy(options.repository.resolve() / "build-planted", options.jobs, options.timeout)
    tree.copy_sources(options.repository)
    tree.configure_build()
    detected_count = 0
    for name in names:
        start_time = time.monotonic()
        try:
            outcome = f"detected by {check_fault(tree, faults[name])}"
            detected_count += 1
        except CheckError as error:
            outcome = f"FAILED: {error}"
        print(f"{name}: {outcome} ({time.monotonic() - start_time:.0f} s)", flush=True)
    print(f"{detected_count} of {len(names)} faults were detected.")
    sys.exit(0 if detected_count == len(names) else 1)


if __name__ == "__main__":
    main()
