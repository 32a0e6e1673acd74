// What `trace` and `simulate --trace` share: the choice of nodes, and the file.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "collective/view.h"
#include "engine/trace_recorder.h"

namespace nudge {

/// The ranks of the members with these names or addresses, ascending; all ranks if `names` is empty. Throws Error for
/// an unknown name.
[[nodiscard]] std::vector<Rank> select_ranks(const std::vector<Member>& members, const std::vector<std::string>& names);

/// See write_chrome_trace. Prints a summary on stderr, and a warning for each node that dropped events.
void write_trace_file(const std::filesystem::path& path, const std::vector<Member>& members,
                      const std::map<Rank, NodeTrace>& traces);

}  // namespace nudge
