#include "storage/replica_selector.h"

#include <algorithm>

#include "storage/messages.h"
#include "storage/placement.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 1s;
constexpr Duration kSlowPenalty = 60s;
constexpr std::ptrdiff_t kMaxBackoffExponent = 5;
constexpr std::size_t kMaxNamedDisks = 3;

}  // namespace

ReplicaSelector::ReplicaSelector(StorageContext& context, std::function<void()> on_disk_writable)
    : context_(context),
      on_disk_writable_(std::move(on_disk_writable)),
      probe_timer_(context.platform.clock, [this] { probe_unwritable_disks(); }) {
  context.messenger.subscribe<DiskProbeReply>([this](NodeId source, const DiskProbeReply& reply) {
    if (reply.disk_error.empty() && disk_errors_.erase(source) != 0) on_disk_writable_();
  });
}

void ReplicaSelector::on_view() {
  const auto has_left = [this](const auto& entry) { return context_.find_member(entry.first) == nullptr; };
  std::erase_if(disk_errors_, has_left);
  std::erase_if(slow_until_, has_left);
}

std::optional<ReplicaNodes> ReplicaSelector::select_replicas() {
  const View& view = *context_.view;
  std::vector<Rank> chosen;
  const auto keep_if_preferred = [&](NodeId id) {
    const std::optional<Rank> rank = view.find_rank(id);
    if (rank && chosen.size() < kReplicaCount && std::ranges::count(chosen, *rank) == 0 &&
        is_preferred(view.get_members()[*rank])) {
      chosen.push_back(*rank);
    }
  };
  keep_if_preferred(context_.messenger.get_self());
  std::ranges::for_each(previous_replicas_, keep_if_preferred);
  if (chosen.size() < kReplicaCount) {
    const PlacementRing ring(context_.view);
    ring.complete_triple(
        context_.tree.rank, [this](const Member& member) { return is_preferred(member); }, chosen);
    ring.complete_triple(
        context_.tree.rank, [this](const Member& member) { return !disk_errors_.contains(member.id); }, chosen);
  }
  if (chosen.size() < kReplicaCount) return std::nullopt;
  std::ranges::transform(chosen, previous_replicas_.begin(), [&](Rank rank) { return view.get_id(rank); });
  return previous_replicas_;
}

std::string ReplicaSelector::explain_shortage() const {
  std::vector<std::string> causes;
  for (const Member& member : context_.view->get_members()) {
    const auto found = disk_errors_.find(member.id);
    if (found != disk_errors_.end() && causes.size() < kMaxNamedDisks) {
      causes.push_back(fmt::format("{} ({})", member.name, found->second));
    }
  }
  if (disk_errors_.size() > causes.size())
    causes.push_back(fmt::format("{} more", disk_errors_.size() - causes.size()));
  return fmt::format(
      "{} of {} nodes have a writable disk, and a commit needs {}. Not writable: {}. The run continues when space is "
      "freed or a node joins; --keep-last, --keep-every and --archive bound the disk use.",
      context_.view->get_size() - disk_errors_.size(), context_.view->get_size(), kReplicaCount,
      fmt::join(causes, ", "));
}

void ReplicaSelector::exclude_unwritable(NodeId id, const std::string& disk_error, std::uint64_t needed_bytes) {
  if (disk_errors_.emplace(id, disk_error).second) {
    context_.log(LogLevel::kWarning, "cannot store records on {}: {}", context_.find_member(id)->name, disk_error);
  }
  probe_size_bytes_ = needed_bytes;
  probe_timer_.start_unless_pending(kProbeInterval);
}

void ReplicaSelector::avoid_slow(NodeId id) {
  context_.log(LogLevel::kWarning, "replacing the slow replica {}", context_.find_member(id)->name);
  slow_until_[id] = context_.platform.clock.get_time() + kSlowPenalty;
}

std::uint32_t ReplicaSelector::get_backoff_factor() const {
  const TimePoint now = context_.platform.clock.get_time();
  return 1U << std::min(std::ranges::count_if(slow_until_, [&](const auto& entry) { return entry.second >= now; }),
                        kMaxBackoffExponent);
}

bool ReplicaSelector::is_preferred(const Member& member) const {
  const auto slow = slow_until_.find(member.id);
  return !member.is_draining && !disk_errors_.contains(member.id) &&
         (slow == slow_until_.end() || slow->second < context_.platform.clock.get_time());
}

bool ReplicaSelector::has_replacement(const ReplicaNodes& replicas) const {
  return std::ranges::any_of(context_.view->get_members(), [&](const Member& member) {
    return is_preferred(member) && std::ranges::count(replicas, member.id) == 0;
  });
}

void ReplicaSelector::probe_unwritable_disks() {
  for (const auto& [id, error] : disk_errors_) context_.messenger.send(id, ProbeDisk{probe_size_bytes_});
  if (!disk_errors_.empty()) probe_timer_.start(kProbeInterval);
}

}  // namespace nudge
