#include "mesh/region.h"

#include <cmath>
#include <limits>

#include "mesh/index_check.h"

namespace nudge::mesh {
namespace {

/// The `index`-th of `count` slabs of `box` along `axis`.
Box get_slab(Box box, int axis, std::int64_t index, std::int64_t count) {
  const int lower = box.lower[axis];
  const int extent = box.get_extent(axis);
  box.lower[axis] = lower + static_cast<int>(extent * index / count);
  box.upper[axis] = lower + static_cast<int>(extent * (index + 1) / count);
  return box;
}

class InitialRegion final : public PatchRegion {
 public:
  InitialRegion(PatchStage& stage, PatchEditor& patch)
      : PatchRegion(stage, stage.program.initializer_accesses, nullptr, 0),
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
    throw Error("the initializer cannot contribute to a reduction");
  }
  [[nodiscard]] ConstBytes read_payload() const override { return patch_.read_block(kPayloadBlock); }
  [[nodiscard]] MutableBytes write_payload(ByteRange range) override {
    return patch_.write_block(kPayloadBlock, range);
  }
  MutableBytes create_payload(std::uint64_t size_bytes) override {
    if (header_.location.level > 0) throw Error("create_payload is only for patches of level 0");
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

}  // namespace

PatchRegion::PatchRegion(const PatchStage& stage, const Operation& operation, const TaskContext* task, int task_index)
    : StageGlobals(stage, operation, task),
      geometry_(stage.program.topology.get_geometry(stage.id, stage.get_location())),
      task_index_(task_index) {
  if (task_index > 0) {
    interior_slab_ =
        get_slab(operation.interior_box, geometry_.dimension_count - 1, task_index - 1, operation.interior_task_count);
  }
}

std::span<const Box> PatchRegion::get_boxes() const {
  if (task_index_ == 0) return get_operation().boundary_boxes;
  return {&interior_slab_, interior_slab_.is_empty() ? 0U : 1U};
}

double PatchRegion::get_step_fraction() const {
  return get_operation().is_in_subcycle ? 1.0 / (1 << geometry_.level) : 1.0;
}

template <typename Value>
ArrayView<Value> PatchRegion::attach_checks(ArrayView<Value> view, Field field) const {
  // A thread has one region at a time, so a rule is unchanged for as long as its views are valid.
  thread_local constinit std::array<AccessRule, kMaxFieldCount> rules;
  AccessRule& rule = rules[field.index];
  rule = {.field = &get_stage().program.fields[field.index],
          .interior_box = task_index_ > 0 ? interior_slab_ : get_operation().interior_box,
          .is_output = !std::is_const_v<Value>,
          .has_ghosts = contains_handle(get_operation().halo_fields, field),
          .is_interior_task = task_index_ > 0};
  view.limits = rule.get_limits();
  return view;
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
  for (std::size_t index = 0; index < padded_views_.size(); ++index) {
    if (get_operation().halo_fields[index] == field) return attach_checks(padded_views_[index], field);
  }
  const FieldSpec& spec = check_field(get_operation().read_fields, "reads", field);
  return attach_checks(view_field(spec, task_.read_block(get_current_block(field))), field);
}

OutputView TaskRegion::write(Field field) {
  const FieldSpec& spec = check_field(get_operation().written_fields, "writes", field);
  const BlockId block = get_stage().program.get_block(field, FieldCopy::kOutput);
  return attach_checks(view_field(spec, task_.write_block(block)), field);
}

void TaskRegion::contribute(Reduction reduction, double value, int index) {
  const std::vector<Reduction>& declared = get_operation().contributed_reductions;
  const ReductionSpec& spec = check_reduction(declared, "contributes", reduction, index);
  for (auto earlier = declared.begin(); *earlier != reduction; ++earlier) {
    index += get_stage().program.reductions[earlier->index].size;
  }
  contributions_[index] = combine_values(spec.op, contributions_[index], value);
}

ConstBytes TaskRegion::read_payload() const {
  if (!get_operation().reads_payload) throw Error("undeclared access: the payload was not declared with reads_payload");
  return get_stage().descriptor.header.payload_size_bytes == 0 ? ConstBytes{} : task_.read_block(kPayloadBlock);
}

MutableBytes TaskRegion::write_payload(ByteRange range) {
  return range.size == 0 ? MutableBytes{} : task_.write_block(kPayloadBlock, range);
}

MutableBytes TaskRegion::create_payload(std::uint64_t /*size_bytes*/) {
  throw Error("create_payload is only for the initializer");
}

void run_initializer(PatchStage& stage, PatchEditor& patch) {
  for (const Field field : stage.program.persistent_fields) {
    patch.resize_block(get_current_block(field), stage.program.fields[field.index].get_size_bytes(),
                       Lifetime::kPersistent);
  }
  InitialRegion region(stage, patch);
  stage.program.initializer(region);
}

double get_identity(ReductionOperator op) {
  if (op == ReductionOperator::kSum) return 0;
  return (op == ReductionOperator::kMin ? 1 : -1) * std::numeric_limits<double>::infinity();
}

double combine_values(ReductionOperator op, double left, double right) {
  if (op == ReductionOperator::kSum) return left + right;
  if (std::isnan(left) || std::isnan(right)) return std::numeric_limits<double>::quiet_NaN();
  const bool is_left_smaller = left == right ? std::signbit(left) : left < right;
  return is_left_smaller == (op == ReductionOperator::kMin) ? left : right;
}

}  // namespace nudge::mesh
