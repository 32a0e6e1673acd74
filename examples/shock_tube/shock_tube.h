// Sod's shock tube between two walls, with refinement, subcycling and flux correction.
#pragma once

#include <nudge/mesh.h>

namespace shock_tube {

/// The tube spans x from 0 to 1, with the diaphragm at 0.5.
struct Settings {
  int root_patch_count = 8;  ///< Along the tube. The tube is one root patch wide.
  int patch_cells = 16;
  int max_level = 2;
  double cfl_number = 0.6;
  nudge::mesh::TimeSchedule schedule{.stop_time = 0.2};
  double refinement_threshold = 0.01;  ///< On the relative jump of density or energy between two cells.
};

/// Its first field holds the conserved variables, and its first scalar the time.
[[nodiscard]] nudge::mesh::Simulation<2> create_simulation(const Settings& settings);

}  // namespace shock_tube
