// What one node knows, beside its data directory, of the state from which an invocation must start.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/ids.h"

namespace nudge {

/// The node with the greatest rank becomes the root of a tree without a coordinator, and so supplies the first state.
struct SourceRank {
  Step archived_step;             ///< The newest in the node's --archive directory.
  Step origin_step;               ///< Of the archived run. Without one, of --from if that starts a new run.
  bool has_origin_digest = true;  ///< False if the node's --from directory lacks the commit of origin_step.
  /// -1 if the node cannot read its --archive directory, 1 if that has an identity file and no step, or else 0.
  std::int8_t mount_rank = 0;
  friend auto operator<=>(const SourceRank&, const SourceRank&) = default;
  NUDGE_FIELDS(archived_step, origin_step, has_origin_digest, mount_rank)
};

/// Read once, when the process starts.
struct StartSources {
  SourceRank rank;
  std::string origin_digest;          ///< Of rank.origin_step.
  std::string archive_directory;      ///< As in kArchiveSetting.
  bool is_archive_named = false;      ///< On the node's command line.
  bool has_matching_archive = false;  ///< The archive has steps of this node's run identity.
  std::string archive_read_error;     ///< If not empty, the archive may have any step.
  std::string founding_error;         ///< If not empty, this node can only take part in a run that has saved steps.
  std::string origin_error;           ///< If not empty, rank.origin_step is not saved, so no run may start from it.
  NUDGE_FIELDS(rank, origin_digest, archive_directory, is_archive_named, has_matching_archive, archive_read_error,
               founding_error, origin_error)
};

/// What has determined a scale, on this node or on the peer from which it was adopted. Later values take precedence.
enum class ScaleSource : std::uint8_t { kDefault, kOption, kStoredRun };

struct ScaleClaim {
  std::uint64_t scale = 0;
  ScaleSource source = ScaleSource::kOption;
  NUDGE_FIELDS(scale, source)
};

}  // namespace nudge
