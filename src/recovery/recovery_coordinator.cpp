#include "recovery/recovery_coordinator.h"

#include <iterator>
#include <ranges>

#include "balancing/planner.h"
#include "base/check.h"
#include "recovery/budget_placement.h"
#include "recovery/degraded_handover.h"
#include "recovery/first_placement.h"
#include "recovery/missing_patches.h"
#include "recovery/recovery_plan.h"
#include "storage/unreadable_chunks.h"

namespace nudge {
namespace {

constexpr const char* kPauseSource = "recovery";
/// Ranks the copies on draining members after all others.
constexpr std::uint64_t kDrainingRankOffset = 256;

/// True if the report shows that nothing of `step` is missing. It ignores the states that are on their way to a member.
bool has_all_activations(const RecoveryReport& report, Step step, const Application& application, const View& view) {
  std::map<PatchId, Token> tokens;
  for (const RecoveryEntry& entry : report.entries) {
    const PatchId patch = entry.summary.id.patch;
    if (report.table.maps.empty() || !view.find_rank(report.table.get_map(step).find_owner(application, patch)))
      tokens.emplace(patch, entry.summary.token);
  }
  Token token_sum = report.held_token_sum;
  for (const auto& [patch, token] : tokens) token_sum += token;
  return token_sum == kTotalToken;
}

Duration compute_patch_step_time(const CommitRecord& commit) {
  const std::uint64_t activation_count = commit.patch_count * (commit.step.value - commit.previous_step.value);
  return activation_count == 0 ? Duration::zero()
                               : commit.work.task_cpu_time / static_cast<std::int64_t>(activation_count);
}

}  // namespace

RecoveryCoordinator::RecoveryCoordinator(const EngineContext& context, Engine& engine, Dispatcher& dispatcher,
                                         OriginSource* origin_source, const std::string& policy_name,
                                         const RecoveryTimeouts& timeouts, Callbacks callbacks)
    : context_(context),
      engine_(engine),
      callbacks_(std::move(callbacks)),
      initial_patches_(context, dispatcher),
      fallback_(context, tree_, timeouts,
                [this](Step step, auto callback) {
                  loader_.list_records(
                      step, {.archive_share = RecordShare{tree_.rank, view_->get_size()}, .skips_failed_sources = true},
                      std::move(callback));
                }),
      loader_(context, engine, dispatcher, initial_patches_, origin_source, fallback_, timeouts.read_retry_interval),
      allows_lattice_(policy_name == kDefaultPolicyName),
      moves_patches_(policy_name != "none"),
      benchmark_(context.platform, context.application, context.memory_budget_bytes,
                 [&dispatcher](auto run, auto complete) {
                   dispatcher.submit_job({std::move(run), std::move(complete)});
                 }),
      reports_(context.messenger, tree_, {.on_root_update = [this](std::monostate) { complete_reports(); }}),
      proposal_request_(context.messenger, tree_, std::bind_front(&RecoveryCoordinator::create_initial_patches, this)),
      order_request_(context.messenger, tree_, std::bind_front(&RecoveryCoordinator::order_reruns, this),
                     std::bind_front(&RecoveryCoordinator::select_child_result, this)),
      listing_request_(context.messenger, tree_, [this](std::monostate, const auto& callback) {
        const auto activations = std::views::values(own_activations_);
        callback(RecoveryListing{{activations.begin(), activations.end()}});
      }) {
  Messenger& messenger = context.messenger;
  messenger.subscribe<RerunAcknowledgement>([this](NodeId, RerunAcknowledgement) { count_order(); });
  messenger.subscribe<UnreadableRecord>([this](NodeId, UnreadableRecord) {
    if (!is_complete_) fallback_.report_loss(base_step_, true);
  });
  messenger.subscribe<UnreadableChunks>([this](NodeId, const UnreadableChunks& message) {
    if (is_complete_ && message.durable_step == last_commit_.step) fallback_.report_loss(last_commit_.step, true);
  });
  messenger.subscribe<RecoveryComplete>([this](NodeId, const RecoveryComplete&) { complete_recovery(); });
}

void RecoveryCoordinator::on_view(const ViewPointer& view) {
  const NodeId self = context_.messenger.get_self();
  view_ = view;
  voter_protection_.on_view(view, context_.control);
  base_step_ = std::max(view->get_base_step(), last_commit_.step);
  tree_ = find_tree_position(*view, self);
  fallback_.on_view();
  loader_.on_view(view->get_id(0), base_step_ > view->get_base_step());
  reports_.on_view();
  own_activations_.clear();
  missing_order_count_ = 1;
  has_paused_run_ = is_complete_ = false;
  substitutes_.clear();
  benchmark_.cancel_benchmark();
  initial_patches_.cancel_creation();

  const Router& router = engine_.get_router();
  const Step step = base_step_ + 1;
  RecoveryReport report{
      .table = router.get_table(), .newest_step = router.get_newest_step(), .proposed_table = proposed_table_};
  for (const ActivationSummary& sent : router.list_sent_states(step)) report.entries.push_back({sent, self});
  for (const ActivationSummary& held : engine_.get_table().list_admitted(step)) {
    if (step <= router.get_known_step()) {
      if (own_activations_.emplace(held.id.patch, held).second) report.held_token_sum += held.token;
    } else {
      report.entries.push_back({held, self});
    }
  }
  const Member& member = view->get_members()[tree_.rank];
  const bool is_degraded = member.is_degraded() && !member.is_draining;
  const std::uint64_t live_bytes = engine_.get_table().get_live_bytes();
  if (std::exchange(was_degraded_, is_degraded) && is_degraded && live_bytes > 0)
    report.overdue_bytes[self] = live_bytes;
  const bool has_placement = !report.table.maps.empty() || !proposed_table_.maps.empty();
  if (!allows_lattice_ || base_step_ != Step{} || has_placement) return report_records(std::move(report));
  benchmark_.start_benchmark(view->get_size(), [this, report](const BenchmarkResult& benchmark) mutable {
    report.benchmark = benchmark;
    report_records(std::move(report));
  });
}

void RecoveryCoordinator::on_commit(const CommitRecord& commit) {
  NUDGE_CHECK(commit.step >= last_commit_.step);
  last_commit_ = commit;
  if (is_complete_) fallback_.on_durable_step(commit.step);
  if (has_paused_run_ && !needs_tally_check()) check_tally();
}

void RecoveryCoordinator::report_records(RecoveryReport report) {
  const Step final_step = engine_.get_window().get_final_step();
  first_final_step_ = first_final_step_.value_or(final_step);
  if (base_step_ == Step{} || base_step_ >= final_step) return add_report(std::move(report));

  // A member that wrote a record holds or has sent its successor, unless that step was the final one then.
  RecordFilter filter{first_final_step_ == final_step};
  if (loader_.find_origin(base_step_)) filter.archive_share = {tree_.rank, view_->get_size()};
  list_records(filter, std::move(report), std::bind_front(&RecoveryCoordinator::add_report, this));
}

void RecoveryCoordinator::list_records(const RecordFilter& filter, RecoveryReport report,
                                       std::function<void(RecoveryReport)> callback) {
  auto on_records = [this, view = view_, report = std::move(report),
                     callback = std::move(callback)](const std::vector<RecordSummary>& records) mutable {
    if (view != view_) return;
    const Member& self = view->get_members()[tree_.rank];
    for (const RecordSummary& record : records) {
      const ActivationId id{record.patch, base_step_ + 1};
      const std::uint64_t rank = record.copy_index + (self.is_active() ? 0 : kDrainingRankOffset);
      report.entries.push_back({{id, record.token, record.hash}, self.id, Evidence::kRecord, rank, record.size_bytes});
    }
    if (loader_.has_unlisted_share(base_step_)) report.unlisted_ranks = {tree_.rank};
    callback(std::move(report));
  };
  loader_.list_records(base_step_, filter, std::move(on_records));
}

void RecoveryCoordinator::list_reassigned_share(const std::vector<Rank>& unlisted_ranks,
                                                ShareRequest::ResultCallback on_report) {
  const auto position = std::ranges::lower_bound(unlisted_ranks, tree_.rank);
  if (position != unlisted_ranks.end() && *position == tree_.rank) return on_report({});
  const auto reader_index = static_cast<Rank>(tree_.rank - (position - unlisted_ranks.begin()));
  NUDGE_CHECK(unlisted_ranks.size() < view_->get_size());
  const auto reader_count = static_cast<Rank>(view_->get_size() - unlisted_ranks.size());
  list_records({.archive_share = RecordShare{reader_index, reader_count}, .excludes_disk = true}, {},
               std::move(on_report));
}

std::uint64_t RecoveryCoordinator::get_spare_bytes() const {
  const std::uint64_t budget_bytes = context_.memory_budget_bytes;
  return budget_bytes - std::min(budget_bytes, engine_.get_table().get_live_bytes());
}

void RecoveryCoordinator::add_report(RecoveryReport report) {
  report.spare_bytes[context_.messenger.get_self()] = get_spare_bytes();
  reports_.set_own_report({}, std::move(report));
  reports_.forward_reports();
}

void RecoveryCoordinator::complete_reports() {
  RecoveryReport report = reports_.merge_reports({});
  std::vector<Rank> ranks = report.unlisted_ranks;
  const bool needs_shares = loader_.find_origin(base_step_)
                                ? !ranks.empty() && ranks.size() < view_->get_size()
                                : base_step_ != Step{} && base_step_ < engine_.get_window().get_final_step() &&
                                      !has_all_activations(report, base_step_ + 1, context_.application, *view_);
  if (!needs_shares) return assign_tiles(std::move(report));
  std::ranges::sort(ranks);
  share_request_.send_request(std::move(ranks),
                              [this, report = std::move(report)](const RecoveryReport& shares) mutable {
                                report.merge_result(shares);
                                assign_tiles(std::move(report));
                              });
}

void RecoveryCoordinator::assign_tiles(RecoveryReport report) {
  charge_simulated_time(estimate_planning_time(view_->get_size(), report.entries.size()));
  const PlannerContext planner_context{context_.platform, context_.application, view_};
  const TileTable former_table = report.table;
  const auto overdue_bytes = report.overdue_bytes;
  auto spare_bytes = report.spare_bytes;
  auto create_map = std::bind_front(create_first_map, planner_context, report.benchmark, allows_lattice_);
  RecoveryResult result = plan_recovery({context_.application, *view_, base_step_, std::move(report),
                                         std::move(create_map), compute_patch_step_time(last_commit_),
                                         2 * context_.platform.network.get_link_estimate().message_cpu_time,
                                         moves_patches_, voter_protection_.get_protected_voters()});
  for (const auto& [rank, entries] : result.entries) {
    std::uint64_t& size_bytes = spare_bytes[view_->get_id(rank)];
    for (const RecoveryEntry& entry : entries) size_bytes -= std::min(size_bytes, entry.size_bytes);
  }
  substitutes_ = choose_substitutes(*view_, overdue_bytes, spare_bytes);
  if (base_step_ != Step{}) return send_orders(std::move(result));
  proposal_request_.send_request(result.table, [=, this](BudgetReport budgets) mutable {
    // Small patches would use up the room that the large ones need.
    std::ranges::sort(budgets.patches, {},
                      [](const SizedPatch& patch) { return std::pair(~patch.size_bytes, patch.ids.first); });
    apply_memory_budgets(context_.application, *view_, former_table, Step{1}, budgets, result.table);
    send_orders(std::move(result));
  });
}

void RecoveryCoordinator::create_initial_patches(const TileTable& proposed_table,
                                                 ProposalRequest::ResultCallback on_report) {
  proposed_table_ = proposed_table;
  std::vector<std::uint64_t> indices;
  for (const RecoveryEntry& entry : list_own_entries({proposed_table})) {
    if (!own_activations_.contains(entry.summary.id.patch)) indices.push_back(entry.rank);
  }
  initial_patches_.create_patches(indices, get_spare_bytes(), std::move(on_report));
}

void RecoveryCoordinator::send_orders(RecoveryResult result) {
  order_request_.send_request(std::move(result), [this](const RecoveryTally& tally) {
    tally_ = tally;
    check_tally();
  });
}

RecoveryResult RecoveryCoordinator::select_child_result(const RecoveryResult& result, NodeId child) const {
  const TreePosition position = find_tree_position(*view_, child);
  return {result.table,
          result.has_survivors,
          {result.entries.lower_bound(position.rank), result.entries.lower_bound(position.subtree_end)}};
}

std::vector<RecoveryEntry> RecoveryCoordinator::list_own_entries(const RecoveryResult& result) const {
  if (base_step_ != Step{}) {
    return result.entries.contains(tree_.rank) ? result.entries.at(tree_.rank) : std::vector<RecoveryEntry>();
  }
  const Application& application = context_.application;
  const NodeId self = context_.messenger.get_self();
  std::vector<RecoveryEntry> entries;
  for (const std::uint64_t index : result.table.get_map(Step{1}).list_initial_indices(application, self)) {
    const Token token = compute_initial_token(index, application.get_initial_patch_count());
    entries.push_back({{{application.get_initial_patch_id(index), Step{1}}, token}, self, Evidence::kInitial, index});
  }
  return entries;
}

void RecoveryCoordinator::order_reruns(const RecoveryResult& result, OrderRequest::ResultCallback on_tally) {
  NUDGE_CHECK(reports_.find_reports({}) != nullptr && missing_order_count_ == 1);
  reports_.close_round({});
  proposed_table_ = {};
  callbacks_.on_table(result.table);
  std::map<NodeId, std::vector<RecoveryEntry>> lost_entries;
  for (const RecoveryEntry& entry : list_own_entries(result)) {
    const bool is_missing = own_activations_.emplace(entry.summary.id.patch, entry.summary).second;
    if (is_missing && entry.evidence != Evidence::kState) lost_entries[entry.holder].push_back(entry);
  }
  missing_order_count_ += lost_entries.size();
  for (auto& [holder, entries] : lost_entries) {
    context_.messenger.send(holder, RerunOrder{std::move(entries), result.has_survivors});
  }
  RecoveryTally tally;
  for (const auto& [patch, summary] : own_activations_) tally.merge_result({1, summary.token, summary.input_hash});
  on_orders_done_ = std::bind_front(std::move(on_tally), tally);
  count_order();
}

void RecoveryCoordinator::count_order() {
  NUDGE_CHECK(missing_order_count_ > 0);
  if (--missing_order_count_ == 0) on_orders_done_();
}

bool RecoveryCoordinator::needs_tally_check() const {
  return last_commit_.step <= base_step_ && base_step_ < engine_.get_window().get_final_step();
}

void RecoveryCoordinator::check_tally() {
  NUDGE_CHECK(!tree_.parent && missing_order_count_ == 0);
  const bool needs_check = needs_tally_check();
  if (needs_check && tally_.token_sum != kTotalToken) {
    if (base_step_ == Step{}) return engine_.fail_run(explain_missing_initial_patches(context_.application));
    if (base_step_ > view_->get_base_step()) return abandon_checkpoint(context_);
    has_paused_run_ = true;
    fallback_.report_loss(base_step_, false);
    return listing_request_.send_request({}, std::bind_front(&RecoveryCoordinator::report_missing_patches, this));
  }
  NUDGE_CHECK(!needs_check || last_commit_.step == base_step_);
  if (needs_check && tally_.input_digest != last_commit_.digest) {
    return engine_.fail_run(fmt::format(
        "two executions of step {} disagree: its stored records do not have the committed digest", base_step_));
  }
  if (std::exchange(has_paused_run_, false)) context_.control.report_pause(view_->get_epoch(), kPauseSource, {});
  context_.control.report_recovered(view_->get_epoch());
  is_complete_ = true;
  fallback_.on_recovery_complete();
  complete_recovery();
}

void RecoveryCoordinator::report_missing_patches(const RecoveryListing& listing) {
  if (!has_paused_run_) return;
  if (const std::optional<RunOrigin> origin = loader_.find_origin(base_step_)) {
    return context_.control.report_pause(
        view_->get_epoch(), kPauseSource,
        fmt::format(
            "the {} reachable nodes find only {} of the {} patches of {}. The run continues when a node joins and "
            "the --from directories of the nodes have them all.",
            view_->get_size(), tally_.patch_count, last_commit_.patch_count, describe_run_origin(origin)));
  }
  context_.control.report_pause(
      view_->get_epoch(), kPauseSource,
      fmt::format("only {} of the {} patches of step {} are on the disks of the {} reachable nodes. The others are, "
                  "or descend from, the initial patches with the ids {}. The run continues when a node with their "
                  "records joins. {}",
                  tally_.patch_count, last_commit_.patch_count, base_step_, view_->get_size(),
                  format_missing_patches(listing, context_.application), fallback_.describe_fallback()));
}

void RecoveryCoordinator::complete_recovery() {
  context_.messenger.send_to_all(tree_.children, RecoveryComplete{view_->get_epoch()});
  own_activations_.clear();
  initial_patches_.clear();
  callbacks_.on_complete(substitutes_);
}

}  // namespace nudge
