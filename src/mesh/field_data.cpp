#include "mesh/field_data.h"

#include <fmt/format.h>

#include "mesh/prolongation.h"
#include "mesh/region.h"
#include "mesh/state_checks.h"
#include "mesh/volume_weights.h"

namespace nudge::mesh {
namespace {

/// The payload is opaque, so it stays with the patch at the lower corner. No kernel of a retry may write it.
class PayloadData final : public PatchData {
 public:
  [[nodiscard]] std::vector<BlockId> list_blocks() const override { return {}; }

  void split_parent(const EditedPatch& parent, const EditedPatch& child) const override {
    if (child.stage.program.topology.is_first_child(child.stage.get_location()))
      return move_payload(parent.blocks, child);
    child.stage.descriptor.header.payload_size_bytes = 0;
  }
  [[nodiscard]] std::vector<std::byte> pack_child(const PatchStage& /*stage*/,
                                                  const TaskContext& /*task*/) const override {
    return {};
  }
  void merge_children(std::span<const PackedChild> /*children*/, PatchEditor& first_child,
                      const EditedPatch& parent) const override {
    move_payload(first_child, parent);
  }
  [[nodiscard]] DataConversion plan_conversion(const Configuration& /*former*/) const override {
    return [](PatchEditor& former, const EditedPatch& patch) {
      patch.stage.descriptor.header.payload_size_bytes = Descriptor(former.get_descriptor()).header.payload_size_bytes;
      move_payload(former, patch);
    };
  }

 private:
  static void move_payload(PatchEditor& source, const EditedPatch& target) {
    target.blocks.move_block(kPayloadBlock, Lifetime::kPersistent, source, kPayloadBlock);
  }
};

class FieldData final : public PatchData {
 public:
  FieldData(const Program& program, const RefinementSourceOperation& source, const ShareFacesOperation& shared_faces)
      : program_(program), source_(source), shared_faces_(shared_faces) {}

  [[nodiscard]] std::vector<BlockId> list_blocks() const override {
    std::vector<BlockId> blocks;
    std::ranges::transform(program_.persistent_fields, std::back_inserter(blocks), get_current_block);
    return blocks;
  }

  void describe_blocks(Configuration& configuration) const override {
    if (program_.refines_initial_state() && !program_.criterion && program_.topology.get_options().max_level > 0)
      configuration[kSkippedSetupKey] = "true";
    for (const Field field : program_.persistent_fields) {
      const FieldSpec& spec = program_.fields[field.index];
      const std::string prefix = fmt::format("amr.field.{}.", field.index);
      configuration[prefix + "name"] = spec.name;
      configuration[prefix + "component_count"] = fmt::to_string(spec.component_count);
      configuration[prefix + "face_axis"] = fmt::to_string(spec.face_axis.value_or(-1));
      configuration[prefix + "halo_width"] = fmt::to_string(spec.halo_width);
      configuration[prefix + "corner_ghosts"] = fmt::to_string(spec.corner_ghosts);
    }
  }

  void initialize_patch(const EditedPatch& patch) const override {
    if (program_.initial_data) program_.initial_data->read_scalars(patch.stage);
    run_initializer(patch.stage, patch.blocks);
    if (program_.initial_data) program_.initial_data->read_patch(patch.stage, patch.blocks);
  }

  void split_parent(const EditedPatch& parent, const EditedPatch& child) const override {
    if (parent.stage.is_setup_step()) return;
    for (const Field field : program_.persistent_fields) {
      const FieldSpec& spec = program_.fields[field.index];
      const CoarsePatch coarse =
          source_.view_source(parent.stage, field, parent.blocks.read_block(source_.get_source_block(program_, field)));
      const Box box = get_child_box(spec, child.stage.get_location(), false);
      prolong_values(spec, coarse, make_view(view_as<double>(create_block(child, field)).data(), box), box);
    }
    shared_faces_.copy_to_child(parent.stage, parent.blocks, child.stage, child.blocks);
  }

  [[nodiscard]] std::vector<std::byte> pack_child(const PatchStage& stage, const TaskContext& task) const override {
    std::vector<std::byte> bytes;
    for (const Field field : program_.persistent_fields) {
      const FieldSpec& spec = program_.fields[field.index];
      const Box box = get_child_box(spec, {}, true);
      const std::size_t offset = bytes.size();
      bytes.resize(offset + spec.count_values(box) * sizeof(double));
      restrict_weighted_values(spec, stage.get_geometry(), view_field(spec, task.read_block(get_current_block(field))),
                               make_view(view_as<double>(std::span(bytes).subspan(offset)).data(), box), box, true);
    }
    return bytes;
  }

  void merge_children(std::span<const PackedChild> children, PatchEditor& /*first_child*/,
                      const EditedPatch& parent) const override {
    std::size_t offset = 0;
    for (const Field field : program_.persistent_fields) {
      const FieldSpec& spec = program_.fields[field.index];
      const OutputView output = view_field(spec, create_block(parent, field));
      for (const PackedChild& child : children) {
        const Box box = get_child_box(spec, child.location, true);
        copy_values(spec, make_view(&view_as<double>(child.bytes)[offset], box), output, box);
      }
      offset += spec.count_values(get_child_box(spec, {}, true));
    }
  }

  /// Fields match by name. The initializer and the import set the new ones.
  [[nodiscard]] DataConversion plan_conversion(const Configuration& former) const override {
    const StoredIndices former_fields = find_stored_indices(former, "amr.field.");
    std::vector<Field> new_fields;
    std::vector<std::pair<BlockId, BlockId>> moves;
    for (const Field field : program_.persistent_fields) {
      const auto match = former_fields.find(program_.fields[field.index].name);
      if (match == former_fields.end()) {
        new_fields.push_back(field);
      } else {
        check_same_shape(former, match->second, field);
        moves.emplace_back(get_current_block({static_cast<std::uint32_t>(match->second)}), get_current_block(field));
      }
    }
    const bool needs_import = program_.initial_data && std::ranges::any_of(new_fields, [this](Field field) {
                                return program_.initial_data->imports_field(field);
                              });
    return [=, this](PatchEditor& former_patch, const EditedPatch& patch) {
      if (!new_fields.empty()) {
        run_initializer(patch.stage, patch.blocks);
        if (needs_import) program_.initial_data->read_patch(patch.stage, patch.blocks);
        check_finite_fields(patch.stage, patch.blocks, new_fields, "the initializer");
      }
      for (const auto& [source, target] : moves)
        patch.blocks.move_block(target, Lifetime::kPersistent, former_patch, source);
    };
  }

 private:
  [[nodiscard]] MutableBytes create_block(const EditedPatch& patch, Field field) const {
    return patch.blocks.resize_block(get_current_block(field), program_.fields[field.index].get_size_bytes(),
                                     Lifetime::kPersistent);
  }

  void check_same_shape(const Configuration& former, std::uint64_t former_index, Field field) const {
    Configuration current;
    describe_blocks(current);
    for (const char* option : {"component_count", "face_axis"}) {
      const std::string former_value = get_entry(former, fmt::format("amr.field.{}.{}", former_index, option));
      const std::string value = get_entry(current, fmt::format("amr.field.{}.{}", field.index, option));
      if (former_value == value) continue;
      throw Error(fmt::format("the {} of field '{}' is {} there and {} here. Rename the field to initialize it anew",
                              option, program_.fields[field.index].name, former_value, value));
    }
  }

  const Program& program_;
  const RefinementSourceOperation& source_;
  const ShareFacesOperation& shared_faces_;
};

}  // namespace

void add_field_data(Program& program, const RefinementSourceOperation& source,
                    const ShareFacesOperation& shared_faces) {
  // The payload follows the fields, so that --from discards one that their initializer has created.
  program.patch_data.insert(program.patch_data.begin(), std::make_unique<PayloadData>());
  program.patch_data.insert(program.patch_data.begin(), std::make_unique<FieldData>(program, source, shared_faces));
}

}  // namespace nudge::mesh
