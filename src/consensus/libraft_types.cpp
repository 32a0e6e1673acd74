#include "consensus/libraft_types.h"

#include "consensus/validation.h"

namespace nudge {
namespace {

/// libraft requires a non-null address on each message. We route by id.
constexpr const char* kUnusedAddress = "";
/// The version from which libraft reads `pre_vote` in vote results.
constexpr unsigned char kVoteMessageVersion = 2;

bool are_valid_entries(const RaftMessage& message) {
  Term term = std::max<Term>(message.log_term, 1);
  for (const LogEntry& entry : message.entries) {
    if (entry.term < term || (entry.configuration && !is_valid_configuration(*entry.configuration))) return false;
    term = entry.term;
  }
  return term <= message.term;
}

}  // namespace

raft_configuration to_libraft_configuration(const Configuration& configuration) {
  raft_configuration result{};
  raft_configuration_init(&result);
  for (const Server& server : configuration) {
    const std::string unique_address = std::to_string(server.id.value);
    const int role = server.is_voter ? RAFT_VOTER : RAFT_STANDBY;
    NUDGE_CHECK(raft_configuration_add(&result, server.id.value, unique_address.c_str(), role) == 0);
  }
  return result;
}

raft_snapshot_metadata to_libraft_metadata(const Snapshot& snapshot) {
  return {.index = snapshot.position.index,
          .term = snapshot.position.term,
          .configuration = to_libraft_configuration(snapshot.configuration),
          .configuration_index = snapshot.position.index};
}

LibraftEntries::LibraftEntries(std::span<const LogEntry> entries) {
  for (const LogEntry& entry : entries) {
    raft_entry& converted = entries_.emplace_back(raft_entry{.term = entry.term, .type = RAFT_COMMAND});
    if (!entry.configuration) continue;
    converted.type = RAFT_CHANGE;
    raft_configuration configuration = to_libraft_configuration(*entry.configuration);
    NUDGE_CHECK(raft_configuration_encode(&configuration, &converted.buf) == 0);
    raft_configuration_close(&configuration);
  }
}

LibraftEntries::~LibraftEntries() {
  for (const raft_entry& entry : entries_) raft_free(entry.buf.base);
}

raft_message to_libraft_message(NodeId source, const RaftMessage& message) {
  raft_message result{.server_id = source.value, .server_address = kUnusedAddress};
  switch (message.kind) {
    case RaftMessageKind::kAppendEntries:
      result.type = RAFT_APPEND_ENTRIES;
      result.append_entries = {.term = message.term,
                               .prev_log_index = message.log_index,
                               .prev_log_term = message.log_term,
                               .leader_commit = message.commit_index};
      break;
    case RaftMessageKind::kAppendResult:
      result.type = RAFT_APPEND_ENTRIES_RESULT;
      result.append_entries_result = {
          .term = message.term, .rejected = message.rejected_index, .last_log_index = message.log_index};
      break;
    case RaftMessageKind::kRequestVote:
      result.type = RAFT_REQUEST_VOTE;
      result.request_vote = {.version = kVoteMessageVersion,
                             .term = message.term,
                             .candidate_id = source.value,
                             .last_log_index = message.log_index,
                             .last_log_term = message.log_term,
                             .disrupt_leader = message.is_transfer,
                             .pre_vote = message.is_pre_vote};
      break;
    case RaftMessageKind::kVoteResult:
      result.type = RAFT_REQUEST_VOTE_RESULT;
      result.request_vote_result = {.version = kVoteMessageVersion,
                                    .term = message.term,
                                    .vote_granted = message.is_granted,
                                    .pre_vote = message.is_pre_vote};
      break;
    case RaftMessageKind::kInstallSnapshot: {
      NUDGE_CHECK(message.snapshot.has_value());
      const raft_snapshot_metadata metadata = to_libraft_metadata(*message.snapshot);
      result.type = RAFT_INSTALL_SNAPSHOT;
      result.install_snapshot = {.term = message.term,
                                 .last_index = metadata.index,
                                 .last_term = metadata.term,
                                 .conf = metadata.configuration,
                                 .conf_index = metadata.configuration_index};
      break;
    }
    case RaftMessageKind::kTimeoutNow:
      result.type = RAFT_TIMEOUT_NOW;
      result.timeout_now = {
          .term = message.term, .last_log_index = message.log_index, .last_log_term = message.log_term};
      break;
  }
  return result;
}

RaftMessage from_libraft_message(const raft_message& message) {
  switch (message.type) {
    case RAFT_APPEND_ENTRIES:
      return {.kind = RaftMessageKind::kAppendEntries,
              .term = message.append_entries.term,
              .log_index = message.append_entries.prev_log_index,
              .log_term = message.append_entries.prev_log_term,
              .commit_index = message.append_entries.leader_commit};
    case RAFT_APPEND_ENTRIES_RESULT:
      return {.kind = RaftMessageKind::kAppendResult,
              .term = message.append_entries_result.term,
              .log_index = message.append_entries_result.last_log_index,
              .rejected_index = message.append_entries_result.rejected};
    case RAFT_REQUEST_VOTE:
      return {.kind = RaftMessageKind::kRequestVote,
              .term = message.request_vote.term,
              .log_index = message.request_vote.last_log_index,
              .log_term = message.request_vote.last_log_term,
              .is_pre_vote = message.request_vote.pre_vote,
              .is_transfer = message.request_vote.disrupt_leader};
    case RAFT_REQUEST_VOTE_RESULT:
      return {.kind = RaftMessageKind::kVoteResult,
              .term = message.request_vote_result.term,
              .is_pre_vote = message.request_vote_result.pre_vote,
              .is_granted = message.request_vote_result.vote_granted};
    case RAFT_INSTALL_SNAPSHOT:
      return {.kind = RaftMessageKind::kInstallSnapshot, .term = message.install_snapshot.term};
    case RAFT_TIMEOUT_NOW:
      break;
  }
  return {.kind = RaftMessageKind::kTimeoutNow,
          .term = message.timeout_now.term,
          .log_index = message.timeout_now.last_log_index,
          .log_term = message.timeout_now.last_log_term};
}

bool is_well_formed(const RaftMessage& message) {
  if (message.kind == RaftMessageKind::kAppendEntries) {
    return message.log_index > 0 && message.log_term > 0 && are_valid_entries(message);
  }
  if (message.kind == RaftMessageKind::kInstallSnapshot) {
    return message.snapshot && message.snapshot->position.index > 0 && message.snapshot->position.term > 0 &&
           is_valid_configuration(message.snapshot->configuration);
  }
  return message.kind <= RaftMessageKind::kTimeoutNow;
}

}  // namespace nudge
