#include "particles/exchange.h"

namespace nudge::mesh {
namespace {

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
    if (occasion_ == Occasion::kParticlesInTransit) return;
    for (const DepositTarget& target : outputs_.deposits) accesses.written_fields.push_back(target.field);
  }
  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    if (occasion_ == Occasion::kParticlesInTransit) return !stage.descriptor.operation_state.empty();
    return outputs_.moves_particles || !outputs_.deposits.empty();
  }
  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    add_first_round(builder).reads(outputs_.transit_block);
    for (const SpeciesData* species : list_searched_species()) builder.reads(species->block);
    declare_exchange(stage, builder);
  }
  int finish_stage(PatchStage& stage, StageOutcome& outcome) const override {
    if (!has_tasks(stage)) return index + 1;
    plan_further_stage(stage, outcome);
    if (occasion_ != Occasion::kParticlesInTransit) return index + 1;
    ++stage.get_cursor().branch_count;
    return has_tasks(stage) ? index : index + 1;
  }

 private:
  [[nodiscard]] const ParticleOutputs& get_outputs() const override { return outputs_; }

  [[nodiscard]] ExchangePlan get_plan(const PatchStage& stage) const override {
    ExchangePlan plan{count_usual_rounds(stage.program), select_face_links(stage), occasion_ != Occasion::kSubstepEnd};
    if (occasion_ == Occasion::kParticlesInTransit)
      plan.round_count = static_cast<int>(stage.descriptor.operation_state.front());
    if (!plan.is_final && stage.get_cursor().substep % 2 == 0) plan.links &= ~select_links(stage, &Link::is_coarser);
    return plan;
  }

  /// In a subcycle, a patch's block may hold particles outside of it.
  [[nodiscard]] std::span<const SpeciesData* const> list_searched_species() const {
    const bool searches = occasion_ != Occasion::kParticlesInTransit && outputs_.moves_particles;
    return std::span(outputs_.species).first(searches ? outputs_.species.size() : 0);
  }

  void route_inputs(const PatchStage& /*stage*/, TaskContext& task, ParticleRouter& router) const override {
    router.route_parcel(task.read_block(outputs_.transit_block), outputs_.species);
    for (const SpeciesData* species : list_searched_species()) {
      const ConstBytes particles = get_stored_particles(task.read_block(species->block));
      for (std::size_t offset = 0; offset < particles.size(); offset += species->size_bytes) {
        const Point position = species->get_position(&particles[offset]);
        if (!router.get_faces().get_bounds().contains_position(position))
          router.route_particle(*species, {position}, &particles[offset]);
      }
    }
  }

  void declare_collection(const PatchStage& /*stage*/, StageBuilder& builder) const override {
    for (const SpeciesData* species : outputs_.species) builder.writes(species->block);
  }

  void store_species(const PatchStage& stage, TaskContext& task, const SpeciesData& species,
                     std::vector<ConstBytes> arrivals) const override {
    const bool was_searched = !list_searched_species().empty();
    if (arrivals.empty() && !was_searched) return;
    const ConstBytes bytes = task.read_block(species.block);
    const ConstBytes particles = get_stored_particles(bytes);
    const detail::PositionBox bounds = get_position_bounds(stage.program.topology, stage.get_location());
    std::vector<ByteRange> residents{{0, was_searched ? 0 : particles.size()}};
    for (std::size_t offset = 0; was_searched && offset < particles.size(); offset += species.size_bytes) {
      if (bounds.contains_position(species.get_position(&particles[offset]))) {
        residents.back().size += species.size_bytes;
      } else {
        residents.push_back({offset + species.size_bytes, 0});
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
  if (const std::optional<int> count = get_outputs().max_crossing_count)
    return std::max(*count, program.topology.get_dimension_count());
  // A path along a face between levels can pass through one more patch.
  const bool has_detours = get_outputs().moves_particles && program.topology.get_options().max_level > 0;
  return program.topology.get_dimension_count() + (has_detours ? 1 : 0);
}

LinkSet ExchangeOperation::select_face_links(const PatchStage& stage) {
  return select_links(stage, [&](const Link& link) { return link.is_face() && link.id != stage.id; });
}

template <typename Function>
void ExchangeOperation::for_each_parcel(const PatchStage& stage, const ExchangePlan& plan, int round, bool is_received,
                                        const Function& function) const {
  // Neighbors on other levels agree on when a substep ends, and not on when it starts.
  const int finer_level_count = stage.program.topology.get_options().max_level - stage.get_location().level;
  const std::uint64_t time = scope.is_in_subcycle ? stage.get_substep_time() + (1U << finer_level_count) - 1 : 0;
  const MessageChannel channel(index, stage.get_cursor().get_branch_sequence() | round, time);
  function(stage.id, channel.get_tag(), std::optional<std::size_t>());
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
      builder.add_task(round_task_, round, TaskKind::kCommunication);
      declare_receives(round - 1);
    }
    for_each_parcel(stage, plan, round, false, [&](PatchId peer, MessageTag tag, auto) { builder.sends(peer, tag); });
  }
  if (counts_remaining_rounds(plan)) {
    builder.contributes(get_private_reduction_key(stage).round, ReductionOperator::kMax, Lifetime::kStep);
    builder.add_task(stage.program.await_task, 0, TaskKind::kCommunication).awaits(get_private_reduction_key(stage));
  }
  builder.add_task(collect_task_, 0, TaskKind::kCommunication);
  builder.writes(outputs.transit_block);
  for (const Field field : accesses.written_fields) builder.writes(get_current_block(field));
  for (int round = 0; round < plan.round_count; ++round) declare_receives(round);
  declare_collection(stage, builder);
}

void ExchangeOperation::run_round(const PatchStage& stage, TaskContext& task) const {
  const ParticleOutputs& outputs = get_outputs();
  const ExchangePlan plan = get_plan(stage);
  const auto round = static_cast<int>(task.get_argument());
  const bool is_last_round = round + 1 == plan.round_count;
  ParticleRouter router(stage, plan.links, plan.is_final || !is_last_round);
  if (round == 0) {
    route_inputs(stage, task, router);
  } else {
    for_each_parcel(stage, plan, round - 1, true, [&](PatchId peer, MessageTag tag, auto) {
      router.route_parcel(task.receive(peer, tag), outputs.species);
    });
  }
  if (outputs.species.empty() && outputs.deposits.empty()) return;
  for_each_parcel(stage, plan, round, false, [&](PatchId peer, MessageTag tag, std::optional<std::size_t> link_index) {
    (link_index ? router.get_link_parcel(*link_index) : router.get_own_parcel()).send_to(task, peer, tag);
  });
  if (is_last_round && counts_remaining_rounds(plan))
    task.contribute(get_private_reduction_key(stage).round, std::array{router.get_remaining_round_count()});
}

void ExchangeOperation::collect_arrivals(const PatchStage& stage, TaskContext& task) const {
  const ParticleOutputs& outputs = get_outputs();
  const ExchangePlan plan = get_plan(stage);
  std::vector<ConstBytes> parcels;
  Parcel remainder;
  for (int round = 0; round < plan.round_count; ++round) {
    for_each_parcel(stage, plan, round, true, [&](PatchId peer, MessageTag tag, auto) {
      const ConstBytes parcel = task.receive(peer, tag);
      if (parcel.empty()) return;
      parcels.push_back(parcel);
      apply_deposits(stage, task, view_as<CellDeposit>(read_section(parcel, get_deposit_section(Delivery::kArrived))));
      if (round + 1 < plan.round_count) return;
      const auto keep_section = [&](std::size_t section) {
        remainder.append_bytes(section, read_section(parcel, section));
      };
      for (const SpeciesData* species : outputs.species)
        keep_section(get_particle_section(*species, Delivery::kInTransit));
      const std::size_t section = get_deposit_section(Delivery::kInTransit);
      // Only a wide deposit at a corner between three levels can be left. It lies beside the patch.
      plan.is_final ? apply_deposits(stage, task, view_as<CellDeposit>(read_section(parcel, section)))
                    : keep_section(section);
    });
  }
  for (const Field field : accesses.written_fields) open_deposit_field(stage, task, field);
  if (outputs.max_crossing_count) check_all_arrived(outputs, remainder);
  remainder.encode_to(task.resize_block(outputs.transit_block, remainder.get_size_bytes(), Lifetime::kStep));
  for (const SpeciesData* species : outputs.species) {
    std::vector<ConstBytes> arrivals;
    for (const ConstBytes parcel : parcels) {
      const ConstBytes particles = read_section(parcel, get_particle_section(*species, Delivery::kArrived));
      if (!particles.empty()) arrivals.push_back(particles);
    }
    store_species(stage, task, *species, std::move(arrivals));
  }
}

void ExchangeOperation::plan_further_stage(PatchStage& stage, const StageOutcome& outcome) const {
  const double round_count =
      counts_remaining_rounds(get_plan(stage)) ? outcome.get_reduction(get_private_reduction_key(stage))[0] : 0;
  stage.descriptor.operation_state.clear();
  // The estimate is too low where the path meets finer patches, and a round costs less than a stage.
  if (round_count > 0)
    stage.descriptor.operation_state.push_back(
        static_cast<std::uint64_t>(std::min<double>(round_count + 1, kMaxRoundCount)));
}

}  // namespace nudge::mesh
