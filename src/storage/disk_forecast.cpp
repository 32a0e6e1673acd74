#include "storage/disk_forecast.h"

#include <algorithm>

#include "storage/segment_format.h"

namespace nudge {
namespace {

/// An invocation's first commit stores every chunk, so the measurement lies between two later ones.
constexpr std::uint64_t kFirstMeasuredCommit = 2;
constexpr std::uint64_t kLastMeasuredCommit = 8;
/// Short steps are flushed and committed in groups, so a few commits may span no write at all.
constexpr Duration kMinMeasuredTime = std::chrono::seconds(1);

/// They are assumed to share its file system.
std::uint64_t count_members_on_root_host(const View& view) {
  const auto get_host = [](const Member& member) { return member.address.substr(0, member.address.rfind(':')); };
  return std::ranges::count(view.get_members(), get_host(view.get_members().front()), get_host);
}

}  // namespace

std::optional<std::string> forecast_full_disk(const DiskUsage& usage, const RunSettings& settings) {
  const auto remaining_steps =
      static_cast<double>((std::max(settings.final_step, usage.step) - usage.step.value).value);
  const auto free_bytes = static_cast<double>(usage.free_bytes);
  double growth_bytes = usage.written_bytes_per_step;
  const char* remedy = "Set --keep-last N, with --keep-every M and --archive DIR for the steps to keep";
  const auto kept_steps = static_cast<double>(settings.keep_last * settings.commit_interval);
  if (growth_bytes * kept_steps > free_bytes) {
    remedy = "Lower --keep-last";
  } else if (settings.keep_last != 0 || settings.keep_every != 0) {
    if (settings.keep_every == 0 || usage.has_archive) return std::nullopt;
    growth_bytes = std::min(growth_bytes, usage.state_bytes / static_cast<double>(settings.keep_every));
    remedy = "Set --archive DIR, or raise --keep-every";
  }
  if (growth_bytes * remaining_steps <= free_bytes) return std::nullopt;
  const double step_count = free_bytes / growth_bytes;
  return fmt::format(
      "the disks will be full near step {} of {}, in about {:.1f} h, and the run will then pause: each node keeps "
      "{:.2f} MB per step and has {:.0f} MB free. {}.",
      usage.step + static_cast<std::uint64_t>(step_count), settings.final_step,
      step_count * to_seconds(usage.step_time) / 3600, growth_bytes / 1e6, free_bytes / 1e6, remedy);
}

void DiskForecaster::on_commit(const CommitRecord& commit) {
  const TimePoint now = context_.platform.clock.get_time();
  // The disk is ahead of the commit, and keeps pace with the computation.
  const Step stored_step = std::max(context_.counters.computed_step, commit.step);
  if (++commit_count_ == kFirstMeasuredCommit) {
    start_step_ = stored_step;
    start_time_ = now;
    start_stored_bytes_ = context_.counters.stored_bytes;
  }
  const bool has_advanced = stored_step > start_step_ && context_.counters.stored_bytes > start_stored_bytes_;
  if (commit_count_ < kLastMeasuredCommit || now - start_time_ < kMinMeasuredTime || !has_advanced) return;
  if (std::exchange(is_complete_, true) || !context_.is_root()) return;
  const std::uint64_t step_count = stored_step.value - start_step_.value;
  const DiskUsage usage{
      .step = commit.step,
      .free_bytes = context_.platform.disk.get_free_bytes() / count_members_on_root_host(*context_.view),
      .written_bytes_per_step =
          static_cast<double>(context_.counters.stored_bytes - start_stored_bytes_) / static_cast<double>(step_count),
      .state_bytes = static_cast<double>(commit.size_bytes * kReplicaCount) / context_.view->get_size(),
      .step_time = (now - start_time_) / step_count,
      .has_archive = context_.platform.archive != nullptr};
  if (const std::optional<std::string> warning = forecast_full_disk(usage, context_.control.get_settings())) {
    context_.log(LogLevel::kWarning, "{}", *warning);
  }
}

}  // namespace nudge
