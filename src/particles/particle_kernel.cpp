#include "particles/particle_kernel.h"

#include <numeric>

#include "particles/waiting_paths.h"
#include "solvers/packed_arrays.h"

namespace nudge::mesh {
namespace {

/// A message's tag has 8 bits for the task.
constexpr std::uint64_t kMaxParticleTaskCount = 256;
/// The values of one batch of tasks take at most this, plus twice the size of the patch's particles.
constexpr std::uint64_t kBatchAllowanceBytes = 8 << 20;

}  // namespace

void ParticleKernel::compile(Program& program) {
  ExchangeOperation::compile(program);
  // That can take twice the usual rounds, which a kernel with a reduction runs only when it needs them.
  const bool has_reduction = outputs_.moves_particles && !outputs_.max_crossing_count && !scope.is_in_subcycle;
  const auto has_ghosts = [](const DepositTarget& target) { return target.ghost_width > 0; };
  outputs_.forwards_positions =
      std::ranges::any_of(outputs_.deposits, has_ghosts) && program.topology.get_options().max_level > 0;
  outputs_.has_wide_deposits |= outputs_.forwards_positions && has_reduction;
  outputs_.transit_block =
      program.reserve_block(fmt::format("particles in transit {}", scope.is_in_subcycle ? index : 0));
  for (DeclaredSpecies& declared : declared_species_) {
    if (declared.access != ParticleAccess::kRead)
      declared.output_block = program.reserve_block(fmt::format("new particles '{}'", declared.species->name));
  }
  for (std::size_t slot = 0; slot < outputs_.species.size() && scope.is_in_subcycle; ++slot)
    outputs_.path_blocks.push_back(program.reserve_block(fmt::format("paths of '{}'", outputs_.species[slot]->name)));
  kernel_task_ = program.add_task_type(name, std::bind_front(&ParticleKernel::run_kernel, this));
  totals_block_ = program.reserve_block("summed deposits");
  batch_task_ = program.add_task_type(name + ".sum", [this](const PatchStage& stage, TaskContext& task) {
    const std::size_t size_bytes = count_summed_values(stage) * sizeof(double);
    add_batch_values(stage, task, static_cast<int>(task.get_argument()),
                     view_as<double>(task.resize_block(totals_block_, size_bytes, Lifetime::kStep)));
  });
}

void ParticleKernel::request_estimate(Field field, BlockId block, std::size_t offset_bytes) {
  DepositTarget& target = *std::ranges::find(outputs_.deposits, field, &DepositTarget::field);
  target.estimate_block = block;
  target.estimate_offset_bytes = offset_bytes;
}

std::vector<std::pair<BlockId, Lifetime>> ParticleKernel::list_changed_blocks() const {
  std::vector<std::pair<BlockId, Lifetime>> blocks{{outputs_.transit_block, Lifetime::kStep},
                                                   {padding_.get_block(), Lifetime::kStep}};
  for (const SpeciesData* species : outputs_.species) blocks.emplace_back(species->block, Lifetime::kPersistent);
  for (const BlockId block : outputs_.path_blocks) blocks.emplace_back(block, Lifetime::kStep);
  return blocks;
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

int ParticleKernel::count_tasks_per_batch(const PatchStage& stage) const {
  if (!particles_per_task_) return 1;
  std::uint64_t allowance_bytes = kBatchAllowanceBytes;
  for (std::size_t slot = 0; slot < declared_species_.size(); ++slot)
    allowance_bytes += 2 * get_id_counter_range(stage, slot).offset;
  const std::uint64_t task_bytes = std::max<std::uint64_t>(count_summed_values(stage), 1) * sizeof(double);
  return static_cast<int>(std::clamp<std::uint64_t>(allowance_bytes / task_bytes, 2, kMaxParticleTaskCount));
}

int ParticleKernel::find_batch_start(const PatchStage& stage, int end_task) const {
  return end_task - 1 - (end_task - 1) % count_tasks_per_batch(stage);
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
MessageTag ParticleKernel::get_task_tag(const PatchStage& stage, int task_index, TaskMessage message) const {
  const std::uint32_t sequence = stage.get_cursor().get_branch_sequence() | task_index;
  return MessageChannel(index - 1, sequence, stage.get_substep_time()).get_tag() - message -
         MessageTag{kTaskMessageCount} * stage.get_cursor().is_predicting;
}

std::size_t ParticleKernel::count_summed_values(const PatchStage& stage) const {
  std::size_t value_count = count_contributed_values(stage);
  for (const DepositTarget& target : outputs_.deposits) value_count += target.count_values(program_);
  return value_count;
}

void ParticleKernel::declare_tasks(const PatchStage& stage, StageBuilder& builder) const {
  const int task_count = count_tasks(stage);
  const int batch_size = count_tasks_per_batch(stage);
  for (int task_index = 0; task_index < task_count; ++task_index) {
    if (task_index > 0 && task_index % batch_size == 0) {
      builder.add_task(batch_task_, task_index, TaskKind::kCommunication);
      builder.writes(totals_block_).writes(program_.ordering_block);
      declare_batch_values(stage, builder, task_index);
    }
    declare_kernel_task(stage, builder, task_index);
    if (task_index >= batch_size) builder.reads(program_.ordering_block);
  }
  add_first_round(builder).sends(stage.id, get_task_tag(stage, 0, kResults));
  if (task_count > batch_size) builder.reads(totals_block_);
  declare_batch_values(stage, builder, task_count);
  for (int task_index = 0; task_index < task_count; ++task_index)
    builder.receives(stage.id, get_task_tag(stage, task_index, kParcel));
  declare_contributions(stage, builder);
  if (scope.is_in_subcycle) {
    builder.reads(outputs_.transit_block);
    for (std::size_t slot = 0; slot < outputs_.species.size(); ++slot)
      builder.reads(outputs_.species[slot]->block).writes(outputs_.path_blocks[slot]);
    for (const DepositTarget& target : outputs_.deposits) {
      if (estimates_deposits(stage, target)) builder.writes(target.estimate_block.value());
    }
  } else {
    for (const Field field : accesses.written_fields) builder.writes(get_current_block(field));
  }
  declare_exchange(stage, builder);
}

void ParticleKernel::declare_batch_values(const PatchStage& stage, StageBuilder& builder, int end_task) const {
  for (int task_index = find_batch_start(stage, end_task); task_index < end_task; ++task_index)
    builder.receives(stage.id, get_task_tag(stage, task_index, kValues));
}

void ParticleKernel::declare_kernel_task(const PatchStage& stage, StageBuilder& builder, int task_index) const {
  builder.add_task(kernel_task_, task_index);
  for (std::size_t slot = 0; slot < declared_species_.size(); ++slot) {
    const auto& [species, access, output_block] = declared_species_[slot];
    const ByteRange share = get_share_range(stage, slot, task_index);
    builder.reads(species->block, share).reads(species->block, get_id_counter_range(stage, slot));
    if (access != ParticleAccess::kRead) builder.writes_disjoint(output_block, share);
  }
  for (const TaskMessage output : {kParcel, kValues}) builder.sends(stage.id, get_task_tag(stage, task_index, output));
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
    const ParticleIdSource ids(stage, id_counter, task_index, task_count);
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
  std::span<double> values = view_as<double>(
      task.send(stage.id, get_task_tag(stage, task_index, kValues), count_summed_values(stage) * sizeof(double)));
  std::ranges::fill(values, 0.0);
  thread_local std::vector<double> identities;
  reset_contributions(stage, identities);
  std::ranges::copy(identities, values.begin());
  region.set_contributions(take_prefix(values, identities.size()));
  for (const DepositTarget& target : outputs_.deposits)
    region.add_deposit(target, take_prefix(values, target.count_values(program_)).data(), outputs_.forwards_positions);

  function_(region);

  region.finish_deposits();
  for (const auto& share : region.get_shares()) {
    if (share.access != ParticleAccess::kRead && !share.resident_bytes)
      std::copy_n(share.particles.data(), share.particles.size(), share.residents.data());
    const SpeciesSummary summary{share.resident_bytes.value_or(share.particles.size()), share.ids.get_end_counter()};
    parcel.append_bytes(kSummarySection, as_bytes(std::span(&summary, 1)));
  }
  parcel.send_to(task, stage.id, get_task_tag(stage, task_index, kParcel));
}

void ParticleKernel::add_batch_values(const PatchStage& stage, const TaskContext& task, int end_task,
                                      std::span<double> totals) const {
  for (int task_index = find_batch_start(stage, end_task); task_index < end_task; ++task_index) {
    const auto values = view_as<double>(task.receive(stage.id, get_task_tag(stage, task_index, kValues)));
    if (task_index == 0) {
      std::ranges::copy(values, totals.begin());
      continue;
    }
    combine_contributions(stage, values, totals);
    for (std::size_t offset = count_contributed_values(stage); offset < totals.size(); ++offset)
      totals[offset] += values[offset];
  }
}

ParticleKernel::ExchangePlan ParticleKernel::get_plan(const PatchStage& stage) const {
  if (scope.is_in_subcycle || (!outputs_.moves_particles && outputs_.deposits.empty())) return {.is_final = false};
  return {count_usual_rounds(program_), select_face_links(stage)};
}

void ParticleKernel::defer_deposits(const PatchStage& stage, TaskContext& task, std::span<double> amounts,
                                    Parcel& parcel) const {
  const std::size_t section = get_deposit_section(Delivery::kInTransit);
  parcel.append_section(task.read_block(outputs_.transit_block), section);
  const std::size_t former_bytes = parcel.get_section(section).size();
  for (const DepositTarget& target : outputs_.deposits)
    defer_amounts(stage, target, take_prefix(amounts, target.count_values(program_)).data(), parcel);
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index)
    parcel.append_bytes(section, receive_section(stage, task, task_index, section));
  for (const DepositTarget& target : outputs_.deposits) {
    if (estimates_deposits(stage, target))
      estimate_deposits(stage, task, target, view_as<CellDeposit>(parcel.get_section(section).subspan(former_bytes)));
  }
}

void ParticleKernel::send_results(const PatchStage& stage, TaskContext& task) const {
  thread_local Parcel results;
  results.clear();
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index) {
    const ConstBytes parcel = task.receive(stage.id, get_task_tag(stage, task_index, kParcel));
    results.append_section(parcel, kSummarySection);
    for (const SpeciesData* species : outputs_.species)
      results.append_section(parcel, get_particle_section(*species, Delivery::kArrived));
  }
  results.send_to(task, stage.id, get_task_tag(stage, 0, kResults));
}

void ParticleKernel::route_inputs(const PatchStage& stage, TaskContext& task, ParticleRouter& router) const {
  const int task_count = count_tasks(stage);
  send_results(stage, task);
  thread_local std::vector<double> totals;
  totals.resize(count_summed_values(stage));
  if (find_batch_start(stage, task_count) > 0)
    std::ranges::copy(view_as<double>(task.read_block(totals_block_)), totals.begin());
  add_batch_values(stage, task, task_count, totals);
  std::span<double> values = totals;
  submit_contributions(stage, task, take_prefix(values, count_contributed_values(stage)));
  if (!scope.is_in_subcycle) {
    for (const DepositTarget& target : outputs_.deposits) {
      const double* amounts = take_prefix(values, target.count_values(program_)).data();
      apply_own_amounts(stage, task, target, amounts);
      route_ghost_amounts(stage, target, amounts, router);
    }
    for (int task_index = 0; task_index < task_count; ++task_index)
      router.route_parcel(task.receive(stage.id, get_task_tag(stage, task_index, kParcel)), outputs_.species);
    return;
  }
  defer_deposits(stage, task, values, router.get_own_parcel());
  for (std::size_t slot = 0; slot < outputs_.species.size(); ++slot) route_emigrants(stage, task, slot, router);
}

void ParticleKernel::route_emigrants(const PatchStage& stage, TaskContext& task, std::size_t slot,
                                     ParticleRouter& router) const {
  const SpeciesData& species = *outputs_.species[slot];
  // An earlier kernel may have moved a particle back into the patch, which reports no emigrant.
  const std::vector<std::byte> former_records =
      WaitingPaths(species, task.read_block(outputs_.path_blocks[slot]))
          .extend_records(get_stored_particles(task.read_block(species.block)), router.get_faces().get_bounds());
  WaitingPaths paths(species, former_records);
  const auto route_record = [&](const TransitRecord& record) {
    paths.route_particle(router, record.path.origin, record.particle);
    paths.remove_path(record.particle);
  };
  const std::size_t section = get_particle_section(species, Delivery::kInTransit);
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index)
    for_each_record(species, receive_section(stage, task, task_index, section), route_record);
  const std::vector<std::byte> records = paths.copy_records();
  std::copy_n(records.data(), records.size(),
              task.resize_block(outputs_.path_blocks[slot], records.size(), Lifetime::kStep).data());
}

void ParticleKernel::declare_collection(const PatchStage& stage, StageBuilder& builder) const {
  builder.receives(stage.id, get_task_tag(stage, 0, kResults));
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
  const ConstBytes results = task.receive(stage.id, get_task_tag(stage, 0, kResults));
  const auto summaries = view_as<SpeciesSummary>(read_section(results, kSummarySection));
  for (int task_index = 0; task_index < count_tasks(stage); ++task_index) {
    const SpeciesSummary& summary = summaries[task_index * declared_species_.size() + slot];
    id_counter = std::max(id_counter, summary.id_counter);
    residents.push_back({get_share_range(stage, slot, task_index).offset, summary.resident_bytes});
  }
  arrivals.insert(arrivals.begin(), read_section(results, get_particle_section(species, Delivery::kArrived)));
  compact_particles(task, declared_species_[slot].output_block, residents, std::move(arrivals), id_counter);
}

int ParticleKernel::finish_stage(PatchStage& stage, StageOutcome& outcome) const {
  for (const BlockId block : {padding_.get_block(), totals_block_})
    outcome.get_patch().resize_block(block, 0, Lifetime::kStep);
  for (const auto& [species, access, output_block] : declared_species_) {
    if (access != ParticleAccess::kRead)
      outcome.get_patch().move_block(species->block, Lifetime::kPersistent, outcome.get_patch(), output_block);
  }
  record_contributions(stage);
  plan_further_stage(stage, outcome);
  return index + 1;
}

}  // namespace nudge::mesh
