// What a worker hands back from the last stage of a step.
#pragma once

#include <functional>

#include "engine/activation.h"
#include "storage/record_compressor.h"

namespace nudge {

/// What workers need to create records.
struct RecordContext {
  std::function<std::uint64_t()> get_chunk_generation;  ///< See Storage.
  RecordCompressor compressor;
};

struct FinishedStep {
  StepEnd end;
  /// Of the spawned patches and then the continuing one. Empty if the step is not stored.
  std::vector<PatchRecord> records;

  /// Hashes and compresses the changed chunks. Call without the node lock, while they are in the cache.
  void create_records(Activation& activation, RecordContext& context);
  /// See Storage::get_chunk_generation. Creates the records again if they lack chunks that a new generation needs.
  void set_chunk_generation(Activation& activation, std::uint64_t chunk_generation);
  /// Removes the last `child_count` spawned patches, and returns them with their records.
  [[nodiscard]] FinishedStep take_children(std::size_t child_count);
};

}  // namespace nudge
