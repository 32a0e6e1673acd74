#include "recovery/initial_data_check.h"

namespace nudge {

void record_initial_data(const Application& application, Step committed_step,
                         std::map<std::string, std::string>& variables) {
  const std::string fingerprint = application.check_initial_data(committed_step);
  if (fingerprint.empty()) return;
  if (committed_step == Step{} || !kInitialDataVariable.is_set(variables))
    kInitialDataVariable.set_value(variables, fingerprint);
  if (const auto error = find_initial_data_error(application, committed_step, variables)) throw Error(*error);
}

std::optional<std::string> find_initial_data_error(const Application& application, Step step,
                                                   const std::map<std::string, std::string>& variables) try {
  const std::string fingerprint = application.check_initial_data(step);
  const std::string recorded = kInitialDataVariable.find_value(variables).value_or(fingerprint);
  if (fingerprint.empty() || recorded == fingerprint) return std::nullopt;
  return fmt::format("the imported file has the fingerprint {}, but the run has started from one with {}", fingerprint,
                     recorded);
} catch (const Error& error) {
  return error.what();
}

}  // namespace nudge
