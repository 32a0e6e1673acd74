#include "routing/delivery_tracker.h"

namespace nudge {
namespace {

struct DeliveryConfirmation {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 10};
  std::uint64_t complete_serial = 0;
  NUDGE_FIELDS(complete_serial)
};

}  // namespace

DeliveryTracker::DeliveryTracker(Messenger& messenger) : messenger_(messenger) {
  messenger.subscribe<DeliveryConfirmation>([this](NodeId recipient, DeliveryConfirmation confirmation) {
    confirmed_serials_[recipient] = confirmation.complete_serial;
  });
}

void DeliveryTracker::on_view(const View& view) {
  sent_batch_counts_.clear();
  received_batch_counts_.clear();
  const auto has_left = [&](const auto& entry) { return !view.find_rank(entry.first); };
  absl::erase_if(confirmed_serials_, has_left);
  std::erase_if(received_serials_, has_left);
  for (const auto& [sender, serial] : received_serials_) messenger_.send(sender, DeliveryConfirmation{serial});
}

DeliveryMark DeliveryTracker::create_mark(NodeId recipient, std::uint64_t complete_serial) {
  return {sent_batch_counts_[recipient]++, complete_serial};
}

void DeliveryTracker::receive_mark(NodeId sender, const DeliveryMark& mark) {
  // After a link failure, later batches can arrive before the epoch ends.
  const bool is_contiguous = received_batch_counts_[sender]++ == mark.batch_index;
  if (is_contiguous && mark.complete_serial > 0) received_serials_[sender] = mark.complete_serial;
}

bool DeliveryTracker::is_delivered(NodeId recipient, std::uint64_t serial) const {
  const auto confirmed = confirmed_serials_.find(recipient);
  return confirmed != confirmed_serials_.end() && confirmed->second >= serial;
}

}  // namespace nudge
