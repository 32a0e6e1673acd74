#include "repair/segment_copier.h"

#include <algorithm>

namespace nudge {
namespace {

/// A node copies for a tenth of the time. That includes every cost: CPU, links and disks, also those that nodes share.
constexpr int kRepairPauseFactor = 9;
constexpr double kMinRepairBytesPerWorkerSecond = 8 << 20;
constexpr double kMaxRepairBytesPerWorkerSecond = 32 << 20;
constexpr double kMaxRepairBytesPerSecond = 128 << 20;
/// Data with one copy is urgent, and is a small part of a lost disk.
constexpr int kSecondCopySpeedup = 4;

/// The pause after a window of `size_bytes` that took `copy_time` from its first read to its last acknowledgement.
Duration choose_repair_pause(RepairPriority priority, std::uint64_t size_bytes, Duration copy_time,
                             std::size_t worker_count) {
  const int speedup = priority == RepairPriority::kSecondCopy ? kSecondCopySpeedup : 1;
  const double rate_factor = speedup * static_cast<double>(worker_count);
  const auto compute_pause = [&](double bytes_per_worker_second) {
    return from_seconds(static_cast<double>(size_bytes) /
                        std::min(bytes_per_worker_second * rate_factor, kMaxRepairBytesPerSecond));
  };
  return std::clamp(kRepairPauseFactor * copy_time / speedup, compute_pause(kMaxRepairBytesPerWorkerSecond),
                    compute_pause(kMinRepairBytesPerWorkerSecond));
}

}  // namespace

SegmentCopier::SegmentCopier(StorageContext& context, ReplicaStore& store,
                             std::function<bool(const SegmentId&)> request_compaction)
    : context_(context),
      store_(store),
      request_compaction_(std::move(request_compaction)),
      window_timer_(context.platform.clock, [this] { copy_next_window(); }) {
  context.messenger.subscribe<CopySegment>([this](NodeId, CopySegment order) { add_order(std::move(order)); });
  context.messenger.subscribe<RepairReply>([this](NodeId, RepairReply reply) { finish_batch(reply.is_stored); });
}

void SegmentCopier::on_view() {
  queued_orders_.clear();
  current_order_.reset();
  unfinished_batch_count_ = 0;
}

void SegmentCopier::add_order(CopySegment order) {
  if (current_order_ && current_order_->segment == order.segment && current_order_->target == order.target) return;
  if (request_compaction_(order.segment)) return;
  const std::tuple key(order.priority, order.last_step, order.segment, order.target);
  queued_orders_[key] = std::move(order);
  if (unfinished_batch_count_ == 0) window_timer_.start_unless_pending({});
}

void SegmentCopier::copy_next_window() {
  std::vector<BatchLocation> batches;
  while ((batches = take_window()).empty()) {
    current_order_.reset();
    if (queued_orders_.empty()) return;
    current_order_ = std::move(queued_orders_.extract(std::prev(queued_orders_.end())).mapped());
    next_offset_ = 0;
  }
  unfinished_batch_count_ = batches.size();
  window_start_time_ = context_.platform.clock.get_time();
  window_bytes_ = 0;
  const CopySegment& order = current_order_.value();
  window_priority_ = order.priority;
  const auto send_batch = [this, target = order.target, step = order.last_step](Buffer bytes) {
    if (!bytes.empty()) return context_.messenger.send(target, AppendBatches{step, ByteString{{std::move(bytes)}}});
    finish_batch(false);
  };
  for (const BatchLocation& batch : batches) {
    window_bytes_ += batch.get_end_offset() - batch.offset;
    store_.read_verified_batch(order.segment, batch, context_.bind_to_epoch(send_batch));
  }
}

std::vector<BatchLocation> SegmentCopier::take_window() {
  const SegmentIndex* segment = current_order_ ? store_.find_segment(current_order_->segment) : nullptr;
  std::vector<BatchLocation> batches;
  while (segment != nullptr && (batches.empty() || next_offset_ - batches.front().offset < kRepairWindowBytes)) {
    const std::optional<BatchLocation> batch = segment->find_intact_batch(next_offset_);
    if (!batch || batch->offset >= current_order_->end_offset) break;
    next_offset_ = batch->get_end_offset();
    if (!covers_extent(current_order_->target_extents, {batch->offset, next_offset_})) batches.push_back(*batch);
  }
  return batches;
}

void SegmentCopier::finish_batch(bool is_stored) {
  if (unfinished_batch_count_ == 0) return;
  if (!is_stored) current_order_.reset();
  if (--unfinished_batch_count_ > 0) return;
  window_timer_.start(choose_repair_pause(window_priority_, window_bytes_,
                                          context_.platform.clock.get_time() - window_start_time_,
                                          context_.platform.executor.get_worker_count()));
}

}  // namespace nudge
