// The part of RecordWriter that finds the unchanged chunks which a new segment lacks.
#include <algorithm>

#include "storage/record_writer.h"
#include "storage/unreadable_chunks.h"

namespace nudge {
namespace {

std::vector<Chunk*> list_chunks(std::vector<PatchRecord>& records) {
  std::vector<Chunk*> chunks;
  for (PatchRecord& record : records) {
    for (Chunk& chunk : record.chunks) chunks.push_back(&chunk);
  }
  return chunks;
}

}  // namespace

bool RecordWriter::supply_missing_chunks(RecordGroup& group, const ReplicatedSegment& segment) {
  ChunkMap missing_chunks;
  for (const Chunk* chunk : list_chunks(group.records)) {
    if (chunk->data.empty() && !segment.get_encoder().find_chunk(chunk->get_key())) missing_chunks[chunk->get_key()];
  }
  if (missing_chunks.empty()) return true;

  const auto offer_chunk = [&](const Chunk& chunk) {
    if (const auto found = missing_chunks.find(chunk.get_key()); found != missing_chunks.end()) found->second = chunk;
  };
  for (const auto& [key, chunk] : fetched_chunks_) offer_chunk(chunk);
  for (auto& [step, other] : groups_) {
    for (const Chunk* chunk : list_chunks(other.records)) {
      if (!chunk->data.empty()) offer_chunk(*chunk);
    }
  }
  for (Chunk* chunk : list_chunks(group.records)) {
    const auto found = missing_chunks.find(chunk->get_key());
    if (!chunk->data.empty() || found == missing_chunks.end()) continue;
    chunk->data = found->second.data;
    chunk->is_compressed = found->second.is_compressed;
    group.data_bytes += chunk->data.size();
    held_bytes_ += chunk->data.size();
  }
  absl::erase_if(missing_chunks, [](const auto& entry) { return !entry.second.data.empty(); });
  if (!missing_chunks.empty()) fetch_missing_chunks(group, missing_chunks);
  return missing_chunks.empty();
}

void RecordWriter::fetch_missing_chunks(RecordGroup& group, const ChunkMap& missing_chunks) {
  ChunkMap unlocated_chunks = missing_chunks;
  std::vector<ChunkRequest> requests;
  for (auto entry = segments_.rbegin(); entry != segments_.rend(); ++entry) {
    const SegmentPointer& segment = entry->second;
    const SegmentEncoder& encoder = segment->get_encoder();
    ChunkRequest request{encoder.get_id(), encoder.get_replicas()};
    for (const Chunk* chunk : list_chunks(group.records)) {
      const std::optional<ChunkExtent> extent = encoder.find_chunk(chunk->get_key());
      if (!extent || extent->offset >= segment->get_synced_offset() || !missing_chunks.contains(chunk->get_key()))
        continue;
      if (unlocated_chunks.erase(chunk->get_key()) == 0 && !has_fetch_failed_) continue;
      request.chunks.push_back(*extent);
      request.keys.emplace(extent->offset, chunk->get_key());
    }
    std::ranges::sort(request.chunks, {}, &ChunkExtent::offset);
    request.chunks.erase(std::ranges::unique(request.chunks, {}, &ChunkExtent::offset).begin(), request.chunks.end());
    if (!request.chunks.empty()) requests.push_back(std::move(request));
  }
  const Step step = group.records.front().step;
  if (!unlocated_chunks.empty()) {
    // They are in an earlier, uncommitted record that has yet to arrive. The flush of its step appends this group too.
    NUDGE_CHECK(step > context_.durable_step + 1);
    return;
  }

  fetcher_.fetch_chunks(requests, [this, step, expected_count = missing_chunks.size()](ChunkMap chunks) {
    fetched_chunks_ = std::move(chunks);
    const bool is_complete = fetched_chunks_.size() == expected_count;
    const bool has_asked_all_segments = std::exchange(has_fetch_failed_, !is_complete);
    if (is_complete || !has_asked_all_segments) return send_flushed_groups();
    set_pause_reason(fmt::format(
        "{} unchanged chunks that records of step {} on {} refer to have no intact copy on a reachable disk. The run "
        "continues when a node with a copy returns, or after it has computed the step again.",
        expected_count - fetched_chunks_.size(), step, context_.find_member(context_.messenger.get_self())->name));
    context_.messenger.send(context_.view->get_id(0), UnreadableChunks{context_.durable_step});
    schedule_progress_check();
  });
}

}  // namespace nudge
