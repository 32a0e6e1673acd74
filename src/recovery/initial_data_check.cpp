#include "recovery/initial_data_check.h"

#include "consensus/run_origin.h"

namespace nudge {
namespace {

/// As kInitialDataVariable, for the files from which --from may import new fields.
constexpr Variable<std::string> kContinuationDataVariable{"application/continuation_data"};

/// Empty after the run's first commit, and if the files are unusable. A conversion that needs them then fails.
std::string compute_continuation_fingerprint(const Application& application, Step committed_step,
                                             const std::map<std::string, std::string>& variables) try {
  const std::optional<RunOrigin> origin = find_run_origin(variables);
  return origin && origin->step == committed_step ? application.check_initial_data({}) : std::string();
} catch (const Error&) {
  return {};
}

std::optional<std::string> compare_fingerprints(const std::string& fingerprint,
                                                const std::optional<std::string>& recorded) {
  if (fingerprint.empty() || !recorded || *recorded == fingerprint) return std::nullopt;
  return fmt::format("the imported file has the fingerprint {}, but the run has started from one with {}", fingerprint,
                     *recorded);
}

}  // namespace

void record_initial_data(const Application& application, Step committed_step,
                         std::map<std::string, std::string>& variables) {
  if (const std::string text = compute_continuation_fingerprint(application, committed_step, variables); !text.empty())
    kContinuationDataVariable.set_value(variables, text);
  const std::string fingerprint = application.check_initial_data(committed_step);
  if (fingerprint.empty()) return;
  if (committed_step == Step{} || !kInitialDataVariable.is_set(variables))
    kInitialDataVariable.set_value(variables, fingerprint);
  if (const auto error = find_initial_data_error(application, committed_step, variables)) throw Error(*error);
}

std::optional<std::string> find_initial_data_error(const Application& application, Step step,
                                                   const std::map<std::string, std::string>& variables) try {
  return compare_fingerprints(application.check_initial_data(step), kInitialDataVariable.find_value(variables));
} catch (const Error& error) {
  return error.what();
}

std::optional<std::string> find_continuation_data_error(const Application& application, Step committed_step,
                                                        const std::map<std::string, std::string>& variables) {
  return compare_fingerprints(compute_continuation_fingerprint(application, committed_step, variables),
                              kContinuationDataVariable.find_value(variables));
}

}  // namespace nudge
