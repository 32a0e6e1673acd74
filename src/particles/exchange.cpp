#include "particles/exchange.h"

#include "particles/waiting_paths.h"

namespace nudge::mesh {
namespace {

/// A message's tag has 3 bits for it beside the round, and those of the substep.
constexpr std::uint32_t kMaxContinuationNumber = (8U << kMaxLevel) - 1;

void check_all_arrived(const ParticleOutputs& outputs, const Parcel& remainder) {
  for (const SpeciesData* species : outputs.species) {
    const ConstBytes bytes = remainder.get_section(get_particle_section(*species, Delivery::kInTransit));
    if (bytes.empty()) continue;
    throw Error(fmt::format(
        "{} has not arrived after {} patches; raise or omit set_max_patch_crossings, or reduce the timestep",
        species->describe_particle(&bytes[sizeof(ParticlePath)]), *outputs.max_crossing_count));
  }
}

/// A stage that only continues an exchange.
class LaterExchange final : public ExchangeOperation {
 public:
  enum class Occasion : std::uint8_t {
    kParticlesInTransit,  ///< Repeats until there are none.
    kSubstepEnd,          ///< With the neighbors whose substep ends at the same time.
    kSubcycleEnd,
  };

  LaterExchange(std::string kernel_name, const ParticleOutputs& outputs, Occasion occasion)
      : ExchangeOperation(std::move(kernel_name)), outputs_(outputs), occasion_(occasion) {}

  void compile(Program& program) override {
    ExchangeOperation::compile(program);
    if (occasion_ == Occasion::kParticlesInTransit && !outputs_.has_wide_deposits) return;
    for (const DepositTarget& target : outputs_.deposits) accesses.written_fields.push_back(target.field);
  }
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    if (occasion_ == Occasion::kParticlesInTransit) return !stage.descriptor.operation_state.empty();
    return outputs_.moves_particles || !outputs_.deposits.empty();
  }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    add_first_round(builder).writes(outputs_.transit_block);
    for (std::size_t slot = 0; slot < outputs_.species.size() && searches_species(); ++slot)
      builder.reads(outputs_.species[slot]->block).reads(outputs_.path_blocks[slot]);
    declare_exchange(stage, builder);
  }
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (!has_tasks(stage)) return index + 1;
    plan_further_stage(stage, outcome);
    return occasion_ == Occasion::kParticlesInTransit && has_tasks(stage) ? index : index + 1;
  }

 private:
  [[nodiscard]] const ParticleOutputs& get_outputs() const override { return outputs_; }

  [[nodiscard]] ExchangePlan get_plan(const PatchStage& stage) const override {
    ExchangePlan plan{count_usual_rounds(stage.program), select_face_links(stage), occasion_ != Occasion::kSubstepEnd};
    if (occasion_ == Occasion::kParticlesInTransit) {
      plan.round_count = static_cast<int>(stage.descriptor.operation_state[0]);
      plan.continuation_number = static_cast<std::uint32_t>(stage.descriptor.operation_state[1]);
    }
    if (!plan.is_final && stage.get_cursor().substep % 2 == 0) plan.links &= ~select_links(stage, &Link::is_coarser);
    return plan;
  }

  /// In a subcycle, a patch's block may hold particles outside of it.
  [[nodiscard]] bool searches_species() const override {
    return occasion_ != Occasion::kParticlesInTransit && outputs_.moves_particles;
  }

  void route_inputs(const PatchStage& /*stage*/, TaskContext& task, ParticleRouter& router) const override {
    router.route_parcel(task.read_block(outputs_.transit_block), outputs_.species);
    task.resize_block(outputs_.transit_block, 0, Lifetime::kStep);
    for (std::size_t slot = 0; slot < outputs_.species.size() && searches_species(); ++slot) {
      const SpeciesData& species = *outputs_.species[slot];
      const ConstBytes particles = get_stored_particles(task.read_block(species.block));
      const WaitingPaths paths(species, task.read_block(outputs_.path_blocks[slot]));
      for (const std::size_t offset : paths.find_travelers(particles, router.get_faces().get_bounds()))
        paths.route_particle(router, species.get_position(&particles[offset]), &particles[offset]);
    }
  }

  void declare_collection(const PatchStage& /*stage*/, StageBuilder& builder) const override {
    for (const SpeciesData* species : outputs_.species) builder.writes(species->block);
  }

  void store_species(const PatchStage& stage, TaskContext& task, const SpeciesData& species,
                     std::vector<ConstBytes> arrivals) const override {
    if (arrivals.empty() && !searches_species()) return;
    const ConstBytes bytes = task.read_block(species.block);
    const ConstBytes particles = get_stored_particles(bytes);
    std::vector<ByteRange> residents{{0, particles.size()}};
    if (searches_species()) {
      const WaitingPaths paths(species, task.read_block(outputs_.path_blocks[find_handle(outputs_.species, &species)]));
      const detail::PositionBox bounds = get_position_bounds(stage.program.topology, stage.get_location());
      for (const std::size_t offset : paths.find_travelers(particles, bounds)) {
        residents.back().size = offset - residents.back().offset;
        residents.push_back({offset + species.size_bytes, particles.size() - offset - species.size_bytes});
      }
    }
    compact_particles(task, species.block, residents, std::move(arrivals), get_id_counter(bytes));
  }

  const ParticleOutputs& outputs_;
  Occasion occasion_;
};

}  // namespace

void add_later_exchanges(Program& program, const std::string& kernel_name, const ParticleOutputs& outputs) {
  using Occasion = LaterExchange::Occasion;
  const auto create_exchange = [&](Occasion occasion) {
    return std::make_unique<LaterExchange>(kernel_name, outputs, occasion);
  };
  if (!program.open_scope.is_in_subcycle) {
    program.append_operation(create_exchange(Occasion::kParticlesInTransit));
    return;
  }
  program.substep_end_operations.push_back(create_exchange(Occasion::kSubstepEnd));
  program.subcycle_end_operations.push_back(create_exchange(Occasion::kSubcycleEnd));
  program.subcycle_end_operations.push_back(create_exchange(Occasion::kParticlesInTransit));
}

void ExchangeOperation::compile(Program& program) {
  round_task_ = program.add_task_type(name + ".route", std::bind_front(&ExchangeOperation::run_round, this));
  collect_task_ = program.add_task_type(name + ".collect", std::bind_front(&ExchangeOperation::collect_arrivals, this));
}

int ExchangeOperation::count_usual_rounds(const Program& program) const {
  if (get_outputs().forwards_positions && (!get_outputs().has_wide_deposits || scope.is_in_subcycle))
    return std::max(get_outputs().max_crossing_count.value_or(0), 2 * program.topology.get_dimension_count());
  if (const std::optional<int> count = get_outputs().max_crossing_count)
    return std::max(*count, program.topology.get_dimension_count());
  // A path along a face between levels can pass through one more patch.
  const bool has_detours = get_outputs().moves_particles && program.topology.get_options().max_level > 0;
  return program.topology.get_dimension_count() + (has_detours ? 1 : 0);
}

LinkSet ExchangeOperation::select_face_links(const PatchStage& stage) {
  return select_links(stage, [&](const Link& link) { return link.is_face() && link.id != stage.id; });
}

MessageChannel ExchangeOperation::get_channel(const PatchStage& stage, const ExchangePlan& plan, int round) const {
  const std::uint32_t sequence =
      stage.get_cursor().get_branch_sequence() | (plan.continuation_number >> kMaxLevel) * kMaxRoundCount | round;
  if (!scope.is_in_subcycle) return {index, sequence, plan.continuation_number % (1U << kMaxLevel)};
  // Neighbors on other levels agree on when a substep ends, and not on when it starts.
  const int finer_level_count = stage.program.topology.get_options().max_level - stage.get_location().level;
  return {index, sequence, stage.get_substep_time() + (1U << finer_level_count) - 1};
}

ReductionKey ExchangeOperation::get_reduction_key(const PatchStage& stage, const ExchangePlan& plan) {
  ReductionKey key = get_private_reduction_key(stage);
  key.round += std::uint64_t{plan.continuation_number} * kMaxBranchCount << kOperationBitCount;
  return key;
}

template <typename Function>
void ExchangeOperation::for_each_parcel(const PatchStage& stage, const ExchangePlan& plan, int round, bool is_received,
                                        const Function& function) const {
  const MessageChannel channel = get_channel(stage, plan, round);
  // A kernel that a substep predicts runs twice, and uses no link.
  function(stage.id, channel.get_tag() - 2 * MessageTag{stage.get_cursor().is_predicting},
           std::optional<std::size_t>());
  for (std::size_t link_index = 0; link_index < stage.get_links().size(); ++link_index) {
    const Link& link = stage.get_links()[link_index];
    if (plan.links[link_index])
      function(link.id, is_received ? channel.get_receive_tag(link) : channel.get_send_tag(link), link_index);
  }
}

void ExchangeOperation::declare_exchange(const PatchStage& stage, StageBuilder& builder) const {
  const ParticleOutputs& outputs = get_outputs();
  if (outputs.species.empty() && outputs.deposits.empty()) return;
  const ExchangePlan plan = get_plan(stage);
  const auto declare_receives = [&](int round) {
    for_each_parcel(stage, plan, round, true, [&](PatchId peer, MessageTag tag, auto) { builder.receives(peer, tag); });
  };
  for (int round = 0; round < plan.round_count; ++round) {
    if (round > 0) {
      builder.add_task(round_task_, round, TaskKind::kCommunication)
          .sends(stage.id, get_arrival_tag(stage, plan, round - 1));
      declare_receives(round - 1);
    }
    for_each_parcel(stage, plan, round, false, [&](PatchId peer, MessageTag tag, auto) { builder.sends(peer, tag); });
  }
  if (counts_remaining_rounds(plan)) {
    builder.contributes(get_reduction_key(stage, plan).round, ReductionOperator::kMax, Lifetime::kStep);
    builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication).awaits(get_reduction_key(stage, plan));
  }
  builder.add_task(collect_task_, 0, TaskKind::kCommunication);
  builder.writes(outputs.transit_block);
  for (const Field field : accesses.written_fields) builder.writes(get_current_block(field));
  for (const BlockId block : outputs.path_blocks) builder.writes(block);
  for (int round = 0; round + 1 < plan.round_count; ++round)
    builder.receives(stage.id, get_arrival_tag(stage, plan, round));
  declare_receives(plan.round_count - 1);
  declare_collection(stage, builder);
}

void ExchangeOperation::run_round(const PatchStage& stage, TaskContext& task) const {
  const ParticleOutputs& outputs = get_outputs();
  const ExchangePlan plan = get_plan(stage);
  const auto round = static_cast<int>(task.get_argument());
  const bool is_last_round = round + 1 == plan.round_count;
  // The stage in which a particle crosses a face depends on the paths of all others.
  ParticleRouter router(stage, plan.links, plan.continuation_number > 0 ? index - 1 : index);
  if (round == 0) {
    route_inputs(stage, task, router);
  } else {
    // The parcels can then be released, with their copies of the particles in transit.
    thread_local Parcel arrivals;
    arrivals.clear();
    for_each_parcel(stage, plan, round - 1, true, [&](PatchId peer, MessageTag tag, auto) {
      const ConstBytes parcel = task.receive(peer, tag);
      if (parcel.empty()) return;
      router.route_parcel(parcel, outputs.species);
      arrivals.append_section(parcel, get_deposit_section(Delivery::kArrived));
      for (const SpeciesData* species : outputs.species)
        arrivals.append_section(parcel, get_particle_section(*species, Delivery::kArrived));
    });
    arrivals.send_to(task, stage.id, get_arrival_tag(stage, plan, round - 1));
  }
  if (outputs.species.empty() && outputs.deposits.empty()) return;
  router.route_clouds();
  for_each_parcel(stage, plan, round, false, [&](PatchId peer, MessageTag tag, std::optional<std::size_t> link_index) {
    (link_index ? router.get_link_parcel(*link_index) : router.get_own_parcel()).send_to(task, peer, tag);
  });
  if (is_last_round && counts_remaining_rounds(plan))
    task.contribute(get_reduction_key(stage, plan).round, std::array{router.get_remaining_round_count()});
}

void ExchangeOperation::collect_arrivals(const PatchStage& stage, TaskContext& task) const {
  const ParticleOutputs& outputs = get_outputs();
  const ExchangePlan plan = get_plan(stage);
  std::vector<ConstBytes> parcels;
  const auto receive_parcel = [&](PatchId peer, MessageTag tag, auto...) {
    if (const ConstBytes parcel = task.receive(peer, tag); !parcel.empty()) parcels.push_back(parcel);
  };
  for (int round = 0; round + 1 < plan.round_count; ++round)
    receive_parcel(stage.id, get_arrival_tag(stage, plan, round));
  for_each_parcel(stage, plan, plan.round_count - 1, true, receive_parcel);
  Parcel remainder;
  Parcel waiting_particles;
  for (const ConstBytes parcel : parcels) {
    apply_deposits(stage, task, view_as<CellDeposit>(read_section(parcel, get_deposit_section(Delivery::kArrived))));
    const std::size_t section = get_deposit_section(Delivery::kInTransit);
    // After the last round for a narrow deposit, the nearest cells get what lies beside the patch.
    plan.is_final && !outputs.has_wide_deposits
        ? apply_deposits(stage, task, view_as<CellDeposit>(read_section(parcel, section)))
        : remainder.append_section(parcel, section);
    for (const SpeciesData* species : outputs.species)
      (plan.is_final ? remainder : waiting_particles)
          .append_section(parcel, get_particle_section(*species, Delivery::kInTransit));
  }
  for (const Field field : accesses.written_fields) open_deposit_field(stage, task, field);
  if (outputs.max_crossing_count) check_all_arrived(outputs, remainder);
  remainder.encode_to(task.resize_block(outputs.transit_block, remainder.get_size_bytes(), Lifetime::kStep));
  for (std::size_t slot = 0; slot < outputs.species.size(); ++slot) {
    collect_species(stage, task, slot, parcels,
                    waiting_particles.get_section(get_particle_section(*outputs.species[slot], Delivery::kInTransit)));
  }
}

void ExchangeOperation::collect_species(const PatchStage& stage, TaskContext& task, std::size_t slot,
                                        std::span<const ConstBytes> parcels, ConstBytes waiting_records) const {
  const ParticleOutputs& outputs = get_outputs();
  const SpeciesData& species = *outputs.species[slot];
  std::vector<ConstBytes> arrivals;
  for (const ConstBytes parcel : parcels) {
    const ConstBytes particles = read_section(parcel, get_particle_section(species, Delivery::kArrived));
    if (!particles.empty()) arrivals.push_back(particles);
  }
  for_each_record(species, waiting_records,
                  [&](const TransitRecord& record) { arrivals.emplace_back(record.particle, species.size_bytes); });
  store_species(stage, task, species, std::move(arrivals));
  if (outputs.path_blocks.empty()) return;
  const BlockId block = outputs.path_blocks[slot];
  const std::size_t kept_bytes = searches_species() ? 0 : task.read_block(block).size();
  const MutableBytes records = task.resize_block(block, kept_bytes + waiting_records.size(), Lifetime::kStep);
  std::copy_n(waiting_records.data(), waiting_records.size(), records.subspan(kept_bytes).data());
}

void ExchangeOperation::plan_further_stage(PatchStage& stage, const StageOutcome& outcome) const {
  const ExchangePlan plan = get_plan(stage);
  const double round_count =
      counts_remaining_rounds(plan) ? outcome.get_reduction(get_reduction_key(stage, plan))[0] : 0;
  stage.descriptor.operation_state.clear();
  if (round_count == 0) return;
  if (plan.continuation_number == kMaxContinuationNumber) {
    throw Error(
        fmt::format("the particles of '{}' have not arrived after {} stages; check the wall rule and the timestep",
                    name, kMaxContinuationNumber));
  }
  // The estimate is too low where the path meets finer patches, and a round costs less than a stage.
  stage.descriptor.operation_state = {static_cast<std::uint64_t>(std::min<double>(round_count + 1, kMaxRoundCount)),
                                      plan.continuation_number + 1};
}

}  // namespace nudge::mesh
