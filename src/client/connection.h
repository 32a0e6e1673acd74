// Blocking calls from a client process to nodes.
#pragma once

#include <any>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "client/protocol.h"
#include "client/run_pin.h"
#include "storage/cluster_reader.h"
#include "transport/host.h"
#include "transport/messenger.h"

namespace nudge {

/// Runs a client's event loop on a thread of its own. For use by one other thread.
class ClientConnection {
 public:
  /// With a `pin`, which must outlive the connection, a node of another run counts as unreachable.
  explicit ClientConnection(const std::string& secret, RunPin* pin = nullptr);
  ~ClientConnection();

  /// Sends `request` to every address. Returns the replies by index, once all have answered, failed or sent no
  /// byte for `timeout`, or `is_sufficient` accepts a reply.
  template <typename Request, typename Reply = typename Request::Reply>
  std::vector<std::optional<Reply>> call_all(
      const std::vector<Address>& addresses, Request request, Duration timeout,
      const std::function<bool(const std::type_identity_t<Reply>&)>& is_sufficient) {
    request.run = get_pinned_tag();
    const auto send = [this, request](const Address& address, std::uint64_t request_id) mutable {
      request.request_id = request_id;
      messenger_.send_to_address(address, request);
    };
    const auto accept = [&](const std::any& reply) {
      const auto& typed_reply = std::any_cast<const Reply&>(reply);
      return !typed_reply.run.conflicts_with(request.run) && is_sufficient(typed_reply);
    };
    std::vector<std::optional<Reply>> replies;
    for (std::any& reply : exchange_messages(addresses, send, timeout, accept)) {
      Reply* typed_reply = std::any_cast<Reply>(&reply);
      replies.push_back(typed_reply != nullptr ? std::optional(std::move(*typed_reply)) : std::nullopt);
    }
    if (pin_ == nullptr) return replies;
    discard_foreign_replies(addresses, replies);
    // The pin has moved to a resume from the archive, whose nodes have not executed the request.
    if (request.run.conflicts_with(pin_->get_tag())) return call_all(addresses, request, timeout, is_sufficient);
    return replies;
  }

  /// Returns nothing if the node is unreachable or silent for `timeout`.
  template <typename Request>
  std::optional<typename Request::Reply> call(const Address& address, const Request& request, Duration timeout) {
    return std::move(call_all({address}, request, timeout, [](const auto&) { return true; }).front());
  }

  /// The tags of the nodes that answer, of any run.
  [[nodiscard]] std::vector<RunTag> query_run_tags(const std::vector<Address>& addresses, Duration timeout);
  /// Why the latest link failed.
  [[nodiscard]] std::string get_last_failure();
  /// Throws Error if no node has ever answered, and at least `min_count` addresses have refused the handshake.
  void throw_if_refused(std::size_t min_count);
  /// Keeps the link to `address`, which has just answered, open until end_session or the next call of this method.
  void begin_session(const Address& address);
  /// May be called on the event loop.
  void renew_session(const Address& address);
  void end_session(const Address& address);
  /// Calls `consume_record` on the event loop, and rethrows its exceptions. See ClusterReader::read_step.
  /// Calls `on_wait` about once a second, never concurrently with `consume_record`.
  void read_step(const std::vector<Address>& addresses, const CommitRecord& commit,
                 const ClusterReader::RecordConsumer& consume_record, const RecordSelection& selection,
                 Duration request_timeout = kMinReadRequestTimeout, const std::function<void()>& on_wait = {});
  /// As ClusterReader::take_timed_out_addresses.
  [[nodiscard]] std::vector<Address> take_timed_out_addresses();

 private:
  using SendFunction = std::function<void(const Address&, std::uint64_t request_id)>;

  struct PendingCall {
    Address address;
    std::any reply;
    std::optional<LinkFailure> failure;
  };

  template <typename Reply>
  void discard_foreign_replies(const std::vector<Address>& addresses, std::vector<std::optional<Reply>>& replies) {
    std::vector<RunPin::Responder> responders;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      if (const std::optional<Reply>& reply = replies[index]) responders.push_back({addresses[index], reply->run});
    }
    update_pin(responders);
    for (std::optional<Reply>& reply : replies) {
      if (reply && reply->run.conflicts_with(pin_->get_tag())) reply.reset();
    }
  }

  /// Throws Error on the event loop, which cannot wait for itself.
  void check_is_outside_loop() const;
  void update_pin(const std::vector<RunPin::Responder>& responders);
  [[nodiscard]] RunTag get_pinned_tag() const { return pin_ != nullptr ? pin_->get_tag() : RunTag{}; }
  template <typename Reply>
  void subscribe_reply();
  void record_link_failure(NodeId peer, Address address, LinkFailure failure, const std::string& detail);
  /// Asks as many addresses at a time as the LinkPool allows.
  std::vector<std::any> exchange_messages(const std::vector<Address>& addresses, const SendFunction& send,
                                          Duration timeout, const std::function<bool(const std::any&)>& is_sufficient);
  std::vector<std::any> exchange_batch(const std::vector<Address>& addresses, const SendFunction& send,
                                       Duration timeout, const std::function<bool(const std::any&)>& is_sufficient);
  /// Returns the longest prefix of `addresses` whose links fit the LinkPool together.
  std::vector<Address> reserve_links(std::span<const Address> addresses);
  /// Of the links on which a pending call awaits its reply.
  [[nodiscard]] TimePoint find_last_receive_time();

  RunPin* pin_;
  Host host_;
  Messenger messenger_;
  LinkPool link_pool_;
  LinkPool::Lease session_link_;
  ClusterReader reader_;
  std::mutex mutex_;
  std::condition_variable call_finished_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::map<NodeId, Address> addresses_by_node_;
  std::string last_failure_;
  std::map<Address, std::string> refusals_;  ///< The cause of each failed handshake.
  bool has_received_reply_ = false;
  std::thread loop_thread_;
};

}  // namespace nudge
