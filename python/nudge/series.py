"""Decodes the output of `series`."""

import csv
import io

import numpy as np
import numpy.typing as npt

Series = dict[str, npt.NDArray[np.float64] | npt.NDArray[np.int64]]


def parse_series(text: str) -> Series:
    """The columns NAME[0], NAME[1] and so on become one array NAME, indexed [row, element]."""
    stream = io.StringIO(text, newline="")
    names = next(csv.reader(stream))
    has_rows = stream.tell() < len(text)
    table = np.loadtxt(stream, delimiter=",", ndmin=2) if has_rows else np.empty((0, len(names)))
    series: Series = {"step": table[:, 0].astype(np.int64)}
    column = 1
    while column < len(names):
        vector_name = names[column].removesuffix("[0]")
        end = column
        while end < len(names) and names[end] == f"{vector_name}[{end - column}]":
            end += 1
        if end - column > 1:
            series[vector_name] = table[:, column:end]
        else:
            series[names[column]] = table[:, column]
        column = max(end, column + 1)
    return series
