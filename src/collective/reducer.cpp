#include "collective/reducer.h"

#include <algorithm>
#include <limits>

#include "base/step_mark.h"

namespace nudge {
namespace {

/// One more step may start after that in which a node's open reductions exceed this many elements.
constexpr std::size_t kMaxOpenElementCount = 32768;
/// Mirrors cost each member about 3 messages per round. They pay on networks with late packets, which have long round
/// trips too, if the rounds are this many message times apart. See journal/reduction-latency.md.
constexpr Duration kMinMirroredRoundTrip = std::chrono::microseconds(300);
constexpr int kMinMirroredMessageCount = 150;
constexpr int kAveragedResultCount = 4;
constexpr std::size_t kMaxMirroredElementCount = 128;

/// Follows a ResultsMessage with spilled results.
struct ResultsProbe {
  static constexpr MessageTraits kTraits{Protocol::kReduction, 3};
  bool is_reply = false;
  NUDGE_FIELDS(is_reply)
};

Buffer copy_doubles(const std::vector<double>& values) { return Buffer::copy_from(as_bytes(std::span(values))); }

/// Reports and results may arrive in any order.
template <typename Message>
void send_in_any_order(Messenger& messenger, const std::vector<NodeId>& destinations, const Message& message) {
  if (destinations.empty()) return;
  const EncodedMessage encoded(message);
  for (const NodeId id : destinations) messenger.send(id, encoded, encoded.select_lane());
}

}  // namespace

struct Reducer::ReportsMessage {
  static constexpr MessageTraits kTraits{Protocol::kReduction, 1};
  NodeId source;  ///< The head of the sender's pair, or the sender if it sends its own reports to its twin.
  std::vector<std::pair<ReductionKey, Report>> reports;
  RankedLoads loads;  ///< Those that the sender has not sent before.
  NUDGE_FIELDS(source, reports, loads)
};

struct Reducer::ResultsMessage {
  static constexpr MessageTraits kTraits{Protocol::kReduction, 2};
  std::vector<ResolvedReduction> results;
  std::optional<MemberPlans> plans;  ///< Of the recipient's subtree, as far as its ancestors have made them.
  bool is_from_root = false;         ///< Otherwise the results are of an earlier epoch, and spread in all directions.
  bool uses_mirrors = false;
  NUDGE_FIELDS(results, plans, is_from_root, uses_mirrors)
};

Reducer::Reducer(const Platform& platform, Messenger& messenger, SpillFiles& spill_files,
                 std::uint64_t base_resident_bytes, Callbacks callbacks)
    : platform_(platform),
      messenger_(messenger),
      callbacks_(std::move(callbacks)),
      reports_(messenger, routes_.pair,
               {.on_due_rounds = std::bind_front(&Reducer::send_reports, this),
                .may_forward =
                    [this](ReductionKey key) { return !routes_.pair.parent || callbacks_.is_locally_complete(key); },
                .merge_reports = std::bind_front(&Reducer::merge_reports, this)},
               &platform.clock),
      step_results_(spill_files, base_resident_bytes, [this](const auto& /*results*/) { callbacks_.on_load(); }),
      scan_timer_(platform.clock, [this] { forward_complete_partials(); }) {
  messenger.subscribe<ReportsMessage>([this](NodeId, ReportsMessage message) { receive_reports(std::move(message)); });
  messenger.subscribe<ResultsProbe>([this, &spill_files](NodeId source, ResultsProbe probe) {
    if (!probe.is_reply) {
      return spill_files.call_after_congestion([this, source, epoch = messenger_.get_epoch()] {
        if (messenger_.get_epoch() == epoch) messenger_.send(source, ResultsProbe{true});
      });
    }
    if (missing_reply_count_ > 0 && --missing_reply_count_ == 0) send_spilled_results();
  });
  messenger.subscribe<ResultsMessage>([this](NodeId source, ResultsMessage message) {
    for (ResolvedReduction& result : message.results) result.values = Buffer::copy_from(result.values.get_bytes());
    spread_results(std::move(message), source);
  });
}

void Reducer::on_view(const View& view) {
  routes_ = find_reduction_routes(view, messenger_.get_self());
  set_mirror_use(false);
  result_time_ = platform_.clock.get_time();
  for (auto& [key, own] : own_reports_) own.is_reported = false;
  reports_.on_view();
  reported_load_position_ = spread_load_position_ = {view.get_base_step(), true};

  // A result may have reached only some survivors, and those no longer contribute to it.
  ResultsMessage known;
  for (const auto& [key, result] : results_) known.results.push_back(result);
  unsent_parts_ = step_results_.list_parts(known.results);
  std::erase_if(known.results, [this](const ResolvedReduction& result) { return result.key.step <= committed_step_; });
  missing_reply_count_ = 0;
  send_spilled_results();
  if (!known.results.empty()) send_in_any_order(messenger_, list_neighbors(), known);
}

void Reducer::send_spilled_results() {
  while (!unsent_parts_.empty() && !step_results_.has_part(unsent_parts_.front())) unsent_parts_.pop_front();
  if (unsent_parts_.empty()) return;
  step_results_.read_part(unsent_parts_.front(),
                          [this, epoch = messenger_.get_epoch()](std::vector<ResolvedReduction> results) {
                            if (messenger_.get_epoch() != epoch) return;
                            const std::vector<NodeId> neighbors = list_neighbors();
                            missing_reply_count_ = neighbors.size();
                            messenger_.send_to_all(neighbors, ResultsMessage{std::move(results)});
                            messenger_.send_to_all(neighbors, ResultsProbe{});
                          });
  unsent_parts_.pop_front();
}

std::vector<NodeId> Reducer::list_neighbors() const {
  std::vector<NodeId> neighbors = routes_.tree.children;
  if (routes_.tree.parent) neighbors.push_back(*routes_.tree.parent);
  return neighbors;
}

void Reducer::on_commit(const CommitRecord& commit) {
  committed_step_ = commit.step;
  const std::size_t known_count = results_.size();
  for (const auto& [key, values] : commit.reductions) {
    if (key.step + kMaxReductionLag > commit.step && !results_.contains(key))
      store_result({key, Lifetime::kPersistent, Buffer::copy_from(values.get_bytes())});
  }
  if (results_.size() > known_count) callbacks_.on_results();
  std::erase_if(own_reports_, [this](const auto& entry) { return !is_open(entry.first); });
  open_element_count_ = 0;
  for (const auto& [key, own] : own_reports_) open_element_count_ += own.element_count;
  reports_.close_rounds_if([this](ReductionKey key) { return !is_open(key); });
  std::erase_if(results_, [&](const auto& entry) { return entry.first.step + kMaxReductionLag <= commit.step; });
  step_results_.drop_steps_through(commit.step);
}

template <typename Function>
void Reducer::update_own_report(ReductionKey key, std::size_t added_element_count, Function add_to_report) {
  if (!is_open(key)) return;
  const auto [entry, is_new] = own_reports_.try_emplace(key);
  auto& [report, is_reported, element_count] = entry->second;
  is_reported = false;
  ++report.version;
  open_element_count_ -= std::exchange(element_count, std::max(element_count, added_element_count));
  open_element_count_ += element_count;
  try {
    add_to_report(report, is_new);
  } catch (const Error& error) {
    callbacks_.on_error(key.step, error.what());
  }
}

void Reducer::add_contribution(const Contribution& contribution, const Token& token) {
  update_own_report(contribution.key, contribution.values.size(), [&](Report& report, bool is_new) {
    if (is_new) report.partial = PartialReduction(contribution);
    report.partial.add_contribution(contribution, token);
  });
}

void Reducer::add_partial(const PartialReduction& partial) {
  update_own_report(partial.get_key(), partial.get_element_count(), [&](Report& report, bool is_new) {
    if (is_new) report.partial = partial.create_empty();
    report.partial.merge_partial(partial);
  });
}

void Reducer::forward_partials() {
  // A scan of the open rounds after each task would take quadratic time. The delay bounds its share of the CPU.
  constexpr std::size_t kMaxImmediateRoundCount = 1024;
  constexpr Duration kScanDelayPerRound = std::chrono::nanoseconds(500);
  if (own_reports_.size() <= kMaxImmediateRoundCount) return forward_complete_partials();
  scan_timer_.start_unless_pending(kScanDelayPerRound * own_reports_.size());
}

void Reducer::forward_complete_partials() {
  ReportsMessage twin_message{messenger_.get_self()};
  for (auto& [key, own] : own_reports_) {
    if (own.is_reported || !callbacks_.is_locally_complete(key)) continue;
    own.is_reported = true;
    if (advance_load_position(reported_load_position_, key.step, own.report.partial.get_lifetime())) {
      twin_message.loads = {{routes_.tree.rank, load_exchange_->predict_load()}};
      load_exchange_->add_loads(twin_message.loads, key.step, routes_.pair);
    }
    if (routes_.is_mirror() || (routes_.twin && is_mirrored(own.report)))
      twin_message.reports.emplace_back(key, own.report);
    if (routes_.is_mirror() && !is_mirrored(own.report)) continue;
    reports_.set_own_report(key, own.report);
  }
  reports_.forward_reports();
  if (!twin_message.reports.empty()) send_in_any_order(messenger_, {routes_.twin.value()}, twin_message);
}

void Reducer::receive_reports(ReportsMessage message) {
  if (message.reports.empty()) return;
  load_exchange_->add_loads(message.loads, message.reports.back().first.step, routes_.pair);
  for (auto& [key, report] : message.reports) {
    const auto* known = reports_.find_reports(key);
    if (!is_open(key) ||
        (known != nullptr && known->contains(message.source) && known->at(message.source).version >= report.version))
      continue;
    reports_.store_report(key, message.source, std::move(report));
  }
  reports_.forward_reports();
}

void Reducer::send_reports(const std::vector<ReductionKey>& keys) {
  if (routes_.is_mirror() && !uses_mirrors_) return;
  if (!routes_.pair.parent) return resolve_complete_reductions(keys);
  ReportsMessage message{.source = routes_.head, .loads = load_exchange_->take_unsent_loads()};
  for (const ReductionKey key : keys) message.reports.emplace_back(key, reports_.merge_reports(key));
  std::vector parents{*routes_.pair.parent};
  const auto is_small = [this](const auto& entry) { return is_mirrored(entry.second); };
  if (routes_.parent_mirror && std::ranges::all_of(message.reports, is_small))
    parents.push_back(*routes_.parent_mirror);
  send_in_any_order(messenger_, parents, message);
}

Step Reducer::find_step_limit() const {
  constexpr Step kNoLimit{std::numeric_limits<std::uint64_t>::max()};
  if (open_element_count_ <= kMaxOpenElementCount) return kNoLimit;
  std::size_t element_count = 0;
  for (const auto& [key, own] : own_reports_) {
    element_count += own.element_count;
    if (element_count > kMaxOpenElementCount) return key.step + 1;
  }
  return kNoLimit;
}

const ResolvedReduction* Reducer::find_result(ReductionKey key) const {
  const auto found = results_.find(key);
  return found == results_.end() ? step_results_.find_resident(key) : &found->second;
}

bool Reducer::advance_load_position(LoadPosition& position, Step step, Lifetime lifetime) {
  const LoadPosition next = std::max(position, {step, lifetime == Lifetime::kPersistent});
  return std::exchange(position, next) != next;
}

Reducer::Report Reducer::merge_reports(ReductionKey key, const std::map<NodeId, Report>& reports) const {
  Report total{reports.begin()->second.partial.create_empty()};
  for (const auto& [source, report] : reports) {
    total.version += report.version;
    try {
      total.partial.merge_partial(report.partial);
    } catch (const Error& error) {
      callbacks_.on_error(key.step, error.what());
    }
  }
  return total;
}

void Reducer::resolve_complete_reductions(const std::vector<ReductionKey>& keys) {
  ResultsMessage message{.is_from_root = true};
  for (const ReductionKey key : keys) {
    Token token_sum;
    for (const auto& [source, report] : *reports_.find_reports(key)) token_sum += report.partial.get_token_sum();
    if (token_sum != kTotalToken) continue;
    const Report total = reports_.merge_reports(key);
    if (!total.partial.is_complete()) continue;  // The declarations conflict.
    message.results.push_back({key, total.partial.get_lifetime(), copy_doubles(total.partial.compute_values())});
    if (advance_load_position(spread_load_position_, key.step, total.partial.get_lifetime())) message.plans.emplace();
  }
  if (message.results.empty()) return;
  message.uses_mirrors = do_mirrors_pay();
  spread_results(std::move(message), messenger_.get_self());
}

bool Reducer::do_mirrors_pay() const {
  const LinkEstimate link = platform_.network.get_link_estimate();
  return routes_.twin && link.round_trip - 2 * link.message_cpu_time >= kMinMirroredRoundTrip &&
         mean_result_interval_ >= kMinMirroredMessageCount * link.message_cpu_time;
}

bool Reducer::is_mirrored(const Report& report) const {
  return uses_mirrors_ && report.partial.get_element_count() <= kMaxMirroredElementCount;
}

void Reducer::set_mirror_use(bool uses_mirrors) {
  uses_mirrors_ = uses_mirrors;
  std::vector<NodeId> peers;
  if (routes_.tree.parent) peers.push_back(*routes_.tree.parent);
  if (uses_mirrors && routes_.pair.parent) peers.push_back(*routes_.pair.parent);
  if (uses_mirrors && routes_.parent_mirror) peers.push_back(*routes_.parent_mirror);
  messenger_.set_persistent_peers(Protocol::kReduction, std::move(peers));
}

void Reducer::spread_results(ResultsMessage message, NodeId source) {
  std::erase_if(message.results, [this](const ResolvedReduction& result) { return !is_open(result.key); });
  if (message.results.empty()) return;
  if (message.is_from_root) {
    ++broadcast_count_;
    forward_results(message, source);
    if (message.uses_mirrors != uses_mirrors_) set_mirror_use(message.uses_mirrors);
    const TimePoint now = platform_.clock.get_time();
    mean_result_interval_ += (now - std::exchange(result_time_, now) - mean_result_interval_) / kAveragedResultCount;
  } else {
    std::vector<NodeId> neighbors = list_neighbors();
    std::erase(neighbors, source);
    send_in_any_order(messenger_, neighbors, message);
  }
  for (const ResolvedReduction& result : message.results) {
    advance_load_position(spread_load_position_, result.key.step, result.lifetime);
    store_result(result);
  }
  if (message.plans) load_exchange_->apply_plan(*message.plans);
  callbacks_.on_results();
}

void Reducer::forward_results(ResultsMessage& message, NodeId source) {
  const bool is_mirrored =
      message.uses_mirrors && std::ranges::all_of(message.results, [](const ResolvedReduction& result) {
        return result.values.size() <= kMaxMirroredElementCount * sizeof(double);
      });
  const bool has_working_twin = is_mirrored || routes_.is_mirror();
  // Such a twin has the same loads, and makes the same plans.
  if (routes_.twin && routes_.twin != source && has_working_twin)
    send_in_any_order(messenger_, {*routes_.twin}, message);
  if (routes_.is_mirror() && !is_mirrored) return;
  if (message.plans) load_exchange_->add_plans(*message.plans, message.results.back().key.step);
  const auto send_part = [&](const ReductionRoutes::Recipient& recipient) {
    ResultsMessage part{message.results, std::nullopt, true, message.uses_mirrors};
    if (message.plans) part.plans = select_plans(*message.plans, recipient.subtree);
    send_in_any_order(messenger_, {recipient.id}, part);
  };
  std::ranges::for_each(routes_.recipients, send_part);
  if (is_mirrored) std::ranges::for_each(routes_.second_recipients, send_part);
  if (routes_.twin && routes_.twin != source && !has_working_twin)
    send_part({*routes_.twin, {routes_.mirror_rank, routes_.mirror_rank + 1}});
}

void Reducer::store_result(const ResolvedReduction& result) {
  if (const auto own = own_reports_.extract(result.key)) open_element_count_ -= own.mapped().element_count;
  reports_.close_round(result.key);
  if (result.lifetime == Lifetime::kStep) return step_results_.add_value(result.key, result, result.values.size());
  results_[result.key] = result;
  if (is_mark_round(result.key.round) && result.key.step > committed_step_) callbacks_.on_marked_step(result.key.step);
}

}  // namespace nudge
