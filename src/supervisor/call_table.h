// Shared memory in which the nodes of `run` record their current calls of the application. It survives SIGKILL.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace nudge {

class CallTable {
 public:
  CallTable();
  CallTable(const CallTable&) = delete;
  CallTable& operator=(const CallTable&) = delete;
  ~CallTable();

  /// Child processes inherit it. Negative if the memory could not be created.
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  /// Describes the calls that the process `pid` was executing when it ended.
  [[nodiscard]] std::vector<std::string> list_calls(pid_t pid) const;

  /// In a child process, before its first call. Does nothing unless `descriptor` is that of a table.
  static void record_calls_in(int descriptor);

 private:
  int descriptor_ = -1;
};

}  // namespace nudge
