#include "engine/checkpoint_scheduler.h"

#include <fmt/ranges.h>

#include <sstream>

#include "consensus/variable.h"

namespace nudge {
namespace {

struct CheckpointRequest {
  static constexpr MessageTraits kTraits{Protocol::kRouting, 13};
  Step base_step;
  NUDGE_FIELDS(base_step)
};

std::string format_extra_checkpoints(const ExtraCheckpoints& checkpoints) {
  return fmt::format("{} {} {}", checkpoints.epoch, checkpoints.base_step, fmt::join(checkpoints.steps, " "));
}

ExtraCheckpoints parse_extra_checkpoints(const std::string& text) {
  ExtraCheckpoints checkpoints;
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  stream >> checkpoints.epoch.value >> checkpoints.base_step.value;
  for (Step step; stream >> step.value;) checkpoints.steps.insert(step);
  return checkpoints;
}

constexpr Variable<ExtraCheckpoints> kExtraCheckpointsVariable{"storage/extra_checkpoints",
                                                               {format_extra_checkpoints, parse_extra_checkpoints}};

}  // namespace

CheckpointScheduler::CheckpointScheduler(const EngineContext& context, Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      suspension_request_(context.messenger, tree_, [this](Step base_step, const auto& on_result) {
        on_result(Suspension{suspend_steps(base_step)});
      }) {
  context.messenger.subscribe<CheckpointRequest>([this](NodeId, CheckpointRequest request) {
    received_base_step_ = std::max(received_base_step_, std::optional(request.base_step));
    serve_next_request();
  });
}

void CheckpointScheduler::on_view(const View& view) {
  epoch_ = view.get_epoch();
  tree_ = find_tree_position(view, context_.messenger.get_self());
  root_ = view.get_id(0);
  suspending_base_step_ = received_base_step_ = started_base_step_ = std::nullopt;
  logged_ = kExtraCheckpointsVariable.get_value(context_.control.get_variables());
  callbacks_.on_checkpoints(logged_, true);
}

void CheckpointScheduler::on_status_change() {
  if (epoch_ == Epoch{}) return;
  ExtraCheckpoints logged = kExtraCheckpointsVariable.get_value(context_.control.get_variables());
  // An entry of another epoch is left to on_view.
  if (logged.epoch != epoch_ || is_served(logged.base_step)) return;
  logged_ = std::move(logged);
  callbacks_.on_checkpoints(logged_, is_served(suspending_base_step_));
  serve_next_request();
}

void CheckpointScheduler::request_checkpoint(Step durable_step) {
  if (epoch_ == Epoch{} || is_served(durable_step) || suspending_base_step_ >= durable_step) return;
  // The steps that began until the root's reply would all precede the checkpoint.
  std::ignore = suspend_steps(durable_step);
  context_.messenger.send(root_, CheckpointRequest{durable_step});
}

Step CheckpointScheduler::suspend_steps(Step base_step) {
  suspending_base_step_ = std::max(suspending_base_step_, std::optional(base_step));
  return callbacks_.suspend_steps();
}

void CheckpointScheduler::serve_next_request() {
  if (is_served(received_base_step_) || !is_served(started_base_step_)) return;
  started_base_step_ = received_base_step_;
  const Step base_step = received_base_step_.value();
  suspension_request_.send_request(base_step, [this, base_step](Suspension suspension) {
    ExtraCheckpoints checkpoints{epoch_, base_step, {logged_.steps.upper_bound(base_step), logged_.steps.end()}};
    checkpoints.steps.insert(suspension.last_step + 1);
    context_.platform.process.log(
        LogLevel::kDebug, fmt::format("a node requests a checkpoint after step {}, which will be step {}", base_step,
                                      suspension.last_step + 1));
    context_.control.submit_variable(kExtraCheckpointsVariable.create_command(checkpoints, epoch_));
  });
}

}  // namespace nudge
