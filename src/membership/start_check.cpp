#include "membership/start_check.h"

#include "consensus/run_key.h"
#include "membership/archive_import.h"

namespace nudge {
namespace {

void check_joiner_origin(const RunKey& key, const JoinRequest& joiner) {
  const StartSources& sources = joiner.sources;
  const std::string& digest = sources.rank.has_origin_digest ? sources.origin_digest : key.origin_digest;
  const std::string difference =
      describe_key_difference(key, {key.identity, sources.rank.origin_step, digest, key.input_file_hashes});
  if (difference.empty()) return;
  if (sources.rank.archived_step > Step{})
    throw_error("the --archive directory of {} holds a different run: {}", joiner.member.name, difference);
  throw_error("the --from of {} differs from that of another node: {}. Give all nodes one source and its --from-step",
              joiner.member.name, difference);
}

std::string get_archive_setting(const ReplicatedState& state) {
  return get_setting(read_stored_settings(state.settings, state.variables), kArchiveSetting);
}

/// A node with a stale disk may assume an archive that the run no longer uses, instead of `directory`.
bool has_archived_step(const JoinRequest& joiner, const std::string& directory) {
  return joiner.sources.archive_directory == directory && joiner.sources.rank.archived_step > Step{};
}

/// For an archive in which no node sees a step. That is trusted only if most nodes with its `directory` have no error.
void check_most_mounts_work(const std::string& directory, bool has_stored_log, Joiners joiners) {
  std::size_t mount_count = 0;
  std::vector<std::string> errors;
  for (const JoinRequest* joiner : joiners) {
    const StartSources& sources = joiner->sources;
    if (sources.archive_directory != directory) continue;
    ++mount_count;
    const std::string& error =
        has_stored_log || !sources.archive_read_error.empty() ? sources.archive_read_error : sources.founding_error;
    if (!error.empty()) errors.push_back(fmt::format("{}: {}", joiner->member.name, error));
  }
  if (!errors.empty() && 2 * errors.size() >= mount_count) throw Error(std::ranges::min(errors));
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

void check_archived_steps(const ReplicatedState& state, Joiners joiners) {
  const RunKey key = create_run_key(state.identity, state.variables);
  const std::string directory = get_archive_setting(state);
  for (const JoinRequest* joiner : joiners) {
    if (!has_archived_step(*joiner, directory) || !joiner->sources.has_matching_archive) continue;
    check_joiner_origin(key, *joiner);
    check_archive_is_not_ahead(state.committed_step, joiner->sources.rank.archived_step);
  }
}

void check_start_sources(const ReplicatedState& state, bool has_stored_log, Joiners joiners) {
  const std::string directory = get_archive_setting(state);
  if (has_stored_log) check_archive_is_not_shared(directory, joiners);
  check_archived_steps(state, joiners);
  if (std::ranges::any_of(joiners, [&](const JoinRequest* joiner) { return has_archived_step(*joiner, directory); }))
    return;
  check_most_mounts_work(directory, has_stored_log, joiners);
  if (has_stored_log) return;
  const RunKey key = create_run_key(state.identity, state.variables);
  for (const JoinRequest* joiner : joiners) {
    if (!joiner->sources.origin_error.empty()) throw_error("{}: {}", joiner->member.name, joiner->sources.origin_error);
    if (joiner->sources.rank.origin_step > Step{}) check_joiner_origin(key, *joiner);
  }
}

}  // namespace nudge
