// Every duration of the control plane derives from these. They affect its progress, not its safety, and the fault
// campaign varies them.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/ids.h"
#include "consensus/log_timeouts.h"

namespace nudge {

struct Timeouts {
  /// Heartbeats, retries and timeout checks all run on one tick, so that a node wakes for them once.
  Duration tick = std::chrono::milliseconds(500);
  /// The unit of the delays below a tick, which batch requests or space the first retries.
  Duration batch = std::chrono::milliseconds(10);
  /// A voter campaigns after 1 to 2 times this without a leader.
  Duration election = std::chrono::seconds(1);
  /// For a voter to sync an entry. Longer than failure detection, which handles dead voters.
  Duration sync = std::chrono::seconds(3);
  /// For a peer to acknowledge a message. A failed relay can prevent that until it is evicted itself.
  Duration stall = std::chrono::seconds(5);
  /// For the first message to a peer, which can take seconds in a large cluster.
  Duration first_contact = std::chrono::seconds(6);
  /// With fewer nodes than expected, an invocation starts once none has arrived for this long.
  Duration startup = std::chrono::seconds(10);
  /// A quorum waits this long for the other voters, which alone can reveal a disk that was restored from a backup.
  Duration absent_voter = std::chrono::seconds(30);
  /// For which a failure counts against a node or a link.
  Duration penalty = std::chrono::seconds(30);
  /// The first commit after --from waits this long for an import that makes no progress, as from a damaged source.
  Duration import_stall = std::chrono::seconds(30);
  /// After a failed read of the archived commits.
  Duration archive_retry_interval = std::chrono::seconds(10);
  /// See get_scale_margin.
  Duration margin_per_node = std::chrono::milliseconds(4);
  LogTimeouts log;

  /// Without a heartbeat for this long, a watcher reports a member.
  [[nodiscard]] Duration get_silence_timeout() const { return 5 * tick / 2; }
  /// Less than a tick, so that an observer's second report is the one that confirms a failure.
  [[nodiscard]] Duration get_probe_timeout() const { return 4 * tick / 5; }
  /// An observer repeats its report on every tick, so one that has sent none for this long sees no failure.
  [[nodiscard]] Duration get_report_timeout() const { return 3 * tick; }
  /// A child renews its subscription on every second tick, and drops its parent after a second unanswered one.
  [[nodiscard]] Duration get_parent_timeout() const { return 7 * tick / 2; }
  /// For a voter's notice to reach a machine that has just become reachable: a tick, the kernel's interval of 1 s
  /// between ARP requests, and a handshake.
  [[nodiscard]] Duration get_notice_timeout() const { return 7 * tick / 2; }
  /// The tree forgets a silent child, or that a parent was unreachable, after this long.
  [[nodiscard]] Duration get_tree_expiry_time() const { return 8 * tick; }
  /// Without a coordinator for this long, the run counts as paused and the members report to the tree's root.
  [[nodiscard]] Duration get_election_grace_period() const { return 2 * election; }
  /// Added to `sync` for one of 5 voters that has no replacement, because the other 4 tolerate only one loss.
  [[nodiscard]] Duration get_irreplaceable_voter_margin() const { return 4 * sync; }
  /// For a new member to receive a large state, while it answers its watchers.
  [[nodiscard]] Duration get_state_transfer_timeout() const { return 20 * first_contact; }
  /// For a new generation to elect its coordinator, and for its nodes to find that.
  [[nodiscard]] Duration get_installation_timeout() const { return 3 * election; }

  /// Added to timeouts. In a larger cluster, more first contacts compete for address resolution and routes, and more
  /// links can have the one rare delay that causes a false eviction. Zero up to 64 nodes, and constant from 1,064.
  [[nodiscard]] Duration get_scale_margin(std::size_t node_count) const {
    return margin_per_node * (std::clamp<std::size_t>(node_count, 64, 1064) - 64);
  }
  [[nodiscard]] Duration get_first_contact_timeout(std::size_t node_count) const {
    return first_contact + 2 * get_scale_margin(node_count);
  }
  /// Between the join requests of a node. Longer in a large cluster, so that the root's load stays constant.
  [[nodiscard]] Duration get_join_interval(std::size_t node_count) const {
    return std::max<Duration>(tick, margin_per_node / 4 * node_count);
  }
};

}  // namespace nudge
