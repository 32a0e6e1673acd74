"""The whole job script on 10,000 hosts of 8 NUMA domains, with mocks of Slurm's commands."""

import subprocess

import pytest

from cluster_harness import REPOSITORY, TIMEOUT_S

HOST_COUNT = 10_000
HOST_PREFIX = "compute-node"
MOCKS = {
    "lscpu": "for core in {0..127}; do echo $((core / 16)),$core; done",
    "scancel": "",
    # The controller is down while the file `outage` has lines, and each call removes one.
    "squeue": f"""[[ ! -s outage ]] || {{ sed -i 1d outage; exit 1; }}
        case $* in *%N*) echo '{HOST_PREFIX}[00001-{HOST_COUNT}]' ;; *%T*) echo RUNNING ;; esac""",
    "scontrol": f"""[[ $1 == requeue ]] || exec seq --format {HOST_PREFIX}%05g {HOST_COUNT}
        [[ -e outage ]] || printf %s "$OUTAGE_LINES" >outage
        [[ ! -s outage ]] && echo "$*" >>requeues""",
    "program": """[[ $1 == status ]] && printf '{\\n  "committed_step": 100,\\n  "consumers": {}\\n}\\n'""",
    "srun": r"""
        for argument; do
          case $argument in
            --job-name=*) name=${argument#*=} ;;
            --nodelist=/*) hosts=$(<"${argument#*=}") ;;
            --nodelist=*) hosts=$(tr , '\n' <<<"${argument#*=}") ;;
          esac
        done
        [[ $name ]] || exit 0
        echo "$name $(wc --lines <<<"$hosts")" >>steps
        case $name in
          stop-signal) touch "${NUDGE_STOP_FILE%/*}/listeners/host" ;;
          monitor)
            cd "$(dirname "$NUDGE_HEARTBEAT_FILE")/monitors" && sed "s/$/.${argument##*/}/" <<<"$hosts" | xargs touch ;;
          # A host that does not answer makes srun cancel the tasks of the others.
          probe) ! grep --quiet "$SILENT_HOST" <<<"$hosts" && sed 's/$/ paused 100 archived/' <<<"$hosts" ;;
          nodes)
            (($(grep --count ^nodes steps) > 1)) || exit 137
            touch "${NUDGE_HEARTBEAT_FILE%/*}/settled" campaign/archive/step-0000000100.manifest
            exit 75 ;;
        esac""",
}


def run_job_script(directory, **variables):
    """srun ends once with a killed task. Returns the name and the task count of each job step."""
    for name, commands in MOCKS.items():
        (directory / name).write_text(f"#!/bin/bash\n{commands}\n")
        (directory / name).chmod(0o755)
    environment = {"PATH": f"{directory}:/usr/bin:/bin", "TMPDIR": str(directory), "SLURM_JOB_ID": "1",
                   "SLURMD_NODENAME": f"{HOST_PREFIX}00001", "SLURM_JOB_NODELIST": "any",
                   "SLURM_JOB_NUM_NODES": str(HOST_COUNT), "SLURM_JOB_CPUS_PER_NODE": f"128(x{HOST_COUNT})",
                   "SILENT_HOST": "none", **variables}
    with (directory / "job.log").open("w") as log_file:
        result = subprocess.run(["bash", REPOSITORY / "scripts/campaign.sbatch", "program", "campaign", "input.toml"],
                                cwd=directory, env=environment, stdout=log_file, stderr=log_file, timeout=2 * TIMEOUT_S)
    assert result.returncode == 75, (directory / "job.log").read_text()
    return [(name, int(count)) for name, count in map(str.split, (directory / "steps").read_text().splitlines())]


@pytest.mark.parametrize("silent_host_count", [0, 1])
def test_restart_reaches_all_hosts_in_few_job_steps(tmp_path, silent_host_count):
    steps = run_job_script(tmp_path, SILENT_HOST=f"{HOST_PREFIX}04321" if silent_host_count else "none")
    assert [count for name, count in steps if name == "nodes"][1] == 8 * (HOST_COUNT - silent_host_count)
    round_count = steps.count(("probe", HOST_COUNT))
    assert sum(name == "probe" for name, _ in steps) <= round_count * (100 if silent_host_count else 1)
    assert (tmp_path / "requeues").read_text() == "requeue 1\n"


def test_requeue_waits_for_the_controller(tmp_path):
    run_job_script(tmp_path, OUTAGE_LINES="down\n" * 4)
    assert (tmp_path / "requeues").read_text() == "requeue 1\n"
