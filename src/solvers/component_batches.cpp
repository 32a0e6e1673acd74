// Finds the operations that a program applies to several components of one field. Their interpolation between levels
// must be the same linear map, or it would change linear relations such as the sum of mass fractions.
#include <set>
#include <typeinfo>

#include "mesh/flux_update.h"
#include "mesh/kernel_operation.h"
#include "solvers/collective_operation.h"

namespace nudge::mesh {
namespace {

/// True if all that can run between `operation` and the one at `end_index` is kernels that do not use its result field.
bool can_defer_result(const Program& program, const std::set<int>& jump_targets, const Operation& operation,
                      int end_index) {
  const Field result = operation.accesses.written_fields.front();
  for (int index = operation.index + 1; index < end_index; ++index) {
    const auto* kernel = dynamic_cast<const KernelOperation*>(program.operations[index].get());
    if (kernel == nullptr || kernel->scope.is_in_subcycle || jump_targets.contains(index) ||
        contains_handle(kernel->accesses.read_fields, result) ||
        contains_handle(kernel->accesses.written_fields, result)) {
      return false;
    }
  }
  return !jump_targets.contains(end_index);
}

/// The last writer of `field` before `operation` if `direction` is -1, or its first reader after it if that is 1, apart
/// from solves and sums. Null unless that is a kernel that does not read the field's ghost cells.
const Operation* find_copy_kernel(const Program& program, const Operation& operation, int direction, Field field) {
  for (int index = operation.index + direction; index >= 0 && index < program.count_operations(); index += direction) {
    const Operation& other = *program.operations[index];
    const Accesses& accesses = other.accesses;
    if (!contains_handle(direction < 0 ? accesses.written_fields : accesses.read_fields, field) ||
        dynamic_cast<const CollectiveOperation*>(&other) != nullptr) {
      continue;
    }
    const bool is_local = dynamic_cast<const KernelOperation*>(&other) != nullptr && !find_flux_stage(other) &&
                          !contains_handle(accesses.halo_fields, field);
    return is_local ? &other : nullptr;
  }
  return nullptr;
}

/// Separate limiters keep the relations between fewer components.
constexpr int kMinCopiedComponentCount = 3;

}  // namespace

std::optional<Field> CollectiveOperation::find_copied_field(const Program& program) const {
  const auto count_components = [&](Field field) { return program.fields[field.index].component_count; };
  if (!source_ || count_components(source_->field) > 1 || count_components(result_.field) > 1) return std::nullopt;
  const Operation* load = find_copy_kernel(program, *this, -1, source_->field);
  const Operation* store = find_copy_kernel(program, *this, 1, result_.field);
  if (load == nullptr || store == nullptr) return std::nullopt;
  for (const Field field : store->accesses.written_fields) {
    if (count_components(field) >= kMinCopiedComponentCount && contains_handle(load->accesses.read_fields, field) &&
        !program.fields[field.index].limits_components_separately) {
      return field;
    }
  }
  return std::nullopt;
}

bool CollectiveOperation::is_related_to(const Program& program, const CollectiveOperation& other) const {
  if (typeid(other) != typeid(*this) || other.grid_.axes != grid_.axes ||
      other.result_.field.index != result_.field.index)
    return false;
  const auto are_related = [&](FieldComponent first, FieldComponent second) {
    const FieldSpec& spec = program.fields[first.field.index];
    return first.field.index == second.field.index && first.component != second.component &&
           (spec.is_admissible || !spec.limits_components_separately);
  };
  // The components may also pass through one temporary field.
  return are_related(result_, other.result_) || (source_ && other.source_ && are_related(*source_, *other.source_));
}

bool CollectiveOperation::shares_coefficients_with(const Program& program, const CollectiveOperation& other) const {
  const auto list_coefficients = [](const CollectiveOperation& operation) {
    std::multiset<std::pair<int, int>> coefficients;
    for (const FieldComponent operand : operation.operands_)
      coefficients.emplace(operand.field.index, operand.component);
    if (const auto& source = operation.source_) coefficients.extract({source->field.index, source->component});
    return coefficients;
  };
  const auto coefficients = list_coefficients(*this);
  for (int between = std::min(index, other.index) + 1; between < std::max(index, other.index); ++between) {
    const auto* kernel = dynamic_cast<const KernelOperation*>(program.operations[between].get());
    if (kernel == nullptr) continue;
    for (const Field field : kernel->accesses.written_fields) {
      if (std::ranges::count(coefficients, field.index, &std::pair<int, int>::first) > 0) return false;
    }
  }
  return coefficients == list_coefficients(other);
}

bool CollectiveOperation::can_join_batch(const Program& program, const Batch& batch) const {
  return std::ranges::all_of(batch, [&](const CollectiveOperation* member) {
    const auto is_its_result = [&](FieldComponent values) {
      return values.field.index == member->result_.field.index && values.component == member->result_.component;
    };
    return is_related_to(program, *member) && !is_its_result(result_) && std::ranges::none_of(operands_, is_its_result);
  });
}

std::vector<CollectiveOperation::Batch> CollectiveOperation::list_batches(const Program& program) {
  std::set<int> jump_targets;
  for (const auto& operation : program.operations) {
    for (const int successor : operation->list_successors()) {
      if (successor != operation->index + 1) jump_targets.insert(successor);
    }
  }
  std::vector<Batch> batches;
  for (const auto& operation : program.operations) {
    const auto* member = dynamic_cast<const CollectiveOperation*>(operation.get());
    if (member == nullptr) continue;
    if (batches.empty() || !member->can_join_batch(program, batches.back()) ||
        !can_defer_result(program, jump_targets, *batches.back().back(), member->discovery_->index)) {
      batches.emplace_back();
    }
    batches.back().push_back(member);
  }
  return batches;
}

void CollectiveOperation::select_survey(Program& program, Field field) {
  surveyed_field_ = field;
  bool has_earlier_writer = program.fields[field.index].lifetime != Lifetime::kPersistent;
  bool is_written = !has_earlier_writer;
  for (const auto& operation : std::span(program.operations).first(index)) {
    const auto* earlier = dynamic_cast<const CollectiveOperation*>(operation.get());
    if (earlier != nullptr && earlier->surveyed_field_ == field) {
      survey_ = earlier->survey_;
      return;
    }
    if (contains_handle(operation->accesses.written_fields, field)) is_written = has_earlier_writer = true;
  }
  if (!is_written) return;
  // A writer between the components may have a counterpart before the first, which has advanced that one alone.
  const Operation* store = field == result_.field ? nullptr : find_copy_kernel(program, *this, 1, result_.field);
  for (const auto& operation : std::span(program.operations).subspan(index + 1)) {
    const auto* later = dynamic_cast<const CollectiveOperation*>(operation.get());
    if (later != nullptr && (is_related_to(program, *later) || is_copy_of_sibling(program, *later))) break;
    if (later == nullptr && operation.get() != store && has_earlier_writer &&
        contains_handle(operation->accesses.written_fields, field)) {
      return;
    }
  }
  own_survey_->select_field(program, field);
  survey_ = own_survey_;
}

bool CollectiveOperation::is_copy_of_sibling(const Program& program, const CollectiveOperation& other) const {
  const std::optional<Field> field = find_copied_field(program);
  return field && &other != this && typeid(other) == typeid(*this) && other.grid_.axes == grid_.axes &&
         other.find_copied_field(program) == field && shares_coefficients_with(program, other);
}

LevelInterpolation CollectiveOperation::select_interpolation(Program& program, bool supports_batches) {
  const LevelInterpolation interpolation = select_related_interpolation(program, supports_batches);
  if (interpolation == LevelInterpolation::kLinear || !can_have_levels(program)) return interpolation;
  if (interpolation == LevelInterpolation::kLimited) {
    const auto sibling_count = std::ranges::count_if(program.operations, [&](const auto& operation) {
      const auto* other = dynamic_cast<const CollectiveOperation*>(operation.get());
      return other != nullptr && is_copy_of_sibling(program, *other);
    });
    if (sibling_count + 1 < kMinCopiedComponentCount) return interpolation;
    select_survey(program, find_copied_field(program).value());
    return survey_ != nullptr ? LevelInterpolation::kConstant : interpolation;
  }
  const FieldSpec& spec = program.fields[result_.field.index];
  const bool has_source_components = source_ && program.fields[source_->field.index].component_count > 1;
  const Field field = has_source_components ? source_->field : result_.field;
  // The ranges of another field say nothing about the is_admissible of the result.
  if (spec.is_admissible && field != result_.field) return interpolation;
  if (spec.component_count == 2 && field == result_.field && !spec.is_admissible && is_limiter_affine())
    return LevelInterpolation::kLimited;
  // The result's former values show the relations only if the source follows from them.
  const Operation* load = source_ ? find_copy_kernel(program, *this, -1, source_->field) : nullptr;
  if (has_source_components || (load != nullptr && contains_handle(load->accesses.read_fields, field)))
    select_survey(program, field);
  return interpolation;
}

LevelInterpolation CollectiveOperation::select_related_interpolation(const Program& program, bool supports_batches) {
  const FieldSpec& spec = program.fields[result_.field.index];
  if (spec.prolongation == Prolongation::kQuadratic && !spec.is_admissible) return LevelInterpolation::kLinear;
  if (!can_have_levels(program)) return LevelInterpolation::kLimited;
  std::vector<Batch> batches = list_batches(program);
  const Batch own_batch = *std::ranges::find_if(
      batches, [&](const Batch& batch) { return contains_handle<const CollectiveOperation*>(batch, this); });
  const auto has_related_member = [&](const Batch& batch) {
    return std::ranges::any_of(batch, [&](const CollectiveOperation* member) {
      return std::ranges::any_of(own_batch, [&](const auto* own) { return own->is_related_to(program, *member); });
    });
  };
  std::erase_if(batches, std::not_fn(has_related_member));
  if (batches.empty()) return LevelInterpolation::kLimited;

  const auto list_components = [](const Batch& batch) {
    std::set<std::pair<int, int>> components;
    for (const CollectiveOperation* member : batch) {
      components.emplace(member->result_.component, member->source_ ? member->source_->component : 0);
    }
    return components;
  };
  // A component outside the batch could not share its factors, and ranges alone do not make a cell admissible.
  const auto components = list_components(own_batch);
  if (!supports_batches || spec.is_admissible ||
      std::ranges::any_of(batches, [&](const Batch& batch) { return list_components(batch) != components; })) {
    // Different equations keep no linear relation on one level either, so nothing is gained for the lost order.
    const auto has_same_equations = [&](const Batch& batch) {
      return std::ranges::any_of(batch, [&](const CollectiveOperation* member) {
        return is_related_to(program, *member) && shares_coefficients_with(program, *member);
      });
    };
    return spec.is_admissible || std::ranges::any_of(batches, has_same_equations) ? LevelInterpolation::kConstant
                                                                                  : LevelInterpolation::kLimited;
  }
  batch_ = own_batch;
  return LevelInterpolation::kShared;
}

}  // namespace nudge::mesh
