// Sends copies before they are due, while both ends are idle. See journal/replication-timing.md.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "storage/context.h"
#include "storage/messages.h"

namespace nudge {

/// An idle writer sends one fragment to each replica, and the next when that replica answers that it is idle too. So
/// neither a node that the others wait for nor a reduction's message is delayed by more than a fragment.
class CopyScheduler {
 public:
  /// `flush_early` adds the batches of the records that are not due yet, if they have the given size.
  CopyScheduler(StorageContext& context, std::function<void(std::uint64_t)> flush_early);

  void on_view();
  void set_idle(bool is_idle);
  /// Each replica gets its batches in the order of these calls.
  void add_batches(NodeId replica, const BufferChain& batches);
  /// All batches are due now, and so are those that are added before the node is idle again.
  void send_held_batches();

 private:
  struct HeldBatches {
    std::deque<BufferChain> messages;
    bool awaits_reply = false;
  };

  void use_idle_time();
  void send_fragment(NodeId replica, HeldBatches& held, std::uint64_t target_bytes);

  StorageContext& context_;
  std::function<void(std::uint64_t)> flush_early_;
  std::map<NodeId, HeldBatches> held_batches_;
  std::set<NodeId> probing_writers_;
  bool is_idle_ = false;
  bool is_flushing_early_ = false;
  Timer idle_timer_;
  Timer hold_timer_;  ///< Pending while new batches are held.
};

}  // namespace nudge
