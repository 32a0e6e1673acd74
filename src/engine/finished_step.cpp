#include "engine/finished_step.h"

namespace nudge {
namespace {

std::vector<PatchRecord> create_uncompressed_records(PatchExecution& execution, StepEnd& end) {
  const Step step = execution.get_id().step;
  std::vector<PatchRecord> records;
  records.reserve(end.spawned.size() + 1);
  for (PatchState& child : end.spawned) records.push_back(child.create_record(step));
  if (end.continues) records.push_back(execution.get_state().create_record(step));
  return records;
}

bool has_all_chunks(const PatchRecord& record) {
  return std::ranges::none_of(record.chunks, [](const Chunk& chunk) { return chunk.data.empty(); });
}

}  // namespace

void FinishedStep::create_records(Activation& activation, RecordContext& context) {
  records.clear();
  set_chunk_generation(activation, context.get_chunk_generation());
  records = create_uncompressed_records(activation.execution, end);
  for (PatchRecord& record : records) context.compressor.compress_record(record);
}

void FinishedStep::set_chunk_generation(Activation& activation, std::uint64_t chunk_generation) {
  if (std::exchange(activation.chunk_generation, chunk_generation) == chunk_generation) return;
  if (!records.empty() && std::ranges::all_of(records, has_all_chunks)) return;
  activation.execution.get_state().forget_stored_chunks();
  for (PatchState& child : end.spawned) child.forget_stored_chunks();
  if (!records.empty()) records = create_uncompressed_records(activation.execution, end);
}

FinishedStep FinishedStep::take_children(std::size_t child_count) {
  const auto take_elements = [child_count, end_index = std::ssize(end.spawned)](auto& source, auto& destination) {
    const auto last = source.begin() + end_index;
    const auto first = last - static_cast<std::ptrdiff_t>(child_count);
    destination.assign(std::make_move_iterator(first), std::make_move_iterator(last));
    source.erase(first, last);
  };
  FinishedStep slice{.end = {.continues = false}};
  take_elements(end.spawned, slice.end.spawned);
  if (!records.empty()) take_elements(records, slice.records);
  return slice;
}

}  // namespace nudge
