#include "nudge/client.h"

#include <algorithm>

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

void Client::read_step(Step step, const std::function<void(const PatchData&)>& consume_patch) {
  if (step == Step{}) throw_error("step 0 is the initial state, which is not stored");
  cluster_->read_step(step, [&](const PatchRecord& record) { consume_patch(assemble_patch(record)); });
}

Step Client::stop_run() {
  const auto is_ended = [](const StatusReply& reply) { return has_ended(reply.status.state); };
  return repeat_command(*cluster_, {.kind = CommandKind::kStop}, is_ended).status.committed_step;
}

void Client::drain_node(const std::string& node) {
  constexpr std::size_t kMinNodeCount = 3;
  const std::vector<Member> members = cluster_->query_running_cluster(kAllMembers).members;
  const auto target = std::ranges::find_if(
      members, [&](const Member& member) { return member.name == node || member.address == node; });
  if (target == members.end()) throw_error("the cluster has no node with the name or address {}", node);
  const auto is_remaining = [&](const Member& member) { return !member.is_draining && member.id != target->id; };
  if (const std::size_t count = std::ranges::count_if(members, is_remaining); count < kMinNodeCount) {
    throw_error("cannot drain {}: {} nodes would remain, and a commit needs {}", node, count, kMinNodeCount);
  }
  const auto find_target = [&](const StatusReply& reply) {
    return std::ranges::find(reply.members, target->name, &Member::name);
  };
  const auto has_left = [&](const StatusReply& reply) {
    return reply.epoch != Epoch{} && find_target(reply) == reply.members.end();
  };
  StatusReply reply = repeat_command(
      *cluster_, {.kind = CommandKind::kDrainNode, .name = target->name}, [&](const StatusReply& current) {
        return has_left(current) || (current.epoch != Epoch{} && find_target(current)->is_draining);
      });
  while (!has_left(reply)) {
    if (has_ended(reply.status.state)) throw_error("the run ended before {} was drained", node);
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    reply = cluster_->query_running_cluster(kAllMembers);
  }
}

void Client::remove_consumer(const std::string& name) {
  if (!cluster_->query_running_cluster(0).consumers.contains(name)) throw_error("no consumer is named {}", name);
  repeat_command(*cluster_, {.kind = CommandKind::kRemoveConsumer, .name = name},
                 [&](const StatusReply& reply) { return !reply.consumers.contains(name); });
}

}  // namespace nudge
