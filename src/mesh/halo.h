// Halo exchange, in one message per link for all fields. Messages between levels hold coarse values: a finer sender
// restricts, and a finer receiver prolongs.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "mesh/padded_array.h"
#include "mesh/patch_stage.h"

namespace nudge::mesh {

/// The owner's indices of `field` that `link` covers, up to halo_width cells beyond the owner's edge.
[[nodiscard]] Box get_ghost_box(const Topology& topology, const FieldSpec& field, const Link& link);
/// What the owner receives over `link`, at the coarser resolution, with index 0 at the sender's lower corner.
[[nodiscard]] Box get_sent_box(const Topology& topology, const FieldSpec& field, const Link& link);
/// Sending the halos of `field` reads only cells within this many layers of the sender's faces.
[[nodiscard]] int get_send_depth(const Topology& topology, const FieldSpec& field);

/// By index into a patch's links.
using LinkSet = std::bitset<kMaxLinkCount>;
inline constexpr LinkSet kAllLinks{~0ULL};

template <typename Predicate>
[[nodiscard]] LinkSet select_links(const PatchStage& stage, const Predicate& predicate) {
  LinkSet selection;
  for (std::size_t index = 0; const Link& link : stage.get_links()) selection[index++] = std::invoke(predicate, link);
  return selection;
}

/// The values of one field in one message.
struct ReceivedHalo {
  [[nodiscard]] InputView get_view() const { return make_view(values, box); }

  std::size_t slot = 0;  ///< The field's index among those of the exchange.
  const Link* link = nullptr;
  const double* values = nullptr;
  Box box;  ///< The sent box if the neighbor is coarser, and else the ghost box.
};

/// The number of components of `field` that travel over `link`.
[[nodiscard]] int count_sent_components(const FieldSpec& field, const Link& link);
/// Copies `box` of `halo`, whose sender is not coarser, to `target`.
void unpack_halo(const FieldSpec& field, const ReceivedHalo& halo, const OutputView& target, const Box& box);

class HaloExchange {
 public:
  /// `fields` must outlive the exchange. `specs`, by field index, replaces the program's if it is not empty.
  HaloExchange(const PatchStage& stage, std::span<const Field> fields, MessageChannel channel,
               LinkSet receivers = kAllLinks, std::span<const FieldSpec> specs = {})
      : stage_(stage),
        fields_(fields),
        all_fields_(fields),
        specs_(specs.empty() ? stage.program.fields : specs),
        channel_(channel),
        receivers_(receivers) {}

  /// Makes the receiving functions also return the saved halos of the fields that follow `fields` in `all_fields`.
  HaloExchange& reuse_halos(std::span<const Field> all_fields) {
    all_fields_ = all_fields;
    return *this;
  }

  void declare_sends(StageBuilder& builder) const;
  void declare_receives(StageBuilder& builder) const;
  void declare_saved_halos(StageBuilder& builder, Field field) const;
  void save_halos(TaskContext& task, Field field) const;

  /// `sources` has one view per field.
  void send_halos(TaskContext& task, std::span<const InputView> sources) const;
  /// Sends from the fields' current blocks.
  void send_current_halos(TaskContext& task) const;
  /// Returns one view per field, of a copy of its current block with ghost cells. Valid until this thread's next call.
  /// `loop_depth` is that of the reading operation, for get_iteration in boundary kernels.
  [[nodiscard]] std::span<const InputView> receive_halos(TaskContext& task, int loop_depth,
                                                         ArrayLayout layout = ArrayLayout::kAlignedRows) const;
  /// Valid until this thread's next call, or that of receive_halos.
  [[nodiscard]] std::span<const ReceivedHalo> list_received_halos(const TaskContext& task) const;

 private:
  [[nodiscard]] bool uses_link(const Link& link) const;
  [[nodiscard]] bool is_receiver(const Link& link) const;

  const PatchStage& stage_;
  std::span<const Field> fields_;
  std::span<const Field> all_fields_;
  std::span<const FieldSpec> specs_;
  MessageChannel channel_;
  LinkSet receivers_;
};

/// Returns an empty per-thread list for the argument of send_halos, so that sending does not allocate.
[[nodiscard]] std::vector<InputView>& get_source_list();

}  // namespace nudge::mesh
