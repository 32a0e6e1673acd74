// The root's part of the census: the first TileTable of an epoch, and the source of each lost activation.
#pragma once

#include <functional>

#include "collective/view.h"
#include "recovery/census_messages.h"

namespace nudge {

/// `report` is of all members. The survivors keep their tiles in every step. Those of a lost node are divided among the
/// holders of its records. `create_initial_map` is called if there is neither a table nor a compact set of records.
[[nodiscard]] CensusResult recover_tiles(const Application& application, const View& view, Step base_step,
                                         CensusReport report, const std::function<TileMap()>& create_initial_map);

}  // namespace nudge
