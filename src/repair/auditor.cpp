#include "repair/auditor.h"

#include <algorithm>

#include "storage/join.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Also the delay of an epoch's first round, which leaves the network to the recovery.
constexpr Duration kMinRoundInterval = 250ms;
constexpr Duration kMaxRoundInterval = 4s;
/// Commits that no member has may be on their way from the archive, or behind a read error that passes.
constexpr Duration kAbsentCommitTimeout = 20s;
/// The progress before an epoch's first round.
constexpr const char* kCountingProgress = "counting";

struct InventoryReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kInventoryReply);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

struct AuditRequest {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kAuditRequest);
  bool is_count_valid = false;
  NUDGE_FIELDS(is_count_valid)
};

struct Inventory {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kInventory);
  std::vector<SegmentCopy> copies;
  NUDGE_FIELDS(copies)
};

NodeId find_home(const View& view, const SegmentId& segment) {
  return view.get_id(view.find_ring_successor(segment.writer));
}

/// Changes whenever the check or the copying of the commit history advances. Empty if nothing is left to wait for.
std::string describe_history_progress(const HistoryCopies& history, bool has_lost_commits) {
  std::uint64_t step_count = history.uncopied_step_count;
  for (const CommitRange& range : history.absent_ranges) {
    if (!has_lost_commits) step_count += kReplicaCount * (range.last_step.value - range.previous_step.value);
  }
  if (step_count == 0 && history.unchecked_file_count == 0) return "";
  return fmt::format(", {} commit files to check, {} steps of the commit history to copy", history.unchecked_file_count,
                     step_count);
}

}  // namespace

bool is_repair_unfinished(const Variables& variables) {
  return kRepairProgressVariable.find_value(variables).value_or(kCountingProgress) != kCountingProgress;
}

void Auditor::DiskInventory::merge_result(const DiskInventory& other) {
  std::ranges::copy(other.unwritable_ids, std::back_inserter(unwritable_ids));
  std::ranges::copy(other.file_systems, std::back_inserter(file_systems));
  std::ranges::copy(other.incomplete_histories, std::back_inserter(incomplete_histories));
  disk_problems.insert(other.disk_problems.begin(), other.disk_problems.end());
  suspect_bytes += other.suspect_bytes;
  has_uncovered_step |= other.has_uncovered_step;
}

void Auditor::Findings::merge_result(const Findings& other) {
  min_copies = std::min(min_copies, other.min_copies);
  min_failure_domains = std::min(min_failure_domains, other.min_failure_domains);
  incomplete_segment_count += other.incomplete_segment_count;
  missing_bytes += other.missing_bytes;
  last_unavailable_step = std::max(last_unavailable_step, other.last_unavailable_step);
  for (const auto& [step, sums] : other.record_sums) {
    record_sums[step].all += sums.all;
    record_sums[step].available += sums.available;
  }
}

Auditor::Auditor(StorageContext& context, const ReplicaStore& store, const Scrubber& scrubber, const Pruner& pruner,
                 std::function<void()> on_round)
    : context_(context),
      store_(store),
      scrubber_(scrubber),
      pruner_(pruner),
      on_round_(std::move(on_round)),
      inventory_request_(context.messenger, context.tree,
                         [this](const Scope& scope, auto callback) { send_inventories(scope, callback); }),
      evaluation_request_(
          context.messenger, context.tree,
          [this](const auto& unwritable_ids, auto callback) { callback(order_repairs(unwritable_ids)); }),
      loss_detector_(context, store),
      round_timer_(context.platform.clock, [this] { start_round(); }) {
  context.messenger.subscribe<AuditRequest>([this](NodeId, AuditRequest request) {
    if (!request.is_count_valid) redundancy_.reset();
    loss_detector_.request_scan();
    is_round_requested_ = true;
    // The nodes must not exit before the round. After the last proposal, some may be exiting already.
    if (context_.committed_step > Step{} && proposed_step_ < context_.control.get_settings().final_step &&
        !kRepairProgressVariable.is_set(context_.control.get_variables()))
      publish_progress(kCountingProgress);
    if (std::exchange(round_interval_, kMinRoundInterval) != kMinRoundInterval) round_timer_.cancel();
    schedule_round();
  });
  context.messenger.subscribe<Inventory>([this](NodeId source, Inventory inventory) {
    const Rank holder = context_.view->find_rank(source).value();
    for (SegmentCopy& copy : inventory.copies) copies_[copy.segment].emplace(holder, std::move(copy));
    context_.messenger.send(source, InventoryReply{});
  });
  context.messenger.subscribe<InventoryReply>([this](NodeId, InventoryReply) { join_inventory_reply_(); });
}

void Auditor::on_view() {
  copies_.clear();
  redundancy_.reset();
  unaudited_steps_.clear();
  if (!context_.is_root()) absent_ranges_.clear();
  proposed_step_ = context_.committed_step;
  loss_detector_.on_view();
  on_repaired_ = nullptr;
  is_round_running_ = false;
  round_timer_.cancel();
  const bool is_first_view = !std::exchange(has_had_view_, true);
  const std::uint32_t previous_domain_count =
      std::exchange(available_domain_count_, count_available_domains(*context_.view));
  may_members_have_exited_ =
      !is_first_view && context_.has_run_ended() && !kRepairProgressVariable.is_set(context_.control.get_variables());
  if (!context_.is_root()) return;
  // A cluster that starts on one machine, as under `run`, is warned of by `status` alone.
  if (available_domain_count_ < kReplicaCount && available_domain_count_ != std::max(previous_domain_count, 1U)) {
    context_.log(LogLevel::kWarning,
                 "steps are committed in {} failure domain(s), and independent copies need {}. They are spread again "
                 "when a node of another failure domain joins",
                 available_domain_count_, kReplicaCount);
  }
  request_audit();
  // The epochs that exiting nodes cause must not hold up the others.
  is_publishing_progress_ = is_first_view || context_.control.get_status().state != RunState::kFinished ||
                            kRepairProgressVariable.is_set(context_.control.get_variables());
  if (context_.committed_step > Step{} && !is_repair_unfinished(context_.control.get_variables()))
    publish_progress(kCountingProgress);
}

void Auditor::publish_progress(const std::string& progress) {
  if (!is_publishing_progress_) return;
  context_.control.submit_variable(kRepairProgressVariable.create_command(progress, context_.view->get_epoch()));
}

void Auditor::on_commit() {
  if (!uncovered_corrupt_step_ || *uncovered_corrupt_step_ > context_.committed_step) return;
  uncovered_corrupt_step_.reset();
  request_audit();
}

void Auditor::on_status_change() {
  const std::uint64_t damage_count = context_.control.get_history_health().damage_count;
  if (std::exchange(history_damage_count_, damage_count) != damage_count) request_audit();
}

bool Auditor::has_draining_member() const {
  return std::ranges::any_of(context_.view->get_members(), &Member::is_draining);
}

void Auditor::request_audit(bool is_count_valid) {
  if (context_.view) context_.messenger.send(context_.view->get_id(0), AuditRequest{is_count_valid});
}

void Auditor::request_repair(std::function<void()> callback) {
  on_repaired_ = std::move(callback);
  is_publishing_progress_ = is_round_requested_ = true;
  request_audit();
}

void Auditor::on_proposal(Step step, std::uint32_t domain_count) {
  proposed_step_ = unaudited_steps_[domain_count] = step;
  if (domain_count < available_domain_count_) schedule_round();
}

std::optional<Redundancy> Auditor::get_redundancy() const {
  // While the log is unavailable no epoch records the loss of members, so their copies would still be counted.
  if (!redundancy_ || !(context_.has_run_ended() || context_.control.is_log_available())) return std::nullopt;
  // Another root has committed that step, in an epoch whose view has not arrived here. After an eviction, only the
  // control plane's step advances.
  if (std::max(context_.committed_step, context_.control.get_status().committed_step) > proposed_step_)
    return std::nullopt;
  Redundancy redundancy = *redundancy_;
  if (!unaudited_steps_.empty()) {
    redundancy.min_failure_domains = std::min(redundancy.min_failure_domains, unaudited_steps_.begin()->first);
  }
  if (redundancy.min_failure_domains < std::min(redundancy.min_copies, available_domain_count_)) {
    redundancy.warnings.push_back(
        fmt::format("some saved steps are in only {} failure domain(s). Repair copies them to the writable disks of "
                    "other failure domains",
                    redundancy.min_failure_domains));
  }
  return redundancy;
}

void Auditor::schedule_round() {
  if (!is_round_running_) round_timer_.start_unless_pending(std::max(round_interval_, kMinRoundInterval));
}

void Auditor::start_round() {
  is_round_running_ = true;
  // The later pages of a scan do not answer a request, because the earlier ones preceded it.
  if (loss_detector_.is_scan_complete()) is_round_requested_ = false;
  loss_detector_.prepare_page([this](StepPage counted_steps) {
    Scope scope{context_.committed_step, counted_steps, context_.retention.get_target_state()};
    if (has_draining_member() && context_.durable_step != scope.last_step)
      scope.checkpoint_step = context_.durable_step;
    if (context_.is_recomputing()) scope.verified_step = context_.verified_step;
    inventory_request_.send_request(scope, [this, scope](const DiskInventory& survey) {
      evaluation_request_.send_request(survey.unwritable_ids, [this, scope, survey](const Findings& findings) {
        loss_detector_.check_page(scope.counted_steps, findings.record_sums,
                                  [=, this] { finish_round(scope, survey, findings); });
      });
    });
  });
}

SegmentCopy Auditor::describe_copy(const SegmentIndex& segment, const Scope& scope) const {
  SegmentCopy copy{segment.get_id(), segment.get_intact_extents(),
                   segment.get_copy_index(context_.control.get_disk_id()) == kReplicaCount};
  copy.is_available = store_.get_disk_problem().empty();
  const bool is_checkpoint = segment.get_id().is_checkpoint();
  std::uint64_t listed_record_count = 0;
  for (const BatchLocation& batch : segment.get_batches()) {
    const bool is_needed = is_checkpoint
                               ? batch.step == scope.checkpoint_step
                               : batch.step == scope.verified_step ||
                                     (batch.step <= scope.last_step && !scope.retention.is_dropped(batch.step));
    if (is_needed) listed_record_count += batch.record_count;
    if (!is_needed || !covers_extent(copy.intact_extents, {batch.offset, batch.get_end_offset()})) continue;
    copy.needed_end = batch.get_end_offset();
    copy.last_step = std::max(copy.last_step, batch.step);
    if (!covers_extent(copy.intact_extents, {0, copy.needed_end})) continue;
    copy.record_count += batch.record_count;
    if (scope.counted_steps.contains(batch.step)) copy.record_sums[batch.step] += {batch.record_count, batch.digest};
  }
  // Repair omits the steps after `last_step`, which may still commit with the records in this copy.
  if (const std::optional<SegmentId> output = pruner_.find_blocked_output(segment);
      output && std::ranges::max(segment.get_batches(), {}, &BatchLocation::step).step <= scope.last_step) {
    copy.blocked_compaction = {*output, listed_record_count};
  }
  return copy;
}

void Auditor::send_inventories(const Scope& scope, std::function<void(DiskInventory)> on_completion) {
  on_round_();
  const bool is_available = store_.get_disk_problem().empty();
  std::map<NodeId, Inventory> inventories;
  for (const auto& [id, segment] : store_.get_segments()) {
    inventories[find_home(*context_.view, id)].copies.push_back(describe_copy(segment, scope));
    for (const BatchLocation& batch : segment.get_batches()) {
      if (batch.step > scope.last_step &&
          (!is_available || !covers_extent(segment.get_intact_extents(), {batch.offset, batch.get_end_offset()}))) {
        uncovered_corrupt_step_ = std::min(uncovered_corrupt_step_.value_or(batch.step), batch.step);
      }
    }
  }
  on_commit();
  for (const auto& [home, inventory] : inventories) context_.messenger.send(home, inventory);
  join_inventory_reply_ = create_join(inventories.size(), [this, scope, on_completion = std::move(on_completion)] {
    on_completion(survey_disk(scope));
  });
}

Auditor::DiskInventory Auditor::survey_disk(const Scope& scope) const {
  DiskInventory survey;
  if (!store_.is_writable()) survey.unwritable_ids = {context_.messenger.get_self()};
  if (std::string problem = store_.get_disk_problem(); !problem.empty()) {
    survey.disk_problems.emplace(context_.tree.rank, std::move(problem));
    const auto is_uncovered = [&](const BatchLocation& batch) {
      return batch.step > scope.last_step && batch.step <= context_.control.get_settings().final_step;
    };
    survey.has_uncovered_step = std::ranges::any_of(store_.get_segments(), [&](const auto& entry) {
      return !entry.first.is_checkpoint() && std::ranges::any_of(entry.second.get_batches(), is_uncovered);
    });
  } else {
    survey.suspect_bytes = scrubber_.count_suspect_bytes();
  }
  if (const FileSystemInfo info = context_.platform.disk.get_file_system_info(); info.id != 0) {
    survey.file_systems = {{context_.tree.rank, info.id, info.is_in_memory}};
  }
  if (HistoryHealth health = context_.control.get_history_health(); !health.is_complete()) {
    survey.incomplete_histories = {{context_.tree.rank, std::move(health)}};
  }
  return survey;
}

Auditor::Findings Auditor::order_repairs(const std::vector<NodeId>& unwritable_ids) {
  Findings findings;
  if (copies_.empty()) return findings;
  const PlacementRing ring(*context_.view);
  const CopiesBySegment uncompacted_copies = extract_uncompacted_copies(copies_);
  for (const auto& [segment, copies] : std::exchange(copies_, {})) {
    const RepairPlan plan =
        uncompacted_copies.contains(segment)
            ? plan_compacted_repair(*context_.view, ring, copies, uncompacted_copies.at(segment), unwritable_ids)
            : plan_repair(*context_.view, ring, copies, unwritable_ids);
    for (const auto& [holder, deletion] : plan.deletions)
      context_.messenger.send(context_.view->get_id(holder), deletion);
    for (const auto& [source, order] : plan.orders) context_.messenger.send(context_.view->get_id(source), order);
    Findings of_segment{plan.copy_count, plan.domain_count, plan.needs_repair ? 1U : 0U, plan.missing_bytes,
                        plan.last_unavailable_step};
    // A checkpoint is no saved step.
    if (segment.is_checkpoint()) of_segment.min_copies = of_segment.min_failure_domains = kReplicaCount;
    for (const auto& [holder, copy] : copies) {
      for (const auto& [step, sum] : copy.record_sums) {
        StepSums& sums = of_segment.record_sums[step];
        sums.all = std::max(sums.all, sum);
        if (copy.is_available) sums.available = std::max(sums.available, sum);
      }
    }
    findings.merge_result(of_segment);
  }
  return findings;
}

void Auditor::update_redundancy(const DiskInventory& survey, const Findings& findings) {
  Redundancy redundancy{findings.min_copies, findings.min_failure_domains,
                        list_file_system_warnings(*context_.view, survey.file_systems)};
  std::ranges::copy(list_disk_warnings(*context_.view, survey.disk_problems), std::back_inserter(redundancy.warnings));
  if (std::exchange(logged_warning_count_, redundancy.warnings.size()) < redundancy.warnings.size()) {
    for (const std::string& warning : redundancy.warnings) context_.log(LogLevel::kWarning, "{}", warning);
  }
  const std::string loss = loss_detector_.describe_lost_steps();
  // The absent members have exited with their records, so the remaining disks cannot tell whether any is lost.
  if (may_members_have_exited_ && (!loss.empty() || findings.min_copies == 0) && !has_lost_steps_)
    return redundancy_.reset();
  const bool was_loss_logged = std::exchange(has_lost_steps_, !loss.empty());
  if (has_lost_steps_) {
    if (!was_loss_logged) context_.log(LogLevel::kError, "{}", loss);
    redundancy.min_copies = redundancy.min_failure_domains = 0;
    redundancy.warnings.insert(redundancy.warnings.begin(), loss);
    // Retention may drop the incomplete steps, and repair may complete a copy from several corrupt ones.
    loss_detector_.request_scan();
  }
  // A corruption that was reported during this round may be missing from its findings.
  if (!is_round_requested_) redundancy_ = std::move(redundancy);
}

std::vector<IncompleteHistory> Auditor::list_incomplete_histories(const DiskInventory& survey, Step last_step) const {
  std::vector<IncompleteHistory> histories = survey.incomplete_histories;
  // Without any working disk, the segments have no copy either, and the commits are not known to be lost.
  if (survey.disk_problems.size() >= context_.view->get_size()) return histories;
  std::erase_if(histories,
                [&](const IncompleteHistory& history) { return survey.disk_problems.contains(history.rank); });
  for (const auto& [rank, problem] : survey.disk_problems) histories.push_back({rank, {{{Step{}, last_step}}}});
  return histories;
}

bool Auditor::detect_lost_commits(const std::vector<CommitRange>& absent_ranges, bool is_import_pending) {
  const TimePoint now = context_.platform.clock.get_time();
  if (std::exchange(absent_ranges_, absent_ranges) != absent_ranges) absence_start_time_ = now;
  if (is_import_pending) pending_import_time_ = now;
  const bool is_overdue = !absent_ranges.empty() && now - absence_start_time_ >= kAbsentCommitTimeout;
  const bool was_loss_logged =
      std::exchange(has_lost_commits_, is_overdue && now - pending_import_time_ >= kAbsentCommitTimeout);
  if (has_lost_commits_ || kLostCommitsVariable.is_set(context_.control.get_variables())) {
    const Epoch epoch = context_.view->get_epoch();
    context_.control.submit_variable(has_lost_commits_
                                         ? kLostCommitsVariable.create_command({epoch, absent_ranges}, epoch)
                                         : kLostCommitsVariable.create_erase_command(epoch));
  }
  if (!is_overdue) return false;
  std::string loss = describe_lost_commits(absent_ranges.front());
  if (!has_lost_commits_) loss += ", or make the --archive directory or the source of --from readable";
  if (has_lost_commits_ && !was_loss_logged) context_.log(LogLevel::kError, "{}", loss);
  redundancy_ = Redundancy{.warnings = {loss}};
  return has_lost_commits_;
}

void Auditor::finish_round(const Scope& scope, const DiskInventory& survey, Findings findings) {
  is_round_running_ = false;
  const bool is_scanned = loss_detector_.is_scan_complete();
  if (!is_scanned && scope.counted_steps.last_step > scope.counted_steps.after_step) return round_timer_.start({});
  if (findings.last_unavailable_step != Step{} &&
      !loss_detector_.are_records_available(findings.last_unavailable_step)) {
    findings.min_copies = findings.min_failure_domains = 0;
    findings.incomplete_segment_count = std::max<std::uint64_t>(findings.incomplete_segment_count, 1);
    loss_detector_.request_scan();
  }
  const HistoryCopies history =
      count_history_copies(*context_.view, list_incomplete_histories(survey, scope.last_step), survey.unwritable_ids);
  findings.merge_result({history.min_copies, history.min_failure_domains});
  const std::vector<CommitRange> unreadable_ranges =
      select_unreadable_ranges(history.absent_ranges, survey.incomplete_histories);
  const bool is_import_pending =
      !unreadable_ranges.empty() &&
      std::ranges::any_of(survey.incomplete_histories, &HistoryHealth::is_import_pending, &IncompleteHistory::health) &&
      may_import_commits(context_.control.get_variables(), unreadable_ranges.front());
  const std::string history_progress =
      describe_history_progress(history, detect_lost_commits(unreadable_ranges, is_import_pending));
  const bool is_counted = is_scanned && history.unchecked_file_count == 0 && history.absent_ranges.empty();
  if (is_counted) {
    // Otherwise the former counts stay, which do not cover these steps.
    if (!is_round_requested_)
      std::erase_if(unaudited_steps_, [&](const auto& entry) { return entry.second <= scope.last_step; });
    update_redundancy(survey, findings);
  }
  const bool is_repaired =
      findings.incomplete_segment_count == 0 && history_progress.empty() && survey.suspect_bytes == 0;
  const std::string check_progress =
      survey.suspect_bytes == 0 ? "" : fmt::format(", {} bytes to check", survey.suspect_bytes);
  const char* idle_progress = survey.has_uncovered_step ? kCountingProgress : "";
  publish_progress(is_repaired
                       ? idle_progress
                       : fmt::format("{} segments left, {} bytes to copy{}{}", findings.incomplete_segment_count,
                                     findings.missing_bytes, check_progress, history_progress));
  if (is_repaired && !is_round_requested_ && on_repaired_) std::exchange(on_repaired_, nullptr)();
  if (is_repaired && has_draining_member()) {
    const Epoch epoch = context_.view->get_epoch();
    context_.control.submit_variable(kRepairedEpochVariable.create_command(epoch, epoch));
  }
  // A failure domain without a writable disk is polled until it has one.
  const bool lacks_domains = findings.min_failure_domains < available_domain_count_ ||
                             unaudited_steps_.lower_bound(available_domain_count_) != unaudited_steps_.begin();
  if (is_repaired && is_counted && !survey.has_uncovered_step && !has_lost_steps_ && !lacks_domains &&
      !is_round_requested_)
    return;
  round_timer_.start(round_interval_);
  round_interval_ = std::min(round_interval_ * 3 / 2, kMaxRoundInterval);
}

}  // namespace nudge
