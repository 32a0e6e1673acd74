#include "transport/testing/test_endpoint.h"

#include <algorithm>
#include <filesystem>

namespace nudge {

TestEndpoint::TestEndpoint(const TcpNetworkOptions& options)
    : id(options.self), network(create_tcp_network(loop, options)) {
  network->set_handler(*this);
  thread_ = std::thread([this] { loop.run(); });
}

TestEndpoint::~TestEndpoint() { stop_loop(); }

void TestEndpoint::stop_loop() {
  loop.stop();
  if (thread_.joinable()) thread_.join();
}

bool TestEndpoint::wait_until(const std::function<bool()>& predicate) {
  const TimePoint deadline = loop.get_time() + std::chrono::minutes(1);
  while (!run_locked(predicate)) {
    if (loop.get_time() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

bool TestEndpoint::wait_for_messages(std::size_t count) {
  return wait_until([&] { return messages.size() >= count; });
}

bool TestEndpoint::wait_for_failure() {
  return wait_until([&] { return !failures.empty(); });
}

void TestEndpoint::add_peer(const TestEndpoint& peer) {
  run_locked([&] { addresses[peer.id] = peer.network->get_listen_address(); });
}

void TestEndpoint::send(NodeId destination, Lane lane, MessageType type, Buffer payload) {
  run_locked([&] { network->send(destination, lane, type, {std::move(payload)}); });
}

void TestEndpoint::send_to_address(const Address& address, MessageType type) {
  run_locked([&] { network->send_to_address(address, Lane::kControl, type, {}); });
}

void TestEndpoint::on_message(NodeId source, MessageType type, BufferChain payload) {
  messages.push_back({source, type, flatten_chain(payload)});
  if (message_hook) message_hook(messages.back());
}

void TestEndpoint::on_link_failure(NodeId peer, const Address& address, LinkFailure failure,
                                   const std::string& detail) {
  failures.push_back({peer, address, failure, detail});
}

std::optional<Address> TestEndpoint::find_address(NodeId peer) const {
  ++address_lookup_count;
  const auto entry = addresses.find(peer);
  return entry == addresses.end() ? std::nullopt : std::optional(entry->second);
}

std::ptrdiff_t count_open_descriptors() {
  const std::filesystem::directory_iterator descriptors("/proc/self/fd");
#ifdef __SANITIZE_ADDRESS__
  return std::ranges::count_if(descriptors, [](const auto& entry) {
    std::error_code error;
    return !entry.is_fifo(error) && !error;
  });
#else
  return std::ranges::distance(descriptors);
#endif
}

}  // namespace nudge
