#include "membership/start_check.h"

#include "consensus/run_key.h"
#include "membership/archive_import.h"

namespace nudge {
namespace {

void check_joiner_origin(const RunKey& key, const JoinRequest& joiner) {
  const StartSources& sources = joiner.sources;
  const std::string difference =
      describe_key_difference(key, {key.identity, sources.rank.origin_step, sources.origin_digest});
  if (difference.empty()) return;
  if (sources.rank.archived_step > Step{})
    throw_error("the --archive directory of {} holds a different run: {}", joiner.member.name, difference);
  throw_error("the --from of {} differs from that of another node: {}. Give all nodes one source and its --from-step",
              joiner.member.name, difference);
}

/// A copy of all data directories has the original's stored --archive, so both clusters would write to it.
void check_archive_is_not_shared(const std::string& directory, Joiners joiners) {
  const bool has_owner = std::ranges::any_of(joiners, [](const JoinRequest* joiner) {
    return joiner->sources.is_archive_named || (joiner->log && !joiner->is_log_copied);
  });
  if (!directory.empty() && !has_owner) throw Error(describe_inherited_archive("each data directory", directory));
}

}  // namespace

std::string describe_inherited_archive(const std::string& subject, const std::string& archive_directory) {
  return fmt::format(
      "{} was copied or moved, and its stored archive {} may belong to the original. Give a copy its own --archive or "
      "--reset archive, and a moved directory the same --archive once",
      subject, archive_directory);
}

void check_start_sources(const ReplicatedState& state, bool has_stored_log, Joiners joiners) {
  const RunKey key = create_run_key(state.identity, state.variables);
  const std::string directory = get_setting(read_stored_settings(state.settings, state.variables), kArchiveSetting);
  if (has_stored_log) check_archive_is_not_shared(directory, joiners);
  // A node with a stale disk may assume an archive that the run no longer uses.
  const auto has_archived_step = [&](const JoinRequest* joiner) {
    return joiner->sources.archive_directory == directory && joiner->sources.rank.archived_step > Step{};
  };
  const bool is_archive_known = std::ranges::any_of(joiners, has_archived_step);
  for (const JoinRequest* joiner : joiners) {
    const StartSources& sources = joiner->sources;
    if (has_archived_step(joiner) && sources.has_matching_archive) {
      check_joiner_origin(key, *joiner);
      check_archive_is_not_ahead(state.committed_step, sources.rank.archived_step);
    }
    if (is_archive_known) continue;
    if (sources.archive_directory == directory && !sources.archive_read_error.empty())
      throw_error("{}: {}", joiner->member.name, sources.archive_read_error);
    if (has_stored_log) continue;
    if (!sources.founding_error.empty()) throw_error("{}: {}", joiner->member.name, sources.founding_error);
    if (sources.rank.origin_step > Step{}) check_joiner_origin(key, *joiner);
  }
}

}  // namespace nudge
