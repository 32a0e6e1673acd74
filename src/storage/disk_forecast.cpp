#include "storage/disk_forecast.h"

#include <algorithm>

#include "base/step_mark.h"
#include "storage/messages.h"

namespace nudge {
namespace {

/// An invocation's first commit stores every chunk, so the measurement lies between two later ones.
constexpr std::uint64_t kFirstMeasuredCommit = 2;
constexpr std::uint64_t kLastMeasuredCommit = 8;
/// Short steps are flushed and committed in groups, so a few commits may span no write at all.
constexpr Duration kMinMeasuredTime = std::chrono::seconds(1);

/// Under a retention rule, a segment grows by a quarter of the state, and its successor stores the whole state again.
constexpr double kSegmentOverlapFactor = 1.25;

struct DiskForecast {
  static constexpr MessageTraits kTraits =
      create_traits(StorageMessage::kDiskForecast, Lane::kControl, MessageScope::kAlways);
  std::uint64_t free_bytes = 0;
  std::string warning;
  NUDGE_FIELDS(free_bytes, warning)
};

/// Zero until there are two marks, as one tells no rate.
double estimate_marked_fraction(const StepSet& marked_steps, Step committed_step) {
  const std::uint64_t count = marked_steps.count_steps();
  if (count < 2) return 0;
  const Step last_step = std::max(committed_step, marked_steps.get_last_step());
  return static_cast<double>(count - 1) / static_cast<double>(last_step.value - marked_steps.find_successor({}).value);
}

}  // namespace

std::uint64_t count_members_on_host(const View& view, const Member& member) {
  const auto get_host = [](const Member& other) {
    return std::string_view(other.address).substr(0, other.address.rfind(':'));
  };
  return std::ranges::count(view.get_members(), get_host(member), get_host);
}

std::optional<std::string> forecast_full_disk(const DiskUsage& usage, const RunSettings& settings) {
  const auto remaining_steps =
      static_cast<double>((std::max(settings.final_step, usage.step) - usage.step.value).value);
  const auto free_bytes = static_cast<double>(usage.free_bytes);
  double growth_bytes = usage.written_bytes_per_step;
  const char* remedy = "Set --keep-last N, with --keep-every M and --archive DIR for the steps to keep";
  const auto kept_steps = static_cast<double>(settings.keep_last * settings.commit_interval);
  const bool drops_steps = settings.keep_last != 0 || settings.keep_every != 0;
  const double overlap_bytes = kSegmentOverlapFactor * usage.state_bytes;
  if (drops_steps && overlap_bytes > free_bytes) {
    remedy = "Add nodes or disk space: a new segment stores the whole state before the old one is deleted";
  } else if (drops_steps && growth_bytes * kept_steps + overlap_bytes > free_bytes) {
    remedy = "Lower --keep-last";
  } else if (drops_steps) {
    if (usage.has_archive) return std::nullopt;
    const double periodic_fraction = settings.keep_every == 0 ? 0 : 1 / static_cast<double>(settings.keep_every);
    growth_bytes = std::min(growth_bytes, usage.state_bytes * (periodic_fraction + usage.marked_fraction));
    remedy = usage.marked_fraction > periodic_fraction ? "Set --archive DIR, or let the program keep fewer steps"
                                                       : "Set --archive DIR, or raise --keep-every";
  }
  if (growth_bytes * remaining_steps <= free_bytes) return std::nullopt;
  const double step_count = free_bytes / growth_bytes;
  return fmt::format(
      "the disks will be full near step {} of {}, in about {:.1f} h, and the run will then pause: {} keeps "
      "{:.2f} MB per step and has {:.0f} MB free. {}.",
      usage.step + static_cast<std::uint64_t>(step_count), settings.final_step,
      step_count * to_seconds(usage.step_time) / 3600, usage.node_name, growth_bytes / 1e6, free_bytes / 1e6, remedy);
}

DiskForecaster::DiskForecaster(const StorageContext& context) : context_(context) {
  context.messenger.subscribe<DiskForecast>([this](NodeId, const DiskForecast& forecast) {
    // Similar disks give similar forecasts.
    if (logged_free_bytes_ && 2 * forecast.free_bytes >= *logged_free_bytes_) return;
    logged_free_bytes_ = forecast.free_bytes;
    context_.log(LogLevel::kWarning, "{}", forecast.warning);
  });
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
  const bool has_new_mark = context_.platform.archive == nullptr && find_step_mark(commit) == StepMark::kKeep;
  if (std::exchange(is_complete_, true) && (has_warned_ || !has_new_mark)) return;
  const Member& self = *context_.find_member(context_.messenger.get_self());
  const std::uint64_t step_count = stored_step.value - start_step_.value;
  const DiskUsage usage{
      .step = commit.step,
      .free_bytes = (std::max(context_.platform.disk.get_free_bytes(), kReservedDiskBytes) - kReservedDiskBytes) /
                    count_members_on_host(*context_.view, self),
      .written_bytes_per_step =
          static_cast<double>(context_.counters.stored_bytes - start_stored_bytes_) / static_cast<double>(step_count),
      .state_bytes = static_cast<double>(
          std::min(commit.size_bytes * kReplicaCount / context_.view->get_size(), context_.counters.stored_bytes)),
      .step_time = (now - start_time_) / step_count,
      .has_archive = context_.platform.archive != nullptr,
      .node_name = self.name,
      .marked_fraction = estimate_marked_fraction(context_.retention.get_logged_state().marked_steps, commit.step)};
  if (const std::optional<std::string> warning = forecast_full_disk(usage, context_.control.get_settings())) {
    has_warned_ = true;
    context_.messenger.send(context_.view->get_id(0), DiskForecast{usage.free_bytes, *warning});
  }
}

}  // namespace nudge
