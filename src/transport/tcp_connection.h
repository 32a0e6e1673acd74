// One authenticated TCP connection: its handshake, its frames and its lossless close.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "transport/frame_reader.h"
#include "transport/frame_writer.h"
#include "transport/handshake.h"
#include "transport/host_resolver.h"
#include "transport/link_estimator.h"
#include "transport/link_limits.h"
#include "transport/silence_detector.h"
#include "transport/unix_socket.h"

namespace nudge {

/// What the connections of one thread share.
struct ConnectionContext {
  asio::io_context& io_context;
  NodeId self;
  std::string secret;
  LinkLimits limits;
  bool uses_unix_sockets = false;
  LinkEstimator& estimator;
  DataLinkKind data_link_kind = DataLinkKind::kNone;  ///< Of the connections that this thread opens.
  bool refuses_shared_memory = false;  ///< After a failure to read a local link, as when its arena can't be mapped.
  std::vector<std::byte> read_buffer = std::vector<std::byte>(std::size_t{64} << 10U);
  HostResolver resolver{io_context};
};

/// Used on the thread of its context only. The methods that make system calls, and all hooks, run without the node
/// lock.
class TcpConnection : public std::enable_shared_from_this<TcpConnection> {
 public:
  explicit TcpConnection(ConnectionContext& context);
  virtual ~TcpConnection() = default;

  /// A nonzero `expected_peer` must be the incarnation that answers.
  void start_as_connector(const Address& address, NodeId expected_peer);
  void start_as_acceptor(StreamSocket socket);
  /// Instead of a start: takes the socket and the keys of `accepted`, inside its on_data_link. Then call open_session.
  void take_session(TcpConnection& accepted);
  void open_session();
  /// What the peer has opened.
  [[nodiscard]] DataLinkKind get_data_link_kind() const { return peer_hello_.data_link_kind; }

  /// Makes no system call. Not while closing.
  void enqueue_message(WireMessage message) { writer_.enqueue_message(std::move(message)); }
  /// Writes one frame now, and the rest in later turns of the loop.
  void flush();
  /// Both ends send what they have queued and confirm that they have received everything; then on_closed follows.
  void begin_close();
  /// Sends what is queued and then ends the stream, which the peer sees as a reset. Input is still read.
  void begin_shutdown();
  /// Closes the socket at once. No hook is called afterwards.
  void abort();
  /// Calls on_failure if the handshake or the peer's kernel has timed out.
  void check_timeouts(TimePoint now);
  /// Returns how long the peer's kernel has not answered, or zero. Makes no system call on an idle link.
  [[nodiscard]] Duration measure_stall(TimePoint now);

  [[nodiscard]] bool is_open() const { return state_ == State::kOpen; }
  [[nodiscard]] bool is_private() const { return is_private_; }
  /// See Hello::is_by_address. Valid once the connection has opened.
  [[nodiscard]] bool is_by_address() const { return (is_connector_ ? own_hello_ : peer_hello_).is_by_address != 0; }
  [[nodiscard]] bool is_closing() const { return state_ == State::kClosing; }
  [[nodiscard]] bool has_output() const { return writer_.has_messages() || get_unsent_bytes() > 0; }
  [[nodiscard]] bool has_urgent_messages() const { return writer_.has_urgent_messages(); }
  /// When a frame was last sent or received, or the handshake began.
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }
  /// Thread-safe. When bytes last arrived after the handshake, or zero.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_.load(std::memory_order_relaxed); }
  /// Thread-safe. Payload bytes that have left the queue.
  [[nodiscard]] std::uint64_t get_framed_bytes() const { return framed_bytes_.load(std::memory_order_relaxed); }

 protected:
  virtual void on_open(NodeId peer) = 0;
  /// Replaces on_open if the peer has opened a DataLink.
  virtual void on_data_link() { abort(); }
  virtual void on_messages(std::vector<WireMessage>& messages) = 0;
  virtual void on_closed() = 0;
  virtual void on_failure(LinkFailure failure, const std::string& detail) = 0;

 private:
  enum class State : std::uint8_t { kHandshake, kOpen, kClosing, kShuttingDown, kClosed };
  using Continuation = void (TcpConnection::*)();

  /// Returns a completion handler that calls `continuation` on success, unless the connection has been closed.
  [[nodiscard]] auto continue_with(Continuation continuation);
  void fail_link(LinkFailure failure, const std::string& detail);
  void fail_with_error(std::error_code error);

  void update_silence(TimePoint now);

  void send_hello();
  void receive_hello();
  void check_hello();
  void receive_proof();
  void check_proof();
  void refuse_peer();
  void finish_acceptance();

  void wait_for_input();
  void receive_frames();
  [[nodiscard]] bool read_socket();
  void update_receive_threshold();
  [[nodiscard]] std::size_t get_unsent_bytes() const { return writer_.get_output().get_remaining_bytes(); }
  [[nodiscard]] bool is_close_frame_due() const;
  void write_socket();
  void wait_until_writable();
  void resume_writing();
  void finish_close_if_confirmed();

  ConnectionContext& context_;
  StreamSocket socket_;
  /// A duplicate of a Unix socket, open while a write is blocked. Asio never unregisters a descriptor for output, and a
  /// Unix socket would then wake this process each time that the peer reads.
  asio::posix::stream_descriptor output_descriptor_;
  State state_ = State::kHandshake;
  bool is_connector_ = false;
  bool is_connecting_ = false;  ///< Until the TCP connection is established.
  bool is_private_ = false;     ///< See is_private_socket.
  NodeId expected_peer_;
  Hello own_hello_;
  Hello peer_hello_;
  SecretProof peer_proof_{};
  SessionSecrets secrets_{};

  FrameWriter writer_;
  ArenaWriter arena_;  ///< Used on a private socket.
  TimePoint page_release_time_;
  std::optional<Authenticator> write_authenticator_;
  std::optional<FrameReader> reader_;
  std::size_t receive_threshold_bytes_ = 1;
  bool is_write_blocked_ = false;
  std::size_t sent_close_frame_count_ = 0;
  std::atomic<std::uint64_t> framed_bytes_ = 0;

  TimePoint activity_time_;
  std::atomic<TimePoint> receive_time_{};
  SilenceDetector silence_detector_;
  bool has_data_in_flight_ = false;
  std::uint64_t acknowledged_bytes_ = 0;
  Duration expected_delay_{};
  TimePoint progress_time_;  ///< When the peer's kernel last made progress, or owed no acknowledgement.
  LinkEstimator::Backlog backlog_;
};

}  // namespace nudge
