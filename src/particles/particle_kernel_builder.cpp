// Adds a particle kernel to a program, and checks its declarations.
#include "particles/particle_kernel.h"

namespace nudge::mesh {

ParticleKernelBuilder SimulationBase::add_particle_kernel(std::string name, ParticleFunction function) {
  auto& padding = program_->add_operation<FieldPadding>(name);
  auto owned_kernel = std::make_unique<ParticleKernel>(*program_, std::move(name), std::move(function), padding);
  ParticleKernel& kernel = *owned_kernel;
  program_->add_operation<ActionOperation>("count_particles",
                                           std::bind_front(&ParticleKernel::count_particles, &kernel));
  program_->append_operation(std::move(owned_kernel));
  add_later_exchanges(*program_, kernel.name, kernel.get_outputs());
  return ParticleKernelBuilder(kernel);
}

ParticleKernelBuilder& ParticleKernelBuilder::declare_species(std::uint32_t species, Access access) {
  const SpeciesData* data = &find_species(kernel_->program_, species);
  auto& declared = kernel_->declared_species_;
  auto entry = std::ranges::find(declared, data, &ParticleKernel::DeclaredSpecies::species);
  if (entry == declared.end()) entry = declared.insert(entry, {data, access});
  entry->access = std::max(entry->access, access);
  if (access != Access::kRead) add_handle(kernel_->outputs_.species, data);
  kernel_->outputs_.moves_particles |= access == Access::kMove;
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::reads(Field field) {
  KernelBuilder(kernel_->padding_).reads(field);
  return reads_local(field);
}

ParticleKernelBuilder& ParticleKernelBuilder::reads_local(Field field) {
  add_handle(kernel_->accesses.read_fields, field);
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::adds_to(Field field, int ghost_width) {
  kernel_->add_deposit({field, ghost_width, false});
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::writes(Field field, int ghost_width) {
  kernel_->add_deposit({field, ghost_width, true});
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::awaits(Reduction reduction) {
  add_handle(kernel_->accesses.awaited_reductions, reduction);
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::contributes(Reduction reduction) {
  add_handle(kernel_->accesses.contributed_reductions, reduction);
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::set_particles_per_task(int particle_count) {
  check_range(kernel_->name, "particles_per_task", particle_count, 1, std::numeric_limits<int>::max());
  kernel_->particles_per_task_ = particle_count;
  return *this;
}

ParticleKernelBuilder& ParticleKernelBuilder::set_max_patch_crossings(int crossing_count) {
  check_range(kernel_->name, "max_patch_crossings", crossing_count, 1, kMaxRoundCount);
  kernel_->outputs_.max_crossing_count = crossing_count;
  return *this;
}

void ParticleKernel::add_deposit(const DepositTarget& target) {
  if (target.field.index >= program_.fields.size())
    throw Error(fmt::format("'{}' uses a field of another simulation", name));
  const FieldSpec& spec = program_.fields[target.field.index];
  if (spec.face_axis || contains_handle(accesses.written_fields, target.field)) {
    throw Error(
        fmt::format("'{}' cannot deposit into '{}': it must be a cell field, and be declared once", name, spec.name));
  }
  if (target.replaces_field && scope.is_in_subcycle) {
    throw Error(fmt::format(
        "'{}' is inside add_subcycle, where the deposits of other levels arrive in later substeps, so they cannot "
        "replace '{}'; clear the field before the subcycle, and use adds_to",
        name, spec.name));
  }
  const Topology& topology = program_.topology;
  for (int axis = 0; axis < spec.dimension_count; ++axis) {
    const int shift = topology.get_options().max_level > 0 ? topology.get_level_shifts()[axis] : 0;
    check_range(spec.name, "the ghost_width of a deposit", target.ghost_width, 0, spec.owned_box.upper[axis] >> shift);
    // Each step toward a corner can lead to a finer patch.
    const int finer_level_count = std::min(spec.dimension_count, topology.get_options().max_level);
    outputs_.has_wide_deposits |= target.ghost_width << finer_level_count * shift > spec.owned_box.upper[axis];
  }
  outputs_.deposits.push_back(target);
  accesses.written_fields.push_back(target.field);
}

}  // namespace nudge::mesh
