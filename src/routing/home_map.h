// The partition of patch ids among the members of a view.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "collective/view.h"
#include "nudge/core.h"

namespace nudge {

/// Each member is the home of an equal share of the initial patches, and of all ids up to the next member's share.
/// The home creates those patches and knows where every patch of its range is.
class HomeMap {
 public:
  HomeMap() = default;
  HomeMap(const Application& application, ViewPointer view, NodeId self);

  [[nodiscard]] NodeId get_home(PatchId patch) const { return view_->get_id(get_home_rank(patch)); }
  [[nodiscard]] Rank get_home_rank(PatchId patch) const;
  [[nodiscard]] bool is_own(PatchId patch) const { return has_range() && first_id_ <= patch && patch <= last_id_; }

  /// False if there are fewer initial patches than members, and this member got none.
  [[nodiscard]] bool has_range() const { return begin_index_ < end_index_; }
  [[nodiscard]] PatchId get_first_id() const { return first_id_; }
  [[nodiscard]] PatchId get_last_id() const { return last_id_; }
  /// The indices of this member's initial patches are from begin up to but excluding end.
  [[nodiscard]] std::uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const { return end_index_; }

 private:
  [[nodiscard]] std::uint64_t get_begin_index(Rank rank) const { return patch_count_ * rank / view_->get_size(); }
  [[nodiscard]] PatchId get_first_id(std::uint64_t begin_index) const;

  const Application* application_ = nullptr;
  ViewPointer view_;
  Rank rank_ = 0;
  std::uint64_t patch_count_ = 0;
  std::uint64_t begin_index_ = 0;
  std::uint64_t end_index_ = 0;
  PatchId first_id_;
  PatchId last_id_;
  mutable absl::flat_hash_map<Rank, PatchId> first_ids_;  ///< Cached, because the application may compute them slowly.
};

}  // namespace nudge
