// Reads segment files again after read errors, which may end.
#pragma once

#include <functional>
#include <set>

#include "storage/disk_monitor.h"
#include "storage/segment_format.h"

namespace nudge {

/// Scans each file at doubling intervals, until one scan has had no read error.
class SegmentRescanner {
 public:
  struct Callbacks {
    /// True if the batch is unreadable so far, or is not indexed.
    std::function<bool(const BatchHeader&)> needs_batch;
    /// For a needed batch whose bytes were read. If they are intact, the header has their digest.
    std::function<void(const BatchHeader&, bool is_intact)> on_batch;
  };

  SegmentRescanner(Clock& clock, DiskMonitor& monitor, Callbacks callbacks);

  void add_file(const std::string& name);
  /// Before the file is deleted. No callback follows for it.
  void remove_file(const std::string& name) { names_.erase(name); }
  [[nodiscard]] bool has_file(const std::string& name) const { return names_.contains(name); }

 private:
  void scan_next_file();
  void read_header(std::uint64_t offset);
  void read_batch(const BatchHeader& header);

  DiskMonitor& monitor_;
  Callbacks callbacks_;
  std::set<std::string> names_;
  std::string current_name_;     ///< Empty between two passes over names_.
  bool has_read_error_ = false;  ///< In the current scan of current_name_.
  int consecutive_error_count_ = 0;
  Duration pass_interval_{};
  Timer pass_timer_;
};

}  // namespace nudge
