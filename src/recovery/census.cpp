#include "recovery/census.h"

#include <limits>
#include <numeric>

#include "base/check.h"

namespace nudge {
namespace {

constexpr const char* kPauseSource = "census";
/// Ranks the copies on draining members after all others.
constexpr std::uint64_t kDrainingRankOffset = 256;
constexpr std::size_t kMaxNamedGapCount = 32;

std::string format_gaps(std::vector<PatchGap> gaps, const Application& application) {
  std::ranges::sort(gaps, {}, &PatchGap::begin_index);
  std::vector<std::string> ranges;
  for (auto gap = gaps.begin(); gap != gaps.end(); ++gap) {
    const PatchId first = application.get_initial_patch_id(gap->begin_index);
    while (gap + 1 != gaps.end() && gap[1].begin_index == gap->end_index) ++gap;
    const PatchId last = application.get_initial_patch_id(gap->end_index - 1);
    ranges.push_back(first == last ? fmt::format("{}", first) : fmt::format("{} to {}", first, last));
  }
  if (ranges.size() > kMaxNamedGapCount) {
    ranges[kMaxNamedGapCount] =
        fmt::format("and {} more ranges, which `verify` lists", ranges.size() - kMaxNamedGapCount);
    ranges.resize(kMaxNamedGapCount + 1);
  }
  return fmt::format("{}", fmt::join(ranges, ", "));
}

}  // namespace

Census::Census(const EngineContext& context, Engine& engine, Dispatcher& dispatcher, std::function<void()> on_complete)
    : context_(context),
      engine_(engine),
      on_complete_(std::move(on_complete)),
      loader_(context, engine, dispatcher),
      claims_(context, engine),
      order_wave_(context.messenger, tree_, std::bind_front(&Census::order_reruns, this),
                  std::bind_front(&Census::select_child_reports, this)) {
  subscribe_to_messages();
}

void Census::on_view(const ViewPointer& view) {
  view_ = view;
  tree_ = find_tree_position(*view, context_.messenger.get_self());
  loader_.on_view(view);
  claims_.on_view();
  directory_.clear();
  early_claims_.clear();
  subtree_reports_.clear();
  outbound_ = {};
  missing_report_count_ = tree_.children.size() + 1;
  missing_order_count_ = 1;
  extent_ = {};
  has_all_reports_ = false;
  has_paused_run_ = false;

  const Step base_step = view->get_base_step();
  const Step final_step = engine_.get_window().get_final_step();
  first_final_step_ = first_final_step_.value_or(final_step);
  std::vector<CensusEntry> entries = list_memory_entries();
  if (starts_new_run() && !entries.empty()) send_order(context_.messenger.get_self(), {entries});
  if (base_step == Step{} || base_step >= final_step) return add_own_entries(entries);

  // A member that wrote a record has better evidence of its successor, unless that step was the final one then.
  RecordFilter filter{.excludes_member_writers = first_final_step_ == final_step};
  const HomeMap& homes = engine_.get_router().get_homes();
  if (homes.has_range()) filter.archive_range = PatchRange{homes.get_first_id(), homes.get_last_id()};
  context_.storage.list_records(
      base_step, filter, [this, view, entries](const std::vector<RecordSummary>& records) mutable {
        if (view != view_) return;
        const std::uint64_t rank_offset = view->get_members()[tree_.rank].is_draining ? kDrainingRankOffset : 0;
        for (const RecordSummary& record : records) {
          const ActivationId id{record.patch, view->get_base_step() + 1};
          // The writer's replicas rank equally, so that they share its patches.
          const std::uint64_t rank = rank_offset + (record.copy_index == 0 ? 0 : 1);
          entries.push_back({{id, record.token, record.hash}, Evidence::kRecord, rank});
        }
        add_own_entries(entries);
      });
}

void Census::on_commit(const CommitRecord& commit) {
  NUDGE_CHECK(commit.step >= last_commit_.step);
  last_commit_ = commit;
  if (has_paused_run_) check_tally();
  if (has_all_reports_ && commit.step >= extent_.last_step) directory_.clear();
}

void Census::subscribe_to_messages() {
  Messenger& messenger = context_.messenger;
  messenger.subscribe<OutboundReports>([this](NodeId, OutboundReports message) { add_reports(std::move(message)); });
  messenger.subscribe<RerunAcknowledgement>([this](NodeId, RerunAcknowledgement) { count_order(); });
  messenger.subscribe<CensusComplete>([this](NodeId, const CensusComplete&) { complete_census(); });
  messenger.subscribe<ClaimRequest>([this](NodeId claimant, ClaimRequest request) {
    if (has_all_reports_) return answer_claims(claimant, request);
    early_claims_.emplace_back(claimant, std::move(request));
  });
}

std::vector<CensusEntry> Census::list_memory_entries() const {
  std::vector<CensusEntry> entries;
  for (const Activation* live : engine_.get_table().get_live()) {
    entries.push_back({{live->id, live->token, live->input_hash}, Evidence::kLive, live->move_count});
  }
  for (const auto& [step, progress] : engine_.get_table().get_step_progress()) {
    for (const ActivationSummary& finished : progress.finished) entries.push_back({finished, Evidence::kFinished});
    for (const auto& [patch, snapshot] : progress.snapshots) {
      const std::uint64_t rank = std::numeric_limits<std::uint64_t>::max() - snapshot.move_count;
      entries.push_back({snapshot.summary, Evidence::kSnapshot, rank});
    }
  }
  if (view_->get_base_step() != Step{}) return entries;

  const Application& application = context_.application;
  const HomeMap& homes = engine_.get_router().get_homes();
  std::vector<std::uint64_t> indices(homes.get_end_index() - homes.get_begin_index());
  std::iota(indices.begin(), indices.end(), homes.get_begin_index());
  if (const auto& tiles = engine_.get_router().get_tiles(); tiles && starts_new_run()) {
    indices = tiles->list_initial_indices(application, context_.messenger.get_self());
  }
  for (const std::uint64_t index : indices) {
    const Token token = compute_initial_token(index, application.get_initial_patch_count());
    entries.push_back({{{application.get_initial_patch_id(index), Step{1}}, token, {}}, Evidence::kInitial, index});
  }
  return entries;
}

void Census::add_own_entries(const std::vector<CensusEntry>& entries) {
  OutboundReports message;
  std::map<Rank, std::vector<CensusEntry>> entries_by_home;
  for (const CensusEntry& entry : entries) {
    message.extent.merge_extent({entry.summary.id.step, entry.is_held()});
    entries_by_home[engine_.get_router().get_homes().get_home_rank(entry.summary.id.patch)].push_back(entry);
  }
  for (auto& [home, home_entries] : entries_by_home) {
    message.reports.push_back({context_.messenger.get_self(), home, std::move(home_entries)});
  }
  add_reports(std::move(message));
}

void Census::add_reports(OutboundReports message) {
  NUDGE_CHECK(missing_report_count_ > 0);  // Each child reports once per epoch.
  outbound_.extent.merge_extent(message.extent);
  for (CensusReport& report : message.reports) {
    const bool is_for_subtree = tree_.rank <= report.home && report.home < tree_.subtree_end;
    (is_for_subtree ? subtree_reports_ : outbound_.reports).push_back(std::move(report));
  }
  if (--missing_report_count_ > 0) return;
  if (tree_.parent) return context_.messenger.send(*tree_.parent, std::exchange(outbound_, {}));
  NUDGE_CHECK(outbound_.reports.empty());  // Every home is in the root's subtree.
  order_wave_.start_wave({outbound_.extent}, [this](const CensusTally& tally) {
    tally_ = tally;
    check_tally();
  });
}

std::vector<CensusReport> Census::select_reports(const InboundReports& inbound, Rank begin, Rank end) const {
  std::vector<CensusReport> selected;
  for (const std::vector<CensusReport>* reports : {&subtree_reports_, &inbound.reports}) {
    std::ranges::copy_if(*reports, std::back_inserter(selected),
                         [&](const CensusReport& report) { return begin <= report.home && report.home < end; });
  }
  return selected;
}

InboundReports Census::select_child_reports(const InboundReports& inbound, NodeId child) const {
  const TreePosition position = find_tree_position(*view_, child);
  return {inbound.extent, select_reports(inbound, position.rank, position.subtree_end)};
}

void Census::fill_directory(const InboundReports& inbound) {
  Router& router = engine_.get_router();
  for (const CensusReport& report : select_reports(inbound, tree_.rank, tree_.rank + 1)) {
    for (const CensusEntry& entry : report.entries) {
      directory_.add_entry(report.source, entry);
      if (entry.evidence != Evidence::kLive || report.source == context_.messenger.get_self()) continue;
      router.record_location({entry.summary.id.patch, {entry.summary.id.step, entry.rank}, report.source}, false);
    }
  }
  subtree_reports_ = std::vector<CensusReport>();
  router.flush_all();
}

void Census::order_reruns(const InboundReports& inbound, OrderWave::ResultCallback on_tally) {
  // An order that precedes a report, or is repeated, would give an activation two holders.
  NUDGE_CHECK(missing_report_count_ == 0 && !has_all_reports_);
  try {
    fill_directory(inbound);
  } catch (const Error& error) {
    return engine_.fail_run(error.what());
  }
  extent_ = inbound.extent;
  has_all_reports_ = true;
  engine_.set_claim_horizon(extent_.last_step);
  for (auto& [node, entries] : directory_.list_lost_activations()) {
    if (!starts_new_run()) send_order(node, {std::move(entries), extent_.has_survivors});
  }
  for (const auto& [claimant, request] : std::exchange(early_claims_, {})) answer_claims(claimant, request);
  const HomeMap& homes = engine_.get_router().get_homes();
  on_orders_done_ = std::bind_front(
      std::move(on_tally),
      directory_.compute_tally(view_->get_base_step() + 1, homes.get_begin_index(), homes.get_end_index()));
  count_order();
}

bool Census::starts_new_run() const { return view_->get_epoch() == Epoch{1} && view_->get_base_step() == Step{}; }

void Census::send_order(NodeId node, const RerunOrder& order) {
  NUDGE_CHECK(!order.entries.empty());  // Its last load acknowledges an order.
  context_.messenger.send(node, order);
  ++missing_order_count_;
}

void Census::count_order() {
  NUDGE_CHECK(missing_order_count_ > (has_all_reports_ ? 0U : 1U));
  if (--missing_order_count_ == 0) on_orders_done_();
}

void Census::check_tally() {
  NUDGE_CHECK(!tree_.parent && missing_order_count_ == 0);
  const Step base_step = view_->get_base_step();
  // A later commit has already proved the base step's successor complete.
  const bool needs_check = last_commit_.step <= base_step && base_step < engine_.get_window().get_final_step();
  if (needs_check && tally_.token_sum != kTotalToken) {
    has_paused_run_ = true;
    return context_.control.report_pause(
        view_->get_epoch(), kPauseSource,
        fmt::format("only {} of the {} patches of step {} are on the disks of the {} reachable nodes. The others are, "
                    "or descend from, the initial patches with the ids {}. The run continues when a node with their "
                    "records joins.",
                    tally_.patch_count, last_commit_.patch_count, base_step, view_->get_size(),
                    format_gaps(tally_.gaps, context_.application)));
  }
  NUDGE_CHECK(!needs_check || last_commit_.step == base_step);
  if (needs_check && tally_.input_digest != last_commit_.digest) {
    return engine_.fail_run(fmt::format(
        "two executions of step {} disagree: its stored records do not have the committed digest", base_step));
  }
  if (std::exchange(has_paused_run_, false)) context_.control.report_pause(view_->get_epoch(), kPauseSource, {});
  context_.control.report_recovered(view_->get_epoch());
  complete_census();
}

void Census::complete_census() {
  context_.messenger.send_to_all(tree_.children, CensusComplete{view_->get_epoch()});
  on_complete_();
}

void Census::answer_claims(NodeId claimant, const ClaimRequest& request) {
  NUDGE_CHECK(has_all_reports_);  // An incomplete directory would grant what a survivor holds.
  ClaimReply reply;
  try {
    for (const ActivationSummary& claim : request.claims) {
      const bool is_granted = claim.id.step > last_commit_.step && directory_.can_claim(claim);
      (is_granted ? reply.granted : reply.refused).push_back(claim.id);
    }
  } catch (const Error& error) {
    return engine_.fail_run(error.what());
  }
  context_.messenger.send(claimant, reply);
}

}  // namespace nudge
