// Promise: every timestep's output is bit-identical to the single-node reference.
#pragma once

#include "simulator/checkers/checker.h"
#include "simulator/checkers/expected_run.h"

namespace nudge {

/// Compares every commit on every node. DurabilityChecker compares the stored bytes.
class BitIdentityChecker final : public Checker {
 public:
  explicit BitIdentityChecker(const ExpectedRun& expected) : Checker("bit identity"), expected_(expected) {}

  void on_commit(Machine& machine, const CommitRecord& commit) override {
    const auto step = expected_.steps.find(commit.step);
    if (step == expected_.steps.end()) {
      return report_violation("{} commits step {}, which the reference does not", machine.get_name(), commit.step);
    }
    const CommitRecord& expected = step->second.commit;
    if (commit.digest != expected.digest || commit.patch_count != expected.patch_count ||
        commit.size_bytes != expected.size_bytes) {
      report_violation("{} commits step {} as {} with {} patches of {} bytes; the reference has {} with {} of {}",
                       machine.get_name(), commit.step, format_hex(commit.digest), commit.patch_count,
                       commit.size_bytes, format_hex(expected.digest), expected.patch_count, expected.size_bytes);
    } else if (flatten_chain(encode(commit.reductions)) != flatten_chain(encode(expected.reductions))) {
      report_violation("{} commits step {} with other reduction results than the reference", machine.get_name(),
                       commit.step);
    }
  }

 private:
  const ExpectedRun& expected_;
};

}  // namespace nudge
