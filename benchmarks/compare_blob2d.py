"""Times BOUT++'s examples blob2d and blob2d-outerloop and the same models in Nudge, alternately.

Both store every 100th step, and the first 100 steps are not timed. Exits if their final states differ.
"""

import argparse
import json
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray

from nudge_program import REPOSITORY, add_program_options, print_header, print_row, run_nudge

sys.path.insert(0, str(REPOSITORY / "python"))
import nudge  # noqa: E402

STEPS_PER_OUTPUT = 100
GUARD_CELL_COUNT = 2
MAX_DIFFERENCE = 1e-8
# The physical parameters are those of the examples' input file. The integrator has a fixed timestep.
BOUT_INPUT = """MXG = {guard_cell_count}
MYG = 0
[mesh]
nx = {cell_count} + 2 * {guard_cell_count}
ny = 1
nz = {cell_count}
dx = 76.8 / {cell_count}
dz = 76.8 / {cell_count}
[solver]
type = rk3ssp
timestep = {dt}
output_step = {output_interval}
nout = {output_count}
[model]
Te0 = 5
D_vort = 1e-6
D_n = 1e-6
[all]
scale = 0
bndry_all = neumann
[n]
scale = 1
function = 1 + 0.5 * exp(-((x - 0.25)^2 + (z / (2 * pi) - 0.5)^2) / 0.05^2)
"""

# Seconds per step, and the final density and vorticity by component, x and z.
Result = tuple[float, NDArray[np.float64]]


def get_timestep(cell_count: int) -> float:
    return 512 / cell_count


def run_bout(options: argparse.Namespace, model: str, cell_count: int, directory: Path) -> Result:
    dt = get_timestep(cell_count)
    (directory / "BOUT.inp").write_text(BOUT_INPUT.format(
        guard_cell_count=GUARD_CELL_COUNT, cell_count=cell_count, dt=dt, output_interval=STEPS_PER_OUTPUT * dt,
        output_count=options.outputs))
    program = options.bout_examples / model / model
    output = subprocess.run(["mpirun", "-n", str(options.nodes), "--bind-to", "core", program, "-d", directory],
                            check=True, capture_output=True, text=True).stdout
    # The columns of an output are the time, the number of right-hand sides and the wall time. The first is at time 0.
    times_s = [float(time) for time in re.findall(r"\d\.\d+e[+-]\d+ +\d+ +(\d\.\d+e[+-]\d+)", output)][2:]
    parts = []
    for rank in range(options.nodes):
        with h5py.File(directory / f"BOUT.dmp.{rank}.nc") as dump:
            names = ["n", "omega" if "omega" in dump else "vort"]
            parts.append([dump[name][-1, GUARD_CELL_COUNT:-GUARD_CELL_COUNT, 0, :] for name in names])
    return statistics.median(times_s) / STEPS_PER_OUTPUT, np.concatenate(parts, axis=1)


def run_model(options: argparse.Namespace, model: str, cell_count: int, directory: Path) -> Result:
    input_path = directory / "input.toml"
    input_path.write_text(f"cells = {cell_count}\npatches = {options.patches or options.nodes}\n"
                          f"dt = {get_timestep(cell_count)}\nouterloop = {json.dumps(model != 'blob2d')}\n")
    step_count = options.outputs * STEPS_PER_OUTPUT
    run_nudge(options, "run", input_path, "--steps", step_count, "--commit-interval", STEPS_PER_OUTPUT, "--nodes",
              options.nodes, "--pin", "--data-dir", directory / "cluster", "--report", directory / "report.json")
    patches = nudge.Client(directory / "cluster", program=options.program).read_mesh_patches(step_count)
    parts = [patch.fields["state"] for patch in sorted(patches, key=lambda patch: patch.lower)]
    state = np.concatenate(parts, axis=2).swapaxes(1, 2)
    return json.loads((directory / "report.json").read_text())["commit_gap_s_median"] / STEPS_PER_OUTPUT, state


def format_times(times_s: list[float]) -> str:
    return f"{1e3 * statistics.median(times_s):.2f} ({1e3 * min(times_s):.2f}-{1e3 * max(times_s):.2f})"


def compare_model(options: argparse.Namespace, model: str, cell_count: int) -> None:
    times_s: list[list[float]] = [[], []]
    difference = 0.0
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory(dir=options.scratch_dir) as directory:
            nudge_time_s, actual = run_model(options, model, cell_count, Path(directory))
            bout_time_s, expected = run_bout(options, model, cell_count, Path(directory))
        times_s[0].append(nudge_time_s)
        times_s[1].append(bout_time_s)
        difference = (np.abs(actual - expected).max(axis=(1, 2)) / np.abs(expected).max(axis=(1, 2))).max()
        if not difference <= MAX_DIFFERENCE:
            sys.exit(f"{model} with {cell_count} cells differs from BOUT++ by {difference:.1e} of its largest value")
    speedup = statistics.median(times_s[1]) / statistics.median(times_s[0])
    print_row([model, cell_count, *map(format_times, times_s), f"{speedup:.1f}", f"{difference:.0e}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_program_options(parser)
    parser.set_defaults(program=REPOSITORY / "build/bin/nudge_blob2d")
    parser.add_argument("bout_examples", type=Path, help="the directory of BOUT++'s built examples")
    parser.add_argument("--models", nargs="+", choices=["blob2d", "blob2d-outerloop"],
                        default=["blob2d", "blob2d-outerloop"])
    parser.add_argument("--nodes", type=int, default=8, help="also the number of MPI ranks")
    parser.add_argument("--patches", type=int, help="one per node by default")
    parser.add_argument("--cells", type=int, nargs="+", default=[256, 1024])
    parser.add_argument("--outputs", type=int, default=4, help="at least 2")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    print_header(["model", "cells", "Nudge, ms a step", "BOUT++, ms a step", "speedup", "relative difference"])
    for cell_count in options.cells:
        for model in options.models:
            compare_model(options, model, cell_count)


if __name__ == "__main__":
    main()
