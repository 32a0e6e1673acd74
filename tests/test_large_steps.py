"""Parallel and sharded reads of a step that is larger than the window of the readers."""

import io
import os
import pty
import shutil
import subprocess

import pytest

from cluster_harness import NUDGE, SMALL_WORKLOAD, export_reference, export_step, run_nudge
import nudge

OPTIONS = ["--set", "payload.size_kib=700", "--set", "payload.patch_fraction=1",
           "--set", "mesh.patches_per_node=40", "--scale", 3, "--steps", 2]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("run")
    run_nudge("run", SMALL_WORKLOAD, *OPTIONS, "--nodes", 3, "--keep-last", 1, "--data-dir", directory / "cluster",
              "--archive", directory / "archive")
    run_nudge("reference", SMALL_WORKLOAD, *OPTIONS, "--export-step", 2, "--output", directory / "expected")
    assert (directory / "expected").stat().st_size > 64 << 20
    yield directory
    shutil.rmtree(directory)


@pytest.mark.parametrize("location, shard_count", [("cluster", 1), ("archive", 1), ("cluster", 7)])
def test_the_shards_concatenate_to_the_step(run_directory, tmp_path, location, shard_count):
    shards = [export_step(2, tmp_path / "shard", "--data-dir", run_directory / location, "--shard",
                          f"{index}/{shard_count}") for index in range(shard_count)]
    assert b"".join(shards) == (run_directory / "expected").read_bytes()
    patch_counts = [len(list(nudge.read_raw_export(io.BytesIO(shard)))) for shard in shards]
    assert max(patch_counts) - min(patch_counts) <= 1


def test_a_running_cluster_serves_shards(start_cluster, data_directory, tmp_path):
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(3)
    shards = [export_step(3, tmp_path / "shard", "--connect", cluster.nodes[0]["address"], "--secret-file",
                          data_directory / "secret", "--shard", f"{index}/3") for index in range(3)]
    assert all(shards) and b"".join(shards) == export_reference(SMALL_WORKLOAD, 3, 3, tmp_path / "expected")


def test_python_reads_shards_that_may_be_empty(run_directory):
    client = nudge.Client(run_directory / "archive", program=NUDGE)
    expected_ids = [patch.id for patch in client.read_patches(2)]
    assert [patch.id for index in range(2) for patch in client.read_patches(2, shard=(index, 2))] == expected_ids
    assert list(client.read_patches(2, shard=(0, 1000))) == []


def test_one_shard_finds_a_corrupt_record(run_directory, tmp_path):
    shutil.copytree(run_directory / "archive", tmp_path / "archive")
    path = max((tmp_path / "archive").rglob("*.segment"), key=lambda part: part.stat().st_size)
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    assert "corrupt" in run_nudge("verify", "--archive", tmp_path / "archive", expected_code=1).stderr
    results = [subprocess.run([NUDGE, "verify", "--archive", tmp_path / "archive", "--shard", f"{index}/4"],
                              capture_output=True, text=True) for index in range(4)]
    assert sorted(result.returncode for result in results) == [0, 0, 0, 1]
    assert sum("intact in shard" in result.stdout for result in results) == 3
    run_nudge("export", "--archive", tmp_path / "archive", "--step", 2, "--output", tmp_path / "step", expected_code=1)
    assert not (tmp_path / "step").exists()


@pytest.mark.parametrize("shard", ["4/4", "1", "0/0", "-1/2", "a/b", "1/2/3"])
def test_an_invalid_shard_is_refused(run_directory, shard):
    result = run_nudge("verify", "--data-dir", run_directory / "cluster", f"--shard={shard}", expected_code=2)
    assert "is not I/N" in result.stderr


def test_only_a_terminal_gets_progress(run_directory):
    command = [NUDGE, "export", "--data-dir", run_directory / "cluster", "--step", "2", "--output", "/dev/null"]
    assert subprocess.run(command, capture_output=True, check=True).stderr == b""
    controller, terminal = pty.openpty()
    subprocess.run(command, stderr=terminal, check=True)
    assert os.read(controller, 4096).startswith(b"exporting step 2: 1 of ")
    os.close(controller)
    os.close(terminal)
