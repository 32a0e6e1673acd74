// The acknowledged ledger, as it flows from the coordinator down the control tree.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "membership/control_tree.h"

namespace nudge {

/// A child that is in step gets entries. One that missed some gets the whole ledger, so no entries are retained.
class LedgerStream {
 public:
  /// Updates `ledger`, and calls `on_change` after each entry or replacement, with false if only steps were committed.
  /// A coordinator's ledger of another run than `stored_ledger`'s ends the process.
  LedgerStream(const Platform& platform, Messenger& messenger, ControlTree& tree, std::optional<Ledger>& ledger,
               const std::optional<Ledger>& stored_ledger, std::function<void(bool is_significant)> on_change);

  /// `entries` follow the ledger's position.
  void publish_entries(std::vector<LogEntry> entries);
  /// `ledger` is later than the current one.
  void publish_ledger(Ledger ledger);
  void request_ledger_if_behind(const LogPosition& parent_position);

 private:
  void receive_ledger(NodeId source, LedgerUpdate update);
  void receive_entries(NodeId source, EntryUpdate update);

  Platform platform_;
  Messenger& messenger_;
  ControlTree& tree_;
  std::optional<Ledger>& ledger_;
  const std::optional<Ledger>& stored_ledger_;
  std::function<void(bool)> on_change_;
  NodeId requested_parent_;
  TimePoint request_time_;
};

}  // namespace nudge
