// A subclass of Simulation whose override ends the run in step 30, and whose kernel skips a cell from `skip_step` on.
// With the environment variable WITHOUT_FACTORY, it is passed to run_main as an object.
#include <cstdlib>

#include "nudge/mesh.h"

namespace {

using namespace nudge::mesh;

class ExtendedSimulation final : public Simulation<2> {
 public:
  explicit ExtendedSimulation(int skip_step)
      : Simulation({.root_patches = {4, 4}, .patch_cells = 4}), skip_step_(skip_step) {
    set_initializer([](Region&) {});
    add_kernel("fill", [this](Region& region) { fill_cells(region); }).writes(density_);
  }

  void finish_stage(nudge::StageOutcome& outcome) const override {
    if (outcome.get_stage().step == nudge::Step{30}) throw nudge::Error("the override ran");
    Simulation::finish_stage(outcome);
  }

 private:
  void fill_cells(Region& region) const {
    const bool skips_cell = region.get_step().value >= skip_step_ && region.get_geometry().position == Index{2, 1, 0};
    std::fill_n(region.write_array(density_), skips_cell ? 15 : 16, 1.0);
  }

  std::uint64_t skip_step_;
  Field density_ = add_field("density");
};

}  // namespace

int main(int argc, char** argv) {
  if (std::getenv("WITHOUT_FACTORY") != nullptr) return nudge::run_main(argc, argv, ExtendedSimulation(100));
  return nudge::run_main(
      argc, argv, [](nudge::Parameters& input) { return ExtendedSimulation(input.get_integer("skip_step", 100)); });
}
