#include "supervisor/stop_signal.h"

#include <fmt/format.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>

namespace nudge {

/// Asio passes a signal to every signal_set of the process, and keeps its handler installed while one has the signal.
struct StopSignalLatch::Implementation {
  asio::io_context io_context;
  asio::signal_set signals{io_context};
  std::optional<int> received_signal;
};

std::string describe_stop_signal(const std::string& node_name, int signal_number) {
  static_assert(kStopSignals.size() == 3);
  const char* name = signal_number == SIGINT ? "SIGINT" : signal_number == SIGTERM ? "SIGTERM" : "SIGUSR1";
  return fmt::format("{} received {}", node_name, name);
}

StopSignalLatch::StopSignalLatch() : implementation_(std::make_unique<Implementation>()) {
  for (const int signal_number : kStopSignals) implementation_->signals.add(signal_number);
  implementation_->signals.async_wait([this](std::error_code error, int signal_number) {
    if (!error) implementation_->received_signal = signal_number;
  });
}

StopSignalLatch::~StopSignalLatch() = default;

std::optional<int> StopSignalLatch::poll_signal() {
  implementation_->io_context.poll();
  return implementation_->received_signal;
}

}  // namespace nudge
