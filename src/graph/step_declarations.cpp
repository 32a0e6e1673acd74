#include "graph/step_declarations.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace nudge {
namespace {

constexpr std::size_t kMaxUncompressedRoundCount = 64;

}  // namespace

void StepDeclarations::clear() {
  sends_.clear();
  receives_.clear();
  erase_all(rounds_);
  compressed_rounds_.truncate_to(0);
  merge_edges_.clear();
}

void StepDeclarations::add_round(const ContributionSpec& spec, Step step) {
  auto* const position = std::ranges::lower_bound(rounds_, spec.round, {}, &ContributionSpec::round);
  const std::uint64_t index =
      compressed_rounds_.find_partition_point([&](const ContributionSpec& other) { return other.round < spec.round; });
  if ((position != rounds_.end() && position->round == spec.round) ||
      (index < compressed_rounds_.size() && compressed_rounds_[index].round == spec.round)) {
    throw_error("it contributes twice to reduction round {} of step {}. Give each reduction of a step its own round",
                spec.round, step);
  }
  rounds_.insert(position, spec);
  if (rounds_.size() > kMaxUncompressedRoundCount) compress_rounds(spec.round);
}

void StepDeclarations::compress_rounds(std::uint64_t last_round) {
  auto* const last = std::ranges::upper_bound(rounds_, last_round, {}, &ContributionSpec::round);
  auto* first = rounds_.begin();
  if (const std::uint64_t count = compressed_rounds_.size(); count > 0)
    first = std::ranges::upper_bound(first, last, compressed_rounds_[count - 1].round, {}, &ContributionSpec::round);
  for (const ContributionSpec& spec : std::span(first, last)) compressed_rounds_.push_back(spec);
  rounds_.erase(first, last);
}

std::vector<ContributionSpec> StepDeclarations::list_rounds() const {
  std::vector<ContributionSpec> rounds(rounds_.begin(), rounds_.end());
  rounds.reserve(rounds.size() + compressed_rounds_.size());
  for (std::uint64_t index = 0; index < compressed_rounds_.size(); ++index) rounds.push_back(compressed_rounds_[index]);
  std::ranges::inplace_merge(rounds, rounds.begin() + std::ssize(rounds_), {}, &ContributionSpec::round);
  return rounds;
}

void StepDeclarations::add_mark(StepMark mark, Step step) {
  const Contribution contribution = create_mark_contribution(step, mark);
  add_round({contribution.key.round, contribution.op, contribution.lifetime}, step);
}

void StepDeclarations::add_stage(const StageGraph& graph, Step step) {
  for (const ContributionSpec& spec : graph.get_contributions()) {
    if (is_mark_round(spec.round))
      throw_error("the reduction round {} is reserved for keep_step and end_run", spec.round);
    add_round(spec, step);
  }
  const std::span<const StageGraph::Port> sends = graph.get_sends();
  const StageGraph::Port* repeated = sends_.add_ports(sends);
  if (repeated == nullptr)
    repeated = graph.get_send_table().find_repeated_port({0, static_cast<std::uint32_t>(sends.size())});
  if (repeated != nullptr) {
    throw_error("it reuses the message tag {}: it sends twice to patch {} in one step. Include the stage in the tag",
                repeated->tag, repeated->peer);
  }
  if (const StageGraph::Port* port = receives_.add_ports(graph.get_receives())) {
    throw_error(
        "it reuses the message tag {}: an earlier stage received it from patch {}. Include the stage in the tag",
        port->tag, port->peer);
  }
}

void StepDeclarations::add_to_summary(ActivationId id, const Token& token, StepSummary& summary) const {
  compressed_rounds_.size() == 0 ? summary.add_activation(id, token, rounds_)
                                 : summary.add_activation(id, token, list_rounds());
  for (const MergeEdge edge : merge_edges_) summary.add_merge_edge(edge);
  // A received message proves that its source exists, so a halo exchange leaves nothing to look up.
  std::uint64_t peer_checksum = 0;
  receives_.visit_peers([&](PatchId source) { peer_checksum += mix_bits(~source.value) | 1U; });
  sends_.visit_peers([&](PatchId destination) { peer_checksum -= mix_bits(~destination.value) | 1U; });
  if (peer_checksum == 0) return;
  thread_local absl::flat_hash_set<PatchId> known_peers;
  known_peers.clear();
  known_peers.insert(id.patch);
  receives_.visit_peers([](PatchId source) { known_peers.insert(source); });
  sends_.visit_peers([&](PatchId destination) {
    if (known_peers.insert(destination).second) summary.add_destination(destination, id.patch);
  });
}

}  // namespace nudge
