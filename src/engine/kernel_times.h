// The compute tasks of a slice, by kernel.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace nudge {

class KernelTimes {
 public:
  struct Entry {
    std::uint32_t kernel = 0;
    std::uint64_t task_count = 0;
    Duration cpu_time{};
  };

  void add_tasks(const Entry& added) {
    const auto entry = std::ranges::find(entries_, added.kernel, &Entry::kernel);
    if (entry == entries_.end()) return entries_.push_back(added);
    entry->task_count += added.task_count;
    entry->cpu_time += added.cpu_time;
  }
  void clear() { entries_.clear(); }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace nudge
