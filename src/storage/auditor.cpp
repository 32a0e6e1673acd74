#include "storage/auditor.h"

#include <algorithm>

#include "storage/join.h"
#include "storage/record_tally.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// Also the delay of an epoch's first round, which leaves the network to the recovery.
constexpr Duration kMinRoundInterval = 250ms;
constexpr Duration kMaxRoundInterval = 4s;
/// A segment without any copy shows only as missing records, which are counted for this many of the newest commits.
constexpr std::uint64_t kCountedCommitCount = 1024;

template <StorageMessage kIndex>
struct EmptyMessage {
  static constexpr MessageTraits kTraits = create_traits(kIndex);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};
using AuditRequest = EmptyMessage<StorageMessage::kAuditRequest>;
using InventoryReply = EmptyMessage<StorageMessage::kInventoryReply>;

struct Inventory {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kInventory);
  std::vector<SegmentCopy> copies;
  NUDGE_FIELDS(copies)
};

NodeId find_home(const View& view, const SegmentId& segment) {
  return view.get_id(view.find_ring_successor(segment.writer));
}

}  // namespace

void Auditor::Findings::merge_result(const Findings& other) {
  min_copies = std::min(min_copies, other.min_copies);
  incomplete_segment_count += other.incomplete_segment_count;
  for (const auto& [step, count] : other.record_counts) record_counts[step] += count;
}

Auditor::Auditor(StorageContext& context, const ReplicaStore& store)
    : context_(context),
      store_(store),
      inventory_wave_(context.messenger, context.tree,
                      [this](const Scope& scope, auto callback) { send_inventories(scope, callback); }),
      evaluation_wave_(context.messenger, context.tree,
                       [this](const auto& unwritable, auto callback) { callback(order_repairs(unwritable)); }),
      round_timer_(context.platform.clock, [this] { start_round(); }) {
  context.messenger.subscribe<AuditRequest>([this](NodeId, AuditRequest) {
    is_round_requested_ = true;
    round_interval_ = kMinRoundInterval;
    if (!is_round_running_) round_timer_.start_unless_pending(round_interval_);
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
  min_copies_.reset();
  is_round_running_ = false;
  round_timer_.cancel();
  const bool is_first_view = !std::exchange(has_had_view_, true);
  if (!context_.is_root()) return;
  request_audit();
  // The epochs that exiting nodes cause must not hold up the others.
  is_publishing_progress_ = is_first_view || context_.control.get_status().state != RunState::kFinished ||
                            context_.control.get_variables().contains(kRepairProgressVariable);
  if (context_.committed_step > Step{}) publish_progress("counting");
}

void Auditor::publish_progress(const std::string& progress) {
  if (!is_publishing_progress_) return;
  context_.control.set_variable(kRepairProgressVariable, progress, context_.view->get_epoch());
}

void Auditor::on_commit() {
  if (!uncovered_corrupt_step_ || *uncovered_corrupt_step_ > context_.committed_step) return;
  uncovered_corrupt_step_.reset();
  request_audit();
}

void Auditor::request_audit() {
  if (context_.view) context_.messenger.send(context_.view->get_id(0), AuditRequest{});
}

void Auditor::start_round() {
  is_round_running_ = true;
  is_round_requested_ = false;
  const Step last_step = context_.committed_step;
  const Step first_counted_step =
      last_step + 1 - std::min(last_step.value, kCountedCommitCount * context_.control.get_settings().commit_interval);
  const Scope scope{last_step, first_counted_step, context_.retention.get_target_state()};
  inventory_wave_.start_wave(scope, [this, scope](UnwritableMembers unwritable) {
    evaluation_wave_.start_wave(std::move(unwritable), [this, scope](const Findings& findings) {
      context_.control.read_commits(scope.first_counted_step, kCountedCommitCount + 1,
                                    context_.bind_to_epoch([this, scope, findings](std::vector<CommitRecord> commits) {
                                      std::erase_if(commits, [&](const CommitRecord& commit) {
                                        return commit.step > scope.last_step || scope.retention.is_dropped(commit.step);
                                      });
                                      finish_round(findings, commits);
                                    }));
    });
  });
}

SegmentCopy Auditor::describe_copy(const SegmentIndex& segment, const Scope& scope) {
  SegmentCopy copy{segment.get_id(), segment.get_intact_extents()};
  for (const BatchLocation& batch : segment.get_batches()) {
    if (batch.step > scope.last_step || scope.retention.is_dropped(batch.step) ||
        !covers_extent(copy.intact_extents, {batch.offset, batch.get_end_offset()})) {
      continue;
    }
    copy.needed_end = batch.get_end_offset();
    copy.last_step = std::max(copy.last_step, batch.step);
    if (batch.step >= scope.first_counted_step) copy.record_counts[batch.step] += batch.record_count;
  }
  return copy;
}

void Auditor::send_inventories(const Scope& scope, std::function<void(UnwritableMembers)> on_completion) {
  std::map<NodeId, Inventory> inventories;
  for (const auto& [id, segment] : store_.get_segments()) {
    inventories[find_home(*context_.view, id)].copies.push_back(describe_copy(segment, scope));
    for (const BatchLocation& batch : segment.get_batches()) {
      if (batch.step > scope.last_step &&
          !covers_extent(segment.get_intact_extents(), {batch.offset, batch.get_end_offset()})) {
        uncovered_corrupt_step_ = std::min(uncovered_corrupt_step_.value_or(batch.step), batch.step);
      }
    }
  }
  on_commit();
  for (const auto& [home, inventory] : inventories) context_.messenger.send(home, inventory);
  join_inventory_reply_ = create_join(inventories.size(), [this, on_completion = std::move(on_completion)] {
    on_completion(store_.is_writable() ? UnwritableMembers{} : UnwritableMembers{{context_.messenger.get_self()}});
  });
}

Auditor::Findings Auditor::order_repairs(const UnwritableMembers& unwritable) {
  Findings findings;
  if (copies_.empty()) return findings;
  const PlacementRing ring(context_.view);
  for (const auto& [segment, copies] : std::exchange(copies_, {})) {
    const RepairPlan plan = plan_repair(*context_.view, ring, copies, unwritable.ids);
    for (const auto& [source, order] : plan.orders) context_.messenger.send(context_.view->get_id(source), order);
    Findings of_segment{plan.copy_count, plan.needs_repair ? 1U : 0U};
    for (const auto& [holder, copy] : copies) {
      for (const auto& [step, count] : copy.record_counts) {
        of_segment.record_counts[step] = std::max(of_segment.record_counts[step], count);
      }
    }
    findings.merge_result(of_segment);
  }
  return findings;
}

void Auditor::finish_round(const Findings& findings, const std::vector<CommitRecord>& counted_commits) {
  is_round_running_ = false;
  const bool was_loss_reported = std::exchange(min_copies_, findings.min_copies) == 0U;
  for (const CommitRecord& commit : counted_commits) {
    const auto found = findings.record_counts.find(commit.step);
    const std::uint64_t record_count = found == findings.record_counts.end() ? 0 : found->second;
    if (record_count >= commit.patch_count || !context_.retention.is_saved(commit.step)) continue;
    if (!was_loss_reported) {
      context_.log(LogLevel::kError, "{}. `nudge export --step {}` names them",
                   describe_missing_count(commit, record_count), commit.step);
    }
    min_copies_ = 0;
  }
  const bool is_repaired = findings.incomplete_segment_count == 0;
  publish_progress(is_repaired ? "" : fmt::format("{} segments left", findings.incomplete_segment_count));
  if (is_repaired && std::ranges::any_of(context_.view->get_members(), &Member::is_draining)) {
    const Epoch epoch = context_.view->get_epoch();
    context_.control.set_variable(kRepairedEpochVariable, fmt::format("{}", epoch), epoch);
  }
  if (is_repaired && min_copies_ != 0U && !is_round_requested_) return;
  round_timer_.start(round_interval_);
  round_interval_ = std::min(round_interval_ * 3 / 2, kMaxRoundInterval);
}

}  // namespace nudge
