#include "lending/load_poll.h"

namespace nudge {
namespace {

/// The share of the root's time that polls may take.
constexpr double kMaxPollShare = 0.01;
constexpr double kPollMessagesPerChild = 3;

}  // namespace

struct LoadPoll::PollMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 5};
  Step step;
  NUDGE_FIELDS(step)
};

struct LoadPoll::PlansMessage {
  static constexpr MessageTraits kTraits{Protocol::kStealing, 7};
  Step step;
  MemberPlans plans;
  NUDGE_FIELDS(step, plans)
};

LoadPoll::LoadPoll(Clock& clock, Messenger& messenger, const LoanCosts& costs, LoadExchange& exchange)
    : clock_(clock),
      messenger_(messenger),
      costs_(costs),
      exchange_(exchange),
      loads_(messenger, tree_,
             {.on_root_update = std::bind_front(&LoadPoll::finish_poll, this),
              .accept_report =
                  [this](Step step, NodeId, const RankedLoads& loads) {
                    exchange_.add_loads(loads, step, tree_);
                    return true;
                  },
              .merge_reports = [this](Step, const auto&) { return exchange_.take_unsent_loads(); }}) {
  messenger.subscribe<PollMessage>([this](NodeId, const PollMessage& poll) { answer_poll(poll); });
  messenger.subscribe<PlansMessage>([this](NodeId, PlansMessage message) { spread_plans(std::move(message)); });
}

void LoadPoll::on_view(const View& view) {
  tree_ = find_tree_position(view, messenger_.get_self());
  loads_.on_view();
  newest_step_ = std::max(newest_step_, view.get_base_step() + 1);
  plans_step_ = newest_step_;
  next_poll_time_ = {};
}

void LoadPoll::on_step(Step step) {
  if (step <= newest_step_) return;
  newest_step_ = step;
  // A lagged reduction ends up to two steps after its own has begun.
  if (tree_.parent || tree_.children.empty() || step <= plans_step_ + 2) return;
  if (clock_.get_time() < next_poll_time_) return;
  next_poll_time_ = TimePoint::max();
  messenger_.send(messenger_.get_self(), PollMessage{step});
}

void LoadPoll::answer_poll(const PollMessage& poll) {
  messenger_.send_to_all(tree_.children, poll);
  exchange_.add_loads({{tree_.rank, exchange_.predict_load()}}, poll.step, tree_);
  loads_.set_own_report(poll.step, {});
  loads_.forward_reports();
}

void LoadPoll::finish_poll(Step step) {
  const double message_count = kPollMessagesPerChild * static_cast<double>(tree_.children.size());
  next_poll_time_ = clock_.get_time() + from_seconds(message_count * costs_.get_message_seconds() / kMaxPollShare);
  // Only a reduction postpones the next poll.
  const Step reduction_step = plans_step_;
  spread_plans({step});
  plans_step_ = reduction_step;
}

void LoadPoll::spread_plans(PlansMessage message) {
  loads_.close_round(message.step);
  exchange_.add_plans(message.plans, message.step);
  for (std::size_t index = tree_.children.size(); index-- > 0;) {
    messenger_.send(tree_.children[index],
                    PlansMessage{message.step, select_plans(message.plans, tree_.get_child_subtree(index))});
  }
  exchange_.apply_plan(message.plans);
}

}  // namespace nudge
