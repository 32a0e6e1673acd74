"""The job script under a real Slurm. `make test-packaging` runs this file."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import pytest

from blocked_syncs import install_sync_blocker
from cluster_harness import (BINARY_DIRECTORY, ENDLESS_STEP_COUNT, NUDGE, REPOSITORY, SMALL_WORKLOAD, ProcessGroup,
                             compute_reference, get_status, run_nudge, run_program, wait_until)
from network_namespaces import IsolatedNetwork
from slurm_cluster import MAY_CREATE_CGROUPS, SlurmCluster


def serve_slurm(processes: ProcessGroup, network: IsolatedNetwork | None = None,
                **options: Any) -> Iterator[SlurmCluster]:
    with tempfile.TemporaryDirectory(prefix="nudge-slurm-") as directory:
        os.chmod(directory, 0o711)
        cluster = SlurmCluster(processes, Path(directory), network, **options)
        yield cluster
        cluster.cancel_jobs()
        processes.close()


@pytest.fixture
def slurm(processes: ProcessGroup) -> Iterator[SlurmCluster]:
    yield from serve_slurm(processes)


@pytest.fixture
def four_hosts(processes: ProcessGroup, request: pytest.FixtureRequest) -> Iterator[SlurmCluster]:
    """Hosts of 4 CPUs whose names do not resolve. Each has a second address, 10.214.0.(index + 1)."""
    if os.geteuid() != 0:
        pytest.skip("slurmd in a network namespace needs root")
    network = IsolatedNetwork(4, has_user_namespace=False)
    for index, namespace in enumerate([*network.hosts, network.bridge]):
        namespace.run_ip_commands("link set lo up",
                                  f"address add 10.214.0.{index + 1}/24 dev {'eth0' if index < 4 else 'bridge0'}")
    yield from serve_slurm(processes, network, **getattr(request, "param", {}))
    network.close()


@pytest.fixture
def secret_file(tmp_path: Path) -> Path:
    path = tmp_path / "secret"
    path.touch(mode=0o600)
    path.write_text("0123456789abcdef" * 2)
    return path


def submit_campaign(slurm: SlurmCluster, directory: Path, program: Path, options: Sequence[str],
                    node_arguments: Sequence[object]) -> str:
    """Returns the job's id."""
    slurm.environment["NUDGE_SCRATCH"] = str(directory / "scratch")
    return slurm.run_command("sbatch", "--parsable", *options, "--time=60", f"--output={directory}/job.log",
                             REPOSITORY / "scripts" / "campaign.sbatch", program, directory, *node_arguments)


def start_campaign(slurm: SlurmCluster, directory: Path, program: Path, *options: str,
                   keep_every: int = 20) -> list[dict]:
    """Returns the nodes of `status` after the first commits."""
    job_id = submit_campaign(slurm, directory, program, options, [
        SMALL_WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2, "--keep-every", keep_every])
    location = ["--data-dir", directory / "scratch" / f"nudge-{job_id}-0"]
    if keep_every < ENDLESS_STEP_COUNT:
        wait_until(lambda: list((directory / "archive").glob("*.manifest")), "a step is archived")
    else:
        wait_until(lambda: list(directory.glob("scratch/*/*/*.segment")), "a record is stored")
    return json.loads(slurm.run_command(NUDGE, "status", *location, "--json"))["nodes"]


@pytest.mark.parametrize("options", [["--cpus-per-task=2"], []])
def test_exclusive_hosts_get_one_node_each(four_hosts: SlurmCluster, options: list[str], tmp_path: Path) -> None:
    nodes = start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=4", "--exclusive", *options)
    assert [(node["failure_domain"], node["address"].partition(":")[0]) for node in nodes] == [
        (f"h{index}", IsolatedNetwork.get_ip_address(index)) for index in range(4)]
    lines = run_nudge("watch", "--archive", tmp_path / "archive").stdout.splitlines()
    assert lines[:12] == compute_reference(SMALL_WORKLOAD, 4)


def test_tasks_use_the_advertised_network_and_their_own_cores(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = node ] || exec {NUDGE} "$@"\necho $$ > {tmp_path}/pid$SLURM_PROCID\n'
                       f'exec {NUDGE} "$@" --pin --advertise 10.214.0.$((SLURM_NODEID + 1))\n')
    wrapper.chmod(0o755)
    nodes = start_campaign(four_hosts, tmp_path, wrapper, "--nodes=4", "--ntasks-per-node=2")
    assert [node["address"].partition(":")[0] for node in nodes] == [f"10.214.0.{rank // 2 + 1}" for rank in range(8)]
    first_cores, second_cores = (os.sched_getaffinity(find_watched_pid(int((tmp_path / f"pid{rank}").read_text())))
                                 for rank in (0, 1))
    assert first_cores.isdisjoint(second_cores)


def test_a_host_name_that_does_not_resolve_is_refused(four_hosts: SlurmCluster, secret_file: Path,
                                                      tmp_path: Path) -> None:
    with pytest.raises(AssertionError, match="the name 'h0-ib' of the Slurm node h0 does not resolve"):
        four_hosts.run_command("srun", "--nodes=4", NUDGE, "node", SMALL_WORKLOAD, "--advertise", "%h-ib",
                               "--data-dir", tmp_path, "--secret-file", secret_file)


def test_bare_srun_does_not_take_the_scale_from_its_tasks(four_hosts: SlurmCluster, secret_file: Path,
                                                          tmp_path: Path) -> None:
    node = [NUDGE, "node", SMALL_WORKLOAD, "--archive", tmp_path / "archive", "--secret-file", secret_file]
    with pytest.raises(AssertionError, match="a new run under srun needs --scale"):
        four_hosts.run_command("srun", "--ntasks=8", *node, "--data-dir", tmp_path / "first")
    four_hosts.run_command("srun", "--ntasks=8", *node, "--data-dir", tmp_path / "first", "--scale", 2, "--steps", 5)
    four_hosts.run_command("srun", "--nodes=4", *node, "--data-dir", tmp_path / "second", "--steps", 12)
    assert run_nudge("watch", "--archive", tmp_path / "archive").stdout.splitlines() == compute_reference(
        SMALL_WORKLOAD, 2)


def test_bare_srun_runs_a_program_that_ignores_the_scale(four_hosts: SlurmCluster, secret_file: Path,
                                                         tmp_path: Path) -> None:
    heat = BINARY_DIRECTORY / "heat"
    four_hosts.run_command("srun", "--nodes=4", heat, "node", "--steps", 3, "--data-dir", tmp_path / "data",
                           "--secret-file", secret_file)
    expected = run_program(heat, "reference", "--steps", 3).stdout
    assert run_nudge("watch", "--data-dir", tmp_path / "data").stdout == expected


@pytest.mark.skipif(not MAY_CREATE_CGROUPS, reason="needs Slurm 24.11 or later and NUDGE_SLURM_CGROUPS=1")
@pytest.mark.parametrize("four_hosts", [{"limits_memory": True}], indirect=True)
def test_oom_kill_ends_only_one_node(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    # The last task ends up as a process whose memory grows until the kernel kills it.
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1$SLURM_PROCID" = node7 ] || exec {NUDGE} "$@"\n'
                       f'setpriv --pdeathsig KILL {NUDGE} "$@" &\n'
                       f'until [ -e {tmp_path}/trigger ]; do sleep 1; done\nexec tail /dev/zero\n')
    wrapper.chmod(0o755)
    assert len(start_campaign(four_hosts, tmp_path, wrapper, "--nodes=4", "--ntasks-per-node=2", "--mem=500M")) == 8
    (tmp_path / "trigger").touch()
    wait_until(lambda: "task 7: Out Of Memory" in (tmp_path / "job.log").read_text(), "srun reports the OOM kill")
    archived_step = get_status("--archive", tmp_path / "archive")["committed_step"]
    wait_until(lambda: get_status("--archive", tmp_path / "archive")["committed_step"] > archived_step + 20,
               "the other nodes archive further steps")
    status = four_hosts.run_command(NUDGE, "status", "--json", "--data-dir", *tmp_path.glob("scratch/*"))
    assert [node["name"] for node in json.loads(status)["nodes"]] == [
        f"h{rank // 2}-{rank % 2}" for rank in range(7)]


def is_watchdog(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/comm").read_text() == "nudge-watchdog\n"
    return False


def find_watched_pid(pid: int) -> int:
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split() if is_watchdog(pid) else []
    return int(children[0]) if children else pid


def signal_node(pid: int, signal_number: int) -> None:
    """SIGKILL ends the whole task, so that the node is not restarted."""
    parent_pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    os.kill(parent_pid if signal_number == signal.SIGKILL and is_watchdog(parent_pid) else pid, signal_number)


def list_task_pids(slurm: SlurmCluster, job_id: str) -> dict[int, int]:
    """Returns the process id of the node of each task of the job's last step with several tasks, by rank."""
    rows = [line.split() for line in slurm.run_command("scontrol", "listpids", job_id).splitlines()[1:]]
    tasks = sorted((int(step), int(rank), int(pid)) for pid, _, step, _, rank in rows if (step + rank).isdigit())
    last_step = max((step for step, rank, _ in tasks if rank > 0), default=None)
    return {rank: find_watched_pid(pid) for step, rank, pid in tasks if step == last_step}


def list_node_pids(slurm: SlurmCluster, host_index: int) -> list[int]:
    pids = []
    for pid in slurm.list_host_pids(host_index):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if NUDGE.samefile(f"/proc/{pid}/exe") and not is_watchdog(pid):
                pids.append(pid)
    return pids


def get_job_id(slurm: SlurmCluster) -> str:
    return slurm.run_command("squeue", "--noheader", "--format=%A")


def query_third_node(slurm: SlurmCluster, directory: Path, job_id: str) -> dict:
    data_directory = directory / "scratch" / f"nudge-{job_id}-0" / ("h2-0" if slurm.network else "localhost-2")
    return json.loads(slurm.run_command(NUDGE, "status", "--json", "--data-dir", data_directory))


def stop_and_wait_for_requeue(slurm: SlurmCluster, job_id: str) -> None:
    slurm.run_command("scancel", "--signal=USR1", job_id)
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")


def check_stop_requeues_job(slurm: SlurmCluster, directory: Path, node_count: int) -> None:
    """Waits until `node_count` nodes commit without the others, and stops them as the time limit would."""
    job_id = get_job_id(slurm)

    def get_node_status() -> dict:
        return query_third_node(slurm, directory, job_id)

    wait_until(lambda: len(get_node_status()["nodes"]) == node_count, f"{node_count} nodes remain")
    step = get_node_status()["committed_step"]
    wait_until(lambda: get_node_status()["committed_step"] > step + 20, "the other nodes commit further steps")
    stop_and_wait_for_requeue(slurm, job_id)
    assert get_status("--archive", directory / "archive")["committed_step"] == get_node_status()["committed_step"]


@pytest.mark.parametrize("rank", [0, 4])
def test_job_with_a_frozen_task_is_requeued(slurm: SlurmCluster, tmp_path: Path, rank: int) -> None:
    start_campaign(slurm, tmp_path, NUDGE, "--ntasks=5")
    signal_node(list_task_pids(slurm, get_job_id(slurm))[rank], signal.SIGSTOP)
    check_stop_requeues_job(slurm, tmp_path, 4)


def test_job_survives_a_host_that_resets_its_connections(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=4")
    four_hosts.reset_hosts(3)
    four_hosts.run_command("scontrol", "update", "NodeName=h3", "State=DOWN", "Reason=reboot")
    check_stop_requeues_job(four_hosts, tmp_path, 3)


def fail_host(slurm: SlurmCluster, host_index: int) -> None:
    """As a power loss: no connection is reset."""
    pids = slurm.list_host_pids(host_index)
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                signal_node(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            slurm.network.hosts[host_index].run_ip_commands("link set eth0 down")
    slurm.run_command("scontrol", "update", f"NodeName=h{host_index}", "State=DOWN", "Reason=failure")


class WatchedCampaign:
    """A job with a client on the addresses of its first nodes. Only a stop archives its last step."""

    def __init__(self, slurm: SlurmCluster, directory: Path, *options: str, program: Path = NUDGE) -> None:
        self.slurm, self.directory = slurm, directory
        nodes = start_campaign(slurm, directory, program, *options, keep_every=ENDLESS_STEP_COUNT)
        self.scale = len(nodes)
        self.job_id = get_job_id(slurm)
        addresses = ",".join(node["address"] for node in nodes)
        self.location = ["--connect", addresses, "--secret-file", directory / "secret"]
        self.watch = slurm.processes.start_process(*slurm.command_prefix, NUDGE, "watch", *self.location)
        self.watch.wait_for_lines(10)

    def read_log(self) -> str:
        return (self.directory / "job.log").read_text()

    def erase_disk(self, host_index: int) -> None:
        for path in self.directory.glob(f"scratch/*/h{host_index}-*"):
            shutil.rmtree(path)

    def wait_for_restart(self, restart_count: int, node_names: list[str]) -> None:
        """Also waits until the client gets further steps."""
        wait_until(lambda: self.read_log().count("; restarting") >= restart_count, "srun is restarted")
        self.watch.wait_for_more_lines()
        wait_until(lambda: node_names == sorted(node["name"] for node in json.loads(
            self.slurm.run_command(NUDGE, "status", "--json", *self.location))["nodes"]), f"{node_names} run")

    def check_archive_has_all_commits(self) -> None:
        wait_until(lambda: self.slurm.get_job_state(self.job_id) not in ("RUNNING", "COMPLETING"), "the job has ended")
        lines = self.watch.read_lines()
        archived_lines = run_nudge("watch", "--archive", self.directory / "archive").stdout.splitlines()
        assert archived_lines[:len(lines)] == lines
        assert archived_lines == compute_reference(SMALL_WORKLOAD, self.scale, len(archived_lines))
        run_nudge("verify", "--archive", self.directory / "archive")
        assert self.slurm.get_job_state(self.job_id) == "PENDING"

    def stop_and_check_archive(self) -> None:
        self.slurm.run_command("scancel", "--signal=USR1", self.job_id)
        self.check_archive_has_all_commits()


@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 2}], indirect=True)
def test_job_continues_after_two_reboots_in_a_row(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    for restart_count, host_index in enumerate([3, 1], 1):
        four_hosts.reset_hosts(host_index)
        if host_index == 1:
            campaign.erase_disk(host_index)
        four_hosts.start_slurmd(host_index, "-b")
        campaign.wait_for_restart(restart_count, ["h0-0", "h1-0", "h2-0", "h3-0"])
    campaign.stop_and_check_archive()


@pytest.mark.parametrize("four_hosts", [{"return_to_service": 0}], indirect=True)
def test_nodes_keep_their_directories_when_slurm_removes_a_rebooted_host(four_hosts: SlurmCluster,
                                                                         tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", "--ntasks=14")
    names = [path.name for path in sorted(tmp_path.glob("scratch/*/*"))]
    four_hosts.reset_hosts(1)
    four_hosts.start_slurmd(1, "-b")
    campaign.wait_for_restart(1, [name for name in names if not name.startswith("h1")])
    campaign.stop_and_check_archive()


@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 2}], indirect=True)
def test_job_continues_without_a_host_that_does_not_return(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    four_hosts.reset_hosts(1)
    campaign.wait_for_restart(1, ["h0-0", "h2-0", "h3-0"])
    four_hosts.run_command("scontrol", "update", "NodeName=h1", "State=DOWN", "Reason=failure")
    campaign.stop_and_check_archive()


@pytest.mark.parametrize("four_hosts", [{"return_to_service": 0}], indirect=True)
def test_two_remaining_nodes_archive_their_disks(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    four_hosts.reset_hosts(1, 2)
    for host_index in (1, 2):
        four_hosts.start_slurmd(host_index, "-b")
    campaign.check_archive_has_all_commits()


@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 2}], indirect=True)
def test_stop_signal_between_two_steps_is_not_lost(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", "--ntasks-per-node=3")
    four_hosts.reset_hosts(3)
    wait_until(lambda: not any(list_node_pids(four_hosts, index) for index in range(3)), "srun has killed the nodes")
    four_hosts.run_command("scancel", "--signal=USR1", campaign.job_id)
    four_hosts.start_slurmd(3, "-b")
    campaign.check_archive_has_all_commits()


def test_reboot_of_the_host_of_the_script_loses_no_commit(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    # Otherwise srun has the time to kill the tasks when its parent dies.
    four_hosts.network.hosts[0].run_ip_commands("link set eth0 down")
    four_hosts.reset_hosts(0)
    four_hosts.network.hosts[0].run_ip_commands("link set eth0 up")
    # Slurm misses the script only in a job that is older than BatchStartTimeout plus MessageTimeout.
    time.sleep(21)
    four_hosts.start_slurmd(0, "-b")
    campaign.check_archive_has_all_commits()


def kill_nodes_without_restart(slurm: SlurmCluster) -> None:
    """The suspended script does not restart the nodes, so the job stays between two steps."""
    for pid in slurm.list_host_pids(0):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if b"slurm_script" in Path(f"/proc/{pid}/cmdline").read_bytes():
                signal_node(pid, signal.SIGSTOP)
    for host_index in range(4):
        signal_node(list_node_pids(slurm, host_index)[0], signal.SIGKILL)
    wait_until(lambda: not any(list_node_pids(slurm, index) for index in range(4)), "the nodes are dead")


def test_job_that_ends_between_two_steps_archives_its_commits(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    kill_nodes_without_restart(four_hosts)
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    campaign.check_archive_has_all_commits()


@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 20}], indirect=True)
def test_job_that_ends_while_its_disks_are_probed_archives_its_commits(four_hosts: SlurmCluster,
                                                                       tmp_path: Path) -> None:
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1 $2" = "archive --check" ] && touch {tmp_path}/probe && exec sleep 600\n'
                       f'exec {NUDGE} "$@"\n')
    wrapper.chmod(0o755)
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", program=wrapper)
    for host_index in range(4):
        signal_node(list_node_pids(four_hosts, host_index)[0], signal.SIGKILL)
    wait_until((tmp_path / "probe").exists, "the script probes the disks")
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    campaign.check_archive_has_all_commits()


def write_wrapper(directory: Path, blocked_command: str, commands: str) -> Path:
    """Returns a program that runs the shell `commands` in place of `blocked_command` once the file `block` exists."""
    wrapper = directory / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = {blocked_command} -a -e {directory}/block ] && '
                       f'{{ touch {directory}/blocked; {commands}; exit 1; }}\nexec {NUDGE} "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


@pytest.mark.parametrize("blocked_command", ["status", "node"])
def test_job_on_one_host_that_ends_during_a_restart_archives_its_commits(slurm: SlurmCluster, tmp_path: Path,
                                                                         blocked_command: str) -> None:
    """The job ends while the disks are probed, or while the next nodes load. Those then die."""
    wrapper = write_wrapper(tmp_path, blocked_command, f"until [ -e {tmp_path}/ended ]; do sleep 0.1; done; sleep 2")
    campaign = WatchedCampaign(slurm, tmp_path, "--ntasks=3", program=wrapper)
    (tmp_path / "block").touch()
    for pid in list_task_pids(slurm, campaign.job_id).values():
        signal_node(pid, signal.SIGKILL)
    wait_until((tmp_path / "blocked").exists, "the script restarts the nodes")
    slurm.run_command("scontrol", "requeue", campaign.job_id)
    (tmp_path / "ended").touch()
    campaign.check_archive_has_all_commits()


def test_job_that_ends_just_after_a_reboot_archives_its_commits(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    four_hosts.reset_hosts(3)
    wait_until(lambda: not any(list_node_pids(four_hosts, index) for index in range(3)), "srun has killed the nodes")
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    four_hosts.start_slurmd(3, "-b")
    campaign.check_archive_has_all_commits()


def test_job_that_ends_archives_the_dead_nodes_of_hosts_with_a_live_one(four_hosts: SlurmCluster,
                                                                        tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", "--ntasks-per-node=3")
    for pid in [pid for host_index in range(4) for pid in list_node_pids(four_hosts, host_index)[:2]]:
        signal_node(pid, signal.SIGKILL)
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    campaign.check_archive_has_all_commits()


def test_job_that_ends_retries_the_archive_of_dead_nodes(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    wrapper = write_wrapper(tmp_path, "archive", "true")
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", program=wrapper)
    kill_nodes_without_restart(four_hosts)
    (tmp_path / "block").touch()
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    wait_until((tmp_path / "blocked").exists, "the first attempt has failed")
    # The other hosts fail meanwhile.
    time.sleep(3)
    (tmp_path / "block").unlink()
    campaign.check_archive_has_all_commits()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Slurm kills all processes of the job after KillWait")
@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 2}], indirect=True)
def test_job_archives_its_commits_although_that_outlasts_kill_wait(four_hosts: SlurmCluster, tmp_path: Path,
                                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    blocking_link = install_sync_blocker(tmp_path, monkeypatch)
    four_hosts.environment.update({name: os.environ[name] for name in ("LD_PRELOAD", "BLOCKING_LINK")})
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    blocking_link.symlink_to("/archive/")
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    wait_until(lambda: four_hosts.get_job_state(campaign.job_id) == "PENDING", "the job is requeued")
    blocking_link.unlink()
    campaign.check_archive_has_all_commits()


def test_job_without_its_script_archives_the_commits_of_killed_nodes(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    fail_host(four_hosts, 0)
    campaign.watch.wait_for_more_lines()
    for pid in [pid for host_index in (1, 2, 3) for pid in list_node_pids(four_hosts, host_index)]:
        signal_node(pid, signal.SIGKILL)
    campaign.check_archive_has_all_commits()


def test_requeued_job_archives_the_disks_of_the_former_one(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    kill_nodes_without_restart(four_hosts)

    def list_monitor_steps() -> list[str]:
        rows = four_hosts.run_command("squeue", "--steps", "--noheader", "--format=%i %j").splitlines()
        return [row.split()[0] for row in rows if row.endswith(" monitor")]

    # They would archive at the end of the job.
    four_hosts.run_command("scancel", "--signal=KILL", *list_monitor_steps())
    wait_until(lambda: not list_monitor_steps(), "the monitors are dead")
    campaign.erase_disk(0)
    four_hosts.run_command("scontrol", "requeue", campaign.job_id)
    wait_until(lambda: four_hosts.get_job_state(campaign.job_id) == "PENDING", "the job is requeued")
    step_count = len(campaign.watch.read_lines())
    assert not list(tmp_path.glob("archive/*.manifest"))
    four_hosts.run_command("scontrol", "update", f"JobId={campaign.job_id}", "StartTime=now+2")
    wait_until(lambda: list(tmp_path.glob(f"scratch/nudge-{campaign.job_id}-1/*/*.segment")), "the next job runs")
    assert get_status("--archive", tmp_path / "archive")["committed_step"] >= step_count
    campaign.stop_and_check_archive()


def test_restarts_without_a_commit_are_bounded(slurm: SlurmCluster, tmp_path: Path) -> None:
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = node -a -e {tmp_path}/trigger -a ! -e "$NUDGE_STOP_FILE" ] &&\n'
                       f'kill -KILL $$\nexec {NUDGE} "$@"\n')
    wrapper.chmod(0o755)
    campaign = WatchedCampaign(slurm, tmp_path, "--ntasks=3", program=wrapper)
    (tmp_path / "trigger").touch()
    for pid in list_task_pids(slurm, campaign.job_id).values():
        signal_node(pid, signal.SIGKILL)
    campaign.check_archive_has_all_commits()
    assert "no step was committed in 3 restarts" in campaign.read_log()


@pytest.mark.parametrize("arguments", [["missing.toml"], [SMALL_WORKLOAD, "--unknown-option"]])
def test_refused_input_is_not_restarted(slurm: SlurmCluster, tmp_path: Path, arguments: list[object]) -> None:
    job_id = submit_campaign(slurm, tmp_path, NUDGE, ["--ntasks=3"], arguments)
    wait_until(lambda: slurm.get_job_state(job_id) == "FAILED", "the job has failed")
    assert "restarting" not in (tmp_path / "job.log").read_text()


@pytest.mark.parametrize("failure", ["exception", "abort"])
def test_failed_run_is_not_restarted(slurm: SlurmCluster, tmp_path: Path, failure: str) -> None:
    slurm.environment["NUDGE_TEST_FAILURE"] = failure
    job_id = submit_campaign(slurm, tmp_path, BINARY_DIRECTORY / "crashing_application", ["--ntasks=3"], [])
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING" and list(tmp_path.glob("archive/*.manifest")),
               "the steps before the failure are archived")
    slurm.run_command("scontrol", "update", f"JobId={job_id}", "StartTime=now+2")
    wait_until(lambda: slurm.get_job_state(job_id) == "FAILED", "the second job has failed")
    assert "restarting" not in (tmp_path / "job.log").read_text()


def test_job_is_requeued_without_the_host_of_its_script(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=4")
    fail_host(four_hosts, 0)
    check_stop_requeues_job(four_hosts, tmp_path, 3)


@pytest.mark.parametrize("host_index", [0, 1])
def test_paused_job_is_requeued(four_hosts: SlurmCluster, tmp_path: Path, host_index: int) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=3")
    job_id = get_job_id(four_hosts)
    fail_host(four_hosts, host_index)
    wait_until(lambda: query_third_node(four_hosts, tmp_path, job_id)["state"] == "paused", "the run is paused")
    step = query_third_node(four_hosts, tmp_path, job_id)["committed_step"]
    stop_and_wait_for_requeue(four_hosts, job_id)
    assert get_status("--archive", tmp_path / "archive")["committed_step"] >= step


def test_paused_job_without_its_script_is_requeued_after_sigterm(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=3")
    job_id = get_job_id(four_hosts)
    fail_host(four_hosts, 0)
    wait_until(lambda: query_third_node(four_hosts, tmp_path, job_id)["state"] == "paused", "the run is paused")
    four_hosts.run_command("scancel", "--signal=TERM", job_id)
    wait_until(lambda: four_hosts.get_job_state(job_id) == "PENDING", "the job is requeued")


def pause_campaign(slurm: SlurmCluster, directory: Path, signal_number: int) -> str:
    """Starts a job of 3 tasks, sends `signal_number` to the first, and returns the job's id."""
    start_campaign(slurm, directory, NUDGE, "--ntasks=3")
    job_id = get_job_id(slurm)
    signal_node(list_task_pids(slurm, job_id)[0], signal_number)
    wait_until(lambda: query_third_node(slurm, directory, job_id)["state"] == "paused", "the run is paused")
    return job_id


def write_heartbeats(path: Path) -> None:
    """As a node whose contribution takes twice the heartbeat's timeout."""
    for second in range(40):
        path.write_text(str(second))
        time.sleep(1)


def test_paused_node_reports_the_end_only_after_the_last_heartbeat(slurm: SlurmCluster, tmp_path: Path) -> None:
    job_id = pause_campaign(slurm, tmp_path, signal.SIGSTOP)
    slurm.run_command("scancel", "--signal=USR1", job_id)
    heartbeat_file = tmp_path / f"job-{job_id}-0" / "heartbeat"
    wait_until(heartbeat_file.exists, "the stopping nodes update the heartbeat")
    write_heartbeats(heartbeat_file)
    assert not list(tmp_path.glob("scratch/*/*/ended"))
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")


@pytest.mark.parametrize("stop_method", ["client", "signal"])
def test_stop_of_an_isolated_node_does_not_end_the_job(four_hosts: SlurmCluster, tmp_path: Path,
                                                       stop_method: str) -> None:
    nodes = start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=4")
    host = four_hosts.network.hosts[3]
    secret_option = "--secret-file", tmp_path / "secret"
    status_command = NUDGE, "status", "--json", "--connect", nodes[0]["address"], *secret_option
    node_pids = list_node_pids(four_hosts, 3)
    assert node_pids
    host.run_ip_commands(*(f"route add blackhole {IsolatedNetwork.get_ip_address(index)}" for index in range(3)))
    wait_until(lambda: len(json.loads(four_hosts.run_command(*status_command))["nodes"]) == 3, "h3 is evicted")
    isolated_client = "/usr/bin/env", *host.get_command_prefix(), NUDGE
    isolated_location = "--connect", nodes[3]["address"], *secret_option
    wait_until(lambda: json.loads(run_program(*isolated_client, "status", "--json", *isolated_location).stdout)["state"]
               == "paused", "h3 is paused")
    if stop_method == "client":
        run_program(*isolated_client, "stop", *isolated_location, expected_code=75)
    else:
        for pid in node_pids:
            signal_node(pid, signal.SIGUSR1)
    wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in node_pids), "the node has exited")
    # srun needs h3 to exit.
    host.run_ip_commands("route flush type blackhole")
    assert not list(tmp_path.glob("scratch/*/*/ended"))


def stop_fourth_node_alone(slurm: SlurmCluster, directory: Path, program: Path) -> tuple[str, list[int]]:
    """Starts a job of 4 tasks. Returns its id, and the process ids of the first 3 tasks, which are frozen."""
    start_campaign(slurm, directory, program, "--ntasks=4")
    job_id = get_job_id(slurm)
    pids = list_task_pids(slurm, job_id)
    for rank in range(3):
        signal_node(pids[rank], signal.SIGSTOP)
    data_directory = directory / f"scratch/nudge-{job_id}-0/localhost-3"
    # A paused node forwards no stop that the others could read later.
    wait_until(lambda: get_status("--data-dir", data_directory)["state"] == "paused", "the fourth node is paused")
    signal_node(pids[3], signal.SIGUSR1)
    wait_until((directory / f"job-{job_id}-0" / "acknowledged").exists, "the fourth node has reported the end")
    return job_id, [pids[rank] for rank in range(3)]


def check_nodes_archive_before_requeue(slurm: SlurmCluster, directory: Path, job_id: str) -> None:
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")
    status = query_third_node(slurm, directory, job_id)
    assert get_status("--archive", directory / "archive")["committed_step"] >= status["committed_step"]
    assert "cancelling its remaining tasks" not in (directory / "job.log").read_text()


def test_script_lets_the_remaining_nodes_archive(slurm: SlurmCluster, tmp_path: Path) -> None:
    job_id, pids = stop_fourth_node_alone(slurm, tmp_path, NUDGE)
    for pid in pids:
        signal_node(pid, signal.SIGCONT)
    check_nodes_archive_before_requeue(slurm, tmp_path, job_id)


def test_client_stop_of_a_paused_job_requeues_it_after_the_last_heartbeat(slurm: SlurmCluster, tmp_path: Path) -> None:
    job_id = pause_campaign(slurm, tmp_path, signal.SIGSTOP)
    run_nudge("stop", "--data-dir", tmp_path / "scratch" / f"nudge-{job_id}-0")
    control_directory = tmp_path / f"job-{job_id}-0"
    wait_until((control_directory / "acknowledged").exists, "the nodes have reported the end")
    write_heartbeats(control_directory / "heartbeat")
    assert "cancelling its remaining tasks" not in (tmp_path / "job.log").read_text()
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")


def test_nodes_exit_if_the_heartbeat_file_blocks(slurm: SlurmCluster, tmp_path: Path) -> None:
    job_id = pause_campaign(slurm, tmp_path, signal.SIGKILL)
    os.mkfifo(tmp_path / "fifo")
    os.link(tmp_path / "fifo", tmp_path / f"job-{job_id}-0" / "heartbeat")
    stop_and_wait_for_requeue(slurm, job_id)
    # Unblocks the script's orphaned reader, which proctrack/linuxproc does not kill.
    os.close(os.open(tmp_path / "fifo", os.O_RDWR))
    assert "heartbeat has not answered" in (tmp_path / "job.log").read_text()


def test_job_with_a_failed_host_is_restarted_after_all_nodes_die(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=3", "--ntasks-per-node=2")
    job_id = get_job_id(four_hosts)
    fail_host(four_hosts, 2)
    pids = list_node_pids(four_hosts, 1) + list_node_pids(four_hosts, 0)
    for index, expected_hosts in enumerate([[], ["h1"], ["h1"], ["h0", "h1"]]):
        signal_node(pids[index], signal.SIGKILL)
        wait_until(lambda: (tmp_path / "job.log").read_text().count(": Killed") > index, "the task's epilog has ended")
        assert sorted(os.listdir(tmp_path / f"job-{job_id}-0" / "exited-hosts")) == expected_hosts
    wait_until((tmp_path / f"job-{job_id}-0" / "restart-1" / "heartbeat-running").exists, "the 4 nodes run again")
    stop_and_wait_for_requeue(four_hosts, job_id)


def test_job_without_its_script_is_requeued_after_all_nodes_die(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, NUDGE, "--nodes=3")
    job_id = get_job_id(four_hosts)
    # Slurm marks a host as down minutes after its failure, so the last epilog may end before that.
    for pid in list_node_pids(four_hosts, 1) + list_node_pids(four_hosts, 2):
        signal_node(pid, signal.SIGKILL)
    wait_until(lambda: (tmp_path / "job.log").read_text().count(": Killed") == 2, "both epilogs have ended")
    fail_host(four_hosts, 0)
    wait_until(lambda: four_hosts.get_job_state(job_id) == "PENDING", "the job is requeued")


def test_sigterm_during_the_archive_query_of_a_monitor_does_not_cancel_the_job(four_hosts: SlurmCluster,
                                                                               tmp_path: Path) -> None:
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = status ] && rmdir {tmp_path}/trigger 2>/dev/null && exec sleep 600\n'
                       f'exec {NUDGE} "$@"\n')
    wrapper.chmod(0o755)
    start_campaign(four_hosts, tmp_path, wrapper, "--nodes=2", "--ntasks-per-node=2")
    job_id = get_job_id(four_hosts)
    fail_host(four_hosts, 0)
    (tmp_path / "trigger").mkdir()
    for pid in list_node_pids(four_hosts, 1):
        signal_node(pid, signal.SIGKILL)
    wait_until(lambda: not (tmp_path / "trigger").exists(), "the monitor of h1 queries the archive")
    four_hosts.run_command("scancel", "--signal=TERM", job_id)
    wait_until(lambda: four_hosts.get_job_state(job_id) in ("PENDING", "CANCELLED"), "the job has ended")
    assert four_hosts.get_job_state(job_id) == "PENDING"


@pytest.fixture
def program_without_heartbeat(tmp_path: Path) -> Path:
    """Its nodes fail to write their heartbeat files, as in an outage of the campaign directory."""
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f'#!/bin/sh\nNUDGE_HEARTBEAT_FILE={tmp_path}/unmounted/heartbeat exec {NUDGE} "$@"\n')
    wrapper.chmod(0o755)
    return wrapper


def check_nodes_survive(pids: list[int]) -> None:
    """For twice the script's heartbeat timeout."""
    for _ in range(60):
        assert pids and all(Path(f"/proc/{pid}/exe").exists() for pid in pids)
        time.sleep(1)


def test_script_waits_for_live_nodes_without_a_heartbeat(slurm: SlurmCluster, program_without_heartbeat: Path,
                                                         tmp_path: Path) -> None:
    job_id, pids = stop_fourth_node_alone(slurm, tmp_path, program_without_heartbeat)
    archive = tmp_path / "archive"
    archive.rename(tmp_path / "unreachable")
    archive.touch()
    for pid in pids:
        signal_node(pid, signal.SIGCONT)
    check_nodes_survive(pids)
    archive.unlink()
    (tmp_path / "unreachable").rename(archive)
    check_nodes_archive_before_requeue(slurm, tmp_path, job_id)


def test_job_without_its_script_keeps_a_live_node_without_a_heartbeat(
        four_hosts: SlurmCluster, program_without_heartbeat: Path, tmp_path: Path) -> None:
    start_campaign(four_hosts, tmp_path, program_without_heartbeat, "--nodes=3")
    job_id = get_job_id(four_hosts)
    fail_host(four_hosts, 0)
    status_command = NUDGE, "status", "--json", "--data-dir", tmp_path / f"scratch/nudge-{job_id}-0/h1-0"
    wait_until(lambda: json.loads(four_hosts.run_command(*status_command))["state"] == "paused", "h1 is paused")
    four_hosts.network.hosts[1].run_ip_commands(f"route add blackhole {IsolatedNetwork.get_ip_address(2)}")
    signal_node(list_node_pids(four_hosts, 1)[0], signal.SIGUSR1)
    wait_until(lambda: list(tmp_path.glob("scratch/*/h1-0/ended")), "h1-0 has reported the end")
    check_nodes_survive(list_node_pids(four_hosts, 2))
    step = query_third_node(four_hosts, tmp_path, job_id)["committed_step"]
    stop_and_wait_for_requeue(four_hosts, job_id)
    assert get_status("--archive", tmp_path / "archive")["committed_step"] >= step


def test_job_survives_killed_rank_and_requeues_itself(slurm: SlurmCluster, processes: ProcessGroup,
                                                      tmp_path: Path) -> None:
    workload = tmp_path / "workload.toml"
    workload.write_text(SMALL_WORKLOAD.read_text().replace("count = 12", f"count = {ENDLESS_STEP_COUNT}"))
    job_id = submit_campaign(slurm, tmp_path, NUDGE, ["--ntasks=5"], [workload, "--keep-last", 2])
    data_directory = tmp_path / "scratch" / f"nudge-{job_id}-0"
    wait_until(lambda: len(list(data_directory.glob("*/node.log"))) == 5, "all tasks have started")
    watch = processes.start_nudge("watch", "--data-dir", data_directory)
    watch.wait_for_lines(5)
    nodes = get_status("--data-dir", data_directory)["nodes"]
    assert [(node["name"], node["failure_domain"]) for node in nodes] == [
        (f"localhost-{index}", "localhost") for index in range(5)]
    assert all("memfd:nudge-link" in Path(f"/proc/{pid}/maps").read_text()
               for pid in list_task_pids(slurm, job_id).values())

    signal_node(list_task_pids(slurm, job_id)[0], signal.SIGKILL)
    watch.wait_for_more_lines(20)
    # This is within the 10 minutes of the script's --signal option. Slurm checks the time limits every 30 s.
    slurm.run_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=9")
    stopped_step = len(watch.wait_for_exit())
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")
    assert "received SIGUSR1" in (tmp_path / "job.log").read_text()
    archive = ["--archive", tmp_path / "archive"]
    assert get_status(*archive)["committed_step"] == stopped_step

    shutil.rmtree(tmp_path / "scratch")
    workload.write_text(SMALL_WORKLOAD.read_text().replace("count = 12", f"count = {stopped_step + 10}"))
    # Slurm delays a requeued job by 2 minutes, and revokes its credential up to the second in which it ended.
    slurm.run_command("scontrol", "update", f"JobId={job_id}", "TimeLimit=60", "StartTime=now+2")
    wait_until(lambda: slurm.get_job_state(job_id) in ("COMPLETED", "FAILED"), "the second job has ended")
    assert slurm.get_job_state(job_id) == "COMPLETED", (tmp_path / "job.log").read_text()
    assert run_nudge("watch", *archive).stdout.splitlines() == compute_reference(workload, 5)


def test_killed_node_is_restarted_within_its_task(slurm: SlurmCluster, tmp_path: Path) -> None:
    start_campaign(slurm, tmp_path, NUDGE, "--ntasks=5")
    job_id = get_job_id(slurm)
    os.kill(list_task_pids(slurm, job_id)[1], signal.SIGKILL)
    wait_until(lambda: len(query_third_node(slurm, tmp_path, job_id)["nodes"]) == 4, "the node is evicted")
    check_stop_requeues_job(slurm, tmp_path, 5)
    assert "srun exited" not in (tmp_path / "job.log").read_text()


def test_job_that_stays_paused_is_requeued(slurm: SlurmCluster, tmp_path: Path) -> None:
    job_id = submit_campaign(slurm, tmp_path, NUDGE, ["--ntasks=3"], [
        SMALL_WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--commit-interval", ENDLESS_STEP_COUNT, "--max-pause", 8])
    wait_until(lambda: (tmp_path / "job.log").exists() and "running" in (tmp_path / "job.log").read_text(),
               "the run has started")
    signal_node(list_task_pids(slurm, job_id)[0], signal.SIGKILL)
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")
    assert "the run stayed paused after step 0" in (tmp_path / "job.log").read_text()


def test_host_with_over_32_cpus_gets_several_nodes(slurm: SlurmCluster, tmp_path: Path) -> None:
    script = tmp_path / "campaign.sbatch"
    script.write_text((REPOSITORY / "scripts/campaign.sbatch").read_text().replace("max_worker_count=32",
                                                                                   "max_worker_count=2"))
    slurm.environment["NUDGE_SCRATCH"] = str(tmp_path / "scratch")
    job_id = slurm.run_command("sbatch", "--parsable", "--nodes=1", "--exclusive", "--time=60",
                               f"--output={tmp_path}/job.log", script, NUDGE, tmp_path, SMALL_WORKLOAD,
                               "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2)
    wait_until(lambda: list(tmp_path.glob("scratch/*/*/*.segment")), "a record is stored")
    assert [node["worker_count"] for node in query_third_node(slurm, tmp_path, job_id)["nodes"]] == [2] * 4


def test_directories_in_ram_are_archived_by_the_clock_and_deleted(slurm: SlurmCluster, tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        (tmp_path / "scratch").symlink_to(scratch)
        job_id = submit_campaign(slurm, tmp_path, NUDGE, ["--ntasks=3"], [SMALL_WORKLOAD, "--keep-last", 2])
        wait_until(lambda: slurm.get_job_state(job_id) == "COMPLETED", "the job has ended")
        assert os.listdir(scratch) == []
    assert "archive-interval" in run_nudge("status", "--archive", tmp_path / "archive").stdout


def test_new_scratch_directory_in_ram_is_cleared_of_both_jobs(slurm: SlurmCluster, tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
        scratch = Path(parent) / "new" / "scratch"
        job_id = submit_campaign(slurm, tmp_path, NUDGE, ["--ntasks=3", f"--export=ALL,NUDGE_SCRATCH={scratch}"],
                                 [SMALL_WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--keep-last", 2])
        wait_until(lambda: list(scratch.glob("*/*/*.segment")), "a record is stored")
        wait_until(lambda: get_status("--data-dir", scratch / f"nudge-{job_id}-0")["committed_step"], "a commit")
        slurm.run_command("scontrol", "requeue", job_id)
        wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")
        slurm.run_command("scontrol", "update", f"JobId={job_id}", "StartTime=now+2")
        wait_until(lambda: list(scratch.glob(f"nudge-{job_id}-1/*/*.segment")), "the next job runs")
        assert os.listdir(scratch) == [f"nudge-{job_id}-1"]
        slurm.run_command("scancel", "--signal=USR1", job_id)
        wait_until(lambda: slurm.get_job_state(job_id) not in ("RUNNING", "COMPLETING"), "the job has ended")
        assert os.listdir(scratch) == []
    assert "archive-interval" in run_nudge("status", "--archive", tmp_path / "archive").stdout


@pytest.mark.parametrize("four_hosts", [{"return_to_service": 0}], indirect=True)
def test_job_with_an_export_list_restarts_on_the_same_directories(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4", "--export=NUDGE_SCRATCH,PATH")
    four_hosts.reset_hosts(1)
    four_hosts.start_slurmd(1, "-b")
    campaign.wait_for_restart(1, ["h0-0", "h2-0", "h3-0"])
    campaign.stop_and_check_archive()


@pytest.mark.parametrize("four_hosts", [{"kill_wait_s": 2}], indirect=True)
def test_hosts_archive_while_they_wait_for_others(four_hosts: SlurmCluster, tmp_path: Path) -> None:
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    four_hosts.reset_hosts(2, 3)
    step_count = len(campaign.watch.read_lines())
    wait_until(lambda: list(tmp_path.glob("archive/*.manifest")), "the two other hosts archive")
    assert "; restarting" not in campaign.read_log()
    assert get_status("--archive", tmp_path / "archive")["committed_step"] >= step_count
    for host_index in (2, 3):
        four_hosts.start_slurmd(host_index, "-b")
    wait_until(lambda: "; restarting 4 nodes" in campaign.read_log(), "srun is restarted")
    check_stop_requeues_job(four_hosts, tmp_path, 4)
    run_nudge("verify", "--archive", tmp_path / "archive")


def test_kept_step_that_the_archive_lacks_is_archived_before_the_requeue(slurm: SlurmCluster, tmp_path: Path) -> None:
    """The nodes of the first srun stop, but step 5 is missing afterwards, and its end is not reported."""
    wrapper = tmp_path / "wrapper"
    wrapper.write_text(f"""#!/bin/bash
        [[ $1 == node && ! -e {tmp_path}/removed ]] || exec {NUDGE} "$@"
        {NUDGE} "$@"
        rm {tmp_path}/scratch/*/localhost-$SLURM_LOCALID/ended
        touch {tmp_path}/exited-$SLURM_LOCALID
        until [[ -e {tmp_path}/removed ]]; do sleep 0.1; done
        exit 137
        """.replace("\n        ", "\n"))
    wrapper.chmod(0o755)
    job_id = submit_campaign(slurm, tmp_path, wrapper, ["--ntasks=3"], [
        SMALL_WORKLOAD, "--steps", ENDLESS_STEP_COUNT, "--keep-last", ENDLESS_STEP_COUNT, "--keep-every", 5])
    wait_until((tmp_path / "archive/step-0000000010.manifest").exists, "step 10 is archived")
    slurm.run_command(NUDGE, "stop", "--data-dir", tmp_path / f"scratch/nudge-{job_id}-0")
    wait_until(lambda: len(list(tmp_path.glob("exited-*"))) == 3, "the nodes have exited")
    manifest = tmp_path / "archive/step-0000000005.manifest"
    manifest.unlink()
    (tmp_path / "removed").touch()
    wait_until(lambda: slurm.get_job_state(job_id) == "PENDING", "the job is requeued")
    assert manifest.exists()


@pytest.mark.parametrize("variable", ["SLURM_LABELIO", "SLURM_TASK_PROLOG"])
def test_other_output_of_srun_is_no_disk_report(four_hosts: SlurmCluster, tmp_path: Path, variable: str) -> None:
    prolog = tmp_path / "prolog"
    prolog.write_text('#!/bin/sh\necho "print Task of 999999 has finished its prolog"\n')
    prolog.chmod(0o755)
    four_hosts.environment[variable] = "1" if variable == "SLURM_LABELIO" else str(prolog)
    campaign = WatchedCampaign(four_hosts, tmp_path, "--nodes=4")
    for host_index in range(4):
        signal_node(list_node_pids(four_hosts, host_index)[0], signal.SIGKILL)
    campaign.wait_for_restart(1, ["h0-0", "h1-0", "h2-0", "h3-0"])
    assert "whose disks have step 999999" not in campaign.read_log()
    campaign.stop_and_check_archive()
