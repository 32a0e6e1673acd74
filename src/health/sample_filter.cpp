#include "health/sample_filter.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/hash.h"

namespace nudge {
namespace {

constexpr std::size_t kMaxUnfilteredMemberCount = 512;
constexpr std::size_t kRepresentativeCount = 128;
/// Fewer samples have no reliable median.
constexpr std::size_t kMinFilteredSampleCount = 64;
/// A value stands out beyond this multiple of the subtree's median, or among its highest few, as all may be slow.
constexpr double kNotableFactor = 2;
constexpr std::size_t kHighestValueCount = 4;
constexpr float kMinNotableTimeFraction = 0.1F;
constexpr float kMinNotableStalledFraction = 0.02F;

/// `is_relevant` is false if the value cannot matter, however it compares.
struct SampleValue {
  float value = 0;
  bool is_relevant = true;
};

SampleValue get_delay(const Wait& wait) { return {wait.delay, wait.time_fraction >= kMinNotableTimeFraction}; }

SampleValue get_link_delay(const WaitSample& sample) {
  SampleValue highest{0, false};
  for (const PeerWait& link : sample.slowest_links) {
    highest = {std::max(highest.value, link.wait.delay), highest.is_relevant || get_delay(link.wait).is_relevant};
  }
  return highest;
}

/// The traffic of a tree parent explains the delays of its links.
std::array<SampleValue, 7> list_sample_values(const WaitSample& sample) {
  const auto stalled_fraction = static_cast<float>(sample.stalls.remove_longest_stall().compute_stalled_fraction());
  return {get_delay(sample.cpu),
          {stalled_fraction, stalled_fraction >= kMinNotableStalledFraction},
          get_delay(sample.disk),
          get_link_delay(sample),
          {sample.storage_idle_fraction, sample.storage_idle_fraction >= kMinNotableTimeFraction},
          {sample.received_units_per_second},
          {sample.received_bytes_per_second}};
}

}  // namespace

bool is_representative(NodeId node, std::size_t member_count) {
  return member_count <= kMaxUnfilteredMemberCount ||
         mix_bits(node.value) <= std::numeric_limits<std::uint64_t>::max() / member_count * kRepresentativeCount;
}

void remove_ordinary_samples(std::map<NodeId, WaitSample>& samples, const View& view) {
  if (view.get_size() <= kMaxUnfilteredMemberCount || samples.size() < kMinFilteredSampleCount) return;
  decltype(list_sample_values({})) limits;
  for (std::size_t index = 0; index < limits.size(); ++index) {
    std::vector<float> values;
    values.reserve(samples.size());
    for (const auto& [node, sample] : samples) values.push_back(list_sample_values(sample)[index].value);
    std::ranges::sort(values, std::greater());
    limits[index].value = std::min<float>(values[kHighestValueCount], kNotableFactor * values[values.size() / 2]);
  }
  const auto is_degraded = [&](NodeId node) {
    const std::optional<Rank> rank = view.find_rank(node);
    return rank && view.get_members()[*rank].is_degraded();
  };
  const auto is_ordinary = [](SampleValue value, SampleValue limit) {
    return !value.is_relevant || value.value <= limit.value;
  };
  std::erase_if(samples, [&](const auto& entry) {
    const auto& [node, sample] = entry;
    return !is_representative(node, view.get_size()) &&
           std::ranges::equal(list_sample_values(sample), limits, is_ordinary) && !is_degraded(node) &&
           std::ranges::none_of(sample.slowest_links, is_degraded, &PeerWait::peer);
  });
}

}  // namespace nudge
