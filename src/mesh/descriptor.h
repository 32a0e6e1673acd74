// The small state of a mesh patch that its stages are built from. See docs/reference/mesh-formats.md.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "mesh/program.h"

namespace nudge::mesh {

inline constexpr std::uint32_t kDescriptorVersion = 1;

/// What the last stages of a step need to know of its regrid.
struct RegridSummary {
  Refinement change{};
  std::uint64_t refining_links = 0;  ///< One bit per link, set for the face neighbors that refine.
};

inline constexpr std::uint8_t kKeepStepMark = 1;
inline constexpr std::uint8_t kEndRunMark = 2;

/// A patch's position in the step's program. All zero between steps.
struct Cursor {
  std::uint16_t operation = 0;
  /// 1 if the halos of the likely next exchange have been sent.
  std::uint8_t has_prefetched = 0;
  std::uint8_t has_regrid_plan : 4 = 0;
  std::uint8_t mark : 2 = 0;               ///< kKeepStepMark and kEndRunMark, as the control functions have set them.
  std::uint8_t mark_before_retry : 2 = 0;  ///< What a rejected attempt restores.
  std::uint32_t branch_count = 0;          ///< With `operation`, identifies one execution of it on all patches.
  std::uint32_t exchange_count = 0;        ///< Numbers the next halo exchange. A whole subcycle counts as one.
  std::uint16_t substep = 0;
  std::uint8_t is_predicting = 0;        ///< 1 while a substep runs without its flux corrections. See subcycle.cpp.
  std::uint8_t has_source_schedule = 0;  ///< Only in a patch that --from has converted. See inherited_reductions.h.
  std::uint32_t attempt = 0;
  std::array<std::uint32_t, kMaxLoopDepth> iterations{};  ///< By loop depth - 1.

  /// Other messages are numbered from this on. Tags that ascend in time are the cheapest for the runtime to check.
  [[nodiscard]] std::uint32_t get_branch_sequence() const { return branch_count << 8U; }
  [[nodiscard]] std::uint32_t get_next_exchange_count() const {
    return std::max(exchange_count + 1, get_branch_sequence());
  }
  /// All loops have ended by then, so the summary takes the place of `iterations`.
  void set_regrid_summary(const RegridSummary& summary) {
    iterations = {static_cast<std::uint32_t>(summary.change), static_cast<std::uint32_t>(summary.refining_links),
                  static_cast<std::uint32_t>(summary.refining_links >> 32U)};
  }
  [[nodiscard]] RegridSummary get_regrid_summary() const {
    return {static_cast<Refinement>(iterations[0]), iterations[1] | std::uint64_t{iterations[2]} << 32U};
  }
};

/// Selects the result that an await of one reduction gives.
struct ReductionRound {
  static constexpr int kBitsPerStep = 4;

  /// The regrids for which the lagged result that is awaited `step_offset` steps from now has no allowance.
  [[nodiscard]] int count_unplanned_regrids(int step_offset = 0) const {
    return static_cast<int>(unplanned_regrids >> kBitsPerStep * step_offset) % (1 << kBitsPerStep);
  }

  std::uint64_t latest : 48;             ///< 1 + the round of this step's latest contribution, or 0.
  std::uint64_t unplanned_regrids : 16;  ///< One count per step, from this one on. See inherited_reductions.h.
};
static_assert(sizeof(ReductionRound) == 8 && ReductionRound::kBitsPerStep * kMaxReductionLag <= 16);

struct DescriptorHeader {
  std::uint32_t version = kDescriptorVersion;
  PatchLocation location;
  std::uint8_t scalar_count = 0;
  std::uint8_t reduction_count = 0;
  std::uint16_t link_count = 0;
  std::uint64_t payload_size_bytes = 0;
  Cursor cursor;
  std::uint32_t operation_state_size = 0;
};

/// A decoded descriptor. It has a fixed capacity, so that decoding does not allocate.
class Descriptor {
 public:
  /// The descriptor of a new root patch, without links.
  Descriptor(const Program& program, const PatchLocation& location);
  /// Throws Error if `bytes` are not a descriptor of this version.
  explicit Descriptor(ConstBytes bytes);

  void store_to(PatchEditor& patch) const;

  [[nodiscard]] std::span<const Link> get_links() const { return {links_.elements.data(), header.link_count}; }
  void set_links(std::span<const Link> links);
  void reset_step_state();

  DescriptorHeader header;
  std::array<double, kMaxScalarCount> scalars;
  std::array<ReductionRound, kMaxReductionCount> reduction_rounds;
  /// What an operation of several stages builds them from. It is empty again when the operation ends.
  std::vector<std::uint64_t> operation_state;

 private:
  /// A union, so that the unused links are not initialized.
  union LinkStorage {
    LinkStorage() {}
    std::array<Link, kMaxLinkCount> elements;
  };
  LinkStorage links_;
};

}  // namespace nudge::mesh
