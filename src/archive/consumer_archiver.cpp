#include "archive/consumer_archiver.h"

namespace nudge {

ConsumerArchiver::ConsumerArchiver(StorageContext& context, const ArchiveTimeouts& timeouts, ArchiveMounts& mounts)
    : context_(context),
      timeouts_(timeouts),
      mounts_(mounts),
      round_timer_(context.platform.clock, [this] { begin_round(); }) {}

void ConsumerArchiver::on_view() {
  progress_ = {};
  round_timer_.cancel();
}

void ConsumerArchiver::set_validated(bool is_validated) {
  progress_.is_validated = is_validated;
  begin_round();
}

void ConsumerArchiver::follow_log() {
  if (!progress_.is_validated || progress_.is_in_round) return;
  const ConsumerPositions positions = list_logged_positions(context_.control.get_variables());
  if (positions == progress_.positions) return;
  // A lost advance only repeats steps. A lost registration or rewind would skip some.
  const bool has_only_advanced =
      std::ranges::equal(positions, progress_.positions, [](const auto& next, const auto& last) {
        return next == last || (next.first == last.first && last.second && next.second > last.second);
      });
  if (has_only_advanced && !context_.has_run_ended())
    return round_timer_.start_unless_pending(timeouts_.position_interval);
  round_timer_.start(Duration::zero());
}

void ConsumerArchiver::sync_positions(SyncCallback callback) {
  progress_.next_callback = std::move(callback);
  set_validated(true);
}

void ConsumerArchiver::begin_round() {
  if (!progress_.is_validated || std::exchange(progress_.is_in_round, true)) return;
  round_timer_.cancel();
  progress_.positions = list_logged_positions(context_.control.get_variables());
  const std::shared_ptr<Disk> archive = mounts_.pin_delegate();
  const auto end_round = [this, archive,
                          callback = std::exchange(progress_.next_callback, {})](const std::string& error) {
    progress_.is_in_round = false;
    if (callback) callback(error);
    progress_.next_callback ? begin_round() : follow_log();
  };
  write_consumer_positions(*archive, context_.control.get_run_identity(), progress_.positions, context_.committed_step,
                           end_round);
}

ConsumerPositionWriter::ConsumerPositionWriter(const Platform& platform, const ControlPlane& control,
                                               const ArchiveTimeouts& timeouts)
    : control_(control),
      write_interval_(timeouts.position_interval),
      round_timer_(platform.clock, [this] { begin_round(); }) {
  if (platform.archive != nullptr) archive_.emplace(platform.clock, *platform.archive, timeouts.final_position);
}

void ConsumerPositionWriter::set_position(const std::string& name, Step last_read_step) {
  if (!archive_) return;
  pending_positions_[name] = last_read_step;
  round_timer_.start_unless_pending(write_interval_);
}

void ConsumerPositionWriter::flush_positions(std::function<void()> callback) {
  if (pending_positions_.empty() && !is_writing_) return callback();
  flush_callback_ = std::move(callback);
  begin_round();
}

void ConsumerPositionWriter::begin_round() {
  if (std::exchange(is_writing_, true)) return;
  const std::map<std::string, Step> steps = std::exchange(pending_positions_, {});
  const auto end_round = [this, steps, callback = std::exchange(flush_callback_, {})](const std::string& error) {
    if (!error.empty()) pending_positions_.insert(steps.begin(), steps.end());
    is_writing_ = false;
    if (!pending_positions_.empty()) round_timer_.start_unless_pending(write_interval_);
    if (callback) callback();
    if (flush_callback_) flush_positions(std::exchange(flush_callback_, {}));
  };
  write_consumer_positions(archive_.value(), control_.get_run_identity(),
                           list_advanced_positions(control_.get_variables(), steps),
                           control_.get_status().committed_step, end_round);
}

}  // namespace nudge
