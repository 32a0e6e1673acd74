#include "membership/request_queue.h"

namespace nudge {
namespace {

/// A command's retransmission waits one more tick for each multiple of this size, as its replication takes longer.
constexpr std::size_t kReplicatedBytesPerTick = 2 << 20;

}  // namespace

RequestQueue::RequestQueue(Clock& clock, Messenger& messenger, const Timeouts& timeouts, const ControlTree& tree,
                           std::function<void(Request)> on_request)
    : messenger_(messenger),
      sender_(clock, messenger),
      join_batch_delay_(timeouts.batch / 2),
      tree_(tree),
      on_request_(std::move(on_request)),
      command_timer_(clock, [this] { send_commands(); }),
      flush_timer_(clock, [this] { flush_requests(); }) {
  messenger.subscribe<RequestBatch>([this](NodeId source, RequestBatch batch) {
    if (!tree_.has_child(source)) return;
    for (Request& request : batch.requests) enqueue_request(std::move(request));
  });
}

void RequestQueue::submit_command(const std::string& key, Command command) {
  std::deque<Command>& queue = commands_[key].commands;
  if (queue.size() > 1) queue.pop_back();
  queue.push_back(std::move(command));
  has_unsent_commands_ = true;
  command_timer_.start_unless_pending(Duration::zero());
}

void RequestQueue::submit_commit(Epoch epoch, CommitRecord commit) {
  if (epoch < commits_.epoch) return;
  if (epoch > commits_.epoch) {
    commits_ = {.epoch = epoch};
    sent_commit_count_ = 0;
  }
  if (commits_.commits.empty()) has_progressed_ = true;
  commits_.commits.push_back(std::move(commit));
  command_timer_.start_unless_pending(Duration::zero());
}

void RequestQueue::retire_commands(const ReplicatedState& state) {
  state_ = &state;
  const bool are_commits_void = state.is_redundant(commits_);
  const std::size_t retired_count = std::erase_if(commits_.commits, [&](const CommitRecord& commit) {
    return are_commits_void || commit.step <= state.committed_step;
  });
  sent_commit_count_ -= std::min(sent_commit_count_, retired_count);
  has_progressed_ |= retired_count > 0;
  for (auto& [key, queue] : commands_) {
    while (!queue.commands.empty() && state.is_redundant(queue.commands.front())) {
      queue.commands.pop_front();
      queue.delay_tick_count = 0;
      has_unsent_commands_ |= !queue.commands.empty();
    }
  }
  std::erase_if(commands_, [](const auto& entry) { return entry.second.commands.empty(); });
  if (has_unsent_commands_) command_timer_.start_unless_pending(Duration::zero());
}

void RequestQueue::resend_commands() {
  for (auto& [key, queue] : commands_) queue.delay_tick_count = 0;
  sent_commit_count_ = 0;
  has_unsent_commands_ = true;
  command_timer_.start_unless_pending(Duration::zero());
}

void RequestQueue::handle_tick() {
  const std::optional<NodeId> parent = tree_.get_parent();
  if (parent && sender_.check_large_in_flight<RequestBatch>(*parent)) return;
  for (auto& [key, queue] : commands_) {
    if (queue.delay_tick_count > 0) --queue.delay_tick_count;
  }
  if (commit_delay_tick_count_ > 0) --commit_delay_tick_count_;
  if (!std::exchange(has_progressed_, false) && commit_delay_tick_count_ == 0) sent_commit_count_ = 0;
  has_unsent_commands_ = true;
  send_commands();
}

void RequestQueue::send_commands() {
  if (!tree_.get_route().has_coordinator()) return;
  const bool needs_commands = std::exchange(has_unsent_commands_, false);
  if (state_ != nullptr) retire_commands(*state_);
  Request request;
  if (sent_commit_count_ < commits_.commits.size()) {
    const CommitSteps unsent{commits_.epoch, {commits_.commits.begin() + sent_commit_count_, commits_.commits.end()}};
    request.commands.push_back(encode_command(unsent));
    sent_commit_count_ = commits_.commits.size();
    commit_delay_tick_count_ =
        std::max(commit_delay_tick_count_, request.commands.back().size() / kReplicatedBytesPerTick);
  }
  for (auto& [key, queue] : commands_) {
    if (!needs_commands || queue.delay_tick_count > 0) continue;
    request.commands.push_back(encode_command(queue.commands.front()));
    queue.delay_tick_count = request.commands.back().size() / kReplicatedBytesPerTick;
  }
  if (!request.commands.empty()) send_request(std::move(request));
}

void RequestQueue::send_request(Request request) {
  request.origin = messenger_.get_self();
  request.sequence_number = ++sequence_number_;
  enqueue_request(std::move(request));
}

void RequestQueue::enqueue_request(Request request) {
  if (request.join) {
    flush_timer_.start_unless_pending(join_batch_delay_);
  } else {
    flush_timer_.start(Duration::zero());
  }
  outbox_.requests.push_back(std::move(request));
}

void RequestQueue::flush_requests() {
  RequestBatch batch = std::exchange(outbox_, {});
  // These joins may have been queued for another root, whose settings did not conflict.
  if (!tree_.find_settings_conflict().empty())
    std::erase_if(batch.requests, [](const Request& request) { return !request.ended_log_position; });
  if (const std::optional<NodeId> parent = tree_.get_parent()) {
    sender_.send_to_all({*parent}, batch);
    return;
  }
  for (Request& request : batch.requests) on_request_(std::move(request));
}

}  // namespace nudge
