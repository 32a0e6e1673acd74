// Reads saved steps from the nodes of a running or paused cluster.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/record_selection.h"
#include "storage/storage.h"
#include "transport/link_pool.h"

namespace nudge {

inline constexpr Duration kMinReadRequestTimeout = std::chrono::seconds(10);

/// For a client: subscribes to the replies on `messenger`, which must not be a node's. Needs no epoch and no quorum.
class ClusterReader {
 public:
  using RecordConsumer = std::function<void(const PatchRecord&)>;
  /// `error` is empty on success. It says so if retention dropped the step, and names the records that are lost.
  using CompletionCallback = std::function<void(const std::string& error)>;

  /// Without a `link_pool`, which must outlive the reader, a read connects to all members at once.
  ClusterReader(Clock& clock, Messenger& messenger, LinkPool* link_pool = nullptr);
  ~ClusterReader();

  /// Passes the verified records of the step in patch order, with all chunk data, and holds a bounded number of bytes.
  /// Asks `addresses`, and the members that they know. Nodes that conflict with `run` list nothing. One call at a time.
  void read_step(const std::vector<Address>& addresses, const CommitRecord& commit, RecordConsumer consume_record,
                 CompletionCallback on_completion, const RecordSelection& selection = {}, const RunTag& run = {},
                 Duration request_timeout = kMinReadRequestTimeout);
  /// The nodes whose requests have timed out in the last read. A second call returns none.
  [[nodiscard]] std::vector<Address> take_timed_out_addresses();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nudge
