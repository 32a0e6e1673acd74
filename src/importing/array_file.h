// A file of another program that holds values on a hierarchy of uniform grids.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mesh/transfer.h"
#include "nudge/mesh_types.h"

namespace nudge::mesh {

/// The methods block and throw Error. The const ones are thread-safe.
class ArrayFile {
 public:
  virtual ~ArrayFile() = default;

  /// Returns the number by which read_values knows the variable `name`.
  [[nodiscard]] virtual int open_variable(const std::string& name) = 0;
  /// The same for the variable that `export` would write for a component of a persistent field, one of `fields`.
  [[nodiscard]] virtual int open_exported_variable(std::span<const FieldSpec> fields, Field field, int component) = 0;
  /// Nothing if the file has no such value.
  [[nodiscard]] virtual std::optional<double> read_scalar(const std::string& name) = 0;
  /// Identifies the file. See fingerprint_files.
  [[nodiscard]] virtual std::string compute_fingerprint() const = 0;

  /// The size of the domain in the cells of each level, from the coarsest on. That level has all its cells.
  [[nodiscard]] virtual std::vector<Index> list_level_shapes() const = 0;
  /// True if `level` has one of `cells`.
  [[nodiscard]] virtual bool has_cells(std::size_t level, const Box& cells) const = 0;
  /// The boxes of cells that `level` has.
  [[nodiscard]] virtual std::vector<Box> list_boxes(std::size_t level) const = 0;
  /// Sets those of `cells` that `level` has, in one view per variable.
  virtual void read_values(std::size_t level, const Box& cells, std::span<const int> variables,
                           std::span<const OutputView> outputs) const = 0;
  /// Frees what the calls have cached. A later call fills it again.
  virtual void release_resources() const {}
};

/// What the mesh expects of a file.
struct ImportedDomain {
  int dimension_count = 0;
  Index root_shape{};  ///< In cells.
  Point lower{};
  Point upper{};
};

/// These throw Error if the file is truncated, or does not fit `domain`.
[[nodiscard]] std::unique_ptr<ArrayFile> open_plotfile(const std::filesystem::path& path, const ImportedDomain& domain);
[[nodiscard]] std::unique_ptr<ArrayFile> open_netcdf_arrays(const std::filesystem::path& path,
                                                            const ImportedDomain& domain, const std::string& selection);

/// As in "64 x 32".
[[nodiscard]] std::string format_shape(const Index& shape, int dimension_count);

}  // namespace nudge::mesh
