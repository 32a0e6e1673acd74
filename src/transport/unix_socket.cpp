#include "transport/unix_socket.h"

#include <sys/socket.h>
#include <unistd.h>

#include <asio/local/stream_protocol.hpp>
#include <cstring>

#include "base/check.h"
#include "base/hash.h"

namespace nudge {
namespace {

using UnixProtocol = asio::local::stream_protocol;

/// A leading zero byte selects the abstract namespace, which leaves no file behind. The hash bounds the length.
UnixProtocol::endpoint get_unix_endpoint(const Address& address) {
  return {fmt::format("{}nudge/{}", '\0', format_hex(hash_bytes(std::as_bytes(std::span(address)))))};
}

}  // namespace

StreamAcceptor open_unix_acceptor(asio::io_context& io_context, const Address& address) {
  try {
    return {io_context, StreamAcceptor::endpoint_type(get_unix_endpoint(address))};
  } catch (const std::system_error& error) {
    throw_error("cannot listen on the Unix socket of {}: {}", address, error.code().message());
  }
}

std::optional<StreamSocket> connect_unix_socket(asio::io_context& io_context, const Address& address) {
  const UnixProtocol::endpoint endpoint = get_unix_endpoint(address);
  StreamSocket socket(io_context);
  std::error_code error;
  socket.open(UnixProtocol(), error);
  if (!error) socket.native_non_blocking(true, error);
  // Asio's connect would wait while the backlog is full.
  if (error || ::connect(socket.native_handle(), endpoint.data(), endpoint.size()) != 0 || !is_private_socket(socket)) {
    return std::nullopt;
  }
  return socket;
}

bool is_private_socket(StreamSocket& socket) {
  std::error_code error;
  if (socket.local_endpoint(error).protocol().family() != AF_UNIX) return false;
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  return getsockopt(socket.native_handle(), SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes) == 0 &&
         credentials.uid == geteuid();
}

void DescriptorMessage::prepare_send(msghdr& header, int descriptor) {
  prepare_receive(header);
  cmsghdr* message = CMSG_FIRSTHDR(&header);
  message->cmsg_len = header.msg_controllen;
  message->cmsg_level = SOL_SOCKET;
  message->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(message), &descriptor, sizeof(descriptor));
}

void DescriptorMessage::prepare_receive(msghdr& header) {
  header.msg_control = bytes_.data();
  header.msg_controllen = CMSG_LEN(sizeof(int));
}

std::optional<int> DescriptorMessage::find_descriptor(const msghdr& header) {
  const cmsghdr* message = CMSG_FIRSTHDR(&header);
  if (message == nullptr || message->cmsg_level != SOL_SOCKET || message->cmsg_type != SCM_RIGHTS) return std::nullopt;
  int descriptor = 0;
  std::memcpy(&descriptor, CMSG_DATA(message), sizeof(descriptor));
  return descriptor;
}

}  // namespace nudge
