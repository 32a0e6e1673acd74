// Flares: moving discs (2D) or balls (3D) on the periodic domain that raise task costs and refine the mesh.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "nudge/mesh_types.h"
#include "stencil/random.h"
#include "stencil/workload.h"

namespace nudge::stencil {

struct FlareEffect {
  double cost_factor = 1;
  int refine_level = 0;
};

/// Lengths are in root patch widths.
struct Flare {
  mesh::Point center{};
  double radius = 0;
};

/// The flares of one [[flares]] table. Uses only correctly rounded operations and cbrt, since refinement depends on it.
class FlareGroup {
 public:
  /// Throws Error if `settings.radius` gives more than kMaxFlareCount flares.
  FlareGroup(const FlareSettings& settings, RandomKey key, int dimension_count, int root_side);

  [[nodiscard]] const FlareSettings& get_settings() const { return settings_; }
  [[nodiscard]] int get_flare_count() const { return flare_count_; }
  /// `step` must be at least the group's start_step.
  [[nodiscard]] Flare compute_flare(int flare_index, Step step) const;
  /// True if a flare covers `point`. Takes constant time, after the first call for `step`. Not thread-safe.
  [[nodiscard]] bool covers_point(const mesh::Point& point, Step step);

 private:
  /// The flares of one step, listed in each bin of a uniform grid that their bounding box overlaps.
  struct SpatialIndex {
    std::optional<Step> step;
    std::vector<std::vector<Flare>> bins;
  };

  [[nodiscard]] double compute_radius(double area) const;
  [[nodiscard]] mesh::Point draw_heading(RandomKey key) const;
  [[nodiscard]] int get_bin_coordinate(double coordinate) const;
  [[nodiscard]] std::size_t get_bin_index(const mesh::Index& bin) const;
  void build_index(Step step, SpatialIndex& index) const;

  FlareSettings settings_;
  RandomKey key_;
  int dimension_count_;
  double root_side_;
  int flare_count_ = 1;
  double flare_area_ = 0;  ///< At full size. A volume in 3D.
  int bins_per_side_ = 1;
  std::array<SpatialIndex, 16> indices_;  ///< By step modulo the size: patches run a few steps apart.
};

/// All flares of a workload. Thread-safe.
class FlareField {
 public:
  FlareField(const Workload& workload, int root_side);

  /// The effect at the center of the patch. Overlapping flares take the maximum of each value.
  [[nodiscard]] FlareEffect get_effect(int level, const mesh::Index& position, Step step) const;

 private:
  mutable std::mutex mutex_;
  mutable std::vector<FlareGroup> groups_;
};

}  // namespace nudge::stencil
