#include "graph/input_guard.h"

#include <cstring>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace nudge {
namespace {

constexpr std::size_t kSliceCount = 16;
constexpr std::size_t kSliceBytes = 128;

std::string describe_input(const Application& application, InputName name) {
  switch (name.kind) {
    case InputName::Kind::kBlock:
      return describe_block(application, static_cast<BlockId>(name.number));
    case InputName::Kind::kMessage:
      return fmt::format("the received message with tag {}", name.number);
    case InputName::Kind::kReduction:
      return fmt::format("the result of reduction round {}", name.number);
    default:
      return "the descriptor";
  }
}

}  // namespace

struct InputGuard::Snapshot {
  std::vector<std::pair<InputName, ConstBytes>> slices;
  std::vector<std::byte> copies;  ///< Of the slices, concatenated.
};

InputGuard::Snapshot& InputGuard::get_thread_snapshot() {
  thread_local Snapshot snapshot;
  return snapshot;
}

InputGuard::InputGuard(bool is_exhaustive, std::uint64_t sample_seed)
    : snapshot_(get_thread_snapshot()), is_exhaustive_(is_exhaustive), sample_seed_(sample_seed) {
  snapshot_.slices.clear();
  snapshot_.copies.clear();
}

void InputGuard::add_input(InputName name, ConstBytes bytes) const {
  const auto add_slice = [&](ConstBytes slice) {
    snapshot_.slices.emplace_back(name, slice);
    snapshot_.copies.insert(snapshot_.copies.end(), slice.begin(), slice.end());
  };
  if (bytes.empty()) return;
  const bool is_message = name.kind == InputName::Kind::kMessage;
  if (is_exhaustive_ || bytes.size() <= (is_message ? kSliceBytes : kMaxWholeInputBytes)) return add_slice(bytes);
  const std::size_t slice_count = is_message ? 1 : kSliceCount;
  const std::size_t stride_bytes = bytes.size() / slice_count;
  const std::size_t max_first_offset = bytes.size() - (slice_count - 1) * stride_bytes - kSliceBytes;
  const std::size_t first_offset = mix_bits(sample_seed_) % (max_first_offset + 1);
  for (std::size_t index = 1; index < slice_count; ++index) {
    prefetch_bytes(bytes.subspan(first_offset + index * stride_bytes, kSliceBytes));
  }
  for (std::size_t index = 0; index < slice_count; ++index) {
    add_slice(bytes.subspan(first_offset + index * stride_bytes, kSliceBytes));
  }
}

void InputGuard::verify_inputs(const Application& application) const {
  std::optional<InputName> changed_input;
  const std::byte* copy = snapshot_.copies.data();
  for (const auto& [name, slice] : snapshot_.slices) {
    if (std::memcmp(slice.data(), copy, slice.size()) != 0) {
      std::memcpy(const_cast<std::byte*>(slice.data()), copy, slice.size());
      if (!changed_input) changed_input = name;
    }
    copy += slice.size();
  }
  if (!changed_input) return;
  throw_error(
      "write to an input: {} changed in bytes that the task may only read. Declare the write, or work on a copy",
      describe_input(application, *changed_input));
}

std::string describe_block(const Application& application, BlockId block) {
  const std::string name = application.get_block_name(block);
  return name.empty() ? fmt::format("block {}", block) : fmt::format("block {} ({})", block, name);
}

}  // namespace nudge
