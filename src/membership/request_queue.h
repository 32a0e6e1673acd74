// Sends this node's requests up the control tree until they have taken effect, and forwards those of its subtree.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "membership/control_tree.h"

namespace nudge {

class RequestQueue {
 public:
  /// `on_request` receives the requests that reach this node while it is a root, never inside a method.
  RequestQueue(Clock& clock, Messenger& messenger, const Timeouts& timeouts, const ControlTree& tree,
               std::function<void(Request)> on_request);

  /// Commands with equal `key` take effect in order, and one that is still waiting is superseded.
  void submit_command(const std::string& key, Command command);
  void submit_commit(Epoch epoch, CommitRecord commit);
  /// Sends once.
  void send_request(Request request);

  /// Drops what the acknowledged `state` shows to be done or void.
  void retire_commands(const ReplicatedState& state);
  /// The route changed, so requests may have been lost.
  void resend_commands();
  /// Sends again what has been pending for a whole tick, or for longer in proportion to its size.
  void handle_tick();

 private:
  struct CommandQueue {
    std::deque<Command> commands;      ///< Only the front is sent.
    std::size_t delay_tick_count = 0;  ///< Until the front may be sent again.
  };

  void enqueue_request(Request request);
  void flush_requests();
  void send_commands();

  Messenger& messenger_;
  RequestSender sender_;
  Duration join_batch_delay_;  ///< For the joins of a subtree. Other requests leave at once.
  const ControlTree& tree_;
  std::function<void(Request)> on_request_;
  const ReplicatedState* state_ = nullptr;
  std::map<std::string, CommandQueue> commands_;
  CommitSteps commits_;
  std::size_t sent_commit_count_ = 0;
  std::size_t commit_delay_tick_count_ = 0;  ///< Until the sent commits may be sent again.
  bool has_unsent_commands_ = false;
  bool has_progressed_ = false;  ///< Since the last tick.
  std::uint64_t sequence_number_ = 0;
  RequestBatch outbox_;
  Timer command_timer_;
  Timer flush_timer_;
};

}  // namespace nudge
