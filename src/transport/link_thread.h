// A thread that authenticates and copies the bytes of data links. See journal/link-threads.md.
#pragma once

#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/event_loop.h"
#include "transport/tcp_connection.h"

namespace nudge {

/// Each of its links is a connection of its own, over TCP or shared memory. The public methods are called under the
/// node lock, and the thread never takes it.
class LinkThread final : private Waker {
 public:
  /// Runs on the event loop, under the node lock.
  using MessageHandler = std::function<void(NodeId source, WireMessage message)>;

  /// Copies the settings of `main_context`, and shares its estimator. Throws std::system_error.
  /// For `is_background`, see make_background_thread.
  LinkThread(EventLoop& loop, const ConnectionContext& main_context, DataLinkKind kind, bool is_background,
             MessageHandler on_message);
  LinkThread(const LinkThread&) = delete;
  LinkThread& operator=(const LinkThread&) = delete;
  /// After `loop` has stopped.
  ~LinkThread();

  /// The result must not outlive this object. With `is_local` nothing can block the connection, so the link counts as
  /// open at once, and its messages wait for the handshake.
  [[nodiscard]] std::unique_ptr<DataLink> open_link(NodeId peer, const Address& address, bool is_local);
  /// Receives on the socket of `accepted`, whose handshake has just ended.
  void adopt_link(TcpConnection& accepted);

 private:
  class Connection;
  class OutgoingLink;
  using ConnectionPointer = std::shared_ptr<Connection>;

  void wake() override;
  void run_events(bool is_background);
  void send_queued_messages();
  void add_connection(const ConnectionPointer& connection);
  void check_connections();

  EventLoop& loop_;
  MessageHandler on_message_;
  asio::io_context io_context_{1};
  ConnectionContext context_;
  asio::steady_timer check_timer_{io_context_};
  std::vector<ConnectionPointer> connections_;  ///< Used on the thread only.

  std::mutex mutex_;
  std::vector<std::pair<ConnectionPointer, WireMessage>> queued_messages_;
  std::thread thread_;
};

}  // namespace nudge
