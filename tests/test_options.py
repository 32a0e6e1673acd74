"""Options whose effect no other test observes."""

import json
import os
import stat
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster_harness import (ENDLESS_STEP_COUNT, NUDGE, REPOSITORY, SMALL_WORKLOAD, TIMEOUT_S, LocalCluster,
                             ProcessGroup, compute_reference, run_nudge, wait_until)

StartCluster = Callable[..., LocalCluster]


def test_version_is_that_of_the_project() -> None:
    version = run_nudge("--version").stdout.removeprefix("Nudge ").strip()
    assert f"project(nudge VERSION {version} " in (REPOSITORY / "CMakeLists.txt").read_text()
    assert f'version = "{version}"' in (REPOSITORY / "python/pyproject.toml").read_text()
    assert f"nudge-{version}-sdk" in (REPOSITORY / "docs/operations/installation.md").read_text()


def test_integers_with_leading_zeros_are_decimal() -> None:
    assert compute_reference(SMALL_WORKLOAD, 1, None, "--steps", "0010") == compute_reference(SMALL_WORKLOAD, 1, 10)


def test_list_may_have_spaces(start_cluster: StartCluster, processes: ProcessGroup) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    cluster.run.wait_for_lines(1)
    addresses = f"{processes.reserve_address()}, {cluster.nodes[0]['address']} "
    run_nudge("status", "--connect", addresses, "--secret-file", cluster.directory / "secret")


def test_unacknowledged_step_is_not_read(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--keep-last", 1, "--consumer", "analysis")
    cluster.run.wait_for_lines(20)
    watch = subprocess.run([NUDGE, "watch", "--data-dir", cluster.directory, "--consumer", "analysis", "--acknowledge"],
                           input="\n\n", capture_output=True, text=True, timeout=TIMEOUT_S)
    assert watch.stdout.splitlines() == compute_reference(SMALL_WORKLOAD, 3, 3)
    assert watch.returncode == 1 and "step 3 was acknowledged" in watch.stderr
    cluster.run.wait_for_more_lines()
    assert cluster.get_status()["consumers"]["analysis"] <= 2


def test_advertised_address_is_what_the_cluster_uses(start_cluster: StartCluster, processes: ProcessGroup,
                                                     tmp_path: Path) -> None:
    cluster = start_cluster(3, "--keep-last", 2)
    listen_address = processes.reserve_address()
    advertised_address = listen_address.replace("127.0.0.1", "localhost")
    node = ["node", SMALL_WORKLOAD, "--listen", listen_address, "--join", cluster.nodes[0]["address"], "--data-dir",
            tmp_path / "added", "--secret-file", cluster.directory / "secret", "--advertise"]
    assert "HOST:PORT" in run_nudge(*node, "no-port", expected_code=1).stderr
    processes.start_nudge(*node, advertised_address)
    status = cluster.wait_for_status(state="running", node_count=4)
    assert advertised_address in [member["address"] for member in status["nodes"]]


def test_nodes_of_one_host_share_memory_unless_they_may_be_behind_a_proxy(processes: ProcessGroup,
                                                                          tmp_path: Path) -> None:
    (tmp_path / "secret").touch(mode=0o600)
    (tmp_path / "secret").write_text("0123456789abcdef" * 2)
    ports = [processes.reserve_address().rpartition(":")[2] for _ in range(3)]
    # The second node has the addresses that Slurm gives it on several hosts.
    hosts = [("127.0.0.1", "127.0.0.1"), ("0.0.0.0", "localhost"), ("127.0.0.1", "localhost")]
    nodes = [processes.start_nudge("node", SMALL_WORKLOAD, "--nodes", 3, "--steps", ENDLESS_STEP_COUNT,
                                   "--listen", f"{listen_host}:{port}", "--advertise", f"{advertised_host}:{port}",
                                   "--join", f"127.0.0.1:{ports[0]}", "--data-dir", tmp_path / port, "--secret-file",
                                   tmp_path / "secret", "--keep-last", 2)
             for port, (listen_host, advertised_host) in zip(ports, hosts)]

    def has_shared_memory(index: int) -> bool:
        return "memfd:nudge-link" in Path(f"/proc/{nodes[index].process.pid}/maps").read_text()

    wait_until(lambda: has_shared_memory(0) and has_shared_memory(1), "the first two nodes share memory")
    wait_until(lambda: len(list((tmp_path / ports[2]).glob("*.segment"))) >= 3, "the third node has received copies")
    assert not has_shared_memory(2)


def test_node_started_with_drain_hands_over_its_copies(start_cluster: StartCluster, processes: ProcessGroup) -> None:
    cluster = start_cluster(4)
    cluster.run.wait_for_lines(10)
    cluster.kill_nodes(3)
    processes.start_process(*cluster.nodes[3]["argv"], "--drain").wait_for_exit()
    assert (Path(cluster.nodes[3]["data_dir"]) / "drained").exists()
    cluster.wait_for_status(state="running", node_count=3, min_copies=3)
    cluster.stop_run()
    run_nudge("verify", "--data-dir", *(node["data_dir"] for node in cluster.nodes[:3]))


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs 2 cores")
def test_pinned_nodes_have_their_own_cores(start_cluster: StartCluster) -> None:
    """`run` gives each node its --first-core."""
    cluster = start_cluster(3, "--keep-last", 2, "--pin")
    cluster.run.wait_for_lines(1)
    cores_by_node = [
        set().union(*(os.sched_getaffinity(int(thread)) for thread in os.listdir(f"/proc/{node['pid']}/task")))
        for node in cluster.nodes
    ]
    assert [len(cores) for cores in cores_by_node] == [1, 1, 1]
    assert len(set().union(*cores_by_node)) == min(3, len(os.sched_getaffinity(0)))


def test_pin_with_too_few_cores_warns(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--keep-last", 2, "--pin", "--workers", len(os.sched_getaffinity(0)) // 3 + 1)
    cluster.run.wait_for_stderr("workers share them")


@pytest.mark.parametrize("budget_mib", [1, 1000])
def test_nodes_get_no_patches_beyond_the_memory_budget(budget_mib: int, tmp_path: Path) -> None:
    workload = tmp_path / "large_patches.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("patch_cells = 8", "patch_cells = 128"))

    def simulate(*options: object) -> tuple[int, int]:
        """Returns the number of migrations and of warnings."""
        result = run_nudge("simulate", workload, "--nodes", 3, "--steps", 40, *options, "--memory-budget-mib",
                           budget_mib, "--report", tmp_path / "report.json")
        return (json.loads((tmp_path / "report.json").read_text())["migrations"],
                result.stderr.count("--memory-budget-mib"))

    migration_count, _ = simulate("--cost-scale", 100)
    assert (migration_count == 0) == (budget_mib == 1)
    migration_count, warning_count = simulate("--add-nodes", 3, "--add-at-step", 2, "--network", "slow")
    assert migration_count >= 10
    assert warning_count in (range(3, 7) if budget_mib == 1 else [0])


def test_local_nodes_share_the_default_memory_budget(start_cluster: StartCluster) -> None:
    budgets_mib = [int(node["argv"][node["argv"].index("--memory-budget-mib") + 1]) for node in start_cluster(3).nodes]
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 20
    assert sum(budgets_mib) == pytest.approx(memory_mib / 3, abs=4)


def test_verbose_adds_debug_entries(start_cluster: StartCluster, data_directory: Path) -> None:
    cluster = start_cluster(5, "--keep-last", 2, "--verbose")
    cluster.run.wait_for_lines(1)
    run_nudge("drain", "--data-dir", data_directory, "n01")
    wait_until(lambda: any('"debug"' in path.read_text() for path in data_directory.glob("*/node.log")),
               "a log has a debug entry")
    simulate = ("simulate", SMALL_WORKLOAD, "--nodes", 3, "--steps", 1)
    assert "is acknowledged" in run_nudge(*simulate, "--verbose").stderr
    assert "is acknowledged" not in run_nudge(*simulate).stderr


def test_run_makes_an_existing_secret_private(data_directory: Path) -> None:
    data_directory.mkdir()
    secret_file = data_directory / "secret"
    secret_file.write_text("the secret of a copied directory\n")
    secret_file.chmod(0o644)
    run_nudge("run", SMALL_WORKLOAD, "--nodes", 3, "--steps", 1, "--data-dir", data_directory)
    assert stat.S_IMODE(secret_file.stat().st_mode) == 0o600


@pytest.mark.parametrize("command", [["reference"], ["simulate", "--nodes", 3]])
def test_halos_larger_than_the_patch_get_a_warning(command):
    arguments = [*command, SMALL_WORKLOAD, "--steps", 1, "--set", "mesh.halo_width=2"]
    assert "warning: the halos of field 'state' are 200%" in run_nudge(*arguments, "--set", "mesh.patch_cells=4").stderr
    assert "halos" not in run_nudge(*arguments, "--set", "mesh.patch_cells=16").stderr
