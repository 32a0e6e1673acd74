#include "cli/trace_output.h"

#include <algorithm>
#include <set>

#include "invocation/output.h"
#include "observability/chrome_trace.h"

namespace nudge {

std::vector<Rank> select_ranks(const std::vector<Member>& members, const std::vector<std::string>& names) {
  std::set<Rank> ranks;
  for (Rank rank = 0; names.empty() && rank < members.size(); ++rank) ranks.insert(rank);
  for (const std::string& name : names) {
    const auto match = std::ranges::find_if(
        members, [&](const Member& member) { return member.name == name || member.address == name; });
    if (match == members.end()) throw_error("cannot trace {}: the cluster has no node with this name or address", name);
    ranks.insert(static_cast<Rank>(match - members.begin()));
  }
  return {ranks.begin(), ranks.end()};
}

void write_trace_file(const std::filesystem::path& path, const std::vector<Member>& members,
                      const std::map<Rank, NodeTrace>& traces) {
  OutputFile file(path);
  write_chrome_trace(members, traces, [&](std::string_view text) { file.write(text); });
  file.commit();
  std::size_t job_count = 0;
  for (const auto& [rank, trace] : traces) {
    job_count += trace.jobs.size();
    if (trace.dropped_event_count == 0) continue;
    print_to_stderr("warning: {} kept its first {} events and dropped {}; trace fewer steps\n", members[rank].name,
                    TraceRecorder::kMaxEventCount, trace.dropped_event_count);
  }
  print_to_stderr("wrote {} jobs of {} nodes to {}\n", job_count, traces.size(), path.string());
}

}  // namespace nudge
