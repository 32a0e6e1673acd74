#include "mesh/stored_weights.h"

#include <absl/strings/numbers.h>

#include <bitset>
#include <numbers>

#include "mesh/patch_stage.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

constexpr std::array kRestrictionNames{"mean", "minimum", "maximum", "most_frequent"};

std::string format_field_key(std::uint64_t field_index, std::string_view option) {
  return fmt::format("amr.field.{}.{}", field_index, option);
}

/// One layer of `cells` along the axes on which the weight does not vary.
Box select_weight_box(Box cells, std::bitset<3> varying_axes) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!varying_axes[axis]) cells.upper[axis] = 1;
  }
  return cells;
}

class StoredWeights final : public PatchData {
 public:
  void reserve_blocks(Program& program) override {
    program_ = &program;
    if (program.topology.get_options().max_level == 0) return;
    for (const Field field : program.persistent_fields) {
      const FieldSpec& spec = program.fields[field.index];
      if (!spec.volume_weight) continue;
      const auto equal = std::ranges::find_if(blocks_, [&](const auto& entry) {
        return has_equal_weights(program.topology, spec, program.fields[entry.first]);
      });
      blocks_[field.index] = equal != blocks_.end()
                                 ? equal->second
                                 : program.reserve_block(fmt::format("volume_weight of field '{}'", spec.name));
    }
  }

  [[nodiscard]] std::vector<BlockId> list_blocks() const override { return {}; }

  void describe_blocks(Configuration& configuration) const override {
    for (const auto& [index, block] : blocks_) {
      configuration[format_field_key(index, "weight_block")] = fmt::to_string(block);
      configuration[fmt::format("amr.cache_block.{}.name", block)] = program_->block_names[block];
    }
    for (const Field field : program_->persistent_fields) {
      if (const Restriction restriction = program_->fields[field.index].restriction; restriction != Restriction::kMean)
        configuration[format_field_key(field.index, "restriction")] =
            kRestrictionNames.at(static_cast<std::size_t>(restriction));
    }
  }

  void split_parent(const EditedPatch& /*parent*/, const EditedPatch& child) const override { store_weights(child); }
  [[nodiscard]] std::vector<std::byte> pack_child(const PatchStage& /*stage*/,
                                                  const TaskContext& /*task*/) const override {
    return {};
  }
  void merge_children(std::span<const PackedChild> /*children*/, PatchEditor& /*first_child*/,
                      const EditedPatch& parent) const override {
    store_weights(parent);
  }
  [[nodiscard]] DataConversion plan_conversion(const Configuration& /*former*/) const override {
    return [this](PatchEditor& /*former*/, const EditedPatch& patch) { store_weights(patch); };
  }

 private:
  void store_weights(const EditedPatch& patch) const {
    if (patch.stage.get_location().level == 0) return;
    std::vector<double> storage;
    for (const auto& [index, block] : blocks_) {
      if (patch.blocks.get_block_size(block) > 0) continue;
      const FieldSpec& spec = program_->fields[index];
      const OutputView weights = tabulate_volume_weights(spec, patch.stage.get_geometry(), spec.owned_box, storage);
      std::bitset<3> varying_axes;
      spec.owned_box.for_each_index([&](const Index& cell) {
        for (int axis = 0; axis < 3; ++axis) {
          if (*weights.get_address(cell) != *weights.get_address(shift_index(cell, axis, -cell[axis])))
            varying_axes.set(axis);
        }
      });
      const Box box = select_weight_box(spec.owned_box, varying_axes);
      const MutableBytes bytes =
          patch.blocks.resize_block(block, (1 + box.count_indices()) * sizeof(double), Lifetime::kPersistent);
      view_as<std::uint64_t>(bytes).front() = varying_axes.to_ulong();
      double* value = &view_as<double>(bytes)[1];
      box.for_each_index([&](const Index& cell) { *value++ = *weights.get_address(cell); });
    }
  }

  const Program* program_ = nullptr;
  std::map<std::uint32_t, BlockId> blocks_;  ///< By field index. Fields with equal weights share one.
};

}  // namespace

bool has_equal_weights(const Topology& topology, const FieldSpec& first, const FieldSpec& second) {
  if (!first.volume_weight || !second.volume_weight) return !first.volume_weight == !second.volume_weight;
  const MeshOptions& options = topology.get_options();
  constexpr int kCornerCount = 8;
  constexpr int kSampleCount = 4096;
  constexpr std::array kIncrements{std::numbers::sqrt2, std::numbers::sqrt3, std::numbers::phi};
  for (int number = 0; number < kSampleCount * (options.max_level + 1); ++number) {
    const int sample = number % kSampleCount;
    PatchLocation location{.level = number / kSampleCount};
    Index cell{};
    for (int axis = 0; axis < topology.get_dimension_count(); ++axis) {
      const std::int64_t cell_count = options.patch_shape[axis];
      const double fraction = sample < kCornerCount ? sample >> axis & 1 : std::fmod(sample * kIncrements[axis], 1);
      const std::int64_t index =
          std::llround(static_cast<double>(cell_count * topology.count_patches(location.level, axis) - 1) * fraction);
      location.position[axis] = static_cast<int>(index / cell_count);
      cell[axis] = static_cast<int>(index % cell_count);
    }
    const PatchGeometry geometry = topology.get_geometry({}, location);
    // A weight need not be valid on levels that the mesh never has there, so this does not use get_volume_weight.
    const Point center = geometry.get_cell_center(cell);
    const double expected = second.volume_weight(center, geometry.cell_size);
    if (std::abs(first.volume_weight(center, geometry.cell_size) - expected) > 1e-12 * std::abs(expected)) return false;
  }
  return true;
}

std::unique_ptr<PatchData> create_stored_weights() { return std::make_unique<StoredWeights>(); }

std::optional<BlockId> find_weight_block(const Configuration& configuration, std::uint64_t field_index) {
  std::uint32_t block = 0;
  if (!absl::SimpleAtoi(get_entry(configuration, format_field_key(field_index, "weight_block")), &block))
    return std::nullopt;
  return static_cast<BlockId>(block);
}

Restriction find_stored_restriction(const Configuration& configuration, std::uint64_t field_index) {
  const auto* name =
      std::ranges::find(kRestrictionNames, get_entry(configuration, format_field_key(field_index, "restriction")));
  return name == kRestrictionNames.end() ? Restriction::kMean
                                         : static_cast<Restriction>(name - kRestrictionNames.begin());
}

std::vector<double> decode_weights(ConstBytes block, const Box& cells) {
  const std::bitset<3> varying_axes = block.size() < sizeof(std::uint64_t) ? 0 : view_as<std::uint64_t>(block).front();
  const Box box = select_weight_box(cells, varying_axes);
  if (const std::size_t size_bytes = (1 + box.count_indices()) * sizeof(double); block.size() != size_bytes)
    throw Error(fmt::format("a stored patch has {} bytes of volume weights instead of {}", block.size(), size_bytes));
  const InputView stored = make_view(&view_as<double>(block)[1], box);
  std::vector<double> weights;
  cells.for_each_index([&](Index cell) {
    for (int axis = 0; axis < 3; ++axis) cell[axis] = std::min(cell[axis], box.upper[axis] - 1);
    weights.push_back(*stored.get_address(cell));
  });
  return weights;
}

}  // namespace nudge::mesh
