// What a node has sent in its uncommitted steps, in memory or on its disk. See journal/bounded-memory.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <limits>
#include <map>
#include <memory>
#include <optional>

#include "platform/spill_files.h"
#include "routing/route_batch.h"

namespace nudge {

inline constexpr std::uint64_t kDefaultResidentTrafficBytes = 16 << 20;

struct SentState {
  ActivationId id;
  BufferChain encoded_state;
  NodeId recipient;
  NUDGE_FIELDS(id, encoded_state, recipient)
};

struct SentTraffic {
  std::vector<SentState> states;
  std::vector<MessageGroup> groups;
  NUDGE_FIELDS(states, groups)
};

/// Collects the traffic in *parts*, and spills each further part to a scratch file while the parts in memory exceed
/// their limit. While the disk has failed, it discards the oldest instead, which is like the loss of their files.
class RetainedTraffic {
 public:
  struct PartSummary {
    Step first_step;
    std::uint64_t serial = 0;
    std::uint64_t size_bytes = 0;
    friend auto operator<=>(const PartSummary&, const PartSummary&) = default;
  };

  /// `count_state_bytes` returns the size of this node's patches.
  RetainedTraffic(SpillFiles& files, std::uint64_t base_resident_bytes,
                  std::function<std::uint64_t()> count_state_bytes);

  void add_group(const MessageGroup& group);
  void add_state(const SentState& state);
  /// A part that has a later step too is kept whole.
  void drop_steps_through(Step step);

  /// The serial of the last closed part.
  [[nodiscard]] std::uint64_t get_last_serial() const { return last_serial_; }
  /// By first step. Omits a part if `is_delivered(recipient, serial)` holds for all its recipients.
  [[nodiscard]] std::vector<PartSummary> list_parts(const std::function<bool(NodeId, std::uint64_t)>& is_delivered);
  /// Returns null if the part is spilled, and later passes it to `callback`. A dropped part is empty.
  [[nodiscard]] std::shared_ptr<const SentTraffic> read_part(std::uint64_t serial,
                                                             const std::function<void(const SentTraffic&)>& callback);

  [[nodiscard]] std::uint64_t get_resident_bytes() const { return resident_bytes_; }
  [[nodiscard]] std::uint64_t get_resident_limit() const { return base_resident_bytes_ + count_state_bytes_() / 4; }

 private:
  struct Part {
    Step first_step{std::numeric_limits<std::uint64_t>::max()};
    Step last_step;
    absl::flat_hash_set<NodeId> recipients;
    std::uint64_t size_bytes = 0;                                            ///< In memory.
    std::shared_ptr<SentTraffic> traffic = std::make_shared<SentTraffic>();  ///< Null once spilled or discarded.
    std::optional<SpillFiles::File> file;
  };

  void extend_open_part(Step step, NodeId recipient, std::uint64_t size_bytes);
  void close_open_part();
  void spill_part(std::uint64_t serial);
  void discard_oldest_parts();
  void release_traffic(Part& part);

  SpillFiles& files_;
  std::uint64_t base_resident_bytes_;
  std::function<std::uint64_t()> count_state_bytes_;
  Part open_part_;
  std::map<std::uint64_t, Part> parts_;  ///< By serial. Their traffic no longer changes.
  std::uint64_t last_serial_ = 0;
  std::uint64_t last_discarded_serial_ = 0;  ///< No part up to this one is in memory.
  std::uint64_t resident_bytes_ = 0;
};

}  // namespace nudge
