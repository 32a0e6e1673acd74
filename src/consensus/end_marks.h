// The file in which a node records the steps at which it has ended without a log to record them in.
#pragma once

#include <cereal/types/set.hpp>
#include <set>

#include "base/codec.h"
#include "base/ids.h"
#include "platform/disk.h"

namespace nudge {

/// In a data directory: one u64 per step. Earlier versions wrote exactly one.
inline constexpr const char* kEndMarksFileName = "unarchived.step";

using EndMarks = std::set<Step>;

/// The steps that a node may have marked, if the log of its invocation ends with the commit of `logged_step`.
[[nodiscard]] EndMarks list_possible_end_marks(Step logged_step, std::uint64_t commit_interval);
/// Blocks. Empty without the file. Throws Error if it cannot be read.
[[nodiscard]] EndMarks read_end_marks(Disk& disk);
/// The content of the file, which has room for the newest 64 of `marks`.
[[nodiscard]] BufferChain encode_end_marks(const EndMarks& marks);

}  // namespace nudge
