#include "lending/load_poll.h"

namespace nudge {
namespace {

/// The share of the root's time that polls may take.
constexpr double kMaxPollShare = 0.01;
constexpr double kPollMessagesPerChild = 3;

}  // namespace

struct LoadPoll::LoadsMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 7};
  std::vector<PredictedLoad> loads;
  NUDGE_FIELDS(loads)
};

LoadPoll::LoadPoll(const EngineContext& context, const LoanCosts& costs, TaskLender& lender)
    : context_(context),
      costs_(costs),
      lender_(lender),
      wave_(context.messenger, tree_, [this](const Request&, const auto& callback) {
        callback(Result{{{tree_.rank, lender_.predict_load()}}});
      }) {
  context.messenger.subscribe<LoadsMessage>([this](NodeId, const LoadsMessage& message) { spread_loads(message); });
}

void LoadPoll::on_view(const View& view) {
  tree_ = find_tree_position(view, context_.messenger.get_self());
  newest_step_ = std::max(newest_step_, view.get_base_step() + 1);
  loads_step_ = newest_step_;
  next_poll_time_ = {};
}

void LoadPoll::on_step(Step step) {
  if (step <= newest_step_) return;
  newest_step_ = step;
  // A lagged reduction ends up to two steps after its own has begun.
  if (tree_.parent || tree_.children.empty() || step <= loads_step_ + 2) return;
  if (context_.platform.clock.get_time() < next_poll_time_) return;
  next_poll_time_ = TimePoint::max();
  wave_.send_request({step}, [this](const Result& result) {
    const double message_count = kPollMessagesPerChild * static_cast<double>(tree_.children.size());
    next_poll_time_ =
        context_.platform.clock.get_time() + from_seconds(message_count * costs_.get_message_seconds() / kMaxPollShare);
    LoadsMessage message{std::vector<PredictedLoad>(tree_.subtree_end)};
    for (const auto& [rank, load] : result.loads) {
      if (rank < message.loads.size()) message.loads[rank] = load;
    }
    // Only a reduction postpones the next poll.
    const Step reduction_step = loads_step_;
    spread_loads(message);
    loads_step_ = reduction_step;
  });
}

void LoadPoll::spread_loads(const LoadsMessage& message) {
  context_.messenger.send_to_all(tree_.children, message);
  lender_.on_loads(message.loads);
}

}  // namespace nudge
