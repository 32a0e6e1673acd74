#include "recovery/recomputation_verifier.h"

#include "recovery/recomputation.h"

namespace nudge {

void RecomputationVerifier::on_view() {
  lookup_.cancel_lookup();
  queued_steps_.clear();
  can_verify_ = false;
}

void RecomputationVerifier::on_recovery_complete() {
  can_verify_ = true;
  awaited_reductions_ = context_.control.get_recovery_point().checkpoint.reductions;
  verify_next_steps();
}

void RecomputationVerifier::add_step(CommitRecord computed, bool is_stored) {
  queued_steps_.push_back({std::move(computed), is_stored});
  verify_next_steps();
}

void RecomputationVerifier::verify_next_steps() {
  if (!can_verify_ || lookup_.is_active() || queued_steps_.empty()) return;
  lookup_.find_commit(queued_steps_.front().record.step, [this](const CommitRecord& logged) {
    if (const std::string error = compare_with_commit(logged, queued_steps_.front().record); !error.empty()) {
      can_verify_ = false;
      return context_.control.report_failure(error);
    }
    accept_first_step();
    verify_next_steps();
  });
}

void RecomputationVerifier::accept_first_step() {
  const auto [record, is_stored] = std::move(queued_steps_.front());
  queued_steps_.pop_front();
  if (!is_stored) return context_.storage.release_recomputed_step(record.step);
  std::ranges::copy(record.reductions, std::back_inserter(awaited_reductions_));
  CommitRecord checkpoint = add_awaited_reductions(record, awaited_reductions_);
  awaited_reductions_ = checkpoint.reductions;
  context_.control.propose_checkpoint(context_.messenger.get_epoch(), std::move(checkpoint));
}

}  // namespace nudge
