#include "stealing/pull_table.h"

#include <algorithm>

namespace nudge {

const Pull& PullTable::add_pull(Pull pull) {
  pull.ticket_id = ++last_ticket_id_;
  free_bytes_ -= pull.max_size_bytes;
  return pulls_.emplace(pull.ticket_id, pull).first->second;
}

void PullTable::finish_pull(std::uint64_t ticket_id, std::size_t patch_count, TimePoint now) {
  const auto entry = pulls_.extract(ticket_id);
  if (!entry) return;
  const Pull& pull = entry.mapped();
  statistics_.has_pulled_patches |= patch_count > 0 && pull.ticket.work > 0;
  if (!pull.is_late) return;
  statistics_.max_time = std::max(statistics_.max_time, now - pull.send_time);
  if (pull.is_local) statistics_.max_local_time = std::max(statistics_.max_local_time, now - pull.send_time);
}

float PullTable::get_inbound_work(Horizon horizon) const {
  float work = 0;
  for (const auto& [id, pull] : pulls_) work += pull.horizon == horizon ? pull.ticket.work : 0;
  return work;
}

void PullTable::update_free_bytes(std::uint64_t budget_bytes, std::uint64_t used_bytes) {
  free_bytes_ = budget_bytes - std::min(budget_bytes, used_bytes);
  for (const auto& [id, pull] : pulls_) free_bytes_ = get_free_bytes(pull.max_size_bytes);
}

std::uint64_t PullTable::get_free_bytes(std::uint64_t reserve_bytes) const {
  return free_bytes_ - std::min(free_bytes_, reserve_bytes);
}

}  // namespace nudge
