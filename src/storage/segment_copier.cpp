#include "storage/segment_copier.h"

#include <algorithm>

namespace nudge {
namespace {

/// The share of a node's core time that it spends on sending repairs. It receives about as much.
constexpr double kRepairCpuFraction = 0.04;
/// Reading, verifying and writing a byte take about this long, however cheap the link is.
constexpr double kMinRepairCpuSecondsPerByte = 1.2e-9;
constexpr double kMinRepairBytesPerSecond = 10 << 20;
constexpr double kMaxRepairBytesPerSecond = 128 << 20;

/// Data with one copy is worth more than throughput, and is a small part of a lost disk.
double choose_bytes_per_second(const Platform& platform, RepairPriority priority) {
  if (priority == RepairPriority::kSecondCopy) return kMaxRepairBytesPerSecond;
  const double cpu_seconds_per_byte =
      std::max(platform.network.get_link_estimate().cpu_seconds_per_byte, kMinRepairCpuSecondsPerByte);
  const double core_count = kRepairCpuFraction * static_cast<double>(platform.executor.get_worker_count());
  return std::clamp(core_count / cpu_seconds_per_byte, kMinRepairBytesPerSecond, kMaxRepairBytesPerSecond);
}

}  // namespace

SegmentCopier::SegmentCopier(StorageContext& context, ReplicaStore& store, std::function<void()> on_corruption)
    : context_(context),
      store_(store),
      on_corruption_(std::move(on_corruption)),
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
  window_delay_ = {};
  const CopySegment& order = current_order_.value();
  const double bytes_per_second = choose_bytes_per_second(context_.platform, order.priority);
  const auto send_batch = [this, segment = order.segment, target = order.target](Buffer bytes) {
    if (!bytes.empty()) return context_.messenger.send(target, AppendBatches{true, ByteString{{std::move(bytes)}}});
    if (store_.find_segment(segment) != nullptr) on_corruption_();
    finish_batch(false);
  };
  for (const BatchLocation& batch : batches) {
    window_delay_ += from_seconds(static_cast<double>(batch.get_end_offset() - batch.offset) / bytes_per_second);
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
  if (--unfinished_batch_count_ == 0) window_timer_.start(window_delay_);
}

}  // namespace nudge
