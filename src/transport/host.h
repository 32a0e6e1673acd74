// Assembles the Linux platform of one incarnation of a node or a client.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "platform/event_loop.h"
#include "platform/linux_process.h"
#include "platform/platform.h"
#include "platform/thread_executor.h"

namespace nudge {

struct HostOptions {
  Address listen_address;  ///< Empty for a client. Port 0 picks a free port.
  std::string secret;
  bool uses_unix_sockets = false;  ///< See TcpNetworkOptions, also for the next.
  Address advertised_address;
  std::size_t worker_count = 0;
  /// Confines the process to `worker_count` cores from this index on, in hwloc's order of the allowed cores and
  /// modulo their count. Threads that are started after the constructor inherit it.
  std::optional<std::size_t> first_pinned_core;
  std::filesystem::path log_file;  ///< JSON lines are appended. Empty for no log.
  LogLevel log_level = LogLevel::kInfo;
};

/// Construct the Host, then the disks and the node, start the node, and call run(). No other thread of the Host is
/// active before or after run(), so no lock is needed there. Destroy them in the reverse order.
class Host {
 public:
  /// Throws Error if the address or the log file is unusable.
  explicit Host(const HostOptions& options);
  ~Host();

  /// Serves events on the calling thread until Process::exit or Process::restart. May be called once.
  [[nodiscard]] HostOutcome run();

  /// Runs `handler` under the node lock each time the process receives `signal_number`.
  void set_signal_handler(int signal_number, std::function<void()> handler);

  /// With the port that was bound. Empty for a client.
  [[nodiscard]] const Address& get_listen_address() const;
  /// Also the Clock.
  [[nodiscard]] EventLoop& get_event_loop();
  [[nodiscard]] Network& get_network();
  [[nodiscard]] ThreadExecutor& get_executor();
  [[nodiscard]] Process& get_process();
  [[nodiscard]] Platform get_platform(Disk& disk, Disk* archive = nullptr) {
    return {get_event_loop(), get_network(), disk, get_executor(), get_process(), archive};
  }

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nudge
