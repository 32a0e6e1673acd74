#include "supervisor/fatal_task_detector.h"

#include <algorithm>
#include <thread>

#include "graph/application_call.h"

namespace nudge {
namespace {

constexpr std::size_t kWitnessCount = 2;
/// A task runs unannounced if no witness has replied by then.
constexpr Duration kAnnouncementTimeout = std::chrono::milliseconds(500);
/// After a loss, for the witnesses to log its tasks before one of them ends another node.
constexpr Duration kPublicationDelay = std::chrono::seconds(1);

bool is_compute_task(const ApplicationCall& call) {
  return call.backup != nullptr && call.execution->get_graph().get_tasks()[call.task].kind == TaskKind::kCompute;
}

}  // namespace

struct FatalTaskDetector::Announcement {
  static constexpr MessageTraits kTraits{Protocol::kDeadlock, 5, Lane::kControl, MessageScope::kAlways};
  std::uint64_t serial = 0;
  RunningTask task;
  NUDGE_FIELDS(serial, task)
};

struct FatalTaskDetector::AnnouncementReply {
  static constexpr MessageTraits kTraits{Protocol::kDeadlock, 6, Lane::kControl, MessageScope::kAlways};
  std::uint64_t serial = 0;
  NUDGE_FIELDS(serial)
};

FatalTaskDetector::FatalTaskDetector(const Application& application, Host& host, Node& node,
                                     std::function<IncidentLog()> read_log)
    : application_(application), host_(host), node_(node), read_log_(std::move(read_log)) {
  node.get_messenger().subscribe<Announcement>([this](NodeId sender, Announcement message) {
    if (message.task.description.empty()) return void(running_tasks_[sender].erase(message.serial));
    running_tasks_[sender][message.serial] = std::move(message.task);
    node_.get_messenger().send(sender, AnnouncementReply{message.serial});
  });
  node.get_messenger().subscribe<AnnouncementReply>(
      [this](NodeId, AnnouncementReply reply) { release_task(reply.serial, {}); });
}

FatalTaskDetector::~FatalTaskDetector() { CallScope::set_listener(nullptr); }

void FatalTaskDetector::on_view(const ViewPointer& view) {
  const IncidentLog log = read_log_();
  std::set<NodeId> lost_ids;
  if (view_) {
    for (const Member& member : view_->get_members()) {
      if (view->find_rank(member.id) || member.is_draining || log.has_reported_fault(member.id)) continue;
      lost_ids.insert(member.id);
      publish_tasks_of(member, log);
    }
  }
  view_ = view;
  std::erase_if(running_tasks_, [&](const auto& entry) { return !view->find_rank(entry.first); });
  const std::size_t rank = view->find_rank(node_.get_messenger().get_self()).value_or(0);
  witnesses_.clear();
  for (std::size_t offset = 1; offset < view->get_size() && offset <= kWitnessCount; ++offset)
    witnesses_.push_back(view->get_members()[(rank + offset) % view->get_size()].id);
  if (lost_ids.empty()) return;
  last_loss_time_ = std::chrono::steady_clock::now();
  const Step step = std::max(node_.get_counters().computed_step, view->get_base_step() + 1);
  const std::lock_guard guard(mutex_);
  if (suspect_calls_.has_suspects()) next_start_time_ = last_loss_time_ + kPublicationDelay;
  suspect_calls_.add_loss({std::move(lost_ids), node_.get_tile_table(), step});
  if (suspect_calls_.has_suspects()) CallScope::set_listener(this);
}

void FatalTaskDetector::on_commit() {
  if (suspect_calls_.get_loss_count() == 0) return;
  const Step committed_step = node_.get_control().get_status().committed_step;
  const std::lock_guard guard(mutex_);
  suspect_calls_.on_commit(committed_step);
  if (!suspect_calls_.has_suspects()) CallScope::set_listener(nullptr);
}

void FatalTaskDetector::publish_tasks_of(const Member& lost_member, const IncidentLog& log) {
  std::vector<Incident> incidents = log.list_incidents_of(lost_member.name);
  // The other witness may have been first.
  std::erase_if(incidents, [&](const Incident& incident) {
    return incident.kind == Incident::Kind::kLoss && incident.node_id == lost_member.id;
  });
  const std::size_t former_count = incidents.size();
  for (const auto& [serial, task] : running_tasks_[lost_member.id]) {
    incidents.push_back({.kind = Incident::Kind::kLoss,
                         .node_name = lost_member.name,
                         .node_id = lost_member.id,
                         .epoch = view_->get_epoch(),
                         .step = task.step,
                         .task = task.description,
                         .cause = "was running when its node was lost, as by SIGKILL from the out-of-memory killer,"});
    host_.get_process().log(LogLevel::kWarning, incidents.back().format_message());
  }
  if (incidents.size() > former_count)
    node_.get_control().set_variable(kIncidentVariablePrefix + lost_member.name, encode_incidents(incidents));
}

std::uint64_t FatalTaskDetector::on_call_begin(const ApplicationCall& call) {
  // The announcement needs the node lock.
  if (host_.get_event_loop().get_lock().is_held_by_this_thread()) return 0;
  std::unique_lock guard(mutex_);
  if (!suspect_calls_.contains_call(application_, {call.state.get_id(), call.get_step()}, is_compute_task(call)))
    return 0;
  guard.unlock();
  RunningTask task{call.get_step(), call.describe_call(application_, true)};
  guard.lock();
  const std::uint64_t serial = ++last_serial_;
  TimePoint start_time = next_start_time_;
  do {
    waiting_tasks_[serial].reset();
    guard.unlock();
    std::this_thread::sleep_until(start_time);
    host_.get_event_loop().post([this, serial, task] { announce_task(serial, task); });
    guard.lock();
    confirmation_.wait_for(guard, kAnnouncementTimeout, [&] { return waiting_tasks_.at(serial).has_value(); });
    const TaskRelease release = waiting_tasks_.extract(serial).mapped().value_or(TaskRelease{});
    if (!release.refusal.empty()) throw Error(release.refusal);
    start_time = release.retry_time;
  } while (start_time != TimePoint{});
  return serial;
}

void FatalTaskDetector::on_call_end(std::uint64_t serial) {
  host_.get_event_loop().post([this, serial] { announce_task(serial, {}); });
}

void FatalTaskDetector::announce_task(std::uint64_t serial, const RunningTask& task) {
  const Duration delay = task.description.empty() ? Duration{} : read_log_().compute_retry_delay(task.description);
  if (const TimePoint retry_time = last_loss_time_ + delay; std::chrono::steady_clock::now() < retry_time) {
    host_.get_process().log(LogLevel::kWarning,
                            fmt::format("{} is delayed by {} s, because several nodes were lost while they ran it",
                                        task.description, to_seconds(delay)));
    last_retry_time_ = std::max(last_retry_time_, retry_time);
    return release_task(serial, {.retry_time = retry_time});
  }
  // A node that was paused or restarted has had the delay to return.
  if (std::string losses = delay > Duration{} ? read_log_().describe_lasting_losses(task.description) : "";
      !losses.empty())
    return release_task(serial, {.refusal = std::move(losses)});
  // The end goes to the same members, even in a later epoch.
  const std::vector<NodeId>& recipients = recipients_.try_emplace(serial, witnesses_).first->second;
  node_.get_messenger().send_to_all(recipients, Announcement{serial, task});
  if (task.description.empty()) recipients_.erase(serial);
}

void FatalTaskDetector::release_task(std::uint64_t serial, TaskRelease release) {
  const std::lock_guard guard(mutex_);
  if (const auto task = waiting_tasks_.find(serial); task != waiting_tasks_.end()) task->second = std::move(release);
  confirmation_.notify_all();
}

}  // namespace nudge
