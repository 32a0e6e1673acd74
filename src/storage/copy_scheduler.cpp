#include "storage/copy_scheduler.h"

#include "storage/record_compressor.h"

namespace nudge {
namespace {

/// What a node spends on one fragment to each replica, and one from each writer.
constexpr Duration kFragmentTime = std::chrono::milliseconds(16);
/// Most shorter waits end before a fragment would.
constexpr Duration kMinCopyIdleTime = std::chrono::milliseconds(4);
/// Below the time after which a silent replica counts as slow.
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(500);

/// In the lane of the fragment that it follows.
struct IdleProbe {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kIdleProbe, Lane::kBulk);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

struct IdleReply {
  static constexpr MessageTraits kTraits = create_traits(StorageMessage::kIdleReply);
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

}  // namespace

CopyScheduler::CopyScheduler(StorageContext& context, std::function<void(std::uint64_t)> flush_early)
    : context_(context),
      flush_early_(std::move(flush_early)),
      idle_timer_(context.platform.clock, [this] { use_idle_time(); }),
      hold_timer_(context.platform.clock, [this] { send_held_batches(); }) {
  context.messenger.subscribe<IdleProbe>([this](NodeId writer, IdleProbe) {
    probing_writers_.insert(writer);
    use_idle_time();
  });
  context.messenger.subscribe<IdleReply>([this](NodeId replica, IdleReply) {
    held_batches_[replica].awaits_reply = false;
    use_idle_time();
  });
}

void CopyScheduler::on_view() {
  held_batches_.clear();
  send_held_batches();
}

void CopyScheduler::set_idle(bool is_idle) {
  if (std::exchange(is_idle_, is_idle) != is_idle) is_idle ? idle_timer_.start(kMinCopyIdleTime) : idle_timer_.cancel();
}

void CopyScheduler::add_batches(NodeId replica, const BufferChain& batches) {
  if (is_flushing_early_) hold_timer_.start_unless_pending(kMaxHoldTime);
  if (!hold_timer_.is_pending() || replica == context_.messenger.get_self())
    return context_.messenger.send(replica, AppendBatches{false, {batches}});
  held_batches_[replica].messages.push_back(batches);
  if (is_idle_ && !is_flushing_early_) idle_timer_.start_unless_pending({});
}

void CopyScheduler::send_held_batches() {
  hold_timer_.cancel();
  // The writers' batches become due at the same time.
  probing_writers_.clear();
  for (const auto& [replica, held] : std::exchange(held_batches_, {})) {
    for (const BufferChain& batches : held.messages) add_batches(replica, batches);
  }
}

void CopyScheduler::use_idle_time() {
  if (!is_idle_ || idle_timer_.is_pending() || !context_.view) return;
  for (const NodeId writer : std::exchange(probing_writers_, {})) context_.messenger.send(writer, IdleReply{});
  const auto fragment_bytes = static_cast<std::uint64_t>(std::clamp<double>(
      to_seconds(kFragmentTime) / estimate_copied_byte_seconds(context_.platform), kChunkSizeBytes, 1 << 30));
  is_flushing_early_ = true;
  flush_early_(fragment_bytes);
  is_flushing_early_ = false;
  for (auto& [replica, held] : held_batches_) {
    if (!held.messages.empty() && !held.awaits_reply) send_fragment(replica, held, fragment_bytes);
  }
}

void CopyScheduler::send_fragment(NodeId replica, HeldBatches& held, std::uint64_t target_bytes) {
  BufferChain& batches = held.messages.front();
  const std::uint64_t remaining_bytes = get_size_bytes(batches);
  if (remaining_bytes < 2 * target_bytes) {
    context_.messenger.send(replica, AppendBatches{false, {std::move(batches)}});
    held.messages.pop_front();
  } else {
    Decoder decoder(batches);
    context_.messenger.send(
        replica, BatchFragment{{decoder.read_chain(target_bytes / kBatchAlignmentBytes * kBatchAlignmentBytes)}});
    batches = decoder.read_chain(decoder.get_remaining_bytes());
  }
  context_.messenger.send(replica, IdleProbe{});
  held.awaits_reply = true;
}

}  // namespace nudge
