// An ordered map that takes a few bytes per entry if adjacent entries are similar.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/check.h"

namespace nudge {

/// The entries are in sorted *blocks*. Each 64-bit word of an entry is predicted to change as it did in the preceding
/// one. An entry is encoded as a byte with a bit for each mispredicted word, and the differences of those as varints.
/// Each operation decodes one block.
template <typename Key, typename Value>
class PackedMap {
 public:
  [[nodiscard]] bool is_empty() const { return blocks_.empty(); }

  [[nodiscard]] std::optional<Value> find_value(const Key& key) const {
    const auto block = blocks_.lower_bound(key);
    if (block == blocks_.end()) return std::nullopt;
    for (BlockReader reader{block->second};;) {
      const Entry entry = reader.read_entry();
      if (entry.key >= key) return entry.key == key ? std::optional(entry.value) : std::nullopt;
    }
  }

  /// `key` is absent.
  void add_value(const Key& key, const Value& value) {
    std::vector<Entry> entries;
    if (!is_empty()) entries = take_block(blocks_.lower_bound(std::min(key, blocks_.rbegin()->first)));
    entries.insert(std::ranges::lower_bound(entries, key, {}, &Entry::key), {key, value});
    const std::size_t split_index = entries.size() > kMaxEntriesPerBlock ? entries.size() / 2 : 0;
    add_block(std::span(entries).first(split_index));
    add_block(std::span(entries).subspan(split_index));
  }

  /// Erases `key`, which is present.
  Value take_value(const Key& key) {
    std::vector<Entry> entries = take_block(blocks_.lower_bound(key));
    const auto found = std::ranges::lower_bound(entries, key, {}, &Entry::key);
    NUDGE_CHECK(found->key == key);
    const Value value = found->value;
    entries.erase(found);
    add_block(entries);
    return value;
  }

  /// Erases the first entries while `predicate` holds for their keys, and passes each value to `on_erase`.
  template <typename Predicate, typename Callback>
  void erase_prefix(const Predicate& predicate, const Callback& on_erase) {
    while (!is_empty()) {
      const std::vector<Entry> entries = take_block(blocks_.begin());
      auto entry = entries.begin();
      for (; entry != entries.end() && predicate(entry->key); ++entry) on_erase(entry->value);
      if (entry != entries.end()) return add_block({entry, entries.end()});
    }
  }

 private:
  struct Entry {
    Key key;
    Value value;
  };
  static constexpr std::size_t kMaxEntriesPerBlock = 96;
  static constexpr std::size_t kWordCount = sizeof(Entry) / sizeof(std::uint64_t);
  static constexpr std::size_t kMaxVarintBytes = 10;
  static_assert(std::has_unique_object_representations_v<Entry> && kWordCount <= 8);

  using Words = std::array<std::uint64_t, kWordCount>;
  using Blocks = absl::btree_map<Key, std::vector<std::uint8_t>>;

  struct BlockReader {
    Entry read_entry() {
      for (unsigned mask = bytes[offset++]; mask != 0; mask &= mask - 1) {
        std::uint64_t zigzag = 0;
        for (unsigned shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
          byte = bytes[offset++];
          zigzag |= std::uint64_t{byte & 0x7FU} << shift;
        }
        differences[static_cast<std::size_t>(std::countr_zero(mask))] = (zigzag >> 1U) ^ -(zigzag & 1U);
      }
      for (std::size_t index = 0; index < kWordCount; ++index) words[index] += differences[index];
      return std::bit_cast<Entry>(words);
    }

    std::span<const std::uint8_t> bytes;
    std::size_t offset = 0;
    Words words{};
    Words differences{};
  };

  std::vector<Entry> take_block(Blocks::iterator block) {
    NUDGE_CHECK(block != blocks_.end());
    std::vector<Entry> entries;
    entries.reserve(kMaxEntriesPerBlock + 1);
    for (BlockReader reader{block->second}; reader.offset < reader.bytes.size();)
      entries.push_back(reader.read_entry());
    blocks_.erase(block);
    return entries;
  }

  void add_block(std::span<const Entry> entries) {
    if (entries.empty()) return;
    encoding_buffer_.resize(kMaxEntriesPerBlock * (1 + kWordCount * kMaxVarintBytes));
    auto output = encoding_buffer_.begin();
    Words previous_words{};
    Words differences{};
    for (const Entry& entry : entries) {
      const auto words = std::bit_cast<Words>(entry);
      std::uint8_t& mask = *output++ = 0;
      for (std::size_t index = 0; index < kWordCount; ++index) {
        const std::uint64_t difference = words[index] - previous_words[index];
        if (std::exchange(differences[index], difference) == difference) continue;
        mask |= static_cast<std::uint8_t>(1U << index);
        std::uint64_t zigzag = (difference << 1U) ^ -(difference >> 63U);
        for (; zigzag >= 0x80; zigzag >>= 7U) *output++ = static_cast<std::uint8_t>(zigzag | 0x80U);
        *output++ = static_cast<std::uint8_t>(zigzag);
      }
      previous_words = words;
    }
    blocks_.try_emplace(entries.back().key, encoding_buffer_.begin(), output);
  }

  Blocks blocks_;  ///< By their last key. None is empty.
  std::vector<std::uint8_t> encoding_buffer_;
};

}  // namespace nudge
