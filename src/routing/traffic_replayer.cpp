#include "routing/traffic_replayer.h"

namespace nudge {
namespace {

constexpr std::uint64_t kReplayBurstsPerResidentLimit = 8;
/// Workers release the payloads without the node lock, so the held bytes are polled.
constexpr Duration kHeldBytesPollInterval = std::chrono::milliseconds(2);
constexpr Duration kReplayStallTimeout = std::chrono::milliseconds(250);

struct ReplayBatch {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 7, Lane::kHalo};
  RouteBatch batch;
  NUDGE_FIELDS(batch)
};

/// In the lane of the traffic, so that its reply also shows that the previous parts have arrived.
struct ReplayOffer {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 8, Lane::kHalo};
  Step first_step;
  NUDGE_FIELDS(first_step)
};

struct ReplayReply {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 9};
  template <typename Archive>
  void serialize(Archive& /*archive*/) {}
};

}  // namespace

TrafficReplayer::TrafficReplayer(Clock& clock, Messenger& messenger, RetainedTraffic& retained,
                                 DeliveryTracker& deliveries, Callbacks callbacks)
    : clock_(clock),
      messenger_(messenger),
      retained_(retained),
      deliveries_(deliveries),
      callbacks_(std::move(callbacks)),
      poll_timer_(clock, [this] { answer_offers(); }) {
  messenger.subscribe<ReplayBatch>(
      [this](NodeId sender, ReplayBatch replay) { receive_batch(sender, std::move(replay.batch)); });
  messenger.subscribe<ReplayOffer>([this](NodeId sender, ReplayOffer offer) {
    senders_[sender].offered_step = offer.first_step;
    progress_time_ = clock_.get_time();
    answer_offers();
  });
  messenger.subscribe<ReplayReply>([this](NodeId, ReplayReply) {
    if (missing_reply_count_ > 0 && --missing_reply_count_ == 0) send_next_parts();
  });
}

void TrafficReplayer::on_view() {
  remaining_parts_.clear();
  recipients_.clear();
  burst_bytes_ = missing_reply_count_ = raised_limit_bytes_ = raised_backlog_limit_bytes_ = 0;
  is_reading_ = false;
  senders_.clear();
  oldest_step_ = {};
}

void TrafficReplayer::start_replay() {
  NUDGE_CHECK(remaining_parts_.empty() && !is_reading_);
  std::ranges::copy(retained_.list_parts(std::bind_front(&DeliveryTracker::is_delivered, &deliveries_)),
                    std::back_inserter(remaining_parts_));
  send_next_parts();
}

void TrafficReplayer::send_next_parts() {
  while (!remaining_parts_.empty() && !is_reading_) {
    if (burst_bytes_ > retained_.get_resident_limit() / kReplayBurstsPerResidentLimit && !recipients_.empty()) {
      burst_bytes_ = 0;
      missing_reply_count_ = recipients_.size();
      return messenger_.send_to_all({recipients_.begin(), recipients_.end()},
                                    ReplayOffer{remaining_parts_.front().first_step});
    }
    const RetainedTraffic::PartSummary part = remaining_parts_.front();
    remaining_parts_.pop_front();
    burst_bytes_ += part.size_bytes;
    const auto on_read = [this, serial = part.serial, epoch = messenger_.get_epoch()](const SentTraffic& traffic) {
      if (messenger_.get_epoch() != epoch) return;
      is_reading_ = false;
      send_part(serial, traffic);
      send_next_parts();
    };
    const std::shared_ptr<const SentTraffic> traffic = retained_.read_part(part.serial, on_read);
    is_reading_ = traffic == nullptr;
    if (traffic) send_part(part.serial, *traffic);
  }
}

void TrafficReplayer::send_part(std::uint64_t serial, const SentTraffic& traffic) {
  const auto is_delivered = [&](NodeId recipient) { return deliveries_.is_delivered(recipient, serial); };
  for (auto& [recipient, batch] : callbacks_.route_traffic(traffic, is_delivered)) {
    batch.mark = deliveries_.create_mark(recipient, 0);
    recipients_.insert(recipient);
    messenger_.send(recipient, ReplayBatch{std::move(batch)});
  }
}

void TrafficReplayer::receive_batch(NodeId sender, RouteBatch batch) {
  const auto held_bytes = senders_[sender].held_bytes;
  for (PatchMessage& message : batch.messages) {
    // A slice would keep the whole batch alive, of which most messages are dropped as repeated.
    Buffer copy = Buffer::copy_from(message.payload.get_bytes());
    *held_bytes += sizeof message + copy.size();
    message.payload = Buffer::wrap(copy.get_mutable_bytes(),
                                   [held_bytes, copy] { *held_bytes -= sizeof(PatchMessage) + copy.size(); });
  }
  callbacks_.deliver_batch(sender, std::move(batch));
}

void TrafficReplayer::set_oldest_step(Step step) {
  if (std::exchange(oldest_step_, step) != step) answer_offers();
}

void TrafficReplayer::answer_offers() {
  std::uint64_t held_bytes = 0;
  for (const auto& [id, sender] : senders_) held_bytes += *sender.held_bytes;
  if (std::exchange(last_held_bytes_, held_bytes) != held_bytes || !callbacks_.is_idle())
    progress_time_ = clock_.get_time();
  const bool is_stalled = clock_.get_time() - progress_time_ >= kReplayStallTimeout;
  for (auto& [id, sender] : senders_) {
    if (!sender.offered_step || *sender.offered_step > oldest_step_) continue;
    // The held messages may be of no use before a later one has arrived.
    if (is_stalled) raised_limit_bytes_ = std::max(raised_limit_bytes_, *sender.held_bytes * 3 / 2);
    const std::uint64_t backlog_bytes = callbacks_.get_backlog_bytes();
    if (is_stalled) raised_backlog_limit_bytes_ = backlog_bytes * 3 / 2;
    const bool is_backlog_full =
        backlog_bytes >
        std::max(raised_backlog_limit_bytes_, retained_.get_resident_limit() / kReplayBurstsPerResidentLimit);
    if (callbacks_.is_disk_congested() || is_backlog_full ||
        *sender.held_bytes > std::max(raised_limit_bytes_, retained_.get_resident_limit() / 2 / senders_.size())) {
      poll_timer_.start_unless_pending(kHeldBytesPollInterval);
      continue;
    }
    sender.offered_step.reset();
    messenger_.send(id, ReplayReply{});
  }
}

}  // namespace nudge
