#include "transport/tcp_network.h"

#include <absl/container/flat_hash_map.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <list>

#include "base/check.h"
#include "transport/link_thread_pool.h"
#include "transport/listener.h"
#include "transport/tcp_connection.h"

namespace nudge {
namespace {

/// A node has few addresses. But a forwarder can keep each connection open that it has ever passed on.
constexpr std::ptrdiff_t kMaxSpareLinksPerPeer = 8;

class LinkTable;

/// Strangers must not take the file descriptors that the disk and the members' links need.
std::size_t limit_to_descriptor_share(std::size_t connection_count) {
  rlimit descriptor_limit{};
  if (getrlimit(RLIMIT_NOFILE, &descriptor_limit) != 0) return connection_count;
  return std::min<rlim_t>(connection_count, descriptor_limit.rlim_cur / 4);
}

struct OutgoingMessage {
  WireMessage message;
  bool is_for_address = false;
};

/// A connection with its routing state. The node lock guards the public fields.
class Link final : public TcpConnection {
 public:
  Link(LinkTable& table, ConnectionContext& context) : TcpConnection(context), table_(table) {}

  NodeId peer;      ///< Zero until the handshake ends, unless this node connected to a known peer.
  Address address;  ///< Empty if the peer connected.
  std::vector<OutgoingMessage> outbox;
  std::uint64_t enqueued_bytes = 0;
  bool needs_connect = false;
  bool has_opened = false;
  bool has_tried_unix_socket = false;
  bool is_scheduled = false;
  bool is_removed = false;
  std::list<std::shared_ptr<Link>>::iterator position;

 private:
  void on_open(NodeId peer_id) override;
  void on_data_link() override;
  void on_messages(std::vector<WireMessage>& messages) override;
  void on_closed() override;
  void on_failure(LinkFailure failure, const std::string& detail) override;

  LinkTable& table_;
};

using LinkPointer = std::shared_ptr<Link>;
using LinksByAddress = absl::flat_hash_map<Address, Link*>;

/// A peer has several links after simultaneous connects. Messages use the oldest until it has closed, which confirms
/// their delivery, so they never overtake each other. A link that was opened by address may pass through a stranger, so
/// it never replaces another link, and between members it carries only the messages for that address.
class LinkTable final : public TcpNetwork {
 public:
  LinkTable(EventLoop& loop, const TcpNetworkOptions& options)
      : loop_(loop),
        estimator_(options.workers, options.link_thread_count),
        context_{loop.get_io_context(),     options.self, options.secret, options.limits,
                 options.uses_unix_sockets, estimator_},
        check_timer_(loop.get_io_context()),
        estimate_(context_.estimator.get_estimate()),
        link_threads_(loop, context_, options.link_thread_count, [this](NodeId source, WireMessage message) {
          handler_->on_message(source, message.type, std::move(message.payload));
        }) {
    if (!options.listen_address.empty()) start_listeners(options);
    loop.set_turn_handler([this] { serve_scheduled_links(); });
    start_check_timer();
  }
  ~LinkTable() override {
    for (const LinkPointer& link : links_) link->abort();
    for (const LinkPointer& link : scheduled_links_) link->abort();
  }

  void set_handler(NetworkHandler& handler) override { handler_ = &handler; }

  void send(NodeId destination, Lane lane, MessageType type, BufferChain payload) override {
    if (Link* link = get_peer_link(destination)) enqueue_message(*link, {{lane, type, std::move(payload)}, false});
  }

  void send_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override {
    enqueue_message(get_address_link(links_by_address_, address), {{lane, type, std::move(payload)}, true});
  }

  void announce_to_address(const Address& address, Lane lane, MessageType type, BufferChain payload) override {
    // The first link stays, because a first contact may take longer than the interval between the calls.
    if (find_stalled_link(links_by_address_, address) != nullptr) {
      if (Link* former = find_stalled_link(retry_links_, address)) {
        retry_links_.erase(address);
        if (!former->has_opened) remove_link(*former);
      }
      enqueue_message(get_address_link(retry_links_, address), {{lane, type, payload}, true});
    }
    send_to_address(address, lane, type, std::move(payload));
  }

  void disconnect(NodeId peer) override {
    while (links_by_peer_.contains(peer)) remove_link(*links_by_peer_[peer].back());
  }

  void disconnect_address(const Address& address) override {
    if (const auto link = links_by_address_.find(address); link != links_by_address_.end()) remove_link(*link->second);
  }

  void set_persistent_peers(const std::vector<NodeId>& peers) override {
    persistent_peers_ = peers;
    for (const NodeId peer : peers) open_link(peer);
  }

  [[nodiscard]] std::vector<std::unique_ptr<DataLink>> open_data_links(NodeId peer, Lane lane) override {
    const std::optional<Address> address = link_threads_.can_open_links() ? handler_->find_address(peer) : std::nullopt;
    if (!address) return {};
    const bool is_local = is_connected(peer) && links_by_peer_.at(peer).front()->is_private();
    return link_threads_.open_links(peer, *address, lane, is_local);
  }

  [[nodiscard]] bool is_connected(NodeId peer) const override {
    const auto links = links_by_peer_.find(peer);
    return links != links_by_peer_.end() && links->second.front()->has_opened;
  }
  [[nodiscard]] std::uint64_t get_queued_bytes(NodeId peer) const override {
    const auto links = links_by_peer_.find(peer);
    if (links == links_by_peer_.end()) return 0;
    return links->second.front()->enqueued_bytes - links->second.front()->get_framed_bytes();
  }
  [[nodiscard]] TimePoint get_receive_time(const Address& address) const override {
    const auto link = links_by_address_.find(address);
    return link == links_by_address_.end() ? TimePoint{} : link->second->get_receive_time();
  }
  [[nodiscard]] std::size_t get_peer_count() const override { return links_by_peer_.size(); }
  [[nodiscard]] LinkEstimate get_link_estimate() const override { return estimate_; }
  [[nodiscard]] LinkHealth check_link_health() override {
    LinkHealth health;
    const TimePoint now = loop_.get_time();
    for (const LinkPointer& link : links_) {
      if (link->peer != NodeId{} && !is_front_link(*link)) continue;
      const Duration duration = link->measure_stall(now);
      if (duration > Duration::zero()) health.stalls.push_back({link->peer, duration});
    }
    return health;
  }
  [[nodiscard]] const Address& get_listen_address() const override { return listen_address_; }

  void shut_down(Duration timeout) override {
    for (Listener& listener : listeners_) listener.close();
    const TimePoint deadline = loop_.get_time() + timeout;
    context_.io_context.restart();
    // Links stay until the peer closes them: closing a socket with unread input would discard its unsent output.
    while (loop_.get_time() < deadline) {
      serve_scheduled_links();
      bool is_waiting = false;
      for (const LinkPointer& link : copy_links()) {
        link->begin_shutdown();
        // A client has no more use for its requests to a node that has never answered.
        is_waiting |= link->enqueued_bytes > 0 && (link->has_opened || !listeners_.empty());
      }
      if (!is_waiting) return;
      context_.io_context.run_one_until(deadline);
      context_.io_context.poll();
    }
  }

  void handle_open(Link& link, NodeId peer) {
    const std::lock_guard guard(loop_.get_lock());
    link.has_opened = true;
    if (link.address.empty()) remove_unauthenticated_link(link);
    if (link.is_removed || link.peer == peer) return;
    link.peer = peer;
    if (peer == context_.self) return;
    if (!link.is_by_address() || !handler_->is_member(peer)) links_by_peer_[peer].push_back(&link);
    if (link.is_by_address()) limit_spare_links(peer);
  }

  void handle_data_link(Link& link) {
    const std::lock_guard guard(loop_.get_lock());
    if (link.is_removed) return;
    remove_unauthenticated_link(link);
    remove_link(link);
    link_threads_.adopt_link(link);
  }

  void handle_messages(Link& link, std::vector<WireMessage>& messages) {
    context_.estimator.record_message();
    const std::lock_guard guard(loop_.get_lock());
    for (WireMessage& message : messages) {
      if (link.is_removed || loop_.is_stopped()) return;
      handler_->on_message(link.peer, message.type, std::move(message.payload));
    }
  }

  void handle_closed(Link& link) {
    const std::lock_guard guard(loop_.get_lock());
    if (link.is_removed) return;
    remove_link(link);
    if (is_persistent(link.peer)) open_link(link.peer);
    for (auto& [message, is_for_address] : std::exchange(link.outbox, {})) {
      if (is_for_address) {
        send_to_address(link.address, message.lane, message.type, std::move(message.payload));
      } else {
        send(link.peer, message.lane, message.type, std::move(message.payload));
      }
    }
  }

  void handle_failure(Link& link, LinkFailure failure, const std::string& detail) {
    const std::lock_guard guard(loop_.get_lock());
    if (link.is_removed) return;
    const bool is_spare = is_spare_link(link);
    remove_link(link);
    if (link.peer == NodeId{} && link.address.empty()) return remove_unauthenticated_link(link);
    if (loop_.is_stopped()) return;
    if (is_spare) {
      if (!link.address.empty()) handler_->on_link_failure({}, link.address, failure, detail);
      return;
    }
    Address address = link.address;
    if (const auto siblings = links_by_peer_.find(link.peer); siblings != links_by_peer_.end()) {
      for (const Link* sibling : siblings->second) address = address.empty() ? sibling->address : address;
    }
    disconnect(link.peer);
    handler_->on_link_failure(link.peer, address, failure, detail);
  }

 private:
  // These methods are called under the node lock.

  Link& add_link() {
    const auto position = links_.insert(links_.end(), std::make_shared<Link>(*this, context_));
    (*position)->position = position;
    return **position;
  }

  Link& add_outgoing_link(const Address& address) {
    Link& link = add_link();
    link.address = address;
    link.needs_connect = true;
    return link;
  }

  /// Opens one if needed.
  Link& get_address_link(LinksByAddress& links, const Address& address) {
    Link*& link = links[address];
    if (link == nullptr) link = &add_outgoing_link(address);
    return *link;
  }

  [[nodiscard]] Link* find_stalled_link(const LinksByAddress& links, const Address& address) const {
    const auto entry = links.find(address);
    const bool is_stalled = entry != links.end() && entry->second->measure_stall(loop_.get_time()) >= kMinLinkStall;
    return is_stalled ? entry->second : nullptr;
  }

  /// Opens one if needed. Null if the peer has no address.
  Link* get_peer_link(NodeId peer) {
    if (const auto links = links_by_peer_.find(peer); links != links_by_peer_.end()) return links->second.front();
    const std::optional<Address> address = handler_->find_address(peer);
    if (!address) return nullptr;
    Link& link = add_outgoing_link(*address);
    link.peer = peer;
    links_by_peer_[peer].push_back(&link);
    return &link;
  }

  [[nodiscard]] bool is_front_link(const Link& link) const {
    const auto links = links_by_peer_.find(link.peer);
    return links != links_by_peer_.end() && links->second.front() == &link;
  }

  /// A spare link was opened by address, and this node sends no message for its peer's id on it.
  [[nodiscard]] bool is_spare_link(const Link& link) const {
    return link.has_opened && link.is_by_address() && !is_front_link(link);
  }

  void limit_spare_links(NodeId peer) {
    const auto is_accepted_spare = [&](const LinkPointer& link) {
      return link->peer == peer && link->address.empty() && is_spare_link(*link);
    };
    if (std::ranges::count_if(links_, is_accepted_spare) > kMaxSpareLinksPerPeer)
      remove_link(**std::ranges::find_if(links_, is_accepted_spare));
  }

  void open_link(NodeId peer) {
    if (Link* link = get_peer_link(peer); link != nullptr && link->needs_connect) schedule_link(*link);
  }

  [[nodiscard]] bool is_persistent(NodeId peer) const { return std::ranges::binary_search(persistent_peers_, peer); }

  void enqueue_message(Link& link, OutgoingMessage message) {
    const std::size_t size_bytes = get_size_bytes(message.message.payload);
    if (size_bytes > kMaxMessageBytes) {
      throw_error("cannot send a message of {} bytes: the limit is {}", size_bytes, kMaxMessageBytes);
    }
    link.enqueued_bytes += size_bytes;
    link.outbox.push_back(std::move(message));
    schedule_link(link);
  }

  void schedule_link(Link& link) {
    if (std::exchange(link.is_scheduled, true)) return;
    scheduled_links_.push_back(*link.position);
    loop_.request_turn();
  }

  /// The link lives until the end of the next turn, which closes its socket.
  void remove_link(Link& link) {
    link.is_removed = true;
    schedule_link(link);
    links_.erase(link.position);
    for (LinksByAddress* links : {&links_by_address_, &retry_links_}) {
      if (const auto entry = links->find(link.address); entry != links->end() && entry->second == &link)
        links->erase(entry);
    }
    if (const auto entry = links_by_peer_.find(link.peer); entry != links_by_peer_.end()) {
      std::erase(entry->second, &link);
      if (entry->second.empty()) links_by_peer_.erase(entry);
    }
  }

  void remove_unauthenticated_link(Link& link) { std::erase(unauthenticated_links_, &link); }

  /// A link on one host uses TCP if it was opened while the peer was starting, or to another of its names.
  [[nodiscard]] bool can_become_local(Link& link) const {
    if (!context_.uses_unix_sockets || link.is_private() || link.has_tried_unix_socket || !is_front_link(link)) {
      return false;
    }
    const std::optional<Address> address = handler_->find_address(link.peer);
    link.has_tried_unix_socket = address.has_value();
    return address && connect_unix_socket(context_.io_context, *address);
  }

  /// Only the end that connected closes a link, and a client never does, because its peer could not reopen it.
  [[nodiscard]] bool should_close(Link& link, TimePoint now) const {
    if (listeners_.empty() || link.address.empty() || !link.is_open() || link.has_output()) return false;
    if (can_become_local(link)) return true;
    const bool is_idle = now - link.get_activity_time() >= context_.limits.idle_timeout;
    if (is_idle && (!is_persistent(link.peer) || is_spare_link(link))) return true;
    const auto links = links_by_peer_.find(link.peer);
    if (links == links_by_peer_.end() || std::ranges::count(links->second, &link) == 0) return false;
    // With one connection for both directions, TCP acknowledgements travel with the data.
    return std::ranges::any_of(links->second, [&](const Link* other) {
      return other->address.empty() && other->is_open() &&
             (other->is_by_address() == link.is_by_address() ? link.peer < context_.self : link.is_by_address());
    });
  }

  // These methods are called on the loop, without the node lock.

  [[nodiscard]] std::vector<LinkPointer> copy_links() {
    const std::lock_guard guard(loop_.get_lock());
    return {links_.begin(), links_.end()};
  }

  void serve_scheduled_links() {
    struct Connect {
      LinkPointer link;
      NodeId expected_peer;
    };
    std::vector<Connect> connects;
    std::vector<LinkPointer> removed_links;
    std::optional<LinkEstimate> new_estimate;
    if (context_.estimator.advance_window(loop_.get_time())) new_estimate = context_.estimator.get_estimate();
    {
      const std::lock_guard guard(loop_.get_lock());
      if (new_estimate) estimate_ = *new_estimate;
      for (LinkPointer& link : scheduled_links_) {
        link->is_scheduled = false;
        if (link->is_removed) {
          removed_links.push_back(std::move(link));
        } else if (!link->is_closing()) {
          if (!link->outbox.empty()) context_.estimator.record_message();
          for (OutgoingMessage& entry : link->outbox) link->enqueue_message(std::move(entry.message));
          link->outbox.clear();
          if (std::exchange(link->needs_connect, false)) connects.push_back({link, link->peer});
          flushed_links_.push_back(std::move(link));
        }
      }
      scheduled_links_.clear();
    }
    for (const LinkPointer& link : removed_links) link->abort();
    std::partition(flushed_links_.begin(), flushed_links_.end(),
                   [](const LinkPointer& link) { return link->has_urgent_messages(); });
    for (const LinkPointer& link : flushed_links_) link->flush();
    flushed_links_.clear();
    for (const auto& [link, expected_peer] : connects) link->start_as_connector(link->address, expected_peer);
  }

  void start_listeners(const TcpNetworkOptions& options) {
    max_unauthenticated_count_ = limit_to_descriptor_share(context_.limits.max_unauthenticated_count);
    const auto reserve_capacity = [this] { return reserve_handshake_capacity(); };
    BoundAcceptor bound = open_tcp_acceptor(context_.io_context, options.listen_address);
    listen_address_ = bound.address;
    listeners_.emplace_back(
        std::move(bound.acceptor),
        Listener::Callbacks{reserve_capacity, [this](StreamSocket socket) { accept_link(std::move(socket)); }});
    if (!context_.uses_unix_sockets) return;
    const auto accept_if_private = [this](StreamSocket socket) {
      if (is_private_socket(socket)) accept_link(std::move(socket));
    };
    const Address& address = options.advertised_address.empty() ? listen_address_ : options.advertised_address;
    listeners_.emplace_back(open_unix_acceptor(context_.io_context, address),
                            Listener::Callbacks{reserve_capacity, accept_if_private});
  }

  bool reserve_handshake_capacity() {
    const std::lock_guard guard(loop_.get_lock());
    if (unauthenticated_links_.size() < max_unauthenticated_count_) return true;
    Link& oldest = *unauthenticated_links_.front();
    if (loop_.get_time() - oldest.get_activity_time() < context_.limits.min_handshake_time) return false;
    unauthenticated_links_.pop_front();
    remove_link(oldest);
    return true;
  }

  void accept_link(StreamSocket socket) {
    std::unique_lock guard(loop_.get_lock());
    Link& link = add_link();
    unauthenticated_links_.push_back(&link);
    guard.unlock();
    link.start_as_acceptor(std::move(socket));
  }

  void start_check_timer() {
    check_timer_.expires_after(context_.limits.check_interval);
    check_timer_.async_wait([this](std::error_code error) {
      if (error) return;
      check_links();
      start_check_timer();
    });
  }

  void check_links() {
    const TimePoint now = loop_.get_time();
    for (const LinkPointer& link : copy_links()) link->check_timeouts(now);
    std::vector<LinkPointer> closing_links;
    {
      const std::lock_guard guard(loop_.get_lock());
      std::ranges::copy_if(links_, std::back_inserter(closing_links),
                           [&](const LinkPointer& link) { return should_close(*link, now); });
    }
    for (const LinkPointer& link : closing_links) link->begin_close();
  }

  EventLoop& loop_;
  LinkEstimator estimator_;
  ConnectionContext context_;
  std::list<Listener> listeners_;
  Address listen_address_;
  asio::steady_timer check_timer_;
  std::vector<LinkPointer> flushed_links_;

  // Guarded by the node lock.
  NetworkHandler* handler_ = nullptr;
  std::list<LinkPointer> links_;
  absl::flat_hash_map<NodeId, std::vector<Link*>> links_by_peer_;  ///< Oldest first.
  LinksByAddress links_by_address_;
  LinksByAddress retry_links_;               ///< The additional ones of announce_to_address.
  std::deque<Link*> unauthenticated_links_;  ///< Oldest first.
  std::size_t max_unauthenticated_count_ = 0;
  std::vector<LinkPointer> scheduled_links_;
  std::vector<NodeId> persistent_peers_;
  LinkEstimate estimate_;
  LinkThreadPool link_threads_;
};

void Link::on_open(NodeId peer_id) { table_.handle_open(*this, peer_id); }
void Link::on_data_link() { table_.handle_data_link(*this); }
void Link::on_messages(std::vector<WireMessage>& messages) { table_.handle_messages(*this, messages); }
void Link::on_closed() { table_.handle_closed(*this); }
void Link::on_failure(LinkFailure failure, const std::string& detail) { table_.handle_failure(*this, failure, detail); }

}  // namespace

std::unique_ptr<TcpNetwork> create_tcp_network(EventLoop& loop, const TcpNetworkOptions& options) {
  return std::make_unique<LinkTable>(loop, options);
}

}  // namespace nudge
