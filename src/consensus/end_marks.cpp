#include "consensus/end_marks.h"

#include "base/compute_window.h"

namespace nudge {
namespace {

/// The log takes over the marks whenever their node joins, so only stops without an epoch in between accumulate.
constexpr std::size_t kMaxEndMarkCount = 64;

}  // namespace

EndMarks list_possible_end_marks(Step logged_step, std::uint64_t commit_interval) {
  // The node has computed its part of `logged_step`, which was thus in the window after the last commit that it knew.
  const std::uint64_t window_steps = 2 * commit_interval + kExtraWindowSteps;
  EndMarks marks{logged_step};
  for (Step step{logged_step.value - logged_step.value % commit_interval};
       step != Step{} && step + window_steps >= logged_step; step = step - commit_interval) {
    marks.insert(step);
  }
  return marks;
}

EndMarks read_end_marks(Disk& disk) {
  const Buffer file = disk.read_if_present(kEndMarksFileName, 0, kMaxEndMarkCount * sizeof(Step)).value_or(Buffer{});
  EndMarks marks;
  for (std::size_t offset = 0; offset + sizeof(Step) <= file.size(); offset += sizeof(Step))
    marks.insert(decode<Step>({file.slice(offset, sizeof(Step))}));
  return marks;
}

BufferChain encode_end_marks(const EndMarks& marks) {
  Encoder encoder;
  std::size_t count = 0;
  for (auto step = marks.rbegin(); step != marks.rend() && count < kMaxEndMarkCount; ++step, ++count) encoder(*step);
  return encoder.take_chain();
}

}  // namespace nudge
