// Finds a task's writes to bytes that it may only read. Fortran and C casts ignore const.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "nudge/core.h"

namespace nudge {

/// Names a read-only input of a task.
struct InputName {
  enum class Kind : std::uint8_t { kBlock, kDescriptor, kMessage, kReduction };
  Kind kind = Kind::kBlock;
  std::uint64_t number = 0;  ///< The block id, message tag or reduction round.
};

/// Copies inputs before a task and compares them afterwards. A thread has one guard at a time.
class InputGuard {
 public:
  /// Of a larger input, only evenly spaced slices are compared, unless the guard is exhaustive. Of a message, which no
  /// record shares, only one slice is.
  static constexpr std::size_t kMaxWholeInputBytes = 8 << 10;

  /// `sample_seed` selects the slices.
  InputGuard(bool is_exhaustive, std::uint64_t sample_seed);
  InputGuard(InputGuard&& other) noexcept
      : snapshot_(other.snapshot_),
        is_exhaustive_(std::exchange(other.is_exhaustive_, false)),
        sample_seed_(other.sample_seed_) {}
  /// Frees the copies of an exhaustive guard, which every worker would otherwise keep.
  ~InputGuard();

  /// `bytes` stay valid until verify_inputs.
  void add_input(InputName name, ConstBytes bytes) const;
  /// Throws Error that names an input which has changed. Restores the compared bytes first, because records and other
  /// patches may share them.
  void verify_inputs(const Application& application) const;

 private:
  struct Snapshot;

  Snapshot& snapshot_;
  bool is_exhaustive_;
  std::uint64_t sample_seed_;

  [[nodiscard]] static Snapshot& get_thread_snapshot();
};

/// The block's id, and its name if the application has one.
[[nodiscard]] std::string describe_block(const Application& application, BlockId block);

}  // namespace nudge
