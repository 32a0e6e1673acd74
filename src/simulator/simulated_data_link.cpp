// The data links of a SimulatedNetwork, and its link threads.
#include <utility>

#include "simulator/simulated_network.h"

namespace nudge {

class SimulatedNetwork::OutgoingDataLink final : public DataLink {
 public:
  OutgoingDataLink(SimulatedNetwork& network, LinkId id) : network_(network), id_(id) {}
  OutgoingDataLink(const OutgoingDataLink&) = delete;
  OutgoingDataLink& operator=(const OutgoingDataLink&) = delete;
  ~OutgoingDataLink() override {
    if (const Link* link = network_.find_link(id_)) network_.abort_link(*link);
  }

  [[nodiscard]] State get_state() const override {
    const Link* link = network_.find_link(id_);
    if (link == nullptr) return State::kFailed;
    return link->is_open ? State::kOpen : State::kOpening;
  }

  void send_message(Lane lane, MessageType type, BufferChain payload) override {
    if (Link* link = network_.find_link(id_); link != nullptr && !link->drops_output)
      network_.enqueue_message(*link, lane, type, std::move(payload));
  }

 private:
  SimulatedNetwork& network_;
  LinkId id_;
};

std::vector<std::unique_ptr<DataLink>> SimulatedNetwork::open_data_links(NodeId peer, Lane lane) {
  std::vector<std::unique_ptr<DataLink>> data_links;
  const auto main_link = links_by_peer_.find(peer);
  if (main_link == links_by_peer_.end() || link_thread_indexes_.empty()) return data_links;
  ++opened_group_count_;
  for (std::size_t index = 0; index < (lane == Lane::kBulk ? link_thread_indexes_.size() : 1); ++index) {
    const std::size_t thread_index = link_thread_indexes_[(opened_group_count_ + index) % link_thread_indexes_.size()];
    const LinkId id{random_.draw_bits()};
    connect_link(links_[id] = {.id = id,
                               .machine = main_link->second->machine,
                               .peer = peer,
                               .is_data_link = true,
                               .thread_index = thread_index});
    data_links.push_back(std::make_unique<OutgoingDataLink>(*this, id));
  }
  return data_links;
}

void SimulatedNetwork::break_data_links(bool is_silent) {
  for (auto entry = links_.begin(); entry != links_.end();) {
    Link& link = (entry++)->second;
    link.drops_output = link.is_data_link;
    if (link.is_data_link && !is_silent) abort_link(link);
  }
}

void SimulatedNetwork::schedule_data_link_packet(Duration time) {
  if (std::exchange(is_data_link_send_scheduled_, true)) return;
  timeline_.schedule_at(time, [this] { run_on_link_thread([this] { send_data_link_packet(); }); });
}

/// One packet at a time, so that those of the main links wait for no more than that.
void SimulatedNetwork::send_data_link_packet() {
  is_data_link_send_scheduled_ = false;
  Link* link = take_waiting_link(waiting_data_links_, static_cast<std::size_t>(Lane::kBulk));
  if (link == nullptr) return;
  send_data_packet(*link);
  schedule_data_link_packet(egress_busy_until_);
  request_send(*link);
}

void SimulatedNetwork::run_on_link_thread(std::function<void()> function) {
  if (cpu_.is_paused() || cpu_.is_halted()) return cpu_.post_callback(std::move(function));
  const HeapAccount::Scope heap_scope(&cpu_.get_heap_account());
  function();
}

void SimulatedNetwork::deliver_data_link_messages(Packet& packet, Duration read_time) {
  for (Packet::Message& message : packet.messages) {
    ++traffic_[get_protocol_index(message.type)].received_message_count;
    cpu_.start_timer(read_time - timeline_.get_time(),
                     [this, source = packet.source, message = std::move(message)]() mutable {
                       handler_->on_message(source, message.type, std::move(message.payload));
                     });
  }
}

}  // namespace nudge
