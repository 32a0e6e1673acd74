// The Network over TCP.
#pragma once

#include <memory>
#include <string>

#include "platform/event_loop.h"
#include "platform/network.h"
#include "platform/worker_monitor.h"
#include "transport/link_limits.h"

namespace nudge {

struct TcpNetworkOptions {
  NodeId self;
  Address listen_address;  ///< Empty for a client.
  std::string secret;
  LinkLimits limits;
  /// Also listens on a Unix socket, and prefers those of other nodes of this user that do.
  bool uses_unix_sockets = false;
  const WorkerMonitor* workers = nullptr;  ///< For the LinkEstimate.
  Address advertised_address;              ///< Names the Unix socket. By default the bound address.
  std::size_t link_thread_count = 0;       ///< For bulk links. See LinkThreadPool.
};

/// send() only queues. The loop writes each link's messages at the end of its turn, outside the node lock.
class TcpNetwork : public Network {
 public:
  /// With the port that was bound.
  [[nodiscard]] virtual const Address& get_listen_address() const = 0;
  /// After the loop has stopped: sends what is queued and closes the links, for at most `timeout`.
  virtual void shut_down(Duration timeout) = 0;
};

/// Takes the loop's turn handler. Throws Error if the address cannot be bound.
[[nodiscard]] std::unique_ptr<TcpNetwork> create_tcp_network(EventLoop& loop, const TcpNetworkOptions& options);

}  // namespace nudge
