// Conversions between our log types and libraft's. Only the adapter includes this.
#pragma once

#include <span>
#include <vector>

#include "consensus/raft_message.h"

// raft.h defines anonymous structs inside its static assertions, which C++ forbids.
#define static_assert(...)  // NOLINT(clang-diagnostic-keyword-macro)
extern "C" {
#include <raft.h>
}
#undef static_assert

namespace nudge {

/// The caller passes the result to libraft, or to raft_configuration_close.
[[nodiscard]] raft_configuration to_libraft_configuration(const Configuration& configuration);
[[nodiscard]] raft_snapshot_metadata to_libraft_metadata(const Snapshot& snapshot);

/// Entries as libraft reads them during one step: terms, types and encoded configurations, but no commands.
class LibraftEntries {
 public:
  explicit LibraftEntries(std::span<const LogEntry> entries);
  LibraftEntries(const LibraftEntries&) = delete;
  LibraftEntries& operator=(const LibraftEntries&) = delete;
  ~LibraftEntries();

  [[nodiscard]] raft_entry* data() { return entries_.data(); }

 private:
  std::vector<raft_entry> entries_;
};

/// Converts all but the entries.
[[nodiscard]] raft_message to_libraft_message(NodeId source, const RaftMessage& message);
/// Converts all but the entries and the snapshot.
[[nodiscard]] RaftMessage from_libraft_message(const raft_message& message);

/// False for a message that would violate one of libraft's assertions on its arguments.
[[nodiscard]] bool is_well_formed(const RaftMessage& message);

}  // namespace nudge
