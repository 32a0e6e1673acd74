#include "routing/retained_traffic.h"

#include <algorithm>

namespace nudge {
namespace {

constexpr std::uint64_t kPartsPerResidentLimit = 16;

}  // namespace

RetainedTraffic::RetainedTraffic(SpillFiles& files, std::uint64_t base_resident_bytes,
                                 std::function<std::uint64_t()> count_state_bytes)
    : files_(files), base_resident_bytes_(base_resident_bytes), count_state_bytes_(std::move(count_state_bytes)) {}

void RetainedTraffic::add_group(const MessageGroup& group) {
  open_part_.traffic->groups.push_back(group);
  // The factor covers the spare capacity of the vector.
  extend_open_part(group.step, group.recipient, 2 * sizeof group + group.get_decoded_bytes());
}

void RetainedTraffic::add_state(const SentState& state) {
  open_part_.traffic->states.push_back(state);
  extend_open_part(state.id.step, state.recipient, get_size_bytes(state.encoded_state));
}

void RetainedTraffic::extend_open_part(Step step, NodeId recipient, std::uint64_t size_bytes) {
  open_part_.recipients.insert(recipient);
  open_part_.first_step = std::min(open_part_.first_step, step);
  open_part_.last_step = std::max(open_part_.last_step, step);
  open_part_.size_bytes += size_bytes;
  if (open_part_.size_bytes < base_resident_bytes_ / kPartsPerResidentLimit) return;
  close_open_part();
  if (resident_bytes_ <= get_resident_limit()) return;
  files_.has_failed_disk() ? discard_oldest_parts() : spill_part(last_serial_);
}

void RetainedTraffic::discard_oldest_parts() {
  // The newest parts may be undelivered, so any new epoch can need them. Only the loss of a recipient needs the others.
  const std::uint64_t limit_bytes = get_resident_limit();
  for (auto entry = parts_.upper_bound(last_discarded_serial_); resident_bytes_ > limit_bytes; ++entry) {
    release_traffic(entry->second);
    last_discarded_serial_ = entry->first;
  }
}

void RetainedTraffic::release_traffic(Part& part) {
  if (std::exchange(part.traffic, nullptr)) resident_bytes_ -= part.size_bytes;
}

void RetainedTraffic::close_open_part() {
  if (open_part_.size_bytes == 0) return;
  resident_bytes_ += open_part_.size_bytes;
  parts_.emplace(++last_serial_, std::exchange(open_part_, {}));
}

void RetainedTraffic::drop_steps_through(Step step) {
  close_open_part();
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    if (part.last_step > step) return false;
    if (part.traffic) resident_bytes_ -= part.size_bytes;
    if (part.file) files_.release_file(*part.file);
    return true;
  });
}

std::vector<RetainedTraffic::PartSummary> RetainedTraffic::list_parts(
    const std::function<bool(NodeId, std::uint64_t)>& is_delivered) {
  close_open_part();
  std::vector<PartSummary> summaries;
  for (const auto& entry : parts_) {
    const Part& part = entry.second;
    if (!std::ranges::all_of(part.recipients, [&](NodeId id) { return is_delivered(id, entry.first); }))
      summaries.push_back({part.first_step, entry.first, part.size_bytes});
  }
  std::ranges::sort(summaries);
  return summaries;
}

std::shared_ptr<const SentTraffic> RetainedTraffic::read_part(std::uint64_t serial,
                                                              const std::function<void(const SentTraffic&)>& callback) {
  if (!parts_.contains(serial)) return std::make_shared<SentTraffic>();
  if (parts_.at(serial).traffic) return parts_.at(serial).traffic;
  const std::optional<SpillFiles::File> file = parts_.at(serial).file;
  if (!file) {
    files_.restart_after_failed_read(": they were discarded while the disk had failed");
    return nullptr;
  }
  files_.read_file(*file, [callback](const std::optional<Buffer>& body) {
    callback(body ? decode<SentTraffic>({*body}) : SentTraffic{});
  });
  return nullptr;
}

void RetainedTraffic::spill_part(std::uint64_t serial) {
  files_.write_file(
      parts_.at(serial).size_bytes, [traffic = parts_.at(serial).traffic] { return encode(*traffic); },
      [this, serial](SpillFiles::File file) {
        const auto found = parts_.find(serial);
        if (found == parts_.end()) return files_.release_file(file);
        release_traffic(found->second);
        found->second.file = file;
      });
}

}  // namespace nudge
