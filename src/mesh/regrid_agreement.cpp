#include "mesh/regrid_agreement.h"

#include <algorithm>

#include "mesh/halo.h"
#include "mesh/region.h"

namespace nudge::mesh {
namespace {

/// The argument of a kAgreeRegrid task. The round kFirstVote + a receives the vote along axis a.
enum Round : int { kDecideRefinement, kCollectRefinements, kFirstVote, kCollectCoarsenings = kFirstVote + 3 };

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
    const MessageChannel channel(round_ <= kCollectRefinements  ? MessagePurpose::kRefineFlag
                                 : round_ < kCollectCoarsenings ? MessagePurpose::kCoarsenVote
                                                                : MessagePurpose::kCoarsenFlag);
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
    return link.level == location.level && link.is_face() &&
           link.direction[axis] == (location.position[axis] % 2 == 0 ? 1 : -1);
  }

  const PatchStage& stage_;
  int round_;
  bool is_incoming_;
};

HaloExchange get_criterion_exchange(const PatchStage& stage) {
  return {stage, stage.program.criterion_accesses.halo_fields, MessageChannel(MessagePurpose::kCriterionHalo)};
}

void declare_round(const PatchStage& stage, StageBuilder& builder, int round) {
  builder.add_task(kAgreeRegrid, round, TaskKind::kCommunication);
  builder.writes(stage.program.get_block(AuxiliaryBlock::kRegridPlan));
  FlagRoute::get_incoming(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
    builder.receives(peer, tag);
  });
  FlagRoute::get_outgoing(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
    builder.sends(peer, tag);
  });
}

Refinement evaluate_criterion(const PatchStage& stage, TaskContext& task) {
  const Program& program = stage.program;
  TaskRegion region(stage, program.criterion_accesses, task, 0, get_criterion_exchange(stage).receive_halos(task), {});
  const Refinement change = program.criterion(region);
  const int level = stage.get_location().level;
  const bool is_possible = change == Refinement::kRefine
                               ? level < program.topology.get_options().max_level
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

}  // namespace

void declare_agreement_tasks(const PatchStage& stage, StageBuilder& builder) {
  const Operation& accesses = stage.program.criterion_accesses;
  const HaloExchange exchange = get_criterion_exchange(stage);
  if (!accesses.halo_fields.empty()) {
    builder.add_task(kSendCriterionHalos, 0, TaskKind::kCommunication);
    for (const Field field : accesses.halo_fields) builder.reads(get_current_block(field));
    exchange.declare_sends(builder);
  }
  builder.allocate_scratch(stage.program.get_block(AuxiliaryBlock::kRegridPlan), sizeof(RegridPlan));
  declare_round(stage, builder, kDecideRefinement);
  for (const Field field : accesses.read_fields) builder.reads(get_current_block(field));
  exchange.declare_receives(builder);
  declare_round(stage, builder, kCollectRefinements);
  for (int axis = 0; stage.get_location().level > 0 && axis < stage.program.topology.get_dimension_count(); ++axis) {
    declare_round(stage, builder, kFirstVote + axis);
  }
  if (std::ranges::any_of(stage.get_links(), [](const Link& link) { return link.level > 0; })) {
    declare_round(stage, builder, kCollectCoarsenings);
  }
}

void send_criterion_halos(const PatchStage& stage, TaskContext& task) {
  get_criterion_exchange(stage).send_current_halos(task);
}

void run_agreement_round(const PatchStage& stage, TaskContext& task) {
  const auto round = static_cast<int>(task.get_argument());
  RegridPlan& plan = view_as<RegridPlan>(task.write_block(stage.program.get_block(AuxiliaryBlock::kRegridPlan)))[0];
  if (round == kDecideRefinement) {
    plan.change = evaluate_criterion(stage, task);
    plan.link_changes.fill(Refinement::kKeep);
  }
  FlagRoute::get_incoming(stage, round).for_each_message([&](std::size_t link_index, PatchId peer, MessageTag tag) {
    apply_flag(stage, round, link_index, !task.receive(peer, tag).empty(), plan);
  });
  // A false flag is an empty message, which needs no allocation.
  if (plan.change != (round == kDecideRefinement ? Refinement::kRefine : Refinement::kCoarsen)) return;
  FlagRoute::get_outgoing(stage, round).for_each_message([&](std::size_t, PatchId peer, MessageTag tag) {
    task.send(peer, tag, 1)[0] = std::byte{1};
  });
}

}  // namespace nudge::mesh
