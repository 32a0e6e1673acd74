#include "consensus/end_marks.h"

namespace nudge {
namespace {

/// The log takes over the marks whenever their node joins, so only stops without an epoch in between accumulate.
constexpr std::size_t kMaxEndMarkCount = 64;

}  // namespace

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
