#include <map>

#include "stealing/policies.h"
#include "stealing/policy_base.h"

namespace nudge {
namespace {

/// A patch moves once per task that it runs, so the run makes progress. Some finished tasks also move a random patch,
/// which reaches the states between compute tasks.
class ShufflePolicy final : public PolicyBase {
 public:
  using PolicyBase::PolicyBase;

  void on_step_released(Step /*step*/) override { move_patches(false); }
  void on_task_finished() override { move_patches(true); }
  void on_worker_idle() override { move_patches(false); }

 private:
  void move_patches(bool moves_random_patch) {
    const std::vector<LocalPatch> patches = get_host().list_patches();
    if (patches.empty() || get_view().get_size() < 2) return;
    Process& process = get_context().platform.process;
    const std::size_t random_index = process.generate_random() % (kRandomMoveInterval * patches.size());
    std::map<Rank, std::vector<LocalPatch>> patches_by_thief;
    for (std::size_t index = 0; index < patches.size(); ++index) {
      const LocalPatch& patch = patches[index];
      if (!patch.is_movable || !(patch.cost->has_progressed || (moves_random_patch && index == random_index))) continue;
      const Rank offset = 1 + process.generate_random() % (get_view().get_size() - 1);
      patches_by_thief[(get_rank() + offset) % get_view().get_size()].push_back(patch);
    }
    for (const auto& [rank, batch] : patches_by_thief) migrate_patches(batch, get_view().get_id(rank), 0);
  }

  static constexpr std::size_t kRandomMoveInterval = 4;
};

}  // namespace

std::unique_ptr<StealingPolicy> create_shuffle_policy(const PolicyContext& context) {
  return std::make_unique<ShufflePolicy>(context);
}

}  // namespace nudge
