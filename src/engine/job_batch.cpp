#include "engine/job_batch.h"

#include <algorithm>

#include "base/prefetch.h"
#include "engine/job_error.h"

namespace nudge {

void JobBatch::assign_background_job(BackgroundJob job) {
  assign_work({});
  background_job_ = std::move(job);
}

void JobBatch::assign_work(std::span<const ReadyWork> work) {
  if (items_.size() < work.size()) items_.resize(work.size());
  for (std::size_t index = 0; index < work.size(); ++index) items_[index].work = work[index];
  item_count_ = work.size();
  item_index_.store(0, std::memory_order_relaxed);
  cpu_time_ = {};
}

void JobBatch::prepare() {
  for (const Item& item : get_items()) prefetch_object(item.work.activation->execution);
  for (Item& item : get_items()) {
    call_and_store_error(item.error, [&] { item.work.activation->execution.prepare_task(item.work.task); });
  }
}

void JobBatch::run() {
  if (item_count_ == 0) return call_and_store_error(background_error_, std::ref(background_job_.run));
  Item& item = items_[item_index_];
  if (item.error) return;
  call_and_store_error(item.error,
                       [&] { item.work.activation->execution.run_task(application_, item.work.task, item.outputs); });
}

bool JobBatch::advance(Duration cpu_time) {
  if (item_count_ == 0) return false;
  const std::size_t next_index = item_index_ + 1;
  items_[item_index_].cpu_time = cpu_time;
  cpu_time_ += cpu_time;
  if (next_index < item_count_ && cpu_time_ < 2 * kMaxComputeTime) {
    item_index_.store(next_index, std::memory_order_relaxed);
    return true;
  }
  // These loads would otherwise wait for memory one by one.
  for (const Item& item : get_finished_items()) item.work.activation->prefetch_scheduling_state();
  return false;
}

Duration JobBatch::get_expected_time() const {
  // An exact reading after the last task makes the sum exact.
  const std::size_t index = item_index_;
  return index + 1 < item_count_ ? from_seconds(items_[index].work.estimated_seconds) : Duration{};
}

}  // namespace nudge
