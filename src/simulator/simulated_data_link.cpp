#include "simulator/simulated_network.h"

namespace nudge {

class SimulatedNetwork::DelayingLink final : public DataLink {
 public:
  DelayingLink(SimulatedNetwork& network, NodeId peer)
      : network_(network),
        peer_(peer),
        faults_(network.data_link_faults_),
        open_time_(network.timeline_.get_time() + network.profile_.connect_time) {}

  [[nodiscard]] State get_state() const override {
    if (faults_->has_failed) return State::kFailed;
    return network_.timeline_.get_time() < open_time_ ? State::kOpening : State::kOpen;
  }

  void send_message(MessageType type, BufferChain payload) override {
    // About the time for which a link thread waits for a core.
    constexpr Duration kMaxDelay = std::chrono::microseconds(200);
    network_.cpu_.start_timer(network_.random_.draw_duration(kMaxDelay),
                              [this, lifetime = std::weak_ptr(lifetime_), type, payload = std::move(payload)] {
                                if (!lifetime.expired() && !faults_->loses_messages)
                                  network_.send(peer_, Lane::kBulk, type, payload);
                              });
  }

 private:
  SimulatedNetwork& network_;
  NodeId peer_;
  std::shared_ptr<const DataLinkFaults> faults_;
  Duration open_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

std::vector<std::unique_ptr<DataLink>> SimulatedNetwork::open_data_links(NodeId peer) {
  std::vector<std::unique_ptr<DataLink>> links(count_link_threads(cpu_.get_worker_count()));
  if (!links.empty() && !data_link_faults_) data_link_faults_ = std::make_shared<DataLinkFaults>();
  for (std::unique_ptr<DataLink>& link : links) link = std::make_unique<DelayingLink>(*this, peer);
  return links;
}

void SimulatedNetwork::break_data_links(bool is_silent) {
  if (const auto faults = std::exchange(data_link_faults_, nullptr))
    *faults = {.loses_messages = true, .has_failed = !is_silent};
}

}  // namespace nudge
