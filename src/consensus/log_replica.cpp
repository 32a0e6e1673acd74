#include "consensus/log_replica.h"

#include "consensus/validation.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr LogIndex kCompactionEntryCount = 2048;
/// Large entries cause a compaction once they exceed twice the snapshot by this much.
constexpr std::uint64_t kCompactionBytes = 8 << 20;
/// libraft's deadline stays in the past while it has nothing to send to an unresponsive server.
constexpr Duration kMinTimerDelay = 2ms;

}  // namespace

LogReplica::LogReplica(const Platform& platform, Messenger& messenger, Duration election_timeout,
                       const CommitHistory& history, const StoredLog& stored, std::function<void()> on_change,
                       const LogTimeouts& timeouts)
    : platform_(platform),
      messenger_(messenger),
      sender_(platform.clock, messenger),
      election_timeout_(election_timeout),
      timeouts_(timeouts),
      history_(history),
      former_log_(stored.state),
      on_change_(std::move(on_change)),
      file_(platform.disk, stored.state ? stored.state->position : LogPosition{}, stored.is_intact),
      raft_timer_(platform.clock,
                  [this] {
                    operate_server([](RaftCore& core, TimePoint now) { core.handle_timeout(now); });
                    on_change_();
                  }),
      write_retry_timer_(platform.clock, [this] {
        if (generation_ >= promised_generation_) persist_log(std::nullopt);
      }) {
  messenger.subscribe<RaftEnvelope>(
      [this](NodeId source, RaftEnvelope envelope) { receive_envelope(source, std::move(envelope)); });
  messenger.subscribe<DiskFailureNotice>([this](NodeId source, DiskFailureNotice notice) {
    if (notice.generation == generation_) peers_[source].failure_notice_time = platform_.clock.get_time();
  });
}

void LogReplica::create_empty_log() {
  NUDGE_CHECK(!former_log_ && !core_);
  file_.replace_contents({}, {}, {}, [](bool /*is_synced*/) {});
}

void LogReplica::install_generation(const Snapshot& snapshot) {
  const Generation generation = snapshot.position.generation;
  if (generation < promised_generation_ || generation <= generation_) return;
  start_server(generation, snapshot);
  // libraft takes a starting snapshot as persisted. That is safe, because no entry is acknowledged without it.
  persist_log(std::nullopt);
  operate_server([&](RaftCore& core, TimePoint now) { core.expedite_election(get_election_delay({}), now); });
}

void LogReplica::start_server(Generation generation, std::optional<Snapshot> snapshot) {
  former_log_ = build_latest_state(std::nullopt);
  generation_ = generation;
  peers_.clear();
  core_ = std::make_unique<RaftCore>(messenger_.get_self(), std::move(snapshot), platform_.clock.get_time(),
                                     platform_.process.generate_random(), election_timeout_);
  is_retired_ = false;
  is_file_of_server_ = false;
}

void LogReplica::promise_generation(Generation generation) {
  promised_generation_ = std::max(promised_generation_, generation);
  if (generation_ >= promised_generation_) return;
  is_retired_ = true;
  raft_timer_.cancel();
}

void LogReplica::retire_if_removed(const ReplicatedState& state) {
  if (get_server() == nullptr || core_->is_leader()) return;
  if (state.position < get_head_position()) return;
  if (state.position.generation == generation_ && find_server(state.configuration, messenger_.get_self()) != nullptr)
    return;
  is_retired_ = true;
  raft_timer_.cancel();
}

void LogReplica::receive_envelope(NodeId source, RaftEnvelope envelope) {
  if (envelope.generation < std::max(generation_, promised_generation_)) return;
  try {
    validate_payloads(envelope.message);
  } catch (const Error& error) {
    return platform_.process.log(LogLevel::kWarning,
                                 fmt::format("dropped a Raft message from {:x}: {}", source, error.what()));
  }
  const bool is_from_leader = envelope.message.kind == RaftMessageKind::kAppendEntries ||
                              envelope.message.kind == RaftMessageKind::kInstallSnapshot;
  if (envelope.generation > generation_) {
    if (!is_from_leader) return;
    start_server(envelope.generation, std::nullopt);
  }
  if (is_from_leader) is_retired_ = false;
  if (is_retired_) return;
  PeerProgress& peer = peers_[source];
  peer.history_step = envelope.history_step;
  peer.send_time = std::max(peer.send_time, envelope.send_time);
  // A heartbeat that overtakes a large message is rejected before that is confirmed. A later rejection shows a loss.
  if (envelope.message.rejected_index != 0 && !sender_.check_in_flight(source)) peer.sent_position = {};
  const bool is_acceptance = envelope.message.kind == RaftMessageKind::kAppendResult || envelope.message.is_granted;
  if (is_acceptance && envelope.message.term == core_->get_term()) peer.contact_time = TimePoint{envelope.echoed_time};
  operate_server(
      [&](RaftCore& core, TimePoint now) { core.receive_message(source, std::move(envelope.message), now); });
  on_change_();
}

void LogReplica::handle_link_reset(NodeId peer) {
  if (get_server() == nullptr || core_->get_leader() != peer) return;
  operate_server([&](RaftCore& core, TimePoint now) { core.expedite_election(get_election_delay(peer), now); });
}

/// Voters campaign in configuration order, one after another, so that the votes rarely split.
Duration LogReplica::get_election_delay(NodeId failed_leader) const {
  Duration delay{};
  for (const Server& server : core_->get_configuration()) {
    if (server.id == messenger_.get_self()) break;
    if (server.is_voter && server.id != failed_leader) delay += election_timeout_ / 40;
  }
  return delay;
}

void LogReplica::operate_server(const std::function<void(RaftCore&, TimePoint)>& operation) {
  operation(*core_, platform_.clock.get_time());
  flush_output();
}

void LogReplica::flush_output() {
  RaftOutput output = core_->take_output();
  for (auto& [destination, message] : output.messages) send_message(destination, std::move(message));
  if (output.first_new_index && *output.first_new_index <= written_index_) ++truncation_count_;
  if (output.has_new_snapshot || output.first_new_index) {
    persist_log(output.has_new_snapshot ? std::nullopt : output.first_new_index);
  }
  // A timer that fires early is harmless, so it is not restarted for every message that moves the deadline later.
  const TimePoint deadline = core_->get_deadline();
  if (is_retired_ || (raft_timer_.is_pending() && scheduled_deadline_ <= deadline)) return;
  scheduled_deadline_ = deadline;
  raft_timer_.start(std::max(deadline - platform_.clock.get_time(), kMinTimerDelay));
}

/// libraft repeats unacknowledged entries with each heartbeat, and a snapshot after each rejection. Raft allows any
/// message to be lost, and an append to carry any range of the leader's log, so the copies of large ones are omitted.
void LogReplica::send_message(NodeId destination, RaftMessage message) {
  PeerProgress& peer = peers_[destination];
  if (peer.sent_term != message.term) peer.sent_position = {};
  const bool is_in_flight = sender_.check_in_flight(destination);
  std::optional<LogPosition> end_position;
  if (message.snapshot) {
    end_position = message.snapshot->position;
    if (is_in_flight || end_position->index <= peer.sent_position.index) return;
  } else if (message.kind == RaftMessageKind::kAppendEntries) {
    if (is_in_flight) {
      message.entries.clear();
    } else {
      message.skip_entries_through(peer.sent_position.index, peer.sent_position.term);
    }
    if (!message.entries.empty())
      end_position = {generation_, message.entries.back().term, message.log_index + message.entries.size()};
  }
  const RaftEnvelope envelope{generation_, history_.get_synced_step(), platform_.clock.get_time().time_since_epoch(),
                              peer.send_time, std::move(message)};
  if (!end_position) return messenger_.send(destination, envelope);
  if (!sender_.send_to_all({destination}, envelope)) return;
  peer.sent_position = *end_position;
  peer.sent_term = envelope.message.term;
}

void LogReplica::persist_log(std::optional<LogIndex> first_index) {
  const Snapshot& snapshot = core_->get_snapshot();
  if (snapshot.position.index == 0 || (write_retry_timer_.is_pending() && !file_.can_append())) return;
  if (!is_file_of_server_ || !file_.can_append()) first_index.reset();

  const LogIndex last_index = core_->get_last_index();
  const LogPosition position{generation_, core_->find_term(last_index), last_index};
  // A standby's log may lack entries that this disk has synced for an earlier incarnation, until it reaches the entry
  // that adds the standby. So the file stays as it is. No commit depends on a standby before that entry.
  if (!is_file_of_server_ && find_server(core_->get_configuration(), messenger_.get_self()) == nullptr) {
    return operate_server(
        [&](RaftCore& core, TimePoint now) { core.handle_persisted(position.index, position.term, now); });
  }
  BufferChain records;
  for (LogIndex index = first_index.value_or(snapshot.position.index + 1); index <= last_index; ++index) {
    records.push_back(encode_log_record(index, core_->get_entry(index)));
  }
  written_index_ = last_index;
  appended_bytes_ = first_index ? appended_bytes_ + get_size_bytes(records) : 0;
  auto callback = [this, position, truncation_count = truncation_count_](bool is_synced) {
    first_error_time_ =
        is_synced ? std::nullopt : std::optional(first_error_time_.value_or(platform_.clock.get_time()));
    if (!is_synced) return write_retry_timer_.start_unless_pending(election_timeout_ / 4);
    if (std::max(generation_, promised_generation_) != position.generation) return;
    // A pending write supersedes these entries, even if a further leader has put the same ones back since.
    if (truncation_count != truncation_count_) return;
    operate_server([&](RaftCore& core, TimePoint now) { core.handle_persisted(position.index, position.term, now); });
    on_change_();
  };
  if (first_index) return file_.append_records(std::move(records), position, callback);
  is_file_of_server_ = true;
  snapshot_bytes_ = get_size_bytes(snapshot.state);
  file_.replace_contents(snapshot.state, records, position, callback);
}

void LogReplica::compact_log(const ReplicatedState& state, bool is_forced) {
  if (get_server() == nullptr || state.position.generation != generation_) return;
  const LogIndex index = state.position.index;
  const Snapshot& snapshot = core_->get_snapshot();
  const bool is_oversized = appended_bytes_ >= kCompactionBytes + 2 * snapshot_bytes_;
  if (index < snapshot.position.index + (is_forced || is_oversized ? 1 : kCompactionEntryCount)) return;
  if (core_->find_term(index) != state.position.term) return;
  if (index > std::min(core_->get_commit_index(), core_->get_persisted_index())) return;
  std::erase_if(peers_,
                [&](const auto& peer) { return find_server(core_->get_configuration(), peer.first) == nullptr; });
  operate_server([&](RaftCore& core, TimePoint now) { core.compact_log(create_snapshot(state), now); });
}

void LogReplica::save_state(const ReplicatedState& state, std::function<void()> callback) {
  if (is_file_of_server_ && get_server() != nullptr) return file_.write_sync_mark(std::move(callback));
  // A state that has this incarnation as a member has all that was committed before the incarnation started.
  const bool is_member = state.find_member(messenger_.get_self()) != nullptr;
  const bool is_newer = state.position >= file_.get_position();
  if (!(is_member ? is_newer || !core_ : is_newer && file_.is_intact() && !file_.is_copy())) return callback();
  is_file_of_server_ = false;
  file_.replace_contents(encode_state(state, false), {}, state.position,
                         [this, callback = std::move(callback)](bool is_synced) {
                           if (is_synced) first_error_time_.reset();
                           callback();
                         });
}

ReplicatedState LogReplica::build_head_state() const {
  ReplicatedState state = decode_state(core_->get_snapshot().state);
  while (state.position.index < core_->get_last_index()) state.apply_entry(core_->get_entry(state.position.index + 1));
  return state;
}

std::optional<ReplicatedState> LogReplica::build_latest_state(
    const std::optional<ReplicatedState>& acknowledged) const {
  std::optional<ReplicatedState> latest = former_log_;
  const auto consider_state = [&](const ReplicatedState& state) {
    if (!latest || latest->position <= state.position) latest = state;
  };
  if (acknowledged) consider_state(*acknowledged);
  if (core_ && core_->get_last_index() > 0) consider_state(build_head_state());
  return latest && latest->epoch != Epoch{} ? latest : std::nullopt;
}

std::optional<ReplicatedState> LogReplica::get_latest_summary(const std::optional<ReplicatedState>& acknowledged) {
  LogPosition position = former_log_ ? former_log_->position : LogPosition{};
  if (acknowledged) position = std::max(position, acknowledged->position);
  if (core_ && core_->get_last_index() > 0) position = std::max(position, get_head_position());
  if (latest_summary_ && latest_summary_->position == position) return latest_summary_;
  latest_summary_ = build_latest_state(acknowledged);
  if (latest_summary_) {
    latest_summary_->recent_commits.clear();
    latest_summary_->variables.clear();
  }
  return latest_summary_;
}

LogPosition LogReplica::get_head_position() const {
  return {generation_, core_->find_term(core_->get_last_index()), core_->get_last_index()};
}

Step LogReplica::get_common_history_step() const {
  Step step = history_.get_synced_step();
  for (const Server& server : core_->get_configuration()) {
    if (!server.is_voter || server.id == messenger_.get_self()) continue;
    const auto found = peers_.find(server.id);
    step = std::min(step, found == peers_.end() ? Step{} : found->second.history_step);
  }
  return step;
}

bool LogReplica::is_receiving_entries(NodeId server) {
  return sender_.check_in_flight(server) &&
         peers_[server].contact_time >= platform_.clock.get_time() - election_timeout_;
}

void LogReplica::report_disk_failure() {
  const TimePoint now = platform_.clock.get_time();
  first_stall_time_ = platform_.disk.is_stalled() ? std::optional(first_stall_time_.value_or(now)) : std::nullopt;
  const bool has_failed = now - first_error_time_.value_or(now) >= kDiskStallTimeout ||
                          now - first_stall_time_.value_or(now) >= timeouts_.hung_disk;
  if (has_failed && get_server() != nullptr && core_->get_leader() != NodeId{})
    messenger_.send(core_->get_leader(), DiskFailureNotice{generation_});
}

bool LogReplica::has_failed_disk(NodeId server) const {
  const auto found = peers_.find(server);
  return found != peers_.end() &&
         found->second.failure_notice_time >= platform_.clock.get_time() - 2 * election_timeout_;
}

bool LogReplica::has_quorum_since(TimePoint time) const {
  std::size_t contact_count = 1;
  for (const Server& server : core_->get_configuration()) {
    const auto found = peers_.find(server.id);
    if (server.is_voter && found != peers_.end() && found->second.contact_time >= time) ++contact_count;
  }
  return 2 * contact_count > count_voters(core_->get_configuration());
}

std::optional<Duration> LogReplica::find_quorum_age() const {
  if (get_server() == nullptr || !core_->is_leader()) return std::nullopt;
  TimePoint quorum_time;
  for (const auto& [id, peer] : peers_) {
    if (peer.contact_time > quorum_time && has_quorum_since(*peer.contact_time)) quorum_time = *peer.contact_time;
  }
  return platform_.clock.get_time() - quorum_time;
}

}  // namespace nudge
