"""Decodes the output of `series`."""

import csv
import io
from typing import TYPE_CHECKING

import numpy as np
import numpy.typing as npt

if TYPE_CHECKING:
    import xarray

Series = dict[str, npt.NDArray[np.float64] | npt.NDArray[np.int64]]


def parse_series(text: str) -> Series:
    """The columns NAME[0], NAME[1] and so on become one array NAME, indexed [row, element].

    They keep their names if there is also a column NAME.
    """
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
        if end - column > 1 and vector_name not in names:
            series[vector_name] = table[:, column:end]
            column = end
        else:
            series[names[column]] = table[:, column]
            column += 1
    return series


def convert_to_dataset(series: Series) -> "xarray.Dataset":
    """A reduction NAME with several elements has the further dimension NAME_element. "time" is a coordinate."""
    import xarray
    variables = {}
    for name, values in series.items():
        element_dimension = f"{name}_element"
        while element_dimension in series:
            element_dimension += "_"
        variables[name] = (("step", element_dimension)[:values.ndim], values)
    dataset = xarray.Dataset(variables)
    return dataset.set_coords("time") if "time" in series else dataset
