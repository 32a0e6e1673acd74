#include "stored_run/source_options.h"

#include <sstream>
#include <thread>

#include "archive/archive_owner.h"
#include "client/cluster.h"
#include "invocation/output.h"
#include "platform/directory.h"
#include "platform/linux_disk.h"
#include "recovery/recomputation_request.h"

namespace nudge {
namespace {

/// How long a node without a run and without a readable source looks for a node that has the run.
constexpr Duration kRunSearchTimeout = std::chrono::seconds(10);
/// A node's own --from directories, each followed by a null byte. The run records only those of its founder.
constexpr const char* kSourceFileName = "source-directories";

/// Keeps the symbolic links of a path whose mount fails on this node.
std::filesystem::path resolve_path_if_readable(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(std::filesystem::absolute(path), error);
  return error ? std::filesystem::absolute(path).lexically_normal() : resolved;
}

bool contains_path(const std::filesystem::path& directory, const std::filesystem::path& path) {
  return *resolve_path_if_readable(path).lexically_relative(resolve_path_if_readable(directory)).begin() != "..";
}

std::optional<Variables> find_stored_variables(const std::filesystem::path& directory) {
  if (!std::filesystem::is_directory(directory)) return std::nullopt;
  const StoredCluster stored({directory});
  return stored.has_run() ? std::optional(stored.get_run().variables) : std::nullopt;
}

/// True unless `options` are known to name another state. The source may have moved, or be gone.
bool may_name_origin(const SourceOptions& options, const RunOrigin& origin) {
  if (options.step.value_or(origin.step.value) != origin.step.value) return false;
  if (options.directories == origin.directories) return true;
  std::vector<std::filesystem::path> directories = options.directories;
  std::erase_if(directories, [](const std::filesystem::path& path) { return !std::filesystem::is_directory(path); });
  const StoredCluster source(directories);
  if (!source.has_run()) return true;
  // The directory of one node may lack the last commits.
  if (source.get_run().committed_step < origin.step) return source.is_one_node();
  return format_hex(source.read_commit(origin.step).digest) == origin.digest;
}

/// A job that has ended before its first archived step has recorded its origin, and the source may have advanced since.
void adopt_claimed_origin(const std::filesystem::path& archive_directory, SourceOptions& options) {
  if (options.step || options.directories.empty() || !std::filesystem::is_directory(archive_directory)) return;
  const std::optional<ArchiveManifest> owner = find_owner_manifest(*open_directory_read_only(archive_directory));
  const std::optional<RunOrigin> origin = owner ? find_run_origin(owner->variables) : std::nullopt;
  if (origin && may_name_origin(options, *origin)) options.step = origin->step.value;
}

/// Throws Error unless the run with `variables` in `directory` is that of --recompute, and still keeps its step.
void check_stored_recomputation(const RecomputationOptions& recomputation, const Variables& variables,
                                const std::filesystem::path& directory) {
  check_recomputation_request(recomputation.request, variables, directory.string());
  const Step step{recomputation.step.value_or(0)};
  if (!parse_retention_state(variables).is_pruned(step)) return;
  throw_error("step {} was pruned from {}. Give a new --data-dir and --archive to compute it again", step,
              directory.string());
}

/// True if --from starts a new run.
bool check_stored_origin(const std::filesystem::path& data_directory, const std::filesystem::path& archive_directory,
                         const RunOptions& options) {
  const std::optional<Variables> on_nodes = find_stored_variables(data_directory);
  const std::optional<Variables> in_archive = find_stored_variables(archive_directory);
  if (!on_nodes && !in_archive) return !options.source.directories.empty();
  const std::optional<RunOrigin> origin = find_run_origin(on_nodes ? *on_nodes : *in_archive);
  // An archive whose manifests are all damaged has no such variable.
  const bool has_archived_run = in_archive && kRetentionVariable.is_set(*in_archive);
  if (options.recomputation.step) {
    if (on_nodes) check_stored_recomputation(options.recomputation, *on_nodes, data_directory);
    if (has_archived_run) check_stored_recomputation(options.recomputation, *in_archive, options.archive_directory);
  }
  if (on_nodes && has_archived_run) {
    const std::optional<RunOrigin> archived_origin = find_run_origin(*in_archive);
    if (!origin.value_or(RunOrigin{}).has_same_state(archived_origin.value_or(RunOrigin{}))) {
      throw_error("the run in {} started from {}, but that in the --archive directory from {}", data_directory.string(),
                  describe_run_origin(origin), describe_run_origin(archived_origin));
    }
  }
  // The newest step of the source before that of --recompute may have changed since the start.
  if (options.recomputation.step) return false;
  if (options.source.directories.empty() || (origin && may_name_origin(options.source, *origin))) return false;
  throw_error("{} holds a run that started from {}. Give a new {} for this --from, or omit --from to resume that run",
              (on_nodes ? data_directory : options.archive_directory).string(), describe_run_origin(origin),
              on_nodes ? "--data-dir" : "--archive");
}

bool wait_for_existing_run(const NodeConfig& config) {
  Cluster cluster({.addresses = config.join_addresses, .secret_file = config.secret_file});
  const TimePoint deadline = std::chrono::steady_clock::now() + kRunSearchTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const std::optional<StatusReply> reply = cluster.query_nodes(0);
    if (reply) {
      RunOptions peer_options;
      decode_shared_options(reply->shared_options, peer_options);
      if (reply->status.committed_step > Step{} || peer_options.settings.is_resume) return true;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  return false;
}

void attach_new_workload(SourceRun& source, WorkloadOptions& workload_options,
                         const ApplicationFactory& create_application) {
  if (!workload_options.scale) workload_options.scale = find_scale(source.get_identity());
  const Workload workload = load_workload(workload_options, 1, create_application);
  source.attach_workload(workload);
  if (workload.final_step <= source.get_origin().step) {
    throw_error("the run would start from {} and end at step {}. Step numbers continue, so give a larger --steps",
                describe_run_origin(source.get_origin()), workload.final_step);
  }
}

void write_source_file(const std::filesystem::path& path, const SourceOptions& options) {
  std::string text;
  for (const std::filesystem::path& directory : options.directories) text += directory.string() + '\0';
  write_text_file(path, text);
}

std::vector<std::filesystem::path> read_source_file(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> directories;
  std::istringstream file(read_text_if_present(path).value_or(""));
  for (std::string directory; std::getline(file, directory, '\0');) directories.emplace_back(directory);
  return directories;
}

}  // namespace

void check_source_is_separate(const RunOptions& options, const std::filesystem::path& data_directory) {
  for (const std::filesystem::path& source : options.source.directories) {
    for (const auto& [name, path] :
         {std::pair("--data-dir", data_directory), {"--archive", options.archive_directory}}) {
      if (path.empty() || (!contains_path(source, path) && !contains_path(path, source))) continue;
      throw_error("{0} {1} overlaps --from {2}, which is never changed. Give the new run its own {0}", name,
                  path.string(), source.string());
    }
  }
}

std::unique_ptr<SourceRun> open_source_run(const SourceOptions& options, WorkloadOptions& workload_options,
                                           const ApplicationFactory& create_application) {
  auto source = std::make_unique<SourceRun>(options);
  source->check_has_commit();
  attach_new_workload(*source, workload_options, create_application);
  return source;
}

void prepare_run_source(const std::filesystem::path& data_directory, RunOptions& options,
                        const ApplicationFactory& create_application) {
  if (!check_stored_origin(data_directory, options.archive_directory, options)) return;
  adopt_claimed_origin(options.archive_directory, options.source);
  const std::unique_ptr<SourceRun> source = open_source_run(options.source, options.workload, create_application);
  const std::vector<RecordSummary> records = source->list_all_records();
  // Some refusals need a patch.
  std::ignore = source->convert_record(source->read_record(records.front().patch));
  options.source.step = source->get_origin().step.value;
  print_to_stderr("continuing from the {} patches of {}\n", records.size(), describe_run_origin(source->get_origin()));
}

std::optional<RunOrigin> prepare_node_source(NodeConfig& config, const std::filesystem::path& archive_directory,
                                             const ApplicationFactory& create_application) {
  SourceOptions& options = config.run.source;
  const std::filesystem::path source_file = config.data_directory / kSourceFileName;
  if (!check_stored_origin(config.data_directory, archive_directory, config.run)) {
    if (!options.directories.empty() || !std::filesystem::exists(source_file)) return std::nullopt;
    const Variables variables = find_stored_variables(config.data_directory).value_or(Variables{});
    if (!kOriginVariable.is_set(variables)) std::filesystem::remove(source_file);
    options.directories = read_source_file(source_file);
    return std::nullopt;
  }
  RunOrigin origin;
  try {
    adopt_claimed_origin(archive_directory, options);
    SourceRun source(options);
    attach_new_workload(source, config.run.workload, create_application);
    origin = source.get_origin();
  } catch (const Error&) {
    // A node with an empty disk may join with the command line of a resume, which needs neither a source nor --steps.
    if (wait_for_existing_run(config)) return std::nullopt;
    throw;
  }
  write_source_file(source_file, options);
  return origin;
}

}  // namespace nudge
