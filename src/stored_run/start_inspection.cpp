#include "stored_run/start_inspection.h"

#include "archive/archive_format.h"
#include "archive/archive_owner.h"
#include "consensus/run_key.h"
#include "invocation/run_identity.h"
#include "invocation/setting_options.h"
#include "platform/linux_disk.h"
#include "platform/linux_process.h"
#include "stored_run/archive_directory.h"
#include "stored_run/source_options.h"

namespace nudge {
namespace {

/// Leaves `survey` unchanged if `directory` is absent or empty. Throws if it cannot be read.
void read_archived_run(const std::filesystem::path& directory, StartInspection& survey) {
  if (!std::filesystem::is_directory(directory)) return;
  const std::unique_ptr<Disk> archive = open_directory_read_only(directory);
  const std::vector<Step> steps = list_archived_steps(*archive);
  const std::optional<RunKey> key = find_archive_key(*archive);
  if (!key) return;
  survey.stored_scale = find_scale(key->identity);
  if (steps.empty()) {
    survey.sources.rank.mount_rank = 1;
    return;
  }
  std::ignore = archive->read_blocking(format_manifest_name(steps.back()), 0, kMaxManifestBytes);
  survey.sources.rank = {steps.back(), key->origin_step};
  survey.sources.origin_digest = key->origin_digest;
  survey.archived_identity = key->identity;
}

}  // namespace

StartInspection inspect_start_sources(NodeConfig& config, const ApplicationFactory& create_application,
                                      bool is_reexecuted) {
  keep_stored_settings(config.data_directory, config.run);
  const bool needs_archive = !is_reexecuted || !find_stored_identity({config.data_directory});
  const std::filesystem::path directory = needs_archive ? config.run.archive_directory : "";
  StartInspection survey{
      {.archive_directory = config.run.archive_directory, .founding_error = describe_unwritable_archive(directory)}};
  StartSources& sources = survey.sources;
  sources.is_archive_named = config.run.settings.named.contains(kArchiveSetting);
  if (std::error_code error; std::filesystem::equivalent(directory, config.data_directory, error)) {
    throw_error("--archive must not be the node's data directory {}", config.data_directory.string());
  }
  try {
    read_archived_run(directory, survey);
  } catch (const std::exception& error) {
    sources.archive_read_error = fmt::format("cannot read the --archive directory: {}", error.what());
    sources.rank.mount_rank = -1;
  }
  for (const std::string& error : {sources.founding_error, sources.archive_read_error}) {
    if (!error.empty()) print_to_stderr("{}{}\n", kWarningPrefix, error);
  }

  const std::filesystem::path readable_directory = sources.archive_read_error.empty() ? directory : "";
  keep_stored_settings(readable_directory, config.run);
  try {
    if (const std::optional<RunOrigin> origin = prepare_node_source(config, readable_directory, create_application)) {
      sources.rank.origin_step = origin->step;
      sources.origin_digest = origin->digest;
      sources.rank.has_origin_digest = !origin->digest.empty();
    }
  } catch (const UnsavedOriginError& error) {
    // An exit would leave the nodes that lack the commit waiting for this one.
    sources.rank.origin_step = Step{config.run.source.step.value()};
    sources.origin_error = error.what();
    print_to_stderr("{}{}\n", kWarningPrefix, sources.origin_error);
  }
  check_input_files(config.data_directory);
  check_input_files(readable_directory);
  std::optional<RunIdentity> identity = survey.archived_identity;
  survey.stored_step = std::max(sources.rank.archived_step, sources.rank.origin_step);
  if (const StoredCluster stored({config.data_directory}); stored.has_run()) {
    identity = stored.get_run().identity;
    survey.stored_step = std::max(survey.stored_step, stored.get_run().committed_step);
  }
  if (identity) survey.stored_scale = find_scale(*identity);
  return survey;
}

}  // namespace nudge
