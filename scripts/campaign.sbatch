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
script_host=$SLURMD_NODENAME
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

# The epilog of each task. It tells this script that the run has ended. If the archive is complete and the script's host
# has failed, which Slurm ignores under --no-kill, it ends the job itself. Slurm kills an epilog after 5 s.
report_end() {
  local ended_file step archive_state
  ended_file=$data_directory/$(printf n%02d "$SLURM_PROCID")/ended
  [[ -s $ended_file ]] && read -r step archive_state <"$ended_file" || return 0
  if [[ $archive_state != settled ]]; then
    touch "$control_directory/ended"
    return 0
  fi
  touch "$control_directory/settled"
  # At most 7 tasks continue, which bounds the requests to Slurm's controller.
  mkdir "$control_directory/ended-$((SLURM_PROCID % 7))" 2>/dev/null || return 0
  for _ in {1..30}; do
    has_control_file acknowledged && return 0
    sleep 0.1
  done
  end_job_without_script "$step"
}

get_job_state() { squeue --noheader --format=%T --jobs "$SLURM_JOB_ID"; }

# $1 is the last archived step.
end_job_without_script() {
  # scancel ends the script too.
  [[ $(get_job_state) == RUNNING ]] || return 0
  if (($1 > first_step)); then scontrol requeue "$SLURM_JOB_ID"; else scancel "$SLURM_JOB_ID"; fi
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

# srun waits for the tasks of a failed host, which Slurm removes from this list.
list_job_hosts() {
  local host_list
  host_list=$(squeue --noheader --format=%N --jobs "$SLURM_JOB_ID") && [[ -n $host_list ]] &&
    scontrol show hostnames "$host_list"
}

# True if each host of the job has a file in one of the given directories.
have_all_hosts_reported() {
  local reported_hosts hosts
  reported_hosts=$(find "$@" -type f -printf '%f\n') && [[ -n $reported_hosts ]] && hosts=$(list_job_hosts) &&
    [[ -n $hosts && -z $(comm -23 <(sort <<<"$hosts") <(sort <<<"$reported_hosts")) ]]
}

have_all_hosts_exited() { have_all_hosts_reported "$control_directory/exited-hosts"; }

# True if the main thread of process $1, whose /proc status is $2, has had no context switch since a call 300 s ago.
# The longest wait of that thread, for a file of the campaign directory, times out after 60 s.
is_node_hung() {
  declare -gA switch_counts switch_times_s
  [[ $2 =~ voluntary_ctxt_switches:.([1-9][0-9]*).nonvoluntary_ctxt_switches:.([0-9]+) ]] || return 1
  local switch_count=$((BASH_REMATCH[1] + BASH_REMATCH[2]))
  if [[ ${switch_counts[$1]:-} != "$switch_count" ]]; then
    switch_counts[$1]=$switch_count
    switch_times_s[$1]=$SECONDS
  fi
  ((SECONDS - ${switch_times_s[$1]} >= 300))
}

# True if a node of this job exists on this host, and is neither hung nor suspended by a signal or a debugger.
has_live_node() {
  local file status result=1
  while read -r file; do
    status=$(cat "${file%cmdline}status" 2>/dev/null) || continue
    [[ $status == $'Name:\tsrun\n'* || $status == *$'\nState:\t'[Tt]* ]] || is_node_hung "${file//[^0-9]/}" "$status" || result=0
  done < <(grep --files-with-matches --no-messages --null-data --line-regexp --fixed-strings \
    --regexp="$data_directory" /proc/[0-9]*/cmdline)
  return "$result"
}

# True if each host confirms that it has no live node. One that can't write the campaign directory does not confirm.
are_all_hosts_idle() {
  local directory result=0
  directory=$(mktemp --directory "$control_directory/queries/XXXXXX") || return 1
  sleep 10
  have_all_hosts_reported "$directory" "$control_directory/exited-hosts" || result=1
  rm -rf "$directory"
  return "$result"
}

answer_idle_queries() {
  local idle_count=0 directory
  while true; do
    sleep 2
    if has_live_node; then idle_count=0; else ((++idle_count)); fi
    # A node that executes itself again has no command line for a moment.
    ((idle_count >= 2)) || continue
    for directory in "$control_directory"/queries/*/; do has_live_node || touch "$directory$SLURMD_NODENAME" || true; done
  done 2>/dev/null
}

# A monitor that always ignored SIGTERM would delay the end of the job by Slurm's KillWait.
exit_if_job_ends() {
  local state
  state=$(get_job_state) && [[ $state != RUNNING ]] || return 0
  kill -KILL "$responder_pid"
  exit 0
}

# Runs on each host, in a job step of its own, and ends the job if the script's host has failed.
monitor_host() {
  local hosts step is_interrupted
  # A stop signal for the nodes reaches all steps of the job.
  trap '' USR1 INT TERM
  answer_idle_queries &
  responder_pid=$!
  trap 'is_interrupted=1; exit_if_job_ends' TERM
  touch "$control_directory/monitors/$SLURMD_NODENAME"
  while true; do
    # The interval grows with the rank, which bounds the requests to Slurm's controller.
    sleep $((10 + 5 * SLURM_PROCID)) &
    wait $!
    is_interrupted=0
    if has_live_node || ! hosts=$(list_job_hosts) || grep --quiet --line-regexp "$script_host" <<<"$hosts"; then
      continue
    fi
    if have_all_hosts_exited || { has_control_file ended && are_all_hosts_idle; }; then
      step=$(set -o pipefail && get_archived_step)
      # SIGTERM also ends the commands above (status 143), which invalidates their results.
      (($? == 143 || is_interrupted)) || end_job_without_script "${step:-0}"
    fi
  done
}

# Writes the script $1, which runs the commands $2 with the functions of this one.
write_control_script() {
  {
    echo '#!/usr/bin/env bash'
    declare -p PATH program archive_directory data_directory control_directory first_step script_host
    declare -f
    echo "$2"
  } >"$control_directory/$1"
  chmod +x "$control_directory/$1"
}

start_host_monitors() {
  local files
  if ((SLURM_JOB_NUM_NODES == 1)); then
    answer_idle_queries &
    return
  fi
  write_control_script monitor monitor_host
  # With --overlap and --mem=0, this step takes no resources from that of the nodes.
  SLURM_PTY_PORT=0 srun "${survival_options[@]}" --overlap --mem=0 --job-name=monitor --ntasks="$SLURM_JOB_NUM_NODES" \
    --ntasks-per-node=1 --cpus-per-task=1 bash "$control_directory/monitor" &>/dev/null &
  for _ in {1..300}; do
    files=("$control_directory"/monitors/*)
    ((${#files[@]} < SLURM_JOB_NUM_NODES)) || return 0
    sleep 0.1
  done
  echo "warning: the monitor step has not started on all hosts within 30 s" >&2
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

# A live node that can't write the campaign directory has no heartbeat. It exits by itself at its archive deadline.
wait_for_live_nodes() {
  until are_all_hosts_idle || has_control_file settled; do sleep 5; done
  if has_control_file settled; then wait_for_archive; fi
}

# Ends the tasks that outlast the run, such as a frozen one. Nodes stay while a consumer reads.
cancel_remaining_tasks() {
  wait_for_end
  touch "$control_directory/acknowledged" || true
  # A node without a quorum can't rule out that others hold steps that are not archived. srun forwards the signal.
  has_control_file settled || kill -USR1 "$1"
  wait_for_archive
  if [[ $("$program" status --archive "$archive_directory") == *$'\nconsumer '* ]]; then sleep 270; fi
  has_control_file settled || wait_for_live_nodes
  echo "the run has ended; cancelling its remaining tasks" >&2
  kill "$1"
}

mkdir -p "$control_directory"/{exited-tasks,exited-hosts,monitors,queries}
write_control_script epilog 'record_task_exit; report_end'
# Nodes that stop without a quorum write `ended` only after all nodes have ceased to update the files with this prefix.
NUDGE_HEARTBEAT_FILE=$(realpath "$control_directory")/heartbeat
export NUDGE_HEARTBEAT_FILE

# The run survives the death of a node or a task, so Slurm must not end the others. Without SLURM_PTY_PORT, srun
# cancels all tasks when a host that has rebooted resets its I/O connection.
survival_options=(--no-kill --kill-on-bad-exit=0 --wait=0)
if [[ $(srun --help) == *--oom-kill-step* ]]; then survival_options+=(--oom-kill-step=0); fi
start_host_monitors
monitor_pid=$!
SLURM_PTY_PORT=0 srun "${survival_options[@]}" --task-epilog="$(realpath "$control_directory/epilog")" \
  "${step_options[@]}" "$program" node "$@" \
  --default-scale "${SLURM_NTASKS:-$((SLURM_JOB_NUM_NODES * ${SLURM_NTASKS_PER_NODE:-1}))}" \
  --data-dir "$data_directory" --archive "$archive_directory" --secret-file "$secret_file" &
srun_pid=$!
cancel_remaining_tasks "$srun_pid" &
exit_code=0
wait "$srun_pid" || exit_code=$?
kill $! "$monitor_pid" 2>/dev/null || true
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
