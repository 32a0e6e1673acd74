"""An exception is reported although the application's output cannot be flushed."""

import pytest

from cluster_harness import run_program


@pytest.mark.parametrize("command", ["reference", "simulate --nodes 3"])
def test_standard_exception_keeps_its_message(monkeypatch, tmp_path, command):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    result = run_program("verbose_application", *command.split(), "--set=throws_with_locked_stdout=true",
                         expected_code=1)
    assert "the table has no row 7" in result.stderr
