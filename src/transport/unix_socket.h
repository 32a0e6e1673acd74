// Unix sockets between the nodes that one user runs on one machine. See journal/transport.md.
#pragma once

#include <sys/socket.h>

#include <array>
#include <asio/basic_socket_acceptor.hpp>
#include <asio/generic/stream_protocol.hpp>
#include <optional>

#include "platform/network.h"

namespace nudge {

/// TCP or Unix.
using StreamSocket = asio::generic::stream_protocol::socket;
using StreamAcceptor = asio::basic_socket_acceptor<asio::generic::stream_protocol>;

/// Listens on the abstract name that stands for the TCP `address`. Throws Error.
[[nodiscard]] StreamAcceptor open_unix_acceptor(asio::io_context& io_context, const Address& address);
/// Returns nothing unless a process of this user accepts at once. Does not block.
[[nodiscard]] std::optional<StreamSocket> connect_unix_socket(asio::io_context& io_context, const Address& address);
/// True for a Unix socket whose other end belongs to this user, so that nobody else can alter its bytes.
[[nodiscard]] bool is_private_socket(StreamSocket& socket);

/// The control data of a sendmsg or recvmsg that passes one descriptor.
class DescriptorMessage {
 public:
  /// These two make `header` refer to this object.
  void prepare_send(msghdr& header, int descriptor);
  void prepare_receive(msghdr& header);
  /// After recvmsg. The caller must close the descriptor.
  [[nodiscard]] static std::optional<int> find_descriptor(const msghdr& header);

 private:
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes_{};
};

}  // namespace nudge
