"""Nodes that continue a run with --from, and import a new field from their own copies of a file."""

import pytest

from cluster_harness import TIMEOUT_S, run_program
from test_continued_import import PROGRAM, run_cluster, write_arrays
from test_import import start_importing_nodes


@pytest.mark.parametrize("last_value", [5.0, 6.0])
def test_new_field_is_imported_from_one_file(processes, tmp_path, last_value):
    run_cluster(tmp_path / "source", 2)
    paths = [tmp_path / f"{index}.h5" for index in range(3)]
    import_options = [write_arrays(path, value) for path, value in zip(paths, [5.0, 5.0, last_value])]
    options = ["--from", tmp_path / "source", "--set=fill=1", "--set=has_neutrals=true"]
    references = [run_program(PROGRAM, "reference", *options, option).stdout for option in import_options]
    nodes = start_importing_nodes(processes, tmp_path, paths, *options)
    exit_codes = [node.process.wait(TIMEOUT_S) for node in nodes]
    if last_value != 5.0 and 0 not in exit_codes:
        assert any("fingerprint" in node.read_stderr() for node in nodes)
        return
    assert exit_codes == [0, 0, 0]
    directories = [f"--data-dir={tmp_path / str(index)}" for index in range(3)]
    assert run_program(PROGRAM, "watch", *directories).stdout in references
