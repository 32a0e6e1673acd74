#include "node/node_storage.h"

#include <algorithm>

#include "archive/archiver.h"
#include "recovery/record_source.h"
#include "repair/auditor.h"
#include "repair/final_disk_check.h"
#include "repair/scrub_age_aggregator.h"
#include "repair/segment_copier.h"
#include "storage/commit_reporter.h"
#include "storage/disk_forecast.h"
#include "storage/flush_scheduler.h"
#include "storage/placement_rotator.h"
#include "storage/pruner.h"
#include "storage/record_quarantine.h"
#include "storage/record_writer.h"
#include "storage/timeout_disk.h"

namespace nudge {
namespace {

constexpr Duration kRetentionInterval = std::chrono::seconds(1);
/// The root logs the retention before the interval ends once this much per member has committed. A new segment can
/// then reuse the file of a dropped one, and a fast run holds few more steps than it keeps.
constexpr std::uint64_t kRetentionBytesPerMember = 16 << 20;
/// After the final step, a node waits for repair until that has made no progress for this long.
constexpr Duration kRepairProgressTimeout = std::chrono::seconds(30);
constexpr Duration kFirstProgressDelay = std::chrono::milliseconds(500);

std::unique_ptr<TimeoutDisk> add_archive_timeout(const Platform& platform, Duration timeout) {
  if (platform.archive == nullptr) return nullptr;
  return std::make_unique<TimeoutDisk>(platform.clock, *platform.archive, timeout);
}

/// Wires the parts together.
class NodeStorage final : public Storage {
 public:
  NodeStorage(const Platform& platform, Messenger& messenger, ControlPlane& control, NodeCounters& counters,
              StorageCallbacks callbacks, std::uint64_t max_checkpoint_interval,
              const ArchiveTimeouts& archive_timeouts, const RecoveryTimeouts& recovery_timeouts)
      : context_{platform,
                 messenger,
                 control,
                 counters,
                 add_archive_timeout(platform, archive_timeouts.operation),
                 callbacks.wait_observer,
                 callbacks.get_block_layout,
                 callbacks.sync},
        callbacks_(std::move(callbacks)),
        max_checkpoint_interval_(max_checkpoint_interval),
        recovery_timeouts_(recovery_timeouts),
        archiver_(context_, store_, archive_timeouts, [this] { log_retention(); }) {}

  void on_view(const ViewPointer& view) override {
    // A resumed run may be complete at once, before the root's first kRepairProgressVariable has arrived.
    if (!context_.view && view->get_base_step() > Step{}) {
      earliest_exit_time_ = context_.platform.clock.get_time() + kFirstProgressDelay;
    }
    // An invocation that has nothing to compute exists to restore the copies, and ends before a scrubbing pass would.
    if (!context_.view && view->get_base_step() >= context_.control.get_settings().final_step) {
      scrubber_.remove_rate_limit();
      scrubber_.prioritize_all_segments();
    }
    context_.view = view;
    context_.tree = find_tree_position(*view, context_.messenger.get_self());
    advance_committed_step(view->get_base_step());
    StoredSteps stored_steps(context_.control.get_settings(), max_checkpoint_interval_, recomputation_);
    stored_steps.copy_added_steps(context_.stored_steps);
    context_.stored_steps = std::move(stored_steps);
    quarantine_.on_view();
    pruner_.on_view();
    update_retention();
    writer_.on_view();
    progress_timer_.start_unless_pending({});
    reporter_.on_view();
    server_.on_view();
    source_.on_view();
    copier_.on_view();
    auditor_.on_view();
    final_disk_check_.on_view();
    scrub_age_aggregator_.on_view();
    archiver_.on_view();
    store_.delete_dropped_segments();
    flush_scheduler_.on_view();
  }

  void on_commit(const CommitRecord& commit) override {
    advance_committed_step(commit.step);
    if (!context_.view) return;
    update_retention();
    unlogged_commit_bytes_ += commit.size_bytes;
    if (context_.is_root() && unlogged_commit_bytes_ >= kRetentionBytesPerMember * context_.view->get_size())
      retention_timer_.start({});
    release_durable_steps();
    source_.on_commit();
    auditor_.on_commit();
    final_disk_check_.on_commit();
    rotator_.on_commit();
    archiver_.start_next_job();
    forecaster_.on_commit(commit);
    flush_scheduler_.on_commit(commit);
  }

  void on_checkpoint(const CommitRecord& checkpoint) override {
    context_.durable_step = checkpoint.step;
    if (recomputation_) context_.verified_step = recomputation_->find_verified_step(checkpoint.step);
    if (checkpoint.step > context_.committed_step) reporter_.on_checkpoint(checkpoint);
    if (!context_.view) return;
    quarantine_.on_checkpoint();
    release_durable_steps();
  }

  void begin_recomputation(const Recomputation& recomputation) override {
    recomputation_ = recomputation;
    context_.committed_step = recomputation.get_target_step();
  }
  void release_recomputed_step(Step step) override { quarantine_.release_step(step); }

  [[nodiscard]] StoredSteps get_stored_steps() const override { return context_.stored_steps; }

  void add_stored_step(Step step, StoredStepKind kind) override {
    const Step former_commit_step = context_.stored_steps.find_next(step - 1);
    context_.stored_steps.add_step(step, kind);
    reporter_.split_commit(step, former_commit_step);
    progress_timer_.start_unless_pending({});
  }

  void on_status_change() override {
    if (!context_.view) return;
    update_retention();
    store_.delete_dropped_segments();
    auditor_.on_status_change();
    archiver_.start_next_job();
    if (context_.is_root()) reporter_.propose_complete_steps();
    if (exit_callback_) exit_timer_.start({});
  }

  void write_record(PatchRecord record) override {
    reporter_.count_record(record);
    quarantine_.must_hold(record.step) ? quarantine_.add_record(std::move(record))
                                       : writer_.add_record(std::move(record));
    is_congested_ |= writer_.is_congested() || quarantine_.is_congested();
  }

  void finish_step(Step step, FinishedWork work, std::optional<std::vector<ReductionResult>> reductions) override {
    reporter_.finish_step(step, std::move(work), std::move(reductions));
    flush_scheduler_.finish_step(step, is_congested_ || writer_.is_flush_urgent(step));
  }

  [[nodiscard]] std::uint64_t get_chunk_generation() const override { return writer_.get_chunk_generation(); }
  [[nodiscard]] bool is_congested() const override { return is_congested_; }

  void list_records(Step step, const RecordFilter& filter,
                    std::function<void(std::vector<RecordSummary>)> callback) override {
    source_.list_records(step, filter, std::move(callback));
  }
  void read_record(Step step, PatchId patch, StepCatalog::RecordCallback callback) override {
    source_.read_record(step, patch, callback);
  }
  [[nodiscard]] std::string take_archive_read_error() override { return source_.take_archive_read_error(); }

  [[nodiscard]] std::optional<Redundancy> get_redundancy() const override {
    std::optional<Redundancy> redundancy = auditor_.get_redundancy();
    if (!redundancy) return redundancy;
    redundancy->verification_age = scrub_age_aggregator_.get_verification_age();
    if (!context_.platform.disk.get_file_system_info().is_in_memory) return redundancy;
    if (const std::optional<std::string> work = archiver_.describe_unarchived_work())
      redundancy->warnings.push_back("a loss of all power would now cost " + *work);
    return redundancy;
  }

  void set_archive_deadline(TimePoint deadline) override { archiver_.set_retry_deadline(deadline); }

  void set_archive_time_limit(TimePoint time_limit) override {
    archiver_.set_time_limit(time_limit);
    if (context_.archive) context_.archive->set_deadline(time_limit);
  }

  void prepare_exit(std::function<void()> callback) override {
    exit_callback_ = std::move(callback);
    deletion_deadline_ = context_.platform.clock.get_time() + kRetentionInterval;
    exit_timer_.start({});
    log_retention();
  }

 private:
  void advance_committed_step(Step step) {
    if (step <= context_.committed_step) return;
    context_.committed_step = step;
    context_.durable_step = std::max(context_.durable_step, step);
  }

  void write_released_records(Step step, std::vector<PatchRecord> records) {
    for (PatchRecord& record : records) writer_.add_record(std::move(record));
    reporter_.repeat_report(step);
    flush_records(step);
  }

  void release_durable_steps() {
    context_.stored_steps.drop_added_steps_through(context_.durable_step);
    writer_.on_commit();
    if (is_congested_) progress_timer_.start_unless_pending({});
    reporter_.on_commit();
    if (context_.control.get_settings().commit_interval > 1) store_.delete_dropped_segments();
  }

  void flush_records(Step step) {
    writer_.flush_records(step);
    progress_timer_.start_unless_pending({});
  }

  void report_progress() {
    reporter_.report_synced_steps(
        [this](Step step) { return quarantine_.holds_step(step) ? 0 : writer_.count_synced_domains(step); });
    const bool was_congested = std::exchange(is_congested_, writer_.is_congested() || quarantine_.is_congested());
    if (was_congested != is_congested_) callbacks_.on_congestion_change();
  }

  void update_retention() {
    pruner_.update_retention();
    if (context_.is_root()) retention_timer_.start_unless_pending(kRetentionInterval);
  }

  void log_retention() {
    unlogged_commit_bytes_ = 0;
    RetentionState state = context_.retention.get_target_state();
    archiver_.amend_retention(state);
    if (!context_.is_root() || state == context_.retention.get_logged_state()) return;
    context_.control.submit_variable(kRetentionVariable.create_command(state, context_.view->get_epoch()));
  }

  /// Nothing restores copies once the run is complete. A stop does not wait: it may have a deadline, and is resumed.
  [[nodiscard]] Duration get_repair_wait() {
    if (context_.committed_step < context_.control.get_settings().final_step ||
        context_.control.get_status().state == RunState::kFailed)
      return {};
    const TimePoint now = context_.platform.clock.get_time();
    const auto logged_progress = kRepairProgressVariable.find_value(context_.control.get_variables());
    if (!logged_progress && final_disk_check_.is_complete()) return earliest_exit_time_ - now;
    const std::string progress = logged_progress.value_or("probing the disks");
    if (std::exchange(repair_progress_, progress) != progress) repair_deadline_ = now + kRepairProgressTimeout;
    if (now >= repair_deadline_) {
      context_.log(LogLevel::kWarning, "repair has stalled ({}): saved steps may have fewer than 3 copies",
                   repair_progress_);
    }
    return repair_deadline_ - now;
  }

  void exit_if_complete() {
    if (!archiver_.is_settled()) return;
    // The last dropped steps are deleted once the log authorizes it, which is not worth a long wait.
    const Duration remaining_time = deletion_deadline_ - context_.platform.clock.get_time();
    if (remaining_time > Duration::zero() &&
        context_.retention.get_logged_state() != context_.retention.get_target_state()) {
      return exit_timer_.start(remaining_time);
    }
    if (const Duration wait = get_repair_wait(); wait > Duration::zero()) return exit_timer_.start(wait);
    std::exchange(exit_callback_, {})();
  }

  StorageContext context_;
  StorageCallbacks callbacks_;
  std::uint64_t max_checkpoint_interval_;
  RecoveryTimeouts recovery_timeouts_;
  ReplicaStore store_{context_,
                      {.on_suspect_segment = [this](const SegmentId& id) { scrubber_.prioritize_segment(id); },
                       .on_suspect_disk = [this] { scrubber_.prioritize_all_segments(); },
                       .on_copy_count_change = [this](bool has_lost_copy) { auditor_.request_audit(!has_lost_copy); },
                       .on_restored_step = [this](Step step) { source_.on_restored_step(step); }}};
  RecordServer server_{context_, store_};
  RecordSource source_{context_, store_, server_, recovery_timeouts_};
  RecordWriter writer_{context_, [this] { progress_timer_.start_unless_pending({}); }, callbacks_.on_modified_record};
  std::optional<Recomputation> recomputation_;  ///< With which this incarnation began.
  RecordQuarantine quarantine_{context_, std::bind_front(&NodeStorage::write_released_records, this)};
  FlushScheduler flush_scheduler_{context_, [this](Step step) { flush_records(step); }};
  CommitReporter reporter_{context_, callbacks_.find_reduction, callbacks_.find_owner,
                           [this](const StepReport& report) { auditor_.on_proposal(report.step, report.domain_count); },
                           callbacks_.on_recomputed_step};
  SegmentCopier copier_{context_, store_, [this](const SegmentId& id) { return pruner_.request_compaction(id); }};
  Scrubber scrubber_{context_.platform.clock, store_};
  Pruner pruner_{context_, store_, [this](const SegmentId& id) { scrubber_.prioritize_segment(id); },
                 [this] { auditor_.request_audit(); }};
  Auditor auditor_{context_, store_, scrubber_, pruner_, [this] { copier_.discard_queued_orders(); }};
  FinalDiskCheck final_disk_check_{context_, store_, auditor_};
  PlacementRotator rotator_{context_, store_};
  ScrubAgeAggregator scrub_age_aggregator_{context_, scrubber_};
  Archiver archiver_;
  DiskForecaster forecaster_{context_};
  Timer progress_timer_{context_.platform.clock, [this] { report_progress(); }};
  Timer retention_timer_{context_.platform.clock, [this] { log_retention(); }};
  Timer exit_timer_{context_.platform.clock, [this] { exit_if_complete(); }};
  std::function<void()> exit_callback_;
  TimePoint deletion_deadline_;
  TimePoint earliest_exit_time_;
  TimePoint repair_deadline_;
  std::string repair_progress_;
  std::uint64_t unlogged_commit_bytes_ = 0;  ///< Of the commits since log_retention.
  bool is_congested_ = false;
};

}  // namespace

std::unique_ptr<Storage> create_storage(const Platform& platform, Messenger& messenger, ControlPlane& control,
                                        NodeCounters& counters, StorageCallbacks callbacks,
                                        std::uint64_t max_checkpoint_interval, const ArchiveTimeouts& archive_timeouts,
                                        const RecoveryTimeouts& recovery_timeouts) {
  return std::make_unique<NodeStorage>(platform, messenger, control, counters, std::move(callbacks),
                                       max_checkpoint_interval, archive_timeouts, recovery_timeouts);
}

}  // namespace nudge
