#include "supervisor/node_process.h"

#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <fstream>
#include <random>
#include <thread>

#include "archive/archive_format.h"
#include "client/endpoint_file.h"
#include "client/operations.h"
#include "client/secret.h"
#include "consensus/client_commands.h"
#include "consensus/disk_label.h"
#include "consensus/replicated_state.h"
#include "invocation/addresses.h"
#include "invocation/output.h"
#include "invocation/run_identity.h"
#include "invocation/setting_options.h"
#include "membership/join_list.h"
#include "membership/seed_lists.h"
#include "platform/blocking_call.h"
#include "platform/exit_deadline.h"
#include "platform/inherited_state.h"
#include "platform/linux_disk.h"
#include "platform/linux_process.h"
#include "platform/process_tuning.h"
#include "recovery/initial_data_check.h"
#include "stored_run/archive_directory.h"
#include "stored_run/source_options.h"
#include "stored_run/start_inspection.h"
#include "stored_run/step_recomputation.h"
#include "supervisor/call_table.h"
#include "supervisor/crash_report.h"
#include "supervisor/exit_deadlines.h"
#include "supervisor/fault_monitor.h"
#include "supervisor/node_supervisor.h"
#include "supervisor/node_watchdog.h"
#include "supervisor/slurm.h"
#include "transport/listener.h"

namespace nudge {
namespace {

/// The shared memory of local links would use up the limit.
bool has_address_space_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

using namespace std::chrono_literals;

constexpr std::size_t kMaxQueryCount = 8;

/// What the incarnations of a process start from.
struct NodeStart {
  StartSources sources;
  ScaleClaim scale_claim;
  bool is_scale_assumed = false;  ///< Neither the node's options nor its directories determine it.
  bool is_node_running = false;   ///< The current incarnation has opened and read its data directory.
};

/// Takes the options of the invocation from a node that has them. Returns false if none answers. A founding node keeps
/// its own settings until the invocation has begun, so that a disagreement is refused.
bool inherit_options(ClientConnection& connection, const ProcessState& state, const std::vector<Address>& addresses,
                     bool is_founding, RunOptions& options) {
  const auto is_usable = [](const StatusReply& reply) { return !has_ended(reply.status.state); };
  for (const auto& reply : connection.call_all(addresses, StatusRequest{}, state.timeouts.query, is_usable)) {
    if (!reply || !is_usable(*reply)) continue;
    RunOptions shared;
    decode_shared_options(reply->shared_options, shared);
    options.node_count = shared.node_count;
    options.workload.cost_scale = shared.workload.cost_scale;
    // A conflicting --scale must be refused, not ignored.
    if (!options.workload.scale) options.workload.scale = shared.workload.scale;
    if (reply->epoch != Epoch{}) {
      adopt_settings({.assumed = reply->settings, .is_resume = true}, options);
    } else if (!is_founding) {
      adopt_settings(shared.settings, options);
    }
    return true;
  }
  return false;
}

/// For a node without --scale or without --nodes: the options of the nodes that are already running apply.
/// Returns false if a stop ends the wait for them, and then sets `state.stop_reason`.
bool complete_options(NodeConfig& config, const std::string& secret, ProcessState& state) {
  RunOptions& options = config.run;
  std::vector<Address> peers = config.join_addresses;
  // Each alias takes a name lookup. In a long list, a query to this node's own alias only fails once.
  const SeedList first_seeds = select_founding_seeds(peers);
  const bool is_listed =
      std::erase_if(peers, [&](const Address& address) {
        return address == config.advertised_address ||
               (std::ranges::count(first_seeds, address) > 0 && is_own_address(address, config.listen_address));
      }) > 0;
  // The queries of a large cluster are spread over the list.
  const std::size_t query_count = options.node_count > JoinList::kFanOut && !is_listed ? 1 : kMaxQueryCount;
  std::mt19937_64 random(std::hash<Address>{}(config.advertised_address));
  const auto choose_peers = [&] {
    std::vector<Address> chosen;
    std::ranges::sample(peers, std::back_inserter(chosen), static_cast<std::ptrdiff_t>(query_count), random);
    return chosen;
  };
  const bool is_founding = is_listed || options.node_count > 0;
  ClientConnection connection(secret);
  for (int attempt = 1; !inherit_options(connection, state, choose_peers(), is_founding, options); ++attempt) {
    if (is_listed) break;
    connection.throw_if_refused(JoinList::get_conclusive_refusal_count(peers.size()));
    if (const std::optional<int> signal_number = state.signal_latch.poll_signal())
      state.stop_reason = describe_stop_signal(config.name, *signal_number);
    if (state.stop_reason) return false;
    if (attempt % 100 == 10) {
      print_to_stderr("waiting for a node of --join to answer ({})\n", connection.get_last_failure());
    }
    std::this_thread::sleep_for(attempt < 10 ? 50ms : 300ms);
  }
  if (options.node_count == 0) {
    options.node_count =
        std::max<std::uint32_t>(kMinNodeCount, static_cast<std::uint32_t>(config.join_addresses.size()));
  }
  if (!options.workload.scale) options.workload.scale = config.default_scale.value_or(options.node_count);
  return true;
}

/// See RejoinGate.
void wait_for_next_commit(const NodeConfig& config, const std::string& secret, ProcessState& state) {
  std::vector<Address> peers = config.join_addresses;
  std::erase(peers, config.advertised_address);
  peers.resize(std::min(peers.size(), kMaxQueryCount));
  ClientConnection connection(secret);
  for (RejoinGate gate; !state.signal_latch.poll_signal(); std::this_thread::sleep_for(300ms)) {
    std::vector<RunStatus> statuses;
    for (const auto& reply :
         connection.call_all(peers, StatusRequest{}, state.timeouts.query, [](const auto&) { return false; })) {
      if (reply) statuses.push_back(reply->status);
    }
    if (gate.may_rejoin(statuses)) return;
  }
}

std::string format_exit_message(const NodeConfig& config, const HostOutcome& outcome) {
  return fmt::format("{}: {}\n", outcome.exit_code == ExitCode::kFailed ? "error" : config.name, outcome.reason);
}

std::jthread start_shutdown_deadline(const NodeConfig& config, const ProcessState& state, const HostOutcome& outcome) {
  const Duration timeout = outcome.is_restart ? state.timeouts.restart_shutdown : state.timeouts.exit_shutdown;
  const std::string cause = fmt::format("the writes to {} have not finished within {} s",
                                        config.data_directory.string(), to_seconds(timeout));
  if (outcome.is_restart) return start_exit_deadline(timeout, ExitCode::kFailed, "error: " + cause + "\n");
  const std::string warning =
      fmt::format("{}{}, so saved steps may lack their copies on this node. The same command restores them\n",
                  kWarningPrefix, cause);
  return start_exit_deadline(timeout, outcome.exit_code, warning + format_exit_message(config, outcome));
}

/// Runs no destructor, because an abandoned thread still refers to the node.
[[noreturn]] void leave_process_image(const NodeConfig& config, const ProcessState& state, HostOutcome outcome) {
  try {
    if (outcome.is_restart && !state.stop_reason && !state.end_status) state.reexecute_program();
    if (outcome.is_restart)
      outcome = {.exit_code = ExitCode::kResumable, .reason = "this node left while the run was ending"};
  } catch (const std::exception& error) {
    outcome = {.exit_code = ExitCode::kFailed, .reason = error.what()};
  }
  flush_application_output();
  std::fputs(format_exit_message(config, outcome).c_str(), stderr);
  exit_immediately(static_cast<int>(outcome.exit_code));
}

HostOutcome run_incarnation(NodeConfig& config, Workload& workload, const NodeIdentity& identity, NodeStart& start,
                            const std::string& secret, ProcessState& state,
                            const std::shared_ptr<TimelineRecorder>& timeline, EndpointFile& endpoint_file) {
  NodeSource source(config.run.source, workload, identity.run);
  std::jthread shutdown_deadline;  // It outlives the disks.
  Host host({.listen_address = config.listen_address,
             .secret = secret,
             .uses_unix_sockets =
                 is_direct_address(config.advertised_address, config.listen_address) && !has_address_space_limit(),
             .advertised_address = config.advertised_address,
             .worker_count = config.run.worker_count,
             .first_pinned_core = config.process.is_pinned ? std::optional(config.first_core) : std::nullopt,
             .log_file = config.data_directory / kLogFileName,
             .log_level = config.process.is_verbose ? LogLevel::kDebug : LogLevel::kInfo});
  const std::unique_ptr<Disk> disk =
      open_data_directory(host.get_event_loop(), config.data_directory, config.run.worker_count);
  std::unique_ptr<Disk> archive;
  if (!config.run.archive_directory.empty()) {
    archive = open_archive_directory(host.get_event_loop(), config.run.archive_directory);
  }
  const Platform platform = host.get_platform(*disk, archive.get());

  NodeOptions options = build_node_options(config.run, workload, identity);
  options.control.settings_request = config.run.settings;
  options.recovery_timeouts.recomputation_delay = from_seconds(config.process.recomputation_delay_s);
  options.default_final_step = {workload.application->get_step_count()};
  options.adopt_settings = [&](const SettingMap& settings) {
    const bool needs_restart = adopt_settings({.assumed = settings, .is_resume = true}, config.run);
    workload.final_step.value = config.run.workload.step_count.value_or(workload.application->get_step_count());
    config.run.workload.step_count = workload.final_step.value;
    start.sources.archive_read_error.clear();
    return needs_restart;
  };
  options.control.start_sources = start.sources;
  options.control.scale_claim = start.scale_claim;
  if (start.is_scale_assumed) options.control.adopt_scale = [&](const ScaleClaim& claim) { start.scale_claim = claim; };
  options.origin_source = &source;
  options.first_epoch = state.first_epoch;
  options.control.open_origin = std::bind_front(&NodeSource::open_origin, &source);
  options.control.name = config.name;
  options.control.address = config.advertised_address;
  options.control.failure_domain = config.failure_domain;
  options.control.join_addresses = config.join_addresses;
  options.control.is_draining = config.is_draining;
  options.control.is_new_run = config.is_new_run;
  options.control.has_been_member = state.first_epoch != Epoch{} || state.is_reexecuted;
  Node node(platform, *workload.application, options);
  Telemetry telemetry(platform, node);
  telemetry.set_timeline(timeline);
  telemetry.set_handover(state.telemetry_handover);
  ClientService service(platform, node, telemetry, options.control.run_identity, encode_shared_options(config.run));
  NodeSupervisor supervisor(config, state, host, node, telemetry, service);
  FaultMonitor fault_monitor(config, workload, state, host, node, secret);
  node.start();
  supervisor.start();
  endpoint_file.finish_start();
  start.is_node_running = true;
  HostOutcome outcome = host.run();
  report_to_watchdog(false);
  state.telemetry_handover = telemetry.create_handover();
  // After an eviction, the next incarnation continues the drain.
  config.is_draining |= service.is_draining();
  shutdown_deadline = start_shutdown_deadline(config, state, outcome);
  fault_monitor.finish_reports();
  if (outcome.has_abandoned_threads) leave_process_image(config, state, outcome);
  return outcome;
}

/// A node that has been a member was started correctly, so an error while it starts again is likely to be transient.
HostOutcome retry_failed_restart(NodeStart& start, const ProcessState& state, const std::function<HostOutcome()>& run) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 1;; ++attempt, std::this_thread::sleep_for(1s)) {
    start.is_node_running = false;
    try {
      return run();
    } catch (const Error& error) {
      if (start.is_node_running || state.first_epoch == Epoch{} || attempt == kMaxAttemptCount) throw;
      print_to_stderr("{}{}. Retrying\n", kWarningPrefix, error.what());
    }
  }
}

/// Fails early if the address is unusable, and chooses the port if it is 0.
void resolve_addresses(NodeConfig& config, const std::string& secret) {
  for (const Address& address : config.join_addresses) static_cast<void>(split_address(address));
  config.listen_address = Host({.listen_address = config.listen_address, .secret = secret}).get_listen_address();
  if (config.advertised_address.empty()) config.advertised_address = get_reachable_address(config.listen_address);
  static_cast<void>(split_address(config.advertised_address));
  if (config.name.empty()) config.name = config.advertised_address;
  if (config.failure_domain.empty()) config.failure_domain = get_host_name();
}

/// A node on a copy of a live node's directory would count as its next incarnation, and have it evicted. The copy's
/// endpoint file has the original's address until this process locks it.
void check_original_is_not_running(const NodeConfig& config, const ProcessState& state, const std::string& secret) {
  std::vector<Address> addresses = read_endpoints(config.data_directory).addresses;
  std::erase(addresses, config.advertised_address.empty() ? config.listen_address : config.advertised_address);
  if (addresses.empty() || is_directory_in_use(config.data_directory)) return;
  const std::optional<DiskLabel> label = read_disk_label(*open_directory_read_only(config.data_directory));
  if (!label) return;
  const std::optional<StatusReply> reply =
      ClientConnection(secret).call(addresses.front(), StatusRequest{}, state.timeouts.query);
  if (!reply || reply->disk_id != label->id) return;
  throw_error(
      "{} is a copy of the data directory of the node that runs at {}. Stop that node to move it, or delete {} in the "
      "copy to add a node",
      config.data_directory.string(), addresses.front(), kLabelFileName);
}

void warn_if_cores_are_shared(const NodeConfig& config) {
  const std::size_t core_count = count_allowed_cores();
  if (!config.process.is_pinned || config.first_core + config.run.worker_count <= core_count) return;
  print_to_stderr("{}--pin has only {} cores, so workers share them and lost_fraction is too high\n", kWarningPrefix,
                  core_count);
}

/// With an --archive, only the other nodes can tell a new run from a missing mount.
void choose_batch_scale(NodeConfig& config, const Workload& workload, const ApplicationFactory& create_application,
                        StartSources& sources) {
  try {
    choose_slurm_scale(config, workload, create_application);
  } catch (const Error& error) {
    if (config.run.archive_directory.empty() || config.run.node_count < kMinNodeCount) throw;
    sources.founding_error = error.what();
  }
}

void write_ended_file(const NodeConfig& config, const ProcessState& state,
                      const std::function<std::string()>& get_text) {
  call_with_timeout(config.data_directory, state.timeouts.output_file,
                    [path = config.data_directory / kEndedFileName, get_text] { write_text_file(path, get_text()); });
}

/// Lets the job script end the remaining tasks, once the archive needs no more nodes or no other node is known to live.
/// A failing disk changes no exit code here, since the other nodes write the file too.
void report_job_end(const NodeConfig& config, ProcessState& state) {
  try {
    if (state.end_status && state.is_archive_settled) {
      const Step step = state.end_status->committed_step;
      return write_ended_file(config, state, [step] { return fmt::format("{} settled\n", step); });
    }
    if ((!state.end_status && !state.stop_reason) || !state.stop_heartbeat.wait_for_other_nodes()) return;
    write_ended_file(config, state, [directory = config.run.archive_directory] {
      const std::vector<Step> steps = list_archived_steps(*open_directory_read_only(directory));
      return fmt::format("{}\n", steps.empty() ? Step{} : steps.back());
    });
  } catch (const std::exception& error) {
    print_to_stderr("{}{}\n", kWarningPrefix, error.what());
  }
}

/// The access that an incarnation needs to start. It creates no other file, since a node with a full disk can rejoin.
bool is_directory_writable(const std::filesystem::path& directory) {
  return ::access(directory.c_str(), W_OK) == 0 && std::ofstream(directory / kLogFileName, std::ios::app);
}

/// The run may need this node. A disk that has failed for good must not keep a batch job from ending, so the wait is
/// limited there. Returns the outcome of the process if a stop ends the wait.
std::optional<HostOutcome> wait_for_writable_directory(const NodeConfig& config, ProcessState& state) {
  const TimePoint stop_time =
      find_wall_stop_time(state.start_time, config.process.wall_time_s).value_or(TimePoint::max());
  const TimePoint deadline = is_slurm_task() ? std::chrono::steady_clock::now() + kMaxWallTimeMargin : TimePoint::max();
  for (bool is_first = true; !is_directory_writable(config.data_directory); is_first = false) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (const std::optional<int> signal_number = state.signal_latch.poll_signal())
      state.stop_reason = describe_stop_signal(config.name, *signal_number);
    std::error_code error;
    const bool is_deleted = !std::filesystem::exists(config.data_directory, error) && !error;
    if (is_deleted || state.end_status || now > deadline) break;
    if (!state.stop_reason && now >= stop_time) state.stop_reason = kWallTimeStopReason;
    if (state.stop_reason) {
      state.stop_heartbeat.start_updates();
      return HostOutcome{.exit_code = ExitCode::kResumable,
                         .reason = fmt::format("{}, while the data directory {} was not writable", *state.stop_reason,
                                               config.data_directory.string())};
    }
    if (is_first) print_to_stderr("{}{} rejoins when its data directory is writable\n", kWarningPrefix, config.name);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return std::nullopt;
}

/// Adds this node's records to the archive if the cluster has not completed it. Throws Error after a failure.
ExitCode end_process(const NodeConfig& config, ProcessState& state, const HostOutcome& outcome) {
  std::optional<std::string> archive_failure;
  // `run` archives from the directories of all its nodes at once.
  if ((state.end_status || state.stop_reason) && !state.is_archive_settled && !config.is_in_local_cluster) {
    const bool is_resumable = outcome.exit_code == ExitCode::kResumable;
    const TimePoint deadline =
        compute_retry_deadline(find_wall_deadline(state.start_time, config.process.wall_time_s), is_resumable);
    archive_failure =
        contribute_to_archive(config.run.archive_directory, config.data_directory, deadline, is_resumable);
  }
  if (is_slurm_task()) report_job_end(config, state);
  if (outcome.exit_code == ExitCode::kFailed) throw Error(outcome.reason);
  if (archive_failure) throw Error(*archive_failure);
  // The control plane ends a node before the run ends only when it is drained.
  if (!state.end_status && outcome.exit_code == ExitCode::kFinished) {
    write_text_file(config.data_directory / kDrainedFileName, "");
  }
  print_to_stderr("{}: {}\n", config.name, outcome.reason);
  return outcome.exit_code;
}

}  // namespace

ExitCode run_node_process(const NodeConfig& arguments, const ApplicationFactory& create_application) {
  ignore_broken_pipes();
  if (arguments.restarts_after_death) run_under_watchdog({.hang = from_seconds(arguments.hang_timeout_s)});
  ProcessState state;
  NodeConfig config = arguments;
  CallTable::record_calls_in(config.call_table_descriptor);
  config.is_new_run &= !state.is_reexecuted;
  std::this_thread::sleep_for(std::exchange(state.rejoin_delay, {}));
  const std::string secret = read_secret_file(config.secret_file);
  if (config.listen_address.empty()) {
    if (!is_slurm_task()) throw_error("--listen and --join are required, unless srun starts the nodes");
    apply_slurm_environment(config);
  }
  if (take_restart_mark()) wait_for_next_commit(config, secret, state);
  if (state.is_reexecuted) {
    if (const auto outcome = wait_for_writable_directory(config, state)) return end_process(config, state, *outcome);
  }
  apply_default_memory_budget(config.run, config.data_directory, 1);
  warn_if_cores_are_shared(config);
  if (!state.is_reexecuted) check_original_is_not_running(config, state, secret);
  check_source_is_separate(config.run, config.data_directory);
  // The lock comes first: it waits for a killed predecessor, which also holds the port.
  EndpointFile endpoint_file(config.data_directory);
  resolve_addresses(config, secret);
  endpoint_file.publish({.addresses = {config.advertised_address},
                         .secret_file = config.secret_file,
                         .is_starting = !state.is_reexecuted});
  check_output_path(config.run.workload.report_path);
  plan_cluster_recomputation(config.run, create_application);
  initialize_settings(config.run, config.process.consumers);
  const StartInspection survey = inspect_start_sources(config, create_application, state.is_reexecuted);

  WorkloadOptions& workload_options = config.run.workload;
  const bool has_complete_options = workload_options.scale && config.run.node_count > 0;
  if (!workload_options.scale) workload_options.scale = survey.stored_scale;
  NodeStart start{.sources = survey.sources, .is_scale_assumed = !workload_options.scale};
  // A bad workload is reported before any wait for other nodes.
  Workload workload = load_workload(workload_options, std::max<std::uint32_t>(kMinNodeCount, config.run.node_count),
                                    create_application);
  if (!config.is_in_local_cluster) print_application_warnings(workload);
  if (arguments.listen_address.empty()) choose_batch_scale(config, workload, create_application, start.sources);
  const Buffer given_options = encode_shared_options(config.run);
  if (!state.is_reexecuted) state.stop_reason = find_job_stop_reason();
  if (!has_complete_options && !complete_options(config, secret, state)) {
    state.stop_heartbeat.start_updates();
    return end_process(
        config, state,
        {.exit_code = ExitCode::kResumable, .reason = "stopped by a signal before a node of --join answered"});
  }
  if (encode_shared_options(config.run) != given_options) {
    workload = load_workload(workload_options, 0, create_application);
  }
  const std::optional<std::uint64_t> given_step_count =
      std::exchange(workload_options.step_count, workload.final_step.value);
  start.scale_claim = {workload.scale, start.is_scale_assumed ? ScaleSource::kDefault : ScaleSource::kOption};

  std::filesystem::remove(config.data_directory / kDrainedFileName);
  std::filesystem::remove(config.data_directory / kEndedFileName);
  // Hashed once: a later incarnation still computes with what this process has loaded.
  NodeIdentity identity = build_node_identity(*workload.application, workload.scale);
  start.sources.has_matching_archive = survey.archived_identity == identity.run;
  // Reads the headers of an imported file now, and not while the node has to send heartbeats.
  std::ignore = find_initial_data_error(*workload.application, survey.stored_step, {});
  const auto timeline = std::make_shared<TimelineRecorder>();
  HostOutcome outcome{.is_restart = true};
  while (outcome.is_restart) {
    outcome = retry_failed_restart(start, state, [&] {
      return run_incarnation(config, workload, identity, start, secret, state, timeline, endpoint_file);
    });
    if (outcome.is_restart) outcome = wait_for_writable_directory(config, state).value_or(outcome);
    if (!outcome.is_restart || start.scale_claim.scale == workload.scale) {
      config.is_new_run = false;
      continue;
    }
    workload_options.scale = start.scale_claim.scale;
    workload_options.step_count = given_step_count;
    workload = load_workload(workload_options, 0, create_application);
    workload_options.step_count = workload.final_step.value;
    identity = build_node_identity(*workload.application, workload.scale);
  }
  return end_process(config, state, outcome);
}

}  // namespace nudge
