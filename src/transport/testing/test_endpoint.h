// A TcpNetwork on loopback with its own loop thread, which records what it receives.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "transport/tcp_network.h"

namespace nudge {

inline TcpNetworkOptions create_options(std::uint64_t id, LinkLimits limits = {}) {
  return {.self = NodeId{id}, .listen_address = "127.0.0.1:0", .secret = "test secret", .limits = limits};
}

class TestEndpoint final : private NetworkHandler {
 public:
  struct Message {
    NodeId source;
    MessageType type;
    Buffer payload;
  };
  struct Failure {
    NodeId peer;
    Address address;
    LinkFailure kind;
    std::string detail;
  };

  explicit TestEndpoint(const TcpNetworkOptions& options);
  ~TestEndpoint();

  /// Calls `function` on this thread under the node lock, as a worker does.
  template <typename Function>
  auto run_locked(Function function) {
    const std::lock_guard guard(loop.get_lock());
    return function();
  }
  /// Evaluates `predicate` under the node lock until it holds. False after one minute.
  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate);
  [[nodiscard]] bool wait_for_messages(std::size_t count);
  [[nodiscard]] bool wait_for_failure();
  void add_peer(const TestEndpoint& peer);
  void send(NodeId destination, Lane lane, MessageType type, Buffer payload = {});
  void send_to_address(const Address& address, MessageType type);
  void stop_loop();

  const NodeId id;
  EventLoop loop;
  const std::unique_ptr<TcpNetwork> network;
  // Guarded by the node lock.
  std::map<NodeId, Address> addresses;
  std::set<NodeId> member_ids;
  std::vector<Message> messages;
  std::vector<Failure> failures;
  std::function<void(const Message&)> message_hook;
  mutable std::size_t address_lookup_count = 0;

 private:
  void on_message(NodeId source, MessageType type, BufferChain payload) override;
  void on_link_failure(NodeId peer, const Address& address, LinkFailure failure, const std::string& detail) override;
  [[nodiscard]] std::optional<Address> find_address(NodeId peer) const override;
  [[nodiscard]] bool is_member(NodeId peer) const override { return member_ids.contains(peer); }

  std::thread thread_;
};

/// Of this process. Under UndefinedBehaviorSanitizer, which opens pipes at any time, pipes do not count.
[[nodiscard]] std::ptrdiff_t count_open_descriptors();

}  // namespace nudge
