#!/usr/bin/python3
"""Runs the edge example as 3 nodes on 2 cores, and draws the density of its last step."""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

import h5py
import numpy as np
import numpy.typing as npt
from matplotlib.figure import Figure

import nudge
from create_grid import write_grid

# The periods of z that a field line passes in a poloidal turn, besides its twist-shift. Only the plot depends on it.
PERIODS_PER_TURN = 7


def assemble_density(patches: list[nudge.MeshPatch],
                     layout: nudge.MeshLayout) -> tuple[npt.NDArray[np.float64], npt.NDArray[np.float64]]:
    """Returns the density [x, y, z] and the level [x, y] at the finest resolution."""
    max_level = max(patch.level for patch in patches)
    levels = np.zeros([layout.root_patches[axis] * layout.patch_shape[axis] << max_level for axis in (0, 1)])
    density = np.zeros((*levels.shape, layout.patch_shape[2]))
    for patch in patches:
        ratio = 1 << (max_level - patch.level)
        values = patch.fields["state"][0].repeat(ratio, 0).repeat(ratio, 1)
        cells = tuple(slice(index * size, (index + 1) * size) for index, size in zip(patch.position, values.shape[:2]))
        density[cells], levels[cells] = values, patch.level
    return density, levels


def draw_step(client: nudge.Client, step: int, grid: h5py.File, output_path: Path) -> None:
    patches = list(client.read_mesh_patches(step, fields=["state"]))
    density, levels = assemble_density(patches, client.mesh_layout)
    x_count, y_count, z_count = density.shape
    width, _, period = client.mesh_layout.upper
    radius, height, leg = grid["R"][()], grid["Z"][()], grid["leg_fraction"][()]
    x, y = np.meshgrid(*((np.arange(count) + 0.5) / count for count in radius.shape), indexing="ij")
    i, j = (x * x_count).astype(int), (y * y_count).astype(int)
    z = -(grid["twist_shift"][()] / period + PERIODS_PER_TURN) * (y - leg) / (1 - 2 * leg) * z_count
    tilt = grid["shear"][()] * (y - 0.5) / (1 - 2 * leg)
    z -= tilt * (x - grid["separatrix_fraction"][()]) * width / period * z_count
    k = np.floor(z).astype(int)
    section = (k + 1 - z) * density[i, j, k % z_count] + (z - k) * density[i, j, (k + 1) % z_count]

    figure = Figure(figsize=(12, 5), layout="constrained")
    section_axes, level_axes, plane_axes = figure.subplots(1, 3, width_ratios=[1, 1, 1.7])
    colors = {"cmap": "inferno", "vmin": 0.1, "vmax": 1.6}
    separatrix = round(grid["separatrix_fraction"][()] * radius.shape[0])
    cuts = [round(fraction * radius.shape[1]) for fraction in (0, leg, 1 - leg, 1)]
    for rows in map(slice, cuts, cuts[1:]):
        coordinates = radius[:, rows], height[:, rows]
        section_axes.pcolormesh(*coordinates, section[:, rows], shading="gouraud", **colors)
        level_axes.pcolormesh(*coordinates, levels[i, j][:, rows], shading="gouraud", cmap="Blues", vmin=-0.4, vmax=1.5)
        for axes, color in ((section_axes, "white"), (level_axes, "black")):
            axes.plot(radius[separatrix, rows], height[separatrix, rows], color=color, linewidth=0.6)
    section_axes.set(title=f"Density at t = {patches[0].scalars['time']:.0f}", xlabel="R", ylabel="Z", aspect="equal")
    level_axes.set(title="Refined patches (dark)", xlabel="R", aspect="equal")
    midplane = j[0, radius[separatrix].argmax()]
    image = plane_axes.imshow(density[:, midplane].T, origin="lower", extent=(0, width, 0, period),
                              interpolation="bilinear", **colors)
    plane_axes.axvline(width * separatrix / radius.shape[0], color="white", linewidth=0.6)
    plane_axes.set(title="Density at the outboard midplane", xlabel="x (gyroradii)", ylabel="z (gyroradii)")
    figure.colorbar(image, shrink=0.7)
    figure.savefig(output_path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the edge executable")
    parser.add_argument("output", type=Path, help="the image to write")
    parser.add_argument("--steps", type=int, default=900)
    options = parser.parse_args()
    program = options.program.resolve()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with tempfile.TemporaryDirectory() as directory:
        write_grid(Path(directory, "grid.h5"))
        subprocess.run([program, *f"run --nodes 3 --steps {options.steps} --keep-last 2 --data-dir data".split()],
                       cwd=directory, check=True)
        with h5py.File(Path(directory, "grid.h5")) as grid:
            draw_step(nudge.Client(Path(directory, "data"), program=program), options.steps, grid, options.output)


if __name__ == "__main__":
    main()
