#include "stored_run/step_export.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <numeric>

#include "base/check.h"
#include "graph/patch_state.h"
#include "invocation/output.h"
#include "invocation/progress.h"
#include "mesh/plotfile.h"
#include "platform/linux_process.h"
#include "stored_run/export_selection.h"
#include "stored_run/netcdf_writer.h"

namespace nudge {
namespace {

/// Accepts a trailing slash.
std::filesystem::path get_plotfile_directory(const ExportTarget& target) {
  return target.path.has_filename() ? target.path : target.path.parent_path();
}

mesh::Configuration select_fields(mesh::Configuration configuration, const std::vector<std::string>& field_names) {
  for (const char* prefix : {"amr.field.", "amr.particles."}) {
    for (const auto& [name, index] : mesh::find_stored_indices(configuration, prefix)) {
      if (field_names.empty() || std::ranges::count(field_names, name) > 0) continue;
      configuration.erase(fmt::format("{}{}.name", prefix, index));
    }
  }
  return configuration;
}

using SelectionReader = std::function<void(const RecordConsumer&)>;

void export_raw(const ExportTarget& target, Step step, const std::vector<BlockId>& blocks,
                const SelectionReader& read_records) {
  OutputFile file(target.path);
  bool is_empty = true;
  read_records([&](const PatchRecord& record) {
    file.write(blocks.empty() ? encode_raw_export(record) : encode_raw_export(select_blocks(record, blocks)));
    is_empty = false;
  });
  file.commit();
  if (is_empty && target.shard.count == 1) {
    print_to_stderr("{}step {} has no patch in this --box and --level\n", kWarningPrefix, step);
  }
}

void export_netcdf(const ExportTarget& target, Step step, const mesh::Configuration& configuration,
                   const SelectionReader& read_records) {
  NetcdfWriter writer(configuration, step, target.path, target.level.value_or(0), target.box);
  read_records(
      [&](const PatchRecord& record) { writer.add_patch(record.descriptor.get_bytes(), join_blocks(record)); });
  writer.commit();
}

void export_plotfile(const ExportTarget& target, Step step, const mesh::Configuration& configuration,
                     const SelectionReader& read_records) {
  const std::filesystem::path directory = get_plotfile_directory(target);
  const std::filesystem::path partial_directory = fmt::format("{}.{}.partial", directory.string(), getpid());
  const absl::Cleanup remove_partial_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(partial_directory, ignored);
  };
  mesh::PlotfileWriter writer(configuration, step, partial_directory);
  if (target.level) writer.set_finest_level(*target.level);
  read_records(
      [&](const PatchRecord& record) { writer.add_patch(record.descriptor.get_bytes(), join_blocks(record)); });
  writer.write_headers();
  commit_output(partial_directory, directory);
}

}  // namespace

void check_export_target(const ExportTarget& target) {
  if (target.shard.count > 1 && target.format != kRawFormat) {
    throw_error("--shard needs --format raw; divide a {} export with --box", target.format);
  }
  if (target.format == kNetcdfFormat) check_netcdf_library();
  if (target.format != kPlotfileFormat) return check_output_path(target.path);
  const std::filesystem::path directory = get_plotfile_directory(target);
  if (std::filesystem::exists(std::filesystem::symlink_status(directory))) {
    throw_error("cannot write the plotfile {}: it already exists; remove it or choose another --output",
                directory.string());
  }
  check_output_path(directory);
}

void export_step(const ExportTarget& target, Step step, const std::function<RunIdentity()>& get_identity,
                 const StepReader& read_records) {
  check_export_target(target);
  const bool is_partial = !target.box.empty() || target.level || !target.field_names.empty();
  const mesh::Configuration configuration =
      is_partial || target.format != kRawFormat ? extract_configuration(get_identity()) : mesh::Configuration();
  RecordSelection selection = is_partial ? select_mesh_records(target, configuration) : RecordSelection();
  selection.shard = target.shard;
  std::size_t record_count = 0;
  selection.report_count = [&](std::size_t count) { record_count = count; };
  const auto read_selection = [&](const RecordConsumer& consume_record) {
    ProgressDisplay progress;
    std::size_t consumed_count = 0;
    read_records(
        [&](const PatchRecord& record) {
          consume_record(record);
          ++consumed_count;
          progress.show_terminal_line(
              [&] { return fmt::format("exporting step {}: {} of {} patches", step, consumed_count, record_count); });
        },
        selection);
  };
  if (target.format == kRawFormat) return export_raw(target, step, selection.blocks, read_selection);
  (target.format == kNetcdfFormat ? export_netcdf : export_plotfile)(
      target, step, select_fields(configuration, target.field_names), read_selection);
}

void pass_selected_records(const std::vector<PatchRecord>& records, const RecordConsumer& consume_record,
                           const RecordSelection& selection) {
  std::vector<std::reference_wrapper<const PatchRecord>> selected(records.begin(), records.end());
  selection.select_entries(selected, &PatchRecord::patch);
  for (const PatchRecord& record : selected) consume_record(record);
}

void create_initial_records(const Application& application, const RecordConsumer& consume_record,
                            const RecordSelection& selection) {
  std::vector<std::uint64_t> indices(application.get_initial_patch_count());
  std::iota(indices.begin(), indices.end(), 0);
  selection.select_entries(indices, [&](std::uint64_t index) { return application.get_initial_patch_id(index); });
  for (const std::uint64_t index : indices) {
    consume_record(PatchState::create_initial(application, index).create_record(Step{}));
  }
}

}  // namespace nudge
