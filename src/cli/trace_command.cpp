// `trace`: records the jobs of coming steps on chosen nodes, and writes them for Perfetto.
#include <random>

#include "cli/commands.h"
#include "cli/trace_output.h"
#include "client/operations.h"
#include "invocation/output.h"
#include "platform/process_tuning.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kContactTimeout = 5s;
constexpr Duration kFetchTimeout = 60s;
constexpr int kClockProbeCount = 3;
/// By default the trace starts this many steps after the newest that has begun, doubled until all nodes are in time.
constexpr std::uint64_t kFirstStepMargin = 2;

struct TraceOptions {
  ClusterLocation location;
  std::optional<std::uint64_t> first_step;
  std::uint64_t step_count = 2;
  std::vector<std::string> node_names;
  std::filesystem::path output_path;
};

void bind_options(CLI::App& command, TraceOptions& options) {
  add_cluster_options(command, options.location);
  command.add_option("--from", options.first_step, "The first step; by default the next that can be traced whole")
      ->check(require_integer(1));
  command.add_option("--steps", options.step_count, "The number of steps; by default 2")->check(require_integer(1));
  command.add_option("--nodes", options.node_names, "Names or addresses, separated by commas; by default all")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--output", options.output_path, "The JSON file to write")->required();
}

Duration get_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

/// One recording on some members of a running cluster.
class TraceSession {
 public:
  TraceSession(Cluster& cluster, std::vector<Member> members) : cluster_(cluster), members_(std::move(members)) {}

  /// Returns the newest step that any of the members may have begun.
  Step measure_clock_offsets() {
    const Step begun_step = send_to_all({.action = TraceAction::kReadClock});
    for (const Member& member : members_) clock_offsets_.push_back(measure_clock_offset(member));
    return begun_step;
  }

  /// Returns the newest step that any of the members may have begun before it started to record.
  Step start_recording(StepRange steps) { return send_to_all({.action = TraceAction::kStart, .steps = steps}); }

  /// By member index, on this process's clock. Nothing for a node that has lost its trace.
  std::vector<std::optional<NodeTrace>> fetch_traces() {
    std::vector<std::optional<NodeTrace>> traces;
    const TraceRequest request{.action = TraceAction::kFetch, .session_id = session_id_};
    for (std::optional<TraceReply>& reply : cluster_.call_members(members_, request, kFetchTimeout)) {
      const Duration offset = clock_offsets_[traces.size()];
      std::optional<NodeTrace>& trace = traces.emplace_back(reply ? std::move(reply->trace) : std::nullopt);
      if (trace) trace->shift_times(offset);
    }
    return traces;
  }

 private:
  Step send_to_all(TraceRequest request) {
    request.session_id = session_id_;
    const auto replies = cluster_.call_members(members_, request, kContactTimeout);
    Step computed_step;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      if (!replies[index]) throw_error("cannot trace {}: it does not answer", members_[index].name);
      computed_step = std::max(computed_step, replies[index]->computed_step);
    }
    return computed_step + 1;
  }

  /// From the probe with the shortest round trip, half of which bounds the error.
  Duration measure_clock_offset(const Member& member) {
    std::map<Duration, Duration> offsets_by_round_trip;
    for (int probe = 0; probe < kClockProbeCount; ++probe) {
      const Duration send_time = get_time();
      const auto reply = cluster_.call_members({member}, TraceRequest{}, kContactTimeout).front();
      if (!reply) throw_error("cannot trace {}: it does not answer", member.name);
      const Duration round_trip = get_time() - send_time;
      offsets_by_round_trip[round_trip] = send_time + round_trip / 2 - reply->time;
    }
    return offsets_by_round_trip.begin()->second;
  }

  Cluster& cluster_;
  std::vector<Member> members_;
  std::vector<Duration> clock_offsets_;
  std::uint64_t session_id_ = std::random_device()() + std::uint64_t{1};
};

/// Starts the recording before any traced node has begun its first step.
StepRange begin_trace(TraceSession& session, const TraceOptions& options, Step final_step) {
  Step begun_step = session.measure_clock_offsets();
  for (std::uint64_t margin = kFirstStepMargin;; margin *= 2) {
    const Step first = options.first_step ? Step{*options.first_step} : begun_step + margin;
    if (first > final_step) throw_error("cannot trace step {}: the run ends at step {}", first, final_step);
    if (first <= begun_step) {
      throw_error("cannot trace step {}: step {} has begun, and only later steps can be traced", first, begun_step);
    }
    const StepRange steps{first, std::min(final_step, first + (options.step_count - 1))};
    begun_step = session.start_recording(steps);
    if (first > begun_step) return steps;
  }
}

void warn_about_added_members(Cluster& cluster, const std::vector<Member>& traced_members) {
  const StatusReply status = cluster.query_nodes(kAllMembers).value_or(StatusReply{});
  for (const Member& member : status.members) {
    if (std::ranges::count(traced_members, member.disk, &Member::disk) > 0) continue;
    print_to_stderr("warning: {} is missing: it joined after the trace had started\n", member.name);
  }
}

ExitCode execute_trace(const TraceOptions& options, const ApplicationFactory& /*create_application*/) {
  check_output_path(options.output_path);
  raise_descriptor_limit();
  Cluster cluster(options.location);
  const StatusReply status = cluster.query_running_cluster(kAllMembers);
  if (status.members.empty() || has_ended(status.status.state)) {
    throw_error("cannot trace a run that is {}: {}", format_state(status.status.state), status.status.reason);
  }
  const std::vector<Rank> ranks = select_ranks(status.members, options.node_names);
  std::vector<Member> members;
  members.reserve(ranks.size());
  for (const Rank rank : ranks) members.push_back(status.members[rank]);

  TraceSession session(cluster, members);
  const StepRange steps = begin_trace(session, options, status.final_step);
  print_to_stderr("tracing steps {} to {}\n", steps.first, steps.last);
  const PollResult result = watch_commits(
      cluster, {.first_step = steps.last}, [](const CommitRecord&) { return false; }, [](const PollResult&) {});
  if (has_ended(result.status.state) && result.status.committed_step < steps.last) {
    print_to_stderr("warning: the run ended at step {}\n", result.status.committed_step);
  }

  std::map<Rank, NodeTrace> traces;
  std::vector<std::optional<NodeTrace>> fetched = session.fetch_traces();
  for (std::size_t index = 0; index < fetched.size(); ++index) {
    if (fetched[index]) {
      traces[ranks[index]] = std::move(*fetched[index]);
    } else {
      print_to_stderr("warning: {} is missing: it failed, or another client started a trace\n", members[index].name);
    }
  }
  if (options.node_names.empty()) warn_about_added_members(cluster, members);
  if (traces.empty()) throw_error("no node returned its trace of steps {} to {}", steps.first, steps.last);
  write_trace_file(options.output_path, status.members, traces);
  return ExitCode::kFinished;
}

}  // namespace

void add_trace_command(CommandLine& command_line) {
  command_line.add_command("trace", "Record the tasks of coming steps, for Perfetto", bind_options, execute_trace);
}

}  // namespace nudge
