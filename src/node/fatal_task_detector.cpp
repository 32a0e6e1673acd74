#include "node/fatal_task_detector.h"

#include <algorithm>
#include <mutex>

#include "graph/application_call.h"
#include "membership/overlay.h"

namespace nudge {
namespace {

/// With two intervals between stored steps, more than a node computes ahead in a recomputation.
constexpr std::uint64_t kMinLeadStepCount = 8;
/// A call fails the run once this many nodes that were lost in it have not returned.
constexpr std::size_t kMaxLastingLossCount = 2;
constexpr const char* kLossCause = "was running when its node was lost, as by SIGKILL from the out-of-memory killer,";
/// The epoch whose incidents precede this variable in the log. The end of the recovery shows that too, but it may need
/// the workers that wait for it.
constexpr Variable<Epoch> kBarrierVariable{"incidents/barrier"};

}  // namespace

struct FatalTaskDetector::Announcement {
  static constexpr MessageTraits kTraits{Protocol::kDeadlock, 5, Lane::kControl, MessageScope::kAlways};
  std::uint64_t serial = 0;
  RunningCall call;
  NUDGE_FIELDS(serial, call)
};

struct FatalTaskDetector::AnnouncementReply {
  static constexpr MessageTraits kTraits{Protocol::kDeadlock, 6, Lane::kControl, MessageScope::kAlways};
  std::uint64_t serial = 0;
  NUDGE_FIELDS(serial)
};

FatalTaskDetector::FatalTaskDetector(const EngineContext& context, const RecoveryTimeouts& timeouts, Epoch first_epoch)
    : context_(context), timeouts_(timeouts), first_epoch_(first_epoch), barrier_timer_(context.platform.clock, [this] {
        context_.control.submit_variable(kBarrierVariable.create_command(view_->get_epoch(), view_->get_epoch()));
      }) {
  context.messenger.subscribe<Announcement>([this](NodeId sender, Announcement message) {
    if (message.call.description.empty()) return void(running_calls_[sender].erase(message.serial));
    running_calls_[sender][message.serial] = std::move(message.call);
    context_.messenger.send(sender, AnnouncementReply{message.serial});
  });
  context.messenger.subscribe<AnnouncementReply>([this](NodeId, AnnouncementReply reply) {
    const auto own = own_calls_.find(reply.serial);
    if (own != own_calls_.end() && !own->second.witnesses.empty()) release_call(reply.serial, {});
  });
}

void FatalTaskDetector::on_view(const ViewPointer& view, const TileTable& former_table) {
  if (first_epoch_ == Epoch{}) first_epoch_ = find_first_epoch(context_.control.get_variables(), *view);
  if (!view_) {
    // The losses before this incarnation may be recent.
    last_loss_time_ = context_.platform.clock.get_time();
    if (const std::optional<Recomputation>& recomputation = context_.control.get_recovery_point().recomputation)
      recomputation_target_step_ = recomputation->get_target_step();
    suspect_steps_after_recomputation(view->get_base_step());
  }
  std::set<NodeId> lost_ids;
  if (view_) {
    const IncidentLog log = read_incident_log();
    for (const Member& member : view_->get_members()) {
      if (!view->find_rank(member.id) && !member.is_draining && !log.has_reported_fault(member.id))
        lost_ids.insert(member.id);
    }
    // A single loss is usually the fault of a machine.
    if (suspect_calls_.get_loss_count() + lost_ids.size() > 1) {
      for (const Member& member : view_->get_members()) {
        if (lost_ids.contains(member.id)) publish_calls_of(member, log);
      }
    }
  }
  view_ = view;
  std::erase_if(running_calls_, [&](const auto& entry) { return !view->find_rank(entry.first); });
  witnesses_.clear();
  // The root cannot know whether another member holds calls.
  needs_barrier_ = view->get_epoch() > first_epoch_;
  barrier_timer_.cancel();
  if (needs_barrier_ && view->get_id(0) == context_.messenger.get_self())
    barrier_timer_.start(timeouts_.incident_publication);
  on_status_change();
  if (lost_ids.empty()) return;
  last_loss_time_ = context_.platform.clock.get_time();
  // A fatal call blocks the commit of its step, but earlier steps may still be committed between the losses.
  const bool has_named_loss = !read_incident_log().list_open_losses().empty();
  if (has_named_loss || (suspect_calls_.get_loss_count() > 1 && suspect_calls_.has_uncommitted_loss()))
    holds_suspect_calls_ = needs_barrier_;
  const Step step = std::max(context_.counters.computed_step, view->get_base_step() + 1);
  update_suspects([&](SuspectCalls& calls) { calls.add_loss({std::move(lost_ids), former_table, step}); });
}

void FatalTaskDetector::suspect_steps_after_recomputation(Step durable_step) {
  if (!recomputation_target_step_) return;
  // Listening to the calls of all earlier steps would slow them down.
  const std::uint64_t lead_step_count = 2 * context_.storage.get_stored_steps().get_interval() + kMinLeadStepCount;
  if (durable_step + lead_step_count < *recomputation_target_step_) return;
  update_suspects([&](SuspectCalls& calls) { calls.add_forgotten_losses(*recomputation_target_step_); });
  recomputation_target_step_.reset();
}

void FatalTaskDetector::on_commit(Step step) {
  suspect_steps_after_recomputation(step);
  if (suspect_calls_.get_loss_count() == 0 && !suspect_calls_.has_suspects()) return;
  update_suspects([&](SuspectCalls& calls) { calls.on_commit(step); });
}

void FatalTaskDetector::on_status_change() {
  if (!view_) return;
  const IncidentLog log = read_incident_log();
  const std::vector<Incident> losses = log.list_open_losses();
  if (losses.empty()) returned_ids_.clear();
  returned_ids_.merge(log.list_returned_losses());
  for (const Incident& loss : losses)
    update_suspects([&](SuspectCalls& calls) { calls.add_lost_call(loss.step, loss.task); });
  if (!needs_barrier_ || !are_incidents_logged()) return;
  needs_barrier_ = false;
  barrier_timer_.cancel();
  if (!std::exchange(holds_suspect_calls_, false)) return;
  for (auto& [serial, own] : own_calls_) {
    if (own.witnesses.empty()) schedule_announcement(serial, context_.platform.clock.get_time());
  }
}

void FatalTaskDetector::add_lost_loans(const std::vector<ActivationId>& activations) {
  if (!activations.empty()) update_suspects([&](SuspectCalls& calls) { calls.add_lost_loans(activations); });
}

bool FatalTaskDetector::are_incidents_logged() const {
  // The witnesses have sent their incidents before their part of the recovery.
  const RunState state = context_.control.get_status().state;
  return (state != RunState::kRecovering && state != RunState::kPaused) ||
         kBarrierVariable.get_value(context_.control.get_variables()) == view_->get_epoch();
}

void FatalTaskDetector::update_suspects(absl::FunctionRef<void(SuspectCalls&)> function) {
  const std::lock_guard guard(mutex_);
  function(suspect_calls_);
  context_.platform.executor.set_call_listener(suspect_calls_.has_suspects() ? this : nullptr);
}

const std::vector<NodeId>& FatalTaskDetector::find_witnesses() {
  if (!witnesses_.empty()) return witnesses_;
  std::vector<NodeId> ids;
  for (const Member& member : view_->get_members()) ids.push_back(member.id);
  std::ranges::sort(ids);
  return witnesses_ = find_ring_successors(ids, context_.messenger.get_self());
}

IncidentLog FatalTaskDetector::read_incident_log() const {
  return {context_.control.get_variables(), *view_, context_.control.get_status().committed_step, first_epoch_,
          context_.control.get_recovery_point()};
}

void FatalTaskDetector::publish_calls_of(const Member& lost_member, const IncidentLog& log) {
  std::vector<Incident> incidents = log.list_incidents_of(lost_member.name);
  // The other witness may have been first.
  std::erase_if(incidents, [&](const Incident& incident) {
    return incident.kind == Incident::Kind::kLoss && incident.node_id == lost_member.id;
  });
  const std::size_t former_count = incidents.size();
  for (const auto& [serial, call] : running_calls_[lost_member.id]) {
    incidents.push_back({.kind = Incident::Kind::kLoss,
                         .node_name = lost_member.name,
                         .node_id = lost_member.id,
                         .epoch = view_->get_epoch(),
                         .step = call.step,
                         .task = call.description,
                         .cause = kLossCause});
    context_.platform.process.log(LogLevel::kWarning, incidents.back().format_message());
  }
  if (incidents.size() > former_count)
    context_.control.submit_variable(kIncidentVariables[lost_member.name].create_command(incidents));
}

std::uint64_t FatalTaskDetector::on_call_begin(const ApplicationCall& call) {
  const auto describe_call = [&] { return call.describe_call(context_.application, true); };
  if (const std::shared_lock guard(mutex_);
      !suspect_calls_.contains_call(context_.application, {call.state.get_id(), call.get_step()}, describe_call))
    return 0;
  const std::uint64_t serial = ++last_serial_;
  context_.platform.executor.block_worker([this, serial, running = RunningCall{call.get_step(), describe_call()}](
                                              Executor::ResumeFunction resume_worker) {
    own_calls_[serial] = {
        .call = running, .resume_worker = std::move(resume_worker), .block_time = context_.platform.clock.get_time()};
    announce_call(serial);
  });
  return serial;
}

void FatalTaskDetector::on_call_end(std::uint64_t serial) {
  context_.platform.executor.post_from_worker([this, serial] {
    context_.messenger.send_to_all(own_calls_.extract(serial).mapped().witnesses, Announcement{serial});
  });
}

void FatalTaskDetector::schedule_announcement(std::uint64_t serial, TimePoint time) {
  Clock& clock = context_.platform.clock;
  TimerId& timer = own_calls_.at(serial).timer;
  clock.cancel_timer(timer);
  timer = clock.start_timer(time - clock.get_time(), [this, serial] { announce_call(serial); });
}

void FatalTaskDetector::announce_call(std::uint64_t serial) {
  OwnCall& own = own_calls_.at(serial);
  Clock& clock = context_.platform.clock;
  const TimePoint now = clock.get_time();
  if (holds_suspect_calls_) return;
  const IncidentLog log = read_incident_log();
  const Duration delay = log.compute_retry_delay(own.call.description);
  if (now < last_loss_time_ + delay) {
    context_.platform.process.log(
        LogLevel::kWarning, fmt::format("{} is delayed by {} s, because several nodes were lost while they ran it",
                                        own.call.description, to_seconds(delay)));
    return schedule_announcement(serial, last_loss_time_ + delay);
  }
  // A node that was paused or restarted has had the delay to return.
  const std::vector<Incident> lasting_losses = log.list_lasting_losses(own.call.description, returned_ids_);
  if (lasting_losses.size() >= kMaxLastingLossCount) return release_call(serial, describe_losses(lasting_losses));
  // The end goes to the same members, even in a later epoch.
  own.witnesses = find_witnesses();
  context_.messenger.send_to_all(own.witnesses, Announcement{serial, own.call});
  own.timer = clock.start_timer(timeouts_.announcement, [this, serial] { release_call(serial, {}); });
}

void FatalTaskDetector::release_call(std::uint64_t serial, const std::string& refusal) {
  OwnCall& own = own_calls_.at(serial);
  if (!own.resume_worker) return;
  context_.platform.clock.cancel_timer(own.timer);
  // Otherwise the health monitor takes the wait for a stall of this node's CPU.
  context_.counters.idle_times.recovery += context_.platform.clock.get_time() - own.block_time;
  std::exchange(own.resume_worker, {})(refusal);
  if (!refusal.empty()) own_calls_.erase(serial);
}

}  // namespace nudge
