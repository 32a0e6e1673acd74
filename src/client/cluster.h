// A client's access to a run: through any node that answers, or else through the directories.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/address_list.h"
#include "client/client_cache.h"
#include "client/connection.h"
#include "client/stored_cluster.h"
#include "nudge/client.h"
#include "repair/history_audit.h"

namespace nudge {

/// The cluster has found that none of its members has the commits of `range`.
struct LostCommitsError : Error {
  explicit LostCommitsError(const CommitRange& lost_range)
      : Error(describe_lost_commits(lost_range)), range(lost_range) {}
  CommitRange range;
};

inline constexpr auto kSessionRenewalInterval = std::chrono::milliseconds(500);
inline constexpr std::uint64_t kAllMembers = std::numeric_limits<std::uint64_t>::max();

/// The outcome of Cluster::poll_commits.
struct PollResult {
  RunStatus status;
  bool is_reachable = false;
  bool is_last = false;  ///< No commit follows: the run has ended or is stopped, or the consumer returned false.
  std::optional<RunTotals> totals;
};

/// True if the node has no coordinator or is no member yet, so that the run may be further than `reply` says.
[[nodiscard]] bool is_possibly_stale(const StatusReply& reply);
[[nodiscard]] std::string describe_staleness(const RunStatus& status);
/// Null unless `reply` names a coordinator, and lists it.
[[nodiscard]] const Member* find_coordinator_member(const StatusReply& reply);

/// Methods block, and throw Error with the cause.
class Cluster {
 public:
  explicit Cluster(ClusterLocation location);
  ~Cluster();

  /// The most current status that a node reports, with up to `max_member_count` members. Nothing if none answers.
  [[nodiscard]] std::optional<StatusReply> query_nodes(std::uint64_t max_member_count);
  /// As query_nodes, and throws if none answers.
  [[nodiscard]] StatusReply query_running_cluster(std::uint64_t max_member_count);
  /// The newest status, with all members. Throws if none answers, or only nodes that may be stale.
  [[nodiscard]] StatusReply query_current_cluster();
  /// Includes all members and the copy count. Falls back on the directories.
  [[nodiscard]] StatusReply get_status();
  [[nodiscard]] RunIdentity get_run_identity();
  [[nodiscard]] Variables get_variables();

  /// Passes the available commits from `next_step` on, and advances it. Returns within about 2 seconds while the
  /// cluster runs. Each failure, or lack of progress, makes the next call use another node.
  PollResult poll_commits(Step& next_step, bool needs_totals, const CommitConsumer& consume_commit);
  /// Passes the commits from `first_step` up to the last one at the time of the call.
  void read_commits(Step first_step, const CommitConsumer& consume_commit);
  /// With `needed_step`, the directories of a minority suffice if they have committed it. Later steps may then be
  /// missing.
  [[nodiscard]] std::vector<SavedStep> list_saved_steps(std::optional<Step> needed_step = {});
  void read_step(Step step, const std::function<void(const PatchRecord&)>& consume_record,
                 const RecordSelection& selection = {});
  /// Reports progress in reading steps. After the end of the run, all nodes wait for a client that does so.
  void renew_session();
  /// True if the current session has been renewed.
  [[nodiscard]] bool has_reader_session() const { return !renewed_addresses_.empty(); }
  /// Lets the nodes exit, which otherwise wait for this client after the end of the run.
  void end_session();
  /// Forgets the end that earlier polls have shown, since another job may have followed.
  void clear_end_status();
  /// The status shows whether it took effect. Without a reply, it may have, and the next call uses another node.
  std::optional<CommandReply> send_command(const CommandRequest& command);
  /// Sends `command` to all known nodes, and returns the disks of those that have accepted it.
  std::set<DiskId> broadcast_command(const CommandRequest& command);

  /// Sends `request` to each of `members`, which are from a status reply. Returns the replies by index.
  template <typename Request>
  std::vector<std::optional<typename Request::Reply>> call_members(const std::vector<Member>& members,
                                                                   const Request& request, Duration timeout) {
    std::vector<Address> addresses;
    addresses.reserve(members.size());
    for (const Member& member : members) addresses.push_back(member.address);
    return call_nodes(addresses, request, timeout);
  }
  /// As call_members, for any `addresses`.
  template <typename Request>
  std::vector<std::optional<typename Request::Reply>> call_nodes(const std::vector<Address>& addresses,
                                                                 const Request& request, Duration timeout) {
    if (addresses.empty()) return {};
    return connection_->call_all(addresses, request, timeout, [](const auto&) { return false; });
  }
  [[nodiscard]] std::vector<Address> get_addresses() const { return addresses_.get_addresses(); }

  /// True if no process uses the directories, and this client knows no other node that may continue the run.
  [[nodiscard]] bool is_stopped();
  /// True if the directories include those of a majority of the run's voters, which are all among `known_disks`.
  [[nodiscard]] bool has_voter_directories(const std::set<DiskId>& known_disks);
  /// Zero before the first contact. Changes when this client follows a campaign to its next job.
  [[nodiscard]] RunId get_run_id() const { return pin_.get_tag().run_id; }
  [[nodiscard]] bool has_had_contact() const { return has_had_contact_; }
  [[nodiscard]] std::string describe_unreachability();

 private:
  static constexpr Duration kPollTimeout = kMaxPollTime + std::chrono::seconds(1);

  void begin_session(const Address& address);

  /// Omits the unconfirmed commits, which may scan the segments. Throws like open_pinned_directories.
  [[nodiscard]] StoredCluster open_directories();
  /// Throws Error if the directories hold another run than the pinned one.
  [[nodiscard]] StoredCluster open_pinned_directories(const std::vector<std::filesystem::path>& directories);
  /// The archive that the nodes have named, if this machine has it. The run may be further than it shows.
  [[nodiscard]] std::optional<StoredCluster> open_known_archive();
  /// As StoredCluster::read_commits, and throws Error if another run replaces the directories meanwhile.
  void read_directory_commits(const StoredCluster& stored, Step first_step, const CommitConsumer& consume_commit);
  /// True if the directories may answer in place of the nodes: none is in use, or no commit can have bypassed them.
  [[nodiscard]] bool are_directories_current();
  /// Call it after reading `stored` to its end. Throws Error if other nodes may be running without these directories,
  /// and prints a warning if the run may be further for another reason.
  static void check_end_is_current(const StoredCluster& stored);
  /// For a client with addresses, when no node answers. Makes the run's archive its directory if that shows the end of
  /// the invocation that it has seen, and returns true. The next contact with a node undoes it. The archive still shows
  /// a stop while the next job runs, so only the watch of the stopped job `accepts_stop`.
  bool use_ended_archive(bool accepts_stop);
  void record_contact();
  /// Nothing if there are directories to read instead. Otherwise as query_running_cluster.
  [[nodiscard]] std::optional<StatusReply> query_without_directories();
  void write_cache();
  void refresh_addresses();
  void add_member_addresses(const StatusReply& reply);
  /// True if `epoch` of the pinned run id is the latest whose members are known.
  [[nodiscard]] bool has_members_of(Epoch epoch) const;
  /// Asks the node at `address` for its members, unless those of its `epoch` are known.
  void refresh_members(const Address& address, Epoch epoch);
  /// Makes the node with the most current reply the one in use.
  [[nodiscard]] std::optional<StatusReply> query_group(const std::vector<Address>& group, const StatusRequest& request,
                                                       Duration timeout);
  /// True if `reply` is of a node without a cluster, and the directories show an end at its final step or
  /// after its last one.
  [[nodiscard]] bool is_outdated_by_directories(const StatusReply& reply);
  /// Asks the members that `reply` has made known, and the coordinator. Returns true if no later step was committed
  /// at the time of the call.
  [[nodiscard]] bool update_to_newest_status(StatusReply& reply);
  /// `reply` is from query_current_cluster. Throws Error if a former coordinator may have acknowledged a later step.
  void check_step_is_newest(const StatusReply& reply);
  /// Ends the session that a poll has opened at `address`, unless it has been renewed.
  void end_poll_session(const Address& address);
  void switch_node();
  /// Asks the next nodes at once, and makes one that answers the node in use.
  void skip_silent_nodes();
  /// An end before `final_step` does not make the result the last.
  [[nodiscard]] PollResult poll_directories(Step& next_step, const CommitConsumer& consume_commit, Step final_step);
  [[nodiscard]] PollResult poll_without_nodes(Step& next_step, const CommitConsumer& consume_commit);
  /// One or more consecutive commits, from the first node that has them. Repeats the requests for `retry_timeout` while
  /// the members of a live run lack them, as they may be importing them from the archive.
  [[nodiscard]] std::vector<CommitRecord> fetch_commits(Step first_step, std::uint64_t max_count,
                                                        Duration retry_timeout = {});
  /// Updates `reply` if `step` is after its committed step.
  void read_step_from_nodes(Step step, StatusReply& reply, const ClusterReader::RecordConsumer& consume_record,
                            const RecordSelection& selection, Duration request_timeout);
  /// Tries the nodes, the directories and the run's archive. Each starts at the first record.
  void read_step_from_any_source(Step step, const ClusterReader::RecordConsumer& consume_record,
                                 const RecordSelection& selection, Duration request_timeout);

  ClusterLocation location_;
  RunPin pin_;
  RunTag cached_tag_;                             ///< The last one that was read from or written to the client cache.
  std::unique_ptr<ClientConnection> connection_;  ///< Null until there is an address.
  std::string secret_;                            ///< Of connection_.
  AddressList addresses_;
  std::map<Address, DiskId> member_disks_;  ///< Of member_epoch_.
  std::optional<Address> session_address_;
  std::vector<Address> backup_addresses_;  ///< The members that also get renewals, in case that node fails.
  std::set<Address> renewed_addresses_;    ///< Have got a renewal since the last end_session.
  TimePoint next_renewal_time_;
  std::size_t failure_count_ = 0;  ///< The nodes that have not answered since the last successful poll.
  bool has_had_contact_ = false;
  bool is_in_use_ = false;
  bool has_cached_members_ = false;
  bool has_live_endpoint_ = false;  ///< False if no process uses the given directories.
  std::filesystem::path secret_file_;
  KnownArchive known_archive_;
  bool uses_archive_ = false;             ///< In place of directories that the caller has not given.
  std::optional<Step> needed_step_;       ///< See StoredCluster. Set while only one step is being read.
  std::optional<RunStatus> paused_stop_;  ///< The status of paused nodes that have announced their exit.
  TimePoint paused_stop_time_;            ///< Of the last such announcement.
  std::optional<RunStatus> end_status_;   ///< Set if the last poll has shown that no further step commits.
  Epoch member_epoch_;                    ///< The latest one whose members are in addresses_.
  RunId member_run_id_;                   ///< Of member_epoch_. Each job of a campaign counts its epochs from 1.
};

}  // namespace nudge
