#include "transport/link_thread.h"

#include <pthread.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "platform/process_tuning.h"

namespace nudge {

class LinkThread::Connection final : public TcpConnection {
 public:
  Connection(LinkThread& thread, DataLink::State state)
      : TcpConnection(thread.context_), thread_(thread), link_state_(state) {}

  [[nodiscard]] DataLink::State get_link_state() const { return link_state_; }
  void close_link() {
    abort();
    link_state_ = DataLink::State::kFailed;
  }

 private:
  void on_open(NodeId peer) override {
    peer_ = peer;
    link_state_ = DataLink::State::kOpen;
  }
  void on_messages(std::vector<WireMessage>& messages) override {
    thread_.loop_.post([&thread = thread_, peer = peer_, messages = std::move(messages)]() mutable {
      for (WireMessage& message : messages) {
        if (!thread.loop_.is_stopped()) thread.on_message_(peer, std::move(message));
      }
    });
  }
  void on_closed() override { close_link(); }
  void on_failure(LinkFailure /*failure*/, const std::string& /*detail*/) override { close_link(); }

  LinkThread& thread_;
  NodeId peer_;
  std::atomic<DataLink::State> link_state_;
};

class LinkThread::OutgoingLink final : public DataLink {
 public:
  OutgoingLink(LinkThread& thread, ConnectionPointer connection)
      : thread_(thread), connection_(std::move(connection)) {}
  OutgoingLink(const OutgoingLink&) = delete;
  OutgoingLink& operator=(const OutgoingLink&) = delete;
  ~OutgoingLink() override {
    asio::post(thread_.io_context_, [connection = std::move(connection_)] { connection->close_link(); });
  }

  [[nodiscard]] State get_state() const override { return connection_->get_link_state(); }
  void send_message(Lane lane, MessageType type, BufferChain payload) override {
    const std::lock_guard guard(thread_.mutex_);
    if (thread_.queued_messages_.empty()) thread_.loop_.get_lock().wake_after_unlock(thread_);
    thread_.queued_messages_.emplace_back(connection_, WireMessage{lane, type, std::move(payload)});
  }

 private:
  LinkThread& thread_;
  ConnectionPointer connection_;
};

LinkThread::LinkThread(EventLoop& loop, const ConnectionContext& main_context, DataLinkKind kind, bool is_background,
                       MessageHandler on_message)
    : loop_(loop),
      on_message_(std::move(on_message)),
      context_{.io_context = io_context_,
               .self = main_context.self,
               .secret = main_context.secret,
               .limits = main_context.limits,
               .uses_unix_sockets = main_context.uses_unix_sockets,
               .estimator = main_context.estimator,
               .data_link_kind = kind},
      thread_(&LinkThread::run_events, this, is_background) {}

LinkThread::~LinkThread() {
  io_context_.stop();
  thread_.join();
  for (const ConnectionPointer& connection : connections_) connection->abort();
}

std::unique_ptr<DataLink> LinkThread::open_link(NodeId peer, const Address& address, bool is_local) {
  auto connection = std::make_shared<Connection>(*this, is_local ? DataLink::State::kOpen : DataLink::State::kOpening);
  asio::post(io_context_, [=, this] {
    add_connection(connection);
    connection->start_as_connector(address, peer);
  });
  return std::make_unique<OutgoingLink>(*this, std::move(connection));
}

void LinkThread::adopt_link(TcpConnection& accepted) {
  auto connection = std::make_shared<Connection>(*this, DataLink::State::kOpen);
  connection->take_session(accepted);
  asio::post(io_context_, [this, connection = std::move(connection)] {
    add_connection(connection);
    connection->open_session();
  });
}

void LinkThread::wake() {
  asio::post(io_context_, [this] { send_queued_messages(); });
}

void LinkThread::run_events(bool is_background) {
  if (is_background) make_background_thread();
  ::pthread_setname_np(::pthread_self(), "nudge-link");
  const auto work_guard = asio::make_work_guard(io_context_);
  while (!io_context_.stopped()) {
    try {
      io_context_.run();
    } catch (const std::bad_alloc&) {
      // The senders repeat their messages on the main links.
      for (const ConnectionPointer& connection : connections_) connection->close_link();
    }
  }
}

void LinkThread::send_queued_messages() {
  std::unique_lock guard(mutex_);
  auto messages = std::exchange(queued_messages_, {});
  guard.unlock();
  for (auto& [connection, message] : messages) connection->enqueue_message(std::move(message));
  for (const auto& [connection, message] : messages) connection->flush();
}

void LinkThread::add_connection(const ConnectionPointer& connection) {
  connections_.push_back(connection);
  if (connections_.size() == 1) check_connections();
}

void LinkThread::check_connections() {
  const TimePoint now = std::chrono::steady_clock::now();
  // Only the sender's DataLinkGroup closes idle links, since it takes any other end for a failure of all its links.
  for (const ConnectionPointer& connection : connections_) connection->check_timeouts(now);
  std::erase_if(connections_,
                [](const auto& connection) { return connection->get_link_state() == DataLink::State::kFailed; });
  if (connections_.empty()) return;
  check_timer_.expires_after(context_.limits.check_interval);
  check_timer_.async_wait([this](std::error_code error) {
    if (!error) check_connections();
  });
}

}  // namespace nudge
