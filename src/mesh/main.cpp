#include "nudge/main.h"

#include "nudge/mesh.h"

namespace nudge {

int run_main(int argc, char** argv, const mesh::SimulationBase& simulation) {
  return run_main(argc, argv, [&](const ApplicationOptions& options) {
    if (!options.workload_path.empty()) {
      throw Error("this program takes no input file, but was given " + options.workload_path.string());
    }
    return std::make_shared<const mesh::SimulationBase>(simulation);
  });
}

}  // namespace nudge
