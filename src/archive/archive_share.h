// Divides the records of an archived step among readers, so that a part has one reader or a few.
#pragma once

#include <vector>

#include "archive/archive_format.h"

namespace nudge {

/// Some records of one batch, by their index in patch order.
struct BatchSlice {
  SegmentFile file;  ///< With that batch alone.
  std::uint64_t begin_index = 0;
  std::uint64_t end_index = 0;
};

/// The shares have equal numbers of records, and are consecutive in the order of the parts' lowest ids. So they are
/// ranges of ids if the parts are.
[[nodiscard]] std::vector<BatchSlice> select_share(ArchiveManifest manifest, RecordShare share);

}  // namespace nudge
