// Finds nondeterministic kernels by running a sample of tasks on two nodes.
#pragma once

#include "engine/dispatcher.h"

namespace nudge {

/// An audited task runs on a copy of its patch here and on the next member, with different garbage in payloads and on
/// the stack. If the effects differ, the run fails.
class TaskAuditor {
 public:
  TaskAuditor(const EngineContext& context, Dispatcher& dispatcher, double audit_fraction);

  void on_view(const View& view);

 private:
  struct AuditRequest;

  void start_audit(Activation& activation, TaskIndex task);
  void check_request(AuditRequest request);

  const EngineContext& context_;
  Dispatcher& dispatcher_;
  NodeId partner_;
};

}  // namespace nudge
