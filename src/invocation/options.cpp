#include "invocation/options.h"

#include <unistd.h>

#include <algorithm>

#include "graph/patch_state.h"
#include "invocation/setting_options.h"
#include "platform/file_system_info.h"
#include "platform/linux_process.h"
#include "platform/memory_limit.h"
#include "recovery/recomputation.h"
#include "recovery/recomputation_request.h"
#include "storage/segment_format.h"

namespace nudge {
namespace {

template <typename Archive>
void serialize_shared_options(Archive& archive, RunOptions& options) {
  archive(options.workload.scale, options.workload.cost_scale, options.node_count, options.settings);
}

void check_input_file(const WorkloadOptions& options) {
  std::error_code error;
  if (std::filesystem::equivalent(options.path, options.report_path, error)) {
    throw_error("--report would overwrite the input file {}", options.path.string());
  }
  // All keys of an input file may have defaults, so a failed copy would start another campaign.
  if (std::filesystem::file_size(options.path, error) == 0)
    throw_error("the input file {} is empty", options.path.string());
}

bool is_in_memory(const std::filesystem::path& directory) {
  std::filesystem::path path = std::filesystem::absolute(directory);
  for (std::error_code error; path.has_relative_path() && !std::filesystem::exists(path, error);)
    path = path.parent_path();
  return identify_file_system(path).is_in_memory;
}

}  // namespace

void apply_default_memory_budget(RunOptions& options, const std::filesystem::path& data_directory,
                                 std::uint64_t local_node_count, std::uint64_t allocated_mib) {
  if (options.memory_budget_mib > 0) return;
  const std::uint64_t memory_mib = std::min(allocated_mib, get_memory_limit_bytes() >> 20U);
  // Retained records, snapshots and buffers come on top of the patches, so most memory is left to them.
  double bytes_per_patch_byte = 3;
  // Beyond --keep-last, a disk has the rest of a segment of dropped steps, and the uncommitted ones.
  constexpr double kExtraStoredStepCount = 4;
  if (is_in_memory(data_directory))
    bytes_per_patch_byte += kReplicaCount * (static_cast<double>(options.keep_last) + kExtraStoredStepCount);
  options.memory_budget_mib = std::max<std::uint64_t>(
      1, static_cast<std::uint64_t>(static_cast<double>(memory_mib) / bytes_per_patch_byte) / local_node_count);
}

Buffer encode_shared_options(RunOptions options) {
  Encoder encoder;
  serialize_shared_options(encoder, options);
  return flatten_chain(encoder.take_chain());
}

void decode_shared_options(const Buffer& encoded, RunOptions& options) {
  const BufferChain chain{encoded};
  Decoder decoder(chain);
  serialize_shared_options(decoder, options);
  decoder.require_end();
}

Workload load_workload(const WorkloadOptions& options, std::uint64_t default_scale,
                       const ApplicationFactory& create_application) {
  check_input_file(options);
  Workload workload{.scale = options.scale.value_or(default_scale)};
  workload.application = create_application({options.path, workload.scale, options.cost_scale, options.overrides});
  std::ignore = count_initial_patches(*workload.application);
  workload.final_step = {options.step_count.value_or(workload.application->get_step_count())};
  return workload;
}

void print_application_warnings(const Workload& workload) {
  for (const std::string& warning : workload.application->list_warnings()) {
    print_to_stderr("{}{}\n", kWarningPrefix, warning);
  }
}

std::vector<std::string> format_run_arguments(const RunOptions& options) {
  const WorkloadOptions& workload = options.workload;
  std::vector<std::string> arguments;
  if (!workload.path.empty()) arguments.push_back(std::filesystem::absolute(workload.path));
  const auto add_option = [&](const std::string& name, const auto& value, bool is_present = true) {
    if (is_present) arguments.insert(arguments.end(), {name, fmt::format("{}", value)});
  };
  add_option("--scale", workload.scale.value_or(0), workload.scale.has_value());
  for (const auto& [key, value] : workload.overrides) arguments.push_back(fmt::format("--set={}={}", key, value));
  add_option("--cost-scale", workload.cost_scale);
  add_option("--nodes", options.node_count);
  add_option("--workers", options.worker_count);
  add_option("--memory-budget-mib", options.memory_budget_mib, options.memory_budget_mib > 0);
  const RecomputationOptions& recomputation = options.recomputation;
  const SourceOptions& source = recomputation.step ? recomputation.source : options.source;
  for (const std::filesystem::path& directory : source.directories) add_option("--from", directory.string());
  add_option("--from-step", source.step.value_or(0), source.step.has_value());
  add_option("--recompute", recomputation.step.value_or(0), recomputation.step.has_value());
  for (const auto& [name, value] : format_settings(options)) {
    add_option("--" + name, value, !value.empty());
    add_option("--reset", name, value.empty() && options.settings.named.contains(name));
  }
  return arguments;
}

NodeOptions build_node_options(const RunOptions& options, const Workload& workload, const NodeIdentity& identity) {
  check_archive_interval(options);
  NodeOptions node{.policy = options.policy, .audit_fraction = options.audit_fraction};
  if (options.memory_budget_mib > 0) node.memory_budget_bytes = options.memory_budget_mib << 20U;
  // The only setting that a simulated node reads from the log. A real one replaces the whole request.
  if (options.archive_interval_s > 0)
    node.control.settings_request.assumed[kArchiveIntervalSetting] = fmt::to_string(options.archive_interval_s);
  node.control.expected_node_count = options.node_count;
  node.control.run_identity = identity.run;
  node.control.invocation_identity = identity.invocation;
  if (const std::vector<CommitRecord>& commits = options.recomputation.commits; !commits.empty()) {
    node.control.check_commit = std::bind_front(compare_with_history, commits);
    // A node without the option would not check the commits that it proposes.
    node.control.invocation_identity[kRecomputationIdentityKey] = options.recomputation.request;
  }
  node.control.input_file_variables = identity.input_file_variables;
  node.control.settings = {.final_step = workload.final_step,
                           .commit_interval = options.workload.commit_interval,
                           .keep_last = options.keep_last,
                           .keep_every = options.keep_every};
  return node;
}

}  // namespace nudge
