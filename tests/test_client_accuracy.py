"""Clients are not misled by resumes, copies, evictions, stale nodes or the loss of a host."""

import itertools
import shutil
import signal

import pytest

import nudge
from cluster_harness import (ENDLESS_STEP_COUNT, NUDGE, SMALL_WORKLOAD, LocalCluster, compute_reference,
                             export_reference, export_step, get_status, run_nudge, wait_until)


@pytest.fixture
def start_job(processes, tmp_path):
    """Returns a function that resumes from one archive on empty disks, as a batch job does."""
    job_indexes = itertools.count()

    def start_on_empty_disks(*options):
        cluster = LocalCluster(processes, tmp_path / f"job{next(job_indexes)}", SMALL_WORKLOAD, 3, "--steps",
                               ENDLESS_STEP_COUNT, "--keep-last", 1, "--archive", tmp_path / "archive", *options)
        first_step = cluster.wait_for_status(state="running")["committed_step"]
        wait_until(lambda: cluster.get_status()["committed_step"] >= first_step + 10, "10 more steps are committed")
        return cluster

    return start_on_empty_disks


def get_export_error(step, tmp_path, *location):
    return run_nudge("export", *location, "--step", step, "--output", tmp_path / "step.raw", expected_code=1).stderr


def test_consumer_continues_at_its_position_after_a_resume_from_the_archive(start_job, processes, tmp_path):
    names = ["current", "lagging", "idle", "damaged"]
    options = [f"--consumer={name}" for name in names]
    cluster = start_job("--consumer=current", "--consumer=idle")
    current = processes.start_nudge("watch", *cluster.get_connect_arguments(), "--consumer", "current")
    current.wait_for_lines(1)
    for name in ("lagging", "damaged", "removed"):
        next(nudge.Client(cluster.directory, program=NUDGE).watch_steps(6, consumer=name))
    last_step = len(cluster.stop_run())
    assert len(current.wait_for_exit()) == last_step
    damaged_file = tmp_path / "archive" / "consumer-damaged.position"
    damaged_file.write_bytes(damaged_file.read_bytes().replace(b"\x05", b"\x07", 1))

    cluster = start_job(*options)
    expected = {"current": last_step, "lagging": 5, "idle": 0, "damaged": 0}
    cluster.wait_for_status(consumers={**expected, "removed": 5})
    for name, step in expected.items():
        assert next(nudge.Client(cluster.directory, program=NUDGE).watch_steps(consumer=name)).step == step + 1
    run_nudge("remove-consumer", "--data-dir", cluster.directory, "removed")
    cluster.stop_run()
    assert start_job().get_status()["consumers"] == expected


def test_run_on_a_copy_leaves_the_original_alone(start_cluster, processes, tmp_path):
    original = start_cluster(3)
    original.run.wait_for_lines(5)
    for index in range(3):
        original.signal_node(index, signal.SIGSTOP)
    shutil.copytree(original.directory, tmp_path / "copy")
    for index in range(3):
        original.signal_node(index, signal.SIGCONT)
    copy = LocalCluster(processes, tmp_path / "copy", SMALL_WORKLOAD, 3, "--steps", ENDLESS_STEP_COUNT)
    for cluster in (copy, original):
        members = cluster.wait_for_status(state="running", node_count=3)["nodes"]
        assert {member["address"] for member in members} == {node["address"] for node in cluster.nodes}
    secret = (copy.directory / "secret").read_text()
    assert secret != (original.directory / "secret").read_text()
    step_count = len(copy.stop_run())
    run_nudge("run", SMALL_WORKLOAD, "--steps", step_count + 1, "--data-dir", copy.directory)
    assert (copy.directory / "secret").read_text() == secret
    original.run.wait_for_more_lines()
    original.stop_run()
    run_nudge("verify", "--data-dir", original.directory)


def test_drain_fails_for_an_evicted_node(start_cluster, processes):
    cluster = start_cluster(5)
    cluster.wait_for_status(state="running", node_count=5, min_copies=3)
    coordinator = cluster.find_coordinator()
    index = (coordinator + 1) % 5
    cluster.signal_node(index, signal.SIGSTOP)
    error = run_nudge("drain", *cluster.get_connect_arguments(coordinator), f"n{index:02}", expected_code=1).stderr
    assert "evicted before" in error or "has no node" in error


def test_watch_survives_the_loss_of_the_first_eight_members(processes, tmp_path):
    secret_file = tmp_path / "secret"
    secret_file.write_text("the secret of the nodes in this test\n")
    addresses = [processes.reserve_address() for _ in range(12)]
    nodes = [processes.start_nudge("node", SMALL_WORKLOAD, "--listen", address, "--join", ",".join(addresses[-3:]),
                                   "--nodes", 12, "--scale", 1, "--steps", ENDLESS_STEP_COUNT, "--name", f"n{index:02}",
                                   "--failure-domain", f"host{max(index, 7):02}", "--secret-file", secret_file,
                                   "--data-dir", tmp_path / f"n{index:02}") for index, address in enumerate(addresses)]
    watch = processes.start_nudge("watch", "--connect", addresses[0], "--secret-file", secret_file)
    watch.wait_for_lines(5)
    for node in nodes[:8]:
        node.process.kill()
    survivor = ["--connect", addresses[-1], "--secret-file", secret_file]
    wait_until(lambda: len(get_status(*survivor)["nodes"]) == 4, "the nodes of the first host are evicted")
    watch.wait_for_lines(get_status(*survivor)["committed_step"] + 5)
    run_nudge("stop", *survivor)
    lines = watch.wait_for_exit()
    assert lines == compute_reference(SMALL_WORKLOAD, 1, len(lines))


def test_lone_node_neither_denies_a_step_nor_calls_it_lost(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(4, "--keep-last", 2, "--keep-every", 5, "--archive", archive)
    location = cluster.get_connect_arguments(3)
    cluster.run.wait_for_lines(8)
    wait_until(lambda: "5 archive" in run_nudge("list-steps", *location).stdout.splitlines(), "step 5 is only archived")
    digest = bytes.fromhex(cluster.run.read_lines()[7].split()[2])[7::-1]
    wait_until(lambda: any(digest in path.read_bytes() for path in cluster.directory.glob("n03/commits-*.log")),
               "the commit history of n03 has step 8")
    cluster.kill_nodes(3)
    cluster.wait_for_status(state="running", node_count=3)
    cluster.run.wait_for_more_lines()
    # A multiple of 5 would be read from the archive.
    acknowledged_step = len(cluster.run.read_lines()) // 5 * 5 - 1
    assert "is not committed: " in get_export_error(10**9, tmp_path, *cluster.get_connect_arguments(0))
    cluster.kill_nodes(0, 1, 2)
    cluster.restart_node(3).wait_for_stderr("paused")

    assert "may be committed" in get_export_error(acknowledged_step, tmp_path, *location)
    assert "may have later steps" in get_export_error(acknowledged_step, tmp_path, "--data-dir",
                                                      cluster.nodes[3]["data_dir"])
    assert "may be stale" in run_nudge("list-steps", *location, expected_code=1).stderr
    expected = export_reference(SMALL_WORKLOAD, 3, 5, tmp_path / "expected.raw")
    assert export_step(5, tmp_path / "step.raw", *location) == expected
    archive.rename(tmp_path / "unmounted")
    error = get_export_error(5, tmp_path, *location)
    assert "archive" in error and "no available disk" not in error


def test_saved_steps_are_listed_and_readable(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    cluster = start_cluster(3, "--commit-interval", 2, "--keep-last", 2, "--keep-every", 10, "--archive", archive,
                            "--consumer", "analysis")
    cluster.run.wait_for_lines(12)
    client = nudge.Client(addresses=[cluster.nodes[1]["address"]], secret_file=cluster.directory / "secret",
                          program=NUDGE)
    assert [saved.step for saved in client.list_saved_steps()][:12] == list(range(2, 25, 2))
    run_nudge("remove-consumer", "--data-dir", cluster.directory, "analysis")
    wait_until(lambda: client.list_saved_steps()[0] == nudge.SavedStep(10, False, True), "step 10 is only archived")
    assert list(client.read_patches(10))
    last_step = 2 * len(cluster.stop_run())

    on_nodes, archived = {last_step - 2, last_step}, {*range(10, last_step, 10), last_step}
    client = nudge.Client(cluster.directory, program=NUDGE)
    assert client.list_saved_steps() == [nudge.SavedStep(step, step in on_nodes, step in archived)
                                         for step in sorted(on_nodes | archived)]
    assert all(list(client.read_patches(saved.step)) for saved in client.list_saved_steps())
    listing = run_nudge("list-steps", "--archive", archive).stdout
    assert listing == "".join(f"{step} archive\n" for step in sorted(archived))
    for step, cause in [(3, "--commit-interval"), (4, "retention"), (last_step + 2, "not committed")]:
        with pytest.raises(nudge.NudgeError, match=cause):
            list(client.read_patches(step))
