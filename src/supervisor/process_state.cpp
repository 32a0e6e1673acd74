#include "supervisor/process_state.h"

#include <cstdlib>
#include <sstream>

namespace nudge {
namespace {

constexpr const char* kProcessStateVariable = "NUDGE_PROCESS_STATE";

}  // namespace

std::unique_ptr<Reexecution> ImageState::prepare_reexecution() const {
  return std::make_unique<Reexecution>(fmt::format("{}={} {} {} {}", kProcessStateVariable,
                                                   start_time.time_since_epoch().count(), first_epoch,
                                                   rejoin_delay.count(), encode_incidents(incidents)));
}

ProcessState::ProcessState() {
  const char* text = std::getenv(kProcessStateVariable);
  if (text == nullptr) return;
  Duration::rep start_time_ns = 0;
  Duration::rep rejoin_delay_ns = 0;
  std::string encoded_incidents;
  std::istringstream(text) >> start_time_ns >> first_epoch.value >> rejoin_delay_ns >> encoded_incidents;
  incidents = decode_incidents(encoded_incidents);
  start_time = TimePoint(Duration(start_time_ns));
  rejoin_delay = Duration(rejoin_delay_ns);
  is_reexecuted = true;
  unsetenv(kProcessStateVariable);
}

void ProcessState::reexecute_program() const {
  prepare_reexecution()->execute_program();
  throw_error("cannot restart the process: {}", std::generic_category().message(errno));
}

}  // namespace nudge
