#include "routing/spill_replayer.h"

namespace nudge {
namespace {

/// In the lane of the traffic, so that its reply also shows that the previous part has arrived.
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

SpillReplayer::SpillReplayer(Messenger& messenger, RetainedTraffic& retained, SendFunction send_traffic)
    : messenger_(messenger), retained_(retained), send_traffic_(std::move(send_traffic)) {
  messenger.subscribe<ReplayOffer>([this](NodeId sender, ReplayOffer offer) {
    unanswered_offers_[sender] = offer.first_step;
    set_oldest_step(oldest_step_);
  });
  messenger.subscribe<ReplayReply>([this](NodeId, ReplayReply) {
    if (missing_reply_count_ > 0 && --missing_reply_count_ == 0) read_next_part();
  });
}

void SpillReplayer::on_view() {
  remaining_parts_.clear();
  recipients_.clear();
  missing_reply_count_ = 0;
  is_reading_ = false;
  oldest_step_ = {};
  unanswered_offers_.clear();
}

void SpillReplayer::start_replay() {
  NUDGE_CHECK(remaining_parts_.empty() && !is_reading_);
  std::ranges::copy(retained_.list_spilled_parts(), std::back_inserter(remaining_parts_));
  read_next_part();
}

void SpillReplayer::set_oldest_step(Step step) {
  oldest_step_ = step;
  std::erase_if(unanswered_offers_, [&](const auto& offer) {
    if (offer.second <= step) messenger_.send(offer.first, ReplayReply{});
    return offer.second <= step;
  });
}

void SpillReplayer::read_next_part() {
  if (remaining_parts_.empty()) return;
  is_reading_ = true;
  retained_.read_spilled_part(remaining_parts_.front().serial,
                              [this, epoch = messenger_.get_epoch()](const SentTraffic& traffic) {
                                if (messenger_.get_epoch() == epoch) send_part(traffic);
                              });
}

void SpillReplayer::send_part(const SentTraffic& traffic) {
  is_reading_ = false;
  remaining_parts_.pop_front();
  recipients_.merge(send_traffic_(traffic));
  if (remaining_parts_.empty() || recipients_.empty()) return read_next_part();
  missing_reply_count_ = recipients_.size();
  messenger_.send_to_all({recipients_.begin(), recipients_.end()}, ReplayOffer{remaining_parts_.front().first_step});
}

}  // namespace nudge
