// `status`: the state of a running or stopped cluster.
#include <cmath>

#include "cli/commands.h"
#include "client/operations.h"
#include "consensus/run_origin.h"
#include "invocation/run_identity.h"
#include "invocation/setting_options.h"
#include "telemetry/report.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxListedNodeCount = 32;

struct StatusOptions {
  ClusterLocation location;
  bool is_json = false;
  bool prints_configuration = false;
};

void bind_options(CLI::App& command, StatusOptions& options) {
  add_cluster_options(command, options.location);
  command.add_flag("--json", options.is_json, "Print one JSON object");
  command.add_flag("--configuration", options.prints_configuration, "Print only the configuration, as JSON");
}

void print_json(const ClusterStatus& status, const StatusReply& reply) {
  Json nodes = Json::array();
  for (const NodeDescription& node : status.nodes) {
    nodes.push_back({{"name", node.name},
                     {"address", node.address},
                     {"failure_domain", node.failure_domain},
                     {"worker_count", node.worker_count},
                     {"is_draining", node.is_draining}});
  }
  const Json object = {
      {"state", status.state},
      {"reason", status.reason},
      {"committed_step", status.committed_step.value},
      {"final_step", status.final_step.value},
      {"epoch", reply.epoch.value},
      {"coordinator", status.coordinator.empty() ? Json() : Json(status.coordinator)},
      {"nodes", nodes},
      {"min_copies", status.min_copies ? Json(*status.min_copies) : Json()},
      {"min_failure_domains", status.min_failure_domains ? Json(*status.min_failure_domains) : Json()},
      {"copies_verified_within_s", status.copies_verified_within_s ? Json(*status.copies_verified_within_s) : Json()},
      {"settings", format_settings_json(reply.settings)},
      {"origin", kOriginVariable.is_set(reply.variables)
                     ? Json::parse(format_run_origin(kOriginVariable.get_value(reply.variables)))
                     : Json()},
      {"consumers", status.consumers},
      {"waiting_tasks", status.waiting_tasks},
      {"warnings", list_warnings(status, reply)},
      {"configuration", extract_configuration(reply.identity)},
      {"report", reply.epoch == Epoch{} ? Json() : build_report(reply.totals)}};
  fmt::print("{}\n", object.dump(2, ' ', false, Json::error_handler_t::replace));
}

std::string describe_verification(const ClusterStatus& status) {
  if (status.copies_verified_within_s)
    return fmt::format("within the last {:.0f} s", std::ceil(*status.copies_verified_within_s));
  return status.nodes.empty() ? "no; `nudge verify` reads them" : "not all since their nodes started";
}

void print_text(const ClusterStatus& status, const StatusReply& reply) {
  fmt::print("state: {}\n", status.state);
  if (!status.reason.empty()) fmt::print("reason: {}\n", status.reason);
  fmt::print("committed_step: {}\nfinal_step: {}\n", status.committed_step, status.final_step);
  if (!reply.settings.empty()) fmt::print("settings: {}\n", format_settings_text(reply.settings));
  if (const std::optional<RunOrigin> origin = find_run_origin(reply.variables)) {
    fmt::print("origin: {}\n", describe_run_origin(origin));
    const Json differences = Json::parse(origin->differences);
    for (const auto& [key, values] : differences.items()) {
      fmt::print("  {}: {} -> {}\n", key, values.at("source").dump(), values.at("run").dump());
    }
  }
  fmt::print("coordinator: {}\n", status.coordinator.empty() ? "none" : status.coordinator);
  fmt::print("min_copies: {}\n", status.min_copies ? std::to_string(*status.min_copies) : "unknown");
  fmt::print("min_failure_domains: {}\n",
             status.min_failure_domains ? std::to_string(*status.min_failure_domains) : "unknown");
  fmt::print("copies_verified: {}\n", describe_verification(status));
  if (reply.totals.step_count > 0) {
    fmt::print("steps_per_hour: {:.0f}\nlost_fraction: {:.3f}\n", compute_steps_per_hour(reply.totals),
               compute_lost_fraction(reply.totals));
  }
  fmt::print("nodes: {}\n", status.nodes.size());
  for (const NodeDescription& node :
       std::span(status.nodes).first(std::min(status.nodes.size(), kMaxListedNodeCount))) {
    fmt::print("  {}  {}  {}{}\n", node.name, node.address, node.failure_domain, node.is_draining ? "  draining" : "");
  }
  if (status.nodes.size() > kMaxListedNodeCount) fmt::print("  --json lists all\n");
  for (const auto& [name, step] : status.consumers) fmt::print("consumer {}: has read step {}\n", name, step);
  if (!status.waiting_tasks.empty()) fmt::print("waiting_tasks:\n{}", status.waiting_tasks);
  for (const std::string& warning : list_warnings(status, reply)) fmt::print("warning: {}\n", warning);
}

ExitCode execute_status(const StatusOptions& options, const ApplicationFactory& /*create_application*/) {
  if (options.prints_configuration) {
    const Json configuration = extract_configuration(Cluster(options.location).get_run_identity());
    fmt::print("{}\n", configuration.dump(2, ' ', false, Json::error_handler_t::replace));
    return ExitCode::kFinished;
  }
  const StatusReply reply = Cluster(options.location).get_status();
  (options.is_json ? print_json : print_text)(describe_cluster(reply), reply);
  return ExitCode::kFinished;
}

}  // namespace

void add_status_command(CommandLine& command_line) {
  command_line.add_command("status", "Show the state of a run", bind_options, execute_status);
}

}  // namespace nudge
