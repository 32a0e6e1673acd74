#include "collective/reducer.h"

#include <algorithm>

namespace nudge {
namespace {

/// How long a partial result waits for a child that may have lost its last patch.
constexpr Duration kChildTimeout = std::chrono::milliseconds(20);

struct PartialsMessage {
  static constexpr MessageTraits kTraits{Protocol::kReduction, 1};
  std::vector<PartialReduction> partials;
  RankedLoads loads;
  NUDGE_FIELDS(partials, loads)
};

struct ResultsMessage {
  static constexpr MessageTraits kTraits{Protocol::kReduction, 2};
  std::vector<ResolvedReduction> results;
  std::vector<PredictedLoad> loads;  ///< By rank, or empty.
  NUDGE_FIELDS(results, loads)
};

Buffer copy_doubles(const std::vector<double>& values) { return Buffer::copy_from(as_bytes(std::span(values))); }

}  // namespace

Reducer::Reducer(const Platform& platform, Messenger& messenger, Callbacks callbacks)
    : platform_(platform),
      messenger_(messenger),
      callbacks_(std::move(callbacks)),
      forward_timer_(platform.clock, [this] { forward_partials(); }) {
  messenger.subscribe<PartialsMessage>([this](NodeId child, const PartialsMessage& message) {
    add_loads(message.loads);
    for (const PartialReduction& partial : message.partials) {
      update_partial(partial.get_key(), partial, [&](OpenReduction& reduction) {
        reduction.unsent->merge_partial(partial);
        reduction.reported_children.insert(child);
      });
    }
    forward_partials();
  });
  messenger.subscribe<ResultsMessage>([this](NodeId source, ResultsMessage message) {
    for (ResolvedReduction& result : message.results) result.values = Buffer::copy_from(result.values.get_bytes());
    spread_results(std::move(message.results), std::move(message.loads), source);
  });
}

void Reducer::on_view(const View& view) {
  tree_ = find_tree_position(view, messenger_.get_self());
  open_reductions_.clear();
  load_position_ = {view.get_base_step(), true};
  unsent_loads_.clear();
  loads_.assign(tree_.parent ? 0 : view.get_size(), {});
  expected_children_ = {tree_.children.begin(), tree_.children.end()};

  // A result may have reached only some survivors, and those no longer contribute to it.
  ResultsMessage known;
  for (const auto& [key, result] : results_) {
    if (key.step > committed_step_) known.results.push_back(result);
  }
  if (known.results.empty()) return;
  messenger_.send_to_all(tree_.children, known);
  if (tree_.parent) messenger_.send(*tree_.parent, known);
}

void Reducer::on_commit(const CommitRecord& commit) {
  committed_step_ = commit.step;
  const std::size_t known_count = results_.size();
  for (const auto& [key, values] : commit.reductions) {
    if (!results_.contains(key)) store_result({key, Lifetime::kPersistent, copy_doubles(values)});
  }
  if (results_.size() > known_count) callbacks_.on_results();
  std::erase_if(open_reductions_, [&](const auto& entry) { return entry.first.step <= commit.step; });
  std::erase_if(results_, [&](const auto& entry) {
    return entry.first.step + (entry.second.lifetime == Lifetime::kPersistent ? kMaxReductionLag : 0) <= commit.step;
  });
}

void Reducer::add_contribution(const Contribution& contribution, const Token& token) {
  update_partial(contribution.key, PartialReduction(contribution),
                 [&](OpenReduction& reduction) { reduction.unsent->add_contribution(contribution, token); });
}

void Reducer::forward_partials() {
  if (!tree_.parent) return resolve_complete_reductions();
  const TimePoint now = platform_.clock.get_time();
  TimePoint next_send_time = TimePoint::max();
  PartialsMessage message;
  for (auto& [key, reduction] : open_reductions_) {
    if (!reduction.unsent || !callbacks_.is_locally_complete(key)) continue;
    if (const TimePoint send_time = get_send_time(reduction); send_time > now) {
      next_send_time = std::min(next_send_time, send_time);
      continue;
    }
    if (advance_load_position(key, reduction.unsent->get_lifetime()))
      add_loads({{tree_.rank, callbacks_.predict_load()}});
    message.partials.push_back(*std::exchange(reduction.unsent, std::nullopt));
  }
  if (!message.partials.empty()) {
    message.loads = std::exchange(unsent_loads_, {});
    messenger_.send(*tree_.parent, message);
  }
  if (next_send_time != TimePoint::max()) forward_timer_.start(next_send_time - now);
}

const ResolvedReduction* Reducer::find_result(ReductionKey key) const {
  const auto found = results_.find(key);
  return found == results_.end() ? nullptr : &found->second;
}

template <typename Update>
void Reducer::update_partial(ReductionKey key, const PartialReduction& prototype, Update update) {
  if (key.step <= committed_step_ || results_.contains(key)) return;
  OpenReduction& reduction = open_reductions_[key];
  if (!reduction.unsent) {
    reduction.unsent = prototype.create_empty();
    reduction.unsent_since = platform_.clock.get_time();
  }
  try {
    update(reduction);
  } catch (const Error& error) {
    callbacks_.on_error(key.step, error.what());
  }
}

TimePoint Reducer::get_send_time(const OpenReduction& reduction) const {
  const bool has_all_children = std::ranges::includes(reduction.reported_children, expected_children_);
  return has_all_children ? TimePoint::min() : reduction.unsent_since + kChildTimeout;
}

bool Reducer::advance_load_position(ReductionKey key, Lifetime lifetime) {
  const LoadPosition position = std::max(load_position_, {key.step, lifetime == Lifetime::kPersistent});
  return std::exchange(load_position_, position) != position;
}

void Reducer::add_loads(const RankedLoads& loads) {
  if (tree_.parent) unsent_loads_.insert(unsent_loads_.end(), loads.begin(), loads.end());
  for (const auto& [rank, load] : loads) {
    if (rank < loads_.size()) loads_[rank] = {load, load_position_.first};
  }
}

void Reducer::resolve_complete_reductions() {
  std::vector<ResolvedReduction> results;
  bool has_loads = false;
  for (const auto& [key, reduction] : open_reductions_) {
    if (!reduction.unsent || !reduction.unsent->is_complete()) continue;
    results.push_back({key, reduction.unsent->get_lifetime(), copy_doubles(reduction.unsent->compute_values())});
    has_loads |= advance_load_position(key, results.back().lifetime);
  }
  std::vector<PredictedLoad> loads;
  if (has_loads) {
    add_loads({{tree_.rank, callbacks_.predict_load()}});
    // A member without patches sends nothing.
    for (const auto& [load, step] : loads_)
      loads.push_back(step + kMaxReductionLag < load_position_.first ? PredictedLoad{} : load);
  }
  spread_results(std::move(results), std::move(loads), messenger_.get_self());
}

void Reducer::spread_results(std::vector<ResolvedReduction> results, std::vector<PredictedLoad> loads, NodeId source) {
  std::erase_if(results, [this](const ResolvedReduction& result) {
    return result.key.step <= committed_step_ || results_.contains(result.key);
  });
  if (results.empty()) return;
  // The largest subtrees are last among the children, and have the most hops to go.
  std::vector<NodeId> neighbors(tree_.children.rbegin(), tree_.children.rend());
  if (tree_.parent) neighbors.push_back(*tree_.parent);
  std::erase(neighbors, source);
  const ResultsMessage message{std::move(results), std::move(loads)};
  messenger_.send_to_all(neighbors, message);
  for (const ResolvedReduction& result : message.results) store_result(result);
  if (!message.loads.empty()) callbacks_.on_loads(message.loads);
  callbacks_.on_results();
}

void Reducer::store_result(const ResolvedReduction& result) {
  if (auto reduction = open_reductions_.extract(result.key)) {
    expected_children_ = std::move(reduction.mapped().reported_children);
  }
  results_[result.key] = result;
}

}  // namespace nudge
