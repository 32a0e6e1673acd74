#include "simulator/disruption_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace nudge {
namespace {

/// An eviction this long after the end of an outage may have been decided during it.
constexpr Duration kEvictionLatency = std::chrono::seconds(10);
constexpr std::size_t kPrintedGapCount = 4;

}  // namespace

std::string format_disruptions(const Disruptions& disruptions) {
  std::string text =
      fmt::format("formed in {:.1f} s, {} epochs, {} evictions ({} false), {} links opened",
                  to_seconds(disruptions.first_view_time), disruptions.epoch_count, disruptions.eviction_count,
                  disruptions.false_eviction_count, disruptions.opened_link_count);
  std::vector<Disruptions::CommitGap> gaps = disruptions.commit_gaps;
  if (gaps.empty()) return text;
  std::ranges::stable_sort(gaps, std::greater(), &Disruptions::CommitGap::duration);
  text += fmt::format("; commit gaps: median {:.2f} s", to_seconds(gaps[gaps.size() / 2].duration));
  gaps.resize(std::min(gaps.size(), kPrintedGapCount));
  for (const auto& [step, end_time, duration] : gaps)
    text += fmt::format(", {:.2f} s before step {} (at {:.1f} s)", to_seconds(duration), step, to_seconds(end_time));
  return text;
}

Disruptions DisruptionRecorder::get_disruptions() const {
  Disruptions disruptions = disruptions_;
  for (MachineIndex index = 0; index < simulator_.get_machine_count(); ++index)
    disruptions.opened_link_count += simulator_.get_fabric().get_port(index).opened_link_count;
  return disruptions;
}

void DisruptionRecorder::on_view(Machine& machine, const ViewPointer& view) {
  if (view_ && view->get_epoch() <= view_->get_epoch()) return;
  disruptions_.epoch_count = view->get_epoch().value;
  const ViewPointer previous_view = std::exchange(view_, view);
  if (!previous_view) {
    disruptions_.first_view_time = machine.get_time();
    return;
  }
  for (const Member& member : previous_view->get_members()) {
    if (member.is_draining || view->find_rank(member.id)) continue;
    const std::optional<Duration> end_time =
        outages_.find_end_time(simulator_.get_fabric().find_machine(member.address).value_or(0));
    ++disruptions_.eviction_count;
    // A fault such as a partition can cause the eviction of any machine.
    if (injector_.has_fault_since(machine.get_time() - kEvictionLatency)) continue;
    if (!end_time || machine.get_time() > *end_time + kEvictionLatency) ++disruptions_.false_eviction_count;
  }
}

void DisruptionRecorder::on_acknowledgement(Machine& machine, const CommitRecord& commit) {
  std::vector<Disruptions::CommitGap>& gaps = disruptions_.commit_gaps;
  const Duration start_time = gaps.empty() ? disruptions_.first_view_time : gaps.back().end_time;
  gaps.push_back({commit.step, machine.get_time(), machine.get_time() - start_time});
}

}  // namespace nudge
