// A simulation on a mesh whose shape, walls, connections, volume_weight and regrids are drawn from a seed, for tests
// that combine features. Its checks use the stored patches and formulas, and none of the library's own results.
#pragma once

#include <random>

#include "solvers/testing/test_mesh.h"

namespace nudge::mesh {

/// Calls test(seed) for `default_count` seeds from 0, until one fails. An Error is a failure. The environment variables
/// NUDGE_FIRST_SEED and NUDGE_SEED_COUNT select other seeds, which all run.
void for_each_seed(int default_count, const std::function<void(int seed)>& test);

/// What a test admits. Meshes of one seed that differ only in `resolution` have the same patches.
struct MeshLimits {
  int min_patch_cells = 2;
  int resolution = 1;  ///< Multiplies the cell counts.
  bool allows_connection = true;
  bool allows_twist_shift = false;
  std::function<void(const ConnectionValues&)> transform;  ///< If set, some connections get it.
  bool is_static = false;                                  ///< Refines the initial state, and never regrids afterwards.
};

/// The factor of the volume_weight along one axis.
enum class Metric : std::uint8_t { kUniform, kCylindrical, kSpherical, kExponential, kPeriodic };

struct StoredCell {
  const PatchGeometry& geometry;
  Index index;
  Point center;
  double weighted_volume;
  std::span<const double> components;
};

class RandomMesh {
 public:
  using Profile = std::function<double(const PatchGeometry&, const Point&, int component)>;

  RandomMesh(int seed, const MeshLimits& limits);
  RandomMesh(const RandomMesh&) = delete;
  RandomMesh& operator=(const RandomMesh&) = delete;

  /// Returns 0 to count - 1, which a failed seed prints unless `name` is empty.
  int draw_index(std::string_view name, int count);
  bool draw_flag(std::string_view name) { return draw_index(name, 2) == 1; }
  template <typename Value>
  Value draw_value(std::string_view name, std::initializer_list<Value> values) {
    return std::data(values)[draw_index(name, static_cast<int>(values.size()))];
  }
  /// A nonempty set of axes.
  std::vector<int> draw_axes();
  /// Any that the mesh admits: the halo_width, corner_ghosts and volume_weight.
  FieldOptions draw_field_options();

  /// The initializer evaluates `profile` at the centers of the cells or faces.
  Field add_field(const std::string& name, const FieldOptions& options, Profile profile = {});
  /// Returns `step_count` steps, after those that refine the initial state.
  [[nodiscard]] std::vector<StepSnapshot> run_steps(int step_count) const;
  void for_each_cell(const StepSnapshot& step, Field field, const std::function<void(const StoredCell&)>& visit) const;
  /// The sum of value * volume_weight * cell volume.
  [[nodiscard]] double integrate_component(const StepSnapshot& step, Field field, int component = 0) const;

  [[nodiscard]] bool is_weighted() const { return metrics != std::array<Metric, 3>{}; }
  [[nodiscard]] bool has_wall(int axis) const { return options.boundaries[axis] == Boundary::kWall; }
  [[nodiscard]] bool is_refined(int axis) const { return options.max_level > 0 && options.refined_axes[axis]; }
  [[nodiscard]] bool is_on_wall(const Point& point, int axis) const;
  [[nodiscard]] double get_length(int axis) const { return options.upper[axis] - options.lower[axis]; }
  [[nodiscard]] double get_cell_size(int axis, int level) const;
  /// The mean of the metric factor over a box, which may have a size of 0.
  [[nodiscard]] double get_weight(const Point& center, const Point& size) const;
  /// Of the lower face of `cell`.
  [[nodiscard]] double get_face_weight(const PatchGeometry& geometry, const Index& cell, int axis) const;

 private:
  MeshOptions draw_mesh_options(const MeshLimits& limits);
  void draw_connection(MeshOptions& mesh, const MeshLimits& limits);
  void draw_metrics();

  std::mt19937 random_;
  std::vector<std::pair<FieldSpec, Profile>> fields_;

 public:
  const int dimension_count;
  const MeshOptions options;
  const Topology topology;
  std::array<Metric, 3> metrics{};
  SimulationBase simulation;
};

/// The center of the lower face of `cell` along `axis`.
[[nodiscard]] Point get_face_center(const PatchGeometry& geometry, const Index& cell, int axis);

}  // namespace nudge::mesh
