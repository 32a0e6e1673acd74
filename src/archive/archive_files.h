// Asynchronous listings of an archive directory, and the messages for its failed operations.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "platform/disk.h"

namespace nudge {

[[nodiscard]] std::string describe_read_error(const std::string& name, std::error_code error);
[[nodiscard]] std::string describe_write_error(const std::string& name, std::error_code error);

/// Passes the sorted names of the entries of `subdirectory`, which has none if it does not exist. `error` is empty on
/// success. The callback may run inside the call, as may the next one.
void list_subdirectory(Disk& archive, const std::string& subdirectory,
                       const std::function<void(const std::string& error, std::vector<std::string>)>& callback);

struct NewestStepListing {
  std::string error;
  Step step;  ///< The newest with a manifest, or zero.
  std::size_t entry_count = 0;
};
void find_newest_step(Disk& archive, const std::function<void(const NewestStepListing&)>& callback);

}  // namespace nudge
