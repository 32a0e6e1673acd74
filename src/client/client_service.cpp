#include "client/client_service.h"

#include <algorithm>

#include "archive/archive_state.h"
#include "consensus/client_commands.h"
#include "health/health_monitor.h"
#include "node/incident_log.h"
#include "repair/history_audit.h"

namespace nudge {
namespace {

constexpr Duration kSessionTimeout = std::chrono::seconds(10);
/// A run without a commit for this long is described as stuck.
constexpr Duration kStuckTime = std::chrono::seconds(5);
constexpr std::size_t kMaxDrainedIdCount = 1024;
/// Followed by the id of a node that has had a reader.
constexpr std::string_view kReaderNodePrefix = "client/reader_node/";

std::string format_reader_node_variable(NodeId id) { return fmt::format("{}{:x}", kReaderNodePrefix, id); }

/// Empty if `request` is well-formed.
std::string find_command_error(const CommandRequest& request) {
  switch (request.kind) {
    case CommandKind::kStop:
    case CommandKind::kExitNode:
    case CommandKind::kDrainNode:
      return {};
    case CommandKind::kSetConsumer:
    case CommandKind::kSetPosition:
    case CommandKind::kFenceConsumer:
    case CommandKind::kRemoveConsumer:
      return is_consumer_name(request.name) ? "" : "the consumer name is invalid";
    case CommandKind::kPrune:
      return parse_prune_rule(request.name, kPruneVariables.prefix) ? "" : "the prune rule is invalid";
  }
  return fmt::format("unknown command kind {}", static_cast<int>(request.kind));
}

template <typename Reply>
void send_tagged_reply(Node& node, NodeId client, Reply reply) {
  reply.run = node.get_control().get_run_tag();
  node.get_messenger().send(client, reply);
}

/// A request for another run gets a reply with only this node's tag.
template <typename Request, typename Handler>
void subscribe_request(Node& node, Handler handle_request) {
  node.get_messenger().subscribe<Request>([&node, handle_request](NodeId client, const Request& request) {
    if (!request.run.conflicts_with(node.get_control().get_run_tag())) return handle_request(client, request);
    send_tagged_reply(node, client, typename Request::Reply{.request_id = request.request_id});
  });
}

/// The commits on a disk that has lost its log may be of another campaign than that of `request`.
bool has_requested_commits(const ControlPlane& control, const CommitsRequest& request) {
  return request.first_step <= control.get_status().committed_step &&
         (request.run.campaign_id == CampaignId{} || control.get_run_tag().campaign_id != CampaignId{});
}

}  // namespace

ClientService::ClientService(const Platform& platform, Node& node, Telemetry& telemetry, RunIdentity identity,
                             Buffer shared_options)
    : clock_(platform.clock),
      node_(node),
      telemetry_(telemetry),
      identity_(std::move(identity)),
      shared_options_(std::move(shared_options)),
      stored_run_(read_stored_run(platform.disk)),
      position_writer_(platform, node.get_control()),
      answer_timer_(clock_, [this] { answer_held_requests(); }),
      expiry_timer_(clock_, [this] { expire_sessions(); }) {
  Messenger& messenger = node.get_messenger();
  subscribe_request<StatusRequest>(node, [this](NodeId client, const StatusRequest& request) {
    send_tagged_reply(node_, client, build_status(request));
  });
  subscribe_request<CommandRequest>(node, [this](NodeId client, const CommandRequest& request) {
    if (request.kind == CommandKind::kStop) renew_session(client);
    send_tagged_reply(node_, client, execute_command(request));
  });
  subscribe_request<CommitsRequest>(
      node, [this](NodeId client, const CommitsRequest& request) { receive_commits_request(client, request); });
  subscribe_request<TimelineRequest>(node, [this](NodeId client, const TimelineRequest& request) {
    send_tagged_reply(node_, client, TimelineReply{request.request_id, telemetry_.get_timeline()});
  });
  subscribe_request<TraceRequest>(node, [this](NodeId client, const TraceRequest& request) {
    send_tagged_reply(node_, client, execute_trace_request(request));
  });
  messenger.subscribe<SessionRenewal>(
      [this](NodeId source, SessionRenewal renewal) { receive_renewal(source, renewal); });
  messenger.subscribe<SessionQuery>([this, &messenger](NodeId member, SessionQuery) {
    if (!has_readers()) return messenger.send(member, SessionEnd{});
    waiting_members_.insert(member);
    messenger.send(member, SessionRenewal{});
  });
  messenger.subscribe<SessionEnd>([this](NodeId client, SessionEnd) { close_session(client); });
  messenger.add_link_failure_handler(
      [this](NodeId peer, const Address&, LinkFailure, const std::string&) { close_session(peer); });
  telemetry.add_final_callback([this] { answer_held_requests(); });
  node.add_observer(*this);
}

void ClientService::wait_for_clients(std::optional<TimePoint> deadline, std::function<void()> callback) {
  on_clients_finished_ = std::move(callback);
  if (deadline) exit_deadline_ = std::max(*deadline, clock_.get_time() + kSessionTimeout);
  Messenger& messenger = node_.get_messenger();
  for (Rank rank = 0; view_ && rank < view_->get_size(); ++rank) {
    const NodeId id = view_->get_id(rank);
    if (id == messenger.get_self() || !node_.get_control().get_variables().contains(format_reader_node_variable(id)))
      continue;
    renew_session(id).is_member = true;
    messenger.send(id, SessionQuery{});
  }
  notify_if_clients_finished();
}

bool ClientService::announce_stop(const std::string& reason) {
  if (!view_ || node_.get_control().get_status().coordinator.empty()) return false;
  if (stop_reason_.empty()) stop_reason_ = reason;
  answer_timer_.start(Duration::zero());
  return true;
}

bool ClientService::is_draining() const {
  const std::optional<Rank> rank = view_ ? view_->find_rank(node_.get_messenger().get_self()) : std::nullopt;
  return rank && view_->get_members()[*rank].is_draining;
}

void ClientService::record_drained_members() {
  if (!view_ || kRepairedEpochVariable.find_value(node_.get_control().get_variables()) != view_->get_epoch()) return;
  if (std::exchange(drained_epoch_, view_->get_epoch()) == view_->get_epoch()) return;
  for (const Member& member : view_->get_members()) {
    if (!member.is_draining) continue;
    if (drained_ids_.size() == kMaxDrainedIdCount) drained_ids_.erase(drained_ids_.begin());
    drained_ids_.push_back(member.id);
  }
}

void ClientService::on_view(const ViewPointer& view) {
  record_drained_members();
  view_ = view;
  progress_time_ = clock_.get_time();
  // The links to a removed member are closed without a failure, and it answers no SessionQuery.
  std::vector<NodeId> removed_ids;
  for (const auto& [id, session] : sessions_) {
    if (session.is_member && !view->find_rank(id)) removed_ids.push_back(id);
  }
  for (const NodeId id : removed_ids) close_session(id);
}

void ClientService::on_commit(const CommitRecord& /*commit*/) {
  progress_time_ = clock_.get_time();
  if (!sessions_.empty()) answer_timer_.start(Duration::zero());
}

void ClientService::on_status_change() {
  record_drained_members();
  if (!sessions_.empty()) answer_timer_.start(Duration::zero());
}

StatusReply ClientService::build_status(const StatusRequest& request) {
  ControlPlane& control = node_.get_control();
  StatusReply reply{.request_id = request.request_id,
                    .status = control.get_status(),
                    .totals = telemetry_.get_totals(),
                    .identity = identity_,
                    .shared_options = shared_options_,
                    .disk_id = control.get_disk_id()};
  reply.final_step = std::max(control.get_settings().final_step, reply.status.committed_step);
  const bool uses_disk = stored_run_ && !view_ && !has_ended(reply.status.state);
  reply.run_settings = uses_disk ? stored_run_->settings : control.get_settings();
  reply.variables = uses_disk ? stored_run_->variables : control.get_variables();
  reply.consumers = list_consumers(reply.variables);
  reply.archive_warnings = list_archive_warnings(parse_archive_state(reply.variables));
  reply.drained_ids = drained_ids_;
  reply.has_sessions = !sessions_.empty();
  if (request.needs_log_head) reply.log_head = control.build_log_head();
  for (const Server& server : uses_disk ? stored_run_->servers : Configuration{}) {
    if (server.is_voter) reply.voter_disks.push_back(server.disk);
  }
  if (!view_) return reply;
  reply.settings = read_stored_settings(reply.run_settings, reply.variables);
  reply.epoch = view_->get_epoch();
  reply.member_count = view_->get_size();
  reply.members.assign(view_->get_members().begin(),
                       view_->get_members().begin() +
                           static_cast<std::ptrdiff_t>(std::min(reply.member_count, request.max_member_count)));
  if (const std::optional<Redundancy> redundancy = node_.get_storage().get_redundancy()) {
    reply.min_copies = redundancy->min_copies;
    reply.min_failure_domains = redundancy->min_failure_domains;
    if (redundancy->verification_age) reply.copies_verified_within_s = to_seconds(*redundancy->verification_age);
    reply.copy_warnings = redundancy->warnings;
  }
  if (!has_ended(reply.status.state)) {
    reply.task_warnings = IncidentLog(reply.variables, *view_, reply.status.committed_step).list_warnings();
    std::ranges::move(list_health_warnings(*view_), std::back_inserter(reply.task_warnings));
    if (std::string shortage = control.describe_voter_shortage(); !shortage.empty())
      reply.task_warnings.push_back(std::move(shortage));
  }
  // A recovery waits for the workers too.
  const bool is_active = reply.status.state == RunState::kRunning || reply.status.state == RunState::kRecovering;
  if (is_active && clock_.get_time() - progress_time_ > kStuckTime) {
    reply.waiting_tasks = node_.describe_waiting_tasks();
  }
  return reply;
}

CommandReply ClientService::execute_command(const CommandRequest& request) {
  CommandReply reply{.request_id = request.request_id,
                     .error = find_command_error(request),
                     .disk_id = node_.get_control().get_disk_id()};
  if (!reply.error.empty()) return reply;
  if (request.kind == CommandKind::kExitNode) {
    reply.is_accepted = on_stop_ != nullptr;
    if (on_stop_) on_stop_(kClientStopReason);
    return reply;
  }
  ControlPlane& control = node_.get_control();
  // A new run has a log before it has the id that would conflict with the request.
  if (request.run.campaign_id != CampaignId{} && control.get_run_tag().run_id == RunId{}) return reply;
  reply.is_accepted = control.forward_command({{},
                                               request.kind,
                                               request.name,
                                               request.last_read_step,
                                               request.disk,
                                               request.removal_id,
                                               request.fencing_token});
  reply.fencing_token = get_fencing_token(control.get_variables(), request.name);
  const bool is_valid_position =
      (request.kind == CommandKind::kSetPosition || request.kind == CommandKind::kFenceConsumer) &&
      request.fencing_token == reply.fencing_token;
  if (!is_valid_position && request.kind != CommandKind::kRemoveConsumer) return reply;
  const std::optional<Step> position = kConsumerVariables[request.name].find_value(control.get_variables());
  const bool is_removed = is_consumer_removed(control.get_variables(), request.name, request.removal_id);
  reply.is_position_logged = position ? position == request.last_read_step : reply.is_accepted && is_removed;
  if (has_ended(control.get_status().state)) position_writer_.set_position(request.name, request.last_read_step);
  return reply;
}

TraceReply ClientService::execute_trace_request(const TraceRequest& request) {
  const Step computed_step =
      std::max(node_.get_counters().computed_step, node_.get_control().get_status().committed_step);
  TraceReply reply{request.request_id, clock_.get_time().time_since_epoch(), computed_step};
  if (request.action == TraceAction::kStart) {
    trace_session_id_ = request.session_id;
    node_.get_trace_recorder().start_recording(request.steps);
  } else if (request.action == TraceAction::kFetch && request.session_id == trace_session_id_) {
    reply.trace = node_.get_trace_recorder().take_trace();
  }
  return reply;
}

ClientService::Session& ClientService::renew_session(NodeId client) {
  expiry_timer_.start_unless_pending(kSessionTimeout / 4);
  Session& session = sessions_[client];
  session.request_time = clock_.get_time();
  return session;
}

void ClientService::receive_renewal(NodeId source, const SessionRenewal& renewal) {
  if (renewal.run.conflicts_with(node_.get_control().get_run_tag())) return;
  if (!renewal.is_from_reader && !sessions_.contains(source)) return;
  renew_session(source).is_reader = renewal.is_from_reader;
  if (renewal.is_from_reader) announce_readers();
}

void ClientService::announce_readers() {
  if (!view_ || std::exchange(has_announced_readers_, true)) return;
  ControlPlane& control = node_.get_control();
  std::set<std::string> former_keys;
  for (const auto& [key, value] : control.get_variables()) {
    if (key.starts_with(kReaderNodePrefix)) former_keys.insert(key);
  }
  for (const Member& member : view_->get_members()) former_keys.erase(format_reader_node_variable(member.id));
  for (const std::string& key : former_keys) control.set_variable(key, "");
  control.set_variable(format_reader_node_variable(node_.get_messenger().get_self()), "true");
}

bool ClientService::has_readers() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) { return entry.second.is_reader; });
}

void ClientService::expire_sessions() {
  const TimePoint now = clock_.get_time();
  std::erase_if(sessions_, [&](const auto& entry) {
    return (exit_deadline_ && now >= *exit_deadline_) ||
           (!entry.second.held_request && now - entry.second.request_time > kSessionTimeout);
  });
  for (const auto& [id, session] : sessions_) {
    if (session.is_member) node_.get_messenger().send(id, SessionQuery{});
  }
  if (!sessions_.empty()) expiry_timer_.start(kSessionTimeout / 4);
  notify_if_clients_finished();
}

void ClientService::receive_commits_request(NodeId client, const CommitsRequest& request) {
  Session& session = renew_session(client);
  session.held_request.reset();
  if (has_requested_commits(node_.get_control(), request) || telemetry_.is_final()) {
    return answer_commits_request(client, request);
  }
  session.held_request = request;
  // A node that has announced its stop may exit before kMaxPollTime has passed.
  answer_timer_.start_unless_pending(stop_reason_.empty() ? kMaxPollTime : kMaxPollTime / 10);
}

void ClientService::answer_commits_request(NodeId client, const CommitsRequest& request) {
  const auto send_reply = [this, client, request](std::vector<CommitRecord> commits) {
    CommitsReply reply{request.request_id, std::move(commits), node_.get_control().get_status()};
    const Step next_step = reply.commits.empty() ? request.first_step : reply.commits.back().step + 1;
    reply.is_last = telemetry_.is_final() && has_ended(reply.status.state) && next_step > reply.status.committed_step;
    if (reply.status.state == RunState::kPaused) reply.stop_reason = stop_reason_;
    if (request.needs_totals || reply.is_last || !reply.stop_reason.empty()) reply.totals = telemetry_.get_totals();
    if (view_) reply.epoch = view_->get_epoch();
    if (view_) reply.final_step = node_.get_control().get_settings().final_step;
    if (reply.commits.empty())
      reply.lost_range = find_lost_commits(node_.get_control().get_variables(), reply.epoch, request.first_step);
    send_tagged_reply(node_, client, std::move(reply));
  };
  if (!has_requested_commits(node_.get_control(), request)) return send_reply({});
  node_.get_control().read_commits(request.first_step, std::min(request.max_count, kMaxCommitsPerReply), send_reply);
}

void ClientService::answer_held_requests() {
  std::vector<std::pair<NodeId, CommitsRequest>> requests;
  for (auto& [client, session] : sessions_) {
    if (session.held_request) requests.emplace_back(client, *session.held_request);
    session.held_request.reset();
  }
  for (const auto& [client, request] : requests) answer_commits_request(client, request);
}

void ClientService::close_session(NodeId client) {
  sessions_.erase(client);
  notify_if_clients_finished();
}

void ClientService::notify_if_clients_finished() {
  if (!has_readers()) {
    for (const NodeId member : std::exchange(waiting_members_, {})) node_.get_messenger().send(member, SessionEnd{});
  }
  if (sessions_.empty() && on_clients_finished_)
    position_writer_.flush_positions(std::exchange(on_clients_finished_, nullptr));
}

}  // namespace nudge
