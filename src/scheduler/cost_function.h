// The one cost function by which placement, tile moves, loans and batching decide.
#pragma once

#include <algorithm>

#include "base/codec.h"
#include "platform/network.h"

namespace nudge {

/// What one node does. A message or a byte counts at each of its two ends.
struct NodeWork {
  double task_seconds = 0;       ///< CPU time, of all workers together.
  double message_count = 0;      ///< Network messages, sent and received.
  double transferred_bytes = 0;  ///< Sent and received.
  double stored_bytes = 0;       ///< Of records, without their copies.
  double new_link_count = 0;     ///< Peers to which no link is open.
};

/// A task is worth lending if it takes longer than this.
struct LoanThreshold {
  double base_seconds = 0;
  double seconds_per_byte = 0;
};

/// Converts work to the elapsed time of one node, at measured costs. It is linear, so the cost of a change of the work
/// is the cost of the difference.
class CostFunction {
 public:
  CostFunction() = default;
  /// `slowness` is the measured ratio of the node's elapsed time to that of a healthy node with the same work.
  CostFunction(const LinkEstimate& link, std::size_t worker_count, double slowness = 1)
      : seconds_per_task_second_(slowness / static_cast<double>(worker_count)),
        seconds_per_message_(seconds_per_task_second_ * to_seconds(link.message_cpu_time)),
        seconds_per_byte_(estimate_byte_seconds(link, link.bytes_per_second, slowness)),
        seconds_per_bulk_byte_(
            estimate_byte_seconds(link, std::max(link.bytes_per_second, link.bulk_bytes_per_second), slowness)) {}

  [[nodiscard]] double estimate_seconds(const NodeWork& work) const {
    return seconds_per_task_second_ * work.task_seconds +
           seconds_per_message_ * (work.message_count + kMessagesPerNewLink * work.new_link_count) +
           seconds_per_byte_ * work.transferred_bytes +
           seconds_per_bulk_byte_ * kTransfersPerStoredByte * work.stored_bytes;
  }

  NUDGE_FIELDS(seconds_per_task_second_, seconds_per_message_, seconds_per_byte_, seconds_per_bulk_byte_)

 private:
  /// A handshake and the later close, and the risk of a slow first contact.
  static constexpr double kMessagesPerNewLink = 16;
  /// A node sends two copies of its records, and receives as many.
  static constexpr double kTransfersPerStoredByte = 4;

  [[nodiscard]] double estimate_byte_seconds(const LinkEstimate& link, double bytes_per_second, double slowness) const {
    // A link sends and receives at the same time.
    return std::max(seconds_per_task_second_ * link.cpu_seconds_per_byte,
                    bytes_per_second > 0 ? slowness / (2 * bytes_per_second) : 0);
  }

  double seconds_per_task_second_ = 1;
  double seconds_per_message_ = 0;
  double seconds_per_byte_ = 0;
  double seconds_per_bulk_byte_ = 0;  ///< The link threads share these bytes.
};

}  // namespace nudge
