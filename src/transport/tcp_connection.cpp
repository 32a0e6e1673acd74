#include "transport/tcp_connection.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <sys/socket.h>

#include <asio/connect.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <climits>

#include "base/check.h"
#include "transport/listener.h"
#include "transport/tcp_options.h"

namespace nudge {
namespace {

using asio::ip::tcp;

/// The first close frame ends a direction, and the second confirms that the peer's first has arrived.
constexpr std::size_t kCloseFrameCount = 2;
/// Within a large message, only about the next frame's header is read ahead, so that its data is not copied.
constexpr std::size_t kShortReadAheadBytes = 4096;
constexpr std::size_t kMaxIovecCount = IOV_MAX;
constexpr SecretProof kRefusalProof{};
/// A congested link is not a stalled one. But an outage also inflates the kernel's estimate of the round trip.
constexpr Duration kMaxExpectedDelay = std::chrono::seconds(2);

TimePoint get_monotonic_time() { return std::chrono::steady_clock::now(); }

}  // namespace

TcpConnection::TcpConnection(ConnectionContext& context)
    : context_(context),
      socket_(context.io_context),
      output_descriptor_(context.io_context),
      activity_time_(get_monotonic_time()) {}

auto TcpConnection::continue_with(Continuation continuation) {
  return [self = shared_from_this(), continuation](std::error_code error, auto&&... /*results*/) {
    if (self->state_ == State::kClosed) return;
    if (error) return self->fail_with_error(error);
    (self.get()->*continuation)();
  };
}

void TcpConnection::abort() {
  state_ = State::kClosed;
  std::error_code ignored;
  output_descriptor_.close(ignored);
  socket_.close(ignored);
}

void TcpConnection::fail_link(LinkFailure failure, const std::string& detail) {
  abort();
  on_failure(failure, detail);
}

void TcpConnection::fail_with_error(std::error_code error) {
  if (error == asio::error::eof) return fail_link(LinkFailure::kReset, "the peer closed the connection");
  const bool is_reset = error == asio::error::connection_refused || error == asio::error::connection_reset ||
                        error == asio::error::broken_pipe;
  fail_link(is_reset ? LinkFailure::kReset : LinkFailure::kTimeout, error.message());
}

void TcpConnection::check_timeouts(TimePoint now) {
  if (state_ == State::kClosed) return;
  if (state_ == State::kHandshake) {
    if (now - activity_time_ < context_.limits.handshake_timeout) return;
    return fail_link(LinkFailure::kTimeout,
                     fmt::format("no handshake within {} s", to_seconds(context_.limits.handshake_timeout)));
  }
  if (now >= page_release_time_) {
    arena_.release_unused_pages();
    page_release_time_ = now + context_.limits.idle_timeout / 4;
  }
  // TCP_USER_TIMEOUT would also end a connection whose peer is alive but does not read.
  update_silence(now);
  if (!silence_detector_.has_timed_out(now, context_.limits.silence_timeout, expected_delay_)) return;
  fail_link(LinkFailure::kTimeout,
            fmt::format("no acknowledgement for {} s", to_seconds(context_.limits.silence_timeout)));
}

void TcpConnection::update_silence(TimePoint now) {
  const TcpStatus status = get_tcp_status(socket_.native_handle());
  context_.estimator.record_round_trip(status.min_round_trip);
  has_data_in_flight_ = status.has_data_in_flight;
  const bool has_progress = std::exchange(acknowledged_bytes_, status.acknowledged_bytes) != status.acknowledged_bytes;
  if (has_progress || !status.is_awaiting_acknowledgement) progress_time_ = now;
  expected_delay_ = std::min(status.max_expected_round_trip, kMaxExpectedDelay);
  silence_detector_.record_status(status, now);
}

Duration TcpConnection::measure_stall(TimePoint now) {
  // New messages wait for a close to end, and the kernel shows nothing while only the peer's close frame is missing.
  if (is_connecting_ || is_closing()) return now - activity_time_;
  if (state_ == State::kClosed || is_private_ || (!has_data_in_flight_ && !silence_detector_.get_start_time()))
    return {};
  update_silence(now);
  // Retransmissions are no measure: after an outage, the kernel's timeout can be tens of seconds.
  return now - std::min(progress_time_ + expected_delay_, silence_detector_.get_start_time().value_or(now));
}

void TcpConnection::start_as_connector(const Address& address, NodeId expected_peer) {
  is_connector_ = is_connecting_ = true;
  expected_peer_ = expected_peer;
  if (context_.uses_unix_sockets) {
    if (std::optional<StreamSocket> socket = connect_unix_socket(context_.io_context, address)) {
      socket_ = std::move(*socket);
      return send_hello();
    }
  }
  HostAndPort target;
  try {
    target = split_address(address);
  } catch (const Error& error) {
    return fail_link(LinkFailure::kRefused, error.what());
  }
  context_.resolver.resolve_address(
      target, [this, self = shared_from_this()](std::error_code error, const HostResolver::Endpoints& entries) {
        if (state_ == State::kClosed) return;
        if (error) return fail_with_error(error);
        const std::vector<StreamSocket::endpoint_type> endpoints(entries.begin(), entries.end());
        asio::async_connect(socket_, endpoints, continue_with(&TcpConnection::send_hello));
      });
}

void TcpConnection::start_as_acceptor(StreamSocket socket) {
  socket_ = std::move(socket);
  send_hello();
}

void TcpConnection::take_session(TcpConnection& accepted) {
  const StreamSocket::protocol_type protocol = accepted.socket_.local_endpoint().protocol();
  const int descriptor = accepted.socket_.release();
  // After an error the first read fails, which closes the link.
  if (std::error_code error; socket_.assign(protocol, descriptor, error), error) ::close(descriptor);
  is_private_ = accepted.is_private_;
  own_hello_ = accepted.own_hello_;
  peer_hello_ = accepted.peer_hello_;
  secrets_ = accepted.secrets_;
}

void TcpConnection::send_hello() {
  is_connecting_ = false;
  is_private_ = is_private_socket(socket_);
  is_private_ ? configure_unix_socket(socket_.native_handle()) : configure_tcp_socket(socket_.native_handle());
  own_hello_ = create_hello(context_.self);
  own_hello_.is_by_address = is_connector_ && expected_peer_ == NodeId{} ? 1 : 0;
  own_hello_.data_link_kind = context_.data_link_kind;
  own_hello_.refuses_shared_memory = context_.refuses_shared_memory ? 1 : 0;
  asio::async_write(socket_, asio::buffer(&own_hello_, sizeof(Hello)), continue_with(&TcpConnection::receive_hello));
}

void TcpConnection::receive_hello() {
  asio::async_read(socket_, asio::buffer(&peer_hello_, sizeof(Hello)), continue_with(&TcpConnection::check_hello));
}

void TcpConnection::check_hello() {
  if (const std::string error = find_hello_error(peer_hello_); !error.empty()) {
    return fail_link(LinkFailure::kRefused, error);
  }
  // TCP connects a socket to itself if nothing listens on a local port and the kernel picks it as the source port.
  if (peer_hello_.nonce == own_hello_.nonce) return fail_link(LinkFailure::kReset, "no process listens on the address");
  // Checked before the proof, so that the new incarnation does not see a link open and fail.
  if (expected_peer_ != NodeId{} && peer_hello_.node_id != expected_peer_) {
    return fail_link(LinkFailure::kReset, "another incarnation listens on the address");
  }
  if (!is_connector_) {
    secrets_ = derive_session_secrets(context_.secret, peer_hello_, own_hello_);
    return receive_proof();
  }
  secrets_ = derive_session_secrets(context_.secret, own_hello_, peer_hello_);
  asio::async_write(socket_, asio::buffer(secrets_.connector_proof), continue_with(&TcpConnection::receive_proof));
}

void TcpConnection::receive_proof() {
  asio::async_read(socket_, asio::buffer(peer_proof_), continue_with(&TcpConnection::check_proof));
}

void TcpConnection::check_proof() {
  if (is_connector_) return are_proofs_equal(peer_proof_, secrets_.acceptor_proof) ? open_session() : refuse_peer();
  if (are_proofs_equal(peer_proof_, secrets_.connector_proof)) {
    asio::async_write(socket_, asio::buffer(secrets_.acceptor_proof), continue_with(&TcpConnection::finish_acceptance));
  } else {
    asio::async_write(socket_, asio::buffer(kRefusalProof), continue_with(&TcpConnection::refuse_peer));
  }
}

void TcpConnection::refuse_peer() {
  fail_link(LinkFailure::kRefused, "authentication failed: the peer has a different cluster secret");
}

void TcpConnection::finish_acceptance() {
  get_data_link_kind() != DataLinkKind::kNone ? on_data_link() : open_session();
}

void TcpConnection::open_session() {
  const auto select_key = [this](bool is_of_connector) -> std::optional<SessionKey> {
    if (is_private_) return std::nullopt;
    return is_of_connector ? secrets_.connector_key : secrets_.acceptor_key;
  };
  const TagAlgorithm algorithm = select_tag_algorithm(own_hello_, peer_hello_);
  write_authenticator_.emplace(select_key(is_connector_), algorithm);
  reader_.emplace(select_key(!is_connector_), algorithm);
  state_ = State::kOpen;
  activity_time_ = get_monotonic_time();
  on_open(peer_hello_.node_id);
  flush();
  wait_for_input();
}

void TcpConnection::wait_for_input() {
  if (state_ != State::kClosed)
    socket_.async_wait(tcp::socket::wait_read, continue_with(&TcpConnection::receive_frames));
}

void TcpConnection::receive_frames() {
  try {
    if (!read_socket()) return;
  } catch (const Error& error) {
    context_.refuses_shared_memory |= is_private_;
    return fail_link(LinkFailure::kReset, fmt::format("invalid input: {}", error.what()));
  } catch (const std::bad_alloc&) {
    return fail_link(LinkFailure::kReset, "not enough memory for an incoming message");
  }
  activity_time_ = get_monotonic_time();
  receive_time_.store(activity_time_, std::memory_order_relaxed);
  if (std::vector<WireMessage>& messages = reader_->get_messages(); !messages.empty()) {
    on_messages(messages);
    messages.clear();
  }
  if (reader_->get_close_frame_count() > 0) {
    begin_close();
    finish_close_if_confirmed();
  }
  if (get_data_link_kind() != DataLinkKind::kNone && !is_private_) update_receive_threshold();
  wait_for_input();
}

/// The rest of the partial messages is sure to arrive, and delays a more urgent message by one frame at most.
void TcpConnection::update_receive_threshold() {
  const std::size_t awaited_bytes = std::min(reader_->count_awaited_bytes(), kMaxFrameDataBytes);
  const std::size_t threshold_bytes = awaited_bytes < context_.read_buffer.size() ? 1 : awaited_bytes;
  if (std::exchange(receive_threshold_bytes_, threshold_bytes) != threshold_bytes)
    set_receive_threshold(socket_.native_handle(), threshold_bytes);
}

bool TcpConnection::read_socket() {
  const IovecQueue& destinations = reader_->get_destinations();
  const std::size_t direct_bytes = destinations.get_remaining_bytes();
  const bool is_large = direct_bytes >= context_.read_buffer.size();
  absl::InlinedVector<iovec, 32> ranges(destinations.get_ranges().begin(), destinations.get_ranges().end());
  ranges.push_back({context_.read_buffer.data(), is_large ? kShortReadAheadBytes : context_.read_buffer.size()});
  msghdr header{.msg_iov = ranges.data(), .msg_iovlen = std::min(ranges.size(), kMaxIovecCount)};
  DescriptorMessage control;
  if (is_private_) control.prepare_receive(header);
  const ssize_t result = recvmsg(socket_.native_handle(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (result < 0 && errno == EAGAIN) return true;
  if (result <= 0) {
    fail_with_error(result == 0 ? asio::error::eof : std::error_code(errno, asio::system_category()));
    return false;
  }
  const auto size_bytes = static_cast<std::size_t>(result);
  if (const auto descriptor = DescriptorMessage::find_descriptor(header)) reader_->attach_arena(*descriptor);
  context_.estimator.record_read(size_bytes);
  reader_->commit_input(std::min(size_bytes, direct_bytes));
  if (size_bytes > direct_bytes) reader_->copy_input(std::span(context_.read_buffer).first(size_bytes - direct_bytes));
  return true;
}

void TcpConnection::flush() {
  if (state_ == State::kHandshake || state_ == State::kClosed || is_write_blocked_) return;
  if (has_output() || is_close_frame_due()) write_socket();
  if (is_write_blocked_) return;
  if (has_output() || is_close_frame_due()) {
    wait_until_writable();
  } else if (state_ == State::kShuttingDown) {
    shutdown(socket_.native_handle(), SHUT_WR);
  } else {
    finish_close_if_confirmed();
  }
}

void TcpConnection::wait_until_writable() {
  is_write_blocked_ = true;
  if (is_private_ && !output_descriptor_.is_open()) {
    std::error_code ignored;  // Without a free descriptor, the socket itself waits.
    output_descriptor_.assign(fcntl(socket_.native_handle(), F_DUPFD_CLOEXEC, 0), ignored);
  }
  if (output_descriptor_.is_open()) {
    return output_descriptor_.async_wait(asio::posix::descriptor_base::wait_write,
                                         continue_with(&TcpConnection::resume_writing));
  }
  socket_.async_wait(tcp::socket::wait_write, continue_with(&TcpConnection::resume_writing));
}

void TcpConnection::resume_writing() {
  is_write_blocked_ = false;
  flush();
  if (!is_write_blocked_) output_descriptor_.close();
}

void TcpConnection::write_socket() {
  const TimePoint start_time = get_monotonic_time();
  std::size_t shared_bytes = 0;
  if (get_unsent_bytes() == 0) {
    if (!writer_.has_messages()) ++sent_close_frame_count_;
    const bool uses_arena = is_private_ && peer_hello_.refuses_shared_memory == 0;
    const std::size_t data_bytes = writer_.build_frame(*write_authenticator_, uses_arena ? &arena_ : nullptr);
    framed_bytes_.store(get_framed_bytes() + data_bytes, std::memory_order_relaxed);
    shared_bytes = data_bytes - std::min(data_bytes, get_unsent_bytes());
  }
  const std::span<const iovec> ranges = writer_.get_output().get_ranges();
  msghdr header{.msg_iov = const_cast<iovec*>(ranges.data()), .msg_iovlen = std::min(ranges.size(), kMaxIovecCount)};
  DescriptorMessage control;
  if (const auto descriptor = arena_.get_descriptor()) control.prepare_send(header, *descriptor);
  // The next frame fills the last packet of this one.
  const int flags = MSG_DONTWAIT | MSG_NOSIGNAL | (writer_.has_messages() ? MSG_MORE : 0);
  const ssize_t result = sendmsg(socket_.native_handle(), &header, flags);
  if (result < 0) {
    if (errno == EAGAIN) return;
    // The read side reports the failure, after it has delivered the peer's last messages.
    is_write_blocked_ = true;
    shutdown(socket_.native_handle(), SHUT_RDWR);
    return;
  }
  const auto size_bytes = static_cast<std::size_t>(result);
  activity_time_ = get_monotonic_time();
  if (!std::exchange(has_data_in_flight_, true)) progress_time_ = activity_time_;
  arena_.close_descriptor();
  writer_.consume_output(size_bytes);
  context_.estimator.record_write(size_bytes + shared_bytes, activity_time_ - start_time);
  context_.estimator.update_backlog(backlog_, size_bytes, has_output(), activity_time_);
}

void TcpConnection::begin_close() {
  if (state_ == State::kOpen) state_ = State::kClosing;
  flush();
}

void TcpConnection::begin_shutdown() {
  if (state_ != State::kOpen) return;
  state_ = State::kShuttingDown;
  flush();
}

bool TcpConnection::is_close_frame_due() const {
  return is_closing() && sent_close_frame_count_ < std::min(reader_->get_close_frame_count() + 1, kCloseFrameCount);
}

void TcpConnection::finish_close_if_confirmed() {
  if (!is_closing() || has_output() || sent_close_frame_count_ < kCloseFrameCount ||
      reader_->get_close_frame_count() < kCloseFrameCount) {
    return;
  }
  abort();
  on_closed();
}

}  // namespace nudge
