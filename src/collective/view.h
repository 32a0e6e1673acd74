// The members of one epoch.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "collective/slot_map.h"
#include "platform/network.h"

namespace nudge {

enum class Resource : std::uint8_t { kNone, kCpu, kDisk, kLink };

struct Member {
  NodeId id;
  DiskId disk;
  std::string name;  ///< For people, such as n03.
  Address address;
  std::string failure_domain;  ///< RACK/HOST, or HOST.
  std::uint32_t worker_count = 1;
  bool is_draining = false;  ///< Gives its patches and copies away and takes no new ones.
  /// If set, the member is degraded: it gives its patches and roles away, and keeps its copies.
  Resource slow_resource = Resource::kNone;
  Epoch admission_epoch;  ///< Every epoch from this one on has had the member.

  /// A host without a rack is its own rack.
  [[nodiscard]] std::string_view get_rack() const {
    return std::string_view(failure_domain).substr(0, failure_domain.find('/'));
  }
  [[nodiscard]] bool is_degraded() const { return slow_resource != Resource::kNone; }
  /// Whether the member takes tiles, loans, new copies and roles.
  [[nodiscard]] bool is_active() const { return !is_draining && !is_degraded(); }

  /// Bit 0 of the last byte is `is_draining`, and bits 1 and 2 are `slow_resource`.
  void save(Encoder& encoder) const;
  void load(Decoder& decoder);
};

struct Roster {
  std::vector<Member> members;            ///< In rank order.
  std::map<Slot, std::string> vacancies;  ///< With the name of the last occupant.
  NUDGE_FIELDS(members, vacancies)
};

/// The racks of the members that are not draining. See journal/racks.md.
enum class RackLayout : std::uint8_t {
  kTooFew,
  kUnequal,  ///< Copies in 3 racks would overload the nodes of the small ones.
  kUsable,
};

/// Immutable.
class View {
 public:
  /// Ranks `members` by name, shorter names first, without vacant slots.
  View(Epoch epoch, Step base_step, std::vector<Member> members);
  /// Throws Error if a vacancy is out of range.
  View(Epoch epoch, Step base_step, Roster roster);

  /// Those of `members` that are in this view keep their slots. A joiner takes the slot that its name had, or else the
  /// lowest vacant one. If at most half of the slots would keep their occupants, all are ranked by name again.
  /// A degraded member that would be a tree parent swaps slots with a leaf.
  [[nodiscard]] View create_successor(Epoch epoch, Step base_step, std::vector<Member> members) const;

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  /// The last step committed before this epoch began.
  [[nodiscard]] Step get_base_step() const { return base_step_; }
  [[nodiscard]] const Roster& get_roster() const { return roster_; }
  [[nodiscard]] const std::vector<Member>& get_members() const { return roster_.members; }
  [[nodiscard]] const SlotMap& get_slots() const { return slots_; }
  [[nodiscard]] Rank get_size() const { return static_cast<Rank>(roster_.members.size()); }
  [[nodiscard]] NodeId get_id(Rank rank) const { return roster_.members.at(rank).id; }
  [[nodiscard]] std::optional<Rank> find_rank(NodeId id) const;
  /// The member with the lowest id from `id` on, cyclically. The view is not empty.
  [[nodiscard]] Rank find_ring_successor(NodeId id) const;
  [[nodiscard]] RackLayout get_rack_layout() const { return rack_layout_; }
  /// The unit in which copies are independent: the member's rack if the racks are usable, and otherwise its host.
  [[nodiscard]] std::string_view get_failure_domain(const Member& member) const {
    return rack_layout_ == RackLayout::kUsable ? member.get_rack() : member.failure_domain;
  }

 private:
  [[nodiscard]] View assign_slots(Epoch epoch, Step base_step, std::vector<Member> members) const;

  Epoch epoch_;
  Step base_step_;
  Roster roster_;
  SlotMap slots_;
  std::vector<Rank> ranks_by_id_;
  RackLayout rack_layout_;
};

using ViewPointer = std::shared_ptr<const View>;

}  // namespace nudge
