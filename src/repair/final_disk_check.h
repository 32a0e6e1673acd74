// Probes every member's disk after the final step. A disk that has just begun to hang still counts as a copy.
#pragma once

#include "repair/auditor.h"

namespace nudge {

class FinalDiskCheck {
 public:
  FinalDiskCheck(StorageContext& context, const ReplicaStore& store, Auditor& auditor);

  void on_view();
  void on_commit();
  /// On any member: true once the log says that all disks have answered, or that their copies are restored elsewhere.
  [[nodiscard]] bool is_complete() const;

 private:
  struct ProbeResult {
    bool has_problem = false;
    void merge_result(const ProbeResult& other) { has_problem |= other.has_problem; }
    NUDGE_FIELDS(has_problem)
  };

  /// Differs between invocations.
  [[nodiscard]] std::string format_invocation_id() const;
  void log_completion();

  StorageContext& context_;
  Auditor& auditor_;
  TreeRequest<Step, ProbeResult, create_traits(StorageMessage::kFinalProbeRequest)> wave_;
  bool is_started_ = false;  ///< In this epoch.
};

}  // namespace nudge
