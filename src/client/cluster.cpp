#include "client/cluster.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <tuple>

#include "client/client_cache.h"
#include "client/endpoint_file.h"
#include "client/secret.h"
#include "transport/listener.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// A status query waits this long for nodes with a newer status, and for kContactTimeout if none has answered.
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kContactTimeout = 5s;
/// A node refuses connections for a moment when it starts a new incarnation.
constexpr Duration kRefusalTimeout = 1s;
/// The nodes that are asked at once, and the limit up to which that number doubles while none answers.
constexpr std::size_t kQueryWidth = 8;
constexpr std::size_t kMaxQueryWidth = 256;
/// The wait for the copy count, which nodes determine anew after each membership change.
constexpr Duration kCopyCountTimeout = 3s;
constexpr Duration kDirectoryCheckInterval = 500ms;
/// Nodes that still answer this long after another one has announced its exit were not stopped with it.
constexpr Duration kPausedStopTimeout = 10s;
constexpr const char* kStartingReason = "the nodes are starting";

/// True if the run had not ended when `stored` was written, and can commit without these directories.
bool may_run_elsewhere(const StoredCluster& stored) {
  return stored.lacks_voter_majority() && !has_ended(stored.get_status().state);
}

TimePoint get_time() { return std::chrono::steady_clock::now(); }

bool is_current(const StatusReply& reply) {
  return reply.status.state == RunState::kRunning || has_ended(reply.status.state);
}

/// Empty unless `reply` lists all members.
std::map<Address, DiskId> map_member_disks(const StatusReply& reply) {
  std::map<Address, DiskId> disks;
  if (reply.members.size() < reply.member_count) return disks;
  for (const Member& member : reply.members) disks.emplace(member.address, member.disk);
  return disks;
}

auto get_recency(const StatusReply& reply) {
  return std::tuple(reply.epoch, reply.status.committed_step, is_current(reply), !reply.status.coordinator.empty());
}

}  // namespace

bool is_possibly_stale(const StatusReply& reply) {
  return !has_ended(reply.status.state) && (reply.status.coordinator.empty() || reply.epoch == Epoch{});
}

std::string describe_staleness(const RunStatus& status) {
  return fmt::format(
      "the nodes that answer know the run only up to step {}, and may be stale. Ask other nodes, or try "
      "again when the run continues{}{}",
      status.committed_step, status.reason.empty() ? "" : ". They report: ", status.reason);
}

const Member* find_coordinator_member(const StatusReply& reply) {
  const Member* match = nullptr;
  // A coordinator that has restarted is listed with its former id until the next epoch.
  for (const Member& member : reply.members) {
    if (member.name == reply.status.coordinator && (match == nullptr || member.id == reply.status.coordinator_id))
      match = &member;
  }
  return match;
}

Cluster::Cluster(ClusterLocation location)
    : location_(std::move(location)),
      pin_([this] { return connection_->query_run_tags(addresses_.get_addresses(), kContactTimeout); }) {
  if (location_.directories.empty() && location_.addresses.empty()) {
    throw_error("no cluster is given: use --data-dir DIR, or --connect HOST:PORT with --secret-file FILE");
  }
  for (const Address& address : location_.addresses) static_cast<void>(split_address(address));
  refresh_addresses();
  const ClientCache cache = read_client_cache();
  cached_tag_ = cache.run;
  pin_.set_tag(cache.run);
  known_archive_ = cache.archive;
  if (std::error_code error; !connection_ && !std::filesystem::exists(cache.secret_file, error)) return;
  for (const Address& address : cache.addresses) addresses_.add_address(address);
  has_cached_members_ = !cache.addresses.empty();
  if (connection_) return;
  secret_file_ = cache.secret_file;
  refresh_addresses();
}

Cluster::~Cluster() { end_session(); }

StoredCluster Cluster::open_directories() {
  StoredCluster stored = open_pinned_directories(location_.directories);
  stored.omit_unconfirmed_commits();
  return stored;
}

StoredCluster Cluster::open_pinned_directories(const std::vector<std::filesystem::path>& directories) {
  StoredCluster stored(directories, needed_step_);
  if (!stored.has_run()) return stored;
  const StoredRun& run = stored.get_run();
  // Before the first commit, another founding may supersede the stored one.
  const bool has_commit = run.committed_step > parse_retention_state(run.variables).origin_step;
  if (!pin_.pin_key(hash_run_key(create_run_key(run.identity, run.variables)),
                    has_commit ? find_campaign_id(run.variables) : CampaignId{})) {
    throw_error("{} now holds another run than the one that this client has read", directories.front().string());
  }
  if (pin_.get_tag() != cached_tag_) write_cache();
  return stored;
}

void Cluster::read_directory_commits(const StoredCluster& stored, Step first_step,
                                     const CommitConsumer& consume_commit) {
  TimePoint check_time = get_time();
  stored.read_commits(first_step, [&](const CommitRecord& commit) {
    if (get_time() - check_time > kDirectoryCheckInterval) {
      static_cast<void>(open_pinned_directories(location_.directories));
      check_time = get_time();
    }
    return consume_commit(commit);
  });
}

void Cluster::write_cache() {
  cached_tag_ = pin_.get_tag();
  write_client_cache({cached_tag_, addresses_.get_addresses(), secret_file_, known_archive_});
}

std::optional<StoredCluster> Cluster::open_known_archive() try {
  if (known_archive_.directory.empty()) return std::nullopt;
  StoredCluster stored = open_pinned_directories({known_archive_.directory});
  return stored.has_run() ? std::optional(std::move(stored)) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;  // This machine may lack it, or have another there.
}

bool Cluster::use_ended_archive(bool accepts_stop) {
  if (uses_archive_ || !location_.directories.empty()) return uses_archive_;
  const std::optional<StoredCluster> stored = open_known_archive();
  if (!stored) return false;
  const RunStatus status = stored->get_status();
  // While a resume has committed nothing, min_end_step is the step after its start.
  const Step end_step = status.committed_step + (stored->has_ended_at_start_step() ? 1 : 0);
  uses_archive_ = has_ended(status.state) && end_step >= known_archive_.min_end_step &&
                  (accepts_stop || status.committed_step >= stored->get_final_step());
  if (uses_archive_) location_.directories = {known_archive_.directory};
  return uses_archive_;
}

void Cluster::record_contact() {
  has_had_contact_ = true;
  if (std::exchange(uses_archive_, false)) location_.directories.clear();
}

bool Cluster::has_voter_directories(const std::set<DiskId>& known_disks) {
  if (location_.directories.empty()) return false;
  const StoredCluster stored = open_directories();
  return stored.has_run() && !stored.get_run().servers.empty() && !stored.lacks_voter_majority() &&
         std::ranges::all_of(stored.get_run().servers,
                             [&](const Server& server) { return known_disks.contains(server.disk); });
}

bool Cluster::are_directories_current() {
  return !location_.directories.empty() && (is_stopped() || !open_directories().lacks_voter_majority());
}

void Cluster::check_end_is_current(const StoredCluster& stored) {
  const std::string staleness = stored.describe_staleness();
  if (staleness.empty()) return;
  if (may_run_elsewhere(stored)) throw Error(staleness);
  print_to_stderr("warning: {}\n", staleness);
}

void Cluster::refresh_addresses() {
  DirectoryUse use{true, {location_.addresses, location_.secret_file}};
  if (location_.addresses.empty()) use = find_endpoints(location_.directories);
  has_live_endpoint_ = use.is_in_use;
  // The members that a local node has made known outlive it.
  is_in_use_ = use.is_in_use || (!addresses_.empty() && (member_epoch_ != Epoch{} || has_cached_members_) &&
                                 may_run_elsewhere(open_directories()));
  if (!is_in_use_) addresses_ = {};
  for (const Address& address : use.endpoints.addresses) addresses_.add_address(address);
  pin_.set_configured_addresses(use.endpoints.addresses);
  // The nodes of a directory may resume with another secret.
  if (connection_ ? use.endpoints.addresses.empty() || !location_.addresses.empty() : addresses_.empty()) return;
  if (!use.endpoints.addresses.empty()) secret_file_ = use.endpoints.secret_file;
  std::string secret;
  try {
    secret = read_secret_file(secret_file_);
  } catch (const Error&) {
    if (!connection_) throw;
    return;
  }
  if (connection_ && secret == secret_) return;
  // Running nodes keep the secret that they have read at their start.
  if (connection_ && !connection_->query_run_tags(addresses_.select_range(0, kQueryWidth), kContactTimeout).empty())
    return;
  connection_ = std::make_unique<ClientConnection>(secret, &pin_);
  secret_ = std::move(secret);
}

void Cluster::begin_session(const Address& address) {
  session_address_ = address;
  connection_->begin_session(address);
}

void Cluster::end_session() {
  if (session_address_) end_poll_session(*session_address_);
  for (const Address& address : std::exchange(renewed_addresses_, {})) connection_->end_session(address);
  session_address_.reset();
  next_renewal_time_ = {};
}

void Cluster::clear_end_status() {
  end_status_.reset();
  paused_stop_.reset();
}

void Cluster::renew_session() {
  if (get_time() < next_renewal_time_) return;
  next_renewal_time_ = get_time() + kSessionRenewalInterval;
  if (!session_address_) return report_reader_progress();
  std::set<Address> addresses(backup_addresses_.begin(), backup_addresses_.end());
  addresses.insert(*session_address_);
  for (const Address& address : addresses) connection_->renew_session(address);
  renewed_addresses_.merge(addresses);
}

void Cluster::end_poll_session(const Address& address) {
  if (!renewed_addresses_.contains(address)) connection_->end_session(address);
}

void Cluster::switch_node() {
  if (!addresses_.empty() && session_address_.value_or(addresses_.front()) == addresses_.front())
    addresses_.rotate_addresses(1);
  if (session_address_) end_poll_session(*session_address_);
  session_address_.reset();
}

void Cluster::skip_silent_nodes() {
  const std::vector<Address> group =
      addresses_.select_range(0, std::clamp(failure_count_, kQueryWidth, kMaxQueryWidth));
  if (query_group(group, {}, kQueryTimeout)) return;
  addresses_.rotate_addresses(group.size());
  failure_count_ += group.size();
}

bool Cluster::is_stopped() {
  refresh_addresses();
  return !is_in_use_;
}

std::string Cluster::describe_unreachability() {
  if (addresses_.empty()) return "no node is running";
  const std::string failure = connection_->get_last_failure();
  return fmt::format("none of the {} known nodes answers ({})", addresses_.size(),
                     failure.empty() ? "timeout" : failure);
}

std::optional<StatusReply> Cluster::query_group(const std::vector<Address>& group, const StatusRequest& request,
                                                Duration timeout) {
  // A former member may be silent for good, so the replies of the current ones suffice.
  std::set<DiskId> answered_disks;
  const auto is_sufficient = [&](const StatusReply& reply) {
    answered_disks.insert(reply.disk_id);
    if (!is_current(reply)) return false;
    const bool is_known = reply.epoch == member_epoch_ && reply.run.run_id == member_run_id_;
    const std::map<Address, DiskId> listed_disks = is_known ? std::map<Address, DiskId>{} : map_member_disks(reply);
    const std::map<Address, DiskId>& disks = is_known ? member_disks_ : listed_disks;
    std::set<DiskId> asked_disks;
    for (const Address& address : group) {
      if (disks.contains(address)) asked_disks.insert(disks.at(address));
    }
    return asked_disks == answered_disks;
  };
  auto replies = connection_->call_all(group, request, timeout, is_sufficient);
  const auto best = std::ranges::max_element(replies, {}, [](const std::optional<StatusReply>& reply) {
    return reply ? std::optional(get_recency(*reply)) : std::nullopt;
  });
  if (!*best) return std::nullopt;
  record_contact();
  addresses_.move_to_front(group[best - replies.begin()]);
  add_member_addresses(**best);
  // The task that holds up the run may be on any node.
  std::string waiting_tasks;
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (!replies[index] || replies[index]->epoch != (*best)->epoch) continue;
    for (const absl::string_view line : absl::StrSplit(replies[index]->waiting_tasks, '\n', absl::SkipWhitespace())) {
      absl::StrAppend(&waiting_tasks, group[index], ": ", line, "\n");
    }
  }
  (*best)->waiting_tasks = std::move(waiting_tasks);
  return std::move(*best);
}

std::optional<StatusReply> Cluster::query_nodes(std::uint64_t max_member_count) {
  const StatusRequest request{.max_member_count = member_epoch_ == Epoch{} ? kAllMembers : max_member_count};
  const TimePoint deadline = get_time() + kRefusalTimeout;
  Duration timeout = kQueryTimeout;
  for (int round = 0; (round < 2 || get_time() < deadline) && !is_stopped(); ++round) {
    for (std::size_t first = 0; first < addresses_.size();) {
      const std::vector<Address> group = addresses_.select_range(first, std::clamp(first, kQueryWidth, kMaxQueryWidth));
      if (auto reply = query_group(group, request, timeout)) {
        refresh_members(Address(addresses_.front()), reply->epoch);
        return reply;
      }
      first += group.size();
    }
    // Another process may have taken the address of a dead node, and the live ones may just be slow.
    if (connection_) connection_->throw_if_refused(round == 0 ? addresses_.size() : 1);
    std::this_thread::sleep_for(20ms);
    timeout = kContactTimeout;
  }
  use_ended_archive(/*accepts_stop=*/false);
  return std::nullopt;
}

void Cluster::add_member_addresses(const StatusReply& reply) {
  if (reply.members.empty() || reply.members.size() < reply.member_count) return;
  addresses_.add_members(reply.members);
  if (has_members_of(reply.epoch)) return;
  member_run_id_ = pin_.get_tag().run_id;
  member_epoch_ = reply.epoch;
  member_disks_ = map_member_disks(reply);
  backup_addresses_ = interleave_failure_domains(reply.members);
  backup_addresses_.resize(std::min(backup_addresses_.size(), kMinNodeCount));
  const Step step = reply.status.committed_step;
  // A former invocation may have ended at the step from which this one has resumed.
  const bool may_be_start_step = reply.totals.step_count == 0 && !has_ended(reply.status.state);
  known_archive_ = {get_archive_directory(reply.variables),
                    may_be_start_step && step < reply.final_step ? step + 1 : step};
  write_cache();
}

bool Cluster::has_members_of(Epoch epoch) const {
  return epoch == member_epoch_ && pin_.get_tag().run_id == member_run_id_;
}

void Cluster::refresh_members(const Address& address, Epoch epoch) {
  if (epoch == Epoch{} || has_members_of(epoch)) return;
  const auto status = connection_->call(address, StatusRequest{.max_member_count = kAllMembers}, kQueryTimeout);
  if (status) add_member_addresses(*status);
}

bool Cluster::update_to_newest_status(StatusReply& reply) {
  const StatusRequest request{.max_member_count = kAllMembers};
  const auto update_from = [&](const std::vector<Address>& group, Duration timeout) {
    std::optional<StatusReply> other = query_group(group, request, timeout);
    const bool is_newest = other && get_recency(*other) >= get_recency(reply);
    if (is_newest) reply = std::move(*other);
    return is_newest;
  };
  update_from(addresses_.select_range(0, kQueryWidth), kQueryTimeout);
  if (has_ended(reply.status.state)) return true;
  const RunStatus former = reply.status;
  const Member* coordinator = find_coordinator_member(reply);
  return coordinator != nullptr && update_from({coordinator->address}, kContactTimeout) && is_current(reply) &&
         reply.status.coordinator == former.coordinator && reply.status.coordinator_id == former.coordinator_id;
}

StatusReply Cluster::query_current_cluster() {
  // An election leaves the nodes without a coordinator for a moment.
  const TimePoint deadline = get_time() + kContactTimeout;
  while (true) {
    StatusReply reply = query_running_cluster(kAllMembers);
    if (update_to_newest_status(reply)) return reply;
    // A node that was cut off just before its reply has noticed it while the coordinator was being asked.
    if (!is_possibly_stale(reply)) reply = query_running_cluster(kAllMembers);
    if (!is_possibly_stale(reply)) return reply;
    if (get_time() > deadline) throw Error(describe_staleness(reply.status));
    std::this_thread::sleep_for(200ms);
  }
}

StatusReply Cluster::query_running_cluster(std::uint64_t max_member_count) {
  std::optional<StatusReply> reply = query_nodes(max_member_count);
  if (!reply) throw_error("cannot reach the cluster: {}", describe_unreachability());
  return std::move(*reply);
}

bool Cluster::is_outdated_by_directories(const StatusReply& reply) {
  if (location_.directories.empty() || reply.status.state != RunState::kPaused || !reply.status.coordinator.empty())
    return false;
  const StoredCluster stored = open_directories();
  if (!stored.has_run() || !stored.get_run().is_finished) return false;
  const Step step = stored.get_run().committed_step;
  return step >= reply.final_step || step > reply.status.committed_step;
}

StatusReply Cluster::get_status() {
  const TimePoint deadline = get_time() + kCopyCountTimeout;
  std::size_t known_address_count = addresses_.size();
  while (std::optional<StatusReply> reply = query_nodes(kAllMembers)) {
    // The members that this reply has made known have not been asked yet.
    const bool has_new_addresses = std::exchange(known_address_count, addresses_.size()) < addresses_.size();
    if (has_new_addresses && is_possibly_stale(*reply)) static_cast<void>(update_to_newest_status(*reply));
    if (is_outdated_by_directories(*reply)) break;
    const bool is_running = reply->status.state == RunState::kRunning;
    if (!reply->min_copies && !reply->members.empty() && is_current(*reply)) {
      const auto root_reply = connection_->call(reply->members.front().address, StatusRequest{}, kQueryTimeout);
      if (root_reply && root_reply->epoch == reply->epoch) {
        reply->min_copies = root_reply->min_copies;
        reply->min_failure_domains = root_reply->min_failure_domains;
        reply->copies_verified_within_s = root_reply->copies_verified_within_s;
        reply->copy_warnings = root_reply->copy_warnings;
      }
    }
    if (reply->min_copies || !is_running || reply->status.committed_step == Step{} || get_time() > deadline) {
      return std::move(*reply);
    }
    std::this_thread::sleep_for(50ms);
  }
  if (location_.directories.empty()) throw_error("cannot reach the cluster: {}", describe_unreachability());

  StoredCluster stored = open_directories();
  if (!stored.has_run() && is_in_use_) return {.status = {RunState::kPaused, kStartingReason}};
  StatusReply reply{.status = stored.get_status(),
                    .final_step = std::max(stored.get_final_step(), stored.get_run().committed_step),
                    .consumers = list_consumers(stored.get_run().variables),
                    .identity = stored.get_run().identity,
                    .settings = read_stored_settings(stored.get_run().settings, stored.get_run().variables)};
  reply.variables = stored.get_run().variables;
  // The stored end is that of the former invocation.
  if (has_ended(reply.status.state) && find_endpoints(location_.directories).endpoints.is_starting)
    reply.status = {RunState::kPaused, kStartingReason, reply.status.committed_step};
  StoredCopyCount count = stored.count_copies();
  reply.min_copies = count.min_copies;
  reply.copy_warnings = std::move(count.warnings);
  if (const std::optional<Step> step = stored.get_unconfirmed_step())
    reply.copy_warnings.push_back(describe_unconfirmed_step(*step));
  reply.archive_warnings = stored.list_archive_warnings();
  return reply;
}

std::optional<StatusReply> Cluster::query_without_directories() {
  if (!location_.directories.empty()) return std::nullopt;
  std::optional<StatusReply> reply = query_nodes(0);
  if (!reply && !uses_archive_) throw_error("cannot reach the cluster: {}", describe_unreachability());
  return reply;
}

RunIdentity Cluster::get_run_identity() {
  const absl::Cleanup restore_step = [this, former_step = std::exchange(needed_step_, Step{})] {
    needed_step_ = former_step;
  };
  try {
    if (std::optional<StatusReply> reply = query_without_directories()) return std::move(reply->identity);
  } catch (const Error&) {
    if (const std::optional<StoredCluster> archive = open_known_archive()) return archive->get_run().identity;
    throw;
  }
  return open_pinned_directories(location_.directories).get_run().identity;
}

Variables Cluster::get_variables() {
  if (std::optional<StatusReply> reply = query_without_directories()) return std::move(reply->variables);
  return open_pinned_directories(location_.directories).get_run().variables;
}

PollResult Cluster::poll_commits(Step& next_step, bool needs_totals, const CommitConsumer& consume_commit) {
  if (addresses_.empty()) return poll_without_nodes(next_step, consume_commit);
  // After the end of the run, this node waits until the session ends.
  const Address address = session_address_.value_or(addresses_.front());
  auto reply =
      connection_->call(address, CommitsRequest{.first_step = next_step, .needs_totals = needs_totals}, kPollTimeout);
  if (!reply) {
    switch_node();
    if (++failure_count_ >= addresses_.size()) return poll_without_nodes(next_step, consume_commit);
    if (failure_count_ > 1) skip_silent_nodes();
    return {{RunState::kRecovering, fmt::format("{} does not answer", address), next_step - 1}};
  }
  failure_count_ = 0;
  record_contact();
  begin_session(address);
  refresh_members(address, reply->epoch);
  if (pin_.get_tag() != cached_tag_) write_cache();
  // The backups do not see the polls.
  if (has_reader_session()) renew_session();
  if (reply->lost_range) throw LostCommitsError(*reply->lost_range);

  if (!reply->stop_reason.empty()) {
    const Step step = std::max(paused_stop_.value_or(RunStatus{}).committed_step, reply->status.committed_step);
    paused_stop_ = {RunState::kPaused, reply->stop_reason, step};
    paused_stop_time_ = get_time();
  } else if (reply->status.state != RunState::kPaused || get_time() > paused_stop_time_ + kPausedStopTimeout) {
    paused_stop_.reset();
  }
  end_status_ = has_ended(reply->status.state) ? std::optional(reply->status) : std::nullopt;
  if (!end_status_ && reply->final_step != Step{} && reply->status.committed_step >= reply->final_step)
    end_status_ = {RunState::kFinished, "", reply->status.committed_step};
  PollResult result{reply->status, true, reply->is_last, std::move(reply->totals)};
  for (const CommitRecord& commit : reply->commits) {
    if (commit.previous_step >= next_step || commit.step < next_step) {
      throw_error("{} sent the commit of step {} when step {} was next", address, commit.step, next_step);
    }
    next_step = commit.step + 1;
    if (!consume_commit(commit)) return {reply->status, true, true};
  }
  if (reply->commits.empty() && reply->status.state == RunState::kPaused) {
    const auto status = connection_->call(address, StatusRequest{}, kQueryTimeout);
    if (status && is_outdated_by_directories(*status)) {
      // After a stop, the node may be the first of a resume.
      PollResult stored = poll_directories(next_step, consume_commit, status->final_step);
      if (stored.is_last) return stored;
    }
  }
  const bool lacks_history = reply->commits.empty() && reply->status.committed_step >= next_step;
  if (lacks_history) std::this_thread::sleep_for(20ms);
  if (lacks_history || (reply->commits.empty() && reply->status.state == RunState::kPaused)) switch_node();
  return result;
}

PollResult Cluster::poll_directories(Step& next_step, const CommitConsumer& consume_commit, Step final_step) {
  const StoredCluster stored = open_directories();
  bool is_reading = true;
  read_directory_commits(stored, next_step, [&](const CommitRecord& commit) {
    next_step = commit.step + 1;
    return is_reading = consume_commit(commit);
  });
  const RunStatus status = stored.get_status();
  // After a contact, the caller waits for the nodes instead.
  if (is_reading && !has_had_contact_) check_end_is_current(stored);
  return {status, false, !is_reading || (has_ended(status.state) && status.committed_step >= final_step)};
}

PollResult Cluster::poll_without_nodes(Step& next_step, const CommitConsumer& consume_commit) {
  failure_count_ = 0;
  if (connection_) connection_->throw_if_refused(1);
  if (is_stopped()) {
    const PollResult result = poll_directories(next_step, consume_commit, Step{});
    // A cluster that vanished while it was being watched may be restarted.
    if (result.is_last || !has_had_contact_) return {result.status, false, true};
  }
  if (!location_.addresses.empty() && use_ended_archive(/*accepts_stop=*/has_had_contact_)) {
    // The nodes would tell more if they were only slow.
    if (query_nodes(0)) return {{RunState::kRecovering, "the nodes answer slowly", next_step - 1}};
    return poll_directories(next_step, consume_commit, Step{});
  }
  // Directories that are still in use may record the end.
  const bool awaits_directories = !location_.directories.empty() && has_live_endpoint_;
  if (!awaits_directories && paused_stop_ && next_step > paused_stop_->committed_step)
    return {*paused_stop_, false, true};
  if (end_status_ && next_step > end_status_->committed_step && !query_nodes(0)) return {*end_status_, false, true};
  std::this_thread::sleep_for(has_had_contact_ ? 200ms : 10ms);
  return {{RunState::kPaused, describe_unreachability(), next_step - 1}};
}

std::optional<CommandReply> Cluster::send_command(const CommandRequest& command) {
  if (addresses_.empty()) return std::nullopt;
  // A stop opens a session, and a client has only one.
  if (command.kind == CommandKind::kStop && session_address_) addresses_.move_to_front(*session_address_);
  std::optional<CommandReply> reply = connection_->call(addresses_.front(), command, kQueryTimeout);
  if (reply && command.kind == CommandKind::kStop) begin_session(addresses_.front());
  if (reply && !reply->error.empty()) throw Error(reply->error);
  if (!reply) addresses_.rotate_addresses(1);
  return reply;
}

std::set<DiskId> Cluster::broadcast_command(const CommandRequest& command) {
  if (addresses_.empty()) return {};
  std::set<DiskId> disks;
  for (const std::optional<CommandReply>& reply :
       connection_->call_all(addresses_.get_addresses(), command, kQueryTimeout, [](const auto&) { return false; })) {
    if (reply && reply->is_accepted) disks.insert(reply->disk_id);
  }
  return disks;
}

}  // namespace nudge
