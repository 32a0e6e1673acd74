#!/usr/bin/python3
"""Writes a single-null grid whose flux surfaces are those of two parallel currents.

The scalar datasets are width, separatrix_fraction, leg_fraction, twist_shift and shear. The others are indexed [x, y],
and are sampled at the centers of uniform cells: line_length and curvature, and R and Z for plots. See edge.h.
"""

import argparse
from pathlib import Path

import h5py
import numpy as np

SEPARATRIX_FRACTION = 0.5
LEG_FRACTION = 0.125
MAGNETIC_SHEAR = 0.5  # (r / q) dq/dr
SHAPE = (256, 1024)


def write_grid(path: Path, width: float = 40, line_length: float = 2000) -> None:
    x, y = np.meshgrid(*((np.arange(count) + 0.5) / count for count in SHAPE), indexing="ij")
    flux = 0.7 * (x - SEPARATRIX_FRACTION)
    # The X-point is at -1 and 1. The angle is stationary there, which spaces the samples evenly on the separatrix.
    turn = (y - 0.5) / (0.5 - LEG_FRACTION)
    is_in_leg = abs(turn) > 1
    angle = np.where(is_in_leg, np.sign(turn) * (np.pi + 4 * (abs(turn) - 1) ** 2), np.pi * np.sin(np.pi / 2 * turn))
    position = np.where(is_in_leg, -1, 1) * np.sqrt(1 + np.exp(flux + 1j * angle))
    outward = np.gradient(position, axis=0)
    with h5py.File(path, "w") as file:
        for name, values in {
            "width": width,
            "separatrix_fraction": SEPARATRIX_FRACTION,
            "leg_fraction": LEG_FRACTION,
            "line_length": line_length * (1 + 0.5 * np.exp(-abs(position / 0.4) ** 2)),
            "curvature": 0.04 * outward.imag / abs(outward),
            "twist_shift": 10.3,
            "shear": 2 * np.pi * MAGNETIC_SHEAR,
            "R": 1.6 + position.imag,
            "Z": position.real,
        }.items():
            file.create_dataset(name, data=values, track_times=False)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--width", type=float, default=argparse.SUPPRESS, help="in gyroradii")
    parser.add_argument("--line-length", type=float, default=argparse.SUPPRESS, help="in gyroradii")
    write_grid(**vars(parser.parse_args()))
