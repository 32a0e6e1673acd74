"""Times a Poisson solve from a zero guess to 1e-10 with Nudge and with AMReX's MLMG, alternately."""

import argparse
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

from nudge_program import REPOSITORY, add_program_options, measure_run, print_header, print_row

SOLVES_PER_COMMIT = 10


def time_nudge(options: argparse.Namespace, cell_count: int, patch_cells: int) -> float:
    with tempfile.TemporaryDirectory() as directory:
        input_path = Path(directory) / "poisson.toml"
        input_path.write_text(f"cells = {cell_count}\npatch_cells = {patch_cells}\n")
        report = measure_run(options, input_path, "--steps", 4 * SOLVES_PER_COMMIT, "--commit-interval",
                             SOLVES_PER_COMMIT)
    return float(report["commit_gap_s_median"]) / SOLVES_PER_COMMIT


def time_amrex(options: argparse.Namespace, cell_count: int, patch_cells: int) -> float:
    command = ["mpirun", "-n", str(options.nodes), "--bind-to", "core", options.amrex_program, f"cells={cell_count}",
               f"patch_cells={patch_cells}", f"steps={SOLVES_PER_COMMIT}"]
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return float(json.loads(next(line for line in output.splitlines() if line.startswith("{")))["solve_s"])


def format_times(times_s: list[float]) -> str:
    return f"{1e3 * statistics.median(times_s):.0f} ({1e3 * min(times_s):.0f}-{1e3 * max(times_s):.0f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_options(parser)
    parser.set_defaults(program=REPOSITORY / "build/bin/nudge_poisson")
    parser.add_argument("--amrex-program", default=REPOSITORY / "build/bin/amrex_poisson")
    parser.add_argument("--nodes", type=int, default=16, help="also the number of MPI ranks")
    parser.add_argument("--cells", type=int, nargs="+", default=[1024, 2048])
    parser.add_argument("--patch-cells", type=int, nargs="+", default=[64, 256])
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    print_header(["cells", "patch_cells", "Nudge, ms", "MLMG, ms"])
    for cell_count in options.cells:
        for patch_cells in options.patch_cells:
            pairs = [(time_nudge(options, cell_count, patch_cells), time_amrex(options, cell_count, patch_cells))
                     for _ in range(options.repeats)]
            print_row([cell_count, patch_cells, *(format_times(list(times)) for times in zip(*pairs, strict=True))])


if __name__ == "__main__":
    main()
