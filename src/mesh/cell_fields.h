// The stored fields of a mesh simulation as cell-centered arrays on every level, for export.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "mesh/stored_layout.h"
#include "mesh/transfer.h"

namespace nudge::mesh {

/// The geometry of the run with this get_configuration. Throws Error if it is not a mesh simulation.
[[nodiscard]] Topology read_topology(const Configuration& configuration);

/// Face fields are averaged to cell centers, and a refined patch is the restriction of its children. Memory is one
/// patch per level.
class CellFieldReader {
 public:
  /// `values` has all components of all fields, one after another.
  using GridConsumer = std::function<void(const PatchLocation&, std::span<const double> values)>;

  /// Throws Error if `configuration` is not that of a mesh simulation with a persistent field.
  explicit CellFieldReader(const Configuration& configuration);

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const std::vector<FieldSpec>& get_fields() const { return fields_; }
  /// Of the last patch, by name.
  [[nodiscard]] const std::map<std::string, double>& get_scalars() const { return scalars_; }

  /// Passes the patch, and then each ancestor whose last descendant it is. Patches must come in id order. `blocks` is
  /// indexed by BlockId.
  void add_patch(ConstBytes descriptor, std::span<const std::vector<std::byte>> blocks,
                 const GridConsumer& consume_grid);

 private:
  struct Siblings {
    std::vector<double> parent_values;  ///< The restriction of those that have been added so far.
    std::vector<double> parent_weights;
    int count = 0;
  };

  /// `weights` has the cells of each field that has a weight block.
  void add_grid(const PatchLocation& location, std::span<const double> values, std::span<const double> weights,
                const GridConsumer& consume_grid);

  Topology topology_;
  std::vector<FieldSpec> fields_;
  std::vector<BlockId> field_blocks_;
  std::vector<std::optional<BlockId>> weight_blocks_;
  std::vector<FieldSpec> cell_specs_;  ///< The fields_ without a face_axis.
  StoredIndices scalar_indices_;
  std::map<std::string, double> scalars_;
  std::vector<Siblings> siblings_;  ///< By level.
};

}  // namespace nudge::mesh
