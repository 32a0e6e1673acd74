#include "transport/host_resolver.h"

#include <netdb.h>

#include <asio/post.hpp>
#include <cstring>

#include "base/detached_thread.h"

namespace nudge {
namespace {

HostResolver::Endpoints look_up_endpoints(const HostAndPort& target, std::error_code& error) {
  addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int result = ::getaddrinfo(target.host.c_str(), target.port.c_str(), &hints, &entries);
  if (result != 0) {
    error = result == EAI_AGAIN ? asio::error::host_not_found_try_again : asio::error::host_not_found;
    return {};
  }
  HostResolver::Endpoints endpoints;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family != AF_INET && entry->ai_family != AF_INET6) continue;
    std::memcpy(endpoints.emplace_back().data(), entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(entries);
  return endpoints;
}

}  // namespace

HostResolver::~HostResolver() {
  const std::lock_guard guard(shared_state_->mutex);
  shared_state_->is_destroyed = true;
}

void HostResolver::resolve_address(const HostAndPort& target, Callback callback) {
  const Key key{target.host, target.port};
  std::vector<Callback>& callbacks = callbacks_[key];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) return;
  const auto run_lookup = [this, target, key, state = shared_state_] {
    std::error_code error;
    const Endpoints endpoints = look_up_endpoints(target, error);
    const std::lock_guard guard(state->mutex);
    if (state->is_destroyed) return;
    asio::post(io_context_, [=, this] {
      if (!state->is_destroyed) finish_lookup(key, error, endpoints);
    });
  };
  std::error_code parse_error;
  static_cast<void>(asio::ip::make_address(target.host, parse_error));
  if (!parse_error) return run_lookup();
  try {
    start_detached_thread(run_lookup);
  } catch (const std::system_error& error) {
    asio::post(io_context_, [this, key, code = error.code(), state = shared_state_] {
      if (!state->is_destroyed) finish_lookup(key, code, {});
    });
  }
}

void HostResolver::finish_lookup(const Key& key, std::error_code error, const Endpoints& endpoints) {
  const auto entry = callbacks_.extract(key);
  for (const Callback& callback : entry.mapped()) callback(error, endpoints);
}

}  // namespace nudge
