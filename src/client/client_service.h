// The part of a node that answers clients.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "archive/consumer_archiver.h"
#include "client/protocol.h"
#include "consensus/stored_run.h"
#include "node/node.h"
#include "telemetry/telemetry.h"

namespace nudge {

/// Clients pull, so a stalled one costs the node nothing but a map entry until its session expires.
class ClientService final : public NodeObserver {
 public:
  /// Adds itself to the observers of `node`, which has not started. `shared_options` is passed on unread to nodes
  /// that join without options of their own.
  ClientService(const Platform& platform, Node& node, Telemetry& telemetry, RunIdentity identity,
                Buffer shared_options);

  /// After the run has ended: calls back once every client that follows the commits through this node, and every
  /// reader of another member, has ended its session or has been silent for a timeout, and the archive has the
  /// positions of the consumers. Waits for clients until `deadline` at most, but at least for that timeout.
  void wait_for_clients(std::optional<TimePoint> deadline, std::function<void()> callback);

  /// Tells the clients that this node exits if the run is paused. Returns false instead if it has no coordinator, since
  /// a majority may then continue the run.
  bool announce_stop(const std::string& reason);
  /// `callback` gets the reason when a client stops a run whose log is unavailable.
  void set_stop_callback(std::function<void(const std::string&)> callback) { on_stop_ = std::move(callback); }

  /// As of this node's latest view.
  [[nodiscard]] bool is_draining() const;

  void on_view(const ViewPointer& view) override;
  void on_commit(const CommitRecord& commit) override;
  void on_status_change() override;

 private:
  struct Session {
    TimePoint request_time;
    std::optional<CommitsRequest> held_request;
    bool is_reader = false;  ///< The client may read records from any member.
    bool is_member = false;  ///< Stands for the readers of another member.
  };

  [[nodiscard]] StatusReply build_status(const StatusRequest& request);
  /// Adds the draining members of view_ to drained_ids_ if the log says that their copies are replaced.
  void record_drained_members();
  [[nodiscard]] CommandReply execute_command(const CommandRequest& request);
  [[nodiscard]] TraceReply execute_trace_request(const TraceRequest& request);
  Session& renew_session(NodeId client);
  void receive_renewal(NodeId source, const SessionRenewal& renewal);
  /// Tells the other members, through the log, to query this node before they exit.
  void announce_readers();
  [[nodiscard]] bool has_readers() const;
  void expire_sessions();
  void receive_commits_request(NodeId client, const CommitsRequest& request);
  void answer_commits_request(NodeId client, const CommitsRequest& request);
  void answer_held_requests();
  void close_session(NodeId client);
  void notify_if_clients_finished();

  Clock& clock_;
  Node& node_;
  Telemetry& telemetry_;
  RunIdentity identity_;
  Buffer shared_options_;
  std::optional<StoredRun> stored_run_;  ///< What the disk held at the start.
  ConsumerPositionWriter position_writer_;
  ViewPointer view_;
  Epoch drained_epoch_;  ///< The last one whose draining members are in drained_ids_.
  std::vector<NodeId> drained_ids_;
  TimePoint progress_time_;  ///< Of the latest commit or view.
  std::map<NodeId, Session> sessions_;
  std::set<NodeId> waiting_members_;  ///< Have sent a SessionQuery, and await the SessionEnd.
  std::string stop_reason_;           ///< Of announce_stop.
  bool has_announced_readers_ = false;
  std::optional<TimePoint> exit_deadline_;
  std::uint64_t trace_session_id_ = 0;
  Timer answer_timer_;
  Timer expiry_timer_;
  std::function<void()> on_clients_finished_;
  std::function<void(const std::string&)> on_stop_;
};

}  // namespace nudge
