// Writes one step in a format of `export`.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/patch_record.h"
#include "invocation/run_identity.h"
#include "storage/record_selection.h"

namespace nudge {

inline constexpr const char* kRawFormat = "raw";
inline constexpr const char* kPlotfileFormat = "plotfile";
inline constexpr const char* kNetcdfFormat = "netcdf";

struct ExportTarget {
  std::string format = kRawFormat;
  std::filesystem::path path;
  std::vector<double> box;  ///< The lower corner, then the upper one.
  std::optional<int> level;
  std::vector<std::string> field_names;
  Shard shard;
};

using RecordConsumer = std::function<void(const PatchRecord&)>;
/// Passes the selected records of a step in patch order.
using StepReader = std::function<void(const RecordConsumer&, const RecordSelection&)>;

/// Throws Error if the target is set and cannot be written. Leaves nothing behind.
void check_export_target(const ExportTarget& target);
/// The target appears only when it is complete.
void export_step(const ExportTarget& target, Step step, const std::function<RunIdentity()>& get_identity,
                 const StepReader& read_records);
/// `records` are those of a whole step, in patch order.
void pass_selected_records(const std::vector<PatchRecord>& records, const RecordConsumer& consume_record,
                           const RecordSelection& selection);
/// Computes the records of step 0, which no run stores.
void create_initial_records(const Application& application, const RecordConsumer& consume_record,
                            const RecordSelection& selection);

}  // namespace nudge
