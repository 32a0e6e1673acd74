#include "mesh/region.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>

#include "mesh/index_check.h"
#include "mesh/output_check.h"
#include "mesh/padded_array.h"
#include "mesh/tile_staging.h"

namespace nudge::mesh {
namespace {

const Operation& get_empty_operation() {
  static const Operation kOperation("initializer");
  return kOperation;
}

class InitialRegion final : public PatchRegion {
 public:
  InitialRegion(PatchStage& stage, PatchEditor& patch)
      : PatchRegion(stage, get_empty_operation(), nullptr, get_whole_patch(stage)),
        header_(stage.descriptor.header),
        patch_(patch) {}

  [[nodiscard]] InputView read(Field field) const override {
    return attach_checks(view_field(check_persistent(field), patch_.read_block(get_current_block(field))), field);
  }
  [[nodiscard]] OutputView write(Field field) override {
    const FieldSpec& spec = check_persistent(field);
    return attach_checks(view_field(spec, patch_.write_block(get_current_block(field))), field);
  }
  void contribute(Reduction /*reduction*/, double /*value*/, int /*index*/) override {
    throw Error("the initializer and the regrid hook cannot contribute to a reduction");
  }
  [[nodiscard]] ConstBytes read_payload() const override { return patch_.read_block(kPayloadBlock); }
  [[nodiscard]] MutableBytes write_payload(ByteRange range) override {
    return patch_.write_block(kPayloadBlock, range);
  }
  MutableBytes create_payload(std::uint64_t size_bytes) override {
    // At step 0, --from initializes the new fields of a refined patch, and discards the payload.
    if (header_.location.level > 0 && get_step() != Step{})
      throw Error("create_payload is only for patches of level 0");
    header_.payload_size_bytes = size_bytes;
    return patch_.resize_block(kPayloadBlock, size_bytes, Lifetime::kPersistent);
  }

 private:
  [[nodiscard]] const FieldSpec& check_persistent(Field field) const {
    return check_field(get_stage().program.persistent_fields, "Lifetime::kPersistent", field);
  }

  DescriptorHeader& header_;
  PatchEditor& patch_;
};

/// Runs the initializer again, with `values` in place of `field`. Leaves the patch as it was.
void repeat_initializer(PatchStage stage, PatchEditor& patch, Field field, MutableBytes values) {
  std::vector<std::pair<BlockId, std::vector<std::byte>>> backups;
  const auto save_block = [&](BlockId block) {
    const ConstBytes bytes = patch.read_block(block);
    backups.emplace_back(block, std::vector(bytes.begin(), bytes.end()));
  };
  const absl::Cleanup restore_blocks = [&] {
    for (const auto& [block, bytes] : backups) {
      if (!bytes.empty()) std::copy(bytes.begin(), bytes.end(), patch.write_block(block).begin());
    }
  };
  save_block(kPayloadBlock);
  for (const Field other : stage.program.persistent_fields) {
    save_block(get_current_block(other));
    std::ranges::fill(patch.write_block(get_current_block(other)), std::byte{});
  }
  std::memcpy(patch.write_block(get_current_block(field)).data(), values.data(), values.size());
  edit_new_patch(stage, patch, stage.program.initializer);
  std::memcpy(values.data(), patch.read_block(get_current_block(field)).data(), values.size());
}

}  // namespace

double PatchRegion::get_substep_start() const { return get_stage().get_cursor().substep * get_step_fraction(); }

double PatchRegion::get_step_fraction() const {
  return get_operation().scope.is_in_subcycle ? 1.0 / (1 << geometry_.level) : 1.0;
}

void PatchRegion::check_whole_patch() const {
  if (shape_.boxes.size() != 1 || shape_.boxes[0] != get_stage().program.topology.get_cell_box() || computes_fluxes()) {
    throw Error("read_array and write_array need the whole patch, so they are not for flux updates or interior tasks");
  }
}

const double* PatchRegion::read_array(Field field) const {
  check_whole_patch();
  const InputView view = read(field);
  const FieldSpec& spec = get_stage().program.fields[field.index];
  const Box box = contains_handle(get_operation().accesses.halo_fields, field) ? spec.get_padded_box() : spec.owned_box;
  if (std::cmp_equal(view.component_stride, box.count_indices())) return view.get_address(box.lower);
  has_copied_array_ = true;
  thread_local std::array<std::vector<double>, kMaxFieldCount> copies;
  copy_values(spec, view, make_scratch_view(copies[field.index], spec, box), box);
  return copies[field.index].data();
}

double* PatchRegion::write_array(Field field) {
  check_whole_patch();
  return write(field).origin;
}

Region::CellTable PatchRegion::allocate_table(const Margins& margins, int component_count) const {
  if (geometry_.dimension_count == 2 && margins.lower[2] + margins.upper[2] > 0) {
    throw Error("tabulate_cells got a margin along axis 2, which must be 0 in 2D");
  }
  Box cells;
  if (!shape_.boxes.empty()) {
    cells = get_bounding_box(shape_.boxes);
    for (int axis = 0; axis < 3; ++axis) {
      cells.lower[axis] -= margins.lower[axis];
      cells.upper[axis] += margins.upper[axis];
    }
  }
  thread_local std::vector<std::vector<double>> buffers;
  if (table_count_ == buffers.size()) buffers.emplace_back();
  std::vector<double>& buffer = buffers[table_count_++];
  const std::ptrdiff_t margin =
      count_margin_values(cells.get_extent(0), cells.get_extent(0) * std::ptrdiff_t{cells.get_extent(1)});
  buffer.resize(std::max(buffer.size(), cells.count_indices() * component_count + 2 * margin));
  OutputView view = make_view(align_down(buffer.data() + margin), cells, component_count);
  view.limits = get_table_limits(cells, margins);
  return {cells, view, make_input_view(view)};
}

template <typename Value>
ArrayView<Value> PatchRegion::attach_checks(ArrayView<Value> view, Field field, std::optional<int> component) const {
  const Operation& operation = get_operation();
  const std::span<const FieldSpec> fields = get_stage().program.fields;
  const FieldSpec& spec = (std::is_const_v<Value> ? operation.get_field_specs(fields) : fields)[field.index];
  const bool is_selected = !spec.read_ghosts || (component ? spec.read_ghosts->has_component(*component)
                                                           : spec.read_ghosts->omitted_components == 0);
  // A thread has one region at a time, so a rule is unchanged for as long as its views are valid.
  thread_local constinit std::array<std::array<AccessRule, 3>, kMaxFieldCount> rules;
  AccessRule& rule = rules[field.index][component ? 1 + int{is_selected} : 0];
  rule = {.field = &spec,
          .interior_box = shape_.interior_box,
          .is_output = !std::is_const_v<Value>,
          .has_ghosts = is_selected && contains_handle(operation.accesses.halo_fields, field),
          .is_interior_task = shape_.task_index > 0,
          .is_single_component = component.has_value()};
  view.limits = view.limits.pointer_violations == 0 ? rule.get_limits() : get_window_limits(rule.get_limits());
  return view;
}

InputView PatchRegion::read_component(Field field, int component) const {
  InputView view = read(field);
  check_range(get_field_spec(field).name, "the component in read_component", component, 0, view.component_count - 1);
  view.origin += component * view.component_stride;
  view.component_count = 1;
  return attach_checks(view, field, component);
}

const FieldSpec& PatchRegion::check_field(const std::vector<Field>& declared, const char* declaration,
                                          Field field) const {
  const FieldSpec& spec = get_stage().program.fields.at(field.index);
  if (!contains_handle(declared, field)) {
    throw Error(fmt::format("undeclared access: field '{}' was not declared with {}", spec.name, declaration));
  }
  return spec;
}

InputView TaskRegion::read(Field field) const {
  const std::size_t slot = find_handle(get_operation().accesses.halo_fields, field);
  const bool is_padded = slot < padded_views_.size();
  const FieldSpec& spec = is_padded ? get_stage().program.fields[field.index]
                                    : check_field(get_operation().accesses.read_fields, "reads", field);
  const InputView view = is_padded ? padded_views_[slot] : view_field(spec, task_.read_block(get_current_block(field)));
  if (input_copies_.empty()) return attach_checks(view, field);
  InputCopy& copy = input_copies_[field.index];
  if (!copy.storage)
    copy.view = copy_with_margins(view, is_padded ? spec.get_padded_box() : spec.owned_box, copy.storage);
  return attach_checks(copy.view, field);
}

OutputView TaskRegion::write(Field field) {
  const FieldSpec& spec = check_field(get_operation().accesses.written_fields, "writes", field);
  const std::size_t slot = find_handle(get_operation().accesses.written_fields, field);
  is_output_opened_[slot] = true;
  return attach_checks(view_field(spec, outputs_[slot]), field);
}

void TaskRegion::contribute(Reduction reduction, double value, int index) {
  const std::vector<Reduction>& declared = get_operation().accesses.contributed_reductions;
  const ReductionSpec& spec = check_reduction(declared, "contributes", reduction, index);
  for (auto earlier = declared.begin(); *earlier != reduction; ++earlier) {
    index += get_stage().program.reductions[earlier->index].size;
  }
  contributions_[index] = combine_values(spec.op, contributions_[index], value);
}

ConstBytes TaskRegion::read_payload() const {
  if (!get_operation().accesses.reads_payload)
    throw Error("undeclared access: the payload was not declared with reads_payload");
  return get_stage().descriptor.header.payload_size_bytes == 0 ? ConstBytes{} : task_.read_block(kPayloadBlock);
}

MutableBytes TaskRegion::write_payload(ByteRange range) {
  return range.size == 0 ? MutableBytes{} : task_.write_block(kPayloadBlock, range);
}

MutableBytes TaskRegion::create_payload(std::uint64_t /*size_bytes*/) {
  throw Error("create_payload is only for the initializer");
}

void run_initializer(PatchStage& stage, PatchEditor& patch) {
  const Program& program = stage.program;
  for (const Field field : program.persistent_fields)
    patch.resize_block(get_current_block(field), program.fields[field.index].get_size_bytes(), Lifetime::kPersistent);
  InitialRegion region(stage, patch);
  program.initializer(region);
  for (const Field field : program.persistent_fields) {
    const FieldSpec& spec = program.fields[field.index];
    if (!spec.face_axis || region.has_run_loop(*spec.face_axis) || !region.has_run_loop(detail::kCellLoop)) continue;
    check_initial_faces(
        stage, spec, patch.read_block(get_current_block(field)),
        [&](std::span<const MutableBytes> outputs) { repeat_initializer(stage, patch, field, outputs[0]); });
  }
}

void edit_new_patch(PatchStage& stage, PatchEditor& patch, const KernelFunction& function) {
  InitialRegion region(stage, patch);
  function(region);
}

}  // namespace nudge::mesh
