// The members of one epoch.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "platform/network.h"

namespace nudge {

/// A member's index in its view.
using Rank = std::uint32_t;

struct Member {
  NodeId id;
  DiskId disk;
  std::string name;  ///< For people, such as n03. Members are ranked by name, shorter names first.
  Address address;
  std::string failure_domain;
  std::uint32_t worker_count = 1;
  bool is_draining = false;  ///< Gives its patches and copies away and takes no new ones.
  NUDGE_FIELDS(id, disk, name, address, failure_domain, worker_count, is_draining)
};

/// Immutable.
class View {
 public:
  /// Sorts `members` into rank order.
  View(Epoch epoch, Step base_step, std::vector<Member> members);

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  /// The last step committed before this epoch began.
  [[nodiscard]] Step get_base_step() const { return base_step_; }
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  [[nodiscard]] Rank get_size() const { return static_cast<Rank>(members_.size()); }
  [[nodiscard]] NodeId get_id(Rank rank) const { return members_.at(rank).id; }
  [[nodiscard]] std::optional<Rank> find_rank(NodeId id) const;

 private:
  Epoch epoch_;
  Step base_step_;
  std::vector<Member> members_;
  std::vector<Rank> ranks_by_id_;
};

using ViewPointer = std::shared_ptr<const View>;

}  // namespace nudge
