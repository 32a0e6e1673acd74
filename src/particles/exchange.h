// Brings particles and deposits to the patches that hold their positions. See journal/particles.md.
//
// A stage has a fixed number of rounds. In each, a patch sends one parcel over each face and one to itself, and sets
// aside what has arrived for a last task, which collects it. A global maximum tells whether another stage is needed.
#pragma once

#include "particles/deposits.h"

namespace nudge::mesh {

/// Of one stage. A message's tag has 5 bits for the round.
inline constexpr int kMaxRoundCount = 32;

/// What one kernel changes.
struct ParticleOutputs {
  std::vector<const SpeciesData*> species;
  std::vector<DepositTarget> deposits;
  bool moves_particles = false;
  bool has_wide_deposits = false;   ///< A deposit can need more than one round per axis.
  bool forwards_positions = false;  ///< See CloudDeposits.
  std::optional<int> max_crossing_count;
  BlockId transit_block = 0;         ///< A parcel of what is still in transit between two stages.
  std::vector<BlockId> path_blocks;  ///< In a subcycle, for each of `species`. See waiting_paths.h.
};

/// The part of a stage that the kernel and the later stages of its exchange share.
class ExchangeOperation : public Operation {
 public:
  using Operation::Operation;

  void compile(Program& program) override;
  [[nodiscard]] bool can_prefetch() const final { return false; }

 protected:
  struct ExchangePlan {
    int round_count = 1;
    LinkSet links;  ///< Those that carry parcels.
    /// Every deposit arrives, and every particle is followed until it has. Otherwise the patches keep what is left.
    bool is_final = true;
    /// Counts the stages that continue the exchange of the previous operation, from 1. Otherwise 0.
    std::uint32_t continuation_number = 0;
  };

  /// Enough for a particle that moves less than a patch, on nearly every path.
  [[nodiscard]] int count_usual_rounds(const Program& program) const;
  [[nodiscard]] static LinkSet select_face_links(const PatchStage& stage);
  /// The task added last must be that of round 0, which calls route_inputs.
  void declare_exchange(const PatchStage& stage, StageBuilder& builder) const;
  StageBuilder& add_first_round(StageBuilder& builder) const {
    return builder.add_task(round_task_, 0, TaskKind::kCommunication);
  }
  /// Sets the operation_state to the round count and the continuation_number of a further stage, or clears it.
  void plan_further_stage(PatchStage& stage, const StageOutcome& outcome) const;

 private:
  [[nodiscard]] virtual const ParticleOutputs& get_outputs() const = 0;
  [[nodiscard]] virtual ExchangePlan get_plan(const PatchStage& stage) const = 0;
  virtual void route_inputs(const PatchStage& stage, TaskContext& task, ParticleRouter& router) const = 0;
  /// Declares what store_species accesses.
  virtual void declare_collection(const PatchStage& stage, StageBuilder& builder) const = 0;
  /// Stores the particles that have stayed in the patch, and `arrivals`.
  virtual void store_species(const PatchStage& stage, TaskContext& task, const SpeciesData& species,
                             std::vector<ConstBytes> arrivals) const = 0;
  /// True if route_inputs routes all paths of the path_blocks. Otherwise it removes those that it routes.
  [[nodiscard]] virtual bool searches_species() const { return false; }

  [[nodiscard]] MessageChannel get_channel(const PatchStage& stage, const ExchangePlan& plan, int round) const;
  /// Of the message that has what has arrived in `round`, unless that is the last.
  [[nodiscard]] MessageTag get_arrival_tag(const PatchStage& stage, const ExchangePlan& plan, int round) const {
    return get_channel(stage, plan, round).get_tag() - 1;
  }
  [[nodiscard]] static ReductionKey get_reduction_key(const PatchStage& stage, const ExchangePlan& plan);
  /// Calls function(peer, tag, link_index) for the parcels of `round`. The patch's own has no link_index.
  template <typename Function>
  void for_each_parcel(const PatchStage& stage, const ExchangePlan& plan, int round, bool is_received,
                       const Function& function) const;
  [[nodiscard]] bool counts_remaining_rounds(const ExchangePlan& plan) const {
    const ParticleOutputs& outputs = get_outputs();
    return plan.is_final && (outputs.has_wide_deposits || (outputs.moves_particles && !outputs.max_crossing_count));
  }
  void run_round(const PatchStage& stage, TaskContext& task) const;
  void collect_arrivals(const PatchStage& stage, TaskContext& task) const;
  /// Of species number `slot`. `waiting_records` are those that a stage without is_final leaves in transit.
  void collect_species(const PatchStage& stage, TaskContext& task, std::size_t slot,
                       std::span<const ConstBytes> parcels, ConstBytes waiting_records) const;

  TaskType round_task_ = 0;
  TaskType collect_task_ = 0;
};

/// Appends what must follow the kernel that has `outputs`: at once, or at the ends of its substep and subcycle.
void add_later_exchanges(Program& program, const std::string& kernel_name, const ParticleOutputs& outputs);

}  // namespace nudge::mesh
