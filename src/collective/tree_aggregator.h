// Merges the members' reports on their way up the tree.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "collective/tree.h"
#include "transport/encoded_message.h"

namespace nudge {

/// Each `Key` names a round. A source, which is this node or a child, reports all that its subtree has so far, and a
/// later report replaces the earlier one. A node forwards the merged report once every awaited source has reported, and
/// again after each change. Rounds last for one epoch.
template <typename Key, typename Report, MessageTraits kReportTraits>
class TreeAggregator {
 public:
  using Reports = std::map<NodeId, Report>;  ///< By source.

  struct Callbacks {
    /// On the root: the round has a new report. merge_reports gives the total so far.
    std::function<void(const Key&)> on_root_update;
    /// Optional. If set, the owner carries the reports itself: this replaces both forwarding and on_root_update.
    std::function<void(const std::vector<Key>&)> on_due_rounds;
    /// Returns false to drop a child's report. Optional.
    std::function<bool(const Key&, NodeId child, const Report&)> accept_report;
    /// Returns false to hold the round back, also beyond the timeout, until forward_reports is called. Optional.
    std::function<bool(const Key&)> may_forward;
    /// Optional if `Report` has merge_result(Report).
    std::function<Report(const Key&, const Reports&)> merge_reports;
    /// Large messages leave the control lane, so other rounds and messages may overtake them.
    bool has_large_reports = false;
  };

  /// `tree` is this node's position in the current view, and must stay valid. Pass `clock` if members without patches
  /// do not report: the root then gets every update, and the other nodes wait for at most `timeout` of silence.
  TreeAggregator(Messenger& messenger, const TreePosition& tree, Callbacks callbacks, Clock* clock = nullptr,
                 Duration timeout = std::chrono::milliseconds(20))
      : messenger_(messenger), tree_(tree), callbacks_(std::move(callbacks)), clock_(clock), timeout_(timeout) {
    if (clock != nullptr) timer_.emplace(*clock, [this] { forward_reports(); });
    if (callbacks_.on_due_rounds) return;
    messenger.subscribe<Message>([this](NodeId child, Message message) {
      for (auto& [key, report] : message.reports) {
        if (is_superseded(key, child, message.sequence)) continue;
        if (!callbacks_.accept_report || callbacks_.accept_report(key, child, report)) {
          store_report(key, child, std::move(report));
          rounds_[key].sequences[child] = message.sequence;
        }
      }
      forward_reports();
    });
  }

  void on_view() {
    rounds_.clear();
    changed_keys_.clear();
    silent_sources_.clear();
  }
  /// Takes effect with the next forward_reports, so that several rounds can share a message.
  void set_own_report(const Key& key, Report report) { store_report(key, messenger_.get_self(), std::move(report)); }
  /// The same for any source.
  void store_report(const Key& key, NodeId source, Report report) {
    if (timer_) silent_sources_.erase(source);
    Round& round = rounds_[key];
    round.reports.insert_or_assign(source, std::move(report));
    changed_keys_.insert(key);
    if (timer_) round.timeout_time = clock_->get_time() + timeout_;
  }

  void forward_reports() {
    std::vector<Key> due_keys;
    for (const Key& key : changed_keys_) {
      if ((!callbacks_.may_forward || callbacks_.may_forward(key)) && check_due(rounds_.at(key)))
        due_keys.push_back(key);
    }
    if (due_keys.empty()) return;
    for (const Key& key : due_keys) changed_keys_.erase(key);
    if (callbacks_.on_due_rounds) return callbacks_.on_due_rounds(due_keys);
    if (!tree_.parent) return static_cast<void>(std::ranges::for_each(due_keys, std::ref(callbacks_.on_root_update)));
    Message message{.sequence = ++sequence_};
    for (const Key& key : due_keys) message.reports.emplace_back(key, merge_reports(key));
    if (!callbacks_.has_large_reports) return messenger_.send(*tree_.parent, message);
    const EncodedMessage encoded(message);
    messenger_.send(*tree_.parent, encoded, encoded.select_lane());
  }

  /// Null if the round has no report.
  [[nodiscard]] const Reports* find_reports(const Key& key) const {
    const auto found = rounds_.find(key);
    return found == rounds_.end() ? nullptr : &found->second.reports;
  }
  /// The round has a report.
  [[nodiscard]] Report merge_reports(const Key& key) const {
    const Reports& reports = rounds_.at(key).reports;
    if constexpr (requires(Report total) { total.merge_result(total); }) {
      Report total{};
      for (const auto& [source, report] : reports) total.merge_result(report);
      return total;
    } else {
      return callbacks_.merge_reports(key, reports);
    }
  }

  /// `source` is no longer awaited. With a clock, that lasts only until it reports again.
  void mark_silent(NodeId source) { silent_sources_.insert(source); }
  void mark_awaited(NodeId source) { silent_sources_.erase(source); }
  /// For rounds that are over. The sources that had no part in them are marked silent.
  void close_rounds_if(const std::function<bool(const Key&)>& predicate) {
    for (auto entry = rounds_.begin(); entry != rounds_.end();) {
      const Key key = entry++->first;
      if (predicate(key)) close_round(key);
    }
  }
  void close_round(const Key& key) {
    const auto entry = rounds_.extract(key);
    if (!entry) return;
    changed_keys_.erase(key);
    while (const std::optional<NodeId> source = timer_ ? find_awaited_source(entry.mapped()) : std::nullopt)
      mark_silent(*source);
  }

 private:
  struct Message {
    static constexpr MessageTraits kTraits = kReportTraits;
    std::vector<std::pair<Key, Report>> reports;
    std::uint64_t sequence = 0;
    NUDGE_FIELDS(reports, sequence)
  };
  struct Round {
    Reports reports;
    std::map<NodeId, std::uint64_t> sequences;  ///< Of the message that had each child's report.
    TimePoint timeout_time;
  };

  [[nodiscard]] bool is_superseded(const Key& key, NodeId child, std::uint64_t sequence) const {
    const auto round = rounds_.find(key);
    if (round == rounds_.end()) return false;
    const auto found = round->second.sequences.find(child);
    return found != round->second.sequences.end() && found->second > sequence;
  }

  [[nodiscard]] std::optional<NodeId> find_awaited_source(const Round& round) const {
    const auto is_awaited = [&](NodeId id) { return !round.reports.contains(id) && !silent_sources_.contains(id); };
    if (is_awaited(messenger_.get_self())) return messenger_.get_self();
    const auto child = std::ranges::find_if(tree_.children, is_awaited);
    return child == tree_.children.end() ? std::nullopt : std::optional(*child);
  }

  /// Starts the timer if the round is not due yet.
  bool check_due(const Round& round) {
    if ((timer_ && !tree_.parent) || !find_awaited_source(round)) return true;
    if (!timer_) return false;
    const Duration delay = round.timeout_time - clock_->get_time();
    if (delay > Duration::zero()) timer_->start_unless_pending(delay);
    return delay <= Duration::zero();
  }

  Messenger& messenger_;
  const TreePosition& tree_;
  Callbacks callbacks_;
  Clock* clock_;
  Duration timeout_;
  std::optional<Timer> timer_;
  std::map<Key, Round> rounds_;
  std::set<Key> changed_keys_;  ///< The rounds with a report that is not forwarded yet.
  std::set<NodeId> silent_sources_;
  std::uint64_t sequence_ = 0;
};

}  // namespace nudge
