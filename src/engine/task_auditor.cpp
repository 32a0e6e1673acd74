#include "engine/task_auditor.h"

#include <cmath>
#include <memory>

#include "graph/task_replay.h"

namespace nudge {

struct TaskAuditor::AuditRequest {
  static constexpr MessageTraits kTraits{Protocol::kMigration, 2, Lane::kBulk};
  BufferChain encoded_execution;
  TaskIndex task = 0;
  std::string description;
  Hash128 effects_hash;
  NUDGE_FIELDS(encoded_execution, task, description, effects_hash)
};

TaskAuditor::TaskAuditor(const EngineContext& context, Dispatcher& dispatcher, double audit_fraction)
    : context_(context), dispatcher_(dispatcher) {
  context.messenger.subscribe<AuditRequest>(
      [this](NodeId, AuditRequest request) { check_request(std::move(request)); });
  if (audit_fraction <= 0) return;
  dispatcher.set_task_inspector([this, audit_fraction](Activation& activation, TaskIndex task) {
    const double sample = std::ldexp(static_cast<double>(context_.platform.process.generate_random() >> 11U), -53);
    if (sample < audit_fraction) start_audit(activation, task);
  });
}

void TaskAuditor::on_view(const View& view) {
  partner_ = view.get_id((view.find_rank(context_.messenger.get_self()).value() + 1) % view.get_size());
}

void TaskAuditor::start_audit(Activation& activation, TaskIndex task) {
  const auto request = std::make_shared<AuditRequest>(
      AuditRequest{encode(activation.execution), task, activation.execution.describe_task(context_.application, task)});
  activation.execution.prepare_writes();
  dispatcher_.submit_job({[this, request] {
                            request->effects_hash = replay_task(context_.application, request->encoded_execution,
                                                                request->task, std::byte{0});
                          },
                          [this, request] { context_.messenger.send(partner_, *request); }});
}

void TaskAuditor::check_request(AuditRequest request) {
  dispatcher_.submit_job({[this, request = std::move(request)] {
                            if (replay_task(context_.application, request.encoded_execution, request.task,
                                            std::byte{0x7f}) != request.effects_hash) {
                              throw_error("{} is nondeterministic: its executions on two nodes disagree",
                                          request.description);
                            }
                          },
                          [] {}});
}

}  // namespace nudge
