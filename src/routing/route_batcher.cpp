#include "routing/route_batcher.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace nudge {
namespace {

/// Within a stage, batches wait for these multiples of their CPU cost at one end. See journal/tile-placement.md.
constexpr int kFlushDelayFactor = 50;
constexpr int kFlushDelayFactorInReduction = 200;
/// Bounds what the early flushes after one idle period cost this node and its peers. See journal/multigrid.md.
constexpr Duration kMaxIdleCredit = std::chrono::milliseconds(1);

/// A node that runs lost work again may neither begin a new stage nor become idle for long.
constexpr std::uint64_t kMaxPendingBatchBytes = 4 << 20;

}  // namespace

RouteBatcher::RouteBatcher(const Platform& platform, SendFunction send_batch)
    : platform_(platform), send_batch_(std::move(send_batch)), flush_timer_(platform.clock, [this] { flush_due(); }) {}

void RouteBatcher::add_group(MessageGroup group) {
  if (group.answers_gather) is_everything_due_ |= std::exchange(reply_stage_, newest_stage_) != newest_stage_;
  get_batch(group.recipient, group.is_deferrable, group.get_decoded_bytes()).groups.push_back(std::move(group));
}

void RouteBatcher::add_state(NodeId peer, RoutedState state) {
  get_batch(peer, false, get_size_bytes(state.encoded_state)).states.push_back(std::move(state));
}

void RouteBatcher::clear() {
  batches_.clear();
  urgent_since_.reset();
}

void RouteBatcher::begin_stage(StagePosition stage) {
  is_everything_due_ |= stage > newest_stage_;
  newest_stage_ = std::max(newest_stage_, stage);
}

void RouteBatcher::set_idle(bool is_idle) {
  if (is_idle == idle_since_.has_value()) return;
  const TimePoint now = platform_.clock.get_time();
  idle_credit_ = std::min(idle_credit_ + (now - idle_since_.value_or(now)), kMaxIdleCredit);
  idle_since_ = is_idle ? std::optional(now) : std::nullopt;
}

void RouteBatcher::flush_all() {
  is_everything_due_ = false;
  if (!batches_.empty()) flush_batches(true);
}

void RouteBatcher::flush_due() {
  if (is_everything_due_) return flush_all();
  if (!urgent_since_) return;
  const Duration cpu_time = platform_.network.get_link_estimate().message_cpu_time * std::ssize(batches_);
  if (const Duration cost = 2 * cpu_time; cost < idle_credit_) {
    idle_credit_ -= cost;
    return flush_batches(false);
  }
  const Duration delay = *urgent_since_ +
                         (has_open_reduction_ ? kFlushDelayFactorInReduction : kFlushDelayFactor) * cpu_time -
                         platform_.clock.get_time();
  if (delay > Duration::zero()) return flush_timer_.start_unless_pending(delay);
  flush_batches(false);
}

RouteBatch& RouteBatcher::get_batch(NodeId peer, bool is_deferrable, std::uint64_t added_bytes) {
  PendingBatch& pending = batches_[peer];
  pending.size_bytes += added_bytes;
  is_everything_due_ |= pending.size_bytes >= kMaxPendingBatchBytes;
  pending.is_deferrable &= is_deferrable;
  if (!is_deferrable && !urgent_since_) urgent_since_ = platform_.clock.get_time();
  return pending.batch;
}

void RouteBatcher::flush_batches(bool includes_deferrable) {
  for (auto position = batches_.begin(); position != batches_.end();) {
    if (position->second.is_deferrable && !includes_deferrable) {
      ++position;
      continue;
    }
    const auto entry = batches_.extract(position++);
    // A batch to this node would be routed again without end.
    NUDGE_CHECK(entry.key() != NodeId{} && entry.key() != platform_.process.get_node_id());
    send_batch_(entry.key(), std::move(entry.mapped().batch));
  }
  urgent_since_.reset();
}

}  // namespace nudge
