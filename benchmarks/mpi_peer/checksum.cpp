#include "mpi_peer/checksum.h"

#include <algorithm>

#include "reference/reference.h"
#include "stencil/application.h"

namespace nudge::peer {
namespace {

Hash128 compute_chunk_checksum(std::uint64_t patch_index, const Hash128& chunk_hash) {
  return hash_bytes(std::as_bytes(std::span(&chunk_hash, 1)), patch_index);
}

}  // namespace

Hash128 compute_block_checksum(std::uint64_t patch_index, ConstBytes block) {
  Hash128 checksum;
  for (std::uint64_t offset = 0; offset < block.size(); offset += kChunkSizeBytes) {
    const ConstBytes chunk = block.subspan(offset, std::min(kChunkSizeBytes, block.size() - offset));
    checksum += compute_chunk_checksum(patch_index, hash_bytes(chunk));
  }
  return checksum;
}

Hash128 compute_reference_checksum(const stencil::Workload& workload, std::uint64_t scale) {
  const Step final_step{static_cast<std::uint64_t>(workload.steps.count)};
  Hash128 checksum;
  const auto add_records = [&](const CommitRecord& /*commit*/, const std::vector<PatchRecord>& records) {
    for (std::size_t index = 0; index < records.size(); ++index) {
      for (const Chunk& chunk : records[index].chunks) checksum += compute_chunk_checksum(index, chunk.hash);
    }
  };
  run_reference(*stencil::create_application(workload, scale, 0),
                {.final_step = final_step,
                 .needs_records = [&](Step step) { return step == final_step; },
                 .on_step = add_records});
  return checksum;
}

}  // namespace nudge::peer
