#include "mesh/cell_fields.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>

#include "mesh/descriptor.h"
#include "mesh/stored_particles.h"
#include "mesh/stored_weights.h"

namespace nudge::mesh {
namespace {

template <typename Number>
std::vector<Number> read_numbers(const Configuration& configuration, const std::string& key) {
  const auto entry = configuration.find(key);
  const std::vector<std::string> words = absl::StrSplit(entry == configuration.end() ? "" : entry->second, ' ');
  std::vector<Number> numbers;
  const auto append_number = [&](const std::string& word) {
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), numbers.emplace_back());
    return error == std::errc() && end == word.data() + word.size();
  };
  if (words.size() > 3 || !std::ranges::all_of(words, append_number)) {
    throw Error(
        fmt::format("only a run of the mesh library can be exported as a plotfile or as NetCDF, and this run's "
                    "configuration has no valid {}; use --format raw",
                    key));
  }
  return numbers;
}

void append_cell_values(const FieldSpec& field, ConstBytes block, const Box& cells, std::vector<double>& values) {
  if (!field.face_axis) {
    const std::span<const double> stored = view_as<double>(block);
    values.insert(values.end(), stored.begin(), stored.end());
    return;
  }
  const InputView view = view_field(field, block);
  for (int component = 0; component < field.component_count; ++component) {
    cells.for_each_index([&](const Index& cell) {
      values.push_back(0.5 * (view(cell, component) + view(shift_index(cell, *field.face_axis, 1), component)));
    });
  }
}

}  // namespace

Topology read_topology(const Configuration& configuration) {
  const std::vector<int> root_patches = read_numbers<int>(configuration, "amr.root_patches");
  const std::vector<int> patch_shape = read_numbers<int>(configuration, "amr.patch_cells");
  MeshOptions options{.patch_cells = patch_shape[0], .max_level = read_numbers<int>(configuration, "amr.max_level")[0]};
  std::ranges::copy(patch_shape, options.patch_shape.begin());
  if (configuration.contains("amr.refined_axes")) {
    std::ranges::copy(read_numbers<int>(configuration, "amr.refined_axes"), options.refined_axes.begin());
  }
  std::ranges::copy(root_patches, options.root_patches.begin());
  std::ranges::copy(read_numbers<double>(configuration, "amr.lower"), options.lower.begin());
  std::ranges::copy(read_numbers<double>(configuration, "amr.upper"), options.upper.begin());
  return {static_cast<int>(root_patches.size()), options};
}

CellFieldReader::CellFieldReader(const Configuration& configuration)
    : topology_(read_topology(configuration)),
      scalar_indices_(find_stored_indices(configuration, "amr.scalar.")),
      siblings_(topology_.get_options().max_level + 1) {
  for (std::uint32_t index = 0; index < kMaxFieldCount; ++index) {
    const std::string prefix = fmt::format("amr.field.{}.", index);
    if (!configuration.contains(prefix + "name")) continue;
    FieldOptions options{.component_count = read_numbers<int>(configuration, prefix + "component_count")[0]};
    options.restriction = find_stored_restriction(configuration, index);
    cell_specs_.push_back(create_field_spec(topology_, "cells", options));
    if (const int axis = read_numbers<int>(configuration, prefix + "face_axis")[0]; axis >= 0) options.face_axis = axis;
    fields_.push_back(create_field_spec(topology_, configuration.at(prefix + "name"), options));
    field_blocks_.push_back(get_current_block({index}));
    weight_blocks_.push_back(find_weight_block(configuration, index));
  }
  if (fields_.empty() && list_stored_species(configuration).empty())
    throw Error("the run has no persistent field to export");
}

void CellFieldReader::add_patch(ConstBytes descriptor_bytes, std::span<const std::vector<std::byte>> blocks,
                                const GridConsumer& consume_grid) {
  const Descriptor descriptor(descriptor_bytes);
  const PatchLocation& location = descriptor.header.location;
  if (location.level < 0 || location.level > topology_.get_options().max_level) {
    throw Error(fmt::format("a stored patch has level {}, outside the run's levels", location.level));
  }
  for (const auto& [name, index] : scalar_indices_) {
    if (index < descriptor.header.scalar_count) scalars_[name] = descriptor.scalars[index];
  }
  std::vector<double> values, weights;
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    const FieldSpec& field = fields_[index];
    const BlockId block = field_blocks_[index];
    if (block >= blocks.size() || blocks[block].size() != field.get_size_bytes()) {
      throw Error(fmt::format("a stored patch lacks the {} bytes of field '{}'", field.get_size_bytes(), field.name));
    }
    append_cell_values(field, blocks[block], topology_.get_cell_box(), values);
    if (const std::optional<BlockId> weight_block = weight_blocks_[index]; weight_block && location.level > 0) {
      const ConstBytes bytes = *weight_block < blocks.size() ? ConstBytes(blocks[*weight_block]) : ConstBytes();
      std::ranges::copy(decode_weights(bytes, topology_.get_cell_box()), std::back_inserter(weights));
    }
  }
  add_grid(location, values, weights, consume_grid);
}

void CellFieldReader::add_grid(const PatchLocation& location, std::span<const double> values,
                               std::span<const double> weights, const GridConsumer& consume_grid) {
  consume_grid(location, values);
  if (location.level == 0) return;
  const Box& cells = topology_.get_cell_box();
  Siblings& siblings = siblings_[location.level];

  // In id order, a patch's descendants are consecutive.
  siblings.parent_values.resize(values.size());
  siblings.parent_weights.resize(weights.size());
  const std::size_t cell_count = cells.count_indices();
  std::size_t value_offset = 0, weight_offset = 0;
  for (std::size_t index = 0; index < cell_specs_.size(); ++index) {
    FieldSpec spec = cell_specs_[index];
    const std::size_t value_count = spec.count_values(cells);
    const Box quadrant = get_child_box(spec, location, true);
    const auto restrict_array = [&](const double* source, double* parent) {
      restrict_values(spec, make_view(source, cells), move_origin(make_view(parent, cells), quadrant.lower),
                      get_child_box(spec, {}, true));
      return make_view(parent, cells);
    };
    const std::size_t offset = std::exchange(value_offset, value_offset + value_count);
    if (!weight_blocks_[index]) {
      restrict_array(&values[offset], &siblings.parent_values[offset]);
      continue;
    }
    std::vector<double> products(value_count);
    for (std::size_t value = 0; value < value_count; ++value)
      products[value] = values[offset + value] * weights[weight_offset + value % cell_count];
    const OutputView means = restrict_array(products.data(), &siblings.parent_values[offset]);
    const int component_count = std::exchange(spec.component_count, 1);
    const OutputView mean_weights = restrict_array(&weights[weight_offset], &siblings.parent_weights[weight_offset]);
    weight_offset += cell_count;
    for (int component = 0; component < component_count; ++component)
      quadrant.for_each_index(
          [&](const Index& cell) { *means.get_address(cell, component) /= *mean_weights.get_address(cell); });
  }
  if (++siblings.count < 1 << std::ranges::count(topology_.get_options().refined_axes, true)) return;
  siblings.count = 0;
  add_grid(topology_.get_parent(location), siblings.parent_values, siblings.parent_weights, consume_grid);
}

}  // namespace nudge::mesh
