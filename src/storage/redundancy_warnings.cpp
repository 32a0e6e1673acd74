#include "storage/redundancy_warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "membership/pause_reason.h"
#include "storage/placement.h"

namespace nudge {
namespace {

std::string format_member_names(const View& view, const std::vector<Rank>& ranks) {
  std::vector<std::string> names(ranks.size());
  std::ranges::transform(ranks, names.begin(), [&](Rank rank) { return view.get_members().at(rank).name; });
  return format_names(names);
}

}  // namespace

std::uint32_t count_available_domains(const View& view) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < view.get_size(); ++rank) {
    if (!view.get_members()[rank].is_draining) ranks.push_back(rank);
  }
  return count_failure_domains(view, ranks);
}

std::vector<std::string> list_file_system_warnings(const View& view, std::vector<MemberFileSystem> file_systems) {
  std::ranges::sort(file_systems, {}, &MemberFileSystem::rank);
  std::vector<Rank> in_memory_ranks;
  std::map<std::uint64_t, std::vector<Rank>> ranks_by_file_system;
  for (const MemberFileSystem& file_system : file_systems) {
    if (file_system.rank >= view.get_size()) break;
    if (file_system.is_in_memory) in_memory_ranks.push_back(file_system.rank);
    ranks_by_file_system[file_system.id].push_back(file_system.rank);
  }
  std::vector<Rank> sharing_ranks;
  for (const auto& [id, ranks] : ranks_by_file_system) {
    if (count_failure_domains(view, ranks) > 1) std::ranges::copy(ranks, std::back_inserter(sharing_ranks));
  }
  std::vector<std::string> warnings;
  if (!in_memory_ranks.empty()) {
    warnings.push_back(
        fmt::format("the data directories of {} are in RAM (tmpfs or ramfs), so a reboot or power loss erases their "
                    "copies. Use a local disk, or bound the loss with --archive and --archive-interval",
                    format_member_names(view, in_memory_ranks)));
  }
  if (!sharing_ranks.empty()) {
    warnings.push_back(
        fmt::format("the data directories of {} are on a file system shared between failure domains, so its failure "
                    "loses several copies. Put --data-dir on each node's local disk",
                    format_member_names(view, sharing_ranks)));
  }
  if (view.get_rack_layout() == RackLayout::kUnequal) {
    warnings.emplace_back(
        "copies span 3 hosts, but not 3 racks: the nodes of the small racks would store over 4 times the mean. Use "
        "racks with more equal node counts");
  }
  return warnings;
}

std::vector<std::string> list_disk_warnings(const View& view, const std::map<Rank, std::string>& problems) {
  std::map<std::string, std::vector<Rank>> ranks_by_problem;
  for (const auto& [rank, problem] : problems) {
    if (rank < view.get_size()) ranks_by_problem[problem].push_back(rank);
  }
  std::vector<std::string> warnings;
  warnings.reserve(ranks_by_problem.size());
  for (const auto& [problem, ranks] : ranks_by_problem) {
    warnings.push_back(fmt::format("the copies on {} do not count: {}", format_member_names(view, ranks), problem));
  }
  return warnings;
}

}  // namespace nudge
