"""What `export` writes of a random mesh is imported with the same values."""

import netCDF4
import numpy as np
import pytest

from cluster_harness import run_program


def export_twice(tmp_path, seed, file_format, max_level):
    """Returns the paths of an export, and of the export of a blank program that has imported it."""
    paths = tmp_path / "first", tmp_path / "second"
    for path, options in zip(paths, [[], ["--set=is_blank=true", f"--set=import.path={paths[0]}"]]):
        run_program("round_trip_application", "reference", f"--set=seed={seed}", f"--set=max_level={max_level}",
                    *options, "--steps=4", "--export-step", max_level, "--format", file_format, "--output", path)
    return paths


@pytest.mark.parametrize("seed", range(20))
def test_plotfile_of_a_random_mesh_is_imported_exactly(tmp_path, seed):
    first, second = ({path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
                     for directory in export_twice(tmp_path, seed, "plotfile", seed % 4))
    assert first.keys() == second.keys() and [name for name in first if first[name] != second[name]] == []


@pytest.mark.parametrize("seed", range(20))
def test_netcdf_file_of_a_random_mesh_is_imported_exactly(tmp_path, seed):
    first_path, second_path = export_twice(tmp_path, seed, "netcdf", 0)
    with netCDF4.Dataset(first_path) as first, netCDF4.Dataset(second_path) as second:
        assert list(first.variables) == list(second.variables)
        for name in first.variables:
            np.testing.assert_array_equal(first[name][...], second[name][...], err_msg=name)
