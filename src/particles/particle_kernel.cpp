#include "particles/particle_kernel.h"

#include <numeric>

#include "solvers/packed_arrays.h"

namespace nudge::mesh {
namespace {

/// A message's tag has 8 bits for the task.
constexpr std::uint64_t kMaxParticleTaskCount = 256;

}  // namespace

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
  }
  outputs_.deposits.push_back(target);
  accesses.written_fields.push_back(target.field);
}

void ParticleKernel::compile(Program& program) {
  ExchangeOperation::compile(program);
  outputs_.transit_block =
      program.reserve_block(fmt::format("particles in transit {}", scope.is_in_subcycle ? index : 0));
  for (DeclaredSpecies& declared : declared_species_) {
    if (declared.access != ParticleAccess::kRead)
      declared.output_block = program.reserve_block(fmt::format("new particles '{}'", declared.species->name));
  }
  kernel_task_ = program.add_task_type(name, std::bind_front(&ParticleKernel::run_kernel, this));
}

void ParticleKernel::count_particles(PatchStage& stage, const PatchEditor& patch) const {
  for (const DeclaredSpecies& declared : declared_species_) {
    const std::uint64_t size_bytes = patch.get_block_size(declared.species->block) - sizeof(std::uint64_t);
    stage.descriptor.operation_state.push_back(size_bytes / declared.species->size_bytes);
  }
}

int ParticleKernel::count_tasks(const PatchStage& stage) const {
  if (!particles_per_task_) return 1;
  const std::vector<std::uint64_t>& counts = stage.descriptor.operation_state;
  const std::uint64_t task_count =
      (std::reduce(counts.begin(), counts.end()) + *particles_per_task_ - 1) / *particles_per_task_;
  return static_cast<int>(std::clamp<std::uint64_t>(task_count, 1, kMaxParticleTaskCount));
}

ByteRange ParticleKernel::get_share_range(const PatchStage& stage, std::size_t slot, int task_index) const {
  const int task_count = count_tasks(stage);
  const auto get_offset = [&](int share_index) {
    return stage.descriptor.operation_state[slot] * share_index / task_count *
           declared_species_[slot].species->size_bytes;
  };
  return {get_offset(task_index), get_offset(task_index + 1) - get_offset(task_index)};
}

ByteRange ParticleKernel::get_id_counter_range(const PatchStage& stage, std::size_t slot) const {
  return {stage.descriptor.operation_state[slot] * declared_species_[slot].species->size_bytes, sizeof(std::uint64_t)};
}

/// These take the tags of the operation before this one, which has no tasks.
MessageTag ParticleKernel::get_task_tag(const PatchStage& stage, int task_index, std::size_t message) const {
  const std::uint32_t sequence = stage.get_cursor().get_branch_sequence() | task_index;
  return MessageChannel(index - 1, sequence, stage.get_substep_time()).get_tag() - message;
}

std::size_t ParticleKernel::count_summed_values(const PatchStage& stage) const {
  std::size_t value_count = count_contributed_values(stage);
  for (const DepositTarget& target : outputs_.deposits) value_count += target.count_values(program_);
  return value_count;
}

void ParticleKernel::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const int task_count = count_tasks(stage);
  for (int task_index = 0; task_index < task_count; ++task_index) declare_kernel_task(stage, builder, task_index);
  add_first_round(builder);
  for (int task_index = 0; task_index < task_count; ++task_index) {
    for (const TaskMessage output : {kParcel, kSummary})
      builder.receives(stage.id, get_task_tag(stage, task_index, output));
  }
  declare_contributions(stage, builder);
  if (scope.is_in_subcycle) {
    builder.reads(outputs_.transit_block);
  } else {
    for (const Field field : accesses.written_fields) builder.writes(get_current_block(field));
  }
  declare_exchange(stage, builder);
}

void ParticleKernel::declare_kernel_task(const PatchStage& stage, StageBuilder& builder, int task_index) const {
  builder.add_task(kernel_task_, task_index);
  for (std::size_t slot = 0; slot < declared_species_.size(); ++slot) {
    const auto& [species, access, output_block] = declared_species_[slot];
    const ByteRange share = get_share_range(stage, slot, task_index);
    builder.reads(species->block, share).reads(species->block, get_id_counter_range(stage, slot));
    if (access != ParticleAccess::kRead) builder.writes_disjoint(output_block, share);
  }
  for (const TaskMessage output : {kParcel, kSummary}) builder.sends(stage.id, get_task_tag(stage, task_index, output));
  if (!padding_.accesses.halo_fields.empty()) builder.reads(padding_.get_block());
  for (const Field field : accesses.read_fields) {
    if (!contains_handle(padding_.accesses.halo_fields, field)) builder.reads(get_current_block(field));
  }
  declare_awaits(stage, builder);
}

void ParticleKernel::run_kernel(const PatchStage& stage, TaskContext& task) const {
  const auto task_index = static_cast<int>(task.get_argument());
  const int task_count = count_tasks(stage);
  thread_local Parcel parcel;
  parcel.clear();
  TaskParticles region(stage, *this, &task, task_index, parcel);
  for (std::size_t slot = 0; slot < declared_species_.size(); ++slot) {
    const auto& [species, access, output_block] = declared_species_[slot];
    const ByteRange range = get_share_range(stage, slot, task_index);
    const std::uint64_t id_counter = get_id_counter(task.read_block(species->block, get_id_counter_range(stage, slot)));
    const ParticleIdSource ids(stage, id_counter + task_index, task_count);
    auto& share = region.add_species({*species, access, task.read_block(species->block, range), ids});
    if (access != ParticleAccess::kRead) share.residents = task.write_block(output_block, range);
  }
  for (const Field field : accesses.read_fields) {
    const bool has_ghosts = contains_handle(padding_.accesses.halo_fields, field);
    region.add_input(field,
                     has_ghosts
                         ? padding_.find_values(program_, task.read_block(padding_.get_block()), field)
                         : view_field(program_.fields[field.index], task.read_block(get_current_block(field))).origin,
                     has_ghosts);
  }
  const std::size_t header_bytes = declared_species_.size() * sizeof(SpeciesSummary);
  const MutableBytes summary = task.send(stage.id, get_task_tag(stage, task_index, kSummary),
                                         header_bytes + count_summed_values(stage) * sizeof(double));
  std::fill_n(summary.data(), summary.size(), std::byte{});
  std::span<double> values = view_as<double>(summary.subspan(header_bytes));
  thread_local std::vector<double> identities;
  reset_contributions(stage, identities);
  std::ranges::copy(identities, values.begin());
  region.set_contributions(take_prefix(values, identities.size()));
  for (const DepositTarget& target : outputs_.deposits)
    region.add_deposit(target, take_prefix(values, target.count_values(program_)).data());

  function_(region);

  for (std::size_t slot = 0; const auto& share : region.get_shares()) {
    if (share.access != ParticleAccess::kRead && !share.resident_bytes)
      std::copy_n(share.particles.data(), share.particles.size(), share.residents.data());
    view_as<SpeciesSummary>(summary)[slot++] = {share.resident_bytes.value_or(share.particles.size()),
                                                share.ids.get_end_counter()};
  }
  parcel.send_to(task, stage.id, get_task_tag(stage, task_index, kParcel));
}

std::span<double> ParticleKernel::combine_summaries(const PatchStage& stage, const TaskContext& task) const {
  const auto receive_values = [&](int task_index) {
    return view_as<double>(task.receive(stage.id, get_task_tag(stage, task_index, kSummary))
                               .subspan(declared_species_.size() * sizeof(SpeciesSummary)));
  };
  thread_local std::vector<double> totals;
  const std::span<const double> first_values = receive_values(0);
  totals.assign(first_values.begin(), first_values.end());
  for (int task_index = 1; task_index < count_tasks(stage); ++task_index) {
    const std::span<const double> values = receive_values(task_index);
    combine_contributions(stage, values, totals);
    for (std::size_t offset = count_contributed_values(stage); offset < totals.size(); ++offset)
      totals[offset] += values[offset];
  }
  return totals;
}

ParticleKernel::ExchangePlan ParticleKernel::get_plan(const PatchStage& stage) const {
  if (scope.is_in_subcycle || (!outputs_.moves_particles && outputs_.deposits.empty())) return {.is_final = false};
  return {count_usual_rounds(program_), select_face_links(stage)};
}

void ParticleKernel::route_inputs(const PatchStage& stage, TaskContext& task, ParticleRouter& router) const {
  std::span<double> values = combine_summaries(stage, task);
  submit_contributions(stage, task, take_prefix(values, count_contributed_values(stage)));
  if (scope.is_in_subcycle) {
    const std::size_t section = get_deposit_section(Delivery::kInTransit);
    router.get_own_parcel().append_bytes(section, read_section(task.read_block(outputs_.transit_block), section));
  }
  for (const DepositTarget& target : outputs_.deposits) {
    const double* amounts = take_prefix(values, target.count_values(program_)).data();
    if (scope.is_in_subcycle) {
      defer_amounts(stage, target, amounts, router.get_own_parcel());
    } else {
      apply_own_amounts(stage, task, target, amounts);
      route_ghost_amounts(stage, target, amounts, router);
    }
  }
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index)
    router.route_parcel(task.receive(stage.id, get_task_tag(stage, task_index, kParcel)), outputs_.species);
}

void ParticleKernel::declare_collection(const PatchStage& stage, StageBuilder& builder) const {
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index) {
    for (const TaskMessage output : {kParcel, kSummary})
      builder.receives(stage.id, get_task_tag(stage, task_index, output));
  }
  for (std::size_t slot = 0; slot < declared_species_.size(); ++slot) {
    const auto& [species, access, output_block] = declared_species_[slot];
    if (access == ParticleAccess::kRead) continue;
    const ByteRange counter = get_id_counter_range(stage, slot);
    builder.reads(species->block, counter).writes(output_block);
    // With room for arrivals, the block usually shrinks in place.
    builder.allocate_scratch(output_block, counter.offset + counter.offset / 16 + counter.size);
  }
}

void ParticleKernel::store_species(const PatchStage& stage, TaskContext& task, const SpeciesData& species,
                                   std::vector<ConstBytes> arrivals) const {
  const std::size_t slot =
      std::ranges::find(declared_species_, &species, &DeclaredSpecies::species) - declared_species_.begin();
  std::uint64_t id_counter = get_id_counter(task.read_block(species.block, get_id_counter_range(stage, slot)));
  std::vector<ByteRange> residents;
  std::vector<ConstBytes> additions;
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index) {
    const auto receive = [&](TaskMessage output) {
      return task.receive(stage.id, get_task_tag(stage, task_index, output));
    };
    const SpeciesSummary& summary = view_as<SpeciesSummary>(receive(kSummary))[slot];
    id_counter = std::max(id_counter, summary.id_counter);
    residents.push_back({get_share_range(stage, slot, task_index).offset, summary.resident_bytes});
    additions.push_back(read_section(receive(kParcel), get_particle_section(species, Delivery::kArrived)));
  }
  additions.insert(additions.end(), arrivals.begin(), arrivals.end());
  compact_particles(task, declared_species_[slot].output_block, residents, std::move(additions), id_counter);
}

int ParticleKernel::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  outcome.get_patch().resize_block(padding_.get_block(), 0, Lifetime::kStep);
  for (const auto& [species, access, output_block] : declared_species_) {
    if (access != ParticleAccess::kRead)
      outcome.get_patch().move_block(species->block, Lifetime::kPersistent, outcome.get_patch(), output_block);
  }
  record_contributions(stage);
  plan_further_stage(stage, outcome);
  return index + 1;
}

}  // namespace nudge::mesh
