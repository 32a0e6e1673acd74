"""A private Slurm with its own MUNGE key, on loopback or on the hosts of an isolated network."""

import contextlib
import ctypes
import getpass
import os
import signal
import socket
import struct
import subprocess
from pathlib import Path

from cluster_harness import TIMEOUT_S, BackgroundProcess, ProcessGroup, wait_until
from network_namespaces import IsolatedNetwork

CONFIGURATION = """\
ClusterName=test
SlurmctldHost=localhost({controller_address})
SlurmctldPort={controller_port}
SlurmdPort={daemon_port}
# The nodes derive their ports from the job id, so concurrent tests need different ones.
FirstJobId={first_job_id}
SlurmUser={user}
SlurmdUser={user}
AuthType=auth/munge
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd-%n.pid
ProctrackType=proctrack/linuxproc
{task_settings}
MpiDefault=none
MailProg=/bin/true
SelectType=select/cons_tres
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
ReturnToService={return_to_service}
# srun also waits this long for the tasks of a host that has rebooted.
KillWait={kill_wait_s}
{hosts}
PartitionName=test Nodes=ALL Default=YES State=UP
"""
UNLIMITED_TASKS = "TaskPlugin=task/none\nSelectTypeParameters=CR_CPU"
MEMORY_LIMITED_TASKS = "TaskPlugin=task/cgroup\nTaskPluginParam=OOMKillStep\nSelectTypeParameters=CR_CPU_Memory"
# Of an installation with bin/ and sbin/.
SLURM_PREFIX = Path(os.environ.get("NUDGE_SLURM_PREFIX", "/usr"))
MAY_CREATE_CGROUPS = "NUDGE_SLURM_CGROUPS" in os.environ
PIDFD_GETFD_SYSCALL = 438


def enable_reset_on_close(pid: int) -> None:
    """When `pid` is killed, its TCP peers then get a reset, as they do from a host that has rebooted."""
    with open(os.pidfd_open(pid)) as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            descriptor = ctypes.CDLL(None).syscall(PIDFD_GETFD_SYSCALL, process.fileno(), int(path.name), 0)
            if descriptor < 0:
                continue
            if not Path(f"/proc/self/fd/{descriptor}").is_socket():
                os.close(descriptor)
                continue
            with socket.socket(fileno=descriptor) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def compute_base_port(job_id: int, step_id: int) -> int:
    """As set_slurm_addresses in src/supervisor/slurm.cpp."""
    value = job_id << 16 ^ step_id
    for shift, factor in (30, 0xbf58476d1ce4e5b9), (27, 0x94d049bb133111eb), (31, 1):
        value = (value ^ value >> shift) * factor % 2**64
    return 20000 + value % 10000


def reserve_job_ids(processes: ProcessGroup, first_job_id: int) -> int:
    """Returns the first of 4 job ids whose loopback ports no other test uses. Abstract sockets serve as locks."""
    while True:
        ports = {compute_base_port(first_job_id + job_index, step_id) + task_index
                 for job_index in range(4) for step_id in range(2) for task_index in range(8)}
        locks = {port: socket.socket(socket.AF_UNIX) for port in ports}
        try:
            for port, lock in locks.items():
                lock.bind(f"\0nudge-test-slurm-port-{port}")
        except OSError:
            for lock in locks.values():
                lock.close()
            first_job_id += 4
            continue
        processes.port_reservations.extend(locks.values())
        return first_job_id


class SlurmCluster:
    def __init__(self, processes: ProcessGroup, directory: Path, network: IsolatedNetwork | None = None,
                 limits_memory: bool = False, return_to_service: int = 2, kill_wait_s: int = 30) -> None:
        """`directory` has a short path, for the socket, and all users may traverse it, as munged requires."""
        controller_port, daemon_port = (processes.reserve_address().rpartition(":")[2] for _ in range(2))
        self.processes = processes
        self.network = network
        self.command_prefix = network.bridge.get_command_prefix() if network else []
        if network:
            names = [f"h{index}" for index in range(len(network.hosts))]
            hosts = [f"NodeName={name} NodeAddr={network.get_ip_address(index)} CPUs=4 RealMemory=1024"
                     for index, name in enumerate(names)]
        else:
            names = ["localhost"]
            hosts = ["CommunicationParameters=NoInAddrAny,NoCtldInAddrAny",
                     "NodeName=localhost NodeAddr=127.0.0.1 CPUs=8"]
        configuration_path = directory / "slurm.conf"
        configuration_path.write_text(CONFIGURATION.format(
            directory=directory, user=getpass.getuser(), controller_port=controller_port, daemon_port=daemon_port,
            first_job_id=controller_port if network else reserve_job_ids(processes, int(controller_port)),
            controller_address=network.get_ip_address(len(names)) if network else "127.0.0.1",
            return_to_service=return_to_service, kill_wait_s=kill_wait_s,
            hosts="\n".join(hosts), task_settings=MEMORY_LIMITED_TASKS if limits_memory else UNLIMITED_TASKS))
        if MAY_CREATE_CGROUPS:
            (directory / "cgroup.conf").write_text("IgnoreSystemd=yes\nConstrainRAMSpace=yes\nConstrainSwapSpace=yes\n")
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("SLURM")}
        self.environment["SLURM_CONF"] = str(configuration_path)
        self.environment["PATH"] = f"{SLURM_PREFIX}/bin:{os.environ['PATH']}"
        for name in ("state", *(f"spool-{name}" for name in names)):
            (directory / name).mkdir()

        key_path = directory / "munge.key"
        key_path.touch(mode=0o600)
        key_path.write_bytes(os.urandom(128))
        munged = processes.start_process(
            "/usr/sbin/munged", "--foreground", f"--key-file={key_path}", f"--socket={directory}/munge.socket",
            f"--pid-file={directory}/munged.pid", f"--seed-file={directory}/munged.seed")
        munged.wait_for_output((directory / "munge.socket").exists, "munged listens")
        processes.start_process(*self.command_prefix, SLURM_PREFIX / "sbin/slurmctld", "-D",
                                environment=self.environment)
        for index in range(len(names)):
            slurmd = self.start_slurmd(index)
        slurmd.wait_for_output(lambda: self.run_command("sinfo", "--noheader", "--format=%T") == "idle",
                               "the Slurm node is idle")

    def start_slurmd(self, index: int, *options: str) -> BackgroundProcess:
        """Slurm contacts srun by the name of its host, so each host needs its own. `-b` reports a reboot."""
        name, prefix = "localhost", []
        if self.network:
            name = f"h{index}"
            prefix = [*self.network.hosts[index].get_command_prefix(),
                      "unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh"]
        return self.processes.start_process(*prefix, SLURM_PREFIX / "sbin/slurmd", "-D", "-N", name, *options,
                                            environment=self.environment)

    def reset_hosts(self, *indexes: int) -> None:
        """Kills all processes of these hosts at once, and resets their connections."""
        pids = [pid for index in indexes for pid in self.list_host_pids(index)]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                    enable_reset_on_close(pid)
                    os.kill(pid, signal_number)

    def run_command(self, *argv: object) -> str:
        result = subprocess.run([*self.command_prefix, *map(str, argv)], env=self.environment, capture_output=True,
                                text=True, timeout=TIMEOUT_S)
        assert result.returncode == 0, f"{argv} exited with {result.returncode}:\n{result.stderr}"
        return result.stdout.strip()

    def list_host_pids(self, index: int) -> list[int]:
        """The processes in the network namespace of host `index`, except the one that keeps it alive."""
        assert self.network
        holder_pid = self.network.hosts[index].holder.pid
        pids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "ns/net").samefile(f"/proc/{holder_pid}/ns/net") and int(path.name) != holder_pid:
                    pids.append(int(path.name))
        return pids

    def get_job_state(self, job_id: str) -> str:
        return self.run_command("squeue", "--noheader", "--states=all", "--format=%T", "--jobs", job_id)

    def cancel_jobs(self) -> None:
        self.run_command("scancel", "--partition=test")
        wait_until(lambda: not self.run_command("squeue", "--noheader"), "all jobs have ended")
