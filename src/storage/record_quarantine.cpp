#include "storage/record_quarantine.h"

namespace nudge {
namespace {

struct ReleaseRecords {
  static constexpr MessageTraits kTraits{Protocol::kRecovery, 33};
  Step step;
  NUDGE_FIELDS(step)
};

}  // namespace

RecordQuarantine::RecordQuarantine(StorageContext& context,
                                   std::function<void(Step, std::vector<PatchRecord>)> write_records)
    : context_(context), write_records_(std::move(write_records)) {
  context.messenger.subscribe<ReleaseRecords>([this](NodeId, const ReleaseRecords& message) {
    context_.messenger.send_to_all(context_.tree.children, message);
    released_step_ = std::max(released_step_, message.step);
    write_records_through(released_step_);
  });
}

void RecordQuarantine::on_checkpoint() {
  write_records_through(context_.is_recomputing() ? context_.durable_step : Step{~std::uint64_t{0}});
}

void RecordQuarantine::release_step(Step step) {
  context_.messenger.send(context_.messenger.get_self(), ReleaseRecords{step});
}

void RecordQuarantine::write_records_through(Step step) {
  while (!records_.empty() && records_.begin()->first <= step) {
    auto entry = records_.extract(records_.begin());
    write_records_(entry.key(), std::move(entry.mapped()));
  }
}

}  // namespace nudge
