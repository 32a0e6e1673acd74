#include "graph/input_guard.h"

#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace nudge {
namespace {

constexpr std::size_t kSliceCount = 16;
constexpr std::size_t kSliceBytes = kCacheLineBytes;
constexpr std::array<std::byte, 16 << 10> kZeros{};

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
  /// Its fixed size lets the compiler inline the copy and the comparison.
  struct Slice {
    Slice(InputName input_name, const std::byte* address) : name(input_name), source(address) {
      std::memcpy(copy.data(), source, kSliceBytes);
    }

    [[nodiscard]] bool has_changed() const {
      std::uint64_t difference = 0;
      for (std::size_t index = 0; index < copy.size(); ++index) {
        std::uint64_t word = 0;
        std::memcpy(&word, source + index * sizeof word, sizeof word);
        difference |= word ^ copy[index];
      }
      return difference != 0;
    }

    InputName name;
    const std::byte* source;
    std::array<std::uint64_t, kSliceBytes / sizeof(std::uint64_t)> copy;
  };

  void add_copy(InputName name, ConstBytes bytes) {
    whole_inputs.emplace_back(name, bytes);
    copies.insert(copies.end(), bytes.data(), bytes.data() + bytes.size());
  }
  /// In an audit, a large block has zeros outside the task's ranges.
  void add_nonzero_copies(InputName name, ConstBytes bytes) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += kZeros.size()) {
      const ConstBytes piece = bytes.subspan(offset, std::min(kZeros.size(), bytes.size() - offset));
      if (std::memcmp(piece.data(), kZeros.data(), piece.size()) == 0) {
        zero_pieces.emplace_back(name, piece);
      } else {
        add_copy(name, piece);
      }
    }
  }

  std::vector<Slice> slices;
  std::vector<std::pair<InputName, ConstBytes>> zero_pieces;
  std::vector<std::pair<InputName, ConstBytes>> whole_inputs;
  std::vector<std::byte> copies;  ///< Of the whole inputs, concatenated.
};

InputGuard::Snapshot& InputGuard::get_thread_snapshot() {
  thread_local Snapshot snapshot;
  return snapshot;
}

InputGuard::InputGuard(bool is_exhaustive, std::uint64_t sample_seed)
    : snapshot_(get_thread_snapshot()), is_exhaustive_(is_exhaustive), sample_seed_(mix_bits(sample_seed)) {
  snapshot_.whole_inputs.clear();
  snapshot_.zero_pieces.clear();
  snapshot_.slices.clear();
  snapshot_.copies.clear();
}

InputGuard::~InputGuard() {
  if (is_exhaustive_) snapshot_.copies = std::vector<std::byte>();
}

void InputGuard::add_input(InputName name, ConstBytes bytes) const {
  if (bytes.empty()) return;
  const bool is_message = name.kind == InputName::Kind::kMessage;
  if (bytes.size() <= (is_message ? kSliceBytes - 1 : kMaxWholeInputBytes)) return snapshot_.add_copy(name, bytes);
  if (is_exhaustive_) return snapshot_.add_nonzero_copies(name, bytes);
  const std::size_t slice_count = is_message ? 1 : kSliceCount;
  const std::size_t stride_bytes = bytes.size() / kSliceCount;
  const std::size_t first_offset = sample_seed_ % (bytes.size() - (slice_count - 1) * stride_bytes);
  const auto get_slice = [&](std::size_t index) {
    const std::size_t aligned_offset = (first_offset + index * stride_bytes) / kSliceBytes * kSliceBytes;
    return bytes.data() + std::min(aligned_offset, bytes.size() - kSliceBytes);
  };
  for (std::size_t index = 1; index < slice_count; ++index) __builtin_prefetch(get_slice(index));
  for (std::size_t index = 0; index < slice_count; ++index) snapshot_.slices.emplace_back(name, get_slice(index));
}

void InputGuard::verify_inputs(const Application& application) const {
  std::optional<InputName> changed_input;
  const auto restore_bytes = [&](InputName name, ConstBytes bytes, const void* copy) {
    if (std::memcmp(bytes.data(), copy, bytes.size()) == 0) return;
    std::memcpy(const_cast<std::byte*>(bytes.data()), copy, bytes.size());
    if (!changed_input) changed_input = name;
  };
  const std::byte* copy = snapshot_.copies.data();
  for (const auto& [name, bytes] : snapshot_.whole_inputs) {
    restore_bytes(name, bytes, copy);
    copy += bytes.size();
  }
  for (const auto& [name, bytes] : snapshot_.zero_pieces) restore_bytes(name, bytes, kZeros.data());
  for (const Snapshot::Slice& slice : snapshot_.slices) {
    if (slice.has_changed()) restore_bytes(slice.name, {slice.source, kSliceBytes}, slice.copy.data());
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
