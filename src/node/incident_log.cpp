#include "node/incident_log.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <cmath>

#include "consensus/replicated_state.h"

namespace nudge {
namespace {

/// Also the number of incidents that are kept for each node.
constexpr std::size_t kCrashCountOfFailure = 3;
/// A task that is slow on two nodes is probably long. The factor bounds the time that is lost on abandoning it.
constexpr double kTimeoutFactorPerRepetition = 8;
/// If the tasks of many nodes are long, the number that restart grows only with the logarithm of the task time.
constexpr double kTimeoutFactorPerOtherTask = 2;
constexpr double kMaxTimeoutSeconds = 1e9;
constexpr double kMinRetryDelaySeconds = 15;
constexpr double kRetryDelayFactorPerLoss = 4;
constexpr double kMaxRetryDelaySeconds = 3600;
constexpr Variable<Epoch> kFirstEpochVariable{"incidents/first_epoch"};

}  // namespace

std::string format_fault(const std::string& task, const std::string& cause) {
  return (task.empty() ? "a thread outside any task" : task) + " " + cause;
}

std::string encode_incidents(const std::vector<Incident>& incidents) {
  if (incidents.empty()) return {};
  // Any of the tasks that a lost node ran may be the cause.
  const auto loss_count = static_cast<std::size_t>(std::ranges::count_if(incidents, [&](const Incident& incident) {
    return incident.kind == Incident::Kind::kLoss && incident.node_id == incidents.back().node_id;
  }));
  const auto newest = std::span(incidents).last(std::min(incidents.size(), kCrashCountOfFailure + loss_count));
  const Buffer bytes = flatten_chain(encode(std::vector(newest.begin(), newest.end())));
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::vector<Incident> decode_incidents(const std::string& text) {
  std::string bytes;
  if (text.empty() || !absl::Base64Unescape(text, &bytes)) return {};
  return decode<std::vector<Incident>>({Buffer::copy_from(as_bytes(std::span(bytes)))});
}

std::string describe_losses(const std::vector<Incident>& losses) {
  std::string text = losses.front().format_message();
  for (const Incident& loss : std::span(losses).subspan(1)) text += " and on " + loss.node_name;
  return text;
}

void record_first_epoch(Epoch epoch, bool is_restart, Variables& variables) {
  if (!is_restart || !kFirstEpochVariable.is_set(variables)) kFirstEpochVariable.set_value(variables, epoch);
}

Epoch find_first_epoch(const Variables& variables, const View& view) {
  return std::min(kFirstEpochVariable.find_value(variables).value_or(view.get_epoch()), view.get_epoch());
}

IncidentLog::IncidentLog(const std::map<std::string, std::string>& variables, const View& view, Step committed_step,
                         Epoch first_epoch, const RecoveryPoint& point)
    : view_(view),
      committed_step_(committed_step),
      completed_step_(point.recomputation ? point.checkpoint.step : committed_step),
      rewind_epoch_(point.rewind_epoch) {
  for (auto& [node_name, incidents] : kIncidentVariables.list_values(variables)) {
    for (Incident& incident : incidents) {
      if (incident.epoch >= first_epoch) incidents_.push_back(std::move(incident));
    }
  }
}

void IncidentLog::replace_incidents_of(const std::string& node_name, const std::vector<Incident>& incidents) {
  const auto range = std::ranges::equal_range(incidents_, node_name, {}, &Incident::node_name);
  incidents_.insert(incidents_.erase(range.begin(), range.end()), incidents.begin(), incidents.end());
}

std::vector<Incident> IncidentLog::list_incidents_of(const std::string& node_name) const {
  const auto range = std::ranges::equal_range(incidents_, node_name, {}, &Incident::node_name);
  return {range.begin(), range.end()};
}

bool IncidentLog::has_reported_fault(NodeId id) const {
  return std::ranges::any_of(incidents_, [&](const Incident& incident) {
    return incident.node_id == id && (incident.is_crash() || incident.kind == Incident::Kind::kTimeout);
  });
}

std::vector<Incident> IncidentLog::list_open_losses() const {
  std::vector<Incident> losses;
  std::ranges::copy_if(incidents_, std::back_inserter(losses),
                       [this](const Incident& incident) { return is_open_loss(incident, incident.task); });
  return losses;
}

std::vector<std::string> IncidentLog::list_warnings() const {
  std::vector<std::string> warnings;
  for (const Incident& incident : incidents_) {
    const bool is_current = incident.kind == Incident::Kind::kOverdue ? is_of_member(incident) : is_open(incident);
    if (is_current && !incident.is_crash()) warnings.push_back(incident.format_message());
  }
  return warnings;
}

std::optional<StepFailure> IncidentLog::find_step_failure() const {
  std::vector<const Incident*> crashes;
  for (const Incident& incident : incidents_) {
    if (incident.is_crash() && is_open(incident) && !is_short_of_memory(incident.node_name))
      crashes.push_back(&incident);
  }
  std::ranges::stable_sort(crashes, {}, &Incident::step);
  for (const Incident* crash : crashes) {
    if (const Incident* repetition = find_repetition(*crash)) {
      return StepFailure{crash->step, fmt::format("{} and on {}", crash->format_message(), repetition->node_name)};
    }
    if (crashes.size() >= kCrashCountOfFailure) {
      return StepFailure{crash->step, fmt::format("{}, which is one of {} crashes since the last commit",
                                                  crash->format_message(), crashes.size())};
    }
  }
  return std::nullopt;
}

std::set<NodeId> IncidentLog::list_returned_losses() const {
  std::set<NodeId> ids;
  for (const Incident& loss : list_open_losses()) {
    if (has_member_name(loss) && !is_of_member(loss)) ids.insert(loss.node_id);
  }
  return ids;
}

bool IncidentLog::has_member_name(const Incident& incident) const {
  return std::ranges::count(view_.get_members(), incident.node_name, &Member::name) > 0;
}

std::vector<Incident> IncidentLog::list_losses_in(const std::string& task) const {
  std::vector<Incident> losses;
  std::ranges::copy_if(incidents_, std::back_inserter(losses),
                       [&](const Incident& incident) { return is_open_loss(incident, task); });
  return losses;
}

std::vector<Incident> IncidentLog::list_lasting_losses(const std::string& task,
                                                       const std::set<NodeId>& returned_ids) const {
  std::vector<Incident> losses;
  for (Incident& loss : list_losses_in(task)) {
    if (has_member_name(loss) || returned_ids.contains(loss.node_id)) continue;
    if (losses.empty() || losses.back().node_name != loss.node_name) losses.push_back(std::move(loss));
  }
  return losses;
}

Duration IncidentLog::compute_retry_delay(const std::string& task) const {
  const std::size_t loss_count = list_losses_in(task).size();
  if (loss_count < 2) return {};
  return from_seconds(
      std::min(kMinRetryDelaySeconds * std::pow(kRetryDelayFactorPerLoss, loss_count - 2), kMaxRetryDelaySeconds));
}

Duration IncidentLog::compute_timeout(const Incident& overdue, Duration base_timeout) const {
  double timeout_s = to_seconds(base_timeout);
  for (const Incident& other : incidents_) {
    if (other.kind == Incident::Kind::kTimeout && is_open(other)) {
      timeout_s *= other.has_same_task(overdue) ? kTimeoutFactorPerRepetition : kTimeoutFactorPerOtherTask;
    } else if (other.kind == Incident::Kind::kOverdue && other.node_name < overdue.node_name && is_of_member(other)) {
      timeout_s *= kTimeoutFactorPerOtherTask;
    }
  }
  return from_seconds(std::min(timeout_s, kMaxTimeoutSeconds));
}

bool IncidentLog::has_enough_healthy_members() const {
  std::set<NodeId> leaving_ids;
  for (const Incident& incident : incidents_) {
    if (incident.kind != Incident::Kind::kOverdue) leaving_ids.insert(incident.node_id);
  }
  const auto is_healthy = [&](const Member& member) { return !member.is_draining && !leaving_ids.contains(member.id); };
  return std::cmp_greater_equal(std::ranges::count_if(view_.get_members(), is_healthy), kMinNodeCount);
}

bool IncidentLog::should_node_exit(const Incident& incident, Duration longest_task_time) const {
  if (is_short_of_memory(incident.node_name)) return true;
  // A failing run needs the disks of all nodes to commit and archive its last step.
  if (!has_enough_healthy_members() || find_step_failure()) return false;
  if (incident.is_crash()) return true;
  // The node has hung before, in a task that was not long on the node that ran it again.
  return std::ranges::any_of(list_incidents_of(incident.node_name), [&](const Incident& earlier) {
    return earlier.kind == Incident::Kind::kTimeout && earlier.node_id != incident.node_id &&
           !earlier.has_same_task(incident) && earlier.elapsed_time > longest_task_time &&
           find_repetition(earlier) == nullptr;
  });
}

bool IncidentLog::is_short_of_memory(const std::string& node_name) const {
  const std::vector<Incident> incidents = list_incidents_of(node_name);
  return std::cmp_equal(std::ranges::count(incidents, Incident::Kind::kOutOfMemory, &Incident::kind),
                        kCrashCountOfFailure) &&
         std::ranges::adjacent_find(incidents, std::not_fn(&Incident::has_same_task)) != incidents.end();
}

const Incident* IncidentLog::find_repetition(const Incident& incident) const {
  const auto found = std::ranges::find_if(incidents_, [&](const Incident& other) {
    return other.node_name != incident.node_name && other.is_crash() == incident.is_crash() &&
           other.kind != Incident::Kind::kLoss && other.has_same_task(incident);
  });
  return found != incidents_.end() ? &*found : nullptr;
}

}  // namespace nudge
