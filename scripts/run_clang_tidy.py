#!/usr/bin/python3
"""Runs clang-tidy on source files in parallel, and skips those that have passed with the same input.

The cache holds an empty file for each check that passed, named by the hash of all its input: the text of the source and
of every included file with comments and macros, the compile commands, the configuration and the clang-tidy program.
The checkout's path is not part of the hash, so checkouts share the cache.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import hashlib
import json
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

# Version 14 cannot parse the ranges of libstdc++ 12.
CLANG_TIDY = "clang-tidy-16"
PREPROCESSOR = "clang++-16"
EXTRA_FLAGS = ["-fno-caret-diagnostics", "-Wno-unknown-warning-option", "-Qunused-arguments"]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "nudge" / "clang-tidy"
MAX_CACHE_ENTRY_COUNT = 20_000

CompileCommand = dict[str, str]


def expand_includes(command: CompileCommand) -> bytes:
    """Returns the source with each active #include replaced by the file's verbatim text."""
    flags = shlex.split(command["command"])[1:]
    flags[flags.index("-o") + 1] = "-"
    return subprocess.run([PREPROCESSOR, *flags, *EXTRA_FLAGS, "-D__clang_analyzer__", "-E", "-frewrite-includes"],
                          cwd=command["directory"], capture_output=True, check=True).stdout


class CachedChecker:
    """Checks sources of the checkout in the working directory."""

    def __init__(self, build_directory: Path) -> None:
        self.argv = [CLANG_TIDY, f"-p={build_directory}", "--quiet", *(f"--extra-arg={flag}" for flag in EXTRA_FLAGS)]
        self.commands: dict[Path, list[CompileCommand]] = collections.defaultdict(list)
        for command in json.loads((build_directory / "compile_commands.json").read_text()):
            self.commands[Path(command["file"]).resolve()].append(command)
        self.program_digest = hashlib.sha256(Path(shutil.which(CLANG_TIDY) or CLANG_TIDY).read_bytes()).digest()

    def compute_key(self, source: Path) -> str | None:
        """Returns None if the input is unknown: clang-tidy infers the command, or an included file is missing."""
        commands = self.commands.get(source.resolve())
        if not commands:
            return None
        parts = [self.program_digest, shlex.join(self.argv).encode()]
        parts += [path.read_bytes() for directory in source.parents for path in directory.glob(".clang-tidy")]
        try:
            for command in commands:
                parts += [command["command"].encode(), expand_includes(command)]
        except subprocess.CalledProcessError:
            return None
        checkout_prefix = os.getcwdb() + b"/"
        digests = [hashlib.sha256(part.replace(checkout_prefix, b"\0")).digest() for part in parts]
        return hashlib.sha256(b"".join(digests)).hexdigest()

    def check_source(self, source: Path) -> str:
        """Returns "cached", "passed" or "failed", and prints the diagnostics of a failure."""
        key = self.compute_key(source)
        if key and (CACHE_DIRECTORY / key).exists():
            (CACHE_DIRECTORY / key).touch()
            return "cached"
        result = subprocess.run([*self.argv, source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if result.returncode != 0:
            print(f"{result.stdout}FAILED clang-tidy {source}\n", end="", flush=True)
            return "failed"
        # A file may have been edited during the check.
        if key and key == self.compute_key(source):
            (CACHE_DIRECTORY / key).touch()
        return "passed"


def evict_least_recently_used() -> None:
    # A concurrent run may be evicting the same entries.
    with contextlib.suppress(FileNotFoundError):
        for entry in sorted(CACHE_DIRECTORY.iterdir(), key=os.path.getmtime)[:-MAX_CACHE_ENTRY_COUNT]:
            entry.unlink()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, required=True, help="has compile_commands.json")
    parser.add_argument("--jobs", type=int, default=1, help="parallel clang-tidy processes")
    parser.add_argument("sources", type=Path, nargs="+", help="relative to the working directory")
    options = parser.parse_args()

    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    checker = CachedChecker(options.build_directory)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        counts = collections.Counter(pool.map(checker.check_source, options.sources))
    evict_least_recently_used()
    print(f"clang-tidy: {counts['cached']} cached, {counts['passed']} passed, {counts['failed']} failed")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
