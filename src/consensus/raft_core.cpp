#include "consensus/raft_core.h"

#include "consensus/libraft_types.h"

namespace nudge {
namespace {

using std::chrono::milliseconds;

constexpr unsigned kMaxInflightEntryCount = 256;

unsigned long long to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<milliseconds>(duration).count();
}

unsigned long long get_heartbeat_ms(Duration election_timeout) { return to_milliseconds(3 * election_timeout / 10); }

}  // namespace

RaftCore::RaftCore(NodeId id, std::optional<Snapshot> snapshot, TimePoint now, std::uint64_t seed,
                   Duration election_timeout, RaftGuards guards)
    : raft_(std::make_unique<raft>()),
      guards_(guards),
      now_(now),
      earliest_election_time_(now),
      normal_election_timeout_(election_timeout),
      election_timeout_(election_timeout) {
  NUDGE_CHECK(raft_init(raft_.get(), nullptr, nullptr, id.value, "") == 0);
  raft_seed(raft_.get(), static_cast<unsigned>(seed));
  raft_set_election_timeout(raft_.get(), to_milliseconds(election_timeout));
  raft_set_heartbeat_timeout(raft_.get(), get_heartbeat_ms(normal_election_timeout_));
  raft_set_install_snapshot_timeout(raft_.get(), to_milliseconds(3 * election_timeout));
  raft_set_max_inflight_entries(raft_.get(), kMaxInflightEntryCount);
  raft_set_pre_vote(raft_.get(), true);

  raft_event event{.type = RAFT_START};
  raft_snapshot_metadata metadata{};
  event.start = {.start_index = 1};
  if (snapshot) {
    snapshot_ = std::move(*snapshot);
    metadata = to_libraft_metadata(snapshot_);
    event.start = {.term = metadata.term, .metadata = &metadata, .start_index = metadata.index + 1};
  }
  run_step(event);
}

RaftCore::~RaftCore() { raft_close(raft_.get(), nullptr); }

void RaftCore::receive_message(NodeId source, RaftMessage message, TimePoint now) {
  now_ = now;
  if (!is_well_formed(message)) return;
  const bool is_from_leader =
      message.kind == RaftMessageKind::kAppendEntries || message.kind == RaftMessageKind::kInstallSnapshot;
  if (is_from_leader && message.term < get_term()) {
    // libraft would answer with an uninitialized log index. The sender may lead this term by then, and accept it.
    output_.messages.emplace_back(source, RaftMessage{.kind = RaftMessageKind::kAppendResult,
                                                      .term = get_term(),
                                                      .rejected_index = std::max<LogIndex>(message.log_index, 1)});
    return;
  }
  if (is_from_leader) {
    leader_contact_time_ = now;
    set_election_timeout(normal_election_timeout_);
  }
  if (message.kind == RaftMessageKind::kAppendEntries) {
    receive_entries(source, std::move(message));
  } else if (message.kind == RaftMessageKind::kRequestVote) {
    receive_vote_request(source, std::move(message));
  } else if (message.kind == RaftMessageKind::kInstallSnapshot) {
    receive_snapshot(source, message);
  } else if (message.kind != RaftMessageKind::kVoteResult || raft_->state == RAFT_CANDIDATE) {
    // Vote results reach only candidates: libraft reads the candidate member of a union before it checks the state.
    raft_message converted = to_libraft_message(source, message);
    raft_event event{.type = RAFT_RECEIVE, .receive = {&converted}};
    run_step(event);
  }
  finish_event();
}

void RaftCore::receive_entries(NodeId source, RaftMessage message) {
  // libraft rejects a batch that starts before the snapshot, although every committed entry matches.
  message.skip_entries_through(snapshot_.position.index, snapshot_.position.term);
  // Guard: libraft gives a configuration the index of its batch's first new entry. The batch before it, even an empty
  // one, also commits the previous configuration, which libraft needs for a rollback.
  std::size_t begin = 0;
  for (std::size_t index = 0; index < message.entries.size() && guards_.splits_batches; ++index) {
    if (!message.entries[index].configuration) continue;
    if (!receive_batch(source, message, begin, index)) return;
    finish_event();
    begin = index;
  }
  receive_batch(source, message, begin, message.entries.size());
}

bool RaftCore::receive_batch(NodeId source, const RaftMessage& message, std::size_t begin, std::size_t end) {
  const auto entries = std::span(message.entries).subspan(begin, end - begin);
  LibraftEntries converted_entries(entries);
  raft_message converted = to_libraft_message(source, message);
  raft_append_entries& batch = converted.append_entries;
  batch.prev_log_index += begin;
  if (begin > 0) batch.prev_log_term = message.entries[begin - 1].term;
  batch.entries = converted_entries.data();
  batch.n_entries = entries.size();
  // Guard: libraft lowers its commit index to the end of a batch that ends before it.
  if (guards_.clamps_leader_commit) {
    batch.leader_commit = std::min<raft_index>(batch.leader_commit, batch.prev_log_index + entries.size());
  }
  // libraft frees the batch unless it asks us to persist it.
  void* allocation = entries.empty() ? nullptr : (batch.entries[0].batch = raft_malloc(1));
  raft_event event{.type = RAFT_RECEIVE, .receive = {&converted}};
  if ((run_step(event, entries) & (RAFT_UPDATE_ENTRIES)) != 0) raft_free(allocation);
  const Term last_term = entries.empty() ? batch.prev_log_term : entries.back().term;
  return message.term == get_term() && find_term(message.log_index + end) == last_term;
}

void RaftCore::receive_vote_request(NodeId source, RaftMessage message) {
  // libraft refuses votes until its own randomized timer expires, however long the leader has been silent.
  if (!is_leader() && (!leader_contact_time_ || now_ - *leader_contact_time_ >= normal_election_timeout_)) {
    message.is_transfer = true;
  }
  // Guard: the candidate may hold this server's promotion, and need its vote.
  raft_server* standby = nullptr;
  for (raft_server& server : std::span(raft_->configuration.servers, raft_->configuration.n)) {
    if (guards_.lets_standbys_vote && server.id == raft_->id && server.role != RAFT_VOTER) standby = &server;
  }
  if (standby != nullptr) standby->role = RAFT_VOTER;
  raft_message converted = to_libraft_message(source, message);
  raft_event event{.type = RAFT_RECEIVE, .receive = {&converted}};
  run_step(event);
  if (standby != nullptr) standby->role = RAFT_STANDBY;
}

void RaftCore::receive_snapshot(NodeId source, const RaftMessage& message) {
  if (raft_->snapshot.installing || !message.snapshot) return;
  raft_message converted = to_libraft_message(source, message);
  raft_event event{.type = RAFT_RECEIVE, .receive = {&converted}};
  if ((run_step(event) & (RAFT_UPDATE_SNAPSHOT)) == 0) return;
  raft_configuration_close(&converted.install_snapshot.conf);
  snapshot_ = *message.snapshot;
  entries_.clear();
  configuration_indexes_.clear();
  output_.has_new_snapshot = true;
  output_.first_new_index.reset();
}

void RaftCore::handle_timeout(TimePoint now) {
  now_ = now;
  if (now < get_deadline()) return;
  raft_event event{.type = RAFT_TIMEOUT};
  run_step(event);
  if (!is_leader()) set_election_timeout(std::min<Duration>(2 * election_timeout_, normal_election_timeout_));
  finish_event();
}

void RaftCore::handle_persisted(LogIndex index, Term term, TimePoint now) {
  now_ = now;
  if (find_term(index) != term || index <= raft_->last_stored) return;
  raft_event event{.type = RAFT_PERSISTED_ENTRIES, .persisted_entries = {index}};
  if (raft_->snapshot.installing) {
    event.type = RAFT_PERSISTED_SNAPSHOT;
    event.persisted_snapshot = {.metadata = to_libraft_metadata(snapshot_), .last = true};
  }
  run_step(event);
  finish_event();
}

void RaftCore::expedite_election(Duration delay, TimePoint now) {
  if (is_leader()) return;
  leader_contact_time_.reset();
  earliest_election_time_ = now + delay;
  set_election_timeout(normal_election_timeout_ / 50);
}

void RaftCore::submit_command(Buffer command, TimePoint now) {
  now_ = now;
  submit_entry({.term = get_term(), .command = std::move(command)});
}

void RaftCore::submit_configuration(Configuration configuration, TimePoint now) {
  now_ = now;
  NUDGE_CHECK(can_change_configuration() && find_server(configuration, NodeId{raft_->id}) != nullptr);
  submit_entry({.term = get_term(), .configuration = std::move(configuration)});
}

void RaftCore::submit_entry(LogEntry entry) {
  const std::span entries(&entry, 1);
  LibraftEntries converted(entries);
  // libraft requires an allocation on the entries, and only hands it back.
  converted.data()->batch = &entry;
  raft_event event{.type = RAFT_SUBMIT, .submit = {converted.data(), 1}};
  // libraft starts to probe a follower that was silent between two of its timeouts, however close they were, and then
  // sends it entries only with heartbeats. So after an idle period, the heartbeats are made due.
  if (get_commit_index() == get_last_index()) raft_set_heartbeat_timeout(raft_.get(), 0);
  run_step(event, entries);
  raft_set_heartbeat_timeout(raft_.get(), get_heartbeat_ms(normal_election_timeout_));
}

void RaftCore::transfer_leadership(NodeId voter, TimePoint now) {
  now_ = now;
  raft_event event{.type = RAFT_TRANSFER, .transfer = {voter.value}};
  run_step(event);
}

void RaftCore::compact_log(Snapshot snapshot, TimePoint now) {
  now_ = now;
  const LogIndex index = snapshot.position.index;
  NUDGE_CHECK(index > snapshot_.position.index && index <= std::min(get_commit_index(), get_persisted_index()));
  raft_event event{.type = RAFT_SNAPSHOT, .snapshot = {.metadata = to_libraft_metadata(snapshot), .trailing = 0}};
  // A higher index would make libraft take the snapshot's configuration for a newer one.
  event.snapshot.metadata.configuration_index = raft_->configuration_committed_index;
  run_step(event);
  entries_.erase(entries_.begin(), entries_.begin() + (index - snapshot_.position.index));
  std::erase_if(configuration_indexes_, [&](LogIndex configuration_index) { return configuration_index <= index; });
  snapshot_ = std::move(snapshot);
  output_.has_new_snapshot = true;
}

unsigned RaftCore::run_step(raft_event& event, std::span<const LogEntry> entries) {
  event.time = to_milliseconds(now_.time_since_epoch());
  raft_update update{};
  NUDGE_CHECK(raft_step(raft_.get(), &event, &update) == 0);
  if ((update.flags & (RAFT_UPDATE_ENTRIES)) != 0) store_entries(update, entries);
  if ((update.flags & (RAFT_UPDATE_MESSAGES)) != 0) collect_messages(update);
  return update.flags;
}

void RaftCore::store_entries(const raft_update& update, std::span<const LogEntry> entries) {
  const LogIndex first_index = update.entries.index;
  entries_.resize(first_index - snapshot_.position.index - 1);
  std::erase_if(configuration_indexes_, [&](LogIndex index) { return index >= first_index; });
  output_.first_new_index = std::min(first_index, output_.first_new_index.value_or(first_index));
  if (entries.empty()) {  // A new leader's barrier, which libraft allocated.
    entries_.push_back({.term = update.entries.batch->term});
    return raft_free(update.entries.batch->batch);
  }
  for (const LogEntry& entry : entries.last(update.entries.n)) {
    entries_.push_back(entry);
    if (entry.configuration) configuration_indexes_.push_back(get_last_index());
  }
}

void RaftCore::collect_messages(const raft_update& update) {
  for (const raft_message& original : std::span(update.messages.batch, update.messages.n)) {
    RaftMessage message = from_libraft_message(original);
    if (original.type == RAFT_APPEND_ENTRIES) {
      for (unsigned offset = 1; offset <= original.append_entries.n_entries; ++offset) {
        message.entries.push_back(get_entry(message.log_index + offset));
      }
    }
    if (original.type == RAFT_INSTALL_SNAPSHOT) message.snapshot = snapshot_;
    // Guard: libraft echoes the term of a pre-vote request, so a candidate with an old term never learns a newer one.
    if (original.type == RAFT_REQUEST_VOTE_RESULT && !message.is_granted && guards_.refuses_with_own_term) {
      message.term = get_term();
    }
    output_.messages.emplace_back(NodeId{original.server_id}, std::move(message));
  }
}

void RaftCore::finish_event() {
  const LogIndex index = raft_->configuration_uncommitted_index;
  if (index != 0 && index <= get_commit_index() && !raft_->snapshot.installing) {
    raft_event event{.type = RAFT_CONFIGURATION,
                     .configuration = {index, to_libraft_configuration(get_configuration())}};
    run_step(event);
  }
  if (!is_leader()) return;
  set_election_timeout(normal_election_timeout_);
  leader_contact_time_.reset();
  if (guards_.commits_own_term_first && find_term(get_last_index()) != get_term()) submit_entry({.term = get_term()});
}

void RaftCore::set_election_timeout(Duration timeout) {
  if (timeout == election_timeout_) return;
  election_timeout_ = timeout;
  raft_set_election_timeout(raft_.get(), to_milliseconds(timeout));
}

TimePoint RaftCore::get_deadline() const {
  const TimePoint deadline{milliseconds(raft_timeout(raft_.get()))};
  return is_leader() ? deadline : std::max(deadline, earliest_election_time_);
}

bool RaftCore::is_leader() const { return raft_->state == RAFT_LEADER; }
bool RaftCore::is_transferring() const { return raft_transferee(raft_.get()) != 0; }
Term RaftCore::get_term() const { return raft_current_term(raft_.get()); }
LogIndex RaftCore::get_commit_index() const { return raft_commit_index(raft_.get()); }
LogIndex RaftCore::get_persisted_index() const { return raft_->last_stored; }

bool RaftCore::can_change_configuration() const {
  // Guard: a change before that could form a quorum disjoint from that of an earlier leader's uncommitted change.
  const bool has_committed_in_term = !guards_.commits_own_term_first || find_term(get_commit_index()) == get_term();
  return is_leader() && !is_transferring() && has_committed_in_term && raft_->configuration_uncommitted_index == 0;
}

NodeId RaftCore::get_leader() const {
  raft_id id = 0;
  const char* address = nullptr;
  raft_leader(raft_.get(), &id, &address);
  return is_leader() ? NodeId{raft_->id} : NodeId{id};
}

LogIndex RaftCore::get_match_index(NodeId server) const {
  raft_index index = 0;
  NUDGE_CHECK(raft_match_index(raft_.get(), server.value, &index) == 0);
  return index;
}

const Configuration& RaftCore::get_configuration() const {
  if (configuration_indexes_.empty()) return snapshot_.configuration;
  const std::optional<Configuration>& configuration = get_entry(configuration_indexes_.back()).configuration;
  NUDGE_CHECK(configuration.has_value());
  return *configuration;
}

LogIndex RaftCore::get_configuration_index() const {
  return configuration_indexes_.empty() ? snapshot_.position.index : configuration_indexes_.back();
}

Term RaftCore::find_term(LogIndex index) const {
  if (index < snapshot_.position.index || index > get_last_index()) return 0;
  return index == snapshot_.position.index ? snapshot_.position.term : get_entry(index).term;
}

}  // namespace nudge
