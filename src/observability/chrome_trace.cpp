#include "observability/chrome_trace.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "telemetry/report.h"

namespace nudge {
namespace {

/// Perfetto reserves id 0, and takes a thread whose id equals its process id for the main thread.
constexpr std::uint64_t kThreadIdsPerNode = 2048;

double to_microseconds(Duration duration) { return std::chrono::duration<double, std::micro>(duration).count(); }

Duration find_earliest_time(const std::map<Rank, NodeTrace>& traces) {
  Duration earliest = Duration::max();
  for (const auto& [rank, trace] : traces) {
    for (const TracedJob& job : trace.jobs) earliest = std::min(earliest, job.start_time);
    for (const TracedRequest& request : trace.requests) earliest = std::min(earliest, request.start_time);
    for (const TracedMigration& migration : trace.migrations) earliest = std::min(earliest, migration.time);
  }
  return earliest;
}

using LentTaskKey = std::pair<ActivationId, std::uint32_t>;

/// Returns the execution of each lent task that ended first.
std::map<LentTaskKey, const TracedJob*> find_first_executions(const std::map<Rank, NodeTrace>& traces) {
  std::map<LentTaskKey, const TracedJob*> executions;
  for (const auto& [rank, trace] : traces) {
    for (const TracedJob& job : trace.jobs) {
      if (job.lent_task_id == 0) continue;
      const TracedJob*& first = executions[{job.activation, job.lent_task_id}];
      if (first == nullptr || job.end_time < first->end_time) first = &job;
    }
  }
  return executions;
}

Json describe_job(const TracedJob& job, const NodeTrace& trace, Duration origin, bool is_redundant) {
  // Patch ids are strings, because readers parse numbers as doubles.
  return {{"ph", "X"},
          {"name", job.kind == JobKind::kStageChange ? "stage change" : trace.kernel_names.at(job.kernel)},
          {"cat", job.kind == JobKind::kComputeTask && !is_redundant ? "compute" : "runtime"},
          {"ts", to_microseconds(job.start_time - origin)},
          {"dur", to_microseconds(job.end_time - job.start_time)},
          {"tdur", to_microseconds(job.cpu_time)},
          {"args", {{"step", job.activation.step.value}, {"patch", std::to_string(job.activation.patch.value)}}}};
}

/// The sender, the recipient, the step and the index of a halo batch.
using HaloBatchKey = std::tuple<NodeId, NodeId, Step, std::uint64_t>;

std::map<HaloBatchKey, Duration> find_halo_send_times(const std::vector<Member>& members,
                                                      const std::map<Rank, NodeTrace>& traces) {
  std::map<HaloBatchKey, Duration> send_times;
  for (const auto& [rank, trace] : traces) {
    for (const TracedRequest& request : trace.requests) {
      if (request.kind == RequestKind::kHaloSend)
        send_times[{members.at(rank).id, request.peer, request.step, request.batch_index}] = request.end_time;
    }
  }
  return send_times;
}

/// A halo batch appears at its recipient, and only if its sender is traced too.
std::vector<TracedRequest> list_requests(NodeId node, const NodeTrace& trace,
                                         const std::map<HaloBatchKey, Duration>& halo_send_times) {
  std::vector<TracedRequest> requests;
  for (TracedRequest request : trace.requests) {
    if (request.kind == RequestKind::kHaloSend) continue;
    if (request.kind == RequestKind::kHaloReceipt) {
      const auto send = halo_send_times.find({request.peer, node, request.step, request.batch_index});
      if (send == halo_send_times.end()) continue;
      // The error of the clocks' offsets can exceed the delay.
      request.start_time = std::min(send->second, request.end_time);
    }
    requests.push_back(request);
  }
  return requests;
}

const char* get_request_name(RequestKind kind) {
  switch (kind) {
    case RequestKind::kLoan:
      return "loan";
    case RequestKind::kReduction:
      return "reduction";
    case RequestKind::kCopy:
      return "copy";
    case RequestKind::kCommit:
      return "commit";
    default:
      return "halo";
  }
}

/// Requests overlap, so each is a pair of asynchronous events with the same `id`.
std::array<Json, 2> describe_request(const TracedRequest& request, const std::string& peer_name, std::uint64_t id,
                                     Duration origin) {
  Json end = {{"ph", "e"},
              {"name", get_request_name(request.kind)},
              {"cat", "request"},
              {"id", id},
              {"ts", to_microseconds(request.end_time - origin)}};
  Json begin = end;
  begin.update(
      {{"ph", "b"}, {"ts", to_microseconds(request.start_time - origin)}, {"args", {{"step", request.step.value}}}});
  if (!peer_name.empty()) begin["args"]["peer"] = peer_name;
  return {begin, end};
}

Json describe_migration(const TracedMigration& migration, const std::string& thief_name, Duration origin) {
  return {{"ph", "i"},
          {"name", "migration"},
          {"cat", "migration"},
          {"s", "t"},
          {"ts", to_microseconds(migration.time - origin)},
          {"args",
           {{"step", migration.activation.step.value},
            {"patch", std::to_string(migration.activation.patch.value)},
            {"thief", thief_name},
            {"size_bytes", migration.size_bytes}}}};
}

Json describe_name(const char* kind, const std::string& name) {
  return {{"ph", "M"}, {"name", kind}, {"args", {{"name", name}}}};
}

}  // namespace

void write_chrome_trace(const std::vector<Member>& members, const std::map<Rank, NodeTrace>& traces,
                        const std::function<void(std::string_view)>& write_text) {
  std::map<NodeId, std::string> names;
  for (const Member& member : members) names[member.id] = member.name;
  const Duration origin = find_earliest_time(traces);
  const auto first_executions = find_first_executions(traces);
  const auto halo_send_times = find_halo_send_times(members, traces);
  std::uint64_t request_count = 0;
  const char* separator = "\n";
  write_text(R"({"displayTimeUnit":"ms","traceEvents":[)");
  for (const auto& entry : traces) {
    const Member& member = members.at(entry.first);
    const NodeTrace& trace = entry.second;
    const std::uint64_t process_id = (entry.first + 1) * kThreadIdsPerNode;
    const auto write_event = [&](Json event, std::uint32_t thread_index) {
      event["pid"] = process_id;
      event["tid"] = process_id + 1 + thread_index;
      write_text(std::exchange(separator, ",\n"));
      write_text(event.dump(-1, ' ', false, Json::error_handler_t::replace));
    };
    write_event(describe_name("process_name", member.name), 0);
    for (std::uint32_t index = 0; index < member.worker_count; ++index) {
      write_event(describe_name("thread_name", fmt::format("worker {}", index)), index);
    }
    write_event(describe_name("thread_name", "migrations"), member.worker_count);
    for (const TracedJob& job : trace.jobs) {
      const bool is_redundant =
          job.lent_task_id != 0 && first_executions.at({job.activation, job.lent_task_id}) != &job;
      write_event(describe_job(job, trace, origin, is_redundant), job.worker_index);
    }
    for (const TracedRequest& request : list_requests(member.id, trace, halo_send_times)) {
      for (Json& event : describe_request(request, names[request.peer], ++request_count, origin))
        write_event(std::move(event), member.worker_count);
    }
    for (const TracedMigration& migration : trace.migrations) {
      write_event(describe_migration(migration, names[migration.thief], origin), member.worker_count);
    }
  }
  write_text("\n]}\n");
}

}  // namespace nudge
