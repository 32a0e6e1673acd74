// Moves a large patch without stopping it: its unchanged chunks are copied while the victim goes on running it.
#pragma once

#include <map>
#include <vector>

#include "engine/engine.h"

namespace nudge {

/// The victim sends the chunks in acknowledged slices. After one pass it gives the activation up, and sends it with
/// only the chunks that have changed meanwhile. A new epoch abandons all copies.
class BackgroundCopier {
 public:
  BackgroundCopier(const EngineContext& context, Engine& engine);

  void on_view();
  [[nodiscard]] std::uint64_t count_staged_bytes() const;
  /// True if sending the movable `activation` in one message would stop it for long.
  [[nodiscard]] bool is_copy_needed(const Activation& activation) const;
  void start_copy(PatchId patch, NodeId thief);
  [[nodiscard]] bool is_copying(PatchId patch) const { return outgoing_copies_.contains(patch); }

 private:
  struct ChunkCopy;
  struct Slice;
  struct SliceAcknowledgement;

  struct SentBlock {
    std::uint64_t size_bytes = 0;
    std::vector<std::optional<ChunkKey>> keys;  ///< Of the chunks that the pass has reached.
  };
  struct OutgoingCopy {
    NodeId thief;
    std::map<BlockId, SentBlock> blocks;
    int unacknowledged_count = 0;
  };

  void continue_copies();
  /// Returns false when the copy has ended.
  [[nodiscard]] bool continue_copy(PatchId patch, OutgoingCopy& copy);
  [[nodiscard]] static std::vector<ChunkCopy> take_next_chunks(const PatchState& state, OutgoingCopy& copy);
  void hand_over(Activation& activation, OutgoingCopy& copy);
  void receive_slice(NodeId victim, const Slice& slice);

  const EngineContext& context_;
  Engine& engine_;
  std::map<PatchId, OutgoingCopy> outgoing_copies_;
  std::map<std::pair<NodeId, PatchId>, std::map<BlockId, Buffer>> staged_blocks_;
  Timer continue_timer_;
};

}  // namespace nudge
