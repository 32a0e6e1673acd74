#include "stored_run/step_export.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "base/check.h"
#include "graph/patch_state.h"
#include "invocation/output.h"
#include "mesh/plotfile.h"
#include "platform/linux_process.h"
#include "stored_run/export_selection.h"

namespace nudge {
namespace {

/// Accepts a trailing slash.
std::filesystem::path get_plotfile_directory(const ExportTarget& target) {
  return target.path.has_filename() ? target.path : target.path.parent_path();
}

void export_plotfile(const ExportTarget& target, Step step, mesh::Configuration configuration,
                     const StepReader& read_records, const RecordSelection& selection) {
  check_export_target(target);
  for (const auto& [name, index] : mesh::find_stored_indices(configuration, "amr.field.")) {
    if (target.field_names.empty() || std::ranges::count(target.field_names, name) > 0) continue;
    configuration.erase(fmt::format("amr.field.{}.name", index));
  }
  const std::filesystem::path directory = get_plotfile_directory(target);
  const std::filesystem::path partial_directory = fmt::format("{}.{}.partial", directory.string(), getpid());
  const absl::Cleanup remove_partial_directory = [&] {
    std::error_code ignored;
    std::filesystem::remove_all(partial_directory, ignored);
  };
  mesh::PlotfileWriter writer(configuration, step, partial_directory);
  if (target.level) writer.set_finest_level(*target.level);
  read_records([&](const PatchRecord& record) { writer.add_patch(record.descriptor.get_bytes(), join_blocks(record)); },
               selection);
  writer.write_headers();
  commit_output(partial_directory, directory);
}

}  // namespace

bool ExportTarget::is_plotfile() const { return format == kPlotfileFormat; }

void check_export_target(const ExportTarget& target) {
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
  const bool is_partial = !target.box.empty() || target.level || !target.field_names.empty();
  const mesh::Configuration configuration =
      is_partial || target.is_plotfile() ? extract_configuration(get_identity()) : mesh::Configuration();
  const RecordSelection selection = is_partial ? select_mesh_records(target, configuration) : RecordSelection();
  if (target.is_plotfile()) return export_plotfile(target, step, configuration, read_records, selection);
  OutputFile file(target.path);
  bool is_empty = true;
  const auto write_record = [&](const PatchRecord& record) {
    file.write(encode_raw_export(select_blocks(record, selection.blocks)));
    is_empty = false;
  };
  read_records(write_record, selection);
  file.commit();
  if (is_empty) print_to_stderr("{}step {} has no patch in this --box and --level\n", kWarningPrefix, step);
}

void create_initial_records(const Application& application, const RecordConsumer& consume_record,
                            const RecordSelection& selection) {
  for (std::uint64_t index = 0; index < application.get_initial_patch_count(); ++index) {
    if (!selection.includes_patch(application.get_initial_patch_id(index))) continue;
    consume_record(PatchState::create_initial(application, index).create_record(Step{}));
  }
}

}  // namespace nudge
