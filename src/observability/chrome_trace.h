// Node traces in the Chrome trace event format, which Perfetto opens.
#pragma once

#include <functional>
#include <map>
#include <string_view>

#include "collective/view.h"
#include "engine/trace_recorder.h"

namespace nudge {

/// Passes the JSON text to `write_text` piece by piece. Each node is a process, and each worker a thread.
/// `traces` is keyed by rank in `members`, and its times are on one clock. Time 0 is the earliest event.
void write_chrome_trace(const std::vector<Member>& members, const std::map<Rank, NodeTrace>& traces,
                        const std::function<void(std::string_view)>& write_text);

}  // namespace nudge
