#!/usr/bin/env bash
# Runs a campaign as a Slurm job that requeues itself until the last step is archived.
#
#   sbatch --nodes=64 --cpus-per-task=32 --time=12:00:00 campaign.sbatch PROGRAM CAMPAIGN_DIRECTORY WORKLOAD [OPTION...]
#
# CAMPAIGN_DIRECTORY is on a shared file system. OPTIONs are those of `node`, such as --keep-last 2 --keep-every 400.
# The data directories are on each node's own disk, under NUDGE_SCRATCH or else TMPDIR.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=USR1@600
set -euo pipefail

program=$1
archive_directory=$2/archive
secret_file=$2/secret
shift 2
data_directory=${NUDGE_SCRATCH:-${TMPDIR:-/tmp}}/nudge-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}

get_archived_step() { "$program" status --archive "$archive_directory" 2>/dev/null | sed -n 's/^committed_step: //p'; }

mkdir -p "$archive_directory"
[[ -s $secret_file ]] || (umask 077 && head --bytes 32 /dev/urandom | base64 >"$secret_file")
first_step=$(get_archived_step) || first_step=0

# Unless sbatch was given a task count, srun would start as many tasks as happen to fit the allocated hosts.
step_options=(--cpus-per-task="${SLURM_CPUS_PER_TASK:-1}")
if [[ -z ${SLURM_NTASKS:-} && -z ${SLURM_NTASKS_PER_NODE:-} ]]; then
  min_cpu_count=$(tr , '\n' <<<"$SLURM_JOB_CPUS_PER_NODE" | sed 's/(.*//' | sort --numeric-sort | sed -n 1p)
  step_options=(--ntasks="$SLURM_JOB_NUM_NODES" --ntasks-per-node=1 --cpus-per-task="${SLURM_CPUS_PER_TASK:-$min_cpu_count}")
fi

# The run survives the death of a node or a task, so Slurm must not end the others.
if [[ $(srun --help) == *--oom-kill-step* ]]; then step_options+=(--oom-kill-step=0); fi
exit_code=0
srun --no-kill --kill-on-bad-exit=0 --wait=0 "${step_options[@]}" "$program" node "$@" \
  --default-scale "${SLURM_NTASKS:-$((SLURM_JOB_NUM_NODES * ${SLURM_NTASKS_PER_NODE:-1}))}" \
  --data-dir "$data_directory" --archive "$archive_directory" --secret-file "$secret_file" || exit_code=$?

# srun returns the worst exit code of its tasks, so one killed task hides the outcome. A job that advanced the archive
# is therefore requeued. If the run has finished or fails again, the next job ends without advancing it.
last_step=$(get_archived_step) || last_step=0
if ((exit_code != 0 && last_step > first_step)); then
  echo "archived step $last_step; requeueing job $SLURM_JOB_ID" >&2
  scontrol requeue "$SLURM_JOB_ID"
fi
exit "$exit_code"
