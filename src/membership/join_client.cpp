#include "membership/join_client.h"

#include <algorithm>

#include "consensus/validation.h"
#include "membership/joiner_table.h"

namespace nudge {
namespace {

/// A backup that is younger than the stamp is not recognized if a restore in place keeps its modification times.
constexpr int kStampTickCount = 20;

}  // namespace

JoinClient::JoinClient(const Platform& platform, Messenger& messenger, const ControlOptions& options,
                       const ControlTree& tree, RequestQueue& requests, LogReplica& replica,
                       const CommitHistory& history, const std::optional<ReplicatedState>& state,
                       std::function<void()> on_server_change)
    : platform_(platform),
      messenger_(messenger),
      options_(options),
      tree_(tree),
      requests_(requests),
      replica_(replica),
      history_(history),
      state_(state),
      on_server_change_(std::move(on_server_change)) {
  const std::optional<DiskLabel> label = read_disk_label(platform.disk);
  label_ = label ? *label : DiskLabel{.id = {platform.process.generate_random() | 1U}};
  is_label_saved_ = label.has_value();
  // A mark from a backup may have been used long ago.
  if (platform.disk.is_copy(kLabelFileName) || recovery_stamp_.get_provenance({}) != Provenance::kOriginal)
    label_.abandoned_generation = {};
  const std::optional<ReplicatedState> stored_state = replica.build_latest_state(state);
  log_provenance_ = log_stamp_.get_provenance(stored_state ? stored_state->position : LogPosition{});
  if (!label && !stored_state && history.get_last_step() == Step{}) replica.create_empty_log();
  messenger.subscribe<Prepare>([this](NodeId source, Prepare prepare) { receive_prepare(source, prepare.generation); });
  messenger.subscribe<InstallGeneration>([this](NodeId source, const InstallGeneration& installation) {
    if (installation.snapshot.position.generation != replica_.get_promised_generation()) return;
    try {
      validate_snapshot(installation.snapshot);
    } catch (const Error& error) {
      return platform_.process.log(LogLevel::kWarning,
                                   fmt::format("dropped a snapshot from {:x}: {}", source, error.what()));
    }
    installation_time_ = platform_.clock.get_time();
    replica_.install_generation(installation.snapshot);
    on_server_change_();
  });
}

void JoinClient::save_label(std::function<void(bool)> callback) {
  ++label_write_count_;
  write_disk_label(platform_.disk, label_, [this, callback = std::move(callback)](std::error_code error) {
    --label_write_count_;
    if (error) platform_.process.log(LogLevel::kWarning, fmt::format("can't write control.id: {}", error.message()));
    is_label_saved_ |= !error;
    callback(!error);
  });
}

void JoinClient::request_admission(bool is_urgent) {
  if (!tree_.find_settings_conflict().empty()) {
    const std::optional<ReplicatedState> latest = replica_.get_latest_summary(state_);
    if (latest && latest->outcome != Outcome::kNone)
      requests_.send_request({.ended_log_position = latest->position, .ended_run_id = latest->run_id});
    return;
  }
  if (!is_label_saved_) {
    if (label_write_count_ == 0) save_label([this](bool is_saved) { is_saved ? request_admission(true) : void(); });
    return;
  }
  const Route& route = tree_.get_route();
  const bool is_member = state_ && state_->find_member(messenger_.get_self()) != nullptr;
  if (is_member &&
      (route.has_coordinator() ? route.root.generation == state_->position.generation
                               : tree_.get_leaderless_time() < options_.timeouts.get_election_grace_period() / 2)) {
    return;
  }
  const TimePoint now = platform_.clock.get_time();
  if (!is_urgent && now < next_request_time_) return;
  const std::size_t node_count = std::max(options_.expected_node_count, state_ ? state_->member_count : 0);
  next_request_time_ = now + options_.timeouts.get_join_interval(node_count) - options_.timeouts.tick / 2;
  JoinRequest request = build_request(replica_.get_latest_summary(state_));
  if (route.has_coordinator()) {
    request.log.reset();
  } else {
    request.sources = options_.start_sources;
  }
  requests_.send_request({.join = std::move(request)});
}

JoinRequest JoinClient::build_request(const std::optional<ReplicatedState>& latest) const {
  JoinRequest request{.member = {.id = messenger_.get_self(),
                                 .disk = label_.id,
                                 .name = options_.name,
                                 .address = options_.address,
                                 .failure_domain = options_.failure_domain,
                                 .worker_count = static_cast<std::uint32_t>(platform_.executor.get_worker_count()),
                                 .is_draining = options_.is_draining,
                                 .admission_epoch = admission_epoch_},
                      .known_epoch = state_ ? state_->epoch : Epoch{},
                      .member_epoch = member_epoch_,
                      .has_seen_outcome = state_ && state_->outcome != Outcome::kNone,
                      .promised_generation = std::max(label_.promised_generation, replica_.get_generation()),
                      .is_log_intact = replica_.is_log_intact(),
                      .is_log_copied = replica_.is_log_copied() || log_provenance_ == Provenance::kCopied};
  request.is_log_overwritten = !request.is_log_copied && log_provenance_ == Provenance::kOverwritten;
  // The history beside an intact log without a run is a copy of the archive's, from an interrupted founding.
  request.has_commits =
      latest ? latest->committed_step > Step{} : !request.is_log_intact && history_.get_last_step() > Step{};
  request.end_marks = end_marks_;
  if (!latest) return request;
  request.run_id = latest->run_id;
  request.prune_marks = prune_marks_;
  request.log = {.position = latest->position,
                 .configuration = latest->configuration,
                 .epoch = latest->epoch,
                 .committed_step = latest->committed_step,
                 .acknowledged_step = std::min(history_.get_last_step(), latest->committed_step),
                 .member_count = latest->member_count,
                 .is_abandoned = label_.abandoned_generation == latest->position.generation,
                 .lineage = latest->lineage,
                 .commit_epoch = latest->commit_epoch,
                 .has_outcome = latest->outcome != Outcome::kNone,
                 .is_rewound = latest->recovery_point.rewind_epoch >= std::max(latest->commit_epoch, Epoch{1})};
  return request;
}

void JoinClient::receive_prepare(NodeId source, Generation generation) {
  // A Raft server gives an election time to succeed before it promises a new generation.
  const bool is_newly_installed = installation_time_ && platform_.clock.get_time() - *installation_time_ <
                                                            options_.timeouts.get_installation_timeout();
  const bool may_elect =
      replica_.get_server() != nullptr &&
      (is_newly_installed || tree_.get_leaderless_time() < options_.timeouts.get_installation_timeout());
  if (generation <= std::max(label_.promised_generation, replica_.get_generation()) || may_elect ||
      tree_.get_route().has_coordinator()) {
    return messenger_.send(source, Promise{generation, false});
  }
  label_.promised_generation = generation;
  replica_.promise_generation(generation);
  on_server_change_();
  save_label([this, source, generation](bool is_saved) {
    std::optional<ReplicatedState> latest = replica_.build_latest_state(state_);
    JoinRequest request = build_request(latest);
    // A disk that can't record the promise does not count, but must not block a quorum of the others.
    request.is_log_intact &= is_saved;
    const bool is_granted = generation == label_.promised_generation;
    messenger_.send(source, Promise{generation, is_granted, std::move(request), std::move(latest)});
  });
}

void JoinClient::follow_state() {
  const Member* self = state_ ? state_->find_member(messenger_.get_self()) : nullptr;
  if (!state_ || self == nullptr) return;
  if (member_epoch_ == Epoch{}) admission_epoch_ = self->admission_epoch;
  if (admission_epoch_ != self->admission_epoch) return;
  if (std::exchange(member_epoch_, state_->epoch) == Epoch{} && tree_.is_seed()) {
    if (const std::optional<SetVariable> command = create_seed_list_command(options_.join_addresses, *state_))
      requests_.submit_command("seed_list", *command);
  }
  member_generation_ = state_->position.generation;
  if (member_configuration_ != state_->configuration || state_->outcome != Outcome::kNone) {
    member_configuration_ = state_->configuration;
    unstamped_position_ = state_->position;
  }
  if (label_.abandoned_generation == Generation{}) return;
  label_.abandoned_generation = {};
  save_label([this](bool is_saved) { is_saved ? recovery_stamp_.remove_stamp() : void(); });
}

void JoinClient::update_log_stamp() {
  const TimePoint now = platform_.clock.get_time();
  if (state_ && !unstamped_position_ && stamped_position_ && now >= next_stamp_time_) {
    const LogPosition position = std::min(state_->position, replica_.get_synced_position());
    if (position > *stamped_position_) unstamped_position_ = position;
  }
  if (!unstamped_position_ || is_stamping_ || replica_.get_synced_position() < *unstamped_position_) return;
  log_provenance_ = Provenance::kOriginal;
  is_stamping_ = true;
  next_stamp_time_ = now + kStampTickCount * options_.timeouts.tick;
  log_stamp_.write_stamp(*unstamped_position_, [this, position = *unstamped_position_](std::error_code error) {
    is_stamping_ = false;
    if (!error) stamped_position_ = position;
    if (!error && unstamped_position_ == position) unstamped_position_.reset();
    if (const std::function<void()> callback = std::exchange(on_stamped_, {}))
      error ? callback() : flush_log_stamp(callback);
  });
}

void JoinClient::flush_log_stamp(std::function<void()> callback) {
  update_log_stamp();
  if (!is_stamping_) return callback();
  on_stamped_ = std::move(callback);
}

void JoinClient::save_end_marks(const EndMarks& marks, std::function<void()> callback) {
  end_marks_.insert(marks.begin(), marks.end());
  platform_.disk.replace(
      kEndMarksFileName, encode_end_marks(end_marks_), [this, callback = std::move(callback)](std::error_code error) {
        if (error) {
          platform_.process.log(LogLevel::kWarning,
                                fmt::format("can't write {}: {}", kEndMarksFileName, error.message()));
        }
        callback();
      });
}

std::optional<std::string> JoinClient::find_restart_cause() const {
  const bool has_soft_state = member_epoch_ != Epoch{};
  if (has_soft_state && state_ && state_->has_evicted(messenger_.get_self(), admission_epoch_)) {
    if (state_->find_member(messenger_.get_self()) != nullptr)
      return "an epoch that this node has missed did not have it as a member";
    return fmt::format("epoch {} does not have this node as a member", state_->epoch);
  }
  const RootAnnouncement& root = tree_.get_route().root;
  if (root.generation == Generation{}) return std::nullopt;
  if (root.generation < replica_.get_promised_generation())
    return "the log that this node abandoned has a coordinator again";
  if (has_soft_state && member_epoch_ < root.pending_epoch &&
      std::ranges::count(root.remaining_ids, messenger_.get_self()) == 0) {
    return fmt::format("the pending epoch {} does not have this node as a member", root.pending_epoch);
  }
  if (has_soft_state && member_generation_ < root.generation && member_epoch_ != root.inherited_epoch) {
    return "the log was restarted from an epoch that this node has not seen";
  }
  return std::nullopt;
}

}  // namespace nudge
