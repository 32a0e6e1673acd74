#include "membership/ledger_stream.h"

#include "consensus/log_file.h"
#include "consensus/validation.h"
#include "membership/timing.h"

namespace nudge {

LedgerStream::LedgerStream(const Platform& platform, Messenger& messenger, ControlTree& tree,
                           std::optional<Ledger>& ledger, const std::optional<Ledger>& stored_ledger,
                           std::function<void(bool)> on_change)
    : platform_(platform),
      messenger_(messenger),
      tree_(tree),
      ledger_(ledger),
      stored_ledger_(stored_ledger),
      on_change_(std::move(on_change)) {
  messenger.subscribe<LedgerRequest>([this](NodeId source, const LedgerRequest& request) {
    if (!ledger_ || !tree_.has_child(source)) return;
    const bool has_members = request.epoch_position == ledger_->epoch_position;
    messenger_.send(source, LedgerUpdate{*ledger_, has_members ? Buffer{} : ledger_->members->get_encoding()});
  });
  messenger.subscribe<LedgerUpdate>([this](NodeId source, LedgerUpdate m) { receive_ledger(source, std::move(m)); });
  messenger.subscribe<EntryUpdate>([this](NodeId source, EntryUpdate m) { receive_entries(source, std::move(m)); });
}

void LedgerStream::publish_entries(std::vector<LogEntry> entries) {
  NUDGE_CHECK(ledger_.has_value());
  const EntryUpdate update{ledger_->position, std::move(entries)};
  messenger_.send_to_all(tree_.get_children(), update);
  for (const LogEntry& entry : update.entries) {
    bool is_significant = false;
    try {
      is_significant = ledger_->apply_entry(entry);
    } catch (const Error& error) {
      return platform_.process.log(LogLevel::kWarning, fmt::format("dropped the log entries after index {}: {}",
                                                                   ledger_->position.index, error.what()));
    }
    on_change_(is_significant);
  }
}

void LedgerStream::publish_ledger(Ledger ledger) {
  const bool is_same_epoch = ledger_ && ledger_->epoch_position == ledger.epoch_position;
  messenger_.send_to_all(tree_.get_children(),
                         LedgerUpdate{ledger, is_same_epoch ? Buffer{} : ledger.members->get_encoding()});
  ledger_ = std::move(ledger);
  on_change_(true);
}

void LedgerStream::request_ledger_if_behind(const LogPosition& parent_position) {
  const std::optional<NodeId> parent = tree_.get_parent();
  if (!parent || parent_position <= (ledger_ ? ledger_->position : LogPosition{})) return;
  const TimePoint now = platform_.clock.get_time();
  if (*parent == requested_parent_ && now - request_time_ < kTickInterval) return;
  requested_parent_ = *parent;
  request_time_ = now;
  messenger_.send(*parent, LedgerRequest{ledger_ ? ledger_->epoch_position : LogPosition{}});
}

void LedgerStream::receive_ledger(NodeId source, LedgerUpdate update) {
  if (source != tree_.get_parent() || !is_valid_configuration(update.ledger.configuration)) return;
  Ledger& ledger = update.ledger;
  const std::optional<Ledger>& known = ledger_ && ledger_->epoch != Epoch{} ? ledger_ : stored_ledger_;
  if (known && known->run_id != ledger.run_id) {
    if (!tree_.get_route().has_coordinator()) return;
    // A founding that was interrupted before its first commit has no saved step.
    if (known->committed_step == Step{}) {
      return remove_log_file(platform_.disk, [this](std::error_code /*error*/) { platform_.process.restart(); });
    }
    return platform_.process.exit(
        ExitCode::kFailed,
        fmt::format("the data directory holds run {:016x} at step {}, but the cluster is running run {:016x} at step "
                    "{}. The directory is unchanged. To continue its run, stop the cluster and start only that run's "
                    "directories and empty ones. To join the cluster, use an empty directory.",
                    known->run_id, known->committed_step, ledger.run_id, ledger.committed_step));
  }

  requested_parent_ = {};
  if (ledger_ && ledger.position <= ledger_->position) return;
  if (ledger_ && ledger.epoch_position == ledger_->epoch_position) {
    ledger.members = ledger_->members;
  } else if (update.members.empty()) {
    return request_ledger_if_behind(ledger.position);
  } else {
    try {
      ledger.attach_members(update.members);
    } catch (const Error& error) {
      return platform_.process.log(LogLevel::kWarning,
                                   fmt::format("dropped a ledger from {:x}: {}", source, error.what()));
    }
  }
  publish_ledger(std::move(ledger));
}

void LedgerStream::receive_entries(NodeId source, EntryUpdate update) {
  if (source != tree_.get_parent() || update.entries.empty()) return;
  for (const LogEntry& entry : update.entries) {
    if (entry.configuration && !is_valid_configuration(*entry.configuration)) return;
  }
  const LogPosition& previous = update.previous_position;
  const LogPosition last{previous.generation, update.entries.back().term, previous.index + update.entries.size()};
  if (!ledger_ || ledger_->position < previous) return request_ledger_if_behind(last);
  // An index outside the update would make the count of entries to skip invalid.
  if (ledger_->position >= last || ledger_->position.index < previous.index || ledger_->position.index >= last.index)
    return;
  update.entries.erase(update.entries.begin(), update.entries.begin() + (ledger_->position.index - previous.index));
  publish_entries(std::move(update.entries));
}

}  // namespace nudge
