// Classic work stealing, for comparison: an idle node asks a victim for half of its work.
#include <algorithm>
#include <set>

#include "stealing/broker_tree.h"
#include "stealing/messages.h"
#include "stealing/patch_selection.h"
#include "stealing/policies.h"
#include "stealing/policy_base.h"

namespace nudge {
namespace {

/// The failed probes at each level of the hierarchy, and before a thief falls back on its lifelines.
constexpr std::uint32_t kProbesPerLevel = 2;
/// After this many failures in a row the thief waits between probes, twice as long each time.
constexpr std::uint32_t kProbesBeforeBackoff = 32;
constexpr std::uint32_t kMaxBackoffExponent = 10;
constexpr Duration kMinBackoff = std::chrono::microseconds(50);
/// The ticket of a migration over a lifeline. The ticket of any other answer is the id of a node to try next.
constexpr std::uint64_t kLifelineTicket = 0;

struct StealRequest {
  static constexpr MessageTraits kTraits = make_traits(StealingMessage::kStealRequest);
  bool is_lifeline = false;  ///< Stays pending until the victim has work.
  NUDGE_FIELDS(is_lifeline)
};

class ProbingPolicy final : public PolicyBase {
 public:
  ProbingPolicy(const PolicyContext& context, VictimChoice choice)
      : PolicyBase(context), choice_(choice), probe_timer_(context.platform.clock, [this] { send_probe(); }) {
    subscribe<StealRequest>([this](NodeId thief, const StealRequest& request) { handle_request(thief, request); });
  }

  void on_step_released(Step step) override {
    horizon_ = std::max(horizon_, step);
    serve_lifelines();
  }
  void on_worker_idle() override { probe_timer_.start_unless_pending(Duration::zero()); }
  void on_task_finished() override { failure_count_ = 0; }

 private:
  void begin_view() override {
    groups_ = list_enclosing_groups(get_view().get_slots(), get_rank());
    horizon_ = get_view().get_base_step() + 1;
    is_probing_ = false;
    failure_count_ = 0;
    busy_node_ = get_self();
    waiting_thieves_.clear();
    armed_lifelines_.clear();
    probe_timer_.start(Duration::zero());
  }
  void end_view() override { probe_timer_.cancel(); }

  void handle_arrival(NodeId victim, std::uint64_t ticket, std::size_t patch_count) override {
    if (ticket == kLifelineTicket) {
      armed_lifelines_.erase(victim);
    } else {
      is_probing_ = false;
      busy_node_ = NodeId{ticket};
    }
    failure_count_ = patch_count > 0 ? 0 : failure_count_ + 1;
    if (patch_count > 0) serve_lifelines();
    const std::uint32_t excess_count = failure_count_ - std::min(failure_count_, kProbesBeforeBackoff);
    probe_timer_.start(kMinBackoff * ((1U << std::min(excess_count, kMaxBackoffExponent)) - 1));
  }

  void send_probe() {
    if (is_probing_ || get_view().get_size() < 2 || get_member().is_draining) return;
    if (get_host().get_idle_worker_count() == 0) return;
    if (choice_ == VictimChoice::kLifeline && failure_count_ >= kProbesPerLevel) return arm_lifelines();
    is_probing_ = true;
    send(choose_victim(), StealRequest{});
  }

  [[nodiscard]] NodeId choose_victim() const {
    if (choice_ == VictimChoice::kTargeted && busy_node_ != get_self() && get_view().find_rank(busy_node_)) {
      return busy_node_;
    }
    const BrokerGroup* group = &groups_.back();
    if (choice_ == VictimChoice::kHierarchical) {
      group = &groups_[1 + failure_count_ / kProbesPerLevel % (groups_.size() - 1)];
    }
    while (group->end - group->begin < 2) ++group;
    const Rank size = group->end - group->begin;
    const Rank offset = 1 + get_context().platform.process.generate_random() % (size - 1);
    return get_view().get_id(group->begin + (get_rank() - group->begin + offset) % size);
  }

  /// The lifelines are the ranks at each power-of-two distance, cyclically.
  void arm_lifelines() {
    for (Rank distance = 1; distance < get_view().get_size(); distance *= 2) {
      const NodeId victim = get_view().get_id((get_rank() + distance) % get_view().get_size());
      if (armed_lifelines_.insert(victim).second) send(victim, StealRequest{.is_lifeline = true});
    }
  }

  void handle_request(NodeId thief, const StealRequest& request) {
    if (request.is_lifeline) {
      waiting_thieves_.push_back(thief);
      return serve_lifelines();
    }
    const std::vector<LocalPatch> patches = select_share(thief, 2);
    migrate_patches(patches, thief, (patches.empty() ? busy_node_ : get_self()).value);
  }

  void serve_lifelines() {
    for (; !waiting_thieves_.empty(); waiting_thieves_.pop_back()) {
      const std::vector<LocalPatch> patches = select_share(waiting_thieves_.back(), waiting_thieves_.size() + 1);
      if (patches.empty()) return;
      migrate_patches(patches, waiting_thieves_.back(), kLifelineTicket);
    }
  }

  /// Selects one of `share_count` equal shares of the work. A node with an idle worker has no ready task to spare.
  [[nodiscard]] std::vector<LocalPatch> select_share(NodeId thief, std::size_t share_count) {
    if (get_host().get_idle_worker_count() > 0) return {};
    const LoadSurvey survey = survey_patches(get_host(), {horizon_}, get_time(), get_link());
    charge_patch_visits(survey.patches.size());
    const float work = survey.work / static_cast<float>(share_count);
    return select_patches(survey, get_host(), {.victim = get_self(), .thief = thief, .work = work});
  }

  VictimChoice choice_;
  Timer probe_timer_;
  std::vector<BrokerGroup> groups_;
  Step horizon_;
  bool is_probing_ = false;
  std::uint32_t failure_count_ = 0;  ///< Since this node last had work.
  NodeId busy_node_;                 ///< The last victim that had work, or the one that a refusal named.
  std::vector<NodeId> waiting_thieves_;
  std::set<NodeId> armed_lifelines_;
};

}  // namespace

std::unique_ptr<StealingPolicy> create_probing_policy(const PolicyContext& context, VictimChoice choice) {
  return std::make_unique<ProbingPolicy>(context, choice);
}

}  // namespace nudge
