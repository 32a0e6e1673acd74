"""Time series, and exports of a part of a step or of the initial state."""

import shutil

import numpy as np
import pytest
import yt

from cluster_harness import BINARY_DIRECTORY, NUDGE, run_nudge, run_program
import nudge

PROGRAM = BINARY_DIRECTORY / "changing_application"


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    (directory / "input.toml").write_text("is_extended = true\n")
    run_program(PROGRAM, "run", directory / "input.toml", "--nodes", 4, "--steps", 20, "--commit-interval", 3,
                "--keep-last", 1, "--keep-every", 9, "--data-dir", directory / "cluster", "--archive",
                directory / "archive")
    return directory


@pytest.mark.parametrize("location", ["cluster", "archive"])
def test_the_series_has_the_dropped_and_the_skipped_steps(run_directory, location):
    client = nudge.Client(run_directory / location, program=NUDGE)
    series = client.read_series()
    steps = np.arange(1, 21)
    assert list(series) == ["step", "total", "time", "marker", "mass"]
    assert series["step"].tolist() == series["marker"][:, 0].tolist() == (2 * series["time"]).tolist() == list(steps)
    # Step 20 regrids without a change.
    expected_mass = sum(patch.fields["density"].sum() for patch in client.read_mesh_patches(20))
    assert series["mass"][-1] == pytest.approx(expected_mass)
    assert client.read_series("mass", first_step=21)["mass"].size == 0
    output = run_nudge("series", "--data-dir", run_directory / location, "--name", "time", "--from", 4, "--to", 5)
    assert output.stdout == "step,time\n4,2\n5,2.5\n"
    with pytest.raises(nudge.NudgeError, match="no scalar or persistent reduction 'tme'. They have: total, time"):
        client.read_series("tme")


def test_the_series_continues_across_a_changed_program(run_directory, tmp_path):
    run_program(PROGRAM, "run", "--from", run_directory / "archive", "--steps", 22, "--nodes", 3, "--data-dir",
                tmp_path / "reduced")
    run_program(PROGRAM, "run", run_directory / "input.toml", "--from", tmp_path / "reduced", "--steps", 24, "--nodes",
                3, "--data-dir", tmp_path / "extended")
    series = nudge.Client(tmp_path / "extended", program=NUDGE).read_series()
    assert (2 * series["time"]).tolist() == list(range(1, 25))
    assert np.isnan(series["total"][:22]).all() and series["total"][22:].tolist() == [100.5, 101]
    expected = nudge.Client(run_directory / "archive", program=NUDGE).read_series()
    assert series["mass"][:20].tolist() == expected["mass"].tolist()


@pytest.mark.parametrize("selection, positions", [
    ({"box": ((0.5, 0.75), (1, 1))}, {(0, 2, 3), (0, 3, 3)}),
    ({"box": ((0.75, 0.8), (0.75, 0.9))}, {(0, 2, 3), (0, 3, 3)}),
    ({"box": ((-1, -1), (0.1, 0.05)), "level": 2}, {(2, 0, 0), (2, 1, 0)}),
    ({"box": ((0.5, 0.75), (1, 1)), "level": 2}, set()),
])
def test_a_selection_equals_that_part_of_the_step(run_directory, selection, positions):
    client = nudge.Client(run_directory / "cluster", program=NUDGE)
    expected = {patch.id: patch for patch in client.read_mesh_patches(9)}
    patches = list(client.read_mesh_patches(9, fields=["density"], **selection))
    assert {(patch.level, *patch.position) for patch in patches} == positions
    for patch in patches:
        assert list(patch.fields) == ["density"]
        assert np.array_equal(patch.fields["density"], expected[patch.id].fields["density"])


def test_a_selection_does_not_read_other_blocks(run_directory, tmp_path):
    shutil.copytree(run_directory / "archive", tmp_path / "archive")
    payload = b"payload\0"
    for path in (tmp_path / "archive").rglob("*.segment"):
        path.write_bytes(path.read_bytes().replace(payload, payload.upper()))
    client = nudge.Client(tmp_path / "archive", program=NUDGE)
    with pytest.raises(nudge.NudgeError):
        list(client.read_mesh_patches(20))
    assert len(list(client.read_mesh_patches(20, fields=["tracer", "density"]))) > 16


def test_a_running_cluster_serves_series_and_selections(start_cluster, data_directory):
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(5)
    client = nudge.Client(addresses=[cluster.nodes[0]["address"]], secret_file=data_directory / "secret", program=NUDGE)
    assert client.read_series()["step"][:5].tolist() == [1, 2, 3, 4, 5]
    expected = [patch.fields["state"] for patch in client.read_mesh_patches(5) if patch.level == 1]
    selected = [patch.fields["state"] for patch in client.read_mesh_patches(5, level=1, fields="state")]
    assert expected and np.array_equal(selected, expected)


def test_a_plotfile_of_a_box_a_level_and_a_field(run_directory, tmp_path):
    run_nudge("export", "--data-dir", run_directory / "cluster", "--step", 20, "--format", "plotfile", "--box",
              "0,0,0.5,0.25", "--level", 1, "--field", "density", "--output", tmp_path / "plt")
    dataset = yt.load(str(tmp_path / "plt"))
    assert (dataset.field_list, dataset.index.max_level) == ([("boxlib", "density")], 1)
    cells = dataset.all_data()
    patches = nudge.Client(run_directory / "cluster", program=NUDGE).read_mesh_patches(20, box=((0, 0), (0.5, 0.25)))
    assert np.sum(np.asarray(cells["boxlib", "density"]) * np.asarray(cells["index", "dx"])**2) == pytest.approx(
        sum(patch.fields["density"].sum() * patch.cell_size[0]**2 for patch in patches))


@pytest.mark.parametrize("options, message", [
    (["--box", "0,0,1"], "a 2D mesh needs 4"),
    (["--box", "0,1,1,0"], "from 1 to 0 along axis 1"),
    (["--box", "2,2,3,3", "--format", "plotfile"], "outside the domain"),
    (["--level", 3], "above the run's max_level, 2"),
    (["--field", "rho"], "no field 'rho'. It has: density, tracer"),
])
def test_an_invalid_selection_is_refused(run_directory, tmp_path, options, message):
    assert message in run_nudge("export", "--data-dir", run_directory / "cluster", "--step", 20, *options, "--output",
                                tmp_path / "output", expected_code=1).stderr
    assert not list(tmp_path.iterdir())


def test_the_initial_state_is_exported(run_directory, tmp_path):
    workload = run_directory / "input.toml"
    patches = list(nudge.Client(run_directory / "archive", program=PROGRAM, workload=workload).read_mesh_patches(0))
    assert len(patches) == 16
    for patch in patches:
        x = patch.fields["tracer"][0]
        assert patch.scalars["time"] == 0 and np.array_equal(patch.fields["density"][0], x * (1 - x))
    command = [PROGRAM, "export", "--data-dir", run_directory / "cluster", "--step", 0, "--output", tmp_path / "run"]
    assert "input.is_extended" in run_program(*command, expected_code=1).stderr
    run_program(*command, "--workload", workload)
    run_program(PROGRAM, "reference", workload, "--steps", 1, "--export-step", 0, "--output", tmp_path / "reference")
    assert (tmp_path / "run").read_bytes() == (tmp_path / "reference").read_bytes()


def test_verify_promises_no_repair_of_a_lost_step(run_directory, tmp_path):
    shutil.copytree(run_directory, tmp_path / "copy")
    for step in (9, 20):
        shutil.rmtree(tmp_path / f"copy/archive/step-{step:010}")
    error = run_nudge("verify", "--data-dir", tmp_path / "copy/cluster", "--archive", tmp_path / "copy/archive",
                      expected_code=1).stderr
    assert "repairs step 20 from" in error and "no complete copy of step 9," in error


def test_pruning_a_copy_leaves_the_archive_of_the_original(run_directory, tmp_path):
    shutil.copytree(run_directory / "cluster", tmp_path / "copy")
    archived_paths = set((run_directory / "archive").rglob("*"))
    assert "is left unchanged" in run_nudge("prune", "--data-dir", tmp_path / "copy", "--keep-last", 1).stderr
    assert set((run_directory / "archive").rglob("*")) == archived_paths
