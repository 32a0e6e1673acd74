#include "supervisor/incident_relay.h"

#include "base/detached_thread.h"
#include "client/connection.h"

namespace nudge {
namespace {

/// One more than the node failures that a run tolerates.
constexpr std::size_t kRelayRecipientCount = 3;
constexpr Duration kRelayTimeout = std::chrono::seconds(2);

struct IncidentsRequest {
  static constexpr MessageTraits kTraits = make_client_traits(8);
  using Reply = CommandReply;
  std::uint64_t request_id = 0;
  RunTag run;
  std::string node_name;
  std::vector<Incident> incidents;
  NUDGE_FIELDS(request_id, run, node_name, incidents)
};

}  // namespace

IncidentRelay::IncidentRelay(Node& node, std::string secret)
    : node_id_(node.get_messenger().get_self()), secret_(std::move(secret)) {
  node.get_messenger().subscribe<IncidentsRequest>([&node](NodeId sender, const IncidentsRequest& request) {
    node.get_control().submit_variable(kIncidentVariables[request.node_name].create_command(request.incidents));
    node.get_messenger().send(sender, CommandReply{.request_id = request.request_id});
  });
}

void IncidentRelay::select_recipients(const View& view) {
  const std::size_t member_count = view.get_size();
  const std::size_t rank = view.find_rank(node_id_).value_or(0);
  // The allocator is not called under the mutex, because a crashed thread may hold the allocator's lock.
  std::vector<Address> recipients;
  for (std::size_t offset = 1; offset < member_count && offset <= kRelayRecipientCount; ++offset) {
    recipients.push_back(view.get_members()[(rank + offset) % member_count].address);
  }
  const std::lock_guard guard(mutex_);
  recipients_.swap(recipients);
}

void IncidentRelay::send_incidents(const std::vector<Incident>& incidents) const {
  const auto print_failure = [](const std::exception& error) {
    print_to_stderr("warning: cannot send the crash to other nodes: {}\n", error.what());
  };
  try {
    const IncidentsRequest request{.node_name = incidents.back().node_name, .incidents = incidents};
    const std::lock_guard guard(mutex_);
    start_detached_thread([request, print_failure, secret = secret_, recipients = recipients_] {
      try {
        ClientConnection(secret).call_all(recipients, request, kRelayTimeout, [](const auto&) { return false; });
      } catch (const std::exception& error) {
        print_failure(error);
      }
    });
  } catch (const std::exception& error) {
    // A node that is out of memory may be unable to start the thread, and still publishes the incident itself.
    print_failure(error);
  }
}

}  // namespace nudge
