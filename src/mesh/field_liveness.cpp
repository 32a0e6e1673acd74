#include "mesh/field_liveness.h"

#include "mesh/kernel_operation.h"

namespace nudge::mesh {

bool is_live_after(const Program& program, const Operation& source, Field field) {
  // The agreement on a regrid runs beside a kernel, and not at its own index.
  if (contains_handle(program.operations[program.agreement_operation]->accesses.read_fields, field)) return true;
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
    if (index >= program.agreement_operation && program.fields[field.index].is_read_by_regrid) return true;
    if (index >= program.agreement_operation || is_visited[index]) continue;
    is_visited[index] = true;
    const Operation& operation = *program.operations[index];
    if (contains_handle(operation.accesses.read_fields, field)) return true;
    if (!contains_handle(operation.accesses.written_fields, field)) {
      add_successors(operation);
    } else if (dynamic_cast<const KernelOperation*>(&operation) == nullptr) {
      return true;  // Only a kernel replaces all values. Other operations write in place.
    }
  }
  return false;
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
