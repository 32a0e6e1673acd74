// Resolves host names so that a slow lookup delays no connection to another host.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "transport/listener.h"

namespace nudge {

/// Asio's resolver has one thread for all lookups. This one has a thread per pending address, and none for numeric
/// ones. Used on the event loop's thread only.
class HostResolver {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  using Callback = std::function<void(std::error_code, const Endpoints&)>;

  explicit HostResolver(asio::io_context& io_context) : io_context_(io_context) {}
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  /// Does not wait for pending lookups, and drops their callbacks.
  ~HostResolver();

  /// `callback` never runs inside the call.
  void resolve_address(const HostAndPort& target, Callback callback);

 private:
  using Key = std::pair<std::string, std::string>;
  /// Outlives the resolver while a lookup is pending.
  struct SharedState {
    std::mutex mutex;
    bool is_destroyed = false;
  };

  void finish_lookup(const Key& key, std::error_code error, const Endpoints& endpoints);

  asio::io_context& io_context_;
  std::shared_ptr<SharedState> shared_state_ = std::make_shared<SharedState>();
  std::map<Key, std::vector<Callback>> callbacks_;  ///< By host and port.
};

}  // namespace nudge
