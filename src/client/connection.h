// Blocking calls from a client process to nodes.
#pragma once

#include <any>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "client/protocol.h"
#include "storage/cluster_reader.h"
#include "transport/host.h"
#include "transport/messenger.h"

namespace nudge {

/// Runs a client's event loop on a thread of its own. For use by one other thread.
class ClientConnection {
 public:
  explicit ClientConnection(const std::string& secret);
  ~ClientConnection();

  /// Sends `request` to every address. Returns the replies by index, once all have answered or failed, `timeout` has
  /// passed, or `is_sufficient` accepts a reply. Throws Error if no node answered and one refused the handshake.
  template <typename Request, typename Reply = typename Request::Reply>
  std::vector<std::optional<Reply>> call_all(
      const std::vector<Address>& addresses, Request request, Duration timeout,
      const std::function<bool(const std::type_identity_t<Reply>&)>& is_sufficient) {
    const auto send = [this, request](const Address& address, std::uint64_t request_id) mutable {
      request.request_id = request_id;
      messenger_.send_to_address(address, request);
    };
    const auto accept = [&](const std::any& reply) { return is_sufficient(std::any_cast<const Reply&>(reply)); };
    std::vector<std::optional<Reply>> replies;
    for (std::any& reply : exchange_messages(addresses, send, timeout, accept)) {
      Reply* typed_reply = std::any_cast<Reply>(&reply);
      replies.push_back(typed_reply != nullptr ? std::optional(std::move(*typed_reply)) : std::nullopt);
    }
    return replies;
  }

  /// Returns nothing if the node is unreachable or silent for `timeout`.
  template <typename Request>
  std::optional<typename Request::Reply> call(const Address& address, const Request& request, Duration timeout) {
    return std::move(call_all({address}, request, timeout, [](const auto&) { return true; }).front());
  }

  /// Why the latest link failed.
  [[nodiscard]] std::string get_last_failure();
  void end_session(const Address& address);
  /// Calls `consume_record` on the event loop, and rethrows its exceptions. See ClusterReader::read_step.
  void read_step(const std::vector<Address>& addresses, const CommitRecord& commit,
                 const ClusterReader::RecordConsumer& consume_record, const RecordSelection& selection);

 private:
  struct PendingCall {
    Address address;
    std::any reply;
    std::optional<LinkFailure> failure;
  };

  template <typename Reply>
  void subscribe_reply();
  void record_link_failure(NodeId peer, Address address, LinkFailure failure, const std::string& detail);
  std::vector<std::any> exchange_messages(const std::vector<Address>& addresses,
                                          std::function<void(const Address&, std::uint64_t)> send, Duration timeout,
                                          const std::function<bool(const std::any&)>& is_sufficient);

  Host host_;
  Messenger messenger_;
  ClusterReader reader_;
  std::mutex mutex_;
  std::condition_variable call_finished_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::map<NodeId, Address> addresses_by_node_;
  std::string last_failure_;
  std::thread loop_thread_;
};

}  // namespace nudge
