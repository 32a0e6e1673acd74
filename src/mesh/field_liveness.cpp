#include "mesh/field_liveness.h"

#include "mesh/kernel_operation.h"

namespace nudge::mesh {
namespace {

/// What the values that `source` leaves in a field can reach before an operation replaces them.
struct ValueReach {
  bool has_use = false;
  bool reaches_regrid = false;
};

/// The values of a persistent field continue in the next step.
template <typename UsePredicate>
ValueReach trace_values(const Program& program, const Operation& source, Field field, const UsePredicate& is_use) {
  ValueReach reach;
  std::vector<bool> is_visited(program.operations.size());
  std::vector<int> pending;
  const auto add_successors = [&](const Operation& operation) {
    std::ranges::copy(operation.list_successors(), std::back_inserter(pending));
    if (operation.scope.is_in_subcycle) pending.push_back(operation.scope.repeat_start);
  };
  add_successors(source);
  while (!pending.empty()) {
    const int index = pending.back();
    pending.pop_back();
    if (index >= program.agreement_operation) {
      const bool is_first_arrival = !std::exchange(reach.reaches_regrid, true);
      if (is_first_arrival && program.fields[field.index].lifetime == Lifetime::kPersistent) pending.push_back(0);
      continue;
    }
    if (is_visited[index]) continue;
    is_visited[index] = true;
    const Operation& operation = *program.operations[index];
    reach.has_use = reach.has_use || is_use(operation);
    if (!contains_handle(operation.accesses.written_fields, field)) add_successors(operation);
  }
  return reach;
}

}  // namespace

bool is_live_after(const Program& program, const Operation& source, Field field) {
  // The agreement on a regrid runs beside a kernel, and not at its own index.
  if (contains_handle(program.operations[program.agreement_operation]->accesses.read_fields, field)) return true;
  const ValueReach reach = trace_values(program, source, field, [&](const Operation& operation) {
    // Only a kernel replaces all values. Other operations write in place.
    return contains_handle(operation.accesses.read_fields, field) ||
           (contains_handle(operation.accesses.written_fields, field) &&
            dynamic_cast<const KernelOperation*>(&operation) == nullptr);
  });
  return reach.has_use || (reach.reaches_regrid && program.fields[field.index].is_read_by_regrid);
}

bool is_wall_input_in_regrid(const Program& program, Field field, Field input) {
  const auto is_field_or_stage = [&](Field other) {
    return other == field || contains_handle(program.stage_fields.list_original_states(other), field);
  };
  const auto runs_boundary_kernel = [&](const Operation& operation) {
    return contains_handle(operation.accesses.read_fields, input) &&
           std::ranges::any_of(operation.accesses.halo_fields, is_field_or_stage);
  };
  return std::ranges::all_of(program.operations, [&](const auto& writer) {
    if (!contains_handle(writer->accesses.written_fields, input)) return true;
    const ValueReach reach = trace_values(program, *writer, input, runs_boundary_kernel);
    return reach.has_use || !reach.reaches_regrid;
  });
}

void compile_field_liveness(Program& program) {
  for (const auto& operation : program.operations) {
    for (const auto* fields : {&operation->accesses.read_fields, &operation->accesses.written_fields}) {
      for (const Field field : *fields) {
        if (program.fields[field.index].lifetime == Lifetime::kStep && !is_live_after(program, *operation, field)) {
          add_handle(operation->dead_fields, field);
        }
      }
    }
  }
}

}  // namespace nudge::mesh
