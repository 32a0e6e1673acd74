#include "routing/send_window.h"

namespace nudge {
namespace {

constexpr std::uint64_t kProbeIntervalBytes = 2 << 20;
/// What a recipient that lags spends on an allocation and an index entry, until the message is spilled.
constexpr std::uint64_t kBacklogBytesPerMessage = 160;

struct WindowProbe {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 11, Lane::kHalo};
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(size_bytes)
};

struct WindowReply {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 12};
  std::uint64_t size_bytes = 0;
  NUDGE_FIELDS(size_bytes)
};

}  // namespace

SendWindow::SendWindow(Messenger& messenger, SpillFiles& spill_files, std::function<void()> on_open)
    : messenger_(messenger), on_open_(std::move(on_open)) {
  messenger.subscribe<WindowProbe>([&messenger, &spill_files](NodeId sender, WindowProbe probe) {
    spill_files.call_after_congestion([&messenger, sender, probe, epoch = messenger.get_epoch()] {
      if (messenger.get_epoch() == epoch) messenger.send(sender, WindowReply{probe.size_bytes});
    });
  });
  messenger.subscribe<WindowReply>([this](NodeId, WindowReply reply) {
    unconfirmed_bytes_ -= std::min(unconfirmed_bytes_, reply.size_bytes);
    on_open_();
  });
}

void SendWindow::on_view() {
  unprobed_bytes_.clear();
  if (std::exchange(unconfirmed_bytes_, 0) > 0) on_open_();
}

void SendWindow::count_batch(NodeId peer, const RouteBatch& batch) {
  std::uint64_t& size_bytes = unprobed_bytes_[peer];
  for (const MessageGroup& group : batch.groups)
    size_bytes += group.get_decoded_bytes() + group.message_count * kBacklogBytesPerMessage;
  if (size_bytes < kProbeIntervalBytes) return;
  unconfirmed_bytes_ += size_bytes;
  messenger_.send(peer, WindowProbe{std::exchange(size_bytes, 0)});
}

}  // namespace nudge
