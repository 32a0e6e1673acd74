#include "engine/job_batch.h"

#include <algorithm>

#include "base/prefetch.h"
#include "engine/job_error.h"

namespace nudge {

void JobBatch::assign_background_job(BackgroundJob job) {
  assign_work({}, false);
  background_job_ = std::move(job);
}

void JobBatch::assign_work(std::span<const ReadyWork> work, bool is_compute) {
  if (items_.size() < work.size()) items_.resize(work.size());
  for (std::size_t index = 0; index < work.size(); ++index) items_[index].work = work[index];
  item_count_ = work.size();
  item_index_.store(0, std::memory_order_relaxed);
  is_compute_ = is_compute;
  cpu_time_ = {};
}

void JobBatch::prepare() {
  if (!is_compute_) return;
  for (const Item& item : get_items()) prefetch_object(item.work.activation->execution);
  for (Item& item : get_items()) {
    call_and_store_error(item.error, [&] { item.work.activation->execution.prepare_task(item.work.task); });
  }
}

void JobBatch::run() {
  if (item_count_ == 0) return call_and_store_error(background_error_, std::ref(background_job_.run));
  Item& item = items_[item_index_];
  if (item.error) return;
  call_and_store_error(item.error, [&] {
    if (item.work.task == ReadyWork::kAdvance) return advance_activation(item);
    PatchExecution& execution = item.work.activation->execution;
    if (!is_compute_) execution.prepare_task(item.work.task);
    execution.run_task(application_, item.work.task, item.outputs);
  });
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
  // These loads would otherwise wait for memory under the node lock.
  if (is_compute_) {
    for (const Item& item : get_finished_items()) prefetch_object(*item.work.activation);
  }
  return false;
}

Duration JobBatch::get_expected_time() const {
  // An exact reading after the last task makes the sum exact.
  const std::size_t index = item_index_;
  return index + 1 < item_count_ ? from_seconds(items_[index].work.estimated_seconds) : Duration{};
}

void JobBatch::advance_activation(Item& item) const {
  PatchExecution& execution = item.work.activation->execution;
  std::optional<StepEnd> step_end = execution.has_stage() ? execution.finish_stage(application_) : std::nullopt;
  item.has_finished_step = step_end.has_value();
  if (!step_end) return execution.begin_stage(application_);
  item.finished_step.end = std::move(*step_end);
  item.finished_step.records.clear();
  if (item.record_context != nullptr) item.finished_step.create_records(*item.work.activation, *item.record_context);
}

std::string JobBatch::describe_current_task() const {
  if (item_count_ == 0) return {};
  const ReadyWork& work = items_[item_index_].work;
  // A stage that is being advanced changes without the node lock.
  if (work.task == ReadyWork::kAdvance) return {};
  return work.activation->execution.describe_task(application_, work.task);
}

}  // namespace nudge
