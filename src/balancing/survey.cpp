#include "balancing/survey.h"

#include <algorithm>
#include <utility>

namespace nudge {
namespace {

/// Encoding, retaining and decoding a patch message, beyond the cost of its bytes.
constexpr double kRemotePatchMessageSeconds = 3e-6;
/// Retaining a sent byte until its commit, in memory that is not in the cache, or on the disk.
constexpr double kRetainedSecondsPerByte = 1e-9;
/// The runtime's own time, which no task shows: per patch message, and per byte of the halos and of the patch.
constexpr double kPatchMessageSeconds = 1e-6;
constexpr double kCopySecondsPerByte = 0.5e-9;
/// At each end: encoding or decoding a patch, and its first step with cold caches.
constexpr double kPatchMoveSeconds = 20e-6;
/// A node shares its surplus with about 12 partners, so it keeps this part even if loans are free.
constexpr double kMinUnlendableShare = 1.0 / 13;
/// The messages of a loan cost at least the first share of its time. Beyond the second, a task is not lent.
constexpr double kMinLoanShare = 0.02;
constexpr double kMaxLoanShare = 0.5;
/// Of the tasks of a busy node under a lattice.
constexpr double kTypicalLentShare = 0.25;
/// Equal tasks differ by the first share of their time in a placement benchmark. The second share stands for
/// differences that appear later.
constexpr double kBenchmarkNoiseShare = 0.1;
constexpr double kMinDeviationShare = 0.01;
/// The busiest node is this many standard deviations above the mean.
constexpr double kMaxDeviationCount = 3;
/// Until it is measured, a surplus that is not lent is taken to need a move once in this many steps.
constexpr double kSurplusLifetimeSteps = 20;
/// Bound the tiles of one node's survey. Between them, the root gets about kTargetTileCount.
constexpr std::uint64_t kMinTilesPerNode = 32;
constexpr std::uint64_t kTargetTileCount = 1 << 13;
constexpr std::size_t kMaxSampledNodeCount = 128;
/// Of a node, for the share of remote halos under another layout.
constexpr std::size_t kMaxSampledPatchCount = 32;
/// Patches whose sizes differ by this factor share no tile, so that a large payload does not tie down its neighbors.
constexpr std::uint64_t kMaxSizeRatio = 8;

std::uint64_t estimate_changed_bytes(const PatchLoad& load, std::uint64_t size_bytes) {
  return std::min(size_bytes, load.changed_bytes > 0 ? load.changed_bytes : kMaxCopiedBytes);
}

/// The share of the halos of `sample` that leave `owner` under `map`. Calls `on_peer(node)` for each remote neighbor.
template <typename PeerVisitor>
double compute_remote_share(const SurveyContext& context, const PatchSample& sample, const TileMap& map, NodeId owner,
                            PeerVisitor on_peer) {
  double remote_share = 0;
  for (const PatchId neighbor : sample.neighbors) {
    const NodeId peer = map.find_owner(context.application, neighbor);
    if (peer == owner) continue;
    remote_share += (sample.is_spawned ? 0.5 : 1) / static_cast<double>(sample.neighbors.size());
    on_peer(peer);
  }
  return remote_share;
}

double estimate_patch_seconds(const SurveyRequest& request, const PatchSample& sample, double remote_share) {
  const auto message_count = static_cast<double>(sample.message_count);
  const double overhead_seconds =
      kPatchMessageSeconds * (message_count + 1) +
      remote_share * (kRemotePatchMessageSeconds * message_count +
                      kRetainedSecondsPerByte * static_cast<double>(sample.halo_bytes)) +
      kCopySecondsPerByte * static_cast<double>(sample.halo_bytes + std::min(sample.size_bytes, kMaxCopiedBytes));
  return request.cost.estimate_seconds({.task_seconds = sample.load.task_seconds}) +
         request.estimate_overhead_seconds(
             {.task_seconds = overhead_seconds,
              .transferred_bytes = 2 * remote_share * static_cast<double>(sample.halo_bytes),
              .stored_bytes = static_cast<double>(estimate_changed_bytes(sample.load, sample.size_bytes)) /
                              static_cast<double>(request.commit_interval)});
}

double count_exchanges(const PatchSample& sample) {
  return static_cast<double>(sample.message_count) /
         static_cast<double>(std::max<std::size_t>(sample.neighbors.size(), 1));
}

/// The cost of lending the patch's tasks over their time, or 1 if they are not lent. A loan sends the blocks both ways,
/// and the halos, once per exchange.
double estimate_loan_share(const CostFunction& cost, const PatchSample& sample) {
  const double task_seconds = cost.estimate_seconds({.task_seconds = sample.load.task_seconds});
  const double size_bytes = 2 * std::max(count_exchanges(sample), 1.0) * static_cast<double>(sample.size_bytes) +
                            static_cast<double>(sample.halo_bytes);
  const double loan_seconds =
      cost.estimate_seconds({.task_seconds = kCopySecondsPerByte * size_bytes, .transferred_bytes = size_bytes});
  return loan_seconds < kMaxLoanShare * task_seconds ? loan_seconds / task_seconds : 1;
}

void estimate_loans(const CostFunction& cost, std::span<const PatchSample> samples, Survey& survey) {
  std::multimap<double, double> task_seconds_by_share;
  for (const PatchSample& sample : samples) {
    task_seconds_by_share.emplace(estimate_loan_share(cost, sample),
                                  cost.estimate_seconds({.task_seconds = sample.load.task_seconds}));
  }
  double preceding_seconds = 0;
  for (const auto& [share, seconds] : task_seconds_by_share) {
    survey.unlendable_seconds += std::min(kMinUnlendableShare + share, 1.0) * seconds;
    if (preceding_seconds <= kTypicalLentShare * survey.task_seconds)
      survey.marginal_loan_seconds = std::max(share, kMinLoanShare) * survey.task_seconds;
    preceding_seconds += seconds;
  }
}

/// The next step waits for a moved patch, and so for the work at both ends of its transfer.
double estimate_move_delay_seconds(const CostFunction& cost, const PatchSample& sample) {
  const auto size_bytes = static_cast<double>(sample.size_bytes);
  return kPatchMoveSeconds + estimate_move_seconds(cost, sample.load, sample.size_bytes) +
         cost.estimate_seconds({.task_seconds = kRetainedSecondsPerByte * size_bytes, .transferred_bytes = size_bytes});
}

LayoutLoad estimate_layout(const SurveyContext& context, std::span<const PatchSample> samples, const TileMap& map) {
  const std::size_t sample_count = std::min(samples.size(), kMaxSampledPatchCount);
  double remote_share = 0;
  for (std::size_t index = 0; index < sample_count; ++index) {
    const PatchSample& sample = samples[index * samples.size() / sample_count];
    remote_share +=
        compute_remote_share(context, sample, map, map.find_owner(context.application, sample.id), [](NodeId) {}) /
        static_cast<double>(sample_count);
  }
  const CostFunction& cost = context.request.cost;
  const std::map<NodeId, std::size_t>& indices = context.layouts.sample_indices;
  LayoutLoad layout{std::vector<float>(indices.size())};
  std::set<NodeId> recipients;
  for (const PatchSample& sample : samples) {
    const NodeId owner = map.find_owner(context.application, sample.id);
    const double seconds = estimate_patch_seconds(context.request, sample, remote_share);
    layout.seconds += seconds;
    if (const auto index = indices.find(owner); index != indices.end())
      layout.sampled_seconds[index->second] += static_cast<float>(seconds);
    if (owner == context.self) continue;
    layout.migration_seconds += 2 * estimate_move_delay_seconds(cost, sample);
    if (!recipients.insert(owner).second) continue;
    layout.migration_seconds +=
        cost.estimate_seconds({.message_count = 2, .new_link_count = context.is_connected(owner) ? 0.0 : 1.0});
  }
  layout.migration_seconds *= context.request.overhead_factor;
  return layout;
}

struct EstimatedSample {
  const PatchSample* sample;
  double seconds;
};

std::vector<TileLoad> group_into_tiles(const SurveyContext& context, std::vector<EstimatedSample> patches,
                                       double total_seconds) {
  const std::uint64_t max_tile_count = std::max(kTargetTileCount / context.node_count, kMinTilesPerNode);
  const double max_seconds =
      std::max(*context.request.max_tile_seconds, total_seconds / static_cast<double>(max_tile_count));
  std::ranges::sort(patches, {}, [](const EstimatedSample& patch) { return patch.sample->id; });
  std::vector<TileLoad> tiles;
  const PatchSample* previous = nullptr;
  for (const auto& [sample, seconds] : patches) {
    if (previous == nullptr || sample->id > tiles.back().patches.last) {
      tiles.push_back({context.map.find_extent(context.application, sample->id), context.self});
    } else if (const auto [min_bytes, max_bytes] = std::minmax(previous->size_bytes, sample->size_bytes);
               previous->id < sample->id &&
               (tiles.back().seconds + seconds > max_seconds || max_bytes > kMaxSizeRatio * min_bytes)) {
      const PatchId last = std::exchange(tiles.back().patches.last, sample->id - 1);
      tiles.push_back({{sample->id, last}, context.self});
    }
    TileLoad& tile = tiles.back();
    // A patch that was spawned into the range of another node must not take that range along.
    if (context.map.find_owner(context.application, sample->id) != context.self)
      tile.patches = {sample->id, sample->id};
    tile.seconds += static_cast<float>(seconds);
    tile.migration_seconds += static_cast<float>(context.request.overhead_factor *
                                                 estimate_move_delay_seconds(context.request.cost, *sample));
    tile.size_bytes += static_cast<float>(sample->size_bytes);
    tile.local_halo_seconds += static_cast<float>(estimate_patch_seconds(context.request, *sample, 1) - seconds);
    previous = sample;
  }
  return tiles;
}

/// Keeps tiles of all sizes whose loss would reduce the node's imbalance, for a few times `surplus_seconds` in all.
void select_surplus_tiles(std::vector<TileLoad>& tiles, double surplus_seconds) {
  constexpr double kOfferedSurplusCount = 4;
  std::erase_if(tiles, [&](const TileLoad& tile) { return tile.seconds >= 2 * surplus_seconds; });
  if (tiles.empty()) return;
  std::ranges::stable_sort(tiles, {}, &TileLoad::seconds);
  double total_seconds = 0;
  for (const TileLoad& tile : tiles) total_seconds += tile.seconds;
  const auto stride = static_cast<std::size_t>(std::max(total_seconds / (kOfferedSurplusCount * surplus_seconds), 1.0));
  const std::size_t selected_count = (tiles.size() + stride - 1) / stride;
  for (std::size_t index = 0; index < selected_count; ++index) tiles[index] = tiles[index * stride];
  tiles.resize(selected_count);
}

}  // namespace

void Survey::merge_survey(const Survey& other) {
  token_sum += other.token_sum;
  id_checksum += other.id_checksum;
  task_seconds += other.task_seconds;
  unlendable_seconds += other.unlendable_seconds;
  marginal_loan_seconds += other.marginal_loan_seconds;
  patch_count += other.patch_count;
  peer_count += other.peer_count;
  message_seconds += other.message_seconds;
  spawn_steps.insert(other.spawn_steps.begin(), other.spawn_steps.end());
  if (nodes.size() == 1 && other.nodes.size() == 1 && nodes[0].rank == other.nodes[0].rank) {
    nodes[0].seconds += other.nodes[0].seconds;
    nodes[0].finished_seconds += other.nodes[0].finished_seconds;
    nodes[0].finished_task_seconds += other.nodes[0].finished_task_seconds;
    nodes[0].size_bytes += other.nodes[0].size_bytes;
    nodes[0].max_patch_bytes = std::max(nodes[0].max_patch_bytes, other.nodes[0].max_patch_bytes);
  } else {
    nodes.insert(nodes.end(), other.nodes.begin(), other.nodes.end());
  }
  for (const auto& [id, size_bytes] : other.candidate_bytes) candidate_bytes[id] += size_bytes;
  tiles.insert(tiles.end(), other.tiles.begin(), other.tiles.end());
  costs.insert(costs.end(), other.costs.begin(), other.costs.end());
  layouts.resize(std::max(layouts.size(), other.layouts.size()));
  for (std::size_t index = 0; index < other.layouts.size(); ++index) {
    std::vector<float>& seconds = layouts[index].sampled_seconds;
    seconds.resize(other.layouts[index].sampled_seconds.size());
    std::ranges::transform(seconds, other.layouts[index].sampled_seconds, seconds.begin(), std::plus());
    layouts[index].seconds += other.layouts[index].seconds;
    layouts[index].migration_seconds += other.layouts[index].migration_seconds;
  }
}

void Survey::index_nodes_by_rank(Rank member_count) {
  for (const NodeLoad& load : std::exchange(nodes, std::vector<NodeLoad>(member_count))) {
    if (load.rank < member_count) nodes[load.rank] = load;
  }
}

Layouts::Layouts(const Application& application, const std::vector<NodeId>& shares,
                 const std::vector<Lattice>& lattices)
    : maps{TileMap::create_compact(application, shares)} {
  for (const Lattice& lattice : lattices) maps.emplace_back(lattice, shares);
  std::vector<std::pair<NodeId, double>> share_counts;
  for (const NodeId owner : shares) {
    if (share_counts.empty() || share_counts.back().first != owner) share_counts.emplace_back(owner, 0);
    ++share_counts.back().second;
  }
  const std::size_t sample_count = std::min(share_counts.size(), kMaxSampledNodeCount);
  for (std::size_t index = 0; index < sample_count; ++index) {
    const auto [owner, share_count] = share_counts[index * share_counts.size() / sample_count];
    sample_indices[owner] = index;
    sample_weights.push_back(share_count * static_cast<double>(share_counts.size()) /
                             static_cast<double>(shares.size()));
  }
}

double estimate_move_seconds(const CostFunction& cost, const PatchLoad& load, std::uint64_t size_bytes) {
  const std::uint64_t stored_bytes = size_bytes - estimate_changed_bytes(load, size_bytes);
  // Half of the cost of the copies falls on other nodes.
  return cost.estimate_seconds(
      {.transferred_bytes = static_cast<double>(size_bytes), .stored_bytes = static_cast<double>(stored_bytes) / 2});
}

double estimate_first_step_seconds(const BenchmarkResult& benchmark, double remote_share, double blocks_per_node) {
  const auto get_mean = [&](double sum) { return static_cast<std::uint64_t>(sum / benchmark.patch_count); };
  const double task_seconds = benchmark.task_seconds / benchmark.patch_count;
  const PatchSample sample{.load = {static_cast<float>(task_seconds)},
                           .size_bytes = get_mean(benchmark.size_bytes),
                           .halo_bytes = get_mean(benchmark.halo_bytes),
                           .message_count = get_mean(benchmark.message_count),
                           .neighbors = std::vector<PatchId>(get_mean(benchmark.message_count))};
  const SurveyRequest request{
      CostFunction({.cpu_seconds_per_byte = benchmark.seconds_per_byte / benchmark.patch_count}, 1)};
  const double loan_share = estimate_loan_share(request.cost, sample);
  const double deviation_seconds = std::sqrt(std::max(std::pow(benchmark.deviation_seconds / benchmark.patch_count, 2) -
                                                          std::pow(kBenchmarkNoiseShare * task_seconds, 2),
                                                      std::pow(kMinDeviationShare * task_seconds, 2)));
  const double surplus_seconds = kMaxDeviationCount * deviation_seconds / std::sqrt(blocks_per_node);
  double lost_share = blocks_per_node > 1 ? std::max(loan_share, kMinLoanShare) : loan_share + kMinUnlendableShare;
  if (loan_share == 1) {
    lost_share =
        estimate_move_seconds(request.cost, sample.load, sample.size_bytes) / (kSurplusLifetimeSteps * task_seconds);
  }
  return estimate_patch_seconds(request, sample, remote_share) + std::min(lost_share, 1.0) * surplus_seconds;
}

Survey survey_patches(const SurveyContext& context, std::span<const PatchSample> samples,
                      double finished_task_seconds) {
  const SurveyRequest& request = context.request;
  Survey survey;
  NodeLoad& node = survey.nodes.emplace_back();
  std::vector<EstimatedSample> patches;
  std::map<NodeId, double> exchange_counts;
  for (const PatchSample& sample : samples) {
    const auto count_peer = [&](NodeId peer) {
      exchange_counts[peer] = std::max(exchange_counts[peer], count_exchanges(sample));
    };
    const double remote_share = compute_remote_share(context, sample, context.map, context.self, count_peer);
    const double seconds = estimate_patch_seconds(context.request, sample, remote_share);
    patches.push_back({&sample, request.counts_patches ? 1 : seconds});
    survey.token_sum += sample.token;
    survey.id_checksum += mix_bits(sample.id.value);
    survey.task_seconds += request.cost.estimate_seconds({.task_seconds = sample.load.task_seconds});
    node.size_bytes += static_cast<float>(sample.size_bytes);
    node.max_patch_bytes = std::max(node.max_patch_bytes, static_cast<float>(sample.size_bytes));
    if (request.candidate_map)
      survey.candidate_bytes[request.candidate_map->find_owner(context.application, sample.id)] +=
          static_cast<double>(sample.size_bytes);
  }
  estimate_loans(request.cost, samples, survey);
  survey.patch_count = static_cast<double>(samples.size());
  survey.peer_count = static_cast<double>(exchange_counts.size());
  for (const auto& [peer, count] : exchange_counts) {
    survey.message_seconds += request.estimate_overhead_seconds({.message_count = 2 * count});
  }
  double seconds = survey.message_seconds;
  for (const EstimatedSample& patch : patches) seconds += patch.seconds;
  node.seconds = static_cast<float>(seconds);
  node.time_factor = static_cast<float>(context.time_factor);
  node.finished_seconds = node.finished_task_seconds =
      static_cast<float>(request.cost.estimate_seconds({.task_seconds = finished_task_seconds}));
  if (survey.task_seconds > 0) node.finished_seconds *= static_cast<float>(seconds / survey.task_seconds);
  if (request.max_tile_seconds) survey.tiles = group_into_tiles(context, std::move(patches), seconds);
  if (request.target_seconds && context.is_active)
    select_surplus_tiles(survey.tiles, seconds - *request.target_seconds / context.time_factor);
  if (request.lattices.empty()) return survey;
  for (const TileMap& map : context.layouts.maps) survey.layouts.push_back(estimate_layout(context, samples, map));
  return survey;
}

}  // namespace nudge
