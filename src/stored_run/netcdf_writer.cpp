#include "stored_run/netcdf_writer.h"

#include <fmt/format.h>

#include "base/check.h"

namespace nudge {
namespace {

/// A box at a level that is too fine would fill the disk before it fails.
constexpr double kMaxNetcdfCellCount = 0x1p40;

}  // namespace

NetcdfWriter::NetcdfWriter(const mesh::Configuration& configuration, Step step, const std::filesystem::path& path,
                           int level, std::span<const double> box)
    : fields_(configuration),
      step_(step),
      level_(level),
      cells_(select_level_cells(topology_, level, box)),
      file_(path) {
  if (fields_.get_fields().empty()) throw_error("there is no field to export, and NetCDF files have no particles");
  double cell_count = 1;
  for (int axis = 0; axis < 3; ++axis) cell_count *= static_cast<double>(cells_.upper[axis] - cells_.lower[axis]);
  if (cell_count > kMaxNetcdfCellCount) {
    throw_error("--level {} would give arrays of {:.3g} cells; choose a lower --level or a smaller --box", level_,
                cell_count);
  }
  add_variables();
}

void NetcdfWriter::add_variables() {
  const mesh::PatchGeometry origin = topology_.get_geometry({}, {level_});
  std::vector<int> dimensions;
  std::vector<std::size_t> chunk_shape;
  for (int axis = topology_.get_dimension_count() - 1; axis >= 0; --axis) {
    const std::string name = mesh::kNetcdfAxisNames[axis];
    std::vector<double> centers;
    for (std::int64_t cell = cells_.lower[axis]; cell < cells_.upper[axis]; ++cell) {
      centers.push_back(origin.lower[axis] + (static_cast<double>(cell) + 0.5) * origin.cell_size[axis]);
    }
    dimensions.push_back(file_.add_dimension(name, centers.size()));
    chunk_shape.push_back(std::min<std::size_t>(centers.size(), topology_.get_cell_box().upper[axis]));
    file_.write_values(file_.add_variable(name, {dimensions.back()}), {0}, {centers.size()}, centers);
  }
  for (const mesh::FieldSpec& field : fields_.get_fields()) {
    const auto& [name, component_name] = names_.get_field_names(variables_.size());
    std::vector<int> field_dimensions = dimensions;
    std::vector<std::size_t> field_chunk_shape = chunk_shape;
    if (field.component_count > 1) {
      field_dimensions.insert(field_dimensions.begin(), file_.add_dimension(component_name, field.component_count));
      field_chunk_shape.insert(field_chunk_shape.begin(), 1);
    }
    variables_.push_back(file_.add_variable(name, field_dimensions, field_chunk_shape));
    file_.add_attribute(variables_.back(), "long_name", field.name);
  }
}

void NetcdfWriter::add_patch(ConstBytes descriptor, std::span<const std::vector<std::byte>> blocks) {
  bool is_leaf = true;
  fields_.add_patch(descriptor, blocks, [&](const mesh::PatchLocation& location, std::span<const double> values) {
    const bool is_coarser_leaf = std::exchange(is_leaf, false) && location.level < level_;
    if (location.level != level_ && !is_coarser_leaf) return;
    mesh::Box tiles;
    for (int axis = 0; axis < 3; ++axis) {
      const int shift =
          axis < topology_.get_dimension_count() ? (level_ - location.level) * topology_.get_level_shifts()[axis] : 0;
      const int patch_cells = topology_.get_cell_box().upper[axis];
      tiles.lower[axis] =
          std::max(location.position[axis] << shift, static_cast<int>(cells_.lower[axis] / patch_cells));
      tiles.upper[axis] = std::min((location.position[axis] + 1) << shift,
                                   static_cast<int>((cells_.upper[axis] - 1) / patch_cells + 1));
    }
    tiles.for_each_index([&](const mesh::Index& position) { write_tile(position, location, values); });
  });
}

void NetcdfWriter::write_tile(const mesh::Index& position, const mesh::PatchLocation& source,
                              std::span<const double> values) {
  const mesh::Box& cells = topology_.get_cell_box();
  std::array<std::vector<int>, 3> source_cells{{{0}, {0}, {0}}};  // By axis and by cell of the tile.
  std::vector<std::size_t> start;
  std::vector<std::size_t> shape;
  for (int axis = topology_.get_dimension_count() - 1; axis >= 0; --axis) {
    const std::int64_t patch_cells = cells.upper[axis];
    const int shift = (level_ - source.level) * topology_.get_level_shifts()[axis];
    const std::int64_t begin = std::max(position[axis] * patch_cells, cells_.lower[axis]);
    const std::int64_t end = std::min((position[axis] + 1) * patch_cells, cells_.upper[axis]);
    source_cells[axis].clear();
    for (std::int64_t cell = begin; cell < end; ++cell) {
      source_cells[axis].push_back(static_cast<int>((cell >> shift) - source.position[axis] * patch_cells));
    }
    start.push_back(begin - cells_.lower[axis]);
    shape.push_back(end - begin);
  }
  const mesh::InputView view = mesh::make_view(values.data(), cells);
  std::vector<double> tile(source_cells[0].size() * source_cells[1].size() * source_cells[2].size());
  std::ptrdiff_t component_offset = 0;
  for (std::size_t field = 0; field < variables_.size(); ++field) {
    const int component_count = fields_.get_fields()[field].component_count;
    for (int component = 0; component < component_count; ++component, component_offset += view.component_stride) {
      auto output = tile.begin();
      for (const int k : source_cells[2]) {
        for (const int j : source_cells[1]) {
          const double* row = view.get_address({0, j, k}) + component_offset;
          for (const int i : source_cells[0]) *output++ = row[i];
        }
      }
      const auto add_component_axis = [&](std::vector<std::size_t> numbers, std::size_t number) {
        if (component_count > 1) numbers.insert(numbers.begin(), number);
        return numbers;
      };
      file_.write_values(variables_[field], add_component_axis(start, component), add_component_axis(shape, 1), tile);
    }
  }
}

void NetcdfWriter::commit() {
  std::map<std::string, double> scalars{{"step", static_cast<double>(step_.value)}};
  for (const auto& [name, value] : fields_.get_scalars())
    scalars[name == "time" ? name : names_.reserve_name(name)] = value;
  for (const auto& [name, value] : scalars) file_.write_values(file_.add_variable(name, {}), {0}, {1}, {&value, 1});
  for (const int variable : variables_) {
    file_.add_attribute(variable, "coordinates", scalars.contains("time") ? "step time" : "step");
  }
  file_.add_attribute(NetcdfFile::kGlobal, "source", fmt::format("Nudge, step {}, level {}", step_, level_));
  file_.commit();
}

}  // namespace nudge
