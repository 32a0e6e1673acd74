#include "nudge/main.h"

#include "nudge/input_overrides.h"
#include "nudge/mesh.h"

namespace nudge {
namespace {

/// Refuses an invalid program before any patch exists that the error could be blamed on.
std::shared_ptr<const Application> check_program(std::shared_ptr<const Application> simulation) {
  static_cast<void>(simulation->get_configuration());
  return simulation;
}

}  // namespace

int run_main(int argc, char** argv, const mesh::SimulationBase& simulation) {
  return run_main(argc, argv, [&](const ApplicationOptions& options) {
    if (!options.workload_path.empty()) {
      throw Error("this program takes no input file, but was given " + options.workload_path.string());
    }
    // The caller owns it. A copy would lose the type of a subclass.
    return check_program({std::shared_ptr<const Application>(), &simulation});
  });
}

int mesh::detail::run_simulation_main(int argc, char** argv, const SimulationFactory& create_simulation) {
  return run_main(argc, argv, [&](const ApplicationOptions& options) {
    Parameters parameters(options.workload_path);
    const std::shared_ptr<SimulationBase> simulation = create_simulation(parameters);
    for (const auto& [key, value] : parameters.get_used_values()) simulation->add_configuration("input." + key, value);
    simulation->read_import_options(parameters);
    parameters.refuse_unknown_keys();
    // An imported file is identified by its content.
    for (const auto& entry : parameters.get_used_values()) nudge::detail::exclude_override_from_identity(entry.first);
    return check_program(simulation);
  });
}

}  // namespace nudge
