#include "storage/read_queue.h"

#include <algorithm>

namespace nudge {
namespace {

using namespace std::chrono_literals;

/// The last part may exceed it by one record. Beyond half of it, each client holds one part at most.
constexpr std::uint64_t kMaxHeldBytes = 24 << 20;
constexpr std::uint64_t kPartBytes = 512 << 10;
/// Doubles with the `reset_count` of a request, so that a client on a very slow link completes its transfers.
constexpr Duration kMinStallTimeout = 2s;
constexpr Duration kKeepaliveInterval = 1s;
/// The network does not report that a queue has become shorter.
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 50ms;

}  // namespace

ReadQueue::ReadQueue(StorageContext& context, ReplicaStore& store)
    : context_(context), store_(store), serve_timer_(context.platform.clock, [this] { serve_jobs(); }) {
  context.messenger.add_link_failure_handler(
      [this](NodeId peer, const Address&, LinkFailure, const std::string&) { remove_jobs_of(peer); });
}

void ReadQueue::add_request(NodeId client, Request request) {
  const std::uint8_t reset_count = std::visit([](const auto& message) { return message.reset_count; }, request);
  clients_[client].stall_timeout = kMinStallTimeout * (1U << std::min(reset_count, kMaxReadResetCount));
  ++clients_[client].job_count;
  jobs_.push_back(std::make_shared<Job>(Job{client, std::move(request)}));
  serve_timer_.start(Duration::zero());
}

void ReadQueue::serve_jobs() {
  std::erase_if(jobs_, [this](const JobPointer& job) {
    if (job->is_removed) --clients_.at(job->client).job_count;
    return job->is_removed;
  });
  std::uint64_t total_bytes = measure_clients();
  if (jobs_.empty()) return;
  const Duration idle_time = context_.platform.clock.get_time() - progress_time_;
  serve_timer_.start(std::clamp(idle_time / 4, kMinPollInterval, kMaxPollInterval));
  for (const JobPointer& job : jobs_) {
    const Client& client = clients_.at(job->client);
    const auto* read = std::get_if<ReadRecords>(&job->request);
    while (!job->is_removed &&
           (!job->is_started || (job->catalog && read != nullptr && job->next_patch_index < read->patches.size()))) {
      if (client.get_held_bytes() > 0 && total_bytes >= kMaxHeldBytes / 2) break;
      if (total_bytes >= kMaxHeldBytes) {
        send_keepalives();
        return disconnect_stalled_clients();
      }
      total_bytes -= client.get_held_bytes();
      job->is_started ? read_next_part(job) : open_catalog(job);
      total_bytes += client.get_held_bytes();
    }
  }
}

std::uint64_t ReadQueue::measure_clients() {
  std::uint64_t total_bytes = 0;
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = entry->second;
    update_queued_bytes(entry->first, client);
    total_bytes += client.get_held_bytes();
    entry = client.get_held_bytes() == 0 && client.job_count == 0 ? clients_.erase(entry) : std::next(entry);
  }
  return total_bytes;
}

void ReadQueue::update_queued_bytes(NodeId id, Client& client) {
  const TimePoint now = context_.platform.clock.get_time();
  const std::uint64_t former_bytes = std::exchange(client.queued_bytes, context_.platform.network.get_queued_bytes(id));
  if (client.queued_bytes < former_bytes) progress_time_ = now;
  if (client.queued_bytes < former_bytes || former_bytes == 0) client.progress_time = now;
}

template <typename Reply>
void ReadQueue::send_reply(Job& job, const Reply& reply, bool is_last) {
  if (job.is_removed) return;
  job.is_removed = is_last;
  // Measured before and after, so that the reply does not hide a decrease.
  update_queued_bytes(job.client, clients_.at(job.client));
  context_.messenger.send(job.client, reply);
  update_queued_bytes(job.client, clients_.at(job.client));
}

void ReadQueue::open_catalog(const JobPointer& job) {
  job->is_started = true;
  clients_.at(job->client).reading_bytes += kPartBytes;
  const Step step = std::visit([](const auto& message) { return message.step; }, job->request);
  store_.open_catalog(step, [this, job, step](const CatalogPointer& catalog) {
    finish_read(*job, kPartBytes);
    job->catalog = catalog;
    if (const auto* read = std::get_if<ReadRecords>(&job->request)) {
      if (read->patches.empty()) send_reply(*job, RecordsReply{read->request_id}, true);
      return;
    }
    const auto& request = std::get<ListRecords>(job->request);
    ListReply reply{request.request_id, context_.retention.explain_drop(step), catalog->list_records()};
    if (request.needs_member_addresses && context_.view) {
      for (const Member& member : context_.view->get_members()) reply.member_addresses.push_back(member.address);
    }
    send_reply(*job, reply, true);
  });
}

void ReadQueue::read_next_part(const JobPointer& job) {
  const auto& request = std::get<ReadRecords>(job->request);
  std::vector<PatchId> patches;
  std::uint64_t size_bytes = 0;
  while (size_bytes < kPartBytes && job->next_patch_index < request.patches.size()) {
    patches.push_back(request.patches[job->next_patch_index++]);
    size_bytes += job->catalog->get_record_bytes(patches.back()) + kRecordOverheadBytes;
  }
  ++job->reading_part_count;
  clients_.at(job->client).reading_bytes += size_bytes;
  const auto send_part = [this, job, size_bytes, id = request.request_id, step = request.step](auto records) {
    finish_read(*job, size_bytes);
    const bool is_last =
        --job->reading_part_count == 0 && job->next_patch_index == std::get<ReadRecords>(job->request).patches.size();
    send_reply(*job, RecordsReply{id, context_.retention.explain_drop(step), std::move(records), !is_last}, is_last);
  };
  job->catalog->read_records(patches, send_part, request.blocks);
}

void ReadQueue::finish_read(const Job& job, std::uint64_t reserved_bytes) {
  clients_.at(job.client).reading_bytes -= reserved_bytes;
  progress_time_ = context_.platform.clock.get_time();
  serve_timer_.start(Duration::zero());
}

void ReadQueue::disconnect_stalled_clients() {
  const TimePoint now = context_.platform.clock.get_time();
  for (const auto& [id, client] : clients_) {
    // A node that was joining when it sent its request may be a member by now.
    if (client.queued_bytes == 0 || now - client.progress_time < client.stall_timeout ||
        context_.find_member(id) != nullptr)
      continue;
    context_.platform.network.disconnect(id);
    remove_jobs_of(id);
  }
}

void ReadQueue::remove_jobs_of(NodeId client) {
  if (!clients_.contains(client)) return;
  for (const JobPointer& job : jobs_) job->is_removed |= job->client == client;
}

void ReadQueue::send_keepalives() {
  const TimePoint now = context_.platform.clock.get_time();
  if (now - keepalive_time_ < kKeepaliveInterval) return;
  // Requests that wait only for a hung disk must expire, so that their clients ask other nodes.
  std::uint64_t reading_bytes = 0;
  for (const auto& [id, client] : clients_) reading_bytes += client.reading_bytes;
  if (reading_bytes >= kMaxHeldBytes && progress_time_ <= keepalive_time_) return;
  keepalive_time_ = now;
  for (const JobPointer& job : jobs_) {
    if (clients_.at(job->client).get_held_bytes() > 0) continue;
    const std::uint64_t id = std::visit([](const auto& message) { return message.request_id; }, job->request);
    context_.messenger.send(job->client, RecordsReply{.request_id = id, .is_partial = true});
  }
}

}  // namespace nudge
