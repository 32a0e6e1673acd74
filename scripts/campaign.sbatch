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
control_directory=$2/job-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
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

# The epilog of each task. It tells this script that the run has ended, and requeues the job itself if the script's host
# has failed, which Slurm ignores under --no-kill. Slurm kills an epilog after 5 s.
report_end() {
  local ended_file step archive_state
  ended_file=$data_directory/$(printf n%02d "$SLURM_PROCID")/ended
  [[ -s $ended_file ]] && read -r step archive_state <"$ended_file" || return 0
  if [[ $archive_state == settled ]]; then touch "$control_directory/settled"; fi
  # At most 7 tasks continue, which bounds the requests to Slurm's controller.
  mkdir "$control_directory/ended-$((SLURM_PROCID % 7))" 2>/dev/null || return 0
  for _ in {1..30}; do
    has_control_file acknowledged && return 0
    sleep 0.1
  done
  # scancel ends the script too.
  [[ $(squeue --noheader --format=%T --jobs "$SLURM_JOB_ID") == RUNNING ]] || return 0
  if ((step > first_step)); then scontrol requeue "$SLURM_JOB_ID"; else scancel "$SLURM_JOB_ID"; fi
}

# Listing the directory refreshes the cache of an NFS client.
has_control_file() { [[ $(ls "$control_directory") == *"$1"* ]]; }

# Also in the epilog. Creates a file in exited-hosts after the last task of this host, however the tasks have ended.
record_task_exit() {
  local directory=$control_directory/exited-tasks/$SLURMD_NODENAME group task_count repeat_count host_count=0 files
  mkdir -p "$directory" && touch "$directory/$SLURM_PROCID" || return 0
  # The format is 2(x3),1. An epilog has the SLURM_GTIDS of the batch script.
  for group in ${SLURM_STEP_TASKS_PER_NODE//,/ }; do
    read -r task_count repeat_count <<<"${group//[^0-9]/ }"
    (((host_count += ${repeat_count:-1}) > SLURM_NODEID)) && break
  done
  files=("$directory"/*)
  ((${#files[@]} == task_count)) || return 0
  touch "$control_directory/exited-hosts/$SLURMD_NODENAME"
}

# srun waits for the tasks of a failed host, which Slurm removes from the job's host list.
have_all_hosts_exited() {
  local exited_hosts host_list hosts
  exited_hosts=$(ls "$control_directory/exited-hosts") && [[ -n $exited_hosts ]] &&
    host_list=$(squeue --noheader --format=%N --jobs "$SLURM_JOB_ID") && [[ -n $host_list ]] &&
    hosts=$(scontrol show hostnames "$host_list") &&
    [[ -n $hosts && -z $(comm -23 <(sort <<<"$hosts") <(sort <<<"$exited_hosts")) ]]
}

wait_for_end() {
  until have_all_hosts_exited; do
    for _ in {1..60}; do
      has_control_file ended && return 0
      sleep 0.5
    done
  done
}

# Returns 30 s after the last heartbeat of a running or stopping node, or after the cluster has completed the archive.
wait_for_archive() {
  local unchanged_time_s=0 value last_value='' files=("$NUDGE_HEARTBEAT_FILE"{,-running})
  while ((unchanged_time_s++ < 30)); do
    sleep 1
    has_control_file settled && continue
    # Opening a file refreshes the cache of an NFS client.
    value=$({ cat "${files[@]}" || true; stat --format=%y "${files[@]}" || true; } 2>/dev/null)
    if [[ $value != "$last_value" || ! -d $control_directory ]]; then unchanged_time_s=0; fi
    last_value=$value
  done
}

# Ends the tasks that outlast the run, such as a frozen one. Nodes stay while a consumer reads.
cancel_remaining_tasks() {
  wait_for_end
  touch "$control_directory/acknowledged"
  # A node without a quorum can't rule out that others hold steps that are not archived. srun forwards the signal.
  has_control_file settled || kill -USR1 "$1"
  wait_for_archive
  if [[ $("$program" status --archive "$archive_directory") == *$'\nconsumer '* ]]; then sleep 270; fi
  echo "the run has ended; cancelling its remaining tasks" >&2
  kill "$1"
}

mkdir -p "$control_directory"/exited-{tasks,hosts}
{
  echo '#!/usr/bin/env bash'
  declare -p PATH data_directory control_directory first_step
  declare -f record_task_exit report_end has_control_file
  echo 'record_task_exit; report_end'
} >"$control_directory/epilog"
chmod +x "$control_directory/epilog"
# Nodes that stop without a quorum write `ended` only after all nodes have ceased to update the files with this prefix.
NUDGE_HEARTBEAT_FILE=$(realpath "$control_directory")/heartbeat
export NUDGE_HEARTBEAT_FILE

# The run survives the death of a node or a task, so Slurm must not end the others. Without SLURM_PTY_PORT, srun
# cancels all tasks when a host that has rebooted resets its I/O connection.
if [[ $(srun --help) == *--oom-kill-step* ]]; then step_options+=(--oom-kill-step=0); fi
SLURM_PTY_PORT=0 srun --no-kill --kill-on-bad-exit=0 --wait=0 --task-epilog="$(realpath "$control_directory/epilog")" \
  "${step_options[@]}" "$program" node "$@" \
  --default-scale "${SLURM_NTASKS:-$((SLURM_JOB_NUM_NODES * ${SLURM_NTASKS_PER_NODE:-1}))}" \
  --data-dir "$data_directory" --archive "$archive_directory" --secret-file "$secret_file" &
srun_pid=$!
cancel_remaining_tasks "$srun_pid" &
exit_code=0
wait "$srun_pid" || exit_code=$?
kill $! 2>/dev/null || true
# The epilog of a cancelled task may still create files.
rm -rf "$control_directory" || true

# srun returns the worst exit code of its tasks, so one killed task hides the outcome. A job that advanced the archive
# is therefore requeued. If the run has finished or fails again, the next job ends without advancing it.
last_step=$(get_archived_step) || last_step=0
if ((exit_code != 0 && last_step > first_step)); then
  echo "archived step $last_step; requeueing job $SLURM_JOB_ID" >&2
  scontrol requeue "$SLURM_JOB_ID"
fi
exit "$exit_code"
