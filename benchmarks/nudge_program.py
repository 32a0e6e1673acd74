"""Runs the `nudge` program for the benchmark scripts."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent


def add_program_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--program", default=REPOSITORY / "build/bin/nudge")
    parser.add_argument("--scratch-dir", help="where the data directories are created")


def run_nudge(options: argparse.Namespace, *arguments: object) -> str:
    return subprocess.run([options.program, *map(str, arguments)], check=True, capture_output=True, text=True).stdout


def measure_run(options: argparse.Namespace, *arguments: object, has_archive: bool = False) -> dict[str, Any]:
    """Runs a pinned cluster of `options.nodes`, checks its digests, and returns the report.

    `arguments` are those that `run` and `reference` share.
    """
    with tempfile.TemporaryDirectory(dir=options.scratch_dir) as scratch:
        directory = Path(scratch)
        archive = ["--archive", directory / "archive", "--keep-every", options.keep_every] if has_archive else []
        output = run_nudge(options, "run", *arguments, "--nodes", options.nodes, "--pin", "--keep-last", 2,
                           "--data-dir", directory / "cluster", "--report", directory / "report.json", *archive)
        report: dict[str, Any] = json.loads((directory / "report.json").read_text())
    if output != run_nudge(options, "reference", *arguments, "--scale", options.nodes, "--cost-scale", 0, "--threads",
                           options.nodes):
        raise SystemExit(f"the digests of {arguments} differ from the reference's")
    return report


def print_row(cells: list[Any]) -> None:
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_header(columns: list[str]) -> None:
    print_row(columns)
    print_row(["---"] * len(columns))
