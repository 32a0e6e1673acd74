// How a client finds the processes that use a directory.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/directory.h"
#include "platform/network.h"

namespace nudge {

/// Marks a data directory whose copies are all on other nodes.
inline constexpr const char* kDrainedFileName = "drained";

struct Endpoints {
  std::vector<Address> addresses;
  std::filesystem::path secret_file;
  bool is_starting = false;  ///< The process has begun an invocation, and its nodes do not answer yet.
};

/// Holds the lock on a directory's endpoints.json. The file counts only while it is locked, so the addresses of a
/// dead process are never used, and two processes cannot share the directory.
class EndpointFile {
 public:
  /// Creates `directory` with mode 0700 if needed. Throws Error if it is not writable or is in use.
  explicit EndpointFile(const std::filesystem::path& directory);
  EndpointFile(const EndpointFile&) = delete;
  EndpointFile& operator=(const EndpointFile&) = delete;
  ~EndpointFile();

  /// A later call must not shorten the addresses or the path, as it overwrites the file in place.
  void publish(const Endpoints& endpoints);
  /// Clears Endpoints::is_starting. Ignores a write error, as a node continues without its disk.
  void finish_start();

 private:
  Endpoints endpoints_;
  std::filesystem::path path_;
  int descriptor_ = -1;
  FileHandle host_lock_;  ///< Only on a file system without locks.
};

/// Until the result is closed, no process on any host can construct an EndpointFile or call this for `directory`.
/// Clients still find the directory unused. Throws Error if it is in use or is not writable.
[[nodiscard]] FileHandle lock_stopped_directory(const std::filesystem::path& directory);

[[nodiscard]] bool is_directory_in_use(const std::filesystem::path& directory);

/// Those of the last process that used `directory` or its original, even if it has exited. Empty if there are none.
[[nodiscard]] Endpoints read_endpoints(const std::filesystem::path& directory);

inline constexpr const char* kClusterFileName = "cluster.json";

/// The nodes that `run` last started in `directory`. Empty for any other directory.
[[nodiscard]] std::vector<Address> read_local_node_addresses(const std::filesystem::path& directory);

struct DirectoryUse {
  bool is_in_use = false;
  Endpoints endpoints;  ///< May be empty while the process starts.
};

/// Looks in `directories` and their subdirectories.
[[nodiscard]] DirectoryUse find_endpoints(const std::vector<std::filesystem::path>& directories);

/// Returns `directories` and their readable subdirectories, canonical, sorted and each once. Throws Error if one of
/// `directories` is not readable.
[[nodiscard]] std::vector<std::filesystem::path> expand_directories(
    const std::vector<std::filesystem::path>& directories);

}  // namespace nudge
