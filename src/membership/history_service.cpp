#include "membership/history_service.h"

namespace nudge {
namespace {

constexpr std::uint64_t kFlushTickCount = 3;
constexpr std::size_t kMaxReplyCommitCount = 8192;
constexpr std::uint64_t kFailuresPerArchiveRead = 16;

}  // namespace

HistoryService::HistoryService(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                               const ControlTree& tree, CommitHistory& history,
                               const std::optional<ReplicatedState>& state, std::function<void()> on_growth)
    : platform_(platform),
      messenger_(messenger),
      timeouts_(options.timeouts),
      tree_(tree),
      history_(history),
      state_(state),
      on_growth_(std::move(on_growth)),
      importer_(platform, options, history) {
  messenger.subscribe<HistoryRequest>([this](NodeId source, const HistoryRequest& request) {
    read_commits(request.first_step, kMaxReplyCommitCount, [this, source](std::vector<CommitRecord> commits) {
      messenger_.send(source, HistoryReply{std::move(commits)});
    });
  });
  messenger.subscribe<HistoryReply>(
      [this](NodeId source, const HistoryReply& reply) { receive_commits(source, reply); });
}

void HistoryService::follow_state() {
  if (!state_) return;
  history_.append_commits(state_->recent_commits);
  if (!request_deadline_) request_commits();
}

void HistoryService::handle_tick() {
  if (++tick_count_ % kFlushTickCount == 0 && !std::exchange(is_flushing_, true)) {
    history_.flush_commits([this] { is_flushing_ = false; });
  }
  if (request_deadline_ && *request_deadline_ < platform_.clock.get_time()) {
    request_deadline_.reset();
    source_ = {};
    // The node that imported the archive may have failed before any other had copied its history.
    if (++failed_request_count_ % kFailuresPerArchiveRead == 0 && state_ &&
        state_->configuration.front().id == messenger_.get_self()) {
      importer_.complete_history(*state_);
    }
  }
  follow_state();
}

void HistoryService::request_commits() {
  if (!state_ || history_.get_last_step() >= state_->committed_step || history_.is_backlogged()) return;
  if (source_ == NodeId{}) source_ = choose_source();
  request_deadline_ = platform_.clock.get_time() + timeouts_.first_contact / 2;
  messenger_.send(source_, HistoryRequest{history_.get_last_step() + 1});
}

/// The parent, a child, a voter and any member, in turn.
NodeId HistoryService::choose_source() {
  NUDGE_CHECK(state_.has_value());
  const std::uint64_t random = platform_.process.generate_random();
  const std::uint64_t turn = failed_request_count_ % 4;
  const std::optional<NodeId> parent = tree_.get_parent();
  const std::vector<NodeId> children = tree_.get_children();
  const std::vector<NodeId>& members = state_->members->get_sorted_ids();
  if (turn == 0 && parent) return *parent;
  if (turn == 1 && !children.empty()) return children[random % children.size()];
  if (turn == 3 && !members.empty()) return members[random % members.size()];
  return state_->configuration[random % state_->configuration.size()].id;
}

void HistoryService::receive_commits(NodeId source, const HistoryReply& reply) {
  const Step former_step = history_.get_last_step();
  history_.append_commits(reply.commits);
  if (history_.get_last_step() == former_step) {
    if (source == source_) request_deadline_ = platform_.clock.get_time();
    return;
  }
  history_.flush_commits([this] {
    request_deadline_.reset();
    follow_state();
  });
  on_growth_();
}

void HistoryService::read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback) {
  if (state_) {
    if (first_step > state_->committed_step) return callback({});
    std::vector<CommitRecord> commits = select_commits(state_->recent_commits, first_step, max_count);
    if (!commits.empty()) return callback(std::move(commits));
  }
  history_.read_commits(first_step, max_count, std::move(callback));
}

}  // namespace nudge
