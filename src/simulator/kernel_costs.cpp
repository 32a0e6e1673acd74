#include "simulator/kernel_costs.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/simulated_time.h"
#include "simulator/intercepted_application.h"

namespace nudge {
namespace {

constexpr const char* kTaskOverheadKey = "task_overhead_s";
constexpr const char* kTaskSlowdownKey = "task_slowdown";
constexpr double kMaxTaskSlowdown = 1000;
constexpr double kMaxTableNumber = 1e18;
constexpr double kMaxTaskSeconds = 1e6;

double get_table_number(const nlohmann::ordered_json& object, const std::string& key,
                        double max_value = kMaxTableNumber) {
  const auto found = object.find(key);
  if (found == object.end()) throw_error("the key {} is missing", key);
  if (!found->is_number() || *found < 0 || *found > max_value)
    throw_error("{} is {}, but it must be a number from 0 to {}", key, found->dump(), max_value);
  return *found;
}

}  // namespace

KernelCosts parse_kernel_costs(const nlohmann::ordered_json& table) {
  const auto kernels = table.find("kernels");
  if (kernels == table.end() || !kernels->is_object() || kernels->empty())
    throw_error("it lists no kernels. Give the --report of a run that has computed a step");
  KernelCosts costs;
  for (const auto& [name, kernel] : kernels->items()) {
    const double task_count = get_table_number(kernel, "task_count");
    const double seconds = get_table_number(kernel, "cpu_s", task_count * kMaxTaskSeconds) / std::max(task_count, 1.0);
    // A task that charges nothing takes the default time.
    if (task_count > 0) costs.task_times[name] = std::max(from_seconds(seconds), Duration(1));
  }
  if (table.contains(kTaskOverheadKey))
    costs.task_overhead = from_seconds(get_table_number(table, kTaskOverheadKey, kMaxTaskSeconds));
  if (table.contains(kTaskSlowdownKey))
    costs.task_slowdown = get_table_number(table, kTaskSlowdownKey, kMaxTaskSlowdown);
  return costs;
}

nlohmann::ordered_json fit_kernel_costs(const nlohmann::ordered_json& measured,
                                        const nlohmann::ordered_json& simulated) {
  for (const char* key : {"node_count", "worker_count", "steps_committed", "tasks_applied"}) {
    if (get_table_number(measured, key) == get_table_number(simulated, key)) continue;
    throw_error("{} is {} in the measured run and {} in this one. Simulate the same input with the same options", key,
                measured.at(key).dump(), simulated.at(key).dump());
  }
  const auto get_overhead_seconds = [](const nlohmann::ordered_json& report) {
    return get_table_number(report, "process_cpu_s") - get_table_number(report, "task_cpu_s");
  };
  const double missing_seconds = std::max(get_overhead_seconds(measured) - get_overhead_seconds(simulated), 0.0);
  const double task_seconds = get_table_number(simulated, "task_cpu_s");
  return {{"kernels", measured.at("kernels")},
          {kTaskSlowdownKey, task_seconds > 0 ? get_table_number(measured, "task_cpu_s") / task_seconds : 1},
          {kTaskOverheadKey, missing_seconds / std::max(get_table_number(measured, "tasks_applied"), 1.0)}};
}

std::unique_ptr<Application> add_kernel_costs(const Application& application, const KernelCosts& costs) {
  return std::make_unique<InterceptedApplication>(
      application, [task_times = costs.task_times](const Application& inner, TaskContext& task) {
        Duration time = [&] {
          const SimulatedTimeScope scope;
          inner.run_task(task);
          return scope.get_charged_time();
        }();
        if (time == Duration::zero()) {
          const auto found = task_times.find(inner.get_kernel_name(task.get_kernel()));
          if (found != task_times.end()) time = found->second;
        }
        charge_simulated_time(time);
      });
}

}  // namespace nudge
