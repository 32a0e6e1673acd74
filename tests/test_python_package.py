"""The Python package against the reference's digests and bytes."""

import io
import itertools
import struct
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
import pytest

import nudge
from cluster_harness import (EXIT_RESUMABLE, NUDGE, REPOSITORY, SMALL_WORKLOAD, LocalCluster, compute_reference,
                             export_reference, run_nudge, run_program)


def encode_patches(patches: Iterable[nudge.Patch]) -> bytes:
    return b"".join(
        struct.pack("<QQ", patch.id, len(patch.descriptor)) + patch.descriptor
        + struct.pack(f"<Q{len(patch.blocks)}Q", len(patch.blocks), *map(len, patch.blocks))
        + b"".join(block.tobytes() for block in patch.blocks) for patch in patches)


def run_example(name: str, data_directory: Path, *arguments: object) -> nudge.Client:
    run_program(name, "run", "--nodes", 3, "--data-dir", data_directory, *arguments)
    return nudge.Client(data_directory, program=NUDGE)


def test_slow_consumer_reads_every_step_despite_retention(start_cluster: Callable[..., LocalCluster],
                                                          tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 1, "--consumer", "analysis")
    cluster.run.wait_for_lines(1)
    client = nudge.Client(addresses=[cluster.nodes[0]["address"]], secret_file=cluster.directory / "secret",
                          program=NUDGE)
    lines = []
    for committed in itertools.islice(client.watch_steps(consumer="analysis"), 3):
        cluster.run.wait_for_more_lines(40)
        lines.append(f"step {committed.step} {committed.digest}")
        assert client.get_status()["consumers"]["analysis"] < committed.step
        expected = export_reference(SMALL_WORKLOAD, 3, committed.step, tmp_path / "expected.raw")
        assert encode_patches(client.read_patches(committed.step)) == expected
    assert lines == compute_reference(SMALL_WORKLOAD, 3, 3)


def test_run_waits_for_a_reading_consumer_after_a_stop(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(3, "--keep-last", 1, "--consumer", "analysis")
    cluster.run.wait_for_lines(30)
    client = nudge.Client(addresses=[cluster.nodes[0]["address"]], secret_file=cluster.directory / "secret",
                          program=NUDGE)
    lines = []
    for committed in client.watch_steps(consumer="analysis"):
        if committed.step == 1:
            run_nudge("stop", "--data-dir", cluster.directory)
        # Twice the 12 s that `run` gives its nodes to exit.
        if committed.step <= 24:
            assert list(client.read_patches(committed.step))
            time.sleep(1)
        lines.append(f"step {committed.step} {committed.digest}")
    assert lines == cluster.run.wait_for_exit(EXIT_RESUMABLE)


def test_mesh_patches_tile_the_domain_with_the_reference_values(data_directory: Path, tmp_path: Path) -> None:
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 5, "--data-dir", data_directory)
    client = nudge.Client(data_directory, program=NUDGE)
    assert [committed.step for committed in client.watch_steps(2)] == [2, 3, 4, 5]
    raw_export = export_reference(SMALL_WORKLOAD, 3, 5, tmp_path / "expected.raw")
    coverage = np.zeros([2 * count for count in client.mesh_layout.root_patches], int)
    levels = set()
    for patch, expected in zip(client.read_mesh_patches(5), nudge.read_raw_export(io.BytesIO(raw_export)), strict=True):
        assert patch.fields["state"].shape == (2, 8, 8)
        assert patch.fields["state"].transpose(0, 2, 1).tobytes() == expected.blocks[1].tobytes()
        side = 2 >> patch.level
        coverage[tuple(slice(side * index, side * (index + 1)) for index in patch.position)] += 1
        np.testing.assert_allclose(patch.lower, np.multiply(patch.position, side) / coverage.shape)
        levels.add(patch.level)
    assert levels == {0, 1} and (coverage == 1).all()

    with pytest.raises(nudge.NudgeError, match="step 6 is not committed"):
        next(client.read_patches(6))
    with pytest.raises(nudge.NudgeError, match="truncated"):
        list(nudge.read_raw_export(io.BytesIO(raw_export[:-1])))


def test_face_field_has_an_extra_element_along_its_axis() -> None:
    layout = nudge.MeshLayout({
        "amr.descriptor_version": "1", "amr.root_patches": "1 2 4", "amr.patch_cells": "2", "amr.lower": "0 0 -4",
        "amr.upper": "1 1 4", "amr.field.1.name": "flux", "amr.field.1.component_count": "2",
        "amr.field.1.face_axis": "1", "amr.scalar.0.name": "time"})
    descriptor = struct.pack("<I4iB51xd", 1, 1, 1, 2, 3, 1, 0.25)
    empty = np.empty(0, np.uint8)
    patch = layout.decode_patch(nudge.Patch(7, descriptor, [empty, empty, np.arange(24.0).view(np.uint8)]))
    assert (patch.lower, patch.cell_size, patch.scalars) == ((0.5, 0.5, -1), (0.25, 0.125, 0.5), {"time": 0.25})
    expected = np.fromfunction(lambda component, x, y, z: x + 2 * y + 6 * z + 12 * component, (2, 2, 3, 2))
    np.testing.assert_array_equal(patch.fields["flux"], expected)


def test_core_application_has_raw_blocks_only(data_directory: Path) -> None:
    client = run_example("particles", data_directory, REPOSITORY / "examples/particles/particles.toml", "--steps", 2)
    assert [patch.blocks[0].view(np.float64).shape for patch in client.read_patches(2)] == 24 * [(16,)]
    with pytest.raises(nudge.NudgeError, match="does not use the mesh library"):
        next(client.read_mesh_patches(2))


def test_bad_arguments_name_their_cause(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="either directory"):
        nudge.Client()
    with pytest.raises(nudge.NudgeError, match="cannot start"):
        nudge.Client(tmp_path, program=tmp_path / "missing").get_status()
    with pytest.raises(nudge.NudgeError, match="missing"):
        next(nudge.Client(tmp_path / "missing", program=NUDGE).watch_steps())
