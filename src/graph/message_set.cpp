#include "graph/message_set.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr std::size_t kMinNamesPerRun = 64;

}  // namespace

void MessageSet::clear() {
  erase_all(names_);
  sorted_count_ = 0;
  runs_.truncate_to(0);
  patterns_.clear();
}

const StageGraph::Port* MessageSet::add_ports(std::span<const StageGraph::Port> ports) {
  if (ports.empty()) return nullptr;
  if (!names_.empty()) prepare_lookup(std::ranges::min(ports, {}, &StageGraph::Port::tag).tag);
  for (const StageGraph::Port& port : ports) {
    const MessageName name{port.tag, port.peer};
    if (std::binary_search(names_.begin(), names_.begin() + sorted_count_, name)) return &port;
    names_.push_back(name);
  }
  return nullptr;
}

void MessageSet::prepare_lookup(MessageTag min_tag) {
  if (auto* const unsorted = names_.begin() + sorted_count_; unsorted != names_.end()) {
    std::sort(unsorted, names_.end());
    std::inplace_merge(std::upper_bound(names_.begin(), unsorted, *unsorted), unsorted, names_.end());
  }
  if (names_.size() >= kMinNamesPerRun && names_.back().first < min_tag) {
    const MessageTag first_tag = names_.front().first;
    for (MessageName& name : names_) name.first -= first_tag;
    const auto found =
        std::ranges::find_if(patterns_, [this](const Pattern& pattern) { return std::ranges::equal(pattern, names_); });
    runs_.push_back({first_tag, static_cast<std::uint64_t>(found - patterns_.begin())});
    if (found == patterns_.end()) patterns_.emplace_back(names_.begin(), names_.end());
    erase_all(names_);
  }
  const std::uint64_t first_run = runs_.find_partition_point(
      [&](const Run& run) { return run.first_tag + patterns_[run.pattern_index].back().first < min_tag; });
  Pattern reopened_names;
  for (std::uint64_t index = first_run; index < runs_.size(); ++index) {
    const Run run = runs_[index];
    for (const auto& [tag, peer] : patterns_[run.pattern_index]) reopened_names.emplace_back(run.first_tag + tag, peer);
  }
  runs_.truncate_to(first_run);
  names_.insert(names_.begin(), reopened_names.begin(), reopened_names.end());
  sorted_count_ = names_.size();
}

bool MessageSet::contains(PatchId peer, MessageTag tag) const {
  const MessageName name{tag, peer};
  const auto* const unsorted = names_.begin() + sorted_count_;
  if (std::binary_search(names_.begin(), unsorted, name) || std::find(unsorted, names_.end(), name) != names_.end())
    return true;
  const std::uint64_t next_run = runs_.find_partition_point([tag](const Run& run) { return run.first_tag <= tag; });
  if (next_run == 0) return false;
  const Run run = runs_[next_run - 1];
  return std::ranges::binary_search(patterns_[run.pattern_index], MessageName{tag - run.first_tag, peer});
}

}  // namespace nudge
