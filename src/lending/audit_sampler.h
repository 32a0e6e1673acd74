// Chooses the tasks that run on two nodes only to be compared.
#pragma once

#include "lending/borrower.h"
#include "lending/loan_table.h"

namespace nudge {

/// An audited task runs in place as usual. Two more executions, here and on a partner, get different garbage in
/// payloads and on the stack.
class AuditSampler {
 public:
  /// `audit_fraction` is the share of tasks that are audited in addition to the default sample.
  AuditSampler(const EngineContext& context, const LoanCosts& costs, const EngineCore& core, LoanTable& loans,
               Borrower& borrower, double audit_fraction)
      : context_(context),
        costs_(costs),
        core_(core),
        loans_(loans),
        borrower_(borrower),
        audit_fraction_(audit_fraction) {}

  /// Without partners, both executions run on this node.
  void set_partners(std::vector<NodeId> partners);
  /// Adds to the budget of the default sample.
  void add_task_time(Duration cpu_time);
  /// Audits a random queued task if the budget covers it.
  void sample_task(const ActivationTable& table);
  /// If a sample is due, makes a random activation use the ready queue in its next step.
  void select_activation(const ActivationTable& table);
  /// True if an audit may be due at the start of any task of the ready queue.
  [[nodiscard]] bool awaits_task() const {
    return samples_every_start() || selected_id_.step > context_.counters.computed_step;
  }
  /// Thread-safe. False if on_task_start does nothing.
  [[nodiscard]] bool samples_every_start() const { return audit_fraction_ > 0; }
  /// See TaskLender.
  void on_task_start(Activation& activation, TaskIndex task);

 private:
  [[nodiscard]] bool is_sample_due() const;
  /// Nothing if the kernel has not run on this node.
  [[nodiscard]] std::optional<double> estimate_task_seconds(const Activation& activation, TaskIndex task) const;
  [[nodiscard]] Activation* draw_activation(const ActivationTable& table);
  [[nodiscard]] std::size_t draw_index(std::size_t count) const {
    return context_.platform.process.generate_random() % count;
  }

  const EngineContext& context_;
  const LoanCosts& costs_;
  const EngineCore& core_;
  LoanTable& loans_;
  Borrower& borrower_;
  double audit_fraction_;
  std::vector<NodeId> partners_;
  ActivationId selected_id_;
  std::uint32_t selected_stage_count_ = 0;  ///< Its compute stages before the one to audit.
  double budget_seconds_ = 0;
  double required_seconds_ = 0;  ///< The budget at which the next task is drawn.
};

}  // namespace nudge
