#include "transport/host.h"

#include <asio/signal_set.hpp>
#include <map>

#include "base/check.h"
#include "platform/crash_reporter.h"
#include "platform/linux_process.h"
#include "platform/process_tuning.h"
#include "transport/rerouting_network.h"
#include "transport/tcp_network.h"

namespace nudge {
namespace {

constexpr Duration kFlushTimeout = std::chrono::seconds(1);

}  // namespace

/// Changes the process-wide settings. It must precede the creation of any thread.
struct ProcessSetup {
  explicit ProcessSetup(const HostOptions& options) {
    if (options.secret.empty()) throw_error("the cluster secret is empty");
    if (options.worker_count == 0) return;
    if (options.first_pinned_core) pinned_processors = pin_process(*options.first_pinned_core, options.worker_count);
    tune_node_process(options.worker_count);
  }

  std::vector<unsigned> pinned_processors;
};

class Host::Implementation {
 public:
  explicit Implementation(const HostOptions& options)
      : setup(options),
        process(loop, options.log_file, options.log_level),
        executor(loop, options.worker_count),
        network(create_tcp_network(loop, {process.get_node_id(),
                                          options.listen_address,
                                          options.secret,
                                          {},
                                          options.uses_unix_sockets,
                                          &executor.get_monitor(),
                                          options.advertised_address,
                                          count_link_threads(options.worker_count)})),
        rerouting_network(loop, process, *network),
        signals(loop.get_io_context()) {
    executor.set_processors(setup.pinned_processors);
    if (!setup.pinned_processors.empty()) loop.set_polling_condition([this] { return are_all_workers_idle(); });
    wait_for_signal();
  }

  [[nodiscard]] bool are_all_workers_idle() const {
    for (std::size_t index = 0; index < executor.get_worker_count(); ++index) {
      if (executor.get_progress_count(index)) return false;
    }
    return true;
  }

  void wait_for_signal() {
    signals.async_wait([this](std::error_code error, int signal_number) {
      if (error) return;
      loop.post([this, signal_number] { signal_handlers.at(signal_number)(); });
      wait_for_signal();
    });
  }

  ProcessSetup setup;
  EventLoop loop;
  LinuxProcess process;
  ThreadExecutor executor;
  std::unique_ptr<TcpNetwork> network;
  ReroutingNetwork rerouting_network;
  asio::signal_set signals;
  std::map<int, std::function<void()>> signal_handlers;
};

Host::Host(const HostOptions& options) : implementation_(std::make_unique<Implementation>(options)) {}
Host::~Host() = default;

HostOutcome Host::run() {
  const auto has_abandoned_threads = [this] {
    return get_executor().has_abandoned_workers() || CrashReporter::has_crashed();
  };
  try {
    get_executor().run_with_loop();
  } catch (const std::exception& error) {
    if (!has_abandoned_threads()) throw;
    return {.exit_code = ExitCode::kFailed, .reason = error.what(), .has_abandoned_threads = true};
  }
  const LinkEstimate link = get_network().get_link_estimate();
  get_process().log(LogLevel::kInfo, fmt::format("link costs: {:.0f} us per message, {:.2f} ns per byte, {:.0f} MB/s",
                                                 1e6 * to_seconds(link.message_cpu_time),
                                                 1e9 * link.cpu_seconds_per_byte, link.bytes_per_second / 1e6));
  HostOutcome outcome = implementation_->process.get_outcome();
  outcome.has_abandoned_threads = has_abandoned_threads();
  // Also before a restart: the children may not have the log entry that has caused it.
  implementation_->rerouting_network.close_data_links();
  implementation_->network->shut_down(kFlushTimeout);
  return outcome;
}

void Host::set_signal_handler(int signal_number, std::function<void()> handler) {
  implementation_->signal_handlers[signal_number] = std::move(handler);
  implementation_->signals.add(signal_number);
}

const Address& Host::get_listen_address() const { return implementation_->network->get_listen_address(); }
EventLoop& Host::get_event_loop() { return implementation_->loop; }
Network& Host::get_network() { return implementation_->rerouting_network; }
ThreadExecutor& Host::get_executor() { return implementation_->executor; }
Process& Host::get_process() { return implementation_->process; }

}  // namespace nudge
