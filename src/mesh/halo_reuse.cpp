#include "mesh/halo_reuse.h"

#include <bitset>

namespace nudge::mesh {
namespace {

using FieldSet = std::bitset<kMaxFieldCount>;

bool reads_all_ghosts(const Operation& operation, Field field) {
  return !operation.accesses.ghost_selections.contains(field.index);
}

/// The fields that are unchanged since an exchange after `operation`, if `is_exchanged` has those before it.
FieldSet update_exchanged_fields(const Operation& operation, FieldSet is_exchanged) {
  // The halos of a substep are interpolated in time.
  if (!operation.scope.is_in_subcycle) {
    for (const Field field : operation.accesses.halo_fields) {
      if (reads_all_ghosts(operation, field)) is_exchanged.set(field.index);
    }
  }
  for (const Field field : operation.accesses.written_fields) is_exchanged.reset(field.index);
  return operation.restores_fields() ? FieldSet{} : is_exchanged;
}

/// By operation, the fields that are unchanged since an exchange on every path to it.
std::vector<FieldSet> find_exchanged_fields(const Program& program) {
  std::vector<FieldSet> sets(program.operations.size(), FieldSet{}.set());
  sets.front() = {};
  for (std::vector<FieldSet> previous_sets; previous_sets != sets;) {
    previous_sets = sets;
    for (int index = 0; index < program.agreement_operation; ++index) {
      const Operation& operation = *program.operations[index];
      for (const int successor : operation.list_successors())
        sets[successor] &= update_exchanged_fields(operation, sets[index]);
    }
  }
  return sets;
}

}  // namespace

void compile_halo_reuse(Program& program) {
  const std::vector<FieldSet> is_exchanged = find_exchanged_fields(program);
  std::vector<Operation*> operations;
  for (const auto& operation : std::span(program.operations).first(program.agreement_operation)) {
    if (!operation->scope.is_in_subcycle) operations.push_back(operation.get());
  }
  for (Operation* operation : operations) {
    const auto needs_exchange = [&](Field field) {
      if (!is_exchanged[operation->index][field.index] || program.block_names.size() == kMaxBlockCount) return true;
      FieldSpec& spec = program.fields[field.index];
      spec.halo_block = program.reserve_block("halos of field '" + spec.name + "'");
      return false;
    };
    operation->reused_halo_count =
        std::ranges::stable_partition(operation->accesses.halo_fields, needs_exchange).size();
  }
  for (Operation* operation : operations) {
    for (const Field field : operation->get_exchanged_fields()) {
      if (program.fields[field.index].halo_block && reads_all_ghosts(*operation, field) &&
          !contains_handle(operation->accesses.written_fields, field)) {
        operation->saved_halo_fields.push_back(field);
      }
    }
  }
}

}  // namespace nudge::mesh
