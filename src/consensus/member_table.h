// The members of one epoch, in the forms that the control plane needs.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "collective/view.h"
#include "consensus/log_entry.h"
#include "consensus/run_settings.h"

namespace nudge {

/// Immutable.
class MemberTable {
 public:
  explicit MemberTable(View view);

  [[nodiscard]] const View& get_view() const { return view_; }
  /// Ascending. Ids are random, so the order is a ring that barely changes between epochs.
  [[nodiscard]] const std::vector<NodeId>& get_sorted_ids() const { return sorted_ids_; }
  /// The encoded Roster.
  [[nodiscard]] const Buffer& get_encoding() const { return encoding_; }
  [[nodiscard]] const Member* find_member(NodeId id) const;

 private:
  View view_;
  std::vector<NodeId> sorted_ids_;
  Buffer encoding_;
};

using MemberTablePointer = std::shared_ptr<const MemberTable>;

/// Returns the table of the log entry at `position`, and calls `build_table` only if no node in this process holds it.
/// So 10,000 simulated nodes share one copy. Thread-safe.
[[nodiscard]] MemberTablePointer intern_member_table(RunId run_id, const LogPosition& position,
                                                     const std::function<MemberTable()>& build_table);

}  // namespace nudge
