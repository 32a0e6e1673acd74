#include <gmock/gmock.h>

#include "graph/stage_graph.h"
#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

/// Its readers accumulate the ghost values of `source`. It counts the messages that the patches receive.
class ReuseProbe final : public Simulation<2> {
 public:
  /// If `prevents_reuse`, a kernel rewrites the source with its own values before each reader.
  explicit ReuseProbe(bool prevents_reuse)
      : Simulation({.root_patches = {3, 2}, .patch_cells = 8, .max_level = 2, .boundaries = {Boundary::kWall}}),
        prevents_reuse_(prevents_reuse) {
    set_initializer([this](Region& region) {
      const Index position = region.get_geometry().position;
      region.for_each_cell([&](const Index& cell) {
        region.write(source_)(cell) = hash_to_unit({position[0], position[1], cell[0], cell[1]});
      });
    });
    set_refinement_criterion(create_random_criterion(3));
  }

  void add_writer(double factor = 0.75) {
    add_kernel("write",
               [=, this](Region& region) {
                 region.for_each_cell(
                     [&](const Index& cell) { region.write(source_)(cell) = factor * region.read(source_)(cell); });
               })
        .reads_local(source_)
        .writes(source_);
  }
  void add_reader(bool reads_total_ghosts = false) {
    if (prevents_reuse_) add_writer(1);
    KernelBuilder kernel = add_kernel("read", [=, this](Region& region) {
      const InputView source = region.read(source_), total = region.read(total_);
      region.for_each_cell([&](const Index& cell) {
        const auto [i, j, k] = cell;
        region.write(total_)(cell) =
            0.5 * total(i - int{reads_total_ghosts}, j) + source(i - 1, j + 1) - source(i + 1, j - 1);
      });
    });
    kernel.reads(source_).reads_local(total_).writes(total_).set_interior_task_count(1);
    if (reads_total_ghosts) kernel.reads(total_);
  }

  void build_stage(const StageInfo& stage, StageBuilder& builder) const override {
    Simulation::build_stage(stage, builder);
    message_count += dynamic_cast<StageGraph&>(builder).get_receives().size();
  }

  mutable std::size_t message_count = 0;

 private:
  bool prevents_reuse_;
  Field source_ = add_field("source", {.halo_width = 1, .corner_ghosts = true});
  Field total_ = add_field("total", {.halo_width = 1});
};

/// Checks that reuse changes no value. Returns true if it saves messages.
bool check_halo_reuse(const std::function<void(ReuseProbe&)>& add_program) {
  ReuseProbe reusing(false), exchanging(true);
  add_program(reusing);
  add_program(exchanging);
  const StepSnapshot actual = run_simulation(reusing, 6).back(), expected = run_simulation(exchanging, 6).back();
  EXPECT_TRUE(std::ranges::equal(actual.patches, expected.patches, {}, &PatchSnapshot::blocks, &PatchSnapshot::blocks));
  return reusing.message_count < exchanging.message_count;
}

TEST(HaloReuse, SkipsTheExchangeOfAnUnchangedField) {
  EXPECT_TRUE(check_halo_reuse([](ReuseProbe& probe) {
    for (int round = 0; round < 2; ++round) {
      probe.add_reader(round == 0);
      probe.add_reader();
      probe.add_reader(true);
      probe.add_writer();
    }
  }));
}

TEST(HaloReuse, ExchangesAFieldThatALoopOrSubcycleChanges) {
  EXPECT_FALSE(check_halo_reuse([](ReuseProbe& probe) {
    probe.add_reader();
    probe.add_subcycle([&] { probe.add_writer(); });
    probe.add_reader();
    const auto add_body = [&] {
      probe.add_reader();
      probe.add_writer();
    };
    probe.add_do_while(add_body, [](Control& control) { return control.get_iteration() < 2; });
  }));
}

TEST(HaloReuse, ExchangesAFieldThatARetryRestores) {
  EXPECT_FALSE(check_halo_reuse([](ReuseProbe& probe) {
    probe.add_reader();
    const auto add_body = [&] {
      probe.add_reader();
      probe.add_writer();
      probe.add_reader();
    };
    probe.add_retry(add_body, [](Control& control) { return control.get_attempt() == 0; });
  }));
}

}  // namespace
}  // namespace nudge::mesh
