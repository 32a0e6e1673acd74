// Checks regrids under random tagging against a brute-force model of the whole mesh.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

using Mesh = std::set<PatchLocation>;

/// Finds neighbors by looking up the finest-level patch positions around a patch.
class MeshModel {
 public:
  MeshModel(int dimension_count, const MeshOptions& options, bool links_corners)
      : topology_(dimension_count, options), links_corners_(links_corners) {
    Box{{}, topology_.get_options().root_patches}.for_each_index([&](const Index& root) { mesh_.insert({0, root}); });
  }

  [[nodiscard]] const Mesh& get_mesh() const { return mesh_; }

  [[nodiscard]] Mesh find_neighbors(const PatchLocation& patch) const {
    const int scale = 1 << (topology_.get_options().max_level - patch.level);
    Box inner{{}, {1, 1, 1}};
    Box outer = inner;
    for (int axis = 0; axis < topology_.get_dimension_count(); ++axis) {
      outer.lower[axis] = (inner.lower[axis] = patch.position[axis] * scale) - 1;
      outer.upper[axis] = (inner.upper[axis] = inner.lower[axis] + scale) + 1;
    }
    Mesh neighbors;
    outer.for_each_index([&](Index position) {
      int outside_count = 0;
      for (int axis = 0; axis < topology_.get_dimension_count(); ++axis) {
        const int period = topology_.get_options().root_patches[axis] << topology_.get_options().max_level;
        if (position[axis] < inner.lower[axis] || position[axis] >= inner.upper[axis]) ++outside_count;
        const int wrapped = (position[axis] + period) % period;
        if (wrapped != position[axis] && topology_.get_options().boundaries[axis] == Boundary::kWall) return;
        position[axis] = wrapped;
      }
      if (outside_count == 0 || (outside_count > 1 && !links_corners_)) return;
      PatchLocation leaf{topology_.get_options().max_level, position};
      while (!mesh_.contains(leaf)) leaf = topology_.get_parent(leaf);
      neighbors.insert(leaf);
    });
    return neighbors;
  }

  /// Refines the tagged patches and the fewest others that keep the balance, then coarsens where that is allowed.
  void apply_tags(const std::map<PatchLocation, Refinement>& tags) {
    Mesh refined;
    for (auto patch = mesh_.rbegin(); patch != mesh_.rend(); ++patch) {
      bool refines = tags.at(*patch) == Refinement::kRefine && patch->level < topology_.get_options().max_level;
      for (const PatchLocation& other : find_neighbors(*patch)) {
        refines = refines || (other.level > patch->level && refined.contains(other));
      }
      if (refines) refined.insert(*patch);
    }
    const auto may_coarsen = [&](const PatchLocation& patch) {
      return mesh_.contains(patch) && tags.at(patch) == Refinement::kCoarsen && !refined.contains(patch) &&
             std::ranges::all_of(find_neighbors(patch), [&](const PatchLocation& other) {
               return other.level + (refined.contains(other) ? 1 : 0) <= patch.level;
             });
    };
    Mesh next;
    for (const PatchLocation& patch : mesh_) {
      if (refined.contains(patch)) {
        for (const PatchLocation& child : topology_.list_children(patch)) next.insert(child);
      } else if (patch.level > 0 &&
                 std::ranges::all_of(topology_.list_children(topology_.get_parent(patch)), may_coarsen)) {
        next.insert(topology_.get_parent(patch));
        ++coarsened_count;
      } else {
        next.insert(patch);
      }
    }
    mesh_ = std::move(next);
  }

  void expect_equal_and_balanced(const StepSnapshot& step) const {
    Mesh actual;
    for (const PatchSnapshot& patch : step.patches) actual.insert(patch.get_location());
    ASSERT_EQ(actual, mesh_) << "step " << step.commit.step.value;
    for (const PatchSnapshot& patch : step.patches) {
      Mesh linked;
      for (const Link& link : patch.descriptor.get_links())
        linked.insert(topology_.get_numbering().get_location(link.id));
      ASSERT_EQ(linked, find_neighbors(patch.get_location()));
      for (const PatchLocation& other : linked) ASSERT_LE(std::abs(other.level - patch.get_location().level), 1);
    }
  }

  int coarsened_count = 0;

 private:
  Topology topology_;
  bool links_corners_;
  Mesh mesh_;
};

/// Every root has a payload that holds its position. It must stay with the patch at the root's lower corner.
void expect_payloads_at_root_corners(const StepSnapshot& step) {
  for (const PatchSnapshot& patch : step.patches) {
    const auto [level, position] = patch.get_location();
    const Index root{position[0] >> level, position[1] >> level, position[2] >> level};
    const bool is_at_corner = position == Index{root[0] << level, root[1] << level, root[2] << level};
    const ConstBytes expected = is_at_corner ? as_bytes(std::span<const int>(root)) : ConstBytes{};
    EXPECT_TRUE(std::ranges::equal(patch.blocks[kPayloadBlock], expected));
    EXPECT_EQ(patch.descriptor.header.payload_size_bytes, expected.size());
  }
}

/// Returns the number of patches that coarsened.
int check_random_regrids(int dimension_count, const MeshOptions& options, int seed) {
  SCOPED_TRACE(testing::Message() << dimension_count << "D, " << options.root_patches[0] << " roots, seed " << seed);
  const bool corner_ghosts = seed % 2 == 0;
  SimulationBase simulation(dimension_count, options);
  const Field field = simulation.add_field(
      "u", {.halo_width = 1, .corner_ghosts = corner_ghosts, .prolongation = static_cast<Prolongation>(seed % 3)});
  simulation.set_initializer([=](Region& region) {
    const auto id = static_cast<std::int64_t>(region.get_geometry().id.value);
    region.for_each_cell([&](const Index& cell) {
      region.write(field)(cell) = hash_to_unit({id, cell[0], cell[1], cell[2]});
    });
    view_as<Index>(region.create_payload(sizeof(Index)))[0] = region.get_geometry().position;
  });
  simulation.add_kernel("exchange", [](Region&) {}).reads(field);
  std::map<Step, std::map<PatchLocation, Refinement>> tags;
  simulation.set_refinement_criterion([&, criterion = create_random_criterion(seed)](const Region& region) {
    return tags[region.get_step()][{region.get_geometry().level, region.get_geometry().position}] = criterion(region);
  });

  MeshModel model(dimension_count, options, corner_ghosts);
  const std::vector<StepSnapshot> steps = run_simulation(simulation, 16);
  const double integral = integrate_field(steps.front(), field, dimension_count);
  for (const StepSnapshot& step : steps) {
    if (step.commit.step.value % options.regrid_interval == 0) model.apply_tags(tags.at(step.commit.step));
    model.expect_equal_and_balanced(step);
    if (testing::Test::HasFatalFailure()) break;
    EXPECT_NEAR(integrate_field(step, field, dimension_count), integral, 1e-13 * integral);
    expect_payloads_at_root_corners(step);
  }
  return model.coarsened_count;
}

MeshOptions create_options(int side, int max_level, int seed) {
  const Boundary boundary = seed % 4 < 2 ? Boundary::kPeriodic : Boundary::kWall;
  return {.root_patches = {side, side + seed % 5 / 4, side},
          .patch_cells = 2 + 2 * (seed % 3),
          .max_level = max_level,
          .regrid_interval = seed % 7 == 6 ? 3 : 1,
          .boundaries = {boundary, Boundary::kPeriodic, boundary}};
}

TEST(Regrid, MatchesTheModelAndConservesIn2D) {
  for (const int side : {1, 2, 3, 5}) {
    int coarsened_count = 0;
    for (int seed = 0; seed < 16; ++seed)
      coarsened_count += check_random_regrids(2, create_options(side, 4, seed), seed);
    EXPECT_GT(coarsened_count, 20);
  }
}

TEST(Regrid, MatchesTheModelAndConservesIn3D) {
  for (const int side : {1, 2, 3}) {
    int coarsened_count = 0;
    for (int seed = 0; seed < 5; ++seed) {
      coarsened_count += check_random_regrids(3, create_options(side, side == 1 ? 3 : 2, seed), seed);
    }
    EXPECT_GT(coarsened_count, 20);
  }
}

}  // namespace
}  // namespace nudge::mesh
