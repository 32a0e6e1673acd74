#include "mesh/field_liveness.h"

#include <gmock/gmock.h>

#include "mesh/testing/profiles.h"
#include "reference/reference.h"

namespace nudge::mesh {
namespace {

/// Records after each stage whether its one patch still holds the temporary field.
class LivenessProbe final : public Simulation<2> {
 public:
  LivenessProbe() : Simulation({.root_patches = {1, 1}, .patch_cells = 4}) {
    set_initializer([](Region&) {});
  }

  void add_writer() {
    add_kernel("write", [this](Region& region) { clear_output(region, temporary_); }).writes(temporary_);
  }
  void add_reader() {
    add_kernel("read", [this](Region& region) { static_cast<void>(region.read(temporary_)); }).reads(temporary_);
  }
  [[nodiscard]] std::vector<bool> run_step() const {
    run_reference(*this, {.final_step = {1}, .on_step = [](const auto&, const auto&) {}});
    return is_held_;
  }

  void finish_stage(StageOutcome& outcome) const override {
    Simulation::finish_stage(outcome);
    is_held_.push_back(!outcome.get_patch().read_block(get_current_block(temporary_)).empty());
  }

 private:
  Field temporary_ = add_field("temporary", {.lifetime = Lifetime::kStep});
  mutable std::vector<bool> is_held_;
};

TEST(FieldLiveness, FreesAFieldBetweenItsLastReaderAndItsNextWriter) {
  LivenessProbe simulation;
  simulation.add_writer();
  simulation.add_reader();
  simulation.add_reader();
  simulation.add_writer();
  simulation.add_reader();
  EXPECT_THAT(simulation.run_step(), testing::ElementsAre(true, true, false, true, false));
}

TEST(FieldLiveness, KeepsAFieldThatTheNextIterationMayRead) {
  LivenessProbe simulation;
  simulation.add_writer();
  simulation.add_do_while([&] { simulation.add_reader(); },
                          [](Control& control) { return control.get_iteration() < 2; });
  EXPECT_THAT(simulation.run_step(), testing::ElementsAre(true, true, true));
}

TEST(FieldLiveness, KeepsAFieldThatTheNextSubstepMayRead) {
  LivenessProbe simulation;
  simulation.add_writer();
  simulation.add_subcycle([&] { simulation.add_reader(); });
  EXPECT_THAT(simulation.run_step(), testing::ElementsAre(true, true));
}

}  // namespace
}  // namespace nudge::mesh
