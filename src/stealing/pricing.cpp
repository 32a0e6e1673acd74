#include "stealing/pricing.h"

namespace nudge {
namespace {

/// Encoding an activation, or decoding it and building its graph again.
constexpr double kPatchCpuSeconds = 5e-6;
constexpr double kRemoteCopyCount = 2;
/// A step is assumed to rewrite a patch of up to this size.
constexpr std::uint64_t kMaxRewrittenBytes = 1 << 20;

}  // namespace

MigrationPrice estimate_migration_price(const LocalPatch& patch, const LinkEstimate& link) {
  const double size_bytes =
      static_cast<double>(patch.size_bytes) + kRemoteCopyCount * static_cast<double>(patch.unchanged_bytes);
  return {.cpu_seconds = kPatchCpuSeconds + size_bytes * link.cpu_seconds_per_byte,
          .transfer_seconds = link.bytes_per_second > 0 ? size_bytes / link.bytes_per_second : 0};
}

double estimate_replication_seconds(const LocalPatch& patch, const LinkEstimate& link) {
  if (patch.size_bytes > kMaxRewrittenBytes || link.bytes_per_second == 0) return 0;
  return kRemoteCopyCount * static_cast<double>(patch.size_bytes) / link.bytes_per_second;
}

}  // namespace nudge
