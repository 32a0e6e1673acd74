#include "balancing/load_sampler.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace nudge {

void PatchLoad::add_step(Duration task_cpu_time) {
  const auto seconds = static_cast<float>(to_seconds(task_cpu_time));
  const bool is_beyond_noise = seconds > 2 * task_seconds || task_seconds > 2 * seconds;
  task_seconds = is_beyond_noise ? seconds : (task_seconds + seconds) / 2;
  unamortized_seconds = std::max(unamortized_seconds - seconds, 0.0F);
}

void PatchLoad::add_record(const PatchRecord& record) {
  std::uint64_t size_bytes = 0;
  for (const Chunk& chunk : record.chunks) size_bytes += chunk.data.size();
  changed_bytes = std::min(size_bytes, std::exchange(last_record_bytes, size_bytes));
}

void LoadSampler::begin_sampling(Step step) {
  step_ = step;
  samples_.clear();
  finished_task_seconds_ = 0;
}

void LoadSampler::add_activation(const PatchLoad& load, std::span<PatchSample> successors) {
  finished_task_seconds_ += load.task_seconds;
  std::ranges::move(successors, std::back_inserter(samples_));
}

void LoadSampler::record_spawn(Step step) {
  spawn_steps_.insert(step);
  if (spawn_steps_.size() > 2) spawn_steps_.erase(spawn_steps_.begin());
}

void LoadSampler::update_progress(Step oldest_live_step) {
  oldest_live_step_ = oldest_live_step;
  if (is_finished() && on_finished_) on_finished_();
}

}  // namespace nudge
