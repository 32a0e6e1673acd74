#include "storage/replica_selector.h"

#include <fmt/ranges.h>
#include <algorithm>

#include "storage/messages.h"
#include "storage/placement_rotator.h"

namespace nudge {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 1s;
constexpr std::uint32_t kMaxProbeBackoffExponent = 3;
constexpr Duration kSlowPenalty = 60s;
constexpr std::ptrdiff_t kMaxBackoffExponent = 5;
constexpr std::size_t kMaxNamedDisks = 3;
/// After a membership change, the partners are kept for this long.
constexpr Duration kRebalancingDelay = 10s;
/// The time between two nodes' changes of partners, which open links.
constexpr Duration kRebalancingSpacing = 10ms;

}  // namespace

std::vector<Rank> list_member_ranks(const View& view, std::span<const NodeId> ids) {
  std::vector<Rank> ranks;
  for (const NodeId id : ids) {
    if (const std::optional<Rank> rank = view.find_rank(id)) ranks.push_back(*rank);
  }
  return ranks;
}

ReplicaSelector::ReplicaSelector(StorageContext& context, std::function<void()> on_disk_writable)
    : context_(context),
      on_disk_writable_(std::move(on_disk_writable)),
      probe_timer_(context.platform.clock, [this] { probe_unwritable_disks(); }),
      rebalancing_timer_(context.platform.clock, [this] { rebalance_partners(); }) {
  context.messenger.subscribe<DiskProbeReply>([this](NodeId source, const DiskProbeReply& reply) {
    if (!reply.disk_error.empty() || !disk_errors_.contains(source)) return;
    if (!has_enough_disks()) ++retry_count_;
    disk_errors_.erase(source);
    schedule_rebalancing(kRebalancingDelay);
    on_disk_writable_();
  });
}

void ReplicaSelector::on_view() {
  const auto has_left = [this](const auto& entry) { return context_.find_member(entry.first) == nullptr; };
  std::erase_if(disk_errors_, has_left);
  std::erase_if(slow_until_, has_left);
  ring_seed_ = get_placement_seed(context_.control.get_variables());
  if (ring_) schedule_rebalancing(kRebalancingDelay);
  ring_ = std::make_unique<PlacementRing>(*context_.view, ring_seed_);
}

void ReplicaSelector::on_commit() {
  retry_count_ = 0;
  if (getenv("X_COPY") && ring_) {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < context_.view->get_size(); ++rank)
      if (context_.is_late(context_.view->get_id(rank))) ranks.push_back(rank);
    if (std::exchange(late_ranks_, ranks) != ranks) rebalance_partners();
  }
  if (!rebalancing_timer_.is_pending() && get_placement_seed(context_.control.get_variables()) != ring_seed_) {
    schedule_rebalancing({});
  }
}

void ReplicaSelector::schedule_rebalancing(Duration min_delay) {
  rebalancing_timer_.start(min_delay + kRebalancingSpacing * context_.tree.rank);
}

void ReplicaSelector::rebalance_partners() {
  const std::uint64_t seed = get_placement_seed(context_.control.get_variables());
  if (std::exchange(ring_seed_, seed) != seed) ring_ = std::make_unique<PlacementRing>(*context_.view, seed);
  selected_replicas_ = {};
  static_cast<void>(select_replicas());
}

PlacementRequest ReplicaSelector::create_request(const ReplicaNodes& current_replicas) const {
  const Rank self = context_.tree.rank;
  PlacementRequest request{{self}, ring_->find_position(self), [this](Rank rank) { return get_suitability(rank); }};
  if (getenv("X_COPY") && *getenv("X_COPY") == 'm') {
    for (const Rank rank : late_ranks_) {
      if (rank >= context_.view->get_size()) continue;
      const std::size_t size = context_.view->get_size();
      const std::size_t distance = (request.tie_break_index + size - ring_->find_position(rank)) % size;
      if (distance == 1 || distance == 2) {
        request.first_choices.push_back(rank);
        break;
      }
    }
  }
  std::ranges::copy(list_member_ranks(*context_.view, current_replicas), std::back_inserter(request.first_choices));
  std::ranges::copy(ring_->list_triple(self), std::back_inserter(request.first_choices));
  return request;
}

std::optional<ReplicaNodes> ReplicaSelector::select_replicas() {
  const std::vector<Rank> chosen = ring_->choose_replicas(create_request(selected_replicas_));
  if (chosen.size() < kReplicaCount) return std::nullopt;
  std::ranges::transform(chosen, selected_replicas_.begin(), [this](Rank rank) { return context_.view->get_id(rank); });
  return selected_replicas_;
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
      "freed, a disk works again or a node joins; --keep-last, --keep-every and --archive bound the disk use.",
      context_.view->get_size() - disk_errors_.size(), context_.view->get_size(), kReplicaCount,
      fmt::join(causes, ", "));
}

void ReplicaSelector::exclude_unwritable(NodeId id, const std::string& disk_error, std::uint64_t needed_bytes) {
  if (disk_errors_.emplace(id, disk_error).second) {
    context_.log(LogLevel::kWarning, "cannot store records on {}: {}", context_.find_member(id)->name, disk_error);
  }
  probe_size_bytes_ = needed_bytes;
  probe_timer_.start_unless_pending(kProbeInterval * (1U << std::min(retry_count_, kMaxProbeBackoffExponent)));
}

bool ReplicaSelector::has_enough_disks() const {
  return context_.view->get_size() >= kReplicaCount + disk_errors_.size();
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

Suitability ReplicaSelector::get_suitability(Rank rank) const {
  const Member& member = context_.view->get_members()[rank];
  if (disk_errors_.contains(member.id)) return Suitability::kUnwritable;
  if (member.is_draining) return Suitability::kDraining;
  const auto slow = slow_until_.find(member.id);
  const bool is_slow = slow != slow_until_.end() && slow->second >= context_.platform.clock.get_time();
  const bool is_late =
      getenv("X_COPY") && *getenv("X_COPY") == 'n' && rank != context_.tree.rank && context_.is_late(member.id);
  return is_slow || is_late || member.is_degraded() ? Suitability::kSlow : Suitability::kPreferred;
}

bool ReplicaSelector::has_replacement(const ReplicaNodes& replicas, const std::vector<NodeId>& suspects,
                                      Suitability suitability) const {
  const std::vector<Rank> suspect_ranks = list_member_ranks(*context_.view, suspects);
  PlacementRequest request = create_request(replicas);
  request.get_suitability = [&](Rank rank) {
    const bool is_suspect = std::ranges::count(suspect_ranks, rank) != 0;
    return std::max(get_suitability(rank), is_suspect ? suitability : Suitability::kPreferred);
  };
  const std::vector<Rank> chosen = ring_->choose_replicas(request);
  return chosen.size() == kReplicaCount &&
         std::ranges::any_of(suspect_ranks, [&](Rank rank) { return std::ranges::count(chosen, rank) == 0; });
}

bool ReplicaSelector::can_add_failure_domain(const ReplicaNodes& replicas) const {
  const View& view = *context_.view;
  const std::uint32_t domain_count = count_failure_domains(view, list_member_ranks(view, replicas));
  return domain_count < kReplicaCount &&
         domain_count < count_failure_domains(view, ring_->choose_replicas(create_request(replicas)));
}

bool ReplicaSelector::is_selected(const ReplicaNodes& replicas) const {
  return std::ranges::is_permutation(replicas, selected_replicas_);
}

void ReplicaSelector::probe_unwritable_disks() {
  for (const auto& [id, error] : disk_errors_) context_.messenger.send(id, ProbeDisk{probe_size_bytes_});
  if (!disk_errors_.empty()) probe_timer_.start(kProbeInterval);
}

}  // namespace nudge
