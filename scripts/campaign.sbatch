#!/usr/bin/env bash
# Runs a campaign as a Slurm job that requeues itself until the last step is archived.
#
#   sbatch --nodes=64 --cpus-per-task=32 --time=12:00:00 campaign.sbatch PROGRAM CAMPAIGN_DIRECTORY WORKLOAD [OPTION...]
#
# CAMPAIGN_DIRECTORY is on a shared file system. OPTIONs are those of `node`, such as --keep-last 2 --keep-every 400.
# The data directories are on each node's own disk, under NUDGE_SCRATCH or else TMPDIR. They do not outlive the job, and
# srun kills all tasks when one host reboots, so this script restarts srun until the run has ended and is archived.
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=USR1@600
# shellcheck disable=SC2153,SC2317 # Slurm sets the variables, and other steps call the functions.
# shellcheck disable=SC2030,SC2031 # archive_former_job changes variables in a subshell, which restores them.
set -euo pipefail

program=$1
archive_directory=$2/archive
secret_file=$2/secret
job_directory=$(realpath --canonicalize-missing "$2")/job-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
# Each restart of srun gets a subdirectory instead, since the epilogs of the former tasks may still run.
control_directory=$job_directory
script_host=$SLURMD_NODENAME
shift 2
node_arguments=("$@")
data_directory=${NUDGE_SCRATCH:-${TMPDIR:-/tmp}}/nudge-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
# srun inherits the --export of sbatch, and would then drop the variables that this script exports.
export SLURM_EXPORT_ENV=ALL

# The nodes create the missing directories of the path $1.
get_file_system_type() {
  local path=$1
  until [[ -e $path ]]; do path=$(dirname "$path"); done
  stat --file-system --format=%T "$path"
}

# Data directories in RAM survive no loss of all power, and keep their memory until they are deleted.
is_diskless=0
if [[ $(get_file_system_type "$data_directory") =~ ^(tmpfs|ramfs)$ ]]; then
  is_diskless=1
  [[ " $* " == *" --archive-interval"[\ =]* ]] || node_arguments+=(--archive-interval 10m)
fi

# Of restarts without a new commit, and of interrupted attempts to archive.
max_retry_count=3
# The wait before a restart for a host that does not answer, and that Slurm has not marked as down. Several such hosts
# may have the only copies of a record, so they get twice the default of SlurmdTimeout.
single_host_timeout_s=20
multiple_hosts_timeout_s=600
# A restarted run that has no quorum by then is stopped, so that the next job resumes it on other hosts.
quorum_timeout_s=120
min_node_count=3
max_worker_count=32

# Prints the value of the top-level key $1 in the output of `status --json`, where no string can start a line.
get_json_value() { sed -n "s/^  \"$1\": \"\?\([^\",]*\).*/\1/p"; }

# Prints 0 for an archive without a step, and fails if the archive is unreadable.
get_archived_step() {
  local files status
  files=$(ls "$archive_directory/") || return
  [[ $files == *.manifest* ]] || { echo 0 && return; }
  status=$("$program" status --json --archive "$archive_directory") || return
  get_json_value committed_step <<<"$status"
}

# Retries for 30 s.
wait_for_archived_step() {
  for _ in {1..6}; do
    get_archived_step && return
    sleep 5
  done
  return 1
}

mkdir -p "$archive_directory"
[[ -s $secret_file ]] || (umask 077 && head --bytes 32 /dev/urandom | base64 >"$secret_file")
# A wrong 0 costs at most one further job.
first_step=$(wait_for_archived_step) || first_step=0

# Expands Slurm's format 2(x3),1 to one number per line.
expand_counts() {
  local group count repeat_count
  for group in ${1//,/ }; do
    read -r count repeat_count <<<"${group//[^0-9]/ }"
    for ((repeat_count = ${repeat_count:-1}; repeat_count > 0; --repeat_count)); do echo "$count"; done
  done
}

# Prints the number of this host's NUMA domains if a task of $1 CPUs would get all its cores, and otherwise 1.
count_memory_domains() {
  local cores
  cores=$(lscpu --parse=NODE,CORE | grep --invert-match '^#' | sort --unique)
  if (($1 < $(wc --lines <<<"$cores"))); then echo 1; else cut --delimiter=, --fields=1 <<<"$cores" | uniq | wc --lines; fi
}

# For $1 CPUs in $2 NUMA domains: as many nodes in each domain as keep them within max_worker_count.
count_nodes_per_host() { echo $(($2 * (($1 / $2 + max_worker_count - 1) / max_worker_count))); }

binding_options=() task_hosts=''
# The hosts of the current srun, one per line.
step_hosts=$(scontrol show hostnames "$SLURM_JOB_NODELIST")
# Unless sbatch was given a task count, srun would start as many tasks as happen to fit the allocated hosts.
if [[ -z ${SLURM_NTASKS:-} && -z ${SLURM_NTASKS_PER_NODE:-} ]]; then
  cpus_per_task=${SLURM_CPUS_PER_TASK:-$(expand_counts "$SLURM_JOB_CPUS_PER_NODE" | sort --numeric-sort | sed -n 1p)}
  domain_count=$(count_memory_domains "$cpus_per_task")
  nodes_per_host=$(count_nodes_per_host "$cpus_per_task" "$domain_count")
  cpus_per_task=$((cpus_per_task / nodes_per_host))
  tasks_per_host="$nodes_per_host(x$SLURM_JOB_NUM_NODES)"
  layout_options=(--ntasks="$((nodes_per_host * SLURM_JOB_NUM_NODES))" --ntasks-per-node="$nodes_per_host")
  if ((domain_count > 1)); then
    layout_options+=(--distribution=block:block)
    binding_options=(--cpu-bind=cores --mem-bind=local)
  fi
else
  tasks_per_host=$SLURM_TASKS_PER_NODE
  cpus_per_task=${SLURM_CPUS_PER_TASK:-1}
  layout_options=()
fi
declare -A task_counts
while read -r host task_count; do task_counts[$host]=$task_count; done < <(
  paste <(echo "$step_hosts") <(expand_counts "$tasks_per_host"))
default_scale=${SLURM_NTASKS:-$((SLURM_JOB_NUM_NODES * ${SLURM_NTASKS_PER_NODE:-1}))}

# The run survives the death of a node or a task, so Slurm must not end the others.
survival_options=(--no-kill --kill-on-bad-exit=0 --wait=0)
if [[ $(srun --help) == *--oom-kill-step* ]]; then survival_options+=(--oom-kill-step=0); fi

# The epilog of each task. It tells this script that the run has ended. If the archive is complete and the script's host
# has failed, which Slurm ignores under --no-kill, it ends the job itself. Slurm kills an epilog after 5 s.
report_end() {
  local ended_file step archive_state
  ended_file=$data_directory/$SLURMD_NODENAME-$SLURM_LOCALID/ended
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

# Waits while Slurm's controller is down, and gives up after it has refused 3 times.
requeue_job() {
  local refusal_count=0
  until scontrol requeue "$SLURM_JOB_ID"; do
    if get_job_state >/dev/null && ((++refusal_count >= max_retry_count)); then return 1; fi
    sleep 5
  done
}

# $1 is the step from which the next job would continue.
end_job_without_script() {
  # scancel ends the script too.
  [[ $(get_job_state) == RUNNING ]] || return 0
  if (($1 > first_step)); then scontrol requeue "$SLURM_JOB_ID"; else scancel "$SLURM_JOB_ID"; fi
}

# Listing the directory refreshes the cache of an NFS client.
has_control_file() { [[ $(ls "$control_directory") == *"$1"* ]]; }

# Also in the epilog. Creates a file in exited-hosts after the last task of this host, however the tasks have ended.
record_task_exit() {
  local directory=$control_directory/exited-tasks/$SLURMD_NODENAME task_count files
  mkdir -p "$directory" && touch "$directory/$SLURM_PROCID" || return 0
  # An epilog has the SLURM_GTIDS of the batch script.
  task_count=$(expand_counts "$SLURM_STEP_TASKS_PER_NODE" | sed -n "$((SLURM_NODEID + 1))p")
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

# Prints the lines of $1 that $2 lacks.
subtract_hosts() { comm -23 <(sort <<<"$1") <(sort <<<"$2"); }

list_remaining_step_hosts() {
  local hosts
  hosts=$(list_job_hosts) && comm -12 <(sort <<<"$hosts") <(sort <<<"$step_hosts")
}

# True if each remaining host of the step has a file in one of the given directories.
have_all_hosts_reported() {
  local reported_hosts hosts
  reported_hosts=$(find "$@" -type f -printf '%f\n') && [[ -n $reported_hosts ]] && hosts=$(list_remaining_step_hosts) &&
    [[ -n $hosts && -z $(subtract_hosts "$hosts" "$reported_hosts") ]]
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
    [[ $status == $'Name:\tsrun\n'* || $status == $'Name:\tnudge-watchdog\n'* || $status == *$'\nState:\t'[Tt]* ]] ||
      is_node_hung "${file//[^0-9]/}" "$status" || result=0
  done < <(grep --files-with-matches --no-messages --null-data --line-regexp --fixed-strings \
    -e "$data_directory" /proc/[0-9]*/cmdline)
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
  local state pid
  state=$(get_job_state) && [[ $state != RUNNING ]] || return 0
  for pid in $(jobs -p); do kill -KILL "$pid"; done 2>/dev/null
  # Slurm starts no further step, so the script can no longer restart the nodes to archive their disks. A node that is
  # still starting may exit without having done so. One without a quorum exits only after most of KillWait, so the
  # unlocked directories come first.
  if has_live_node && ! has_control_file settled; then (archive_disks) >/dev/null || true; fi
  while has_live_node; do sleep 0.5; done
  archive_remaining_commits
  exit 0
}

# Retries until Slurm kills it: the archive may be unavailable, or another step may hold the locks.
archive_remaining_commits() {
  # The script deletes the control directory before it exits.
  until [[ -d $archive_directory && ! -d $control_directory ]] || has_control_file settled; do
    (archive_disks) >/dev/null && return
    sleep 1
  done
}

# Runs on each host, in a job step of its own, and ends the job if the script's host has failed. It archives the disks
# of dead nodes when the job ends.
monitor_host() {
  local hosts step own_step is_interrupted
  # A child can miss the signal that kills this shell, and Slurm keeps the job until the step's output is closed.
  exec &>/dev/null
  # A stop signal for the nodes reaches all steps of the job.
  trap '' USR1 INT TERM
  answer_idle_queries &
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
      # SIGTERM also ends these commands, which invalidates their results.
      if step=$(get_archived_step) && read -r _ _ own_step _ < <(report_disk) && ((!is_interrupted)); then
        # All monitors archive their disks when the job ends.
        end_job_without_script $((own_step > step ? own_step : step))
      fi
    fi
  done
}

# Only archives when the job ends. $1 is row or column: see start_backup_monitors.
run_backup_monitor() {
  # As in monitor_host.
  exec &>/dev/null
  trap '' USR1 INT
  trap exit_if_job_ends TERM
  touch "$control_directory/monitors/$SLURMD_NODENAME.$1"
  while true; do
    sleep 10 &
    wait $!
  done
}

# Writes the script $1, which runs the commands $2 with the functions of this one.
write_control_script() {
  {
    echo '#!/usr/bin/env bash'
    declare -p PATH program archive_directory data_directory control_directory first_step script_host step_hosts
    declare -f
    echo "$2"
  } >"$control_directory/$1" && chmod +x "$control_directory/$1"
}

# Runs the command in $3... once on each host of $2, as a step named $1 that takes no resources from that of the nodes.
# Host lists go to srun as files, because Linux limits an argument to 128 KiB.
run_on_hosts() {
  local host_count
  host_count=$(wc --lines <<<"$2")
  srun "${survival_options[@]}" --overlap --mem=0 --job-name="$1" --nodelist=/dev/fd/9 --nodes="$host_count" \
    --ntasks="$host_count" --ntasks-per-node=1 --cpus-per-task=1 --input=none "${@:3}" 9<<<"$2" 2>/dev/null
}

# A reboot also ends this step, and may spare that of the nodes.
run_host_monitors() {
  local hosts=$step_hosts
  while true; do
    run_on_hosts monitor "$hosts" bash "$control_directory/monitor" >/dev/null || true
    until sleep 5 && hosts=$(list_remaining_step_hosts); do :; done
  done
}

# Waits up to 30 s until the directory $1 has $2 files, which the tasks of the step $3 create.
wait_for_step_start() {
  local deadline=$((SECONDS + 30))
  while ((SECONDS < deadline)); do
    (($(find "$1" -type f | wc --lines) < $2)) || return 0
    sleep 0.1
  done
  echo "warning: the step $3 has not started on all hosts within 30 s" >&2
}

# A reboot ends all steps of its host, and the job may end before they are replaced. So the hosts form a square, with one
# step for each row and each column, and every other host keeps one of its two.
start_backup_monitors() {
  local width=1 index hosts axis
  while ((width * width < $1)); do ((++width)); done
  for axis in row column; do
    for ((index = 0; index < width; ++index)); do
      hosts=$(awk -v axis="$axis" -v width="$width" -v selected="$index" \
        '(axis == "row" ? int((NR - 1) / width) : (NR - 1) % width) == selected' <<<"$step_hosts")
      [[ -z $hosts ]] || run_on_hosts monitor "$hosts" bash "$control_directory/backup-monitor" "$axis" >/dev/null &
    done
  done
}

# On one host, no reboot can end a step alone. There the nodes start first, and stay step 0 for sattach and sstat.
wait_for_node_step() {
  while [[ $(squeue --steps --noheader --format=%j --jobs "$SLURM_JOB_ID") != *nodes* ]]; do sleep 0.5; done
}

# Sets monitor_pid.
start_host_monitors() {
  local task_count
  if ((SLURM_JOB_NUM_NODES == 1 && restart_count == 0)); then
    { wait_for_node_step && run_host_monitors; } &
    monitor_pid=$!
    return
  fi
  run_host_monitors &
  monitor_pid=$!
  task_count=$(wc --lines <<<"$step_hosts")
  if ((task_count > 1)); then
    start_backup_monitors "$task_count"
    task_count=$((3 * task_count))
  fi
  wait_for_step_start "$control_directory/monitors" "$task_count" monitor
}

# Slurm sends a stop signal once, to the steps that exist then. This one has no other host, so it outlives a reboot.
record_stop_signal() {
  trap 'is_signalled=1' USR1 INT TERM
  touch "$job_directory/listeners/$SLURMD_NODENAME"
  until ((${is_signalled:-0})) && touch "$NUDGE_STOP_FILE"; do sleep 0.2; done
}

start_signal_recorder() {
  {
    if ((SLURM_JOB_NUM_NODES == 1)); then wait_for_node_step; fi
    run_on_hosts stop-signal "$script_host" bash -c "$(format_call record_stop_signal)"
  } &
  ((SLURM_JOB_NUM_NODES == 1)) || wait_for_step_start "$job_directory/listeners" 1 stop-signal
}

is_stop_requested() { [[ -e $NUDGE_STOP_FILE ]]; }

# Prints a command for `bash -c` that calls the function $1. It does not depend on the campaign directory.
format_call() {
  declare -p program archive_directory data_directory job_directory
  declare -f get_json_value "$1"
  echo "$1"
}

# $1 is the process id of srun.
wait_for_end() {
  local start_time_s=$SECONDS
  until have_all_hosts_exited; do
    for _ in {1..60}; do
      has_control_file ended && return 0
      sleep 0.5
    done
    ((restart_count > 0)) || continue
    if ((SECONDS - start_time_s >= quorum_timeout_s)) && has_control_file heartbeat-paused &&
      ! has_control_file heartbeat-running; then
      touch "$NUDGE_STOP_FILE" || true
    fi
    # For nodes that have started between the signal and the creation of the file, too.
    if is_stop_requested; then kill -USR1 "$1"; fi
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
  wait_for_end "$1"
  touch "$control_directory/acknowledged" || true
  # A node without a quorum can't rule out that others hold steps that are not archived. srun forwards the signal.
  has_control_file settled || kill -USR1 "$1"
  wait_for_archive
  if [[ $("$program" status --json --archive "$archive_directory" | get_json_value consumers) == '{' ]]; then
    sleep 270
  fi
  has_control_file settled || wait_for_live_nodes
  echo "the run has ended; cancelling its remaining tasks" >&2
  kill "$1"
}

prepare_control_directory() {
  mkdir -p "$control_directory"/{exited-tasks,exited-hosts,monitors,queries} &&
    write_control_script epilog 'record_task_exit; report_end' && write_control_script monitor monitor_host &&
    write_control_script backup-monitor "run_backup_monitor \"\$1\""
}

# Runs the nodes on step_hosts with layout_options, which may read task_hosts from descriptor 9, and sets exit_code.
run_nodes() {
  local former_monitor_steps srun_pid
  until prepare_control_directory; do sleep 5; done
  # Nodes that stop without a quorum write `ended` only after all nodes have ceased to update the files with this prefix.
  export NUDGE_HEARTBEAT_FILE=$control_directory/heartbeat
  # The former monitors stay until now, in case Slurm ends the job between two steps of the nodes.
  stop_monitor_restarts
  former_monitor_steps=$(list_steps monitor) || true
  start_host_monitors
  cancel_steps <<<"$former_monitor_steps"
  # A stop signal must not kill a node before it has installed its handler.
  srun "${survival_options[@]}" --job-name=nodes --task-epilog="$control_directory/epilog" "${layout_options[@]}" \
    "${binding_options[@]}" --cpus-per-task="$cpus_per_task" bash -c 'trap "" USR1 INT TERM && exec "$@"' bash \
    "$program" node "${node_arguments[@]}" --restart --default-scale "$default_scale" \
    --data-dir "$data_directory" --archive "$archive_directory" --secret-file "$secret_file" 9<<<"$task_hosts" &
  srun_pid=$!
  cancel_remaining_tasks "$srun_pid" &
  exit_code=0
  wait "$srun_pid" || exit_code=$?
  kill $! 2>/dev/null || true
}

stop_monitor_restarts() {
  if [[ -n ${monitor_pid:-} ]]; then kill "$monitor_pid" 2>/dev/null || true; fi
  monitor_pid=''
}

# True if no task of the last srun was killed, lost with its host or never started.
have_all_nodes_exited_normally() {
  ((exit_code < 128)) && [[ -z $(subtract_hosts "$step_hosts" "$(ls "$control_directory/exited-hosts")") ]]
}

# Prints the ids of the steps named $1.
list_steps() {
  squeue --steps --noheader --format='%i %j' --jobs "$SLURM_JOB_ID" | awk -v name="$1" '$2 == name {print $1}'
}

# Reads the step ids from stdin.
cancel_steps() { xargs --no-run-if-empty scancel --signal=KILL 2>/dev/null || true; }

kill_steps() { list_steps "$1" | cancel_steps || true; }

# Prints "HOST STATE STEP ANSWER" for this host's data directories. STATE is that of `status`, empty or unreadable.
# ANSWER is "archived" only if the archive has all that they must keep.
report_disk() {
  local logs=("$data_directory/$SLURMD_NODENAME"-[0-9]*/control.log) status answer=unarchived
  if [[ ! -e ${logs[0]} ]]; then
    echo "$SLURMD_NODENAME empty 0 archived"
  elif status=$(timeout 60 "$program" status --json --data-dir "${logs[@]%/*}"); then
    if timeout 50 "$program" archive --check --data-dir "${logs[@]%/*}" --archive "$archive_directory" >/dev/null; then
      answer=archived
    fi
    echo "$SLURMD_NODENAME $(get_json_value state <<<"$status") $(get_json_value committed_step <<<"$status") $answer"
  else
    echo "$SLURMD_NODENAME unreadable 0 unarchived"
  fi
}

# Prints the report_disk of each host of $1 that answers. One that does not makes srun cancel the tasks of the others,
# so those are asked again, in 32 groups. Slurm limits the number of steps in a job.
query_disks() {
  local reports missing_hosts index group_size
  # A task prolog may print further lines, and SLURM_LABELIO puts the rank before each.
  reports=$(run_on_hosts probe "$1" --time=2 bash -c "$(format_call report_disk)" |
    grep --only-matching --extended-regexp '[^ ]+ [a-z]+ [0-9]+ (un)?archived$') || true
  if [[ -n $reports ]]; then echo "$reports"; fi
  [[ $1 == *$'\n'* ]] || return 0
  mapfile -t missing_hosts < <(subtract_hosts "$1" "$(list_reporting_hosts "$reports")")
  group_size=$(((${#missing_hosts[@]} + 31) / 32))
  for ((index = 0; index < ${#missing_hosts[@]}; index += group_size)); do
    # The pipe keeps the lines of the groups apart.
    query_disks "$(printf '%s\n' "${missing_hosts[@]:index:group_size}")" | grep --line-buffered . &
  done
  wait
}

list_reporting_hosts() { cut --delimiter=' ' --fields=1 <<<"$1"; }

# Writes to the archive what it lacks of this host's data directories, and fails if it could not write all of that.
archive_disks() {
  local log pid pids=() result=0
  for log in "$data_directory/$SLURMD_NODENAME"-[0-9]*/control.log; do
    [[ -e $log ]] || continue
    "$program" archive --data-dir "${log%/*}" --archive "$archive_directory" &
    pids+=($!)
  done
  # 75 means that a step needs the records of other directories.
  for pid in "${pids[@]}"; do wait "$pid" || (($? == 75)) || result=1; done
  return "$result"
}

# Prints one line for each task of the hosts $1.
list_task_hosts() {
  local host index
  for host in $1; do
    for ((index = 0; index < ${task_counts[$host]}; ++index)); do echo "$host"; done
  done
}

# Waits until the job's hosts answer or are down, or a stop is requested. Sets step_hosts and disk_reports.
wait_for_hosts() {
  local start_time_s=$SECONDS job_hosts missing_count timeout_s archive_pid=''
  for ((; ; )); do
    # Tasks that srun could not reach would keep their directories locked.
    kill_steps nodes
    if job_hosts=$(list_job_hosts) && disk_reports=$(query_disks "$job_hosts") && [[ -n $disk_reports ]]; then
      step_hosts=$(grep --line-regexp --fixed-strings --file=<(list_reporting_hosts "$disk_reports") <<<"$job_hosts")
      missing_count=$(subtract_hosts "$job_hosts" "$step_hosts" | wc --lines)
      timeout_s=$multiple_hosts_timeout_s
      if ((missing_count == 1 && $(list_task_hosts "$step_hosts" | wc --lines) >= min_node_count)); then
        timeout_s=$single_host_timeout_s
      fi
      if ((missing_count == 0 || SECONDS - start_time_s >= timeout_s)) || is_stop_requested; then break; fi
      # Once Slurm ends the job, it starts no further step, so the hosts archive while they wait.
      if has_unarchived_steps && ! kill -0 "$archive_pid" 2>/dev/null; then
        run_on_hosts archive "$step_hosts" bash -c "$(format_call archive_disks)" >/dev/null &
        archive_pid=$!
      fi
    fi
    sleep 2
  done
  # That step locks the directories.
  for _ in {1..30}; do
    kill -0 "$archive_pid" 2>/dev/null || return 0
    kill_steps archive
    sleep 1
  done
}

get_disk_step() { cut --delimiter=' ' --fields=3 <<<"$disk_reports" | sort --numeric-sort | tail --lines=1; }

# False only if each host of disk_reports has found in the archive all steps that its directories must keep.
has_unarchived_steps() { grep --quiet --invert-match ' archived$' <<<"$disk_reports"; }

# Deletes data_directory on the hosts $1, if it is in RAM and disk_reports shows that all of them have archived it.
delete_archived_directories() {
  # A host that has not answered may be ahead of the archive, with copies on the others.
  ((is_diskless)) && [[ -z $(subtract_hosts "$1" "$(list_reporting_hosts "$disk_reports")") ]] &&
    ! has_unarchived_steps || return 0
  run_on_hosts cleanup "$1" --time=2 rm -rf "$data_directory" || true
}

request_stop() { until touch "$NUDGE_STOP_FILE"; do sleep 5; done; }

# Chooses the hosts of the next srun. If the run can't or must not continue, it also requests a stop, so that those nodes
# only archive their disks, and returns false if they have nothing to archive. $1 is the cause, for the log.
choose_next_step() {
  local task_count
  wait_for_hosts
  task_hosts=$(list_task_hosts "$step_hosts")
  task_count=$(wc --lines <<<"$task_hosts")
  if (($(get_disk_step) > disk_step)); then disk_step=$(get_disk_step) retry_count=0; fi
  if ((++retry_count > max_retry_count)); then
    echo "no step was committed in $max_retry_count restarts of srun" >&2
    request_stop
  elif ((task_count < min_node_count)) || [[ $disk_reports =~ \ (finished|failed)\  ]]; then
    request_stop
  fi
  if is_stop_requested; then
    has_unarchived_steps || return 1
    ((++archive_attempt_count))
  fi
  echo "$1; restarting $task_count nodes, whose disks have step $disk_step" >&2
  control_directory=$job_directory/restart-$((++restart_count))
  # Each host keeps its task count, and so its directories. Slurm may still count the former step's resources as used.
  unset SLURM_NTASKS_PER_NODE
  layout_options=(--overlap --distribution=arbitrary --nodelist=/dev/fd/9 --ntasks="$task_count"
    --nodes="$(wc --lines <<<"$step_hosts")")
}

# Returns false if the end of the last srun is final.
prepare_restart() {
  local has_exited_normally=0
  ! has_control_file settled || return 1
  if have_all_nodes_exited_normally; then has_exited_normally=1; fi
  ((archive_attempt_count < (has_exited_normally ? 1 : max_retry_count))) || return 1
  if ((has_exited_normally)) || has_control_file ended; then request_stop; fi
  choose_next_step "srun exited with code $exit_code"
}

run_nodes_until_end() {
  run_nodes
  while prepare_restart; do run_nodes; done
  stop_monitor_restarts
}

# Slurm itself requeues a job that is preempted or whose script's host has rebooted, and may kill the nodes before they
# have archived. This does it for them, if all but 2 of this job's hosts still have their directories.
archive_former_job() (
  data_directory=$former_data_directory
  job_directory=$job_directory/former-job
  NUDGE_STOP_FILE=$job_directory/stop
  hosts=$step_hosts
  disk_reports=$(query_disks "$hosts")
  disk_count=$(grep --count --invert-match --regexp=' empty ' --regexp='^$' <<<"$disk_reports") || return 0
  if ((disk_count >= SLURM_JOB_NUM_NODES - 2)) && has_unarchived_steps && mkdir "$job_directory"; then
    request_stop
    if choose_next_step "the former job has left unarchived commits"; then run_nodes_until_end; fi
    kill_steps monitor
    if ((is_diskless)); then disk_reports=$(query_disks "$hosts"); fi
  fi
  delete_archived_directories "$hosts"
)

mkdir -p "$job_directory/listeners"
# The nodes keep their directories and ports across the steps of this job. They stop at once if the file exists.
export NUDGE_STOP_FILE=$job_directory/stop NUDGE_RESTARTABLE_STEP=1
start_signal_recorder

restart_count=0 retry_count=0 archive_attempt_count=0 disk_step=$first_step
former_data_directory=${data_directory%-*}-$((${SLURM_RESTART_COUNT:-0} - 1))
if ((${SLURM_RESTART_COUNT:-0} > 0)); then archive_former_job || true; fi
run_nodes_until_end
kill_steps stop-signal
expired_pause_files=$(find "$job_directory" -name heartbeat-expired) || true
if ((is_diskless)) && step_hosts=$(list_remaining_step_hosts); then
  # This job may have archived the steps that the former one had left.
  for data_directory in "$data_directory" "$former_data_directory"; do
    disk_reports=$(query_disks "$step_hosts")
    delete_archived_directories "$step_hosts"
    ((${SLURM_RESTART_COUNT:-0} > 0)) || break
  done
fi
# The epilog of a cancelled task may still create files.
rm -rf "$job_directory" || true

# srun returns the worst exit code of its tasks, so one killed task hides the outcome. A job that advanced the archive
# is therefore requeued. If the run has finished or fails again, the next job ends without advancing it.
last_step=$(wait_for_archived_step) || last_step=0
if ((exit_code != 0 && last_step > first_step)); then
  echo "archived step $last_step; requeueing job $SLURM_JOB_ID" >&2
  requeue_job
elif ((exit_code != 0)) && [[ -n $expired_pause_files ]] && mkdir "${job_directory%/*}/paused-$SLURM_JOB_ID-$last_step" 2>/dev/null; then
  # Other hosts may end the pause. A second one at the same step has another cause.
  echo "the run stayed paused after step $last_step; requeueing job $SLURM_JOB_ID" >&2
  requeue_job
fi
exit "$exit_code"
