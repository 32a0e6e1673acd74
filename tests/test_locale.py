"""The application's locale changes nothing that the runtime parses or writes."""

import json
import subprocess
from pathlib import Path

import pytest
import yt  # type: ignore
from vtkmodules.vtkIOAMR import vtkAMReXGridReader  # type: ignore

from cluster_harness import run_program

PROGRAM = "localized_application"


@pytest.fixture(scope="module")
def locale_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("locales")
    subprocess.run(["localedef", "-i", "de_DE", "-f", "ISO-8859-1", directory / "de_DE"], check=True)
    return directory


@pytest.fixture(autouse=True)
def use_german_locale(locale_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("LOCPATH", str(locale_directory))
    monkeypatch.setenv("LC_ALL", "de_DE")
    monkeypatch.chdir(tmp_path)
    Path("input.toml").write_text("width = 1.125\n")


def test_a_duration_has_no_thousands_separator() -> None:
    error = run_program(PROGRAM, "run", "--nodes", 3, "--data-dir", "data", "--wall-time=-1.5h", expected_code=2).stderr
    assert "-5400 is not a number from 0.1" in error


def test_simulate_accepts_fractions_and_writes_json() -> None:
    run_program(PROGRAM, "simulate", "input.toml", "--nodes", 3, "--audit-fraction", 0.25, "--report", "report.json")
    assert json.loads(Path("report.json").read_text())["tasks_applied"] > 0


def test_both_readers_find_the_domain_and_the_variables_of_a_run() -> None:
    run_program(PROGRAM, "run", "input.toml", "--nodes", 3, "--data-dir", "data", "--wall-time", "1.5h",
                "--audit-fraction", 0.25, "--report", "report.json")
    assert json.loads(Path("report.json").read_text())["tasks_applied"] > 0
    run_program(PROGRAM, "export", "--data-dir", "data", "--step", 2, "--format", "plotfile", "--output", "plt")
    expected_values = {"Größe": 0.5, "ion_density": 1.5, "B_y_": 2.5, "_amrexvec_u": 3.5}

    dataset = yt.load("plt")
    assert list(dataset.domain_right_edge.value[:2]) == [1.125, 0.5]
    assert {name: float(dataset.all_data()[kind, name][0]) for kind, name in dataset.field_list} == expected_values

    reader = vtkAMReXGridReader()
    reader.SetFileName("plt")
    reader.UpdateInformation()
    reader.GetCellDataArraySelection().EnableAllArrays()
    reader.Update()
    cell_data = reader.GetOutput().GetDataSet(0, 0).GetCellData()
    for name, value in expected_values.items():
        assert cell_data.GetArray(name).GetTuple(0) == (value,)
