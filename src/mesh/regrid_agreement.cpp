#include "mesh/regrid_agreement.h"

#include <algorithm>

#include "mesh/cache_renewal.h"
#include "mesh/flux_correction.h"
#include "mesh/halo.h"
#include "mesh/kernel_operation.h"
#include "mesh/particle_operation.h"
#include "mesh/reductions.h"
#include "mesh/refinement_buffer.h"
#include "mesh/region.h"

namespace nudge::mesh {
namespace {

/// The argument of an agreement task, and the sequence of its messages. The round kFirstVote + a receives the vote
/// along axis a. The rounds of the buffer run first.
enum Round : int {
  kDecideRefinement,
  kCollectRefinements,
  kFirstVote,
  kCollectCoarsenings = kFirstVote + 3,
  kCriterionHalos,
  kFirstBufferRound,
};

/// The links over which one round receives or sends a flag.
class FlagRoute {
 public:
  /// What `round` receives.
  static FlagRoute get_incoming(const PatchStage& stage, int round) { return {stage, round, true}; }

  /// What `round` sends.
  static FlagRoute get_outgoing(const PatchStage& stage, int round) {
    const bool is_last_vote = round + 1 == kFirstVote + stage.program.topology.get_dimension_count();
    return {stage, is_last_vote ? kCollectCoarsenings : round + 1, false};
  }

  /// Calls function(link_index, peer, tag) for each message.
  template <typename Function>
  void for_each_message(Function&& function) const {
    const MessageChannel channel(stage_.program.agreement_operation, std::max<int>(round_, kCollectRefinements));
    const std::span<const Link> links = stage_.get_links();
    for (std::size_t index = 0; index < links.size(); ++index) {
      const Link& link = links[index];
      if (!carries_flag(link)) continue;
      function(index, link.id, is_incoming_ ? channel.get_receive_tag(link) : channel.get_send_tag(link));
    }
  }

 private:
  FlagRoute(const PatchStage& stage, int receiving_round, bool is_incoming)
      : stage_(stage), round_(receiving_round), is_incoming_(is_incoming) {}

  /// Patches of the finest level cannot refine and roots cannot coarsen, so they do not send those flags.
  [[nodiscard]] bool carries_flag(const Link& link) const {
    const PatchLocation& location = stage_.get_location();
    const int sender_level = is_incoming_ ? link.level : location.level;
    if (round_ <= kCollectRefinements) {
      return sender_level < stage_.program.topology.get_options().max_level &&
             (round_ == kCollectRefinements || link.is_finer());
    }
    if (sender_level == 0 || round_ > kCollectCoarsenings) return false;
    if (round_ == kCollectCoarsenings) return true;
    const int axis = round_ - kFirstVote;
    return stage_.program.topology.get_options().refined_axes[axis] && link.level == location.level && link.is_face() &&
           link.direction[axis] == (location.position[axis] % 2 == 0 ? 1 : -1);
  }

  const PatchStage& stage_;
  int round_;
  bool is_incoming_;
};

Refinement limit_to_possible(const PatchStage& stage, Refinement change) {
  const int level = stage.get_location().level;
  const bool is_possible = change == Refinement::kRefine
                               ? level < stage.program.topology.get_options().max_level
                               : level > 0 && std::ranges::none_of(stage.get_links(), &Link::is_finer);
  return is_possible ? change : Refinement::kKeep;
}

/// Updates `plan` with the `flag` that `round` received over a link.
void apply_flag(const PatchStage& stage, int round, std::size_t link_index, bool flag, RegridPlan& plan) {
  bool prevents_coarsening = false;
  if (round == kDecideRefinement) {
    if (flag) plan.change = Refinement::kRefine;
  } else if (round == kCollectRefinements) {
    if (flag) plan.link_changes[link_index] = Refinement::kRefine;
    prevents_coarsening = flag && !stage.get_links()[link_index].is_coarser();
  } else if (round == kCollectCoarsenings) {
    if (flag) plan.link_changes[link_index] = Refinement::kCoarsen;
  } else {
    prevents_coarsening = !flag;
  }
  if (prevents_coarsening && plan.change == Refinement::kCoarsen) plan.change = Refinement::kKeep;
}

class AgreementOperation final : public Operation {
 public:
  AgreementOperation() : Operation("refinement_criterion") {}

  void compile(Program& program) override {
    accesses.read_fields = program.persistent_fields;
    for (const Field field : program.criterion_halo_fields) {
      add_handle(accesses.read_fields, field);
      add_handle(accesses.halo_fields, field);
    }
    check_accesses(program, *this);
    for (const auto& operation : std::span(program.operations).first(index))
      operation->can_start_agreement = can_overlap(program, *operation);
    plan_block_ = reserve_plan_block(program);
    round_task_ = program.add_task_type("agree_regrid", std::bind_front(&AgreementOperation::run_round, this));
    halo_task_ = program.add_task_type("send_criterion_halos", [this](const PatchStage& stage, TaskContext& task) {
      get_exchange(stage).send_current_halos(task);
    });
  }

  [[nodiscard]] bool has_tasks(const PatchStage& stage) const override {
    return stage.get_cursor().has_regrid_plan == 0 && stage.program.is_regrid_step(stage.step);
  }

  void declare_tasks(const PatchStage& stage, StageBuilder& builder) const override {
    if (!accesses.halo_fields.empty()) {
      builder.add_task(halo_task_, 0, TaskKind::kCommunication);
      for (const Field field : accesses.halo_fields) builder.reads(get_current_block(field));
      get_exchange(stage).declare_sends(builder);
    }
    builder.allocate_scratch(plan_block_, sizeof(RegridPlan));
    const int buffer_round_count = RefinementBuffer(stage, kFirstBufferRound).count_rounds();
    for (int round = 0; round < buffer_round_count; ++round) declare_round(stage, builder, kFirstBufferRound + round);
    declare_round(stage, builder, kDecideRefinement);
    declare_round(stage, builder, kCollectRefinements);
    for (int axis = 0; stage.get_location().level > 0 && axis < stage.program.topology.get_dimension_count(); ++axis) {
      declare_round(stage, builder, kFirstVote + axis);
    }
    if (std::ranges::any_of(stage.get_links(), [](const Link& link) { return link.level > 0; })) {
      declare_round(stage, builder, kCollectCoarsenings);
    }
  }

  int finish_stage(PatchStage& stage, StageOutcome& /*outcome*/) const override {
    if (has_tasks(stage)) stage.get_cursor().has_regrid_plan = 1;
    return index + 1;
  }

 private:
  [[nodiscard]] bool can_overlap(const Program& program, const Operation& operation) const {
    // All patches must join at the same operation, but only some have the tasks of a flux correction. After one in a
    // subcycle, a coarser neighbor would join only when it has the fluxes of this patch's next substep.
    if (operation.scope.first_correction != kNoOperation || dynamic_cast<const FluxCorrection*>(&operation) != nullptr)
      return false;
    if (dynamic_cast<const ParticleOperation*>(&operation) != nullptr) return true;
    const auto* kernel = dynamic_cast<const KernelOperation*>(&operation);
    if (kernel != nullptr && kernel->task_kind == TaskKind::kCompute) return true;
    // A temporary input of the criterion's boundary kernels has to be written first.
    return std::ranges::any_of(operation.accesses.written_fields, [&](Field field) {
      return program.fields[field.index].lifetime == Lifetime::kPersistent ||
             !contains_handle(accesses.read_fields, field);
    });
  }

  [[nodiscard]] HaloExchange get_exchange(const PatchStage& stage) const {
    return {stage, accesses.halo_fields, MessageChannel(index, kCriterionHalos)};
  }

  [[nodiscard]] static bool evaluates_criterion(const PatchStage& stage, int round) {
    return round ==
           (stage.program.topology.get_options().refinement_buffer > 0 ? kFirstBufferRound : kDecideRefinement);
  }

  /// A setup step skips the operation that stores the scalars.
  [[nodiscard]] static bool stores_scalars(const PatchStage& stage, int round) {
    return round == kDecideRefinement && stage.is_setup_step();
  }

  /// True for the last round that can alter RegridPlan::change. Roots do not vote.
  [[nodiscard]] static bool completes_change(const PatchStage& stage, int round) {
    const int last_vote = kFirstVote + stage.program.topology.get_dimension_count() - 1;
    return round == (stage.get_location().level > 0 ? last_vote : kDecideRefinement);
  }

  void declare_round(const PatchStage& stage, StageBuilder& builder, int round) const {
    builder.add_task(round_task_, round, TaskKind::kCommunication).writes(plan_block_);
    if (stores_scalars(stage, round)) declare_setup_results(stage, builder);
    if (completes_change(stage, round)) declare_mesh_change(stage, builder);
    if (evaluates_criterion(stage, round)) {
      for (const Field field : accesses.read_fields) builder.reads(get_current_block(field));
      get_exchange(stage).declare_receives(builder);
    }
    if (round >= kFirstBufferRound) {
      return RefinementBuffer(stage, kFirstBufferRound).declare_messages(round - kFirstBufferRound, builder);
    }
    FlagRoute::get_incoming(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
      builder.receives(peer, tag);
    });
    FlagRoute::get_outgoing(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
      builder.sends(peer, tag);
    });
  }

  void run_round(const PatchStage& stage, TaskContext& task) const {
    const auto round = static_cast<int>(task.get_argument());
    RegridPlan& plan = view_as<RegridPlan>(task.write_block(plan_block_))[0];
    if (stores_scalars(stage, round)) submit_scalars(stage, task);
    if (evaluates_criterion(stage, round)) {
      const TaskRegion region(stage, *this, task, get_whole_patch(stage),
                              get_exchange(stage).receive_halos(task, scope.loop_depth));
      if (const InitialData* data = stage.program.initial_data.get(); data != nullptr && stage.is_setup_step()) {
        plan.tag = data->has_finer_cells(stage.get_location()) ? Refinement::kRefine : Refinement::kKeep;
      } else {
        plan.tag = stage.program.criterion(region);
      }
      plan.change = plan.tag;
      plan.link_changes.fill(Refinement::kKeep);
    }
    if (round >= kFirstBufferRound) {
      plan.change =
          RefinementBuffer(stage, kFirstBufferRound).run_round(round - kFirstBufferRound, task, plan.tag, plan.change);
      return;
    }
    if (round == kDecideRefinement) plan.change = limit_to_possible(stage, plan.change);
    FlagRoute::get_incoming(stage, round).for_each_message([&](std::size_t link_index, PatchId peer, MessageTag tag) {
      apply_flag(stage, round, link_index, !task.receive(peer, tag).empty(), plan);
    });
    if (completes_change(stage, round)) report_mesh_change(stage, task, plan.change);
    // A false flag is an empty message, which needs no allocation.
    if (plan.change != (round == kDecideRefinement ? Refinement::kRefine : Refinement::kCoarsen)) return;
    FlagRoute::get_outgoing(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
      task.send(peer, tag, 1)[0] = std::byte{1};
    });
  }

  BlockId plan_block_ = 0;
  TaskType round_task_ = 0;
  TaskType halo_task_ = 0;
};

}  // namespace

void add_agreement_operation(Program& program) {
  program.agreement_operation = program.add_operation<AgreementOperation>().index;
}

const Operation* find_overlapped_agreement(const PatchStage& stage) {
  const Operation& operation = stage.get_operation();
  const Operation& agreement = *stage.program.operations[stage.program.agreement_operation];
  return operation.can_start_agreement && agreement.has_tasks(stage) && operation.has_tasks(stage) ? &agreement
                                                                                                   : nullptr;
}

}  // namespace nudge::mesh
