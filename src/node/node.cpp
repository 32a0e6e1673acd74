#include "node/node.h"

#include <vector>

#include "archive/archive_owner.h"
#include "archive/archive_validator.h"
#include "archive/consumer_positions.h"
#include "archive/prune_files.h"
#include "balancing/balancer.h"
#include "consensus/resume_point.h"
#include "health/health_monitor.h"
#include "lending/loan_scheduler.h"
#include "node/campaign.h"
#include "node/checkpoint_tracker.h"
#include "node/fatal_task_detector.h"
#include "node/invocation_settings.h"
#include "node/node_storage.h"
#include "recovery/deadlock_detector.h"
#include "recovery/initial_data_check.h"
#include "recovery/recomputation_request.h"
#include "recovery/recomputation_verifier.h"
#include "recovery/recovery_coordinator.h"

namespace nudge {
namespace {

/// At the founding. If an earlier job has claimed `archive`, a named file that has appeared since then is an output.
void record_input_files(Variables files, Disk* archive, ReplicatedState& state) {
  const std::optional<Buffer> file =
      archive == nullptr ? std::nullopt : archive->read_if_present(kArchiveIdentityName, 0, kMaxManifestBytes);
  const std::optional<ArchiveManifest> owner = decode_manifest_if_intact(file.value_or(Buffer{}));
  if (owner && owner->run_identity == state.identity && kInputFilesRecordedVariable.is_set(owner->variables))
    std::erase_if(files, [&](const auto& entry) { return !owner->variables.contains(entry.first); });
  state.variables.merge(files);
}

ControlOptions add_callbacks(ControlOptions options, Step default_final_step, Disk* archive,
                             const Application& application, const CheckpointTracker& checkpoints) {
  const std::string recomputation_request = get_setting(options.invocation_identity, kRecomputationIdentityKey);
  options.begin_invocation = [&application, &checkpoints, archive, default_final_step, recomputation_request,
                              is_restart = options.has_been_member, request = options.settings_request,
                              files = options.input_file_variables](const RunSettings& former_settings,
                                                                    ReplicatedState& state) {
    resolve_invocation_settings(request, default_final_step, former_settings, state);
    const bool is_founding = !kInputFilesRecordedVariable.is_set(state.variables);
    if (is_founding) record_input_files(files, archive, state);
    record_recomputation_request(recomputation_request, is_founding, state.variables);
    // The outcome is still that of the former invocation.
    const bool is_continued = is_restart && state.outcome == Outcome::kNone;
    record_first_epoch(state.epoch + 1, is_continued, state.variables);
    if (!is_continued) state.variables.erase(kSeenArchiveVariable.key);
    record_initial_data(application, state.committed_step, state.variables);
    checkpoints.begin_invocation(former_settings, state);
    record_resume_point({state.position.generation, state.committed_step}, state.variables);
    assign_campaign(archive, state);
  };
  options.find_retained_step = find_retained_step;
  if (archive == nullptr) return options;
  options.keep_end_steps = keep_end_steps;
  options.open_archive = [archive] {
    std::optional<ArchivedRun> run = find_archived_run(*archive);
    if (!run) return run;
    run->variables.merge(read_consumer_positions(*archive, run->identity, run->base_step));
    if (is_deleted_by_prune(*archive, run->base_step)) {
      run->resume_error =
          fmt::format("the archive ends at step {}, which was pruned. Delete {} to resume from the step before it",
                      run->base_step, format_manifest_name(run->base_step));
    }
    return run;
  };
  return options;
}

}  // namespace

class Node::Components final : public ControlObserver {
 public:
  Components(const Platform& node_platform, const Application& application, const NodeOptions& options)
      : platform(node_platform),
        adopt_settings(options.adopt_settings),
        messenger(platform.clock, platform.network, platform.process),
        checkpoints(platform.process, platform.clock,
                    {.on_recomputation = [this](const Recomputation& steps) { storage->begin_recomputation(steps); },
                     .on_checkpoint =
                         [this](const CommitRecord& checkpoint) {
                           if (is_evicted) return;
                           storage->on_checkpoint(checkpoint);
                           release_steps(checkpoint);
                         },
                     .on_restart = [this] { dispatcher.set_halted(true); }}),
        control(create_control_plane(
            platform, messenger,
            add_callbacks(options.control, options.default_final_step, platform.archive, application, checkpoints))),
        health(platform, messenger, *control, options.health_timeouts,
               {.get_counters = [this]() -> const NodeCounters& { return update_counters(); },
                .set_slowness = [this](double slowness) { balancer.set_slowness(slowness); },
                .get_reduction_count = [this] { return engine.get_reducer().get_broadcast_count(); },
                .get_late_nodes = [this] { return balancer.get_late_nodes(); },
                .set_late_nodes = [this](const std::set<NodeId>& nodes) { balancer.set_late_nodes(nodes); }}),
        storage(create_storage(
            platform, messenger, *control, counters,
            {.on_congestion_change = [this] { engine.open_window(); },
             .on_modified_record = [this](ActivationId id,
                                          std::optional<BlockId> block) { engine.fail_modified_record(id, block); },
             .wait_observer = &health,
             .get_block_layout = std::bind_front(&Application::get_block_layout, &application),
             .find_reduction =
                 [this](ReductionKey key) {
                   const ResolvedReduction* result = engine.get_reducer().find_result(key);
                   return result == nullptr ? nullptr : &result->values;
                 },
             .find_owner = [this](ActivationId id) -> std::optional<NodeId> {
               const Router& router = engine.get_router();
               if (!router.has_table() || id.step > router.get_known_step()) return std::nullopt;
               return router.find_owner(id);
             },
             .on_recomputed_step = [this](CommitRecord step,
                                          bool is_stored) { verifier.add_step(std::move(step), is_stored); },
             .sync = {.on_batch = [this](
                                      Step step,
                                      TimePoint send_time) { trace.add_request(RequestKind::kCopy, step, send_time); },
                      .on_step = [this](Step step) { trace.begin_commit(step); }}},
            options.max_checkpoint_interval, options.archive_timeouts, options.recovery_timeouts)),
        trace(application, platform.clock),
        context{platform,
                messenger,
                application,
                *control,
                *storage,
                counters,
                trace,
                health.get_meter(),
                options.resident_traffic_bytes,
                options.memory_budget_bytes},
        engine(context, options.base_light_task_time),
        dispatcher(context, engine),
        balancer({platform, messenger, application, counters, engine.get_sampler(), engine.get_router().get_table(),
                  std::bind_front(&Engine::set_tile_table, &engine), options.policy, options.memory_budget_bytes,
                  [this](const std::set<NodeId>& late_nodes) { lender.set_late_nodes(late_nodes); }}),
        fatal_tasks(context, options.recovery_timeouts, options.first_epoch),
        lender(context, engine, get_lending_mode(options.policy), options.audit_fraction,
               std::bind_front(&FatalTaskDetector::add_lost_loans, &fatal_tasks)),
        recovery(context, engine, dispatcher, options.origin_source, options.policy, options.recovery_timeouts,
                 {.on_table = std::bind_front(&Balancer::on_first_table, &balancer),
                  .on_complete = [this](const auto& substitutes) { finish_recovery(substitutes); }}),
        verifier(context, options.recovery_timeouts),
        deadlock_detector(context, engine, dispatcher, options.recovery_timeouts.deadlock_poll_interval) {
    if (!options.has_task_priorities) engine.get_core().disable_priorities();
  }

  void on_view(const ViewPointer& new_view) override {
    if (is_evicted) return platform.process.restart();
    if (!view && adopt_settings &&
        adopt_settings(read_stored_settings(control->get_settings(), control->get_variables()))) {
      return platform.process.restart();
    }
    if (!checkpoints.apply_view(*new_view, *control)) return;
    engine.collect_ledgers();
    view = new_view;
    messenger.begin_epoch(view->get_epoch(), [this] {
      const ViewPointer engine_view = checkpoints.rebase_view(view);
      if (const auto error =
              find_initial_data_error(context.application, engine_view->get_base_step(), control->get_variables()))
        engine.fail_run(*error);
      if (const auto error =
              find_continuation_data_error(context.application, view->get_base_step(), control->get_variables()))
        engine.fail_run(*error);
      const SafePoint safe_point = engine.get_core().enter_safe_point();
      health.on_view(view);
      verifier.on_view();
      storage->on_view(view);
      fatal_tasks.on_view(engine_view, engine.get_router().get_table());
      lender.on_view(engine_view);
      engine.on_view(engine_view);
      balancer.on_view(engine_view, control->get_settings());
      recovery.on_view(engine_view);
      deadlock_detector.on_view(*engine_view);
      dispatcher.update_idle_times();
      for (NodeObserver* observer : observers) observer->on_view(view);
    });
  }

  void on_eviction() override { is_evicted = true; }

  void on_commit(const CommitRecord& commit) override {
    if (!checkpoints.apply_commit(commit, *control)) return;
    // The engine and storage take a commit as proof that their own part of the step is stored.
    if (!is_evicted) {
      storage->on_commit(commit);
      if (!checkpoints.is_recomputing()) release_steps(commit);
    }
    trace.on_commit(commit.step);
    for (NodeObserver* observer : observers) observer->on_commit(commit);
    if (view) std::ignore = checkpoints.apply_log(*control);
  }

  void on_status_change() override {
    if ((view || checkpoints.is_restarting()) && !checkpoints.apply_log(*control)) return;
    const RunState state = control->get_status().state;
    // After a stop, the archive still needs the step that is being computed again.
    const bool restores_last_step = platform.archive != nullptr && control->get_recovery_point().recomputation;
    dispatcher.set_halted((state == RunState::kFinished && !restores_last_step) || state == RunState::kFailed);
    dispatcher.set_paused(state == RunState::kPaused || state == RunState::kRecovering);
    if (!is_evicted) engine.on_status_change();
    storage->on_status_change();
    fatal_tasks.on_status_change();
    for (NodeObserver* observer : observers) observer->on_status_change();
  }

  /// For a commit or a checkpoint.
  void release_steps(const CommitRecord& commit) {
    engine.on_commit(commit);
    lender.on_commit(commit.step);
    fatal_tasks.on_commit(commit.step);
    recovery.on_commit(commit);
    deadlock_detector.on_commit();
    health.on_durable_step();
  }

  const NodeCounters& update_counters() {
    dispatcher.update_idle_times();
    return counters;
  }

  void finish_recovery(const std::map<NodeId, NodeId>& substitutes) {
    engine.on_recovery_complete();
    dispatcher.update_idle_times();
    balancer.on_recovery_complete(substitutes);
    verifier.on_recovery_complete();
  }

  Platform platform;
  std::function<bool(const SettingMap&)> adopt_settings;
  NodeCounters counters;
  Messenger messenger;
  CheckpointTracker checkpoints;
  std::unique_ptr<ControlPlane> control;
  HealthMonitor health;
  std::unique_ptr<Storage> storage;
  TraceRecorder trace;
  EngineContext context;
  Engine engine;
  Dispatcher dispatcher;
  Balancer balancer;
  FatalTaskDetector fatal_tasks;
  LoanScheduler lender;
  RecoveryCoordinator recovery;
  RecomputationVerifier verifier;
  DeadlockDetector deadlock_detector;
  ViewPointer view;
  std::vector<NodeObserver*> observers;
  bool is_evicted = false;
};

Node::Node(const Platform& platform, const Application& application, const NodeOptions& options)
    : components_(std::make_unique<Components>(platform, application, options)) {}

Node::~Node() = default;

void Node::add_observer(NodeObserver& observer) { components_->observers.push_back(&observer); }

void Node::start() { components_->control->start(*components_); }

void Node::fail_step(Step step, const std::string& reason) { components_->engine.fail_step(step, reason); }

void Node::set_late_nodes(std::set<NodeId> late_nodes) { components_->balancer.set_late_nodes(std::move(late_nodes)); }

Messenger& Node::get_messenger() { return components_->messenger; }

ControlPlane& Node::get_control() { return *components_->control; }

Storage& Node::get_storage() { return *components_->storage; }

TraceRecorder& Node::get_trace_recorder() { return components_->trace; }

const NodeCounters& Node::get_counters() { return components_->update_counters(); }

const TileTable& Node::get_tile_table() const { return components_->engine.get_router().get_table(); }

std::string Node::describe_waiting_tasks() const {
  return components_->dispatcher.describe_running_tasks() + components_->engine.describe_waiting_tasks();
}

}  // namespace nudge
