// The measured CPU times that the simulator charges for a program that declares none.
#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/ids.h"
#include "nudge/core.h"

namespace nudge {

struct KernelCosts {
  std::map<std::string, Duration> task_times;  ///< The mean, by kernel name.
  /// Per compute task: the CPU time outside such tasks that the cost model lacks, such as for packing halos.
  Duration task_overhead{};
  double task_slowdown = 1;  ///< The measured time of the tasks over the time that they declare.
};

/// `table` is the report of a run, or the result of fit_kernel_costs. Throws Error if it is neither.
[[nodiscard]] KernelCosts parse_kernel_costs(const nlohmann::ordered_json& table);

/// Returns a table with the kernels of `measured`, and the slowdown and overhead with which a simulation takes as much
/// CPU time as that run did. `simulated` is the report of a simulation of the same run, with the costs of `measured`.
/// Throws Error if the two runs differ.
[[nodiscard]] nlohmann::ordered_json fit_kernel_costs(const nlohmann::ordered_json& measured,
                                                      const nlohmann::ordered_json& simulated);

/// Charges each task that declares no time with that of its kernel, if `costs` has it. `application` must outlive the
/// result.
[[nodiscard]] std::unique_ptr<Application> add_kernel_costs(const Application& application, const KernelCosts& costs);

}  // namespace nudge
