#include "membership/history_service.h"

namespace nudge {
namespace {

constexpr std::uint64_t kFlushTickCount = 3;
constexpr std::size_t kMaxReplyCommitCount = 8192;
constexpr std::uint64_t kFailuresPerArchiveRead = 16;

/// The last commit that only the commit files hold.
Step get_trimmed_step(const ReplicatedState& state) {
  return state.recent_commits.empty() ? state.committed_step : state.recent_commits.front().previous_step;
}

}  // namespace

HistoryService::HistoryService(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                               const ControlTree& tree, CommitHistory& history,
                               const std::optional<ReplicatedState>& state, std::function<void()> on_change)
    : platform_(platform),
      messenger_(messenger),
      timeouts_(options.timeouts),
      tree_(tree),
      history_(history),
      state_(state),
      on_change_(std::move(on_change)),
      importer_(platform, options, history),
      scrubber_(platform.clock, history, options.timeouts.log,
                [this] {
                  follow_state();
                  on_change_();
                }),
      fallback_(platform.disk, history, [this](Step first_step) { request_from_random_member(first_step); }) {
  messenger.subscribe<HistoryRequest>([this](NodeId source, const HistoryRequest& request) {
    const auto send_reply = [this, source](std::vector<CommitRecord> commits) {
      messenger_.send(source, HistoryReply{std::move(commits)});
    };
    auto recent = select_recent_commits(request.first_step, kMaxReplyCommitCount);
    recent ? send_reply(std::move(*recent))
           : history_.read_commits(request.first_step, kMaxReplyCommitCount, send_reply);
  });
  messenger.subscribe<HistoryReply>(
      [this](NodeId source, const HistoryReply& reply) { receive_commits(source, reply); });
}

void HistoryService::follow_state() {
  if (!state_) return;
  history_.append_detached_commits(get_trimmed_step(*state_));
  history_.append_commits(state_->recent_commits);
  if (history_.get_last_step() < get_trimmed_step(*state_)) catch_up_step_ = state_->committed_step;
  const bool is_flush_urgent =
      history_.is_backlogged() || history_.get_synced_step() < std::min(get_required_step(), history_.get_last_step());
  if (is_flush_urgent && !has_flush_failed_) flush_history();
  if (!request_deadline_) request_commits();
}

bool HistoryService::is_voter() const {
  const Server* server = state_ ? find_server(state_->configuration, messenger_.get_self()) : nullptr;
  return server != nullptr && server->is_voter;
}

/// A voter's log has the later commits. Those of the current epoch have their 3 copies on the voters.
Step HistoryService::get_required_step() const {
  if (!state_) return {};
  return std::max(is_voter() ? get_trimmed_step(*state_) : state_->base_step, catch_up_step_);
}

HistoryHealth HistoryService::get_health() const {
  HistoryHealth health{history_.list_damaged_ranges(), scrubber_.count_unchecked_files(), history_.get_damage_count()};
  const CommitRange unsynced{history_.get_synced_step(), get_required_step()};
  if (unsynced.previous_step < unsynced.last_step) health.missing_ranges.push_back(unsynced);
  health.is_import_pending = importer_.is_import_pending();
  if (state_) health.trimmed_step = get_trimmed_step(*state_);
  return health;
}

void HistoryService::flush_history() {
  if (std::exchange(is_flushing_, true)) return;
  history_.flush_commits([this, last_step = history_.get_last_step()] {
    is_flushing_ = false;
    has_flush_failed_ = history_.get_synced_step() < last_step;
    follow_state();
  });
}

void HistoryService::handle_tick() {
  fallback_.handle_tick();
  if (++tick_count_ % kFlushTickCount == 0) flush_history();
  if (state_ && request_deadline_ && *request_deadline_ < platform_.clock.get_time()) handle_request_failure();
  follow_state();
}

void HistoryService::handle_request_failure() {
  NUDGE_CHECK(state_.has_value());
  request_deadline_.reset();
  source_ = {};
  // A range that no peer has must not hold up the others.
  if (is_repair_requested_) repair_index_ = platform_.process.generate_random();
  is_repair_requested_ = !is_repair_requested_;
  if (++failed_request_count_ % kFailuresPerArchiveRead != 0 || history_.get_last_step() >= state_->committed_step) {
    return;
  }
  // The node that imported the archive may have failed before any other had copied its history. Any member may be the
  // only one that can read the archive, but only a few try at a time.
  if (is_voter() || platform_.process.generate_random() % std::max(state_->member_count, 1U) < kMinNodeCount) {
    importer_.complete_history(*state_);
  }
}

void HistoryService::request_commits() {
  if (!state_) return;
  const bool is_behind = history_.get_last_step() < state_->committed_step && !history_.is_backlogged();
  const std::vector<CommitRange> ranges = history_.get_closed_segments().list_missing_ranges();
  is_repair_requested_ = !ranges.empty() && (is_repair_requested_ || !is_behind);
  if (!is_behind && !is_repair_requested_) return;
  if (source_ == NodeId{}) source_ = choose_source();
  request_deadline_ = platform_.clock.get_time() + timeouts_.first_contact / 2;
  const Step previous_step =
      is_repair_requested_ ? ranges[repair_index_ % ranges.size()].previous_step : history_.get_last_step();
  messenger_.send(source_, HistoryRequest{previous_step + 1});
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
  fallback_.receive_commits(reply.commits);
  const Step former_step = history_.get_last_step();
  history_.append_commits(reply.commits);
  const auto finish_request = [this, source](bool has_progress) {
    if (has_progress) {
      request_deadline_.reset();
      follow_state();
    } else if (source == source_) {
      request_deadline_ = platform_.clock.get_time();
    }
  };
  if (history_.get_last_step() == former_step) {
    return history_.get_closed_segments().repair_segment(reply.commits, finish_request);
  }
  history_.flush_commits([finish_request] { finish_request(true); });
  on_change_();
}

std::optional<std::vector<CommitRecord>> HistoryService::select_recent_commits(Step first_step,
                                                                               std::size_t max_count) const {
  if (!state_) return std::nullopt;
  std::vector<CommitRecord> commits = select_commits(state_->recent_commits, first_step, max_count);
  if (commits.empty() && first_step <= state_->committed_step) return std::nullopt;
  return commits;
}

void HistoryService::request_from_random_member(Step first_step) {
  if (!state_ || state_->members->get_sorted_ids().empty()) return;
  const std::vector<NodeId>& members = state_->members->get_sorted_ids();
  messenger_.send(members[platform_.process.generate_random() % members.size()], HistoryRequest{first_step});
}

void HistoryService::read_commits(Step first_step, std::size_t max_count, CommitHistory::ReadCallback callback) {
  auto recent = select_recent_commits(first_step, max_count);
  recent ? callback(std::move(*recent)) : fallback_.read_commits(first_step, max_count, std::move(callback));
}

}  // namespace nudge
