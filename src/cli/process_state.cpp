#include "cli/process_state.h"

#include <cstdlib>
#include <sstream>

#include "platform/process_image.h"

namespace nudge {
namespace {

constexpr const char* kProcessStateVariable = "NUDGE_PROCESS_STATE";

}  // namespace

ProcessState::ProcessState() {
  const char* text = std::getenv(kProcessStateVariable);
  if (text == nullptr) return;
  Duration::rep start_time_ns = 0;
  Duration::rep rejoin_delay_ns = 0;
  std::istringstream(text) >> start_time_ns >> first_epoch.value >> rejoin_delay_ns;
  start_time = TimePoint(Duration(start_time_ns));
  rejoin_delay = Duration(rejoin_delay_ns);
  is_reexecuted = true;
  unsetenv(kProcessStateVariable);
}

void ProcessState::reexecute_program() const {
  const std::string text =
      fmt::format("{} {} {}", start_time.time_since_epoch().count(), first_epoch, rejoin_delay.count());
  setenv(kProcessStateVariable, text.c_str(), 1);
  reexecute_process();
}

}  // namespace nudge
