#include "nudge/client.h"

#include "client/operations.h"

namespace nudge {
namespace {

CommittedStep describe_commit(const CommitRecord& commit) {
  CommittedStep step{commit.step, format_hex(commit.digest), commit.patch_count, commit.size_bytes};
  for (const ReductionResult& result : commit.reductions) step.reductions[result.key] = result.values;
  return step;
}

PatchData assemble_patch(const PatchRecord& record) {
  return {
      record.patch, {record.descriptor.get_bytes().begin(), record.descriptor.get_bytes().end()}, join_blocks(record)};
}

}  // namespace

Client::Client(const ClusterLocation& location) : cluster_(std::make_unique<Cluster>(location)) {}

Client::~Client() = default;

ClusterStatus Client::get_status() { return describe_cluster(cluster_->get_status()); }

void Client::watch(const WatchOptions& options, const std::function<bool(const CommittedStep&)>& consume_step) {
  bool is_reading = true;
  const PollResult result = watch_commits(
      *cluster_, options,
      [&](const CommitRecord& commit) { return is_reading = consume_step(describe_commit(commit)); },
      [](const PollResult&) {});
  if (is_reading) throw_if_failed(result.status);
}

std::vector<SavedStep> Client::list_saved_steps() { return cluster_->list_saved_steps(); }

void Client::read_step(Step step, const std::function<void(const PatchData&)>& consume_patch) {
  if (step == Step{}) throw_error("step 0 is the initial state, which is not stored");
  cluster_->read_step(step, [&](const PatchRecord& record) { consume_patch(assemble_patch(record)); });
}

Step Client::stop_run() { return request_stop(*cluster_); }

void Client::drain_node(const std::string& node) { request_drain(*cluster_, node); }

void Client::remove_consumer(const std::string& name) {
  const StatusReply initial = cluster_->query_current_cluster();
  if (!initial.consumers.contains(name)) throw_error("no consumer is named {}", name);
  repeat_command(*cluster_, {.kind = CommandKind::kRemoveConsumer, .name = name}, [&](const StatusReply& reply) {
    return is_consumer_removed(reply.variables, name) && (reply.epoch >= initial.epoch || cluster_->is_stopped());
  });
}

}  // namespace nudge
