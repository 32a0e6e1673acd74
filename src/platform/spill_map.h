// A map whose values go to SpillFiles beyond a memory limit.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>

#include "base/codec.h"
#include "base/lz4_block.h"
#include "platform/packed_map.h"
#include "platform/spill_files.h"

namespace nudge {

/// Collects the values in *parts*, in the order of their addition, and spills the oldest parts. The keys stay in
/// memory, beyond a limit in compressed form. `Key` is ordered by its member `step` first.
template <typename Key, typename Value>
class SpillMap {
 public:
  using Values = std::vector<Value>;

  /// The parts in memory take about half of `base_resident_bytes`. `on_load` follows each read that load_value starts,
  /// and gets the values of the part, erased ones too.
  SpillMap(SpillFiles& files, std::uint64_t base_resident_bytes, std::function<void(const Values&)> on_load)
      : files_(files), base_resident_bytes_(base_resident_bytes), on_load_(std::move(on_load)) {}

  /// Ignored if `key` is present. `payload_bytes` is what `value` holds outside itself.
  void add_value(const Key& key, Value value, std::uint64_t payload_bytes) {
    if (contains(key)) return;
    Part& part = parts_[open_serial_];
    const Location location{.index = static_cast<std::uint32_t>(part.values->size()), .serial = open_serial_};
    if (locations_.size() < base_resident_bytes_ / kBaseBytesPerUnpackedKey) {
      locations_.emplace(key, location);
    } else {
      packed_locations_.add_value(key, location);
    }
    part.values->push_back(std::move(value));
    ++part.key_count;
    // The factor covers the spare capacity of the vector, and the allocation of the payload.
    const std::uint64_t value_bytes = 2 * sizeof(Value) + payload_bytes;
    part.size_bytes += value_bytes;
    size_bytes_ += value_bytes;
    unspilled_bytes_ += value_bytes;
    if (part.size_bytes >= base_resident_bytes_ / kPartsPerBase) close_open_part();
  }

  [[nodiscard]] bool is_empty() const { return locations_.empty() && packed_locations_.is_empty(); }
  /// Of the parts that have a value, spilled or not.
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  /// Of those without a file.
  [[nodiscard]] std::uint64_t get_unspilled_bytes() const { return unspilled_bytes_; }
  [[nodiscard]] bool contains(const Key& key) const { return find_location(key).has_value(); }
  /// Null if `key` is absent or spilled. Valid until the map changes.
  [[nodiscard]] const Value* find_resident(const Key& key) const {
    const std::optional<Location> location = find_location(key);
    if (!location) return nullptr;
    const Part& part = parts_.at(location->serial);
    return part.values ? &part.values->at(location->index) : nullptr;
  }

  /// Starts to read the value, and returns true, if it is spilled. It may be spilled again after `on_load`.
  bool load_value(const Key& key) {
    const std::optional<Location> location = find_location(key);
    if (!location) return false;
    const std::uint32_t serial = location->serial;
    Part& part = parts_.at(serial);
    if (part.values) return false;
    if (!std::exchange(part.is_loading, true))
      read_part(serial, [this, serial](Values values) { cache_part(serial, std::move(values)); });
    return true;
  }

  /// `key` is present.
  void erase_value(const Key& key) {
    const auto unpacked = locations_.extract(key);
    release_location(unpacked ? unpacked.mapped() : packed_locations_.take_value(key));
  }
  void drop_steps_through(Step step) {
    while (!locations_.empty() && locations_.begin()->first.step <= step)
      release_location(locations_.extract(locations_.begin()).mapped());
    packed_locations_.erase_prefix([step](const Key& key) { return key.step <= step; },
                                   [this](Location location) { release_location(location); });
  }

  /// Appends the values of the parts without a file to `values`, erased ones too. Returns the serials of the others.
  [[nodiscard]] std::deque<std::uint32_t> list_parts(Values& values) const {
    std::deque<std::uint32_t> serials;
    for (const auto& [serial, part] : parts_)
      part.file ? serials.push_back(serial)
                : void(values.insert(values.end(), part.values->begin(), part.values->end()));
    return serials;
  }
  [[nodiscard]] bool has_part(std::uint32_t serial) const { return parts_.contains(serial); }
  /// For a part with a file. `on_read` gets no values if all have been erased meanwhile.
  void read_part(std::uint32_t serial, std::function<void(Values)> on_read) {
    files_.read_file(parts_.at(serial).file.value(), [on_read = std::move(on_read)](const std::optional<Buffer>& body) {
      on_read(body ? decode_part(*body) : Values{});
    });
  }

 private:
  static constexpr std::uint64_t kPartsPerBase = 16;
  static constexpr std::uint64_t kBaseBytesPerUnpackedKey = 64;

  struct Location {
    std::uint32_t index = 0;
    std::uint32_t serial = 0;
  };
  struct Part {
    std::shared_ptr<Values> values = std::make_shared<Values>();  ///< Null while it is only in `file`.
    std::optional<SpillFiles::File> file;
    std::uint64_t size_bytes = 0;
    std::size_t key_count = 0;
    bool is_loading = false;
  };
  /// Parts in memory, oldest first.
  struct PartQueue {
    std::deque<std::pair<std::uint32_t, std::uint64_t>> entries;  ///< Serials and sizes.
    std::uint64_t size_bytes = 0;

    void push_part(std::uint32_t serial, std::uint64_t part_bytes) {
      entries.emplace_back(serial, part_bytes);
      size_bytes += part_bytes;
    }
    void erase_part(std::uint32_t serial) {
      const auto found = std::ranges::find(entries, serial, &std::pair<std::uint32_t, std::uint64_t>::first);
      if (found == entries.end()) return;
      size_bytes -= found->second;
      entries.erase(found);
    }
    /// Removes the oldest part if the queue exceeds `limit_bytes`, unless it is the only one.
    std::optional<std::uint32_t> pop_excess_part(std::uint64_t limit_bytes) {
      if (size_bytes <= limit_bytes || entries.size() < 2) return std::nullopt;
      const std::uint32_t serial = entries.front().first;
      erase_part(serial);
      return serial;
    }
  };

  /// The decompressed size, or zero for an incompressible part, and the bytes.
  static BufferChain encode_part(const Values& values) {
    const Buffer bytes = flatten_chain(encode(values));
    const std::optional<Buffer> block = compress_lz4_block(bytes.get_bytes());
    return encode(std::uint64_t{block ? bytes.size() : 0}, block.value_or(bytes));
  }

  static Values decode_part(const Buffer& body) {
    std::uint64_t size_bytes = 0;
    Buffer bytes;
    const BufferChain chain{body};
    Decoder{chain}(size_bytes, bytes);
    return decode<Values>({size_bytes > 0 ? decompress_lz4_block(bytes.get_bytes(), size_bytes) : bytes});
  }

  [[nodiscard]] std::optional<Location> find_location(const Key& key) const {
    const auto found = locations_.find(key);
    return found == locations_.end() ? packed_locations_.find_value(key) : found->second;
  }

  void close_open_part() {
    unwritten_parts_.push_part(open_serial_, parts_.at(open_serial_).size_bytes);
    ++open_serial_;
    while (const auto serial = unwritten_parts_.pop_excess_part(base_resident_bytes_ / 4)) {
      files_.write_file(
          parts_.at(*serial).size_bytes, [values = parts_.at(*serial).values] { return encode_part(*values); },
          [this, serial = *serial](SpillFiles::File file) {
            if (!has_part(serial)) return files_.release_file(file);
            parts_.at(serial).file = file;
            unspilled_bytes_ -= parts_.at(serial).size_bytes;
            parts_.at(serial).values = nullptr;
          });
    }
  }

  void cache_part(std::uint32_t serial, Values values) {
    if (!has_part(serial)) return;
    Part& part = parts_.at(serial);
    part.is_loading = false;
    const auto loaded_values = part.values = std::make_shared<Values>(std::move(values));
    cached_parts_.push_part(serial, part.size_bytes);
    while (const auto evicted = cached_parts_.pop_excess_part(base_resident_bytes_ / 4))
      parts_.at(*evicted).values = nullptr;
    on_load_(*loaded_values);
  }

  void release_location(Location location) {
    const std::uint32_t serial = location.serial;
    Part& part = parts_.at(serial);
    if (--part.key_count > 0) return;
    if (part.file) files_.release_file(*part.file);
    (part.file ? cached_parts_ : unwritten_parts_).erase_part(serial);
    size_bytes_ -= part.size_bytes;
    if (!part.file) unspilled_bytes_ -= part.size_bytes;
    parts_.erase(serial);
  }

  SpillFiles& files_;
  std::uint64_t base_resident_bytes_;
  std::function<void(const Values&)> on_load_;
  absl::btree_map<Key, Location> locations_;
  PackedMap<Key, Location> packed_locations_;  ///< Of the keys that were added while `locations_` was full.
  std::map<std::uint32_t, Part> parts_;        ///< By serial. Each has a key.
  std::uint32_t open_serial_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t unspilled_bytes_ = 0;
  PartQueue unwritten_parts_;
  PartQueue cached_parts_;
};

}  // namespace nudge
