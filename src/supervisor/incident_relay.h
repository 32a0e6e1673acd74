// Publishes a crashed node's incidents through other members.
#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "node/incident_log.h"
#include "node/node.h"

namespace nudge {

/// A crash can deadlock the event loop. If the incident waited for the restart, recovery would meanwhile pass the
/// task to one node after another.
class IncidentRelay {
 public:
  /// Also publishes the incidents that other members send to `node`, which must outlive it.
  IncidentRelay(Node& node, std::string secret);

  /// On the event loop. Selects the members that follow this node in rank order.
  void select_recipients(const View& view);
  /// On any thread. Returns at once: the request has a thread and connections of its own. `incidents` is not empty.
  void send_incidents(const std::vector<Incident>& incidents) const;

 private:
  NodeId node_id_;
  std::string secret_;
  mutable std::mutex mutex_;
  std::vector<Address> recipients_;
};

}  // namespace nudge
