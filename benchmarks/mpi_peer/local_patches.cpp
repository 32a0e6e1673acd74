#include "mpi_peer/local_patches.h"

#include <mpi.h>

namespace nudge::peer {
namespace {

constexpr int kMigrationTag = 1;

Patch allocate_patch(const stencil::Model& model, const Layout& layout, int index) {
  const bool has_payload = model.get_payload().is_owner(layout.get_position(index));
  return {.values = std::vector<double>(layout.get_value_count()),
          .next_values = std::vector<double>(layout.get_value_count()),
          .payload = std::vector<std::byte>(has_payload ? model.get_payload().get_size_bytes() : 0),
          .task_summaries = std::vector<stencil::Summary>(layout.get_task_boxes().size())};
}

/// `start_transfer` is MPI_Isend or MPI_Irecv.
void transfer_patch(const auto& start_transfer, Patch& patch, int peer_rank, std::vector<MPI_Request>& requests) {
  for (const MutableBytes bytes : {std::as_writable_bytes(std::span(patch.values)), MutableBytes(patch.payload)}) {
    if (bytes.empty()) continue;
    start_transfer(bytes.data(), static_cast<int>(bytes.size() / sizeof(std::uint64_t)), MPI_UINT64_T, peer_rank,
                   kMigrationTag, MPI_COMM_WORLD, &requests.emplace_back());
  }
}

}  // namespace

LocalPatches initialize_patches(const stencil::Model& model, const Layout& layout, const Partition& partition,
                                int rank) {
  LocalPatches patches;
  for (int index = 0; index < layout.get_patch_count(); ++index) {
    if (partition[index] != rank) continue;
    Patch& patch = patches[index] = allocate_patch(model, layout, index);
    model.initialize_cells(layout.get_position(index), layout.view_patch(patch.values.data()));
    model.get_payload().scramble_range(0, layout.get_position(index), Step{0}, 0, patch.payload);
  }
  return patches;
}

void migrate_patches(const stencil::Model& model, const Layout& layout, const Partition& old_partition,
                     const Partition& new_partition, int rank, LocalPatches& patches) {
  std::vector<MPI_Request> requests;
  for (int index = 0; index < layout.get_patch_count(); ++index) {
    if (old_partition[index] == new_partition[index]) continue;
    if (old_partition[index] == rank) transfer_patch(MPI_Isend, patches.at(index), new_partition[index], requests);
    if (new_partition[index] == rank) {
      transfer_patch(MPI_Irecv, patches[index] = allocate_patch(model, layout, index), old_partition[index], requests);
    }
  }
  MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
  std::erase_if(patches, [&](const auto& entry) { return new_partition[entry.first] != rank; });
}

}  // namespace nudge::peer
